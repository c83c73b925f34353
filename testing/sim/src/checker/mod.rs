//! An omniscient model of the drive, built from votes, against which every result is checked.
//!
//! It shares no logic with the protocol crates: it counts quorums, settles intents and orders versions itself.

mod ballots;
mod boot_ids;
mod bytes;
mod events;
mod paths;
mod reads;
mod replicas;
mod requests;
mod versions;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::task::Poll;

use futures::task::AtomicWaker;
use meshdrive_core::certificate::IncarnationVector;
use meshdrive_core::ids::{FileKey, Generation, PeerId, ShardId};
use meshdrive_core::record::LogId;
use meshdrive_simenv::World;
use parking_lot::{Mutex, MutexGuard};

pub use self::ballots::{Promise, Responder};
pub use self::bytes::Effect;
pub use self::paths::CallStart;
pub use self::replicas::count_copies;
pub use self::requests::Preconditions;

/// A property that every schedule must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// Invariant 1: a slot decides at most one record, and no later ballot proposes another.
    OneRecordPerSlot,
    /// Invariant 6: a quorum of promises shows each slot that was decided before the Prepare or at a lower ballot.
    PromisesShowDecisions,
    /// A ballot proposes only in a slot that a quorum has closed, and an acceptor casts no fast vote in one that it has.
    ClosedSlotsExcludeFastVotes,
    /// A ready acceptor knows each decision of earlier generations, and each that its earlier incarnations took part in.
    CatchUpIsComplete,
    /// A ready acceptor's incarnation is above all of its earlier ones that others know, so it needs no second catch-up.
    IncarnationsRise,
    /// Once a server is ready, no further replacement names one of its earlier boot IDs.
    BootIdsAreCurrent,
    /// Invariant 1: whatever is stored as a head, reported as saved or returned to a reader is decided.
    OnlyDecidedRecordsAreUsed,
    /// Invariant 2: a write that was reported as refused is never decided.
    RefusalIsFinal,
    /// Invariant 2: no log decides a request ID twice, and a directory move makes no write apply in two logs.
    RequestAppliesOnce,
    /// Invariant 3 and P2: versions rise by 1, and each builds on the base that its client named.
    LinearHistory,
    /// No call writes, leases or is refused through a directory link that had ended when it began, and a version names
    /// each mark above it that had returned by then.
    PathsAreCurrent,
    /// Invariant 3 and P2: epochs never fall, a stale lease writes nothing, and a lease lasts its lifetime.
    LeasesFence,
    /// Invariant 4: after a cutover, no record under an older key becomes decided. An acceptor that has the
    /// rotation gives such a record no fast vote.
    NoDecisionUnderOldKey,
    /// Invariant 5: a write that begins after a removal returned never leaves its peer under an older key.
    NoProposalUnderOldKey,
    /// When a removal returns, no peer has a roster lease for an older key, unless a clock is outside its tolerance.
    RosterLeasesEnd,
    /// P5: a removed peer has no later key, and a removed or demoted member writes nothing under one.
    RevocationHolds,
    /// P5: no two versions under different drive keys have an object in common.
    ObjectsHaveOneKey,
    /// P1: 3 peers besides the writer have synced a saved record and its key grants, and 3 such hosts its content.
    SavesAreReplicated,
    /// An acceptor whose vote is its receipt has synced the content and a replica reference on it.
    VotersHoldContent,
    /// A server that gave a receipt or such a vote keeps the content until the log has decided the version's expiry.
    HoldersKeepContent,
    /// A version expires only after it has been superseded for the retention period, and then stays expired.
    ExpiryIsDecided,
    /// A version is collected only after it has been superseded for the retention period and its content has expired.
    /// No directory's version is.
    RecordsAreRetained,
    /// The visibility filter counts only holders that have given a receipt or such a vote.
    CountedHoldersHaveContent,
    /// When a drained server is removed, the newest versions that it holds are on 3 other hosts.
    DrainsKeepReplicas,
    /// Releases, moves and drains leave each retained version on 3 servers at 2 sites, less the disks that were lost since
    /// `status` was last clean.
    ReleasesKeepReplicas,
    /// A read returns the bytes that the decided writes produce.
    ReadsReturnSavedBytes,
    /// P3: a version is returned only if the peer can decrypt it and its content is available.
    ReturnedVersionsAreReadable,
    /// P4: reads on one peer never go backward, and `latest` reads are linearizable.
    ReadsAreMonotonic,
    /// An open event stream has every version that the visibility filter does not block.
    EventsAreComplete,
    /// All parts of a move or file set take effect, and are visible, together.
    TransactionsAreAtomic,
    /// The pages of one listing show no version that was saved after the first of them.
    PagesFormSnapshot,
    /// No directory is its own ancestor or has two names, and no version is added to a directory that never existed.
    DirectoriesFormTree,
    /// After healing, operations succeed, all peers converge, a path leads to every file, and repair, pins and
    /// collection finish.
    Recovery,
    /// A save stays in the history unless a quorum is rolled back after it began.
    SavesOutlastRestores,
    /// A restore from backups of one instant keeps each earlier save from which the new head descends.
    BackupsKeepSaves,
    /// All heads of a log that peers have in one epoch are on one hash chain.
    EpochsHaveOneHistory,
    /// A head that a peer drops is in the history, or is handed over as undone.
    UndoneHeadsAreHandedOver,
    /// An undone save that a laptop has saved or read returns, as its file or a conflict copy, or a descendant does.
    UndoneSavesReturn,
    /// It becomes one conflict copy, however many peers hold it.
    UndoneSavesReturnOnce,
    /// It replaces only a version that it descends from.
    OnlyAncestorsAreReplaced,
    /// An undone removal or purge is repeated, and no undone save returns against it.
    UndoneRevocationsReturn,
    /// Until a quorum has been rolled back, no head counts as undone.
    OnlyRestoresUndoRecords,
    /// A seed gives the same run each time.
    Determinism,
    /// Stopping a peer frees its services.
    NoLeak,
}

/// A broken rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// The records, peers and values involved.
    pub detail: String,
}

impl Violation {
    /// Describes a violation of `rule`.
    pub fn new(rule: Rule, detail: impl Into<String>) -> Self {
        Self { rule, detail: detail.into() }
    }
}

/// Counts of events by name.
pub type Statistics = BTreeMap<&'static str, u64>;

pub type CheckResult = Result<(), Violation>;

/// Returns a violation of `$rule` with a formatted detail unless `$condition` holds.
macro_rules! ensure {
    ($condition:expr, $rule:ident, $($detail:tt)+) => {
        let is_met: bool = $condition;
        if !is_met {
            return Err($crate::Violation::new($crate::Rule::$rule, format!($($detail)+)));
        }
    };
}
pub(crate) use ensure;

pub struct Model {
    world: World,
    peers: Vec<PeerId>,
    logs: BTreeMap<LogId, ballots::Log>,
    /// The highest incarnations that any promise has shown.
    incarnations: BTreeMap<(ShardId, Generation), IncarnationVector>,
    files: BTreeMap<FileKey, versions::File>,
    paths: paths::Paths,
    requests: requests::Requests,
    replicas: replicas::Replicas,
    watermarks: reads::ReadWatermarks,
    streams: Vec<Weak<events::StreamProgress>>,
    statistics: Statistics,
}

impl Model {
    fn count_event(&mut self, name: &'static str) {
        *self.statistics.entry(name).or_default() += 1;
    }
}

pub struct Checker {
    model: Mutex<Model>,
    violation: Mutex<Option<Violation>>,
    violation_waker: AtomicWaker,
}

impl Checker {
    pub fn new(world: World, peers: Vec<PeerId>) -> Arc<Self> {
        let (logs, incarnations, files, requests, replicas, watermarks, streams, statistics) = Default::default();
        let model = Mutex::new(Model {
            world,
            peers,
            logs,
            incarnations,
            files,
            paths: Default::default(),
            requests,
            replicas,
            watermarks,
            streams,
            statistics,
        });
        Arc::new(Self { model, violation: Mutex::default(), violation_waker: AtomicWaker::new() })
    }

    pub fn lock_model(&self) -> MutexGuard<'_, Model> {
        self.model.lock()
    }

    /// Runs `update`, and ends the schedule if it fails.
    pub fn check(&self, update: impl FnOnce(&mut Model) -> CheckResult) {
        if let Err(violation) = update(&mut self.model.lock()) {
            tracing::error!(?violation);
            self.violation.lock().get_or_insert(violation);
            self.violation_waker.wake();
        }
    }

    pub async fn wait_for_violation(&self) {
        std::future::poll_fn(|context| {
            self.violation_waker.register(context.waker());
            if self.violation.lock().is_some() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    pub fn add_count(&self, name: &'static str, count: u64) {
        *self.model.lock().statistics.entry(name).or_default() += count;
    }

    pub fn take_results(&self) -> (Option<Violation>, Statistics) {
        (self.violation.lock().take(), std::mem::take(&mut self.model.lock().statistics))
    }
}
