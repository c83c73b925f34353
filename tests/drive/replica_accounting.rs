//! Servers retire or are replaced while clients save and rename, and `status` says what the drive survives.

use std::ops::Range;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{Administration, Drive, MoveRequest, RemovalRequest, WriteMode, WriteOptions};
use meshdrive_testbed::fleet::PeerSpec;
use meshdrive_testbed::{FleetSpec, retry_until_ok};

use crate::support::{LONG_TIMEOUT, build_content, launch_drives, parse_path, read_latest, save_file};

fn build_spec(server_count: usize, laptop_count: usize) -> FleetSpec {
    let mut spec = FleetSpec::new(3, server_count, laptop_count);
    spec.extra.insert("shard_count".to_owned(), 8.into());
    spec.peers.iter_mut().for_each(|peer| peer.cache_quota = Some(1));
    spec
}

async fn wait_for_codes(drive: &HttpDrive, expected_codes: &[&str]) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        let problems = drive.get_status().await?.problems;
        ensure!(problems.iter().map(|problem| &problem.code).eq(expected_codes), "{problems:?}");
        Ok(())
    })
    .await
}

async fn set_draining(admin: &HttpDrive, server_indexes: Range<usize>, is_draining: bool) -> Result<()> {
    for index in server_indexes {
        admin.set_draining(&format!("server-{index}"), is_draining, LONG_TIMEOUT.into()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn slow_saves_survive_the_removal_of_the_servers_that_they_began_with() -> Result<()> {
    const FILE_COUNT: usize = 10;
    const LENGTH: usize = 200_000;
    let mut spec = build_spec(12, 2);
    spec.peers[12].upload_limit = Some(1_000_000);
    let (fleet, drives) = launch_drives(spec).await?;
    let admin = &drives[11];
    set_draining(admin, 6..12, true).await?;
    wait_for_codes(&drives[12], &[]).await?;

    let save = async |index| {
        let (path, body) = (parse_path(&format!("file-{index}")), bytes::Bytes::from(build_content(index, LENGTH)));
        let options = WriteOptions { timeout: LONG_TIMEOUT, ..WriteOptions::default() };
        anyhow::Ok(drives[12].write_file(&path, WriteMode::Replace, body.into(), options).await?)
    };
    let replace_servers = async {
        set_draining(admin, 6..12, false).await?;
        let request =
            RemovalRequest { peers: (0..6).map(|index| format!("server-{index}")).collect(), ..Default::default() };
        admin.remove_access(request, LONG_TIMEOUT.into()).await?;
        fleet.peers[..6].iter().try_for_each(|server| server.kill())
    };
    tokio::try_join!(try_join_all((0..FILE_COUNT).map(save)), replace_servers)?;
    wait_for_codes(&drives[13], &[]).await?;
    [6, 7, 12].iter().try_for_each(|&index| fleet.peers[index].kill())?;
    for index in 0..FILE_COUNT {
        let content =
            retry_until_ok(LONG_TIMEOUT, || async { read_latest(&drives[13], &format!("file-{index}")).await });
        assert!(content.await? == build_content(index, LENGTH));
    }
    Ok(())
}

#[tokio::test]
async fn rename_and_append_find_the_holders_that_repair_chose() -> Result<()> {
    const FILE_COUNT: usize = 24;
    let (fleet, drives) = launch_drives(build_spec(18, 2)).await?;
    let (admin, writer, mover) = (&drives[17], &drives[18], &drives[19]);
    set_draining(admin, 6..18, true).await?;
    wait_for_codes(writer, &[]).await?;
    let save = async |index| save_file(writer, &format!("file-{index}"), None, &build_content(index, 30_000)).await;
    let versions = try_join_all((0..FILE_COUNT).map(save)).await?;
    // A removal would rotate the key, and the next save would then encrypt the whole file again.
    set_draining(admin, 6..18, false).await?;
    set_draining(admin, 0..6, true).await?;
    wait_for_codes(admin, &[]).await?;
    (0..6).chain([18]).try_for_each(|index| fleet.peers[index].kill())?;
    wait_for_codes(mover, &["servers_unreachable"]).await?;

    for (index, version) in versions.into_iter().enumerate() {
        let (mut path, mut expected) = (version.path, build_content(index, 30_000));
        if index % 4 == 0 {
            let suffix = bytes::Bytes::from_static(b"suffix");
            expected.extend(&suffix);
            mover.write_file(&path, WriteMode::Append, suffix.into(), WriteOptions::default()).await?;
        } else {
            let from = std::mem::replace(&mut path, parse_path(&format!("renamed-{index}")));
            let request = MoveRequest { from, to: path.clone(), from_etag: Some(version.etag), ..Default::default() };
            mover.move_entry(request, WriteOptions::default()).await?;
        }
        assert!(read_latest(mover, &path.to_string()).await? == expected);
    }
    Ok(())
}

#[tokio::test]
async fn status_counts_hosts_and_ignores_draining_servers() -> Result<()> {
    let mut spec = build_spec(6, 1);
    (0..6).for_each(|index| spec.peers[index].host = Some(format!("host-{}", index % 2)));
    let fleet = meshdrive_testbed::Fleet::provision(env!("CARGO_BIN_EXE_meshdrive"), spec, Default::default())?;
    fleet.peers.iter().try_for_each(|peer| peer.start())?;
    let laptop =
        retry_until_ok(LONG_TIMEOUT, async || HttpDrive::from_data_directory(&fleet.peers[6].data_directory)).await?;
    wait_for_codes(&laptop, &["too_few_servers", "low_redundancy"]).await?;
    drop(fleet);

    let (_fleet, drives) = launch_drives(build_spec(6, 1)).await?;
    wait_for_codes(&drives[6], &[]).await?;
    set_draining(&drives[0], 4..6, true).await?;
    wait_for_codes(&drives[6], &["low_redundancy"]).await?;
    set_draining(&drives[0], 4..6, false).await?;
    wait_for_codes(&drives[6], &[]).await
}

#[tokio::test]
async fn status_names_a_server_and_a_laptop_that_run_twice() -> Result<()> {
    let mut spec = build_spec(7, 4);
    let unused_addresses: Vec<_> = spec.peers.drain(9..).map(|peer| peer.listen).collect();
    let (fleet, drives) = launch_drives(spec).await?;
    let mut copies = Vec::new();
    for (original, listen) in [&fleet.peers[6], &fleet.peers[7]].into_iter().zip(unused_addresses) {
        let name = format!("copy-of-{}", original.spec.name);
        let directory = fleet.get_data_directory(&name);
        std::fs::create_dir(&directory)?;
        for file_name in ["api-token", "identity", "roster"] {
            std::fs::copy(original.data_directory.join(file_name), directory.join(file_name))?;
        }
        let config = std::fs::read_to_string(original.data_directory.join("config.toml"))?;
        std::fs::write(directory.join("config.toml"), config.replace(&original.spec.listen, &listen))?;
        let copy = fleet.adopt_peer(PeerSpec { name, api: Some(listen.clone()), listen, ..original.spec.clone() })?;
        copy.start()?;
        copies.push(copy);
    }
    retry_until_ok(LONG_TIMEOUT, async || {
        // Some of these servers get no heartbeat from server-6.
        for index in (0..6).chain([8]) {
            let problems = drives[index].get_status().await?.problems;
            let problem = problems.iter().find(|problem| problem.code == "duplicate_identity");
            let names_both = problem.is_some_and(|problem| problem.detail.ends_with(": server-6, laptop-0"));
            ensure!(names_both, "peer {index}: {problems:?}");
        }
        Ok(())
    })
    .await
}
