//! Carries statements and the baseline across a clean restart, whose cost then does not depend on the size of the store.
//!
//! A boot that ends cleanly stores its final checkpoint, after its last statement. A disk with that checkpoint is no
//! snapshot from within that boot, so it has everything that the boot has stated. Such a boot is *complete*.

use std::time::Duration;

use meshdrive_core::content::Holder;
use meshdrive_core::environment::Table;
use meshdrive_core::ids::{BootId, PeerId};
use serde::{Deserialize, Serialize};

use crate::repair::Repair;
use crate::repair::baseline::Baseline;
use crate::repair::checkpoints::Checkpoints;
use crate::repair::server_view::ServerView;

/// Has the rows [`STOP_STATE_KEY`] and [`LOSS_COUNT_KEY`].
const RESTART_STATE: Table = Table(212);
/// The [`StopState`], from a clean stop until the next start.
const STOP_STATE_KEY: [u8; 1] = [0];
/// The store's loss count, from before the last pass that found all local copies intact.
const LOSS_COUNT_KEY: [u8; 1] = [1];

/// What the next start would otherwise find by reading all replica references and heads.
#[derive(Serialize, Deserialize)]
pub(crate) struct StopState {
    pub baseline: Option<Baseline>,
    pub has_pending_adoptions: bool,
}

impl Repair {
    /// Records a clean stop. The caller has closed the network, and syncs the database afterwards.
    pub fn stop(&self) {
        if self.is_server() {
            self.collect_changed_files();
            let state = StopState {
                baseline: self.baseline.lock().clone(),
                has_pending_adoptions: self.has_pending_adoptions(),
            };
            self.environment.database.put_value(RESTART_STATE, STOP_STATE_KEY, &state);
            self.store_final_checkpoint();
            self.store.record_open_packs();
            self.retention_states.store_uptime();
        }
    }

    /// Returns the state of the previous boot if that ended cleanly. It is deleted, because this boot will outdate it.
    pub(crate) fn take_stop_state(&self) -> Option<StopState> {
        let row = self.environment.database.get(RESTART_STATE, &STOP_STATE_KEY)?;
        self.environment.database.delete_value(RESTART_STATE, STOP_STATE_KEY);
        // Another release may have written it, and it is never needed.
        meshdrive_core::codec::decode(&row).ok()
    }

    /// Returns whether the store's `loss_count` has changed since the last call of [`Self::store_checked_loss_count`].
    pub(crate) fn has_unchecked_loss(&self, loss_count: u64) -> bool {
        self.environment.database.get_value(RESTART_STATE, &LOSS_COUNT_KEY) != Some(loss_count)
    }

    pub(crate) fn store_checked_loss_count(&self, loss_count: u64) {
        self.environment.database.put_value(RESTART_STATE, LOSS_COUNT_KEY, &loss_count);
    }

    /// Returns the time until the next full pass is due.
    pub(crate) fn get_full_pass_delay(&self, interval: Duration) -> Duration {
        let end_uptime = self.baseline.lock().as_ref().map(|baseline| baseline.end_uptime);
        end_uptime
            .map_or(Duration::ZERO, |uptime| (uptime + interval).saturating_sub(self.retention_states.get_uptime()))
    }

    /// Returns whether `server` is live in `view`, with a disk that has everything that it stated under `boot_id`.
    pub(crate) fn is_continued(&self, view: &ServerView, server: PeerId, boot_id: BootId) -> bool {
        let is_complete =
            |known: &Checkpoints| Some(known.boot_id) == view.get_boot_id(server) && known.is_final(boot_id);
        view.get_boot_id(server) == Some(boot_id) || self.final_checkpoints.lock().get(&server).is_some_and(is_complete)
    }

    /// Turns the statements of complete boots among `holders` into statements of the boots in `view`.
    pub(crate) fn continue_statements(&self, holders: &mut [Holder], view: &ServerView) {
        for holder in holders.iter_mut().filter(|holder| self.is_continued(view, holder.peer, holder.boot_id)) {
            holder.boot_id = view.get_boot_id(holder.peer).unwrap_or(holder.boot_id);
        }
    }
}
