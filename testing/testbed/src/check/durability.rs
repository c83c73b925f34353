//! P1: a saved write is on 3 peers besides the writer, and is never lost.

use std::collections::BTreeSet;

use super::index::{FileLog, FileState, Index, WriteLog};
use super::{Requirements, Rule, Violations};
use crate::homes::find_home_name;
use crate::inspection::remove_epoch;
use crate::record::{Call, ReadMode, ReadPart, Reply, Request};

pub(crate) const REPLICA_COUNT: usize = 3;

pub(super) fn check_durability(index: &Index<'_>, requirements: Requirements, violations: &mut Violations) {
    for log in index.writes.values() {
        check_replicas(index, log, violations);
    }
    // No fault of a run may undo a save, so such a report shows either a loss or a false alarm.
    for (peer, saves) in &index.undone_saves {
        violations.add(Rule::Durability, format!("{peer} reports undone saves: {saves}"), []);
    }
    if index.audit_start.is_some() {
        for (path, file) in &index.files {
            check_audit_coverage(index, path, file, violations);
        }
    } else if requirements.needs_audit {
        violations.add(Rule::Durability, "the record has no final audit".to_owned(), []);
    }
}

/// If the write was sent through several peers, the stored record names its writer. Without that record, the writer
/// is any peer whose attempt began before the success and was not refused.
pub(super) fn check_replicas(index: &Index<'_>, log: &WriteLog<'_>, violations: &mut Violations) {
    for &call in &log.attempts {
        let Reply::Versions(versions) = &call.reply else { continue };
        let senders =
            log.iter_unrefused_attempts().filter(|attempt| attempt.start <= call.end).map(|attempt| &attempt.peer);
        for version in versions.iter().filter(|version| !version.deleted) {
            let stored_writer = index.writers.get(&*remove_epoch(&version.etag));
            let mut writers = senders.clone().filter(|sender| stored_writer.is_none_or(|writer| writer == sender));
            if !writers.any(|writer| is_redundant(index, &version.path, &version.replicas, writer)) {
                let message = format!(
                    "{}: too few sites, or replicas or hosts besides the writer, in {:?}",
                    version.path, version.replicas
                );
                violations.add(Rule::Replication, message, log.attempts.iter().copied());
            }
        }
    }
}

/// Returns whether `replicas` are servers on enough hosts besides `writer`, and at two sites if the drive has two and
/// `path` is in no home.
fn is_redundant(index: &Index<'_>, path: &str, replicas: &[String], writer: &String) -> bool {
    let others = BTreeSet::from_iter(replicas.iter().filter(|name| *name != writer));
    let Some(servers) = index.servers else { return others.len() >= REPLICA_COUNT };
    let hosts = BTreeSet::from_iter(others.iter().filter_map(|&name| Some(&servers.get(name)?.host)));
    let sites = BTreeSet::from_iter(replicas.iter().filter_map(|name| Some(&servers.get(name)?.site)));
    let needs_second_site = find_home_name(path).is_none() && servers.values().any(|it| !sites.contains(&it.site));
    hosts.len() >= REPLICA_COUNT && (sites.len() > 1 || !needs_second_site)
}

fn check_audit_coverage(index: &Index<'_>, path: &str, file: &FileLog<'_>, violations: &mut Violations) {
    for (number, version) in &file.versions {
        let calls = version.observations.iter().map(|observation| observation.call);
        let requests: Vec<_> = calls.clone().filter(|call| index.is_audit(call)).map(|call| &call.request).collect();
        let is_listed = requests.iter().any(|request| matches!(request, Request::History { .. }));
        let is_last_request = |call: &&&Call| match call.request {
            Request::Read { mode, .. } => mode == ReadMode::Version(*number),
            _ => matches!(call.request, Request::History { .. }),
        };
        let is_expired = || {
            let last_request = file.calls.iter().rfind(is_last_request);
            last_request.is_some_and(|call| index.may_be_expired(file, *number, call.end))
        };
        let is_collected = || {
            let last_history = file.calls.iter().rfind(|call| matches!(call.request, Request::History { .. }));
            last_history.is_some_and(|call| call.reply.is_success() && index.may_be_collected(file, *number, call.end))
        };
        let is_read = version.state == Some(FileState::Absent)
            || requests.iter().any(|request| matches!(request, Request::Read { part: ReadPart::Whole, .. }));
        if !(is_listed && (is_read || is_expired()) || is_collected()) {
            let problem = if is_listed { "could not be read" } else { "was not in the history" };
            let last_failure =
                file.calls.iter().copied().rfind(|call| index.is_audit(call) && !call.reply.is_success());
            let message = format!("{path}: version {number} {problem} in the final audit");
            violations.add(Rule::Durability, message, calls.take(1).chain(last_failure));
        }
    }
}
