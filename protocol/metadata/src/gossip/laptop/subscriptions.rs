//! The files whose next change a laptop's servers will push, so that a read needs no lookup.

use std::collections::BTreeMap;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{FileKey, Slot};

use super::attachments::ConnectionId;

/// Bounds the memory for subscriptions at about 600 KB. Reaching it drops the older half, which only costs lookups.
const MAX_SUBSCRIPTIONS: usize = 4096;
/// A subscription counts while this many connected servers have it, or all of them. One may be cut off from the drive.
const MIN_SERVER_COUNT: usize = 2;

struct Subscription {
    /// The slot that the servers know this laptop to have. The push of a newer head ends the subscription by making the
    /// slots differ, in whichever order it and the lookup's reply arrive.
    slot: Slot,
    expiry_time: MonotonicTime,
    /// The connections that have confirmed `slot`, or whose replies are pending.
    connections: Vec<ConnectionId>,
}

/// Which of the connected servers will push a file's next change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SubscriptionState {
    /// Too few, so a read needs a lookup first.
    Missing,
    /// Enough for a read, but the others should be asked again.
    Partial,
    Complete,
}

#[derive(Default)]
pub(super) struct Subscriptions(BTreeMap<FileKey, Subscription>);

impl Subscriptions {
    /// Records the slots that one lookup's replies have confirmed so far. A server with a lower slot than another lags
    /// behind, and its subscription ends when it catches up.
    pub fn update_file(
        &mut self,
        file_key: FileKey,
        slots: impl Iterator<Item = (ConnectionId, Slot)> + Clone,
        pending: &[ConnectionId],
        expiry_time: MonotonicTime,
    ) {
        let Some(slot) = slots.clone().map(|(_, slot)| slot).max() else { return };
        let confirmed = slots.filter(|&(_, other)| other == slot).map(|(connection, _)| connection);
        let connections = confirmed.chain(pending.iter().copied()).collect();
        if self.0.len() >= MAX_SUBSCRIPTIONS {
            let mut expiry_times = Vec::from_iter(self.0.values().map(|subscription| subscription.expiry_time));
            let median_time = *expiry_times.select_nth_unstable(MAX_SUBSCRIPTIONS / 2).1;
            self.0.retain(|_, subscription| subscription.expiry_time > median_time);
        }
        self.0.insert(file_key, Subscription { slot, expiry_time, connections });
    }

    /// Returns the state of `file_key`, whose stored head is at `slot`, on the current `connections`.
    pub fn get_state(
        &self,
        file_key: FileKey,
        slot: Slot,
        connections: &[ConnectionId],
        now: MonotonicTime,
    ) -> SubscriptionState {
        let subscription = self.0.get(&file_key).filter(|entry| entry.slot == slot && now < entry.expiry_time);
        let confirmed = subscription.iter().flat_map(|entry| &entry.connections);
        match confirmed.filter(|connection| connections.contains(connection)).count() {
            0 => SubscriptionState::Missing,
            count if count == connections.len() => SubscriptionState::Complete,
            count if count >= MIN_SERVER_COUNT => SubscriptionState::Partial,
            _ => SubscriptionState::Missing,
        }
    }
}
