//! Stores and spreads the epochs that a home's acceptors begin without the roster log.
//!
//! They need no agreement. Like ballots, they have a total order, and the highest known one stops all others. So every
//! peer keeps the union of those that it has heard of, and a [`RosterPosition`] has a digest of that set.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::codec::{encode, hash_value};
use meshdrive_core::environment::{Table, wait_until};
use meshdrive_core::epoch::{Epoch, EpochId};
use meshdrive_core::ids::{BootId, Generation, PeerId, ShardId, Signature};
use meshdrive_core::roster::{Roster, RosterPosition};
use meshdrive_core::signing::Signer;
use serde::{Deserialize, Serialize};

use super::RosterStore;
use crate::acceptors::are_distinct;
use crate::error::RosterError;

/// Maps a shard and an epoch ID to a [`LocalEpoch`].
const LOCAL_EPOCHS: Table = Table(215);
/// Other peers have one of a few recent sets. A digest that is forgotten costs one request.
const MAX_KNOWN_DIGESTS: usize = 64;

/// The digests of sets of local epochs that this peer has entirely.
pub(super) type KnownDigests = VecDeque<u64>;

#[derive(Clone, Serialize, Deserialize)]
struct Terms {
    /// The issuer's roster.
    position: RosterPosition,
    shard: ShardId,
    id: EpochId,
    generation: Generation,
    sequence: u32,
    participants: Vec<(PeerId, BootId)>,
    issuer: PeerId,
}

/// An acceptor's statement that its home continues in a new epoch, within the same generation.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LocalEpoch {
    terms: Terms,
    signature: Signature,
}

impl Terms {
    fn compute_digest(&self, roster: &Roster) -> [u8; 32] {
        hash_value("local epoch", &(roster.drive_id, self))
    }
}

impl LocalEpoch {
    /// The verdict is the same in every roster from that of the issuer on, so all peers reach the same set.
    fn is_valid(&self, roster: &Roster, verifier: &dyn Signer) -> bool {
        let Terms { position, shard, id, generation, sequence, ref participants, issuer } = self.terms;
        let servers = Vec::from_iter(participants.iter().map(|&(server, _)| server));
        let set = roster.get_shard_volume(shard).and_then(|_| roster.get_acceptor_set(shard, generation));
        let digest = self.terms.compute_digest(roster);
        roster.get_record_id(position.version) == Some(position.record_id)
            && id.is_local()
            && sequence > 0
            && are_distinct(&servers)
            && servers.iter().all(|&server| roster.get_peer(server).is_some())
            && set.is_some_and(|set| set.acceptors.contains(&issuer) && set.has_quorum(|it| servers.contains(&it)))
            && roster.get_peer(issuer).is_some_and(|peer| verifier.verify(&peer.public_key, &digest, &self.signature))
    }
}

impl RosterStore {
    /// Begins an epoch after the newest one that `roster` has of the home `shard`, of which this peer is an acceptor.
    pub fn begin_local_epoch(&self, roster: &Roster, shard: ShardId, participants: Vec<(PeerId, BootId)>) {
        let generation = roster.get_shard(shard).map_or(0, |row| row.get_generation());
        let previous = roster.epochs.get_newest_epoch(shard).filter(|epoch| epoch.first_generation == generation);
        let terms = Terms {
            position: roster.get_position(),
            shard,
            id: EpochId::from_local_tag(self.environment.generate_u64() as u32),
            generation,
            sequence: previous.map_or(0, |epoch| epoch.sequence).saturating_add(1),
            participants,
            issuer: self.environment.peer_id,
        };
        let signature = self.environment.signer.sign(&terms.compute_digest(roster));
        self.add_local_epochs(vec![LocalEpoch { terms, signature }]);
    }

    pub(super) fn list_local_epochs(&self) -> Vec<LocalEpoch> {
        let rows = self.environment.database.scan_prefix(LOCAL_EPOCHS, &[], None, usize::MAX);
        rows.into_iter().map(|(_, epoch)| epoch).collect()
    }

    /// Stores those of `epochs` that are new and valid, and publishes a roster with them.
    pub(super) fn add_local_epochs(&self, epochs: Vec<LocalEpoch>) {
        if epochs.is_empty() {
            return;
        }
        let mut log = self.log.lock();
        let old_digest = log.roster.epochs.get_local_digest();
        for epoch in epochs {
            let Terms { position, shard, id, generation, sequence, ref participants, .. } = epoch.terms;
            if log.roster.epochs.find_depth(shard, id).is_none()
                && epoch.is_valid(&log.roster, &*self.environment.signer)
            {
                self.environment.database.put_value(LOCAL_EPOCHS, encode(&(shard, id)), &epoch);
                let (roster_version, participants) = (position.version, participants[..].into());
                let epoch = Epoch { id, roster_version, first_generation: generation, sequence, participants };
                Arc::make_mut(&mut log.roster).epochs.add_epoch(shard, epoch);
            }
        }
        if log.roster.epochs.get_local_digest() != old_digest {
            self.publish_roster(&log);
            drop(log);
            self.add_known_digest(old_digest);
            self.changes.notify(usize::MAX);
            self.announce_version();
        }
    }

    /// Notes that this peer has all local epochs of the set with `digest`.
    pub(super) fn add_known_digest(&self, digest: u64) {
        let mut digests = self.known_digests.lock();
        if !digests.contains(&digest) {
            digests.truncate(MAX_KNOWN_DIGESTS - 1);
            digests.push_front(digest);
        }
    }

    /// Returns whether the roster at `position` may have a local epoch that this peer lacks.
    pub(super) fn may_lack_local_epochs(&self, position: RosterPosition) -> bool {
        let digest = position.local_epoch_digest;
        digest != 0
            && digest != self.get_roster().epochs.get_local_digest()
            && !self.known_digests.lock().contains(&digest)
    }

    /// Returns a roster with the local epochs that `source` had at `position`, whose records this peer has.
    pub(super) async fn fetch_local_epochs(
        &self,
        position: RosterPosition,
        source: PeerId,
        timeout: Duration,
    ) -> Result<Arc<Roster>, RosterError> {
        if self.may_lack_local_epochs(position) {
            // Boxed because nearly every handler awaits this function, and nearly never gets here.
            Box::pin(self.pull_if(source, timeout, || self.may_lack_local_epochs(position))).await?;
        }
        Ok(self.get_roster())
    }

    /// Waits until the roster has a record or a local epoch that `roster` lacks.
    pub async fn wait_for_change(&self, roster: &Roster) -> Arc<Roster> {
        let position = roster.get_position();
        wait_until(&self.changes, || Some(self.get_roster()).filter(|newest| newest.get_position() != position)).await
    }
}
