//! Runs a range of seeds on several threads.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use meshdrive_sim::{
    Rule, Statistics, Violation, has_profile, is_home_restore_schedule, is_home_schedule, is_placement_schedule,
    is_resave_schedule, is_restore_schedule, run_schedule,
};
use parking_lot::Mutex;

/// Three seeds in this many run twice, to verify determinism: one of each kind of schedule.
const DETERMINISM_INTERVAL: u64 = 64;
/// Begins the line that reports a failed schedule.
pub const FAILURE_PREFIX: &str = "FAILED seed ";

thread_local! {
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

#[derive(clap::Args)]
pub struct CampaignOptions {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    pub first_seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 10_000)]
    pub count: u64,
    /// The number of threads [default: one for each core].
    #[arg(long)]
    pub threads: Option<NonZero<usize>>,
    /// Begins no schedule after this time, such as 20m.
    #[arg(long, value_parser = humantime::parse_duration)]
    pub time_limit: Option<Duration>,
    /// Begins no schedule after this many have failed.
    #[arg(long, default_value_t = 1)]
    pub max_failures: u64,
    /// Skips the seeds that do not restore most servers from backups.
    #[arg(long)]
    pub only_restores: bool,
    /// Skips the seeds that do not restart and restore the servers of a home during outages.
    #[arg(long, conflicts_with = "only_restores")]
    pub only_home_restores: bool,
    /// Skips the seeds that do not check the repetition of undone saves and revocations.
    #[arg(long, conflicts_with = "only_restores")]
    pub only_resaves: bool,
    /// Skips the seeds that do not select this profile, such as "moved directories".
    #[arg(long, conflicts_with_all = ["only_restores", "only_resaves"])]
    pub profile: Option<String>,
    /// Skips the seeds that do not check the release and the moves of copies.
    #[arg(long, conflicts_with_all = ["only_restores", "only_resaves"])]
    pub only_placements: bool,
    /// Skips the seeds without homes.
    #[arg(long, conflicts_with_all = ["only_restores", "only_resaves", "only_placements"])]
    pub only_homes: bool,
}

#[derive(Default)]
struct Totals {
    schedule_count: u64,
    failure_counts: BTreeMap<Rule, u64>,
    statistics: Statistics,
}

fn print_failure(seed: u64, cause: &str) {
    println!("{FAILURE_PREFIX}{seed}: {cause}\n  cargo run --release -p meshdrive-sim -- replay {seed}");
}

/// Runs the schedules and prints their failures and statistics. Returns whether all passed.
pub fn run_campaign(options: &CampaignOptions) -> anyhow::Result<bool> {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        default_hook(panic);
        CURRENT_SEED.get().into_iter().for_each(|seed| print_failure(seed, "Panic: see the error output"));
    }));
    let thread_count = options.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let (start_time, next_index, totals) = (Instant::now(), AtomicU64::new(0), Mutex::new(Totals::default()));
    let take_seed = || {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        let is_finished = index >= options.count
            || options.time_limit.is_some_and(|limit| start_time.elapsed() >= limit)
            || totals.lock().failure_counts.values().sum::<u64>() >= options.max_failures;
        (!is_finished).then(|| options.first_seed.wrapping_add(index))
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count.get() {
            let seeds =
                std::iter::from_fn(take_seed).filter(|&seed| !options.only_restores || is_restore_schedule(seed));
            let seeds = seeds.filter(|&seed| !options.only_home_restores || is_home_restore_schedule(seed));
            let seeds = seeds.filter(|&seed| !options.only_resaves || is_resave_schedule(seed));
            let seeds = seeds.filter(|&seed| options.profile.as_ref().is_none_or(|name| has_profile(seed, name)));
            let seeds = seeds.filter(|&seed| !options.only_placements || is_placement_schedule(seed));
            let seeds = seeds.filter(|&seed| !options.only_homes || is_home_schedule(seed));
            scope.spawn(|| seeds.for_each(|seed| run_seed(seed, &totals)));
        }
    });
    let Totals { schedule_count, failure_counts, statistics } = totals.into_inner();
    statistics.iter().for_each(|(name, count)| println!("{count:>14}  {name}"));
    let failure_count: u64 = failure_counts.values().sum();
    failure_counts.iter().for_each(|(rule, count)| println!("{count:>14}  violations of {rule:?}"));
    println!(
        "{schedule_count} schedules, {failure_count} failed, {:.0?} on {thread_count} threads",
        start_time.elapsed()
    );
    Ok(failure_count == 0)
}

fn run_seed(seed: u64, totals: &Mutex<Totals>) {
    CURRENT_SEED.set(Some(seed));
    let mut report = run_schedule(seed);
    if (seed + 1) % DETERMINISM_INTERVAL <= 2 && run_schedule(seed) != report {
        report.violation.get_or_insert(Violation::new(Rule::Determinism, "a second run of the seed differs"));
    }
    let mut totals = totals.lock();
    totals.schedule_count += 1;
    report.statistics.into_iter().for_each(|(name, count)| *totals.statistics.entry(name).or_default() += count);
    if let Some(Violation { rule, detail }) = report.violation {
        print_failure(seed, &format!("{rule:?}: {detail}"));
        *totals.failure_counts.entry(rule).or_default() += 1;
    }
}
