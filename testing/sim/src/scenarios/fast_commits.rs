//! Fast votes that no certificate follows, and leases that were acquired in one round trip.

use meshdrive_core::environment::Method;
use meshdrive_core::ids::{FileKey, LeaseEpoch};
use meshdrive_core::interface::Attributes;
use meshdrive_core::roster::Role;

use super::*;
use crate::checker::ensure;
use crate::observer::{ACCEPT, FAST_ACCEPT, PREPARE};

const LEASE_TTL: Duration = Duration::from_secs(1);
const SHORT_TIMEOUT: Duration = Duration::from_millis(300);

/// Has [`LAPTOP`] acquire the lease of `a`.
fn acquire_lease(simulation: &Simulation, cluster: &Cluster) -> (FileKey, LeaseEpoch) {
    let (namespace, path) = (&cluster.get_services(LAPTOP).unwrap().namespace, parse_path("a"));
    let grant = simulation.block_on(namespace.acquire_lease(&path, LEASE_TTL, WriteOptions::default())).unwrap();
    (cluster.checker.lock_model().list_file_keys()[0], grant.lease_epoch)
}

#[test]
fn single_fast_vote_does_not_displace_a_decided_record() {
    for lone_voter in (0..5).map(PeerId) {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let short_options = || WriteOptions { timeout: SHORT_TIMEOUT, ..WriteOptions::default() };
        deliver_only(&simulation, move |message| {
            let is_for_lone_voter = message.destination == lone_voter;
            message.method == FAST_ACCEPT && !message.is_reply && is_for_lone_voter == (message.source == SERVER)
        });
        let writes = [LAPTOP, SERVER].map(|peer| append_nothing(&cluster, peer, short_options()));
        assert!(
            simulation.block_on(join_all(writes)).iter().all(|result| *result == Ok(Err(DriveError::OutcomeUnknown)))
        );
        assert_eq!(cluster.checker.lock_model().list_file_keys().len(), 1, "4 fast votes have decided slot 1");

        // The only quorum has 2 votes for the decided record, and the other one.
        let is_cut_off = move |peer: PeerId| [1, 2].contains(&((peer.0 + 5 - lone_voter.0) % 5)) && peer != LAPTOP;
        deliver_only(&simulation, move |message| !is_cut_off(message.source) && !is_cut_off(message.destination));
        let result = simulation.block_on(append_nothing(&cluster, LAPTOP, WriteOptions::default())).unwrap();
        assert_eq!(cluster.checker.take_results().0, None);
        assert_eq!(result.unwrap().version, 2);
    }
}

#[test]
fn expired_lease_gets_no_fast_vote() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (file_key, epoch) = acquire_lease(&simulation, &cluster);
    simulation.run_for(LEASE_TTL * 2);
    let options = WriteOptions { lease_epoch: Some(epoch), ..WriteOptions::default() };
    let result = simulation.block_on(append_nothing(&cluster, LAPTOP, options)).unwrap();
    cluster.checker.check(|model| {
        ensure!(model.get_entries(file_key).is_empty(), LeasesFence, "epoch {epoch} writes after its expiry");
        Ok(())
    });
    assert_eq!(cluster.checker.take_results().0, None);
    assert!(matches!(result, Err(DriveError::StaleLease(_))), "{result:?}");
}

#[test]
fn lease_that_arrives_after_the_promises_for_its_takeover_is_not_renewed() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    deliver_only(&simulation, |message| message.method == FAST_ACCEPT);
    let (file_key, epoch) = acquire_lease(&simulation, &cluster);
    let holder = cluster.get_services(LAPTOP).unwrap();
    let head = holder.heads.get_head(LogId::File(file_key)).unwrap();
    let deliver_head = |peer| cluster.get_services(peer).unwrap().heads.add_verified_record(head.clone());
    deliver_head(SERVER);
    simulation.run_for(LEASE_TTL * 2);

    // The lease has expired at the only acceptor that knows it, so that one gets promises for a takeover.
    simulation.set_message_filter(|message| {
        let Message { source, destination, is_reply, .. } = *message;
        let (proposer, acceptor) = if is_reply { (destination, source) } else { (source, destination) };
        match message.method {
            PREPARE if proposer == SERVER && acceptor <= PeerId(2) => Verdict::Deliver,
            ACCEPT => Verdict::Hold,
            Method::RENEW => Verdict::Deliver,
            _ => Verdict::Drop,
        }
    });
    let takeover = append_nothing(&cluster, SERVER, WriteOptions::default());
    simulation.run_for(SHORT_TIMEOUT);
    (1..5).for_each(|index| _ = deliver_head(PeerId(index)));
    let (start_time, path) = (simulation.get_time(), parse_path("a"));
    if simulation.block_on(holder.namespace.renew_lease(&path, epoch, SHORT_TIMEOUT)).is_ok() {
        cluster.checker.check(|model| model.add_renewal(file_key, epoch, start_time, LEASE_TTL));
    }
    simulation.clear_message_filter();
    simulation.release_held_messages();
    let result = simulation.block_on(takeover).unwrap();
    assert_eq!(cluster.checker.take_results().0, None);
    assert_eq!(result.unwrap().lease_epoch, epoch + 1);
}

#[test]
fn two_fast_votes_beside_three_full_disks_block_no_file() {
    for first_voter in 0..5 {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let etag = simulation.block_on(append_body(&cluster, LAPTOP, "a", WriteOptions::default())).unwrap().etag;
        let options = WriteOptions { base_etag: Some(etag), ..WriteOptions::default() };
        (2..5).for_each(|offset| cluster.get_packs(PeerId((first_voter + offset) % 5)).set_full(true));
        let result = simulation.block_on(append_body(&cluster, LAPTOP, "a", options.clone()));
        assert!(matches!(result, Err(DriveError::NoSpace(_))), "{result:?}");

        let (namespace, path) = (&cluster.get_services(SERVER).unwrap().namespace, parse_path("a"));
        let deletion =
            async { namespace.begin_write(&path, BaseRule::Required, options).await?.commit_deletion().await };
        assert_eq!(simulation.block_on(deletion).unwrap().version, 2);
        assert_eq!(cluster.checker.take_results().0, None);
    }
}

#[test]
fn promises_from_before_a_cutover_do_not_free_a_decided_slot() {
    const LATE_PROPOSER: PeerId = PeerId(2);
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    cache_absent_file(&simulation, &cluster, &[LAPTOP, LATE_PROPOSER]);
    deliver_only(&simulation, |message| message.method == FAST_ACCEPT);
    simulation.block_on(append_nothing(&cluster, LAPTOP, WriteOptions::default())).unwrap().unwrap();
    // The record's exclusive period ends.
    simulation.run_for(SHORT_TIMEOUT * 2);

    // These promises show the record as votes. The cutover will find it as a head, and so not list it.
    let hold_promises = |other_verdict| {
        simulation.set_message_filter(move |message| match message.method {
            FAST_ACCEPT if message.is_reply && message.destination == LATE_PROPOSER => Verdict::Hold,
            FAST_ACCEPT => Verdict::Deliver,
            Method::PULL_ROSTER | Method::NOTIFY_ROSTER => other_verdict,
            // The proposer would end its round if it learned that the slot is decided.
            _ if [message.source, message.destination].contains(&LATE_PROPOSER) => Verdict::Drop,
            _ => other_verdict,
        });
    };
    hold_promises(Verdict::Drop);
    let attributes = Attributes { mode: Some(0o600), ..Attributes::default() };
    let append = append_nothing(&cluster, LATE_PROPOSER, WriteOptions { attributes, ..WriteOptions::default() });
    simulation.run_for(SHORT_TIMEOUT / 3);
    let log = LogId::File(cluster.checker.lock_model().list_file_keys()[0]);
    let head = cluster.get_services(LAPTOP).unwrap().heads.get_head(log).unwrap();
    for server in (0..5).map(PeerId).filter(|server| *server != LATE_PROPOSER) {
        cluster.get_services(server).unwrap().heads.add_verified_record(head.clone());
    }
    hold_promises(Verdict::Deliver);
    let (admin, member) = (cluster.get_services(SERVER).unwrap(), cluster.plan.topology.get_member_name(PeerId(1)));
    let rotation = async move { admin.membership.set_role(&member, Role::Reader, DEFAULT_TIMEOUT).await };
    let _rotation = cluster.world.spawn_on(SERVER, rotation);
    let (proposer, shard) =
        (cluster.get_services(LATE_PROPOSER).unwrap(), cluster.find_newest_roster().get_log_shard(log));
    let get_cutover = || cluster.get_services(SERVER).unwrap().heads.get_head(LogId::Control(shard));
    assert!(simulation.run_until(DEFAULT_TIMEOUT / 2, || get_cutover().is_some()));
    assert!(simulation.run_until(DEFAULT_TIMEOUT / 4, || proposer.roster.get_roster().key_version == 2));
    proposer.heads.add_verified_record(get_cutover().unwrap());

    simulation.clear_message_filter();
    simulation.release_held_messages();
    let result = simulation.block_on(append).unwrap();
    assert_eq!(cluster.checker.take_results().0, None);
    assert_eq!(result.unwrap().version, 2);
}
