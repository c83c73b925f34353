//! `put -r`: makes a tree on the drive a copy of a local one.

use std::cell::RefCell;
use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail};
use futures::{FutureExt, StreamExt, stream};
use meshdrive_client::trees::group_by_unit;
use meshdrive_client::{advance_base, retry_write};
use meshdrive_core::interface::{Drive, DriveError, FileKind, MoveRequest, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;
use serde_json::json;

use super::differences::{Differences, ExtraEntry, Respelling};
use crate::commands::remove::delete_files;
use crate::copy_records::TreeOrigin;
use crate::failure::Failures;
use crate::session::allow_missing;
use crate::transfer::batch::{BatchOptions, Outcome};
use crate::transfer::congestion::CongestionRetries;
use crate::transfer::directory_modes::upload_directory;
use crate::transfer::exclusions::ExcludedPaths;
use crate::transfer::local_tree::{DirectoryAttributes, LocalEntry, LocalTree, UploadItem};
use crate::transfer::upload::units::group_units;
use crate::transfer::upload::{BasePolicy, Uploader};

const MAX_CONCURRENT_DIRECTORIES: usize = 64;
/// The mode of a directory that the drive creates as the parent of another entry.
const DEFAULT_DIRECTORY_MODE: u32 = 0o755;

pub struct TreeUpload<'a> {
    pub uploader: &'a Uploader<'a>,
    pub batch: &'a BatchOptions,
    pub excluded: &'a ExcludedPaths,
    pub deletes_extra_entries: bool,
    pub is_dry_run: bool,
}

impl TreeUpload<'_> {
    /// Entries are deleted after the saves, so an interruption leaves a renamed file under at least one name.
    pub async fn upload_trees(&self, roots: Vec<Result<UploadItem>>) -> Result<()> {
        let mut failures = Failures::new(self.uploader.session.format);
        let Differences { mut extra_entries, respellings, renamed_copies } =
            Differences::collect(self.uploader, &roots, self.excluded, self.deletes_extra_entries, &mut failures)
                .await?;
        let local_roots = Vec::from_iter(roots.iter().flatten().map(|root| root.local_path.clone()));
        for ExtraEntry { path, recorded_paths, .. } in
            extra_entries.iter_mut().filter(|entry| entry.kind == FileKind::File)
        {
            for local_path in std::mem::take(recorded_paths) {
                if !TreeOrigin::has_lacked_file(&self.uploader.records, path, &local_path, &local_roots)? {
                    recorded_paths.push(local_path);
                }
            }
        }
        for (item, old_path) in &renamed_copies {
            self.uploader.inherit_records(item, old_path)?;
            self.uploader.records.record_presence(&item.local_path)?;
        }
        for respelling in &respellings {
            failures.check_result(self.respell_entry(respelling).await.context(respelling.from.clone()));
        }
        if !self.is_dry_run && failures.count == 0 {
            renamed_copies
                .iter()
                .try_for_each(|(item, old_path)| self.uploader.forget_copy(&item.remote_path, old_path))?;
        }
        let (blocking_entries, other_entries): (Vec<_>, Vec<_>) =
            extra_entries.iter().partition(|entry| entry.is_blocking);
        // What needs the path of an entry of the other kind is saved last, since that entry may have been renamed.
        let is_blocked = |entry: &Result<LocalEntry>| match entry {
            Ok(LocalEntry::File(item) | LocalEntry::Directory { item, .. }) if !self.is_dry_run => {
                blocking_entries.iter().any(|blocking| item.remote_path.starts_with(&blocking.path))
            }
            _ => false,
        };
        let (blocked_entries, mut free_entries): (Vec<_>, Vec<_>) =
            LocalTree::new(roots, &self.uploader.secrets, self.excluded).partition(is_blocked);
        // A home that is cut off is reported last, because that error would stop the saves of directories elsewhere.
        let is_cut_off = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(DriveError::Unavailable(_)));
        let cut_off_entries =
            Vec::from_iter(free_entries.extract_if(.., |entry| entry.as_ref().is_err_and(is_cut_off)));
        let mut is_saved = self.save_entries(free_entries, &mut failures).await;
        cut_off_entries.into_iter().for_each(|entry| is_saved &= failures.check_result(entry).is_some());
        if is_saved {
            self.delete_entries(&blocking_entries, &mut failures).await;
            is_saved = blocked_entries.is_empty() || self.save_entries(blocked_entries, &mut failures).await;
        }
        if is_saved {
            self.delete_entries(&other_entries, &mut failures).await;
        } else if !extra_entries.is_empty() {
            failures.report_error(&anyhow!(
                "the deletions are skipped, since a file that was not saved may have been renamed"
            ));
        }
        failures.into_result()
    }

    /// Returns whether every file is on the drive.
    async fn save_entries(&self, entries: Vec<Result<LocalEntry>>, failures: &mut Failures) -> bool {
        let Uploader { session, progress, .. } = self.uploader;
        let directories = RefCell::new(Vec::new());
        let (mut files, mut other_entries) = (Vec::new(), Vec::new());
        for entry in entries {
            match entry {
                Ok(LocalEntry::File(item)) if !self.is_dry_run => files.push(item),
                entry => other_entries.push(entry),
            }
        }
        let retries = CongestionRetries::new(session.timeout);
        let save_unit = async |items: Vec<UploadItem>| {
            let save = async || match &items[..] {
                [item] => self.save_file(item).await,
                items => self.uploader.upload_unit_if_changed(items).await,
            };
            retries.run_transfer(save).await.context(items[0].remote_path.clone())
        };
        let save_entry = async |entry: Result<LocalEntry>| match entry? {
            LocalEntry::File(item) => self.save_file(&item).await.context(item.remote_path),
            LocalEntry::Colliding(collision) => {
                let path = &collision.item.remote_path;
                let existing = allow_missing(session.get_version(path, None).await).context(path.clone())?;
                if !collision.is_selected(existing.as_ref()) {
                    return Err(collision.into_error());
                }
                self.save_file(&collision.item).await.context(path.clone())
            }
            LocalEntry::Directory { item, attributes, is_empty } => {
                let is_implied = !is_empty && attributes.mode == DEFAULT_DIRECTORY_MODE;
                directories.borrow_mut().push((item, attributes, is_implied));
                Ok(Outcome::Directory)
            }
            LocalEntry::Excluded(path, reason) => Ok(Outcome::Excluded(path, reason)),
        };
        let operations = other_entries.into_iter().map(|entry| save_entry(entry).left_future());
        let operations =
            stream::iter(operations.chain(group_units(files).into_iter().map(|items| save_unit(items).right_future())));
        let verb = if self.is_dry_run { "would save" } else { "saved" };
        let result = failures.check_result(self.batch.run_batch(operations, verb, session.format, progress).await);
        // An implied directory exists only as the parent of what was saved in it, so it gets its time last.
        let (implied, explicit) = directories.into_inner().into_iter().partition(|(.., is_implied)| *is_implied);
        self.save_directories(explicit, failures).await;
        self.save_directories(implied, failures).await;
        result.is_some()
    }

    async fn save_directories(
        &self,
        directories: Vec<(UploadItem, DirectoryAttributes, bool)>,
        failures: &mut Failures,
    ) {
        let Uploader { session, records, .. } = self.uploader;
        let results = stream::iter(directories).map(async |(item, attributes, is_implied)| {
            let existing = session.find_local_version(&item.remote_path).await.context(item.remote_path.clone())?;
            match (existing.filter(|info| info.kind == FileKind::Directory), self.is_dry_run) {
                (None, true) => self.print_planned_change("create", &item.remote_path, FileKind::Directory),
                (Some(_), true) => Ok(()),
                (None, false) if is_implied => Ok(()),
                (existing, false) => {
                    upload_directory(session, records, &item, attributes, existing, self.uploader.restores_modes)
                        .await
                        .context(item.remote_path)
                }
            }
        });
        let mut results = std::pin::pin!(results.buffer_unordered(MAX_CONCURRENT_DIRECTORIES));
        while !failures.is_drive_unusable()
            && let Some(result) = results.next().await
        {
            failures.check_result(result);
        }
    }

    async fn save_file(&self, item: &UploadItem) -> Result<Outcome> {
        let outcome = self.uploader.upload_if_changed(item, self.is_dry_run).await?;
        if matches!(outcome, Outcome::Planned(_)) {
            self.print_planned_change("save", &item.remote_path, FileKind::File)?;
            // With `deletes_extra_entries`, they are listed among the other deletions.
            if !self.deletes_extra_entries {
                for path in self.uploader.predict_index_deletions(item).await? {
                    self.print_planned_change("delete", &path, FileKind::File)?;
                }
            }
        }
        Ok(outcome)
    }

    async fn respell_entry(&self, Respelling { from, to }: &Respelling) -> Result<()> {
        let session = self.uploader.session;
        if self.is_dry_run {
            let change = json!({"action": "rename", "path": from, "to": to});
            return Ok(session.format.print_result(&change, format!("would rename {from} to {to}"))?);
        }
        let (from_etag, from_lease_epoch) =
            (Some(session.get_version(from, None).await?.etag), session.get_lease_epoch(from));
        let request =
            MoveRequest { from: from.clone(), to: to.clone(), from_etag, from_lease_epoch, ..Default::default() };
        let options = WriteOptions { timeout: session.timeout, ..WriteOptions::default() };
        let moved = retry_write(options, |options| session.drive.move_entry(request.clone(), options)).await?;
        Ok(session.format.print_result(&moved, format!("renamed {from} to {}", moved.path))?)
    }

    async fn delete_entries(&self, entries: &[&ExtraEntry], failures: &mut Failures) {
        if entries.is_empty() || failures.is_drive_unusable() {
            return;
        }
        let Uploader { session, progress, .. } = self.uploader;
        let get_parent = |entry: &ExtraEntry| entry.path.split_last().map(|(parent, _)| parent);
        // The directories from which an entry was deleted, and those in which one remains.
        let (emptied, occupied) = (RefCell::new(HashSet::new()), RefCell::new(HashSet::new()));
        let record_result =
            |entry, is_deleted| if is_deleted { &emptied } else { &occupied }.borrow_mut().extend(get_parent(entry));
        let files = entries.iter().copied().filter(|entry| entry.kind == FileKind::File).collect();
        let operations = stream::iter(group_by_unit(files, |entry| &entry.path, |_, _, _| true)).map(async |unit| {
            let result = self.delete_unit(&unit).await;
            record_result(unit[0], result.is_ok());
            result
        });
        let verb = if self.is_dry_run { "would delete" } else { "deleted" };
        failures.check_result(self.batch.run_batch(operations, verb, session.format, progress).await);
        for &entry in entries.iter().rev().filter(|entry| entry.kind == FileKind::Directory) {
            let is_skipped = failures.is_drive_unusable() || occupied.borrow().contains(&entry.path);
            let is_emptied = emptied.borrow().contains(&entry.path);
            let is_removed = !is_skipped
                && failures
                    .check_result(self.remove_directory(entry, is_emptied).await.context(entry.path.clone()))
                    .is_some();
            record_result(entry, is_removed);
        }
    }

    /// Deletes all files of `unit`, or none if the local tree never had one of them.
    async fn delete_unit(&self, unit: &[&ExtraEntry]) -> Result<Outcome> {
        let (Uploader { session, bases, policy, .. }, mut files) = (self.uploader, Vec::new());
        for entry @ ExtraEntry { path, .. } in unit {
            let Some(current) = allow_missing(session.get_replaced_version(path).await).context(path.clone())? else {
                continue;
            };
            if !matches!(policy, BasePolicy::Newest) && !self.had_local_copy(entry, &current).await? {
                return Err(build_refusal(&current)).context(path.clone());
            }
            files.push((path.clone(), Some(current.etag)));
        }
        if self.is_dry_run {
            let plan_deletion = |(path, _): &(DrivePath, _)| {
                self.print_planned_change("delete", path, FileKind::File).map(|()| Outcome::Planned(0))
            };
            return Ok(Outcome::Unit(files.iter().map(plan_deletion).collect::<Result<_>>()?));
        }
        loop {
            let error = match delete_files(session, bases, &files).await {
                Ok(tombstones) => return Ok(Outcome::from_versions(tombstones)),
                Err(error) => error,
            };
            let Some(refusal @ DriveError::StaleVersion(Some(current))) = error.downcast_ref() else {
                return Err(error);
            };
            let Some((_, etag)) = files.iter_mut().find(|(path, _)| path.fold() == current.path.fold()) else {
                return Err(error);
            };
            if !advance_base(&session.drive, etag, refusal, session.timeout).await {
                return Err(error);
            }
        }
    }

    /// Returns whether the local tree had the content of `current` at its last transfer.
    async fn had_local_copy(&self, entry: &ExtraEntry, current: &VersionInfo) -> Result<bool> {
        let Uploader { session, bases, .. } = self.uploader;
        let find_base = |local_path: &PathBuf| bases.get_base(&entry.path, local_path);
        let bases: Vec<_> = entry.recorded_paths.iter().map(find_base).collect::<Result<_>>()?;
        let mut etag = bases.into_iter().flatten().map(|base| base.etag).max_by_key(|etag| etag.get_version());
        let refusal = DriveError::StaleVersion(Some(Box::new(current.clone())));
        Ok(etag.as_ref() == Some(&current.etag)
            || advance_base(&session.drive, &mut etag, &refusal, session.timeout).await)
    }

    async fn remove_directory(&self, entry: &ExtraEntry, is_emptied: bool) -> Result<()> {
        let (Uploader { session, policy, .. }, path) = (self.uploader, &entry.path);
        let mut is_known = is_emptied || matches!(policy, BasePolicy::Newest);
        for local_path in &entry.recorded_paths {
            is_known |= self.uploader.is_recorded(path, local_path)?;
        }
        if !is_known {
            bail!(build_refusal(&session.get_version(path, None).await?));
        }
        if self.is_dry_run {
            return self.print_planned_change("delete", path, FileKind::Directory);
        }
        let remove = |options| session.drive.remove_directory(path, options);
        allow_missing(retry_write(session.create_write_options(path, None), remove).await)?;
        entry.recorded_paths.iter().try_for_each(|local_path| self.uploader.forget_copy(path, local_path))
    }

    fn print_planned_change(&self, action: &str, path: &DrivePath, kind: FileKind) -> Result<()> {
        let text = format!("would {action} {path}{}", if kind == FileKind::Directory { "/" } else { "" });
        let change = json!({"action": action, "path": path, "kind": kind});
        Ok(self.uploader.progress.suspend(|| self.uploader.session.format.print_result(&change, text))?)
    }
}

fn build_refusal(VersionInfo { member, version, .. }: &VersionInfo) -> DriveError {
    DriveError::PathConflict(format!(
        "not deleted: {member} saved version {version}, which the local tree never had; --force deletes it too"
    ))
}
