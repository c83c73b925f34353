//! Closed volumes on servers that lack their keys.

mod catalogs;
mod guests;
mod secrecy;
mod undone_volumes;

use meshdrive_core::access::AccessLevel::{self, Read, Write};
use meshdrive_core::interface::{
    AccessEntry, ChangeFilter, Drive, NameFilter, NamePattern, NewVolume, PageRequest, ReadOptions, RemovalRequest,
};
use meshdrive_core::roster::Role;

use super::*;
use crate::Services;
use crate::resaves::read_file;

const SERVER_COUNT: u32 = 6;
const LAPTOP_COUNT: u32 = 7;
const ADMIN: PeerId = PeerId(SERVER_COUNT + 1);
const ALICE: PeerId = PeerId(SERVER_COUNT + 2);
const BOB: PeerId = PeerId(SERVER_COUNT + 3);
const OUTSIDER: PeerId = PeerId(SERVER_COUNT + 4);
/// A revocation waits for the roster leases.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for a writer's grants to reach every peer.
const GRANT_DURATION: Duration = Duration::from_secs(5);

struct Office {
    cluster: Arc<Cluster>,
    simulation: Simulation,
}

#[track_caller]
fn assert_forbidden<T>(result: DriveResult<T>) {
    let error = result.err();
    assert!(matches!(error, Some(DriveError::Forbidden(_))), "{error:?}");
}

impl Office {
    fn start(seed: u64) -> Self {
        Self::start_with(seed, Cluster::start)
    }

    fn start_with(seed: u64, start_cluster: impl FnOnce(World, Plan) -> Arc<Cluster>) -> Self {
        let (simulation, defaults) = (Simulation::new(seed), build_topology(SERVER_COUNT, 2));
        let topology =
            Topology { laptop_count: LAPTOP_COUNT, site_count: 2, cache_sizes: &CACHE_SIZES[1..], ..defaults };
        let office = Self { cluster: start_cluster(simulation.get_world(), build_plan(topology)), simulation };
        separate_sites(&office.simulation, &office.cluster);
        let (founder, admin) = (office.get_peer(SERVER), office.get_member(ADMIN));
        office.simulation.block_on(founder.membership.set_role(&admin, Role::Admin, CALL_TIMEOUT)).unwrap();
        office.simulation.run_for(GRANT_DURATION);
        office
    }

    fn get_peer(&self, peer: PeerId) -> Arc<Services> {
        self.cluster.get_services(peer).unwrap()
    }

    fn get_member(&self, peer: PeerId) -> String {
        self.cluster.plan.topology.get_member_name(peer)
    }

    fn create_volume(&self, name: &str, has_home: bool, entries: &[(PeerId, AccessLevel)]) {
        let access = entries.iter().map(|&(peer, level)| AccessEntry { principal: self.get_member(peer), level });
        let home = has_home.then(|| self.cluster.find_newest_roster().sites[0].name.clone());
        let request = NewVolume { name: name.to_owned(), home, access: Some(access.collect()), ..NewVolume::default() };
        let admin = self.get_peer(ADMIN);
        let volume = self.simulation.block_on(admin.membership.add_volume_row(&request, CALL_TIMEOUT)).unwrap();
        self.simulation.block_on(admin.namespace.create_volume_root(&volume, CALL_TIMEOUT)).unwrap();
        self.simulation.run_for(GRANT_DURATION);
    }

    fn set_access(&self, volume: &str, principal: &str, level: Option<AccessLevel>) {
        let membership = &self.get_peer(ADMIN).membership;
        self.simulation.block_on(membership.set_volume_access(volume, principal, level, CALL_TIMEOUT)).unwrap();
        self.simulation.run_for(ROUND_TRIP * 4);
    }

    fn append_text(&self, peer: PeerId, path: &str, text: &str) -> DriveResult<VersionInfo> {
        let (services, path, body) = (self.get_peer(peer), parse_path(path), Bytes::from(text.to_owned()).into());
        self.simulation.block_on(services.write_file(&path, WriteMode::Append, body, WriteOptions::default()))
    }

    fn read_text(&self, peer: PeerId, path: &str) -> DriveResult<String> {
        let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
        let file = self.simulation.block_on(read_file(&self.get_peer(peer), &parse_path(path), options))?;
        Ok(file.unwrap_or_else(|| panic!("{path} does not exist")).1)
    }

    fn list_names(&self, peer: PeerId, path: &str) -> DriveResult<Vec<String>> {
        let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
        let (services, path) = (self.get_peer(peer), parse_path(path));
        let page = self.simulation.block_on(services.list_directory(&path, PageRequest::default(), options))?;
        Ok(sort_texts(page.entries.into_iter().map(|entry| entry.name)))
    }

    /// Returns all paths below `path`, from a search and from the list of changes. Each page has 2 items.
    fn query_paths(&self, peer: PeerId, path: &str) -> DriveResult<Vec<String>> {
        let (services, path, options) = (self.get_peer(peer), parse_path(path), ReadOptions::default());
        let (mut page, mut found) = (PageRequest { cursor: None, limit: Some(2) }, Vec::new());
        loop {
            let filter = NameFilter::from(NamePattern::default());
            let result = self.simulation.block_on(services.query_names(&path, filter, page.clone(), options))?;
            found.extend(result.entries.iter().map(|listed| listed.path.to_string()));
            let Some(cursor) = result.next_cursor else { break };
            page.cursor = Some(cursor);
        }
        let (mut filter, mut changed) = (ChangeFilter::default(), Vec::new());
        loop {
            let list = self.simulation.block_on(services.query_changes(&path, filter.clone(), 2, options))?;
            changed.extend(list.versions.iter().filter(|info| info.version == 1).map(|info| info.path.to_string()));
            let Some(cursor) = list.next_cursor else { break };
            filter.cursor = Some(cursor.parse()?);
        }
        let usage = self.simulation.block_on(services.get_usage(&path, DEFAULT_TIMEOUT))?.usage;
        assert_eq!(usage.file_count + usage.directory_count, found.len() as u64);
        assert_eq!(sort_texts(changed), sort_texts(found.clone()));
        Ok(sort_texts(found))
    }

    #[track_caller]
    fn assert_no_violation(&self) {
        assert_eq!(self.cluster.checker.take_results().0, None);
    }
}

fn sort_texts(texts: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut texts = Vec::from_iter(texts);
    texts.sort();
    texts
}

#[test]
fn only_listed_peers_list_read_search_and_watch() -> DriveResult<()> {
    for has_home in [false, true] {
        let office = Office::start(1);
        office.create_volume("hr", has_home, &[(ALICE, Write), (BOB, Read)]);
        let subscribe = |peer| office.simulation.block_on(office.get_peer(peer).subscribe_events("")).unwrap();
        let mut streams = [BOB, OUTSIDER, ADMIN, SERVER].map(subscribe);
        let salaries = office.append_text(ALICE, "hr/2026/salaries", "secret")?;
        office.append_text(ALICE, "hr/notes", "x")?;
        office.simulation.run_for(GRANT_DURATION);
        office.append_text(ALICE, "open", "public")?;
        let event_counts = streams.each_mut().map(|stream| {
            let is_closed = |event: &DriveResult<VersionInfo>| event.as_ref().unwrap().path.as_str() != "open";
            office.simulation.block_on(stream.take_while(|event| std::future::ready(is_closed(event))).count())
        });
        assert_eq!(event_counts, [3, 0, 0, 0]);
        assert_eq!(office.read_text(BOB, "hr/2026/salaries")?, "secret");
        assert_eq!(office.list_names(BOB, "")?, ["hr", "open"]);
        assert_eq!(office.query_paths(BOB, "")?, ["hr", "hr/2026", "hr/2026/salaries", "hr/notes", "open"]);
        assert_eq!(office.query_paths(BOB, "hr/2026")?, ["hr/2026/salaries"]);
        assert_forbidden(office.append_text(BOB, "hr/notes", "y"));
        for peer in [OUTSIDER, ADMIN, SERVER] {
            let services = office.get_peer(peer);
            assert_eq!([office.list_names(peer, "")?, office.query_paths(peer, "")?], [["open"], ["open"]]);
            assert_forbidden(office.list_names(peer, "hr"));
            assert_forbidden(office.query_paths(peer, "hr"));
            assert_forbidden(office.read_text(peer, "hr/2026/salaries"));
            assert_forbidden(office.append_text(peer, "hr/new", "y"));
            assert_forbidden(office.simulation.block_on(services.subscribe_events("hr/")));
            assert_forbidden(office.simulation.block_on(services.locate_file(salaries.file_id, DEFAULT_TIMEOUT)));
            let copy = parse_path("copy");
            let copy = services.copy_version(&copy, salaries.file_id.0, 1, WriteOptions::default());
            assert_forbidden(office.simulation.block_on(copy));
        }
        // The checker fails a copy that shares an object with its source.
        let (alice, copy) = (office.get_peer(ALICE), parse_path("copy"));
        office.simulation.block_on(alice.copy_version(&copy, salaries.file_id.0, 1, WriteOptions::default()))?;
        assert_eq!(office.read_text(OUTSIDER, "copy")?, "secret");
        office.assert_no_violation();
    }
    Ok(())
}

#[test]
fn grant_opens_the_history_and_revocation_changes_only_its_volume_key() -> DriveResult<()> {
    let office = Office::start(1);
    let (admin, bob) = (office.get_peer(ADMIN), office.get_member(BOB));
    let set_group = |is_member| {
        office.simulation.block_on(admin.membership.set_group_member("payroll", &bob, is_member, CALL_TIMEOUT))
    };
    set_group(true)?;
    for name in ["hr", "legal"] {
        office.create_volume(name, false, &[(ALICE, Write)]);
    }
    office.set_access("hr", "payroll", Some(Write));
    let paths = ["hr/a", "legal/a", "a"];
    let list_roots = || {
        let set_attributes = |path| {
            let (alice, path) = (office.get_peer(ALICE), parse_path(path));
            let base_etag =
                Some(office.simulation.block_on(alice.get_info(&path, ReadOptions::default())).unwrap().etag);
            let options = WriteOptions { base_etag, ..WriteOptions::default() };
            office.simulation.block_on(alice.set_attributes(&path, options)).unwrap();
            let version = office.simulation.block_on(alice.namespace.read_newest_at_path(&path, CALL_TIMEOUT));
            version.unwrap().unwrap().entry.content.unwrap().root
        };
        paths.map(set_attributes)
    };
    paths.iter().try_for_each(|path| office.append_text(ALICE, path, "old").map(drop))?;
    let (earlier_roots, bob_peer) = (list_roots(), office.get_peer(BOB));
    office.simulation.block_on(bob_peer.acquire_lease(
        &parse_path("hr/a"),
        CALL_TIMEOUT * 5,
        WriteOptions::default(),
    ))?;
    let mut events = office.simulation.block_on(bob_peer.subscribe_events(""))?;
    let start_time = office.simulation.get_time();
    set_group(false)?;
    assert!(office.simulation.get_time() - start_time < Duration::from_secs(12));
    assert!(office.simulation.block_on(events.next()).unwrap().is_err());
    let later_roots = list_roots();
    assert!(later_roots[0] != earlier_roots[0] && later_roots[1..] == earlier_roots[1..]);
    assert_forbidden(office.read_text(BOB, "hr/a"));
    office.append_text(ALICE, "hr/b", "new")?;
    office.simulation.block_on(admin.membership.rotate_volume_key("hr", CALL_TIMEOUT))?;
    office.set_access("hr", &office.get_member(OUTSIDER), Some(Read));
    assert_eq!([office.read_text(OUTSIDER, "hr/a")?, office.read_text(OUTSIDER, "hr/b")?], ["old", "new"]);
    office.assert_no_violation();
    Ok(())
}

#[test]
fn acceptors_refuse_a_writer_that_skips_its_own_checks() -> DriveResult<()> {
    use meshdrive_consensus::paxos::messages::{Prepare, Rejection};
    let office = Office::start(1);
    office.create_volume("hr", false, &[(ALICE, Write), (BOB, Read)]);
    let prepares = Arc::<parking_lot::Mutex<Vec<Message>>>::default();
    let recorded = prepares.clone();
    office.simulation.set_message_filter(move |message| {
        recorded
            .lock()
            .extend((message.source == ALICE && message.is_request::<Envelope<Prepare>>()).then(|| message.clone()));
        Verdict::Deliver
    });
    let log = LogId::File(office.append_text(ALICE, "hr/a", "x")?.file_id.0);
    office.simulation.block_on(office.get_peer(ALICE).consensus.proposer.fill_slot(log, 2, DEFAULT_TIMEOUT)).unwrap();
    let message = prepares.lock().pop().unwrap();
    let request = message.decode_request::<Envelope<Prepare>>().unwrap();
    let is_refused = |peer| {
        let reply = office.get_peer(peer).environment.call(message.destination, &request, DEFAULT_TIMEOUT);
        matches!(office.simulation.block_on(reply).unwrap().result, Err(Rejection::Forbidden(_)))
    };
    assert_eq!([ALICE, BOB, OUTSIDER, ADMIN].map(is_refused), [false, true, true, true]);
    let membership = &office.get_peer(ADMIN).membership;
    office.simulation.block_on(membership.set_volume_read_only("hr", true, CALL_TIMEOUT))?;
    assert!(is_refused(ALICE));
    assert_forbidden(office.append_text(ALICE, "hr/a", "x"));
    office.simulation.block_on(membership.set_volume_read_only("hr", false, CALL_TIMEOUT))?;
    office.append_text(ALICE, "hr/a", "x").map(drop)
}

#[test]
fn server_is_no_admin_and_reads_only_at_a_trusted_site() -> DriveResult<()> {
    let office = Office::start(1);
    let (founder, request) =
        (office.get_peer(SERVER), NewVolume { name: "x".into(), access: Some(Vec::new()), ..NewVolume::default() });
    assert_forbidden(office.simulation.block_on(founder.membership.add_volume_row(&request, CALL_TIMEOUT)));
    office.create_volume("hr", false, &[(ALICE, Write), (SERVER, Write)]);
    office.append_text(ALICE, "hr/a", "secret")?;
    assert_forbidden(office.read_text(SERVER, "hr/a"));
    let sites = [office.cluster.find_newest_roster().sites[0].name.clone()];
    assert_forbidden(office.simulation.block_on(founder.membership.set_trusted_sites("hr", &sites, CALL_TIMEOUT)));
    office.simulation.block_on(office.get_peer(ADMIN).membership.set_trusted_sites("hr", &sites, CALL_TIMEOUT))?;
    office.simulation.run_for(GRANT_DURATION);
    assert_eq!(office.read_text(SERVER, "hr/a")?, "secret");
    assert_eq!(office.query_paths(SERVER, "")?, ["hr", "hr/a"]);
    assert_eq!(office.query_paths(OUTSIDER, "")?, [""; 0]);
    Ok(())
}

#[test]
fn save_takes_as_long_as_in_an_open_volume() -> DriveResult<()> {
    let office = Office::start(1);
    let (admin, request) = (office.get_peer(ADMIN), NewVolume { name: "open".into(), ..NewVolume::default() });
    office.simulation.block_on(admin.membership.add_volume_row(&request, CALL_TIMEOUT))?;
    office.create_volume("closed", false, &[(ALICE, Write), (BOB, Read)]);
    let time_append = |path: &str| {
        office.simulation.run_for(GRANT_DURATION);
        let (start_time, bob, path) = (office.simulation.get_time(), office.get_peer(BOB), parse_path(path));
        let min_version = office.append_text(ALICE, path.as_str(), "x").unwrap().version;
        office.simulation.block_on(read_file(&bob, &path, ReadOptions { min_version, ..Default::default() })).unwrap();
        (office.simulation.get_time() - start_time).div_duration_f64(ROUND_TRIP / 2).round()
    };
    let [open, closed] = ["open/d/a", "closed/d/a"].map(|path| [(); 4].map(|()| time_append(path)));
    assert_eq!(open[1..], closed[1..]);
    Ok(())
}

#[test]
fn laptop_batches_the_appends_to_a_hot_file() -> DriveResult<()> {
    const APPEND_COUNT: u32 = 300;
    let (office, writers) = (Office::start(1), Vec::from_iter((SERVER_COUNT..SERVER_COUNT + LAPTOP_COUNT).map(PeerId)));
    office.create_volume("hr", false, &Vec::from_iter(writers.iter().map(|&writer| (writer, Write))));
    office.append_text(ALICE, "hr/log", "x")?;
    let append = async |index: u32, writer: PeerId| {
        office.simulation.sleep(Duration::from_secs(1) * index / 30).await;
        let (services, start_time) = (office.get_peer(writer), office.simulation.get_time());
        let body = Bytes::from("x").into();
        services.write_file(&parse_path("hr/log"), WriteMode::Append, body, WriteOptions::default()).await.unwrap();
        office.simulation.get_time() - start_time
    };
    let appends = (0..APPEND_COUNT).zip(writers.iter().cycle()).map(|(index, &writer)| append(index, writer));
    let longest = office.simulation.block_on(join_all(appends)).into_iter().max().unwrap();
    assert!(longest < Duration::from_secs(2), "the slowest append takes {longest:?}");
    assert_eq!(office.read_text(BOB, "hr/log")?.len() as u32, APPEND_COUNT + 1);
    office.assert_no_violation();
    Ok(())
}

#[test]
fn simultaneous_appends_do_not_wait_for_a_last_writer_that_has_left() -> DriveResult<()> {
    const APPEND_COUNT: usize = 300;
    let (office, writers) = (Office::start(1), Vec::from_iter((SERVER_COUNT..SERVER_COUNT + LAPTOP_COUNT).map(PeerId)));
    office.create_volume("hr", false, &Vec::from_iter(writers.iter().map(|&writer| (writer, Write))));
    office.append_text(ALICE, "hr/log", "x")?;
    office.simulation.run_for(DEFAULT_TIMEOUT);
    office.simulation.pause_peer(ALICE);
    let append = async |&writer: &PeerId| {
        let (services, body) = (office.get_peer(writer), Bytes::from("x").into());
        services.write_file(&parse_path("hr/log"), WriteMode::Append, body, WriteOptions::default()).await
    };
    let appends = writers.iter().filter(|&&writer| writer != ALICE).cycle().take(APPEND_COUNT).map(append);
    let start_time = office.simulation.get_time();
    office.simulation.block_on(join_all(appends)).into_iter().try_for_each(|result| result.map(drop))?;
    let duration = office.simulation.get_time() - start_time;
    assert!(duration < ROUND_TRIP * 50, "the slowest append takes {duration:?}");
    assert_eq!(office.read_text(BOB, "hr/log")?.len(), APPEND_COUNT + 1);
    office.assert_no_violation();
    Ok(())
}

#[test]
fn writer_recovers_its_orphan() -> DriveResult<()> {
    for is_name_taken in [false, true] {
        let office = Office::start(1);
        office.create_volume("hr", false, &[(ALICE, Write), (BOB, Write)]);
        let (cluster, bob, directory) = (&office.cluster, office.get_peer(BOB), parse_path("hr/x"));
        office.simulation.block_on(async {
            bob.create_directory(&directory, WriteOptions::default()).await?;
            let write = begin_append(cluster, ALICE, "hr/x/f", WriteOptions::default()).await;
            bob.remove_directory(&directory, WriteOptions::default()).await?;
            if is_name_taken {
                move_directory(cluster, BOB, "hr/other", "hr/x").await?;
            }
            write.await
        })?;
        assert_orphan_is_recovered(&office.simulation, cluster);
    }
    Ok(())
}

#[test]
fn other_writer_recovers_the_orphan_of_a_stopped_laptop() -> DriveResult<()> {
    for (has_home, is_name_taken) in [(false, false), (false, true), (true, true)] {
        let office = Office::start(1);
        office.create_volume("hr", has_home, &[(ALICE, Write), (BOB, Write)]);
        let (cluster, bob, directory) = (&office.cluster, office.get_peer(BOB), parse_path("hr/x"));
        office.simulation.block_on(async {
            bob.create_directory(&directory, WriteOptions::default()).await?;
            let write = begin_append(cluster, ALICE, "hr/x/f", WriteOptions::default()).await;
            bob.remove_directory(&directory, WriteOptions::default()).await?;
            if is_name_taken {
                move_directory(cluster, BOB, "hr/other", "hr/x").await?;
            }
            // The remover's own check must not find the file.
            cluster.get_services(ALICE).unwrap().environment.sleep(GRANT_DURATION).await;
            write.await
        })?;
        [ALICE, BOB].iter().for_each(|&peer| cluster.stop_peer(peer, World::crash_peer));
        office.simulation.run_for(CALL_TIMEOUT * 2);
        assert!(cluster.checker.lock_model().find_orphan().is_some());
        cluster.start_peer(BOB);
        office.simulation.run_for(DEFAULT_TIMEOUT);
        assert_orphan_is_recovered(&office.simulation, cluster);
    }
    Ok(())
}

#[test]
fn pin_of_the_drive_follows_grants_and_revocations() -> DriveResult<()> {
    let office = Office::start(1);
    office.create_volume("hr", false, &[(ALICE, Write)]);
    office.append_text(ALICE, "hr/a", "secret")?;
    office.append_text(ALICE, "a", "x")?;
    let bob = office.get_peer(BOB);
    office.simulation.block_on(bob.add_pin(&DrivePath::ROOT))?;
    let count_pinned_bytes = |level| {
        office.set_access("hr", &office.get_member(BOB), level);
        office.simulation.run_for(CALL_TIMEOUT);
        let pin = office.simulation.block_on(bob.list_pins()).unwrap().remove(0);
        assert!(pin.complete && pin.problem.is_none(), "{pin:?}");
        pin.total_bytes
    };
    assert_eq!([None, Some(Read), None].map(count_pinned_bytes), [1, 7, 1]);
    let (alice, path) = (office.get_peer(ALICE), parse_path("hr"));
    office.simulation.block_on(alice.add_pin(&path))?;
    office.set_access("hr", &office.get_member(ALICE), None);
    let pin = office.simulation.block_on(alice.list_pins())?.remove(0);
    assert!(!pin.complete && pin.problem.is_some_and(|problem| problem.code == "pin_no_access"));
    office.simulation.block_on(alice.remove_pin(&path))?;
    Ok(())
}

#[test]
fn restore_neither_returns_access_nor_opens_a_volume() -> DriveResult<()> {
    for keeps_volume in [true, false] {
        let office = Office::start_with(1, |world, plan| Cluster::start_for_restores(world, plan).0);
        let (cluster, servers) = (&office.cluster, office.cluster.plan.topology.list_servers());
        office.create_volume(if keeps_volume { "hr" } else { "other" }, false, &[(ALICE, Write), (BOB, Read)]);
        // Its watch gives it the heads of the closed volume.
        office.simulation.block_on(office.get_peer(OUTSIDER).add_pin(&DrivePath::ROOT))?;
        // The restart that leaves a roster branch loses the simulated cache.
        office.simulation.block_on(office.get_peer(ALICE).add_pin(&DrivePath::ROOT))?;
        let backups = Vec::from_iter(servers.iter().map(|&server| cluster.create_backup(server)));
        if !keeps_volume {
            office.create_volume("hr", false, &[(ALICE, Write), (BOB, Read)]);
        }
        office.set_access("hr", &office.get_member(BOB), None);
        office.append_text(ALICE, "hr/salaries", "secret")?;
        office.simulation.run_for(GRANT_DURATION);
        servers.iter().for_each(|&server| cluster.stop_peer(server, World::crash_peer));
        servers.iter().zip(backups).for_each(|(&server, backup)| cluster.restore_backup(server, Some(backup), true));
        servers.iter().for_each(|&server| cluster.start_peer(server));
        office.simulation.run_for(CALL_TIMEOUT * 3);
        if !keeps_volume {
            assert_eq!(office.list_names(OUTSIDER, "")?, [""; 0]);
            office.create_volume("hr", false, &[(ALICE, Write)]);
            office.simulation.run_for(CALL_TIMEOUT * 10);
        }
        assert_forbidden(office.read_text(BOB, "hr/salaries"));
        assert_eq!(office.simulation.block_on(office.get_peer(OUTSIDER).resaver.list_saves()), []);
        let undone = office.simulation.block_on(office.get_peer(ALICE).resaver.list_saves());
        assert_eq!(office.query_paths(ALICE, "hr")?, ["hr/salaries"], "{keeps_volume}: {undone:?}");
    }
    Ok(())
}

#[test]
fn last_holder_of_a_key_is_not_removed_by_accident() {
    let office = Office::start(1);
    office.create_volume("hr", false, &[(ALICE, Write)]);
    let check_removal = |peers: &[PeerId], force| {
        let request =
            RemovalRequest { peers: peers.iter().copied().map(get_peer_name).collect(), force, ..Default::default() };
        office.get_peer(ADMIN).membership.check_remaining_key_holders(&request).is_ok()
    };
    assert!(check_removal(&[ALICE], false) && check_removal(&[ALICE, ADMIN], true));
    assert!(!check_removal(&[ALICE, ADMIN], false));
}

#[test]
fn revocation_during_saves_denies_none_that_is_applied_and_reports_none_as_undone() -> DriveResult<()> {
    let mut unconfirmed_count = 0;
    for seed in 0..6 {
        let office = Office::start(seed);
        office.create_volume("hr", seed % 2 == 1, &[(ALICE, Write), (BOB, Write)]);
        let (admin, bob, paths) =
            (office.get_peer(ADMIN), office.get_peer(BOB), Vec::from_iter((0..8).map(|it| format!("hr/{it}"))));
        // Its watch gives it the later heads.
        office.simulation.block_on(bob.add_pin(&DrivePath::ROOT))?;
        // Returns the numbers of successes and of unknown outcomes before the first refusal.
        let append_until_refused = async |path: &String| {
            let mut counts = [0, 0];
            office.simulation.sleep(ROUND_TRIP.mul_f64(office.simulation.generate_range(0.0..2.0))).await;
            loop {
                match bob
                    .write_file(&parse_path(path), WriteMode::Append, Bytes::from("b").into(), Default::default())
                    .await
                {
                    Ok(_) => counts[0] += 1,
                    Err(DriveError::OutcomeUnknown) => counts[1] += 1,
                    Err(_) => return counts,
                }
            }
        };
        let revocation = async {
            office.simulation.sleep(Duration::from_secs(1)).await;
            admin.membership.set_volume_access("hr", &office.get_member(BOB), None, CALL_TIMEOUT).await.unwrap();
        };
        let writers = join_all(paths.iter().map(append_until_refused));
        let (counts, ()) = office.simulation.block_on(futures::future::join(writers, revocation));
        for (path, [saved_count, unknown_count]) in paths.iter().zip(counts) {
            let applied_count = office.append_text(ALICE, path, "a")?.version - 1;
            assert!((saved_count..=saved_count + unknown_count).contains(&applied_count), "seed {seed}: {path}");
            unconfirmed_count += applied_count - saved_count;
        }
        office.simulation.run_for(CALL_TIMEOUT);
        assert_eq!(office.simulation.block_on(bob.resaver.list_saves()), []);
        office.assert_no_violation();
    }
    assert!(unconfirmed_count > 0, "no save was decided after its writer had learned of the revocation");
    Ok(())
}
