//! What a peer tells others of its traffic on the site's uplink.

use serde::{Deserialize, Serialize};

use crate::rate_limit::PRIORITY_COUNT;

/// Less traffic waits for a later report.
const MIN_REPORTED_BYTES: u32 = 8 << 10;

/// One server's WAN traffic since its previous report.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// Indexed by priority.
    pub(crate) sent_bytes: [u32; PRIORITY_COUNT],
    pub(crate) acked_bytes: u32,
    /// A new measurement of the uplink, in bytes a second.
    pub(crate) measured_rate: Option<u64>,
    /// Whether there is news for other sites, however little has been sent.
    #[serde(skip)]
    pub(crate) is_urgent: bool,
}

impl Report {
    pub(crate) fn is_due(&self) -> bool {
        self.is_urgent
            || self.sent_bytes.iter().chain([&self.acked_bytes]).any(|&byte_count| byte_count >= MIN_REPORTED_BYTES)
    }
}
