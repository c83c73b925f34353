//! A pinned version stays readable offline until the version that hides it is local.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{
    Consistency, Drive, DriveError, FileSetPart, MoveRequest, PartChange, ReadOptions, VersionInfo, WriteMode,
    WriteOptions,
};
use meshdrive_testbed::{Fleet, FleetSpec, retry_until_ok};

use crate::past_trees::move_path;
use crate::pins::wait_for_pinned_bytes;
use crate::support::{
    LONG_TIMEOUT, build_content, build_read_options, launch_drives, list_names, parse_path, read_file, save_file,
    set_config_value,
};

/// Bytes that the laptop of [`launch_slow_pin`] downloads in a second.
pub const DOWNLOAD_RATE: usize = 30_000;

/// Starts 4 servers and a laptop whose pin has the returned versions of `maps/a` and `maps/b`.
pub async fn launch_slow_pin() -> Result<(Fleet, Vec<HttpDrive>, [VersionInfo; 2])> {
    let mut spec = FleetSpec::new(1, 4, 1);
    spec.peers[4].download_limit = Some(DOWNLOAD_RATE as u64);
    spec.peers[4].member = spec.peers[0].member.clone();
    let (fleet, drives) = launch_drives(spec).await?;
    let save_first = async |path| save_file(&drives[0], path, None, b"first").await;
    let versions = [save_first("maps/a").await?, save_first("maps/b").await?];
    drives[4].add_pin(&parse_path("maps")).await?;
    wait_for_pinned_bytes(&drives[4], 10).await?;
    Ok((fleet, drives, versions))
}

pub async fn restart_laptop_offline(fleet: &Fleet, laptop: &HttpDrive) -> Result<()> {
    fleet.kill_all()?;
    fleet.peers[4].start()?;
    retry_until_ok(LONG_TIMEOUT, || laptop.list_pins()).await.map(drop)
}

#[tokio::test]
async fn own_append_to_a_version_that_is_not_downloaded_is_readable_offline() -> Result<()> {
    let (fleet, drives, [first, _]) = launch_slow_pin().await?;
    let (laptop, base) = (&drives[4], build_content(1, 3 * DOWNLOAD_RATE));
    save_file(&drives[0], "maps/a", Some(&first), &base).await?;
    laptop.write_file(&first.path, WriteMode::Append, Bytes::from("own").into(), WriteOptions::default()).await?;

    restart_laptop_offline(&fleet, laptop).await?;
    assert!(
        read_file(laptop, "maps/a", build_read_options(Consistency::Offline)).await? == [&base, &b"own"[..]].concat()
    );
    Ok(())
}

#[tokio::test]
async fn retry_of_an_overwrite_that_another_peer_saved_is_readable_offline() -> Result<()> {
    let (fleet, drives, [first, _]) = launch_slow_pin().await?;
    let (laptop, content) = (&drives[4], Bytes::from(build_content(1, 3 * DOWNLOAD_RATE)));
    let options =
        WriteOptions { base_etag: Some(first.etag), idempotency_key: Some("key".into()), ..WriteOptions::default() };
    for drive in [&drives[0], laptop] {
        let saved = drive.write_file(&first.path, WriteMode::Replace, content.clone().into(), options.clone()).await?;
        assert_eq!(saved.version, 2);
    }

    restart_laptop_offline(&fleet, laptop).await?;
    assert!(read_file(laptop, "maps/a", build_read_options(Consistency::Offline)).await? == content);
    Ok(())
}

#[tokio::test]
async fn partly_downloaded_file_set_leaves_the_earlier_versions_readable_offline() -> Result<()> {
    let (fleet, drives, [short, long]) = launch_slow_pin().await?;
    let laptop = &drives[4];
    let parts = [(short, 10), (long, 100 * DOWNLOAD_RATE)].map(|(base, length)| {
        let (path, base_etag, body) = (base.path, Some(base.etag), Bytes::from(build_content(1, length)).into());
        Ok(FileSetPart {
            path,
            base_etag,
            lease_epoch: None,
            attributes: Default::default(),
            change: Default::default(),
            body,
        })
    });
    drives[0].write_file_set(Box::pin(futures::stream::iter(parts)), WriteOptions::default()).await?;
    retry_until_ok(LONG_TIMEOUT, async || {
        let pin = laptop.list_pins().await?.remove(0);
        ensure!(pin.local_bytes > 2 * DOWNLOAD_RATE as u64, "{pin:?}");
        Ok(())
    })
    .await?;

    restart_laptop_offline(&fleet, laptop).await?;
    for path in ["maps/b", "maps/a"] {
        assert_eq!(read_file(laptop, path, build_read_options(Consistency::Offline)).await?, b"first");
    }
    Ok(())
}

#[tokio::test]
async fn only_a_delivered_event_supersedes_the_pinned_version() -> Result<()> {
    let (fleet, drives, [unwatched, watched]) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    let mut events = laptop.subscribe_events(watched.path.as_str()).await?;
    for base in [&unwatched, &watched] {
        save_file(writer, base.path.as_str(), Some(base), &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    }
    while events.try_next().await?.context("the event stream ended")?.version < 2 {}

    let options = ReadOptions { prefer_pinned: true, ..build_read_options(Consistency::Offline) };
    assert_eq!(laptop.get_info(&unwatched.path, options).await?.version, 1);
    assert_eq!(laptop.get_info(&watched.path, options).await?.version, 2);
    fleet.peers[..4].iter().try_for_each(|server| server.kill())?;
    assert_eq!(read_file(laptop, unwatched.path.as_str(), options).await?, b"first");
    Ok(())
}

#[tokio::test]
async fn own_save_stays_readable_offline_while_the_pin_is_busy() -> Result<()> {
    let mut spec = FleetSpec::new(1, 4, 1);
    spec.peers[4].download_limit = Some(100_000);
    let (fleet, drives) = launch_drives(spec).await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    fleet.kill_all()?;
    set_config_value(&fleet.peers[4].data_directory, "cache_quota", 1_000_000)?;
    fleet.start_all().await?;
    // These occupy all of the pin's concurrent downloads for minutes.
    for index in 0..16 {
        save_file(writer, &format!("maps/{index}"), None, &build_content(index, 2_000_000)).await?;
    }
    laptop.add_pin(&parse_path("maps")).await?;
    retry_until_ok(LONG_TIMEOUT, async || {
        ensure!(laptop.list_pins().await?[0].total_bytes == 32_000_000, "the pin has not listed its files");
        Ok(())
    })
    .await?;
    save_file(laptop, "maps/own", None, &build_content(16, 60_000)).await?;
    for index in 0..150 {
        save_file(laptop, &format!("unpinned-{index}"), None, &build_content(index, 50_000)).await?;
    }

    fleet.peers[..4].iter().try_for_each(|server| server.kill())?;
    assert!(
        read_file(laptop, "maps/own", build_read_options(Consistency::Offline)).await? == build_content(16, 60_000)
    );
    Ok(())
}

#[tokio::test]
async fn hint_does_not_supersede_the_pinned_version() -> Result<()> {
    let (_fleet, drives, [base, _]) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    let mut hints = laptop.subscribe_hints("").await?;
    save_file(writer, base.path.as_str(), Some(&base), &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    while hints.try_next().await?.context("the event stream ended")?.version < 2 {}

    let options = ReadOptions { prefer_pinned: true, ..build_read_options(Consistency::Offline) };
    assert_eq!(laptop.get_info(&base.path, options).await?.version, 1);
    Ok(())
}

/// Waits until the only pin of `laptop` has begun to download a large file.
async fn wait_for_download(laptop: &HttpDrive) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        let pins = laptop.list_pins().await?;
        ensure!(pins.iter().any(|pin| pin.local_bytes > 2 * DOWNLOAD_RATE as u64), "{pins:?}");
        Ok(())
    })
    .await
}

/// Returns the name and the version of each entry of `path`, as the mount lists it.
async fn list_pinned_versions(drive: &HttpDrive, path: &str, consistency: Consistency) -> Result<Vec<String>> {
    let options = ReadOptions { prefer_pinned: true, ..build_read_options(consistency) };
    let page = drive.list_directory(&parse_path(path), Default::default(), options).await?;
    Ok(page.entries.iter().map(|entry| format!("{} {}", entry.name, entry.version.unwrap_or(0))).collect())
}

#[tokio::test]
async fn file_set_with_a_new_file_replaces_no_pinned_version_until_it_is_local() -> Result<()> {
    let (fleet, drives, [base, _]) = launch_slow_pin().await?;
    let laptop = &drives[4];
    let parts = [("maps/a", Some(base.etag), 10), ("maps/new", None, 100 * DOWNLOAD_RATE)];
    let parts = parts.map(|(path, base_etag, length)| {
        let (path, body) = (parse_path(path), Bytes::from(build_content(1, length)).into());
        let (attributes, change) = Default::default();
        Ok(FileSetPart { path, base_etag, lease_epoch: None, attributes, change, body })
    });
    drives[0].write_file_set(Box::pin(futures::stream::iter(parts)), WriteOptions::default()).await?;
    wait_for_download(laptop).await?;

    restart_laptop_offline(&fleet, laptop).await?;
    assert_eq!(read_file(laptop, "maps/a", build_read_options(Consistency::Offline)).await?, b"first");
    Ok(())
}

#[tokio::test]
async fn renamed_file_is_readable_offline_while_the_pin_is_busy() -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    fleet.kill_all()?;
    set_config_value(&fleet.peers[4].data_directory, "cache_quota", 1000)?;
    fleet.start_all().await?;
    let (writer, laptop, content) = (&drives[0], &drives[4], build_content(1, 3 * DOWNLOAD_RATE));
    save_file(writer, "maps/old", None, &content).await?;
    wait_for_pinned_bytes(laptop, 10 + content.len() as u64).await?;
    // These occupy all of the pin's concurrent downloads for minutes.
    for index in 0..16 {
        save_file(writer, &format!("maps/{index}"), None, &build_content(index + 2, 1_000_000)).await?;
    }
    move_path(writer, "maps/old", "maps/new").await?;
    retry_until_ok(LONG_TIMEOUT, async || {
        ensure!(list_names(laptop, "maps").await?.contains(&"new".to_owned()), "maps/new is not listed");
        Ok(())
    })
    .await?;
    // Gives a sweep the time to release the content, if the pin no longer names it.
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;

    restart_laptop_offline(&fleet, laptop).await?;
    let offline = build_read_options(Consistency::Offline);
    let results = [read_file(laptop, "maps/old", offline).await, read_file(laptop, "maps/new", offline).await];
    assert!(results.iter().flatten().eq([&content]), "{:?}", results.map(|result| result.map(|content| content.len())));
    Ok(())
}

/// Replaces the pinned directory with one whose `a` is small and whose `b` downloads for minutes.
async fn launch_replaced_pin() -> Result<(Fleet, Vec<HttpDrive>)> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    save_file(writer, "staging/a", None, b"second").await?;
    save_file(writer, "staging/b", None, &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    move_path(writer, "maps", "archive").await?;
    move_path(writer, "staging", "maps").await?;
    wait_for_download(laptop).await?;
    Ok((fleet, drives))
}

/// Checks that the offline `laptop` lists and reads the tree of [`launch_slow_pin`] at `directory`.
async fn assert_first_tree(laptop: &HttpDrive, directory: &str) -> Result<()> {
    let offline = build_read_options(Consistency::Offline);
    for path in ["b", "a"].map(|name| format!("{directory}/{name}")) {
        assert_eq!(read_file(laptop, &path, offline).await?, b"first");
        let info = laptop.get_info(&parse_path(&path), offline).await?;
        assert_eq!((info.path.as_str(), info.size), (path.as_str(), 5));
    }
    assert_eq!(list_pinned_versions(laptop, directory, Consistency::Offline).await?, ["a 1", "b 1"]);
    Ok(())
}

#[tokio::test]
async fn replaced_directory_is_readable_offline_until_the_new_one_is_local() -> Result<()> {
    let (fleet, drives) = launch_replaced_pin().await?;
    let laptop = &drives[4];
    // Changes to the moved directory do not belong to the pinned path.
    let latest = build_read_options(Consistency::Latest);
    let (edited, deleted) = (parse_path("archive/a"), parse_path("archive/b"));
    save_file(laptop, edited.as_str(), Some(&laptop.get_info(&edited, latest).await?), b"archived").await?;
    let base_etag = Some(laptop.get_info(&deleted, latest).await?.etag);
    laptop.delete_file(&deleted, WriteOptions { base_etag, ..WriteOptions::default() }).await?;

    for _ in 0..2 {
        restart_laptop_offline(&fleet, laptop).await?;
        assert_first_tree(laptop, "maps").await?;
    }
    Ok(())
}

#[tokio::test]
async fn previous_tree_ends_when_a_client_reads_or_saves_in_the_new_one() -> Result<()> {
    for is_save in [false, true] {
        let (fleet, drives) = launch_replaced_pin().await?;
        let (laptop, offline) = (&drives[4], build_read_options(Consistency::Offline));
        match is_save {
            true => drop(laptop.create_directory(&parse_path("maps/own"), WriteOptions::default()).await?),
            false => assert_eq!(read_file(laptop, "maps/a", build_read_options(Consistency::Latest)).await?, b"second"),
        }
        restart_laptop_offline(&fleet, laptop).await?;
        assert!(matches!(read_file(laptop, "maps/b", offline).await, Err(DriveError::Unavailable(_))));
        assert_eq!(list_pinned_versions(laptop, "maps", Consistency::Offline).await?.len(), 2 + usize::from(is_save));
    }
    Ok(())
}

#[tokio::test]
async fn replaced_directory_within_a_pin_is_readable_offline_until_the_new_one_is_local() -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    for path in ["maps/tiles/a", "maps/tiles/b"] {
        save_file(writer, path, None, b"first").await?;
    }
    wait_for_pinned_bytes(laptop, 20).await?;
    let content = build_content(1, 1000);
    save_file(writer, "staging/c", None, &content).await?;
    let large = save_file(writer, "staging/large", None, &build_content(2, 100 * DOWNLOAD_RATE)).await?;
    move_path(writer, "maps/tiles", "archive").await?;
    move_path(writer, "staging", "maps/tiles").await?;
    wait_for_download(laptop).await?;
    restart_laptop_offline(&fleet, laptop).await?;
    let offline = build_read_options(Consistency::Offline);
    assert_first_tree(laptop, "maps/tiles").await?;

    fleet.kill_all()?;
    fleet.start_all().await?;
    let options = WriteOptions { base_etag: Some(large.etag), timeout: LONG_TIMEOUT, ..WriteOptions::default() };
    writer.delete_file(&parse_path("maps/tiles/large"), options).await?;
    wait_for_pinned_bytes(laptop, 10 + content.len() as u64).await?;
    restart_laptop_offline(&fleet, laptop).await?;
    assert_eq!(list_pinned_versions(laptop, "maps/tiles", Consistency::Offline).await?, ["c 1"]);
    assert!(read_file(laptop, "maps/tiles/c", offline).await? == content);
    Ok(())
}

#[tokio::test]
async fn file_that_is_renamed_and_saved_again_keeps_its_old_name_offline() -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    fleet.peers[4].kill()?;
    move_path(writer, "maps/a", "maps/draft").await?;
    move_path(writer, "maps/draft", "maps/final").await?;
    let moved = writer.get_info(&parse_path("maps/final"), build_read_options(Consistency::Latest)).await?;
    save_file(writer, "maps/final", Some(&moved), &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    fleet.peers[4].start()?;
    wait_for_download(laptop).await?;
    assert_eq!(list_names(laptop, "maps").await?, ["b", "final"]);

    restart_laptop_offline(&fleet, laptop).await?;
    assert_first_tree(laptop, "maps").await
}

#[tokio::test]
async fn file_that_is_deleted_and_saved_again_keeps_its_pinned_version_offline() -> Result<()> {
    let (fleet, drives, [base, _]) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    writer.delete_file(&base.path, WriteOptions { base_etag: Some(base.etag), ..WriteOptions::default() }).await?;
    wait_for_pinned_bytes(laptop, 5).await?;
    save_file(writer, "maps/a", None, &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    wait_for_download(laptop).await?;
    assert_eq!(list_names(laptop, "maps").await?, ["a", "b"]);

    restart_laptop_offline(&fleet, laptop).await?;
    assert_first_tree(laptop, "maps").await
}

#[tokio::test]
async fn file_whose_deletion_a_client_has_seen_does_not_return_offline() -> Result<()> {
    let (fleet, drives, [base, _]) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    writer.delete_file(&base.path, WriteOptions { base_etag: Some(base.etag), ..WriteOptions::default() }).await?;
    let result = laptop.get_info(&base.path, build_read_options(Consistency::Latest)).await;
    assert!(matches!(result, Err(DriveError::NotFound { .. })));
    save_file(writer, "maps/a", None, &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    wait_for_download(laptop).await?;
    assert_eq!(list_names(laptop, "maps").await?, ["a", "b"]);

    restart_laptop_offline(&fleet, laptop).await?;
    let result = read_file(laptop, "maps/a", build_read_options(Consistency::Offline)).await;
    assert!(matches!(result, Err(DriveError::Unavailable(_))), "{result:?}");
    Ok(())
}

#[tokio::test]
async fn file_that_is_saved_behind_a_backup_copy_keeps_its_pinned_version_offline() -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    move_path(writer, "maps/a", "maps/a~").await?;
    let backup = laptop.get_info(&parse_path("maps/a~"), build_read_options(Consistency::Latest)).await?;
    save_file(writer, "maps/a", None, &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    writer.delete_file(&backup.path, WriteOptions { base_etag: Some(backup.etag), ..WriteOptions::default() }).await?;
    wait_for_download(laptop).await?;
    assert!(laptop.get_info(&backup.path, build_read_options(Consistency::Latest)).await.is_err());

    restart_laptop_offline(&fleet, laptop).await?;
    assert_first_tree(laptop, "maps").await
}

#[tokio::test]
async fn file_whose_backup_copy_leaves_the_pin_keeps_its_pinned_version_offline() -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    save_file(writer, "temporary", None, &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    move_path(writer, "maps/a", "backup").await?;
    wait_for_pinned_bytes(laptop, 5).await?;
    move_path(writer, "temporary", "maps/a").await?;
    wait_for_download(laptop).await?;

    restart_laptop_offline(&fleet, laptop).await?;
    assert_first_tree(laptop, "maps").await
}

#[tokio::test]
async fn file_whose_move_out_of_the_pin_a_client_has_seen_does_not_return_offline() -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    move_path(writer, "maps/a", "backup").await?;
    let result = laptop.get_info(&parse_path("maps/a"), build_read_options(Consistency::Latest)).await;
    assert!(matches!(result, Err(DriveError::NotFound { .. })));
    save_file(writer, "maps/a", None, &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    wait_for_download(laptop).await?;

    restart_laptop_offline(&fleet, laptop).await?;
    assert!(read_file(laptop, "maps/a", build_read_options(Consistency::Offline)).await.is_err());
    Ok(())
}

#[tokio::test]
async fn listing_shows_a_file_set_with_a_deletion_only_when_it_is_local() -> Result<()> {
    let (_fleet, drives, [saved, deleted]) = launch_slow_pin().await?;
    let parts = [(saved, Default::default(), 100 * DOWNLOAD_RATE), (deleted, PartChange::Delete, 0)];
    let parts = parts.map(|(base, change, length)| {
        let (path, base_etag, body) = (base.path, Some(base.etag), Bytes::from(build_content(1, length)).into());
        Ok(FileSetPart { path, base_etag, lease_epoch: None, attributes: Default::default(), change, body })
    });
    drives[0].write_file_set(Box::pin(futures::stream::iter(parts)), WriteOptions::default()).await?;
    wait_for_download(&drives[4]).await?;
    for _ in 0..2 {
        assert_eq!(list_pinned_versions(&drives[4], "maps", Consistency::Local).await?, ["a 1", "b 1"]);
    }
    Ok(())
}

#[tokio::test]
async fn file_that_has_moved_out_of_a_pin_into_a_deleted_directory_is_not_listed_offline() -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    let build_options = |etag| WriteOptions { base_etag: Some(etag), ..WriteOptions::default() };
    let directory = writer.create_directory(&parse_path("outside"), WriteOptions::default()).await?;
    move_path(writer, "maps/a", "outside/a").await?;
    wait_for_pinned_bytes(laptop, 5).await?;
    let moved = writer.get_info(&parse_path("outside/a"), build_read_options(Consistency::Latest)).await?;
    writer.delete_file(&moved.path, build_options(moved.etag)).await?;
    writer.remove_directory(&directory.path, build_options(directory.etag)).await?;
    assert!(laptop.get_info(&directory.path, build_read_options(Consistency::Latest)).await.is_err());

    restart_laptop_offline(&fleet, laptop).await?;
    assert_eq!(list_pinned_versions(laptop, "maps", Consistency::Offline).await?, ["b 1"]);
    Ok(())
}

#[tokio::test]
async fn previous_tree_ends_when_a_client_leases_a_file_of_the_new_one() -> Result<()> {
    let (fleet, drives) = launch_replaced_pin().await?;
    let laptop = &drives[4];
    laptop.acquire_lease(&parse_path("maps/a"), LONG_TIMEOUT, WriteOptions::default()).await?;
    restart_laptop_offline(&fleet, laptop).await?;
    let result = read_file(laptop, "maps/b", build_read_options(Consistency::Offline)).await;
    assert!(matches!(result, Err(DriveError::Unavailable(_))));
    Ok(())
}

#[tokio::test]
async fn file_whose_read_has_found_nothing_does_not_return_offline() -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    fleet.peers[4].kill()?;
    move_path(writer, "maps/a", "maps/final").await?;
    let moved = writer.get_info(&parse_path("maps/final"), build_read_options(Consistency::Latest)).await?;
    save_file(writer, "maps/final", Some(&moved), &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    fleet.peers[4].start()?;
    wait_for_download(laptop).await?;
    let read = fleet.peers[4].client.read("maps/a").with_consistency(meshdrive_testbed::Consistency::Latest);
    assert_eq!(read.await.err().as_ref().and_then(|error| error.get_code()), Some("not_found"));

    restart_laptop_offline(&fleet, laptop).await?;
    let offline = build_read_options(Consistency::Offline);
    assert!(matches!(read_file(laptop, "maps/a", offline).await, Err(DriveError::NotFound { .. })));
    assert_eq!(read_file(laptop, "maps/b", offline).await?, b"first");
    assert!(!list_pinned_versions(laptop, "maps", Consistency::Offline).await?.contains(&"a 1".to_owned()));
    Ok(())
}

#[tokio::test]
async fn previous_tree_ends_when_a_reply_shows_the_new_one() -> Result<()> {
    const REQUESTS: [&str; 9] = ["head", "info", "list", "parent", "history", "missing", "refusal", "event", "control"];
    let (fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop, latest) = (&drives[0], &drives[4], build_read_options(Consistency::Latest));
    for request in REQUESTS {
        save_file(writer, &format!("maps/{request}/current/withdrawn"), None, b"first").await?;
        save_file(writer, &format!("staging/{request}/a"), None, b"second").await?;
        save_file(writer, &format!("staging/{request}/b"), None, &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    }
    wait_for_pinned_bytes(laptop, 10 + 5 * REQUESTS.len() as u64).await?;
    let mut events = laptop.subscribe_events("maps/event/").await?;
    for request in REQUESTS {
        let current = format!("maps/{request}/current");
        move_path(writer, &current, &format!("archive-{request}")).await?;
        move_path(writer, &format!("staging/{request}"), &current).await?;
    }
    retry_until_ok(LONG_TIMEOUT, async || {
        let pin = laptop.list_pins().await?.remove(0);
        ensure!(pin.total_bytes > (REQUESTS.len() * 100 * DOWNLOAD_RATE) as u64, "{pin:?}");
        Ok(())
    })
    .await?;
    laptop.open_file(&parse_path("maps/head/current/a"), latest).await?;
    laptop.get_info(&parse_path("maps/info/current/a"), latest).await?;
    list_names(laptop, "maps/list/current").await?;
    list_names(laptop, "maps/parent").await?;
    laptop.list_history(&parse_path("maps/history/current/a"), Default::default(), latest).await?;
    assert!(laptop.get_info(&parse_path("maps/missing/current/withdrawn"), latest).await.is_err());
    assert!(save_file(laptop, "maps/refusal/current/a", None, b"refused").await.is_err());
    tokio::time::timeout(LONG_TIMEOUT, events.try_next()).await??;

    restart_laptop_offline(&fleet, laptop).await?;
    for request in REQUESTS {
        let path = format!("maps/{request}/current/withdrawn");
        let result = read_file(laptop, &path, build_read_options(Consistency::Offline)).await;
        match request {
            "control" => assert_eq!(result?, b"first"),
            _ => assert!(matches!(result, Err(DriveError::NotFound { .. })), "{path}: {result:?}"),
        }
    }
    Ok(())
}

#[tokio::test]
async fn previous_tree_outlasts_a_read_of_the_past_and_an_offline_history() -> Result<()> {
    let (fleet, drives) = launch_replaced_pin().await?;
    let (laptop, latest) = (&drives[4], build_read_options(Consistency::Latest));
    let past = ReadOptions { at: Some(drives[0].get_info(&parse_path("archive/b"), latest).await?.saved_ns), ..latest };
    assert_eq!(read_file(laptop, "maps/a", past).await?, b"first");
    laptop.list_directory(&parse_path("maps"), Default::default(), past).await?;

    restart_laptop_offline(&fleet, laptop).await?;
    let offline = build_read_options(Consistency::Offline);
    let history = laptop.list_history(&parse_path("maps/a"), Default::default(), offline).await;
    assert!(matches!(history, Err(DriveError::Unavailable(_))), "{history:?}");
    assert_first_tree(laptop, "maps").await
}

#[tokio::test]
async fn offline_listings_above_a_previous_tree_agree_with_it() -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop, offline) = (&drives[0], &drives[4], build_read_options(Consistency::Offline));
    laptop.remove_pin(&parse_path("maps")).await?;
    for name in ["a", "b"] {
        save_file(writer, &format!("site/maps/{name}"), None, b"first").await?;
    }
    laptop.add_pin(&parse_path("site/maps")).await?;
    wait_for_pinned_bytes(laptop, 10).await?;
    let get_directory_id = async |path| laptop.get_info(&parse_path(path), offline).await.map(|info| info.directory_id);
    let expected_ids = [get_directory_id("site").await?, get_directory_id("site/maps").await?];
    save_file(writer, "staging/maps/b", None, &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    move_path(writer, "site", "archive").await?;
    move_path(writer, "staging", "site").await?;
    wait_for_download(laptop).await?;

    restart_laptop_offline(&fleet, laptop).await?;
    for ((parent, name), expected_id) in [("", "site"), ("site", "maps")].into_iter().zip(expected_ids) {
        let page = laptop.list_directory(&parse_path(parent), Default::default(), offline).await?;
        let entry = page.entries.iter().find(|entry| entry.name == name).context("the directory is not listed")?;
        assert_eq!(entry.directory_id, expected_id);
        assert_eq!(laptop.get_info(&parse_path(parent).join(name)?, offline).await?.directory_id, expected_id);
    }
    assert_first_tree(laptop, "site/maps").await
}

#[tokio::test]
async fn previous_tree_lists_a_file_that_was_listed_but_not_downloaded() -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    save_file(writer, "maps/large", None, &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    laptop.list_directory(&parse_path("maps"), Default::default(), build_read_options(Consistency::Latest)).await?;
    save_file(writer, "staging/b", None, &build_content(2, 200 * DOWNLOAD_RATE)).await?;
    move_path(writer, "maps", "archive").await?;
    move_path(writer, "staging", "maps").await?;
    retry_until_ok(LONG_TIMEOUT, async || {
        let pin = laptop.list_pins().await?.remove(0);
        ensure!(pin.total_bytes == 200 * DOWNLOAD_RATE as u64 && pin.local_bytes > 0, "{pin:?}");
        Ok(())
    })
    .await?;

    restart_laptop_offline(&fleet, laptop).await?;
    assert_eq!(list_pinned_versions(laptop, "maps", Consistency::Offline).await?, ["a 1", "b 1", "large 0"]);
    Ok(())
}

#[tokio::test]
async fn file_that_was_read_just_before_a_crash_is_readable_offline() -> Result<()> {
    let (fleet, drives) = launch_drives(FleetSpec::new(1, 4, 1)).await?;
    let (laptop, content) = (&drives[4], build_content(1, 2 << 20));
    save_file(&drives[0], "plan", None, &content).await?;
    assert!(read_file(laptop, "plan", build_read_options(Consistency::Latest)).await? == content);
    fleet.peers[4].kill()?;
    fleet.peers[..4].iter().try_for_each(|server| server.kill())?;
    fleet.peers[4].start()?;
    retry_until_ok(LONG_TIMEOUT, || laptop.list_pins()).await?;
    assert!(read_file(laptop, "plan", build_read_options(Consistency::Offline)).await? == content);
    Ok(())
}

#[tokio::test]
async fn reads_of_a_replaced_directory_never_return_the_archived_one() -> Result<()> {
    let (_fleet, drives) = launch_replaced_pin().await?;
    let laptop = &drives[4];
    let archived = laptop.get_info(&parse_path("archive/a"), build_read_options(Consistency::Latest)).await?;
    save_file(laptop, "archive/a", Some(&archived), b"never saved in maps").await?;
    for consistency in [Consistency::Latest, Consistency::Offline] {
        assert_eq!(read_file(laptop, "maps/a", build_read_options(consistency)).await?, b"second");
    }
    Ok(())
}

#[tokio::test]
async fn listing_shows_the_pinned_versions_after_a_restart_and_a_save_by_rename() -> Result<()> {
    let (fleet, drives, [overwritten, replaced]) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    fleet.peers[4].kill()?;
    fleet.peers[4].start()?;
    wait_for_pinned_bytes(laptop, 10).await?;
    save_file(writer, "maps/a", Some(&overwritten), &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    let temporary = save_file(writer, "maps/b.tmp", None, &build_content(2, 100 * DOWNLOAD_RATE)).await?;
    let (from_etag, to_etag) = (Some(temporary.etag), Some(replaced.etag));
    let request = MoveRequest { from: temporary.path, to: replaced.path, from_etag, to_etag, ..Default::default() };
    writer.move_entry(request, WriteOptions::default()).await?;
    retry_until_ok(LONG_TIMEOUT, async || {
        let pin = laptop.list_pins().await?.remove(0);
        ensure!(pin.total_bytes == 200 * DOWNLOAD_RATE as u64, "{pin:?}");
        Ok(())
    })
    .await?;
    assert_eq!(list_pinned_versions(laptop, "maps", Consistency::Local).await?, ["a 1", "b 1"]);
    Ok(())
}

#[tokio::test]
async fn listing_shows_the_newest_version_of_a_file_beside_a_pin() -> Result<()> {
    let (_fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    let mut base = None;
    for expected in ["notes 1", "notes 2"] {
        base = Some(save_file(writer, "notes", base.as_ref(), expected.as_bytes()).await?);
        retry_until_ok(LONG_TIMEOUT, async || {
            let entries = list_pinned_versions(laptop, "", Consistency::Local).await?;
            ensure!(entries == ["maps 1", expected], "{entries:?}");
            Ok(())
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn pin_downloads_a_log_that_keeps_growing() -> Result<()> {
    const LENGTH: usize = 8 << 20;
    let mut spec = FleetSpec::new(1, 4, 1);
    // One chunk of the default size takes longer than the time between two appends.
    spec.peers[4].download_limit = Some(500_000);
    let fleet = Fleet::launch(env!("CARGO_BIN_EXE_meshdrive"), spec).await?;
    let connect_drive = |index: usize| HttpDrive::from_data_directory(&fleet.peers[index].data_directory);
    let (writer, laptop) = (&connect_drive(0)?, &connect_drive(4)?);
    let path = save_file(writer, "log", None, &build_content(1, LENGTH)).await?.path;
    laptop.add_pin(&path).await?;
    let append_lines = async {
        loop {
            writer.write_file(&path, WriteMode::Append, Bytes::from("line").into(), WriteOptions::default()).await?;
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
    };
    let wait_for_log = retry_until_ok(LONG_TIMEOUT, async || {
        let pin = laptop.list_pins().await?.remove(0);
        ensure!(pin.local_bytes >= LENGTH as u64 - (2 << 20), "{pin:?}");
        Ok(())
    });
    tokio::select! {
        result = append_lines => result,
        result = wait_for_log => result,
    }
}

/// Moves `maps/a` through `paths`, and overwrites it at the last with a file that downloads for minutes, while the laptop is off.
async fn move_and_overwrite(fleet: &Fleet, drives: &[HttpDrive], paths: &[&str]) -> Result<()> {
    fleet.peers[4].kill()?;
    let mut path = "maps/a";
    for destination in paths {
        move_path(&drives[0], std::mem::replace(&mut path, destination), destination).await?;
    }
    let moved = drives[0].get_info(&parse_path(path), build_read_options(Consistency::Latest)).await?;
    save_file(&drives[0], path, Some(&moved), &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    fleet.peers[4].start()?;
    wait_for_download(&drives[4]).await
}

/// Reads `path` without servers, after several rechecks of the pins.
async fn read_moved_version(fleet: &Fleet, laptop: &HttpDrive, path: &str) -> Result<Vec<u8>> {
    let options = ReadOptions { prefer_pinned: true, ..build_read_options(Consistency::Offline) };
    // Polling `path` would show the client its new version, and no status tells when the pin has the moved one.
    tokio::time::sleep(std::time::Duration::from_secs(8)).await;
    restart_laptop_offline(fleet, laptop).await?;
    Ok(read_file(laptop, path, options).await?)
}

#[tokio::test]
async fn file_that_is_moved_to_another_pin_and_changed_is_readable_offline() -> Result<()> {
    check_move_to_another_pin(&["plans/a"]).await
}

#[tokio::test]
async fn file_that_is_moved_to_another_pin_in_steps_and_changed_is_readable_offline() -> Result<()> {
    check_move_to_another_pin(&["maps/renamed", "unpinned", "plans/a"]).await
}

async fn check_move_to_another_pin(paths: &[&str]) -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    drives[0].create_directory(&parse_path("plans"), WriteOptions::default()).await?;
    drives[4].add_pin(&parse_path("plans")).await?;
    move_and_overwrite(&fleet, &drives, paths).await?;
    assert_eq!(read_moved_version(&fleet, &drives[4], "plans/a").await?, b"first");
    Ok(())
}

#[tokio::test]
async fn changed_file_whose_old_name_was_not_found_is_readable_offline_under_its_new_name() -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    move_and_overwrite(&fleet, &drives, &["maps/final"]).await?;
    let result = fleet.peers[4].client.read("maps/a").await;
    assert_eq!(result.err().as_ref().and_then(|error| error.get_code()), Some("not_found"));
    assert_eq!(read_moved_version(&fleet, &drives[4], "maps/final").await?, b"first");
    Ok(())
}

#[tokio::test]
async fn directory_that_is_filled_after_it_has_replaced_another_keeps_the_previous_tree() -> Result<()> {
    let (fleet, drives, _) = launch_slow_pin().await?;
    let (writer, laptop) = (&drives[0], &drives[4]);
    save_file(writer, "maps/cad/plan", None, b"first").await?;
    wait_for_pinned_bytes(laptop, 15).await?;
    move_path(writer, "maps/cad", "backup").await?;
    writer.create_directory(&parse_path("maps/cad"), WriteOptions::default()).await?;
    // The pin handles this file after the empty directory.
    save_file(writer, "maps/marker", None, b"1").await?;
    retry_until_ok(LONG_TIMEOUT, async || {
        let pin = laptop.list_pins().await?.remove(0);
        ensure!((pin.local_bytes, pin.total_bytes) == (11, 11), "{pin:?}");
        Ok(())
    })
    .await?;
    save_file(writer, "maps/cad/plan", None, &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    wait_for_download(laptop).await?;

    restart_laptop_offline(&fleet, laptop).await?;
    assert_eq!(read_file(laptop, "maps/cad/plan", build_read_options(Consistency::Offline)).await?, b"first");
    Ok(())
}

#[tokio::test]
async fn offline_read_just_after_a_disconnection_gets_the_pinned_version() -> Result<()> {
    let (fleet, drives, [first, _]) = launch_slow_pin().await?;
    save_file(&drives[0], "maps/a", Some(&first), &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    wait_for_download(&drives[4]).await?;
    fleet.peers[..4].iter().try_for_each(|server| server.pause())?;
    let read = fleet.peers[4].client.read("maps/a").with_consistency(meshdrive_testbed::Consistency::Offline);
    assert_eq!(read.with_timeout(std::time::Duration::from_secs(2)).await?.bytes, "first");
    Ok(())
}
