//! The tasks that keep a long poll open at each of a laptop's servers.
//!
//! A reply is the push, and the next poll acknowledges it. So a lost push is sent again, and a sleeping laptop gets
//! none.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use futures::future::{Either, select};
use meshdrive_consensus::heads::HeadError;
use meshdrive_core::ids::PeerId;
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Scope;
use parking_lot::Mutex;

use super::attachments::{ATTACHMENT_COUNT, Attachments, Delivery};
use super::coverage::CoverageMarks;
use crate::gossip::change_feed::ChangeFeed;
use crate::gossip::context::Context;
use crate::gossip::messages::{Coverage, LiveServers, POLL_HOLD_TIME, Poll, PollReply, SessionCursor};
use crate::gossip::scopes::has_quorum;

/// How late a reply may be, besides the round trips.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Mean time between a task's attempts while it has no server.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the scopes whose new records a server with `view` may miss. It needs a quorum of each shard, or for the hash
/// shards more than half of all servers.
fn list_isolated_scopes(roster: &Roster, view: &LiveServers) -> BTreeSet<Scope> {
    let has_majority = view.len() * 2 > roster.iterate_servers().count();
    let is_reached = |&scope: &Scope| {
        has_majority && scope == Scope::HashShards
            || roster.iterate_scope_shards(scope).all(|shard| has_quorum(roster, shard, |it| view.contains_key(&it)))
    };
    roster.iterate_scopes().filter(|scope| !is_reached(scope)).collect()
}

pub(super) struct Poller {
    context: Arc<Context>,
    feed: Arc<ChangeFeed>,
    marks: Arc<CoverageMarks>,
    pub attachments: Mutex<Attachments>,
    /// Notified when a session begins, ends or has more shards synced.
    pub session_changes: Event,
    tree_additions: Event,
}

impl Poller {
    pub fn start(context: Arc<Context>, feed: Arc<ChangeFeed>, marks: Arc<CoverageMarks>) -> Arc<Self> {
        let (session_changes, tree_additions) = (Event::new(), Event::new());
        let poller =
            Arc::new(Self { context, feed, marks, attachments: Mutex::default(), session_changes, tree_additions });
        for task_index in 0..ATTACHMENT_COUNT {
            let first_server = poller.claim_server(task_index, None);
            poller.context.environment.spawn(poller.clone().poll_servers(task_index, first_server));
        }
        poller
    }

    /// Makes every task poll again with the current trees.
    pub fn announce_trees(&self) {
        self.attachments.lock().record_new_tree();
        self.tree_additions.notify(usize::MAX);
    }

    /// Makes every task poll again with a new request for a sync of `scope`, which it returns.
    pub fn request_flush(&self, scope: Scope) -> u64 {
        let request = self.attachments.lock().generate_flush_request(scope);
        self.tree_additions.notify(usize::MAX);
        request
    }

    /// On a slow link, a session with another site costs too much to be a mere standby.
    fn is_task_needed(&self, task_index: usize, current: Option<PeerId>) -> bool {
        let topology = self.context.liveness.get_topology();
        let mut attachments = self.attachments.lock();
        let is_useful = match current {
            Some(server) => {
                topology.home_servers.contains(&server) || !attachments.has_synced_server(Scope::HashShards, current)
            }
            None => attachments.is_sync_overdue(self.context.environment.get_time()),
        };
        topology.is_home_well_connected || task_index < topology.home_servers.len().max(1) || is_useful
    }

    fn claim_server(&self, task_index: usize, current: Option<PeerId>) -> Option<PeerId> {
        let Context { environment, liveness, .. } = &*self.context;
        let topology = liveness.get_topology();
        if !self.is_task_needed(task_index, current)
            || current.is_some_and(|server| topology.home_servers.contains(&server))
        {
            return None;
        }
        self.attachments.lock().claim_server(&topology, &**liveness, environment.get_time(), current)
    }

    async fn poll_servers(self: Arc<Self>, task_index: usize, mut next_server: Option<PeerId>) {
        let environment = &self.context.environment;
        loop {
            let pause = environment.sleep(environment.generate_jitter(RECONNECT_INTERVAL));
            while let Some(server) = next_server {
                next_server = self.poll_until_replaced(task_index, server).await;
                self.context.liveness.remove_contact(server);
                self.attachments.lock().release_server(server);
            }
            pause.await;
            next_server = self.claim_server(task_index, None);
        }
    }

    /// Polls `server` until it is unreachable, removed or not needed, or until a nearer server has answered, which it returns.
    async fn poll_until_replaced(&self, task_index: usize, server: PeerId) -> Option<PeerId> {
        loop {
            if let Err(error) = self.poll_once(server).await {
                // A connected server gets a second attempt: the fault may have been a pause of this laptop.
                if !self.record_failure(server, &error) {
                    return None;
                }
            } else if !self.is_task_needed(task_index, Some(server))
                || !self.context.liveness.get_topology().is_server(server)
            {
                return None;
            } else if let Some(nearer_server) = self.claim_server(task_index, Some(server)) {
                let Err(error) = self.poll_once(nearer_server).await else { return Some(nearer_server) };
                self.record_failure(nearer_server, &error);
                self.attachments.lock().release_server(nearer_server);
            }
        }
    }

    /// Returns whether `server` was connected until now.
    fn record_failure(&self, server: PeerId, error: &HeadError) -> bool {
        let Context { environment, liveness, .. } = &*self.context;
        tracing::debug!(%server, %error, "poll failed");
        liveness.remove_contact(server);
        let was_connected =
            self.attachments.lock().record_failure(server, environment.get_time(), liveness.get_boot_id(server));
        self.session_changes.notify(usize::MAX);
        was_connected
    }

    async fn poll_once(&self, server: PeerId) -> Result<(), HeadError> {
        let Context { environment, liveness, consensus, reported_usage, .. } = &*self.context;
        let (poll, start, mut reply) = loop {
            let (tree_addition, start) = (self.tree_additions.listen(), consensus.roster_lease.read_clocks());
            let poll = self.attachments.lock().build_poll(server, environment.boot_id, self.feed.list_watched_trees());
            let poll = Poll { usage_cursor: reported_usage.get_cursor(server), ..poll };
            let hold_time = if poll.may_hold { POLL_HOLD_TIME } else { Duration::ZERO };
            let timeout = hold_time + REPLY_TIMEOUT + liveness.estimate_round_trip(server) * 4;
            if let Either::Left((reply, _)) =
                select(environment.call(server, &poll, timeout), pin!(tree_addition)).await
            {
                break (poll, start, reply?);
            }
        };
        if let Some(offer) = reply.lease_offer {
            consensus.roster_lease.add_offer(server, offer, start);
        }
        if let Some(report) = reply.usage.take() {
            reported_usage.add_report(server, report);
        }
        for &(suspect, remaining_time) in &reply.suspects {
            liveness.suspicions.add_suspect(suspect, remaining_time, environment.get_time());
        }
        self.store_changes(server, &reply).await?;
        let roster = self.context.roster.get_roster();
        let isolated_scopes = reply.live_servers.as_ref().map(|view| list_isolated_scopes(&roster, view));
        if let Some(view) = reply.live_servers.take()
            && let Some(&boot_id) = view.get(&server)
        {
            liveness.record_contact(server, boot_id, Some(view));
        }
        let get_state =
            |it: SessionCursor| (it.session_id, it.shard_count, it.unsynced_shard_count, it.completed_request_sum);
        let is_session_unchanged = poll.may_hold && poll.cursor.map(get_state) == Some(get_state(reply.cursor));
        let mut attachments = self.attachments.lock();
        let feed_count = attachments.count_continuous_feeds();
        let Delivery { changes, gaps } = attachments.record_reply(&roster, server, (poll, reply), isolated_scopes);
        gaps.iter().for_each(|&scope| self.feed.end_scope_streams(&roster, scope));
        changes.iter().for_each(|change| self.feed.push_change(change));
        // A home's feed can begin in an unchanged session, if this laptop's roster has only just named that home.
        if !gaps.is_empty() || !is_session_unchanged || attachments.count_continuous_feeds() > feed_count {
            self.session_changes.notify(usize::MAX);
        }
        Ok(())
    }

    async fn store_changes(&self, server: PeerId, reply: &PollReply) -> Result<(), HeadError> {
        let heads: Vec<_> = reply.changes.iter().map(|(change, _)| change.head.clone()).collect();
        if heads.iter().any(|head| head.slot > self.context.heads.get_slot(head.log)) {
            self.attachments.lock().fastest_server = Some(server);
        }
        self.context.add_records(&heads, server).await?;
        for (change, _) in reply.changes.iter().filter(|(_, is_watched)| *is_watched) {
            // The head store skips a record at a known slot, but an event would show it.
            if self.context.heads.get_head(change.head.log).is_none_or(|head| head.signed != change.head.signed) {
                change.head.verify(&self.context.roster.get_roster(), &*self.context.environment.signer)?;
            }
            if let Some(file_key) = change.head.get_file_key() {
                self.marks.record_file(file_key, Coverage::Current);
            }
            if self.feed.widen_watchers(change) {
                self.announce_trees();
            }
        }
        Ok(())
    }
}
