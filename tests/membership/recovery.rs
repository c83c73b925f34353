//! `recover`, after the loss of half of the servers or more.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use meshdrive_core::ids::{DirectoryId, PeerId};
use meshdrive_core::roster::Shard;
use meshdrive_node::provision::DataDirectory;
use meshdrive_testbed::fleet::PeerSpec;
use meshdrive_testbed::{Consistency, Fleet, LaunchOptions, Peer, retry_until_ok};

use crate::load::Load;
use crate::support::{
    BINARY, TIMEOUT, add_peer, assert_error_contains, create_spec, run_meshdrive, wait_for_peers, wait_for_problem,
};

const SERVER_COUNT: usize = 6;

/// Returns 6 servers and a laptop, which are not running, and the descriptions of 3 further servers.
fn provision_fleet() -> Result<(Fleet, Vec<PeerSpec>)> {
    let mut spec = create_spec(SERVER_COUNT + 3, 1);
    let replacements = spec.peers.drain(SERVER_COUNT..SERVER_COUNT + 3).collect();
    Ok((Fleet::provision(BINARY, spec, LaunchOptions::default())?, replacements))
}

/// Returns 3 servers that are a quorum of the root directory's shard, and the other 3.
fn split_servers(fleet: &Fleet, has_roster_quorum: bool) -> Result<(Vec<&Peer>, Vec<&Peer>)> {
    let roster = DataDirectory::open(&fleet.peers[0].data_directory)?.genesis.get_roster();
    let root_shard = roster.get_shard(roster.get_directory_shard(DirectoryId::ROOT)).context("no root shard")?;
    let has_quorum = |shard: &Shard, mask: u32| shard.get_acceptor_set().has_quorum(|PeerId(id)| mask >> id & 1 == 1);
    let is_suitable = |&mask: &u32| {
        mask.count_ones() == 3
            && has_quorum(root_shard, mask)
            && has_quorum(&roster.roster_shard, mask) == has_roster_quorum
    };
    let mask = (0..1 << SERVER_COUNT).find(is_suitable).context("no such servers")?;
    let select =
        |bit| (0..SERVER_COUNT).filter(|index| mask >> index & 1 == bit).map(|index| &fleet.peers[index]).collect();
    Ok((select(1), select(0)))
}

fn join_names(peers: &[&Peer]) -> String {
    Vec::from_iter(peers.iter().map(|peer| &peer.spec.name[..])).join(" ")
}

async fn add_servers(fleet: &Fleet, admin: &Peer, specs: &[PeerSpec]) -> Result<Vec<Peer>> {
    let command = format!("join {}", run_meshdrive(&admin.data_directory, "invite ops --kind server --uses 3").await?);
    let servers = futures::future::try_join_all(specs.iter().map(|spec| add_peer(fleet, &command, spec))).await?;
    for server in &servers {
        server.wait_until_ready().await?;
    }
    Ok(servers)
}

/// Synchronizes the whole drive with `directory`, until the child's standard input is closed.
fn start_sync(peer: &Peer, directory: &Path) -> Result<Child> {
    let mut command = Command::new(BINARY);
    command.arg("sync").arg(directory).args(["/", "--stop-on-stdin-close", "--data-dir"]).arg(&peer.data_directory);
    command.env("HOME", peer.data_directory.with_file_name("home")).env_remove("XDG_DATA_HOME");
    Ok(command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?)
}

/// The lost servers and the laptop go on for a while without the survivors, and all return after the recovery.
async fn recover_from_fork(loses_roster_quorum: bool) -> Result<()> {
    let (fleet, replacements) = provision_fleet()?;
    let ((lost, survivors), laptop) = (split_servers(&fleet, loses_roster_quorum)?, &fleet.peers[SERVER_COUNT]);
    fleet.start_all().await?;
    fleet.wait_until_ready().await?;
    let (admin, recover) = (&survivors[1].data_directory, format!("recover --lost {}", join_names(&lost)));
    assert_error_contains(run_meshdrive(admin, &recover).await, "is reachable");
    let base = laptop.client.create("plan", "").with_timeout(TIMEOUT).await?;
    survivors[2].client.read("plan").with_min_version(1).with_timeout(TIMEOUT).await?;
    survivors.iter().try_for_each(|server| server.terminate())?;
    for _ in 0..3 {
        laptop.client.append("plan", "undone").with_timeout(TIMEOUT).await?;
    }
    let (copy_path, sync_directory) = (fleet.directory.join("copy"), fleet.directory.join("synchronized"));
    let get = format!("get plan {}", copy_path.display());
    run_meshdrive(&laptop.data_directory, &get).await?;
    fs::create_dir(&sync_directory)?;
    fs::write(sync_directory.join("notes"), "undone")?;
    let mut sync = start_sync(laptop, &sync_directory)?;
    retry_until_ok(TIMEOUT, || async { fs::metadata(sync_directory.join("plan")) }).await?;
    laptop.client.read("notes").with_min_version(1).with_timeout(TIMEOUT).await?;
    if loses_roster_quorum {
        run_meshdrive(&lost[0].data_directory, "member set-role user-0 admin").await?;
        run_meshdrive(&laptop.data_directory, "invite undone").await?;
    }
    lost.iter().chain([&laptop]).try_for_each(|peer| peer.terminate())?;

    survivors[..2].iter().try_for_each(|server| server.start())?;
    wait_for_problem(survivors[1], "no_quorum").await?;
    assert_error_contains(run_meshdrive(admin, &recover).await, &survivors[2].spec.name);
    survivors[2].start()?;
    let is_survivor = |name: &String| survivors.iter().any(|server| server.spec.name == *name);
    wait_for_peers(survivors[1], |peers| peers.iter().all(|peer| !is_survivor(&peer.name) || peer.live == Some(true)))
        .await?;
    let remove = format!("peer remove --lost {}", join_names(&lost));
    assert_error_contains(run_meshdrive(admin, &remove).await, "meshdrive recover");
    assert!(survivors[1].client.get_status().await?.extra["problems"].to_string().contains("meshdrive recover"));
    assert!(run_meshdrive(admin, &recover).await?.contains("content of every file"));

    let servers = add_servers(&fleet, survivors[0], &replacements).await?;
    assert_eq!(servers[0].client.overwrite("plan", &base.etag, "new").with_timeout(TIMEOUT).await?.version, 2);
    lost.iter().chain([&laptop]).try_for_each(|peer| peer.start())?;
    for server in &lost {
        wait_for_problem(server, "removed").await?;
    }
    retry_until_ok(TIMEOUT, || async {
        ensure!(laptop.client.read("plan").await?.bytes == "new", "the laptop shows an undone version");
        Ok(())
    })
    .await?;
    assert_eq!(laptop.client.append("plan", "er").with_timeout(TIMEOUT).await?.version, 3);
    for server in survivors.iter().copied().chain(&servers) {
        assert_eq!(
            server.client.read("plan").with_consistency(Consistency::Latest).with_timeout(TIMEOUT).await?.bytes,
            "newer"
        );
    }
    // The local copies of undone saves are the only ones.
    run_meshdrive(&laptop.data_directory, &get).await?;
    assert_eq!(fs::read_to_string(fleet.directory.join("copy.local-1"))?, "undone".repeat(3));
    assert_eq!(servers[0].client.read("notes").with_min_version(1).with_timeout(TIMEOUT).await?.bytes, "undone");
    retry_until_ok(TIMEOUT, || async {
        let mut contents =
            Vec::from_iter(fs::read_dir(&sync_directory)?.flatten().flat_map(|entry| fs::read_to_string(entry.path())));
        contents.sort();
        ensure!(contents == ["newer", "undone", &"undone".repeat(3)], "{contents:?}");
        Ok(())
    })
    .await?;
    ensure!(sync.wait()?.success(), "sync has failed");
    Load::start(laptop, &servers[1]).await?.stop().await?.verify_on(survivors[0]).await
}

#[tokio::test]
async fn recovery_replaces_the_records_of_lost_servers_that_had_the_roster_quorum() -> Result<()> {
    recover_from_fork(true).await
}

#[tokio::test]
async fn recovery_replaces_the_records_of_lost_servers_that_lacked_the_roster_quorum() -> Result<()> {
    recover_from_fork(false).await
}

#[tokio::test]
async fn single_survivor_lists_the_lost_files_and_a_backup_restores_them() -> Result<()> {
    let (fleet, replacements) = provision_fleet()?;
    fleet.start_all().await?;
    fleet.wait_until_ready().await?;
    let (survivor, laptop) = (&fleet.peers[0], &fleet.peers[SERVER_COUNT]);
    let (lost, admin) = (Vec::from_iter(&fleet.peers[1..SERVER_COUNT]), &laptop.data_directory);
    let recover = format!("recover --lost {}", join_names(&lost));
    assert_error_contains(run_meshdrive(admin, &recover).await, "admin role");
    run_meshdrive(&survivor.data_directory, "member set-role user-0 admin").await?;
    let files = Vec::from_iter((0..24).map(|index| {
        (format!("job-{index}/file"), Vec::<u8>::from_iter(rand::random_iter().take(100 + index % 3 * 300_000)))
    }));
    let backup_directory = fleet.directory.join("backup").display().to_string();
    let back_up = format!("get -r --consistency latest / {backup_directory}");
    for (index, half) in files.chunks(12).enumerate() {
        // The survivor gets no content of the second half.
        if index == 1 {
            survivor.terminate()?;
        }
        for (path, content) in half {
            lost[0].client.create(path, content.clone()).with_timeout(TIMEOUT).await?;
        }
        assert!(run_meshdrive(&lost[0].data_directory, &back_up).await?.contains("fetched 12 files"));
    }
    survivor.start()?;
    survivor.wait_until_ready().await?;
    lost.iter().try_for_each(|server| server.kill())?;

    retry_until_ok(TIMEOUT, || run_meshdrive(admin, &recover)).await?;
    let servers = add_servers(&fleet, laptop, &replacements).await?;
    let report = run_meshdrive(admin, &recover).await?;
    let read_file = |path| servers[0].client.read(path).with_consistency(Consistency::Latest).with_timeout(TIMEOUT);
    let (lost_files, kept_files): (Vec<_>, Vec<_>) =
        files.iter().partition(|(path, _)| report.contains(&format!("lost: {path}\n")));
    assert!(!lost_files.is_empty() && !kept_files.is_empty(), "{report}");
    for (path, content) in kept_files {
        assert_eq!(read_file(path).await?.bytes, content, "{path}");
    }
    // A read of a lost file lasts for the whole timeout.
    let restore = format!("put -r --force --timeout=3s {backup_directory} /");
    retry_until_ok(TIMEOUT, || run_meshdrive(&servers[1].data_directory, &restore)).await?;
    for (path, content) in &files {
        assert_eq!(read_file(path).await?.bytes, content, "{path}");
    }
    Ok(())
}

#[tokio::test]
async fn two_survivors_of_four_servers_have_every_save_after_a_removal_as_lost() -> Result<()> {
    let mut spec = create_spec(6, 1);
    let replacements: Vec<_> = spec.peers.drain(4..6).collect();
    let fleet = Fleet::launch(BINARY, spec).await?;
    let (survivors, lost, laptop) = (&fleet.peers[..2], Vec::from_iter(&fleet.peers[2..4]), &fleet.peers[4]);
    run_meshdrive(&survivors[0].data_directory, "member set-role user-0 admin").await?;
    let load = Load::start(laptop, lost[0]).await?.stop().await?;
    let base = laptop.client.create("plan", "first").with_timeout(TIMEOUT).await?;
    laptop.client.overwrite("plan", &base.etag, "second").with_timeout(TIMEOUT).await?;
    lost.iter().try_for_each(|server| server.kill())?;

    run_meshdrive(&laptop.data_directory, &format!("peer remove --lost {}", join_names(&lost))).await?;
    load.verify_on(&survivors[1]).await?;
    let servers = add_servers(&fleet, laptop, &replacements).await?;
    assert_eq!(servers[0].client.read("plan").with_version(1).with_timeout(TIMEOUT).await?.bytes, "first");
    assert_eq!(laptop.client.append("plan", "!").with_timeout(TIMEOUT).await?.version, 3);
    Ok(())
}

#[tokio::test]
async fn history_omits_the_versions_that_only_lost_acceptors_had() -> Result<()> {
    let (fleet, replacements) = provision_fleet()?;
    let roster = DataDirectory::open(&fleet.peers[0].data_directory)?.genesis.get_roster();
    let root_shard = roster.get_shard(roster.get_directory_shard(DirectoryId::ROOT)).context("no root shard")?;
    let (lost, survivors): (Vec<_>, Vec<_>) =
        (0..SERVER_COUNT as u32).partition(|&id| root_shard.get_acceptor_set().acceptors.contains(&PeerId(id)));
    let (lost, survivor) =
        (Vec::from_iter(lost.iter().map(|&id| &fleet.peers[id as usize])), &fleet.peers[survivors[0] as usize]);
    fleet.start_all().await?;
    fleet.wait_until_ready().await?;
    for _ in 0..3 {
        lost[0].client.append("plan", "old").with_timeout(TIMEOUT).await?;
    }
    // Each later version of a renamed file names the move, which is lost with the history.
    lost[0].client.create("report.tmp", "old").with_timeout(TIMEOUT).await?;
    run_meshdrive(&lost[0].data_directory, "mv report.tmp report").await?;
    lost[0].client.append("report", " new").with_timeout(TIMEOUT).await?;
    survivor.client.read("report").with_min_version(2).with_timeout(TIMEOUT).await?;
    survivor.client.read("plan").with_min_version(3).with_timeout(TIMEOUT).await?;
    lost.iter().try_for_each(|server| server.kill())?;
    let recover = format!("recover --lost {}", join_names(&lost));
    retry_until_ok(TIMEOUT, || run_meshdrive(&survivor.data_directory, &recover)).await?;

    let servers = add_servers(&fleet, survivor, &replacements).await?;
    run_meshdrive(&survivor.data_directory, "rm plan").await?;
    let history = servers[0].client.get_history("plan").with_timeout(TIMEOUT).await?;
    assert_eq!(Vec::from_iter(history.items.iter().map(|item| item.version)), [3, 4]);
    std::fs::write(fleet.get_data_directory("backup"), "restored")?;
    let put = format!("put --force {} report", fleet.get_data_directory("backup").display());
    run_meshdrive(&survivor.data_directory, &put).await?;
    assert_eq!(servers[0].client.read("report").with_min_version(3).with_timeout(TIMEOUT).await?.bytes, "restored");
    Ok(())
}
