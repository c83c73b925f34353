//! Certificates that only the key of a retired acceptor signs.
#![cfg(test)]

mod records;

use std::time::Duration;

use meshdrive_consensus::heads::{HeadError, HeadStore};
use meshdrive_core::ids::{FileKey, PeerId, ShardId};
use meshdrive_core::record::{LogId, Record, RecordKind};
use meshdrive_core::roster::{AcceptorSet, PeerKind};
use meshdrive_core::signing::Signer;
use meshdrive_roster::testing::{create_test_genesis, create_test_spec, derive_grant_seed};
use meshdrive_roster::{Genesis, RosterChange, RosterStore};
use meshdrive_simenv::{FakeSigner, Simulation};

use self::records::{FOUNDER, certify_record, create_record};

const SHARD: ShardId = ShardId(0);
const ACCEPTORS: [PeerId; 3] = [PeerId(1), PeerId(2), PeerId(3)];
/// Servers that are not acceptors.
const SERVERS: [PeerId; 2] = [PeerId(4), PeerId(5)];
const LAPTOP: PeerId = PeerId(6);

/// The founder is the only acceptor of generation 1, and generation 2 is complete.
fn create_history() -> Genesis {
    let describe_peer = |id| {
        let kind = if id == LAPTOP.0 { PeerKind::Laptop } else { PeerKind::Server };
        (0, kind, FakeSigner::new(PeerId(id)).get_public_key())
    };
    let mut genesis = create_test_genesis(&create_test_spec(&Vec::from_iter((0..=LAPTOP.0).map(describe_peer)), 1));
    let (mut previous_hash, voters) =
        (genesis.compute_first_hash(), genesis.get_roster().roster_shard.get_acceptor_set().acceptors.clone());
    for (generation, acceptors) in [(1, vec![FOUNDER]), (2, ACCEPTORS.into())] {
        let begin = RosterChange::BeginGenerations(vec![(SHARD, AcceptorSet { acceptors, boot_ids: Vec::new() })]);
        for change in [begin, RosterChange::CompleteGenerations(vec![(SHARD, generation)])] {
            let (roster_version, kind) = (genesis.get_version(), RecordKind::Control(change.encode()));
            let record =
                Record { previous_hash, kind, roster_version, ..create_record(LogId::Roster, roster_version + 1) };
            previous_hash = record.compute_hash();
            genesis.append_record(certify_record(&genesis, record, 0, &voters), &FakeSigner::new(FOUNDER)).unwrap();
        }
    }
    genesis
}

#[test]
fn head_of_a_retired_sole_acceptor_spreads_only_if_the_current_acceptors_have_it() {
    let (simulation, genesis) = (Simulation::new(1), create_history());
    let start_store = |peer| {
        let environment = simulation.start_peer(peer);
        let roster = RosterStore::start(environment.clone(), &genesis, derive_grant_seed(peer)).unwrap();
        HeadStore::start(environment, roster)
    };
    let (acceptors, [source, server], laptop) =
        (ACCEPTORS.map(start_store), SERVERS.map(start_store), start_store(LAPTOP));
    let log = LogId::File(FileKey::from_bytes([0; 32]));
    let [genuine, forged] = [1, 1000].map(|slot| certify_record(&genesis, create_record(log, slot), 1, &[FOUNDER]));
    let pull_heads = || simulation.block_on(server.pull_shards(SERVERS[0], &[SHARD], Duration::from_secs(1)));

    for store in [&source, &acceptors[2]] {
        store.add_verified_record(genuine.clone());
    }
    simulation.crash_peer(ACCEPTORS[0]);
    pull_heads().unwrap();
    simulation.block_on(laptop.add_record(genuine, SERVERS[1])).unwrap();
    assert_eq!([server.get_slot(log), laptop.get_slot(log)], [1, 1]);

    source.add_verified_record(forged.clone());
    assert!(matches!(pull_heads(), Err(HeadError::UnconfirmedRecord(_))));
    for store in [&acceptors[2], &server] {
        for sender in [FOUNDER, SERVERS[0], LAPTOP] {
            let result = simulation.block_on(store.add_record(forged.clone(), sender));
            assert!(matches!(result, Err(HeadError::UnconfirmedRecord(_))), "{result:?}");
        }
        assert_eq!(store.get_slot(log), 1);
    }
}
