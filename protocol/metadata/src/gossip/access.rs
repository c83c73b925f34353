//! Keeps the logs that this peer may not read out of its listings and streams.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshdrive_core::ids::{DirectoryId, FileKey, VolumeId};
use meshdrive_core::roster::Roster;

use crate::gossip::MetadataReader;
use crate::gossip::context::Context;

impl Context {
    /// Returns whether this peer may not read the log `file_key`.
    pub fn is_hidden(&self, file_key: FileKey) -> bool {
        let roster = self.roster.get_roster();
        roster.is_hidden(self.environment.peer_id, roster.get_governing_directory(file_key))
    }

    /// Returns the closed volumes of `roster` whose names this peer may and can read.
    fn list_readable_volumes(&self, roster: &Roster) -> BTreeSet<VolumeId> {
        let ids = roster.iterate_volumes().filter(|volume| volume.is_closed()).map(|volume| volume.id);
        let is_readable =
            |top| roster.may_read(self.environment.peer_id, top) && self.roster.get_directory_naming_key(top).is_some();
        ids.filter(|&id| is_readable(DirectoryId::for_volume_root(id))).collect()
    }
}

impl MetadataReader {
    /// Ends the streams that cover a volume which this peer gains or loses, or which is deleted or returns. No event tells
    /// their consumers of that.
    pub(super) async fn follow_access_changes(self: Arc<Self>) {
        let mut roster = self.context.roster.get_roster();
        let mut readable_ids = self.context.list_readable_volumes(&roster);
        loop {
            let previous = roster.clone();
            roster = self.context.roster.wait_for_version(roster.version + 1).await;
            let previous_ids = std::mem::replace(&mut readable_ids, self.context.list_readable_volumes(&roster));
            let is_deleted = |roster: &Roster, id| roster.get_volume(id).is_some_and(|volume| volume.is_deleted);
            let ids = previous.iterate_volumes().chain(roster.iterate_volumes()).map(|volume| volume.id);
            let changed_ids = ids.filter(|&id| is_deleted(&previous, id) != is_deleted(&roster, id));
            let changed_ids = changed_ids.chain(previous_ids.symmetric_difference(&readable_ids).copied());
            changed_ids.filter_map(|id| roster.get_volume(id)).for_each(|volume| self.feed.end_volume_streams(volume));
        }
    }
}
