//! Detects that a laptop has records which the servers have lost, as after most of them were restored from backups.
//!
//! The servers then decide those slots again, and heads compare by slot, so the laptop would show other content than
//! they do for one version. Only restarts can undo a record. So a laptop keeps a sample of its last records, and
//! compares each with its acceptors' once a quorum of them has restarted.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::backoff::Backoff;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::{Method, Request, Table};
use meshdrive_core::ids::{BootId, Generation, PeerId, Signature, Slot};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{Roster, Shard};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::heads::HeadChange;
use crate::membership::service::Membership;
use crate::paxos::SlotState;

/// Its row with the empty key has the [`State`].
const DIVERGENCE: Table = Table(81);
/// The most samples of one [`SampleKind`].
const MAX_QUEUE_LENGTH: usize = 24;
const KIND_COUNT: usize = 3;
/// The pause between checks. A check sends nothing unless servers have restarted.
const CHECK_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
/// Bounds the delay of `status` by an acceptor that has just failed.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// Each kind has its own queue, so that listing a directory of old files does not displace the recent records.
enum SampleKind {
    Roster,
    /// A record that this peer wrote, or that replaced a head.
    Recent,
    FirstOfLog,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Sample {
    log: LogId,
    slot: Slot,
    signature: Signature,
    /// The boot IDs of the acceptors when they last had the record.
    boot_ids: Vec<BootId>,
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    queues: [VecDeque<Sample>; KIND_COUNT],
    is_diverged: bool,
    #[serde(skip)]
    is_modified: bool,
}

/// Asks for the state of each slot, in the given generation of its shard.
#[derive(Serialize, Deserialize)]
struct LookupRequest {
    slots: Vec<(LogId, Generation, Slot)>,
    /// The recoveries in the sender's roster. One that it lacks explains any difference.
    recovery_count: usize,
}

impl Request for LookupRequest {
    const METHOD: Method = Method::LOOK_UP_RECORDS;
    type Reply = Vec<Option<SlotState>>;
}

/// One acceptor's answer about one sample.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Comparison {
    Equal,
    Different,
    Unknown,
}

fn get_row(roster: &Roster, log: LogId) -> &Shard {
    roster.get_shard(roster.get_log_shard(log)).unwrap_or(&roster.roster_shard)
}

impl Membership {
    pub(crate) fn serve_record_lookups(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, _, request: LookupRequest| {
            let slots = request.slots.into_iter().take(KIND_COUNT * MAX_QUEUE_LENGTH);
            let states = slots.map(|(log, generation, slot)| this.consensus.get_slot_state(log, generation, slot));
            Some(states.collect())
                .filter(|_| this.roster.get_roster().recovery_versions.len() == request.recovery_count)
                .unwrap_or_default()
        });
    }
}

/// Compares one laptop's records with the servers'.
pub struct DivergenceDetector {
    membership: Arc<Membership>,
    /// The lossy recoveries that preceded this peer's database. A later one makes the peer discard its records anyway.
    lossy_recovery_count: usize,
    state: Mutex<State>,
}

impl DivergenceDetector {
    /// Starts sampling the records of this peer, whose database has seen `lossy_recovery_count` such recoveries.
    pub fn start(membership: Arc<Membership>, lossy_recovery_count: usize) -> Arc<Self> {
        let state = Mutex::new(membership.environment.database.get_value(DIVERGENCE, &[]).unwrap_or_default());
        let detector = Arc::new(Self { membership, lossy_recovery_count, state });
        let weak_detector = Arc::downgrade(&detector);
        detector.membership.consensus.reader.logs.heads.add_change_observer(Box::new(move |change| {
            if let Some(detector) = weak_detector.upgrade() {
                detector.observe_head(change);
            }
        }));
        detector
    }

    /// Returns whether the servers have lost records that this peer has. That lasts as long as its database.
    pub fn is_diverged(&self) -> bool {
        self.state.lock().is_diverged
    }

    /// Checks periodically, and returns when [`Self::is_diverged`] holds.
    pub async fn wait_for_divergence(&self) {
        let mut backoff = CHECK_BACKOFF;
        loop {
            self.check_samples().await;
            if self.is_diverged() {
                return;
            }
            self.membership.environment.sleep(backoff.take_delay()).await;
        }
    }

    /// Compares the samples whose acceptors have restarted, and stores the samples.
    pub async fn check_samples(&self) {
        self.add_sample(SampleKind::Roster, &self.membership.roster.get_head());
        self.store_state();
        let roster = self.membership.roster.get_roster();
        let mut samples = Vec::from_iter(self.state.lock().queues.iter().flatten().cloned());
        let is_comparable = !self.is_diverged() && roster.lossy_recovery_versions.len() == self.lossy_recovery_count;
        samples.retain(|sample| is_comparable && self.needs_check(&roster, sample));
        let boot_ids = Vec::from_iter(samples.iter().map(|sample| self.list_boot_ids(&roster, sample.log)));
        let comparisons = self.compare_samples(&roster, &samples).await;
        for ((sample, boot_ids), comparisons) in samples.iter().zip(boot_ids).zip(comparisons) {
            let count_answers = |expected| comparisons.iter().filter(|&&comparison| comparison == expected).count();
            let mut state = self.state.lock();
            if count_answers(Comparison::Different) >= get_row(&roster, sample.log).get_acceptor_set().get_quorum_size()
            {
                (state.is_diverged, state.is_modified) = (true, true);
            } else if count_answers(Comparison::Equal) > 0 || comparisons.len() >= boot_ids.len() {
                state.is_modified = true;
                let stored_samples = state.queues.iter_mut().flatten().filter(|stored| *stored == sample);
                stored_samples.for_each(|stored| stored.boot_ids.clone_from(&boot_ids));
            }
        }
        self.store_state();
    }

    /// Writes the samples, without a sync, if they have changed.
    pub fn store_state(&self) {
        let mut state = self.state.lock();
        if std::mem::take(&mut state.is_modified) {
            self.membership.environment.database.put_value(DIVERGENCE, [], &*state);
        }
    }

    fn observe_head(&self, change: &HeadChange<'_>) {
        let is_recent = change.previous_head.is_some() || change.head.writer == self.membership.environment.peer_id;
        if matches!(change.head.log, LogId::File(_)) {
            self.add_sample(if is_recent { SampleKind::Recent } else { SampleKind::FirstOfLog }, change.head);
        }
    }

    /// Displaces no sample that needs a check, since `record` may be from after a restore. It is added beside such a
    /// sample, since the restart may also have been an ordinary one.
    fn add_sample(&self, kind: SampleKind, record: &CertifiedRecord) {
        let (roster, mut state) = (self.membership.roster.get_roster(), self.state.lock());
        let queue = &mut state.queues[kind as usize];
        if queue.iter().any(|sample| sample.signature == record.signed.signature) {
            return;
        }
        let is_replaceable = |sample: &Sample| !self.needs_check(&roster, sample);
        match queue.iter().position(|sample| sample.log == record.log && is_replaceable(sample)) {
            Some(index) => drop(queue.remove(index)),
            None if queue.len() < MAX_QUEUE_LENGTH => {}
            None => {
                let Some(index) = queue.iter().position(is_replaceable) else { return };
                queue.remove(index);
            }
        }
        let boot_ids = self.list_boot_ids(&roster, record.log);
        queue.push_back(Sample { log: record.log, slot: record.slot, signature: record.signed.signature, boot_ids });
        state.is_modified = true;
    }

    /// Returns the boot IDs of the live acceptors of `log`.
    fn list_boot_ids(&self, roster: &Roster, log: LogId) -> Vec<BootId> {
        let acceptors = get_row(roster, log).get_acceptor_set().acceptors.iter();
        acceptors.filter_map(|&server| self.membership.liveness.get_boot_id(server)).collect()
    }

    fn needs_check(&self, roster: &Roster, sample: &Sample) -> bool {
        let get_boot_id = |server| self.membership.liveness.get_boot_id(server);
        let has_restarted = |server| get_boot_id(server).is_some_and(|boot_id| !sample.boot_ids.contains(&boot_id));
        get_row(roster, sample.log).get_acceptor_set().has_quorum(has_restarted)
    }

    /// Returns, for each of `samples`, the answers of those of its acceptors that can give one now.
    async fn compare_samples(&self, roster: &Roster, samples: &[Sample]) -> Vec<Vec<Comparison>> {
        let mut indexes_by_server = BTreeMap::<PeerId, Vec<usize>>::new();
        for (index, sample) in samples.iter().enumerate() {
            let acceptors = get_row(roster, sample.log).get_acceptor_set().acceptors.iter();
            for &server in acceptors.filter(|&&server| self.membership.liveness.is_live(server)) {
                indexes_by_server.entry(server).or_default().push(index);
            }
        }
        let query_server = async |(server, indexes): (PeerId, Vec<usize>)| {
            let describe_slot = |&index: &usize| {
                let Sample { log, slot, .. } = samples[index];
                (log, get_row(roster, log).get_generation(), slot)
            };
            let slots = indexes.iter().map(describe_slot).collect();
            let request = LookupRequest { slots, recovery_count: roster.recovery_versions.len() };
            let states = self.membership.environment.call(server, &request, LOOKUP_TIMEOUT).await;
            indexes.into_iter().zip(states.unwrap_or_default())
        };
        let mut comparisons = vec![Vec::new(); samples.len()];
        for (index, state) in join_all(indexes_by_server.into_iter().map(query_server)).await.into_iter().flatten() {
            comparisons[index].extend(state.and_then(|state| self.compare_sample(&samples[index], &state)));
        }
        comparisons
    }

    /// Returns `None` for a roster log that is a prefix of this peer's: it may still fork.
    fn compare_sample(&self, sample: &Sample, state: &SlotState) -> Option<Comparison> {
        match *state {
            SlotState::Decided(slot, signature) if slot == sample.slot && signature == sample.signature => {
                Some(Comparison::Equal)
            }
            SlotState::Decided(slot, signature) if slot != sample.slot => {
                (self.membership.roster.get_record(slot)?.signed.signature != signature)
                    .then_some(Comparison::Different)
            }
            SlotState::Decided(..) | SlotState::Empty => Some(Comparison::Different),
            SlotState::Unknown => Some(Comparison::Unknown),
        }
    }
}
