//! Makes the emulated links differ from the classes that the fleet file declares.

use std::time::Duration;

use serde::Serialize;

use crate::wan::{Variation, WanConfig};

/// The true properties of the emulated links. No peer is told of them.
#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct LinkOptions {
    /// Multiplies the bandwidths of every site's link.
    #[arg(long, default_value_t = 1.0)]
    link_scale: f64,
    /// Also multiplies each site's bandwidths by a log-uniform draw between this and 1.
    #[arg(long, default_value_t = 1.0)]
    min_link_share: f64,
    /// After each such period, each link has a new share of 50% to 100% of its bandwidth.
    #[arg(long, value_parser = humantime::parse_duration)]
    link_change_period: Option<Duration>,
    /// Starlink links lose every packet for this long in each 15 s.
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    link_outage: Duration,
    /// The longest wait in a link's queue.
    #[arg(long, default_value = "100ms", value_parser = humantime::parse_duration)]
    link_queue: Duration,
    /// The round trip between any two sites. Default: the profile's.
    #[arg(long, value_parser = humantime::parse_duration)]
    round_trip: Option<Duration>,
    /// The number of sites, from the end of the list, that accept no inbound connections.
    #[arg(long, default_value_t = 0)]
    nat_sites: usize,
    /// Declare no site's link class or NAT in the fleet file.
    #[arg(long)]
    pub(crate) undeclared_links: bool,
}

impl LinkOptions {
    pub(crate) fn apply_to(&self, mut config: WanConfig) -> WanConfig {
        if let Some(round_trip) = self.round_trip {
            config.links.iter_mut().for_each(|link| link.round_trip = round_trip / 2);
        }
        config.links.iter_mut().rev().take(self.nat_sites).for_each(|link| link.accepts_inbound = false);
        let variation = Variation {
            min_rate_share: self.min_link_share,
            change_period: self.link_change_period,
            outage_duration: self.link_outage,
        };
        WanConfig { rate_scale: self.link_scale, max_queue_delay: self.link_queue, variation, ..config }
    }
}
