//! The sizes of the servers' disks, in proportion to which they get content.

use std::collections::BTreeMap;

use crate::ids::PeerId;

/// A recorded capacity is replaced when its server's part of the total is wrong by this factor.
const MAX_ERROR_FACTOR: f64 = 1.1;

/// The bytes that each server can retain. Only their ratios matter, so equal servers need no record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Capacities {
    recorded_bytes: BTreeMap<PeerId, u64>,
    median_bytes: u64,
}

impl Capacities {
    /// Replaces all recorded capacities.
    pub fn new(capacities: &[(PeerId, u64)]) -> Self {
        let mut sizes = Vec::from_iter(capacities.iter().map(|&(_, bytes)| bytes));
        sizes.sort_unstable();
        let median_bytes = sizes.get(sizes.len() / 2).copied().unwrap_or(0);
        Self { recorded_bytes: capacities.iter().copied().collect(), median_bytes }
    }

    /// Returns the capacity of `server`, which is at least 1. Without a record, that is the median.
    pub fn get_bytes(&self, server: PeerId) -> u64 {
        self.recorded_bytes.get(&server).map_or(self.median_bytes, |&bytes| bytes).max(1)
    }

    /// Returns whether the ratios of the `measured` capacities differ enough from these to be recorded.
    pub fn is_outdated(&self, measured: &[(PeerId, u64)]) -> bool {
        let ratios = measured.iter().map(|&(server, bytes)| bytes.max(1) as f64 / self.get_bytes(server) as f64);
        ratios.clone().fold(0.0, f64::max) > ratios.fold(f64::INFINITY, f64::min) * MAX_ERROR_FACTOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_capacities(sizes: &[u64]) -> Vec<(PeerId, u64)> {
        (0..).map(PeerId).zip(sizes.iter().copied()).collect()
    }

    #[test]
    fn only_a_change_of_the_ratios_is_recorded() {
        assert!(!Capacities::default().is_outdated(&list_capacities(&[1000, 1050, 1020])));
        assert!(Capacities::default().is_outdated(&list_capacities(&[1000, 2000, 1000])));
        let recorded = Capacities::new(&list_capacities(&[1000, 2000, 1000]));
        assert!(!recorded.is_outdated(&list_capacities(&[500, 1000, 500, 500])));
        assert!(recorded.is_outdated(&list_capacities(&[1000, 2000, 1000, 0])));
    }
}
