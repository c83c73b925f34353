//! P1: a saved write is on 3 peers besides the writer, and is never lost.

use std::collections::BTreeSet;

use super::index::{FileLog, FileState, Index, WriteLog};
use super::{Requirements, Rule, Violations};
use crate::record::{Call, ReadMode, ReadPart, Reply, Request};

const REPLICA_COUNT: usize = 3;

pub(super) fn check_durability(index: &Index<'_>, requirements: Requirements, violations: &mut Violations) {
    for log in index.writes.values() {
        check_replicas(log, violations);
    }
    if index.audit_start.is_some() {
        for (path, file) in &index.files {
            check_audit_coverage(index, path, file, violations);
        }
    } else if requirements.needs_audit {
        violations.add(Rule::Durability, "the record has no final audit".to_owned(), []);
    }
}

/// If the write was sent through several peers before a success, any of them can be its writer.
fn check_replicas(log: &WriteLog<'_>, violations: &mut Violations) {
    for &call in &log.attempts {
        let Reply::Versions(versions) = &call.reply else { continue };
        let possible_writers =
            log.attempts.iter().filter(|attempt| attempt.start <= call.end).map(|attempt| &attempt.peer);
        for version in versions.iter().filter(|version| !version.deleted) {
            let count_replicas =
                |writer| BTreeSet::from_iter(version.replicas.iter().filter(|name| *name != writer)).len();
            if possible_writers.clone().all(|writer| count_replicas(writer) < REPLICA_COUNT) {
                let message =
                    format!("{}: too few replicas besides the writer in {:?}", version.path, version.replicas);
                violations.add(Rule::Replication, message, log.attempts.iter().copied());
            }
        }
    }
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
        let is_read = version.state == Some(FileState::Absent)
            || requests.iter().any(|request| matches!(request, Request::Read { part: ReadPart::Whole, .. }));
        if !(is_listed && (is_read || is_expired())) {
            let problem = if is_listed { "could not be read" } else { "was not in the history" };
            let last_failure =
                file.calls.iter().copied().rfind(|call| index.is_audit(call) && !call.reply.is_success());
            let message = format!("{path}: version {number} {problem} in the final audit");
            violations.add(Rule::Durability, message, calls.take(1).chain(last_failure));
        }
    }
}
