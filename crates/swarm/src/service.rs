//! The state of the data plane on one peer, and its start.

use std::sync::Arc;

use bytes::Bytes;
use meshdrive_core::environment::{Environment, StorageError};
use meshdrive_core::ids::{ObjectId, PeerId};
use meshdrive_core::liveness::Liveness;
use meshdrive_roster::RosterStore;
use meshdrive_store::{ChunkStore, Protection};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;

use crate::availability::ConfirmationCache;
use crate::download::DownloadState;
use crate::holder::HolderState;
use crate::messages::PingRequest;
use crate::metrics::TrafficCounter;
use crate::monitor::{ActivityTable, Tolerance};
use crate::policy::token_bucket::TokenBucket;
use crate::policy::topology::{Health, Topology};
use crate::progress::OpenRequests;
use crate::push::{Interests, PushBudget};

/// Stores, serves and fetches encrypted content. Every peer runs one.
pub struct Swarm {
    pub(crate) environment: Environment,
    pub(crate) store: Arc<ChunkStore>,
    pub(crate) liveness: Arc<dyn Liveness>,
    pub(crate) activity: ActivityTable,
    pub(crate) confirmations: ConfirmationCache,
    pub(crate) downloads: DownloadState,
    pub(crate) holder: HolderState,
    pub(crate) interests: Interests,
    pub(crate) open_requests: OpenRequests,
    /// Limits the saves of this peer that spend extra bandwidth to cut latency.
    pub(crate) eager_save_budget: Mutex<TokenBucket>,
    pub(crate) push_budget: Mutex<PushBudget>,
    roster: Arc<RosterStore>,
    topology: Mutex<Arc<Topology>>,
    sent_bytes: TrafficCounter,
    received_bytes: TrafficCounter,
}

impl Swarm {
    /// Registers the request handlers. No task runs until there is a transfer or a pin.
    pub fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        store: Arc<ChunkStore>,
        liveness: Arc<dyn Liveness>,
    ) -> Arc<Self> {
        let swarm = Arc::new(Self {
            topology: Mutex::new(Arc::new(Topology::new(roster.get_roster(), environment.peer_id))),
            environment: environment.clone(),
            store,
            liveness,
            roster,
            activity: ActivityTable::default(),
            confirmations: ConfirmationCache::default(),
            downloads: DownloadState::default(),
            holder: HolderState::default(),
            interests: Interests::default(),
            open_requests: OpenRequests::default(),
            eager_save_budget: Mutex::default(),
            push_budget: Mutex::default(),
            sent_bytes: TrafficCounter::default(),
            received_bytes: TrafficCounter::default(),
        });
        environment.serve(&swarm, |_, _, PingRequest| async {});
        environment.serve(&swarm, Self::handle_store);
        environment.serve(&swarm, Self::handle_receipt);
        environment.serve(&swarm, Self::handle_locate);
        environment.serve(&swarm, Self::handle_confirm);
        environment.serve(&swarm, Self::handle_push);
        environment.serve(&swarm, Self::handle_interest);
        environment.serve(&swarm, Self::handle_subscribe);
        environment.serve(&swarm, Self::handle_announce);
        environment.serve(&swarm, Self::handle_progress);
        swarm.register_fetch_handler();
        swarm
    }

    /// Exports the counters of object bytes sent and received.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.sent_bytes.register_metric(registry, "chunk_sent_bytes", "Bytes of chunks and index pages sent");
        self.received_bytes.register_metric(
            registry,
            "chunk_received_bytes",
            "Bytes of chunks and index pages received",
        );
    }

    /// Returns the index of the newest roster.
    pub(crate) fn get_topology(&self) -> Arc<Topology> {
        let roster = self.roster.get_roster();
        let mut topology = self.topology.lock();
        if topology.roster.version < roster.version {
            *topology = Arc::new(Topology::new(roster, self.environment.peer_id));
        }
        topology.clone()
    }

    /// Combines gossiped liveness with reports and this peer's own pings, which notice a failure sooner.
    pub(crate) fn get_health(&self, server: PeerId, tolerance: Tolerance) -> Health {
        if server == self.environment.peer_id {
            Health::Responsive
        } else if !self.liveness.is_live(server) {
            Health::Down
        } else if self.is_suspect(server, tolerance)
            || (tolerance == Tolerance::Low && self.liveness.is_suspect(server))
        {
            Health::Suspect
        } else {
            Health::Responsive
        }
    }

    /// Counts `objects` as sent to `receiver`.
    pub(crate) fn record_sent(&self, receiver: PeerId, objects: &[Bytes]) {
        self.sent_bytes.record_objects(self.get_topology().is_local(receiver), objects);
    }

    /// Stores `objects` from `sender` under their hashes, adds them to `protection`, and wakes those who wait for them.
    pub(crate) async fn receive_objects(
        &self,
        sender: PeerId,
        objects: Vec<Bytes>,
        protection: Option<&Protection>,
    ) -> Result<(), StorageError> {
        self.received_bytes.record_objects(self.get_topology().is_local(sender), &objects);
        for object in objects {
            let id = ObjectId::compute(&object);
            if let Some(protection) = protection {
                protection.add(id);
            }
            self.store.put(id, object).await?;
            self.downloads.in_flight.complete_object(id);
        }
        Ok(())
    }
}
