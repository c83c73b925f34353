//! Planted violations of the event rules.

use std::time::Duration;

use super::builder::*;
use crate::check::Rule;
use crate::record::{Change, Entry, EventStream, Fault, Reply, Request, Timestamp};

/// By version. Version 4 is a deletion.
const CELL_COUNTS: [u64; 7] = [0, 1, 2, 3, 0, 1, 2];
const INCOMPLETE: &[Rule] = &[Rule::EventCompleteness];

/// Returns a record in which `watcher` subscribes a minute after version 2, versions 3 to 6 are saved, and the stream
/// has `event_versions` and ends with `error`.
fn build_watched_record(event_versions: &[u64], error: Option<&str>) -> RecordBuilder {
    let build_saved_version = |number: u64| build_version(number, CELL_COUNTS[number as usize]);
    let mut record = RecordBuilder::new();
    let start = record.advance_time(Duration::from_secs(60)).now;
    record.advance_time(Duration::from_millis(1));
    let writes = [build_append(3), build_write(4, Some(3), Change::Delete), build_append(5), build_append(6)];
    for (write, number) in writes.into_iter().zip(3..) {
        record.add_save(write, build_saved_version(number));
    }
    for &number in event_versions {
        record.add_call("watcher", Request::ReceiveEvent, Reply::Versions(vec![build_saved_version(number)]));
    }
    let (peer, prefix, error) = ("watcher".to_owned(), "d".to_owned(), error.map(String::from));
    record.entries.push(Entry::EventStream(EventStream { start, end: record.now, peer, prefix, error }));
    record
}

fn add_fault(record: &mut RecordBuilder, peers: &[&str], start: Timestamp, end: Timestamp) {
    let peers = peers.iter().copied().map(String::from).collect();
    record.entries.push(Entry::Fault(Fault { start, end, kind: "Pause".to_owned(), peers }));
}

#[test]
fn a_stream_may_begin_with_an_older_version() {
    build_watched_record(&[3, 4, 5, 6], None).assert_violations(&[]);
    build_watched_record(&[2, 3, 4, 5, 6], None).assert_violations(&[]);
}

#[test]
fn a_repeated_or_reordered_event_is_a_violation() {
    build_watched_record(&[3, 4, 4, 5, 6], None).assert_violations(&[Rule::EventOrder]);
    build_watched_record(&[3, 5, 4, 6], None).assert_violations(&[Rule::EventOrder]);
}

#[test]
fn a_gap_is_a_violation_even_if_the_stream_ends_later() {
    for event_versions in [&[4, 5, 6][..], &[3, 4, 6], &[1, 3, 4, 5, 6]] {
        build_watched_record(event_versions, None).assert_violations(INCOMPLETE);
        build_watched_record(event_versions, Some("closed")).assert_violations(INCOMPLETE);
    }
}

#[test]
fn only_a_stream_that_ended_may_lack_the_newest_versions() {
    for event_versions in [&[][..], &[3, 4, 5]] {
        build_watched_record(event_versions, None).assert_violations(INCOMPLETE);
        build_watched_record(event_versions, Some("closed")).assert_violations(&[]);
    }
}

#[test]
fn an_omission_needs_content_a_later_event_and_a_fault_of_the_subscriber_or_all_holders() {
    for (event_versions, peers, expected) in [
        ([3, 4, 6], &["s1", "s2", "s3"][..], &[][..]),
        ([3, 4, 6], &["watcher"], &[]),
        ([3, 4, 6], &["s1", "s2", "writer"], INCOMPLETE),
        ([3, 5, 6], &["watcher"], INCOMPLETE),
        ([3, 4, 5], &["watcher"], INCOMPLETE),
    ] {
        let mut record = build_watched_record(&event_versions, None);
        let end = record.now;
        add_fault(&mut record, peers, Timestamp(0), end);
        record.assert_violations(expected);
    }
}

#[test]
fn a_fault_at_another_time_justifies_no_omission() {
    let mut record = build_watched_record(&[3, 4, 6], None);
    for time in [Timestamp(0), record.now] {
        add_fault(&mut record, &["watcher"], time, time);
    }
    record.assert_violations(INCOMPLETE);
}
