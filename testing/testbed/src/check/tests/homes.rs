//! Planted violations of a home's availability during an outage.

use super::builder::*;
use crate::check::Rule;
use crate::client::{Lease, Version};
use crate::content::WriteId;
use crate::record::{Entry, HomeOutage, ReadMode, ReadPart, Reply, Request};

const HOME: &str = "run-home-0";
const HOME_PATH: &str = "run-home-0/a";

fn build_creation(id: WriteId, path: &str) -> (Request, Reply) {
    let mut write = build_put(id, None);
    write.parts[0].path = path.to_owned();
    (Request::Write(write), Reply::Versions(vec![Version { path: path.to_owned(), ..build_version(1, 1) }]))
}

/// Returns the calls of a valid outage, each with its peer.
fn list_outage_calls() -> Vec<(&'static str, (Request, Reply))> {
    let path = HOME_PATH.to_owned();
    let lease = Lease { lease_epoch: 11, ttl_ms: 1000, version: Some(1), etag: None };
    let read = Request::Read { path: path.clone(), mode: ReadMode::Latest, part: ReadPart::Whole };
    vec![
        ("inside", build_creation(4, "run-home-0/b")),
        ("inside", (Request::History { path: path.clone(), is_latest: true }, build_creation(3, HOME_PATH).1)),
        ("inside", (Request::AcquireLease { path, ttl_ms: 1000 }, Reply::Lease(lease))),
        ("inside", (read, build_file(1, &[3]))),
        ("outside", build_creation(5, "d/b")),
    ]
}

#[track_caller]
fn assert_outage_violations(calls: Vec<(&str, (Request, Reply))>, expected: &[Rule]) {
    let (mut record, (request, reply)) = (RecordBuilder::new(), build_creation(3, HOME_PATH));
    let start = record.add_call("outside", request, reply).now;
    for (peer, (request, reply)) in calls {
        record.add_call(peer, request, reply);
    }
    let [site_peers, other_peers, earlier_paths] = ["inside", "outside", HOME_PATH].map(|name| vec![name.to_owned()]);
    let outage = HomeOutage { start, end: record.now, home: HOME.to_owned(), site_peers, other_peers, earlier_paths };
    record.entries.push(Entry::HomeOutage(outage));
    record.assert_violations(expected);
}

#[test]
fn each_call_that_an_outage_stops_is_detected() {
    assert_outage_violations(list_outage_calls(), &[]);
    for index in 0..list_outage_calls().len() {
        let mut calls = list_outage_calls();
        calls[index].1.1 = build_problem(503, "unavailable");
        assert_outage_violations(calls, &[Rule::HomeAvailability]);
    }
}

#[test]
fn a_save_in_a_home_from_beyond_the_outage_is_detected() {
    let mut calls = list_outage_calls();
    calls.push(("outside", build_creation(6, "run-home-0/c")));
    assert_outage_violations(calls, &[Rule::HomeAvailability]);
}

#[test]
fn a_home_that_loses_a_file_in_the_outage_is_detected() {
    let mut calls = list_outage_calls();
    calls[3].1.1 = build_problem(404, "not_found");
    assert_outage_violations(calls, &[Rule::RequestedVersion]);
}
