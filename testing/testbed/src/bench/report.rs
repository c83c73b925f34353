//! The benchmark's report, as text and as JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::BenchOptions;
use super::save_groups::CROWD_PREFIX;
use super::workload::{ReadTimes, Trial};
use crate::check::CheckReport;
use crate::record::{Fault, Timestamp};
use crate::statistics::Percentiles;

const SMALL_SIZE: u64 = 64 << 10;
const HEADLINE_SIZE: u64 = 1 << 20;
/// The resolution at which faults that were injected from outside can be matched with latency.
const INTERVAL: Duration = Duration::from_secs(10);
/// Saves scheduled this long before a fault may be in flight when it strikes, so they count toward its window.
const FAULT_LEAD: Duration = Duration::from_millis(500);

fn is_conflict(trial: &Trial) -> bool {
    trial.outcome.as_ref().is_err_and(|reply| reply.is_conflict())
}

fn get_saved_ms(trial: &Trial) -> f64 {
    if trial.outcome.is_ok() { trial.save_end.count_ms_since(trial.scheduled_start) } else { f64::INFINITY }
}

fn get_save_to_read_ms(trial: &Trial) -> Option<f64> {
    trial.reads.map(|reads| get_saved_ms(trial) + reads.visible_ms + reads.fetch_ms)
}

/// The steps of one trial, with what identifies it in the record and the peers' logs.
#[derive(Debug, Serialize)]
struct SlowTrial {
    scheduled_start: Timestamp,
    kind: String,
    size: u64,
    /// The index of the writer's endpoint.
    writer: usize,
    saved_ms: f64,
    visible_ms: f64,
    fetch_ms: f64,
}

/// Returns the slowest 1% of the headline's trials, the slowest first.
fn list_slowest_trials(trials: &[Trial]) -> Vec<SlowTrial> {
    let trials = trials.iter().filter(|trial| trial.size <= HEADLINE_SIZE && !is_conflict(trial));
    let describe_trial = |trial: &Trial| {
        let (&Trial { scheduled_start, size, writer, .. }, ReadTimes { visible_ms, fetch_ms, .. }) =
            (trial, trial.reads?);
        let (kind, saved_ms) = (trial.kind.clone(), get_saved_ms(trial));
        Some(SlowTrial { scheduled_start, kind, size, writer, saved_ms, visible_ms, fetch_ms })
    };
    let mut slowest: Vec<_> = trials.filter_map(describe_trial).collect();
    let get_total_ms = |trial: &SlowTrial| trial.saved_ms + trial.visible_ms + trial.fetch_ms;
    slowest.sort_by(|first, second| get_total_ms(second).total_cmp(&get_total_ms(first)));
    slowest.truncate(slowest.len().div_ceil(100));
    slowest
}

fn count_kinds(trials: &[SlowTrial]) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    trials.iter().for_each(|trial| *counts.entry(trial.kind.clone()).or_default() += 1);
    counts
}

/// The latencies of a group of trials. Conflict refusals are only counted; other failures are infinite.
#[derive(Debug, Serialize)]
pub(super) struct Latencies {
    name: String,
    conflict_count: usize,
    failed_save_count: usize,
    /// The failed saves, by the code of their reply, and the time until it.
    failure_ms: BTreeMap<String, Percentiles>,
    failed_read_count: usize,
    saved_ms: Percentiles,
    /// Without the failed saves.
    successful_save_ms: Percentiles,
    visible_ms: Percentiles,
    fetch_ms: Percentiles,
    save_to_read_ms: Percentiles,
    /// The floors of the trials in `save_to_read_ms`.
    floor_ms: Percentiles,
    other_read_ms: Percentiles,
}

impl Latencies {
    fn new(name: String, trials: &[Trial], filter: impl Fn(&Trial) -> bool) -> Self {
        let (conflicts, trials): (Vec<_>, Vec<_>) =
            trials.iter().filter(|trial| filter(trial)).partition(|trial| is_conflict(trial));
        let reads = || trials.iter().filter_map(|trial| trial.reads);
        let mut failure_ms: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (trial, reply) in trials.iter().filter_map(|trial| Some((trial, trial.outcome.as_ref().err()?))) {
            let duration_ms = trial.save_end.count_ms_since(trial.scheduled_start);
            failure_ms.entry(reply.get_code().to_owned()).or_default().push(duration_ms);
        }
        Self {
            name,
            failure_ms: failure_ms.into_iter().map(|(code, times)| (code, times.into_iter().collect())).collect(),
            conflict_count: conflicts.len(),
            failed_save_count: trials.iter().filter(|trial| trial.outcome.is_err()).count(),
            saved_ms: trials.iter().map(|trial| get_saved_ms(trial)).collect(),
            successful_save_ms: trials.iter().map(|trial| get_saved_ms(trial)).filter(|ms| ms.is_finite()).collect(),
            failed_read_count: reads().filter(|reads| reads.other_read_ms.is_infinite()).count(),
            visible_ms: reads().map(|reads| reads.visible_ms).collect(),
            fetch_ms: reads().map(|reads| reads.fetch_ms).collect(),
            save_to_read_ms: trials.iter().filter_map(|trial| get_save_to_read_ms(trial)).collect(),
            floor_ms: trials.iter().filter(|trial| trial.reads.is_some()).map(|trial| trial.floor_ms).collect(),
            other_read_ms: reads().map(|reads| reads.other_read_ms).collect(),
        }
    }
}

/// All groups but `by_size` hold only files of at most 1 MiB.
#[derive(Debug, Serialize)]
pub(super) struct Groups {
    headline: Latencies,
    by_size: Vec<Latencies>,
    by_kind: Vec<Latencies>,
    slowest_kinds: BTreeMap<String, usize>,
    slowest_trials: Vec<SlowTrial>,
    by_link: Vec<Latencies>,
    by_fault_window: Vec<Latencies>,
    by_interval: Vec<Latencies>,
}

pub(super) fn group_trials(trials: &[Trial], faults: &[Fault], start: Timestamp) -> Groups {
    let by_size = |name: &str, limit| Latencies::new(name.to_owned(), trials, |trial| trial.size <= limit);
    let select = |name: String, filter: &dyn Fn(&Trial) -> bool| {
        Latencies::new(name, trials, |trial| trial.size <= HEADLINE_SIZE && filter(trial))
    };
    let kinds = BTreeSet::from_iter(trials.iter().map(|trial| &trial.kind));
    let by_kind = kinds.into_iter().map(|kind| select(kind.clone(), &|trial| trial.kind == *kind));
    let links = BTreeSet::from_iter(trials.iter().map(|trial| trial.link));
    let by_link = links.into_iter().map(|link| select(format!("link {link}"), &|trial| trial.link == link));
    let windows = ["before fault", "during fault", "after fault"].into_iter().filter(|_| !faults.is_empty());
    let get_window_index = |time: Timestamp| {
        let last_end = faults.iter().filter(|fault| fault.start <= time + FAULT_LEAD).map(|fault| fault.end).max();
        last_end.map_or(0, |end| if time < end { 1 } else { 2 })
    };
    let by_fault_window = windows
        .enumerate()
        .map(|(index, name)| select(name.to_owned(), &|trial| get_window_index(trial.scheduled_start) == index));
    let intervals = (0..).map(|index| start + INTERVAL * index);
    let intervals = intervals.take_while(|&time| trials.last().is_some_and(|last| time <= last.scheduled_start));
    let by_interval = intervals.map(|time| {
        select(format!("from {:?}", time - start), &|trial| (time..time + INTERVAL).contains(&trial.scheduled_start))
    });
    let slowest_trials = list_slowest_trials(trials);
    Groups {
        headline: by_size("up to 1 MiB", HEADLINE_SIZE),
        by_size: vec![
            by_size("up to 64 KiB", SMALL_SIZE),
            by_size("any size", u64::MAX),
            select("without crowds".to_owned(), &|trial| !trial.kind.starts_with(CROWD_PREFIX)),
        ],
        by_kind: by_kind.collect(),
        slowest_kinds: count_kinds(&slowest_trials),
        slowest_trials,
        by_link: by_link.collect(),
        by_fault_window: by_fault_window.collect(),
        by_interval: by_interval.collect(),
    }
}

#[derive(Debug, Serialize)]
pub(super) struct BenchReport {
    pub options: BenchOptions,
    pub start: Timestamp,
    pub check: CheckReport,
    pub resources: BTreeMap<String, Percentiles>,
    pub watcher_delay_ms: Option<Percentiles>,
    #[serde(flatten)]
    pub groups: Groups,
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Groups { headline, by_size, by_kind, slowest_kinds, by_link, by_fault_window, by_interval, .. } =
            &self.groups;
        writeln!(formatter, "{}\n", self.check)?;
        for (name, percentiles) in &self.resources {
            writeln!(formatter, "{name:<36}{percentiles}")?;
        }
        writeln!(formatter, "{:<36}{}", "read of a popular file, ms", headline.other_read_ms)?;
        for (code, percentiles) in &headline.failure_ms {
            writeln!(formatter, "{:<36}{percentiles}", format!("saves with {code}, ms"))?;
        }
        writeln!(formatter, "{:<36}{}", "successful saves, ms", headline.successful_save_ms)?;
        if let Some(percentiles) = &self.watcher_delay_ms {
            writeln!(formatter, "{:<36}{percentiles}", "success to all watchers, ms")?;
        }

        writeln!(formatter, "\nmeasured from {}; p50 / p99 in ms", self.start)?;
        let mut write_row = |name: &str, counts: [&str; 3], times: [&str; 5]| {
            let counts = counts.map(|count| format!("{count:>10}")).concat();
            writeln!(formatter, "{name:<18}{counts}{}", times.map(|time| format!("{time:>18}")).concat())
        };
        write_row("", ["saves", "failed", "conflicts"], ["saved", "visible", "bytes read", "save-to-read", "floor"])?;
        for group in [by_interval, by_kind, by_link, by_fault_window, by_size].into_iter().flatten().chain([headline]) {
            let counts =
                [group.saved_ms.count, group.failed_save_count, group.conflict_count].map(|count| count.to_string());
            let times = [group.saved_ms, group.visible_ms, group.fetch_ms, group.save_to_read_ms, group.floor_ms]
                .map(|times| format!("{:.1} / {:.1}", times.p50, times.p99));
            write_row(&group.name, counts.each_ref().map(String::as_str), times.each_ref().map(String::as_str))?;
        }
        writeln!(formatter, "\nthe slowest 1% by kind of save: {slowest_kinds:?}")?;
        let Percentiles { p50, p99, .. } = headline.save_to_read_ms;
        write!(formatter, "save-to-read up to 1 MiB: p50 {p50:.1} ms, p99 {p99:.1} ms")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::Version;
    use crate::record::Reply;
    use crate::wan::LinkClass;

    fn build_trial(size: u64, code: Option<&str>) -> Trial {
        let problem =
            |code: &str| Reply::Problem { status: 0, code: code.into(), version: None, detail: String::new() };
        Trial {
            scheduled_start: Timestamp(0),
            kind: code.unwrap_or("create").to_owned(),
            size,
            payload_bytes: size,
            writer: 0,
            reader: 1,
            link: LinkClass::Fibre,
            floor_ms: 0.0,
            save_end: Timestamp(100_000),
            outcome: code.map_or(Ok(Version::default()), |code| Err(problem(code))),
            reads: Some(ReadTimes { visible_ms: 20.0, fetch_ms: 3.0, other_read_ms: 1.0 }),
        }
    }

    #[test]
    fn the_headline_counts_failures_as_infinite_and_omits_conflicts_and_large_files() {
        let trials = [
            build_trial(HEADLINE_SIZE, None),
            build_trial(1, Some("unavailable")),
            build_trial(1, Some("stale_version")),
            build_trial(HEADLINE_SIZE + 1, None),
        ];
        let Groups { headline, slowest_kinds, .. } = group_trials(&trials, &[], Timestamp(0));
        assert_eq!(slowest_kinds, [("unavailable".to_owned(), 1)].into());
        assert_eq!((headline.conflict_count, headline.failed_save_count), (1, 1));
        assert_eq!(
            headline.save_to_read_ms,
            Percentiles { count: 2, p50: 123.0, p90: f64::INFINITY, p99: f64::INFINITY, max: f64::INFINITY }
        );
    }
}
