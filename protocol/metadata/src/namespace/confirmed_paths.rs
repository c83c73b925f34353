//! Resolves paths at a quorum, so that a call sees every directory move that returned before it began.
//!
//! A commit checks only the file's own log, which a move of a directory above it does not change.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, Slot, Version};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult};
use meshdrive_core::link::LinkClaim;
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;
use serde::{Deserialize, Serialize};

use crate::gossip::ReadPolicy;
use crate::namespace::Namespace;
use crate::namespace::resolution::{Component, Directory, Location, split_path};
use crate::namespace::shared_calls::SharedCalls;

/// The quorum reads of the logs that name directories.
pub(crate) type DirectoryReads = SharedCalls<FileKey, Option<Entry>, 4>;

/// One component of a path. It leads to the same directory until a move adds a version to its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PathLink {
    file_key: FileKey,
    /// The log's newest version that is part of a transaction, or 0.
    last_part_version: Version,
}

impl PathLink {
    fn new(file_key: FileKey, entry: Option<&Entry>) -> Self {
        Self { file_key, last_part_version: entry.map_or(0, Entry::get_last_part_version) }
    }
}

/// Decides the directory to which a log leads. Unlike the version, it stays the same when attributes change.
#[derive(Clone, Copy, PartialEq, Eq)]
struct LinkTarget {
    directory_id: Option<DirectoryId>,
    last_part_version: Version,
}

impl LinkTarget {
    fn new(entry: Option<&Entry>) -> Self {
        let last_part_version = entry.map_or(0, Entry::get_last_part_version);
        Self { directory_id: entry.and_then(|entry| entry.directory_id), last_part_version }
    }

    fn from_component(component: &Component) -> Self {
        Self::new(component.version.as_ref().map(|version| &version.entry))
    }
}

/// Returns whether the logs that are in both `links` and `other_links` had no move between the two reads.
fn are_links_consistent(links: &[PathLink], other_links: &[PathLink]) -> bool {
    let links_by_key = BTreeMap::from_iter(links.iter().map(|link| (link.file_key, link)));
    other_links.iter().all(|other| links_by_key.get(&other.file_key).is_none_or(|link| *link == other))
}

/// Returns whether each of `links` that `other_links` lacks has never led to another directory.
fn are_own_links_unmoved(links: &[PathLink], other_links: &[PathLink]) -> bool {
    links.iter().all(|link| link.last_part_version == 0 || other_links.contains(link))
}

pub(crate) fn build_moved_error(path: &DrivePath) -> DriveError {
    DriveError::Unavailable(format!("a directory above {:?} was moved during the call; retry", path.as_str()))
}

/// Each attempt to resolve `path` has failed. A slow creation of a directory causes that as well as a move.
pub(crate) fn build_resolution_timeout(path: &DrivePath) -> DriveError {
    DriveError::Unavailable(format!(
        "the directories above {:?} were not created or confirmed in time, because the servers are slow or other writes \
         change them; retry",
        path.as_str()
    ))
}

/// The directories above a path, at one instant during the call.
pub(crate) struct ConfirmedPath {
    /// The log that the path leads to once its missing directories are created.
    pub location: Location,
    /// The components of the parent, up to and including the first that cannot be entered.
    pub components: Vec<Component>,
    /// One for each component of the parent, also a missing one.
    pub links: Vec<PathLink>,
    /// A slot of the log at `location` that was decided before that instant, or 0.
    pub known_slot: Slot,
    /// The claims of the existing directories, if they come from this peer's heads. The instant is then their attestation.
    pub claims: Option<Vec<LinkClaim>>,
}

impl ConfirmedPath {
    /// Returns whether the parent has an ID, which a removed directory keeps.
    pub fn has_parent_id(&self) -> bool {
        Directory::find_last(&self.components).is_some()
    }

    /// Returns whether the parent and all directories above it exist.
    pub fn has_parent(&self) -> bool {
        self.components.iter().all(|component| component.get_directory_id().is_some())
    }

    /// Returns the last move of each component that has had one: its log, and the version before it.
    pub fn list_last_moves(&self) -> impl Iterator<Item = (FileKey, Version)> {
        self.links.iter().filter_map(|link| Some((link.file_key, link.last_part_version.checked_sub(1)?)))
    }

    /// Returns the component that is a file.
    pub fn find_file(&self) -> Option<&Component> {
        self.components.last().filter(|component| component.version.as_ref().is_some_and(|version| version.is_file()))
    }
}

impl Namespace {
    /// Returns the ID that a directory has if it is created in the log `file_key` after `entry`.
    pub(crate) fn predict_directory_id(&self, file_key: FileKey, entry: Option<&Entry>) -> DirectoryId {
        let version = entry.map_or(0, |entry| entry.version) + 1;
        let derive_id = || self.roster.get_roster().derive_directory_id(file_key, version);
        entry.and_then(|entry| entry.directory_id).unwrap_or_else(derive_id)
    }

    /// Resolves the directories above `path` at a quorum. It sends no message for a path in the root directory.
    pub(crate) async fn confirm_path(&self, path: &DrivePath, timeout: Duration) -> DriveResult<ConfirmedPath> {
        let [confirmed] = self.confirm_paths([path], timeout).await?;
        Ok(confirmed)
    }

    /// Like [`Self::confirm_path`], for several paths in one round trip.
    pub(crate) async fn confirm_paths<const N: usize>(
        &self,
        paths: [&DrivePath; N],
        timeout: Duration,
    ) -> DriveResult<[ConfirmedPath; N]> {
        let deadline = self.environment.get_time().saturating_add(timeout);
        let predictions = join_all(paths.map(|path| self.predict_file_keys(path, timeout))).await;
        let get_slot = |&file_key: &FileKey| (file_key, self.heads.get_slot(LogId::File(file_key)));
        let known_slots = BTreeMap::from_iter(predictions.iter().filter_map(|keys| keys.last()).map(get_slot));
        let confirmations = paths.into_iter().zip(predictions).map(|(path, mut file_keys)| {
            let known_slots = &known_slots;
            async move {
                let (parent, _) = split_path(path)?;
                file_keys.truncate(parent.iterate_names().count());
                let policy = ReadPolicy::new(Consistency::Latest, timeout);
                let components = self.resolve_at_quorum(&parent, file_keys, policy, deadline).await?;
                self.complete_path(path, components, known_slots)
            }
        });
        let mut confirmed = try_join_all(confirmations).await?.into_iter();
        Ok(paths.map(|_| confirmed.next().expect("each path has a result")))
    }

    /// Predicts the components of `path` that follow `components`. It fails if the shard of `path` is cut off.
    pub(crate) fn complete_path(
        &self,
        path: &DrivePath,
        components: Vec<Component>,
        known_slots: &BTreeMap<FileKey, Slot>,
    ) -> DriveResult<ConfirmedPath> {
        let ((parent, name), mut directory, mut links) = (split_path(path)?, Directory::ROOT, Vec::new());
        for (index, name) in parent.iterate_names().enumerate() {
            let (location @ Location { file_key, .. }, component) =
                (&self.locate_child(&directory, name)?, components.get(index));
            let version = component.and_then(|component| component.version.as_ref());
            let entry = version.map(|version| &version.entry);
            links.push(PathLink::new(*file_key, entry));
            let existing = component.filter(|component| component.get_directory_id().is_some());
            directory = (existing.and_then(Component::enter_directory)).unwrap_or_else(|| {
                let (id, version) =
                    (self.predict_directory_id(*file_key, entry), entry.map_or(0, |entry| entry.version));
                location.enter_directory(id, version, location.path.clone())
            });
        }
        let location = self.locate_child(&directory, name)?;
        self.check_reachable(location.file_key)?;
        let known_slot = known_slots.get(&location.file_key).copied().unwrap_or(0);
        Ok(ConfirmedPath { location, components, links, known_slot, claims: None })
    }

    /// Returns the components of `path` as they all were at one instant. `file_keys` predicts their logs, so that the
    /// quorum reads share one round trip.
    ///
    /// Versions only rise. So a log that still has a version or a target which was known before the reads has had it all along.
    pub(crate) async fn resolve_at_quorum(
        &self,
        path: &DrivePath,
        mut file_keys: Vec<FileKey>,
        policy: ReadPolicy,
        deadline: MonotonicTime,
    ) -> DriveResult<Vec<Component>> {
        let get_known_state = |&file_key: &FileKey| {
            let head = self.heads.get_head(LogId::File(file_key));
            let entry = head.as_ref().and_then(|head| head.entry.as_ref());
            let version =
                entry.map_or(0, |entry| entry.version).max(self.metadata_reader.get_watermark_version(file_key));
            (file_key, (version, LinkTarget::new(entry)))
        };
        let mut known_states = BTreeMap::from_iter(file_keys.iter().map(get_known_state));
        loop {
            let policy = ReadPolicy { timeout: self.environment.get_remaining_time(deadline), ..policy };
            let entries = try_join_all(file_keys.iter().map(|&file_key| self.read_component(file_key, policy))).await?;
            let components = self.walk_path(path, policy, file_keys.into_iter().zip(entries).collect()).await?;
            let get_state = |component: &Component| known_states.get(&component.location.file_key).copied();
            let is_known =
                |component: &Component| get_state(component).map_or(0, |state| state.0) == component.get_version();
            let has_known_target = |component: &Component| {
                is_known(component)
                    || get_state(component).is_some_and(|state| state.1 == LinkTarget::from_component(component))
            };
            let Some((last, ancestors)) = components.split_last() else { return Ok(components) };
            if ancestors.iter().all(has_known_target)
                && (is_known(last) || self.are_components_current(ancestors, deadline).await?)
            {
                return Ok(components);
            }
            if self.environment.get_time() >= deadline {
                return Err(build_resolution_timeout(path));
            }
            file_keys = components.iter().map(|component| component.location.file_key).collect();
            let states =
                components.iter().map(|component| (component.get_version(), LinkTarget::from_component(component)));
            known_states = file_keys.iter().copied().zip(states).collect();
        }
    }

    /// Returns whether a quorum shows that `components` still lead to the same directories.
    pub(crate) async fn are_components_current(
        &self,
        components: &[Component],
        deadline: MonotonicTime,
    ) -> DriveResult<bool> {
        let timeout = self.environment.get_remaining_time(deadline);
        let reads = components.iter().map(|component| self.read_directory_entry(component.location.file_key, timeout));
        let targets = try_join_all(reads).await?.into_iter().map(|entry| LinkTarget::new(entry.as_ref()));
        Ok(targets.eq(components.iter().map(LinkTarget::from_component)))
    }

    /// Returns whether `links` and `earlier_links`, which were read before them, all held at one instant. Otherwise a
    /// directory may have been moved from one of the paths to the other.
    pub(crate) async fn are_successive_links_simultaneous(
        &self,
        earlier_links: &[PathLink],
        links: &[PathLink],
        timeout: Duration,
    ) -> DriveResult<bool> {
        Ok(are_links_consistent(earlier_links, links)
            && (are_own_links_unmoved(links, earlier_links) || self.are_links_current(earlier_links, timeout).await?))
    }

    /// Like [`Self::are_successive_links_simultaneous`], for links that were read in any order.
    pub(crate) async fn are_links_simultaneous(
        &self,
        first: &[PathLink],
        second: &[PathLink],
        timeout: Duration,
    ) -> DriveResult<bool> {
        let has_own_links = |links: &[PathLink], other: &[PathLink]| links.iter().any(|link| !other.contains(link));
        // Each path was read at one instant, so one that contains the other needs no further read.
        let is_nested = !has_own_links(first, second) || !has_own_links(second, first);
        let is_unmoved = are_own_links_unmoved(first, second) && are_own_links_unmoved(second, first);
        Ok(are_links_consistent(first, second)
            && (is_nested || is_unmoved || self.are_links_current(&[first, second].concat(), timeout).await?))
    }

    /// Returns whether a quorum shows no move after any of `links`.
    pub(crate) async fn are_links_current(&self, links: &[PathLink], timeout: Duration) -> DriveResult<bool> {
        let entries = try_join_all(links.iter().map(|link| self.read_directory_entry(link.file_key, timeout))).await?;
        Ok(links.iter().zip(entries).all(|(link, entry)| PathLink::new(link.file_key, entry.as_ref()) == *link))
    }

    async fn read_component(&self, file_key: FileKey, policy: ReadPolicy) -> DriveResult<Option<Entry>> {
        match policy == ReadPolicy::new(Consistency::Latest, policy.timeout) {
            true => self.read_directory_entry(file_key, policy.timeout).await,
            false => self.read_entry(file_key, policy).await,
        }
    }

    /// Reads the newest version of `file_key` at a quorum. Concurrent calls share their reads.
    pub(crate) async fn read_directory_entry(
        &self,
        file_key: FileKey,
        timeout: Duration,
    ) -> DriveResult<Option<Entry>> {
        let read_entry = |timeout| self.read_entry(file_key, ReadPolicy::new(Consistency::Latest, timeout));
        self.directory_reads.run_call(&self.environment, file_key, timeout, read_entry).await
    }
}
