//! Runs the `meshdrive` command as a user would, against real peer processes.

mod base_versions;
mod browsing;
mod cluster_up;
mod history;
mod http_client;
mod interrupted_transfers;
mod local_trees;
mod locking;
mod mount_caching;
mod mount_commits;
mod mount_databases;
mod mount_identity;
mod mount_moved_directories;
mod mount_offline;
mod mount_programs;
mod mount_qgis;
mod mount_rules;
mod mount_shapefiles;
mod mount_stale_saves;
mod mounted_user;
mod saving;
mod sync_passes;
mod sync_processes;
mod trees;
mod user;
