//! Invalid records and malformed messages change nothing, and stop nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::certificate::{CertifiedRecord, Incarnation, VerificationError};
use meshdrive_core::content::{Content, Holder, StripeSet, TreeRoot};
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Method, Priority};
use meshdrive_core::ids::{BootId, ObjectId, PeerId, RecordHash, Signature};
use meshdrive_core::record::{Lease, Record, RecordKind};
use meshdrive_core::signing::Signer;
use meshdrive_simenv::{FakeSigner, Message, Verdict};
use parking_lot::Mutex;

use super::cluster::{Cluster, ROUND_TRIP, SHARD, TIMEOUT};
use super::writes::{FILE, LEASE_TTL, create_request};
use crate::paxos::Draft;
use crate::paxos::messages::{Accept, Proposal, Rejection, Vote};

/// The number of message types of the protocol.
const METHOD_COUNT: usize = 16;

fn get_entry(record: &mut Record) -> &mut Entry {
    record.entry.as_mut().unwrap()
}

/// Commits a first version with content, and returns a valid second one with its receipts.
fn create_valid_successor(cluster: &Cluster) -> (Record, Vec<Signature>) {
    let (drive_id, root) = (cluster.get_roster().drive_id, TreeRoot { id: ObjectId([1; 32]), height: 0 });
    let holders = [0, 1, 2].map(|id| Holder { peer: PeerId(id), boot_id: BootId(1), stripes: StripeSet::ALL });
    let sign_receipt =
        |holder: Holder| FakeSigner::new(holder.peer).sign(&holder.compute_receipt_digest(drive_id, FILE, root));
    let receipts = holders.map(sign_receipt);
    let commit = cluster.spawn_commit(cluster.laptops[0], create_request(1), move |entry| {
        let entry = Entry { content: Some(Content { root, holders: holders.to_vec() }), ..entry };
        Ok(Draft::Write { entries: vec![entry], receipts: receipts.to_vec() })
    });
    let head = cluster.wait_for_result(commit).unwrap().record.record;
    let mut record = Record { slot: 2, previous_hash: head.compute_hash(), lease_epoch: 2, ..head };
    let entry = get_entry(&mut record);
    (entry.version, entry.lease_epoch) = (2, 2);
    (record, receipts.to_vec())
}

#[test]
fn acceptor_votes_only_for_a_valid_successor() {
    let cluster = Cluster::launch(5, 1);
    let (valid_record, valid_receipts) = create_valid_successor(&cluster);
    let writer = cluster.get_peer(cluster.laptops[0]);
    let request_vote = |change: fn(&mut Record, &mut Vec<Signature>)| {
        let (mut record, mut receipts) = (valid_record.clone(), valid_receipts.clone());
        change(&mut record, &mut receipts);
        let record = record.sign(cluster.get_roster().drive_id, &*writer.reader.environment.signer);
        let ballot = writer.reader.client.ballot_clock.generate_ballot(0, Duration::ZERO);
        let request =
            Accept { vote: Vote { ballot, proposal: Arc::new(Proposal { record, receipts }) }, heads: vec![] };
        cluster
            .block_on(writer.reader.client.call_acceptor(
                &writer.reader.client.get_newest_group(SHARD).unwrap(),
                PeerId(0),
                request,
            ))
            .map(drop)
    };
    let assert_refused = |expected_cause: &str, change| {
        let result = request_vote(change);
        assert!(matches!(&result, Err(Rejection::Forbidden(cause)) if cause.contains(expected_cause)), "{result:?}");
    };
    assert_refused("does not follow the head", |record, _| record.previous_hash = RecordHash::EMPTY_LOG);
    assert_refused("signature of peer 1", |record, _| record.writer = PeerId(1));
    assert_refused("do not continue", |record, _| get_entry(record).version = 3);
    assert_refused("do not continue", |record, _| record.kind = RecordKind::Noop);
    assert_refused("do not continue", |record, _| record.entry = None);
    assert_refused("does not follow epoch", |record, _| record.lease_epoch = 1);
    assert_refused("does not follow epoch", |record, _| {
        record.lease = Some(Lease { holder: record.writer, ttl_ms: 1 })
    });
    assert_refused("key version", |record, _| record.key_version = 2);
    assert_refused("key version", |record, _| get_entry(record).manifest.key_version = 0);
    assert_refused("writer role", |record, _| get_entry(record).author = PeerId(99));
    assert_refused("receipt of peer 0", |_, receipts| receipts.reverse());
    assert_refused("receipt of peer 2", |_, receipts| receipts.truncate(2));
    let result = request_vote(|record, _| get_entry(record).author = PeerId(0));
    assert!(result.unwrap_err().to_string().contains("2 servers besides its author"));
    assert_eq!(request_vote(|record, _| record.slot = 3), Err(Rejection::Outdated));
    assert_eq!(request_vote(|_, _| {}), Ok(()));
}

#[test]
fn certificate_needs_a_quorum_of_distinct_current_signed_votes() {
    let cluster = Cluster::launch(5, 1);
    let (roster, laptop) = (cluster.get_roster(), cluster.laptops[0]);
    let head = cluster.run_append(laptop, create_request(1)).unwrap().head;
    let verify_changed = |change: &dyn Fn(&mut CertifiedRecord)| {
        let mut record = CertifiedRecord::clone(&head);
        change(&mut record);
        record.verify(&roster, &FakeSigner::new(laptop))
    };
    assert_eq!(verify_changed(&|_| {}), Ok(head.compute_hash()));
    let no_quorum = Err(VerificationError::NoQuorum);
    assert_eq!(verify_changed(&|record| record.votes.truncate(2)), no_quorum);
    assert_eq!(verify_changed(&|record| record.votes[2] = record.votes[0].clone()), no_quorum);
    assert_eq!(verify_changed(&|record| record.votes[0].acceptor = laptop), no_quorum);
    let later_incarnation = Incarnation { counter: 9, nonce: 0 };
    assert_eq!(verify_changed(&|record| record.votes[2].incarnations.fill(later_incarnation)), no_quorum);
    let invalid_vote = Err(VerificationError::InvalidSignature(head.votes[0].acceptor));
    assert_eq!(verify_changed(&|record| record.ballot.counter += 1), invalid_vote);
    assert_eq!(
        verify_changed(&|record| record.signed.record.slot = 2),
        Err(VerificationError::InvalidSignature(laptop))
    );
    assert_eq!(verify_changed(&|record| record.ballot.generation = 1), Err(VerificationError::RosterTooOld));
}

/// Runs every part of the protocol, and returns the requests that it sent.
fn record_requests(cluster: &mut Cluster) -> Vec<Vec<Message>> {
    let requests: Arc<Mutex<BTreeMap<Method, Vec<Message>>>> = Arc::default();
    let recorded = requests.clone();
    cluster.set_message_filter(move |message| {
        if !message.is_reply && (300..400).contains(&message.method.0) {
            recorded.lock().entry(message.method).or_default().push(message.clone());
        }
        Verdict::Deliver
    });
    cluster.start_all_peers();
    let writer = cluster.laptops[0];
    assert_eq!([1, 2, 1].map(|number| cluster.append_version(writer, number)), [1, 2, 1]);
    let epoch = cluster.acquire_lease(writer, 100);
    cluster.block_on(cluster.get_peer(writer).proposer.renew_lease(FILE, epoch, TIMEOUT)).unwrap();
    cluster.remove_member(cluster.laptops[1]);
    cluster.wait_for_cutover();
    cluster.wipe_disk(PeerId(1));
    cluster.start_peers(&[PeerId(1)]);
    cluster.run_for(TIMEOUT);
    cluster.start_peers(&cluster.servers.clone());
    cluster.run_for(TIMEOUT * 3);
    assert_eq!(cluster.read_history(writer), [1, 2]);
    cluster.clear_message_filter();
    requests.lock().values().cloned().collect()
}

#[test]
fn mutated_requests_neither_panic_nor_change_the_log_nor_block_it() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, 5, 2, 1);
        let requests = record_requests(&mut cluster);
        assert_eq!(requests.len(), METHOD_COUNT, "{:?}", Vec::from_iter(requests.iter().map(|list| list[0].method.0)));
        for messages in requests.iter().cycle().take(METHOD_COUNT * 1500) {
            let message = &messages[cluster.generate_range(0..messages.len())];
            let mut payload = message.payload.to_vec();
            (0..cluster.generate_range(1..3)).for_each(|_| payload = cluster.mutate_payload(&payload));
            let (transport, destination) =
                (&cluster.get_peer(message.source).reader.environment.transport, cluster.generate_range(0..6));
            transport.notify(PeerId(destination), message.method, Priority::Control, payload.into());
            cluster.run_for(ROUND_TRIP / 60);
        }
        cluster.run_for(TIMEOUT * 4 + LEASE_TTL);
        cluster.wait_for_catch_up();
        assert_eq!(cluster.append_version(cluster.laptops[0], 3), 3, "seed {seed}");
        assert_eq!(cluster.read_history(cluster.laptops[0]), [1, 2, 3], "seed {seed}");
    }
}
