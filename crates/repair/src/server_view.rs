//! A snapshot of everything outside the holds that a pass depends on. A change of it starts a pass.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::content::{Holder, REPLICA_COUNT};
use meshdrive_core::ids::{BootId, PeerId};

use crate::Repair;

/// A hash of the live servers and their boot IDs.
pub(crate) type LiveServersDigest = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Presence {
    Live(BootId),
    /// Unreachable for less than the repair delay, so its replicas still count.
    Absent,
    /// Unreachable for longer.
    Overdue,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ServerView {
    /// The servers that are neither removed nor declared lost.
    pub servers: BTreeMap<PeerId, Presence>,
    pub draining: BTreeSet<PeerId>,
    /// Three, or the number of hosts that can hold replicas if that is lower.
    pub target_replica_count: usize,
    /// Corrupt objects that the local store has dropped.
    pub corrupt_count: u64,
}

impl ServerView {
    pub fn iterate_live_servers(&self) -> impl Iterator<Item = PeerId> {
        self.servers.keys().copied().filter(|&server| self.get_boot_id(server).is_some())
    }

    pub fn hash_live_servers(&self) -> LiveServersDigest {
        let servers: Vec<_> = self.iterate_live_servers().map(|server| (server, self.get_boot_id(server))).collect();
        truncate_hash(hash_value("counted servers", &servers))
    }

    pub fn get_boot_id(&self, server: PeerId) -> Option<BootId> {
        match self.servers.get(&server)? {
            Presence::Live(boot_id) => Some(*boot_id),
            Presence::Absent | Presence::Overdue => None,
        }
    }

    /// Returns whether `holder` is live, has not restarted since it confirmed, and is not leaving.
    pub fn is_confirmed(&self, holder: &Holder) -> bool {
        self.get_boot_id(holder.peer) == Some(holder.boot_id) && !self.draining.contains(&holder.peer)
    }

    /// Returns whether `holder` is confirmed, or may still confirm.
    pub fn is_counted(&self, holder: &Holder) -> bool {
        let is_expected = self.servers.get(&holder.peer).is_some_and(|&presence| presence != Presence::Overdue);
        is_expected && !self.draining.contains(&holder.peer)
    }

    /// A server that reaches only a minority is probably the one that is cut off, and must not copy the whole drive.
    pub fn has_majority(&self) -> bool {
        self.iterate_live_servers().count() * 2 > self.servers.len()
    }
}

impl Repair {
    pub(crate) fn build_view(&self) -> ServerView {
        let roster = self.roster.get_roster();
        let repair_delay = Duration::from_secs(roster.repair_delay_seconds);
        let get_presence = |server| match self.liveness.get_boot_id(server) {
            Some(boot_id) => Presence::Live(boot_id),
            None if self.liveness.get_downtime(server) < repair_delay => Presence::Absent,
            None => Presence::Overdue,
        };
        let servers: Vec<_> = roster.iterate_servers().filter(|server| !self.roster.is_lost(server.id)).collect();
        let hosts: BTreeSet<_> =
            servers.iter().filter(|server| !server.is_draining).map(|server| &server.host).collect();
        ServerView {
            servers: servers.iter().map(|server| (server.id, get_presence(server.id))).collect(),
            draining: servers.iter().filter(|server| server.is_draining).map(|server| server.id).collect(),
            target_replica_count: hosts.len().clamp(1, REPLICA_COUNT),
            corrupt_count: self.store.get_corrupt_count(),
        }
    }
}
