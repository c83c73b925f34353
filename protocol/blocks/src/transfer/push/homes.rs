//! Plans the push of a small save whose holders are all at its home. They send it, so that the writer waits for no uplink.

use std::collections::BTreeSet;
use std::time::Duration;

use meshdrive_core::ids::{FileKey, PeerId};

use crate::transfer::BlockService;
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::broadcast::{BroadcastPlan, PushEdge, select_push_priority};

/// The holders send each site its own copy if all those take the uplink less time than a further hop does.
const MAX_DIRECT_PUSH_TIME: Duration = Duration::from_millis(30);
/// A single copy costs this many times its transfer time, so a writer's pushes queue for at most 50 ms. A later one would
/// arrive after the off-site server is asked for it, and leave twice.
const SINGLE_COPY_COST_FACTOR: u32 = 20;

impl BlockService {
    /// Returns the edges along which `length` bytes reach the well-connected sites from `holders`, which are at this site.
    ///
    /// If the uplink has no capacity for more, one copy goes to the off-site server, which needs it anyway.
    pub(crate) fn plan_home_push(&self, file_key: FileKey, holders: &[PeerId], length: usize) -> Option<Vec<PushEdge>> {
        let (topology, uplink) = (self.get_topology(), self.get_uplink_state());
        let (&sender, receiver) = holders.first().zip(self.find_off_site_server(file_key, &BTreeSet::new()))?;
        let site_count = topology.iterate_sites().filter(|(_, site)| site.is_well_connected()).count();
        let is_direct = topology.is_well_connected(topology.local_peer)
            && !uplink.is_busy
            && uplink.compute_transfer_time(length * site_count) <= MAX_DIRECT_PUSH_TIME;
        let (mut plan, mut edges) = (BroadcastPlan::new(&topology, length), Vec::new());
        holders.iter().for_each(|&holder| if is_direct { plan.add_seed(holder) } else { plan.add_leaf(holder) });
        if !is_direct {
            let cost = uplink.compute_transfer_time(length) * SINGLE_COPY_COST_FACTOR;
            self.home_push_budget.lock().try_acquire(cost, self.environment.get_time()).then_some(())?;
            edges.push(PushEdge { sender, receiver, priority: select_push_priority(length) });
            plan.add_relayed_seed(receiver, false);
        }
        plan.add_gateways(file_key, holders, &|server| self.get_health(server, Tolerance::Low));
        edges.extend(plan.into_edges());
        Some(edges)
    }
}
