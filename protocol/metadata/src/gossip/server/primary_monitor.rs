//! Tells a standby server whether its laptops get their events from their primary servers.
//!
//! The standby asks each primary whether it has the new heads, in one request for all laptops. As long as it does, the
//! laptops' standby polls stay open, so an event costs a laptop one poll and not three.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{FileKey, PeerId, Slot};
use meshdrive_core::record::LogId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::gossip::context::Context;

/// A primary gets this long to receive a head. With the reply timeout, it is what a primary's failure adds to an event.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(40);
/// Most heads in one request. So many fill the standby's batches anyway.
const MAX_CONFIRMED_HEADS: usize = 256;

/// Asks whether the receiver has a head of each file at that slot or a later one.
#[derive(Serialize, Deserialize)]
struct ConfirmHeads(BTreeMap<FileKey, Slot>);

impl Request for ConfirmHeads {
    const METHOD: Method = Method::CONFIRM_HEADS;
    type Reply = bool;
}

pub(super) struct PrimaryMonitor {
    context: Arc<Context>,
    /// Has a key for each primary whose task runs, with the heads that the task has not asked for yet.
    unconfirmed_slots: Mutex<BTreeMap<PeerId, BTreeMap<FileKey, Slot>>>,
}

impl PrimaryMonitor {
    pub fn start(context: Arc<Context>) -> Self {
        context.environment.serve(&context, |context, _, ConfirmHeads(slots)| async move {
            slots.len() <= MAX_CONFIRMED_HEADS
                && slots.into_iter().all(|(file_key, slot)| {
                    context.knows_volume(file_key.directory) && context.heads.get_slot(LogId::File(file_key)) >= slot
                })
        });
        Self { context, unconfirmed_slots: Mutex::default() }
    }

    /// Queues `slots` for `primary`. If it returns `true`, the caller must run [`Self::confirm_heads`].
    pub fn add_heads(&self, primary: PeerId, slots: impl IntoIterator<Item = (FileKey, Slot)>) -> bool {
        let mut unconfirmed_slots = self.unconfirmed_slots.lock();
        let is_new = !unconfirmed_slots.contains_key(&primary);
        let queued = unconfirmed_slots.entry(primary).or_default();
        for (file_key, slot) in slots.into_iter().take((MAX_CONFIRMED_HEADS + 1).saturating_sub(queued.len())) {
            queued.entry(file_key).and_modify(|known| *known = slot.max(*known)).or_insert(slot);
        }
        is_new
    }

    /// Asks `primary` for its queued heads until none is left. Calls `handle_failure` whenever it lacks one or is silent.
    pub async fn confirm_heads(&self, primary: PeerId, handle_failure: impl Fn()) {
        let Context { environment, liveness, .. } = &*self.context;
        loop {
            let slots = {
                let mut unconfirmed_slots = self.unconfirmed_slots.lock();
                match unconfirmed_slots.get_mut(&primary).map(std::mem::take).filter(|slots| !slots.is_empty()) {
                    Some(slots) => slots,
                    None => return drop(unconfirmed_slots.remove(&primary)),
                }
            };
            environment.sleep(CONFIRMATION_DELAY).await;
            let timeout =
                liveness.suspicions.get_reply_timeout(environment.get_time()) + liveness.estimate_round_trip(primary);
            let is_server = liveness.get_topology().is_server(primary);
            if !is_server || !environment.call(primary, &ConfirmHeads(slots), timeout).await.unwrap_or(false) {
                handle_failure();
            }
        }
    }
}
