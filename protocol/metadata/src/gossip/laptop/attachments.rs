//! The state of a laptop's sessions, and the rules that choose its servers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::backoff::Backoff;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{BootId, DirectoryId, PeerId, ShardId};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Scope;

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

/// What one session delivers of one scope.
#[derive(Default)]
struct ScopeFeed {
    /// Whether no change is missing between what the watchers have received and what this session delivers.
    is_continuous: bool,
    /// The one of [`Poll::sync_requests`] that was drawn when this session had all trees, and the scope synced.
    sync_request: Option<u64>,
    /// The watched changes that it has delivered without being continuous.
    held_changes: Vec<Change>,
}

/// A laptop's side of its session with one server.
#[derive(Default)]
struct Attachment {
    /// Whether a task polls the server.
    is_claimed: bool,
    /// Whether the last poll succeeded.
    is_connected: bool,
    connection_id: ConnectionId,
    failure_count: u32,
    /// The time of the last failed poll, and the server's boot ID then.
    last_failure: Option<(MonotonicTime, Option<BootId>)>,
    cursor: Option<SessionCursor>,
    unsynced_shards: Vec<ShardId>,
    has_synced_hash_shards: bool,
    /// The scopes whose new records the server may miss, because it sees too few servers as live.
    isolated_scopes: BTreeSet<Scope>,
    feeds: BTreeMap<Scope, ScopeFeed>,
    watched_trees: BTreeSet<DirectoryId>,
}

impl Attachment {
    fn has_synced_shard(&self, shard: ShardId) -> bool {
        self.cursor.is_some_and(|cursor| usize::from(shard.0) < cursor.shard_count)
            && !self.unsynced_shards.contains(&shard)
    }

    fn has_synced_scope(&self, scope: Scope) -> bool {
        match scope {
            Scope::HashShards => self.has_synced_hash_shards,
            Scope::Home(shard) => self.has_synced_shard(shard),
        }
    }

    /// Returns whether the server has every record of `scope` so far, and goes on receiving them.
    fn is_synced(&self, scope: Scope) -> bool {
        self.is_connected && self.has_synced_scope(scope) && !self.isolated_scopes.contains(&scope)
    }

    fn is_continuous(&self, scope: Scope) -> bool {
        self.feeds.get(&scope).is_some_and(|feed| feed.is_continuous)
    }

    fn has_tree(&self, tree: Option<DirectoryId>) -> bool {
        tree.is_none_or(|tree| self.watched_trees.contains(&tree))
    }
}

/// What a poll's reply means for the watchers.
#[derive(Default)]
pub(super) struct Delivery {
    pub changes: Vec<Change>,
    /// The scopes in which they may have missed a change.
    pub gaps: Vec<Scope>,
}

#[derive(Default)]
pub(super) struct Attachments {
    servers: BTreeMap<PeerId, Attachment>,
    poll_sequence: u64,
    /// The last poll that was built before the newest tree was added.
    outdated_poll_sequence: u64,
    sync_request_count: u64,
    /// The last one of [`Poll::sync_requests`] that was drawn to flush each scope, until a continuous session has put its
    /// changes into the feed.
    flush_requests: BTreeMap<Scope, u64>,
    /// The highest one for each scope whose changes are in the feed.
    pub delivered_sync_requests: BTreeMap<Scope, u64>,
    /// The server that was last the first to push a head.
    pub fastest_server: Option<PeerId>,
    /// Since when no connected server has had the hash shards synced.
    unsynced_since: Option<MonotonicTime>,
    connection_count: u64,
}

impl Attachments {
    fn iterate_connected(&self) -> impl Iterator<Item = &Attachment> {
        self.servers.values().filter(|attachment| attachment.is_connected)
    }

    /// Iterates over the servers, without those that are isolated from `scope` while another one is synced.
    fn iterate_trusted(&self, scope: Scope) -> impl Iterator<Item = (&PeerId, &Attachment)> {
        let has_alternative = self.has_synced_server(scope, None);
        let is_trusted =
            move |attachment: &Attachment| !(has_alternative && attachment.isolated_scopes.contains(&scope));
        self.servers.iter().filter(move |(_, attachment)| is_trusted(attachment))
    }

    /// Returns the servers to ask about `scope`, each with its session. Right after the start, those are the untried ones.
    pub fn list_sessions(&self, scope: Scope) -> Vec<(PeerId, Option<SessionId>)> {
        let is_starting =
            self.connection_count == 0 && self.servers.values().all(|attachment| attachment.failure_count == 0);
        let usable = self.iterate_trusted(scope).filter(|(_, attachment)| attachment.is_connected || is_starting);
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
    pub fn iterate_synced_servers(
        &self,
        roster: &Roster,
        shard: ShardId,
    ) -> impl Iterator<Item = (PeerId, ConnectionId)> {
        let is_synced = move |attachment: &Attachment| attachment.is_connected && attachment.has_synced_shard(shard);
        let servers = self.iterate_trusted(roster.get_shard_scope(shard));
        servers.filter(move |(_, attachment)| is_synced(attachment)).map(|(&server, it)| (server, it.connection_id))
    }

    /// Returns, for each connected server, whether it has synced `scope` for this laptop.
    pub fn iterate_sync_states(&self, scope: Scope) -> impl Iterator<Item = bool> {
        self.iterate_connected().map(move |attachment| attachment.has_synced_scope(scope))
    }

    /// Returns the fewest of `shards` that one connected server has not synced for this laptop.
    pub fn select_unsynced(&self, shards: &[ShardId]) -> Option<Vec<ShardId>> {
        let select_shards = |attachment: &Attachment| {
            Vec::from_iter(shards.iter().copied().filter(|&shard| !attachment.has_synced_shard(shard)))
        };
        self.iterate_connected().map(select_shards).min_by_key(Vec::len)
    }

    /// Returns whether a connected server other than `excluded` has synced `scope`, and is not isolated from it.
    pub fn has_synced_server(&self, scope: Scope, excluded: Option<PeerId>) -> bool {
        let mut others = self.servers.iter().filter(|(server, _)| Some(**server) != excluded);
        others.any(|(_, attachment)| attachment.is_synced(scope))
    }

    /// Returns whether this laptop has been without a server that has synced the hash shards for too long.
    pub fn is_sync_overdue(&mut self, now: MonotonicTime) -> bool {
        let has_server = self.has_synced_server(Scope::HashShards, None);
        self.unsynced_since = self.unsynced_since.or(Some(now)).filter(|_| !has_server);
        self.unsynced_since.is_some_and(|since| now >= since + SYNC_WAIT_TIMEOUT)
    }

    /// Returns whether a session delivers every change of `scope` in `tree`.
    pub fn is_watching(&self, scope: Scope, tree: Option<DirectoryId>) -> bool {
        self.iterate_connected().any(|attachment| attachment.is_continuous(scope) && attachment.has_tree(tree))
    }

    /// Returns the number of pairs of a session and a scope in which no change is missing.
    pub fn count_continuous_feeds(&self) -> usize {
        self.servers.values().flat_map(|it| it.feeds.values()).filter(|feed| feed.is_continuous).count()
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
        attachment.is_claimed = false;
        attachment.feeds.values_mut().for_each(|feed| (feed.sync_request, feed.held_changes) = (None, Vec::new()));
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

    pub fn generate_flush_request(&mut self, scope: Scope) -> u64 {
        self.sync_request_count += 1;
        self.flush_requests.insert(scope, self.sync_request_count);
        self.sync_request_count
    }

    pub fn build_poll(&mut self, server: PeerId, boot_id: BootId, watched_trees: BTreeSet<DirectoryId>) -> Poll {
        self.poll_sequence += 1;
        let attachment = self.servers.entry(server).or_default();
        let may_hold = attachment.is_connected && attachment.watched_trees.is_superset(&watched_trees);
        attachment.watched_trees.retain(|tree| watched_trees.contains(tree));
        let (attachment, mut sync_requests) = (&self.servers[&server], self.flush_requests.clone());
        let feeds = self.iterate_connected().flat_map(|other| &other.feeds);
        for (&scope, feed) in feeds.filter(|(_, feed)| !feed.is_continuous) {
            sync_requests.extend(feed.sync_request.max(sync_requests.get(&scope).copied()).map(|it| (scope, it)));
        }
        sync_requests.retain(|&scope, _| attachment.is_continuous(scope));
        let is_delivering = |it: &Attachment| it.is_connected && it.feeds.values().any(|feed| feed.is_continuous);
        let primary_server = self
            .fastest_server
            .filter(|fastest| *fastest != server && self.servers.get(fastest).is_some_and(is_delivering));
        let (sequence, cursor) = (self.poll_sequence, attachment.cursor);
        Poll { boot_id, sequence, cursor, watched_trees, may_hold, sync_requests, primary_server, usage_cursor: None }
    }

    /// Records a reply whose heads are stored, and returns what the watchers get.
    ///
    /// `isolated_scopes` is `None` if the reply has no new view of the live servers.
    pub fn record_reply(
        &mut self,
        roster: &Roster,
        server: PeerId,
        (poll, reply): (Poll, PollReply),
        isolated_scopes: Option<BTreeSet<Scope>>,
    ) -> Delivery {
        let attachment = self.servers.entry(server).or_default();
        let is_same_session = attachment.cursor.is_some_and(|cursor| cursor.session_id == reply.cursor.session_id);
        if !(is_same_session && attachment.is_connected) {
            self.connection_count += 1;
            attachment.connection_id = ConnectionId(self.connection_count);
        }
        let Attachment { connection_id, mut feeds, isolated_scopes: known_scopes, .. } = std::mem::take(attachment);
        feeds.retain(|_, _| is_same_session);
        for (change, _) in reply.changes.into_iter().filter(|(_, is_watched)| *is_watched) {
            feeds.entry(roster.get_log_scope(change.head.log)).or_default().held_changes.push(change);
        }
        let is_home = |shard: &ShardId| usize::from(shard.0) >= roster.count_hash_shards();
        *attachment = Attachment {
            is_claimed: true,
            is_connected: true,
            connection_id,
            failure_count: 0,
            last_failure: None,
            cursor: Some(reply.cursor),
            has_synced_hash_shards: reply.unsynced_shards.iter().all(is_home),
            unsynced_shards: reply.unsynced_shards,
            isolated_scopes: isolated_scopes.unwrap_or(known_scopes),
            feeds,
            watched_trees: poll.watched_trees,
        };
        let (has_all_trees, mut delivery) = (poll.sequence > self.outdated_poll_sequence, Delivery::default());
        for scope in roster.iterate_scopes() {
            let completed_request = reply.completed_sync_requests.get(&scope).copied().unwrap_or(0);
            match self.advance_feeds(server, scope, has_all_trees, completed_request) {
                Some(changes) => delivery.changes.extend(changes),
                None => delivery.gaps.push(scope),
            }
        }
        delivery
    }

    /// Returns the changes of `scope` that the watchers get after a reply of `server`, or `None` if they may miss one.
    ///
    /// A new session lacks the versions that its server had before, and the other servers may not have those yet. So it
    /// is continuous only once a continuous one has delivered a quorum sync that began after the new one did.
    fn advance_feeds(
        &mut self,
        server: PeerId,
        scope: Scope,
        has_all_trees: bool,
        completed_request: u64,
    ) -> Option<Vec<Change>> {
        let attachment = self.servers.entry(server).or_default();
        let is_complete = has_all_trees && attachment.has_synced_scope(scope);
        let feed = attachment.feeds.entry(scope).or_default();
        let was_continuous = feed.is_continuous;
        if !was_continuous && feed.held_changes.len() > MAX_HELD_CHANGES {
            *feed = ScopeFeed::default();
        }
        if is_complete && feed.sync_request.is_none() {
            self.sync_request_count += 1;
            feed.sync_request = Some(self.sync_request_count);
        }
        if was_continuous && completed_request > 0 {
            let delivered_request = self.delivered_sync_requests.entry(scope).or_default();
            *delivered_request = completed_request.max(*delivered_request);
            self.flush_requests.retain(|&other, &mut request| other != scope || request > completed_request);
        }
        // These precede the held changes of other sessions, which may build on them.
        let mut changes = if was_continuous { std::mem::take(&mut feed.held_changes) } else { Vec::new() };
        feed.is_continuous |= is_complete && attachment.watched_trees.is_empty();
        // A session that was lost a moment ago is still claimed, and may resume. An isolated one completes no sync.
        let has_gap = is_complete
            && !self.iterate_trusted(scope).any(|(_, other)| other.is_claimed && other.is_continuous(scope));
        let is_covered = |request| has_gap || (was_continuous && request <= completed_request);
        let connected = self.servers.values_mut().filter(|other| other.is_connected);
        for feed in connected.filter_map(|other| other.feeds.get_mut(&scope)) {
            feed.is_continuous |= feed.sync_request.is_some_and(is_covered);
            if feed.is_continuous {
                changes.append(&mut feed.held_changes);
            }
        }
        (!has_gap).then_some(changes)
    }

    pub fn record_new_tree(&mut self) {
        self.outdated_poll_sequence = self.poll_sequence;
        let feeds = self.servers.values_mut().flat_map(|attachment| attachment.feeds.values_mut());
        feeds.for_each(|feed| feed.sync_request = None);
    }

    /// Records that a stream of `tree` begins now. The sessions that have not confirmed it may miss its first changes.
    pub fn demote_sessions_without(&mut self, tree: Option<DirectoryId>) {
        for attachment in self.servers.values_mut().filter(|attachment| !attachment.has_tree(tree)) {
            attachment.feeds.values_mut().for_each(|feed| (feed.is_continuous, feed.sync_request) = (false, None));
        }
    }
}
