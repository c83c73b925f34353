//! The rules for expiring versions, restores, pins and WebDAV.

use std::time::Duration;

use super::builder::*;
use crate::check::Rule;
use crate::content::{CELL_BYTES, WriteId};
use crate::record::{Change, ConflictCopy, DiskCheck, Entry, Fault, ReadMode, Reply, Request, WebDavSave, Write};

const RETENTION: Duration = Duration::from_secs(30);

/// Returns a record in which version 1 was superseded `age` ago, and the audit has read only version 2.
fn build_expiring_record(age: Duration) -> RecordBuilder {
    let mut record = RecordBuilder::new();
    record.entries.push(Entry::Retention(RETENTION));
    record.advance_time(age).add_audit_history(2).add_read("auditor", ReadMode::Version(2), build_file(2, &[1, 2]));
    record
}

#[test]
fn only_an_expired_version_may_be_missing() {
    let too_early = [Rule::Durability, Rule::RequestedVersion];
    for (age, expected) in [(RETENTION, &[][..]), (RETENTION - Duration::from_secs(1), &too_early)] {
        let mut record = build_expiring_record(age);
        record.add_read("auditor", ReadMode::Version(1), build_problem(404, "not_found")).assert_violations(expected);
    }
}

#[test]
fn the_newest_version_never_expires() {
    let mut record = RecordBuilder::new();
    record.entries.push(Entry::Retention(RETENTION));
    record.advance_time(10 * RETENTION).add_audit_history(2);
    record.add_read("auditor", ReadMode::Version(2), build_problem(503, "unavailable"));
    record.assert_violations(&[Rule::Durability, Rule::Retention]);
}

#[test]
fn retrying_until_the_expiry_does_not_excuse_an_early_collection() {
    let mut record = build_expiring_record(Duration::ZERO);
    record.add_read("auditor", ReadMode::Version(1), build_problem(503, "unavailable")).advance_time(RETENTION);
    record.add_read("auditor", ReadMode::Version(1), build_problem(404, "not_found"));
    record.assert_violations(&[Rule::Retention]);
}

#[test]
fn a_drive_that_collects_nothing_is_detected() {
    let mut record = build_expiring_record(RETENTION);
    for _ in 0..50 {
        record.add_read("auditor", ReadMode::Version(1), build_file(1, &[1]));
    }
    record.assert_violations(&[Rule::Retention]);
}

#[test]
fn a_restore_must_have_the_restored_content() {
    for (writes, expected) in [([1], &[][..]), ([2], &[Rule::Integrity])] {
        let mut record = RecordBuilder::new();
        record.add_save(build_write(3, Some(2), Change::Restore(1, build_content(&[1]))), build_version(3, 1));
        record.add_read("reader", ReadMode::Local, build_file(3, &writes)).assert_violations(expected);
    }
}

fn build_pinned_record(complete: bool) -> RecordBuilder {
    let mut record = RecordBuilder::new();
    record.add_call("laptop", Request::AddPin { directory: "d".to_owned() }, Reply::Pin { complete });
    record.add_read("laptop", ReadMode::Pinned, build_file(2, &[1, 2]));
    record
}

#[test]
fn an_incomplete_pin_may_be_unreadable() {
    let mut record = build_pinned_record(false);
    record.add_read("laptop", ReadMode::Pinned, build_problem(503, "unavailable")).assert_violations(&[]);
}

#[test]
fn only_a_lost_disk_excuses_an_unreadable_or_older_pinned_file() {
    let replies =
        [(build_problem(503, "unavailable"), Rule::OfflineReads), (build_file(1, &[1]), Rule::MonotonicReads)];
    for (reply, rule) in replies {
        for (kind, expected) in [("Kill", &[rule][..]), ("Wipe", &[])] {
            let mut record = build_pinned_record(true);
            let peers = vec!["laptop".to_owned()];
            record.entries.push(Entry::Fault(Fault {
                start: record.now,
                end: record.now,
                kind: kind.to_owned(),
                peers,
            }));
            record.add_read("laptop", ReadMode::Pinned, reply.clone()).assert_violations(expected);
        }
    }
}

#[test]
fn a_pinned_read_may_hang_during_a_pause_but_not_during_a_partition() {
    for (kind, expected) in [("IsolateSite", &[Rule::OfflineReads][..]), ("Pause", &[])] {
        let mut record = build_pinned_record(true);
        let (start, end) = (record.now, record.now + Duration::from_secs(40));
        record.add_read("laptop", ReadMode::Pinned, Reply::Interrupted(String::new()));
        let Some(Entry::Call(read)) = record.entries.last_mut() else { unreachable!() };
        read.end = end;
        record.entries.push(Entry::Fault(Fault {
            start,
            end,
            kind: kind.to_owned(),
            peers: vec!["laptop".to_owned()],
        }));
        record.assert_violations(expected);
    }
}

fn build_webdav_save(id: WriteId, base_version: u64, lock_token: Option<&str>) -> Write {
    let save = WebDavSave { client_id: id, temporary_path: None, lock_token: lock_token.map(str::to_owned) };
    build_write(id, Some(base_version), Change::WebDavSave(save, build_content(&[id])))
}

#[test]
fn a_webdav_save_over_a_colleagues_version_is_detected() {
    let mut record = RecordBuilder::new();
    record.add_write(build_webdav_save(3, 2, None), Reply::Done);
    record.add_read("reader", ReadMode::WebDav(4), build_file(3, &[3])).assert_violations(&[]);
    record.add_write(build_webdav_save(5, 2, None), Reply::Done).assert_violations(&[Rule::ExactlyOnce]);
}

#[test]
fn a_webdav_read_includes_the_peers_own_save() {
    let mut record = RecordBuilder::new();
    record.add_write(build_webdav_save(3, 2, None), Reply::Done);
    record.add_read("writer", ReadMode::WebDav(4), build_file(2, &[1, 2])).assert_violations(&[Rule::MonotonicReads]);
}

#[test]
fn a_webdav_lock_excludes_others_until_it_is_released() {
    let cases = [(Some("token"), false, &[][..]), (None, true, &[]), (None, false, &[Rule::LeaseExclusion])];
    for (lock_token, is_released, expected) in cases {
        let mut record = RecordBuilder::new();
        record.add_call(
            "writer",
            Request::Lock { path: PATH.to_owned(), client_id: 3 },
            Reply::Lock("token".to_owned()),
        );
        if is_released {
            record.add_call(
                "writer",
                Request::Unlock { path: PATH.to_owned(), lock_token: "token".to_owned() },
                Reply::Done,
            );
        }
        record.add_write(build_webdav_save(3, 2, lock_token), Reply::Done).assert_violations(expected);
    }
}

#[test]
fn a_kind_of_call_that_never_succeeds_fails_the_run() {
    let mut record = RecordBuilder::new();
    for client_id in 0..50 {
        record.add_call(
            "writer",
            Request::Lock { path: PATH.to_owned(), client_id },
            build_problem(503, "unavailable"),
        );
    }
    record.assert_violations(&[Rule::Progress]);
}

#[test]
fn an_own_write_excuses_no_unreadable_pin() {
    for (write, cell_count) in [(build_append(3), 3), (build_put(3, Some(2)), 1)] {
        let mut record = build_pinned_record(true);
        record.add_call("laptop", Request::Write(write), Reply::Versions(vec![build_version(3, cell_count)]));
        record.add_call("laptop", Request::AddPin { directory: "d".to_owned() }, Reply::Pin { complete: false });
        record
            .add_read("laptop", ReadMode::Pinned, build_problem(503, "unavailable"))
            .assert_violations(&[Rule::OfflineReads]);
    }
}

#[test]
fn a_clean_status_needs_the_replicas_of_every_version_that_was_seen() {
    let cases = [
        (vec![("etag-1", None), ("etag-2", None), ("etag-of-an-unseen-version", Some("one host"))], &[][..]),
        (vec![("etag-1", Some("one host")), ("etag-2", None)], &[Rule::CleanStatus]),
        (vec![("etag-2", None)], &[Rule::CleanStatus]),
    ];
    for (changes, expected) in cases {
        let mut record = RecordBuilder::new();
        let now = record.advance_time(Duration::from_secs(60)).now;
        let changes = changes.into_iter().map(|(etag, shortfall)| (etag.into(), shortfall.map(String::from))).collect();
        record.entries.push(Entry::DiskCheck(DiskCheck {
            start: now,
            end: now,
            peer: "laptop".to_owned(),
            changes,
            ..DiskCheck::default()
        }));
        record.assert_violations(expected);
    }
}

#[test]
fn a_conflict_copy_needs_an_older_read_and_has_the_replaced_content() {
    for (has_older_read, cell_count, content, expected) in [
        (true, 2, None, &[][..]),
        (true, 2, Some(build_content(&[1, 2])), &[]),
        (true, 2, Some(build_content(&[2, 1])), &[Rule::ConflictCopy]),
        (false, 2, None, &[Rule::ConflictCopy]),
        (true, 1, None, &[Rule::ConflictCopy]),
    ] {
        let mut record = RecordBuilder::new();
        if has_older_read {
            record.add_read("editor", ReadMode::WebDav(1), build_file(1, &[1]));
        }
        let save = WebDavSave { client_id: 3, temporary_path: None, lock_token: None };
        let write = build_write(3, Some(2), Change::WebDavSave(save, build_content(&[3])));
        record.add_call("editor", Request::Write(write), Reply::Done);
        record.add_read("reader", ReadMode::Local, build_file(3, &[3]));
        let name = format!("{PATH} (version 2 by ana)");
        let copy = ConflictCopy::from_name(&name, cell_count * CELL_BYTES).unwrap();
        record.entries.push(Entry::ConflictCopy(ConflictCopy { content, ..copy }));
        record.assert_violations(expected);
    }
}
