//! Exact percentiles.

use std::fmt;

use serde::Serialize;

/// Nearest-rank percentiles of a sample. A failure is an infinite value, which JSON shows as `null`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    /// The sample's size.
    pub count: usize,
    /// The median.
    pub p50: f64,
    /// The 90th percentile.
    pub p90: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The largest value.
    pub max: f64,
}

impl FromIterator<f64> for Percentiles {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut values: Vec<_> = values.into_iter().collect();
        if values.is_empty() {
            return Self::default();
        }
        values.sort_by(f64::total_cmp);
        let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent| values[(values.len() * percent).div_ceil(100) - 1]);
        Self { count: values.len(), p50, p90, p99, max }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, p50, p90, p99, max } = self;
        write!(formatter, "p50 {p50:.1}, p90 {p90:.1}, p99 {p99:.1}, max {max:.1} (n = {count})")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p99_is_infinite_once_more_than_one_percent_fail() {
        let summarize = |failure_count| {
            let successes = (1..=100 - failure_count).map(f64::from);
            successes.chain((0..failure_count).map(|_| f64::INFINITY)).collect::<Percentiles>()
        };
        assert_eq!(summarize(1), Percentiles { count: 100, p50: 50.0, p90: 90.0, p99: 99.0, max: f64::INFINITY });
        assert_eq!(summarize(2).p99, f64::INFINITY);
    }
}
