//! Derives the link class of a site from its measurement, where the roster has the default class, fibre.
//!
//! Acceptors, replicas, relays and pushes all follow the class, so one change of the roster takes them off a slow site.

use std::time::Duration;

use meshdrive_core::ids::SiteId;
use meshdrive_core::roster::LinkClass;

use super::LinkMeasurement;
use crate::Network;

/// A site is slow below the first rate, in bytes a second, and stays so up to the second: 48 and 96 Mbit/s.
const SLOW_RATES: (u64, u64) = (6_000_000, 12_000_000);
/// A site is distant above the first round trip to the nearest other one, and stays so down to the second.
const DISTANT_ROUND_TRIPS: (Duration, Duration) = (Duration::from_millis(450), Duration::from_millis(300));
/// The fibre sites take over the work of the slow ones, so there remain this many that are `MIN_RATE_RATIO` times faster.
/// The same ratio holds between the sums of their rates.
const MIN_FAST_SITE_COUNT: usize = 2;
const MIN_RATE_RATIO: u64 = 4;

/// A site that is declared as well connected, with its class in the roster.
type Candidate = (SiteId, LinkClass, LinkMeasurement);

/// Returns the sites whose class should change, each with its new class.
fn plan_changes(mut sites: Vec<Candidate>) -> Vec<(SiteId, LinkClass)> {
    let is_near = |measurement: &LinkMeasurement| measurement.round_trip < DISTANT_ROUND_TRIPS.1;
    sites.sort_by_cached_key(|(site, _, measurement)| (is_near(measurement), measurement.get_min_rate(), *site));
    let Some(&(.., reference)) = sites.iter().rev().nth(MIN_FAST_SITE_COUNT - 1).filter(|site| is_near(&site.2)) else {
        return Vec::new();
    };
    let total_rate: u64 = sites.iter().map(|(.., measurement)| measurement.get_min_rate()).sum();
    let mut slow_rate = 0;
    let classify_site = |(site, class, measurement): Candidate| {
        let rate = measurement.get_min_rate();
        slow_rate += rate;
        let is_slow = measurement.is_confirmed
            && rate < SLOW_RATES.0
            && MIN_RATE_RATIO * rate <= reference.get_min_rate()
            && MIN_RATE_RATIO * slow_rate <= total_rate - slow_rate;
        let new_class = match class {
            _ if measurement.is_confirmed && measurement.round_trip > DISTANT_ROUND_TRIPS.0 => LinkClass::Geo,
            _ if is_near(&measurement) && rate > SLOW_RATES.1 => LinkClass::Fibre,
            LinkClass::Geo if !is_near(&measurement) => class,
            LinkClass::Fibre if !is_slow => class,
            LinkClass::Fibre | LinkClass::Geo if measurement.download_rate >= SLOW_RATES.0 => LinkClass::Starlink,
            LinkClass::Fibre | LinkClass::Geo => LinkClass::Lte,
            LinkClass::Starlink | LinkClass::Lte => class,
        };
        (new_class != class).then_some((site, new_class))
    };
    sites.into_iter().filter_map(classify_site).collect()
}

impl Network {
    /// Returns the sites that are declared as well connected and whose measurements ask for another class, with that class.
    pub fn list_misclassified_sites(&self) -> Vec<(SiteId, LinkClass)> {
        let (topology, measurements) = (self.get_topology(), self.payload_io.uplink.measurements.borrow().clone());
        let select_candidate = |(id, (server, measurement)): (SiteId, _)| {
            // Without a link, a newer measurement may be missing here.
            let is_current = server == self.local_id || self.has_usable_link(server, Duration::ZERO);
            let is_candidate = is_current && topology.roster.get_declared_site(id).is_well_connected();
            is_candidate.then(|| (id, topology.roster.sites[usize::from(id.0)].link, measurement))
        };
        plan_changes(measurements.into_iter().filter_map(select_candidate).collect())
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::roster::LinkClass::{Fibre, Geo, Lte, Starlink};

    use super::*;

    /// Each site has its class, its Mbit/s up and down, and its round trip in ms.
    fn plan_classes(sites: &[(LinkClass, u64, u64, u64)]) -> Vec<(u16, LinkClass)> {
        let build_candidate = |(index, &(class, upload, download, round_trip))| {
            let ([upload_rate, download_rate], round_trip) =
                ([upload, download].map(|megabits| megabits * 125_000), Duration::from_millis(round_trip));
            (
                SiteId(index),
                class,
                LinkMeasurement { upload_rate, download_rate, round_trip, is_confirmed: true, id: 0 },
            )
        };
        let changes = plan_changes((0..).zip(sites).map(build_candidate).collect());
        changes.into_iter().map(|(site, class)| (site.0, class)).collect()
    }

    const FAST: (LinkClass, u64, u64, u64) = (Fibre, 1000, 1000, 40);

    #[test]
    fn undeclared_field_links_get_their_classes() {
        let sites = [FAST, FAST, (Fibre, 15, 105, 65), (Fibre, 10, 40, 90), (Fibre, 3, 20, 670), (Fibre, 60, 60, 40)];
        assert_eq!(plan_classes(&sites), [(4, Geo), (3, Lte), (2, Starlink)]);
    }

    #[test]
    fn sites_keep_their_class_if_too_few_faster_ones_could_take_over() {
        let slow = (Fibre, 20, 20, 40);
        assert_eq!(plan_classes(&[slow; 6]), []);
        assert_eq!(plan_classes(&[FAST, slow, slow, slow]), []);
        let medium = (Fibre, 100, 100, 40);
        assert_eq!(plan_classes(&[medium, medium, slow, slow, slow, slow]), [(2, Lte), (3, Lte)]);
    }

    #[test]
    fn slow_site_is_restored_only_well_above_the_threshold() {
        assert_eq!(plan_classes(&[FAST, FAST, (Lte, 70, 70, 40), (Lte, 110, 110, 40)]), [(3, Fibre)]);
    }
}
