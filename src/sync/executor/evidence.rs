//! Gathers the evidence for a push: a program may have kept a version in memory, or the user a copy of it, while a
//! colleague's replaced the file. [`meshdrive_client::decide_save`] decides.

use anyhow::Result;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use meshdrive_client::compression::GZIP_MAGIC;
use meshdrive_client::shapefile::PART_COUNT;
use meshdrive_client::{BaseEtag, Comparison, Evidence, Likelihood, OlderVersion, SavePlan, plan_unit_save};
use meshdrive_core::interface::{Consistency, DriveError, Etag, ReadOptions, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::Executor;
use super::push::Snapshot;
use super::rows::{RowFormat, RowHints, is_written_without_journal};
use crate::session::allow_missing;
use crate::sync::Part;
use crate::sync::local_entries::is_database;
use crate::sync::model::names::{is_git_state, parse_shapefile_part};
use crate::sync::model::{BaseReading, Kind, Record, ReplacedVersion, VersionUsage};

/// A larger content can exceed the limits of [`Evidence::compare_contents`], so its lines are compared too.
const MAX_IN_MEMORY_BYTES: u64 = 512 << 10;
/// A larger file is not compared by rows again in each save with a [`VersionUsage::Superseded`] version.
const MAX_SUPERSEDED_BYTES: u64 = 8 << 20;

/// A program that changes a dataset in place reads it again first, so there a read of the base outweighs an older one.
fn assess_likelihood(usage: VersionUsage, reading: BaseReading, is_dataset: bool) -> Likelihood {
    match (usage, reading) {
        (VersionUsage::Unused, _) => Likelihood::Unopened,
        (VersionUsage::Superseded(_), _) | (VersionUsage::Saved, BaseReading::BeforeWrite) => Likelihood::Unlikely,
        (_, BaseReading::BeforeWrite | BaseReading::AfterWrite) if is_dataset => Likelihood::Unlikely,
        _ => Likelihood::Possible,
    }
}

/// Returns false if all that is against the edit is that a save by rename has hidden whether its base was read.
fn has_sign_of_stale_edit(snapshot: &Snapshot, evidence: &Evidence) -> bool {
    let files = snapshot.part.get_predecessor().zip(snapshot.part.get_local_file());
    let is_in_place = files.is_some_and(|(record, local)| record.stamp.identity == local.stamp.identity);
    let has_read_older = snapshot.part.list_older_versions().iter().any(|version| version.usage == VersionUsage::Read);
    let is_undone = evidence.older_versions.iter().any(|version| version.comparison == Comparison::UndoesChanges);
    !evidence.older_versions.is_empty() && (is_in_place || has_read_older || is_undone)
}

impl Part {
    /// Returns the record of the version that the local file succeeds.
    pub(super) fn get_predecessor(&self) -> Option<&Record> {
        self.removed_record.as_ref().or(self.node.record.as_ref())
    }

    /// Returns the versions that have been at this path before the predecessor, except those with its content.
    pub(super) fn list_older_versions(&self) -> Vec<ReplacedVersion> {
        let Some(record) = self.get_predecessor().filter(|_| !is_git_state(&self.key)) else { return Vec::new() };
        record.replaced_versions.iter().filter(|version| version.hash != record.hash).cloned().collect()
    }
}

impl Executor {
    /// Decides the save of `changed`, which are among `parts`. Also returns whether a conflict copy is only a precaution.
    pub(super) async fn plan_save(&self, parts: &[Part], changed: &[&Snapshot<'_>]) -> Result<(SavePlan, bool)> {
        let has_same_shapes =
            changed.first().is_some_and(|main| main.part.key == parts[0].key && !main.has_new_content());
        let mut files = Vec::new();
        for snapshot in changed {
            files.push(self.gather_evidence(snapshot, has_same_shapes).await?);
        }
        // The sidecars of a database are applied by now.
        let is_shapefile = parts.len() == PART_COUNT || parts.iter().all(|part| part.removed_record.is_some());
        let replaced_versions = self.list_replaced_versions(if is_shapefile { parts } else { &parts[..1] });
        let plan = plan_unit_save(&*self.drive, &files, replaced_versions, self.timeout).await?;
        Ok((plan, !changed.iter().zip(&files).any(|(snapshot, evidence)| has_sign_of_stale_edit(snapshot, evidence))))
    }

    async fn list_replaced_versions(&self, parts: &[Part]) -> Result<Vec<(DrivePath, VersionInfo)>> {
        let mut versions = Vec::new();
        for part in parts {
            versions.extend(self.find_replaced_version(part).await?.map(|version| (part.remote_path.clone(), version)));
        }
        Ok(versions)
    }

    /// Returns the version that the local file of `part` succeeds, unless its content has expired.
    async fn find_replaced_version(&self, part: &Part) -> Result<Option<VersionInfo>> {
        let Some(Record { remote, .. }) = &part.removed_record else {
            let is_file = part.node.match_kind(Kind::File)[2];
            return if is_file { self.confirm_version(part, Consistency::Local).await } else { Ok(None) };
        };
        let (version, file_key) = (Some(remote.version), Some(remote.file_id.0));
        let find_version = async {
            let options = ReadOptions { version, file_key, timeout: self.timeout, ..ReadOptions::default() };
            let reader = self.drive.open_file(&part.remote_path, options).await?;
            reader.read_range(0..reader.get_info().size.min(1), self.timeout).await?.try_next().await?;
            Ok::<_, DriveError>(reader.get_info().clone())
        };
        Ok(allow_missing(find_version.await)?.filter(|version| version.etag == remote.etag))
    }

    async fn gather_evidence(&self, snapshot: &Snapshot<'_>, has_same_shapes: bool) -> Result<Evidence> {
        let part = snapshot.part;
        let files = snapshot.content.as_ref().zip(part.get_local_file()).filter(|_| snapshot.has_other_content());
        let Some((content, local)) = files else { return Ok(Evidence::for_named_base()) };
        let (Some(record), versions) = (part.get_predecessor(), part.list_older_versions()) else {
            return Ok(Evidence::for_named_base());
        };
        let (is_shapefile, is_same_file) =
            (parse_shapefile_part(&part.key).is_some(), local.stamp.identity == record.stamp.identity);
        let format = match RowFormat::from_shapefile_key(&part.key) {
            format if is_shapefile => format,
            _ if is_same_file && local.stamp.size > 0 && is_database(&part.local_path) => Some(RowFormat::Database),
            _ => Some(RowFormat::Lines),
        };
        let Some(format) = format.filter(|_| !versions.is_empty()) else { return Ok(Evidence::default()) };
        let Some(replaced) = self.find_replaced_version(part).await? else { return Ok(Evidence::default()) };
        let is_copied = format == RowFormat::Database
            && is_written_without_journal(&part.local_path, &local.stamp, record.stamp.changed_ns);
        let reading = match snapshot.get_base_reading() {
            // SQLite has read a database to which it has committed.
            BaseReading::Unknown if format == RowFormat::Database && !is_copied => BaseReading::BeforeWrite,
            reading => reading,
        };
        let (is_dataset, size) =
            (is_shapefile || format == RowFormat::Database, local.stamp.size.max(record.remote.size));
        let may_exceed_memory = size > MAX_IN_MEMORY_BYTES || content.starts_with(GZIP_MAGIC);
        let (mut older_versions, mut row_candidates) = (Vec::new(), Vec::new());
        for ReplacedVersion { file_id, etag, usage, .. } in versions {
            let likelihood = assess_likelihood(usage, reading, is_dataset);
            // A refused creation rests on no version.
            let is_compared = is_dataset || etag == Etag::NONE;
            let version = OlderVersion {
                is_compared,
                ..OlderVersion::new(BaseEtag { other_file_id: Some(file_id), etag }, likelihood)
            };
            let is_superseded = matches!(usage, VersionUsage::Superseded(_));
            let is_relevant = usage != VersionUsage::Unused && (!is_superseded || size <= MAX_SUPERSEDED_BYTES);
            if is_relevant
                && !local.stamp.is_symlink
                && (is_compared || likelihood == Likelihood::Unlikely && may_exceed_memory)
            {
                row_candidates.push((version, is_superseded));
            } else {
                older_versions.push(version);
            }
        }
        let hints = RowHints { format, has_same_shapes, is_copied };
        older_versions.extend(self.compare_rows(part, &replaced, row_candidates, hints).await?);
        // The planner has refused every edit of a file that the directory had not fetched.
        let mut evidence = Evidence { is_refusable: false, ..Evidence::new(replaced, older_versions) };
        evidence
            .compare_contents(
                &*self.drive,
                &part.remote_path,
                &mut content.create_body(&ProgressBar::hidden()),
                self.timeout,
            )
            .await?;
        Ok(evidence)
    }
}
