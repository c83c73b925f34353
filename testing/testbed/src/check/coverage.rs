//! A run that tests a background mechanism fails unless its record shows that mechanism at work.

use super::index::Index;
use super::retention::find_collected_prefix;
use super::{Rule, Violations};
use crate::record::Mechanism;

pub(super) fn check_coverage(index: &Index<'_>, violations: &mut Violations) {
    for &mechanism in &index.required_mechanisms {
        if count_evidence(index, mechanism) == 0 {
            violations.add(Rule::Coverage, format!("the record has no evidence of {mechanism:?}"), []);
        }
    }
}

/// Returns the number of batched records or moved objects on the disks, or of the histories that lack their start.
pub(super) fn count_evidence(index: &Index<'_>, mechanism: Mechanism) -> usize {
    let checks = index.disk_checks.iter();
    match mechanism {
        Mechanism::Batches => checks.map(|check| check.batched_record_count).max().unwrap_or(0),
        Mechanism::Rebalancing => checks.map(|check| check.moved_object_count).max().unwrap_or(0),
        Mechanism::RecordCollection => index.calls.iter().filter_map(|call| find_collected_prefix(call)).count(),
    }
}
