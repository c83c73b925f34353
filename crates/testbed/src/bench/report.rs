//! The benchmark's report, as text and as JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::BenchOptions;
use super::workload::Trial;
use crate::check::CheckReport;
use crate::record::{Fault, Timestamp};
use crate::statistics::Percentiles;

const SMALL_SIZE: u64 = 64 << 10;
const HEADLINE_SIZE: u64 = 1 << 20;
/// The resolution at which faults that were injected from outside can be matched with latency.
const INTERVAL: Duration = Duration::from_secs(10);
/// Saves scheduled this long before a fault may be in flight when it strikes, so they count toward its window.
const FAULT_LEAD: Duration = Duration::from_millis(500);

/// The latencies of a group of trials. Conflict refusals are only counted; other failures are infinite.
#[derive(Debug, Serialize)]
pub(super) struct Latencies {
    name: String,
    conflict_count: usize,
    failed_save_count: usize,
    saved_ms: Percentiles,
    visible_ms: Percentiles,
    fetch_ms: Percentiles,
    save_to_read_ms: Percentiles,
    /// The floors of the trials in `save_to_read_ms`.
    floor_ms: Percentiles,
    other_read_ms: Percentiles,
}

impl Latencies {
    fn new(name: String, trials: &[Trial], filter: impl Fn(&Trial) -> bool) -> Self {
        let (conflicts, trials): (Vec<_>, Vec<_>) = trials
            .iter()
            .filter(|trial| filter(trial))
            .partition(|trial| trial.outcome.as_ref().is_err_and(|reply| reply.is_conflict()));
        let get_saved_ms = |trial: &Trial| match trial.outcome {
            Ok(_) => trial.save_end.count_ms_since(trial.scheduled_start),
            Err(_) => f64::INFINITY,
        };
        let reads = || trials.iter().filter_map(|trial| Some((get_saved_ms(trial), trial.reads?)));
        Self {
            name,
            conflict_count: conflicts.len(),
            failed_save_count: trials.iter().filter(|trial| trial.outcome.is_err()).count(),
            saved_ms: trials.iter().map(|trial| get_saved_ms(trial)).collect(),
            visible_ms: reads().map(|(_, reads)| reads.visible_ms).collect(),
            fetch_ms: reads().map(|(_, reads)| reads.fetch_ms).collect(),
            save_to_read_ms: reads().map(|(saved_ms, reads)| saved_ms + reads.visible_ms + reads.fetch_ms).collect(),
            floor_ms: trials.iter().filter(|trial| trial.reads.is_some()).map(|trial| trial.floor_ms).collect(),
            other_read_ms: reads().map(|(_, reads)| reads.other_read_ms).collect(),
        }
    }
}

/// All groups but `by_size` hold only files of at most 1 MiB.
#[derive(Debug, Serialize)]
pub(super) struct Groups {
    headline: Latencies,
    by_size: Vec<Latencies>,
    by_link: Vec<Latencies>,
    by_fault_window: Vec<Latencies>,
    by_interval: Vec<Latencies>,
}

pub(super) fn group_trials(trials: &[Trial], faults: &[Fault], start: Timestamp) -> Groups {
    let by_size = |name: &str, limit| Latencies::new(name.to_owned(), trials, |trial| trial.size <= limit);
    let select = |name: String, filter: &dyn Fn(&Trial) -> bool| {
        Latencies::new(name, trials, |trial| trial.size <= HEADLINE_SIZE && filter(trial))
    };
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
    Groups {
        headline: by_size("up to 1 MiB", HEADLINE_SIZE),
        by_size: vec![by_size("up to 64 KiB", SMALL_SIZE), by_size("any size", u64::MAX)],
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
        let Groups { headline, by_size, by_link, by_fault_window, by_interval } = &self.groups;
        writeln!(formatter, "{}\n", self.check)?;
        for (name, percentiles) in &self.resources {
            writeln!(formatter, "{name:<36}{percentiles}")?;
        }
        writeln!(formatter, "{:<36}{}", "read of a popular file, ms", headline.other_read_ms)?;
        if let Some(percentiles) = &self.watcher_delay_ms {
            writeln!(formatter, "{:<36}{percentiles}", "success to all watchers, ms")?;
        }

        writeln!(formatter, "\nmeasured from {}; p50 / p99 in ms", self.start)?;
        let mut write_row = |name: &str, counts: [&str; 3], times: [&str; 5]| {
            let counts = counts.map(|count| format!("{count:>10}")).concat();
            writeln!(formatter, "{name:<14}{counts}{}", times.map(|time| format!("{time:>18}")).concat())
        };
        write_row("", ["saves", "failed", "conflicts"], ["saved", "visible", "bytes read", "save-to-read", "floor"])?;
        for group in [by_interval, by_link, by_fault_window, by_size].into_iter().flatten().chain([headline]) {
            let counts =
                [group.saved_ms.count, group.failed_save_count, group.conflict_count].map(|count| count.to_string());
            let times = [group.saved_ms, group.visible_ms, group.fetch_ms, group.save_to_read_ms, group.floor_ms]
                .map(|times| format!("{:.1} / {:.1}", times.p50, times.p99));
            write_row(&group.name, counts.each_ref().map(String::as_str), times.each_ref().map(String::as_str))?;
        }
        let Percentiles { p50, p99, .. } = headline.save_to_read_ms;
        write!(formatter, "\nsave-to-read up to 1 MiB: p50 {p50:.1} ms, p99 {p99:.1} ms")
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_wan::LinkClass;

    use super::*;
    use crate::bench::workload::ReadTimes;
    use crate::client::Version;
    use crate::record::Reply;

    fn build_trial(size: u64, code: Option<&str>) -> Trial {
        let problem =
            |code: &str| Reply::Problem { status: 0, code: code.into(), version: None, detail: String::new() };
        Trial {
            scheduled_start: Timestamp(0),
            size,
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
        let headline = group_trials(&trials, &[], Timestamp(0)).headline;
        assert_eq!((headline.conflict_count, headline.failed_save_count), (1, 1));
        assert_eq!(
            headline.save_to_read_ms,
            Percentiles { count: 2, p50: 123.0, p99: f64::INFINITY, max: f64::INFINITY }
        );
    }
}
