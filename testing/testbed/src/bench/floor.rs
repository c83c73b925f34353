//! The floor for one save and its read on the emulated links: one round trip, one copy over each link, and the delay to
//! the reader. The goals use it.

use std::time::Duration;

use crate::deployment::Deployment;
use crate::wan::Link;

/// The link of each endpoint of a deployment.
pub(super) struct FloorModel {
    links: Vec<Link>,
    /// The backbone round trip of the best-connected site, where the acceptors and holders are assumed to be.
    quorum_round_trip: Duration,
}

impl FloorModel {
    /// Returns `None` unless the deployment runs on the WAN emulator.
    pub fn from_deployment(deployment: &Deployment) -> Option<Self> {
        let peers = deployment.fleet.as_ref()?.peers.iter();
        Self::from_links(
            peers.map(|peer| peer.get_wan_site().map(|(wan, site)| wan.get_link(site))).collect::<Option<_>>()?,
        )
    }

    fn from_links(links: Vec<Link>) -> Option<Self> {
        Some(Self { quorum_round_trip: links.iter().map(|link| link.round_trip).min()?, links })
    }

    /// Returns the floor of a save of `payload_bytes` on the endpoint `writer` that the endpoint `reader` then reads.
    ///
    /// It leaves out packet headers, loss, other traffic, other writers of the file, disks, CPU time, and the bytes that
    /// an append's base version adds to a read. Direct votes and pushes can beat it by half a round trip.
    pub fn compute_floor_ms(&self, writer: usize, reader: usize, payload_bytes: u64) -> f64 {
        let (writer, reader, bits) = (self.links[writer], self.links[reader], payload_bytes as f64 * 8.0);
        let commit = (writer.round_trip + self.quorum_round_trip).as_secs_f64();
        let (upload, download) = (bits / writer.upload_bits_per_second, bits / reader.download_bits_per_second);
        let one_way = (writer.round_trip + reader.round_trip).as_secs_f64() / 2.0;
        1e3 * (commit + upload + download + one_way)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wan::Profile;

    #[test]
    fn floor_is_a_commit_and_a_copy_over_each_link() {
        let compute_floor = |profile: Profile, writer, reader, payload_bytes| {
            let model = FloorModel::from_links(profile.build_links(4)).unwrap();
            model.compute_floor_ms(writer, reader, payload_bytes).round()
        };
        let [fibre, starlink, lte, geo] = [0, 1, 2, 3];
        assert_eq!(compute_floor(Profile::Fibre, 0, 1, 0), 1.5 * 60.0);
        assert_eq!(compute_floor(Profile::Field, lte, fibre, 1_000_000), 1.5 * 90.0 + 800.0 + 8.0);
        assert_eq!(compute_floor(Profile::Field, starlink, starlink, 0), 65.0 + 45.0);
        assert_eq!(compute_floor(Profile::Field, fibre, geo, 1_000_000), 40.0 + 8.0 + 400.0 + 335.0);
    }
}
