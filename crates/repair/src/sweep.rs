//! Turns the replicas that no hold covers into evictable cache entries.

use std::collections::HashSet;

use meshdrive_core::environment::Table;
use meshdrive_core::ids::ObjectId;
use meshdrive_store::Retention;
use meshdrive_swarm::Hold;

use crate::Repair;

/// Has one row from the release of a hold until the end of the next sweep, so that a crash does not skip that sweep.
const SWEEP_REQUEST: Table = Table(92);

impl Repair {
    pub(crate) fn request_sweep(&self) {
        self.environment.database.put_value(SWEEP_REQUEST, [], &());
    }

    /// Marks and sweeps if a hold was released since the last sweep.
    pub(crate) async fn sweep_objects(&self) {
        if self.environment.database.get(SWEEP_REQUEST, &[]).is_none() {
            return;
        }
        let sweep = self.swarm.begin_sweep().await;
        let Some(marked) = self.mark_objects().await else { return };
        for mut page in self.store.iterate_retained_pages(Retention::Replica, None) {
            page.retain(|id| !marked.contains(id));
            sweep.release_objects(&page);
            self.yield_to_clients().await;
        }
        self.environment.database.delete_value(SWEEP_REQUEST, []);
    }

    /// Returns `None` if an index page cannot be read now, because its children would look unused.
    async fn mark_objects(&self) -> Option<HashSet<ObjectId>> {
        let mut marked = HashSet::new();
        let mut last_marked: Option<Hold> = None;
        for page in self.iterate_hold_pages() {
            for hold in &page {
                // Versions of one file share most subtrees, which need no second visit.
                let known =
                    last_marked.filter(|other| (other.file_key, other.stripes) == (hold.file_key, hold.stripes));
                match self.swarm.list_held_objects(hold, known.map(|known| known.root)).await {
                    Ok(ids) => {
                        marked.extend(ids);
                        last_marked = Some(*hold);
                    }
                    // A hold without its root is no replica. Acquiring it retains all its objects again.
                    Err(_) if !self.store.contains(hold.root.id) => {}
                    Err(_) => return None,
                }
            }
            self.yield_to_clients().await;
        }
        Some(marked)
    }
}
