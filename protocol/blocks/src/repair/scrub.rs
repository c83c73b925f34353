//! Reads every replica from the disk now and then. The store quarantines a corrupt one, and the next pass fetches it
//! again.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::chunk_store::Retention;
use meshdrive_core::environment::Table;
use meshdrive_core::ids::ObjectId;
use serde::{Deserialize, Serialize};

use crate::repair::Repair;

/// One row: the [`ScrubPosition`].
const SCRUB_POSITION: Table = Table(93);
/// Uptime between the end of one scrub and the start of the next.
const SCRUB_INTERVAL: Duration = Duration::from_secs(7 * 24 * 3600);
/// Slow enough not to disturb clients; 1 TB takes 14 hours.
const SCRUB_BYTES_PER_SECOND: f64 = 20e6;
/// How often the uptime is stored during the wait, so that restarts do not postpone a scrub forever.
const WAIT_STEP: Duration = Duration::from_secs(600);

#[derive(Default, Serialize, Deserialize)]
struct ScrubPosition {
    /// The uptime at the end of the last scrub.
    last_end: Duration,
    /// The last object that the current scrub has read.
    cursor: Option<ObjectId>,
}

impl Repair {
    pub(crate) async fn run_scrubs(self: Arc<Self>) {
        loop {
            self.environment.sleep(WAIT_STEP).await;
            self.retention_states.store_uptime();
            if self.retention_states.get_uptime() >= self.load_scrub_position().last_end + SCRUB_INTERVAL {
                self.scrub_replicas().await;
            }
        }
    }

    /// Verifies every replica on this server, continuing a scrub that a restart interrupted.
    pub async fn scrub_replicas(&self) {
        let mut position = self.load_scrub_position();
        for page in self.store.iterate_retained_pages(Retention::Replica, position.cursor) {
            for &id in &page {
                let length = self.store.read_from_disk(id).await.map_or(0, |object| object.len());
                self.environment.sleep(Duration::from_secs_f64(length as f64 / SCRUB_BYTES_PER_SECOND)).await;
            }
            position.cursor = page.last().copied();
            self.environment.database.put_value(SCRUB_POSITION, [], &position);
        }
        self.request_sweep();
        let position = ScrubPosition { last_end: self.retention_states.get_uptime(), cursor: None };
        self.environment.database.put_value(SCRUB_POSITION, [], &position);
    }

    fn load_scrub_position(&self) -> ScrubPosition {
        self.environment.database.get_value(SCRUB_POSITION, &[]).unwrap_or_default()
    }
}
