//! Distributions on the world's seeded generator.

use std::ops::RangeInclusive;
use std::time::Duration;

use meshdrive_simenv::World;

pub trait Distributions {
    /// Draws one of `choices`, which must not be empty.
    fn draw_choice<T: Clone>(&self, choices: &[T]) -> T;

    /// Draws `count` distinct elements of `choices`, or all if there are fewer, in random order.
    fn draw_sample<T: Clone>(&self, choices: &[T], count: usize) -> Vec<T>;

    /// Draws a duration whose logarithm is uniform, so that each order of magnitude is equally likely.
    fn draw_milliseconds(&self, range: RangeInclusive<f64>) -> Duration;

    /// Repeats each of `choices` 0 to 8 times, and one once more. Leaving kinds out of a schedule makes the others
    /// dense enough to coincide, which a uniform mix rarely does.
    fn draw_mix<T: Clone>(&self, choices: &[T]) -> Vec<T> {
        let mix = choices.iter().flat_map(|choice| vec![choice.clone(); self.draw_choice(&[0, 0, 0, 1, 2, 8])]);
        mix.chain([self.draw_choice(choices)]).collect()
    }
}

impl Distributions for World {
    fn draw_choice<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.draw_range(0..choices.len())].clone()
    }

    fn draw_sample<T: Clone>(&self, choices: &[T], count: usize) -> Vec<T> {
        let mut remaining = choices.to_vec();
        (0..count.min(choices.len())).map(|_| remaining.swap_remove(self.draw_range(0..remaining.len()))).collect()
    }

    fn draw_milliseconds(&self, range: RangeInclusive<f64>) -> Duration {
        let milliseconds = self.draw_range(range.start().ln()..=range.end().ln()).exp();
        Duration::from_micros((milliseconds * 1000.0) as u64)
    }
}
