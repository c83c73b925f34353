//! The service that every peer runs, and its access to the heads of all logs.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use meshdrive_core::certificate::{Ballot, CertifiedRecord, SignedVote};
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{PeerId, ShardId, Slot};
use meshdrive_core::record::{LogId, Record, RecordKind, SignedRecord};
use meshdrive_heads::{HeadObserver, HeadStore};
use meshdrive_roster::RosterStore;

use crate::ProposalObserver;
use crate::acceptor::Acceptor;
use crate::admission::SaveWindow;
use crate::ballots::BallotClock;
use crate::batcher::{Batcher, RequestBatcher, create_request_batcher};
use crate::history::History;
use crate::messages::{AwaitCutover, Rejection, ShardQuery};
use crate::metrics::Metrics;
use crate::proposer::LogLocks;
use crate::queueing::QueueingDelay;

/// The timeout of one small request or round of a background task.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(5);
/// The timeout of a request for a page of heads or history. Several pages share the slowest uplink within it.
pub const PAGE_TIMEOUT: Duration = Duration::from_secs(10);

/// The proposer of every peer, and the acceptor of a server.
pub struct Consensus {
    pub(crate) environment: Environment,
    pub(crate) roster: Arc<RosterStore>,
    pub(crate) heads: Arc<HeadStore>,
    pub(crate) acceptor: Acceptor,
    pub(crate) history: History,
    pub(crate) ballot_clock: BallotClock,
    pub(crate) queueing_delay: QueueingDelay,
    pub(crate) save_window: SaveWindow,
    pub(crate) commit_locks: LogLocks,
    pub(crate) shard_queries: Arc<RequestBatcher<ShardQuery>>,
    pub(crate) cutover_requests: Arc<RequestBatcher<AwaitCutover>>,
    pub(crate) head_pulls: Arc<Batcher<ShardId, ()>>,
    pub(crate) publisher: OnceLock<HeadObserver>,
    pub(crate) proposal_observer: OnceLock<ProposalObserver>,
    pub(crate) metrics: Metrics,
}

impl Consensus {
    /// Starts the service. No head may be added to `heads` before this call, since history is written with each head.
    pub fn start(environment: Environment, roster: Arc<RosterStore>, heads: Arc<HeadStore>) -> Arc<Self> {
        let consensus = Arc::new(Self {
            acceptor: Acceptor::load(&environment, &roster.get_roster()),
            history: History::new(environment.database.clone(), roster.clone(), heads.clone()),
            ballot_clock: BallotClock::new(environment.clone()),
            queueing_delay: QueueingDelay::default(),
            save_window: SaveWindow::default(),
            commit_locks: LogLocks::default(),
            shard_queries: create_request_batcher(environment.clone()),
            cutover_requests: create_request_batcher(environment.clone()),
            head_pulls: create_pull_batcher(environment.clone(), heads.clone()),
            publisher: OnceLock::new(),
            proposal_observer: OnceLock::new(),
            metrics: Metrics::default(),
            environment,
            roster,
            heads,
        });
        consensus.observe_heads();
        consensus.serve_acceptor_requests();
        consensus.serve_history_requests();
        consensus.environment.spawn(consensus.clone().run_server_tasks());
        consensus
    }

    /// Installs the function that receives every file or control record that this peer certifies. Only the first
    /// call has an effect.
    pub fn set_publisher(&self, publish: HeadObserver) {
        self.publisher.get_or_init(|| publish);
    }

    /// Installs `observer`. Only the first call has an effect.
    pub fn set_proposal_observer(&self, observer: ProposalObserver) {
        self.proposal_observer.get_or_init(|| observer);
    }

    pub(crate) fn report_proposal(&self, record: &SignedRecord, ballot: Ballot, vote: Option<&SignedVote>) {
        if let (RecordKind::Write { .. }, Some(observer)) = (&record.kind, self.proposal_observer.get()) {
            observer(record, ballot, vote);
        }
    }

    pub(crate) fn get_head(&self, log: LogId) -> Option<Arc<CertifiedRecord>> {
        if log == LogId::Roster { Some(self.roster.get_head()) } else { self.heads.get_head(log) }
    }

    pub(crate) fn get_head_slot(&self, log: LogId) -> Slot {
        if log == LogId::Roster { self.roster.get_roster().version } else { self.heads.get_slot(log) }
    }

    /// Verifies `record`, which came from `source`, and stores it if it is after the head of its log.
    pub(crate) async fn adopt_head(&self, record: Arc<CertifiedRecord>, source: PeerId) -> Result<(), Rejection> {
        if record.log == LogId::Roster {
            self.roster.add_record(record, source).await.map_err(Rejection::from_transient)
        } else {
            self.heads.add_record(record, source).await.map(drop).map_err(Rejection::from_transient)
        }
    }
}

/// Returns the slot of `head`, which is 0 for an empty log.
pub fn get_slot(head: &Option<Arc<CertifiedRecord>>) -> Slot {
    head.as_ref().map_or(0, |head| head.slot)
}

/// Returns the record of `head`.
pub fn get_record(head: &Option<Arc<CertifiedRecord>>) -> Option<&Record> {
    head.as_ref().map(|head| &head.signed.record)
}

fn create_pull_batcher(environment: Environment, heads: Arc<HeadStore>) -> Arc<Batcher<ShardId, ()>> {
    let pull_shards = move |source, mut shards: Vec<ShardId>| {
        let (heads, outputs) = (heads.clone(), vec![(); shards.len()]);
        shards.sort_unstable();
        shards.dedup();
        async move {
            heads.pull_shards(source, &shards, PAGE_TIMEOUT).await.map_err(Rejection::from_transient)?;
            Ok(outputs)
        }
        .boxed()
    };
    Batcher::new(environment, Box::new(pull_shards))
}
