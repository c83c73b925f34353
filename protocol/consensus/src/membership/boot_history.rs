//! Recognizes, from the boot IDs that liveness shows, a server that keeps restarting or whose identity runs twice.
//!
//! Such a server is reachable too often to become overdue, but what it says is soon void.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{BootId, PeerId};
use serde::{Deserialize, Serialize};

/// A boot ID that lasts this long clears the history.
const STABLE_UPTIME: Duration = Duration::from_secs(15);
/// Restarts in a row, each within `STABLE_UPTIME` of uptime, that are a loop.
const MIN_RESTART_COUNT: usize = 5;
/// A boot ID never returns, except once or twice while second-hand reports lag behind a restart.
const MIN_RETURN_COUNT: usize = 5;
const MAX_HISTORY_LENGTH: usize = 16;

/// Why a server's boot ID keeps changing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Instability {
    /// It stops soon after each start.
    RestartLoop,
    /// Two processes use its identity.
    DuplicateIdentity,
}

#[derive(Default)]
struct History {
    /// The boot IDs since the last stable one, with an element for each change.
    boot_ids: VecDeque<BootId>,
    first_change_time: MonotonicTime,
    last_change_time: MonotonicTime,
}

/// The recent boot IDs of each peer.
#[derive(Default)]
pub struct BootHistories(BTreeMap<PeerId, History>);

impl BootHistories {
    /// Records the `boot_id` that `peer` has at `now`. If it is unstable, returns why, and for how long it has been.
    pub fn observe_peer(
        &mut self,
        peer: PeerId,
        boot_id: Option<BootId>,
        now: MonotonicTime,
    ) -> Option<(Instability, Duration)> {
        let history = self.0.entry(peer).or_default();
        match boot_id {
            Some(boot_id) if history.boot_ids.back() != Some(&boot_id) => {
                if history.boot_ids.len() <= 1 {
                    history.first_change_time = now;
                } else if history.boot_ids.len() == MAX_HISTORY_LENGTH {
                    history.boot_ids.pop_front();
                }
                history.boot_ids.push_back(boot_id);
                history.last_change_time = now;
            }
            Some(boot_id) if now - history.last_change_time >= STABLE_UPTIME => history.boot_ids = [boot_id].into(),
            _ => {}
        }
        let distinct_count = history.boot_ids.iter().collect::<BTreeSet<_>>().len();
        let instability = if distinct_count > MIN_RESTART_COUNT {
            Instability::RestartLoop
        } else if history.boot_ids.len() - distinct_count >= MIN_RETURN_COUNT {
            Instability::DuplicateIdentity
        } else {
            return None;
        };
        Some((instability, now - history.first_change_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Observes `boot_ids` at intervals of `period_seconds`, each twice, and returns the last result.
    fn classify_boots(boot_ids: &[u64], period_seconds: u64) -> Option<Instability> {
        let mut histories = BootHistories::default();
        let observations = boot_ids.iter().flat_map(|&id| [id, id]).zip(0..).map(|(id, index)| {
            histories.observe_peer(PeerId(0), Some(BootId(id)), Duration::from_secs(index * period_seconds))
        });
        observations.collect::<Vec<_>>().pop()?.map(|(instability, _)| instability)
    }

    #[test]
    fn only_repeated_short_boots_are_unstable() {
        assert_eq!(classify_boots(&[1, 2, 3, 4, 5, 6], 1), Some(Instability::RestartLoop));
        assert_eq!(classify_boots(&[1, 2, 1, 2, 1, 2, 1], 1), Some(Instability::DuplicateIdentity));
        assert_eq!(classify_boots(&[1, 2, 1, 2, 3], 1), None);
        assert_eq!(classify_boots(&[1, 2, 3, 4, 5, 6], 15), None);
        assert_eq!(classify_boots(&[1, 2, 3, 4, 5, 6, 6, 6], 4), None);
    }
}
