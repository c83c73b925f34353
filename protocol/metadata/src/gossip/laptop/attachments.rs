//! The state of a laptop's sessions, and the rules that choose its servers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::backoff::Backoff;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{BootId, DirectoryId, PeerId, ShardId};
use meshdrive_core::liveness::Liveness;

use crate::gossip::messages::{Change, Poll, PollReply, SessionCursor, SessionId};
use crate::gossip::topology::ServerOrder;

/// A laptop polls this many servers, so that any 2 failures delay nothing.
pub(super) const ATTACHMENT_COUNT: usize = 3;
/// How long a server that failed here, but that others see as live, is left alone.
const RETURN_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));

/// After this long without a synced server, a laptop distrusts its servers' view and tries others.
const SYNC_WAIT_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond this, a session that is not continuous yet drops its changes and needs a new quorum sync.
const MAX_HELD_CHANGES: usize = 4096;

/// Identifies one session during one unbroken series of polls.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct ConnectionId(u64);

/// A laptop's side of its session with one server.
#[derive(Default)]
struct Attachment {
    /// Whether a task polls the server.
    is_claimed: bool,
    /// Whether the last poll succeeded.
    is_connected: bool,
    connection_id: ConnectionId,
    /// Whether no change is missing between what the watchers have received and what this session delivers.
    is_continuous: bool,
    failure_count: u32,
    /// The time of the last failed poll, and the server's boot ID then.
    last_failure: Option<(MonotonicTime, Option<BootId>)>,
    cursor: Option<SessionCursor>,
    unsynced_shards: Vec<ShardId>,
    /// Whether the server sees at most half of all servers as live, so that it may miss new records.
    is_in_minority: bool,
    /// The [`Poll::sync_request`] that was drawn when this session had all trees and all shards synced.
    sync_request: Option<u64>,
    /// The watched changes that it has delivered without being continuous.
    held_changes: Vec<Change>,
    watched_trees: BTreeSet<DirectoryId>,
}

impl Attachment {
    /// Returns whether the server has every record so far, and goes on receiving them.
    fn is_synced(&self) -> bool {
        self.is_connected && self.unsynced_shards.is_empty() && !self.is_in_minority
    }

    fn has_tree(&self, tree: Option<DirectoryId>) -> bool {
        tree.is_none_or(|tree| self.watched_trees.contains(&tree))
    }
}

/// What a poll's reply means for the watchers.
pub(super) enum Delivery {
    Changes(Vec<Change>),
    /// They may have missed a change.
    Gap,
}

#[derive(Default)]
pub(super) struct Attachments {
    servers: BTreeMap<PeerId, Attachment>,
    poll_sequence: u64,
    /// The last poll that was built before the newest tree was added.
    outdated_poll_sequence: u64,
    sync_request_count: u64,
    /// The last [`Poll::sync_request`] that was drawn to flush the feed.
    flush_request: u64,
    /// The highest one whose changes a continuous session has put into the feed.
    pub delivered_sync_request: u64,
    /// The server that was last the first to push a head.
    pub fastest_server: Option<PeerId>,
    /// Since when no connected server has had all shards synced.
    unsynced_since: Option<MonotonicTime>,
    connection_count: u64,
}

impl Attachments {
    fn iterate_connected(&self) -> impl Iterator<Item = &Attachment> {
        self.servers.values().filter(|attachment| attachment.is_connected)
    }

    /// Iterates over the servers, without those in a minority while another one is synced.
    fn iterate_trusted(&self) -> impl Iterator<Item = (&PeerId, &Attachment)> {
        let has_alternative = self.has_synced_server(None);
        self.servers.iter().filter(move |(_, attachment)| !(attachment.is_in_minority && has_alternative))
    }

    /// Returns the servers to ask, each with its session. Right after the start, those are the untried ones.
    pub fn list_sessions(&self) -> Vec<(PeerId, Option<SessionId>)> {
        let is_starting =
            self.connection_count == 0 && self.servers.values().all(|attachment| attachment.failure_count == 0);
        let usable = self.iterate_trusted().filter(|(_, attachment)| attachment.is_connected || is_starting);
        usable.map(|(&server, attachment)| (server, attachment.cursor.map(|cursor| cursor.session_id))).collect()
    }

    /// Returns the connection to `server`, unless its last poll has failed.
    pub fn get_connection(&self, server: PeerId) -> Option<ConnectionId> {
        self.servers
            .get(&server)
            .filter(|attachment| attachment.is_connected)
            .map(|attachment| attachment.connection_id)
    }

    /// Returns the connected servers that have synced `shard`. Only those can confirm a subscription in it.
    pub fn iterate_synced_servers(&self, shard: ShardId) -> impl Iterator<Item = (PeerId, ConnectionId)> {
        let is_synced =
            move |attachment: &Attachment| attachment.is_connected && !attachment.unsynced_shards.contains(&shard);
        let servers = self.iterate_trusted().filter(move |(_, attachment)| is_synced(attachment));
        servers.map(|(&server, attachment)| (server, attachment.connection_id))
    }

    /// Returns the shards that each connected server has not synced for this laptop.
    pub fn iterate_unsynced_shards(&self) -> impl Iterator<Item = &[ShardId]> {
        self.iterate_connected().map(|attachment| &attachment.unsynced_shards[..])
    }

    /// Returns whether a connected server other than `excluded` has all shards synced, and is in no minority.
    pub fn has_synced_server(&self, excluded: Option<PeerId>) -> bool {
        let mut others = self.servers.iter().filter(|(server, _)| Some(**server) != excluded);
        others.any(|(_, attachment)| attachment.is_synced())
    }

    /// Returns whether this laptop has been without a synced server for too long.
    pub fn is_sync_overdue(&mut self, now: MonotonicTime) -> bool {
        self.unsynced_since = self.unsynced_since.or(Some(now)).filter(|_| !self.has_synced_server(None));
        self.unsynced_since.is_some_and(|since| now >= since + SYNC_WAIT_TIMEOUT)
    }

    /// Returns whether a session delivers every change in `tree`.
    pub fn is_watching(&self, tree: Option<DirectoryId>) -> bool {
        self.iterate_connected().any(|attachment| attachment.is_continuous && attachment.has_tree(tree))
    }

    /// Returns whether a server may hold a poll without `tree`, although another still has it from an earlier stream.
    pub fn has_poll_without(&self, tree: Option<DirectoryId>) -> bool {
        self.servers.values().any(|attachment| attachment.is_claimed && !attachment.has_tree(tree))
    }

    pub fn are_all_watching(&self, tree: Option<DirectoryId>) -> bool {
        self.iterate_connected().all(|attachment| attachment.has_tree(tree))
    }

    /// Claims the nearest server that looks reachable, or else one that failed long ago.
    ///
    /// `current` is the connected server of the calling task: only a nearer one is claimed.
    pub fn claim_server(
        &mut self,
        topology: &ServerOrder,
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
                let delay = RETURN_BACKOFF.compute_delay(self.servers[server].failure_count);
                boot_id != failed_boot_id || now >= failure_time + delay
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
        let attachment = self.disconnect_server(server);
        (attachment.is_claimed, attachment.sync_request, attachment.held_changes) = (false, None, Vec::new());
    }

    fn disconnect_server(&mut self, server: PeerId) -> &mut Attachment {
        let attachment = self.servers.entry(server).or_default();
        attachment.is_connected = false;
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

    pub fn generate_flush_request(&mut self) -> u64 {
        self.sync_request_count += 1;
        self.flush_request = self.sync_request_count;
        self.flush_request
    }

    pub fn build_poll(&mut self, server: PeerId, boot_id: BootId, watched_trees: BTreeSet<DirectoryId>) -> Poll {
        self.poll_sequence += 1;
        let attachment = self.servers.entry(server).or_default();
        let may_hold = attachment.is_connected && attachment.watched_trees.is_superset(&watched_trees);
        attachment.watched_trees.retain(|tree| watched_trees.contains(tree));
        let (cursor, is_continuous) = (attachment.cursor, attachment.is_continuous);
        let waiting = self.iterate_connected().filter(|other| is_continuous && !other.is_continuous);
        let flush_request =
            Some(self.flush_request).filter(|&request| is_continuous && request > self.delivered_sync_request);
        let sync_request = waiting.filter_map(|other| other.sync_request).chain(flush_request).max().unwrap_or(0);
        let fastest =
            self.fastest_server.filter(|&fastest| fastest != server).and_then(|fastest| self.servers.get(&fastest));
        let is_standby = fastest.is_some_and(|fastest| fastest.is_connected && fastest.is_continuous);
        Poll { boot_id, sequence: self.poll_sequence, cursor, watched_trees, may_hold, sync_request, is_standby }
    }

    /// Records a reply whose heads are stored, and returns what the watchers get.
    ///
    /// A new session lacks the versions that its server had before, and the other servers may not have those yet. So it
    /// is continuous only once a continuous one has delivered a quorum sync that began after the new one did.
    ///
    /// `is_in_minority` is `None` if the reply has no new view of the live servers.
    pub fn record_reply(
        &mut self,
        server: PeerId,
        poll: Poll,
        reply: PollReply,
        is_in_minority: Option<bool>,
    ) -> Delivery {
        let attachment = self.servers.entry(server).or_default();
        let is_in_minority = is_in_minority.unwrap_or(attachment.is_in_minority);
        let is_same_session = attachment.cursor.is_some_and(|cursor| cursor.session_id == reply.cursor.session_id);
        if !(is_same_session && attachment.is_connected) {
            self.connection_count += 1;
            attachment.connection_id = ConnectionId(self.connection_count);
        }
        let connection_id = attachment.connection_id;
        let Attachment { is_continuous: was_continuous, mut sync_request, mut held_changes, .. } =
            if is_same_session { std::mem::take(attachment) } else { Attachment::default() };
        held_changes.extend(reply.changes.into_iter().filter_map(|(change, is_watched)| is_watched.then_some(change)));
        if !was_continuous && held_changes.len() > MAX_HELD_CHANGES {
            (sync_request, held_changes) = (None, Vec::new());
        }
        let is_complete = reply.unsynced_shards.is_empty() && poll.sequence > self.outdated_poll_sequence;
        if is_complete && sync_request.is_none() {
            self.sync_request_count += 1;
            sync_request = Some(self.sync_request_count);
        }
        if was_continuous {
            self.delivered_sync_request = self.delivered_sync_request.max(reply.cursor.completed_sync_request);
        }
        // These precede the held changes of other sessions, which may build on them.
        let mut changes = if was_continuous { std::mem::take(&mut held_changes) } else { Vec::new() };
        *attachment = Attachment {
            is_claimed: true,
            is_connected: true,
            connection_id,
            is_continuous: was_continuous || (is_complete && poll.watched_trees.is_empty()),
            failure_count: 0,
            last_failure: None,
            cursor: Some(reply.cursor),
            unsynced_shards: reply.unsynced_shards,
            is_in_minority,
            sync_request,
            held_changes,
            watched_trees: poll.watched_trees,
        };
        // A session that was lost a moment ago is still claimed, and may resume. One in a minority completes no sync.
        let has_gap = is_complete && !self.iterate_trusted().any(|(_, other)| other.is_claimed && other.is_continuous);
        let is_covered = |request| has_gap || (was_continuous && request <= reply.cursor.completed_sync_request);
        for other in self.servers.values_mut().filter(|other| other.is_connected) {
            other.is_continuous |= other.sync_request.is_some_and(is_covered);
            if other.is_continuous {
                changes.extend(std::mem::take(&mut other.held_changes));
            }
        }
        if has_gap { Delivery::Gap } else { Delivery::Changes(changes) }
    }

    pub fn record_new_tree(&mut self) {
        self.outdated_poll_sequence = self.poll_sequence;
        self.servers.values_mut().for_each(|attachment| attachment.sync_request = None);
    }

    /// Records that a stream of `tree` begins now. The sessions that have not confirmed it may miss its first changes.
    pub fn demote_sessions_without(&mut self, tree: Option<DirectoryId>) {
        for attachment in self.servers.values_mut().filter(|attachment| !attachment.has_tree(tree)) {
            (attachment.is_continuous, attachment.sync_request) = (false, None);
        }
    }
}
