//! Copies files and trees within the drive by reference, and moves them between volumes, which no transaction crosses.
//!
//! A move is a copy and a deletion for each unit. Its invariant: a source is deleted only by the etag that was copied,
//! and only after this run has saved its whole unit at the destination. So an interrupted move leaves every file under at
//! least one name, and the same request continues it.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{
    Attributes, DirectoryEntry, Drive, DriveError, DriveResult, Etag, FileKind, FileSetPart, PageRequest, PartChange,
    ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;

use super::restores::convert_version;
use super::walk::get_version;
use super::{ListingError, TreeEntry, TreeListing, check_single_tree, group_by_unit, list_tree};
use crate::trees::walk::build_quorum_options;
use crate::{ignore_absence, retry_write};

const MAX_CONCURRENT_WRITES: usize = 64;

/// The parameters of a [`TreeCopy`].
#[derive(Clone, Default)]
pub struct CopyOptions {
    /// Whether it is a move.
    pub deletes_sources: bool,
    /// Whether to replace a file with other content at the destination.
    pub replaces_files: bool,
    /// Appended to the refusal of such a file, to say how the user replaces it.
    pub replacement_hint: &'static str,
    /// The epochs of the caller's leases, by folded path.
    pub lease_epochs: HashMap<String, u64>,
    /// The longest wait without progress.
    pub timeout: Duration,
}

/// One path of the destination, with what it has and what it gets.
struct Pair {
    path: DrivePath,
    source: Option<TreeEntry>,
    existing: Option<DirectoryEntry>,
}

/// Files that are saved in one transaction. The main file is the first.
pub struct CopyUnit(Vec<Pair>);

impl CopyUnit {
    /// Returns the files that it copies.
    pub fn iterate_sources(&self) -> impl Iterator<Item = &TreeEntry> {
        self.0.iter().filter_map(|pair| pair.source.as_ref())
    }

    /// Returns the sum of their lengths.
    pub fn count_bytes(&self) -> u64 {
        self.iterate_sources().filter_map(|source| source.entry.size).sum()
    }
}

/// Proves that this run has saved a unit at the destination.
pub struct CopiedUnit<'a> {
    unit: &'a CopyUnit,
    /// The new versions. A copy that finds the same content at the destination has none.
    pub versions: Vec<VersionInfo>,
}

/// A planned copy or move. Call [`Self::create_directories`], [`Self::copy_unit`] and [`Self::delete_sources`] for each
/// of `units`, and then [`Self::remove_directories`].
pub struct TreeCopy<'a> {
    drive: &'a dyn Drive,
    options: CopyOptions,
    /// Those that are unavailable now come last.
    pub units: Vec<CopyUnit>,
    /// The directories that could not be listed. Nothing below them is copied.
    pub listing_errors: Vec<ListingError>,
    /// By their depth.
    directories: BTreeMap<usize, Vec<Pair>>,
    /// By the folded path of each planned directory, its ID once it exists.
    directory_ids: Mutex<HashMap<String, Option<DirectoryId>>>,
}

fn has_same_content(entry: &DirectoryEntry, other: &DirectoryEntry) -> bool {
    let is_available = entry.etag.is_some() && other.etag.is_some();
    is_available && (&entry.content_id, entry.size, entry.symlink) == (&other.content_id, other.size, other.symlink)
}

/// Without a base, a write would be refused or unconditional.
fn get_etag(entry: &DirectoryEntry) -> DriveResult<Etag> {
    entry.etag.ok_or_else(|| DriveError::Unavailable(format!("the newest version of {} cannot be fetched", entry.name)))
}

fn build_conflict(path: &DrivePath, existing: &DirectoryEntry, hint: &str) -> DriveError {
    let member = &existing.member;
    DriveError::PathConflict(match existing.kind {
        FileKind::File => format!("{path} exists with other content, saved by {member}{hint}"),
        FileKind::Directory => format!("{path} exists as a directory"),
    })
}

/// Lists `source`, and what `destination` has. The result lacks what is below a directory of either side in `errors`.
async fn list_pairs(
    drive: &dyn Drive,
    (source, destination): (VersionInfo, DrivePath),
    options: ReadOptions,
    errors: &mut Vec<ListingError>,
) -> DriveResult<Vec<Pair>> {
    if destination.starts_with(&source.path) {
        return Err(DriveError::InvalidRequest(format!("cannot copy /{} into itself", source.path)));
    }
    let existing = ignore_absence(drive.get_info(&destination, options).await)?;
    let existing = existing.map(|info| DirectoryEntry { member: info.member.clone(), ..convert_version(info) });
    let (mut members, mut existing_members) = (Vec::new(), HashMap::new());
    if source.kind == FileKind::Directory {
        let mut listing = TreeListing::list_once(drive, &source.path, options, &|_| false).await;
        listing.complete_file_sets().await;
        check_single_tree(&source, &listing.entries)?;
        members = listing.entries;
        errors.extend(listing.errors);
        if existing.as_ref().is_some_and(|existing| existing.kind == FileKind::Directory) {
            let entries = list_tree(drive, destination.clone(), true, options);
            existing_members = entries.map_ok(|listed| (listed.path.fold(), listed)).try_collect().await?;
        }
    }
    let depth = source.path.iterate_names().count();
    let root = TreeEntry { path: source.path.clone(), entry: convert_version(source) };
    let mut pairs = vec![Pair { path: destination.clone(), source: Some(root), existing }];
    for member in members {
        let path =
            member.path.iterate_names().skip(depth).try_fold(destination.clone(), |path, name| path.join(name))?;
        let existing = existing_members.remove(&path.fold()).map(|listed| listed.entry);
        pairs.push(Pair { path, source: Some(member), existing });
    }
    let other_files = existing_members.into_values().filter(|listed| listed.entry.kind == FileKind::File);
    pairs.extend(other_files.map(|TreeEntry { path, entry }| Pair { path, source: None, existing: Some(entry) }));
    Ok(pairs)
}

impl<'a> TreeCopy<'a> {
    /// Lists each source of `roots`, and the path that its copy gets. It writes nothing.
    pub async fn plan_copy(
        drive: &'a dyn Drive,
        roots: Vec<(VersionInfo, DrivePath)>,
        options: CopyOptions,
    ) -> DriveResult<Self> {
        let (mut files, mut directories, mut listing_errors) = (Vec::new(), BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let mut directory_ids = HashMap::new();
        for root in roots {
            for pair in list_pairs(drive, root, build_quorum_options(options.timeout), &mut listing_errors).await? {
                if pair.source.as_ref().is_some_and(|source| source.entry.kind == FileKind::Directory) {
                    directory_ids.insert(pair.path.fold(), None);
                    directories.entry(pair.path.iterate_names().count()).or_default().push(pair);
                } else {
                    files.push(pair);
                }
            }
        }
        let mut units = Vec::new();
        for mut pairs in group_by_unit(files, |pair| &pair.path, |_, _, _| true) {
            // The destination's further parts belong to its own main file, so they go only if that is replaced.
            let has_main_file = pairs[0].source.is_some();
            pairs.retain(|pair| has_main_file || pair.source.is_some());
            units.extend((!pairs.is_empty()).then_some(CopyUnit(pairs)));
        }
        units.sort_by_cached_key(|unit| unit.iterate_sources().any(|source| source.entry.etag.is_none()));
        Ok(Self { drive, options, units, listing_errors, directories, directory_ids: directory_ids.into() })
    }

    fn create_write_options(&self) -> WriteOptions {
        WriteOptions { timeout: self.options.timeout, ..WriteOptions::default() }
    }

    /// Returns the precondition for a write of `path`. By its path alone, it would create a directory again that a
    /// colleague has moved away.
    fn find_parent_id(&self, path: &DrivePath) -> DriveResult<Option<DirectoryId>> {
        let (parent, _) = path.split_last().unwrap_or_default();
        match self.directory_ids.lock().get(&parent.fold()) {
            Some(None) => Err(DriveError::PathConflict(format!("the directory {parent} could not be created"))),
            id => Ok(id.copied().flatten()),
        }
    }

    /// Creates the missing directories of the destination, with the modes and times of their sources. It stops at the
    /// first failure.
    pub async fn create_directories(&self) -> Result<(), ListingError> {
        for pairs in self.directories.values() {
            let writes = Vec::from_iter(pairs.iter().map(|pair| async move {
                self.create_directory(pair).await.map_err(|error| ListingError { path: pair.path.to_string(), error })
            }));
            stream::iter(writes).buffer_unordered(MAX_CONCURRENT_WRITES).try_collect::<()>().await?;
        }
        Ok(())
    }

    async fn create_directory(&self, Pair { path, source, existing }: &Pair) -> DriveResult<()> {
        let directory_id = match existing {
            Some(existing) if existing.kind == FileKind::Directory => existing.directory_id.clone(),
            _ => None,
        };
        let directory_id = match (directory_id, source) {
            (None, Some(TreeEntry { entry, .. })) if !path.is_root() => {
                let (mode, modified_ns) = (Some(entry.mode), Some(entry.modified_ns));
                let attributes = Attributes { mode, modified_ns, ..Attributes::default() };
                let options =
                    WriteOptions { attributes, parent_id: self.find_parent_id(path)?, ..self.create_write_options() };
                retry_write(options, |options| self.drive.create_directory(path, options)).await?.directory_id
            }
            (directory_id, _) => directory_id,
        };
        let directory_id = directory_id.and_then(|id| id.parse().ok()).or(path.is_root().then_some(DirectoryId::ROOT));
        self.directory_ids.lock().insert(path.fold(), directory_id);
        Ok(())
    }

    /// Saves all files of `unit` at the destination, or none.
    ///
    /// A move saves them also if they are there already. Otherwise two opposite moves could each delete its source.
    pub async fn copy_unit<'u>(&self, unit: &'u CopyUnit) -> DriveResult<CopiedUnit<'u>> {
        let is_unchanged = |Pair { source, existing, .. }: &Pair| {
            source.as_ref().zip(existing.as_ref()).is_some_and(|(source, entry)| has_same_content(&source.entry, entry))
        };
        if !self.options.deletes_sources && unit.0.iter().all(is_unchanged) {
            return Ok(CopiedUnit { unit, versions: Vec::new() });
        }
        let mut changes = Vec::new();
        for pair @ Pair { path, source, existing } in &unit.0 {
            if let Some(existing) = existing
                && (existing.kind == FileKind::Directory
                    || !(self.options.replaces_files || is_unchanged(pair) || self.is_outdated_copy(pair).await?))
            {
                return Err(build_conflict(path, existing, self.options.replacement_hint));
            }
            let change = match source {
                Some(source) => {
                    self.check_lease(source).await?;
                    PartChange::Copy { file_id: source.entry.file_id, version: get_version(&source.entry)? }
                }
                None => PartChange::Delete,
            };
            changes.push((path, existing.as_ref().map(get_etag).transpose()?, change));
        }
        let mut versions = self.write_changes(&changes, self.find_parent_id(changes[0].0)?).await?;
        versions.retain(|version| !version.deleted);
        Ok(CopiedUnit { unit, versions })
    }

    /// Returns whether the destination of a move has the content of a recent version of its source, as it does if the
    /// source was changed between the copy and the deletion of an earlier run.
    async fn is_outdated_copy(&self, Pair { source, existing, .. }: &Pair) -> DriveResult<bool> {
        let (Some(source), Some(existing), true) = (source, existing, self.options.deletes_sources) else {
            return Ok(false);
        };
        let (file_key, options) = (Some(source.entry.file_id.0), build_quorum_options(self.options.timeout));
        let options = ReadOptions { file_key, newest_first: true, ..options };
        let history = self.drive.list_history(&source.path, PageRequest::default(), options).await?;
        let mut versions = history.versions.into_iter().take_while(|version| !version.deleted).map(convert_version);
        Ok(versions.any(|version| version.modified_ns == existing.modified_ns && has_same_content(&version, existing)))
    }

    /// Refuses to move a file that a colleague is editing. Its deletion would fail, and leave it under both names.
    async fn check_lease(&self, TreeEntry { path, entry }: &TreeEntry) -> DriveResult<()> {
        let may_be_leased = entry.lease_member.is_some() && !self.options.lease_epochs.contains_key(&path.fold());
        if self.options.deletes_sources
            && may_be_leased
            && let Some(holder) = self.drive.get_lease_holder(path, self.options.timeout).await?
        {
            return Err(DriveError::LeaseHeld(holder));
        }
        Ok(())
    }

    /// In a move, deletes the versions that were copied, all or none. Returns the deletions.
    pub async fn delete_sources(&self, copied: &CopiedUnit<'_>) -> DriveResult<Vec<VersionInfo>> {
        if !self.options.deletes_sources {
            return Ok(Vec::new());
        }
        let mut changes = Vec::new();
        for TreeEntry { path, entry } in copied.unit.iterate_sources() {
            changes.push((path, Some(get_etag(entry)?), PartChange::Delete));
        }
        self.write_changes(&changes, None).await.map_err(|error| match error {
            DriveError::StaleVersion(_) => DriveError::PathConflict("it was changed after it was copied".to_owned()),
            error => error,
        })
    }

    /// Commits one change with its base etag at each path.
    async fn write_changes(
        &self,
        changes: &[(&DrivePath, Option<Etag>, PartChange)],
        parent_id: Option<DirectoryId>,
    ) -> DriveResult<Vec<VersionInfo>> {
        let get_lease_epoch = |path: &DrivePath| self.options.lease_epochs.get(&path.fold()).copied();
        let create_part = |(path, base_etag, change): &(&DrivePath, Option<Etag>, PartChange)| {
            let (path, base_etag, change, body) = ((*path).clone(), *base_etag, change.clone(), Bytes::new().into());
            let (lease_epoch, attributes) = (get_lease_epoch(&path), Attributes::default());
            Ok(FileSetPart { path, base_etag, lease_epoch, attributes, change, body })
        };
        let write = |options: WriteOptions| async move {
            let [(path, base_etag, change)] = changes else {
                let parts = Vec::from_iter(changes.iter().map(create_part));
                return self.drive.write_file_set(stream::iter(parts).boxed(), options).await;
            };
            let options = WriteOptions { base_etag: *base_etag, lease_epoch: get_lease_epoch(path), ..options };
            Ok(vec![match *change {
                PartChange::Copy { file_id, version } => {
                    self.drive.copy_version(path, file_id.0, version, options).await?
                }
                _ => self.drive.delete_file(path, options).await?,
            }])
        };
        retry_write(WriteOptions { parent_id, ..self.create_write_options() }, write).await
    }

    /// In a move, removes the source's directories that are empty now. Returns the failures, except those of the
    /// directories above a failed one.
    pub async fn remove_directories(&self) -> Vec<ListingError> {
        let mut failures = Vec::<(&DrivePath, DriveError)>::new();
        for pairs in self.directories.values().rev().filter(|_| self.options.deletes_sources) {
            let sources = pairs.iter().filter_map(|pair| pair.source.as_ref());
            let sources = sources.filter(|source| !failures.iter().any(|(path, _)| path.starts_with(&source.path)));
            let writes = Vec::from_iter(sources.map(|TreeEntry { path, entry }| async move {
                let options = WriteOptions { base_etag: entry.etag, ..self.create_write_options() };
                let result = retry_write(options, |options| self.drive.remove_directory(path, options)).await;
                result.err().map(|error| (path, error))
            }));
            let results = stream::iter(writes).buffer_unordered(MAX_CONCURRENT_WRITES).collect::<Vec<_>>().await;
            failures.extend(results.into_iter().flatten());
        }
        failures.into_iter().map(|(path, error)| ListingError { path: path.to_string(), error }).collect()
    }

    /// Runs all steps, and returns the first failure. The other units are still copied or moved after the failure of one.
    pub async fn run_steps(mut self) -> Result<(), ListingError> {
        self.create_directories().await?;
        let (mut failures, copy) = (std::mem::take(&mut self.listing_errors), &self);
        let transfers = Vec::from_iter(copy.units.iter().map(|unit| async move {
            let result = async { copy.delete_sources(&copy.copy_unit(unit).await?).await }.await;
            result.err().map(|error| ListingError { path: unit.0[0].path.to_string(), error })
        }));
        let results = stream::iter(transfers).buffer_unordered(MAX_CONCURRENT_WRITES).collect::<Vec<_>>().await;
        failures.extend(results.into_iter().flatten());
        failures.extend(self.remove_directories().await);
        failures.into_iter().next().map_or(Ok(()), Err)
    }
}
