//! File sets of which a recovery loses only some parts.

use anyhow::{Context, Result};
use meshdrive_testbed::{Consistency, Fleet, retry_until_ok};

use crate::support::{BINARY, TIMEOUT, create_spec, run_meshdrive};

/// Most small files have a replica on a survivor.
const MAX_FILE_SET_COUNT: usize = 40;
const CONTENT: &[u8] = b"small file";

#[tokio::test]
async fn intact_part_of_a_file_set_is_readable_after_a_recovery_that_lost_the_other() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(6, 0).with_chunk_size(65536)).await?;
    let (survivors, lost) = fleet.peers.split_at(2);
    // The stripes of the large file are spread over all servers.
    let [large, small] = ["large", "small"].map(|name| fleet.directory.join(name));
    std::fs::write(&large, Vec::<u8>::from_iter(rand::random_iter().take(6_000_000)))?;
    std::fs::write(&small, CONTENT)?;
    let mut found_directory = None;
    for directory in (0..MAX_FILE_SET_COUNT).map(|index| format!("set-{index}")) {
        let command = format!("--json put --atomic {} {} {directory}/", large.display(), small.display());
        let output = run_meshdrive(&lost[0].data_directory, &command).await?;
        let infos = output.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
        let mut infos = infos.filter(|info| info["path"] == format!("{directory}/small"));
        let replicas = infos.find_map(|info| info["replicas"].as_array().cloned()).context("no replicas")?;
        if survivors.iter().any(|server| replicas.iter().any(|name| *name == server.spec.name)) {
            found_directory = Some(directory);
            break;
        }
    }
    let directory = found_directory.context("no small file has a replica on a survivor")?;
    // This brings the records to a survivor. The other one has not returned the file set, so it checks both parts.
    run_meshdrive(&survivors[1].data_directory, &format!("ls --consistency latest {directory}")).await?;
    lost.iter().try_for_each(|server| server.kill())?;

    let names = Vec::from_iter(lost.iter().map(|server| &server.spec.name[..])).join(" ");
    let (recover, path) = (format!("recover --lost {names}"), format!("{directory}/small"));
    let report = retry_until_ok(TIMEOUT, || run_meshdrive(&survivors[0].data_directory, &recover)).await?;
    assert!(!report.contains(&format!("lost: {path}\n")), "{report}");
    let read = survivors[0].client.read(&path).with_consistency(Consistency::Latest).with_timeout(TIMEOUT);
    assert_eq!(read.await?.bytes, CONTENT);
    Ok(())
}
