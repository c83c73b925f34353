//! Keeps a local directory and a tree of the drive the same. docs/sync.md describes the behaviour.
//!
//! The [`model`] makes the decisions. The [`engine`] observes both sides for it, and runs each action as
//! a job of the [`executor`].

mod ancestors;
mod delays;
pub mod engine;
mod exclusions;
mod executor;
mod held_leases;
mod ignored_files;
mod lease_holders;
mod local_entries;
mod model;
pub mod peer;
pub mod registry;
mod remote;
pub mod report;
pub mod root_arguments;
pub mod roots;
mod scanner;
#[cfg(all(test, target_os = "linux"))]
mod simulation;
pub mod store;
mod undone_versions;
mod watcher;

use std::path::{Path, PathBuf};

use meshdrive_core::interface::{Etag, VersionInfo};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::escape_name;

use self::ancestors::Ancestor;
use crate::sync::model::keys::Key;
use crate::sync::model::names::{create_conflict_name, create_git_conflict_name, is_git_state};
use crate::sync::model::{Kind, LocalEntry, Node, Record, RemoteEntry, Update};

/// One key of an action, as the planner saw it.
#[derive(Clone)]
pub struct Part {
    pub key: Key,
    pub node: Node,
    pub local_path: PathBuf,
    pub remote_path: DrivePath,
    pub lease_epoch: Option<u64>,
    pub ancestor: Ancestor,
    /// The file that the user has removed from this path, if the local one is to be compared with it.
    pub removed_record: Option<Record>,
    /// For a deleted file, the part at the path from which the user had renamed it.
    pub successor: Option<Box<Part>>,
    /// For a new file of a moved shapefile, the part at its old path.
    pub move_source: Option<Box<Part>>,
    /// Whether it has the name of a sidecar of an excluded file.
    pub has_excluded_main_file: bool,
}

impl Part {
    fn get_name(&self) -> &str {
        self.remote_path.iterate_names().next_back().unwrap_or_default()
    }

    /// Returns the path on the drive with another spelling of its last name.
    fn spell_path(&self, name: &str) -> DrivePath {
        let (directory, _) = self.remote_path.split_last().unwrap_or_default();
        directory.join(name).unwrap_or_else(|_| self.remote_path.clone())
    }

    fn get_directory(&self) -> &Path {
        self.local_path.parent().expect("a part is below the root")
    }

    fn get_local_file(&self) -> Option<&LocalEntry> {
        self.node.local.as_ref().filter(|local| local.kind == Kind::File)
    }

    fn get_remote_etag(&self) -> Option<Etag> {
        self.node.remote.as_ref().map(|remote| remote.etag)
    }

    fn get_conflict_path(&self, label: &str) -> PathBuf {
        let create_name = if is_git_state(&self.key) { create_git_conflict_name } else { create_conflict_name };
        self.local_path.with_file_name(escape_name(&create_name(self.get_name(), label)))
    }

    /// Returns the update that says that the drive has `info` there now.
    fn create_observation(&self, info: Option<VersionInfo>) -> Update {
        match info {
            Some(info) => Update::Version(self.key.clone(), info),
            None => Update::Absence(self.key.clone(), self.get_remote_etag().unwrap_or_default()),
        }
    }

    /// Returns the current record, or an empty one, with `remote` as its base.
    fn rebase_record(&self, remote: RemoteEntry) -> Record {
        let remote = RemoteEntry { name: self.get_name().to_owned(), ..remote };
        let (replaceable_contents, destination) = Default::default();
        Record { remote, replaceable_contents, destination, ..self.node.record.clone().unwrap_or_default() }
    }
}
