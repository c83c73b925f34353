//! P1 and P2 while directories are moved and removed. The last walk of the audit shows where each write ended up.

use std::collections::{BTreeMap, HashMap};

use super::index::{Index, WriteLog};
use super::{Rule, Violations};
use crate::content::WriteId;
use crate::record::{Call, Reply, split_path};

pub(super) fn check_directories(index: &Index<'_>, violations: &mut Violations) {
    if index.audit_start.is_none() {
        return violations.add(Rule::Reachability, "the record has no final audit".to_owned(), []);
    }
    let mut reads_by_write: HashMap<WriteId, Vec<&Call>> = HashMap::new();
    let mut listings_by_name: HashMap<&str, Vec<&Call>> = HashMap::new();
    for &call in &index.calls {
        match &call.reply {
            Reply::File { content, .. } if index.is_audit(call) => {
                content.list_writes().into_iter().for_each(|id| reads_by_write.entry(id).or_default().push(call));
            }
            Reply::Listing(entries) => {
                entries.iter().for_each(|entry| listings_by_name.entry(&entry.name).or_default().push(call));
            }
            _ => {}
        }
    }
    let (moves, file_writes): (Vec<_>, Vec<_>) = index.writes.values().partition(|log| log.write.parts.len() > 1);
    for log in file_writes {
        check_file_write(log, reads_by_write.get(&log.write.id).map_or(&[], Vec::as_slice), violations);
    }
    check_moves(index, &moves, &listings_by_name, violations);
    index.writes.values().for_each(|log| check_retries(log, violations));
}

/// `reads` has one read of the audit for each occurrence of the write's cell.
pub(super) fn check_file_write(log: &WriteLog<'_>, reads: &[&Call], violations: &mut Violations) {
    let (rule, problem) = match reads.len() {
        0 if log.find_success().is_some() => (Rule::Reachability, "was saved, but is at no path"),
        1 if is_refused(log) => (Rule::ExactlyOnce, "was refused, but applied"),
        0 | 1 => return,
        _ => (Rule::ExactlyOnce, "is in the tree more than once"),
    };
    violations.add(rule, format!("write {} {problem}", log.write.id), log.attempts.iter().chain(reads).copied());
}

fn is_refused(log: &WriteLog<'_>) -> bool {
    log.find_success().is_none() && !log.is_indeterminate()
}

/// Checks that a retry after a success is neither refused for good nor saved as another version.
pub(super) fn check_retries(log: &WriteLog<'_>, violations: &mut Violations) {
    let Some(success) = log.find_success() else { return };
    for &call in &log.attempts {
        let rule = match (&call.reply, &success.reply) {
            (Reply::Versions(versions), Reply::Versions(first)) if versions[0].etag != first[0].etag => {
                Rule::ExactlyOnce
            }
            _ if call.reply.is_final_refusal() && success.end <= call.start => Rule::JustifiedRefusal,
            _ => continue,
        };
        violations.add(
            rule,
            format!("a retry of write {} did not return the first result", log.write.id),
            [success, call],
        );
    }
}

fn check_moves(
    index: &Index<'_>,
    moves: &[&WriteLog<'_>],
    listings_by_name: &HashMap<&str, Vec<&Call>>,
    violations: &mut Violations,
) {
    let mut success_by_source_etag = BTreeMap::new();
    for log in moves {
        let (id, name) = (log.write.id, split_path(&log.write.parts[1].path).1);
        let listings = listings_by_name.get(name).map_or(&[][..], Vec::as_slice);
        if let Some(listing) = listings.first().filter(|_| is_refused(log)) {
            let evidence = log.attempts.iter().chain([listing]).copied();
            violations.add(Rule::ExactlyOnce, format!("move {id} was refused, but applied"), evidence);
        }
        if let Some(listing) = listings.first()
            && let Some(retry) =
                log.attempts.iter().find(|call| call.start >= listing.end && call.reply.is_final_refusal())
        {
            violations.add(
                Rule::JustifiedRefusal,
                format!("move {id} was applied, and its retry refused"),
                [*listing, *retry],
            );
        }
        let Some(success) = log.find_success() else { continue };
        let source_etag = log.write.parts[0].base.as_ref().map(|base| &base.etag);
        if let Some(other) = success_by_source_etag.insert(source_etag, success) {
            violations.add(Rule::Succession, format!("move {id} and another have the same source"), [other, success]);
        }
        let is_moved_again =
            |other: &&WriteLog<'_>| split_path(&other.write.parts[0].path).1 == name && !is_refused(other);
        if !listings.iter().any(|listing| index.is_audit(listing)) && !moves.iter().any(is_moved_again) {
            violations.add(Rule::Reachability, format!("the destination of move {id} is at no path"), [success]);
        }
    }
}
