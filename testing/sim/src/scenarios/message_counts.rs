//! The messages of a save in a large fleet. `--nocapture` prints them by method.

use std::collections::BTreeMap;

use meshdrive_core::interface::{Drive, ReadOptions};
use parking_lot::Mutex;

use super::slow_uplinks::generate_body;
use super::*;

/// The time within which a saved version must be visible. Any repetition of an announcement has left by then.
const VISIBILITY_LIMIT: Duration = Duration::from_secs(5);
const SERVERS_PER_SITE: u32 = 4;
const LAN_TIME: Duration = Duration::from_millis(2);

/// Requests, notifications and replies between different peers, for each save.
struct MessageCounts(BTreeMap<Method, f64>);

impl MessageCounts {
    fn sum_methods(&self, methods: &[Method]) -> f64 {
        methods.iter().filter_map(|method| self.0.get(method)).sum()
    }

    /// Returns the messages that spread the record, with the pulls and reports that they cause.
    fn count_gossip(&self) -> f64 {
        self.sum_methods(&[Method::ANNOUNCE_RECORDS, Method::UPDATE_PROPOSAL, Method::REPORT_SUSPECT])
            + self.sum_methods(&[Method::COMPARE_RANGES, Method::FETCH_HEADS])
    }
}

/// Each site has [`SERVERS_PER_SITE`] servers, a laptop and a directory.
struct Fleet {
    simulation: Simulation,
    cluster: Arc<Cluster>,
    topology: Topology,
}

impl Fleet {
    fn start(site_count: u32) -> Self {
        let (simulation, chunk_size, cache_sizes) = (Simulation::new(1), 1 << 20, &CACHE_SIZES[1..]);
        let defaults = build_topology(site_count * SERVERS_PER_SITE, 64);
        let topology = Topology { site_count, laptop_count: site_count, chunk_size, cache_sizes, ..defaults };
        let cluster = start_topology(&simulation, topology);
        separate_sites(&simulation, &cluster);
        let namespace = &cluster.get_services(SERVER).unwrap().namespace;
        simulation.block_on(join_all((0..site_count).map(async |site| {
            namespace.create_directory(&parse_path(&format!("d{site}")), WriteOptions::default()).await.unwrap()
        })));
        simulation.run_for(VISIBILITY_LIMIT);
        Self { simulation, cluster, topology }
    }

    fn get_laptop(&self, site: u32) -> PeerId {
        PeerId(self.topology.server_count + site)
    }

    /// Saves a new file of 10 KB on the laptop of `site`, and returns its path.
    async fn save_file(&self, site: u32) -> DrivePath {
        let path = parse_path(&format!("d{site}/{:?}", self.simulation.get_time()));
        let writer = self.cluster.get_services(self.get_laptop(site)).unwrap();
        let body = generate_body(self.simulation.get_time().as_millis() as u64, 10_000);
        writer.write_file(&path, WriteMode::Replace, body.into(), WriteOptions::default()).await.unwrap();
        path
    }

    /// Saves a file at the first site. Returns the time from the success until all running servers have opened it.
    fn measure_visibility(&self) -> Duration {
        let path = self.simulation.block_on(self.save_file(0));
        let (start_time, options) = (self.simulation.get_time(), ReadOptions { min_version: 1, ..Default::default() });
        let servers = self.topology.list_servers().into_iter().filter_map(|server| self.cluster.get_services(server));
        let reads = servers.map(async |server| drop(server.open_file(&path, options).await.unwrap()));
        self.simulation.block_on(join_all(reads));
        self.simulation.get_time() - start_time
    }

    /// Makes `save_count` saves, `interval` apart. `filter` decides on each message, and a dropped one is not counted.
    fn count_messages(
        &self,
        name: &str,
        (save_count, interval): (u32, Duration),
        filter: impl Fn(&Message) -> Verdict + Send + 'static,
    ) -> MessageCounts {
        let counts = Arc::<Mutex<BTreeMap<Method, f64>>>::default();
        let filter_counts = counts.clone();
        self.simulation.set_message_filter(move |message| {
            let verdict = if message.source == message.destination { return Verdict::Deliver } else { filter(message) };
            if verdict != Verdict::Drop {
                *filter_counts.lock().entry(message.method).or_default() += 1.0 / f64::from(save_count);
            }
            verdict
        });
        self.simulation.block_on(join_all((0..save_count).map(async |index| {
            self.simulation.sleep(interval * index).await;
            self.save_file(index * 7 % self.topology.site_count).await
        })));
        self.simulation.run_for(VISIBILITY_LIMIT);
        self.simulation.clear_message_filter();
        let counts = MessageCounts(counts.lock().clone());
        println!("{name}: {:.0} for gossip", counts.count_gossip());
        counts.0.iter().for_each(|(method, count)| println!("  {} {count:.1}", method.get_declaration().name));
        assert_eq!(self.cluster.checker.take_results().0, None);
        counts
    }
}

fn drop_votes(message: &Message) -> Verdict {
    if message.method == Method::UPDATE_PROPOSAL { Verdict::Drop } else { Verdict::Deliver }
}

#[test]
fn load_and_slow_servers_do_not_multiply_the_messages_of_a_save() {
    let (fleet, milliseconds) = (Fleet::start(30), Duration::from_millis);
    let server_count = fleet.topology.server_count;
    let delay_servers = |delay| {
        move |message: &Message| match message.destination.0 < server_count {
            true => Verdict::Delay(delay),
            false => Verdict::Deliver,
        }
    };
    assert!(fleet.measure_visibility() < LAN_TIME);
    let counts = [
        fleet.count_messages("lone saves", (10, milliseconds(1000)), |_| Verdict::Deliver),
        fleet.count_messages("50 a second", (100, milliseconds(20)), |_| Verdict::Deliver),
        fleet.count_messages("50 a second without direct votes", (100, milliseconds(20)), drop_votes),
        fleet.count_messages("500 a second", (1000, milliseconds(2)), |_| Verdict::Deliver),
        fleet.count_messages("servers 200 ms late", (100, milliseconds(20)), delay_servers(milliseconds(200))),
    ];
    let counts = counts.map(|counts| counts.count_gossip());
    assert!(counts.iter().zip([280.0, 280.0, 160.0, 130.0, 320.0]).all(|(&count, limit)| count < limit), "{counts:?}");
}

#[test]
fn failed_server_delays_its_site_by_half_a_round_trip_until_it_is_reported() {
    let fleet = Fleet::start(9);
    fleet.cluster.stop_peer(PeerId(1), World::crash_peer);
    let delays = Vec::from_iter((0..30).map(|_| fleet.measure_visibility()));
    assert!(delays.iter().any(|&delay| delay > LAN_TIME), "no file had the failed assembler");
    assert!(delays.iter().all(|&delay| delay < ROUND_TRIP / 2 + LAN_TIME), "{delays:?}");
    assert!(delays.iter().filter(|&&delay| delay > LAN_TIME).count() <= 3, "{delays:?}");
}

#[test]
fn version_is_visible_in_time_although_three_servers_of_the_writer_and_of_a_reader_fail() {
    let fleet = Fleet::start(9);
    for server in [0, 9, 18, 1, 10, 19] {
        fleet.cluster.stop_peer(PeerId(server), World::crash_peer);
    }
    let delays = Vec::from_iter((0..10).map(|_| fleet.measure_visibility()));
    assert!(delays.iter().all(|&delay| delay < VISIBILITY_LIMIT), "{delays:?}");
}

#[test]
fn one_acceptor_announces_a_record_for_a_silent_writer() {
    let fleet = Fleet::start(9);
    let writer = fleet.get_laptop(0);
    let filter = move |message: &Message| match message.method {
        Method::ANNOUNCE_RECORDS if message.source == writer => Verdict::Drop,
        Method::COMPARE_SHARDS => Verdict::Drop,
        _ => drop_votes(message),
    };
    // One message for each other server, and the replies within the sites.
    let count = fleet.count_messages("silent writer", (1, Duration::ZERO), filter).count_gossip();
    assert!(count < f64::from(2 * fleet.topology.server_count), "{count}");
    fleet.simulation.set_message_filter(filter);
    assert!(fleet.measure_visibility() < VISIBILITY_LIMIT);
}
