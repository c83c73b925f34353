//! Confirms a colleague's rename of a file by its history. Equal contents and times are no proof: copies and empty
//! files share them.

use anyhow::Result;
use meshdrive_core::interface::{
    Consistency, FileId, MoveTracing, PageRequest, ReadOptions, VersionInfo, format_history_cursor,
};

use super::{Effects, Executor};
use crate::session::allow_missing;
use crate::sync::Part;
use crate::sync::model::{Destination, Kind, Record, Update};

/// Follows the renames in `later_versions`, the traced history after a version of the file `file_id`.
fn trace_renames(file_id: FileId, later_versions: &[VersionInfo]) -> Destination {
    let (mut file_id, mut is_moving) = (file_id, false);
    for version in later_versions {
        if version.moved_from.is_some() != is_moving || !is_moving && version.file_id != file_id {
            break;
        }
        if version.deleted && version.moved_to.is_none() {
            return Destination::Deleted;
        }
        (file_id, is_moving) = (version.file_id, version.deleted);
    }
    if is_moving { Destination::Deleted } else { Destination::File(file_id) }
}

impl Executor {
    /// Returns `None` if the drive's entry at `to` is the recorded one of `from`. Otherwise the effects record where
    /// that is, for the next plan.
    pub(super) async fn refute_rename(&self, from: &Part, to: &Part) -> Result<Option<Effects>> {
        let Some((record, remote)) = from.node.record.as_ref().zip(to.node.remote.as_ref()) else { return Ok(None) };
        if remote.kind != Kind::File || remote.file_id == record.remote.file_id {
            return Ok(None);
        }
        let destination = self.find_destination(from, record).await?;
        if destination == Destination::File(remote.file_id) {
            return Ok(None);
        }
        let update = Update::Record(from.key.clone(), Some(Record { destination, ..record.clone() }));
        Ok(Some(Effects { updates: vec![update], ..Effects::default() }))
    }

    /// Returns where the file of `record` is now, which has left the path of `part`.
    pub(super) async fn find_destination(&self, part: &Part, record: &Record) -> Result<Destination> {
        let file_key = record.remote.file_id.0;
        let options = ReadOptions {
            consistency: Consistency::Latest,
            file_key: Some(file_key),
            moves: MoveTracing::Follow,
            timeout: self.timeout,
            ..ReadOptions::default()
        };
        let page = PageRequest { cursor: Some(format_history_cursor(file_key, record.remote.version)), limit: None };
        let history = allow_missing(self.drive.list_history(&part.remote_path, page, options).await)?;
        Ok(history.map_or(Destination::Deleted, |history| trace_renames(record.remote.file_id, &history.versions)))
    }
}
