//! Set-up, control and teardown of an emulated WAN.

use std::io::{self, PipeReader, PipeWriter};
use std::net::Ipv4Addr;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tun_rs::{DeviceBuilder, SyncDevice};

use crate::wan::WanError;
use crate::wan::bottleneck::Bottleneck;
use crate::wan::forwarder::{Site, SiteCounters, run_uplink};
use crate::wan::namespace::Namespace;
use crate::wan::packet::{MTU, NETWORK_PREFIX_LENGTH, get_site_address};
use crate::wan::profile::{Link, MAX_SITE_COUNT, Profile};
use crate::wan::variation::Variation;

/// Packets that the kernel buffers for an uplink thread: 200 ms at 1 Gbit/s, so that a descheduled thread drops none.
const DEVICE_QUEUE_LENGTH: u32 = 16_384;
/// Forwarder threads run ahead of the processes under test, so that CPU load does not appear as network delay.
const FORWARDER_NICENESS: i32 = -15;

/// The parameters of an emulator.
#[derive(Clone, Debug)]
pub struct WanConfig {
    /// One link per site. A site is identified by its index here.
    pub links: Vec<Link>,
    /// Seeds packet loss: it determines which of the packets on each link, counted in order, are lost.
    pub seed: u64,
    /// Multiplies every bandwidth. Delays are unchanged.
    pub rate_scale: f64,
    /// A link drops a packet that would wait longer than this in its queue.
    pub max_queue_delay: Duration,
    /// How the links differ from `links`.
    pub variation: Variation,
}

impl WanConfig {
    /// Returns `profile` at `site_count` sites, with seed 0, unscaled bandwidths and queues of 100 ms.
    pub fn new(profile: Profile, site_count: usize) -> Self {
        let links = profile.build_links(site_count);
        Self {
            links,
            seed: 0,
            rate_scale: 1.0,
            max_queue_delay: Duration::from_millis(100),
            variation: Variation::default(),
        }
    }

    fn build_scaled_links(&self) -> Result<Vec<Link>, WanError> {
        let site_count = self.links.len();
        if !(1..=MAX_SITE_COUNT).contains(&site_count) {
            return Err(WanError::InvalidConfig(format!("site count is {site_count}, expected 1 to {MAX_SITE_COUNT}")));
        }
        let (mut links, mut rng) = (self.links.clone(), SmallRng::seed_from_u64(self.seed));
        for (site, link) in links.iter_mut().enumerate() {
            let scale = self.rate_scale * self.variation.min_rate_share.powf(rng.random());
            link.download_bits_per_second *= scale;
            link.upload_bits_per_second *= scale;
            let is_valid = link.download_bits_per_second >= 1.0
                && link.upload_bits_per_second >= 1.0
                && (0.0..=1.0).contains(&link.loss_probability);
            if !is_valid {
                return Err(WanError::InvalidConfig(format!(
                    "site {site} needs scaled bandwidths of at least 1 bit/s and a loss_probability of 0 to 1: {link:?}"
                )));
            }
        }
        Ok(links)
    }
}

/// A running emulator. Dropping it stops forwarding, but does not terminate the processes started in its sites.
///
/// Methods panic if a site index is not below [`Wan::get_site_count`].
pub struct Wan {
    sites: Arc<[Site]>,
    namespaces: Vec<Namespace>,
    threads: Vec<JoinHandle<()>>,
    stop_pipe: Option<PipeWriter>,
}

impl Wan {
    /// Creates the sites and starts forwarding between them.
    pub fn start(config: WanConfig) -> Result<Self, WanError> {
        let links = config.build_scaled_links()?;
        let mut sites = Vec::new();
        let mut namespaces = Vec::new();
        for (site, link) in links.iter().enumerate() {
            let namespace = Namespace::new()?;
            sites.push(Site::new(*link, namespace.run_function(|| create_device(site))?, links.len()));
            namespaces.push(namespace);
        }
        let (stop_reader, stop_writer) = io::pipe()?;
        let mut wan = Self { sites: sites.into(), namespaces, threads: Vec::new(), stop_pipe: Some(stop_writer) };
        wan.spawn_forwarders(&config, &Arc::new(stop_reader))?;
        Ok(wan)
    }

    fn spawn_forwarders(&mut self, config: &WanConfig, stop_pipe: &Arc<PipeReader>) -> io::Result<()> {
        let mut seeds = SmallRng::seed_from_u64(config.seed);
        // A separate generator, so that the variation does not change which packets a seed loses.
        let mut schedule_rng = SmallRng::seed_from_u64(!config.seed);
        for site in 0..self.sites.len() {
            let link = self.get_link(site);
            let [uplink, downlink] = [link.upload_bits_per_second, link.download_bits_per_second]
                .map(|rate| Bottleneck::new(rate, config.max_queue_delay, link.loss_probability, seeds.random()));
            let schedules = config.variation.generate_schedules(link, &mut schedule_rng);
            let (uplink, downlink) = (uplink.with_schedule(schedules[0]), downlink.with_schedule(schedules[1]));
            let (sites, stop_pipe) = (self.sites.clone(), stop_pipe.clone());
            self.spawn_thread(format!("wan-up-{site}"), move || {
                run_uplink(&sites, site, uplink, &stop_pipe).expect("a TUN device stays readable while it is open");
            })?;
            let sites = self.sites.clone();
            self.spawn_thread(format!("wan-down-{site}"), move || sites[site].run_downlink(downlink))?;
        }
        Ok(())
    }

    fn spawn_thread(&mut self, name: String, function: impl FnOnce() + Send + 'static) -> io::Result<()> {
        self.threads.push(thread::Builder::new().name(name).spawn(move || {
            // Without CAP_SYS_NICE the thread keeps its priority, and `SiteCounters` reports any resulting lateness.
            _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), FORWARDER_NICENESS);
            function();
        })?);
        Ok(())
    }

    /// Returns the number of sites.
    pub fn get_site_count(&self) -> usize {
        self.sites.len()
    }

    /// Returns the one IP address of `site`. Its processes also share a private 127.0.0.1.
    pub fn get_address(&self, site: usize) -> Ipv4Addr {
        assert!(site < self.sites.len(), "site index {site} is out of range");
        get_site_address(site)
    }

    /// Returns the link of `site`, with `rate_scale` and the site's drawn share applied.
    pub fn get_link(&self, site: usize) -> Link {
        self.sites[site].link
    }

    /// Changes the bandwidth out of `site`. [`Self::get_link`] keeps returning the initial one.
    pub fn set_upload_rate(&self, site: usize, bits_per_second: f64) {
        assert!(bits_per_second >= 1.0, "bits_per_second is {bits_per_second}, expected at least 1");
        *self.sites[site].upload_bits_per_second.lock() = bits_per_second;
    }

    /// Returns the traffic totals of `site`.
    pub fn get_counters(&self, site: usize) -> SiteCounters {
        *self.sites[site].counters.lock()
    }

    /// Calls `function` on the current thread inside the network namespace of `site`.
    ///
    /// Sockets, threads and processes that `function` creates stay in the site. So a client reaches a server in a site
    /// by creating its socket here, and may connect and use that socket from any thread.
    pub fn run_in_site<T>(&self, site: usize, function: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.namespaces[site].run_function(function)
    }

    /// Starts `command` inside `site`.
    pub fn spawn_in_site(&self, site: usize, command: &mut Command) -> io::Result<Child> {
        self.run_in_site(site, || command.spawn())
    }

    /// Blocks or unblocks the one direction from `source` to `destination`, including packets already in flight.
    pub fn set_blocked(&self, source: usize, destination: usize, is_blocked: bool) {
        self.sites[destination].is_source_blocked[source].store(is_blocked, Ordering::Relaxed);
    }

    /// Blocks both directions between each site in `left` and each site in `right`, in addition to earlier blocks.
    /// A site in neither list still reaches both, which makes the partition partial.
    pub fn partition_sites(&self, left: &[usize], right: &[usize]) {
        for &left_site in left {
            for &right_site in right {
                self.set_blocked(left_site, right_site, true);
                self.set_blocked(right_site, left_site, true);
            }
        }
    }

    /// Blocks all traffic between `site` and the other sites.
    pub fn isolate_site(&self, site: usize) {
        self.partition_sites(&[site], &Vec::from_iter(0..self.sites.len()));
    }

    /// Removes every block.
    pub fn heal_partitions(&self) {
        for is_blocked in self.sites.iter().flat_map(|site| &site.is_source_blocked) {
            is_blocked.store(false, Ordering::Relaxed);
        }
    }
}

impl Drop for Wan {
    fn drop(&mut self) {
        self.stop_pipe = None;
        self.sites.iter().for_each(Site::stop_downlink);
        for thread in self.threads.drain(..) {
            // The panic hook has already reported a forwarder's panic.
            _ = thread.join();
        }
    }
}

fn create_device(site: usize) -> io::Result<SyncDevice> {
    let device = DeviceBuilder::new()
        .name("wan0")
        .mtu(MTU)
        .ipv4(get_site_address(site), NETWORK_PREFIX_LENGTH, None)
        .tx_queue_len(DEVICE_QUEUE_LENGTH)
        .build_sync()?;
    device.set_nonblocking(true)?;
    Ok(device)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_config_is_rejected_before_setup() {
        let scale_rates = |rate_scale| WanConfig { rate_scale, ..WanConfig::new(Profile::Fibre, 2) };
        let too_many_sites = WanConfig::new(Profile::Field, MAX_SITE_COUNT + 1);
        for config in [WanConfig::new(Profile::Fibre, 0), too_many_sites, scale_rates(0.0), scale_rates(f64::NAN)] {
            assert!(matches!(Wan::start(config), Err(WanError::InvalidConfig(_))));
        }
    }
}
