//! A pinned read never goes back to a directory or version that precedes one which its peer has shown.

use std::collections::HashMap;

use super::{DirectoryMove, split_directory};
use crate::check::index::{Index, WriteLog};
use crate::check::pins::is_earlier_on_same_disk;
use crate::check::{Rule, Violations};
use crate::record::{Call, Change, ReadMode, ReadPart, Reply, Request, Timestamp};

/// The time between two moves from or to one name.
struct Period<'a> {
    earliest_start: Timestamp,
    /// The final name of the directory that had the name, or `None` if it cannot have had one.
    directory: Option<&'a str>,
}

/// A pinned read that returned a file.
struct Observation<'a> {
    call: &'a Call,
    path: &'a str,
    final_path: &'a str,
    etag: &'a str,
    version: u64,
    has_content: bool,
    /// The index of the first period of its directory's name that explains it.
    period_index: usize,
}

fn list_periods<'a>(moves: &[DirectoryMove<'a>], name: &'a str) -> Vec<Period<'a>> {
    let find_final_name = |later_moves: &[DirectoryMove<'a>]| {
        later_moves.iter().try_fold(name, |current, later| match current {
            _ if later.source == current => Some(later.target),
            _ if later.target == current => None,
            _ => Some(current),
        })
    };
    let first = Period { earliest_start: Timestamp(0), directory: find_final_name(moves) };
    let changes = moves.iter().enumerate().filter(|(_, change)| change.source == name || change.target == name);
    let build_period = |(index, change): (usize, &DirectoryMove<'a>)| Period {
        earliest_start: change.start,
        directory: find_final_name(&moves[index + 1..]),
    };
    [first].into_iter().chain(changes.map(build_period)).collect()
}

/// Returns whether a deletion that began before `end` can follow the version of `seen`.
fn may_be_deleted(logs: &[&WriteLog<'_>], seen: &Observation<'_>, end: Timestamp) -> bool {
    let has_saved = |log: &&&WriteLog<'_>| match log.find_success() {
        Some(Call { reply: Reply::Versions(versions), .. }) => versions.iter().any(|saved| saved.etag == seen.etag),
        _ => false,
    };
    let save_start = logs.iter().find(has_saved).map_or(Timestamp(0), |log| log.get_start());
    // A deletion that named the other directory can have been moved along with it.
    let name = split_directory(seen.path).1;
    logs.iter().any(|log| {
        log.write
            .parts
            .iter()
            .any(|part| matches!(part.change, Change::Delete) && split_directory(&part.path).1 == name)
            && log.get_start() <= end
            && log.find_success().map_or(log.is_indeterminate(), |success| save_start <= success.end)
    })
}

pub(super) fn check_pinned_reads<'a>(
    index: &Index<'a>,
    logs: &[&WriteLog<'_>],
    moves: &[DirectoryMove<'a>],
    final_paths: &HashMap<&str, &'a str>,
    violations: &mut Violations,
) {
    let mut calls = index.calls.to_vec();
    calls.sort_by_cached_key(|call| call.start);
    let mut observations: Vec<Observation<'a>> = Vec::new();
    for call in calls {
        let Request::Read { path, mode: ReadMode::Pinned, part } = &call.request else { continue };
        let name = split_directory(path).0;
        let mut periods = list_periods(moves, name);
        periods.retain(|period| period.earliest_start <= call.end);
        let earlier =
            Vec::from_iter(observations.iter().filter(|seen| {
                split_directory(seen.path).0 == name && is_earlier_on_same_disk(index, seen.call, call)
            }));
        let newest = earlier.iter().max_by_key(|seen| seen.period_index);
        let Reply::File { etag, version, .. } = &call.reply else {
            let is_denied = |seen: &&&Observation<'_>| {
                seen.path == path && seen.period_index + 1 == periods.len() && !may_be_deleted(logs, seen, call.end)
            };
            if call.reply.get_code() == "not_found"
                && let Some(seen) = earlier.iter().find(is_denied)
            {
                let message = format!("{path}: the pin of {} denies a file that was not deleted or moved", call.peer);
                violations.add(Rule::OfflineReads, message, [seen.call, call]);
            }
            continue;
        };
        // Integrity reports a version that is in no history.
        let Some(&final_path) = final_paths.get(etag.as_str()) else { continue };
        let is_explanation = |&period: &usize| periods[period].directory == Some(split_directory(final_path).0);
        let Some(period_index) = (newest.map_or(0, |seen| seen.period_index)..periods.len()).find(is_explanation)
        else {
            let message = format!("{path}: the pin of {} went back to the directory of {final_path}", call.peer);
            violations.add(Rule::MonotonicReads, message, newest.map(|seen| seen.call).into_iter().chain([call]));
            continue;
        };
        let is_newer = |seen: &&&Observation<'_>| {
            seen.has_content && (seen.path, seen.final_path) == (path, final_path) && seen.version > *version
        };
        if let Some(seen) = earlier.iter().find(is_newer) {
            let message =
                format!("{path}: the pin of {} went back from version {} to {version}", call.peer, seen.version);
            violations.add(Rule::MonotonicReads, message, [seen.call, call]);
        }
        let has_content = *part != ReadPart::Metadata;
        observations.push(Observation { call, path, final_path, etag, version: *version, has_content, period_index });
    }
}
