//! Records what the block service tells a peer's visibility filter, and adds outages, which the network's faults cause
//! too rarely.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use meshdrive_blocks::transfer::BlockService;
use meshdrive_core::content::{Availability, Content, Presence, TreeRoot};
use meshdrive_core::ids::FileKey;
use meshdrive_simenv::World;
use parking_lot::Mutex;

use crate::checker::Checker;
use crate::plan::Plan;
use crate::random::Distributions;

/// The answers that the visibility filter of one run of one peer has received.
#[derive(Default)]
pub struct AvailabilityLog {
    /// The virtual time at which each content was last available.
    confirmation_times: Mutex<BTreeMap<TreeRoot, Duration>>,
    /// The contents that were ever absent. A check without an answer does not count.
    denied_roots: Mutex<BTreeSet<TreeRoot>>,
}

impl AvailabilityLog {
    pub fn is_confirmed_since(&self, root: TreeRoot, time: Duration) -> bool {
        self.confirmation_times.lock().get(&root).is_some_and(|confirmation_time| *confirmation_time >= time)
    }

    pub fn was_denied(&self, root: TreeRoot) -> bool {
        self.denied_roots.lock().contains(&root)
    }
}

pub struct ObservedAvailability {
    block_service: Arc<BlockService>,
    log: Arc<AvailabilityLog>,
    checker: Arc<Checker>,
    world: World,
    plan: Plan,
    outage_probability: f64,
}

impl ObservedAvailability {
    pub fn new(
        block_service: Arc<BlockService>,
        log: Arc<AvailabilityLog>,
        checker: Arc<Checker>,
        world: World,
        plan: Plan,
    ) -> Self {
        Self {
            outage_probability: world.generate_choice(&[0.0, 0.0, 0.1, 0.5]),
            block_service,
            log,
            checker,
            world,
            plan,
        }
    }

    fn generate_outage(&self) -> bool {
        self.world.get_time() < self.plan.workload_deadline && self.world.generate_bool(self.outage_probability)
    }
}

#[async_trait]
impl Availability for ObservedAvailability {
    async fn check_contents(&self, contents: &[(FileKey, Content)], timeout: Duration) -> Vec<Presence> {
        let environment = self.block_service.get_environment();
        for (file_key, content) in contents {
            self.checker.check(|model| model.check_counted_holders(environment.peer_id, *file_key, content));
        }
        let deadline = environment.get_time() + timeout;
        if self.generate_outage() {
            environment.sleep(environment.generate_jitter(self.plan.pace).min(timeout)).await;
        }
        let mut answers = self.block_service.check_contents(contents, environment.get_remaining_time(deadline)).await;
        for ((_, content), presence) in contents.iter().zip(&mut answers) {
            if self.generate_outage() {
                *presence = Presence::Absent;
            }
            match presence {
                Presence::Present => _ = self.log.confirmation_times.lock().insert(content.root, self.world.get_time()),
                Presence::Absent => _ = self.log.denied_roots.lock().insert(content.root),
                Presence::Unknown => {}
            }
        }
        answers
    }
}
