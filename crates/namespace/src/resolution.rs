//! Resolves paths to file keys, one directory at a time from the root.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::path::derive_file_key;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::PeerKind;
use meshdrive_drive::{Consistency, DriveError, DrivePath, DriveResult};
use meshdrive_gossip::{Exposure, ReadPolicy};

use crate::errors::convert_read_error;
use crate::{FileVersion, Namespace};

/// Bounds the lookups that a wrong guess wastes.
const MAX_PREFETCHED_COMPONENTS: usize = 8;

/// The log of one name, and the path that led to it.
#[derive(Clone, Debug)]
pub(crate) struct Location {
    pub file_key: FileKey,
    /// The directory, in its stored spelling.
    pub parent: DrivePath,
    /// The name in `parent`, in the caller's spelling.
    pub name: String,
    pub path: DrivePath,
}

/// One resolved component of a path.
#[derive(Clone, Debug)]
pub(crate) struct Component {
    pub location: Location,
    pub version: Option<FileVersion>,
}

impl Component {
    pub fn get_directory_id(&self) -> Option<DirectoryId> {
        self.version.as_ref()?.get_directory_id()
    }

    /// Returns the directory in which the next component is resolved.
    ///
    /// That includes a removed directory: it holds the tombstones and history of its files, and any file whose
    /// creation raced the removal.
    pub fn enter_directory(&self) -> Option<Directory> {
        let version = self.version.as_ref().filter(|version| !version.is_file())?;
        let path = self.location.parent.join(&version.manifest.name).unwrap_or_else(|_| self.location.path.clone());
        Some(Directory { id: version.entry.directory_id?, path })
    }
}

/// A resolved directory.
#[derive(Clone, Debug)]
pub(crate) struct Directory {
    pub id: DirectoryId,
    pub path: DrivePath,
}

impl Directory {
    pub const ROOT: Self = Self { id: DirectoryId::ROOT, path: DrivePath::ROOT };

    /// Returns the directory at the end of `components`, which [`Namespace::resolve_path`] returned.
    pub fn find_last(components: &[Component]) -> Option<Self> {
        components.last().map_or(Some(Self::ROOT), Component::enter_directory)
    }
}

/// The deepest existing directory on a path. A watch of its subtree covers the path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Anchor {
    /// The directory.
    pub directory: DirectoryId,
    /// The log of the path's next name in `directory`, or `None` if the path is `directory` itself.
    pub next_component: Option<FileKey>,
    /// Whether that name is the path's last.
    pub is_parent: bool,
}

pub(crate) fn split_path(path: &DrivePath) -> DriveResult<(DrivePath, &str)> {
    path.split_last().ok_or_else(|| DriveError::InvalidRequest("the path is empty, which is the root directory".into()))
}

impl Namespace {
    pub(crate) fn locate_child(&self, directory: &Directory, name: &str) -> DriveResult<Location> {
        Ok(Location {
            file_key: derive_file_key(&self.get_naming_key()?, directory.id, name),
            parent: directory.path.clone(),
            name: name.to_owned(),
            path: directory.path.join(name)?,
        })
    }

    /// Reads the version of `file_key` that the readiness gate exposes.
    pub async fn read_version(&self, file_key: FileKey, policy: ReadPolicy) -> DriveResult<Option<FileVersion>> {
        let entry = self.catalog.get_entry(file_key, policy).await.map_err(convert_read_error)?;
        entry.map(|entry| self.open_version(file_key, entry)).transpose()
    }

    /// Reads the version that has, or retains, `directory_id`.
    pub(crate) async fn find_directory(
        &self,
        directory_id: DirectoryId,
        policy: ReadPolicy,
    ) -> DriveResult<Option<FileVersion>> {
        let found = self.catalog.find_directory(directory_id, policy).await.map_err(convert_read_error)?;
        found.map(|(file_key, entry)| self.open_version(file_key, entry)).transpose()
    }

    /// On a laptop, starts the lookups of the components of `path` below the first unknown one. They then share its
    /// round trip. It guesses the ID that a directory gets at a new path, so below a moved one it gains nothing.
    pub(crate) fn prefetch_path(&self, path: &DrivePath, timeout: Duration) -> Option<()> {
        self.roster.get_roster().get_peer(self.environment.peer_id).filter(|peer| peer.kind == PeerKind::Laptop)?;
        let (naming_key, mut names) = (self.roster.get_naming_key()?, path.iterate_names().peekable());
        let mut file_key = derive_file_key(&naming_key, DirectoryId::ROOT, names.next()?);
        while let Some(head) = names.peek().and_then(|_| self.heads.get_head(LogId::File(file_key))) {
            file_key = derive_file_key(&naming_key, head.entry.as_ref()?.directory_id?, names.next()?);
        }
        let policy = ReadPolicy { exposure: Exposure::Peek, ..ReadPolicy::new(Consistency::Offline, timeout) };
        for name in names.take(MAX_PREFETCHED_COMPONENTS) {
            file_key = derive_file_key(&naming_key, DirectoryId::derive(file_key, 1), name);
            let catalog = self.catalog.clone();
            self.environment.spawn(async move { drop(catalog.get_entry(file_key, policy).await) });
        }
        Some(())
    }

    /// Resolves the components of `path`, up to and including the first that cannot be entered.
    pub(crate) async fn resolve_path(&self, path: &DrivePath, policy: ReadPolicy) -> DriveResult<Vec<Component>> {
        let mut known_versions = BTreeMap::new();
        if policy.consistency == Consistency::Latest {
            // The local view predicts the file keys, so all quorum reads share one round trip.
            let file_keys = self.predict_file_keys(path, policy.timeout).await.unwrap_or_default();
            let versions = try_join_all(file_keys.iter().map(|&file_key| self.read_version(file_key, policy))).await?;
            known_versions.extend(file_keys.into_iter().zip(versions));
        }
        self.walk_path(path, policy, known_versions).await
    }

    async fn predict_file_keys(&self, path: &DrivePath, timeout: Duration) -> DriveResult<Vec<FileKey>> {
        let (parent, name) = split_path(path)?;
        let components =
            self.walk_path(&parent, ReadPolicy::new(Consistency::Offline, timeout), BTreeMap::new()).await?;
        let mut file_keys: Vec<FileKey> = components.iter().map(|component| component.location.file_key).collect();
        if let Some(directory) = Directory::find_last(&components) {
            file_keys.push(self.locate_child(&directory, name)?.file_key);
        }
        Ok(file_keys)
    }

    async fn walk_path(
        &self,
        path: &DrivePath,
        policy: ReadPolicy,
        mut known_versions: BTreeMap<FileKey, Option<FileVersion>>,
    ) -> DriveResult<Vec<Component>> {
        let mut components = Vec::new();
        for name in path.iterate_names() {
            let Some(directory) = Directory::find_last(&components) else { break };
            let location = self.locate_child(&directory, name)?;
            let version = match known_versions.remove(&location.file_key) {
                Some(version) => version,
                None => self.read_version(location.file_key, policy).await?,
            };
            components.push(Component { location, version });
        }
        Ok(components)
    }

    /// Finds the log of `path` without creating directories. Before it returns `None` it asks a quorum, because the
    /// client may know of a directory that has not reached this peer yet.
    pub(crate) async fn find_location(&self, path: &DrivePath, timeout: Duration) -> DriveResult<Option<Location>> {
        let (parent, name) = split_path(path)?;
        for consistency in [Consistency::Local, Consistency::Latest] {
            let components = self.resolve_path(&parent, ReadPolicy::new(consistency, timeout)).await?;
            if let Some(directory) = Directory::find_last(&components) {
                return self.locate_child(&directory, name).map(Some);
            }
        }
        Ok(None)
    }

    /// Returns the deepest existing directory on `path`.
    pub async fn find_anchor(&self, path: &DrivePath, policy: ReadPolicy) -> DriveResult<Anchor> {
        let mut directory = DirectoryId::ROOT;
        for (index, component) in self.resolve_path(path, policy).await?.iter().enumerate() {
            let Some(child) = component.get_directory_id() else {
                let is_parent = index + 1 == path.iterate_names().count();
                return Ok(Anchor { directory, next_component: Some(component.location.file_key), is_parent });
            };
            directory = child;
        }
        Ok(Anchor { directory, next_component: None, is_parent: false })
    }
}
