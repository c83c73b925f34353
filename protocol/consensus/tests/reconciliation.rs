//! Two head stores on a simulated network.
#![cfg(test)]

mod records;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use meshdrive_consensus::heads::{HeadError, HeadStore};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PeerId, ShardId, Slot};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::signing::Signer;
use meshdrive_roster::testing::{create_test_genesis, create_test_spec, derive_grant_seed};
use meshdrive_roster::{Genesis, RosterStore};
use meshdrive_simenv::{FakeSigner, Simulation, Verdict};

use self::records::{FOUNDER, certify_record, create_record};

const SOURCE: PeerId = FOUNDER;
const PULLER: PeerId = PeerId(1);
const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];

struct Fixture {
    simulation: Simulation,
    genesis: Genesis,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let peers = [SOURCE, PULLER].map(|peer| (0, PeerKind::Server, FakeSigner::new(peer).get_public_key()));
        let genesis = create_test_genesis(&create_test_spec(&peers, SHARDS.len() as u16));
        Self { simulation: Simulation::new(seed), genesis }
    }

    fn start_store(&self, peer: PeerId) -> Arc<HeadStore> {
        let environment = self.simulation.start_peer(peer);
        HeadStore::start(
            environment.clone(),
            RosterStore::start(environment, &self.genesis, derive_grant_seed(peer)).unwrap(),
        )
    }

    fn certify_record(&self, log: LogId, slot: Slot) -> Arc<CertifiedRecord> {
        certify_record(&self.genesis, create_record(log, slot), 0, &[SOURCE, PULLER])
    }

    /// Runs `pull_count` pulls of all shards at once, and returns the number of messages and bytes that they took.
    fn measure_pull(&self, store: &Arc<HeadStore>, pull_count: usize) -> [usize; 2] {
        let totals = Arc::new([0, 0].map(AtomicUsize::new));
        let filter_totals = totals.clone();
        self.simulation.set_message_filter(move |message| {
            if (200..300).contains(&message.method.0) {
                filter_totals[0].fetch_add(1, Ordering::Relaxed);
                filter_totals[1].fetch_add(message.payload.len(), Ordering::Relaxed);
            }
            Verdict::Deliver
        });
        let pulls = (0..pull_count).map(|_| store.pull_shards(SOURCE, &SHARDS, Duration::from_secs(1)));
        self.simulation.block_on(futures::future::try_join_all(pulls)).unwrap();
        totals.each_ref().map(|total| total.load(Ordering::Relaxed))
    }
}

fn create_log(index: u32) -> LogId {
    let name_hash = NameHash(truncate_hash(hash_value("test name", &index)));
    LogId::File(FileKey { directory: DirectoryId([(index % 3) as u8; 16]), name_hash })
}

fn list_slots(store: &HeadStore) -> BTreeMap<LogId, Slot> {
    let mut slots = BTreeMap::new();
    for shard in SHARDS {
        let mut page = store.list_shard(shard, None, 100);
        while let Some(last_log) = page.last().map(|head| head.log) {
            slots.extend(page.iter().map(|head| (head.log, head.slot)));
            page = store.list_shard(shard, Some(last_log), 100);
        }
    }
    slots
}

#[test]
fn pull_gives_the_higher_slot_of_every_log_after_crashes() {
    for seed in 0..8 {
        let fixture = Fixture::new(seed);
        let simulation = &fixture.simulation;
        let [source, puller] = [SOURCE, PULLER].map(|peer| {
            let store = fixture.start_store(peer);
            for _ in 0..simulation.generate_range(0..4000) {
                let index = simulation.generate_range(0..4000);
                let log = match index {
                    0..20 => LogId::Control(SHARDS[index as usize % SHARDS.len()]),
                    // These share the last position, so their range never splits.
                    20..400 => {
                        let name_hash = NameHash((u128::MAX - u128::from(index)).to_be_bytes());
                        LogId::File(FileKey { directory: DirectoryId::ROOT, name_hash })
                    }
                    _ => create_log(index),
                };
                store.add_verified_record(fixture.certify_record(log, simulation.generate_range(1..4)));
            }
            fixture.start_store(peer)
        });
        let mut expected = list_slots(&puller);
        for (log, slot) in list_slots(&source) {
            expected.insert(log, slot.max(puller.get_slot(log)));
        }
        fixture.measure_pull(&puller, 1);
        assert_eq!(list_slots(&puller), expected, "seed {seed}");
        assert_eq!(puller.get_fingerprint().head_count, expected.len() as u64);
    }
}

#[test]
fn cost_of_a_pull_follows_the_difference() {
    let fixture = Fixture::new(0);
    let [source, puller] = [SOURCE, PULLER].map(|peer| fixture.start_store(peer));
    for index in 0..20_000 {
        source.add_verified_record(fixture.certify_record(create_log(index), 1));
    }
    fixture.measure_pull(&puller, 1);
    assert_eq!(fixture.measure_pull(&puller, 1)[0], 2);
    source.add_verified_record(fixture.certify_record(create_log(7), 2));
    let [message_count, byte_count] = fixture.measure_pull(&puller, 1);
    assert!(message_count <= 8 && byte_count < 4000, "{message_count} messages, {byte_count} bytes");
    assert_eq!(puller.get_fingerprint(), source.get_fingerprint());
}

#[test]
fn invalid_and_older_records_are_not_stored() {
    let fixture = Fixture::new(0);
    let store = fixture.start_store(PULLER);
    let add_record = |record| fixture.simulation.block_on(store.add_record(record, SOURCE));
    let log = create_log(0);
    assert!(add_record(fixture.certify_record(log, 2)).unwrap());
    assert!(!add_record(fixture.certify_record(log, 1)).unwrap());
    let mut minority_record = fixture.certify_record(log, 3);
    Arc::make_mut(&mut minority_record).votes.pop();
    assert!(matches!(add_record(minority_record), Err(HeadError::Verification(_))));
    for log in [LogId::Roster, LogId::Control(ShardId(2))] {
        assert!(matches!(add_record(fixture.certify_record(log, 1)), Err(HeadError::UnsupportedLog(_))));
    }
    assert_eq!(list_slots(&store), BTreeMap::from([(log, 2)]));
}

#[test]
fn concurrent_pulls_share_the_transfer() {
    let fixture = Fixture::new(0);
    let source = fixture.start_store(SOURCE);
    for index in 0..100_000 {
        source.add_verified_record(fixture.certify_record(create_log(index), 1));
    }
    let [single_bytes, concurrent_bytes] = [1, 6].map(|pull_count| {
        fixture.simulation.wipe_disk(PULLER);
        fixture.measure_pull(&fixture.start_store(PULLER), pull_count)[1]
    });
    assert!(concurrent_bytes < single_bytes * 2, "{concurrent_bytes} bytes, against {single_bytes} for one pull");
}
