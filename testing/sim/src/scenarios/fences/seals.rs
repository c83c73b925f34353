//! Two acceptors of a file miss the move of its directory while the roster has no quorum, and then get a write.

use super::*;

impl Fleet {
    /// Returns an outage in which the roster decides nothing.
    fn stop_roster(&self) -> Outage {
        Outage { last_roster_version: Some(self.get_roster_version()), ..Outage::default() }
    }

    /// Moves the directory without the first 2 acceptors, and returns their outage.
    fn move_under_seal(&self) -> Outage {
        let outage = Outage { minority: vec![0, 1], blocks_heartbeats: true, ..self.stop_roster() };
        let generation = self.get_file_shard().get_generation();
        self.run_step(&outage);
        self.move_directory(&outage);
        assert_eq!(self.get_file_shard().get_generation(), generation);
        Outage { blocks_heartbeats: false, ..outage }
    }

    /// Like [`Self::move_under_seal`]. Those acceptors then cast fast votes for the write.
    fn leave_two_sealed_votes(&self) {
        let outage = self.move_under_seal();
        // Otherwise the writer would make no fast attempt.
        self.run_step(&outage);
        self.write_through_old_path(&outage);
    }
}

#[test]
fn move_without_the_roster_and_two_acceptors_excludes_their_fast_votes() {
    let fleet = Fleet::start();
    fleet.leave_two_sealed_votes();
    assert_eq!(fleet.check_file([0, 1, 2], fleet.stop_roster()), Ok(()));
}

#[test]
fn two_attestations_confirm_no_path_in_a_sealed_generation() {
    let fleet = Fleet::start();
    let outage = fleet.move_under_seal();
    fleet.run_step(&outage);
    fleet.write_through_old_path(&Outage { minority: vec![0, 1, 2], stale_servers: vec![0, 1], ..outage });
    assert_eq!(fleet.check_file([0, 1, 2], fleet.stop_roster()), Ok(()));
}

#[test]
fn acceptor_with_an_empty_disk_recovers_no_sealed_votes() {
    let fleet = Fleet::start();
    fleet.leave_two_sealed_votes();
    assert!(DiskLosses::new(&fleet.cluster).replace_disk(PeerId(2), false));
    fleet.cluster.start_peer(PeerId(2));
    fleet.run_step(&Outage { minority: vec![4], blocks_completion: true, ..fleet.stop_roster() });
    assert_eq!(fleet.check_file([0, 1, 2], fleet.stop_roster()), Ok(()));
}

#[test]
fn cold_start_recovers_no_sealed_votes() {
    let fleet = Fleet::start();
    fleet.leave_two_sealed_votes();
    FILE_ACCEPTORS.into_iter().for_each(|server| fleet.restart_server(server));
    (0..3).for_each(|_| fleet.run_step(&Outage::default()));
    assert_eq!(fleet.check_file([0, 1, 2], Outage::default()), Ok(()));
}

#[test]
fn seal_keeps_a_save_that_only_fast_votes_record() {
    let fleet = Fleet::start();
    // The third voter of the sealing quorum misses the save, and nobody but its writer gets the certificate.
    fleet.simulation.set_message_filter(|message| match message.destination.0 {
        4 if message.method == FAST_ACCEPT => Verdict::Drop,
        _ if message.method != FAST_ACCEPT && message.source == WRITER => Verdict::Drop,
        _ if message.method == Method::UPDATE_PROPOSAL => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    let saved = fleet.simulation.block_on(append_empty(&fleet.cluster, WRITER, &fleet.parent, DEFAULT_TIMEOUT));
    let fleet = Fleet { version: saved.unwrap().version, ..fleet };
    fleet.move_under_seal();
    assert_eq!(fleet.check_file([1, 3, 4], fleet.stop_roster()), Ok(()));
}

#[test]
fn sealed_shard_gets_a_renewal_when_its_acceptors_are_back() {
    let fleet = Fleet::start();
    fleet.move_under_seal();
    fleet.simulation.clear_message_filter();
    let recovery = &fleet.cluster.get_services(MOVER).unwrap().consensus.recovery.clone();
    assert!(fleet.simulation.run_until(STEP_DURATION, || !recovery.list_sealed_generations().is_empty()));
    assert!(fleet.simulation.run_until(Duration::from_secs(120), || recovery.list_sealed_generations().is_empty()));
}
