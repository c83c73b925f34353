//! Remembers a file that the user has deleted, because that may be the first step of a stale save.

use anyhow::Result;
use futures::TryStreamExt;
use meshdrive_core::interface::{DriveError, ReadOptions, VersionInfo};

use super::Executor;
use crate::session::allow_missing;
use crate::sync::Part;
use crate::sync::model::{Kind, Record};

impl Executor {
    /// Stores the records of the files that are about to leave their paths, if a colleague's version of any of `parts`
    /// has replaced an older one here.
    pub(super) fn store_removed_records(&self, parts: &[Part]) -> Result<()> {
        let mut records = Vec::new();
        for part in parts.iter().filter(|part| part.node.match_kind(Kind::File) == [false, true, true]) {
            let replaced_versions = self.list_replaced_versions(part)?;
            records.extend(part.node.record.clone().map(|record| (part, Record { replaced_versions, ..record })));
        }
        if records.iter().any(|(_, record)| !record.replaced_versions.is_empty()) {
            records.iter().try_for_each(|(part, record)| self.store.save_removed_record(&part.key, record))?;
        }
        Ok(())
    }

    /// Returns the stored record of `part` and its version, if its removal is the last change of the path and its content
    /// has not expired.
    pub(super) async fn find_removed_file(&self, part: &Part) -> Result<Option<(Record, VersionInfo)>> {
        if part.node.record.is_some() || part.node.remote.is_some() {
            return Ok(None);
        }
        let Some(record) = self.store.load_removed_record(&part.key)? else { return Ok(None) };
        let options = ReadOptions { timeout: self.timeout, ..ReadOptions::default() };
        let find_version = async {
            let newest = self.drive.get_info(&part.remote_path, ReadOptions { deleted: true, ..options }).await?;
            if (&newest.file_id, newest.version) != (&record.remote.file_id, record.remote.version + 1) {
                return Ok(None);
            }
            let options = ReadOptions { version: Some(record.remote.version), ..options };
            let reader = self.drive.open_file(&part.remote_path, options).await?;
            reader.read_range(0..reader.get_info().size.min(1), self.timeout).await?.try_next().await?;
            Ok::<_, DriveError>(Some(reader.get_info().clone()))
        };
        Ok(allow_missing(find_version.await)?.flatten().map(|version| (record, version)))
    }
}
