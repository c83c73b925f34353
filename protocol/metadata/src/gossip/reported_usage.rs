//! The usage of volumes, as a laptop knows it.

use std::collections::BTreeMap;

use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;

use crate::gossip::messages::{Totals, UsageCursor, UsageReport};

/// What the servers have told a laptop.
#[derive(Default)]
pub(crate) struct ReportedUsage {
    pub totals: Mutex<Totals>,
    cursors: Mutex<BTreeMap<PeerId, UsageCursor>>,
}

impl ReportedUsage {
    pub fn get_cursor(&self, server: PeerId) -> Option<UsageCursor> {
        self.cursors.lock().get(&server).copied()
    }

    pub fn add_report(&self, server: PeerId, UsageReport { cursor, totals }: UsageReport) {
        self.cursors.lock().insert(server, cursor);
        self.totals.lock().extend(totals);
    }
}
