//! The data path. Each site has two threads: the uplink thread reads the site's TUN device and schedules each packet
//! at its destination, and the downlink thread writes the site's scheduled packets when they are due.
//!
//! Due times are computed from the time at which a packet was read, so a late wake-up of the downlink thread delays
//! packets but neither accumulates nor reduces the bandwidth.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, PipeReader};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags};
use serde::{Deserialize, Serialize};
use tun_rs::SyncDevice;

use crate::wan::bottleneck::{Bottleneck, Verdict};
use crate::wan::nat::FlowTable;
use crate::wan::packet::{Flow, MTU};
use crate::wan::profile::Link;

/// A packet that is due within this time is handled now, because a sleep would overshoot by about as much.
const TIMER_TOLERANCE: Duration = Duration::from_micros(100);

/// Totals for one site since the emulator started. Byte counts include IP headers and exclude traffic inside the site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteCounters {
    /// Bytes that the site sent to other sites, including those dropped later.
    pub sent_bytes: u64,
    /// Packets that the site sent to other sites, including those dropped later.
    pub sent_packets: u64,
    /// Bytes delivered into the site.
    pub received_bytes: u64,
    /// Packets delivered into the site.
    pub received_packets: u64,
    /// Packets dropped by random loss on the site's link, in either direction.
    pub lost_packets: u64,
    /// Packets dropped by a full queue on the site's link, in either direction.
    pub overflowed_packets: u64,
    /// Packets for the site that a partition or the NAT filter dropped.
    pub filtered_packets: u64,
    /// The emulator's own error: the sum over delivered packets of the time by which each was late.
    pub total_lateness: Duration,
    /// The longest time by which a delivered packet was late.
    pub max_lateness: Duration,
}

struct Packet {
    source_site: usize,
    flow: Flow,
    data: Vec<u8>,
}

/// Packets in flight to a site. The senders' bandwidths, queue limits and delays bound its size.
#[derive(Default)]
struct DelayLine {
    /// Keyed by arrival time at the downlink, then by insertion order.
    packets: BTreeMap<(Instant, u64), Packet>,
    insertion_count: u64,
    is_stopped: bool,
}

pub(crate) struct Site {
    pub(crate) link: Link,
    /// The present bandwidth out of the site. It starts as that of `link`.
    pub(crate) upload_bits_per_second: Mutex<f64>,
    pub(crate) counters: Mutex<SiteCounters>,
    /// Indexed by source site.
    pub(crate) is_source_blocked: Vec<AtomicBool>,
    device: SyncDevice,
    flows: Mutex<FlowTable>,
    delay_line: Mutex<DelayLine>,
    delay_line_changed: Condvar,
}

impl Site {
    pub(crate) fn new(link: Link, device: SyncDevice, site_count: usize) -> Self {
        Self {
            link,
            upload_bits_per_second: Mutex::new(link.upload_bits_per_second),
            counters: Mutex::default(),
            is_source_blocked: (0..site_count).map(|_| AtomicBool::new(false)).collect(),
            device,
            flows: Mutex::default(),
            delay_line: Mutex::default(),
            delay_line_changed: Condvar::new(),
        }
    }

    pub(crate) fn stop_downlink(&self) {
        self.delay_line.lock().is_stopped = true;
        self.delay_line_changed.notify_one();
    }

    /// Delivers scheduled packets into the site until `stop_downlink` is called.
    pub(crate) fn run_downlink(&self, mut bottleneck: Bottleneck) {
        let mut arrivals = Vec::new();
        let mut queue: VecDeque<(Instant, Vec<u8>)> = VecDeque::new();
        while self.wait_for_arrivals(queue.front().map(|(departure, _)| *departure), &mut arrivals) {
            for (arrival, packet) in arrivals.drain(..) {
                if !self.allows_packet(&packet, arrival) {
                    self.counters.lock().filtered_packets += 1;
                } else if let Some(departure) = self.shape_packet(&mut bottleneck, arrival, packet.data.len()) {
                    queue.push_back((departure, packet.data));
                }
            }
            let horizon = Instant::now() + TIMER_TOLERANCE;
            while let Some((departure, data)) = queue.pop_front_if(|(departure, _)| *departure <= horizon) {
                self.deliver_packet(departure, &data);
            }
        }
    }

    /// Blocks until `deadline` or until packets are due, and moves those to `arrivals`. Returns false after a stop.
    fn wait_for_arrivals(&self, deadline: Option<Instant>, arrivals: &mut Vec<(Instant, Packet)>) -> bool {
        let mut delay_line = self.delay_line.lock();
        while !delay_line.is_stopped {
            let horizon = Instant::now() + TIMER_TOLERANCE;
            while let Some(entry) = delay_line.packets.first_entry().filter(|entry| entry.key().0 <= horizon) {
                arrivals.push((entry.key().0, entry.remove()));
            }
            if !arrivals.is_empty() || deadline.is_some_and(|deadline| deadline <= horizon) {
                return true;
            }
            let next_arrival = delay_line.packets.first_key_value().map(|(key, _)| key.0);
            match next_arrival.into_iter().chain(deadline).min() {
                Some(wake_time) => _ = self.delay_line_changed.wait_until(&mut delay_line, wake_time),
                None => self.delay_line_changed.wait(&mut delay_line),
            }
        }
        false
    }

    fn allows_packet(&self, packet: &Packet, arrival: Instant) -> bool {
        !self.is_source_blocked[packet.source_site].load(Ordering::Relaxed)
            && (self.link.accepts_inbound || self.flows.lock().allows_inbound(packet.flow, arrival))
    }

    /// Returns the departure time of a packet from `bottleneck`, or counts the packet as dropped.
    fn shape_packet(&self, bottleneck: &mut Bottleneck, arrival: Instant, byte_count: usize) -> Option<Instant> {
        match bottleneck.enqueue_packet(arrival, byte_count) {
            Verdict::Transmit(departure) => return Some(departure),
            Verdict::Overflow => self.counters.lock().overflowed_packets += 1,
            Verdict::Lose => self.counters.lock().lost_packets += 1,
        }
        None
    }

    fn deliver_packet(&self, departure: Instant, data: &[u8]) {
        let lateness = departure.elapsed();
        // Counted first, so that a process that has received the packet also finds it in the counters.
        let mut counters = self.counters.lock();
        counters.received_bytes += data.len() as u64;
        counters.received_packets += 1;
        counters.total_lateness += lateness;
        counters.max_lateness = counters.max_lateness.max(lateness);
        drop(counters);
        if self.device.send(data).is_err() {
            self.counters.lock().overflowed_packets += 1;
        }
    }

    fn schedule_packet(&self, arrival: Instant, packet: Packet) {
        let mut delay_line = self.delay_line.lock();
        let is_earliest = delay_line.packets.first_key_value().is_none_or(|(key, _)| arrival < key.0);
        delay_line.insertion_count += 1;
        let key = (arrival, delay_line.insertion_count);
        delay_line.packets.insert(key, packet);
        drop(delay_line);
        if is_earliest {
            self.delay_line_changed.notify_one();
        }
    }
}

/// Forwards the packets that `source_site` sends, until the write end of `stop_pipe` is closed.
pub(crate) fn run_uplink(
    sites: &[Site],
    source_site: usize,
    mut bottleneck: Bottleneck,
    stop_pipe: &PipeReader,
) -> io::Result<()> {
    let device = &sites[source_site].device;
    let mut buffer = [0; MTU as usize];
    loop {
        match device.recv(&mut buffer) {
            Ok(length) => forward_packet(sites, source_site, &mut bottleneck, &buffer[..length]),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                let mut descriptors = [PollFd::new(device, PollFlags::IN), PollFd::new(stop_pipe, PollFlags::IN)];
                rustix::io::retry_on_intr(|| rustix::event::poll(&mut descriptors, None))?;
                if !descriptors[1].revents().is_empty() {
                    return Ok(());
                }
            }
            Err(error) => return Err(error),
        }
    }
}

fn forward_packet(sites: &[Site], source_site: usize, bottleneck: &mut Bottleneck, data: &[u8]) {
    let Some(flow) = Flow::parse_packet(data) else { return };
    let Some(destination) = flow.get_destination_site().and_then(|site| sites.get(site)) else { return };
    let source = &sites[source_site];
    let now = Instant::now();
    let mut counters = source.counters.lock();
    counters.sent_bytes += data.len() as u64;
    counters.sent_packets += 1;
    drop(counters);
    // A carrier NAT also rewrites ports, which defeats hole punching. So no flow opens between two filtered sites.
    if !source.link.accepts_inbound && destination.link.accepts_inbound {
        source.flows.lock().record_outbound(flow, now);
    }
    bottleneck.set_rate(*source.upload_bits_per_second.lock());
    if let Some(departure) = source.shape_packet(bottleneck, now, data.len()) {
        let arrival = departure + (source.link.round_trip + destination.link.round_trip) / 2;
        destination.schedule_packet(arrival, Packet { source_site, flow, data: data.to_vec() });
    }
}
