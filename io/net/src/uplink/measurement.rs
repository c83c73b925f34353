//! The result of probing the link to another site.

use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_core::ids::{PeerId, SiteId};
use serde::{Deserialize, Serialize};

/// Stands for every rate that is too high to measure: 1 Gbit/s.
pub(crate) const FAST_RATE: u64 = 125_000_000;

/// What a site has measured of its link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LinkMeasurement {
    /// In bytes a second.
    pub(crate) upload_rate: u64,
    pub(crate) download_rate: u64,
    /// To the nearest other site.
    pub(crate) round_trip: Duration,
    /// Whether the slower direction is known to be limited at this site. Otherwise the rates are lower bounds.
    pub(crate) is_confirmed: bool,
    /// Random, so that an equal result also resets the estimates of the site's servers.
    pub(crate) id: u32,
}

/// The last measurement of each site, with the server that made it.
pub(crate) type Measurements = BTreeMap<SiteId, (PeerId, LinkMeasurement)>;
