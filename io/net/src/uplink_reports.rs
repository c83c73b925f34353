//! The servers of a site share one uplink, so they report their WAN traffic to each other.
//!
//! Each charges the others' bytes to its own pacer, and counts their acknowledged bytes in its samples. A report is one
//! datagram. A lost one lets the site exceed its rate for one interval. Other sites get only the measured rate.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::codec::{decode_request, encode};
use meshdrive_core::environment::Transport;
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until};

use crate::Network;
use crate::link::Link;
use crate::uplink::{AnnouncementSchedule, Report};
use crate::wire::UplinkHint;

const REPORT_INTERVAL: Duration = Duration::from_millis(10);
/// The interval grows by `REPORT_INTERVAL` for each such number of other servers, which bounds the datagrams a second.
const SERVERS_PER_INTERVAL: usize = 4;
/// While the uplink seems to have a queue, this many other sites are pinged in each such interval.
const PINGED_SITE_COUNT: usize = 4;
const PING_INTERVAL: Duration = Duration::from_millis(40);

impl Network {
    /// Sends the reports, and measures meanwhile how late this process's timers are.
    pub(crate) async fn send_uplink_reports(self: Arc<Self>) {
        let uplink = &self.payload_io.uplink;
        let (mut schedule, mut ping_time) = (AnnouncementSchedule::default(), Instant::now());
        loop {
            let report = uplink.wait_for_report().await;
            let topology = self.get_topology();
            let servers = if topology.is_local_server() { topology.get_site_servers(topology.local_site) } else { &[] };
            self.send_report(servers.iter().copied(), &report);
            self.metrics.uplink_rate.set(uplink.get_measured_rate().unwrap_or(0) as i64);
            // The roster already keeps pushes and fragments away from a site that is not well connected.
            let is_announcer = !servers.is_empty() && topology.is_well_connected(self.local_id);
            if let Some(rate) = schedule.claim_announcement(uplink.get_link_rate()).filter(|_| is_announcer) {
                let remote_servers = topology.iterate_servers().filter(|server| !topology.is_local(server.id));
                let report = Report { measured_rate: Some(rate), ..Report::default() };
                self.send_report(remote_servers.map(|server| server.id), &report);
            }
            if is_announcer && Instant::now() >= ping_time && uplink.is_sampling() {
                self.ping_other_sites();
                ping_time = Instant::now() + PING_INTERVAL;
            }
            let interval_count = servers.len().div_ceil(SERVERS_PER_INTERVAL).max(1);
            let wake_time = Instant::now() + REPORT_INTERVAL * interval_count as u32;
            sleep_until(wake_time).await;
            uplink.record_timer_delay(wake_time.elapsed());
        }
    }

    /// The paths in use may all queue at their other ends. One timely acknowledgement on another path shows that.
    fn ping_other_sites(&self) {
        let (topology, mut links) = (self.get_topology(), self.list_site_links());
        links.retain(|&(_, server, _)| topology.is_well_connected(server));
        links
            .partial_shuffle(&mut rand::rng(), PINGED_SITE_COUNT)
            .0
            .iter()
            .for_each(|(.., link)| link.send_probe_datagram());
    }

    fn send_report(&self, servers: impl Iterator<Item = PeerId>, report: &Report) {
        let datagram = bytes::Bytes::from(encode(report));
        for server in servers.filter(|&server| server != self.local_id) {
            let link = self.lock_neighbor(server).get_usable_link(Duration::ZERO);
            // This fails only on a closed connection.
            _ = link.map(|link| link.connection.send_datagram(datagram.clone()));
        }
    }

    /// Returns what a reply on `link` tells the remote peer about uplinks: nothing, unless this is a server on its LAN.
    pub(crate) fn build_uplink_hint(&self, link: &Link) -> Option<UplinkHint> {
        let is_gateway = !link.get_path().is_wan() && self.get_topology().is_local_server();
        let state = is_gateway.then(|| self.get_uplink_state()).flatten()?;
        let site_rate = self.payload_io.uplink.site_rates.get_next_entry(&mut link.last_reported_site.lock());
        Some(UplinkHint { state, own_site_rate: self.get_site_uplink_rate()?, site_rate })
    }

    /// Adopts the hint of a gateway's reply, unless this peer is a server and so has its own information.
    pub(crate) fn record_uplink_hint(&self, UplinkHint { state, own_site_rate, site_rate }: UplinkHint) {
        let uplink = &self.payload_io.uplink;
        if !self.get_topology().is_local_server() {
            uplink.record_gateway_state(state, own_site_rate);
            site_rate.into_iter().for_each(|(site, rate)| uplink.site_rates.set_rate(site, rate));
        }
    }

    /// Handles a datagram from `link`. Anything but a report from a server is a probe, and is ignored.
    pub(crate) fn handle_datagram(&self, link: &Link, datagram: &[u8]) {
        let Ok(report) = decode_request::<Report>(datagram) else { return };
        let topology = self.get_topology();
        let Some(sender) = topology.find_peer(&link.remote_key).filter(|peer| peer.kind == PeerKind::Server) else {
            return;
        };
        if topology.is_local(sender.id) {
            self.payload_io.uplink.record_report(&report);
        } else if let Some(rate) = report.measured_rate {
            self.payload_io.uplink.site_rates.set_rate(sender.site, rate);
        }
    }
}
