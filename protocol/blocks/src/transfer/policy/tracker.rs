//! Directs each downloader of an object to peers that asked for it earlier, and so have it or are receiving it.

use std::time::Duration;

use hashlink::LruCache;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{ObjectId, PeerId};
use serde::{Deserialize, Serialize};

/// Objects tracked at once: 32 GiB of transfers at the default chunk size.
const MAX_TRACKED_OBJECTS: usize = 32_768;
/// How long after the last request the downloaders are assumed to be still online with the object.
const DOWNLOADER_LIFETIME: Duration = Duration::from_secs(10);
/// A downloader learns its parent and the parent's nearest ancestors. It takes the position of one that fails.
pub const MAX_ANCESTORS: usize = 3;

/// The level of the swarm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// Among the peers of one site.
    Lan,
    /// Among the gateways of all sites.
    Wan,
}

/// How the downloaders of one object are arranged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pattern {
    /// A binary tree in order of arrival, for which nobody waits. For short transfers.
    Tree,
    /// A [`super::forest::Forest`], which balances the uplinks. For long transfers.
    Forest,
}

/// A peer's request for a position among the downloaders of an object.
#[derive(Clone, Copy)]
pub struct Registration {
    /// The downloader.
    pub peer: PeerId,
    /// The level of the swarm.
    pub scope: Scope,
    /// The number of downloaders that fetch from the source itself.
    pub root_count: usize,
    /// Whether later downloaders may be directed to `peer`.
    pub can_forward: bool,
}

#[derive(Default)]
struct Downloaders {
    peers: Vec<PeerId>,
    expires_at: MonotonicTime,
}

/// The downloaders of the objects of recent short transfers, in order of arrival. Losing this state costs only bandwidth.
pub struct Tracker {
    objects: LruCache<(Scope, ObjectId), Downloaders>,
    sequence_number: u64,
}

impl Default for Tracker {
    fn default() -> Self {
        Self { objects: LruCache::new(MAX_TRACKED_OBJECTS), sequence_number: 0 }
    }
}

impl Tracker {
    /// Registers a downloader of `ids`. Returns a rising sequence number, and for each object the downloader's
    /// ancestors, nearest first. No ancestor means that it fetches from the source.
    pub fn register_downloader(
        &mut self,
        registration: Registration,
        ids: &[ObjectId],
        now: MonotonicTime,
    ) -> (u64, Vec<Vec<PeerId>>) {
        self.sequence_number += 1;
        (self.sequence_number, ids.iter().map(|&id| self.register_object(registration, id, now)).collect())
    }

    fn register_object(&mut self, registration: Registration, id: ObjectId, now: MonotonicTime) -> Vec<PeerId> {
        let Registration { peer, scope, root_count, can_forward } = registration;
        let downloaders = self.objects.entry((scope, id)).or_insert_with(Downloaders::default);
        if downloaders.expires_at < now {
            downloaders.peers.clear();
        }
        downloaders.expires_at = now + DOWNLOADER_LIFETIME;
        downloaders.peers.retain(|&other| other != peer);
        let find_parent = |index: &usize| Some(index.checked_sub(root_count)? / 2);
        let count = downloaders.peers.len();
        // Peers that cannot forward are spread over all downloaders and the source, or they would share one parent.
        let slot = self.sequence_number as usize % (count + 2 * root_count);
        let parent = if can_forward { find_parent(&count) } else { (slot < count).then_some(slot) };
        let indexes = std::iter::successors(parent, find_parent).take(MAX_ANCESTORS);
        let ancestors = indexes.map(|index| downloaders.peers[index]).collect();
        if can_forward {
            downloaders.peers.push(peer);
        }
        ancestors
    }
}

/// Returns how many downloaders of each object fetch from the source itself, in a site with `server_count` servers.
pub fn compute_root_count(scope: Scope, pattern: Pattern, server_count: usize, is_beside_upload: bool) -> usize {
    match (scope, pattern) {
        (_, Pattern::Tree) => 2,
        // An upload leaves only the last holder's uplink idle.
        (Scope::Wan, Pattern::Forest) if is_beside_upload => 1,
        (Scope::Wan, Pattern::Forest) => 2,
        // The servers together also send one copy to the next site, and keep one uplink's worth for small saves.
        // Every other site waits for those at the writer's, so they keep one more idle.
        (Scope::Lan, Pattern::Forest) => server_count.saturating_sub(2 + usize::from(is_beside_upload)).clamp(1, 2),
    }
}
