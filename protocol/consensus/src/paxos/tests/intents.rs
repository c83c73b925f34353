//! Transactions over two logs. [`FILE`] is the secondary log.

use meshdrive_core::entry::{Entry, Transaction};
use meshdrive_core::ids::{FileKey, TransactionId};
use meshdrive_core::record::{Intent, LogId};

use super::cluster::{Cluster, TIMEOUT};
use super::writes::{FILE, create_file_key, create_request, create_write};
use crate::paxos::{CommitRequest, Draft};

pub const PRIMARY: FileKey = create_file_key(2);

fn add_transaction(entry: Entry, other_part: FileKey) -> Entry {
    Entry { transaction: Some(Transaction { id: TransactionId([1; 16]), other_parts: vec![(other_part, 1)] }), ..entry }
}

pub fn create_primary_request(number: u128) -> CommitRequest {
    CommitRequest { log: LogId::File(PRIMARY), ..create_request(number) }
}

pub fn commit_intent(cluster: &Cluster) -> Intent {
    let commit = cluster.spawn_commit(cluster.laptops[0], create_request(1), |entry| {
        let intent = Intent { primary: PRIMARY, primary_slot: 1, entry: add_transaction(entry, PRIMARY), parent: None };
        Ok(Draft::Intent { intent: Box::new(intent), receipts: Vec::new() })
    });
    cluster.wait_for_result(commit).unwrap().record.get_intent().unwrap().clone()
}

pub fn commit_primary(cluster: &Cluster) {
    let build = |entry| Ok(create_write(add_transaction(entry, FILE)));
    cluster.wait_for_result(cluster.spawn_commit(cluster.laptops[0], create_primary_request(1), build)).unwrap();
}

fn read_outcome(cluster: &Cluster, intent: &Intent) -> Option<bool> {
    cluster.block_on(cluster.get_peer(cluster.laptops[1]).reader.read_intent_outcome(intent, TIMEOUT)).unwrap()
}

#[test]
fn committed_intent_is_a_version_also_after_the_primary_log_has_moved_on() {
    let cluster = Cluster::launch(5, 3);
    let intent = commit_intent(&cluster);
    assert_eq!(read_outcome(&cluster, &intent), None);
    commit_primary(&cluster);
    cluster.run_append(cluster.laptops[0], create_primary_request(2)).unwrap();

    assert_eq!(read_outcome(&cluster, &intent), Some(true));
    assert_eq!(cluster.read_history_through(cluster.laptops[2], 1), [1]);
    assert_eq!(cluster.append_version(cluster.laptops[1], 2), 2);
    assert_eq!(cluster.read_history(cluster.laptops[2]), [1, 2]);
}

#[test]
fn blocked_writer_aborts_an_abandoned_intent() {
    let cluster = Cluster::launch(5, 2);
    let intent = commit_intent(&cluster);
    assert_eq!(cluster.append_version(cluster.laptops[1], 2), 1);
    assert_eq!(read_outcome(&cluster, &intent), Some(false));
    assert_eq!(cluster.read_history(cluster.laptops[0]), [2]);
}
