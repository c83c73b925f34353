//! Derives the [`Evidence`] of each way to save from the records.

use meshdrive_client::lock_files::is_lock_file;
use meshdrive_client::{Evidence, FileBases};
use meshdrive_core::interface::{DriveResult, Etag, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::lineage::Trace;
use super::{CallerHistory, format_partial_key};
use crate::UnsavedEdit;
use crate::processes::Caller;
use crate::unsaved::decision::KeptEvidence;

/// Returns whether git changes one of its own files. It reads them under its lock files and keeps no copy between runs,
/// so only the process's reads count. It would take a conflict copy for a broken reference.
fn is_repository_change(caller: Caller, path: &DrivePath) -> bool {
    caller.is_git && is_repository_path(path)
}

pub fn is_repository_path(path: &DrivePath) -> bool {
    path.iterate_names().any(|name| name.ends_with(".git") || ["refs", "packed-refs"].contains(&name))
}

impl CallerHistory {
    /// Adds to the bases of `current` what the user has had of it under other file IDs, or through another interface.
    pub async fn trace_bases(&self, caller: Caller, current: &VersionInfo) -> DriveResult<()> {
        self.trace_bases_below(caller, current, &current.path).await
    }

    /// As [`Self::trace_bases`], with the directories above `path` as those of `current`.
    async fn trace_bases_below(&self, caller: Caller, current: &VersionInfo, path: &DrivePath) -> DriveResult<()> {
        let bases = self.get_bases(caller, current);
        let (has_base, is_known) =
            (bases.user.has_save_or_inherited_base(), bases.is_known_to_user(&current.etag.to_string()));
        if self.traced_etags.lock().contains_key(&current.etag) || is_repository_change(caller, &current.path) {
            return Ok(());
        }
        if bases.user.has_skipped_versions(current)
            && !bases.has_had_own_changes(&current.etag.to_string())
            && let Some(etag) = self.lineage.find_possession(current, false).await?
        {
            self.update_bases(caller, current, |bases| {
                bases.user.record_later_possession(etag.as_str().into(), current);
            });
        }
        if has_base && (is_known || current.peer == self.own_peer) {
            return Ok(());
        }
        // Only the statement that the user has never had the file needs the whole history.
        let is_new_to_user = bases.user.get_last_etag().is_none();
        let read_trace = async {
            match is_new_to_user {
                true => self.lineage.trace_entry(current).await,
                false => Ok(Trace { versions: self.lineage.list_recent_versions(current).await?, is_complete: false }),
            }
        };
        let (trace, possession) =
            futures::try_join!(read_trace, self.lineage.find_possession(current, is_new_to_user))?;
        let get_row = |version: &VersionInfo| self.store.get_bases(caller.process, &version.file_id.to_string());
        let ancestors = trace.versions.iter().skip_while(|version| version.etag != current.etag);
        let source = ancestors
            .take_while(|version| !version.deleted || version.file_id != current.file_id)
            .filter(|version| version.file_id != current.file_id)
            .map(|version| (version, get_row(version)))
            .find(|(version, row)| row.is_known_to_user(&version.etag.to_string()));
        // A file that a colleague has renamed away is replaced only at its new name, and is judged there.
        let is_renamed_away = trace.versions.iter().any(|version| {
            (version.file_id, version.version) == (current.file_id, current.version + 1)
                && version.moved_to.is_some()
                && version.peer != self.own_peer
        });
        let has_had_file = async || {
            let has_had_name = trace.versions.iter().any(|version| get_row(version).user.get_last_etag().is_some());
            DriveResult::Ok(has_had_name || !trace.is_complete || self.has_had_replaced_directory(path).await?)
        };
        let unlinked_etag = trace.list_unlinked_sources().iter().map(ToString::to_string).find_map(|file_id| {
            let user = self.store.get_bases(caller.process, &file_id).qualify_etags(&file_id).user;
            user.get_first_etag().or(user.get_last_etag()).cloned()
        });
        match source {
            Some((version, row)) if !has_base => self.update_bases(caller, current, |bases| {
                bases.merge_bases(row.qualify_etags(&version.file_id.to_string()), &current.file_id.to_string())
            }),
            Some((version, _))
                if version.content_id.is_some() && Some(&version.content_id) == trace.find_content_id(current) =>
            {
                self.update_bases(caller, current, |bases| bases.user.record_read(&current.etag.to_string()))
            }
            // The source may still exist, so it can cause a conflict copy, and no refusal.
            None if !has_base && !is_renamed_away && unlinked_etag.is_some() => {
                self.update_bases(caller, current, |bases| {
                    bases.user.record_possession(&unlinked_etag.unwrap_or_default())
                })
            }
            // Which version the user has had is unknown, so it can cause a conflict copy, and no refusal.
            None if is_new_to_user && !is_renamed_away && has_had_file().await? => {
                self.update_bases(caller, current, |bases| bases.user.record_possession(&Etag::UNMATCHED.to_string()))
            }
            _ => {}
        }
        if let Some(etag) = possession
            && !self.get_bases(caller, current).user.has_save_or_inherited_base()
        {
            self.update_bases(caller, current, |bases| bases.user.record_possession(&etag));
        }
        self.traced_etags.lock().insert(current.etag, ());
        Ok(())
    }

    /// Returns whether a directory above `path` may have taken the place of one in which the user has had a file.
    async fn has_had_replaced_directory(&self, path: &DrivePath) -> DriveResult<bool> {
        let mut directory = path.clone();
        while let Some((parent, _)) = directory.split_last().filter(|(parent, _)| !parent.is_root()) {
            let directory_ids = self.lineage.list_replaced_directories(&parent).await?;
            if directory_ids.is_none_or(|ids| ids.iter().any(|id| self.get_note(&format!("directory-{id}")).is_some()))
            {
                return Ok(true);
            }
            directory = parent;
        }
        Ok(false)
    }

    /// Fails if a replacement of `current` by `caller` would be refused.
    pub async fn check_replacement(&self, caller: Caller, current: &VersionInfo) -> DriveResult<()> {
        match is_repository_change(caller, &current.path) {
            true => self.check_removal(caller, current).await,
            false => self.get_bases(caller, current).check_replacement(&*self.drive, current, self.timeout).await,
        }
    }

    /// Fails if the process of `caller` itself knows the file, and only in older content than that of `current`.
    pub async fn check_removal(&self, caller: Caller, current: &VersionInfo) -> DriveResult<()> {
        self.get_bases(caller, current).check_removal(&*self.drive, current, self.timeout).await
    }

    /// Gives `edit`, a failed change of `current` by `caller`, the bases by which its retry is decided.
    pub fn attach_update_bases(&self, edit: &mut UnsavedEdit, caller: Caller, current: &VersionInfo) {
        edit.evidence = Some(KeptEvidence::Update(self.get_bases(caller, current)));
    }

    /// As [`Self::attach_update_bases`], for a replacement. If it may rest on an older version, a retry must be refused.
    pub fn attach_replacement_bases(&self, edit: &mut UnsavedEdit, caller: Caller, current: &VersionInfo) {
        let (bases, etag) = (self.get_bases(caller, current), current.etag.to_string());
        let base_etag = match bases.find_older_base(&etag) {
            Some(older_etag) => older_etag.as_str().into(),
            None if bases.has_saved_other_version(&etag)
                && !bases.has_had_own_changes(&etag)
                && !bases.is_known_to_user(&etag) =>
            {
                Etag::UNMATCHED
            }
            None => current.etag,
        };
        edit.base_etag = Some(base_etag);
        edit.evidence = (!is_repository_change(caller, &current.path)).then_some(KeptEvidence::Replacement(bases));
    }

    /// Describes a save in place of `replaced`. `is_removed` says that this save creates the file again.
    async fn describe_bases(
        &self,
        caller: Caller,
        bases: &FileBases,
        replaced: &VersionInfo,
        is_removed: bool,
    ) -> DriveResult<Evidence> {
        let current = Some(replaced).filter(|_| !is_removed);
        let mut evidence = bases.gather_evidence(&*self.drive, &replaced.path, current, self.timeout).await?;
        let is_partial_read =
            |etag: &String| !bases.is_known_to_program(etag) && self.get_note(&format_partial_key(etag)).is_some();
        if bases.user.get_last_etag().is_some_and(is_partial_read) {
            evidence.record_partial_read();
        }
        let loaded_etag = self.loaded_documents.lock().get(&(caller.process, replaced.file_id)).copied();
        if let Some(etag) = loaded_etag.filter(|etag| self.is_known_to_saver(bases, &etag.to_string())) {
            evidence.record_load(etag);
        }
        Ok(evidence)
    }

    /// Describes a save at `path` in place of `current`, or without it a creation, that rests on no read under its lease.
    /// `moved` is the file that a rename puts there, unless it is a temporary one.
    pub async fn gather_evidence(
        &self,
        caller: Caller,
        path: &DrivePath,
        current: Option<&VersionInfo>,
        moved: Option<&VersionInfo>,
    ) -> DriveResult<Evidence> {
        let replaced = match current {
            Some(current) if is_repository_change(caller, path) => {
                return self.check_removal(caller, current).await.map(|()| Evidence::default());
            }
            Some(current) => Some(current.clone()),
            None if is_repository_change(caller, path) || is_lock_file(path) => None,
            None => match self.find_moved_path(path, false).await? {
                Some(moved_path) if self.lineage.is_unused_name(path).await => {
                    return self.gather_succession_evidence(caller, path, &moved_path).await;
                }
                _ => self.lineage.find_last_file(path).await?,
            },
        };
        let Some(replaced) = replaced else { return Ok(Evidence::default()) };
        self.trace_bases(caller, &replaced).await?;
        let mut bases = self.get_bases(caller, &replaced);
        let evidence = self.describe_bases(caller, &bases, &replaced, current.is_none()).await?;
        let Some(moved) = moved.filter(|_| !evidence.older_versions.is_empty()) else { return Ok(evidence) };
        // A rotation or a backup replaces the earlier file from the same name, and is no edit of it.
        let Some(arrival) = self.find_unchanged_arrival(&replaced, &moved.path).await? else { return Ok(evidence) };
        if arrival.peer == self.own_peer {
            bases.remove_inherited_bases(&moved.file_id.to_string(), &replaced.etag.to_string());
        }
        let evidence = self.describe_bases(caller, &bases, &replaced, current.is_none()).await?;
        let is_own_write =
            |version: &VersionInfo| version.peer == self.own_peer && !version.deleted && version.moved_from.is_none();
        if !evidence.older_versions.is_empty()
            && self.lineage.list_ancestors(moved).await?.is_some_and(|versions| !versions.iter().any(is_own_write))
        {
            // The new content has nothing of this user, so it is irrelevant what they have had.
            return Ok(Evidence::default());
        }
        Ok(Evidence { is_refusable: evidence.is_refusable && moved.peer == self.own_peer, ..evidence })
    }

    /// Describes a new file at `path`, whose predecessor the user has removed or renamed with its directory. That is now
    /// at `displaced_path`.
    pub async fn gather_succession_evidence(
        &self,
        caller: Caller,
        path: &DrivePath,
        displaced_path: &DrivePath,
    ) -> DriveResult<Evidence> {
        let Some(replaced) = self.lineage.find_last_file(displaced_path).await? else { return Ok(Evidence::default()) };
        // The predecessor inherits what the user has had at its former path.
        self.update_bases(caller, &VersionInfo { path: path.clone(), ..replaced.clone() }, |_| ());
        // A name such as `old` has been that of unrelated directories.
        self.trace_bases_below(caller, &replaced, &DrivePath::ROOT).await?;
        let mut evidence = self.describe_bases(caller, &self.get_bases(caller, &replaced), &replaced, false).await?;
        if displaced_path != path {
            evidence.record_archiving();
        }
        Ok(Evidence { is_refusable: false, ..evidence })
    }

    /// Returns the rename from `source_path` that brought `current`, unless a colleague has changed its content since.
    async fn find_unchanged_arrival(
        &self,
        current: &VersionInfo,
        source_path: &DrivePath,
    ) -> DriveResult<Option<VersionInfo>> {
        let mut versions = self.lineage.list_ancestors(current).await?.unwrap_or_default();
        versions.retain(|version| version.file_id == current.file_id);
        let is_unchanged =
            versions.windows(2).all(|pair| pair[0].peer == self.own_peer || pair[0].content_id == pair[1].content_id);
        let get_name = |path: &DrivePath| path.fold().rsplit('/').next().map(str::to_owned);
        Ok(versions.pop().filter(|arrival| {
            is_unchanged && arrival.moved_from.as_ref().is_some_and(|path| get_name(path) == get_name(source_path))
        }))
    }

    /// Describes changes through a handle that has read `current` under its lease.
    pub fn gather_update_evidence(&self, caller: Caller, current: &VersionInfo) -> Evidence {
        self.get_bases(caller, current).gather_update_evidence(current)
    }

    /// Describes a save of `size` bytes if it is the second step of a rewrite, whose first has only emptied the file. That
    /// shows nothing of the edit's base, so the second is compared with the version before both.
    pub fn gather_rewrite_evidence(&self, caller: Caller, current: &VersionInfo, size: u64) -> Option<Evidence> {
        let (key, mut truncations) = ((caller.process, current.file_id), self.truncations.lock());
        if current.size == 0 {
            return truncations.get(&key).filter(|_| size > 0).cloned();
        }
        truncations.remove(&key);
        if size == 0 {
            truncations.insert(key, self.gather_update_evidence(caller, current));
        }
        None
    }
}
