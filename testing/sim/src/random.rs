//! Distributions on the world's seeded generator.

use std::ops::RangeInclusive;
use std::time::Duration;

use meshdrive_simenv::World;

pub trait Distributions {
    /// Generates one of `choices`, which must not be empty.
    fn generate_choice<T: Clone>(&self, choices: &[T]) -> T;

    /// Generates `count` distinct elements of `choices`, or all if there are fewer, in random order.
    fn generate_sample<T: Clone>(&self, choices: &[T], count: usize) -> Vec<T>;

    /// Generates a duration whose logarithm is uniform, so that each order of magnitude is equally likely.
    fn generate_milliseconds(&self, range: RangeInclusive<f64>) -> Duration;

    /// Repeats each of `choices` 0 to 8 times, and one once more. Leaving kinds out of a schedule makes the others
    /// dense enough to coincide, which a uniform mix rarely does.
    fn generate_mix<T: Clone>(&self, choices: &[T]) -> Vec<T> {
        let mix = choices.iter().flat_map(|choice| vec![choice.clone(); self.generate_choice(&[0, 0, 0, 1, 2, 8])]);
        mix.chain([self.generate_choice(choices)]).collect()
    }
}

impl Distributions for World {
    fn generate_choice<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.generate_range(0..choices.len())].clone()
    }

    fn generate_sample<T: Clone>(&self, choices: &[T], count: usize) -> Vec<T> {
        let mut remaining = choices.to_vec();
        (0..count.min(choices.len())).map(|_| remaining.swap_remove(self.generate_range(0..remaining.len()))).collect()
    }

    fn generate_milliseconds(&self, range: RangeInclusive<f64>) -> Duration {
        let milliseconds = self.generate_range(range.start().ln()..=range.end().ln()).exp();
        Duration::from_micros((milliseconds * 1000.0) as u64)
    }
}
