//! Moves, and creations that race the removal of their directory.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{
    Administration, Drive, DriveError, DriveResult, Etag, FileSetPart, MoveRequest, PartChange, Role, VersionInfo,
    WriteOptions,
};
use meshdrive_testbed::{FleetSpec, retry_until_ok};

use crate::support::{LONG_TIMEOUT, build_content, launch_drives, list_names, parse_path, read_latest, save_file};

fn build_move(from: &VersionInfo, to: &str) -> MoveRequest {
    MoveRequest { from: from.path.clone(), to: parse_path(to), from_etag: Some(from.etag), ..Default::default() }
}

async fn move_entry(drive: &HttpDrive, from: &VersionInfo, to: &str) -> DriveResult<VersionInfo> {
    drive.move_entry(build_move(from, to), WriteOptions::default()).await
}

#[tokio::test]
async fn file_move_continues_the_history_of_its_destination() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 1)).await?;
    let content = build_content(1, 50_000);
    let original = save_file(&drives[4], "plans/site.dwg", None, b"old").await?;
    let temporary = save_file(&drives[4], "tmp/save.tmp", None, &content).await?;
    let refusal = move_entry(&drives[0], &temporary, "plans/site.dwg").await;
    assert!(matches!(refusal, Err(DriveError::PreconditionRequired(_))), "{refusal:?}");

    let request = MoveRequest { to_etag: Some(original.etag), ..build_move(&temporary, "plans/site.dwg") };
    let options = WriteOptions { idempotency_key: Some("move-1".into()), ..WriteOptions::default() };
    let moved = drives[0].move_entry(request.clone(), options.clone()).await?;
    assert_eq!((moved.version, &moved.file_id), (2, &original.file_id));
    assert_eq!(drives[1].move_entry(request, options).await?, moved);
    assert_eq!(read_latest(&drives[4], "plans/site.dwg").await?, content);
    assert!(matches!(
        read_latest(&drives[4], "tmp/save.tmp").await,
        Err(DriveError::NotFound { version: Some(2), .. })
    ));

    move_entry(&drives[4], &moved, "plans/Site.DWG").await?;
    assert_eq!(list_names(&drives[1], "plans").await?, ["Site.DWG"]);
    assert_eq!(read_latest(&drives[1], "plans/site.dwg").await?, content);
    Ok(())
}

#[tokio::test]
async fn file_set_sent_through_two_peers_succeeds_on_both() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 0)).await?;
    for round in 0..40_u64 {
        let save_set = async |drive: &HttpDrive, delay_ms| {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            let parts = ["shp", "dbf"].map(|extension| {
                let (path, body) = (parse_path(&format!("{round}.{extension}")), Bytes::from(extension).into());
                Ok(FileSetPart {
                    path,
                    base_etag: None,
                    lease_epoch: None,
                    attributes: Default::default(),
                    change: Default::default(),
                    body,
                })
            });
            let options = WriteOptions { idempotency_key: Some(round.to_string()), ..WriteOptions::default() };
            drive.write_file_set(Box::pin(futures::stream::iter(parts)), options).await
        };
        let (first, second) = tokio::try_join!(save_set(&drives[0], 0), save_set(&drives[1], round))?;
        assert_eq!(first, second);
    }
    Ok(())
}

#[tokio::test]
async fn file_set_edits_and_deletes_files_all_or_none() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 0)).await?;
    let save_set = async |parts: Vec<(&str, Option<&Etag>, PartChange, &'static str)>| {
        let parts = parts.into_iter().map(|(path, etag, change, body)| {
            let (path, base_etag, body) = (parse_path(path), etag.cloned(), Bytes::from(body).into());
            Ok(FileSetPart { path, base_etag, lease_epoch: None, attributes: Default::default(), change, body })
        });
        drives[0].write_file_set(Box::pin(futures::stream::iter(Vec::from_iter(parts))), WriteOptions::default()).await
    };
    let old = save_set(["a", "b", "c"].map(|path| (path, None, PartChange::Replace, "old")).into()).await?;
    let create_changes = |deleted_etag| {
        vec![
            ("a", Some(&old[0].etag), PartChange::Edit { ranges: Vec::new(), size: 3 }, ""),
            ("b", Some(&old[1].etag), PartChange::Edit { ranges: vec![[2, 4]], size: 4 }, "XY"),
            ("c", Some(deleted_etag), PartChange::Delete, ""),
        ]
    };
    assert!(matches!(save_set(create_changes(&old[0].etag)).await, Err(DriveError::StaleVersion(_))));
    assert_eq!(read_latest(&drives[1], "b").await?, "old".as_bytes());

    let new = save_set(create_changes(&old[2].etag)).await?;
    assert_eq!(
        Vec::from_iter(new.iter().map(|info| (info.version, info.deleted))),
        [(2, false), (2, false), (2, true)]
    );
    assert_eq!(read_latest(&drives[1], "a").await?, "old".as_bytes());
    assert_eq!(read_latest(&drives[1], "b").await?, "olXY".as_bytes());
    assert!(read_latest(&drives[1], "c").await.is_err());
    Ok(())
}

#[tokio::test]
async fn crossing_directory_moves_form_no_cycle() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 0)).await?;
    for round in 0..10 {
        let create_directory = async |name| {
            save_file(&drives[0], &format!("{round}/{name}/file"), None, b"content").await?;
            drives[0].create_directory(&parse_path(&format!("{round}/{name}")), WriteOptions::default()).await
        };
        let (north, south) = (create_directory("north").await?, create_directory("south").await?);
        let destinations = [format!("{round}/south/north"), format!("{round}/north/south")];
        let results = tokio::join!(
            move_entry(&drives[1], &north, &destinations[0]),
            move_entry(&drives[2], &south, &destinations[1])
        );
        assert!(results.0.is_ok() || results.1.is_ok(), "{results:?}");
        // A move that begins after the other has ended creates its parent again, and takes the other directory along.
        let is_north_last = read_latest(&drives[3], &format!("{round}/south/north/file")).await.is_ok();
        let expected_directories = match (results.0.is_ok(), results.1.is_ok()) {
            (true, false) => ["south", "south/north"],
            (false, _) => ["north", "north/south"],
            (true, true) if is_north_last => ["south/north", "south/north/south"],
            (true, true) => ["north/south", "north/south/north"],
        };
        for directory in expected_directories {
            assert_eq!(read_latest(&drives[3], &format!("{round}/{directory}/file")).await?, b"content");
        }
    }
    Ok(())
}

#[tokio::test]
async fn file_created_in_a_removed_directory_stays_reachable() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 0)).await?;
    race_creations_with_removals(&drives[0], &drives[1]).await
}

#[tokio::test]
async fn orphan_is_recovered_when_its_acceptors_cannot_write() -> Result<()> {
    let mut spec = FleetSpec::new(2, 5, 0);
    spec.extra.insert("shard_count".to_owned(), 2.into());
    spec.peers[1..].iter_mut().for_each(|peer| peer.member = "storage".to_owned());
    let (_fleet, drives) = launch_drives(spec).await?;
    drives[0].set_role("storage", Role::Reader, LONG_TIMEOUT.into()).await?;
    drives[0].set_draining("server-0", true, LONG_TIMEOUT.into()).await?;
    retry_until_ok(LONG_TIMEOUT, async || {
        ensure!(drives[0].list_peers().await?[0].shard_count == 0);
        Ok(())
    })
    .await?;
    race_creations_with_removals(&drives[0], &drives[0]).await
}

async fn race_creations_with_removals(creator: &HttpDrive, remover: &HttpDrive) -> Result<()> {
    for (directory, is_name_taken) in [("removed", false), ("replaced", true)] {
        // The upload resolves its directory after its first chunk, and commits when the sender is dropped.
        let (sender, receiver) = futures::channel::mpsc::unbounded();
        let content = build_content(2, 20_000);
        sender.unbounded_send(Ok(content.clone().into()))?;
        let body = meshdrive_core::interface::Body { stream: Box::pin(receiver), length: None };
        let path = parse_path(&format!("{directory}/late"));
        let options = WriteOptions { timeout: LONG_TIMEOUT, ..WriteOptions::default() };
        let upload = creator.write_file(&path, meshdrive_core::interface::WriteMode::Replace, body, options);
        let removal = async {
            let remove_directory =
                async || anyhow::Ok(remover.remove_directory(&parse_path(directory), Default::default()).await?);
            retry_until_ok(LONG_TIMEOUT, remove_directory).await?;
            if is_name_taken {
                save_file(remover, directory, None, b"a file").await?;
            }
            drop(sender);
            anyhow::Ok(())
        };
        let (saved, removed) = tokio::join!(upload, removal);
        removed.and(saved.map_err(Into::into))?;
        retry_until_ok(LONG_TIMEOUT, async || {
            let parent = match is_name_taken {
                true => format!(
                    "lost+found/{}",
                    list_names(remover, "lost+found").await?.first().map_or("none", |name| name)
                ),
                false => directory.to_owned(),
            };
            ensure!(list_names(remover, &parent).await? == ["late"]);
            ensure!(read_latest(remover, &format!("{parent}/late")).await? == content);
            Ok(())
        })
        .await?;
    }
    Ok(())
}
