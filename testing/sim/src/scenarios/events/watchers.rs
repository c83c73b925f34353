//! The requests that laptops send for their events, listings and first reads. `--nocapture` prints them by method.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use meshdrive_core::content::{Availability, Content, Presence, TreeRoot};
use meshdrive_core::environment::METHODS;
use meshdrive_core::ids::ObjectId;
use meshdrive_core::interface::{Drive, Etag, ReadOptions};
use parking_lot::Mutex;

use super::slow_uplinks::generate_body;
use super::*;

const SITE_COUNT: u32 = 6;
const SERVER_COUNT: u32 = SITE_COUNT * 4;
/// All watchers are at site 0, and the writer is at site 1.
const WATCHER_COUNT: u32 = 6;
const WRITER: PeerId = PeerId(SERVER_COUNT + 1);
const DIRECTORY: &str = "top/group/watched";
const FILE_COUNT: u32 = 4;
const SAVE_COUNT: u32 = 120;
const EVENT_COUNT: u32 = SAVE_COUNT * WATCHER_COUNT;
const SAVE_INTERVAL: Duration = Duration::from_millis(125);

fn iterate_watchers() -> impl Iterator<Item = PeerId> {
    (0..WATCHER_COUNT).map(|index| PeerId(SERVER_COUNT + index * SITE_COUNT))
}

fn is_watcher(peer: PeerId) -> bool {
    peer.0 >= SERVER_COUNT && is_at_watcher_site(peer)
}

fn is_at_watcher_site(peer: PeerId) -> bool {
    peer.0.is_multiple_of(SITE_COUNT)
}

/// What the peers of the watchers' site have sent and received.
#[derive(Debug, Default)]
struct Traffic {
    laptop_requests: BTreeMap<&'static str, u32>,
    /// The requests of laptops to other sites.
    remote_request_count: u32,
    server_requests: BTreeMap<&'static str, u32>,
    laptop_received_bytes: usize,
}

impl Traffic {
    fn add_message(&mut self, message: &Message) {
        let name = METHODS.iter().find(|declaration| declaration.method == message.method).unwrap().name;
        self.laptop_received_bytes += if is_watcher(message.destination) { message.payload.len() } else { 0 };
        if !message.is_reply && is_watcher(message.source) {
            *self.laptop_requests.entry(name).or_default() += 1;
            self.remote_request_count += u32::from(!is_at_watcher_site(message.destination));
        } else if !message.is_reply && is_at_watcher_site(message.source) {
            *self.server_requests.entry(name).or_default() += 1;
        }
    }

    fn count_laptop_requests(&self) -> u32 {
        self.laptop_requests.values().sum()
    }
}

struct Office {
    simulation: Simulation,
    cluster: Arc<Cluster>,
}

impl Office {
    fn start() -> Self {
        let (simulation, chunk_size, cache_sizes) = (Simulation::new(1), 1 << 20, &CACHE_SIZES[1..]);
        let (site_count, laptop_count) = (SITE_COUNT, SITE_COUNT * (WATCHER_COUNT - 1) + 1);
        let topology =
            Topology { site_count, laptop_count, chunk_size, cache_sizes, ..build_topology(SERVER_COUNT, 2) };
        let cluster = start_topology(&simulation, topology);
        separate_sites(&simulation, &cluster);
        let office = Self { simulation, cluster };
        for index in 0..FILE_COUNT {
            office.simulation.block_on(office.save_file(&format!("{DIRECTORY}/{index}"), WriteMode::Append));
        }
        office.simulation.run_for(DEFAULT_TIMEOUT);
        office
    }

    async fn save_file(&self, path: &str, mode: WriteMode) -> VersionInfo {
        let body = generate_body(self.simulation.generate_range(1..u64::MAX), 4096);
        let writer = self.cluster.get_services(WRITER).unwrap();
        writer.write_file(&parse_path(path), mode, body.into(), WriteOptions::default()).await.unwrap()
    }

    /// Applies `filter` to all messages from now on, and counts them.
    fn record_traffic(&self, filter: impl Fn(&Message) -> Verdict + Send + 'static) -> Arc<Mutex<Traffic>> {
        let traffic = Arc::<Mutex<Traffic>>::default();
        let recorded = traffic.clone();
        self.simulation.set_message_filter(move |message| {
            recorded.lock().add_message(message);
            filter(message)
        });
        traffic
    }

    /// Subscribes each watcher to `DIRECTORY`, and returns the arrival times of each version.
    fn start_watchers(&self) -> Arc<Mutex<BTreeMap<Etag, Vec<Duration>>>> {
        let arrivals = Arc::<Mutex<BTreeMap<Etag, Vec<Duration>>>>::default();
        for watcher in iterate_watchers() {
            let (services, prefix) = (self.cluster.get_services(watcher).unwrap(), format!("{DIRECTORY}/"));
            let mut events = self.simulation.block_on(services.subscribe_events(&prefix)).unwrap();
            let (arrivals, world) = (arrivals.clone(), self.simulation.get_world());
            drop(self.simulation.spawn_on(watcher, async move {
                while let Some(Ok(event)) = events.next().await {
                    arrivals.lock().entry(event.etag).or_default().push(world.get_time());
                }
            }));
        }
        arrivals
    }

    /// Runs [`SAVE_COUNT`] calls of `save` under `filter`. Every watcher must get each version that they return.
    ///
    /// Returns the traffic until 2 s after the last save, and the longest time from a save's reply to an event.
    fn measure_events(
        &self,
        filter: impl Fn(&Message) -> Verdict + Send + 'static,
        save: impl AsyncFn(&Self, u32) -> Option<VersionInfo>,
    ) -> (Traffic, Duration) {
        let (arrivals, traffic) = (self.start_watchers(), self.record_traffic(filter));
        let saves = self.simulation.block_on(join_all((0..SAVE_COUNT).map(async |index| {
            self.simulation.sleep(SAVE_INTERVAL * index).await;
            Some((save(self, index).await?.etag, self.simulation.get_time()))
        })));
        self.simulation.run_for(Duration::from_secs(2));
        let traffic = std::mem::take(&mut *traffic.lock());
        self.simulation.run_for(DEFAULT_TIMEOUT * 2);
        let get_delay = |(etag, save_time): &(Etag, Duration)| {
            let times = arrivals.lock().remove(etag).unwrap_or_default();
            assert_eq!(times.len(), WATCHER_COUNT as usize, "{etag:?}");
            times.into_iter().max().unwrap().saturating_sub(*save_time)
        };
        let delay = saves.iter().flatten().map(get_delay).max().unwrap_or_default();
        println!("{:?}: the last event after {delay:?}, {traffic:?}", std::thread::current().name().unwrap());
        assert_eq!(self.cluster.checker.take_results().0, None);
        (traffic, delay)
    }

    /// Crashes 3 servers that are no acceptors. They could be all keepers of any tree, so no receipt counts any more.
    fn crash_spare_servers(&self) {
        let roster = self.cluster.get_services(SERVER).unwrap().roster.get_roster();
        let is_acceptor =
            |peer| roster.iterate_shards().any(|(_, shard)| shard.get_active_sets()[0].acceptors.contains(&peer));
        let spares = (0..SERVER_COUNT).map(PeerId).filter(|&peer| !is_at_watcher_site(peer) && !is_acceptor(peer));
        spares.take(3).for_each(|server| self.simulation.crash_peer(server));
        self.simulation.run_for(DEFAULT_TIMEOUT);
    }

    /// Has each watcher list `DIRECTORY` under `filter`. Returns the traffic and the time until the last has finished.
    fn measure_listings(&self, filter: impl Fn(&Message) -> Verdict + Send + 'static) -> (Traffic, Duration) {
        let (traffic, start_time) = (self.record_traffic(filter), self.simulation.get_time());
        self.simulation.block_on(join_all(iterate_watchers().map(async |peer| {
            let namespace = &self.cluster.get_services(peer).unwrap().namespace;
            let directory = *namespace.resolve_directories(&parse_path(DIRECTORY)).await.unwrap().1.last().unwrap();
            let (reader, policy) = (
                &self.cluster.get_services(peer).unwrap().metadata_reader,
                ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT),
            );
            assert_eq!(
                reader.list_directory(directory, None, 100, policy).await.unwrap().entries.len(),
                FILE_COUNT as usize
            );
        })));
        let (traffic, duration) = (std::mem::take(&mut *traffic.lock()), self.simulation.get_time() - start_time);
        println!("{:?}: listed after {duration:?}, {traffic:?}", std::thread::current().name().unwrap());
        (traffic, duration)
    }
}

/// Creates a file in `DIRECTORY`, or three times in four appends to one.
async fn save_office_file(office: &Office, index: u32) -> Option<VersionInfo> {
    let name = if index.is_multiple_of(4) { FILE_COUNT + index } else { index % FILE_COUNT };
    Some(office.save_file(&format!("{DIRECTORY}/{name}"), WriteMode::Append).await)
}

fn delay_polls(message: &Message) -> Verdict {
    let is_delayed = message.method == Method::POLL && message.is_reply && is_watcher(message.destination);
    if is_delayed { Verdict::Delay(Duration::from_millis(800)) } else { Verdict::Deliver }
}

#[test]
fn event_costs_a_watcher_about_one_request() {
    let (traffic, delay) = Office::start().measure_events(|_| Verdict::Deliver, save_office_file);
    assert!(traffic.count_laptop_requests() < EVENT_COUNT * 5 / 4 && delay < ROUND_TRIP);
}

#[test]
fn lagging_watcher_sends_less_than_a_prompt_one() {
    let (traffic, _) = Office::start().measure_events(delay_polls, save_office_file);
    assert!(traffic.count_laptop_requests() < EVENT_COUNT / 2 && traffic.remote_request_count == 0);
}

#[test]
fn watchers_get_skipped_versions_from_their_own_servers() {
    let drop_pushes = |message: &Message| {
        let is_push = [Method::ANNOUNCE_RECORDS, Method::UPDATE_PROPOSAL].contains(&message.method);
        if is_push && is_at_watcher_site(message.destination) { Verdict::Drop } else { Verdict::Deliver }
    };
    let append = async |office: &Office, _| save_office_file(office, 1).await;
    let (traffic, _) = Office::start().measure_events(drop_pushes, append);
    assert!(traffic.remote_request_count == 0 && traffic.laptop_requests["QUERY_VERSIONS"] > 0);
}

#[test]
fn holders_are_asked_once_for_all_watchers_of_a_site() {
    let office = Office::start();
    office.crash_spare_servers();
    let (traffic, delay) = office.measure_events(|_| Verdict::Deliver, save_office_file);
    assert!(traffic.remote_request_count == 0 && delay < ROUND_TRIP * 2);
    assert!(traffic.server_requests.get("CONFIRM_TREES") <= Some(&(SAVE_COUNT * 5)));
}

#[test]
fn content_is_absent_only_if_every_live_server_has_answered() {
    let office = Office::start();
    let file_key = office.simulation.block_on(save_office_file(&office, 1)).unwrap().file_id.0;
    let check_unknown_tree = |peer, id_byte| {
        let root = TreeRoot { id: ObjectId([id_byte; _]), height: 0 };
        let (services, contents) =
            (office.cluster.get_services(peer).unwrap(), [(file_key, Content { root, holders: Vec::new() })]);
        office.simulation.block_on(services.block_service.check_contents(&contents, DEFAULT_TIMEOUT))[0]
    };
    let peers = [SERVER, PeerId(SERVER_COUNT)];
    assert_eq!(peers.map(|peer| check_unknown_tree(peer, 1)), [Presence::Absent; 2]);
    deliver_only(&office.simulation, |message| {
        ![Method::CONFIRM_TREES, Method::PING].contains(&message.method) || message.destination != PeerId(1)
    });
    assert_eq!(peers.map(|peer| check_unknown_tree(peer, 2)), [Presence::Unknown; 2]);
}

#[test]
fn watchers_look_up_no_part_of_a_shapefile() {
    let office = Office::start();
    office.simulation.block_on(office.save_file(&format!("{DIRECTORY}/roads.shp"), WriteMode::Append));
    let save_part = async |office: &Office, index: u32| {
        let extension = ["dbf", "shx", "prj"].get(index as usize % 8)?;
        Some(office.save_file(&format!("{DIRECTORY}/roads.{extension}"), WriteMode::Append).await)
    };
    let (traffic, delay) = office.measure_events(|_| Verdict::Deliver, save_part);
    assert!(traffic.laptop_requests.get("LOOK_UP_FILES") < Some(&SAVE_COUNT) && traffic.remote_request_count == 0);
    assert!(delay < ROUND_TRIP * 2);
}

#[test]
fn saves_in_new_directories_elsewhere_reach_no_watcher() {
    let save = async |office: &Office, index| {
        office.save_file(&format!("top/new-{index}/inner/file"), WriteMode::Replace).await;
        None
    };
    let (traffic, _) = Office::start().measure_events(|_| Verdict::Deliver, save);
    assert!(traffic.count_laptop_requests() < EVENT_COUNT / 4);
}

#[test]
fn watcher_of_a_replaced_directory_gets_only_the_saves_in_the_new_one() {
    let office = Office::start();
    let arrivals = office.start_watchers();
    office.simulation.block_on(move_directory(&office.cluster, SERVER, "top", "old")).unwrap();
    let mut etags = Vec::new();
    for index in 0..SAVE_COUNT {
        etags.push(office.simulation.block_on(save_office_file(&office, index)).unwrap().etag);
        office.simulation.run_for(SAVE_INTERVAL * 2);
    }
    let traffic = office.record_traffic(|_| Verdict::Deliver);
    for _ in 0..SAVE_COUNT {
        office.simulation.block_on(office.save_file("old/group/watched/0", WriteMode::Append));
    }
    let traffic = std::mem::take(&mut *traffic.lock());
    println!("replaced: {traffic:?}");
    etags.push(office.simulation.block_on(save_office_file(&office, 1)).unwrap().etag);
    office.simulation.run_for(DEFAULT_TIMEOUT);
    assert!(etags.iter().all(|etag| arrivals.lock()[etag].len() == WATCHER_COUNT as usize));
    assert!(traffic.count_laptop_requests() < EVENT_COUNT / 4);
}

#[test]
fn event_arrives_after_any_failure_of_the_primary_server() {
    for (is_paused, max_delay) in [(true, ROUND_TRIP * 2), (false, Duration::from_millis(2100))] {
        for server in (0..SERVER_COUNT).step_by(SITE_COUNT as usize).map(PeerId) {
            let office = Office::start();
            let save = async |office: &Office, index| {
                match (index, is_paused) {
                    (4, true) => office.simulation.pause_peer(server),
                    (4, false) => iterate_watchers().for_each(|watcher| office.simulation.block_link(server, watcher)),
                    _ => {}
                }
                if index < 12 { save_office_file(office, index).await } else { None }
            };
            assert!(office.measure_events(|_| Verdict::Deliver, save).1 < max_delay, "server {server}");
        }
    }
}

#[test]
fn slow_page_is_requested_once() {
    let delay_replies = |message: &Message| match message.method {
        Method::QUERY_HEADS if message.is_reply => Verdict::Delay(Duration::from_millis(600)),
        Method::LOOK_UP_FILES if message.is_reply => Verdict::Delay(Duration::from_millis(100)),
        _ => Verdict::Deliver,
    };
    assert_eq!(Office::start().measure_listings(delay_replies).0.laptop_requests["QUERY_HEADS"], WATCHER_COUNT);
}

#[test]
fn listing_bypasses_a_paused_server_at_once() {
    for server in (0..SERVER_COUNT).step_by(SITE_COUNT as usize).map(PeerId) {
        let office = Office::start();
        office.simulation.pause_peer(server);
        assert!(office.measure_listings(|_| Verdict::Deliver).1 < ROUND_TRIP * 2, "server {server}");
    }
}

#[test]
fn first_read_looks_up_its_whole_path_in_one_request_to_each_server() {
    let office = Office::start();
    for (reader, name) in iterate_watchers().zip(["0", "new", "new-directory/inner/file"]) {
        let reader = office.cluster.get_services(reader).unwrap();
        let saved = office.simulation.block_on(office.save_file(&format!("{DIRECTORY}/{name}"), WriteMode::Append));
        office.simulation.run_for(ROUND_TRIP);
        let (traffic, start_time) = (office.record_traffic(|_| Verdict::Deliver), office.simulation.get_time());
        let options = ReadOptions { min_version: saved.version, ..Default::default() };
        office.simulation.block_on(async {
            let file = reader.open_file(&saved.path, options).await.unwrap();
            let blocks = file.read_range(0..saved.size, DEFAULT_TIMEOUT).await.unwrap();
            blocks.try_collect::<Vec<Bytes>>().await.unwrap();
        });
        let traffic = std::mem::take(&mut *traffic.lock());
        println!("first read of {name} in {:?}: {traffic:?}", office.simulation.get_time() - start_time);
        assert_eq!(traffic.laptop_requests["LOOK_UP_FILES"], 3);
    }
}
