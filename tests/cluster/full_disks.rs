//! Servers on small file systems. The mounts need root.

use std::fs::{self, File};
use std::io::{self, Read};
use std::process::Command;

use anyhow::{Result, ensure};
use meshdrive_testbed::client::Method;
use meshdrive_testbed::fleet::run_command;
use meshdrive_testbed::{Fleet, FleetSpec, LaunchOptions, Peer, retry_until_ok};

use crate::support::*;

const SERVER_COUNT: usize = 4;
const DISK_BYTES: u64 = 96 << 20;
const FILE_BYTES: usize = 2_000_000;

/// Starts 4 servers and a laptop. Each mount is in its server's own namespace, so it disappears with the process.
async fn launch_small_disks() -> Result<Fleet> {
    let fleet = provision_small_disks()?;
    fleet.start_all().await?;
    Ok(fleet)
}

/// Each server gets the mounts `state` and `extra` in its data directory.
fn provision_small_disks() -> Result<Fleet> {
    let mount = |name| format!(r#"mkdir -p "$4/{name}" && mount -t tmpfs -o size={DISK_BYTES} tmpfs "$4/{name}""#);
    let script = format!(r#"{} && {} && exec "$@""#, mount("state"), mount("extra"));
    let wrapper = ["unshare", "--mount", "sh", "-c", &script, "sh"].map(Into::into).to_vec();
    let wrappers = (0..SERVER_COUNT).map(|index| (format!("server-{index}"), wrapper.clone())).collect();
    let mut spec = FleetSpec::new(2, SERVER_COUNT, 1);
    spec.extra.insert("retention".to_owned(), "2s".into());
    Fleet::provision(BINARY, spec, LaunchOptions { wrappers, ..LaunchOptions::default() })
}

fn get_filler_path(server: &Peer) -> Result<String> {
    Ok(format!("/proc/{}/root{}/filler", server.get_pid()?, server.get_state_directory().display()))
}

fn fill_disk(server: &Peer) -> Result<()> {
    let path = get_filler_path(server)?;
    let error =
        io::copy(&mut io::repeat(0).take(DISK_BYTES), &mut File::create(path)?).expect_err("the disk is smaller");
    assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    Ok(())
}

#[tokio::test]
#[ignore = "needs root, to mount small file systems"]
async fn drive_that_saves_have_filled_warns_reads_deletes_and_saves_again() -> Result<()> {
    let fleet = launch_small_disks().await?;
    let (laptop, bytes) = (&fleet.peers[SERVER_COUNT].client, generate_bytes(FILE_BYTES));
    let (mut versions, mut warning_count) = (Vec::new(), 0);
    let refusal = loop {
        warning_count +=
            usize::from(laptop.get_status().await?.extra["problems"].to_string().contains("disk_nearly_full"));
        match laptop.create(&versions.len().to_string(), bytes.clone()).await {
            Ok(version) => versions.push(version),
            refusal => break refusal,
        }
    };
    assert_problem(refusal, 507, "no_space");
    assert!(versions.len() >= 30 && warning_count >= 5, "{} saves, {warning_count} after a warning", versions.len());
    wait_for_problem(laptop, "disk_full", "server-").await?;
    for version in &versions {
        for server in &fleet.peers[..SERVER_COUNT] {
            assert_eq!(server.client.read(&version.path).await?.bytes, bytes);
        }
    }
    for version in &versions {
        laptop.delete(&version.path, &version.etag).await?;
    }
    for index in 0..versions.len() / 2 {
        retry_until_ok(LONG_TIMEOUT, || laptop.create(&format!("new-{index}"), bytes.clone())).await?;
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs root, to mount small file systems"]
async fn servers_that_another_program_has_filled_read_and_delete() -> Result<()> {
    let fleet = launch_small_disks().await?;
    let (laptop, bytes) = (&fleet.peers[SERVER_COUNT].client, generate_bytes(FILE_BYTES));
    let saved = laptop.create("file", bytes.clone()).await?;
    fleet.peers[..SERVER_COUNT].iter().try_for_each(fill_disk)?;
    for server in &fleet.peers[..SERVER_COUNT] {
        assert_eq!(server.client.read("file").await?.bytes, bytes);
    }
    retry_until_ok(LONG_TIMEOUT, || laptop.delete("file", &saved.etag).with_idempotency_key("key")).await?;
    assert_problem(read_latest(laptop, "file").await, 404, "not_found");
    Ok(())
}

#[tokio::test]
#[ignore = "needs root, to mount small file systems"]
async fn peer_is_ready_only_while_three_other_servers_have_space() -> Result<()> {
    let fleet = launch_small_disks().await?;
    let (server, laptop) = (&fleet.peers[SERVER_COUNT - 1].client, &fleet.peers[SERVER_COUNT].client);
    fill_disk(&fleet.peers[0])?;
    wait_for_problem(server, "no_space", "1 are missing").await?;
    wait_for_problem(laptop, "disk_full", "server-0").await?;
    assert!(!server.get_status().await?.ready);
    fleet.peers[SERVER_COUNT].wait_until_ready().await?;
    fill_disk(&fleet.peers[1])?;
    wait_for_problem(laptop, "no_space", "1 are missing").await?;
    assert!(!laptop.get_status().await?.ready);
    fs::remove_file(get_filler_path(&fleet.peers[1])?)?;
    fleet.peers[SERVER_COUNT].wait_until_ready().await
}

#[tokio::test]
#[ignore = "needs root, to mount small file systems"]
async fn close_of_a_redirected_file_on_a_full_drive_reports_no_space() -> Result<()> {
    let fleet = launch_small_disks().await?;
    let (laptop, home) = (&fleet.peers[SERVER_COUNT], tempfile::tempdir()?);
    laptop.client.create("first", "content").await?;
    fleet.peers[..2].iter().try_for_each(fill_disk)?;
    wait_for_problem(&laptop.client, "no_space", "1 are missing").await?;
    let script = r#"cd; mkdir drive; "$0" --data-dir "$1" mount drive > /dev/null 2>&1 &
        until [ -e drive/first ]; do sleep 0.1; done
        { /bin/echo 1; /bin/echo 2; } 2>&1 > drive/new; true"#;
    // The end of the namespaces ends the mount.
    let mut command = Command::new("timeout");
    command.args(["--signal=KILL", "120", "unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]);
    command.args(["bash", "-c", script, BINARY]).arg(&laptop.data_directory);
    command.env("HOME", home.path()).env("XDG_DATA_HOME", home.path()).env("LC_ALL", "C");
    let output = run_command(&mut command)?;
    ensure!(output.contains("No space left") && !output.contains("Input/output error"), "{output}");
    Ok(())
}

#[tokio::test]
#[ignore = "needs root, to mount small file systems"]
async fn servers_with_two_disks_hold_as_much_as_they_report() -> Result<()> {
    let fleet = provision_small_disks()?;
    for server in &fleet.peers[..SERVER_COUNT] {
        let [config_path, disk] = ["config.toml", "extra"].map(|name| server.data_directory.join(name));
        fs::write(&config_path, format!("extra_disks = [{disk:?}]\n{}", fs::read_to_string(&config_path)?))?;
        for expected in ["cannot access", "is on the same file system"] {
            let mut command = Command::new(BINARY);
            command.args(["serve", "--stop-on-stdin-close", "--data-dir"]).arg(&server.data_directory);
            let error = run_command(&mut command).expect_err("the disk is not mounted").to_string();
            assert!(error.contains(expected) && error.contains("mount its disk"), "{error}");
            fs::create_dir_all(&disk)?;
        }
    }
    fleet.start_all().await?;
    let (laptop, bytes) = (&fleet.peers[SERVER_COUNT].client, generate_bytes(FILE_BYTES));
    let wait_for_space = |field: &'static str, min_bytes: u64| {
        retry_until_ok(2 * LONG_TIMEOUT, move || async move {
            let space: serde_json::Value = laptop.build_call(Method::GET, "/v1/space").await?;
            ensure!(space[field].as_u64() >= Some(min_bytes), "{space}");
            Ok(())
        })
    };
    // The first disks alone could not hold this even without their reserves.
    let content_bytes = DISK_BYTES * SERVER_COUNT as u64 / 3;
    wait_for_space("available_bytes", content_bytes).await?;
    let paths = Vec::from_iter((0..=content_bytes / FILE_BYTES as u64).map(|index| index.to_string()));
    for path in &paths {
        retry_until_ok(LONG_TIMEOUT, || laptop.create(path, bytes.clone()).with_idempotency_key(path)).await?;
    }
    for path in &paths {
        assert_eq!(fleet.peers[0].client.read(path).with_min_version(1).with_timeout(LONG_TIMEOUT).await?.bytes, bytes);
    }
    wait_for_space("used_bytes", content_bytes).await
}
