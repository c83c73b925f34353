//! Applies the base-version rule to a push: a program may have kept a version in memory, or the user a copy of it,
//! while a colleague's replaced the file.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Result;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use meshdrive_client::compression::GZIP_MAGIC;
use meshdrive_client::shapefile::PART_COUNT;
use meshdrive_client::{ConflictCopy, Verdict};
use meshdrive_core::interface::{Consistency, FileReader, ReadOptions, VersionInfo};
use tokio::io::AsyncWriteExt;

use super::Executor;
use super::databases::{find_recalculated_columns, has_outdated_counter, is_written_without_journal};
use super::push::Snapshot;
use super::reversion::{Reversion, RowFormat, measure_reversion};
use super::units::convert_hash;
use crate::sync::Part;
use crate::sync::local_entries::is_database;
use crate::sync::model::names::is_git_state;
use crate::sync::model::{Kind, Record, ReplacedVersion, VersionUsage, add_replaced_version};

/// A larger content can exceed the limits of [`Verdict`], so its lines are compared too.
const MAX_VERDICT_BYTES: u64 = 512 << 10;
/// A larger file is not compared again in each save with a [`VersionUsage::Superseded`] version.
const MAX_SUPERSEDED_BYTES: u64 = 8 << 20;

/// An older version to compare by rows, and whether a single undone row shows that the edit rests on it.
type RowCandidate<'a> = (&'a ReplacedVersion, bool);

/// What is known of an edit besides its rows.
#[derive(Clone, Copy)]
struct Evidence {
    /// The edit of a `.dbf` has a record for each feature that the colleague has added.
    has_same_shapes: bool,
    /// A database was last written by a copy, or by a program that uses no journal.
    is_copied: bool,
}

/// Returns whether the edit in `paths` rests on the older content, although that is unlikely.
fn is_reverted(format: RowFormat, paths: &[PathBuf; 3], evidence: Evidence) -> Result<bool> {
    let is_stale =
        |reversion: &Reversion| reversion.is_nearly_complete() || evidence.is_copied && reversion.lacks_additions();
    let reversion = measure_reversion(format, paths, &HashSet::new())?;
    Ok(is_stale(&reversion)
        && match format {
            RowFormat::Database => {
                let columns = find_recalculated_columns(paths).unwrap_or_default();
                columns.is_empty() || is_stale(&measure_reversion(format, paths, &columns)?)
            }
            RowFormat::Attributes => !evidence.has_same_shapes || reversion.restored_count > 0,
            RowFormat::Lines | RowFormat::Shapes => true,
        })
}

impl Executor {
    /// Returns the older versions that have been at the path of `part`, except those with the content of its base.
    pub(super) fn list_replaced_versions(&self, part: &Part) -> Result<Vec<ReplacedVersion>> {
        part.node.record.as_ref().map_or(Ok(Vec::new()), |record| self.list_older_versions(part, record))
    }

    fn list_older_versions(&self, part: &Part, record: &Record) -> Result<Vec<ReplacedVersion>> {
        let mut versions = self.store.load_removed_versions(&part.key)?;
        record.replaced_versions.iter().for_each(|version| add_replaced_version(&mut versions, version.clone()));
        versions.retain(|version| version.hash != record.hash && !is_git_state(&part.key));
        Ok(versions)
    }

    /// Returns a copy of each of `parts` that the drive has, if one of `changed` may lack a colleague's changes.
    pub(super) async fn plan_conflict_copies(
        &self,
        parts: &[Part],
        changed: &[&Snapshot<'_>],
    ) -> Result<Vec<ConflictCopy>> {
        let has_same_shapes =
            changed.first().is_some_and(|main| main.part.key == parts[0].key && !main.has_new_content());
        for snapshot in changed {
            if self.is_edit_stale(snapshot, parts.len() == PART_COUNT, has_same_shapes).await? {
                // The sidecars of a database are applied by now.
                return self.plan_unit_copy(if parts.len() == PART_COUNT { parts } else { &parts[..1] }).await;
            }
        }
        Ok(Vec::new())
    }

    async fn plan_unit_copy(&self, parts: &[Part]) -> Result<Vec<ConflictCopy>> {
        let mut versions = Vec::new();
        for part in parts {
            let version = match part.node.match_kind(Kind::File)[2] {
                true => self.confirm_version(part, Consistency::Local).await?,
                false => self.find_removed_file(part).await?.map(|(_, version)| version),
            };
            versions.extend(version.map(|version| (part.remote_path.clone(), version)));
        }
        Ok(ConflictCopy::plan_unit(&*self.drive, &versions, self.timeout).await?)
    }

    async fn is_edit_stale(&self, snapshot: &Snapshot<'_>, is_shapefile: bool, has_same_shapes: bool) -> Result<bool> {
        let part = snapshot.part;
        let (Some(content), Some(local)) = (&snapshot.content, part.get_local_file()) else { return Ok(false) };
        let (removed_record, removed_version) = self.find_removed_file(part).await?.unzip();
        let Some(record) = part.node.record.as_ref().or(removed_record.as_ref()) else { return Ok(false) };
        let versions = self.list_older_versions(part, record)?;
        let is_restored = removed_record.is_some()
            && convert_hash(content.compute_hash().await?, local.stamp.is_symlink) == record.hash;
        if versions.is_empty() || !snapshot.has_new_content() || is_restored {
            return Ok(false);
        }
        let is_same_file = local.stamp.identity == record.stamp.identity;
        let format = if is_shapefile {
            let Some(format) = RowFormat::from_shapefile_key(&part.key) else { return Ok(false) };
            format
        } else if is_same_file && local.stamp.size > 0 && is_database(&part.local_path) {
            RowFormat::Database
        } else {
            RowFormat::Lines
        };
        // A program that changes a dataset in place reads it again first, so that an older read says little.
        let is_dataset = is_shapefile || format == RowFormat::Database;
        let is_copied = format == RowFormat::Database
            && is_written_without_journal(&part.local_path, &local.stamp, record.stamp.changed_ns);
        let is_base_unread = record.unread_accessed_ns.is_some() && snapshot.accessed_ns == record.unread_accessed_ns;
        // A save by rename replaces the base's access time, and so does any read after the save.
        let is_base_read = is_same_file
            && record.unread_accessed_ns.is_some()
            && !is_base_unread
            && snapshot.accessed_ns <= Some(local.stamp.modified_ns);
        let size = local.stamp.size.max(record.remote.size);
        let may_exceed_verdict = size > MAX_VERDICT_BYTES || content.starts_with(GZIP_MAGIC);
        let (mut possible_etags, mut unlikely_etags, mut row_candidates) = (Vec::new(), Vec::new(), Vec::new());
        for version in &versions {
            let (is_possible, is_used) = match version.usage {
                VersionUsage::Read | VersionUsage::Saved if is_dataset => (is_base_unread, true),
                VersionUsage::Read => (true, true),
                VersionUsage::Saved => (!is_base_read, true),
                VersionUsage::Superseded(_) => (false, size <= MAX_SUPERSEDED_BYTES),
                VersionUsage::Unused => (false, false),
            };
            // A verdict finds versions only in the history of the path.
            let has_verdict = !is_dataset && version.file_id == record.remote.file_id;
            if has_verdict {
                if is_possible { &mut possible_etags } else { &mut unlikely_etags }.push(version.etag.to_string());
            }
            if is_used && (!has_verdict || !is_possible && may_exceed_verdict) {
                row_candidates.push((version, is_possible));
            }
        }
        let base = match removed_version {
            Some(version) => version,
            None => self.confirm_version(part, Consistency::Local).await?.unwrap_or_default(),
        };
        let verdict = Verdict::new(base.clone(), possible_etags, unlikely_etags);
        let mut body = content.create_body(&ProgressBar::hidden());
        if verdict.plan_conflict_copy(&*self.drive, &part.remote_path, &mut body, self.timeout).await?.is_some() {
            return Ok(true);
        }
        Ok(!row_candidates.is_empty()
            && !local.stamp.is_symlink
            && self.compare_rows(part, base, format, &row_candidates, Evidence { has_same_shapes, is_copied }).await?)
    }

    /// Returns whether the local file undoes the changes from one of `candidates` to `base`.
    async fn compare_rows(
        &self,
        part: &Part,
        base: VersionInfo,
        format: RowFormat,
        candidates: &[RowCandidate<'_>],
        evidence: Evidence,
    ) -> Result<bool> {
        let directory = self.store.create_temporary_directory()?;
        let paths = ["older", "newest", "edited"].map(|name| directory.path().join(name));
        self.download_version(base, &paths[1]).await?;
        let (source, target) = (part.local_path.clone(), paths[2].clone());
        tokio::task::spawn_blocking(move || io::copy(&mut File::open(source)?, &mut File::create(target)?)).await??;
        let is_forked = format == RowFormat::Database && has_outdated_counter(&paths[1], &paths[2]);
        for (version, is_possible) in candidates {
            // Since a superseded version, the user's own saves have changed rows too.
            let is_superseded = matches!(version.usage, VersionUsage::Superseded(_));
            let is_possible = *is_possible || is_forked && !is_superseded;
            let evidence = Evidence { is_copied: evidence.is_copied && !is_superseded, ..evidence };
            // Without the older content, every row of `base` counts as the colleague's.
            if self.download_replaced_version(part, version, &paths[0]).await.is_none() {
                File::create(&paths[0])?;
            }
            let paths = paths.clone();
            let compare_contents = move || match is_possible {
                true => Ok(measure_reversion(format, &paths, &HashSet::new())?.undone_count > 0),
                false => is_reverted(format, &paths, evidence),
            };
            let is_stale = match tokio::task::spawn_blocking(compare_contents).await? {
                Ok(is_stale) => is_stale,
                Err(error) => {
                    tracing::debug!(%error, "cannot compare the rows of {}", part.remote_path);
                    is_possible
                }
            };
            if is_stale {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn download_replaced_version(&self, part: &Part, version: &ReplacedVersion, path: &Path) -> Option<()> {
        let options = ReadOptions {
            version: Some(version.etag.get_version()),
            file_key: Some(version.file_id.0),
            timeout: self.timeout,
            ..ReadOptions::default()
        };
        let reader = self.drive.open_file(&part.remote_path, options).await.ok()?;
        self.copy_to_file(&*reader, path).await.ok()
    }

    async fn download_version(&self, version: VersionInfo, path: &Path) -> Result<()> {
        self.copy_to_file(&*self.control.open_version(version), path).await
    }

    async fn copy_to_file(&self, reader: &dyn FileReader, path: &Path) -> Result<()> {
        let (mut file, size) = (tokio::fs::File::create(path).await?, reader.get_info().size);
        if size > 0 {
            let mut blocks = reader.read_range(0..size, self.timeout).await?;
            while let Some(block) = blocks.try_next().await? {
                file.write_all(&block).await?;
            }
        }
        Ok(file.flush().await?)
    }
}
