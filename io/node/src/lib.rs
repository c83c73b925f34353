//! A running peer. It connects the protocol crates to real sockets and disks, and implements
//! [`meshdrive_core::interface::Drive`] and [`meshdrive_core::interface::Administration`] for the front ends.
//!
//! [`provision`] creates the data directory from which a [`Node`] starts.

mod administration;
mod connectivity;
mod drive;
mod explanations;
mod limits;
mod mass_changes;
mod metrics;
mod network;
pub mod provision;
mod relay_announcements;
mod relays;
mod replica_listing;
mod restarts;
mod runtime;
mod site_pins;
mod status;
mod storage;
mod syncs;
mod usage;
mod user_tokens;
mod volume_changes;
mod volume_settings;

use std::sync::Arc;

use meshdrive_core::checkpoints::MIN_RECORD_LIFETIME;
use meshdrive_core::environment::{Database, Environment};
use meshdrive_core::ids::BootId;
use meshdrive_core::roster::PeerKind;
use meshdrive_drive::Services;
use meshdrive_net::Network;
use meshdrive_roster::RosterStore;
use meshdrive_store::SqliteDatabase;
pub use meshdrive_store::set_corruption_handler;
use prometheus_client::registry::Registry;

use crate::limits::LimitReloader;
use crate::mass_changes::MassChangeCounter;
use crate::metrics::SaveMetrics;
use crate::provision::DataDirectory;
use crate::relay_announcements::RelayAnnouncer;
use crate::runtime::TokioRuntime;
use crate::usage::Usage;

/// One running peer.
pub struct Node {
    directory: DataDirectory,
    network: Arc<Network>,
    database: Arc<SqliteDatabase>,
    services: Services,
    metrics: Registry,
    save_metrics: SaveMetrics,
    full_peers: Arc<metrics::FullPeers>,
    limit_reloader: LimitReloader,
    relay_announcer: Arc<RelayAnnouncer>,
    usage: Arc<Usage>,
    sync_reports: Arc<syncs::SyncReports>,
    mass_changes: Arc<MassChangeCounter>,
}

impl std::ops::Deref for Node {
    type Target = Services;

    fn deref(&self) -> &Services {
        &self.services
    }
}

impl Node {
    /// Starts the peer of `directory` on the current Tokio runtime. It returns before the peer has caught up.
    pub async fn start(directory: DataDirectory) -> anyhow::Result<Arc<Self>> {
        let (database, store) = storage::open_storage(&directory)?;
        let network = network::bind_network(&directory)?;
        let environment = Environment {
            peer_id: directory.peer_id,
            boot_id: BootId(rand::random()),
            runtime: Arc::new(TokioRuntime::new()),
            transport: network.clone(),
            database: database.clone(),
            signer: directory.identity.clone(),
            authorizer: Arc::default(),
            retry_budget: Arc::default(),
        };
        network.persist_addresses(&environment.database);
        let roster =
            RosterStore::start(environment.clone(), &directory.genesis, directory.identity.derive_grant_seed())?;
        let limit_reloader = LimitReloader::start(&directory, network.clone(), roster.clone());
        let relay_announcer = RelayAnnouncer::start(environment.clone(), roster.clone());
        network::follow_roster(network.clone(), roster.clone(), limit_reloader.watch_relays(), &relay_announcer);
        environment.spawn(directory.refresh_roster_file(roster.clone()));
        let services =
            Services::start(environment.clone(), roster.clone(), store.clone(), |block_service| block_service);
        let min_lifetime =
            directory.config.min_record_lifetime.unwrap_or(std::time::Duration::MAX).max(MIN_RECORD_LIFETIME);
        services.consensus.recovery.collection_clock.set_min_lifetime(min_lifetime);
        network::admit_guests(&network, &roster, &services.membership);
        let (membership, identity) = (services.membership.clone(), directory.identity.clone());
        environment.spawn(network::correct_sites(network.clone(), roster.clone(), membership.clone()));
        if directory.config.kind == PeerKind::Server {
            environment.spawn(network::reclassify_sites(network.clone(), roster.clone(), membership.clone()));
        }
        environment.spawn(network::confirm_removal(network.clone(), roster, membership, identity));
        let mut metrics = Registry::with_prefix("meshdrive");
        network.register_metrics(&mut metrics);
        services.consensus.register_metrics(&mut metrics);
        services.metadata_reader.register_metrics(&mut metrics);
        services.block_service.register_metrics(&mut metrics);
        let save_metrics = SaveMetrics::register(&mut metrics);
        let (sync_reports, mass_changes) = (Arc::<syncs::SyncReports>::default(), MassChangeCounter::start(&services));
        let usage = Usage::start(&services, network.clone(), sync_reports.clone());
        let node = Arc::new(Self {
            directory,
            network,
            database,
            services,
            metrics,
            save_metrics,
            full_peers: Arc::default(),
            limit_reloader,
            relay_announcer,
            usage,
            sync_reports,
            mass_changes,
        });
        node.serve_site_pins();
        storage::start_maintenance(&node, &store);
        Ok(node)
    }

    /// Returns the metadata database, in which a front end may keep tables of its own.
    pub fn get_database(&self) -> Arc<dyn Database> {
        self.database.clone()
    }

    /// Closes the connections, so that other peers route around this one at once.
    pub async fn stop(&self) {
        self.usage.store_traffic();
        self.network.close().await;
        // The checkpoint after a large commit takes effect with the next one.
        self.commit_overlay().await;
        self.services.repair.stop();
        // Everything confirmed is durable already. This keeps the cached metadata for offline reads too.
        if let Err(error) = self.database.sync().await {
            tracing::warn!(%error, "cannot store the cached metadata");
        }
        self.commit_overlay().await;
    }

    async fn commit_overlay(&self) {
        let database = self.database.clone();
        tokio::task::spawn_blocking(move || database.commit_overlay()).await.ok();
    }
}
