//! The rules for a record whose load moves directories.

use super::builder::*;
use crate::check::Rule;
use crate::client::DirectoryEntry;
use crate::content::{Content, WriteId};
use crate::record::{Change, Entry, ReadMode, Reply, Request, Write, WritePart};

/// Ends `record` with a walk that finds the cells of `writes` and the destinations of `moves`.
fn add_walk<'a>(record: &'a mut RecordBuilder, writes: &[WriteId], moves: &[WriteId]) -> &'a mut RecordBuilder {
    record.entries.extend([Entry::DirectoryWorkload, Entry::AuditStart(record.now)]);
    let entries = moves.iter().map(|id| DirectoryEntry { name: format!("directory-{id}"), ..Default::default() });
    record.add_call("auditor", Request::List { directory: "root".to_owned() }, Reply::Listing(entries.collect()));
    record.add_read("auditor", ReadMode::Latest, build_file(2, writes))
}

/// Returns a move of the destination of the move `source_id`.
fn build_move(id: WriteId, source_id: WriteId) -> Write {
    let mut write = build_write(id, Some(source_id.into()), Change::Delete);
    write.parts[0].path = format!("root/directory-{source_id}");
    write.parts.push(WritePart {
        path: format!("root/directory-{id}"),
        base: None,
        change: Change::Move(Content::default()),
    });
    write
}

#[test]
fn each_saved_write_is_in_the_last_walk_exactly_once() {
    let mut record = RecordBuilder::new();
    add_walk(&mut record, &[1, 2], &[]).assert_violations(&[]);
    add_walk(&mut record, &[1], &[]).assert_violations(&[Rule::Reachability]);
    add_walk(&mut record, &[1, 2, 2], &[]).assert_violations(&[Rule::ExactlyOnce]);
}

#[test]
fn a_record_without_a_walk_fails() {
    let mut record = RecordBuilder::new();
    record.entries.push(Entry::DirectoryWorkload);
    record.assert_violations(&[Rule::Reachability]);
}

#[test]
fn a_write_or_move_may_appear_only_if_its_outcome_was_unknown() {
    for (status, code, expected) in [(504, "outcome_unknown", &[][..]), (409, "path_conflict", &[Rule::ExactlyOnce])] {
        let mut record = RecordBuilder::new();
        add_walk(record.add_write(build_append(3), build_problem(status, code)), &[1, 2, 3], &[])
            .assert_violations(expected);
        let mut record = RecordBuilder::new();
        add_walk(record.add_write(build_move(3, 0), build_problem(status, code)), &[1, 2], &[3])
            .assert_violations(expected);
    }
}

#[test]
fn a_moved_directory_stays_until_it_is_moved_again() {
    let mut record = RecordBuilder::new();
    record.add_save(build_move(3, 0), build_version(1, 1));
    add_walk(&mut record, &[1, 2], &[]).assert_violations(&[Rule::Reachability]);
    record.add_save(build_move(4, 3), build_version(1, 1));
    add_walk(&mut record, &[1, 2], &[4]).assert_violations(&[]);
    record.add_save(build_move(5, 3), build_version(1, 1));
    add_walk(&mut record, &[1, 2], &[4, 5]).assert_violations(&[Rule::Succession]);
}

#[test]
fn a_retry_must_return_the_first_result() {
    let replies = [
        (Reply::Versions(vec![build_version(2, 2)]), &[][..]),
        (Reply::Versions(vec![build_version(3, 3)]), &[Rule::ExactlyOnce]),
        (build_problem(404, "not_found"), &[Rule::JustifiedRefusal]),
    ];
    for (reply, expected) in replies {
        add_walk(RecordBuilder::new().add_write(build_append(2), reply), &[1, 2], &[]).assert_violations(expected);
    }
}

#[test]
fn the_retry_of_a_listed_move_must_not_be_refused() {
    let mut record = RecordBuilder::new();
    add_walk(record.add_write(build_move(3, 0), build_problem(504, "outcome_unknown")), &[1, 2], &[3]);
    record.add_write(build_move(3, 0), build_problem(404, "not_found")).assert_violations(&[Rule::JustifiedRefusal]);
}
