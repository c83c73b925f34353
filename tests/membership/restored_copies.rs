//! The local copies of `sync` and `get`, when a restore of all servers has undone their versions.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use meshdrive_testbed::{Consistency, Fleet, Peer, retry_until_ok};

use crate::restored_servers::restart_servers;
use crate::support::{BINARY, TIMEOUT, create_spec, run_meshdrive};

/// Returns the sorted contents of the files at any depth below `directory`.
fn list_contents(directory: &Path) -> Result<Vec<String>> {
    let mut contents = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        contents.extend(if path.is_dir() { list_contents(&path)? } else { vec![fs::read_to_string(path)?] });
    }
    contents.sort();
    Ok(contents)
}

/// Saves `content` at `path`, whether or not the file exists.
async fn save_file(peer: &Peer, path: &str, content: &str) -> Result<()> {
    let body = content.to_owned();
    match peer.client.read(path).with_consistency(Consistency::Latest).with_timeout(TIMEOUT).await {
        Ok(file) => peer.client.overwrite(path, &file.etag, body).with_timeout(TIMEOUT).await?,
        Err(_) => peer.client.create(path, body).with_timeout(TIMEOUT).await?,
    };
    Ok(())
}

async fn fetch_tree(peer: &Peer, directory: &Path) -> Result<String> {
    run_meshdrive(&peer.data_directory, &format!("get -r --consistency latest job {}", directory.display())).await
}

async fn wait_for_contents(directory: &Path, expected: &[&str]) -> Result<()> {
    retry_until_ok(TIMEOUT, || async {
        let contents = list_contents(directory)?;
        ensure!(contents == expected, "{} has {contents:?}, not {expected:?}", directory.display());
        Ok(())
    })
    .await
}

async fn wait_until_cut_off(peer: &Peer) -> Result<()> {
    retry_until_ok(TIMEOUT, || async {
        ensure!(!peer.client.get_status().await?.ready, "the peer is still ready");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn sync_and_get_through_a_restored_server_keep_the_copies_of_undone_saves() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 0)).await?;
    let (servers, client) = (&fleet.peers, &fleet.peers[1].client);
    let [synced, backup] = ["synced", "backup"].map(|name| fleet.directory.join(name));
    let update_copies = async || {
        run_meshdrive(&servers[0].data_directory, &format!("sync --once {} job", synced.display())).await.ok();
        let command = format!("get -r --consistency latest job {}", backup.display());
        retry_until_ok(TIMEOUT, || run_meshdrive(&servers[0].data_directory, &command)).await
    };
    let mut etags = Vec::new();
    for name in ["lower", "overtaken", "untouched"] {
        etags.push(client.create(&format!("job/{name}"), "old").with_timeout(TIMEOUT).await?.etag);
    }
    update_copies().await?;
    restart_servers(servers, Peer::snapshot_disk).await?;
    for name in ["lower", "overtaken", "created"] {
        fs::write(synced.join(name), format!("undone {name}"))?;
    }
    update_copies().await?;
    assert_eq!(list_contents(&backup)?, ["old", "undone created", "undone lower", "undone overtaken"]);

    restart_servers(servers, Peer::restore_disk).await?;
    let second = client.overwrite("job/overtaken", &etags[1], "second").with_timeout(TIMEOUT).await?;
    client.overwrite("job/overtaken", &second.etag, "third").with_timeout(TIMEOUT).await?;
    client.overwrite("job/untouched", &etags[2], "newer").with_timeout(TIMEOUT).await?;
    update_copies().await?;
    for directory in [&synced, &backup] {
        let mut contents = list_contents(directory)?;
        // The backup also gets the conflict copies that `sync` has saved.
        contents.dedup();
        assert_eq!(contents, ["newer", "old", "third", "undone created", "undone lower", "undone overtaken"]);
    }
    assert!(!backup.join("untouched.local-1").exists() && backup.join("overtaken.local-1").exists());
    Ok(())
}

#[tokio::test]
async fn sync_keeps_undone_saves_in_renamed_directories() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 0)).await?;
    let (servers, directory) = (&fleet.peers, fleet.directory.join("synced"));
    let command = format!("sync --once {} job", directory.display());
    for path in ["job/own/plan", "job/other/plan"] {
        save_file(&servers[0], path, "old").await?;
    }
    run_meshdrive(&servers[0].data_directory, &command).await?;
    restart_servers(servers, Peer::snapshot_disk).await?;
    for name in ["own", "other"] {
        fs::write(directory.join(name).join("plan"), format!("undone {name}"))?;
    }
    run_meshdrive(&servers[0].data_directory, &command).await?;
    fs::rename(directory.join("own"), directory.join("renamed-before"))?;
    run_meshdrive(&servers[0].data_directory, &command).await?;

    restart_servers(servers, Peer::restore_disk).await?;
    for content in ["second", "third"] {
        save_file(&servers[0], "job/other/plan", content).await?;
    }
    run_meshdrive(&servers[0].data_directory, "mv job/other job/renamed-after").await?;
    // A pass that meets a conflict exits with 3.
    run_meshdrive(&servers[0].data_directory, &command).await.ok();
    assert_eq!(list_contents(&directory)?, ["old", "third", "undone other", "undone own"]);
    Ok(())
}

#[tokio::test]
async fn running_sync_fetches_the_paths_whose_deletion_or_rename_was_undone() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 0)).await?;
    let (servers, directory) = (&fleet.peers, fleet.directory.join("synced"));
    for name in ["deleted", "kept", "sub/plan"] {
        save_file(&servers[0], &format!("job/{name}"), name).await?;
    }
    restart_servers(servers, Peer::snapshot_disk).await?;
    let mut command = tokio::process::Command::new(BINARY);
    command.arg("sync").arg(&directory).arg("job").arg("--data-dir").arg(&servers[0].data_directory);
    command.env("HOME", fleet.directory.join("home")).env_remove("XDG_DATA_HOME");
    let _process = command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn()?;
    wait_for_contents(&directory, &["deleted", "kept", "sub/plan"]).await?;
    for command in ["rm job/deleted", "mv job/sub job/final"] {
        run_meshdrive(&servers[0].data_directory, command).await?;
    }
    save_file(&servers[0], "job/final/marker", "marker").await?;
    wait_for_contents(&directory, &["kept", "marker", "sub/plan"]).await?;

    restart_servers(servers, Peer::restore_disk).await?;
    wait_for_contents(&directory, &["deleted", "kept", "marker", "sub/plan"]).await?;
    retry_until_ok(TIMEOUT, || async { fs::metadata(directory.join("sub/plan")) }).await.map(drop)
}

#[tokio::test]
async fn get_keeps_an_undone_save_on_a_backup_disk_that_returns() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 0)).await?;
    let servers = &fleet.peers;
    let [backup, other_disk] = ["backup", "other-disk"].map(|name| fleet.directory.join(name));
    for path in ["job/plan", "job/notes"] {
        save_file(&servers[0], path, "old").await?;
    }
    restart_servers(servers, Peer::snapshot_disk).await?;
    save_file(&servers[0], "job/plan", "undone").await?;
    fetch_tree(&servers[0], &backup).await?;
    fs::rename(&backup, &other_disk)?;

    restart_servers(servers, Peer::restore_disk).await?;
    for (path, content) in [("job/plan", "second"), ("job/plan", "third"), ("job/notes", "newer")] {
        save_file(&servers[0], path, content).await?;
    }
    fetch_tree(&servers[0], &backup).await?;
    fs::remove_dir_all(&backup)?;
    fs::rename(&other_disk, &backup)?;
    fetch_tree(&servers[0], &backup).await?;
    assert_eq!(list_contents(&backup)?, ["newer", "third", "undone"]);
    Ok(())
}

#[tokio::test]
async fn get_checks_a_copy_whose_file_id_was_not_recorded() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 0)).await?;
    let (servers, backup) = (&fleet.peers, fleet.directory.join("backup"));
    for path in ["job/plan", "job/notes"] {
        save_file(&servers[0], path, "old").await?;
    }
    restart_servers(servers, Peer::snapshot_disk).await?;
    save_file(&servers[0], "job/plan", "undone").await?;
    fetch_tree(&servers[0], &backup).await?;
    // Earlier releases recorded only the base version.
    let database_path =
        servers[0].data_directory.with_file_name("home").join(".local/share/meshdrive/local-copies.sqlite");
    assert_ne!(rusqlite::Connection::open(database_path)?.execute("DELETE FROM records_v2", [])?, 0);

    restart_servers(servers, Peer::restore_disk).await?;
    for (path, content) in [("job/plan", "second"), ("job/plan", "third"), ("job/notes", "newer")] {
        save_file(&servers[0], path, content).await?;
    }
    fetch_tree(&servers[0], &backup).await?;
    assert_eq!(list_contents(&backup)?, ["newer", "third", "undone"]);
    Ok(())
}

#[tokio::test]
async fn get_through_a_server_that_is_cut_off_keeps_the_copies_that_it_cannot_check() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(8, 0)).await?;
    let (servers, backup) = (&fleet.peers, fleet.directory.join("backup"));
    // The last server is not an acceptor of every directory.
    let (reader, paths) = (&servers[7], Vec::from_iter((0..16).map(|index| format!("job/{index}/plan"))));
    let save_files = |content| try_join_all(paths.iter().map(move |path| save_file(&servers[0], path, content)));
    save_files("old").await?;
    restart_servers(servers, Peer::snapshot_disk).await?;
    save_files("undone").await?;
    fetch_tree(reader, &backup).await?;

    restart_servers(servers, Peer::restore_disk).await?;
    save_files("second").await?;
    save_files("third").await?;
    fetch_tree(reader, &fleet.directory.join("cached")).await?;
    servers[..7].iter().try_for_each(Peer::kill)?;
    wait_until_cut_off(reader).await?;
    run_meshdrive(&reader.data_directory, &format!("get -r job {}", backup.display())).await?;
    assert_eq!(list_contents(&backup)?, [["third"; 16], ["undone"; 16]].concat());
    Ok(())
}

#[tokio::test]
async fn get_on_an_offline_laptop_replaces_older_copies_without_a_timeout_for_each() -> Result<()> {
    const FILE_COUNT: usize = 64;
    let fleet = Fleet::launch(BINARY, create_spec(4, 1)).await?;
    let (servers, laptop) = (&fleet.peers[..4], &fleet.peers[4]);
    let paths = Vec::from_iter((0..FILE_COUNT).map(|index| format!("job/{index}")));
    let save_files = |content| try_join_all(paths.iter().map(move |path| save_file(&servers[0], path, content)));
    let consistencies = ["local", "offline"];
    save_files("old").await?;
    for consistency in consistencies {
        fetch_tree(laptop, &fleet.directory.join(consistency)).await?;
    }
    save_files("new").await?;
    fetch_tree(laptop, &fleet.directory.join("cached")).await?;
    servers.iter().try_for_each(Peer::kill)?;
    wait_until_cut_off(laptop).await?;
    for consistency in consistencies {
        let directory = fleet.directory.join(consistency);
        let command = format!("get -r --jobs 1 --consistency {consistency} job {}", directory.display());
        // A lookup of 3 s for each file would exceed it.
        tokio::time::timeout(TIMEOUT, run_meshdrive(&laptop.data_directory, &command)).await??;
        assert_eq!(list_contents(&directory)?, ["new"; FILE_COUNT]);
    }
    Ok(())
}

#[tokio::test]
async fn get_leaves_no_copy_if_its_peer_stops_during_the_lookup() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 1)).await?;
    let (servers, laptop, directory) = (&fleet.peers[..4], &fleet.peers[4], fleet.directory.join("copy"));
    save_file(&servers[0], "job/plan", "old").await?;
    fetch_tree(laptop, &directory).await?;
    save_file(&servers[0], "job/plan", "new").await?;
    fetch_tree(laptop, &fleet.directory.join("cached")).await?;
    // The lookup then waits for 3 s.
    servers.iter().try_for_each(Peer::pause)?;
    let stop_peer = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        laptop.kill()
    };
    let command = format!("get --timeout 5s job/plan {}", directory.display());
    let (result, kill_result) = tokio::join!(run_meshdrive(&laptop.data_directory, &command), stop_peer);
    kill_result?;
    assert_eq!(list_contents(&directory)?, [if result.is_ok() { "new" } else { "old" }]);
    Ok(())
}

#[tokio::test]
async fn get_keeps_the_copy_of_an_undone_database_log() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 0)).await?;
    let (servers, directory) = (&fleet.peers, fleet.directory.join("job"));
    fs::create_dir(&directory)?;
    let run_sql = |statements: &str, keeps_log: bool| {
        let connection = rusqlite::Connection::open(directory.join("field.db"))?;
        connection.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, keeps_log)?;
        connection.execute_batch(statements)
    };
    let save_tree =
        async || run_meshdrive(&servers[0].data_directory, &format!("put -r {} job", directory.display())).await;
    run_sql("PRAGMA journal_mode = WAL; CREATE TABLE points (note)", false)?;
    save_tree().await?;
    restart_servers(servers, Peer::snapshot_disk).await?;
    run_sql("INSERT INTO points VALUES ('undone')", true)?;
    let log = fs::read(directory.join("field.db-wal"))?;
    save_tree().await?;
    restart_servers(servers, Peer::restore_disk).await?;
    fetch_tree(&servers[0], &directory).await?;
    let contents = fs::read_dir(&directory)?.map(|entry| fs::read(entry?.path()));
    assert!(contents.collect::<Result<Vec<_>, _>>()?.contains(&log));
    Ok(())
}
