//! Copies files and trees within the drive by reference, and moves them between volumes, which no transaction crosses.
//!
//! A move is a copy and a deletion for each unit. Its invariant: a source is deleted only by the etag that was copied,
//! and only after this run has saved its whole unit at the destination. So an interrupted move leaves every file under at
//! least one name, and the same request continues it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{
    Attributes, DirectoryEntry, Drive, DriveError, DriveResult, Etag, FileKind, FileSetPart, PageRequest, PartChange,
    ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;

use super::restores::convert_version;
use super::units::{PartPair, find_part_pairs, is_stored_sidecar};
use super::walk::get_version;
use super::{ListingError, TreeEntry, TreeListing, check_single_tree, group_by_unit, hash_content, list_tree};
use crate::shapefile::{FIRST_INDEX_PART, PartName, RECORD_PART_COUNT};
use crate::sqlite_files::Sidecar;
use crate::trees::walk::build_quorum_options;
use crate::{ignore_absence, is_outage, retry_write};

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
    /// Whether the caller's record shows that an earlier run of this move has saved `existing`.
    is_recorded_copy: bool,
}

impl Pair {
    fn new(path: DrivePath, source: Option<TreeEntry>, existing: Option<DirectoryEntry>) -> Self {
        Self { path, source, existing, is_recorded_copy: false }
    }

    fn list_versions(&self) -> Vec<(&DrivePath, &DirectoryEntry)> {
        let source = self.source.as_ref().map(|source| (&source.path, &source.entry));
        source.into_iter().chain(self.existing.as_ref().map(|entry| (&self.path, entry))).collect()
    }

    fn has_same_content_id(&self) -> bool {
        self.source
            .as_ref()
            .zip(self.existing.as_ref())
            .is_some_and(|(source, entry)| has_same_content(&source.entry, entry))
    }
}

/// Files that are saved in one transaction.
pub struct CopyUnit {
    /// The main file is the first.
    pairs: Vec<Pair>,
    /// Why it cannot be copied as a whole.
    refusal: Option<DriveError>,
}

impl CopyUnit {
    /// Returns the files that it copies.
    pub fn iterate_sources(&self) -> impl Iterator<Item = &TreeEntry> {
        self.pairs.iter().filter_map(|pair| pair.source.as_ref())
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
    /// The sources and directories that could not be listed. Nothing below them is copied.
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
    let parts = match source.kind {
        FileKind::File => list_part_pairs(drive, [&source.path, &destination], existing.is_some(), options).await?,
        FileKind::Directory => Vec::new(),
    };
    let depth = source.path.iterate_names().count();
    let root = TreeEntry { path: source.path.clone(), entry: convert_version(source) };
    let mut pairs = vec![Pair::new(destination.clone(), Some(root), existing)];
    pairs.extend(parts);
    for member in members {
        let path =
            member.path.iterate_names().skip(depth).try_fold(destination.clone(), |path, name| path.join(name))?;
        let existing = existing_members.remove(&path.fold()).map(|listed| listed.entry);
        pairs.push(Pair::new(path, Some(member), existing));
    }
    let other_files = existing_members.into_values().filter(|listed| listed.entry.kind == FileKind::File);
    pairs.extend(other_files.map(|TreeEntry { path, entry }| Pair::new(path, None, Some(entry))));
    Ok(pairs)
}

/// Lists the files on either side that have the names of the other parts of the file `source` or of `destination`.
async fn list_part_pairs(
    drive: &dyn Drive,
    [source, destination]: [&DrivePath; 2],
    has_existing_file: bool,
    options: ReadOptions,
) -> DriveResult<Vec<Pair>> {
    let mut pairs = Vec::new();
    for PartPair { path, source, existing } in find_part_pairs(drive, [source, destination], options).await? {
        // Without a `.shp`, they may be the parts that earlier commands have brought.
        if source.is_some() || has_existing_file || PartName::parse(&path).is_none() {
            // `ROADS.SHP` gets `ROADS.DBF`.
            let extension = source
                .as_ref()
                .filter(|_| PartName::parse(&path).is_some())
                .and_then(|source| source.path.as_str().rsplit_once('.'));
            let spelled_path = extension
                .zip(path.as_str().rsplit_once('.'))
                .map(|((_, extension), (stem, _))| format!("{stem}.{extension}").parse());
            pairs.push(Pair::new(spelled_path.transpose()?.unwrap_or(path), source, existing.map(|part| part.entry)));
        }
    }
    Ok(pairs)
}

/// Groups `files` into units. `implied_paths` are the folded destinations that only the name of a main file has added.
async fn build_units(
    drive: &dyn Drive,
    files: Vec<Pair>,
    implied_paths: &HashSet<String>,
    options: ReadOptions,
) -> Vec<CopyUnit> {
    let groups = group_by_unit(files, |pair| &pair.path, |_, _, _| true);
    let splits = Vec::from_iter(groups.into_iter().map(|pairs| split_group(drive, pairs, options)));
    let mut units: Vec<CopyUnit> = stream::iter(splits).buffered(MAX_CONCURRENT_WRITES).concat().await;
    let is_implied = |pair: &Pair| implied_paths.contains(&pair.path.fold());
    for CopyUnit { pairs, refusal } in &mut units {
        // Further parts belong to their own main file, so they go only if that is copied or replaced.
        let has_main_file = pairs[0].source.is_some() && !is_implied(&pairs[0]);
        pairs.retain(|pair| has_main_file || pair.source.is_some() && !is_implied(pair));
        // A command that names files deletes no other, except a spatial index or a sidecar.
        let has_index_below = |pair: &Pair, limit| PartName::parse(&pair.path).is_some_and(|name| name.index < limit);
        let is_unnamed =
            |pair: &mut Pair| pair.source.is_none() && is_implied(pair) && has_index_below(pair, FIRST_INDEX_PART);
        let kept_parts = Vec::from_iter(pairs.extract_if(.., is_unnamed));
        let is_whole_source =
            pairs.iter().filter(|pair| has_index_below(pair, RECORD_PART_COUNT)).count() == RECORD_PART_COUNT;
        if let Some(Pair { path, .. }) =
            kept_parts.first().filter(|_| is_whole_source && !pairs[0].has_same_content_id())
        {
            let detail =
                format!("{path} is a part of the replaced shapefile, and the source has no such part: delete it first");
            *refusal = Some(DriveError::PathConflict(detail));
        }
    }
    units.retain(|unit| !unit.pairs.is_empty());
    units
}

/// Makes a unit of its own of each of `pairs` that has only the name of a sidecar of the first.
async fn split_group(drive: &dyn Drive, mut pairs: Vec<Pair>, options: ReadOptions) -> Vec<CopyUnit> {
    let other_pairs = pairs.split_off(1);
    let mut units = vec![CopyUnit { pairs, refusal: None }];
    for pair in other_pairs {
        let main = &units[0].pairs[0];
        let is_part = match Sidecar::parse_path(&pair.path) {
            Some(_) if main.source.is_some() || pair.source.is_some() => {
                is_stored_sidecar(drive, main.list_versions(), pair.list_versions(), options).await
            }
            _ => Ok(true),
        };
        if is_part == Ok(false) {
            units.push(CopyUnit { pairs: vec![pair], refusal: None });
        } else {
            units[0].pairs.push(pair);
            units[0].refusal = units[0].refusal.take().or(is_part.err());
        }
    }
    units
}

impl<'a> TreeCopy<'a> {
    /// Lists each source of `roots`, and the path that its copy gets. It writes nothing.
    pub async fn plan_copy(
        drive: &'a dyn Drive,
        roots: Vec<(VersionInfo, DrivePath)>,
        options: CopyOptions,
    ) -> DriveResult<Self> {
        let (mut files, mut directories, mut listing_errors) = (Vec::new(), BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let (mut directory_ids, mut implied_paths) = (HashMap::new(), HashSet::new());
        let read_options = build_quorum_options(options.timeout);
        let named_paths: HashSet<_> = roots.iter().map(|(_, destination)| destination.fold()).collect();
        for root in roots {
            let (path, is_file) = (root.0.path.to_string(), root.0.kind == FileKind::File);
            let pairs = match list_pairs(drive, root, read_options, &mut listing_errors).await {
                Err(error) if named_paths.len() > 1 && !options.deletes_sources && !is_outage(&error) => {
                    listing_errors.push(ListingError { path, error });
                    continue;
                }
                result => result?,
            };
            for (index, pair) in pairs.into_iter().enumerate() {
                if is_file
                    && index > 0
                    && (named_paths.contains(&pair.path.fold()) || !implied_paths.insert(pair.path.fold()))
                {
                    continue;
                }
                if pair.source.as_ref().is_some_and(|source| source.entry.kind == FileKind::Directory) {
                    directory_ids.insert(pair.path.fold(), None);
                    directories.entry(pair.path.iterate_names().count()).or_default().push(pair);
                } else {
                    files.push(pair);
                }
            }
        }
        let mut units = build_units(drive, files, &implied_paths, read_options).await;
        units.sort_by_cached_key(|unit| unit.iterate_sources().any(|source| source.entry.etag.is_none()));
        Ok(Self { drive, options, units, listing_errors, directories, directory_ids: directory_ids.into() })
    }

    /// Calls `is_recorded` with each file to copy, its destination, and the file that is there. It returns whether an
    /// earlier run of this move has saved that file. A move replaces no other without [`CopyOptions::replaces_files`].
    pub fn identify_earlier_copies<E>(
        &mut self,
        mut is_recorded: impl FnMut(&TreeEntry, &DrivePath, Option<&DirectoryEntry>) -> Result<bool, E>,
    ) -> Result<(), E> {
        for pair in self.units.iter_mut().flat_map(|unit| &mut unit.pairs) {
            if let Some(source) = &pair.source {
                pair.is_recorded_copy = is_recorded(source, &pair.path, pair.existing.as_ref())?;
            }
        }
        Ok(())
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

    /// Creates the missing directories of the destination, with the modes and times of their sources. It fails at the
    /// first outage, and returns the other failures. What belongs into such a directory then fails too.
    pub async fn create_directories(&self) -> Result<Vec<ListingError>, ListingError> {
        let mut failures = Vec::new();
        for pairs in self.directories.values() {
            let writes = Vec::from_iter(pairs.iter().map(|pair| async move {
                self.create_directory(pair).await.map_err(|error| ListingError { path: pair.path.to_string(), error })
            }));
            let mut results = stream::iter(writes).buffer_unordered(MAX_CONCURRENT_WRITES);
            while let Some(result) = results.next().await {
                match result {
                    Err(failure) if is_outage(&failure.error) => return Err(failure),
                    result => failures.extend(result.err()),
                }
            }
        }
        Ok(failures)
    }

    async fn create_directory(&self, Pair { path, source, existing, .. }: &Pair) -> DriveResult<()> {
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
        unit.refusal.clone().map_or(Ok(()), Err)?;
        let equalities = try_join_all(unit.pairs.iter().map(|pair| self.is_unchanged(pair))).await?;
        if !self.options.deletes_sources && equalities.iter().all(|is_unchanged| *is_unchanged) {
            return Ok(CopiedUnit { unit, versions: Vec::new() });
        }
        let mut changes = Vec::new();
        for (pair @ Pair { path, source, existing, .. }, is_unchanged) in unit.pairs.iter().zip(equalities) {
            if let Some(existing) = existing
                && (existing.kind == FileKind::Directory
                    || !(self.options.replaces_files || is_unchanged || self.is_outdated_copy(pair).await?))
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
        if self.options.deletes_sources {
            try_join_all(unit.iterate_sources().map(|source| self.confirm_source(source))).await?;
        }
        let mut versions = self.write_changes(&changes, self.find_parent_id(changes[0].0)?).await?;
        versions.retain(|version| !version.deleted);
        Ok(CopiedUnit { unit, versions })
    }

    /// Returns whether the destination of `pair` has the bytes of its source. Separate uploads of equal bytes have two
    /// content IDs, so it reads both files where the alternative is a refusal.
    async fn is_unchanged(&self, pair: &Pair) -> DriveResult<bool> {
        let [source, existing] = pair.list_versions()[..] else { return Ok(false) };
        let describe = |(_, entry): (_, &DirectoryEntry)| (entry.kind, entry.size, entry.symlink);
        if pair.has_same_content_id() || self.options.replaces_files || describe(source) != describe(existing) {
            return Ok(pair.has_same_content_id());
        }
        let (source_hash, existing_hash) = try_join(self.hash_version(source), self.hash_version(existing)).await?;
        Ok(source_hash == existing_hash)
    }

    async fn hash_version(&self, (path, entry): (&DrivePath, &DirectoryEntry)) -> DriveResult<blake3::Hash> {
        let (file_key, version) = (Some(entry.file_id.0), Some(get_version(entry)?));
        let options = ReadOptions { file_key, version, ..build_quorum_options(self.options.timeout) };
        hash_content(&*self.drive.open_file(path, options).await?, self.options.timeout).await
    }

    /// Fails unless `source` is as it was listed. Its copy would bring back what a colleague has deleted or renamed.
    async fn confirm_source(&self, TreeEntry { path, entry }: &TreeEntry) -> DriveResult<()> {
        let current = ignore_absence(self.drive.get_info(path, build_quorum_options(self.options.timeout)).await)?;
        let change = match current {
            Some(current) if Some(current.etag) == entry.etag => return Ok(()),
            Some(_) => "changed",
            None => "deleted or renamed",
        };
        Err(DriveError::PathConflict(format!("not moved: {path} was {change} after the move began")))
    }

    /// Returns whether the destination of a move is its own copy of a recent version of its source, as it is if the
    /// source was changed between the copy and the deletion of an earlier run. A record can outlive that source.
    async fn is_outdated_copy(&self, Pair { source, existing, is_recorded_copy, .. }: &Pair) -> DriveResult<bool> {
        let (Some(source), Some(existing), true) = (source, existing, *is_recorded_copy) else {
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
            DriveError::StaleVersion(current) if current.as_ref().is_none_or(|current| current.deleted) => {
                DriveError::PathConflict("it was deleted or renamed while it was copied, and the copy stays".to_owned())
            }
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
            let is_created =
                |pair: &&Pair| self.directory_ids.lock().get(&pair.path.fold()).is_some_and(Option::is_some);
            let sources = pairs.iter().filter(is_created).filter_map(|pair| pair.source.as_ref());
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
    pub async fn run_steps(self) -> Result<(), ListingError> {
        self.run_and_count_steps().await.1.into_iter().next().map_or(Ok(()), Err)
    }

    /// Like [`Self::run_steps`], but returns the number of files that it has copied or moved, and the failures.
    pub async fn run_and_count_steps(mut self) -> (usize, Vec<ListingError>) {
        let mut failures = match self.create_directories().await {
            Ok(failures) => failures,
            Err(failure) => return (0, vec![failure]),
        };
        failures.append(&mut self.listing_errors);
        let copy = &self;
        let transfers = Vec::from_iter(copy.units.iter().map(|unit| async move {
            let result = async { copy.delete_sources(&copy.copy_unit(unit).await?).await }.await;
            let describe_failure = |error| ListingError { path: unit.pairs[0].path.to_string(), error };
            result.map(|_| unit.iterate_sources().count()).map_err(describe_failure)
        }));
        let results = stream::iter(transfers).buffer_unordered(MAX_CONCURRENT_WRITES).collect::<Vec<_>>().await;
        let file_count = results.iter().flatten().sum();
        failures.extend(results.into_iter().filter_map(Result::err));
        // After another failure, some directory cannot be empty.
        let removal_failures = self.remove_directories().await;
        (file_count, if failures.is_empty() { removal_failures } else { failures })
    }
}
