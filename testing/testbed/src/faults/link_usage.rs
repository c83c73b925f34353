//! The share of each emulated link that the load has used, which shows whether a slow site was overloaded.

use std::time::Duration;

use crate::Fleet;
use crate::wan::SiteCounters;

/// Returns the traffic totals of each emulated site.
pub(super) fn read_counters(fleet: Option<&Fleet>) -> Vec<SiteCounters> {
    let wan = fleet.and_then(|fleet| fleet.wan.as_ref());
    wan.into_iter().flat_map(|wan| (0..wan.get_site_count()).map(|site| wan.get_counters(site))).collect()
}

/// Prints each site's mean rates since `earlier_counters`, which [`read_counters`] returned `elapsed` ago.
pub(super) fn print_link_usage(fleet: Option<&Fleet>, earlier_counters: &[SiteCounters], elapsed: Duration) {
    let Some(wan) = fleet.and_then(|fleet| fleet.wan.as_ref()) else { return };
    let compute_mbit_rate = |byte_count: u64| byte_count as f64 * 8e-6 / elapsed.as_secs_f64();
    for (site, earlier) in earlier_counters.iter().enumerate() {
        let (link, counters) = (wan.get_link(site), wan.get_counters(site));
        eprintln!(
            "site-{site} ({}): {:.2} of {:.2} Mbit/s up, {:.2} of {:.2} Mbit/s down, {} packets dropped by full queues",
            link.class,
            compute_mbit_rate(counters.sent_bytes - earlier.sent_bytes),
            link.upload_bits_per_second / 1e6,
            compute_mbit_rate(counters.received_bytes - earlier.received_bytes),
            link.download_bits_per_second / 1e6,
            counters.overflowed_packets - earlier.overflowed_packets,
        );
    }
}
