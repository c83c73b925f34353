//! A drive of 6 servers goes on through any 2 crashes.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use meshdrive_testbed::{Fleet, FleetSpec, retry_until_ok};

use crate::support::{BINARY, LONG_TIMEOUT, generate_bytes};

const SERVER_COUNT: usize = 6;
/// Each file has its own directory, so they are in different shards.
const FILE_COUNT: usize = 8;

#[tokio::test]
async fn every_pair_of_servers_can_crash_without_stopping_saves_and_reads() -> Result<()> {
    let fleet = Fleet::launch(BINARY, FleetSpec::new(3, SERVER_COUNT, 2)).await?;
    let [writer, reader] = [0, 1].map(|index| &fleet.peers[SERVER_COUNT + index].client);
    let mut expected = String::new();
    for victims in (0..SERVER_COUNT).flat_map(|second| (0..second).map(move |first| [first, second])) {
        victims.iter().try_for_each(|&index| fleet.peers[index].kill())?;
        let line = format!("{victims:?}\n");
        expected += &line;
        let append_and_read = async |index| {
            let path = format!("directory-{index}/log");
            let saved = writer.append(&path, line.clone()).with_timeout(LONG_TIMEOUT).await?;
            reader.read(&path).with_min_version(saved.version).with_timeout(LONG_TIMEOUT).await
        };
        let files = try_join_all((0..FILE_COUNT).map(append_and_read)).await;
        for file in files.with_context(|| format!("without the servers {victims:?}"))? {
            assert_eq!(file.bytes, expected);
        }
        victims.iter().try_for_each(|&index| fleet.peers[index].start())?;
        fleet.wait_until_ready().await?;
    }
    Ok(())
}

#[tokio::test]
async fn last_server_of_the_second_site_saves_with_a_copy_of_its_own() -> Result<()> {
    let fleet = Fleet::launch(BINARY, FleetSpec::new(2, SERVER_COUNT, 0)).await?;
    let (writer, reader) = (&fleet.peers[1], &fleet.peers[0].client);
    [3, 5].into_iter().try_for_each(|index| fleet.peers[index].kill())?;
    retry_until_ok(LONG_TIMEOUT, async || {
        let status = writer.client.get_status().await?;
        ensure!(status.extra["sites"][1]["live_server_count"] == 1 && status.ready, "{status:?}");
        Ok(())
    })
    .await?;
    // The lengths are those of an inline, a streamed and a striped upload.
    for length in [100, 5_000_000, 12_000_000] {
        let (path, body) = (length.to_string(), generate_bytes(length));
        let created = writer.client.create(&path, body.clone()).with_timeout(LONG_TIMEOUT).await?;
        let appended = writer.client.append(&path, "end").with_timeout(LONG_TIMEOUT).await?;
        for replicas in [&created.replicas, &appended.replicas] {
            assert_eq!(*replicas, ["server-0", "server-1", "server-2", "server-4"]);
        }
        let file = reader.read(&path).with_min_version(appended.version).with_timeout(LONG_TIMEOUT).await?;
        assert!(file.bytes == [&body[..], b"end"].concat());
    }
    Ok(())
}
