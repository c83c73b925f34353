//! Decides whether a valid certificate proves enough by itself.
//!
//! A file keeps the certificate of its last change for ever, so certificates of retired generations stay valid. But
//! whoever has the keys of removed servers, or is the only acceptor of an early generation, can make new ones.

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_core::roster::{PeerKind, Roster};

/// At least one of this many servers runs unmodified code.
const MIN_WITNESS_COUNT: usize = 2;

/// Returns the acceptors of `shard`, including the previous ones during a handover.
pub(crate) fn list_active_acceptors(roster: &Roster, shard: ShardId) -> Vec<PeerId> {
    let sets = roster.get_shard(shard).map_or(&[][..], |row| row.get_active_sets());
    let mut acceptors: Vec<PeerId> = sets.iter().flat_map(|set| &set.acceptors).copied().collect();
    acceptors.sort_unstable();
    acceptors.dedup();
    acceptors
}

/// Returns whether `receiver` may adopt the verified `record` from `source`.
///
/// A certificate that could be forged counts only if an acceptor of its shard passes it on. A laptop takes its
/// server's word instead, so that it reads old files without reaching other sites. No server takes a laptop's word.
pub(crate) fn is_credible(roster: &Roster, record: &CertifiedRecord, source: PeerId, receiver: PeerId) -> bool {
    let get_kind = |peer| roster.get_peer(peer).filter(|peer| peer.removed_at.is_none()).map(|peer| peer.kind);
    let shard = roster.get_log_shard(record.log);
    roster.get_shard(shard).is_some_and(|row| record.ballot.generation >= row.complete_generation)
        || record.votes.iter().filter(|vote| get_kind(vote.acceptor).is_some()).count() >= MIN_WITNESS_COUNT
        || (get_kind(receiver), get_kind(source)) == (Some(PeerKind::Laptop), Some(PeerKind::Server))
        || source == receiver
        || list_active_acceptors(roster, shard).contains(&source)
}
