//! A writer's side of a hot file.
//!
//! Writers take turns of two round trips at a log, so one file admits about 8 saves a second at 60 ms. A writer whose
//! acceptors report contention forwards its append to one agreed peer instead, which commits many in one exclusive period.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use meshdrive_consensus::paxos::QueueWait;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{FileKey, PeerId, Slot, compute_rendezvous_weight};
use meshdrive_core::interface::{DriveError, DriveResult, VersionInfo, WriteMode};
use meshdrive_core::roster::{LinkClass, Roster};
use meshdrive_metadata::namespace::{PendingWrite, PredictedHead};

use crate::saving::append_batcher::{AppendRefusal, ForwardedAppend, GetAppendProgress, MAX_FORWARDED_BYTES};
use crate::saving::{CONTENTION_PERIOD, FileSaver};

/// A writer that has waited this many round trips for its exclusive period is behind several others.
const MAX_QUEUE_ROUND_TRIPS: u32 = 6;
/// It still waits this many round trips after its last fast proposal, whose votes and classic Accept take 2.
const PROPOSAL_ROUND_TRIPS: u32 = 3;
/// An append of up to this length may be forwarded from any link.
const MAX_SHORT_APPEND_BYTES: usize = 256 << 10;
/// A longer one may be forwarded if the uplink sends it in this time, because it may be sent twice.
const MAX_LONG_APPEND_TIME: Duration = Duration::from_millis(200);
/// Longer than a forwarded append normally takes on fibre.
const SLOW_REPLY_TIME: Duration = Duration::from_millis(600);
/// On a LAN, processing outweighs the round trip.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(20);
/// A file counts as hot for this long after a batch or a wait. Wall clocks affect only the route here, never the result.
const HOT_DURATION: Duration = Duration::from_secs(1);
/// The same after a batch of one append. It covers a chance gap in a busy stream, after which all writers would
/// otherwise queue at the log, and lets a sparse stream return to direct commits.
const SINGLE_APPEND_HOT_DURATION: Duration = Duration::from_millis(400);

/// A batcher that has saved no batch ahead of an append for this long, or a third of an append's timeout if that is more,
/// plus [`MAX_QUEUE_ROUND_TRIPS`], is replaced. It may be paused or cut off from the other servers, although it looks live.
const MIN_BATCHER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long this peer then avoids it.
const BATCHER_AVOIDANCE_PERIOD: Duration = Duration::from_secs(30);

/// What this peer knows about a batcher.
#[derive(Clone, Copy, Default)]
pub(super) struct BatcherHistory {
    last_success_time: MonotonicTime,
    avoidance_end_time: MonotonicTime,
}

enum Forwarding {
    Saved(Box<VersionInfo>),
    /// The batcher leaves this append to its author.
    Declined,
    /// The log has the request ID, but the reply does not prove the result. No batcher can do more.
    Decided,
    Unanswered,
}

/// When a direct commit is given up in favor of the batcher.
#[derive(Clone, Copy, Default)]
struct ExitRule {
    /// The acceptors report that the log is contended.
    on_contention: bool,
    /// It has waited for [`MAX_QUEUE_ROUND_TRIPS`]. With `on_contention`, it also waits for a proposal in flight.
    on_delay: bool,
}

enum DirectCommit {
    Saved(Box<VersionInfo>),
    /// The append has left the log's queue. A fast proposal of it may take a slot up to this one.
    Abandoned(Slot),
}

impl FileSaver {
    /// Returns whether an append of `length` bytes takes [`Self::append_unconditionally`].
    ///
    /// A long one does so only beside other writers, since that route has no admission and one deadline.
    pub(super) async fn is_forwardable(&self, write: &PendingWrite<'_>, length: usize) -> bool {
        if length <= MAX_SHORT_APPEND_BYTES {
            return true;
        }
        let uplink = self.uploader.block_service.get_uplink_state();
        if length > MAX_FORWARDED_BYTES || uplink.is_busy || uplink.compute_transfer_time(length) > MAX_LONG_APPEND_TIME
        {
            return false;
        }
        self.environment.run_with_timeout(SLOW_REPLY_TIME, write.predict_head()).await.is_ok_and(|head| {
            self.is_saved_within(&head, CONTENTION_PERIOD)
                && head.record.is_some_and(|record| record.writer != self.environment.peer_id)
        })
    }

    /// Appends `body`, for which the client has named no base, lease or attributes.
    ///
    /// All routes share one deadline. Only this append's own transfers may last beyond it.
    pub(super) async fn append_unconditionally(
        &self,
        write: &PendingWrite<'_>,
        body: Bytes,
    ) -> DriveResult<VersionInfo> {
        let deadline = self.environment.get_time().saturating_add(write.get_timeout());
        let get_remaining_time = || {
            let remaining_time = deadline.checked_sub(self.environment.get_time());
            remaining_time
                .ok_or_else(|| DriveError::Unavailable("no quorum admitted the append within the timeout".to_owned()))
        };
        // An earlier attempt may take a slot up to `open_slot`. The last one has searched the log up to `known_slot`.
        let (mut open_slot, mut known_slot) = (0, 0);
        let attempts = async {
            let head = write.predict_head().await;
            // A batcher declines the first save after a key rotation.
            let key_version = self.get_first_key_version(write.get_file_key());
            let has_current_key = head.file.as_ref().is_none_or(|file| file.entry.manifest.key_version >= key_version);
            // A batcher checks no quota.
            let has_quota = write.try_reserve_quota(head.compute_growth(head.get_size() + body.len() as u64));
            let may_forward = has_current_key && has_quota;
            if !may_forward || !self.is_hot(write.get_file_key(), &head) {
                // Only this attempt can be refused for contention, so an append that the batcher declines gets its turn.
                // A laptop that wrote the head long ago may be offline, and only a direct commit replaces it as the batcher.
                let is_present = |batcher| {
                    self.roster.get_topology().is_server(batcher) || self.is_saved_within(&head, CONTENTION_PERIOD)
                };
                let on_contention = has_quota && self.choose_batcher(write.get_file_key()).is_some_and(is_present);
                let exit_rule = ExitRule { on_contention, on_delay: may_forward };
                match self.append_directly(write, head, &body, exit_rule, get_remaining_time()?).await? {
                    DirectCommit::Saved(info) => return Ok(*info),
                    DirectCommit::Abandoned(slot) => open_slot = slot,
                }
            }
            loop {
                let is_unleased = write.prepare_forwarding(get_remaining_time()?).await;
                if write.is_refuted() && open_slot > 0 {
                    if let Some(info) = write.decide_proposal(open_slot).await? {
                        return Ok(info);
                    }
                    open_slot = 0;
                }
                let is_unleased = is_unleased?;
                let batcher = self.choose_batcher(write.get_file_key()).filter(|_| is_unleased);
                let mut exit_rule = ExitRule { on_contention: false, on_delay: batcher.is_some() };
                if let Some(batcher) = batcher {
                    let timeout = get_remaining_time()?;
                    let request = self.seal_append(write, &body)?.with_timeout(timeout);
                    open_slot = Slot::MAX;
                    match self.forward_append(write, batcher, &request, timeout).await {
                        Forwarding::Saved(info) => return Ok(*info),
                        Forwarding::Unanswered => continue,
                        Forwarding::Declined => {}
                        Forwarding::Decided => match write.read_result(get_remaining_time()?).await? {
                            Some(info) => return Ok(info),
                            None => exit_rule = ExitRule::default(),
                        },
                    }
                }
                if let Ok(head) = self.environment.run_with_timeout(get_remaining_time()?, write.predict_head()).await {
                    known_slot = head.record.as_ref().map_or(0, |record| record.slot);
                    let commit = self.append_directly(write, head, &body, exit_rule, get_remaining_time()?);
                    if let DirectCommit::Saved(info) = commit.await? {
                        return Ok(*info);
                    }
                }
            }
        };
        // A forwarded request or a fast proposal may still be applied, unless its request ID was decided for another body.
        attempts.await.map_err(|error| match error {
            DriveError::InvalidRequest(_) | DriveError::IdempotencyKeyReused(_) => error,
            DriveError::LeaseHeld(_) if open_slot <= known_slot => error,
            _ if open_slot > 0 => DriveError::OutcomeUnknown,
            _ => error,
        })
    }

    pub(super) fn seal_append(&self, write: &PendingWrite<'_>, body: &[u8]) -> DriveResult<ForwardedAppend> {
        let key_version = self.roster.get_roster().key_version;
        let drive_key = self.namespace.get_sealing_key(write.get_file_key().directory, key_version)?;
        let delegation = write.sign_delegation(key_version);
        Ok(ForwardedAppend::seal(
            write.get_file_key(),
            write.get_request_id(),
            key_version,
            delegation,
            &drive_key,
            body,
        )
        .with_path(write.list_checked_links(), write.build_ancestry())
        .with_departure(write.record_departure()))
    }

    /// Commits the append from this peer. It gives up as `exit_rule` says.
    async fn append_directly(
        &self,
        write: &PendingWrite<'_>,
        head: PredictedHead,
        body: &Bytes,
        exit_rule: ExitRule,
        timeout: Duration,
    ) -> DriveResult<DirectCommit> {
        let mut chunker = self.uploader.open_body(body.clone().into(), &WriteMode::Append, write.get_timeout()).await?;
        let mut content = self.stage_content(write, head, WriteMode::Append, &mut chunker, true).await?;
        let (find_open_slot, get_proposal_time) = (content.watch_first_attempt(), content.watch_proposal_time());
        let queue_wait = if exit_rule.on_contention { QueueWait::UnlessContended } else { QueueWait::WithinTimeout };
        let result = {
            let mut commit = pin!(self.commit_content(write, &mut content, timeout, queue_wait));
            let round_trip = self.estimate_round_trip(write.get_file_key());
            let mut delay = round_trip * MAX_QUEUE_ROUND_TRIPS;
            loop {
                match self.environment.run_with_timeout(delay, &mut commit).await {
                    Ok(result) => break Some(result),
                    Err(_) if exit_rule.on_delay && find_open_slot().is_some() => {}
                    Err(_) => break Some(commit.await),
                }
                // Unless the acceptors report a crowd, a proposal in flight is usually decided. A batcher would take 8
                // round trips to report that.
                let proposal_time = get_proposal_time().filter(|_| exit_rule.on_contention);
                let deadline = proposal_time.map(|time| time + round_trip * PROPOSAL_ROUND_TRIPS);
                delay = self.environment.get_remaining_time(deadline.unwrap_or_default());
                if delay.is_zero() {
                    break None;
                }
            }
        };
        match result {
            Some(Err(DriveError::Overloaded(_))) if exit_rule.on_contention => {}
            Some(result) => return result.map(Box::new).map(DirectCommit::Saved),
            None => {}
        }
        // The commit holds no exclusive period. The request ID keeps a proposal of it from applying twice.
        self.mark_congested(write.get_file_key());
        Ok(DirectCommit::Abandoned(content.get_proposed_slot()))
    }

    /// Waits for as long as `batcher` is live and saves appends. Writers that gave up on a slow batcher would take its
    /// exclusive periods at the log, and so make it slower still.
    async fn forward_append(
        &self,
        write: &PendingWrite<'_>,
        batcher: PeerId,
        request: &ForwardedAppend,
        timeout: Duration,
    ) -> Forwarding {
        let (file_key, start_time) = (write.get_file_key(), self.environment.get_time());
        let (deadline, mut wait_start_time) = (start_time.saturating_add(timeout), start_time);
        let is_server = self.roster.get_topology().is_server(batcher);
        let mut reply = pin!(match is_server {
            true => self.environment.call_while_live(&*self.liveness, batcher, request, timeout).left_future(),
            false => self.environment.call(batcher, request, timeout).right_future(),
        });
        let mut early_reply = None;
        loop {
            let result = match early_reply.take() {
                Some(result) => Ok(result),
                None => self.environment.run_with_timeout(SLOW_REPLY_TIME, &mut reply).await,
            };
            match result {
                Ok(Ok(Ok((entry, head)))) => {
                    self.batchers.lock().entry(batcher).or_default().last_success_time = self.environment.get_time();
                    // Otherwise one direct commit, as the head, would send this peer back to the log's queue too.
                    if head.list_new_entries().len() > 1 {
                        self.mark_congested(write.get_file_key());
                    }
                    // The batcher has collected the receipts since the request, unless this is a retry.
                    if let Some(content) = entry.content.as_ref().filter(|_| head.list_new_entries().contains(&&entry))
                    {
                        for holder in &content.holders {
                            self.uploader.block_service.record_receipt(file_key, content.root, holder, start_time);
                        }
                    }
                    let info = write.acknowledge_batch(entry, head, batcher).await;
                    return info.map_or(Forwarding::Decided, |info| Forwarding::Saved(Box::new(info)));
                }
                Ok(Ok(Err(AppendRefusal::Declined))) => return Forwarding::Declined,
                Ok(Ok(Err(AppendRefusal::QueueFull))) => {
                    let delay = self.environment.generate_jitter(SLOW_REPLY_TIME);
                    self.environment.sleep(delay.min(self.environment.get_remaining_time(deadline))).await;
                    return Forwarding::Unanswered;
                }
                Ok(Err(_)) if !is_server => {
                    self.avoid_batcher(batcher);
                    return Forwarding::Unanswered;
                }
                Ok(Err(_)) => {
                    if self.liveness.is_live(batcher) {
                        self.environment
                            .sleep(SLOW_REPLY_TIME.min(self.environment.get_remaining_time(deadline)))
                            .await;
                    }
                    return Forwarding::Unanswered;
                }
                Err(_) if self.choose_batcher(write.get_file_key()).is_none() => return Forwarding::Declined,
                Err(_) => {
                    self.mark_congested(file_key);
                    // The request may not have left a busy uplink.
                    if self.environment.transport.get_uplink_state().is_some_and(|uplink| uplink.is_busy) {
                        wait_start_time = self.environment.get_time();
                    } else if self.is_stalled(batcher, write, wait_start_time) {
                        let progress_time = self.query_progress(batcher, write, deadline).await;
                        wait_start_time = wait_start_time.max(progress_time.unwrap_or_default());
                        if let Some(result) = reply.as_mut().now_or_never() {
                            early_reply = Some(result);
                        } else if self.is_stalled(batcher, write, wait_start_time) {
                            self.avoid_batcher(batcher);
                            return Forwarding::Unanswered;
                        }
                    }
                }
            }
        }
    }

    /// Returns when `batcher` last made progress with the queue that has `write`. Only it knows of other authors' appends.
    async fn query_progress(
        &self,
        batcher: PeerId,
        write: &PendingWrite<'_>,
        deadline: MonotonicTime,
    ) -> Option<MonotonicTime> {
        let request = GetAppendProgress { file_key: write.get_file_key(), request_id: write.get_request_id() };
        let timeout = SLOW_REPLY_TIME + self.estimate_round_trip(request.file_key) * MAX_QUEUE_ROUND_TRIPS;
        let timeout = timeout.min(self.environment.get_remaining_time(deadline));
        let idle_duration = self.environment.call(batcher, &request, timeout).await.ok()??;
        Some(self.environment.get_time().saturating_sub(idle_duration))
    }

    /// Returns whether `batcher` has saved nothing for this peer for too long since `start_time`.
    fn is_stalled(&self, batcher: PeerId, write: &PendingWrite<'_>, start_time: MonotonicTime) -> bool {
        let timeout = MIN_BATCHER_TIMEOUT.max(write.get_timeout() / 3)
            + self.estimate_round_trip(write.get_file_key()) * MAX_QUEUE_ROUND_TRIPS;
        let success_time = self.batchers.lock().get(&batcher).map(|history| history.last_success_time);
        self.environment.get_time() >= start_time.max(success_time.unwrap_or_default()) + timeout
    }

    fn avoid_batcher(&self, batcher: PeerId) {
        let avoidance_end_time = self.environment.get_time() + BATCHER_AVOIDANCE_PERIOD;
        self.batchers.lock().entry(batcher).or_default().avoidance_end_time = avoidance_end_time;
    }

    fn is_avoided(&self, batcher: PeerId) -> bool {
        self.batchers
            .lock()
            .get(&batcher)
            .is_some_and(|history| self.environment.get_time() < history.avoidance_end_time)
    }

    fn mark_congested(&self, file_key: FileKey) {
        let (now, mut congested_files) = (self.environment.get_time(), self.congested_files.lock());
        congested_files.retain(|_, time| now < *time + HOT_DURATION);
        congested_files.insert(file_key, now);
    }

    /// A file is hot if this peer has just waited for it or shared a batch, or if its head is a recent batch.
    fn is_hot(&self, file_key: FileKey, head: &PredictedHead) -> bool {
        if self
            .congested_files
            .lock()
            .get(&file_key)
            .is_some_and(|&time| self.environment.get_time() < time + HOT_DURATION)
        {
            return true;
        }
        // An exclusive period over a geostationary link stops other writers for up to 2 s, so there any recent save
        // counts.
        let roster = self.roster.get_roster();
        let link = roster.get_peer(self.environment.peer_id).map(|peer| roster.get_site(peer).link);
        if link == Some(LinkClass::Geo) && self.is_saved_within(head, CONTENTION_PERIOD) {
            return true;
        }
        head.record.as_ref().is_some_and(|record| match record.list_new_entries()[..] {
            [] => false,
            [entry] => entry.author != record.writer && self.is_saved_within(head, SINGLE_APPEND_HOT_DURATION),
            _ => self.is_saved_within(head, HOT_DURATION),
        })
    }

    /// Returns the peer that all writers with the same view of the servers choose.
    ///
    /// A batch needs its replicas besides the batcher, which is one server more than a direct commit needs.
    fn choose_batcher(&self, file_key: FileKey) -> Option<PeerId> {
        self.uploader
            .block_service
            .has_spare_server(file_key, None, |server| !self.liveness.is_suspect(server))
            .then_some(())?;
        let roster = self.roster.get_roster();
        let can_write = |&peer: &PeerId| roster.may_write(peer, file_key.directory) && !self.is_avoided(peer);
        let servers = list_acceptors(&roster, file_key).iter().copied().filter(|&server| self.liveness.is_live(server));
        let server = servers.filter(can_write).max_by_key(|server| compute_rendezvous_weight(&file_key, server));
        server.or_else(|| self.find_last_writer(&roster, file_key).filter(can_write))
    }

    /// Returns the writer of the head of `file_key`, if that is in a closed volume and its link to the acceptors is fast.
    ///
    /// It has the key, which the acceptors usually lack. It was online just now, and stays the head's writer while it batches.
    fn find_last_writer(&self, roster: &Roster, file_key: FileKey) -> Option<PeerId> {
        let volume = roster.find_closed_volume(file_key.directory)?;
        let writer = roster.get_peer(self.namespace.get_last_writer(file_key)?)?;
        let is_near =
            volume.home.map_or(roster.get_site(writer).link == LinkClass::Fibre, |home| home.site == writer.site);
        is_near.then_some(writer.id)
    }

    /// Returns the longest round trip to the acceptors of `file_key`.
    fn estimate_round_trip(&self, file_key: FileKey) -> Duration {
        let roster = self.roster.get_roster();
        let acceptors = list_acceptors(&roster, file_key).iter();
        acceptors.map(|&acceptor| self.roster.estimate_round_trip_time(acceptor)).fold(MIN_ROUND_TRIP, Duration::max)
    }
}

fn list_acceptors(roster: &Roster, file_key: FileKey) -> &[PeerId] {
    roster
        .get_shard(roster.get_directory_shard(file_key.directory))
        .map_or(&[], |shard| &shard.get_acceptor_set().acceptors)
}
