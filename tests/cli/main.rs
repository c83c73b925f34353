//! Runs the `meshdrive` command as a user would, against real peer processes.

mod browsing;
mod cluster_up;
mod http_client;
mod locking;
mod mount_programs;
mod mount_rules;
mod mounted_user;
mod saving;
mod trees;
mod user;
