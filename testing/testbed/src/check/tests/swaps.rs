//! The rules for a record whose directories exchange their names.

use super::builder::*;
use crate::check::Rule;
use crate::client::{Lease, Version};
use crate::content::{Content, WriteId};
use crate::record::{Change, Entry, ReadMode, ReadPart, Reply, Request, Timestamp, WritePart};

fn create_record() -> RecordBuilder {
    RecordBuilder { entries: vec![Entry::SwapWorkload], now: Timestamp(0) }
}

fn add_move(record: &mut RecordBuilder, id: WriteId, source: &str, target: &str) {
    let mut write = build_write(id, None, Change::Delete);
    write.parts[0].path = format!("run/{source}");
    write.parts.push(WritePart { path: format!("run/{target}"), base: None, change: Change::Move(Content::default()) });
    record.add_save(write, Version { etag: format!("move-{id}"), ..Version::default() });
}

fn add_append(record: &mut RecordBuilder, reply: Reply) {
    let mut write = build_append(1);
    write.parts[0].path = "run/left/file".to_owned();
    record.add_write(write, reply);
}

/// Adds an audit that finds version 1 with the cells of `writes` in `directory`.
fn add_audit<'a>(record: &'a mut RecordBuilder, directory: &str, writes: &[WriteId]) -> &'a mut RecordBuilder {
    let path = format!("run/{directory}/file");
    record.entries.push(Entry::AuditStart(record.now));
    let history = Request::History { path: path.clone(), is_latest: true };
    record.add_call("auditor", history, Reply::Versions(vec![Version { path: path.clone(), ..build_version(1, 1) }]));
    let read = Request::Read { path, mode: ReadMode::Version(1), part: ReadPart::Whole };
    record.add_call("auditor", read, build_file(1, writes))
}

#[test]
fn call_must_act_on_the_directory_that_had_the_name() {
    let path = || "run/left/file".to_owned();
    let lease = Lease { lease_epoch: 1, ttl_ms: 1000, version: Some(1), etag: Some("etag-1".to_owned()) };
    let calls = [
        None,
        Some((Request::Read { path: path(), mode: ReadMode::Latest, part: ReadPart::Whole }, build_file(1, &[1]))),
        Some((Request::AcquireLease { path: path(), ttl_ms: 1000 }, Reply::Lease(lease))),
    ];
    // The call follows the second of these moves. `refill` is created at `left` after the third.
    let moves = [("left", "before"), ("right", "left"), ("left", "during"), ("left", "refill")];
    for call in calls {
        for directory in ["before", "during", "refill", "right"] {
            let mut record = create_record();
            for (id, (source, target)) in (10..).zip(moves) {
                add_move(&mut record, id, source, target);
                match call.clone() {
                    Some((request, reply)) if id == 11 => drop(record.add_call("reader", request, reply)),
                    None if id == 11 => add_append(&mut record, Reply::Versions(vec![build_version(1, 1)])),
                    _ => {}
                }
            }
            let expected = if directory == "during" { &[][..] } else { &[Rule::PathResolution] };
            add_audit(&mut record, directory, &[1]).assert_violations(expected);
        }
    }
}

#[test]
fn write_must_be_applied_as_often_as_its_reply_says() {
    let success = || Reply::Versions(vec![build_version(1, 1)]);
    let cases = [
        (success(), &[1][..], &[][..]),
        (success(), &[2], &[Rule::Reachability, Rule::Integrity]),
        (success(), &[1, 1], &[Rule::ExactlyOnce, Rule::Integrity]),
        (Reply::Versions(vec![Version { replicas: Vec::new(), ..build_version(1, 1) }]), &[1], &[Rule::Replication]),
        (Reply::Versions(vec![build_version(2, 1)]), &[1], &[Rule::Reachability]),
        (build_problem(412, "stale_version"), &[1], &[Rule::ExactlyOnce]),
    ];
    for (reply, writes, expected) in cases {
        let mut record = create_record();
        add_append(&mut record, reply);
        add_audit(&mut record, "left", writes).assert_violations(expected);
    }
}

#[test]
fn version_must_follow_the_base_and_the_lease_of_its_write() {
    for (base_version, lease_epoch, expected) in
        [(None, Some(10), &[][..]), (Some(1), None, &[Rule::Succession]), (None, Some(9), &[Rule::Fencing])]
    {
        let (mut record, mut write) = (create_record(), build_put(1, base_version));
        (write.parts[0].path, write.lease_epoch) = ("run/left/file".to_owned(), lease_epoch);
        add_audit(record.add_save(write, build_version(1, 1)), "left", &[1]).assert_violations(expected);
    }
}

#[test]
fn latest_read_must_return_a_saved_file_unless_its_directory_has_moved() {
    let cases = [
        (false, build_file(1, &[1]), &[][..]),
        (false, build_file(1, &[2]), &[Rule::Integrity]),
        (false, build_problem(404, "not_found"), &[Rule::RequestedVersion]),
        (true, build_problem(404, "not_found"), &[]),
    ];
    for (is_moved, reply, expected) in cases {
        let mut record = create_record();
        add_append(&mut record, Reply::Versions(vec![build_version(1, 1)]));
        if is_moved {
            add_move(&mut record, 10, "left", "archive");
        }
        let read = Request::Read { path: "run/left/file".to_owned(), mode: ReadMode::Latest, part: ReadPart::Whole };
        let directory = if is_moved { "archive" } else { "left" };
        add_audit(record.add_call("reader", read, reply), directory, &[1]).assert_violations(expected);
    }
}

#[test]
fn pinned_read_must_not_go_back_to_a_replaced_directory_or_deny_a_file() {
    let build_read = |part| Request::Read { path: "run/left/file".to_owned(), mode: ReadMode::Pinned, part };
    let new_file = || Reply::File { version: 1, etag: "new".to_owned(), key_version: 1, content: Content::default() };
    let not_found = || build_problem(404, "not_found");
    let cases = [
        (build_file(1, &[]), build_file(1, &[1]), &[][..]),
        (build_file(1, &[]), not_found(), &[]),
        (new_file(), build_file(1, &[1]), &[Rule::MonotonicReads]),
        (new_file(), not_found(), &[Rule::OfflineReads]),
    ];
    for (first_reply, second_reply, expected) in cases {
        let mut record = create_record();
        add_append(&mut record, Reply::Versions(vec![build_version(1, 1)]));
        add_move(&mut record, 10, "left", "archive");
        add_move(&mut record, 11, "right", "left");
        record.add_call("laptop", build_read(ReadPart::Metadata), first_reply);
        record.add_call("laptop", build_read(ReadPart::Whole), second_reply);
        let (path, etag) = ("run/left/file".to_owned(), "new".to_owned());
        let new_version = Version { path: path.clone(), file_id: etag.clone(), etag, ..build_version(1, 1) };
        let history = Request::History { path, is_latest: true };
        add_audit(&mut record, "archive", &[1]).add_call("auditor", history, Reply::Versions(vec![new_version]));
        record.assert_violations(expected);
    }
}
