//! Writers that miss a key rotation while they hold a roster lease.

use meshdrive_core::roster::Role;

use super::*;
use crate::observer::{ACCEPT, PREPARE};
use crate::workload::{Target, Write};

/// Makes a server's member a reader, and runs until the call returns.
pub(super) fn rotate_key(simulation: &Simulation, cluster: &Cluster) {
    let (admin, demoted) = (cluster.get_services(SERVER).unwrap(), PeerId(1));
    let member = cluster.plan.topology.get_member_name(demoted);
    let rotation = simulation.block_on(admin.membership.set_role(&member, Role::Reader, DEFAULT_TIMEOUT * 3));
    cluster.add_revocation(&[demoted], rotation.unwrap().key_version);
}

/// Has [`LAPTOP`] save a file that it has read, so that the save needs no lookup.
fn save_after_rotation(stop_laptop: fn(&World, PeerId)) {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let client = create_client(&cluster, LAPTOP);
    simulation.block_on(client.submit_write(Write::Append(Target::new("a")))).unwrap();
    simulation.block_on(client.read_target("a"));
    simulation.set_message_filter(|message| match message.method {
        Method::NOTIFY_ROSTER | Method::PULL_ROSTER if message.destination == LAPTOP => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    stop_laptop(&simulation, LAPTOP);
    rotate_key(&simulation, &cluster);
    simulation.resume_peer(LAPTOP);
    simulation.heal_network();
    simulation.schedule_action(DEFAULT_TIMEOUT / 10, World::clear_message_filter);
    let result = simulation.block_on(client.submit_write(Write::Append(Target::new("a"))));
    assert_eq!(cluster.checker.take_results().0, None);
    result.unwrap();
}

#[test]
fn laptop_that_missed_a_rotation_sends_nothing_under_the_old_key() {
    save_after_rotation(|_, _| {});
    save_after_rotation(World::isolate_peer);
    save_after_rotation(World::suspend_peer);
    save_after_rotation(World::freeze_peer);
}

#[test]
fn acceptors_with_a_vote_for_a_rotation_confirm_no_lease() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    // For 4 s, only the admin's peer knows that the rotation is decided. Then one server loses its link.
    let world = simulation.get_world();
    simulation.set_message_filter(|message| {
        let is_own_ballot = [PREPARE, ACCEPT].contains(&message.method)
            && SERVER == if message.is_reply { message.destination } else { message.source };
        let is_lease_round = message.method == Method::READ_LOG && message.source.min(message.destination) != SERVER;
        if is_own_ballot || is_lease_round { Verdict::Deliver } else { Verdict::Drop }
    });
    world.schedule_action(Duration::from_secs(4), |world| {
        world.isolate_peer(PeerId(4));
        world.clear_message_filter();
    });
    rotate_key(&simulation, &cluster);
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn save_of_a_server_that_is_demoted_during_its_upload_fails_within_its_timeout() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let append = simulation.block_on(begin_append(&cluster, PeerId(1), "a", WriteOptions::default()));
    rotate_key(&simulation, &cluster);
    let start_time = simulation.get_time();
    let result = simulation.block_on(append);
    let duration = simulation.get_time() - start_time;
    assert!(result.is_err() && duration < DEFAULT_TIMEOUT, "{result:?} after {duration:?}");
    assert_eq!(cluster.checker.take_results().0, None);
}
