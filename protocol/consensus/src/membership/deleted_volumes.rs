//! Shows a deleted volume again if a save has raced its deletion, as a server recreates a removed directory.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use futures::future::select;
use meshdrive_core::ids::{DirectoryId, VolumeId};
use meshdrive_core::interface::DriveResult;
use meshdrive_core::record::Record;
use parking_lot::Mutex;

use crate::membership::service::{BACKGROUND_TIMEOUT, Membership, convert_consensus_error};

/// The heads that a scan holds in memory.
const SCAN_PAGE_LENGTH: usize = 256;
/// The mean pause after a failed check.
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Returns the volume in which `head` has a file or a directory.
fn find_occupied_volume(head: &Record) -> Option<VolumeId> {
    head.entry.as_ref().filter(|entry| !entry.is_tombstone())?;
    head.get_file_key().filter(|file_key| !file_key.is_internal())?.directory.get_volume_id()
}

impl Membership {
    /// On an acceptor of the roster, checks each deleted volume once, and again after each head with an entry in it.
    pub(crate) async fn watch_deleted_volumes(self: Arc<Self>) {
        let mut roster = self.roster.get_roster();
        while !self.is_roster_acceptor() || roster.volumes.list_rows().is_empty() {
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
        let shared_state = Arc::new((Mutex::new(BTreeSet::new()), Event::new()));
        let (observed_state, (checked_volumes, arrivals)) = (shared_state.clone(), &*shared_state);
        self.consensus.reader.logs.heads.add_observer(Box::new(move |head| {
            if find_occupied_volume(head).is_some_and(|volume| observed_state.0.lock().remove(&volume)) {
                observed_state.1.notify(usize::MAX);
            }
        }));
        loop {
            let (arrival, roster, mut has_failed) = (arrivals.listen(), self.roster.get_roster(), false);
            for volume in roster.volumes.list_rows().iter().filter(|volume| volume.is_deleted) {
                let is_new = checked_volumes.lock().insert(volume.id);
                if is_new && !self.undelete_unless_empty(volume.id).await.is_ok_and(|is_empty| is_empty) {
                    checked_volumes.lock().remove(&volume.id);
                    has_failed = true;
                }
            }
            match has_failed {
                true => self.environment.sleep(self.environment.generate_jitter(RETRY_DELAY)).await,
                false => _ = select(arrival, pin!(self.roster.wait_for_version(roster.version + 1))).await,
            }
        }
    }

    /// Returns whether this server's heads show no entry in `volume` that a quorum confirms.
    async fn undelete_unless_empty(&self, volume: VolumeId) -> DriveResult<bool> {
        let (reader, mut next_directory) = (&self.consensus.reader, Some(DirectoryId::for_volume_root(volume)));
        // The IDs of a volume are adjacent, and that of its root is the lowest.
        while let Some(directory) = next_directory.filter(|directory| directory.get_volume_id() == Some(volume)) {
            let mut after = None;
            loop {
                let page = reader.logs.heads.list_directory(directory, after, SCAN_PAGE_LENGTH);
                let Some(last_key) = page.last().and_then(|head| head.get_file_key()) else { break };
                after = Some(last_key.name_hash);
                for head in page.iter().filter(|head| find_occupied_volume(head).is_some()) {
                    let state =
                        reader.read_latest(head.log, BACKGROUND_TIMEOUT).await.map_err(convert_consensus_error)?;
                    // The record that settles an intent causes another check.
                    if state
                        .head
                        .is_some_and(|head| find_occupied_volume(&head).is_some() && head.get_intent().is_none())
                    {
                        return self.set_volume_deleted(volume, false, BACKGROUND_TIMEOUT).await.map(|()| false);
                    }
                }
                tokio::task::consume_budget().await;
            }
            next_directory = reader.logs.heads.find_next_directory(Some(directory));
        }
        Ok(true)
    }
}
