//! A running peer. It connects the protocol crates to real sockets and disks, and implements
//! [`meshdrive_drive::Drive`] and [`meshdrive_drive::Administration`] for the front ends.

mod administration;
mod drive;
mod network;
mod pins;
mod reading;
mod runtime;
mod saving;
mod status;

use std::sync::{Arc, Weak};
use std::time::Duration;

use meshdrive_core::environment::{Database, Environment};
use meshdrive_core::ids::BootId;
use meshdrive_core::roster::PeerKind;
use meshdrive_gossip::{Catalog, ServerLiveness};
use meshdrive_heads::HeadStore;
use meshdrive_lease::Consensus;
use meshdrive_membership::Membership;
use meshdrive_namespace::Namespace;
use meshdrive_net::Network;
use meshdrive_provision::DataDirectory;
use meshdrive_repair::Repair;
use meshdrive_roster::RosterStore;
use meshdrive_store::{ChunkStore, ChunkStoreOptions, SqliteDatabase};
use meshdrive_swarm::Swarm;
use prometheus_client::registry::Registry;

use crate::pins::Pins;
use crate::runtime::TokioRuntime;
use crate::saving::{FileSaver, Uploader};

const MEBIBYTE: usize = 1 << 20;
/// A laptop reuses a chunk in memory within milliseconds or not at all. Each one that stays keeps a whole allocator page
/// of up to 4 MiB resident.
const LAPTOP_CACHE_LIFETIME: Duration = Duration::from_secs(5);

/// One running peer.
pub struct Node {
    directory: DataDirectory,
    network: Arc<Network>,
    database: Arc<SqliteDatabase>,
    store: Arc<ChunkStore>,
    roster: Arc<RosterStore>,
    consensus: Arc<Consensus>,
    liveness: Arc<ServerLiveness>,
    membership: Arc<Membership>,
    catalog: Arc<Catalog>,
    swarm: Arc<Swarm>,
    repair: Arc<Repair>,
    namespace: Arc<Namespace>,
    saver: FileSaver,
    pins: Arc<Pins>,
    metrics: Registry,
}

impl Node {
    /// Starts the peer of `directory` on the current Tokio runtime. It returns before the peer has caught up.
    pub async fn start(directory: DataDirectory) -> anyhow::Result<Arc<Self>> {
        let (database, store) = open_storage(&directory)?;
        let network = network::bind_network(&directory)?;
        let environment = Environment {
            peer_id: directory.peer_id,
            boot_id: BootId(rand::random()),
            runtime: Arc::new(TokioRuntime::new()),
            transport: network.clone(),
            database: database.clone(),
            signer: directory.identity.clone(),
        };
        if directory.config.kind == PeerKind::Laptop {
            environment.spawn(expire_memory_cache(Arc::downgrade(&store)));
        }
        let roster =
            RosterStore::start(environment.clone(), &directory.genesis, directory.identity.derive_grant_seed())?;
        network::follow_roster(network.clone(), roster.clone());
        environment.spawn(directory.refresh_roster_file(roster.clone()));
        let heads = HeadStore::start(environment.clone(), roster.clone());
        let consensus = Consensus::start(environment.clone(), roster.clone(), heads.clone());
        let liveness = ServerLiveness::start(environment.clone(), roster.clone());
        let membership = Membership::start(environment.clone(), roster.clone(), consensus.clone(), liveness.clone());
        network::admit_guests(&network, &roster, &membership);
        environment.spawn(network::confirm_removal(
            network.clone(),
            roster.clone(),
            membership.clone(),
            directory.identity.clone(),
        ));
        let swarm = Swarm::start(environment.clone(), roster.clone(), store.clone(), liveness.clone());
        let catalog = Catalog::start(
            environment.clone(),
            roster.clone(),
            heads.clone(),
            consensus.clone(),
            liveness.clone(),
            swarm.clone(),
        );
        let repair = Repair::start(
            environment.clone(),
            roster.clone(),
            heads.clone(),
            consensus.clone(),
            liveness.clone(),
            swarm.clone(),
            store.clone(),
        );
        membership.set_replica_census(repair.clone());
        let uploader = Arc::new(Uploader::new(swarm.clone(), store.clone(), roster.get_roster().chunk_size));
        let namespace = Namespace::start(
            environment.clone(),
            roster.clone(),
            heads,
            consensus.clone(),
            catalog.clone(),
            uploader.clone(),
        );
        let saver = FileSaver::start(
            consensus.clone(),
            environment.clone(),
            liveness.clone(),
            namespace.clone(),
            roster.clone(),
            uploader,
        );
        let pins = Pins::start(
            environment.clone(),
            roster.clone(),
            namespace.clone(),
            catalog.clone(),
            swarm.clone(),
            store.clone(),
        );
        let mut metrics = Registry::with_prefix("meshdrive");
        network.register_metrics(&mut metrics);
        consensus.register_metrics(&mut metrics);
        catalog.register_metrics(&mut metrics);
        swarm.register_metrics(&mut metrics);
        Ok(Arc::new(Self {
            directory,
            network,
            database,
            store,
            roster,
            consensus,
            liveness,
            membership,
            catalog,
            swarm,
            repair,
            namespace,
            saver,
            pins,
            metrics,
        }))
    }

    /// Returns the metadata database, in which a front end may keep tables of its own.
    pub fn get_database(&self) -> Arc<dyn Database> {
        self.database.clone()
    }

    /// Closes the connections, so that other peers route around this one at once.
    pub async fn stop(&self) {
        self.network.close().await;
        // Everything confirmed is durable already. This keeps the cached metadata for offline reads too.
        if let Err(error) = self.database.sync().await {
            tracing::warn!(%error, "cannot store the cached metadata");
        }
    }
}

async fn expire_memory_cache(store: Weak<ChunkStore>) {
    while store.upgrade().inspect(|store| store.clear_memory_cache()).is_some() {
        tokio::time::sleep(LAPTOP_CACHE_LIFETIME).await;
    }
}

fn open_storage(directory: &DataDirectory) -> anyhow::Result<(Arc<SqliteDatabase>, Arc<ChunkStore>)> {
    // A laptop relies on the kernel's page cache, which costs its process no memory.
    let (database_cache_bytes, memory_cache_bytes) = match directory.config.kind {
        PeerKind::Server => (16 * MEBIBYTE, 32 * MEBIBYTE),
        PeerKind::Laptop => (MEBIBYTE, 2 * MEBIBYTE),
    };
    let state_directory = directory.get_state_directory();
    let database = SqliteDatabase::open(&state_directory.join("metadata.sqlite"), database_cache_bytes)?;
    let options = ChunkStoreOptions { cache_quota: directory.config.cache_quota, memory_cache_bytes };
    Ok((database.clone(), ChunkStore::open(&state_directory.join("chunks"), database, options)?))
}
