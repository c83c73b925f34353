//! Measures the emulator's own error with UDP sockets. Run it as root:
//! `cargo run --release -p meshdrive-testbed --example wan_accuracy`.

use std::error::Error;
use std::net::UdpSocket;
use std::time::{Duration, Instant};
use std::{io, thread};

use meshdrive_testbed::wan::{MAX_SITE_COUNT, Profile, Wan, WanConfig};
use rustix::time::{ClockId, clock_gettime};

const RUN_TIME: Duration = Duration::from_secs(4);
/// Longer than the longest one-way delay, queues included.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(1);
const PACKET_BYTES: usize = 1428;
const IP_AND_UDP_HEADER_BYTES: usize = 28;

struct FlowReport {
    sent_count: usize,
    one_way_delays: Vec<Duration>,
    received_bits_per_second: f64,
}

/// Sends timestamped packets at a constant rate, and returns how many.
fn send_packets(socket: &UdpSocket, start: Instant, packets_per_second: f64) -> io::Result<usize> {
    let mut payload = [0; PACKET_BYTES - IP_AND_UDP_HEADER_BYTES];
    let mut sent_count = 0;
    while start.elapsed() < RUN_TIME {
        if sent_count as f64 > start.elapsed().as_secs_f64() * packets_per_second {
            thread::sleep(Duration::from_millis(1));
            continue;
        }
        payload[..16].copy_from_slice(&start.elapsed().as_nanos().to_le_bytes());
        socket.send(&payload)?;
        sent_count += 1;
    }
    Ok(sent_count)
}

fn measure_flow(wan: &Wan, source: usize, destination: usize, packets_per_second: f64) -> io::Result<FlowReport> {
    let bind_socket = |site| wan.run_in_site(site, || UdpSocket::bind((wan.get_address(site), 0)));
    let (sender, receiver) = (bind_socket(source)?, bind_socket(destination)?);
    sender.connect(receiver.local_addr()?)?;
    // Opens the flow in the NAT filter of the destination.
    receiver.send_to(&[], sender.local_addr()?)?;
    receiver.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&receiver, 4 << 20)?;
    let start = Instant::now();
    let sender = thread::spawn(move || send_packets(&sender, start, packets_per_second));
    let (mut one_way_delays, mut timestamp, mut last_arrival) = (Vec::new(), [0; 16], Duration::ZERO);
    while receiver.recv(&mut timestamp).is_ok() {
        last_arrival = start.elapsed();
        one_way_delays.push(last_arrival - Duration::from_nanos_u128(u128::from_le_bytes(timestamp)));
    }
    let receive_time = last_arrival - *one_way_delays.first().ok_or(io::ErrorKind::TimedOut)?;
    let received_bits_per_second = (one_way_delays.len() * PACKET_BYTES * 8) as f64 / receive_time.as_secs_f64();
    let sent_count = sender.join().expect("the sender does not panic")?;
    Ok(FlowReport { sent_count, one_way_delays, received_bits_per_second })
}

/// Prints the loss, and by how much the delays exceed propagation and serialization from `source` to `destination`.
fn print_errors(wan: &Wan, source: usize, destination: usize, reports: &[FlowReport]) {
    let (source, destination) = (wan.get_link(source), wan.get_link(destination));
    let seconds_per_bit = source.upload_bits_per_second.recip() + destination.download_bits_per_second.recip();
    let expected_seconds =
        (source.round_trip + destination.round_trip).as_secs_f64() / 2.0 + (PACKET_BYTES * 8) as f64 * seconds_per_bit;
    let mut delays: Vec<_> = reports.iter().flat_map(|report| &report.one_way_delays).collect();
    delays.sort();
    let [p50, p99, max] = [50, 99, 100]
        .map(|percent| (delays[(delays.len() - 1) * percent / 100].as_secs_f64() - expected_seconds) * 1e3);
    let sent_count: usize = reports.iter().map(|report| report.sent_count).sum();
    let loss_percent = 100.0 * (sent_count - delays.len()) as f64 / sent_count as f64;
    println!("delay error p50 {p50:.2} ms, p99 {p99:.2} ms, max {max:.2} ms; loss {loss_percent:.2}% of {sent_count}");
}

fn read_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() -> Result<(), Box<dyn Error>> {
    let wan = &Wan::start(WanConfig::new(Profile::Fibre, MAX_SITE_COUNT))?;
    for total_rate in [3e3, 1e5, 3e5, 6e5] {
        let cpu_seconds = read_cpu_seconds();
        let site_rate = total_rate / MAX_SITE_COUNT as f64;
        let reports = thread::scope(|scope| {
            let spawn_flow =
                |site| scope.spawn(move || measure_flow(wan, site, (site + 1) % MAX_SITE_COUNT, site_rate));
            let flows: Vec<_> = (0..MAX_SITE_COUNT).map(spawn_flow).collect();
            flows.into_iter().map(|flow| flow.join().expect("a flow does not panic")).collect::<io::Result<Vec<_>>>()
        })?;
        let core_count = (read_cpu_seconds() - cpu_seconds) / RUN_TIME.as_secs_f64();
        print!("fibre, {total_rate} packets/s, {core_count:.1} cores with senders and receivers: ");
        print_errors(wan, 0, 1, &reports);
    }
    let wan = &Wan::start(WanConfig::new(Profile::Field, 6))?;
    for site in [5, 1, 2, 3] {
        let link = wan.get_link(site);
        let directions =
            [("up", site, 0, link.upload_bits_per_second), ("down", 0, site, link.download_bits_per_second)];
        for (direction, source, destination, bits_per_second) in directions {
            let capacity = bits_per_second / (PACKET_BYTES * 8) as f64;
            let measured = measure_flow(wan, source, destination, capacity * 1.2)?.received_bits_per_second;
            print!(
                "{} {direction}: {:.2} of {} Mbit/s; at half load ",
                link.class,
                measured / 1e6,
                bits_per_second / 1e6
            );
            print_errors(wan, source, destination, &[measure_flow(wan, source, destination, capacity / 2.0)?]);
        }
    }
    Ok(())
}
