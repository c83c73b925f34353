//! Scenarios in which saved versions must survive crashes and lost disks.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;

use crate::client::{Consistency, Version};
use crate::content::Content;
use crate::fleet::{Fleet, Peer};

/// The largest spans two chunks of the default size.
const FILE_SIZES: [u64; 3] = [100, 20_000, 1_200_000];

/// Through every peer, creates a file of each of `FILE_SIZES` and appends to it. Returns each version with its bytes.
async fn save_sample_files(fleet: &Fleet) -> Result<Vec<(Version, Bytes)>> {
    let files = fleet.peers.iter().flat_map(|peer| FILE_SIZES.map(|size| (peer, size))).zip((0..).step_by(2));
    let saves = files.map(|((peer, size), write_id)| async move {
        let path = format!("{}/{size}.bin", peer.spec.name);
        let [head, tail] = [write_id, write_id + 1].map(|id| Bytes::from(Content::new(id, size).to_bytes()));
        let first = peer.client.create(&path, head.clone()).await?;
        let second = peer.client.append(&path, tail.clone()).await?;
        anyhow::Ok([(second, [&head[..], &tail].concat().into()), (first, head)])
    });
    Ok(try_join_all(saves).await?.concat())
}

async fn verify_versions(peers: impl Iterator<Item = &Peer>, saved: &[(Version, Bytes)]) -> Result<()> {
    let verifications = peers.map(|peer| async move {
        for (version, expected) in saved {
            let name = format!("version {} of {} on {}", version.version, version.path, peer.spec.name);
            let read =
                peer.client.read(&version.path).with_version(version.version).with_consistency(Consistency::Latest);
            let file = read.await.with_context(|| format!("cannot read {name}"))?;
            ensure!(file.bytes == expected && file.etag == version.etag, "{name} differs from what was saved");
        }
        Ok(())
    });
    try_join_all(verifications).await.map(drop)
}

pub(super) async fn wipe_peers(fleet: &Fleet, victim_indexes: &[usize]) -> Result<()> {
    let victims =
        victim_indexes.iter().map(|&index| fleet.peers.get(index).with_context(|| format!("there is no peer {index}")));
    let victims: Vec<_> = victims.collect::<Result<_>>()?;
    let saved = save_sample_files(fleet).await?;
    victims.iter().try_for_each(|peer| peer.wipe_disk())?;
    let survivors = fleet.peers.iter().enumerate().filter(|(index, _)| !victim_indexes.contains(index));
    verify_versions(survivors.map(|(_, peer)| peer), &saved).await?;
    victims.iter().try_for_each(|peer| peer.start())?;
    fleet.wait_until_ready().await?;
    verify_versions(victims.into_iter(), &saved).await
}

pub(super) async fn restart_all_peers(fleet: &Fleet) -> Result<()> {
    let saved = save_sample_files(fleet).await?;
    fleet.kill_all()?;
    fleet.start_all().await?;
    verify_versions(fleet.peers.iter(), &saved).await
}
