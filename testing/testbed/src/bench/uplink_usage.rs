//! The bytes on each site's uplink for each byte that the site saved.

use std::collections::BTreeMap;

use super::workload::Trial;
use crate::deployment::Deployment;
use crate::statistics::Percentiles;

/// Returns the bytes that each emulated site has sent so far.
pub(super) fn read_sent_bytes(deployment: &Deployment) -> Vec<u64> {
    let wan = deployment.fleet.iter().filter_map(|fleet| fleet.wan.as_ref());
    wan.flat_map(|wan| (0..wan.get_site_count()).map(|site| wan.get_counters(site).sent_bytes)).collect()
}

/// Returns the ratio's distribution over the sites of each link class, and its value at the site that saved the most.
///
/// `earlier_bytes` is the result of [`read_sent_bytes`] at the start of `trials`.
pub(super) fn summarize_usage(
    deployment: &Deployment,
    trials: &[Trial],
    earlier_bytes: &[u64],
) -> BTreeMap<String, Percentiles> {
    let Some(fleet) = &deployment.fleet else { return BTreeMap::new() };
    let (mut ratios, mut busiest_site) = (BTreeMap::<String, Vec<f64>>::new(), None);
    for ((site, sent_bytes), earlier_bytes) in fleet.sites.iter().zip(read_sent_bytes(deployment)).zip(earlier_bytes) {
        let mut site_trials = trials.iter().filter(|trial| deployment.endpoints[trial.writer].site == site.name);
        let saved_bytes: u64 = site_trials.clone().map(|trial| trial.payload_bytes).sum();
        if let Some(trial) = site_trials.next().filter(|_| saved_bytes > 0) {
            let ratio = (sent_bytes - earlier_bytes) as f64 / saved_bytes as f64;
            ratios.entry(deployment.endpoints[trial.writer].link.to_string()).or_default().push(ratio);
            busiest_site =
                busiest_site.filter(|&(most_bytes, _)| most_bytes > saved_bytes).or(Some((saved_bytes, ratio)));
        }
    }
    ratios.extend(busiest_site.map(|(_, ratio)| ("busiest".to_owned(), vec![ratio])));
    ratios
        .into_iter()
        .map(|(name, values)| (format!("uplink / saved bytes, {name}"), values.into_iter().collect()))
        .collect()
}
