//! Generated changes of access during saves and crashes, and then an attempt of every peer to decrypt every version.

use std::collections::BTreeMap;

use memchr::memmem::Finder;
use meshdrive_core::access::EVERYONE;
use meshdrive_core::ids::DirectoryId;

use super::guests::GUEST;
use super::*;

const SEED_COUNT: u64 = 12;
const CHANGE_COUNT: usize = 8;
const VOLUMES: [&str; 2] = ["hashed", "housed"];
const MEMBERS: [PeerId; 4] = [BOB, OUTSIDER, PeerId(OUTSIDER.0 + 1), GUEST];
/// Each name and each content has it.
const MARKER: &str = "confidential-marker";

/// What the admin has asked for, independently of the roster.
#[derive(Default)]
struct Model {
    /// Since when each peer has been without access to each volume. One that has access has no row.
    exclusion_times: BTreeMap<(PeerId, &'static str), Duration>,
    removed_peers: Vec<PeerId>,
}

impl Office {
    async fn change_access(&self, model: &mut Model) {
        let (world, membership) = (self.simulation.get_world(), &self.get_peer(ADMIN).membership);
        let (peer, volume) = (MEMBERS[world.generate_range(0..MEMBERS.len())], VOLUMES[world.generate_range(0..2)]);
        let (member, choice) = (self.get_member(peer), world.generate_range(0..8));
        let lost_volumes = match choice {
            _ if model.removed_peers.contains(&peer) => return,
            0 => {
                let request = RemovalRequest { members: vec![member], ..RemovalRequest::default() };
                membership.remove_access(request, CALL_TIMEOUT).await.unwrap();
                model.removed_peers.push(peer);
                &VOLUMES[..]
            }
            1 => return membership.rotate_volume_key(volume, CALL_TIMEOUT).await.unwrap(),
            2..5 => {
                model.exclusion_times.remove(&(peer, volume));
                let level = Some(if choice == 2 { Read } else { Write });
                return membership.set_volume_access(volume, &member, level, CALL_TIMEOUT).await.unwrap();
            }
            _ => {
                membership.set_volume_access(volume, &member, None, CALL_TIMEOUT).await.unwrap();
                &[volume]
            }
        };
        for &volume in lost_volumes {
            model.exclusion_times.entry((peer, volume)).or_insert(world.get_time());
        }
    }

    /// Appends from `peer` until `is_done`. Adds each saved version to `saves`, with the time at which its call began.
    async fn save_continuously(
        &self,
        peer: PeerId,
        is_done: &std::cell::Cell<bool>,
        saves: &std::cell::RefCell<Vec<(Duration, VersionInfo)>>,
    ) {
        let world = self.simulation.get_world();
        while !is_done.get() {
            let (volume, index) = (VOLUMES[world.generate_range(0..2)], world.generate_range(0..3));
            let (start_time, path) = (world.get_time(), parse_path(&format!("{volume}/{MARKER}/{MARKER}-{index}")));
            let (services, options) =
                (self.get_peer(peer), WriteOptions { timeout: CALL_TIMEOUT, ..Default::default() });
            match services.write_file(&path, WriteMode::Append, Bytes::from(MARKER).into(), options).await {
                Ok(info) => saves.borrow_mut().push((start_time, info)),
                Err(error) => assert_ne!(peer, ALICE, "{error}"),
            }
            world.sleep(Duration::from_millis(world.generate_range(0..3000))).await;
        }
    }
}

fn run_schedule(seed: u64) {
    let (office, mut model) = (Office::start(seed), Model::default());
    office.enrol_guest(&office.invite_guest(None)).unwrap();
    for (volume, has_home) in VOLUMES.into_iter().zip([false, true]) {
        office.create_volume(
            volume,
            has_home,
            &Vec::from_iter(MEMBERS.into_iter().chain([ALICE]).map(|it| (it, Write))),
        );
    }
    office.create_volume("shared", false, &[]);
    office.set_access("shared", EVERYONE, Some(Write));
    let (simulation, cluster, marker) = (&office.simulation, &office.cluster, Finder::new(MARKER));
    simulation.set_message_filter(|message| {
        assert_eq!(Finder::new(MARKER).find(&message.payload), None, "{:?} has plaintext", message.method);
        Verdict::Deliver
    });
    let (is_done, saves) = Default::default();
    let writers =
        join_all(MEMBERS.into_iter().chain([ALICE]).map(|peer| office.save_continuously(peer, &is_done, &saves)));
    let changes = async {
        for _ in 0..CHANGE_COUNT {
            // The home has the even servers, and needs all 3.
            let server = PeerId(simulation.generate_range(0..SERVER_COUNT / 2) * 2 + 1);
            let restart = async {
                simulation.sleep(Duration::from_millis(simulation.generate_range(0..500))).await;
                cluster.stop_peer(server, World::crash_peer);
                simulation.sleep(Duration::from_secs(1)).await;
                cluster.start_peer(server);
                simulation.sleep(GRANT_DURATION).await;
            };
            futures::join!(office.change_access(&mut model), restart);
        }
        std::cell::Cell::set(&is_done, true);
    };
    simulation.block_on(futures::future::join(writers, changes));
    simulation.run_for(GRANT_DURATION);
    let (roster, alice, servers) =
        (cluster.find_newest_roster(), office.get_peer(ALICE), cluster.plan.topology.list_servers());
    let directories = roster.iterate_volumes().map(|it| DirectoryId::for_volume_root(it.id)).chain([DirectoryId::ROOT]);
    let key_ids = Vec::from_iter(directories.flat_map(|it| (1..=roster.key_version).map(move |version| (it, version))));
    let saves = saves.into_inner();
    assert!(saves.len() > 50);
    for (start_time, info) in saves {
        let (file_key, volume) = (info.file_id.0, info.path.iterate_names().next().unwrap());
        let entry = simulation.block_on(alice.namespace.read_past_entry(file_key, info.version, CALL_TIMEOUT));
        let manifest = entry.unwrap().unwrap().manifest;
        // A modified program tries every key that the grants in its roster open.
        let can_decrypt = |peer| {
            let store = &office.get_peer(peer).roster;
            let mut keys =
                key_ids.iter().filter_map(|&(directory, version)| store.get_manifest_key(directory, version));
            keys.any(|key| manifest.open(&key, (file_key, info.version)).is_ok())
        };
        assert!(can_decrypt(ADMIN) && !servers.iter().any(|&server| can_decrypt(server)), "seed {seed}: {info:?}");
        for peer in MEMBERS {
            match model.exclusion_times.iter().find(|(key, _)| **key == (peer, volume)) {
                None => assert!(can_decrypt(peer), "seed {seed}: {peer} cannot read {info:?}"),
                Some((_, &time)) if time <= start_time => {
                    let is_author = info.peer == get_peer_name(peer);
                    assert!(!can_decrypt(peer) && !is_author, "seed {seed}: {peer} has access to {info:?}");
                }
                Some(_) => {}
            }
        }
    }
    assert!(!servers.iter().any(|&server| simulation.has_durable_value(server, |value| marker.find(value).is_some())));
    office.assert_no_violation();
}

#[test]
fn no_server_guest_or_former_reader_decrypts_what_it_may_not_read() {
    (0..SEED_COUNT).for_each(run_schedule);
}
