//! Assembles the shipped services on each simulated peer.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{KeyVersion, PeerId, PublicKey, Signature};
use meshdrive_core::roster::Roster;
use meshdrive_core::signing::{Identity, Signer};
use meshdrive_roster::testing::derive_grant_seed;
use meshdrive_roster::{Genesis, RosterStore};
use meshdrive_simenv::{DiskImage, FakeSigner, World};
use meshdrive_store::{PackStore, PackStoreOptions};
use parking_lot::Mutex;

use crate::Services;
use crate::availability::{AvailabilityLog, ObservedAvailability};
use crate::checker::Checker;
use crate::observer::observe_transport;
use crate::packs::{PackImage, SimulatedPacks};
use crate::plan::Plan;
use crate::random::Distributions;
use crate::restores::HistoryChecker;

/// A store reclaims space this often, and the holders are checked this often, in paces.
const MAINTENANCE_INTERVAL: f64 = 2.0;
/// Keeps schedules with a fast pace from spending their healing on those two.
const MIN_MAINTENANCE_PAUSE: Duration = Duration::from_millis(100);

/// Also verifies real signatures, which tickets have.
struct MixedSigner(FakeSigner);

impl Signer for MixedSigner {
    fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    fn sign(&self, digest: &[u8; 32]) -> Signature {
        self.0.sign(digest)
    }

    fn verify_ed25519(&self, public_key: &PublicKey, digest: &[u8; 32], signature: &[u8; 64]) -> bool {
        static VERIFIER: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed(SecretKey::generate()));
        self.0.verify_ed25519(public_key, digest, signature) || VERIFIER.verify_ed25519(public_key, digest, signature)
    }
}

struct State {
    /// The roster in the data directory of each peer that may be started. It survives the loss of the database.
    provisioned_peers: BTreeMap<PeerId, Arc<Genesis>>,
    running_peers: BTreeMap<PeerId, Arc<Services>>,
    newest_roster: Arc<Roster>,
}

pub struct Cluster {
    pub world: World,
    pub plan: Plan,
    /// The peers that clients call.
    pub client_peers: Vec<PeerId>,
    pub checker: Arc<Checker>,
    /// Replaces the model of `checker` in a schedule that restores most servers.
    history: Option<Arc<HistoryChecker>>,
    state: Mutex<State>,
    this: Weak<Self>,
}

/// A copy of a peer's data directory.
#[derive(Clone)]
pub struct Backup {
    database: DiskImage,
    packs: PackImage,
    roster_file: Arc<Genesis>,
}

impl Cluster {
    pub fn start(world: World, plan: Plan) -> Arc<Self> {
        let checker = Checker::new(world.clone(), plan.topology.list_peers());
        Self::start_with_checkers(world, plan, checker, None)
    }

    /// Starts a drive whose slots may be decided again, as after [`Self::restore_backup`] of most servers.
    pub fn start_for_restores(world: World, plan: Plan) -> (Arc<Self>, Arc<HistoryChecker>) {
        let checker = Checker::new(world.clone(), plan.topology.list_peers());
        let history = HistoryChecker::new(checker.clone());
        (Self::start_with_checkers(world, plan, checker, Some(history.clone())), history)
    }

    fn start_with_checkers(
        world: World,
        plan: Plan,
        checker: Arc<Checker>,
        history: Option<Arc<HistoryChecker>>,
    ) -> Arc<Self> {
        tracing::info!(?plan);
        let (peers, genesis) = (plan.topology.list_peers(), plan.topology.get_genesis());
        for (index, &first) in peers.iter().enumerate() {
            for &second in &peers[..index] {
                let is_local = plan.topology.get_site(first) == plan.topology.get_site(second);
                let latency = if is_local { Duration::from_micros(300) } else { plan.latency };
                world.set_latency(first, second, latency.mul_f64(world.generate_range(0.5..1.5)));
            }
        }
        let (provisioned_peers, running_peers) = Default::default();
        let state = Mutex::new(State { provisioned_peers, running_peers, newest_roster: genesis.get_roster().into() });
        let mut client_peers = world.generate_sample(&peers, world.generate_range(2..=5));
        client_peers.extend((plan.topology.laptop_count > 0).then_some(PeerId(plan.topology.server_count)));
        let cluster =
            Arc::new_cyclic(|this| Self { checker, world, plan, client_peers, history, state, this: this.clone() });
        (0..plan.topology.get_joining_peer().0)
            .for_each(|index| cluster.provision_peer(PeerId(index), genesis.clone()));
        cluster
    }

    pub fn provision_peer(&self, peer: PeerId, genesis: Arc<Genesis>) {
        self.state.lock().provisioned_peers.insert(peer, genesis);
        self.start_peer(peer);
    }

    /// Stops `peer` and prevents its restart.
    pub fn decommission_peer(&self, peer: PeerId) {
        self.state.lock().provisioned_peers.remove(&peer);
        self.stop_peer(peer, World::stop_peer);
    }

    pub fn is_provisioned(&self, peer: PeerId) -> bool {
        self.state.lock().provisioned_peers.contains_key(&peer)
    }

    /// Starts `peer` if it is provisioned and not running.
    pub fn start_peer(&self, peer: PeerId) {
        let genesis = self.state.lock().provisioned_peers.get(&peer).cloned();
        let Some(genesis) = genesis.filter(|_| !self.world.is_running(peer)) else { return };
        tracing::info!(%peer, "start");
        let environment = self.world.start_peer(peer);
        let environment = Environment { signer: Arc::new(MixedSigner(FakeSigner::new(peer))), ..environment };
        let roster = RosterStore::start(environment.clone(), &genesis, derive_grant_seed(peer))
            .expect("every crash leaves a valid roster");
        self.checker.lock_model().add_boot(peer, environment.boot_id);
        let (store, availability) = (self.open_store(&environment), Arc::<AvailabilityLog>::default());
        environment.spawn(Self::follow_roster_branch(self.this.clone(), peer, roster.clone()));
        if let Some(history) = &self.history {
            let services = meshdrive_drive::Services::start(environment, roster, store, |block_service| block_service);
            let services = Arc::new(Services { services, availability });
            self.set_record_lifetime(&services);
            history.watch_peer(&services);
            self.state.lock().running_peers.insert(peer, services);
            return;
        }
        let environment = observe_transport(&environment, &roster, &self.checker);
        let services = meshdrive_drive::Services::start(environment, roster, store, |block_service| {
            Arc::new(ObservedAvailability::new(
                block_service,
                availability.clone(),
                self.checker.clone(),
                self.world.clone(),
                self.plan,
            ))
        });
        self.set_record_lifetime(&services);
        let checker = self.checker.clone();
        services.heads.add_observer(Box::new(move |head| checker.check(|model| model.check_stored_head(peer, head))));
        let services = Arc::new(Services { services, availability });
        services.environment.spawn(self.checker.clone().watch_rosters(services.clone()));
        self.state.lock().running_peers.insert(peer, services);
    }

    fn set_record_lifetime(&self, services: &meshdrive_drive::Services) {
        let seconds = if self.plan.profile.collects_records { 0 } else { crate::profile::LONG_RETENTION_SECONDS };
        services.consensus.recovery.collection_clock.set_min_lifetime(Duration::from_secs(seconds));
    }

    /// Restarts `peer` with the drive's roster log once its own turns out to be a fork, as `meshdrive serve` does.
    async fn follow_roster_branch(this: Weak<Self>, peer: PeerId, roster: Arc<RosterStore>) {
        let genesis = Arc::new(roster.wait_for_replacement_log().await);
        let Some(cluster) = this.upgrade() else { return };
        tracing::info!(%peer, version = genesis.get_version(), "changes its roster branch");
        cluster.checker.add_count("changes of the roster branch", 1);
        cluster.state.lock().provisioned_peers.insert(peer, genesis);
        cluster.world.clone().schedule_action(Duration::ZERO, move |world| {
            if world.is_running(peer) {
                cluster.stop_peer(peer, World::stop_peer);
                cluster.start_peer(peer);
            }
        });
    }

    pub fn create_backup(&self, peer: PeerId) -> Backup {
        Backup {
            database: self.world.snapshot_disk(peer),
            packs: self.get_packs(peer).create_snapshot(),
            roster_file: self.state.lock().provisioned_peers[&peer].clone(),
        }
    }

    /// Stops `peer` and gives it the `state/` of `backup`, or an empty one. With `has_roster_file`, it also gets that.
    pub fn restore_backup(&self, peer: PeerId, backup: Option<Backup>, has_roster_file: bool) {
        let roster_file = backup.as_ref().filter(|_| has_roster_file).map(|backup| backup.roster_file.clone());
        let (database, packs) = backup.map(|backup| (backup.database, backup.packs)).unwrap_or_default();
        self.stop_peer(peer, |world, peer| world.restore_disk(peer, database));
        self.get_packs(peer).restore_snapshot(packs);
        self.state.lock().provisioned_peers.extend(roster_file.map(|genesis| (peer, genesis)));
    }

    /// Opens the chunk store of `environment`.
    fn open_store(&self, environment: &Environment) -> Arc<PackStore> {
        let [cache_quota, memory_cache_bytes] =
            [(); 2].map(|()| self.world.generate_choice(self.plan.topology.cache_sizes));
        let options = PackStoreOptions { cache_quota, memory_cache_bytes: memory_cache_bytes as usize };
        let packs = Arc::new(self.get_packs(environment.peer_id));
        let store = PackStore::open_simulated(packs, environment.database.clone(), options)
            .expect("every crash leaves a valid store");
        let (maintained_store, clock) = (store.clone(), environment.clone());
        let interval = self.plan.pace.mul_f64(MAINTENANCE_INTERVAL).max(MIN_MAINTENANCE_PAUSE);
        environment.spawn(async move {
            loop {
                clock.sleep(clock.generate_jitter(interval)).await;
                maintained_store.reclaim_space().await;
                maintained_store.get_health();
            }
        });
        store
    }

    pub fn get_packs(&self, peer: PeerId) -> SimulatedPacks {
        self.checker.lock_model().get_packs(peer)
    }

    /// Checks regularly that no holder has lost or collected a needed version.
    pub async fn watch_holders(self: Arc<Self>) {
        loop {
            self.world.sleep(self.plan.pace.mul_f64(MAINTENANCE_INTERVAL).max(MIN_MAINTENANCE_PAUSE)).await;
            let roster = self.find_newest_roster();
            self.checker.check(|model| model.check_holders(&roster));
        }
    }

    /// Stops `peer` cleanly, as a signal does.
    pub fn shut_down_peer(&self, peer: PeerId) {
        self.get_services(peer).inspect(|services| services.repair.stop());
        self.stop_peer(peer, World::stop_peer);
    }

    /// Ends the process of `peer` with `end_process`, which decides what its database keeps.
    pub fn stop_peer(&self, peer: PeerId, end_process: impl FnOnce(&World, PeerId)) {
        self.find_newest_roster();
        end_process(&self.world, peer);
        self.get_packs(peer).lose_unsynced_writes(&self.world);
        let services = self.state.lock().running_peers.remove(&peer);
        drop(services);
    }

    pub fn get_services(&self, peer: PeerId) -> Option<Arc<Services>> {
        self.state.lock().running_peers.get(&peer).cloned()
    }

    /// Returns the newest roster that any peer has had.
    pub fn find_newest_roster(&self) -> Arc<Roster> {
        let State { running_peers, newest_roster, .. } = &mut *self.state.lock();
        for roster in running_peers.values().map(|services| services.roster.get_roster()) {
            if roster.version > newest_roster.version {
                *newest_roster = roster;
            }
        }
        newest_roster.clone()
    }

    /// Records that a removal or demotion of `peers` has returned `key_version`, and checks all roster leases.
    pub fn add_revocation(&self, peers: &[PeerId], key_version: KeyVersion) {
        self.checker.lock_model().add_revocation(peers, key_version);
        let running_peers = self.state.lock().running_peers.clone();
        for (peer, services) in running_peers {
            if let Some(leased_version) = services.consensus.roster_lease.get_key_version() {
                self.checker.check(|model| model.check_roster_lease(peer, leased_version));
            }
        }
    }

    /// Runs `operation` as a task of `peer`. Returns `None` if the peer is down or crashes meanwhile.
    pub async fn run_on_peer<F>(&self, peer: PeerId, operation: impl FnOnce(Arc<Services>) -> F) -> Option<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        self.world.spawn_on(peer, operation(self.get_services(peer)?)).await.ok()
    }

    /// Sleeps for `pace_count` times the plan's pace on average.
    pub async fn sleep_paces(&self, pace_count: f64) {
        self.world.sleep(self.plan.pace.mul_f64(self.world.generate_range(0.0..2.0 * pace_count))).await;
    }

    pub fn has_homes(&self) -> bool {
        self.find_newest_roster().iterate_volumes().next().is_some()
    }

    pub fn is_workload_running(&self) -> bool {
        self.world.get_time() < self.plan.workload_deadline
    }
}
