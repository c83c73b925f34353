//! Reports the reads and removals of processes to the `CallerHistory`, and plans their saves by its evidence.

use std::ops::Range;
use std::sync::atomic::Ordering;

use meshdrive_client::{Evidence, SavePlan, plan_unit_save};
use meshdrive_core::interface::{DriveResult, VersionInfo};
use meshdrive_core::path::DrivePath;
use rustix::fs::OFlags;

use super::saving::NewContent;
use super::{OpenFile, Volume};
use crate::error::MountResult;
use crate::inodes::{Inode, InodeState, Writer};
use crate::processes::Caller;

impl Volume {
    pub(super) async fn record_read(&self, file: &OpenFile) {
        // What a program has written over the saved version tells it nothing of that version.
        if file.inode.writer.read().await.as_ref().is_none_or(|writer| writer.replacing_caller.is_none())
            && !file.has_been_read.swap(true, Ordering::Relaxed)
            && let Some(version) = file.inode.get_saved_version()
        {
            file.is_counting_reads.store(self.history.record_read(file.opener, &version), Ordering::Relaxed);
            self.record_directories(&version.path);
            self.record_part_read(file.opener, &version);
            if self.is_gateway() && file.is_writer {
                self.history.record_load(file.opener, &version);
            }
        }
    }

    /// Records that the bytes in `range` were read through `file`.
    pub(super) fn record_read_range(&self, file: &OpenFile, range: Range<u64>) {
        let is_counted = file.is_counting_reads.load(Ordering::Relaxed) && !range.is_empty();
        if let Some(version) = file.inode.get_saved_version().filter(|_| is_counted) {
            file.is_counting_reads.store(self.history.record_read_range(&version, range), Ordering::Relaxed);
        }
    }

    fn record_directories(&self, path: &DrivePath) {
        let get_parent = |path: &DrivePath| path.split_last().map(|(parent, _)| parent);
        let find_id = |path| self.inodes.lock().find_directory(&path)?.get_directory_id();
        self.history.record_directories(std::iter::successors(get_parent(path), get_parent).filter_map(find_id));
    }

    /// Records that `caller` saved `version` in place of `replaced`. An append to unread content is only a change.
    pub(super) fn record_save(
        &self,
        caller: Caller,
        replaced: Option<&VersionInfo>,
        version: &VersionInfo,
        is_replacement: bool,
    ) {
        self.history.record_save(caller, replaced, version, is_replacement);
        self.record_directories(&version.path);
    }

    /// Records that `caller` deleted `version` or renamed it away.
    pub(super) fn record_removal(&self, caller: Caller, version: &VersionInfo) {
        self.history.record_removal(caller, version);
        self.recent_calls.record_removal(caller.process, &version.path);
        let document = find_locked_path(&version.path).and_then(|path| self.inodes.lock().find_inode(&path));
        if let Some(document) = document.and_then(|inode| inode.get_saved_version()) {
            self.history.record_unload(caller, &document);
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
            return self.history.record_own_change(moved.etag, version);
        }
        self.history.record_move(caller, moved, replaced, version).await;
        self.record_directories(&version.path);
        self.record_removal(caller, moved);
    }

    /// Returns whether `file` may be read from the kernel's cache, which hides its reads from the mount.
    pub fn may_keep_cache(&self, file: &OpenFile) -> bool {
        let is_recorded = || {
            file.inode.get_saved_version().is_none_or(|version| self.history.is_read_recorded(file.opener, &version))
        };
        file.inode.is_sidecar()
            || !file.flags.contains(OFlags::RDWR) && (file.flags.contains(OFlags::WRONLY) || is_recorded())
    }

    /// Returns whether the process of `caller` itself knows the file, and only in older content.
    pub(super) async fn has_read_only_older_content(&self, caller: Caller, inode: &Inode) -> bool {
        let Some(current) = inode.get_saved_version() else { return false };
        self.history.check_removal(caller, &current).await.is_err()
    }

    /// Refuses to let `caller` overwrite the file if its edit rests on older content.
    pub(super) async fn check_opened_version(&self, caller: Caller, inode: &Inode) -> MountResult<()> {
        let Some(current) = inode.get_saved_version() else { return Ok(()) };
        // Offline, a write still reaches its draft, and the save repeats the search.
        self.history.trace_bases(caller, &current).await.ok();
        self.history.check_replacement(caller, &current).await?;
        Ok(self.check_other_parts(caller, &current).await?)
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

    /// Adds to `evidence` what `content` has of the changes in the version that it replaces.
    pub(super) async fn compare_content(&self, evidence: &mut Evidence, content: &NewContent) -> DriveResult<()> {
        let Some(path) = evidence.replaced.as_ref().map(|replaced| replaced.path.clone()) else { return Ok(()) };
        if let NewContent { draft: None, saved: Some(version) } = content {
            evidence.compare_version(&*self.drive, version, self.timeout).await;
        }
        evidence.compare_contents(&*self.drive, &path, &mut self.create_whole_body(content.clone()), self.timeout).await
    }

    /// Plans the save of `content` at `path`. Each item of `evidence` describes another version that it takes the place of.
    pub(super) async fn plan_save(
        &self,
        caller: Caller,
        path: &DrivePath,
        mut evidence: Vec<Evidence>,
        content: &NewContent,
    ) -> DriveResult<SavePlan> {
        if evidence.iter().any(|evidence| !evidence.is_base_named) {
            self.check_sidecar_base(caller, path, content).await?;
        }
        for evidence in &mut evidence {
            self.compare_content(evidence, content).await?;
        }
        let list_versions = async {
            let mut versions = Vec::new();
            for replaced in evidence.iter().filter_map(Evidence::find_copied_version).take(1) {
                if !self.copy_displaced_shapefile(replaced, path).await? {
                    versions.push((path.clone(), replaced.clone()));
                }
            }
            DriveResult::Ok(versions)
        };
        plan_unit_save(&*self.drive, &evidence, list_versions, self.timeout).await
    }

    /// Plans the save of the draft of `writer`, which is `content`.
    pub(super) async fn plan_draft_save(
        &self,
        state: &InodeState,
        writer: &Writer,
        content: &NewContent,
    ) -> DriveResult<SavePlan> {
        let (current, mut evidence) = (state.saved.as_deref(), Vec::new());
        let caller = writer.replacing_caller.or(writer.updating_caller);
        match (writer.replacing_caller, writer.updating_caller.zip(current)) {
            (Some(caller), _) => evidence.push(self.history.gather_evidence(caller, &state.path, current, None).await?),
            (None, Some((caller, current))) => evidence.push(self.history.gather_update_evidence(caller, current)),
            // An append replaces nothing, and a database's transaction has held the lease since its read.
            (None, None) => {}
        }
        if let Some((caller, current)) = caller.zip(current) {
            evidence.extend(self.history.gather_rewrite_evidence(caller, current, writer.draft.get_size()));
        }
        self.plan_save(caller.unwrap_or_default(), &state.path, evidence, content).await
    }
}

/// Returns the document of a lock file of LibreOffice, which deletes that file when it closes the document.
fn find_locked_path(lock_path: &DrivePath) -> Option<DrivePath> {
    let (directory, name) = lock_path.split_last()?;
    directory.join(name.strip_prefix(".~lock.")?.strip_suffix('#')?).ok()
}
