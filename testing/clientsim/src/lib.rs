//! Runs a front end for two users on a simulated drive. See docs/testing/client-simulation.md.
//!
//! A front end implements [`Client`] in its own tests, and calls [`check_schedules`]. A `schedule` generates what the
//! users do, and the `checker` compares the drive before and after each step. Time is Tokio's paused clock.
#![cfg(feature = "test-util")]

mod checker;
mod client;
mod contents;
mod office;
mod other_interface;
mod schedule;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

pub use checker::{Rule, Violation};
pub use client::{Call, Client, Failure, ProgramId, Reply, UserPeer};
pub use office::{Office, run_office};
pub use other_interface::WithApiReads;

/// Replaces the seeds of [`check_schedules`], as `17` or `0..5000`.
const SEEDS_VARIABLE: &str = "MESHDRIVE_CLIENT_SEEDS";
const THREAD_COUNT: usize = 4;

/// How often each kind of step and result occurred.
pub type Statistics = BTreeMap<&'static str, u64>;

/// The result of one schedule.
pub struct Report {
    /// The first violation, at which the schedule stopped.
    pub violation: Option<Violation>,
    /// The counts up to then.
    pub statistics: Statistics,
    /// Each step, with its calls and their results.
    pub trace: Vec<String>,
}

/// Runs the schedule that `seed` selects.
pub fn run_schedule<C: Client>(seed: u64) -> Report {
    run_office(seed, async |office| schedule::run_steps::<C>(office, seed).await)
}

fn parse_seeds(text: &str) -> Option<Range<u64>> {
    match text.split_once("..") {
        Some((start, end)) => Some(start.parse().ok()?..end.parse().ok()?),
        None => text.parse().ok().map(|seed| seed..seed + 1),
    }
}

/// Runs the schedules with `seeds`, and prints and returns the sums of their statistics.
///
/// # Panics
/// If a schedule has a violation. The message has the shortest such trace.
pub fn check_schedules<C: Client>(seeds: Range<u64>) -> Statistics {
    let seeds = std::env::var(SEEDS_VARIABLE).map_or(seeds, |text| {
        parse_seeds(&text).unwrap_or_else(|| panic!("{SEEDS_VARIABLE}={text:?} is neither SEED nor START..END"))
    });
    let next_seed = AtomicU64::new(seeds.start);
    let run_seeds = || {
        let take_seed = || Some(next_seed.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed));
        Vec::from_iter(std::iter::from_fn(take_seed).map(|seed| (seed, run_schedule::<C>(seed))))
    };
    let reports = std::thread::scope(|scope| {
        let threads = [(); THREAD_COUNT].map(|()| scope.spawn(run_seeds));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().expect("a schedule has panicked")))
    });
    let mut statistics = Statistics::new();
    for (name, count) in reports.iter().flat_map(|(_, report)| &report.statistics) {
        *statistics.entry(name).or_default() += count;
    }
    println!("{} schedules: {statistics:#?}", reports.len());
    let mut failures =
        Vec::from_iter(reports.iter().filter_map(|(seed, report)| Some((seed, report.violation.as_ref()?, report))));
    failures.sort_by_cached_key(|(seed, _, report)| (report.trace.len(), **seed));
    for (seed, Violation { rule, detail }, _) in &failures {
        println!("seed {seed}: {rule:?}: {detail}");
    }
    if let Some((seed, violation, report)) = failures.first() {
        let (count, trace) = (failures.len(), report.trace.join("\n"));
        panic!(
            "{count} of {} schedules failed. {SEEDS_VARIABLE}={seed} replays:\n{trace}\n{violation:?}",
            reports.len()
        );
    }
    statistics
}
