//! Turns the replicas that no hold covers into evictable cache entries.

use std::collections::HashSet;

use meshdrive_core::environment::Table;
use meshdrive_core::ids::ObjectId;
use meshdrive_store::Retention;
use meshdrive_swarm::Hold;

use crate::{PAGE_LENGTH, Repair};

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
        let marked = self.mark_objects().await;
        let mut cursor = None;
        while let page @ [.., last] = self.store.list_retained(Retention::Replica, cursor, PAGE_LENGTH).as_slice() {
            cursor = Some(*last);
            sweep.release_objects(&page.iter().copied().filter(|id| !marked.contains(id)).collect::<Vec<_>>());
            self.yield_to_clients().await;
        }
        self.environment.database.delete_value(SWEEP_REQUEST, []);
    }

    async fn mark_objects(&self) -> HashSet<ObjectId> {
        let mut marked = HashSet::new();
        let (mut cursor, mut last_marked): (Option<Hold>, Option<Hold>) = (None, None);
        while let page @ [.., last] = self.swarm.list_holds(cursor.as_ref(), PAGE_LENGTH).as_slice() {
            cursor = Some(*last);
            for hold in page {
                // Versions of one file share most subtrees, which need no second visit.
                let known =
                    last_marked.filter(|other| (other.file_key, other.stripes) == (hold.file_key, hold.stripes));
                // A hold that lacks an index page is no replica yet. Acquiring it retains all its objects again.
                if let Ok(ids) = self.swarm.list_held_objects(hold, known.map(|known| known.root)).await {
                    marked.extend(ids);
                    last_marked = Some(*hold);
                }
            }
            self.yield_to_clients().await;
        }
        marked
    }
}
