//! Finds the earlier versions that have a version's bytes in another tree, as after a restore or a key rotation.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::Priority;
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_metadata::namespace::FileVersion;

use super::get_root;
use crate::Services;
use crate::reading::{OpenContent, stream_plaintext};

const MAX_CONCURRENT_COMPARISONS: usize = 8;
/// Most versions that differ do so near their start, so the compared ranges grow from the first length to the second.
const FIRST_RANGE_BYTES: u64 = 4096;
const MAX_RANGE_BYTES: u64 = 4 << 20;
const RANGE_GROWTH_FACTOR: u64 = 32;

impl Services {
    /// Returns the last earlier version with each other tree that has the bytes of `target`, except `newest_root`. The
    /// flag says whether every candidate could be compared.
    pub(super) async fn list_earlier_encryptions(
        &self,
        target: &FileVersion,
        newest_root: Option<TreeRoot>,
        timeout: Duration,
    ) -> DriveResult<(Vec<FileVersion>, bool)> {
        let is_candidate = |version: &FileVersion| version.manifest.size == target.manifest.size;
        let last_version = target.entry.version - 1;
        let mut candidates =
            self.namespace.list_retained_versions(target.file_key, last_version, is_candidate, timeout).await?;
        let mut roots = BTreeSet::from([get_root(target), newest_root]);
        candidates.reverse();
        candidates.retain(|version| roots.insert(get_root(version)));
        let compare_version = |version: FileVersion| async move {
            let comparison = Box::pin(self.have_same_bytes(&version, target, timeout));
            match self.namespace.run_on_past_content(&version, timeout, comparison).await {
                Err(DriveError::NotFound { .. }) => Ok(None),
                result => result.map(|is_equal| is_equal.then_some(version)),
            }
        };
        let results: Vec<_> =
            stream::iter(candidates).map(compare_version).buffered(MAX_CONCURRENT_COMPARISONS).collect().await;
        let is_complete = results.iter().all(Result::is_ok);
        Ok((results.into_iter().flatten().flatten().collect(), is_complete))
    }

    /// Compares two versions of one size, and stops at the first range that differs.
    async fn have_same_bytes(&self, first: &FileVersion, second: &FileVersion, timeout: Duration) -> DriveResult<bool> {
        let (size, mut start, mut length) = (first.manifest.size, 0, FIRST_RANGE_BYTES);
        while start < size {
            let range = start..size.min(start + length);
            let read_range = |version| self.read_stored_range(version, range.clone(), timeout);
            let (first_bytes, second_bytes) = try_join(read_range(first), read_range(second)).await?;
            if first_bytes != second_bytes {
                return Ok(false);
            }
            (start, length) = (range.end, MAX_RANGE_BYTES.min(length * RANGE_GROWTH_FACTOR));
        }
        Ok(true)
    }

    /// Unlike a client's read, it returns the bytes of a purged version while the servers have them.
    async fn read_stored_range(
        &self,
        version: &FileVersion,
        range: Range<u64>,
        timeout: Duration,
    ) -> DriveResult<Vec<u8>> {
        let Some(content) = OpenContent::open(&self.block_service, version, Priority::Interactive, timeout) else {
            return Ok(Vec::new());
        };
        content.fetch_range(range.clone(), drop).await?;
        Ok(stream_plaintext(content.tree, range, content.download).try_collect::<Vec<Bytes>>().await?.concat())
    }
}
