//! Assembles the parts of the protocol that every peer runs.

use std::sync::Arc;
use std::time::Duration;

use futures::Stream;
use meshdrive_core::content::ContentHolder;
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_roster::RosterStore;
use prometheus_client::registry::Registry;

use crate::admission::WriteAdmission;
use crate::heads::HeadStore;
use crate::paxos::acceptor::Acceptor;
use crate::paxos::client::AcceptorClient;
use crate::paxos::events::{CommitEvent, EventSender};
use crate::paxos::history::History;
use crate::paxos::logs::Logs;
use crate::paxos::metrics::Metrics;
use crate::paxos::{LogReader, Proposer, Recovery, RosterLease};

/// The commit protocol on one peer. On a server it also runs the acceptor, which only other peers' requests reach.
pub struct Consensus {
    /// Reads logs.
    pub reader: Arc<LogReader>,
    /// Adds records to logs.
    pub proposer: Arc<Proposer>,
    /// Catches up, and tells whether that has finished.
    pub recovery: Arc<Recovery>,
    /// Allows fast commits.
    pub roster_lease: Arc<RosterLease>,
    events: EventSender,
}

impl Consensus {
    /// Starts the service. No head may be added to `heads` before this call, since history is written with each head.
    ///
    /// `find_downtime` returns `None` unless a server has probably failed, and then how long it has been down. A fast
    /// proposal does not wait for the vote of such a server, and after the repair delay a cold start does not either.
    pub fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        heads: Arc<HeadStore>,
        holder: Arc<dyn ContentHolder>,
        find_downtime: impl Fn(PeerId) -> Option<Duration> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let reader = Arc::new(LogReader {
            logs: Arc::new(Logs::new(environment.clone(), roster.clone(), heads.clone())),
            client: Arc::new(AcceptorClient::new(environment.clone(), roster.clone())),
            history: History::start(environment.clone(), roster.clone(), heads),
            metrics: Metrics::default(),
            environment,
            roster,
        });
        let events = EventSender::new();
        let roster_lease = Arc::new(RosterLease::new(reader.environment.clone()));
        let acceptor = Acceptor::start(reader.clone(), holder, events.clone());
        let weak_acceptor = Arc::downgrade(&acceptor);
        let is_ready =
            move || weak_acceptor.upgrade().is_some_and(|acceptor| !acceptor.is_catching_up(ShardId::ROSTER));
        reader.roster.set_readiness_probe(is_ready);
        let find_downtime = Arc::new(find_downtime);
        let shared_function = find_downtime.clone();
        let predicate = Box::new(move |server| shared_function(server).is_some());
        let shared_function = find_downtime.clone();
        let is_down = Box::new(move |server| shared_function(server) > Some(Duration::ZERO));
        let admission = WriteAdmission::start(reader.environment.clone(), reader.roster.clone(), predicate.clone());
        let proposer = Arc::new(Proposer::new(
            reader.clone(),
            roster_lease.clone(),
            events.clone(),
            predicate,
            is_down,
            admission,
        ));
        let recovery = Recovery::start(reader.clone(), acceptor, proposer.clone(), find_downtime);
        Arc::new(Self { reader, proposer, recovery, roster_lease, events })
    }

    /// Returns the steps of this peer's commits and votes from now on, in order.
    pub fn subscribe_events(&self) -> impl Stream<Item = CommitEvent> + use<> {
        self.events.subscribe()
    }

    /// Adds this service's metrics to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.reader.metrics.register_counters(registry);
    }
}
