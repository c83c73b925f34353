//! Starting, pausing and crashing peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use futures::future::BoxFuture;
use meshdrive_core::environment::{Environment, Handler, Method, Runtime};
use meshdrive_core::ids::{BootId, PeerId};
use rand::RngExt;

use crate::clock::{Clock, Sleep};
use crate::disk::Disk;
use crate::signer::FakeSigner;
use crate::{Process, State, World};

/// The true wall time at which every simulation begins: 2027-01-01.
const WALL_TIME_ORIGIN_NS: i64 = 1_798_761_600_000_000_000;

/// The state of one peer. The clock and the disk outlive its processes.
#[derive(Default)]
pub(crate) struct Machine {
    /// `None` while the peer is down.
    pub boot_id: Option<BootId>,
    pub handlers: BTreeMap<Method, Handler>,
    /// `Some` while the peer is paused.
    pub deferred_wakers: Option<Vec<Waker>>,
    pub clock: Clock,
    pub disk: Disk,
}

impl Process {
    pub fn is_alive(&self, state: &mut State) -> bool {
        state.get_machine(self.peer).boot_id == Some(self.boot_id)
    }
}

impl Runtime for Process {
    fn get_time(&self) -> Duration {
        self.world.lock().read_clock(Some(self.peer))
    }

    fn get_wall_time_ns(&self) -> i64 {
        let mut state = self.world.lock();
        let true_time_ns = WALL_TIME_ORIGIN_NS + state.now.as_nanos() as i64;
        true_time_ns.saturating_add(state.get_machine(self.peer).clock.wall_offset_ns)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(Sleep::new(&self.world, Some(self.peer), duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let mut state = self.world.lock();
        if self.is_alive(&mut state) {
            state.add_task(Some(self.peer), task);
        }
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        self.world.fill_random(buffer);
    }
}

impl World {
    /// Starts `peer` on its current disk, with a new boot ID and with [`FakeSigner::new`] as its signer.
    /// If it is running, it crashes first.
    pub fn start_peer(&self, peer: PeerId) -> Environment {
        self.crash_peer(peer);
        let mut state = self.lock();
        let (now, boot_id) = (state.now, BootId(state.random.random()));
        let machine = state.get_machine(peer);
        machine.boot_id = Some(boot_id);
        machine.clock.reset(now);
        let process = Arc::new(Process { world: self.clone(), peer, boot_id });
        Environment {
            peer_id: peer,
            boot_id,
            runtime: process.clone(),
            transport: process.clone(),
            database: process,
            signer: Arc::new(FakeSigner::new(peer)),
            authorizer: Arc::default(),
            retry_budget: Arc::default(),
        }
    }

    /// Returns whether `peer` is started, paused or not.
    pub fn is_running(&self, peer: PeerId) -> bool {
        self.lock().get_machine(peer).boot_id.is_some()
    }

    /// Drops the tasks and handlers of `peer`, and a random suffix of its unsynced batches.
    pub fn crash_peer(&self, peer: PeerId) {
        let unsynced_count = self.lock().get_machine(peer).disk.count_unsynced_batches();
        self.end_process(peer, self.generate_range(0..=unsynced_count));
    }

    /// Like [`World::crash_peer`], but loses every unsynced batch.
    pub fn cut_power(&self, peer: PeerId) {
        self.end_process(peer, usize::MAX);
    }

    /// Like [`World::crash_peer`], but loses no batch.
    pub fn stop_peer(&self, peer: PeerId) {
        self.end_process(peer, 0);
    }

    fn end_process(&self, peer: PeerId, lost_batch_count: usize) {
        let mut state = self.lock();
        let machine = state.get_machine(peer);
        if machine.boot_id.take().is_none() {
            return;
        }
        machine.deferred_wakers = None;
        machine.disk.recover(lost_batch_count);
        let handlers = std::mem::take(&mut machine.handlers);
        let indexes: Vec<usize> =
            state.tasks.iter().filter(|(_, task)| task.owner == Some(peer)).map(|(index, _)| index).collect();
        let tasks: Vec<_> = indexes.into_iter().map(|index| state.tasks.remove(index)).collect();
        drop(state);
        drop((handlers, tasks));
    }

    /// Stops running the tasks of `peer`, as SIGSTOP does. Its clock advances, and messages to it are queued.
    pub fn pause_peer(&self, peer: PeerId) {
        let mut state = self.lock();
        let machine = state.get_machine(peer);
        if machine.boot_id.is_some() {
            machine.deferred_wakers.get_or_insert_default();
        }
    }

    /// Like [`World::pause_peer`], but timers stop too. The monotonic clock counts the suspend.
    pub fn suspend_peer(&self, peer: PeerId) {
        self.pause_peer(peer);
        let now = self.get_time();
        self.lock().get_machine(peer).clock.set_suspended(now, true);
    }

    /// Like [`World::pause_peer`], but only the wall clock advances, as in a virtual machine that its host has paused.
    pub fn freeze_peer(&self, peer: PeerId) {
        self.pause_peer(peer);
        let now = self.get_time();
        self.lock().get_machine(peer).clock.set_stopped(now, true);
    }

    /// Ends a pause, a suspend or a freeze.
    pub fn resume_peer(&self, peer: PeerId) {
        let now = self.get_time();
        self.lock().get_machine(peer).clock.set_stopped(now, false);
        self.lock().get_machine(peer).clock.set_suspended(now, false);
        let deferred_wakers = self.lock().get_machine(peer).deferred_wakers.take();
        deferred_wakers.into_iter().flatten().for_each(Waker::wake);
    }
}
