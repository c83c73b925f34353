//! What a server keeps in memory for one laptop: its subscriptions and the changes that it has not acknowledged.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use event_listener::Event;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, PeerId, Slot};
use meshdrive_core::volumes::Scope;

use super::quorum_sync::Round;
use crate::gossip::messages::{ByteBudget, Change, MAX_WATCHED_TREES, Poll, SUBSCRIPTION_LIFETIME, SessionId};

/// Beyond this, a laptop asks for each read instead of subscribing.
const MAX_SUBSCRIPTIONS: usize = 8192;
/// Beyond this, the session ends. It is 16 s of changes at 500 writes a second. Sessions share the records.
const MAX_QUEUED_CHANGES: usize = 8192;
/// A standby sends its changes once it has this many, about 28 KB.
const MAX_STANDBY_BATCH_LENGTH: usize = 32;
/// A session ends after this long without a request.
pub(super) const SESSION_TIMEOUT: Duration = Duration::from_secs(60);

/// Lasts until the file's first change, so the pushes to a laptop never outnumber its reads.
struct Subscription {
    /// The slot that the laptop has.
    slot: Slot,
    expiry_time: MonotonicTime,
}

pub(super) struct Session {
    pub id: SessionId,
    pub last_request_time: MonotonicTime,
    pub poll_sequence: u64,
    pub watched_trees: BTreeSet<DirectoryId>,
    /// See [`Poll::primary_server`].
    pub primary_server: Option<PeerId>,
    /// The highest of the [`Poll::sync_requests`] for each scope, and the first round that began after it.
    pub sync_requests: BTreeMap<Scope, (u64, Round)>,
    /// Wakes the poll that the server holds.
    pub updates: Event,
    subscriptions: BTreeMap<FileKey, Subscription>,
    acknowledged_count: u64,
    /// The counts that acknowledge the last change that displaced a directory, and the last that may not be delayed.
    displacement_count: u64,
    urgent_count: u64,
    queue: VecDeque<(Change, bool)>,
}

impl Session {
    pub fn new(id: SessionId) -> Self {
        Self {
            id,
            last_request_time: MonotonicTime::ZERO,
            poll_sequence: 0,
            watched_trees: BTreeSet::new(),
            primary_server: None,
            sync_requests: BTreeMap::new(),
            updates: Event::new(),
            subscriptions: BTreeMap::new(),
            acknowledged_count: 0,
            displacement_count: 0,
            urgent_count: 0,
            queue: VecDeque::new(),
        }
    }

    /// Subscribes to the first change of each file beyond its slot. Returns `false` if the session is full.
    pub fn add_subscriptions(&mut self, slots: &[(FileKey, Slot)], now: MonotonicTime) -> bool {
        if self.subscriptions.len() + slots.len() > MAX_SUBSCRIPTIONS {
            return false;
        }
        for &(file_key, slot) in slots {
            self.subscriptions.insert(file_key, Subscription { slot, expiry_time: now + SUBSCRIPTION_LIFETIME * 2 });
        }
        true
    }

    pub fn expire_subscriptions(&mut self, now: MonotonicTime) {
        self.subscriptions.retain(|_, subscription| subscription.expiry_time > now);
    }

    /// Returns whether the laptop gets every change. It does until it has acknowledged a displaced directory, which
    /// may make it watch other trees.
    pub fn is_watching_all(&self) -> bool {
        self.watched_trees.contains(&DirectoryId::ROOT) || self.acknowledged_count < self.displacement_count
    }

    /// Returns whether the queue has a few changes, which the laptop gets from its primary server, and for which no read
    /// may be waiting.
    pub fn may_delay_changes(&self) -> bool {
        self.primary_server.is_some()
            && (1..MAX_STANDBY_BATCH_LENGTH).contains(&self.queue.len())
            && self.urgent_count <= self.acknowledged_count
    }

    /// Ends the delay of the queued changes.
    pub fn expedite_changes(&mut self) {
        self.urgent_count = self.acknowledged_count + self.queue.len() as u64;
        self.updates.notify(usize::MAX);
    }

    /// Iterates over the log and the slot of each queued change.
    pub fn iterate_queued_slots(&self) -> impl Iterator<Item = (FileKey, Slot)> {
        self.queue.iter().filter_map(|(change, _)| Some((change.head.get_file_key()?, change.head.slot)))
    }

    /// Queues `change` if the laptop needs it. Returns `false` if the queue overflows.
    pub fn push_change(&mut self, file_key: FileKey, change: &Change, is_watched: bool) -> bool {
        let is_subscribed =
            self.subscriptions.get(&file_key).is_some_and(|subscription| subscription.slot < change.head.slot);
        if is_subscribed {
            self.subscriptions.remove(&file_key);
        }
        if is_subscribed || is_watched {
            self.queue.push_back((change.clone(), is_watched));
            let change_count = self.acknowledged_count + self.queue.len() as u64;
            if is_watched && change.displaces_directory {
                self.displacement_count = change_count;
            }
            if is_subscribed || change.displaces_directory {
                self.urgent_count = change_count;
            }
            if !self.may_delay_changes() || self.queue.len() == 1 {
                self.updates.notify(usize::MAX);
            }
        }
        self.queue.len() <= MAX_QUEUED_CHANGES
    }

    /// Takes the acknowledgement and the watched trees of `poll`, unless a later poll has arrived.
    pub fn apply_poll(&mut self, poll: &Poll) {
        if poll.sequence <= self.poll_sequence {
            return;
        }
        (self.poll_sequence, self.primary_server) = (poll.sequence, poll.primary_server);
        self.watched_trees = poll.watched_trees.iter().copied().take(MAX_WATCHED_TREES).collect();
        let received_count =
            poll.cursor.filter(|cursor| cursor.session_id == self.id).map_or(0, |cursor| cursor.change_count);
        while self.acknowledged_count < received_count && self.queue.pop_front().is_some() {
            self.acknowledged_count += 1;
        }
        self.updates.notify(usize::MAX);
    }

    /// Returns whether the head of a queued change meets `predicate`.
    pub fn has_head(&self, predicate: impl Fn(&CertifiedRecord) -> bool) -> bool {
        self.queue.iter().any(|(change, _)| predicate(&change.head))
    }

    pub fn count_queued_changes(&self) -> usize {
        self.queue.len()
    }

    /// Returns the oldest unacknowledged changes, and the count that acknowledges them.
    pub fn read_changes(&self) -> (Vec<(Change, bool)>, u64) {
        let mut budget = ByteBudget::new();
        let changes: Vec<_> =
            self.queue.iter().take_while(|(change, _)| budget.admit_record(&change.head)).cloned().collect();
        let change_count = self.acknowledged_count + changes.len() as u64;
        (changes, change_count)
    }
}
