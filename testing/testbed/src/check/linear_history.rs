//! P2: each file has one linear history, and a stale write is refused.

use std::collections::HashMap;
use std::fmt::Debug;

use super::index::{FileLog, FileState, Index, Observation, VersionLog, WriteLog};
use super::{Rule, Violations};
use crate::record::{Call, Change, WritePart};

pub(super) fn check_linear_history(index: &Index<'_>, violations: &mut Violations) {
    for (path, file) in &index.files {
        check_agreement(path, file, violations);
        check_preconditions(path, file, violations);
        check_real_time_order(path, file, violations);
    }
    for log in index.writes.values() {
        check_refusals(index, log, violations);
        if log.write.parts.len() > 1 {
            check_atomicity(index, log, violations);
        }
    }
}

fn check_agreement(path: &str, file: &FileLog<'_>, violations: &mut Violations) {
    let mut etags = HashMap::new();
    for (number, version) in &file.versions {
        let disagreements = [
            ("etag", find_disagreement(version, |seen| seen.etag)),
            ("size", find_disagreement(version, |seen| seen.size)),
            ("lease_epoch", find_disagreement(version, |seen| seen.lease_epoch)),
            ("key_version", find_disagreement(version, |seen| seen.key_version)),
            ("member", find_disagreement(version, |seen| seen.member)),
            ("file_id", find_disagreement(version, |seen| seen.file_id)),
        ];
        for (field, disagreement) in disagreements {
            if let Some((values, calls)) = disagreement {
                violations.add(Rule::Agreement, format!("{path}: the {field} of version {number} is {values}"), calls);
            }
        }
        if let Some((etag, call)) = version.find_field(|seen| seen.etag)
            && let Some(earlier_call) = etags.insert(etag, call)
        {
            violations.add(Rule::Agreement, format!("{path}: two versions have the etag {etag}"), [earlier_call, call]);
        }
    }
}

fn find_disagreement<'a, T: PartialEq + Debug>(
    version: &VersionLog<'a>,
    get_field: impl Fn(&Observation<'a>) -> Option<T>,
) -> Option<(String, [&'a Call; 2])> {
    let (first, first_call) = version.find_field(&get_field)?;
    let (other, other_call) = version.find_field(|seen| get_field(seen).filter(|value| *value != first))?;
    Some((format!("both {first:?} and {other:?}"), [first_call, other_call]))
}

fn is_create(part: &WritePart) -> bool {
    part.base.is_none() && matches!(part.change, Change::Put(_) | Change::Move(_))
}

fn check_preconditions(path: &str, file: &FileLog<'_>, violations: &mut Violations) {
    let mut previous_state = None;
    for (&number, version) in &file.versions {
        if let Some((log, part)) = version.get_write() {
            let evidence = log.attempts.iter().copied();
            if let Some(base) = part.base.as_ref().filter(|base| base.version + 1 != number) {
                let message = format!("{path}: a write on base {} became version {number}", base.version);
                violations.add(Rule::Succession, message, evidence);
            } else if is_create(part) && matches!(previous_state, Some(&FileState::Present(_))) {
                let message = format!("{path}: a create without a base replaced a file, as version {number}");
                violations.add(Rule::Succession, message, evidence);
            }
        }
        previous_state = version.state.as_ref();
    }
}

/// Checks that no version, nor a later one, was seen before its write began.
fn check_real_time_order(path: &str, file: &FileLog<'_>, violations: &mut Violations) {
    let mut earliest: Option<&Observation<'_>> = None;
    for (number, version) in file.versions.iter().rev() {
        earliest = version.observations.iter().chain(earliest).min_by_key(|seen| seen.call.end);
        if let Some(seen) = earliest.filter(|seen| !version.may_exist_at(seen.call.end)) {
            let message =
                format!("{path}: version {} was seen before the write of version {number} began", seen.version);
            violations.add(Rule::Succession, message, [seen.call, version.candidates[0].0.attempts[0]]);
        }
    }
}

/// Checks that another write justifies each conflict. A write's own version does not: its retry must return success.
fn check_refusals(index: &Index<'_>, log: &WriteLog<'_>, violations: &mut Violations) {
    for call in &log.attempts {
        let is_rival = |version: &VersionLog<'_>| {
            version.may_exist_at(call.end)
                && version.get_write().is_none_or(|(other, _)| other.write.id != log.write.id)
        };
        let has_conflict = |part: &WritePart| {
            let file = &index.files[&part.path];
            match &part.base {
                Some(base) => file.versions.get(&(base.version + 1)).is_some_and(is_rival),
                None => is_create(part) && file.versions.values().any(is_rival),
            }
        };
        let code = call.reply.get_code();
        if !matches!(code, "stale_version" | "precondition_required") {
            continue;
        }
        let is_already_saved = log.find_success().is_some_and(|success| success.end <= call.start);
        if is_already_saved || !log.write.parts.iter().any(has_conflict) {
            let message = format!("write {} got {code}, but it was saved or had no conflict", log.write.id);
            violations.add(Rule::JustifiedRefusal, message, log.attempts.iter().copied());
        }
    }
}

fn check_atomicity(index: &Index<'_>, log: &WriteLog<'_>, violations: &mut Violations) {
    let count_candidates = |part: &WritePart| {
        let versions = index.files[&part.path].versions.values();
        let fitting =
            versions.filter(|version| version.candidates.iter().any(|(other, _)| other.write.id == log.write.id));
        fitting.map(|version| version.candidates.len()).min()
    };
    let counts: Vec<_> = log.write.parts.iter().map(count_candidates).collect();
    if counts.contains(&Some(1)) && counts.contains(&None) {
        let message = format!("write {} changed only some of its files", log.write.id);
        violations.add(Rule::Atomicity, message, log.attempts.iter().copied());
    }
}
