//! Planted violations of the placement of replicas, of the collection of records, and of batches.

use std::time::Duration;

use super::builder::*;
use crate::check::Rule;
use crate::client::Version;
use crate::record::{DiskCheck, Entry, Location, Mechanism, ReadMode, Reply, Request};

const LIFETIME: Duration = Duration::from_secs(30);
const REPAIR_DELAY: Duration = Duration::from_secs(15);

impl RecordBuilder {
    /// Adds a drive with two sites, and a check in which all versions are on 3 hosts, but `etag` is at one site.
    fn add_single_site_check(&mut self, etag: &str) -> &mut Self {
        let servers = [("s1", "x"), ("s2", "x"), ("s3", "y")]
            .map(|(name, site)| (name.to_owned(), Location { host: name.to_owned(), site: site.to_owned() }));
        let changes = ["etag-1", "etag-2", "home-1", "home-2"].map(|etag| (etag.to_owned(), None)).into();
        let site_changes = [(etag.to_owned(), Some("one site".to_owned()))].into();
        let check = DiskCheck { start: self.now, end: self.now, changes, site_changes, ..DiskCheck::default() };
        self.entries.extend([
            Entry::Servers(servers.into()),
            Entry::RepairDelay(REPAIR_DELAY),
            Entry::DiskCheck(check),
        ]);
        self
    }

    fn add_history_from_version_2(&mut self) -> &mut Self {
        let request = Request::History { path: PATH.to_owned(), is_latest: true };
        self.add_call("auditor", request, Reply::Versions(vec![build_version(2, 2)]))
    }
}

#[test]
fn a_release_that_leaves_a_version_at_one_site_is_detected() {
    RecordBuilder::new().add_single_site_check("etag-of-an-unseen-version").assert_violations(&[]);
    RecordBuilder::new().add_single_site_check("etag-1").assert_violations(&[Rule::SecondSite]);
}

#[test]
fn the_newest_version_of_a_home_needs_a_second_site_after_the_repair_delay() {
    for (etag, age, expected) in [
        ("home-2", REPAIR_DELAY, &[][..]),
        ("home-1", 2 * REPAIR_DELAY, &[]),
        ("home-2", 2 * REPAIR_DELAY, &[Rule::SecondSite]),
    ] {
        let mut record = RecordBuilder::new();
        for number in 1..=2 {
            let (mut write, path) = (build_append(2 + number as u32), "run-home-0/a".to_owned());
            write.parts[0].path.clone_from(&path);
            record.add_save(write, Version { path, etag: format!("home-{number}"), ..build_version(number, number) });
        }
        record.advance_time(age).add_single_site_check(etag).assert_violations(expected);
    }
}

#[test]
fn a_record_that_is_collected_within_its_lifetime_is_detected() {
    RecordBuilder::new().advance_time(LIFETIME).add_history_from_version_2().assert_violations(&[Rule::Collection]);
    for (age, expected) in [(LIFETIME / 2, &[Rule::Collection][..]), (LIFETIME, &[])] {
        let mut record = RecordBuilder::new();
        record.entries.push(Entry::RecordLifetime(LIFETIME));
        record.advance_time(age).add_history_from_version_2().assert_violations(expected);
    }
}

#[test]
fn collection_does_not_excuse_the_loss_of_a_newest_version() {
    let mut record = RecordBuilder::new();
    let audit_start = record.advance_time(LIFETIME).now;
    record.entries.extend([Entry::RecordLifetime(LIFETIME), Entry::AuditStart(audit_start)]);
    record.add_history_from_version_2().assert_violations(&[Rule::Durability]);
    record.add_read("auditor", ReadMode::Version(2), build_file(2, &[1, 2])).assert_violations(&[]);
}

#[test]
fn each_write_of_a_batch_must_keep_its_own_outcome() {
    let (saved, stale) = (Reply::Versions(vec![build_version(3, 1)]), build_problem(412, "stale_version"));
    for (replies, winner, expected) in [
        ([saved.clone(), stale.clone()], 3, &[][..]),
        ([saved.clone(), stale.clone()], 4, &[Rule::Integrity]),
        ([saved.clone(), saved], 3, &[Rule::ExactlyOnce]),
        ([stale.clone(), stale], 3, &[Rule::ExactlyOnce]),
    ] {
        let mut record = RecordBuilder::new();
        let start = record.now;
        for (id, reply) in (3..).zip(replies) {
            record.now = start;
            record.add_write(build_put(id, Some(2)), reply);
        }
        record.add_read("reader", ReadMode::Latest, build_file(3, &[winner])).assert_violations(expected);
    }
}

#[test]
fn a_run_that_never_reaches_its_mechanism_fails() {
    let mut record = RecordBuilder::new();
    let mechanisms = [Mechanism::Batches, Mechanism::Rebalancing, Mechanism::RecordCollection];
    record.entries.push(Entry::RecordLifetime(LIFETIME));
    for mechanism in mechanisms {
        record.entries.push(Entry::RequiredMechanism(mechanism));
        record.assert_violations(&[Rule::Coverage]);
        let mut check = DiskCheck::default();
        match mechanism {
            Mechanism::Batches => check.batched_record_count = 1,
            Mechanism::Rebalancing => check.moved_object_count = 1,
            Mechanism::RecordCollection => _ = record.advance_time(LIFETIME).add_history_from_version_2(),
        }
        record.entries.push(Entry::DiskCheck(check));
        record.assert_violations(&[]);
    }
}
