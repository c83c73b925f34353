//! Brings the drive's state of a unit into the directory.

use std::slice;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use indicatif::ProgressBar;
use meshdrive_core::interface::{Consistency, FileKind, FileRead, VersionInfo, VersionRef};
use meshdrive_platform::{CAN_PRESERVE_ACCESS_TIME, copy_access, get_path_status, is_any_file_open, set_mode};
use tempfile::TempPath;

use super::replacement::{PlacedFile, Replacement, copy_to_conflict_paths, replace_files};
use super::stored_logs::keep_outdated_sidecar;
use super::units::{Sharing, check_local_parts, compute_local_hash, convert_hash};
use super::{Effects, Executor, Interruption, run_blocking};
use crate::sync::Part;
use crate::sync::local_entries::{is_database, is_executable, read_accessed_ns, read_stamp, set_executable_bits};
use crate::sync::model::{
    ContentHash, Destination, Kind, PartContents, Record, ReplacedVersion, Resolution, Stamp, Update, VersionUsage,
    add_replaced_version, resolve_pull,
};
use crate::sync::report::{Change, Notice};
use crate::sync::store::IntentKind;
use crate::transfer::batch::acquire_transfer_slot;
use crate::transfer::fetch::{FetchedFile, Fetcher};

/// One part, with what the drive has there.
struct Download<'a> {
    part: &'a Part,
    version: Option<VersionInfo>,
    contents: PartContents,
    file: Option<TempPath>,
    /// The access times of the local file before and after the pull's own read, on a system that cannot preserve them.
    own_read_times: Option<[i64; 2]>,
}

impl Download<'_> {
    /// Returns whether the local file differs from another version of the recorded file.
    fn is_overwriting(&self) -> bool {
        self.contents.local.is_some()
            && self.contents.local != self.contents.remote
            && self.part.node.has_recorded_file_id()
    }

    /// Returns the record that has the drive's version as its base.
    fn create_record(&self, placed_file: Option<PlacedFile>, is_refused: bool) -> Option<Record> {
        let mut record =
            Record { hash: self.contents.remote?, ..self.part.rebase_record(self.version.clone()?.into()) };
        let PartContents { local, remote, base, ref replaceable, .. } = self.contents;
        // A crash may have come between the replacement and its record.
        if placed_file.is_some() || local == remote && local != base && replaceable.contains(&local) {
            let accessed_ns =
                placed_file.and_then(|file| file.replaced_accessed_ns).map(|time| match self.own_read_times {
                    Some([before_ns, after_ns]) if time == after_ns => before_ns,
                    _ => time,
                });
            if let Some(version) = self.describe_replaced_version(accessed_ns, is_refused) {
                add_replaced_version(&mut record.replaced_versions, version);
            }
        }
        let Some(PlacedFile { stamp, accessed_ns, .. }) = placed_file else {
            let stamp = self.part.node.local.as_ref().map_or(record.stamp, |local| local.stamp);
            // A push follows, which makes the local file durable, and saves it if it differs.
            return Some(Record { stamp, is_dirty: self.part.node.has_local_change() || local != remote, ..record });
        };
        Some(Record { stamp, is_dirty: false, unread_accessed_ns: accessed_ns, ..record })
    }

    /// Describes the version on which the replaced file rested. `accessed_ns` is its last access time, if that is known.
    fn describe_replaced_version(&self, accessed_ns: Option<i64>, is_refused: bool) -> Option<ReplacedVersion> {
        let previous = self.part.node.record.as_ref();
        if is_refused && self.contents.local.is_some() {
            // The editor of a refused edit may save it again.
            let version = previous.cloned().unwrap_or_default().describe_base(accessed_ns);
            return Some(ReplacedVersion { usage: VersionUsage::Read, ..version });
        }
        previous.map(|record| record.describe_base(accessed_ns))
    }

    /// Repeats a colleague's change of the execute permission on a file that stays.
    fn apply_mode(&self) -> Result<()> {
        if let Some((record, version)) = self.part.node.record.as_ref().zip(self.version.as_ref())
            && is_executable(record.remote.mode) != is_executable(version.mode)
            && self.part.get_local_file().is_some_and(|local| !local.stamp.is_symlink)
            && let Some(mode) = get_path_status(&self.part.local_path)?.mode
        {
            set_mode(&self.part.local_path, set_executable_bits(mode, is_executable(version.mode)))?;
        }
        Ok(())
    }
}

/// A program that reads a database or a shapefile opens further files by name, which must be of the same state.
fn select_sharing(parts: &[Part]) -> Sharing {
    let path = &parts[0].local_path;
    // An ordinary read of a closed file would only hide whether a program has read it.
    let may_read = || CAN_PRESERVE_ACCESS_TIME || is_any_file_open(&[path]);
    if parts.len() > 1 || may_read() && is_database(path) { Sharing::Exclusive } else { Sharing::Readers }
}

/// Returns the hash of the local file of `part`, and [`Download::own_read_times`].
fn read_local_part(part: &Part, stamp: &Stamp) -> Result<(Option<ContentHash>, Option<[i64; 2]>)> {
    let read_time = || (!CAN_PRESERVE_ACCESS_TIME).then(|| read_accessed_ns(&part.local_path)).flatten();
    let before_ns = read_time();
    let hash = compute_local_hash(&part.local_path, stamp).or_else(|error| {
        // A failed read of a file that a program has changed is no fault.
        ensure!(read_stamp(&part.local_path)? == *stamp, Interruption::LocalChange);
        Err(error).with_context(|| format!("cannot read {}", part.local_path.display()))
    })?;
    Ok((Some(hash), before_ns.zip(read_time()).map(Into::into)))
}

/// Returns the mode of the local file of `part`, with the execute permission of `version`, and without the permissions of
/// other users that a colleague has removed.
fn compute_replacement_mode(part: &Part, version: &VersionInfo) -> Result<u32> {
    let removed_bits = part.node.record.as_ref().map_or(0, |record| record.remote.mode & !version.mode & 0o077);
    let mode = get_path_status(&part.local_path)?.mode.unwrap_or_default() & !removed_bits;
    let is_set = is_executable(version.mode);
    Ok(if is_executable(mode) == is_set { mode } else { set_executable_bits(mode, is_set) })
}

impl Executor {
    pub(super) async fn pull_unit(&self, parts: &[Part]) -> Result<Effects> {
        run_blocking(parts, |parts| check_local_parts(parts, select_sharing(parts))).await?;
        let _slot =
            acquire_transfer_slot(parts.iter().filter_map(|part| Some(part.node.remote.as_ref()?.size)).sum()).await;
        // The events of a transaction's parts arrive one at a time. A second reading of all shows whether any is missing.
        let versions = try_join_all(parts.iter().map(|part| self.find_version(part, parts.len() > 1))).await?;
        let missing_parts = parts.iter().filter(|part| part.node.local.is_some() && !part.node.has_recorded_file_id());
        if let Some(effects) = self.find_undone_saves(missing_parts.collect()).await? {
            return Ok(effects);
        }
        if parts.iter().any(|part| part.node.record.is_some() && !part.node.has_recorded_file_id()) {
            self.confirm_ancestor(&parts[0]).await?;
        }
        let mut downloads = try_join_all(
            parts.iter().zip(versions).map(|(part, version)| self.compare_contents(part, version, parts.len() > 1)),
        )
        .await?;
        let resolution = resolve_pull(&Vec::from_iter(downloads.iter().map(|download| download.contents.clone())));
        let overwritten_parts =
            downloads.iter().filter(|download| download.is_overwriting()).map(|download| download.part);
        if resolution == Resolution::Replace
            && let Some(effects) = self.find_undone_saves(overwritten_parts.collect()).await?
        {
            return Ok(effects);
        }
        let (mut effects, mut replacements) = (Effects::default(), Vec::new());
        for part in parts.iter().filter(|part| part.node.remote.is_none()) {
            if let Some(record) = &part.node.record
                && let Destination::File(file_id) = self.find_destination(part, record).await?
            {
                effects.renamed_files.push((part.key.clone(), file_id));
            }
        }
        let (main_version, mut outdated_sidecars) = (downloads[0].version.clone(), Vec::new());
        for (index, Download { part, version, contents, file, .. }) in downloads.iter_mut().enumerate() {
            if resolution == Resolution::Rebase || contents.local == contents.remote {
                continue;
            }
            if let Some(version) = version.as_ref().filter(|_| file.is_none()) {
                *file = Some(self.fetch_version(part, version).await?.0);
            }
            if let Some((version, path)) = version.as_ref().zip(file.as_ref())
                && self.is_outdated_sidecar(main_version.as_ref(), version, path).await?
            {
                outdated_sidecars.extend(file.take().map(|path| (index, path)));
            }
            replacements.push(Replacement {
                index,
                new_file: file.take(),
                old_hash: contents.local,
                new_hash: contents.remote,
            });
            effects
                .notices
                .push(Notice::new(if version.is_some() { Change::Fetched } else { Change::FetchedDeletion }, part));
        }
        if resolution == Resolution::Conflict {
            self.keep_refused_edit(parts, &downloads, &mut effects).await?;
        }
        self.store.run_transaction(|| {
            for Download { part, contents, .. } in replacements.iter().map(|replacement| &downloads[replacement.index])
            {
                // Without an atomic exchange, a crash can leave no file.
                for content in [contents.remote, None] {
                    self.store.add_intent(&part.key, &part.node, IntentKind::Replaceable, content)?;
                }
            }
            Ok(())
        })?;
        let label = self.find_conflict_label(parts);
        let has_only_new_files =
            !replacements.is_empty() && replacements.iter().all(|new| parts[new.index].node.local.is_none());
        let mut placed_files =
            run_blocking(parts, move |parts| replace_files(parts, replacements, select_sharing(parts), &label)).await?;
        if has_only_new_files {
            self.directory_syncs.sync_directory(parts[0].get_directory()).await?;
        }
        for (index, path) in outdated_sidecars {
            keep_outdated_sidecar(&parts[index], &path, &self.find_conflict_label(parts), &mut effects)?;
        }
        for (index, download) in downloads.iter().enumerate() {
            let placed_file = placed_files.remove(&index);
            if placed_file.is_none() {
                download.apply_mode()?;
            }
            effects.updates.push(Update::Record(
                download.part.key.clone(),
                download.create_record(placed_file, resolution == Resolution::Conflict),
            ));
        }
        Ok(effects)
    }

    /// Returns the effects that spare the local files of `parts`, if a restore has undone any of their recorded versions.
    async fn find_undone_saves(&self, parts: Vec<&Part>) -> Result<Option<Effects>> {
        let updates = try_join_all(parts.into_iter().map(|part| self.find_undone_save(part))).await?;
        let updates = Vec::from_iter(updates.into_iter().flatten());
        Ok((!updates.is_empty()).then(|| Effects { updates, ..Effects::default() }))
    }

    async fn find_undone_save(&self, part: &Part) -> Result<Option<Update>> {
        let Some(Record { remote: base, .. }) = &part.node.record else { return Ok(None) };
        let shown = part.node.remote.as_ref().map(|remote| VersionRef { file_id: remote.file_id, etag: remote.etag });
        Ok(self.check_record(&part.key, base, shown).await?)
    }

    /// Returns the file that the drive has at `part`. A deletion is confirmed by a quorum.
    async fn find_version(&self, part: &Part, needs_confirmation: bool) -> Result<Option<VersionInfo>> {
        let version = match &part.node.remote {
            Some(remote) if remote.content_id.is_some() && !needs_confirmation => {
                Some(remote.to_version(part.remote_path.clone()))
            }
            None if part.node.record.is_some() => self.confirm_version(part, Consistency::Latest).await?,
            _ => self.confirm_version(part, Consistency::Local).await?,
        };
        Ok(version.filter(|version| version.kind == FileKind::File))
    }

    async fn compare_contents<'a>(
        &self,
        part: &'a Part,
        version: Option<VersionInfo>,
        has_other_parts: bool,
    ) -> Result<Download<'a>> {
        let record = part.node.record.as_ref();
        let base = record.map(|record| record.hash);
        let has_base_content = |version: &VersionInfo| {
            record.is_some_and(|record| {
                (&record.remote.content_id, record.remote.symlink) == (&version.content_id, version.symlink)
            })
        };
        let (file, remote) = match &version {
            Some(version) if has_base_content(version) => (None, base),
            Some(version) => Some(self.fetch_version(part, version).await?).unzip(),
            None => (None, None),
        };
        let (local, own_read_times) = match part.node.local.as_ref().filter(|local| local.kind != Kind::Directory) {
            // The stamp may hide an edit, so it stands for the bytes only if the pull then changes no local file.
            Some(_) if remote == base && !has_other_parts && !part.node.has_local_change() => (base, None),
            Some(local) => {
                let stamp = local.stamp;
                run_blocking(slice::from_ref(part), move |parts| read_local_part(&parts[0], &stamp)).await?
            }
            None => (None, None),
        };
        let sent = self.store.list_intents(&part.key, &part.node, IntentKind::Sent)?;
        let mut replaceable = self.store.list_intents(&part.key, &part.node, IntentKind::Replaceable)?;
        replaceable.extend(record.iter().flat_map(|record| &record.replaceable_contents));
        let is_other_file = record.is_some() && version.is_some() && !part.node.has_recorded_file_id();
        Ok(Download {
            part,
            version,
            contents: PartContents {
                local,
                has_new_stamp: part.node.has_local_change() && !part.node.has_only_new_link_count(),
                base,
                remote,
                is_other_file,
                sent,
                replaceable,
            },
            file,
            own_read_times,
        })
    }

    async fn fetch_version(&self, part: &Part, version: &VersionInfo) -> Result<(TempPath, ContentHash)> {
        let is_replacement = !version.symlink && part.get_local_file().is_some_and(|local| !local.stamp.is_symlink);
        // The owner's permission to read and write is not synchronized.
        let mode = if is_replacement { 0o600 } else { version.mode | 0o600 };
        let file = FileRead { path: version.path.clone(), file_id: Some(version.file_id), etag: version.etag };
        let FetchedFile { path, content_hash: hash, .. } = if !version.symlink
            && let Some((_, fetched)) =
                self.bulk_fetcher.fetch_into(file, version.size, part.get_directory(), mode).await?
        {
            fetched
        } else {
            let fetcher = Fetcher { timeout: self.timeout, progress: ProgressBar::hidden() };
            let reader = self.control.open_version(VersionInfo { mode, ..version.clone() });
            fetcher.fetch_into(&reader, part.get_directory(), &part.local_path).await?
        };
        if is_replacement {
            copy_access(&part.local_path, &path, compute_replacement_mode(part, version)?)?;
        }
        Ok((path, convert_hash(hash, version.symlink)))
    }

    async fn keep_refused_edit(&self, parts: &[Part], downloads: &[Download<'_>], effects: &mut Effects) -> Result<()> {
        let label = self.find_conflict_label(parts);
        effects.created_paths = run_blocking(parts, move |parts| copy_to_conflict_paths(parts, &label)).await?;
        for Download { part, contents, .. } in downloads {
            self.store.add_intent(&part.key, &part.node, IntentKind::Replaceable, contents.local)?;
        }
        let change = effects.created_paths.first().map_or(Change::RefusedDeletion, |path| Change::from_kept_path(path));
        let part = parts.iter().find(|part| part.node != Default::default()).unwrap_or(&parts[0]);
        effects.notices.push(Notice::new(change, part));
        Ok(())
    }
}
