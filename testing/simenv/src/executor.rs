//! Runs tasks in a fixed order, and advances virtual time when none is ready.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::BoxFuture;
use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;

use crate::{Event, State, World};

/// Periodic tasks never run out of events, so [`Simulation::block_on`] needs a limit to report a future that hangs.
const BLOCK_ON_TIMEOUT: Duration = Duration::from_secs(3600);
/// More polls than this with no event between them are a busy loop.
const MAX_CONSECUTIVE_POLLS: u32 = 2_000_000;

pub(crate) type ReadyQueue = Mutex<VecDeque<Arc<TaskWaker>>>;

pub(crate) struct TaskWaker {
    task_index: usize,
    is_queued: AtomicBool,
    queue: std::sync::Weak<ReadyQueue>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::Relaxed)
            && let Some(queue) = self.queue.upgrade()
        {
            queue.lock().push_back(self);
        }
    }
}

pub(crate) struct Task {
    /// `None` for a task that no crash or pause affects.
    pub owner: Option<PeerId>,
    waker: Arc<TaskWaker>,
    /// `None` during a poll.
    future: Option<BoxFuture<'static, ()>>,
}

impl State {
    pub fn add_task(&mut self, owner: Option<PeerId>, future: BoxFuture<'static, ()>) {
        let queue = Arc::downgrade(&self.ready_queue);
        let waker = Arc::new(TaskWaker { task_index: self.tasks.vacant_key(), is_queued: true.into(), queue });
        self.tasks.insert(Task { owner, waker: waker.clone(), future: Some(future) });
        self.ready_queue.lock().push_back(waker);
    }

    /// Returns the task of `waker`, unless it has ended. Its index may have been reused since.
    fn find_task(&mut self, waker: &Arc<TaskWaker>) -> Option<&mut Task> {
        self.tasks.get_mut(waker.task_index).filter(|task| Arc::ptr_eq(&task.waker, waker))
    }

    fn take_ready_task(&mut self) -> Option<(Option<PeerId>, Arc<TaskWaker>, BoxFuture<'static, ()>)> {
        loop {
            let waker = self.ready_queue.lock().pop_front()?;
            let Some(owner) = self.find_task(&waker).map(|task| task.owner) else { continue };
            waker.is_queued.store(false, Ordering::Relaxed);
            if let Some(deferred_wakers) = owner.and_then(|peer| self.get_machine(peer).deferred_wakers.as_mut()) {
                deferred_wakers.push(waker.into());
            } else if let Some(future) = self.tasks[waker.task_index].future.take() {
                return Some((owner, waker, future));
            }
        }
    }
}

impl World {
    /// Runs `task` outside every peer, so that no crash or pause affects it.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.lock().add_task(None, Box::pin(task));
    }

    /// Runs `task` on `peer`: it pauses with the peer, and a crash cancels the returned receiver.
    pub fn spawn_on<T: Send + 'static>(
        &self,
        peer: PeerId,
        task: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        if self.is_running(peer) {
            self.lock().add_task(Some(peer), Box::pin(async move { drop(sender.send(task.await)) }));
        }
        receiver
    }
}

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Owns a [`World`] and runs its tasks. Dropping it drops every task and handler.
pub struct Simulation {
    world: World,
}

impl Simulation {
    /// Creates a world with no peers and no faults. Equal seeds give equal runs.
    pub fn new(seed: u64) -> Self {
        Self { world: World::new(seed) }
    }

    /// Returns a handle that tasks can keep.
    pub fn get_world(&self) -> World {
        self.world.clone()
    }

    /// Runs the simulation until `future` completes. The future belongs to no peer: see [`World::spawn_on`].
    ///
    /// # Panics
    /// If `future` is still pending after one hour of virtual time.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let deadline = self.get_time() + BLOCK_ON_TIMEOUT;
        let is_woken = Arc::new(WakeFlag(true.into()));
        let waker = Waker::from(is_woken.clone());
        let mut future = pin!(future);
        loop {
            self.poll_ready_tasks();
            if !is_woken.0.swap(false, Ordering::Relaxed) {
                assert!(self.fire_next_event(deadline), "the future is pending after {BLOCK_ON_TIMEOUT:?}");
            } else if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
                return output;
            }
        }
    }

    /// Runs the simulation for `duration` of virtual time.
    pub fn run_for(&self, duration: Duration) {
        let _ = self.run_until(duration, || false);
    }

    /// Runs the simulation until `condition`, evaluated after each event, holds. Returns `false` after `timeout`.
    #[must_use]
    pub fn run_until(&self, timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let deadline = self.get_time() + timeout;
        loop {
            self.poll_ready_tasks();
            if condition() {
                return true;
            }
            if !self.fire_next_event(deadline) {
                return false;
            }
        }
    }

    fn poll_ready_tasks(&self) {
        for _ in 0..MAX_CONSECUTIVE_POLLS {
            let Some((owner, waker, mut future)) = self.lock().take_ready_task() else { return };
            let _span = tracing::error_span!("at", time = ?self.get_time(), peer = owner.map(|peer| peer.0)).entered();
            let poll = future.as_mut().poll(&mut Context::from_waker(&waker.clone().into()));
            let mut state = self.lock();
            match state.find_task(&waker) {
                Some(task) if poll.is_pending() => task.future = Some(future),
                Some(_) => drop(state.tasks.remove(waker.task_index)),
                None => {}
            }
        }
        panic!("busy loop: {MAX_CONSECUTIVE_POLLS} polls at virtual time {:?}", self.get_time());
    }

    /// Advances to the next event and fires it. If there is none until `deadline`, advances there and returns `false`.
    fn fire_next_event(&self, deadline: Duration) -> bool {
        let mut state = self.lock();
        let Some(entry) = state.events.first_entry().filter(|entry| entry.key().0 <= deadline) else {
            state.now = deadline;
            return false;
        };
        let ((time, _), event) = entry.remove_entry();
        state.now = time;
        drop(state);
        match event {
            Event::Wake(waker) => waker.wake(),
            Event::Run(action) => action(self),
        }
        true
    }
}

impl std::ops::Deref for Simulation {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl Drop for Simulation {
    fn drop(&mut self) {
        // Tasks and handlers hold environments, which hold the world.
        let state = std::mem::replace(&mut *self.lock(), State::new(0));
        drop(state);
    }
}
