//! Saves one unit of undone files again: in their places if that replaces only their ancestors, and otherwise as conflict
//! copies.
//!
//! Any number of peers may do so at once. Each save names its base, and a name that has had a version is never used for
//! a copy, so they all make the same choice and only one succeeds.

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use meshdrive_core::conflicts::{Conflict, MAX_COPY_NUMBER, format_copy_name};
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::FileKey;
use meshdrive_core::interface::{
    Attributes, Body, Consistency, DriveError, DriveResult, Etag, FileSetPart, MAX_FILE_SET_PARTS, PartChange,
    VersionRef, VersionStatus, WriteMode, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;
use meshdrive_metadata::namespace::FileVersion;
use meshdrive_roster::Revocation;

use super::originals::{Original, UndoneDirectories};
use super::{Resaver, STEP_TIMEOUT};
use crate::reading::{OpenContent, stream_plaintext};
use crate::undone_saves::{UndoneSave, iterate_rows};

/// One file of a unit.
struct Part {
    original: Original,
    /// All of it is on this peer. An empty file has none.
    content: Option<OpenContent>,
    /// Whether the drive serves neither it nor a version that supersedes it.
    is_undone: bool,
}

/// Where one part is saved.
struct Target<'a> {
    part: &'a Part,
    path: DrivePath,
    base: Option<FileVersion>,
    conflict: Option<Box<Conflict>>,
}

fn build_missing_content_error() -> DriveError {
    DriveError::NotFound { detail: "neither this peer nor a server has its content".to_owned(), version: None }
}

/// Returns whether `original` is proven to descend from `current`, or from the undone version that `current` saves again.
///
/// A file that an undone move had given another name is no ancestor. Nobody has replaced it, and the move is not repeated.
fn is_ancestor(current: &FileVersion, original: &FileVersion) -> bool {
    let is_moved =
        |other: &VersionRef| current.is_file() && other.etag.get_version() < original.manifest.last_move_version;
    let versions = [current.get_reference()].into_iter().chain(current.get_original());
    current.entry.kind != EntryKind::Directory
        && versions.filter(|other| !is_moved(other)).any(|other| original.includes(other))
}

/// Returns whether `original` follows a part of a transaction that the rollback `current` has undone, and that none of
/// `parts` shares. In place of `current`, it would keep that transaction in one file only.
fn follows_undone_part(current: &FileVersion, original: &FileVersion, parts: &[Part]) -> bool {
    let part_version = original.entry.previous_part_version;
    let mut transactions = parts.iter().flat_map(|part| &part.original.version.entry.transaction);
    current.get_original().is_some_and(|restored| restored.etag.get_version() < part_version)
        && !current.manifest.lineage.has_read_from(part_version)
        && !transactions.any(|transaction| transaction.other_parts.contains(&(original.file_key, part_version)))
}

fn has_same_tree(first: &Entry, second: &Entry) -> bool {
    first.content.as_ref().zip(second.content.as_ref()).is_some_and(|(first, second)| first.root == second.root)
}

impl Resaver {
    /// Saves the newest version of each of `saves` whose content can be read, and removes the entries that are done.
    ///
    /// It fails unless all are. Without `may_fetch`, it saves only the newest versions, and only from this peer's store.
    pub(super) async fn save_unit(
        &self,
        saves: &mut [UndoneSave],
        directories: &UndoneDirectories,
        may_fetch: bool,
    ) -> DriveResult<()> {
        let mut parts = Vec::new();
        for save in saves.iter_mut() {
            parts.extend(self.select_part(save, may_fetch).await?);
        }
        if parts.iter().any(|part| part.is_undone) {
            let is_whole = self.is_whole_unit(&parts)?;
            self.save_in_directories(&parts, directories, is_whole).await?;
        }
        for Part { original: Original { version, undone_volume, .. }, is_undone, .. } in &parts {
            if *is_undone {
                tracing::info!(file_key = %version.file_key, version.entry.version, "an undone version is saved again");
                // An earlier restore has undone the original of a version that was itself saved again.
                let versions = version.get_original().into_iter().chain([version.get_reference()]);
                // An undone volume has no logs.
                for undone in versions.filter(|_| undone_volume.is_none()) {
                    self.namespace.commit_marker(undone, STEP_TIMEOUT).await?;
                }
            }
            let saves = saves.iter_mut().filter(|save| save.file_key == version.file_key);
            saves.for_each(|save| save.entries.retain(|entry| entry.version > version.entry.version));
        }
        saves.iter().all(|save| !save.is_file()).then_some(()).ok_or_else(build_missing_content_error)
    }

    async fn save_in_directories(
        &self,
        parts: &[Part],
        directories: &UndoneDirectories,
        is_whole: bool,
    ) -> DriveResult<()> {
        let paths = try_join_all(parts.iter().map(|part| self.find_parent(part, directories))).await?;
        match self.save_parts(parts, &paths, is_whole).await {
            // A file has taken the name of a directory, or the path is too long.
            Err(DriveError::PathConflict(_) | DriveError::InvalidRequest(_)) => {
                let paths = parts.iter().map(|part| part.original.get_fallback_directory());
                self.save_parts(parts, &paths.collect::<DriveResult<Vec<_>>>()?, false).await
            }
            result => result,
        }
    }

    /// Returns the newest version of `save` that can be read, unless the drive has a later one that cannot.
    ///
    /// It removes the entries from the newest one that needs no save.
    async fn select_part(&self, save: &mut UndoneSave, may_fetch: bool) -> DriveResult<Option<Part>> {
        for (index, entry) in save.entries.clone().iter().enumerate() {
            if entry.kind != EntryKind::File || self.is_purged(save.file_key, entry) {
                save.entries.truncate(index);
                break;
            }
            let original = self.open_original(save.file_key, entry)?;
            if save.is_unconfirmed && !self.is_stored(entry).await {
                save.entries.truncate(index);
                break;
            }
            let status = self.restore_version(&original.version).await?;
            let is_undone = status == VersionStatus::Undone && !self.is_moved_file(entry).await?;
            if !is_undone && entry.transaction.is_none() {
                save.entries.truncate(index);
                break;
            }
            // A part that needs no save may still belong into the conflict copy of its unit.
            let content = OpenContent::open(&self.block_service, &original.version, Priority::Bulk, STEP_TIMEOUT);
            let is_readable = match &content {
                Some(content) if self.is_stored(entry).await || may_fetch && is_undone => {
                    content.fetch_range(0..content.tree.size, drop).await.is_ok()
                }
                content => content.is_none(),
            };
            if is_readable {
                return Ok(Some(Part { original, content, is_undone }));
            } else if !is_undone {
                save.entries.truncate(index);
                break;
            } else if !may_fetch {
                return Err(build_missing_content_error());
            }
        }
        Ok(None)
    }

    pub(super) fn is_purged(&self, file_key: FileKey, entry: &Entry) -> bool {
        let Some(root) = entry.content.as_ref().map(|content| content.root) else { return false };
        self.roster.get_roster().is_purged(file_key, root, entry.version)
            || self.roster.list_undone_changes().iter().any(|change| {
                matches!(change.revocation, Revocation::Purge(purged_key, purged_root, version)
                    if (purged_key, purged_root) == (file_key, root) && version >= entry.version)
            })
    }

    /// Returns whether `entry` is the destination of an undone move, whose source has the content again.
    async fn is_moved_file(&self, entry: &Entry) -> DriveResult<bool> {
        let Some(&[(source, _)]) = entry.transaction.as_ref().map(|transaction| &transaction.other_parts[..]) else {
            return Ok(false);
        };
        let current = self.namespace.read_newest_version(source, STEP_TIMEOUT).await?;
        Ok(current.is_some_and(|current| has_same_tree(&current.entry, entry)))
    }

    /// Returns whether every other part of the transactions of `parts` is among them, is a deletion, or is not undone.
    fn is_whole_unit(&self, parts: &[Part]) -> DriveResult<bool> {
        let entries = parts.iter().map(|part| &part.original.version.entry);
        let mut is_whole = parts.len() <= MAX_FILE_SET_PARTS;
        for transaction in entries.filter_map(|entry| entry.transaction.as_ref()) {
            for &(file_key, version) in &transaction.other_parts {
                self.check_verified(file_key.directory)?;
                let is_part =
                    |entry: &Entry| entry.transaction.as_ref().is_some_and(|other| other.id == transaction.id);
                let is_deletion = |entry: &Entry| entry.version >= version && entry.kind != EntryKind::File;
                let is_included = |part: &Part| {
                    part.original.version.file_key == file_key && part.original.version.entry.version >= version
                };
                is_whole &= parts.iter().any(is_included)
                    || self.heads.get_head(LogId::File(file_key)).is_some_and(|head| head.entry.iter().any(is_part))
                    || iterate_rows(&*self.environment.database, &file_key.to_bytes())
                        .any(|save| save.iterate_entries().any(is_deletion));
            }
        }
        Ok(is_whole)
    }

    async fn find_parent(&self, part: &Part, directories: &UndoneDirectories) -> DriveResult<DrivePath> {
        let origin = (part.original.version.file_key.directory, part.original.undone_volume.as_ref());
        match self.find_directory_path(origin, directories, Consistency::Latest, STEP_TIMEOUT).await? {
            Some(path) => Ok(path),
            None if self.are_all_verified() && *directories == self.list_undone_directories() => {
                part.original.get_fallback_directory()
            }
            None => Err(DriveError::CatchingUp("this peer has not checked the file's directory yet".to_owned())),
        }
    }

    /// Saves each of `parts` in the directory at the same index of `parents`.
    async fn save_parts(&self, parts: &[Part], parents: &[DrivePath], is_whole: bool) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        parts.iter().zip(parents).try_for_each(|(part, parent)| part.original.check_destination(&roster, parent))?;
        let read_targets = |format_name: &dyn Fn(&str) -> String| {
            let paths = parts
                .iter()
                .zip(parents)
                .map(|(part, parent)| (part, parent.join(&format_name(&part.original.version.manifest.name))));
            try_join_all(Vec::from_iter(paths).into_iter().map(async |(part, path)| {
                let path = path?;
                let base = self.namespace.read_newest_at_path(&path, STEP_TIMEOUT).await?;
                DriveResult::Ok(Target { part, path, base, conflict: None })
            }))
        };
        let files = read_targets(&str::to_owned).await?;
        let is_done =
            |Target { part: Part { original: Original { version, .. }, is_undone, .. }, base, .. }: &Target| {
                base.as_ref().is_some_and(|base| {
                    // The descendants of an undone part have no content, unless another peer has just saved one again.
                    let (roster, epoch) = (self.roster.get_roster(), base.get_etag().get_epoch());
                    let is_new = epoch != version.get_etag().get_epoch()
                        && epoch == roster.epochs.get_newest_id(roster.get_directory_shard(base.file_key.directory));
                    let is_served = !is_undone || is_new && base.supersedes(version.get_reference());
                    is_served && base.includes(version.get_reference())
                        || base.get_original() == Some(version.get_reference())
                })
            };
        let is_replaceable = |target: &Target| {
            let Part { original, is_undone, .. } = target.part;
            let may_replace =
                |base| is_ancestor(base, &original.version) && !follows_undone_part(base, &original.version, parts);
            is_done(target) || *is_undone && target.base.as_ref().is_none_or(may_replace)
        };
        if !files.iter().all(is_replaceable) && self.have_same_bytes(&files).await {
            return Ok(());
        }
        if files.iter().all(is_done) || is_whole && files.iter().all(is_replaceable) {
            return self.write_targets(files.into_iter().filter(|target| !is_done(target)).collect()).await;
        }
        // All copies get one label, so that they remain a unit.
        let newest = parts.iter().map(|part| &part.original).max_by_key(|original| {
            (original.version.manifest.saved_ns, original.version.entry.version, original.version.file_key)
        });
        let Some(Original { version, member, .. }) = newest else { return Ok(()) };
        for copy_number in 1..=MAX_COPY_NUMBER {
            let format_name = |name: &str| format_copy_name(name, version.entry.version, member, copy_number);
            let mut copies = read_targets(&format_name).await?;
            if copies.iter().all(|copy| copy.base.is_none() || is_done(copy)) {
                for (copy, file) in copies.iter_mut().zip(&files) {
                    copy.conflict = Some(self.describe_conflict(&file.part.original, file.base.as_ref()));
                }
                return self.write_targets(copies.into_iter().filter(|copy| copy.base.is_none()).collect()).await;
            }
        }
        Err(DriveError::PathConflict(format!("the first {MAX_COPY_NUMBER} names for a conflict copy are taken")))
    }

    /// Returns whether a client has saved the content of each of `targets` there again.
    async fn have_same_bytes(&self, targets: &[Target<'_>]) -> bool {
        let hash_content = async |version: &FileVersion| {
            let mut hasher = blake3::Hasher::new();
            if let Some(content) = OpenContent::open(&self.block_service, version, Priority::Bulk, STEP_TIMEOUT) {
                let mut chunks = stream_plaintext(content.tree, 0..version.manifest.size, content.download);
                while let Some(chunk) = chunks.next().await {
                    hasher.update(&chunk.ok()?);
                }
            }
            Some(hasher.finalize())
        };
        for Target { part: Part { original: Original { version, .. }, .. }, base, .. } in targets {
            let describe =
                |version: &FileVersion| (version.is_file(), version.manifest.size, version.manifest.is_symlink);
            let Some(base) = base.as_ref().filter(|base| !base.is_damaged && describe(base) == describe(version))
            else {
                return false;
            };
            if hash_content(version).await.zip(hash_content(base).await).is_none_or(|(first, second)| first != second) {
                return false;
            }
        }
        true
    }

    pub(super) fn describe_conflict(&self, original: &Original, current: Option<&FileVersion>) -> Box<Conflict> {
        let roster = self.roster.get_roster();
        let other_peer = current.and_then(|current| roster.get_peer(current.entry.author));
        Box::new(Conflict {
            original_name: original.version.manifest.name.clone(),
            member: original.member.clone(),
            other_member: other_peer.map(|peer| roster.get_member(peer).name.clone()),
        })
    }

    /// Encrypts the content again, so that it is under the current key and has new holders.
    async fn write_targets(&self, targets: Vec<Target<'_>>) -> DriveResult<()> {
        let convert_target = |Target { part, path, base, conflict }: Target| {
            let mut part =
                build_part(path, base.map(|base| base.get_etag()), &part.original.version, part.content.as_ref());
            part.attributes.conflict = conflict.or(part.attributes.conflict);
            part
        };
        self.write_parts(targets.into_iter().map(convert_target).collect()).await
    }

    /// Saves `parts` in as few transactions as possible.
    pub(super) async fn write_parts(&self, mut parts: Vec<FileSetPart>) -> DriveResult<()> {
        let options = WriteOptions { timeout: STEP_TIMEOUT, ..WriteOptions::default() };
        while parts.len() > 1 {
            let set = Vec::from_iter(parts.drain(..parts.len().min(MAX_FILE_SET_PARTS)).map(Ok));
            self.saver.save_file_set(stream::iter(set).boxed(), options.clone()).await?;
        }
        if let Some(FileSetPart { path, base_etag, attributes, body, change, .. }) = parts.pop() {
            let options = WriteOptions { base_etag, attributes, ..options };
            match change {
                PartChange::Delete => self.namespace.delete_file(&path, options).await?,
                _ => self.saver.save_file(&path, WriteMode::Replace, body, options).await?,
            };
        }
        Ok(())
    }
}

/// Returns the part that saves `version` again at `path`.
pub(super) fn build_part(
    path: DrivePath,
    base_etag: Option<Etag>,
    version: &FileVersion,
    content: Option<&OpenContent>,
) -> FileSetPart {
    let FileVersion { file_key, manifest, .. } = version;
    let attributes = Attributes {
        modified_ns: Some(manifest.modified_ns),
        mode: Some(manifest.mode),
        symlink: Some(manifest.is_symlink),
        conflict: manifest.conflict.clone(),
        extended_attributes: Some(manifest.extended_attributes.clone()),
        original: Some(Box::new(manifest.lineage.describe_original(*file_key, version.get_etag()))),
        ..Attributes::default()
    };
    let body = content.map_or(Bytes::new().into(), |OpenContent { tree, download }| Body {
        stream: stream_plaintext(tree.clone(), 0..tree.size, download.clone()),
        length: Some(tree.size),
    });
    FileSetPart { path, base_etag, lease_epoch: None, attributes, change: PartChange::Replace, body }
}
