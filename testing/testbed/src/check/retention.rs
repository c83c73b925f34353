//! P1 under garbage collection: a version is readable until it expires, and expired versions are collected.

use std::collections::HashSet;
use std::time::Duration;

use super::attribution::attribute_versions;
use super::index::{Index, group_writes};
use super::{Rule, Violations};
use crate::record::{Call, Entry, ReadMode, Reply, Request, Timestamp};

/// If the audit tries at least this many expired versions, caches cannot explain that all of them are readable.
const MIN_EXPIRED_READS: usize = 50;
/// The audit may give up on a version whose read failed less than this long before it could expire.
const RETRY_DURATION: Duration = Duration::from_secs(15);

/// Returns the path and number of each version in `entries` that may have expired by `time`.
pub(crate) fn list_expired_versions(entries: &[Entry], time: Timestamp) -> HashSet<(String, u64)> {
    let writes = group_writes(entries);
    let mut index = Index::new(entries, &writes);
    attribute_versions(&mut index, &mut Violations::default());
    let versions =
        index.files.iter().flat_map(|(path, file)| file.versions.keys().map(move |&number| (path, file, number)));
    let expired = versions.filter(|&(_, file, number)| index.may_be_expired(file, number, time));
    expired.map(|(path, _, number)| (path.clone(), number)).collect()
}

/// If `call` returned a history without its first versions, returns the path and the newest of those.
pub(super) fn find_collected_prefix(call: &Call) -> Option<(&str, u64)> {
    let (Request::History { path, .. }, Reply::Versions(versions)) = (&call.request, &call.reply) else { return None };
    versions.first().filter(|first| first.version > 1).map(|first| (path.as_str(), first.version - 1))
}

pub(super) fn check_collection(index: &Index<'_>, violations: &mut Violations) {
    for &call in &index.calls {
        if let Some((path, number)) = find_collected_prefix(call)
            && !index.may_be_collected(&index.files[path], number, call.end)
        {
            let message = format!("{path}: the history lacks version {number} before the end of its record's lifetime");
            violations.add(Rule::Collection, message, [call]);
        }
    }
}

pub(super) fn check_retention(index: &Index<'_>, violations: &mut Violations) {
    if index.retention.is_none() {
        return;
    }
    let mut expired_reads: Vec<&Call> = Vec::new();
    for (path, file) in &index.files {
        for &call in file.calls.iter().filter(|call| index.is_audit(call)) {
            let Request::Read { mode: ReadMode::Version(number), .. } = call.request else { continue };
            if index.may_be_expired(file, number, call.start) {
                expired_reads.push(call);
            }
            // Otherwise the audit's retries could outlast the retention of a version that was collected too early.
            let mut observations = file.versions.get(&number).into_iter().flat_map(|version| &version.observations);
            if !index.may_be_expired(file, number, call.start + RETRY_DURATION)
                && !observations
                    .any(|seen| matches!(seen.call.request, Request::Read { .. }) && seen.call.end >= call.end)
            {
                violations.add(
                    Rule::Retention,
                    format!("{path}: version {number} was unreadable before it expired"),
                    [call],
                );
            }
        }
    }
    if expired_reads.len() >= MIN_EXPIRED_READS && expired_reads.iter().all(|call| call.reply.is_success()) {
        violations.add(Rule::Retention, format!("none of {} expired versions was collected", expired_reads.len()), []);
    }
}
