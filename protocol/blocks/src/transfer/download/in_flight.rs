//! The objects that this peer is fetching. Concurrent readers share one fetch, and neighbors wait for it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use event_listener::Event;
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::ObjectId;
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::Ticket;
use crate::transfer::policy::tracker::{Pattern, Scope};

/// Only fetches on the same route are shared. A LAN fetch may wait for a WAN fetch but never the reverse, and a short
/// read never queues behind a long one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Route(pub Scope, pub Pattern);

#[derive(Clone, Copy)]
enum Phase {
    Locating,
    Fetching(Ticket),
    /// The object is stored, or the fetch has failed or was cancelled.
    Ended,
}

/// One object's fetch on one route.
pub struct Transfer {
    route: Route,
    phase: Mutex<Phase>,
    changes: Event,
}

impl Transfer {
    /// Waits until the transfer has ended.
    pub async fn wait_for_end(&self) {
        wait_until(&self.changes, || matches!(*self.phase.lock(), Phase::Ended).then_some(())).await;
    }

    /// Waits until the transfer has ended, unless its ticket turns out to be above `ticket`.
    pub async fn wait_if_earlier(&self, ticket: Ticket) {
        let is_pending = || match *self.phase.lock() {
            Phase::Locating => true,
            Phase::Fetching(own_ticket) => own_ticket <= ticket && ticket != Ticket::Untracked,
            Phase::Ended => false,
        };
        wait_until(&self.changes, || (!is_pending()).then_some(())).await;
    }

    fn set_phase(&self, new_phase: Phase) {
        let mut phase = self.phase.lock();
        if !matches!(*phase, Phase::Ended) {
            *phase = new_phase;
            drop(phase);
            self.changes.notify(usize::MAX);
        }
    }
}

/// The running transfers of each object.
#[derive(Default)]
pub struct InFlightTable(Mutex<HashMap<ObjectId, Vec<Arc<Transfer>>>>);

impl InFlightTable {
    /// Starts a transfer on `route` for each of `ids` that has none, and joins the others.
    pub fn claim_objects(&self, route: Route, ids: impl IntoIterator<Item = ObjectId>) -> Claim<'_> {
        let mut claim = Claim { table: self, owned: BTreeMap::new(), joined: Vec::new() };
        let mut objects = self.0.lock();
        for id in ids {
            let transfers = objects.entry(id).or_default();
            if let Some(transfer) = transfers.iter().find(|transfer| transfer.route == route) {
                claim.joined.push(transfer.clone());
            } else {
                let transfer = Arc::new(Transfer { route, phase: Mutex::new(Phase::Locating), changes: Event::new() });
                transfers.push(transfer.clone());
                claim.owned.insert(id, transfer);
            }
        }
        claim
    }

    /// Returns the running transfer of `id` on `route`.
    pub fn find_transfer(&self, route: Route, id: ObjectId) -> Option<Arc<Transfer>> {
        self.0.lock().get(&id)?.iter().find(|transfer| transfer.route == route).cloned()
    }

    /// Ends every transfer of `id`, which is now stored.
    pub fn complete_object(&self, id: ObjectId) {
        let transfers = self.0.lock().remove(&id);
        transfers.iter().flatten().for_each(|transfer| transfer.set_phase(Phase::Ended));
    }
}

/// The transfers that one task performs or waits for. Dropping it ends those that it performs.
pub struct Claim<'a> {
    table: &'a InFlightTable,
    owned: BTreeMap<ObjectId, Arc<Transfer>>,
    joined: Vec<Arc<Transfer>>,
}

impl Claim<'_> {
    /// Returns whether this task must fetch `id`.
    pub fn is_owner(&self, id: ObjectId) -> bool {
        self.owned.contains_key(&id)
    }

    /// Publishes the position that the tracker assigned.
    pub fn set_ticket(&self, ticket: Ticket) {
        self.owned.values().for_each(|transfer| transfer.set_phase(Phase::Fetching(ticket)));
    }

    /// Waits until the objects that this task must fetch are stored, by whatever route.
    pub async fn wait_for_owned(&self) {
        for transfer in self.owned.values() {
            transfer.wait_for_end().await;
        }
    }

    /// Ends the transfers of this task, and waits for those of other tasks.
    pub async fn wait_for_joined(mut self) {
        let joined = std::mem::take(&mut self.joined);
        drop(self);
        for transfer in joined {
            transfer.wait_for_end().await;
        }
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut objects = self.table.0.lock();
        for (id, transfer) in &self.owned {
            if let Some(transfers) = objects.get_mut(id) {
                transfers.retain(|other| !Arc::ptr_eq(other, transfer));
                if transfers.is_empty() {
                    objects.remove(id);
                }
            }
            transfer.set_phase(Phase::Ended);
        }
    }
}

impl BlockService {
    /// Claims `ids` on `route`. The store is checked after the claim, so that no arrival is missed.
    pub(super) fn claim_missing(&self, route: Route, ids: impl Iterator<Item = ObjectId> + Clone) -> Claim<'_> {
        let table = &self.downloads.in_flight;
        let claim = table.claim_objects(route, ids.clone());
        ids.filter(|&id| self.store.contains(id)).for_each(|id| table.complete_object(id));
        claim
    }
}
