//! The writes of one peer that wait for a permit. Their keys take turns, so an import delays other directories little.

use std::collections::{BTreeMap, VecDeque};

use futures::channel::oneshot::{self, Receiver, Sender};
use meshdrive_core::environment::MonotonicTime;

pub(super) struct WaitQueue<T> {
    /// The waiters of each key in order of arrival, with their arrival times. No queue is empty.
    queues: BTreeMap<String, VecDeque<(MonotonicTime, Sender<T>)>>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<String>,
}

impl<T> Default for WaitQueue<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), turns: VecDeque::new() }
    }
}

impl<T> WaitQueue<T> {
    pub fn add_waiter(&mut self, key: &str, now: MonotonicTime) -> Receiver<T> {
        let ((sender, receiver), queue) = (oneshot::channel(), self.queues.entry(key.to_owned()).or_default());
        if queue.is_empty() {
            self.turns.push_back(key.to_owned());
        }
        queue.push_back((now, sender));
        receiver
    }

    pub fn count_waiters(&self) -> usize {
        self.queues.values().map(VecDeque::len).sum()
    }

    /// Returns the earliest arrival time of the remaining waiters.
    pub fn remove_canceled_waiters(&mut self) -> Option<MonotonicTime> {
        self.queues.values_mut().for_each(|queue| queue.retain(|(_, sender)| !sender.is_canceled()));
        self.remove_empty_queues();
        self.queues.values().map(|queue| queue[0].0).min()
    }

    pub fn take_next_waiter(&mut self) -> Option<Sender<T>> {
        let key = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&key)?;
        let (_, sender) = queue.pop_front()?;
        match queue.is_empty() {
            true => drop(self.queues.remove(&key)),
            false => self.turns.push_back(key),
        }
        Some(sender)
    }

    /// Removes the waiters that arrived at or before `arrival_time`.
    pub fn take_waiters_until(&mut self, arrival_time: MonotonicTime) -> Vec<Sender<T>> {
        let mut senders = Vec::new();
        for queue in self.queues.values_mut() {
            let count = queue.partition_point(|(time, _)| *time <= arrival_time);
            senders.extend(queue.drain(..count).map(|(_, sender)| sender));
        }
        self.remove_empty_queues();
        senders
    }

    fn remove_empty_queues(&mut self) {
        self.queues.retain(|_, queue| !queue.is_empty());
        self.turns.retain(|key| self.queues.contains_key(key));
    }
}
