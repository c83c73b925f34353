//! What servers and laptops believe about the servers.

use meshdrive_core::liveness::Liveness;

use crate::cluster::*;

#[test]
fn every_peer_notices_a_crash_and_the_new_boot_id() {
    let mut cluster = Cluster::start();
    // The first servers of the first two sites are monitors.
    let crashed_servers = [get_server(0, 0), get_server(1, 0)];
    let survivors = || iterate_peers().filter(|peer| !crashed_servers.contains(peer));
    crashed_servers.iter().for_each(|&server| cluster.crash_peer(server));
    let suspects_survivor = || survivors().any(|peer| !cluster.get_peer(peer).liveness.is_live(get_server(3, 2)));
    assert!(!cluster.run_until(SECOND * 10, suspects_survivor));
    for liveness in survivors().map(|peer| &cluster.get_peer(peer).liveness) {
        assert!(crashed_servers.iter().all(|&server| !liveness.is_live(server)));
        assert!((SECOND * 3..SECOND * 10).contains(&liveness.get_downtime(crashed_servers[0])));
    }

    cluster.restart_peer(crashed_servers[0]);
    cluster.run_for(SECOND);
    let boot_id = cluster.get_peer(crashed_servers[0]).environment.boot_id;
    for liveness in survivors().map(|peer| &cluster.get_peer(peer).liveness) {
        assert_eq!(liveness.get_boot_id(crashed_servers[0]), Some(boot_id));
        assert!(liveness.get_downtime(crashed_servers[0]).is_zero());
    }
}

#[test]
fn partition_without_a_monitor_sees_exactly_its_own_servers() {
    let cluster = Cluster::start();
    let (inside, outside): (Vec<_>, Vec<_>) = iterate_peers().partition(|&peer| get_site(peer) >= 4);
    let list_live_sites = || {
        let liveness = &cluster.get_peer(get_laptop(SLOW_SITE)).liveness;
        (0..SITE_COUNT).filter(|&site| liveness.is_live(get_server(site, 2))).collect::<Vec<_>>()
    };
    cluster.partition_network(&inside, &outside);
    cluster.run_for(SECOND * 20);
    assert_eq!(list_live_sites(), [4, 5]);
    cluster.heal_network();
    cluster.run_for(SECOND * 2);
    assert_eq!(list_live_sites(), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn paused_server_suspects_nobody_when_it_wakes() {
    let (cluster, server) = (Cluster::start(), get_server(4, 1));
    cluster.pause_peer(server);
    cluster.run_for(SECOND * 20);
    cluster.resume_peer(server);
    assert!(!cluster.run_until(SECOND * 10, || !cluster.get_peer(server).liveness.is_live(get_server(3, 2))));
}
