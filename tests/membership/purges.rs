//! Purges of versions whose overwritten bytes other versions refer to.

use std::time::Duration;

use anyhow::Result;
use meshdrive_testbed::Fleet;

use crate::support::{BINARY, TIMEOUT, assert_error_contains, create_spec, run_meshdrive};

#[tokio::test]
async fn purge_rewrites_the_newest_version_and_names_a_file_that_was_renamed() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 1)).await?;
    let (client, directory) = (&fleet.peers[0].client, &fleet.peers[0].data_directory);
    let mut content = Vec::from_iter((0..50_000).map(|_| rand::random::<u8>()));
    let first = client.create("plan", content.clone()).with_timeout(TIMEOUT).await?;
    content[20_000..20_100].fill(0);
    let second = client.overwrite("plan", &first.etag, content.clone()).with_timeout(TIMEOUT).await?;
    client.move_path("plan", &second.etag, "job/copy", None).with_timeout(TIMEOUT).await?;
    run_meshdrive(directory, "restore plan").await?;

    let lease = client.acquire_lease("plan", Duration::from_secs(60)).await?;
    assert_error_contains(run_meshdrive(directory, "purge plan 1").await, "repeat the purge");
    assert_error_contains(run_meshdrive(directory, "cat --version 1 plan").await, "purged");
    client.release_lease("plan", lease.lease_epoch).await?;

    let expected = "saved version 5 of plan, with the same content and without the overwritten bytes
purged version 1 of plan
purged version 4 of plan
job/copy still refers to purged bytes, in version 1 (the newest)
";
    assert_eq!(run_meshdrive(directory, "purge plan 1").await?, expected);
    assert!(run_meshdrive(directory, "purge --overwritten job/copy").await?.starts_with("saved version 2"));
    assert_eq!(run_meshdrive(directory, "purge plan 1").await?, "purged version 1 of plan\n");
    for path in ["plan", "job/copy"] {
        assert_eq!(client.read(path).await?.bytes, content, "{path}");
    }
    Ok(())
}
