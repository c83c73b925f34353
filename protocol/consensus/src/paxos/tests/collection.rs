//! Collection of records, in a drive whose records live for [`MIN_RECORD_LIFETIME`].

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use meshdrive_core::checkpoints::{HORIZON_DISTANCE, MIN_RECORD_LIFETIME};
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{DirectoryId, PeerId};
use meshdrive_core::record::LogId;
use meshdrive_core::volumes::Scope;
use meshdrive_roster::RosterChange;
use meshdrive_simenv::Verdict;

use super::cluster::{Cluster, ROUND_TRIP, SHARD, TIMEOUT};
use super::intents::{PRIMARY, commit_intent, commit_primary, create_primary_request};
use super::writes::{FILE, create_request, create_write};
use crate::paxos::{CommitError, CommitRequest, ConsensusError};

/// Covers the wait for a stamp, and for the checkpoints after it.
const COLLECTION_TIME: Duration = MIN_RECORD_LIFETIME.saturating_mul(2);

fn launch_cluster(server_count: u32) -> Cluster {
    let cluster = Cluster::launch(server_count, 2);
    cluster.change_roster(&RosterChange::ChangeDrive { retention_seconds: 1, repair_delay_seconds: 3600 });
    cluster
}

fn append_versions(cluster: &Cluster, numbers: std::ops::RangeInclusive<u128>) {
    numbers.for_each(|number| _ = cluster.append_version(cluster.laptops[0], number));
}

fn has_first_record(cluster: &Cluster, server: PeerId) -> bool {
    cluster.get_peer(server).reader.history.get_record(FILE, 1).is_some()
}

#[test]
fn records_last_their_lifetime_and_an_idle_drive_gets_no_further_checkpoint() {
    let cluster = launch_cluster(5);
    append_versions(&cluster, 1..=300);
    append_versions(&cluster, 301..=302);
    cluster.run_for(MIN_RECORD_LIFETIME);
    assert!(cluster.read_history(cluster.laptops[1]).ends_with(&[300, 301, 302]));
    assert_eq!(cluster.append_version(cluster.laptops[1], 301), 301);
    cluster.run_for(COLLECTION_TIME);
    assert_eq!(cluster.read_history(cluster.laptops[1]), [302]);
    assert!(cluster.servers.iter().all(|&server| !has_first_record(&cluster, server)));
    let version = cluster.get_roster().version;
    cluster.run_for(COLLECTION_TIME);
    assert_eq!(cluster.get_roster().version, version);
}

#[test]
fn checkpoints_in_quick_succession_collect_nothing() {
    let cluster = launch_cluster(5);
    append_versions(&cluster, 1..=2);
    for _ in 0..HORIZON_DISTANCE * 3 {
        cluster.change_roster(&RosterChange::Checkpoint([Scope::HashShards].into()));
        cluster.run_for(ROUND_TRIP * 10);
    }
    assert!(cluster.servers.iter().all(|&server| has_first_record(&cluster, server)));
}

#[test]
fn new_acceptors_take_the_collected_prefix_without_a_gap() {
    let cluster = launch_cluster(10);
    append_versions(&cluster, 1..=3);
    cluster.run_for(COLLECTION_TIME);
    append_versions(&cluster, 4..=4);
    let acceptors = Vec::from_iter(cluster.servers.iter().copied().filter(|id| !cluster.list_acceptors().contains(id)));
    cluster.begin_handover(&acceptors);
    cluster.wait_for_handover();
    cluster.run_for(TIMEOUT);
    assert!(acceptors.iter().all(|&id| cluster.get_peer(id).reader.history.find_shard_with_gaps(SHARD.0).is_none()));
    acceptors[3..].iter().for_each(|&acceptor| cluster.crash_peer(acceptor));
    assert_eq!(cluster.read_history(cluster.laptops[1]), [3, 4]);
}

#[test]
fn directory_is_not_collected() {
    let cluster = launch_cluster(5);
    append_versions(&cluster, 1..=1);
    let build_directory = |entry| {
        Ok(create_write(Entry { kind: EntryKind::Directory, directory_id: Some(DirectoryId([1; 16])), ..entry }))
    };
    for request in [2, 3, 4].map(create_request) {
        cluster.wait_for_result(cluster.spawn_commit(cluster.laptops[0], request, build_directory)).unwrap();
    }
    cluster.run_for(COLLECTION_TIME);
    assert_eq!(cluster.read_history(cluster.laptops[1]), [2, 3, 4]);
}

#[test]
fn call_whose_record_is_collected_does_not_apply_twice() {
    let cluster = launch_cluster(5);
    let [writer, other] = [cluster.laptops[0], cluster.laptops[1]];
    let commit = cluster.spawn_append(writer, CommitRequest { timeout: COLLECTION_TIME * 3, ..create_request(1) });
    cluster.run_for(ROUND_TRIP * 5 / 4);
    cluster.filter_messages(Verdict::Drop, move |message| message.destination == writer);
    cluster.run_for(TIMEOUT);
    assert_eq!(cluster.append_version(other, 2), 2);
    cluster.run_for(COLLECTION_TIME);
    cluster.clear_message_filter();
    assert_eq!(cluster.wait_for_result(commit).unwrap_err(), CommitError::Consensus(ConsensusError::OutcomeUnknown));
    assert_eq!(cluster.read_latest(other).head.unwrap().get_version(), 2);
}

#[test]
fn committed_intent_is_settled_before_its_primary_is_collected() {
    let cluster = launch_cluster(5);
    let intent = commit_intent(&cluster);
    commit_primary(&cluster);
    cluster.run_append(cluster.laptops[0], create_primary_request(2)).unwrap();
    cluster.run_for(COLLECTION_TIME);
    let reader = &cluster.get_peer(cluster.servers[0]).reader;
    assert!(reader.history.get_record(PRIMARY, 1).is_none());
    // A peer that still has the intent as its head must not take it for aborted.
    cluster.block_on(reader.read_intent_outcome(&intent, TIMEOUT)).unwrap_err();
    assert_eq!(cluster.append_version(cluster.laptops[1], 2), 2);
}

#[test]
fn intent_after_the_collection_of_its_primary_slot_is_aborted() {
    let cluster = launch_cluster(5);
    (1..=2).for_each(|number| _ = cluster.run_append(cluster.laptops[0], create_primary_request(number)).unwrap());
    cluster.run_for(COLLECTION_TIME);
    commit_intent(&cluster);
    cluster.crash_peer(cluster.servers[4]);
    assert_eq!(cluster.append_version(cluster.laptops[1], 2), 1);
}

#[test]
fn collected_head_of_an_earlier_epoch_is_not_undone() {
    // The laptop's head is the last record of its epoch, or is followed by others.
    for last_number in [1, 3] {
        let mut cluster = launch_cluster(5);
        let (laptop, undone_count) = (cluster.laptops[1], Arc::new(AtomicUsize::new(0)));
        cluster.append_version(laptop, 1);
        let (heads, count) = (cluster.get_peer(laptop).reader.logs.heads.clone(), undone_count.clone());
        heads.add_undo_observer(Box::new(move |_| _ = count.fetch_add(1, Ordering::Relaxed)));
        cluster.isolate_peer(laptop);
        append_versions(&cluster, 2..=last_number);
        cluster.start_peers(&cluster.servers.clone());
        cluster.wait_for_catch_up();
        append_versions(&cluster, 4..=5);
        cluster.run_for(COLLECTION_TIME);
        assert_eq!(cluster.read_history(cluster.laptops[0]), [5]);
        cluster.heal_network();
        assert_eq!(cluster.read_history(laptop), [5]);
        assert!(heads.is_verified(SHARD) && heads.get_slot(LogId::File(FILE)) > 1);
        assert_eq!(undone_count.load(Ordering::Relaxed), 0);
    }
}
