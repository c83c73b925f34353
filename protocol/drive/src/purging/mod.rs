//! Purges a version, together with its bytes that the file's newest version no longer shows but still refers to.
//!
//! A chunk that is patched, or of which a file uses only a range, keeps the bytes that were overwritten.

mod earlier_encryptions;
mod later_encryptions;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_consensus::paxos::ConsensusError;
use meshdrive_core::content::{REPLICA_COUNT, TreeRoot};
use meshdrive_core::content_tree::{Tree, list_chunks};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{FileKey, ObjectId, Version};
use meshdrive_core::interface::{
    Attributes, Body, ChangeOptions, Consistency, DriveError, DriveResult, FileId, PurgeReport, TreeReference,
    VersionInfo, WriteMode, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;
use meshdrive_metadata::gossip::{ReadPolicy, Visibility};
use meshdrive_metadata::namespace::{FileVersion, Selection};

use crate::Services;
use crate::reading::{OpenContent, convert_content_error};

/// The histories of other files that are read at once.
const MAX_CONCURRENT_HISTORIES: usize = 16;

/// Chunks with their offsets in the file.
type Chunks = Vec<(u64, Tree)>;

fn iterate_object_ids(chunk: &Tree) -> impl Iterator<Item = ObjectId> {
    chunk.iterate_objects().map(|(id, _)| id)
}

impl Services {
    /// Purges `version` of `path`, and removes its overwritten bytes from the newest version. Without `version`, it
    /// removes all overwritten bytes from that.
    pub async fn purge_content(
        &self,
        path: &DrivePath,
        version: Option<Version>,
        ChangeOptions { idempotency_key, timeout }: ChangeOptions,
    ) -> DriveResult<PurgeReport> {
        // No header has a line break.
        let idempotency_key = idempotency_key.map(|key| format!("{key}\n{}", path.fold()));
        let options = ChangeOptions { idempotency_key, timeout };
        let file_key = self.membership.find_purged_file(version, options.clone()).await?;
        let selection = Selection { version, file_key, ..Selection::default() };
        let policy = ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Latest, timeout) };
        let (target, _) = self.namespace.select_version(path, selection, policy).await?;
        let newest = self.read_newest_version(target.file_key, timeout).await?;
        let mut report = PurgeReport { file_id: FileId(target.file_key), ..PurgeReport::default() };
        if let Some(version) = version {
            let build_refusal = |cause: &str| DriveError::InvalidRequest(format!("version {version} {cause}"));
            let root = get_root(&target).ok_or_else(|| build_refusal("has no content to purge"))?;
            if get_root(&newest) == Some(root) {
                return Err(build_refusal("has the newest content; replace or delete the file first"));
            }
            self.purge_tree(&target, options, &mut report).await?;
        }
        let purge_remains = async {
            let purged_ids = match version {
                Some(_) => self.purge_earlier_encryptions(&target, &newest, &mut report, timeout).await?,
                None => None,
            };
            self.remove_overwritten_bytes(path, &newest, purged_ids, &mut report, timeout).await
        };
        let object_ids = purge_remains.await.map_err(|error| explain_remaining_bytes(version, error))?;
        self.add_references(object_ids, &mut report, timeout).await;
        Ok(report)
    }

    async fn purge_tree(
        &self,
        version: &FileVersion,
        options: ChangeOptions,
        report: &mut PurgeReport,
    ) -> DriveResult<()> {
        if let Some(root) = get_root(version) {
            self.membership.purge_version(version.file_key, root, version.entry.version, options).await?;
            report.purged_versions.insert(version.entry.version);
        }
        Ok(())
    }

    /// Purges the earlier versions with the bytes of `target`. Returns their chunks and patches, those of `target` and
    /// those of its later encryptions, or `None` if the servers no longer have that.
    async fn purge_earlier_encryptions(
        &self,
        target: &FileVersion,
        newest: &FileVersion,
        report: &mut PurgeReport,
        timeout: Duration,
    ) -> DriveResult<Option<BTreeSet<ObjectId>>> {
        let Some(root) = get_root(target) else { return Ok(None) };
        if let Some(silent_servers) = self.block_service.confirm_absence(target.file_key, root).await {
            report.incomplete |= silent_servers.len() >= REPLICA_COUNT;
            return Ok((root.height == 0).then(|| BTreeSet::from([root.id])));
        }
        let (earlier_versions, is_complete) = self.list_earlier_encryptions(target, get_root(newest), timeout).await?;
        report.incomplete |= !is_complete;
        let (mut object_ids, is_complete) = Box::pin(self.list_later_objects(target, timeout)).await?;
        report.incomplete |= !is_complete;
        for version in earlier_versions.iter().chain([target]) {
            self.purge_tree(version, timeout.into(), report).await?;
            object_ids.extend(
                self.read_chunks(version, timeout).await?.iter().flat_map(|(_, chunk)| iterate_object_ids(chunk)),
            );
        }
        Ok(Some(object_ids))
    }

    /// Adds to `report` the retained versions, of any file, whose trees have one of `object_ids`.
    async fn add_references(&self, object_ids: BTreeSet<ObjectId>, report: &mut PurgeReport, timeout: Duration) {
        let found = self.repair.search_objects(&Vec::from_iter(object_ids)).await;
        let mut roots_by_file = BTreeMap::<FileKey, BTreeSet<TreeRoot>>::new();
        for (file_key, root) in found.trees {
            roots_by_file.entry(file_key).or_default().insert(root);
        }
        let lookups =
            stream::iter(roots_by_file).map(|(file_key, roots)| self.find_reference(file_key, roots, timeout));
        let references: Vec<_> = lookups.buffered(MAX_CONCURRENT_HISTORIES).collect().await;
        report.incomplete |= found.is_incomplete || references.iter().any(Result::is_err);
        report.references = references.into_iter().flatten().flatten().collect();
    }

    /// Returns the retained versions of `file_key` that have one of `roots`.
    async fn find_reference(
        &self,
        file_key: FileKey,
        roots: BTreeSet<TreeRoot>,
        timeout: Duration,
    ) -> DriveResult<Option<TreeReference>> {
        // The tree may be that of a refused upload.
        let newest_version = match self.read_newest_version(file_key, timeout).await {
            Err(DriveError::NotFound { .. }) => return Ok(None),
            result => result?.entry.version,
        };
        let has_root = |version: &FileVersion| get_root(version).is_some_and(|root| roots.contains(&root));
        let versions = self.namespace.list_retained_versions(file_key, newest_version, has_root, timeout).await?;
        let Some(last) = versions.last() else { return Ok(None) };
        let policy = ReadPolicy::new(Consistency::Latest, timeout);
        let directory = self.namespace.find_directory_path(file_key.directory, policy).await?.unwrap_or_default();
        Ok(Some(TreeReference {
            path: directory.join(&last.manifest.name)?,
            file_id: FileId(file_key),
            versions: versions.iter().map(|version| version.entry.version).collect(),
            has_newest: last.entry.version == newest_version,
        }))
    }

    /// The newest version of a part, or of a file in a new directory, is an intent until that is settled.
    async fn read_newest_version(&self, file_key: FileKey, timeout: Duration) -> DriveResult<FileVersion> {
        let convert_error = |error: ConsensusError| DriveError::Unavailable(error.to_string());
        let head = self.consensus.reader.read_latest(LogId::File(file_key), timeout).await.map_err(convert_error)?.head;
        let mut entry = head.as_ref().and_then(|head| head.entry.clone());
        if let Some(intent) = head.as_ref().and_then(|head| head.get_intent())
            && self.consensus.proposer.decide_intent(intent, timeout).await.map_err(convert_error)?
        {
            entry = Some(intent.entry.clone());
        }
        let build_error = || DriveError::NotFound { detail: format!("file {file_key} has no version"), version: None };
        self.namespace.open_any_version(file_key, entry.ok_or_else(build_error)?, "")
    }

    async fn read_chunks(&self, version: &FileVersion, timeout: Duration) -> DriveResult<Chunks> {
        let Some(content) = OpenContent::open(&self.block_service, version, Priority::Interactive, timeout) else {
            return Ok(Vec::new());
        };
        list_chunks(&content.tree, 0..content.tree.size, &*content.download).await.map_err(convert_content_error)
    }

    /// Replaces the chunks of `newest` that hide bytes of `purged_ids`, or of any objects if those are unknown. Returns
    /// the objects of which the file then no longer shows all bytes.
    async fn remove_overwritten_bytes(
        &self,
        path: &DrivePath,
        newest: &FileVersion,
        purged_ids: Option<BTreeSet<ObjectId>>,
        report: &mut PurgeReport,
        timeout: Duration,
    ) -> DriveResult<BTreeSet<ObjectId>> {
        let chunks = self.read_chunks(newest, timeout).await?;
        let (whole_chunks, partial_chunks): (Chunks, Chunks) =
            chunks.into_iter().partition(|(_, chunk)| chunk.is_one_object());
        let mut object_ids = purged_ids
            .unwrap_or_else(|| partial_chunks.iter().flat_map(|(_, chunk)| iterate_object_ids(chunk)).collect());
        let mut ranges = Vec::<Range<u64>>::new();
        for (offset, chunk) in partial_chunks {
            match ranges.last_mut() {
                _ if !iterate_object_ids(&chunk).any(|id| object_ids.contains(&id)) => {}
                Some(range) if range.end == offset => range.end += chunk.size,
                _ => ranges.push(offset..offset + chunk.size),
            }
        }
        if let Some(root) = get_root(newest).filter(|_| !ranges.is_empty()) {
            self.saver.exclude_reference(root);
            report.saved = Some(self.rewrite_ranges(path, newest, ranges, timeout).await?);
            self.purge_tree(newest, timeout.into(), report).await?;
        }
        whole_chunks.iter().for_each(|(_, chunk)| _ = object_ids.remove(&chunk.root.id));
        Ok(object_ids)
    }

    /// Saves a successor of `version` with the same bytes and attributes, and with new objects for `ranges`.
    async fn rewrite_ranges(
        &self,
        path: &DrivePath,
        version: &FileVersion,
        ranges: Vec<Range<u64>>,
        timeout: Duration,
    ) -> DriveResult<VersionInfo> {
        let manifest = &version.manifest;
        let info = VersionInfo { version: version.entry.version, size: manifest.size, ..VersionInfo::default() };
        let reader = self.open_version(version.clone(), info, false);
        let read_range = move |range| {
            let reader = reader.clone();
            async move { reader.stream_range(range, timeout).await }
        };
        let body = Body { stream: stream::iter(ranges.clone()).then(read_range).try_flatten().boxed(), length: None };
        let attributes = Attributes {
            modified_ns: Some(manifest.modified_ns),
            mode: Some(manifest.mode),
            symlink: Some(manifest.is_symlink),
            content_id: version.get_content_id(),
            ..Attributes::default()
        };
        let options =
            WriteOptions { base_etag: Some(version.get_etag()), attributes, timeout, ..WriteOptions::default() };
        self.saver.save_file(path, WriteMode::Edit { ranges, size: manifest.size }, body, options).await
    }
}

fn get_root(version: &FileVersion) -> Option<TreeRoot> {
    Some(version.entry.content.as_ref()?.root)
}

/// Turns `error`, which follows the purge of `version`, into one that does not deny that purge.
fn explain_remaining_bytes(version: Option<u64>, error: DriveError) -> DriveError {
    let Some(version) = version else { return error };
    let detail =
        format!("version {version} is purged, but other versions may still have its bytes: {error}; repeat the purge");
    match error {
        DriveError::LeaseHeld(_) | DriveError::StaleVersion(_) | DriveError::PathConflict(_) => {
            DriveError::PathConflict(detail)
        }
        _ => DriveError::Unavailable(detail),
    }
}
