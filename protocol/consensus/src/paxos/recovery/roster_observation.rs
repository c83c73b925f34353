//! Relates the collection clock to the roster.

use std::time::Duration;

use meshdrive_core::record::LogId;

use super::Recovery;
use crate::paxos::client::STEP_TIMEOUT;

/// The pause after a failed read of the roster.
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl Recovery {
    /// Makes the stamps from before this call due, once the horizon has passed the present roster.
    pub async fn observe_roster(&self) {
        let time = self.collection_clock.get_uptime();
        while self.reader.read_latest(LogId::Roster, STEP_TIMEOUT).await.is_err() {
            self.environment.sleep(RETRY_DELAY).await;
        }
        self.collection_clock.record_roster_read(time);
    }
}
