//! Divides the load among sites so that none exceeds half of its link.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::rngs::SmallRng;

use crate::deployment::Deployment;
use crate::load::sample_weighted;

/// The share of a site's link that the load may use.
const MAX_LINK_UTILIZATION: f64 = 0.5;

/// Chooses the peers that write and read.
pub(super) struct SiteShares {
    /// For each site, the indexes of its client endpoints.
    clients: Vec<Vec<usize>>,
    write_shares: Vec<(usize, f64)>,
    read_shares: Vec<(usize, f64)>,
}

impl SiteShares {
    /// `clients` are indexes into the endpoints. The load reads twice the `write_bytes_per_second`.
    pub fn new(deployment: &Deployment, clients: impl Iterator<Item = usize>, write_bytes_per_second: f64) -> Self {
        let mut by_site: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for index in clients {
            by_site.entry(&deployment.endpoints[index].site).or_default().push(index);
        }
        let clients: Vec<_> = by_site.into_values().collect();
        let links = || clients.iter().map(|site| deployment.get_link(site[0]));
        let load_bits = write_bytes_per_second * 8.0 / MAX_LINK_UTILIZATION;
        Self {
            write_shares: divide_load(links().map(|link| link.upload_bits_per_second / load_bits)),
            read_shares: divide_load(links().map(|link| link.download_bits_per_second / (2.0 * load_bits))),
            clients,
        }
    }

    /// Gives `share` of the saves to the first site, whatever its link can carry.
    pub fn set_busy_share(&mut self, share: f64) {
        let other_shares: f64 = self.write_shares.iter().filter(|(site, _)| *site != 0).map(|(_, share)| share).sum();
        for (site, site_share) in &mut self.write_shares {
            *site_share = if *site == 0 { share } else { *site_share * (1.0 - share) / other_shares };
        }
    }

    pub fn count_sites(&self) -> usize {
        self.clients.len()
    }

    /// Returns the endpoint indexes of a writer and of two readers at other sites than the writer's.
    pub fn sample_clients(&self, rng: &mut SmallRng) -> [usize; 3] {
        let writer_site = sample_weighted(rng, &self.write_shares);
        let other_sites: Vec<_> = self.read_shares.iter().copied().filter(|(site, _)| *site != writer_site).collect();
        let sites = [writer_site, sample_weighted(rng, &other_sites), sample_weighted(rng, &other_sites)];
        sites.map(|site| self.clients[site][rng.random_range(0..self.clients[site].len())])
    }
}

/// Returns each site's index and its max-min fair share of a load of 1, given the largest share that each can carry.
fn divide_load(capacities: impl Iterator<Item = f64>) -> Vec<(usize, f64)> {
    let mut shares: Vec<_> = capacities.enumerate().collect();
    shares.sort_by(|left, right| left.1.total_cmp(&right.1));
    let (site_count, mut remaining) = (shares.len(), 1.0);
    for (rank, (_, share)) in shares.iter_mut().enumerate() {
        *share = share.min(remaining / (site_count - rank) as f64);
        remaining -= *share;
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fast_sites_share_what_a_slow_site_cannot_carry() {
        assert_eq!(divide_load([9.0, 0.125, 5.0].into_iter()), [(1, 0.125), (2, 0.4375), (0, 0.4375)]);
    }
}
