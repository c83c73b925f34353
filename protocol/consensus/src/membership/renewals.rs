//! Gives a restarted acceptor its fast votes back, by a generation that has the same acceptors and names its boot ID.
//!
//! Every generation stays in the roster for good, so a server that keeps restarting must run longer before each renewal.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::codec::encode;
use meshdrive_core::environment::{Environment, MonotonicTime, Table};
use meshdrive_core::ids::{BootId, PeerId, RosterVersion};
use meshdrive_core::roster::{AcceptorSet, FAST_QUORUM_SIZE, Role, Roster};
use serde::{Deserialize, Serialize};

use crate::membership::service::Membership;

/// Maps a server to its [`NamedBoots`].
const NAMED_BOOTS: Table = Table(80);
/// How long a renewal waits if fast commits work without it, or if an acceptor is unreachable.
pub(crate) const RENEWAL_DELAY: Duration = Duration::from_secs(60);
/// After this many recent renewals, a server's next one needs `RENEWAL_DELAY` of uptime, which doubles with each.
const FREE_RENEWAL_COUNT: u32 = 12;
/// This much uptime cancels one recent renewal. No renewal needs more.
const DECAY_UPTIME: Duration = Duration::from_secs(6 * 3600);
/// The longest that a peer delays its first report of readiness for fast commits.
const READINESS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct NamedBoots {
    last_boot_id: Option<BootId>,
    recent_count: u32,
}

/// Counts the boot IDs of each server that the roster has named. The counts are stored, since this peer may be the one that restarts.
pub(crate) struct RenewalLimiter {
    environment: Environment,
    /// The boot IDs in the newest generations of one roster version.
    named_boots: (RosterVersion, BTreeSet<(PeerId, BootId)>),
    /// Each server's stored row, and when its count last changed.
    servers: BTreeMap<PeerId, (NamedBoots, MonotonicTime)>,
}

impl RenewalLimiter {
    pub fn new(environment: Environment) -> Self {
        Self { environment, named_boots: Default::default(), servers: BTreeMap::new() }
    }

    /// Records that `server` has run as `boot_id` for `uptime`, and returns whether that allows a renewal for it.
    pub fn observe_boot(&mut self, roster: &Roster, server: PeerId, boot_id: BootId, uptime: Duration) -> bool {
        if self.named_boots.0 != roster.version {
            let boot_ids = roster.iterate_file_shards().flat_map(|(_, shard)| &shard.get_acceptor_set().boot_ids);
            self.named_boots = (roster.version, boot_ids.copied().collect());
        }
        let (database, now) = (&*self.environment.database, self.environment.get_time());
        let load_row = || (database.get_value(NAMED_BOOTS, &encode(&server)).unwrap_or_default(), now);
        let (row, change_time) = self.servers.entry(server).or_insert_with(load_row);
        let is_named = self.named_boots.1.contains(&(server, boot_id));
        let new_row = if is_named && row.last_boot_id != Some(boot_id) {
            Some(NamedBoots { last_boot_id: Some(boot_id), recent_count: row.recent_count.saturating_add(1) })
        } else {
            let recent_count =
                row.recent_count.checked_sub(1).filter(|_| uptime.min(now - *change_time) >= DECAY_UPTIME);
            recent_count.map(|recent_count| NamedBoots { recent_count, ..*row })
        };
        if let Some(new_row) = new_row {
            (*row, *change_time) = (new_row, now);
            database.put_value(NAMED_BOOTS, encode(&server), row);
        }
        let excess_count = row.recent_count.checked_sub(FREE_RENEWAL_COUNT);
        let required_uptime = excess_count.map_or(Duration::ZERO, |count| RENEWAL_DELAY * 2u32.saturating_pow(count));
        is_named || uptime >= required_uptime.min(DECAY_UPTIME)
    }
}

/// Returns whether `set` may get a generation with the same acceptors, and would then have fast commits.
pub(crate) fn is_renewable(roster: &Roster, set: &AcceptorSet) -> bool {
    let is_staying = |&server: &PeerId| roster.get_peer(server).is_some_and(|server| !server.is_draining);
    set.acceptors.len() >= FAST_QUORUM_SIZE && set.acceptors.iter().all(is_staying)
}

impl Membership {
    /// Returns whether this peer, which is otherwise ready, should not say so yet because fast commits are about to work.
    ///
    /// It returns `false` from its first `false` on, and at the latest 5 s after the first call.
    pub fn is_awaiting_fast_commits(&self) -> bool {
        let (mut deadline, now) = (self.readiness_deadline.lock(), self.environment.get_time());
        let is_awaiting = now < *deadline.get_or_insert(now + READINESS_TIMEOUT) && self.are_fast_commits_pending();
        if !is_awaiting {
            *deadline = Some(now);
        }
        is_awaiting
    }

    fn are_fast_commits_pending(&self) -> bool {
        let roster = self.roster.get_roster();
        let is_complete = |set: &&AcceptorSet| {
            is_renewable(&roster, set) && set.acceptors.iter().all(|&server| self.liveness.is_live(server))
        };
        let is_writer = roster.get_role_at(self.environment.peer_id, roster.version) >= Some(Role::Writer);
        let lacks_lease = is_writer && !self.consensus.roster_lease.covers_key(roster.key_version);
        let is_pending = |set: &AcceptorSet| {
            let named = set.boot_ids.iter().filter(|&&(server, id)| self.liveness.get_boot_id(server) == Some(id));
            lacks_lease || named.count() < FAST_QUORUM_SIZE
        };
        roster.shards[..roster.count_hash_shards()].iter().map(|shard| shard.get_acceptor_set()).filter(is_complete).any(is_pending)
            // The renewal may have arrived since the caller's own check.
            || self.consensus.recovery.list_catching_up_shards().iter().any(|&it| roster.get_shard_volume(it).is_none())
            || !self.consensus.recovery.list_unattested_shards().is_empty()
    }
}
