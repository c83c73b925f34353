//! Each test plants one violation in a valid record, or adds behaviour that looks suspicious but is allowed.

mod access;
mod additional;
mod builder;
mod directories;
mod events;
mod homes;
mod placement;
mod swaps;

use std::time::Duration;

use builder::*;

use super::{Requirements, Rule, check_record};
use crate::client::Version;
use crate::record::{
    Call, Change, DiskCheck, Entry, Fault, Location, ReadMode, ReadPart, Reply, Request, Timestamp, Write, WritePart,
};

const LEASE_TTL: Duration = Duration::from_secs(1);

#[test]
fn a_valid_record_passes_after_serialization() {
    let text = serde_json::to_string(&RecordBuilder::new().add_audit().entries).unwrap();
    let report = check_record(&serde_json::from_str::<Vec<Entry>>(&text).unwrap(), Requirements { needs_audit: true });
    assert!(report.is_clean(), "{report}");
    assert_eq!(report.version_count, 2);
}

#[test]
fn an_empty_record_fails() {
    let report = check_record(&[], Requirements { needs_audit: true });
    assert_eq!(Vec::from_iter(report.violations.0.into_keys()), [Rule::Durability, Rule::Progress]);
}

#[test]
fn the_writer_and_duplicates_do_not_count_as_replicas() {
    for replicas in [["s1", "s2", "writer"], ["s1", "s2", "s2"]] {
        let version = Version { replicas: replicas.map(String::from).to_vec(), ..build_version(3, 3) };
        RecordBuilder::new().add_save(build_append(3), version).assert_violations(&[Rule::Replication]);
    }
}

#[test]
fn replicas_need_three_hosts_and_two_sites_of_a_drive_that_has_two() {
    for (hosts, sites, expected) in [
        (["a", "b", "c", "d"], ["x", "x", "y", "y"], &[][..]),
        (["a", "b", "c", "d"], ["x", "x", "x", "x"], &[]),
        (["a", "b", "c", "d"], ["x", "x", "x", "y"], &[Rule::Replication]),
        (["a", "a", "c", "d"], ["x", "x", "y", "y"], &[Rule::Replication]),
    ] {
        let locations =
            hosts.into_iter().zip(sites).map(|(host, site)| Location { host: host.into(), site: site.into() });
        let mut record = RecordBuilder::new();
        record
            .entries
            .push(Entry::Servers(["s1", "s2", "s3", "s4"].map(String::from).into_iter().zip(locations).collect()));
        record.assert_violations(expected);
    }
}

#[test]
fn a_retry_may_pass_through_a_replica() {
    let reply = Reply::Versions(vec![build_version(2, 2)]);
    RecordBuilder::new().add_call("s1", Request::Write(build_append(2)), reply).assert_violations(&[]);
}

/// Adds a disk check with the peer IDs of the writers of versions 1, 2 and so on.
fn add_stored_writers(record: &mut RecordBuilder, peer_ids: &[u32]) {
    let writers = (1..).map(|version| format!("etag-{version}")).zip(peer_ids.iter().copied()).collect();
    let (start, end, peer) = (record.now, record.now, "laptop".to_owned());
    record.entries.push(Entry::DiskCheck(DiskCheck { start, end, peer, writers, ..DiskCheck::default() }));
}

#[test]
fn the_stored_writer_of_a_write_with_two_senders_is_no_replica() {
    for (writer_id, expected) in [(0, &[][..]), (1, &[Rule::Replication])] {
        let mut record = RecordBuilder::new();
        let version = Version { replicas: ["s2", "s3", "s4"].map(String::from).to_vec(), ..build_version(3, 3) };
        record.add_call("s1", Request::Write(build_append(3)), Reply::Versions(vec![version]));
        record.add_write(build_append(4), Reply::Interrupted(String::new()));
        record.add_call("s1", Request::Write(build_append(4)), Reply::Versions(vec![build_version(4, 4)]));
        add_stored_writers(&mut record, &[0, 0, 1, writer_id]);
        record.assert_violations(expected);
    }
}

#[test]
fn a_refused_sender_is_not_the_writer() {
    let mut record = RecordBuilder::new();
    record.add_write(build_append(3), build_problem(503, "unavailable"));
    record.add_call("s1", Request::Write(build_append(3)), Reply::Versions(vec![build_version(3, 3)]));
    record.assert_violations(&[Rule::Replication]);
}

#[test]
fn the_stored_writer_of_a_version_under_the_new_key_is_no_removed_peer() {
    for (writer_id, expected) in [(0, &[][..]), (1, &[Rule::Revocation])] {
        let mut record = RecordBuilder::new();
        record.add_call("reader", Request::Write(build_append(3)), Reply::Versions(vec![build_version(3, 3)]));
        record.add_removal().add_call("reader", Request::Write(build_append(4)), Reply::Interrupted(String::new()));
        record.add_save(build_append(4), Version { key_version: 2, ..build_version(4, 4) });
        add_stored_writers(&mut record, &[0, 0, 1, writer_id]);
        record.assert_violations(expected);
    }
}

#[test]
fn a_lost_version_is_detected() {
    let mut record = RecordBuilder::new();
    record.add_audit_history(1).add_read("auditor", ReadMode::Version(1), build_file(1, &[1]));
    record.assert_violations(&[Rule::Durability, Rule::RequestedVersion]);
}

#[test]
fn a_report_of_an_undone_save_is_detected() {
    let mut record = RecordBuilder::new();
    record.add_audit().entries.push(Entry::UndoneSaves([("reader".to_owned(), [PATH].into())].into()));
    record.assert_violations(&[Rule::Durability]);
}

#[test]
fn a_lost_chunk_is_detected() {
    let mut record = RecordBuilder::new();
    record.add_audit_history(2).add_read("auditor", ReadMode::Version(2), build_file(2, &[1, 2]));
    record.add_read("auditor", ReadMode::Version(1), build_problem(503, "unavailable"));
    record.assert_violations(&[Rule::Durability]);
}

#[test]
fn two_winners_from_one_base_are_detected() {
    let mut record = RecordBuilder::new();
    record.add_save(build_put(3, Some(2)), build_version(3, 1)).add_save(build_put(4, Some(2)), build_version(3, 1));
    record.assert_violations(&[Rule::ExactlyOnce]);
}

#[test]
fn a_write_may_appear_only_if_its_outcome_was_unknown() {
    let cases =
        [(build_problem(504, "outcome_unknown"), &[][..]), (build_problem(503, "unavailable"), &[Rule::ExactlyOnce])];
    for (reply, expected) in cases {
        let mut record = RecordBuilder::new();
        record.add_write(build_append(3), reply).add_read("reader", ReadMode::Local, build_file(3, &[1, 2, 3]));
        record.assert_violations(expected);
    }
}

#[test]
fn an_indeterminate_write_does_not_excuse_a_refused_one() {
    let mut record = RecordBuilder::new();
    record.add_write(build_append(3), Reply::Interrupted(String::new()));
    record.add_write(build_append(4), build_problem(423, "lease_held"));
    record.add_read("reader", ReadMode::Local, build_file(3, &[1, 2, 4])).assert_violations(&[Rule::ExactlyOnce]);
}

#[test]
fn a_retry_that_applies_twice_is_detected() {
    for first_reply in [build_problem(504, "outcome_unknown"), Reply::Versions(vec![build_version(3, 3)])] {
        let mut record = RecordBuilder::new();
        record.add_write(build_append(3), first_reply).add_save(build_append(3), build_version(4, 4));
        record.assert_violations(&[Rule::ExactlyOnce]);
    }
}

#[test]
fn a_stale_base_or_a_create_over_a_file_is_detected() {
    for base_version in [Some(1), None] {
        RecordBuilder::new()
            .add_save(build_put(3, base_version), build_version(3, 1))
            .assert_violations(&[Rule::Succession]);
    }
}

#[test]
fn a_write_ordered_before_a_completed_one_is_detected() {
    let mut record = RecordBuilder::new();
    record.add_save(build_append(3), build_version(4, 4)).add_save(build_append(4), build_version(3, 3));
    record.assert_violations(&[Rule::Succession]);
}

#[test]
fn a_changing_author_or_file_id_is_detected() {
    let (original, other) = (build_version(2, 2), "other".to_owned());
    for changed in [Version { member: other.clone(), ..original.clone() }, Version { file_id: other, ..original }] {
        RecordBuilder::new().add_save(build_append(2), changed).assert_violations(&[Rule::Agreement]);
    }
}

#[test]
fn a_reused_or_changing_etag_is_detected() {
    let reused = Version { etag: "etag-1".to_owned(), ..build_version(3, 3) };
    RecordBuilder::new().add_save(build_append(3), reused).assert_violations(&[Rule::Agreement]);
    let changed = Version { etag: "other".to_owned(), ..build_version(2, 2) };
    RecordBuilder::new().add_save(build_append(2), changed).assert_violations(&[Rule::Agreement]);
}

#[test]
fn a_refusal_needs_a_conflicting_write() {
    let stale = build_problem(412, "stale_version");
    RecordBuilder::new().add_write(build_put(3, Some(1)), stale.clone()).assert_violations(&[]);
    RecordBuilder::new().add_write(build_put(3, Some(2)), stale.clone()).assert_violations(&[Rule::JustifiedRefusal]);

    let mut record = RecordBuilder::new();
    record.add_save(build_put(3, Some(2)), build_version(3, 1)).add_write(build_put(3, Some(2)), stale);
    record.assert_violations(&[Rule::JustifiedRefusal]);
}

#[test]
fn an_indeterminate_write_justifies_a_refusal_only_if_its_version_is_seen() {
    let mut record = RecordBuilder::new();
    record.add_write(build_append(3), build_problem(504, "outcome_unknown"));
    record
        .add_write(build_put(4, Some(2)), build_problem(412, "stale_version"))
        .assert_violations(&[Rule::JustifiedRefusal]);
    record.add_read("reader", ReadMode::Latest, build_file(3, &[1, 2, 3])).assert_violations(&[]);
}

#[test]
fn only_the_new_holder_may_write_after_a_takeover() {
    for (lease_epoch, expected) in [(22, &[][..]), (21, &[Rule::Fencing])] {
        let mut record = RecordBuilder::new();
        record.add_grant(21, 2).advance_time(LEASE_TTL).add_grant(22, 2);
        let write = Write { lease_epoch: Some(lease_epoch), ..build_append(3) };
        record.add_save(write, Version { lease_epoch, ..build_version(3, 3) }).assert_violations(expected);
    }
}

#[test]
fn a_repeated_or_falling_epoch_is_detected() {
    RecordBuilder::new().add_grant(21, 2).advance_time(LEASE_TTL).add_grant(21, 2).assert_violations(&[Rule::Fencing]);
    for lease_epoch in [19, 20] {
        let version = Version { lease_epoch, ..build_version(3, 3) };
        RecordBuilder::new().add_save(build_append(3), version).assert_violations(&[Rule::Fencing]);
    }
}

#[test]
fn only_the_removal_of_its_holder_ends_a_lease() {
    for (removed_peer, expected) in [("writer", &[][..]), ("reader", &[Rule::LeaseExclusion])] {
        let mut record = RecordBuilder::new();
        let (now, peers) = (record.add_grant(21, 2).now, vec![removed_peer.to_owned()]);
        record.entries.push(Entry::Fault(Fault { start: now, end: now, kind: "Removal".to_owned(), peers }));
        record.add_grant(22, 2).assert_violations(expected);
    }
}

#[test]
fn a_lease_excludes_others_until_it_expires_or_is_released() {
    let release = Request::ReleaseLease { path: PATH.to_owned(), lease_epoch: 21 };
    let renew = Request::RenewLease { path: PATH.to_owned(), lease_epoch: 21 };
    let cases = [(release, 0, &[][..]), (renew.clone(), 1000, &[]), (renew, 600, &[Rule::LeaseExclusion])];
    for (request, delay_ms, expected) in cases {
        let mut record = RecordBuilder::new();
        record.add_grant(21, 2).advance_time(LEASE_TTL / 2).add_call("writer", request, Reply::Done);
        record.advance_time(Duration::from_millis(delay_ms)).add_save(build_append(3), build_version(3, 3));
        record.assert_violations(expected);
    }
}

/// Returns a move of version 2 of `PATH` to `d/b`, and the target's version object.
fn build_move() -> (Write, Version) {
    let mut write = build_write(3, Some(2), Change::Delete);
    write.parts.push(WritePart { path: "d/b".to_owned(), base: None, change: Change::Move(build_content(&[1, 2])) });
    (write, Version { path: "d/b".to_owned(), ..build_version(1, 2) })
}

#[test]
fn a_half_applied_move_is_detected() {
    let (write, target) = build_move();
    let mut record = RecordBuilder::new();
    record.add_write(write, build_problem(504, "outcome_unknown"));
    record
        .add_call("reader", Request::ReceiveEvent, Reply::Versions(vec![target]))
        .assert_violations(&[Rule::Atomicity]);
}

#[test]
fn a_pin_that_shows_half_a_move_is_detected() {
    let (write, target) = build_move();
    let read_target = Request::Read { path: target.path.clone(), mode: ReadMode::Pinned, part: ReadPart::Whole };
    let mut record = RecordBuilder::new();
    record.add_save(write, target).add_call("laptop", read_target, build_file(1, &[1, 2])).assert_violations(&[]);
    record.add_read("laptop", ReadMode::Pinned, build_file(2, &[1, 2])).assert_violations(&[Rule::MonotonicReads]);
}

#[test]
fn a_pin_that_lacks_an_own_write_is_detected() {
    RecordBuilder::new()
        .add_read("writer", ReadMode::Pinned, build_file(1, &[1]))
        .assert_violations(&[Rule::MonotonicReads]);
}

#[test]
fn a_half_exposed_move_is_detected() {
    let (write, target) = build_move();
    let mut record = RecordBuilder::new();
    record.add_save(write, target.clone()).add_read("reader", ReadMode::Local, build_file(2, &[1, 2]));
    record.add_call("reader", Request::ReceiveEvent, Reply::Versions(vec![target])).assert_violations(&[]);
    record.add_read("reader", ReadMode::Local, build_file(2, &[1, 2])).assert_violations(&[Rule::MonotonicReads]);
}

#[test]
fn truncated_or_mixed_content_is_detected() {
    for writes in [&[1][..], &[2, 1], &[1, 9]] {
        RecordBuilder::new()
            .add_read("reader", ReadMode::Local, build_file(2, writes))
            .assert_violations(&[Rule::Integrity]);
    }
}

#[test]
fn a_range_is_compared_with_its_part_of_the_version() {
    let request = Request::Read { path: PATH.to_owned(), mode: ReadMode::Local, part: ReadPart::Cells(1..5) };
    RecordBuilder::new().add_call("reader", request.clone(), build_file(2, &[2])).assert_violations(&[]);
    RecordBuilder::new().add_call("reader", request, build_file(2, &[1])).assert_violations(&[Rule::Integrity]);
}

#[test]
fn an_undocumented_reply_is_detected() {
    for reply in [build_problem(500, "internal"), build_problem(503, "no_space"), Reply::Malformed(String::new())] {
        RecordBuilder::new().add_read("reader", ReadMode::Local, reply).assert_violations(&[Rule::ReplyFormat]);
    }
}

#[test]
fn only_a_peer_that_never_showed_a_version_may_serve_an_older_one() {
    let backward = &[Rule::MonotonicReads][..];
    for (peer, expected) in [("other", &[][..]), ("reader", backward), ("writer", backward)] {
        RecordBuilder::new().add_read(peer, ReadMode::Local, build_file(1, &[1])).assert_violations(expected);
        RecordBuilder::new()
            .add_read(peer, ReadMode::Local, build_problem(404, "not_found"))
            .assert_violations(expected);
        RecordBuilder::new().add_listing(peer, Some(1)).assert_violations(expected);
        RecordBuilder::new().add_listing(peer, None).assert_violations(expected);
    }
}

#[test]
fn a_listing_may_omit_a_deleted_file() {
    let mut record = RecordBuilder::new();
    record.add_save(build_write(3, Some(2), Change::Delete), build_version(3, 0));
    record.add_listing("reader", None).assert_violations(&[]);
}

#[test]
fn a_read_that_ignores_its_mode_is_detected() {
    for mode in [ReadMode::Latest, ReadMode::MinVersion(2), ReadMode::Version(2)] {
        RecordBuilder::new().add_read("other", mode, build_file(1, &[1])).assert_violations(&[Rule::RequestedVersion]);
    }
}

#[test]
fn slow_visibility_is_a_violation_only_on_connected_peers() {
    let mut record = RecordBuilder::new();
    let (start, end) = (record.now, record.advance_time(Duration::from_secs(6)).now);
    let request = Request::Read { path: PATH.to_owned(), mode: ReadMode::MinVersion(2), part: ReadPart::Metadata };
    let probe = Call { start, end, peer: "other".to_owned(), request, reply: build_file(2, &[]) };
    record.entries.extend(vec![Entry::Call(probe); 100]);
    record.assert_violations(&[Rule::Visibility]);
    let fault =
        Fault { start: Timestamp(0), end: record.now, kind: "pause".to_owned(), peers: vec!["other".to_owned()] };
    record.entries.push(Entry::Fault(fault));
    record.assert_violations(&[]);
}

#[test]
fn the_last_listing_of_the_audit_must_be_current() {
    let mut record = RecordBuilder::new();
    record.add_audit().add_listing("other", Some(1)).assert_violations(&[Rule::Convergence]);
    record.add_listing("other", Some(2)).assert_violations(&[]);
}

#[test]
fn a_save_under_a_retired_key_is_detected() {
    RecordBuilder::new()
        .add_removal()
        .add_save(build_append(3), build_version(3, 3))
        .assert_violations(&[Rule::Revocation]);
}

#[test]
fn an_old_vote_may_not_be_decided_after_a_removal() {
    for (mode, expected) in [(ReadMode::Local, &[][..]), (ReadMode::Latest, &[Rule::Revocation])] {
        let mut record = RecordBuilder::new();
        record.add_write(build_append(3), build_problem(504, "outcome_unknown")).add_removal();
        record.add_read("other", mode, build_file(2, &[1, 2])).add_save(build_append(3), build_version(3, 3));
        record.assert_violations(expected);
    }
}

#[test]
fn a_removed_member_that_sees_a_new_version_is_detected() {
    let version = Version { key_version: 2, ..build_version(3, 3) };
    let mut record = RecordBuilder::new();
    record.add_removal().add_save(build_append(3), version.clone()).assert_violations(&[]);
    record
        .add_call("reader", Request::ReceiveEvent, Reply::Versions(vec![version]))
        .assert_violations(&[Rule::Revocation]);
}

#[test]
fn a_removed_peers_write_may_be_saved_only_by_a_retry_elsewhere() {
    let saved = Reply::Versions(vec![Version { key_version: 2, ..build_version(3, 3) }]);
    for (retry_reply, expected) in [(saved.clone(), &[][..]), (build_problem(503, "unavailable"), &[Rule::Revocation])]
    {
        let mut record = RecordBuilder::new();
        record.add_removal().add_call("reader", Request::Write(build_append(3)), Reply::Interrupted(String::new()));
        record.add_write(build_append(3), retry_reply).add_call("other", Request::ReceiveEvent, saved.clone());
        record.assert_violations(expected);
    }
}

#[test]
fn a_peer_without_a_fault_that_never_succeeds_fails_the_run() {
    let mut record = RecordBuilder::new();
    for _ in 0..50 {
        record.add_read("reader", ReadMode::Local, build_file(2, &[1, 2]));
        record.add_read("other", ReadMode::Local, build_problem(503, "unavailable"));
    }
    record.assert_violations(&[Rule::Progress]);
    let (start, end, peers) = (Timestamp(0), record.now, vec!["other".to_owned()]);
    record.entries.push(Entry::Fault(Fault { start, end, kind: "Pause".to_owned(), peers }));
    record.assert_violations(&[]);
}

#[test]
fn a_peer_that_finds_no_file_fails_the_run() {
    let mut record = RecordBuilder::new();
    for _ in 0..50 {
        record.add_read("reader", ReadMode::Local, build_file(2, &[1, 2]));
        record.add_read("other", ReadMode::Local, build_problem(404, "not_found"));
    }
    record.assert_violations(&[Rule::Progress]);
}

#[test]
fn too_few_successes_or_an_unwritable_file_fail_the_run() {
    let mut record = RecordBuilder::new();
    for id in 3..6 {
        record.add_write(build_append(id), build_problem(503, "unavailable"));
    }
    record.assert_violations(&[Rule::Progress]);
    RecordBuilder::new()
        .add_audit()
        .add_write(build_append(3), build_problem(503, "unavailable"))
        .assert_violations(&[Rule::Progress]);
}
