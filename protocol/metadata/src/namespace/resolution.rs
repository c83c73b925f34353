//! Resolves paths to file keys, one directory at a time from the root.

use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey, Version};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, FileId};
use meshdrive_core::path::{DrivePath, MAX_PATH_BYTES};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::PeerKind;

use crate::gossip::{ReadPolicy, Visibility};
use crate::namespace::errors::convert_read_error;
use crate::namespace::{FileVersion, Namespace};

/// Bounds the lookups that a wrong guess wastes.
const MAX_PREFETCHED_COMPONENTS: usize = 8;
const MAX_LOCATION_ATTEMPTS: usize = 3;
/// A prediction that waits for a laptop's servers leaves most of the timeout to the quorum reads.
pub(crate) const PREDICTION_TIMEOUT_DIVISOR: u32 = 4;

/// The log of one name, and the path that led to it.
#[derive(Clone, Debug)]
pub(crate) struct Location {
    pub file_key: FileKey,
    /// The directory, in its stored spelling.
    pub parent: DrivePath,
    /// The name in `parent`, in the caller's spelling.
    pub name: String,
    pub path: DrivePath,
    /// See [`Directory::ancestors`].
    pub ancestors: Vec<(FileKey, Version)>,
}

impl Location {
    /// Returns the directory `id`, which `version` of this log names, and whose path is `path`.
    pub fn enter_directory(&self, id: DirectoryId, version: Version, path: DrivePath) -> Directory {
        Directory { id, path, ancestors: [&self.ancestors[..], &[(self.file_key, version)]].concat() }
    }
}

/// One resolved component of a path.
#[derive(Clone, Debug)]
pub(crate) struct Component {
    pub location: Location,
    pub version: Option<FileVersion>,
}

impl Component {
    pub fn get_version(&self) -> Version {
        self.version.as_ref().map_or(0, |version| version.entry.version)
    }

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
        Some(self.location.enter_directory(version.entry.directory_id?, version.entry.version, path))
    }
}

/// A resolved directory.
#[derive(Clone, Debug)]
pub(crate) struct Directory {
    pub id: DirectoryId,
    pub path: DrivePath,
    /// The logs that have led to it, with their versions. They begin in the root directory if a path was resolved.
    pub ancestors: Vec<(FileKey, Version)>,
}

impl Directory {
    pub const ROOT: Self = Self::from_id(DirectoryId::ROOT, DrivePath::ROOT);

    /// Returns the directory `id`, to which no log has led. `path` only describes it.
    pub const fn from_id(id: DirectoryId, path: DrivePath) -> Self {
        Self { id, path, ancestors: Vec::new() }
    }

    /// Returns the directory at the end of `components`, which [`Namespace::resolve_path`] returned.
    pub fn find_last(components: &[Component]) -> Option<Self> {
        components.last().map_or(Some(Self::ROOT), Component::enter_directory)
    }
}

/// The deepest existing directory on a path. A watch of its subtree covers the path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeepestAncestor {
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
            file_key: self.resolve_child(directory.id, name)?,
            parent: directory.path.clone(),
            name: name.to_owned(),
            path: directory.path.join(name)?,
            ancestors: directory.ancestors.clone(),
        })
    }

    /// Reads the version of `file_key` that the visibility filter makes visible.
    pub async fn read_version(&self, file_key: FileKey, policy: ReadPolicy) -> DriveResult<Option<FileVersion>> {
        self.read_entry(file_key, policy).await?.map(|entry| self.open_version(file_key, entry)).transpose()
    }

    /// Like [`Self::read_version`], but it also returns a version with a damaged manifest.
    pub(crate) async fn read_named_version(
        &self,
        location: &Location,
        policy: ReadPolicy,
    ) -> DriveResult<Option<FileVersion>> {
        let entry = self.read_entry(location.file_key, policy).await?;
        entry.map(|entry| self.open_any_version(location.file_key, entry, &location.name)).transpose()
    }

    pub(crate) async fn read_entry(&self, file_key: FileKey, policy: ReadPolicy) -> DriveResult<Option<Entry>> {
        self.check_log_access(file_key)?;
        self.metadata_reader.get_entry(file_key, policy).await.map_err(convert_read_error)
    }

    /// Reads the version that has, or retains, `directory_id`.
    pub(crate) async fn find_directory(
        &self,
        directory_id: DirectoryId,
        policy: ReadPolicy,
    ) -> DriveResult<Option<FileVersion>> {
        self.check_read_access(directory_id)?;
        let found = self.metadata_reader.find_directory(directory_id, policy).await.map_err(convert_read_error)?;
        found.map(|(file_key, entry)| self.open_version(file_key, entry)).transpose()
    }

    /// Returns `None` if no valid path leads to `directory_id`.
    pub async fn find_directory_path(
        &self,
        mut directory_id: DirectoryId,
        policy: ReadPolicy,
    ) -> DriveResult<Option<DrivePath>> {
        let mut names = Vec::new();
        while directory_id != DirectoryId::ROOT && names.len() < MAX_PATH_BYTES {
            let Some(directory) = self.find_directory(directory_id, policy).await? else { return Ok(None) };
            names.push(directory.manifest.name);
            directory_id = directory.file_key.directory;
        }
        names.reverse();
        Ok(names.join("/").parse().ok())
    }

    /// Returns the path that the directory of `file_id` has at a quorum, whether or not that file has a version.
    pub async fn locate_file(&self, file_id: FileId, timeout: Duration) -> DriveResult<DrivePath> {
        let directory_id = file_id.0.directory;
        let policy = ReadPolicy::new(Consistency::Latest, timeout);
        // The directories are read one after another, so the path is resolved again to rule out a move in between.
        for _ in 0..MAX_LOCATION_ATTEMPTS {
            let Some(path) = self.find_directory_path(directory_id, policy).await? else { break };
            let components = self.resolve_path(&path, policy).await?;
            if Directory::find_last(&components).is_some_and(|directory| directory.id == directory_id) {
                return Ok(path);
            }
        }
        Err(DriveError::NotFound { detail: format!("no path leads to the directory of file {file_id}"), version: None })
    }

    /// On a laptop, starts the lookups of the components of `path` below the first that needs one. They then share its
    /// request. An unknown directory is assumed to have the ID of a new one, so below a moved one it gains nothing.
    pub(crate) fn prefetch_path(&self, path: &DrivePath, timeout: Duration) {
        let path_keys = self.predict_unknown_keys(path).unwrap_or_default();
        if path_keys.len() > 1 {
            self.metadata_reader.prefetch_path(&path_keys);
        }
        self.prefetch_entries(&path_keys, timeout);
    }

    /// Starts a read of each of `path_keys` after the first.
    pub(crate) fn prefetch_entries(&self, path_keys: &[FileKey], timeout: Duration) {
        let policy = ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Offline, timeout) };
        for &file_key in path_keys.iter().skip(1) {
            let metadata_reader = self.metadata_reader.clone();
            self.environment.spawn(async move { drop(metadata_reader.get_entry(file_key, policy).await) });
        }
    }

    /// On a laptop, returns the probable logs of `path` from the first that needs a lookup.
    pub(crate) fn predict_unknown_keys(&self, path: &DrivePath) -> Option<Vec<FileKey>> {
        self.roster.get_roster().get_peer(self.environment.peer_id).filter(|peer| peer.kind == PeerKind::Laptop)?;
        let mut names = path.iterate_names().peekable();
        let predict_child = |parent: FileKey, name| {
            let directory_id = match self.heads.get_head(LogId::File(parent)) {
                Some(head) => head.entry.as_ref()?.directory_id?,
                None => self.roster.get_roster().derive_directory_id(parent, 1),
            };
            self.resolve_child(directory_id, name).ok()
        };
        let mut file_key = self.resolve_child(DirectoryId::ROOT, names.next()?).ok()?;
        while names.peek().is_some() && !self.metadata_reader.needs_lookup(file_key) {
            file_key = predict_child(file_key, names.next()?)?;
        }
        let mut names = names.take(MAX_PREFETCHED_COMPONENTS);
        Some(std::iter::successors(Some(file_key), |&parent| predict_child(parent, names.next()?)).collect())
    }

    /// Resolves the components of `path`, up to and including the first that cannot be entered.
    pub(crate) async fn resolve_path(&self, path: &DrivePath, policy: ReadPolicy) -> DriveResult<Vec<Component>> {
        if policy.consistency != Consistency::Latest {
            return self.walk_path(path, policy, BTreeMap::new()).await;
        }
        let file_keys = self.predict_file_keys(path, policy.timeout).await;
        self.resolve_at_quorum(path, file_keys, policy, self.environment.get_time().saturating_add(policy.timeout))
            .await
    }

    /// Returns the logs of the components of `path`, as far as this peer knows them.
    pub(crate) async fn predict_file_keys(&self, path: &DrivePath, timeout: Duration) -> Vec<FileKey> {
        let Some((parent, name)) = path.split_last() else { return Vec::new() };
        let policy = ReadPolicy::new(Consistency::Offline, timeout / PREDICTION_TIMEOUT_DIVISOR);
        let Ok(components) = self.walk_path(&parent, policy, BTreeMap::new()).await else { return Vec::new() };
        let last = Directory::find_last(&components).and_then(|directory| self.locate_child(&directory, name).ok());
        components.iter().map(|component| &component.location).chain(&last).map(|location| location.file_key).collect()
    }

    pub(crate) async fn walk_path(
        &self,
        path: &DrivePath,
        policy: ReadPolicy,
        mut known_entries: BTreeMap<FileKey, Option<Entry>>,
    ) -> DriveResult<Vec<Component>> {
        let mut components = Vec::new();
        for name in path.iterate_names() {
            let Some(directory) = Directory::find_last(&components) else { break };
            let location = self.locate_child(&directory, name)?;
            let entry = match known_entries.remove(&location.file_key) {
                Some(entry) => entry,
                None => self.read_entry(location.file_key, policy).await?,
            };
            let version = entry.map(|entry| self.open_any_version(location.file_key, entry, name)).transpose()?;
            components.push(Component { location, version });
        }
        Ok(components)
    }

    /// Finds the log of `path` at a quorum, without creating directories.
    pub(crate) async fn find_location(&self, path: &DrivePath, timeout: Duration) -> DriveResult<Option<Location>> {
        let confirmed = self.confirm_path(path, timeout).await?;
        Ok(confirmed.has_parent_id().then_some(confirmed.location))
    }

    /// Returns the deepest existing directory on `path`.
    pub async fn find_deepest_ancestor(&self, path: &DrivePath, policy: ReadPolicy) -> DriveResult<DeepestAncestor> {
        let mut directory = DirectoryId::ROOT;
        for (index, component) in self.resolve_path(path, policy).await?.iter().enumerate() {
            let Some(child) = component.get_directory_id() else {
                let is_parent = index + 1 == path.iterate_names().count();
                return Ok(DeepestAncestor { directory, next_component: Some(component.location.file_key), is_parent });
            };
            directory = child;
        }
        Ok(DeepestAncestor { directory, next_component: None, is_parent: false })
    }
}
