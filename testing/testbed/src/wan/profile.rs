//! Link classes, and the profiles that assign them to sites.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::wan::WanError;

/// The largest number of sites in one emulator.
pub const MAX_SITE_COUNT: usize = 30;

/// Sites of each class in the `field` profile at `MAX_SITE_COUNT` sites.
const FIELD_SITE_COUNTS: [(LinkClass, u32); 4] =
    [(LinkClass::Fibre, 9), (LinkClass::Starlink, 13), (LinkClass::Lte, 5), (LinkClass::Geo, 3)];

/// The technology that connects a site to the backbone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum LinkClass {
    /// Symmetric gigabit fibre with a public address.
    Fibre,
    /// Low-orbit satellite behind carrier NAT.
    Starlink,
    /// Cellular behind carrier NAT.
    Lte,
    /// Geostationary satellite behind carrier NAT.
    Geo,
}

impl fmt::Display for LinkClass {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Fibre => "fibre",
            Self::Starlink => "starlink",
            Self::Lte => "lte",
            Self::Geo => "geo",
        })
    }
}

/// The link between one site and the backbone, which all processes of the site share.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    /// The link's technology.
    pub class: LinkClass,
    /// Round trip to the backbone. The round trip between two sites is the sum of both values.
    pub round_trip: Duration,
    /// Bandwidth into the site, IP headers included.
    pub download_bits_per_second: f64,
    /// Bandwidth out of the site, IP headers included.
    pub upload_bits_per_second: f64,
    /// Probability that the link loses a packet, in each direction.
    pub loss_probability: f64,
    /// If false, the site receives only packets of flows on which it has sent recently.
    pub accepts_inbound: bool,
}

impl From<LinkClass> for Link {
    /// Returns the parameters of `class` in the `field` profile.
    fn from(class: LinkClass) -> Self {
        let (round_trip_ms, download_mbit, upload_mbit, loss_probability) = match class {
            LinkClass::Fibre => (20, 1000.0, 1000.0, 0.0),
            LinkClass::Starlink => (45, 105.0, 15.0, 0.005),
            LinkClass::Lte => (70, 40.0, 10.0, 0.005),
            LinkClass::Geo => (650, 20.0, 3.0, 0.01),
        };
        Self {
            class,
            round_trip: Duration::from_millis(round_trip_ms),
            download_bits_per_second: download_mbit * 1e6,
            upload_bits_per_second: upload_mbit * 1e6,
            loss_probability,
            accepts_inbound: class == LinkClass::Fibre,
        }
    }
}

/// A named assignment of links to sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Profile {
    /// Gigabit links without loss, and a 60 ms round trip between any two sites.
    Fibre,
    /// Fibre, Starlink, LTE and geostationary links in the ratio 9:13:5:3.
    Field,
}

impl Profile {
    /// Returns the links of `site_count` sites.
    ///
    /// In the `field` profile sites 0 to 3 are fibre, Starlink, LTE and geostationary, and each further site gets the
    /// class that is furthest below its share. A site's class therefore does not depend on `site_count`.
    pub fn build_links(self, site_count: usize) -> Vec<Link> {
        match self {
            Self::Fibre => vec![Link { round_trip: Duration::from_millis(30), ..LinkClass::Fibre.into() }; site_count],
            Self::Field => {
                let mut candidates: Vec<(f64, LinkClass)> = (0..site_count)
                    .flat_map(|rank| FIELD_SITE_COUNTS.map(|(class, count)| (rank as f64 / f64::from(count), class)))
                    .collect();
                candidates.sort_by(|left, right| left.0.total_cmp(&right.0));
                candidates.into_iter().take(site_count).map(|(_, class)| class.into()).collect()
            }
        }
    }
}

impl fmt::Display for Profile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Fibre => "fibre",
            Self::Field => "field",
        })
    }
}

impl FromStr for Profile {
    type Err = WanError;

    fn from_str(name: &str) -> Result<Self, WanError> {
        [Self::Fibre, Self::Field]
            .into_iter()
            .find(|profile| profile.to_string().eq_ignore_ascii_case(name))
            .ok_or_else(|| WanError::InvalidConfig(format!("profile is {name:?}, expected \"fibre\" or \"field\"")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_classes(site_count: usize) -> [usize; 4] {
        let links = Profile::Field.build_links(site_count);
        FIELD_SITE_COUNTS.map(|(class, _)| links.iter().filter(|link| link.class == class).count())
    }

    #[test]
    fn field_profile_scales_proportionally() {
        assert_eq!(count_classes(30), [9, 13, 5, 3]);
        assert_eq!(count_classes(10), [3, 4, 2, 1]);
        assert_eq!(count_classes(6), [2, 2, 1, 1]);
        assert_eq!(count_classes(1), [1, 0, 0, 0]);
    }

    #[test]
    fn profile_name_is_case_insensitive() {
        assert_eq!("Field".parse::<Profile>().unwrap(), Profile::Field);
        assert!("dsl".parse::<Profile>().unwrap_err().to_string().contains("dsl"));
    }
}
