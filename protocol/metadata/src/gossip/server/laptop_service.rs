//! Answers laptops' lookups, queries and polls.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use meshdrive_consensus::heads::Voucher;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{BootId, DirectoryId, FileKey, NameHash, PeerId, RosterVersion, Slot};
use meshdrive_core::record::LogId;
use meshdrive_core::volumes::Scope;

use super::primary_monitor::PrimaryMonitor;
use super::quorum_sync::{QuorumSync, Round, SYNC_TIMEOUT};
use super::session::{SESSION_TIMEOUT, Session};
use crate::gossip::context::Context;
use crate::gossip::head_hints::HeadHints;
use crate::gossip::messages::{
    ByteBudget, Change, Coverage, FilesReply, HeadQuery, LookUpFiles, MAX_LOOKUP_LENGTH, MAX_PAGE_LENGTH,
    POLL_HOLD_TIME, Poll, PollReply, QueryHeads, QueryReply, RequestLeaseOffer, SessionCursor, SessionId,
};
use crate::gossip::view::get_highest_version;

/// A standby poll gets the changes that the laptop's primary server has too only after this time. It is the most that a
/// failure of the link between those two adds to an event.
const STANDBY_BATCH_INTERVAL: Duration = Duration::from_secs(2);
/// The heads that a page reads from the disk at once. A page usually ends at its size in bytes.
const PAGE_SCAN_LENGTH: usize = 64;

#[derive(Default)]
struct State {
    /// Each laptop's boot ID, with the first round that began after that start. It outlives the session, so a laptop
    /// that wakes at a partitioned site can still read.
    required_rounds: BTreeMap<PeerId, (BootId, Round)>,
    sessions: BTreeMap<PeerId, Session>,
}

pub(crate) struct LaptopService {
    context: Arc<Context>,
    sync: Arc<QuorumSync>,
    hints: Arc<HeadHints>,
    primaries: PrimaryMonitor,
    state: DiskMutex<State>,
}

impl LaptopService {
    pub fn start(context: Arc<Context>, sync: Arc<QuorumSync>, hints: Arc<HeadHints>) -> Arc<Self> {
        let primaries = PrimaryMonitor::start(context.clone());
        let service = Arc::new(Self { context, sync, hints, primaries, state: DiskMutex::default() });
        let environment = &service.context.environment;
        environment.serve(&service, Self::look_up_files);
        environment.serve(&service, Self::query_heads);
        environment.serve(&service, Self::hold_poll);
        environment.serve(&service, |service, _, RequestLeaseOffer| async move {
            service.context.consensus.roster_lease.create_offer(service.context.environment.get_time())
        });
        environment.spawn(service.clone().expire_sessions());
        service
    }

    /// Calls `access` with the session of `laptop`, which it creates if needed, and the round that the laptop needs.
    fn access_session<T>(&self, laptop: PeerId, boot_id: BootId, access: impl FnOnce(&mut Session, Round) -> T) -> T {
        let environment = &self.context.environment;
        let mut state = self.state.lock();
        let required_round = match state.required_rounds.get(&laptop) {
            Some(&(known_boot_id, round)) if known_boot_id == boot_id => round,
            _ => {
                let round = self.sync.request_round(None);
                state.required_rounds.insert(laptop, (boot_id, round));
                state.sessions.remove(&laptop);
                round
            }
        };
        let session =
            state.sessions.entry(laptop).or_insert_with(|| Session::new(SessionId(environment.generate_u64())));
        session.last_request_time = environment.get_time();
        access(session, required_round)
    }

    async fn expire_sessions(self: Arc<Self>) {
        loop {
            self.context.environment.sleep(SESSION_TIMEOUT / 2).await;
            let now = self.context.environment.get_time();
            self.state.lock().sessions.retain(|_, session| {
                session.expire_subscriptions(now);
                session.last_request_time + SESSION_TIMEOUT > now
            });
        }
    }

    /// Returns the trees that any laptop watches.
    pub fn list_watched_trees(&self) -> BTreeSet<DirectoryId> {
        self.state.lock().sessions.values().flat_map(|session| &session.watched_trees).copied().collect()
    }

    /// Queues `change` for each laptop that subscribes to the file or watches a tree that holds it.
    pub fn push_change(self: &Arc<Self>, file_key: FileKey, change: &Change) {
        let ancestors = LazyCell::new(|| self.collect_ancestors(file_key, change));
        let has_other_path = LazyCell::new(|| self.may_have_other_path(file_key, change));
        let shard = self.context.get_shard(file_key.directory);
        let State { required_rounds, sessions } = &mut *self.state.lock();
        let mut primaries = BTreeSet::new();
        sessions.retain(|laptop, session| {
            let is_outside = |ancestors: &BTreeSet<_>| ancestors.is_disjoint(&session.watched_trees);
            // Before the sync, a change may be old news: this server's disk may have been empty.
            let is_watched = !session.watched_trees.is_empty()
                && self.sync.get_coverage(shard, required_rounds[laptop].1) == Coverage::Current
                && (session.is_watching_all()
                    || change.displaces_directory
                    || !ancestors.as_ref().is_some_and(is_outside)
                    || *has_other_path);
            primaries.extend(session.primary_server.filter(|_| is_watched));
            session.push_change(file_key, change, is_watched)
        });
        primaries.into_iter().for_each(|primary| self.monitor_primary(primary, [(file_key, change.head.slot)]));
    }

    /// Sends the delayed changes to the laptops of `primary`, unless that soon confirms the heads at `slots`.
    fn monitor_primary(self: &Arc<Self>, primary: PeerId, slots: impl IntoIterator<Item = (FileKey, Slot)>) {
        if self.primaries.add_heads(primary, slots) {
            let service = self.clone();
            self.context.environment.spawn(async move {
                let expedite_changes = || {
                    let sessions = &mut service.state.lock().sessions;
                    let standbys = sessions.values_mut().filter(|session| session.primary_server == Some(primary));
                    standbys.for_each(Session::expedite_changes);
                };
                service.primaries.confirm_heads(primary, expedite_changes).await;
            });
        }
    }

    /// Returns the directories above the files of `change`, or `None` if some are unknown.
    ///
    /// The record of a new directory often arrives after that of its first file. The result then also has the directories
    /// that the file's version names.
    fn collect_ancestors(&self, file_key: FileKey, change: &Change) -> Option<BTreeSet<DirectoryId>> {
        let entries = change.head.list_new_entries().into_iter().chain(&change.head.entry);
        let (mut saved_ancestors, mut new_logs) = (BTreeSet::new(), BTreeMap::new());
        for logs in entries.filter_map(|entry| entry.ancestry.list_logs(file_key.directory)) {
            let directories = logs.iter().skip(1).map(|(log, _)| log.directory).chain([file_key.directory]);
            for (&(log, version), directory) in logs.iter().zip(directories) {
                saved_ancestors.insert(directory);
                new_logs.extend((version <= 1).then_some((directory, log)));
            }
        }
        let part_keys = change.committed_intents.iter().map(|&(part_key, _)| part_key);
        let mut ancestors = self.context.collect_ancestors(part_keys.chain([file_key]).collect(), &new_logs)?;
        if new_logs.values().any(|&log| self.context.heads.get_slot(LogId::File(log)) == 0) {
            ancestors.append(&mut saved_ancestors);
        }
        Some(ancestors)
    }

    /// Returns whether a version that `change` adds may have been saved at another path than this server's heads show.
    fn may_have_other_path(&self, file_key: FileKey, change: &Change) -> bool {
        let entries = change.head.list_new_entries().into_iter().chain(&change.head.entry);
        let entries = Vec::from_iter(entries.filter(|entry| entry.version > change.previous_version));
        let skips_versions = entries.iter().all(|entry| entry.version > change.previous_version + 1);
        let logs = entries.iter().flat_map(|entry| entry.ancestry.list_logs(file_key.directory)).flatten();
        BTreeSet::from_iter(logs).into_iter().any(|(log, version)| {
            let head = self.context.heads.get_head(LogId::File(log));
            // No other directory has had that name, and `collect_ancestors` has the named one.
            if head.is_none() && version <= 1 && !skips_versions {
                return false;
            }
            head.filter(|head| get_highest_version(head) >= version).is_none_or(|head| {
                let newest = head.get_intent().map(|intent| &intent.entry).or(head.entry.as_ref());
                newest.map_or(0, Entry::get_last_part_version) > if skips_versions { 0 } else { version }
            })
        })
    }

    async fn look_up_files(
        self: Arc<Self>,
        laptop: PeerId,
        request: LookUpFiles,
    ) -> (FilesReply, Voucher, RosterVersion) {
        let file_keys =
            Vec::from_iter(request.known_slots.iter().take(MAX_LOOKUP_LENGTH).map(|&(file_key, _)| file_key));
        // A laptop asks for files of one scope.
        let scope = file_keys.first().map_or(Scope::HashShards, |file_key| self.context.get_scope(file_key.directory));
        self.hints.refresh_files(file_keys.into_iter()).await;
        let checkpoint = self.context.horizon.get_synced_checkpoint(scope);
        let (reply, voucher) = self.context.heads.vouch_for(|| self.read_files(laptop, request));
        (reply, voucher, checkpoint)
    }

    fn read_files(&self, laptop: PeerId, request: LookUpFiles) -> FilesReply {
        let Context { environment, heads, .. } = &*self.context;
        let LookUpFiles { boot_id, known_slots: mut slots } = request;
        slots.truncate(MAX_LOOKUP_LENGTH);
        // A change waits for the session's lock, so it is either in the reply or pushed.
        self.access_session(laptop, boot_id, |session, required_round| {
            let (mut coverages, mut newer_heads) = (Vec::new(), Vec::new());
            let (file_count, mut budget) = (slots.len(), ByteBudget::new());
            for (file_key, slot) in &mut slots {
                let is_known = self.context.knows_volume(file_key.directory);
                let shard = self.context.get_shard(file_key.directory);
                if !is_known || !heads.is_current(shard) {
                    coverages.push(Coverage::Unknown);
                    continue;
                }
                let coverage = self.sync.get_coverage(shard, required_round);
                if let Some(head) = heads.get_head(LogId::File(*file_key)).filter(|head| head.slot > *slot) {
                    if !budget.admit_record(&head) {
                        coverages.resize(file_count, Coverage::Unknown);
                        return FilesReply { coverages, newer_heads, subscribed_in: None };
                    }
                    *slot = head.slot;
                    newer_heads.push(head);
                }
                coverages.push(coverage);
            }
            let subscribed_in = session.add_subscriptions(&slots, environment.get_time()).then_some(session.id);
            FilesReply { coverages, newer_heads, subscribed_in }
        })
    }

    async fn query_heads(self: Arc<Self>, laptop: PeerId, request: QueryHeads) -> (QueryReply, Voucher, RosterVersion) {
        let Context { heads, consensus, .. } = &*self.context;
        let required_round = self.access_session(laptop, request.boot_id, |_, round| round);
        let is_known = self.context.knows_volume(request.query.get_directory());
        let shards = match request.query {
            HeadQuery::DirectoryLogs(directory) => self.context.list_scope_shards(self.context.get_scope(directory)),
            HeadQuery::Page { directory, .. } => {
                self.hints.refresh_directory(directory).await;
                vec![self.context.get_shard(directory)]
            }
        };
        let coverage = if !is_known {
            Coverage::Unknown
        } else if !request.is_latest {
            self.sync.get_joint_coverage(&shards, required_round)
        } else if !shards.iter().any(|&shard| self.context.is_cut_off(shard))
            && consensus.recovery.sync_shards(&shards, SYNC_TIMEOUT).await.len() == shards.len()
        {
            Coverage::Current
        } else {
            Coverage::Unknown
        };
        let checkpoint =
            self.context.horizon.get_synced_checkpoint(self.context.get_scope(request.query.get_directory()));
        let (reply, voucher) = heads.vouch_for(|| match request.query {
            HeadQuery::Page { .. } if !heads.is_current(shards[0]) => {
                QueryReply { coverage: Coverage::Unknown, heads: Vec::new(), end: None }
            }
            HeadQuery::Page { directory, after, limit, known_slots } => {
                let (heads, end) = self.read_page(directory, after, limit.clamp(1, MAX_PAGE_LENGTH), &known_slots);
                QueryReply { coverage, heads, end }
            }
            HeadQuery::DirectoryLogs(directory) => {
                let is_current = |file_key: &FileKey| heads.is_current(self.context.get_shard(file_key.directory));
                let logs = heads.find_directory_logs(directory).into_iter().filter(is_current).map(LogId::File);
                QueryReply { coverage, heads: logs.filter_map(|log| heads.get_head(log)).collect(), end: None }
            }
        });
        (reply, voucher, checkpoint)
    }

    /// Returns the heads of one page that are newer than `known_slots`, and the end of the page.
    fn read_page(
        &self,
        directory: DirectoryId,
        after: Option<NameHash>,
        limit: usize,
        known_slots: &BTreeMap<NameHash, Slot>,
    ) -> (Vec<Arc<CertifiedRecord>>, Option<NameHash>) {
        let (mut heads, mut budget, mut end, mut remaining_count) = (Vec::new(), ByteBudget::new(), after, limit);
        while remaining_count > 0 {
            let scan_length = remaining_count.min(PAGE_SCAN_LENGTH);
            let scanned = self.context.heads.list_directory(directory, end, scan_length);
            let is_last_scan = scanned.len() < scan_length;
            for head in scanned {
                let name_hash = head.get_file_key().map(|file_key| file_key.name_hash);
                if name_hash.and_then(|name_hash| known_slots.get(&name_hash)) < Some(&head.slot) {
                    if !budget.admit_record(&head) {
                        return (heads, end);
                    }
                    heads.push(head);
                }
                end = name_hash;
            }
            if is_last_scan {
                return (heads, None);
            }
            remaining_count -= scan_length;
        }
        (heads, end)
    }

    /// A change from before its shard's newest epoch may be undone. The laptop takes it only from a lookup.
    fn drop_outdated_session(&self, laptop: PeerId) {
        let sessions = &mut self.state.lock().sessions;
        if sessions.get(&laptop).is_some_and(|session| session.has_head(|head| self.context.heads.predates_epoch(head)))
        {
            sessions.remove(&laptop);
        }
    }

    async fn hold_poll(self: Arc<Self>, laptop: PeerId, poll: Poll) -> PollReply {
        let Context { environment, liveness, consensus, .. } = &*self.context;
        let start_time = environment.get_time();
        self.drop_outdated_session(laptop);
        let (required_round, mut reply) = self.access_session(laptop, poll.boot_id, |session, round| {
            session.apply_poll(&poll);
            // These changes may have been queued under another primary.
            if let Some(primary) = session.primary_server.filter(|_| session.may_delay_changes()) {
                self.monitor_primary(primary, session.iterate_queued_slots());
            }
            for scope in self.context.roster.get_roster().iterate_scopes() {
                let known_request = session.sync_requests.get(&scope).map_or(0, |&(request, _)| request);
                if let Some(&request) = poll.sync_requests.get(&scope).filter(|&&request| request > known_request) {
                    session.sync_requests.insert(scope, (request, self.sync.request_round(Some(scope))));
                }
            }
            (round, self.build_reply(session, round, &poll))
        });
        let (batch_deadline, hold_deadline) = (start_time + STANDBY_BATCH_INTERVAL, start_time + POLL_HOLD_TIME);
        let is_empty = |reply: &PollReply| Some(reply.cursor) == poll.cursor;
        let has_only_changes = |reply: &PollReply| {
            poll.cursor
                .is_some_and(|cursor| SessionCursor { change_count: cursor.change_count, ..reply.cursor } == cursor)
        };
        while poll.may_hold && has_only_changes(&reply) && (is_empty(&reply) || poll.primary_server.is_some()) {
            let (listeners, deadline) = {
                let (state, now) = (self.state.lock(), environment.get_time());
                let is_polled = |session: &&Session| {
                    session.id == reply.cursor.session_id && session.poll_sequence == poll.sequence
                };
                let Some(session) = state.sessions.get(&laptop).filter(is_polled) else { break };
                let listeners =
                    [&session.updates, &liveness.view_changes, &liveness.suspicions.changes, &self.sync.progress]
                        .map(|event| event.listen());
                let listeners =
                    Vec::from_iter(listeners.into_iter().chain([consensus.roster_lease.watch_key_version()]));
                reply = self.build_reply(session, required_round, &poll);
                if now < batch_deadline && session.may_delay_changes() && has_only_changes(&reply) {
                    (listeners, batch_deadline)
                } else if is_empty(&reply) && now < hold_deadline {
                    (listeners, hold_deadline)
                } else {
                    break;
                }
            };
            let _ = environment.run_with_timeout(environment.get_remaining_time(deadline), select_all(listeners)).await;
        }
        let usage = self.context.build_usage_report(&self.sync, reply.cursor, poll.usage_cursor);
        PollReply { lease_offer: consensus.roster_lease.create_offer(start_time), usage, ..reply }
    }

    fn build_reply(&self, session: &Session, required_round: Round, poll: &Poll) -> PollReply {
        let (changes, change_count) = session.read_changes();
        let roster = self.context.roster.get_roster();
        let unsynced_shards =
            self.sync.select_unsynced(roster.iterate_file_shards().map(|(shard, _)| shard), required_round);
        let liveness_revision = self.context.liveness.get_view_revision();
        let has_view = poll
            .cursor
            .is_some_and(|cursor| (cursor.session_id, cursor.liveness_revision) == (session.id, liveness_revision));
        let unsynced_shard_count = unsynced_shards.len();
        let is_delivered = |&(&scope, &(_, round)): &(&Scope, &(u64, Round))| {
            changes.len() == session.count_queued_changes() && self.sync.list_unsynced_shards(scope, round).is_empty()
        };
        let completed = session.sync_requests.iter().filter(is_delivered);
        let mut completed_sync_requests =
            BTreeMap::from_iter(completed.map(|(&scope, &(request, _))| (scope, request)));
        let completed_request_sum = completed_sync_requests.values().copied().fold(0, u64::wrapping_add);
        completed_sync_requests.retain(|_, _| !poll.sync_requests.is_empty());
        let suspicions = &self.context.liveness.suspicions;
        PollReply {
            cursor: SessionCursor {
                session_id: session.id,
                change_count,
                liveness_revision,
                suspicion_revision: suspicions.get_revision(),
                shard_count: roster.shards.len(),
                unsynced_shard_count,
                completed_request_sum,
                leased_key_version: self.context.consensus.roster_lease.get_key_version(),
            },
            changes,
            live_servers: (!has_view).then(|| self.context.liveness.get_view()),
            suspects: suspicions.list_suspects(self.context.environment.get_time()),
            unsynced_shards,
            completed_sync_requests,
            lease_offer: None,
            usage: None,
        }
    }
}
