//! What a peer answers when it has lost its servers.

use std::time::Duration;

use anyhow::Result;
use meshdrive_core::interface::{Consistency, Drive, DriveError, PageRequest, ReadOptions};
use meshdrive_testbed::FleetSpec;

use crate::past_trees::move_path;
use crate::pinned_versions::{DOWNLOAD_RATE, launch_slow_pin, restart_laptop_offline};
use crate::pins::wait_for_pinned_bytes;
use crate::support::{
    LONG_TIMEOUT, build_content, build_read_options, launch_drives, list_names, parse_path, read_file, read_latest,
    save_file,
};

fn build_offline_options() -> ReadOptions {
    ReadOptions { timeout: Duration::from_secs(1), ..build_read_options(Consistency::Offline) }
}

#[tokio::test]
async fn pinned_version_is_readable_until_content_of_a_newer_one_was_read() -> Result<()> {
    let (fleet, drives, bases) = launch_slow_pin().await?;
    let laptop = &drives[4];
    for base in &bases {
        save_file(&drives[0], base.path.as_str(), Some(base), &build_content(1, 100 * DOWNLOAD_RATE)).await?;
    }
    list_names(laptop, "maps").await?;
    let reader = laptop.open_file(&parse_path("maps/b"), ReadOptions::default()).await?;
    drop(reader.read_range(0..1, LONG_TIMEOUT).await?);

    restart_laptop_offline(&fleet, laptop).await?;
    let offline = build_offline_options();
    let (prefer_pinned, exact) =
        (ReadOptions { prefer_pinned: true, ..offline }, ReadOptions { version: Some(1), ..offline });
    for options in [offline, prefer_pinned, exact] {
        assert_eq!(read_file(laptop, "maps/a", options).await?, b"first");
    }
    let page = laptop.list_directory(&parse_path("maps"), PageRequest::default(), prefer_pinned).await?;
    assert_eq!(page.entries.iter().map(|entry| entry.version).collect::<Vec<_>>(), [Some(1), None]);
    assert_eq!(read_file(laptop, "maps/b", exact).await?, b"first");
    let min_version = ReadOptions { min_version: 2, ..offline };
    for (path, options) in [("maps/b", offline), ("maps/b", prefer_pinned), ("maps/a", min_version)] {
        assert!(matches!(read_file(laptop, path, options).await, Err(DriveError::Unavailable(_))), "{options:?}");
    }
    Ok(())
}

#[tokio::test]
async fn read_after_a_crash_is_not_older_than_a_read_or_save_before_it() -> Result<()> {
    for is_own_save in [false, true] {
        let (fleet, drives) = launch_drives(FleetSpec::new(1, 4, 1)).await?;
        let laptop = &drives[4];
        let first = save_file(&drives[0], "file", None, b"first").await?;
        laptop.add_pin(&parse_path("other")).await?;
        read_latest(laptop, "file").await?;
        // Any sync makes the first read durable.
        laptop.remove_pin(&parse_path("other")).await?;
        save_file(if is_own_save { laptop } else { &drives[0] }, "file", Some(&first), b"").await?;
        if !is_own_save {
            assert_eq!(read_latest(laptop, "file").await?, b"");
        }
        fleet.peers[4].kill()?;
        restart_laptop_offline(&fleet, laptop).await?;
        assert_eq!(laptop.get_info(&first.path, build_offline_options()).await?.version, 2);
    }
    Ok(())
}

#[tokio::test]
async fn moved_file_without_reachable_content_is_listed_under_one_name() -> Result<()> {
    let (fleet, drives) = launch_drives(FleetSpec::new(1, 4, 1)).await?;
    let laptop = &drives[4];
    save_file(&drives[0], "d/old", None, &build_content(1, 2_000_000)).await?;
    move_path(&drives[0], "d/old", "d/new").await?;
    // The pin stores the heads of `d` without showing them.
    save_file(&drives[0], "d/pinned/file", None, b"pinned").await?;
    laptop.add_pin(&parse_path("d/pinned")).await?;
    wait_for_pinned_bytes(laptop, 6).await?;

    restart_laptop_offline(&fleet, laptop).await?;
    let page = laptop.list_directory(&parse_path("d"), PageRequest::default(), build_offline_options()).await?;
    let entries: Vec<_> = page.entries.iter().map(|entry| (&*entry.name, entry.available)).collect();
    assert_eq!(entries, [("new", false), ("pinned", true)]);
    Ok(())
}

#[tokio::test]
async fn path_from_the_root_to_a_pin_can_be_listed() -> Result<()> {
    let (fleet, drives) = launch_drives(FleetSpec::new(1, 4, 1)).await?;
    let (laptop, path) = (&drives[4], "sites/perth/maps/a");
    save_file(&drives[0], path, None, b"map").await?;
    laptop.add_pin(&parse_path(path)).await?;
    wait_for_pinned_bytes(laptop, 3).await?;

    restart_laptop_offline(&fleet, laptop).await?;
    for (directory, name) in [("", "sites"), ("sites", "perth"), ("sites/perth", "maps"), ("sites/perth/maps", "a")] {
        let page =
            laptop.list_directory(&parse_path(directory), PageRequest::default(), build_offline_options()).await?;
        assert_eq!(
            page.entries.iter().map(|entry| (&*entry.name, entry.available)).collect::<Vec<_>>(),
            [(name, true)]
        );
    }
    Ok(())
}
