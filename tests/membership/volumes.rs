//! Creation, moves and deletion of volumes.

use anyhow::{Context, Result, ensure};
use meshdrive_core::interface::VolumeInfo;
use meshdrive_testbed::client::{Consistency, Version};
use meshdrive_testbed::fleet::{ADMIN_MEMBER, HOME, PeerKind};
use meshdrive_testbed::{Fleet, FleetSpec, Peer, retry_until_ok};

use crate::support::{BINARY, TIMEOUT, assert_error_contains, run_meshdrive, wait_for_problem};

async fn run_volume_command(peer: &Peer, arguments: &str) -> Result<Vec<VolumeInfo>> {
    let output = run_meshdrive(&peer.data_directory, &format!("volume {arguments} --json")).await?;
    Ok(output.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
}

#[tokio::test(flavor = "multi_thread")]
async fn admin_creates_volumes_once_and_only_with_unused_names() -> Result<()> {
    let fleet = Fleet::launch_with_home(BINARY, FleetSpec::for_home(4)).await?;
    let (admin, laptop) = (&fleet.peers[0], fleet.list_site_peers(HOME, PeerKind::Laptop)[0]);
    let version = laptop.client.create("camp/north/plan", "text").await?;
    assert_eq!(admin.client.read("camp/north/plan").with_min_version(version.version).await?.bytes, "text");

    let volumes = run_volume_command(admin, "create CAMP --home camp").await?;
    assert_eq!(volumes[0].servers, ["server-5", "server-6", "server-7", "server-8"]);
    assert_eq!((&volumes[0].name[..], volumes[0].tolerated_failure_count), (HOME, Some(1)));
    run_volume_command(admin, "create archive").await?;
    assert_eq!(run_volume_command(admin, "list").await?.len(), 2);

    laptop.client.create_directory("used").await?;
    for (peer, arguments, expected) in [
        (admin, "create camp", "exists, with its home at site"),
        (admin, "create small --home site-0", "has 2 that are not draining"),
        (admin, "create used", "without a history"),
        (admin, "create a/b", "invalid path component"),
        (admin, "create other --home nowhere", "has no site"),
        (admin, "set archive --home camp", "created without a home"),
        (admin, "delete camp", "is not empty"),
        (admin, "delete ..", "invalid path component"),
        (laptop, "create other", "admin"),
    ] {
        assert_error_contains(run_volume_command(peer, arguments).await, expected);
    }

    run_meshdrive(&admin.data_directory, "volume delete archive").await?;
    assert_eq!(run_volume_command(admin, "list").await?, volumes);
    assert_error_contains(run_volume_command(admin, "create archive").await, "stays reserved");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn tree_commands_keep_the_root_directory_of_a_volume() -> Result<()> {
    let fleet = Fleet::launch_with_home(BINARY, FleetSpec::for_home(3)).await?;
    let admin = &fleet.peers[0];
    let run_command = async |arguments: &str| run_meshdrive(&admin.data_directory, arguments).await;
    let local_directory = tempfile::tempdir()?;
    let local_path = local_directory.path().display();
    std::fs::write(local_directory.path().join("plan"), "text")?;
    run_command("volume create archive").await?;
    run_command(&format!("put -r {local_path} archive")).await?;
    run_command(&format!("put -r {local_path} tree")).await?;
    run_command("mv -T tree camp").await?;
    assert_eq!(run_command("cat camp/plan").await?, "text");

    let time_with_file = jiff::Timestamp::now();
    run_command("rm archive/plan").await?;
    let restored_time = jiff::Timestamp::now();
    run_command("volume delete archive").await?;
    assert_error_contains(run_command("ls archive").await, "does not exist");
    assert_eq!(run_command("cat archive/plan --version 1").await?, "text");
    run_command("volume create later").await?;
    run_command("cp camp/plan later/plan").await?;
    assert_error_contains(run_command(&format!("restore -r / --at {time_with_file}")).await, "archive");
    assert_eq!(run_command("cat later/plan").await?, "text");
    run_command(&format!("restore -r / --at {restored_time}")).await?;
    assert_eq!(run_command("ls later").await?, "");

    run_command(&format!("put -r --delete --force {local_path} /")).await?;
    assert_eq!(run_command("ls camp").await?, "");
    Ok(())
}

async fn save_until_ok(peer: &Peer, path: &str) -> Result<Version> {
    let save_file = || peer.client.create(path, path.to_owned()).with_idempotency_key(path).into_future();
    retry_until_ok(TIMEOUT, save_file).await
}

async fn assert_saved(peer: &Peer, path: &str) -> Result<()> {
    let read_file = || peer.client.read(path).with_consistency(Consistency::Latest).into_future();
    assert_eq!(retry_until_ok(TIMEOUT, read_file).await?.bytes, path);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_off_home_restarts_with_an_empty_disk_and_then_without_a_lost_server() -> Result<()> {
    let mut spec = FleetSpec::for_home(4);
    // Only an admin's peer at the site can declare a server lost during the outage.
    spec.peers.last_mut().unwrap().member = ADMIN_MEMBER.to_owned();
    let fleet = Fleet::launch_with_home(BINARY, spec).await?;
    let [servers, laptops] = [PeerKind::Server, PeerKind::Laptop].map(|kind| fleet.list_site_peers(HOME, kind));
    save_until_ok(laptops[0], "camp/before").await?;
    fleet.pause_sites(|site| site != HOME)?;
    save_until_ok(laptops[0], "camp/during").await?;

    servers.iter().chain(&laptops).try_for_each(|peer| peer.kill())?;
    servers[0].wipe_disk()?;
    servers.iter().chain(&laptops).try_for_each(|peer| peer.start())?;
    save_until_ok(laptops[0], "camp/restarted").await?;

    servers.iter().try_for_each(|peer| peer.kill())?;
    servers[..3].iter().try_for_each(|peer| peer.start())?;
    let arguments = format!("peer remove --lost {} --timeout=2s", servers[3].spec.name);
    retry_until_ok(TIMEOUT, || async {
        let error = run_meshdrive(&laptops[1].data_directory, &arguments).await.err().context("no roster quorum")?;
        ensure!(format!("{error:#}").contains("not confirmed"), "{error:#}");
        Ok(())
    })
    .await?;
    save_until_ok(laptops[0], "camp/reduced").await?;

    fleet.pause_sites(|_| false)?;
    for path in ["camp/before", "camp/during", "camp/restarted", "camp/reduced"] {
        assert_saved(&fleet.peers[0], path).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_names_the_site_that_it_waits_for_and_finishes_by_itself() -> Result<()> {
    let fleet = Fleet::launch_with_home(BINARY, FleetSpec::for_home(3)).await?;
    let admin = &fleet.peers[0];
    fleet.pause_sites(|site| site == HOME)?;
    retry_until_ok(TIMEOUT, || async {
        let result = run_meshdrive(&admin.data_directory, "member remove user-0 --timeout=2s").await;
        let error = result.err().context("the home has the old key")?;
        ensure!(format!("{error:#}").contains("waits for the homes at these sites: camp"), "{error:#}");
        Ok(())
    })
    .await?;
    assert_eq!(save_until_ok(admin, "office/memo").await?.key_version, 2);
    wait_for_problem(&fleet.peers[1], "cutover_pending").await?;

    fleet.pause_sites(|_| false)?;
    let laptop = fleet.list_site_peers(HOME, PeerKind::Laptop)[0];
    retry_until_ok(TIMEOUT, || async {
        let volumes = &laptop.client.get_status().await?.extra["volumes"];
        ensure!(volumes[0]["key_version"] == 2, "{volumes}");
        Ok(())
    })
    .await?;
    assert_eq!(save_until_ok(laptop, "camp/plan").await?.key_version, 2);
    Ok(())
}
