//! A drive of 6 servers goes on through any 2 crashes.

use anyhow::{Context, Result};
use futures::future::try_join_all;
use meshdrive_testbed::{Fleet, FleetSpec};

use crate::support::{BINARY, LONG_TIMEOUT};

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
