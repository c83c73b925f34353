//! Remembers the peers that were refused because their wire protocol is too old, so that `status` can name them.

use std::collections::HashMap;
use std::time::Duration;

use meshdrive_core::ids::{PeerId, PublicKey};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Network;

/// A running peer dials again within seconds, so after this time it is off.
const RETENTION: Duration = Duration::from_secs(60);
/// Bounds the memory that unknown keys can take.
const MAX_KEY_COUNT: usize = 4096;

/// The time of each key's last handshake, if that was refused.
#[derive(Default)]
pub(crate) struct ObsoleteKeys(Mutex<HashMap<PublicKey, Instant>>);

impl ObsoleteKeys {
    pub(crate) fn record_handshake(&self, key: PublicKey, is_obsolete: bool) {
        let mut keys = self.0.lock();
        keys.remove(&key);
        if is_obsolete && keys.len() >= MAX_KEY_COUNT {
            keys.retain(|_, time| time.elapsed() < RETENTION);
        }
        if is_obsolete && keys.len() < MAX_KEY_COUNT {
            keys.insert(key, Instant::now());
        }
    }

    pub(crate) fn list_keys(&self) -> Vec<PublicKey> {
        self.0.lock().iter().filter(|(_, time)| time.elapsed() < RETENTION).map(|(key, _)| *key).collect()
    }
}

impl Network {
    /// Returns the peers of the roster whose wire protocol was too old in a recent handshake, in ascending order.
    pub fn list_obsolete_peers(&self) -> Vec<PeerId> {
        let (topology, keys) = (self.get_topology(), self.endpoint.obsolete_keys.list_keys());
        let peers = keys.iter().filter_map(|key| topology.find_peer(key)).filter(|peer| peer.removed_at.is_none());
        let mut peers = Vec::from_iter(peers.map(|peer| peer.id));
        peers.sort_unstable();
        peers
    }
}
