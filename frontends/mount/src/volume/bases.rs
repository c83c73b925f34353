//! Applies the rule of [`FileBases`] to the reads, saves and removals of processes.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::{ConflictCopy, FileBases};
use meshdrive_core::interface::{Body, DriveError, DriveResult, Etag, FileId, ReadOptions, VersionInfo, WriteMode};
use meshdrive_core::path::DrivePath;
use rustix::fs::OFlags;
use tokio::time::Instant;

use super::saving::NewContent;
use super::{OpenFile, Removal, Volume};
use crate::draft::{Draft, split_into_blocks};
use crate::error::MountResult;
use crate::inodes::{Inode, Writer};
use crate::processes::Caller;

impl Volume {
    pub(super) async fn record_read(&self, file: &OpenFile) {
        // What a program has written over the saved version tells it nothing of that version.
        if file.inode.writer.read().await.as_ref().is_none_or(|writer| writer.replacing_caller.is_none())
            && !file.has_been_read.swap(true, Ordering::Relaxed)
            && let Some(version) = file.inode.get_saved_version()
        {
            self.begin_partial_read(file, &version);
            self.update_file_bases(file.opener, &version, |bases| bases.record_read(&version.etag.to_string()));
            self.record_part_read(file.opener, &version);
        }
    }

    /// Returns the bases by which a replacement or a removal of `current` by `caller` is judged.
    pub(super) fn get_judged_bases(&self, caller: Caller, current: &VersionInfo) -> FileBases {
        self.get_inherited_bases(caller, &current.path, &current.file_id.to_string(), Some(&current.etag.to_string()))
    }

    /// Returns whether `file` may be read from the kernel's cache, which hides its reads from the mount.
    pub fn may_keep_cache(&self, file: &OpenFile) -> bool {
        let is_recorded = |version: Arc<VersionInfo>| {
            let FileBases { user, program } = self.bases.get_bases(file.opener.process, &version.file_id.to_string());
            user.has_read_version(&version.etag.to_string()) && program.has_read_version(&version.etag.to_string())
        };
        file.inode.is_sidecar()
            || !file.flags.contains(OFlags::RDWR)
                && (file.flags.contains(OFlags::WRONLY) || file.inode.get_saved_version().is_none_or(is_recorded))
    }

    /// Returns whether the process of `caller` itself knows the file, and only in older content.
    pub(super) async fn has_read_only_older_content(&self, caller: Caller, inode: &Inode) -> bool {
        let Some(current) = inode.get_saved_version() else { return false };
        self.get_judged_bases(caller, &current).check_removal(&*self.drive, &current, self.timeout).await.is_err()
    }

    /// Refuses to let `caller` overwrite the file if its edit rests on older content.
    pub(super) async fn check_opened_version(&self, caller: Caller, inode: &Inode) -> MountResult<()> {
        let Some(current) = inode.get_saved_version() else { return Ok(()) };
        // Offline, a write still reaches its draft, and the save repeats the search.
        self.inherit_renamed_bases(caller, &current).await.ok();
        self.check_replacement(caller, &current).await?;
        Ok(self.check_other_parts(caller, &current).await?)
    }

    /// Refuses to let `caller` replace `current` if its edit rests on older content.
    pub(super) async fn check_replacement(&self, caller: Caller, current: &VersionInfo) -> DriveResult<()> {
        let bases = self.get_judged_bases(caller, current);
        if is_repository_change(caller, &current.path) {
            bases.check_removal(&*self.drive, current, self.timeout).await
        } else {
            bases.check_replacement(&*self.drive, current, self.timeout).await
        }
    }

    /// Marks the changes of `writer` as an overwrite that rests on no read under its lease, so that their save is judged.
    pub(super) async fn begin_replacement(
        &self,
        caller: Caller,
        inode: &Inode,
        writer: &mut Writer,
    ) -> MountResult<()> {
        if writer.replacing_caller.is_none_or(|earlier_caller| earlier_caller.process != caller.process) {
            self.check_opened_version(caller, inode).await?;
            writer.replacing_caller = Some(caller);
        }
        Ok(())
    }

    /// Returns whether `caller` has read `inode` through a handle that holds its lease.
    pub(super) fn has_read_under_lease(&self, caller: Caller, inode: &Inode) -> bool {
        self.open_files.lock().values().any(|file| {
            (file.inode.number, file.opener.process) == (inode.number, caller.process)
                && file.flags.contains(OFlags::RDWR)
                && file.has_been_read.load(Ordering::Relaxed)
        })
    }

    /// Judges a save of `content` at `path` in place of `current`. Returns the copy that must be saved with it.
    pub(super) async fn judge_save(
        &self,
        caller: Caller,
        path: &DrivePath,
        current: Option<&VersionInfo>,
        content: &NewContent,
    ) -> DriveResult<Option<ConflictCopy>> {
        if is_repository_change(caller, path) {
            return OptionFuture::from(current.map(|current| self.check_replacement(caller, current)))
                .await
                .transpose()
                .map(|_| None);
        }
        self.check_sidecar_base(caller, path, content).await?;
        OptionFuture::from(current.map(|current| self.inherit_renamed_bases(caller, current))).await.transpose()?;
        let removed_file_id = || self.removed_files.lock().get(&path.fold()).map(|removal| removal.file_id);
        let file_id = match current.map(|current| current.file_id).or_else(removed_file_id) {
            Some(file_id) => file_id,
            // A colleague may have removed a file that this user has read.
            None => match self
                .drive
                .get_info(path, ReadOptions { deleted: true, timeout: self.timeout, ..ReadOptions::default() })
                .await
            {
                Err(DriveError::NotFound { .. }) => return Ok(None),
                result => result?.file_id,
            },
        };
        match self.plan_conflict_copy(caller, path, file_id, current, content).await? {
            Some(_) if current.is_none() && self.copy_removed_shapefile(path, path).await? => Ok(None),
            copy => Ok(copy),
        }
    }

    /// Applies the bases of the file with `file_id` to a save of `content` at `path` in place of `current`.
    pub(super) async fn plan_conflict_copy(
        &self,
        caller: Caller,
        path: &DrivePath,
        file_id: FileId,
        current: Option<&VersionInfo>,
        content: &NewContent,
    ) -> DriveResult<Option<ConflictCopy>> {
        let bases = self.get_inherited_bases(
            caller,
            path,
            &file_id.to_string(),
            current.map(|current| current.etag.to_string()).as_deref(),
        );
        let mut verdict = bases.judge_save(&*self.drive, path, current, self.timeout).await?;
        if self.has_only_partial_read(&bases) {
            verdict.record_partial_read();
        }
        if let Some(etag) =
            self.get_loaded_etag(caller, file_id).filter(|etag| bases.is_known_to_program(&etag.to_string()))
        {
            verdict.record_load(etag);
        }
        let body = &mut self.create_whole_body(content.clone());
        verdict.plan_conflict_copy(&*self.drive, path, body, self.timeout).await
    }

    /// As [`Self::judge_save`], for changes through a handle that has read `current` under its lease.
    pub(super) async fn judge_update(
        &self,
        caller: Caller,
        current: &VersionInfo,
        content: &NewContent,
    ) -> DriveResult<Option<ConflictCopy>> {
        let verdict = self.bases.get_bases(caller.process, &current.file_id.to_string()).judge_update(current);
        let body = &mut self.create_whole_body(content.clone());
        verdict.plan_conflict_copy(&*self.drive, &current.path, body, self.timeout).await
    }

    /// Judges a rewrite that is saved in two steps, of which the first only empties the file. That shows nothing of the
    /// edit's base, so the second is compared with the version before both.
    pub(super) async fn judge_rewrite(
        &self,
        caller: Caller,
        current: &VersionInfo,
        draft: &Draft,
        content: &NewContent,
    ) -> DriveResult<Option<ConflictCopy>> {
        let key = (caller.process, current.file_id);
        if current.size > 0 {
            let mut verdicts = self.truncation_verdicts.lock();
            verdicts.remove(&key);
            if draft.get_size() == 0 {
                verdicts.insert(key, self.get_judged_bases(caller, current).judge_update(current));
            }
            return Ok(None);
        }
        let verdict = self.truncation_verdicts.lock().get(&key).filter(|_| draft.get_size() > 0).cloned();
        let body = &mut self.create_whole_body(content.clone());
        verdict.unwrap_or_default().plan_conflict_copy(&*self.drive, &current.path, body, self.timeout).await
    }

    /// Returns the base with which a failed replacement of `current` is kept. If it may rest on an older version, a retry
    /// must be refused.
    pub(super) fn select_kept_base(&self, caller: Caller, current: &VersionInfo) -> Etag {
        let bases = self.get_judged_bases(caller, current);
        bases.find_older_base(&current.etag.to_string()).map_or(current.etag, |etag| etag.as_str().into())
    }

    /// Records that `caller` saved `version` in place of `replaced`. An append to unread content is only a change.
    pub(super) fn record_save(
        &self,
        caller: Caller,
        replaced: Option<&VersionInfo>,
        version: &VersionInfo,
        is_replacement: bool,
    ) {
        self.record_document_save(caller, version);
        let replaced_etag = replaced.map(|replaced| replaced.etag);
        self.update_bases_for_save(caller, replaced, version, |bases| {
            if is_replacement || replaced_etag.is_none_or(|etag| bases.is_known_to_program(&etag.to_string())) {
                bases.record_save(replaced_etag.map(String::from).as_deref(), &version.etag.to_string());
            }
        });
    }

    /// Records that `caller` deleted `version` or renamed it away.
    pub(super) fn record_removal(&self, caller: Caller, version: &VersionInfo) {
        self.bases.update_bases(caller.process, &version.file_id.to_string(), |bases| {
            bases.record_removal(&version.etag.to_string())
        });
        let removal =
            Removal { file_id: version.file_id, etag: version.etag, process: caller.process, time: Instant::now() };
        self.removed_files.lock().insert(version.path.fold(), removal);
        let document = find_locked_path(&version.path).and_then(|path| self.inodes.lock().find_inode(&path));
        if let Some(document) = document.and_then(|inode| inode.get_saved_version()) {
            self.bases.update_bases(caller.process, &document.file_id.to_string(), FileBases::record_unlock);
        }
    }

    /// Records that `caller` renamed `moved` over `replaced`, where it became `version`.
    pub(super) async fn record_move(
        &self,
        caller: Caller,
        moved: &VersionInfo,
        replaced: Option<&VersionInfo>,
        version: &VersionInfo,
    ) {
        if moved.file_id == version.file_id {
            return self.bases.update_user_bases(&moved.file_id.to_string(), |bases| {
                bases.record_own_change(&moved.etag.to_string(), &version.etag.to_string())
            });
        }
        let source_bases = self.get_judged_bases(caller, moved);
        let has_older_base = source_bases.has_older_base(&*self.drive, moved, self.timeout).await;
        self.record_removal(caller, moved);
        self.update_bases_for_save(caller, replaced, version, |bases| match has_older_base {
            true => bases
                .record_stale_move(source_bases.qualify_etags(&moved.file_id.to_string()), &version.etag.to_string()),
            false => bases.record_move(
                &source_bases,
                replaced.map(|replaced| replaced.etag.to_string()).as_deref(),
                &version.etag.to_string(),
            ),
        });
    }

    /// Returns the write that turns `saved` into `draft`.
    pub(super) fn create_write(&self, draft: &Draft, saved: Option<Arc<VersionInfo>>) -> (WriteMode, Body) {
        if draft.has_too_many_ranges() {
            (WriteMode::Replace, self.create_whole_body(NewContent { draft: Some(draft.clone()), saved }))
        } else {
            draft.create_write()
        }
    }

    /// Streams all of `content`. The parts that only the saved version has are fetched from the peer.
    pub(super) fn create_whole_body(&self, NewContent { draft, saved }: NewContent) -> Body {
        let size = draft.as_ref().map(Draft::get_size).or(saved.as_ref().map(|saved| saved.size)).unwrap_or(0);
        let (drive, timeout) = (self.drive.clone(), self.timeout);
        let blocks = stream::iter(split_into_blocks(std::iter::once(0..size))).then(move |block| {
            let (drive, draft, saved) = (drive.clone(), draft.clone(), saved.clone());
            async move {
                let describe_error = |error| DriveError::Unavailable(format!("cannot read the local copy: {error}"));
                let (mut buffer, missing_ranges) = match draft {
                    Some(draft) => draft.read_range(block.clone()).map_err(describe_error)?,
                    None => (vec![0; (block.end - block.start) as usize], vec![block.clone()]),
                };
                if let (Some(first), Some(last)) = (missing_ranges.first(), missing_ranges.last()) {
                    let saved = saved.as_deref().ok_or(DriveError::StaleVersion(None))?;
                    let frames = drive.read_version(saved, first.start..last.end, timeout).await?;
                    let bytes = frames.try_collect::<Vec<_>>().await?.concat();
                    for range in &missing_ranges {
                        let get_indexes = |start: u64| (range.start - start) as usize..(range.end - start) as usize;
                        let saved_bytes = bytes.get(get_indexes(first.start)).ok_or(DriveError::StaleVersion(None))?;
                        buffer[get_indexes(block.start)].copy_from_slice(saved_bytes);
                    }
                }
                Ok(Bytes::from(buffer))
            }
        });
        Body { stream: blocks.boxed(), length: Some(size) }
    }
}

/// Returns whether git changes one of its own files. It reads them under its lock files and keeps no copy between runs,
/// so only the process's reads count. It would take a conflict copy for a broken reference.
pub(super) fn is_repository_change(caller: Caller, path: &DrivePath) -> bool {
    caller.is_git && is_repository_path(path)
}

pub(super) fn is_repository_path(path: &DrivePath) -> bool {
    path.iterate_names().any(|name| name.ends_with(".git") || ["refs", "packed-refs"].contains(&name))
}

/// Returns the document of a lock file of LibreOffice, which deletes that file when it closes the document.
fn find_locked_path(lock_path: &DrivePath) -> Option<DrivePath> {
    let (directory, name) = lock_path.split_last()?;
    directory.join(name.strip_prefix(".~lock.")?.strip_suffix('#')?).ok()
}
