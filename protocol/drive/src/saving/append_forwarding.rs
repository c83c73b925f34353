//! A writer's side of a hot file.
//!
//! Writers take turns of two round trips at a log, so one file admits about 8 saves a second at 60 ms. A writer that
//! finds a queue forwards its append to one agreed peer instead, which commits many in one exclusive period.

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

use crate::saving::append_batcher::ForwardedAppend;
use crate::saving::{CONTENTION_PERIOD, FileSaver};

/// A writer that has waited this many round trips for its exclusive period is behind several others.
const MAX_QUEUE_ROUND_TRIPS: u32 = 6;
/// Longer than a forwarded append normally takes on fibre.
const SLOW_REPLY_TIME: Duration = Duration::from_millis(600);
/// On a LAN, processing outweighs the round trip.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(20);
/// A file counts as hot for this long after a batch or a wait. Wall clocks affect only the route here, never the result.
const HOT_DURATION: Duration = Duration::from_secs(1);
/// The same after a batch of one append. It covers a chance gap in a busy stream, after which all writers would
/// otherwise queue at the log, and lets a sparse stream return to direct commits.
const SINGLE_APPEND_HOT_DURATION: Duration = Duration::from_millis(400);

/// A batcher that has saved none of this peer's appends for this long, or a third of an append's timeout if that is more,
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

enum DirectCommit {
    Saved(Box<VersionInfo>),
    /// The append has left the log's queue. A fast proposal of it may take a slot up to this one.
    Abandoned(Slot),
}

impl FileSaver {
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
            let may_forward = head.file.as_ref().is_none_or(|file| file.entry.manifest.key_version >= key_version);
            // A batcher checks no quota.
            let may_forward =
                may_forward && write.try_reserve_quota(head.compute_growth(head.get_size() + body.len() as u64));
            if !may_forward || !self.is_hot(write.get_file_key(), &head) {
                match self.append_directly(write, head, &body, may_forward, get_remaining_time()?).await? {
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
                let mut leaves_queue = batcher.is_some();
                if let Some(batcher) = batcher {
                    let (request, timeout) = (self.seal_append(write, &body)?, get_remaining_time()?);
                    open_slot = Slot::MAX;
                    match self.forward_append(write, batcher, &request, timeout).await {
                        Forwarding::Saved(info) => return Ok(*info),
                        Forwarding::Unanswered => continue,
                        Forwarding::Declined => {}
                        Forwarding::Decided => leaves_queue = false,
                    }
                }
                if let Ok(head) = self.environment.run_with_timeout(get_remaining_time()?, write.predict_head()).await {
                    known_slot = head.record.as_ref().map_or(0, |record| record.slot);
                    let commit = self.append_directly(write, head, &body, leaves_queue, get_remaining_time()?);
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

    fn seal_append(&self, write: &PendingWrite<'_>, body: &[u8]) -> DriveResult<ForwardedAppend> {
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

    /// Commits the append from this peer. With `leaves_queue`, it gives up if other writers are ahead for too long.
    async fn append_directly(
        &self,
        write: &PendingWrite<'_>,
        head: PredictedHead,
        body: &Bytes,
        leaves_queue: bool,
        timeout: Duration,
    ) -> DriveResult<DirectCommit> {
        let mut chunker = self.uploader.open_body(body.clone().into(), &WriteMode::Append, write.get_timeout()).await?;
        let mut content = self.stage_content(write, head, WriteMode::Append, &mut chunker, true).await?;
        let find_open_slot = content.watch_first_attempt();
        let mut commit = pin!(self.commit_content(write, &mut content, timeout, QueueWait::WithinTimeout));
        match self
            .environment
            .run_with_timeout(self.estimate_round_trip(write.get_file_key()) * MAX_QUEUE_ROUND_TRIPS, &mut commit)
            .await
        {
            Ok(result) => result.map(Box::new).map(DirectCommit::Saved),
            // The commit holds no exclusive period. The request ID keeps a fast proposal of it from applying twice.
            Err(_) if leaves_queue && let Some(slot) = find_open_slot() => {
                self.mark_congested(write.get_file_key());
                Ok(DirectCommit::Abandoned(slot))
            }
            Err(_) => commit.await.map(Box::new).map(DirectCommit::Saved),
        }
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
        loop {
            match self.environment.run_with_timeout(SLOW_REPLY_TIME, &mut reply).await {
                Ok(Ok(Some((entry, head)))) => {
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
                Ok(Ok(None)) => return Forwarding::Declined,
                Ok(Err(_)) if !is_server => {
                    let avoidance_end_time = self.environment.get_time() + BATCHER_AVOIDANCE_PERIOD;
                    self.batchers.lock().entry(batcher).or_default().avoidance_end_time = avoidance_end_time;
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
                    } else if self.avoid_if_stalled(batcher, write, wait_start_time) {
                        return Forwarding::Unanswered;
                    }
                }
            }
        }
    }

    /// Returns whether `batcher` has saved nothing for too long since `start_time`, and if so avoids it.
    fn avoid_if_stalled(&self, batcher: PeerId, write: &PendingWrite<'_>, start_time: MonotonicTime) -> bool {
        let timeout = MIN_BATCHER_TIMEOUT.max(write.get_timeout() / 3)
            + self.estimate_round_trip(write.get_file_key()) * MAX_QUEUE_ROUND_TRIPS;
        let (now, mut batchers) = (self.environment.get_time(), self.batchers.lock());
        let history = batchers.entry(batcher).or_default();
        let is_stalled = now >= start_time.max(history.last_success_time) + timeout;
        if is_stalled {
            history.avoidance_end_time = now + BATCHER_AVOIDANCE_PERIOD;
        }
        is_stalled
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
