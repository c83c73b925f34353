//! Planted violations of a volume's access list.

use super::builder::*;
use crate::check::Rule;
use crate::record::AccessLevel::{self, None as NoAccess, Read, Write};
use crate::record::{AccessChange, Entry, ReadMode, Reply, Request};

/// Returns the valid record, in which `writer` may write, `reader` may read, and other peers may do neither.
fn build_record() -> RecordBuilder {
    let mut record = RecordBuilder::new();
    record.entries.push(Entry::AccessWorkload([("writer".into(), Write), ("reader".into(), Read)].into()));
    record
}

impl RecordBuilder {
    fn add_access_change(&mut self, peer: &str, level: AccessLevel, reply: Reply) -> &mut Self {
        let (volume, change, peers) =
            ("d".to_owned(), AccessChange::Entry { principal: peer.into() }, vec![peer.into()]);
        self.add_call("admin", Request::SetAccess { id: 0, volume, change, peers, level }, reply)
    }
}

#[test]
fn a_save_after_a_confirmed_loss_of_write_access_is_detected() {
    for (level, reply, expected) in [
        (NoAccess, Reply::Done, &[Rule::AccessControl][..]),
        (Read, Reply::Done, &[Rule::AccessControl]),
        (NoAccess, build_problem(504, "outcome_unknown"), &[]),
    ] {
        let mut record = build_record();
        record.add_access_change("writer", level, reply).add_save(build_append(3), build_version(3, 3));
        record.assert_violations(expected);
    }
}

#[test]
fn a_save_after_a_new_grant_is_allowed() {
    let mut record = build_record();
    record
        .add_access_change("writer", NoAccess, Reply::Done)
        .add_write(build_append(3), build_problem(403, "forbidden"));
    record.add_access_change("writer", Write, Reply::Done).add_write(build_append(4), build_problem(403, "forbidden"));
    record.add_save(build_append(4), build_version(3, 3)).assert_violations(&[]);
}

#[test]
fn a_denied_write_that_is_applied_is_detected() {
    let mut record = build_record();
    record.add_access_change("writer", Read, Reply::Done).add_write(build_append(3), build_problem(403, "forbidden"));
    record.add_read("reader", ReadMode::Local, build_file(3, &[1, 2, 3])).assert_violations(&[Rule::ExactlyOnce]);
}

#[test]
fn a_write_in_flight_may_not_be_decided_after_the_revocation() {
    for (mode, expected) in [(ReadMode::Local, &[][..]), (ReadMode::Latest, &[Rule::AccessControl])] {
        let mut record = build_record();
        record.add_write(build_append(3), build_problem(504, "outcome_unknown"));
        record.add_access_change("writer", NoAccess, Reply::Done).add_read("reader", mode, build_file(2, &[1, 2]));
        record.add_read("reader", ReadMode::Local, build_file(3, &[1, 2, 3])).assert_violations(expected);
    }
}

#[test]
fn a_lease_without_write_access_is_detected() {
    build_record().add_grant(21, 2).assert_violations(&[]);
    let mut record = build_record();
    record.add_access_change("writer", Read, Reply::Done).add_grant(21, 2).assert_violations(&[Rule::AccessControl]);
}

#[test]
fn a_revoked_reader_may_show_only_earlier_versions() {
    let mut record = build_record();
    record.add_access_change("reader", NoAccess, Reply::Done).add_save(build_append(3), build_version(3, 3));
    record.add_read("reader", ReadMode::Local, build_file(2, &[1, 2]));
    record.add_read("reader", ReadMode::Local, build_problem(404, "not_found")).assert_violations(&[]);
    record.add_listing("reader", Some(3)).assert_violations(&[Rule::AccessControl]);
}

#[test]
fn an_unlisted_peer_that_reads_is_detected() {
    let mut record = build_record();
    record.add_read("server", ReadMode::Latest, build_problem(404, "not_found")).assert_violations(&[]);
    record.add_read("server", ReadMode::Version(1), build_file(1, &[1])).assert_violations(&[Rule::AccessControl]);
}

#[test]
fn the_denial_of_a_peer_that_has_used_its_access_is_detected() {
    let denial = build_problem(403, "forbidden");
    build_record().add_write(build_append(3), denial.clone()).assert_violations(&[Rule::GrantedAccess]);
    build_record().add_read("reader", ReadMode::Local, denial.clone()).assert_violations(&[Rule::GrantedAccess]);
    build_record().add_call("reader", Request::Write(build_append(3)), denial).assert_violations(&[]);
}

#[test]
fn a_grant_that_never_takes_effect_is_detected() {
    let mut record = build_record();
    record.add_access_change("other", Read, Reply::Done);
    record.add_read("other", ReadMode::Latest, build_problem(503, "catching_up"));
    record.assert_violations(&[Rule::GrantedAccess]);
    record.add_read("other", ReadMode::Latest, build_file(2, &[1, 2])).assert_violations(&[]);
}

#[test]
fn the_other_rules_hold_for_peers_with_access() {
    let mut record = build_record();
    record.add_read("reader", ReadMode::Local, build_file(1, &[1])).assert_violations(&[Rule::MonotonicReads]);
}
