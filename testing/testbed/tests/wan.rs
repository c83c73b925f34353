//! Real sockets and processes in emulated sites.
#![cfg(test)]
#![cfg(target_os = "linux")]

use std::net::UdpSocket;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use meshdrive_testbed::wan::{Profile, Wan, WanConfig};

const TIMEOUT: Duration = Duration::from_secs(20);

fn start_lossless_wan(profile: Profile) -> (Wan, Vec<UdpSocket>) {
    let mut config = WanConfig::new(profile, 3);
    config.links.iter_mut().for_each(|link| link.loss_probability = 0.0);
    let wan = Wan::start(config).unwrap();
    // Tests run in parallel with the same addresses and port, which shows that emulators do not collide.
    let bind_socket = |site| wan.run_in_site(site, || UdpSocket::bind((wan.get_address(site), 7000))).unwrap();
    let sockets: Vec<_> = (0..3).map(bind_socket).collect();
    sockets.iter().for_each(|socket| socket.set_read_timeout(Some(Duration::from_millis(10))).unwrap());
    (wan, sockets)
}

/// Sends one datagram and waits until it is either received or counted as filtered.
fn is_delivered(wan: &Wan, sockets: &[UdpSocket], source: usize, destination: usize) -> bool {
    let filtered_packets = wan.get_counters(destination).filtered_packets;
    sockets[source].send_to(&[0; 972], sockets[destination].local_addr().unwrap()).unwrap();
    let start = Instant::now();
    while wan.get_counters(destination).filtered_packets == filtered_packets {
        if sockets[destination].recv(&mut [0; 1500]).is_ok() {
            return true;
        }
        assert!(start.elapsed() < TIMEOUT, "packet from site {source} to site {destination} disappeared");
    }
    false
}

#[test]
#[ignore = "needs root"]
fn packets_are_delayed_and_counted() {
    let (wan, sockets) = start_lossless_wan(Profile::Fibre);
    let start = Instant::now();
    assert!(is_delivered(&wan, &sockets, 0, 1));
    assert!(start.elapsed() >= Duration::from_millis(29));
    assert!(is_delivered(&wan, &sockets, 0, 0));
    assert_eq!(wan.get_counters(0).sent_bytes, 1000);
    assert_eq!(wan.get_counters(1).received_bytes, 1000);
    assert_eq!(wan.get_counters(2), Default::default());
}

#[test]
#[ignore = "needs root"]
fn nat_site_receives_only_replies() {
    let (wan, sockets) = start_lossless_wan(Profile::Field);
    assert!(!is_delivered(&wan, &sockets, 0, 1));
    assert!(is_delivered(&wan, &sockets, 1, 0));
    assert!(is_delivered(&wan, &sockets, 0, 1));
    assert!(!is_delivered(&wan, &sockets, 1, 2));
    assert!(!is_delivered(&wan, &sockets, 2, 1));
}

#[test]
#[ignore = "needs root"]
fn partitions_change_at_run_time() {
    let (wan, sockets) = start_lossless_wan(Profile::Fibre);
    let probe_paths = || [(0, 1), (1, 0), (0, 2), (2, 1)].map(|(from, to)| is_delivered(&wan, &sockets, from, to));
    wan.set_blocked(0, 1, true);
    assert_eq!(probe_paths(), [false, true, true, true]);
    wan.partition_sites(&[0], &[1]);
    assert_eq!(probe_paths(), [false, false, true, true]);
    wan.isolate_site(0);
    assert_eq!(probe_paths(), [false, false, false, true]);
    wan.heal_partitions();
    assert_eq!(probe_paths(), [true; 4]);
}

#[test]
#[ignore = "needs root"]
fn process_sees_only_the_devices_of_its_site() {
    let read_own_namespace = || std::fs::read_link("/proc/thread-self/ns/net").unwrap();
    let original_namespace = read_own_namespace();
    let (wan, _sockets) = start_lossless_wan(Profile::Fibre);
    let child = wan.spawn_in_site(1, Command::new("cat").arg("/proc/net/dev").stdout(Stdio::piped())).unwrap();
    let output = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
    let devices: Vec<_> = output.lines().filter_map(|line| Some(line.split_once(':')?.0.trim())).collect();
    assert_eq!(devices, ["lo", "wan0"]);
    assert_eq!(read_own_namespace(), original_namespace);
}
