//! The data plane: where encrypted content is stored, and how it moves between peers. See docs/design/transfer.md.
//!
//! - `policy` holds the decisions, as pure functions and data structures.
//! - `upload` is the writer's side: it sends objects to their holders and collects receipts.
//! - `holder` is the server's side: it stores replicas, signs receipts and records replica references.
//! - `download` fetches objects through the site's gateway and from neighbors, and serves them to others.
//!
//! An *object* is a chunk or an index page. Nothing here needs a key.

mod availability;
mod disk_conditions;
mod download;
mod holder;
mod memory_budget;
pub(crate) mod messages;
mod metrics;
mod monitor;
mod off_site;
mod policy;
mod progress;
mod push;
mod site_copies;
mod tree_walk;
mod uplink_queue;
mod upload;
mod upload_progress;

use std::sync::Arc;

use bytes::Bytes;
use meshdrive_core::chunk_store::{ChunkStore, Protection};
use meshdrive_core::environment::{Environment, StorageError, UplinkState};
use meshdrive_core::ids::{FileKey, ObjectId, PeerId};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::token_bucket::TokenBucket;
use meshdrive_core::topology::{Health, Topology};
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

use self::availability::ConfirmationCache;
use self::download::DownloadState;
pub use self::download::{Download, SmallFile};
use self::holder::HolderState;
pub use self::holder::{ReplicaReference, Sweep, VoteHolder};
pub use self::memory_budget::{MemoryBudget, MemoryReservation, MemoryShare};
use self::messages::{PingReply, PingRequest};
use self::metrics::TrafficCounter;
use self::monitor::{ActivityTable, ContentCall, Tolerance};
pub use self::policy::placement::Placement;
use self::policy::placement::Planner;
pub(crate) use self::policy::placement::{Assignment, is_in_share};
pub(crate) use self::policy::weights::{PlacementKey, compute_score};
pub use self::policy::{MAX_SHORT_BYTES, is_inline_length};
use self::progress::OpenRequests;
use self::push::{PushBudget, PushSubscriptions, RecentTrees};
pub use self::tree_walk::TreeWalk;
pub(crate) use self::uplink_queue::SizeClass;
use self::uplink_queue::UplinkQueue;
use self::upload::RecentReceipts;
pub use self::upload::{Upload, UploadAttempt, UploadOptions};
pub use self::upload_progress::UploadProgress;

/// Stores, serves and fetches encrypted content. Every peer runs one.
pub struct BlockService {
    pub(crate) environment: Environment,
    pub(crate) store: Arc<dyn ChunkStore>,
    pub(crate) liveness: Arc<dyn Liveness>,
    pub(crate) activity: ActivityTable,
    pub(crate) confirmations: ConfirmationCache,
    pub(crate) site_copies: site_copies::SiteCopies,
    pub(crate) downloads: DownloadState,
    pub(crate) holder: HolderState,
    pub(crate) push_subscriptions: PushSubscriptions,
    pub(crate) memory_budget: Arc<MemoryBudget>,
    pub(crate) open_requests: OpenRequests,
    /// Limits the saves of this peer that spend extra bandwidth to cut latency.
    pub(crate) eager_save_budget: Mutex<TokenBucket>,
    pub(crate) occasional_save_budget: Mutex<TokenBucket>,
    pub(crate) home_push_budget: Mutex<TokenBucket>,
    pub(crate) push_budget: Mutex<PushBudget>,
    pub(crate) recent_trees: RecentTrees,
    recent_receipts: RecentReceipts,
    uplink_queue: UplinkQueue,
    last_content_call: Mutex<ContentCall>,
    roster: Arc<RosterStore>,
    sent_bytes: TrafficCounter,
    received_bytes: TrafficCounter,
    /// See [`Self::register_metrics`].
    pub(crate) late_receipts: Counter,
}

impl BlockService {
    /// Registers the request handlers. No task runs until there is a transfer or a pin.
    pub fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        store: Arc<dyn ChunkStore>,
        liveness: Arc<dyn Liveness>,
    ) -> Arc<Self> {
        let block_service = Arc::new(Self {
            environment: environment.clone(),
            store,
            liveness,
            roster,
            activity: ActivityTable::default(),
            confirmations: ConfirmationCache::default(),
            site_copies: Default::default(),
            downloads: DownloadState::default(),
            holder: HolderState::default(),
            push_subscriptions: PushSubscriptions::default(),
            memory_budget: Arc::default(),
            open_requests: OpenRequests::default(),
            eager_save_budget: Mutex::default(),
            occasional_save_budget: Mutex::default(),
            home_push_budget: Mutex::default(),
            push_budget: Mutex::default(),
            recent_trees: RecentTrees::default(),
            recent_receipts: RecentReceipts::default(),
            uplink_queue: UplinkQueue::default(),
            last_content_call: Mutex::default(),
            sent_bytes: TrafficCounter::default(),
            received_bytes: TrafficCounter::default(),
            late_receipts: Counter::default(),
        });
        environment.serve(&block_service, |block_service, _, PingRequest| async move {
            PingReply { has_impaired_disk: block_service.store.is_impaired() }
        });
        environment.serve(&block_service, Self::handle_store);
        environment.serve(&block_service, Self::handle_renewal);
        environment.serve(&block_service, Self::handle_receipt);
        environment.serve(&block_service, Self::handle_await_receipt);
        environment.serve(&block_service, Self::handle_fragment);
        environment.serve(&block_service, Self::handle_store_delta);
        environment.serve(&block_service, Self::handle_list_delta);
        environment.serve(&block_service, Self::handle_missing_objects);
        environment.serve(&block_service, Self::handle_locate);
        environment.serve(&block_service, Self::handle_confirm);
        environment.serve(&block_service, Self::handle_find_holders);
        environment.serve(&block_service, Self::handle_find_copies);
        environment.serve(&block_service, Self::handle_find_objects);
        environment.serve(&block_service, Self::handle_push);
        environment.serve(&block_service, Self::handle_subscription);
        environment.serve(&block_service, Self::handle_subscribe);
        environment.serve(&block_service, Self::handle_announce);
        environment.serve(&block_service, Self::handle_progress);
        environment.serve(&block_service, Self::handle_recent_tree);
        environment.serve_encoded(&block_service, Self::handle_fetch);
        block_service.resume_incoming_uploads();
        block_service
    }

    /// Exports the counters of object bytes sent and received, and of late receipts.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.sent_bytes.register_metric(registry, "chunk_sent_bytes", "Bytes of chunks and index pages sent");
        self.received_bytes.register_metric(
            registry,
            "chunk_received_bytes",
            "Bytes of chunks and index pages received",
        );
        let help = "Requests for receipts that were repeated or hedged because their server answered late";
        registry.register("late_receipts", help, self.late_receipts.clone());
    }

    /// Returns the environment on which this service runs.
    pub fn get_environment(&self) -> &Environment {
        &self.environment
    }

    /// On a laptop, waits until the cache would outlive this process. Reads go on if the disk is full.
    pub async fn sync_laptop_cache(&self) {
        if !self.get_topology().is_server(self.environment.peer_id)
            && let Err(error) = self.store.sync_cache_index().await
        {
            tracing::debug!(%error, "cannot sync the index of the cache");
        }
    }

    /// Returns the budget that all transfers of this peer's clients share.
    pub fn get_memory_budget(&self) -> Arc<MemoryBudget> {
        self.memory_budget.clone()
    }

    /// Returns whether the live servers that `is_usable` selects give a save of `file_key` its holders and one more host.
    /// They exclude `writer`.
    pub fn has_spare_server(
        &self,
        file_key: FileKey,
        writer: Option<PeerId>,
        is_usable: impl Fn(PeerId) -> bool,
    ) -> bool {
        let get_health =
            |server| if is_usable(server) { self.get_health(server, Tolerance::High) } else { Health::Down };
        Planner::new(&self.get_topology(), file_key, writer, &get_health).has_spare_server()
    }

    /// Returns the index of the newest roster.
    pub(crate) fn get_topology(&self) -> Arc<Topology> {
        self.roster.get_topology()
    }

    /// Combines gossiped liveness with reports and this peer's own pings, which notice a failure sooner.
    pub(crate) fn get_health(&self, server: PeerId, tolerance: Tolerance) -> Health {
        if server == self.environment.peer_id {
            Health::Responsive
        } else if !self.liveness.is_live(server) {
            let is_absent = self.liveness.get_downtime(server) >= self.roster.get_roster().get_repair_delay();
            if is_absent { Health::Absent } else { Health::Down }
        } else if self.is_suspect(server, tolerance)
            || (tolerance == Tolerance::Low && self.liveness.is_suspect(server))
        {
            Health::Suspect
        } else {
            Health::Responsive
        }
    }

    /// Returns the measured state of this peer's uplink, or else what its link class suggests.
    pub fn get_uplink_state(&self) -> UplinkState {
        self.environment.transport.get_uplink_state().unwrap_or_else(|| {
            let link = self.get_topology().get_link_class(self.environment.peer_id);
            UplinkState { bytes_per_second: link.get_upload_rate(), is_busy: false }
        })
    }

    /// Counts `objects` as sent to `receiver`.
    pub(crate) fn record_sent(&self, receiver: PeerId, objects: &[Bytes]) {
        self.sent_bytes.record_objects(self.get_topology().is_local(receiver), objects);
    }

    /// Stores `objects` from `sender` under their hashes, adds them to `protection`, and wakes those who wait for them.
    /// Returns the hashes.
    pub(crate) async fn receive_objects(
        &self,
        sender: PeerId,
        objects: Vec<Bytes>,
        protection: Option<&Protection>,
    ) -> Result<Vec<ObjectId>, StorageError> {
        let mut ids = Vec::new();
        for object in objects {
            ids.push(self.receive_object(sender, object, protection, false).await?);
        }
        Ok(ids)
    }

    /// Like [`Self::receive_objects`]. With `is_replica`, a receipt that a client waits for will soon cover `object`.
    pub(crate) async fn receive_object(
        &self,
        sender: PeerId,
        object: Bytes,
        protection: Option<&Protection>,
        is_replica: bool,
    ) -> Result<ObjectId, StorageError> {
        self.received_bytes.record_objects(self.get_topology().is_local(sender), std::slice::from_ref(&object));
        let id = ObjectId::compute(&object);
        if let Some(protection) = protection {
            protection.add(id);
        }
        match is_replica {
            true => self.store.put_for_retention(id, object).await?,
            false => self.store.put_or_buffer(id, object).await?,
        }
        self.downloads.in_flight.complete_object(id);
        Ok(id)
    }
}
