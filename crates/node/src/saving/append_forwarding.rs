//! A writer's side of a hot file.
//!
//! Writers take turns of two round trips at a log, so one file admits about 8 saves a second at 60 ms. A writer that
//! finds a queue forwards its append to one agreed server instead, which commits many in one turn.

use std::pin::pin;
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshdrive_core::ids::{FileKey, PeerId, compute_rendezvous_weight};
use meshdrive_core::roster::{LinkClass, Role, Roster};
use meshdrive_drive::{DriveError, DriveResult, VersionInfo, WriteMode};
use meshdrive_namespace::{PendingWrite, PredictedHead};

use crate::saving::append_batcher::ForwardedAppend;
use crate::saving::{CONTENTION_PERIOD, FileSaver};

/// A writer that has waited this many round trips for its turn is behind several others.
const MAX_QUEUE_ROUND_TRIPS: u32 = 6;
/// Longer than a forwarded append normally takes on fibre.
const SLOW_REPLY_TIME: Duration = Duration::from_millis(600);
/// A laptop that rarely saves has measured no round trip yet.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(100);
/// On a LAN, processing outweighs the round trip.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(20);
/// A file counts as hot for this long after a batch or a wait. Wall clocks affect only the route here, never the result.
const HOT_DURATION: Duration = Duration::from_secs(1);
/// The same after a batch of one append. It covers a chance gap in a busy stream, after which all writers would
/// otherwise queue at the log, and lets a sparse stream return to direct commits.
const SINGLE_APPEND_HOT_DURATION: Duration = Duration::from_millis(400);

enum Forwarding {
    Saved(Box<VersionInfo>),
    /// The batcher leaves this append to its author.
    Declined,
    Unanswered,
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
        let start_time = Instant::now();
        let get_remaining_time = || {
            let remaining_time = write.get_timeout().checked_sub(start_time.elapsed());
            remaining_time
                .ok_or_else(|| DriveError::Unavailable("no quorum admitted the append within the timeout".to_owned()))
        };
        let mut is_forwarded = false;
        let attempts = async {
            let head = write.predict_head().await;
            if !self.is_hot(write.get_file_key(), &head)
                && let Some(info) = self.append_directly(write, head, &body, true, get_remaining_time()?).await?
            {
                return Ok(info);
            }
            loop {
                let is_unleased = write.prepare_forwarding(get_remaining_time()?).await?;
                let batcher = self.choose_batcher(write.get_file_key()).filter(|_| is_unleased);
                if let Some(batcher) = batcher {
                    let (request, timeout) = (self.seal_append(write, &body)?, get_remaining_time()?);
                    is_forwarded = true;
                    match self.forward_append(write, batcher, &request, timeout).await {
                        Forwarding::Saved(info) => return Ok(*info),
                        Forwarding::Unanswered => continue,
                        Forwarding::Declined => {}
                    }
                }
                if let Ok(head) = tokio::time::timeout(get_remaining_time()?, write.predict_head()).await
                    && let Some(info) =
                        self.append_directly(write, head, &body, batcher.is_some(), get_remaining_time()?).await?
                {
                    return Ok(info);
                }
            }
        };
        // A forwarded request may still be applied, so no failure is certain after one.
        attempts.await.map_err(|error| if is_forwarded { DriveError::OutcomeUnknown } else { error })
    }

    fn seal_append(&self, write: &PendingWrite<'_>, body: &[u8]) -> DriveResult<ForwardedAppend> {
        let key_version = self.roster.get_roster().key_version;
        let drive_key = self.namespace.get_drive_key(key_version)?;
        Ok(ForwardedAppend::seal(write.get_file_key(), write.get_request_id(), key_version, &drive_key, body))
    }

    /// Commits the append from this peer. With `leaves_queue`, it returns `None` if other writers are ahead for too long.
    async fn append_directly(
        &self,
        write: &PendingWrite<'_>,
        head: PredictedHead,
        body: &Bytes,
        leaves_queue: bool,
        timeout: Duration,
    ) -> DriveResult<Option<VersionInfo>> {
        let chunker = self.uploader.open_body(body.clone().into(), &WriteMode::Append, write.get_timeout()).await?;
        let mut content = self.stage_content(write, head, WriteMode::Append, chunker).await?;
        let has_had_turn = content.watch_first_attempt();
        let mut commit = pin!(write.commit_append(&mut content, timeout));
        match tokio::time::timeout(self.estimate_round_trip(write.get_file_key()) * MAX_QUEUE_ROUND_TRIPS, &mut commit)
            .await
        {
            Ok(result) => result.map(Some),
            // No record of this commit exists, so it can be dropped.
            Err(_) if leaves_queue && !has_had_turn() => {
                self.mark_congested(write.get_file_key());
                Ok(None)
            }
            Err(_) => commit.await.map(Some),
        }
    }

    /// Waits for as long as `batcher` is live. Writers that gave up on a slow batcher would take its turns at the log,
    /// and so make it slower still.
    async fn forward_append(
        &self,
        write: &PendingWrite<'_>,
        batcher: PeerId,
        request: &ForwardedAppend,
        timeout: Duration,
    ) -> Forwarding {
        let mut reply = pin!(self.environment.call_while_live(&*self.liveness, batcher, request, timeout));
        loop {
            match tokio::time::timeout(SLOW_REPLY_TIME, &mut reply).await {
                Ok(Ok(Some((entry, head)))) => {
                    // Otherwise one direct commit, as the head, would send this peer back to the log's queue too.
                    if head.list_new_entries().len() > 1 {
                        self.mark_congested(write.get_file_key());
                    }
                    let info = write.acknowledge_batch(entry, head, batcher).await;
                    return info.map_or(Forwarding::Declined, |info| Forwarding::Saved(Box::new(info)));
                }
                Ok(Ok(None)) => return Forwarding::Declined,
                Ok(Err(_)) => {
                    if self.liveness.is_live(batcher) {
                        tokio::time::sleep(SLOW_REPLY_TIME).await;
                    }
                    return Forwarding::Unanswered;
                }
                Err(_) => self.mark_congested(write.get_file_key()),
            }
        }
    }

    fn mark_congested(&self, file_key: FileKey) {
        let mut congested_files = self.congested_files.lock();
        congested_files.retain(|_, time| time.elapsed() < HOT_DURATION);
        congested_files.insert(file_key, Instant::now());
    }

    /// A file is hot if this peer has just waited for it or shared a batch, or if its head is a recent batch.
    fn is_hot(&self, file_key: FileKey, head: &PredictedHead) -> bool {
        if self.congested_files.lock().get(&file_key).is_some_and(|time| time.elapsed() < HOT_DURATION) {
            return true;
        }
        // A turn over a geostationary link stops other writers for up to 2 s, so there any recent save counts.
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

    /// Returns the server that all writers with the same view of the servers choose.
    fn choose_batcher(&self, file_key: FileKey) -> Option<PeerId> {
        let roster = self.roster.get_roster();
        let can_write = |&server: &PeerId| {
            self.liveness.is_live(server) && roster.get_role_at(server, roster.version) >= Some(Role::Writer)
        };
        list_acceptors(&roster, file_key)
            .iter()
            .copied()
            .filter(can_write)
            .max_by_key(|server| compute_rendezvous_weight(&file_key, server))
    }

    /// Returns the longest round trip to the acceptors of `file_key`.
    fn estimate_round_trip(&self, file_key: FileKey) -> Duration {
        let roster = self.roster.get_roster();
        let acceptors = list_acceptors(&roster, file_key).iter();
        acceptors
            .map(|&acceptor| self.environment.transport.get_round_trip_time(acceptor).unwrap_or(DEFAULT_ROUND_TRIP))
            .fold(MIN_ROUND_TRIP, Duration::max)
    }
}

fn list_acceptors(roster: &Roster, file_key: FileKey) -> &[PeerId] {
    roster
        .get_shard(roster.get_directory_shard(file_key.directory))
        .map_or(&[], |shard| &shard.get_acceptor_set().acceptors)
}
