//! Each call acts on the file that its path named during the call, while directories exchange their names.
//!
//! Paths have the form `RUN/DIRECTORY/FILE`. The audit's histories give the final path of each version, and the moves,
//! which were made one at a time, give the earlier names of its directory.

mod pinned_reads;

use std::collections::{BTreeMap, HashMap, HashSet};

use super::directories::{check_file_write, check_retries};
use super::index::{Index, WriteLog};
use super::swap_versions::check_versions;
use super::{Rule, Violations};
use crate::content::WriteId;
use crate::record::{Call, Change, ReadMode, Reply, Request, Timestamp, WritePart};

/// Fewer directory moves can all be refused because writes have created their targets.
const MIN_MOVES_FOR_A_SUCCESS: usize = 8;

/// A directory move that was applied between `start` and `end`.
struct DirectoryMove<'a> {
    source: &'a str,
    target: &'a str,
    start: Timestamp,
    end: Timestamp,
}

/// Returns `RUN/DIRECTORY` and the rest of `path`, which is empty for that directory itself.
fn split_directory(path: &str) -> (&str, &str) {
    path.split_at(path.match_indices('/').nth(1).map_or(path.len(), |(index, _)| index))
}

fn is_directory_move(log: &WriteLog<'_>) -> bool {
    split_directory(&log.write.parts[0].path).1.is_empty()
}

/// Returns whether the directory that is at `name` after `moves` can have been at `expected` between `start` and `end`.
fn had_name<'a>(
    moves: &[DirectoryMove<'a>],
    mut name: &'a str,
    expected: &str,
    start: Timestamp,
    end: Timestamp,
) -> bool {
    let mut departure = Timestamp(u64::MAX);
    for earlier in moves.iter().rev() {
        if earlier.target != name && earlier.source != name {
            continue;
        }
        if name == expected && earlier.start <= end && start <= departure {
            return true;
        }
        if earlier.source == name {
            // This directory was created after that one had left.
            return false;
        }
        (name, departure) = (earlier.source, earlier.end);
    }
    name == expected && start <= departure
}

/// Returns the final path of each etag. A name that several directories have had may also show the deleted files of
/// earlier ones, so the first path in sort order counts.
fn locate_etags<'a>(index: &Index<'a>) -> HashMap<&'a str, &'a str> {
    let mut paths = HashMap::new();
    for &call in index.calls.iter().filter(|call| index.is_audit(call)) {
        let (Request::History { path, .. }, Reply::Versions(versions)) = (&call.request, &call.reply) else { continue };
        for version in versions {
            let known_path = paths.entry(version.etag.as_str()).or_insert(path.as_str());
            *known_path = path.as_str().min(known_path);
        }
    }
    paths
}

pub(super) fn check_swaps(index: &Index<'_>, violations: &mut Violations) {
    if index.audit_start.is_none() {
        return violations.add(Rule::Reachability, "the record has no final audit".to_owned(), []);
    }
    let (move_logs, file_logs): (Vec<_>, Vec<_>) = index.writes.values().partition(|log| is_directory_move(log));
    let mut moves = Vec::from_iter(move_logs.iter().filter_map(|log| {
        let (parts, end) = (&log.write.parts, log.find_success()?.end);
        Some(DirectoryMove { source: &parts[0].path, target: &parts[1].path, start: log.get_start(), end })
    }));
    moves.sort_by_cached_key(|applied| applied.start);
    let final_paths = locate_etags(index);
    let mut check_etag = |etag: &str, path: &str, start: Timestamp, call: &Call| {
        let Some(final_path) = final_paths.get(etag) else {
            return violations.add(Rule::Reachability, format!("{path}: the version {etag} is in no history"), [call]);
        };
        let ((final_directory, final_name), (directory, name)) = (split_directory(final_path), split_directory(path));
        if final_name != name || !had_name(&moves, final_directory, directory, start, call.end) {
            let message = format!("{path}: the version {etag} is one of {final_path}, which then had another path");
            violations.add(Rule::PathResolution, message, [call]);
        }
    };
    for log in &file_logs {
        let Some(success @ Call { reply: Reply::Versions(versions), .. }) = log.find_success() else { continue };
        let parts = &log.write.parts;
        // The reply to a move has the version of its last part only.
        let results = parts.iter().rev().zip(versions.iter().rev()).map(|(part, version)| (part, &version.etag));
        let bases = parts.iter().filter_map(|part| Some((part, &part.base.as_ref()?.etag)));
        results.chain(bases).for_each(|(part, etag)| check_etag(etag, &part.path, log.get_start(), success));
    }
    for &call in &index.calls {
        match (&call.request, &call.reply) {
            (Request::Read { path, mode: ReadMode::Latest, .. }, Reply::File { etag, .. }) => {
                check_etag(etag, path, call.start, call);
            }
            (Request::AcquireLease { path, .. }, Reply::Lease(lease)) => {
                lease.etag.iter().for_each(|etag| check_etag(etag, path, call.start, call));
            }
            _ => {}
        }
    }
    check_versions(index, &file_logs, violations);
    check_absences(index, &file_logs, &moves, violations);
    pinned_reads::check_pinned_reads(index, &file_logs, &moves, &final_paths, violations);
    if moves.is_empty() && move_logs.len() >= MIN_MOVES_FOR_A_SUCCESS {
        violations.add(Rule::Progress, format!("none of {} directory moves succeeded", move_logs.len()), []);
    }
    check_cells(index, &file_logs, &final_paths, violations);
    index.writes.values().for_each(|log| check_retries(log, violations));
}

/// Checks that no `latest` read denies a file that was saved before it, unless a move or a deletion can explain that.
fn check_absences(index: &Index<'_>, logs: &[&WriteLog<'_>], moves: &[DirectoryMove<'_>], violations: &mut Violations) {
    let is_deletion = |part: &WritePart| matches!(part.change, Change::Delete);
    for &call in index.calls.iter().filter(|call| call.reply.get_code() == "not_found") {
        let Request::Read { path, mode: ReadMode::Latest, .. } = &call.request else { continue };
        let (directory, name) = split_directory(path);
        let saves =
            logs.iter().filter(|log| log.write.parts.iter().any(|part| part.path == *path && !is_deletion(part)));
        let saves =
            saves.filter_map(|log| Some((log.get_start(), log.find_success().filter(|save| save.end < call.start)?)));
        let Some((start, save)) = saves.max_by_key(|(start, _)| *start) else { continue };
        let is_moved =
            moves.iter().any(|other| other.source == directory && other.start <= call.end && start <= other.end);
        // A deletion that named the other directory can have been moved along with it.
        let may_be_deleted = logs.iter().any(|log| {
            log.write.parts.iter().any(|part| is_deletion(part) && split_directory(&part.path).1 == name)
                && log.get_start() <= call.end
                && log.find_success().map_or(log.is_indeterminate(), |success| start <= success.end)
        });
        if !is_moved && !may_be_deleted {
            violations.add(Rule::RequestedVersion, format!("{path}: a latest read denies a saved file"), [save, call]);
        }
    }
}

/// Checks that the content of each write is in one file's history if it was saved, and in none if it was refused.
fn check_cells(
    index: &Index<'_>,
    logs: &[&WriteLog<'_>],
    final_paths: &HashMap<&str, &str>,
    violations: &mut Violations,
) {
    // By write and file, the audit's read of the version that has the write's content most often, once for each time.
    let mut reads: HashMap<WriteId, BTreeMap<&str, Vec<&Call>>> = HashMap::new();
    for &call in index.calls.iter().filter(|call| index.is_audit(call)) {
        let Reply::File { etag, content, .. } = &call.reply else { continue };
        let Some(&path) = final_paths.get(etag.as_str()) else { continue };
        let write_ids = content.list_writes();
        for &id in &write_ids {
            let count = write_ids.iter().filter(|other| **other == id).count();
            let file_reads = reads.entry(id).or_default().entry(path).or_default();
            file_reads.resize(count.max(file_reads.len()), call);
        }
    }
    let moved_ids: HashSet<WriteId> = (logs.iter().flat_map(|log| &log.write.parts))
        .filter_map(|part| if let Change::Move(content) = &part.change { Some(content.list_writes()) } else { None })
        .flatten()
        .collect();
    for log in logs {
        for WritePart { change, .. } in &log.write.parts {
            let (Change::Put(content) | Change::Append(content) | Change::Patch(_, content)) = change else { continue };
            for id in content.list_writes() {
                let files = reads.get(&id).into_iter().flat_map(BTreeMap::values);
                let file_limit = if moved_ids.contains(&id) { 1 } else { usize::MAX };
                check_file_write(log, &files.take(file_limit).flatten().copied().collect::<Vec<_>>(), violations);
            }
        }
    }
}
