//! Measures the transport in the WAN emulator. Run it as root:
//! `cargo run --release -p meshdrive-net --example transport_benchmark -- --help`.

#[expect(dead_code, reason = "the tests use the remaining functions")]
#[path = "../tests/network/cluster.rs"]
mod cluster;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::FutureExt;
use futures::future::OptionFuture;
use meshdrive_core::environment::{Method, Priority, Transport};
use meshdrive_core::roster::PeerKind::{self, Laptop, Server};
use meshdrive_net::CongestionControl;
use meshdrive_testbed::wan::{Profile, Wan, WanConfig};
use tokio::io;
use tokio::net::{TcpSocket, UdpSocket};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};

use crate::cluster::{Cluster, to_peer_id};

/// Replies with an empty payload.
const DISCARD: Method = Method(2);
const TCP_WORKLOAD: &str = "beside TCP Cubic";
const CALL_WORKLOAD: &str = "beside a video call";
const MAX_CONTROL_BYTES: usize = 1000;
const MEBIBYTE: usize = 1 << 20;

#[derive(Parser)]
struct Arguments {
    scenario: Scenario,
    #[arg(long, default_value = "delay", value_parser = ["delay", "bbr", "cubic"])]
    congestion_control: String,
    /// Multiplies the emulated bandwidths, but not the nominal ones that the peers assume.
    #[arg(long, default_value_t = 1.0)]
    rate_scale: f64,
    /// Runs only the contention workloads whose name contains this.
    #[arg(long, default_value = "")]
    workload: String,
}

#[derive(Clone, Copy, ValueEnum)]
enum Scenario {
    /// Requests on a warm, mostly idle connection with a round trip of 60 ms.
    Latency,
    /// Isolated control requests over a Starlink link with a round trip of 65 ms.
    Loss,
    /// Control requests from one peer while others at its site upload.
    Contention,
    /// Requests of a laptop whose gateway has just been paused, and of a server whose neighbor has just restarted.
    Failover,
    /// Throughput and request rate on loopback.
    Loopback,
    /// Control requests among 64 peers on loopback that saturate the CPU. Run it under `taskset -c 0`.
    Overload,
    /// Memory and CPU of 120 idle servers and 2,280 idle laptops, as threads on loopback. Needs `ulimit -n 20000`.
    Idle,
}

impl Arguments {
    async fn start_cluster(&self, peers: &[(u16, PeerKind)], wan: Option<WanConfig>) -> Cluster {
        let mut cluster = match wan {
            Some(config) => Cluster::with_wan(peers, WanConfig { rate_scale: self.rate_scale, ..config }),
            None => Cluster::new(peers),
        };
        cluster.congestion_control = match self.congestion_control.as_str() {
            "bbr" => CongestionControl::Bbr,
            "cubic" => CongestionControl::Cubic,
            _ => CongestionControl::DelayBased,
        };
        let cluster = cluster.start_peers().await;
        (0..peers.len()).for_each(|index| register_discard_handler(&cluster, index));
        cluster
    }
}

fn register_discard_handler(cluster: &Cluster, index: usize) {
    cluster.get_network(index).register_handler(DISCARD, Arc::new(|_, _| async { Ok(Bytes::new()) }.boxed()));
}

/// Returns the milliseconds that one request takes, or infinity if it fails.
fn time_request(
    cluster: &Cluster,
    (source, destination): (usize, usize),
    length: usize,
) -> impl Future<Output = f64> + use<> {
    let priority = if length > MAX_CONTROL_BYTES { Priority::Interactive } else { Priority::Control };
    let call = cluster.get_network(source).call(to_peer_id(destination), DISCARD, priority, vec![0; length].into());
    let start = Instant::now();
    call.map(move |result| result.map_or(f64::INFINITY, |_| start.elapsed().as_secs_f64() * 1e3))
}

/// Starts `count` requests at a fixed `interval`.
async fn sample_latency(
    cluster: &Cluster,
    pair: (usize, usize),
    length: usize,
    count: u32,
    interval: Duration,
) -> Latencies {
    let mut requests = JoinSet::new();
    for _ in 0..count {
        requests.spawn(time_request(cluster, pair, length));
        sleep(interval).await;
    }
    Latencies(requests.join_all().await)
}

/// Request durations in milliseconds.
struct Latencies(Vec<f64>);

impl fmt::Display for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut sorted = self.0.clone();
        sorted.sort_by(f64::total_cmp);
        let tail_percent = if sorted.len() < 1000 { 90.0 } else { 99.5 };
        let [p50, tail, max] =
            [50.0, tail_percent, 100.0].map(|percent| sorted[((sorted.len() - 1) as f64 * percent / 100.0) as usize]);
        write!(formatter, "p50 {p50:.1}, p{tail_percent} {tail:.1}, max {max:.1} ms")
    }
}

/// Keeps `concurrency` requests of `length` bytes in flight for each pair, until the result is dropped.
fn start_load(cluster: &Cluster, pairs: &[(usize, usize)], length: usize, concurrency: usize) -> JoinSet<()> {
    let (mut tasks, payload) = (JoinSet::new(), Bytes::from(vec![0; length]));
    for (source, destination) in pairs.repeat(concurrency) {
        let (network, payload) = (cluster.get_network(source).clone(), payload.clone());
        let priority = if length > MAX_CONTROL_BYTES { Priority::Bulk } else { Priority::Control };
        let send_requests = async move {
            while network.call(to_peer_id(destination), DISCARD, priority, payload.clone()).await.is_ok() {}
            eprintln!("a request from peer {source} to peer {destination} failed");
        };
        tasks.spawn_on(send_requests, cluster.get_runtime(source));
    }
    tasks
}

/// Adds an endless upload from site 1 to site 0 to `tasks`, as another program at the site would make.
async fn start_tcp_upload(wan: &Wan, tasks: &mut JoinSet<()>) -> io::Result<()> {
    let (listener, sender) = (wan.run_in_site(0, TcpSocket::new_v4)?, wan.run_in_site(1, TcpSocket::new_v4)?);
    listener.bind((wan.get_address(0), 0).into())?;
    let listener = listener.listen(1)?;
    socket2::SockRef::from(&sender).set_tcp_congestion(b"cubic")?;
    let (mut sender, (mut receiver, _)) = tokio::try_join!(sender.connect(listener.local_addr()?), listener.accept())?;
    tasks.spawn(async move { drop(io::copy(&mut io::repeat(0), &mut sender).await) });
    tasks.spawn(async move { drop(io::copy(&mut receiver, &mut io::sink()).await) });
    Ok(())
}

/// Sends 1 Mbit/s from site 1 to site 0 for 23 s, as a video call does. Describes the loss and the one-way delays.
async fn measure_video_call(wan: &Wan) -> io::Result<String> {
    const PACKET_COUNT: usize = 2300;
    let bind_socket = |site| {
        let socket = wan.run_in_site(site, || std::net::UdpSocket::bind((wan.get_address(site), 0)))?;
        socket.set_nonblocking(true)?;
        UdpSocket::from_std(socket)
    };
    let (receiver, sender, start) = (bind_socket(0)?, bind_socket(1)?, Instant::now());
    let send_packets = async {
        let mut ticks = interval(Duration::from_millis(10));
        for _ in 0..PACKET_COUNT {
            ticks.tick().await;
            let packet = [&start.elapsed().as_secs_f64().to_be_bytes()[..], &[0; 1214]].concat();
            sender.send_to(&packet, receiver.local_addr()?).await?;
        }
        io::Result::Ok(())
    };
    let receive_packets = async {
        let (mut delays, mut send_time) = (Vec::new(), [0; 8]);
        while timeout(Duration::from_secs(1), receiver.recv(&mut send_time)).await.is_ok() {
            delays.push(1e3 * (start.elapsed().as_secs_f64() - f64::from_be_bytes(send_time)));
        }
        Ok(delays)
    };
    let ((), delays) = tokio::try_join!(send_packets, receive_packets)?;
    let loss_percent = 100.0 * (PACKET_COUNT - delays.len()) as f64 / PACKET_COUNT as f64;
    Ok(format!("; the call loses {loss_percent:.1}%, {}", Latencies(delays)))
}

/// Returns the output of `operation` and the payload bytes per second that `receivers` received meanwhile.
async fn measure_throughput<T>(cluster: &Cluster, receivers: &[usize], operation: impl Future<Output = T>) -> (T, f64) {
    let count_bytes = || receivers.iter().map(|&index| cluster.read_metric(index, "received_bytes_total")).sum::<u64>();
    let (start, start_bytes) = (Instant::now(), count_bytes());
    let output = operation.await;
    (output, (count_bytes() - start_bytes) as f64 / start.elapsed().as_secs_f64())
}

async fn measure_latency(arguments: &Arguments) {
    for (route, pair) in [("direct", (0, 1)), ("laptop to laptop", (2, 3))] {
        for length in [100, 64 << 10, MEBIBYTE] {
            let peers = [(0, Server), (1, Server), (0, Laptop), (1, Laptop)];
            let cluster = arguments.start_cluster(&peers, Some(WanConfig::new(Profile::Fibre, 2))).await;
            sample_latency(&cluster, pair, 100, 10, Duration::from_millis(100)).await;
            let latency = sample_latency(&cluster, pair, length, 20, Duration::from_millis(600)).await;
            println!("{route}, {length} bytes: {latency}");
        }
    }
}

async fn measure_loss_recovery(arguments: &Arguments) {
    let peers: Vec<_> = (0..=40).map(|index| (u16::from(index > 0), Server)).collect();
    let cluster = arguments.start_cluster(&peers, Some(WanConfig::new(Profile::Field, 2))).await;
    let sample_peer =
        |source| sample_latency(&cluster, (source, 0), 100, 100, Duration::from_millis(250 + source as u64));
    let samples = futures::future::join_all((1..peers.len()).map(sample_peer)).await;
    println!("{}", Latencies(samples.into_iter().flat_map(|latencies| latencies.0).collect()));
}

async fn measure_contention(arguments: &Arguments) {
    // Peers 0 to 4 are at a fibre site and peers 5 to 10 at the site under test. Peers 0 and 5 end its site tunnel, and
    // only relay. Peer 10 sends only control requests.
    let peers: Vec<_> = (0..11).map(|index| (u16::from(index >= 5), Server)).collect();
    let workloads = [
        ("1 upload", vec![(6, 1)]),
        ("16 uploads", (0..16).map(|index| (6 + index / 4, 1 + index % 4)).collect()),
        ("3 downloads", vec![(1, 6), (2, 7), (3, 8)]),
        ("both directions", vec![(6, 1), (1, 6)]),
        ("upload and download", vec![(6, 1), (2, 7)]),
        (TCP_WORKLOAD, vec![(6, 1)]),
        (CALL_WORKLOAD, vec![(6, 1), (7, 2)]),
    ];
    for (workload, pairs) in workloads.iter().filter(|(name, _)| name.contains(&arguments.workload)) {
        let measure_link = async |link: meshdrive_testbed::wan::Link| {
            let mut config = WanConfig::new(Profile::Field, 2);
            config.links[1] = link;
            let cluster = arguments.start_cluster(&peers, Some(config)).await;
            let mut load = start_load(&cluster, pairs, MEBIBYTE, 16);
            if let Some(wan) = cluster.wan.as_ref().filter(|_| *workload == TCP_WORKLOAD) {
                start_tcp_upload(wan, &mut load).await.expect("site 0 accepts TCP connections");
            }
            let sample_control = |source| sample_latency(&cluster, (source, 1), 100, 150, Duration::from_millis(100));
            let measurement = sleep(Duration::from_secs(8)).then(|()| {
                let sampling = futures::future::join(sample_control(6), sample_control(10));
                measure_throughput(&cluster, &[1, 2, 3, 4, 6, 7, 8, 9], sampling)
            });
            let call = cluster.wan.as_ref().filter(|_| *workload == CALL_WORKLOAD).map(measure_video_call);
            let (((shared, separate), throughput), call) = tokio::join!(measurement, OptionFuture::from(call));
            let call = call.transpose().expect("the sites carry UDP").unwrap_or_default();
            let (class, megabits) = (link.class, throughput * 8e-6);
            format!("{class}, {workload}: {megabits:.1} Mbit/s; same peer {shared}; other peer {separate}{call}")
        };
        let results = futures::future::join_all(Profile::Field.build_links(4).into_iter().map(measure_link)).await;
        println!("{}", results.join("\n"));
    }
}

async fn measure_failover(arguments: &Arguments) {
    let peers = [(0, Server), (0, Server), (0, Server), (0, Laptop), (1, Server)];
    let mut cluster = arguments.start_cluster(&peers, Some(WanConfig::new(Profile::Fibre, 2))).await;
    println!("no fault: {}", sample_latency(&cluster, (3, 4), 100, 20, Duration::from_millis(100)).await);
    let gateway =
        (0..3).max_by_key(|server| cluster.read_metric(*server, "relayed_requests_total")).unwrap_or_default();
    let (mut pause_latencies, mut restart_latencies) = (Vec::new(), Vec::new());
    for _ in 0..10 {
        let pause = cluster.pause_peer(gateway).await;
        pause_latencies.push(time_request(&cluster, (3, 4), 100).await);
        drop(pause);
        sample_latency(&cluster, (3, 4), 100, 30, Duration::from_millis(10)).await;
        cluster.kill_peer(4);
        cluster.start_peer(4);
        register_discard_handler(&cluster, 4);
        restart_latencies.push(time_request(&cluster, (0, 4), 100).await);
        // The resumed gateway has doubled the laptop's timeout margin, which halves again in this time.
        sleep(Duration::from_secs(5)).await;
    }
    println!("first request after the gateway pauses: {}", Latencies(pause_latencies));
    println!("first request after the destination restarts: {}", Latencies(restart_latencies));
}

async fn measure_loopback(arguments: &Arguments) {
    for (length, concurrency) in [(MEBIBYTE, 8), (100, 1), (100, 256)] {
        let cluster = arguments.start_cluster(&[(0, Server), (0, Server)], None).await;
        let _load = start_load(&cluster, &[(0, 1)], length, concurrency);
        let ((), throughput) = measure_throughput(&cluster, &[1], sleep(Duration::from_secs(3))).await;
        let (megabytes, request_rate) = (throughput / 1e6, throughput / length as f64);
        println!("{length} bytes, {concurrency} in flight: {megabytes:.0} MB/s, {request_rate:.0} requests/s");
    }
}

async fn measure_overload(arguments: &Arguments) {
    let peers: Vec<_> = (0..64).map(|index| (index % 6, if index < 24 { Server } else { Laptop })).collect();
    let cluster = arguments.start_cluster(&peers, None).await;
    let pairs: Vec<_> =
        (0..64).flat_map(|source| (1..=6).map(move |offset| (source, (source + offset) % 24))).collect();
    let _load = start_load(&cluster, &pairs, 100, 8);
    sleep(Duration::from_secs(20)).await;
    let sum_metric = |name| (0..peers.len()).map(|index| cluster.read_metric(index, name)).sum::<u64>();
    let [sent, hedged, relayed] =
        ["sent_requests_total", "hedged_requests_total", "relayed_requests_total"].map(sum_metric);
    println!("{sent} requests sent, of which {hedged} were duplicates and {relayed} went to a relay");
}

/// Returns the first number after `label` in the file at `path`.
fn read_number(path: &str, label: &str) -> Option<f64> {
    std::fs::read_to_string(path).ok()?.split_once(label)?.1.split_whitespace().next()?.parse().ok()
}

async fn sum_cpu_seconds(cluster: &Cluster, indexes: Range<usize>) -> Option<f64> {
    let mut nanoseconds = 0.0;
    for index in indexes {
        let reading = cluster.get_runtime(index).spawn(async { read_number("/proc/thread-self/schedstat", "") });
        nanoseconds += reading.await.ok()??;
    }
    Some(nanoseconds / 1e9)
}

async fn measure_idle_cost() -> Option<()> {
    const PERIOD: Duration = Duration::from_secs(30);
    let peers: Vec<_> = (0..2400).map(|index| (index % 30, if index < 120 { Server } else { Laptop })).collect();
    let mut cluster = Cluster::new(&peers);
    for (kind, indexes) in [("server", 0..120), ("laptop", 120..2400)] {
        let (peer_count, start_kibibytes) = (indexes.len() as f64, read_number("/proc/self/status", "VmRSS:")?);
        indexes.clone().for_each(|index| cluster.start_peer(index));
        sleep(2 * PERIOD).await;
        let start_seconds = sum_cpu_seconds(&cluster, indexes.clone()).await?;
        sleep(PERIOD).await;
        let idle_seconds = sum_cpu_seconds(&cluster, indexes.clone()).await? - start_seconds;
        println!(
            "each {kind}: {:.1} connections, adds {:.2} MiB, {:.0} ms of CPU in its first minute, then {:.3}% of a core",
            indexes.map(|index| cluster.read_metric(index, "connections") as f64).sum::<f64>() / peer_count,
            (read_number("/proc/self/status", "VmRSS:")? - start_kibibytes) / 1024.0 / peer_count,
            1e3 * start_seconds / peer_count,
            100.0 * idle_seconds / PERIOD.as_secs_f64() / peer_count,
        );
    }
    Some(())
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let arguments = Arguments::parse();
    match arguments.scenario {
        Scenario::Latency => measure_latency(&arguments).await,
        Scenario::Contention => measure_contention(&arguments).await,
        Scenario::Failover => measure_failover(&arguments).await,
        Scenario::Idle => measure_idle_cost().await.expect("/proc describes this process"),
        Scenario::Loss => measure_loss_recovery(&arguments).await,
        Scenario::Overload => measure_overload(&arguments).await,
        Scenario::Loopback => measure_loopback(&arguments).await,
    }
}
