//! Keeps only the newest rotation of the stored log with its grants.

use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::ids::RosterVersion;

use super::RosterStore;
use crate::change::RosterChange;
use crate::change::abridgement::{abridge_record, restore_grants};

impl RosterStore {
    /// Returns the slot of the newest rotation if this peer has it only without its grants.
    ///
    /// Its source then had a later one, or withheld the grants. Each pull asks for them.
    pub fn find_incomplete_rotation(&self) -> Option<RosterVersion> {
        self.keys.lock().get_incomplete_rotation()
    }

    /// Stores the one of `records` that has the grants of [`Self::find_incomplete_rotation`]. The caller holds the log's lock.
    pub(super) fn complete_rotation(&self, records: &[Arc<CertifiedRecord>]) -> Option<()> {
        let slot = self.find_incomplete_rotation()?;
        let (stored, whole) = (self.get_record(slot)?, records.iter().find(|record| record.slot == slot)?);
        let record = restore_grants(&stored, whole)?;
        let change = RosterChange::from_record(&record).ok()??;
        self.keys.lock().add_grants(slot, change.get_rotation()?);
        self.write_record(&record);
        Some(())
    }

    /// Drops the grants that the newest rotation replaces. The caller holds the log's lock, and has written that rotation.
    pub(super) fn abridge_rotations(&self) {
        let slots = self.keys.lock().take_superseded_rotations();
        for record in slots.into_iter().filter_map(|slot| abridge_record(&*self.get_record(slot)?)) {
            self.write_record(&record);
        }
    }
}
