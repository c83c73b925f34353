//! The state of a laptop's sessions, and the rules that choose its servers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{BootId, DirectoryId, PeerId, ShardId};
use meshdrive_core::liveness::Liveness;

use crate::messages::{Poll, PollReply, SessionCursor, SessionId};
use crate::topology::Topology;

/// A laptop polls this many servers, so that any 2 failures delay nothing.
pub(super) const ATTACHMENT_COUNT: usize = 3;
/// How long a server that failed here, but that others see as live, is left alone. It doubles with each failure.
const RETURN_DELAY: Duration = Duration::from_secs(1);
const MAX_RETURN_DELAY: Duration = Duration::from_secs(60);

/// After this long without a synced server, a laptop distrusts its servers' view and tries others.
const SYNC_WAIT_TIMEOUT: Duration = Duration::from_secs(10);

/// A laptop's side of its session with one server.
#[derive(Default)]
struct Attachment {
    /// Whether a task polls the server.
    is_claimed: bool,
    /// Whether the last poll succeeded.
    is_connected: bool,
    /// Whether no change is missing between what the watchers have received and what this session delivers.
    is_continuous: bool,
    failure_count: u32,
    /// The time of the last failed poll, and the server's boot ID then.
    last_failure: Option<(MonotonicTime, Option<BootId>)>,
    cursor: Option<SessionCursor>,
    unsynced_shards: Vec<ShardId>,
    /// The last poll sent to any server before this session reported all shards as synced.
    synced_at_sequence: Option<u64>,
    watched_trees: BTreeSet<DirectoryId>,
}

#[derive(Default)]
pub(super) struct Attachments {
    servers: BTreeMap<PeerId, Attachment>,
    poll_sequence: u64,
    /// Since when no connected server has had all shards synced.
    unsynced_since: Option<MonotonicTime>,
    /// Rises whenever a session begins or ends, which voids the subscriptions.
    pub epoch: u64,
}

impl Attachments {
    fn iterate_connected(&self) -> impl Iterator<Item = &Attachment> {
        self.servers.values().filter(|attachment| attachment.is_connected)
    }

    /// Returns the servers to ask, each with its session. Right after the start, those are the untried ones.
    pub fn list_sessions(&self) -> Vec<(PeerId, Option<SessionId>)> {
        let is_starting = self.epoch == 0 && self.servers.values().all(|attachment| attachment.failure_count == 0);
        let usable = self.servers.iter().filter(|(_, attachment)| attachment.is_connected || is_starting);
        usable.map(|(&server, attachment)| (server, attachment.cursor.map(|cursor| cursor.session_id))).collect()
    }

    /// Returns the shards that each connected server has not synced for this laptop.
    pub fn iterate_unsynced_shards(&self) -> impl Iterator<Item = &[ShardId]> {
        self.iterate_connected().map(|attachment| &attachment.unsynced_shards[..])
    }

    /// Returns whether a connected server other than `excluded` has all shards synced.
    pub fn has_synced_server(&self, excluded: Option<PeerId>) -> bool {
        let mut others = self.servers.iter().filter(|(server, _)| Some(**server) != excluded);
        others.any(|(_, attachment)| attachment.is_connected && attachment.unsynced_shards.is_empty())
    }

    /// Returns whether this laptop has been without a synced server for too long.
    pub fn is_sync_overdue(&mut self, now: MonotonicTime) -> bool {
        self.unsynced_since = self.unsynced_since.or(Some(now)).filter(|_| !self.has_synced_server(None));
        self.unsynced_since.is_some_and(|since| now >= since + SYNC_WAIT_TIMEOUT)
    }

    /// Returns whether a session delivers every change in `trees`.
    pub fn is_watching(&self, trees: &BTreeSet<DirectoryId>) -> bool {
        self.iterate_connected()
            .any(|attachment| attachment.is_continuous && attachment.watched_trees.is_superset(trees))
    }

    /// Claims the nearest server that looks reachable, or else one that failed long ago.
    ///
    /// `current` is the connected server of the calling task: only a nearer one is claimed.
    pub fn claim_server(
        &mut self,
        topology: &Topology,
        liveness: &dyn Liveness,
        now: MonotonicTime,
        current: Option<PeerId>,
    ) -> Option<PeerId> {
        let has_view = current.is_some() || (!self.is_sync_overdue(now) && self.iterate_connected().next().is_some());
        let is_free = |server: &PeerId| self.servers.get(server).is_none_or(|attachment| !attachment.is_claimed);
        let get_failure = |server: &PeerId| self.servers.get(server)?.last_failure;
        let looks_reachable = |server: &PeerId| match (liveness.get_boot_id(*server), get_failure(server)) {
            (boot_id, None) => boot_id.is_some() || !has_view,
            (None, Some(_)) => false,
            (boot_id, Some((failure_time, failed_boot_id))) => {
                let backoff = RETURN_DELAY * 2u32.saturating_pow(self.servers[server].failure_count);
                boot_id != failed_boot_id || now >= failure_time + backoff.min(MAX_RETURN_DELAY)
            }
        };
        let find_least_recent = |servers: &[PeerId]| servers.iter().copied().filter(is_free).min_by_key(get_failure);
        let nearer_servers = topology.iterate_other_servers().take_while(|&server| Some(server) != current);
        let reachable_server = nearer_servers.filter(is_free).find(looks_reachable);
        let server = if has_view {
            reachable_server
        } else {
            // While offline, one task keeps trying the home site, which may be all that becomes reachable.
            let last_failed = topology.iterate_other_servers().max_by_key(get_failure);
            let is_home_due =
                topology.home_servers.iter().all(|server| is_free(server) && Some(*server) != last_failed);
            let home_server = find_least_recent(&topology.home_servers);
            home_server
                .filter(|_| is_home_due)
                .or(reachable_server)
                .or(find_least_recent(&topology.remote_servers))
                .or(home_server)
        }?;
        self.servers.entry(server).or_default().is_claimed = true;
        Some(server)
    }

    pub fn release_server(&mut self, server: PeerId) {
        self.disconnect_server(server).is_claimed = false;
    }

    fn disconnect_server(&mut self, server: PeerId) -> &mut Attachment {
        let attachment = self.servers.entry(server).or_default();
        self.epoch += u64::from(std::mem::take(&mut attachment.is_connected));
        // The laptop forgets the server's view, so the next reply must repeat it.
        attachment.cursor = attachment.cursor.map(|cursor| SessionCursor { liveness_revision: 0, ..cursor });
        attachment
    }

    /// Records a failed poll, and returns whether the server was connected until now.
    pub fn record_failure(&mut self, server: PeerId, now: MonotonicTime, boot_id: Option<BootId>) -> bool {
        let was_connected = self.servers.get(&server).is_some_and(|attachment| attachment.is_connected);
        let attachment = self.disconnect_server(server);
        attachment.failure_count += 1;
        attachment.last_failure = Some((now, boot_id));
        was_connected
    }

    pub fn build_poll(&mut self, server: PeerId, boot_id: BootId, watched_trees: BTreeSet<DirectoryId>) -> Poll {
        self.poll_sequence += 1;
        let attachment = self.servers.entry(server).or_default();
        let may_hold = attachment.is_connected && attachment.watched_trees.is_superset(&watched_trees);
        attachment.watched_trees.retain(|tree| watched_trees.contains(tree));
        Poll { boot_id, sequence: self.poll_sequence, cursor: attachment.cursor, watched_trees, may_hold }
    }

    /// Records that the changes in `reply` were delivered. Returns whether the watchers may have missed a change.
    ///
    /// A new session is continuous once it has overlapped with a continuous one: that one has been drained by a poll
    /// that was sent after the new one began to queue changes.
    pub fn record_reply(&mut self, server: PeerId, poll: Poll, reply: &PollReply) -> bool {
        let attachment = self.servers.entry(server).or_default();
        let is_same_session = attachment.cursor.is_some_and(|cursor| cursor.session_id == reply.cursor.session_id);
        self.epoch += u64::from(!(is_same_session && attachment.is_connected));
        let is_synced = reply.unsynced_shards.is_empty();
        let is_continuous = is_same_session && attachment.is_continuous;
        let synced_at_sequence = attachment.synced_at_sequence.filter(|_| is_same_session);
        *attachment = Attachment {
            is_claimed: true,
            is_connected: true,
            is_continuous: is_continuous || (is_synced && poll.watched_trees.is_empty()),
            failure_count: 0,
            last_failure: None,
            cursor: Some(reply.cursor),
            unsynced_shards: reply.unsynced_shards.clone(),
            synced_at_sequence: synced_at_sequence.or(is_synced.then_some(self.poll_sequence)),
            watched_trees: poll.watched_trees,
        };
        // A session that was lost a moment ago is still claimed, and may resume.
        let has_gap = is_synced && !self.servers.values().any(|other| other.is_claimed && other.is_continuous);
        for other in self.servers.values_mut().filter(|other| other.is_connected) {
            let has_overlapped = |sequence| has_gap || (is_continuous && sequence < poll.sequence);
            other.is_continuous |= other.synced_at_sequence.is_some_and(has_overlapped);
        }
        has_gap
    }

    /// Records that a tree was added. The sessions that do not learn of it now cannot resume without a gap.
    pub fn record_new_tree(&mut self) {
        self.servers.values_mut().for_each(|attachment| attachment.is_continuous &= attachment.is_connected);
    }
}
