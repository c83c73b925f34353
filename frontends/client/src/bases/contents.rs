//! Fetches the contents of a save and of the versions on which it may rest, and compares them.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{Body, Drive, DriveError, DriveResult, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::comparison::{Ancestry, infer_ancestry};
use super::database_rows::has_all_row_changes;
use super::versions::VersionSource;
use super::{BaseEtag, Comparison, Evidence, SaveDecision, decide_save};
use crate::sqlite_files::is_other_lineage;

/// The largest content that is compared with the versions on which it may rest.
const MAX_COMPARED_BYTES: u64 = 8 << 20;

impl Evidence {
    /// Compares `version`, which is to become the new content, with the replaced one. Equal bytes are a proof at any size.
    pub async fn compare_version(&mut self, drive: &dyn Drive, version: &VersionInfo, timeout: Duration) {
        let Some(replaced) = self.replaced.as_ref().filter(|_| !self.older_versions.is_empty()) else { return };
        let source = VersionSource { drive, path: &version.path, timeout };
        if source.has_same_content(&format!("{}{}", replaced.file_id, replaced.etag), version).await == Ok(true) {
            self.older_versions.clear();
        }
    }

    /// Compares `body`, the whole new content of the file at `path`, with the older versions, until the decision is final.
    ///
    /// Up to 8 MiB of `body` may be buffered, and it still yields the same bytes. Without older versions it reads nothing.
    pub async fn compare_contents(
        &mut self,
        drive: &dyn Drive,
        path: &DrivePath,
        body: &mut Body,
        timeout: Duration,
    ) -> DriveResult<()> {
        let needs_comparison = self.older_versions.iter().any(|version| !version.is_compared)
            && !self.is_base_named
            && decide_save(self) != SaveDecision::Refuse;
        let Some(replaced) = self.replaced.as_ref().filter(|_| needs_comparison) else { return Ok(()) };
        let source = VersionSource { drive, path, timeout };
        let Some(edited) = peek_body(body, timeout).await? else { return Ok(()) };
        let replaced_etag = BaseEtag { other_file_id: Some(replaced.file_id), etag: replaced.etag };
        let newest = read_content(source, replaced_etag).await;
        for version in self.older_versions.iter_mut().filter(|version| !version.is_compared) {
            let compare = async {
                let (newest, edited) = (newest.clone()?, edited.clone());
                if edited == newest {
                    return Ok(Comparison::KeepsChanges);
                }
                let older = read_content(source, version.etag).await?;
                let task = tokio::task::spawn_blocking(move || compare_bytes(&older, &newest, &edited));
                task.await.or(Err(Comparison::Unreadable))
            };
            let (Ok(comparison) | Err(comparison)) = compare.await;
            version.add_comparison(comparison);
            version.is_compared = true;
            if version.raises_doubt() {
                break;
            }
        }
        Ok(())
    }
}

fn compare_bytes(older: &[u8], newest: &[u8], edited: &[u8]) -> Comparison {
    if has_all_row_changes(older, newest, edited) {
        return Comparison::KeepsChanges;
    }
    let is_text = |bytes: &[u8]| str::from_utf8(bytes).is_ok() && !bytes.contains(&0);
    match infer_ancestry(older, newest, edited) {
        Some(Ancestry::Newest) => Comparison::KeepsChanges,
        Some(Ancestry::Older) => Comparison::UndoesChanges,
        Some(Ancestry::Either) => Comparison::RewritesChanges,
        None if is_other_lineage(older, newest, edited) => Comparison::UndoesChanges,
        None if has_only_added_lines(older, newest) => Comparison::OmitsAdditions,
        None if is_text(newest) && is_text(edited) => Comparison::Inconclusive,
        None => Comparison::Unknown,
    }
}

/// A colleague who has only added lines has edited `older`, and not generated the file again.
fn has_only_added_lines(older: &[u8], newest: &[u8]) -> bool {
    let is_line_end = |byte: &u8| *byte == b'\n';
    let mut newest_lines = newest.split_inclusive(is_line_end);
    let mut older_lines = older.split_inclusive(is_line_end);
    (1..newest.len()).contains(&older.len())
        && (newest.starts_with(older) || older_lines.all(|line| newest_lines.any(|newest_line| newest_line == line)))
}

/// Returns the bytes of `body` unless they exceed [`MAX_COMPARED_BYTES`], and puts back what it has read.
async fn peek_body(body: &mut Body, timeout: Duration) -> DriveResult<Option<Bytes>> {
    let (mut buffer, mut is_complete) = (Vec::new(), false);
    while !is_complete && body.length.unwrap_or(0).max(buffer.len() as u64) <= MAX_COMPARED_BYTES {
        let create_error = |_| DriveError::Unavailable(format!("no byte of the new content arrived for {timeout:?}"));
        match tokio::time::timeout(timeout, body.stream.try_next()).await.map_err(create_error)?? {
            Some(bytes) => buffer.extend_from_slice(&bytes),
            None => is_complete = true,
        }
    }
    let bytes = Bytes::from(buffer);
    let remainder = std::mem::replace(&mut body.stream, stream::empty().boxed());
    let remainder = stream::iter((!is_complete).then_some(remainder)).flatten();
    body.stream = stream::iter([Ok(bytes.clone())]).chain(remainder).boxed();
    Ok(is_complete.then_some(bytes))
}

/// The error is the result of each comparison that needs the content of `etag`.
async fn read_content(source: VersionSource<'_>, etag: BaseEtag) -> Result<Bytes, Comparison> {
    let version = source.find_version(etag).await.ok().flatten().ok_or(Comparison::Unreadable)?;
    if version.size > MAX_COMPARED_BYTES {
        return Err(Comparison::Unknown);
    }
    source.read_bytes(&version, 0, version.size).await.map(Bytes::from).or(Err(Comparison::Unreadable))
}
