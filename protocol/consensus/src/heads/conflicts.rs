//! Keeps a record that a restore from backups has undone from replacing the saves since, although its slot is higher.

use std::sync::Arc;

use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::PeerId;
use meshdrive_core::record::{LogId, Record};
use meshdrive_core::roster::{PeerKind, Roster};
use serde::{Deserialize, Serialize};

use crate::heads::HeadStore;
use crate::heads::provenance::list_active_acceptors;

/// Tells the receiver that its head of this log does not descend from the sender's.
#[derive(Serialize, Deserialize)]
struct ConflictReport(LogId);

impl Request for ConflictReport {
    const METHOD: Method = Method::REPORT_CONFLICT;
    type Reply = ();
}

/// Returns whether `record`, which has a higher slot, seems not to descend from `head`.
///
/// The restart after a restore adds to the roster, so the saves since name a later version than the undone ones.
fn is_conflicting(head: &Record, record: &Record) -> bool {
    if record.slot == head.slot + 1 {
        record.previous_hash != head.compute_hash()
    } else {
        record.slot > head.slot && record.roster_version < head.roster_version
    }
}

impl HeadStore {
    pub(super) fn serve_conflict_reports(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, _, ConflictReport(log)| {
            if let Some(guard) = this.get_guard() {
                guard.check_conflict(log).await;
            }
        });
    }

    /// Returns whether this peer is a server that takes `record` only from an acceptor. If `record` conflicts with its
    /// head, it tells `source` so.
    pub(super) fn report_conflict(&self, roster: &Roster, record: &Record, source: PeerId) -> bool {
        let own_id = self.environment.peer_id;
        let Some(guard) = self.get_guard().filter(|_| {
            roster.get_peer(own_id).is_some_and(|peer| peer.kind == PeerKind::Server)
                && source != own_id
                && !list_active_acceptors(roster, roster.get_log_shard(record.log)).contains(&source)
        }) else {
            return false;
        };
        // A vote is deleted after its head is stored, so the votes are read first. It may have lost, so it is not reported.
        let has_later_vote = guard.has_later_vote(record);
        let has_conflict = self.get_head(record.log).is_some_and(|head| is_conflicting(&head, record));
        if has_conflict {
            self.environment.notify([source], &ConflictReport(record.log));
        }
        has_conflict || has_later_vote
    }
}
