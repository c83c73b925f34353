//! Calls and retries whose path leads to another log after the move of a directory.

use meshdrive_consensus::paxos::messages::{FastAccept, ReadLog};
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{Attributes, Etag, FileSetPart, PageRequest, PartChange};

use super::*;
use crate::Services;

const STALE_SERVER: PeerId = PeerId(3);

fn build_keyed_options(base: Option<&VersionInfo>) -> WriteOptions {
    let base_etag = base.map(|base| base.etag);
    WriteOptions { base_etag, idempotency_key: Some("key".to_owned()), ..WriteOptions::default() }
}

async fn read_latest(cluster: &Cluster, peer: PeerId, path: &str) -> DriveResult<VersionInfo> {
    let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
    cluster.get_services(peer).unwrap().namespace.get_info(&parse_path(path), None, policy).await
}

async fn list_etags(cluster: &Cluster, path: &str) -> Vec<(String, Option<Etag>)> {
    let (services, policy) =
        (cluster.get_services(SERVER).unwrap(), ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT));
    let page = services.namespace.list_directory(&parse_path(path), &PageRequest::default(), policy).await.unwrap();
    page.entries.into_iter().map(|entry| (entry.name, entry.etag)).collect()
}

/// Saves `paths` as one set. Each has the base at the same index of `bases`, if there is one.
async fn save_set(
    services: &Services,
    paths: &[&str],
    bases: &[VersionInfo],
    options: WriteOptions,
) -> DriveResult<Vec<VersionInfo>> {
    let parts = paths.iter().enumerate().map(|(index, path)| {
        Ok(FileSetPart {
            path: parse_path(path),
            base_etag: bases.get(index).map(|base| base.etag),
            lease_epoch: None,
            attributes: Attributes::default(),
            change: PartChange::Replace,
            body: Bytes::from("part").into(),
        })
    });
    services.saver.save_file_set(stream::iter(Vec::from_iter(parts)).boxed(), options).await
}

/// Makes the write with `index` below `job`, where `old` is the version that `job/f` had before the move.
async fn run_write(services: &Services, index: usize, old: &VersionInfo) -> DriveResult<()> {
    let (namespace, path) = (&services.namespace, parse_path("job/f"));
    let options = WriteOptions { base_etag: Some(old.etag), ..WriteOptions::default() };
    let save_file = async |path, mode, options| {
        services.saver.save_file(&parse_path(path), mode, Bytes::from("x").into(), options).await.map(drop)
    };
    let request = MoveRequest { from: path.clone(), from_etag: options.base_etag, ..MoveRequest::default() };
    match index {
        0 => save_file("job/f", WriteMode::Replace, options).await,
        1 => save_file("job/f", WriteMode::Restore { version: 1 }, options).await,
        2 => namespace.begin_write(&path, BaseRule::Required, options).await?.commit_deletion().await.map(drop),
        3 => namespace.move_entry(MoveRequest { to: parse_path("job/g"), ..request }, options).await.map(drop),
        4 => {
            save_set(services, &["job/f", "job/g"], std::slice::from_ref(old), WriteOptions::default()).await.map(drop)
        }
        5 => namespace.acquire_lease(&path, DEFAULT_TIMEOUT, options).await.map(drop),
        6 => save_file("job/f", WriteMode::Append, WriteOptions::default()).await,
        7 => save_file("job/new", WriteMode::Replace, WriteOptions::default()).await,
        8 => save_file("job/sub/new", WriteMode::Replace, build_keyed_options(None)).await,
        9 => namespace.create_directory(&parse_path("job/sub"), WriteOptions::default()).await.map(drop),
        _ => {
            let write = namespace.begin_write(&path, BaseRule::OptionalButExists, WriteOptions::default()).await?;
            write.commit_attributes().await.map(drop)
        }
    }
}

#[test]
fn no_write_of_a_peer_that_missed_a_move_changes_the_moved_directory() -> DriveResult<()> {
    for (peer, index) in [STALE_SERVER, LAPTOP].into_iter().flat_map(|peer| (0..=10).map(move |index| (peer, index))) {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        simulation.block_on(async {
            let old = append_body(&cluster, peer, "job/f", WriteOptions::default()).await?;
            simulation.sleep(Duration::from_secs(2)).await;
            read_latest(&cluster, peer, "job/f").await?;
            simulation.isolate_peer(peer);
            move_directory(&cluster, SERVER, "job", "archive").await?;
            append_body(&cluster, SERVER, "job/f", WriteOptions::default()).await?;
            let expected = list_etags(&cluster, "archive").await;
            simulation.heal_network();
            let result = run_write(&cluster.get_services(peer).unwrap(), index, &old).await;
            match index {
                0..=5 => assert!(matches!(result, Err(DriveError::StaleVersion(_))), "write {index}: {result:?}"),
                _ => assert_eq!(result, Ok(()), "write {index}"),
            }
            assert_eq!(list_etags(&cluster, "archive").await, expected, "write {index} on {peer}");
            Ok::<_, DriveError>(())
        })?;
        assert_eq!(cluster.checker.take_results().0, None);
    }
    Ok(())
}

#[test]
fn latest_read_returns_no_version_that_was_saved_after_its_directory_moved() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(append_body(&cluster, SERVER, "job/f", WriteOptions::default()))?;
    simulation.run_for(DEFAULT_TIMEOUT);
    simulation.set_message_filter(|message| {
        let log = message.decode_request::<Envelope<ReadLog>>().map(|request| request.body.log);
        let is_file = matches!(log, Some(LogId::File(file_key)) if file_key.directory != DirectoryId::ROOT);
        if is_file && message.source == LAPTOP { Verdict::Hold } else { Verdict::Deliver }
    });
    let rival = async {
        simulation.sleep(Duration::from_secs(1)).await;
        move_directory(&cluster, SERVER, "job", "archive").await.unwrap();
        append_body(&cluster, SERVER, "archive/f", WriteOptions::default()).await.unwrap();
        simulation.clear_message_filter();
        simulation.release_held_messages();
    };
    let (result, ()) = simulation.block_on(futures::future::join(read_latest(&cluster, LAPTOP, "job/f"), rival));
    assert!(matches!(result, Err(DriveError::NotFound { .. })), "{result:?}");
    Ok(())
}

#[test]
fn retry_after_many_moves_applies_once_although_the_first_call_commits_late() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(async {
        let write = begin_append(&cluster, LAPTOP, "x/f", build_keyed_options(None)).await;
        for index in 0..6 {
            move_directory(&cluster, SERVER, "x", &format!("old-{index}")).await?;
        }
        append_with_key(&cluster, cluster.plan.topology.get_sibling(LAPTOP), "x/f").await?;
        let late = write.await;
        assert!(matches!(late, Err(DriveError::Unavailable(_))), "{late:?}");
        assert_eq!(list_etags(&cluster, "old-0").await, []);
        Ok(())
    })
}

#[test]
fn slow_creation_applies_once_after_many_rotations() -> DriveResult<()> {
    const ROTATION_COUNT: usize = 45;
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let count_logs = || cluster.checker.lock_model().list_file_keys().len();
    simulation.block_on(async {
        let write = begin_append(&cluster, LAPTOP, "x/f", build_keyed_options(None)).await;
        for index in 0..ROTATION_COUNT {
            move_directory(&cluster, SERVER, "x", &format!("old-{index}")).await?;
        }
        let log_count = count_logs();
        append_with_key(&cluster, cluster.plan.topology.get_sibling(LAPTOP), "x/f").await?;
        assert!(count_logs() - log_count < ROTATION_COUNT);
        let late = write.await;
        assert!(matches!(late, Err(DriveError::Unavailable(_))), "{late:?}");
        assert_eq!(list_etags(&cluster, "old-0").await, []);
        Ok(())
    })
}

#[test]
fn move_during_an_upload_takes_along_a_file_whose_head_is_unknown_or_unsettled() -> DriveResult<()> {
    for (creator, delay) in [(SERVER, DEFAULT_TIMEOUT), (LAPTOP, Duration::ZERO)] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        simulation.block_on(async {
            let base = append_body(&cluster, creator, "x/f", WriteOptions::default()).await?;
            simulation.sleep(delay).await;
            let write = begin_append(&cluster, LAPTOP, "x/f", build_keyed_options(Some(&base))).await;
            simulation.sleep(Duration::from_secs(2)).await;
            move_directory(&cluster, SERVER, "x", "y").await?;
            assert_eq!(write.await?.etag, read_latest(&cluster, SERVER, "y/f").await?.etag);
            Ok::<_, DriveError>(())
        })?;
    }
    Ok(())
}

#[test]
fn attribute_changes_of_a_directory_block_no_distant_write_or_read_below_it() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(append_body(&cluster, SERVER, "x/y/f", WriteOptions::default()))?;
    (0..5).for_each(|index| simulation.set_latency(LAPTOP, PeerId(index), Duration::from_millis(300)));
    simulation.run_for(DEFAULT_TIMEOUT);
    let services = cluster.get_services(SERVER).unwrap();
    let _changes = cluster.world.spawn_on(SERVER, async move {
        for _ in 0..200 {
            let (path, options) = (parse_path("x"), WriteOptions::default());
            let write = services.namespace.begin_write(&path, BaseRule::OptionalButExists, options).await.unwrap();
            write.commit_attributes().await.unwrap();
            services.environment.sleep(Duration::from_millis(200)).await;
        }
    });
    simulation.block_on(append_body(&cluster, LAPTOP, "x/y/g", WriteOptions::default()))?;
    simulation.block_on(read_latest(&cluster, LAPTOP, "x/y/f")).map(drop)
}

#[test]
fn write_whose_retry_was_refused_after_a_move_is_never_applied() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(async {
        let base = append_body(&cluster, LAPTOP, "x/f", WriteOptions::default()).await?;
        let write = begin_append(&cluster, LAPTOP, "x/f", build_keyed_options(Some(&base))).await;
        move_directory(&cluster, SERVER, "x", "y").await?;
        let sibling = cluster.plan.topology.get_sibling(LAPTOP);
        let retry = append_body(&cluster, sibling, "x/f", build_keyed_options(Some(&base))).await;
        assert_eq!(retry, Err(DriveError::StaleVersion(None)));
        assert!(write.await.is_err());
        assert_eq!(read_latest(&cluster, SERVER, "y/f").await?.etag, base.etag);
        Ok(())
    })
}

#[test]
fn key_of_an_interrupted_write_is_usable_after_its_directory_has_moved_back() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let namespace = &cluster.get_services(LAPTOP).unwrap().namespace;
    simulation.block_on(async {
        move_directory(&cluster, LAPTOP, "x", "y").await?;
        namespace.begin_write(&parse_path("x/f"), BaseRule::Optional, build_keyed_options(None)).await?;
        namespace.remove_directory(&parse_path("x"), WriteOptions::default()).await?;
        move_directory(&cluster, LAPTOP, "y", "x").await?;
        append_with_key(&cluster, LAPTOP, "x/f").await.map(drop)
    })
}

#[test]
fn retry_of_a_set_or_restore_returns_its_result_after_a_move_and_creates_no_directory() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let writer = cluster.get_services(LAPTOP).unwrap();
    let get_etags = |versions: Vec<VersionInfo>| Vec::from_iter(versions.into_iter().map(|version| version.etag));
    simulation.block_on(async {
        // The moved directory has both files, only the first, or only the second. The last set has bases.
        for (paths, moved) in [(["a/1", "a/2"], "a"), (["b/1", "2"], "b"), (["1", "c/2"], "c"), (["3", "d/2"], "d")] {
            let bases =
                if moved == "d" { save_set(&writer, &paths, &[], WriteOptions::default()).await? } else { Vec::new() };
            let saved = save_set(&writer, &paths, &bases, build_keyed_options(None)).await?;
            move_directory(&cluster, SERVER, moved, &format!("{moved}-old")).await?;
            assert_eq!(
                get_etags(save_set(&writer, &paths, &bases, build_keyed_options(None)).await?),
                get_etags(saved)
            );
            assert!(matches!(read_latest(&cluster, SERVER, moved).await, Err(DriveError::NotFound { .. })));
        }
        let (base, path) = (append_body(&cluster, LAPTOP, "e/f", WriteOptions::default()).await?, parse_path("e/f"));
        let (mode, options) = (WriteMode::Restore { version: 1 }, build_keyed_options(Some(&base)));
        let restore = || writer.saver.save_file(&path, mode.clone(), Bytes::new().into(), options.clone());
        let saved = restore().await?;
        move_directory(&cluster, SERVER, "e", "e-old").await?;
        assert_eq!(restore().await?.etag, saved.etag);
        Ok(())
    })
}

#[test]
fn retry_of_a_saved_write_does_not_create_its_removed_directory_again() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let namespace = &cluster.get_services(SERVER).unwrap().namespace;
    simulation.block_on(async {
        let saved = append_with_key(&cluster, LAPTOP, "x/f").await?;
        let options = WriteOptions { base_etag: Some(saved.etag), ..WriteOptions::default() };
        namespace.begin_write(&saved.path, BaseRule::Required, options).await?.commit_deletion().await?;
        namespace.remove_directory(&parse_path("x"), WriteOptions::default()).await?;
        simulation.sleep(DEFAULT_TIMEOUT).await;
        assert_eq!(append_with_key(&cluster, LAPTOP, "x/f").await?.etag, saved.etag);
        simulation.sleep(DEFAULT_TIMEOUT).await;
        assert_eq!(list_etags(&cluster, "").await, []);
        Ok(())
    })
}

/// Has `peer` append one byte to `logs/f`, `index` times 40 ms from now, with a key of its own.
async fn append_line(cluster: &Cluster, peer: PeerId, index: u32) -> DriveResult<VersionInfo> {
    let services = cluster.get_services(peer).unwrap();
    services.environment.sleep(Duration::from_millis(40) * index).await;
    let options = WriteOptions { idempotency_key: Some(index.to_string()), ..WriteOptions::default() };
    services.saver.save_file(&parse_path("logs/f"), WriteMode::Append, Bytes::from("x").into(), options).await
}

#[test]
fn appends_with_keys_are_each_saved_once_during_and_after_a_rotation() -> DriveResult<()> {
    const APPEND_COUNT: u32 = 400;
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    separate_sites(&simulation, &cluster);
    let appends = join_all((0..APPEND_COUNT).map(|index| append_line(&cluster, PeerId(index % 6), index)));
    let rotation = simulation.sleep(Duration::from_secs(2)).then(|()| move_directory(&cluster, SERVER, "logs", "old"));
    let (results, rotation) = simulation.block_on(futures::future::join(appends, rotation));
    rotation?;
    assert_eq!(Vec::from_iter(results.into_iter().filter_map(Result::err)), []);
    let sizes = ["old/f", "logs/f"].map(|path| simulation.block_on(read_latest(&cluster, SERVER, path)).unwrap().size);
    assert_eq!(sizes[0] + sizes[1], u64::from(APPEND_COUNT));
    Ok(())
}

#[test]
fn forwarded_append_that_arrives_after_its_retry_is_not_applied() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(append_line(&cluster, SERVER, 1))?;
    // The laptop's own proposals are lost, so it forwards the append.
    simulation.set_message_filter(|message| match message.method {
        Method::FORWARD_APPEND => Verdict::Hold,
        _ if message.source == LAPTOP && message.is_request::<Envelope<FastAccept>>() => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    let laptop = cluster.clone();
    let _first_call = cluster.world.spawn_on(LAPTOP, async move { append_line(&laptop, LAPTOP, 0).await });
    simulation.run_for(Duration::from_secs(1));
    simulation.pause_peer(LAPTOP);
    simulation.block_on(move_directory(&cluster, SERVER, "logs", "old"))?;
    simulation.block_on(append_line(&cluster, cluster.plan.topology.get_sibling(LAPTOP), 0))?;
    simulation.clear_message_filter();
    simulation.release_held_messages();
    simulation.run_for(DEFAULT_TIMEOUT);
    assert_eq!(simulation.block_on(read_latest(&cluster, SERVER, "old/f"))?.size, 1);
    Ok(())
}

#[test]
fn parts_of_a_file_set_never_reach_one_directory_through_two_names() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let services = cluster.get_services(LAPTOP).unwrap();
    simulation.block_on(async {
        services.namespace.create_directory(&parse_path("right"), WriteOptions::default()).await?;
        let mover = cluster.clone();
        let parts = stream::iter(["right/a", "left/b"]).then(move |path| {
            let mover = mover.clone();
            async move {
                if path == "left/b" {
                    move_directory(&mover, SERVER, "right", "left").await?;
                }
                let (attributes, change, body) = (Attributes::default(), PartChange::Replace, Bytes::new().into());
                Ok(FileSetPart { path: parse_path(path), base_etag: None, lease_epoch: None, attributes, change, body })
            }
        });
        let result = services.saver.save_file_set(parts.boxed(), WriteOptions::default()).await;
        assert!(matches!(result, Err(DriveError::Unavailable(_))), "{result:?}");
        assert_eq!(list_etags(&cluster, "left").await, []);
        Ok(())
    })
}

#[test]
fn retry_of_a_file_set_gets_its_result_after_its_directories_were_swapped() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let services = cluster.get_services(LAPTOP).unwrap();
    simulation.block_on(async {
        let save_parts = async || {
            let versions = save_set(&services, &["right/f", "left/f"], &[], build_keyed_options(None)).await?;
            DriveResult::Ok(Vec::from_iter(versions.into_iter().map(|version| version.etag)))
        };
        let etags = save_parts().await?;
        for (from, to) in [("left", "spare"), ("right", "left"), ("spare", "right")] {
            move_directory(&cluster, SERVER, from, to).await?;
            assert_eq!(save_parts().await?, etags, "after the move of {from}");
        }
        Ok(())
    })
}

#[test]
fn retry_of_the_creation_of_an_existing_directory_creates_nothing() -> DriveResult<()> {
    for moved_path in [None, Some("y"), Some("y/d")] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let (namespace, path) = (&cluster.get_services(LAPTOP).unwrap().namespace, parse_path("y/d"));
        simulation.block_on(async {
            let existing = namespace.create_directory(&path, WriteOptions::default()).await?;
            assert_eq!(namespace.create_directory(&path, build_keyed_options(None)).await?, existing);
            match moved_path {
                Some(moved_path) => move_directory(&cluster, SERVER, moved_path, "other").await?,
                None => namespace.remove_directory(&path, WriteOptions::default()).await?,
            };
            assert_eq!(namespace.create_directory(&path, build_keyed_options(None)).await?.etag, existing.etag);
            assert!(matches!(read_latest(&cluster, LAPTOP, "y/d").await, Err(DriveError::NotFound { .. })));
            Ok::<_, DriveError>(())
        })?;
    }
    Ok(())
}

#[test]
fn restore_saves_no_version_of_the_directory_that_had_its_path_before() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let namespace = &cluster.get_services(LAPTOP).unwrap().namespace;
    simulation.block_on(async {
        let old = append_body(&cluster, LAPTOP, "job/f", WriteOptions::default()).await?;
        move_directory(&cluster, SERVER, "job", "archive").await?;
        let write = namespace.begin_write(&old.path, BaseRule::RequiredIfExists, WriteOptions::default()).await?;
        let result = write.check_restore_source(old.file_id.0).await;
        assert!(matches!(result, Err(DriveError::Unavailable(_))), "{result:?}");
        Ok(())
    })
}

#[test]
fn creation_applies_once_although_its_proposal_is_delayed_for_many_rotations() -> DriveResult<()> {
    for earlier_rotation_count in [0, 3, 4, 10] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let rotate_directory = async |indexes: std::ops::Range<usize>| {
            for index in indexes {
                move_directory(&cluster, SERVER, "x", &format!("old-{index}")).await?;
            }
            cluster
                .get_services(SERVER)
                .unwrap()
                .namespace
                .create_directory(&parse_path("x"), WriteOptions::default())
                .await
        };
        let directory = simulation.block_on(rotate_directory(0..earlier_rotation_count))?.directory_id.unwrap();
        simulation.run_for(DEFAULT_TIMEOUT);
        simulation.set_message_filter(move |message| {
            let fast_log =
                message.decode_request::<Envelope<FastAccept>>().map(|request| request.body.proposal.record.log);
            let log = fast_log
                .or(message.decode_request::<Envelope<Accept>>().map(|request| request.body.vote.proposal.record.log));
            let is_creation = matches!(log, Some(LogId::File(file_key)) if file_key.directory.to_string() == directory);
            if is_creation && message.source == LAPTOP { Verdict::Hold } else { Verdict::Deliver }
        });
        let create_file = async |services: Arc<Services>| {
            services
                .saver
                .save_file(&parse_path("x/f"), WriteMode::Replace, Bytes::new().into(), build_keyed_options(None))
                .await
        };
        let _first_call = cluster.world.spawn_on(LAPTOP, create_file(cluster.get_services(LAPTOP).unwrap()));
        simulation.run_for(DEFAULT_TIMEOUT / 20);
        simulation.pause_peer(LAPTOP);
        simulation.block_on(rotate_directory(earlier_rotation_count..earlier_rotation_count + 40))?;
        let count_logs = || cluster.checker.lock_model().list_file_keys().len();
        let log_count = count_logs();
        simulation.block_on(create_file(cluster.get_services(cluster.plan.topology.get_sibling(LAPTOP)).unwrap()))?;
        assert!(count_logs() - log_count <= 9);
        simulation.clear_message_filter();
        simulation.release_held_messages();
        simulation.resume_peer(LAPTOP);
        simulation.run_for(DEFAULT_TIMEOUT * 2);
        let count_files = |path: &str| simulation.block_on(list_etags(&cluster, path)).len();
        assert_eq!(
            count_files("x") + count_files(&format!("old-{earlier_rotation_count}")),
            1,
            "{earlier_rotation_count}"
        );
    }
    Ok(())
}

#[test]
fn retry_finds_its_result_after_a_file_has_replaced_a_directory_above_it() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(async {
        let mut first_etag = Etag::NONE;
        for index in 0..5 {
            let options = if index == 4 { build_keyed_options(None) } else { WriteOptions::default() };
            first_etag = append_body(&cluster, LAPTOP, "x/y/f", options).await?.etag;
            move_directory(&cluster, SERVER, "x/y", &format!("old-{index}")).await?;
        }
        let namespace = &cluster.get_services(SERVER).unwrap().namespace;
        namespace.remove_directory(&parse_path("x"), WriteOptions::default()).await?;
        append_body(&cluster, SERVER, "x", WriteOptions::default()).await?;
        assert_eq!(append_body(&cluster, LAPTOP, "x/y/f", build_keyed_options(None)).await?.etag, first_etag);
        let other_options = WriteOptions { idempotency_key: Some("other".to_owned()), ..WriteOptions::default() };
        let result = append_body(&cluster, LAPTOP, "x/y/f", other_options).await;
        assert!(matches!(result, Err(DriveError::PathConflict(_))), "{result:?}");
        Ok(())
    })
}

#[test]
fn retry_finds_its_result_in_any_of_many_former_directories() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let append = async |peer, index: usize| {
        let options = WriteOptions { idempotency_key: Some(index.to_string()), ..WriteOptions::default() };
        append_body(&cluster, peer, "x/y/f", options).await.map(|version| version.etag)
    };
    simulation.block_on(async {
        let mut etags = Vec::new();
        for index in 0..14 {
            etags.push(append(LAPTOP, index).await?);
            move_directory(&cluster, SERVER, if index % 7 == 6 { "x" } else { "x/y" }, &format!("old-{index}")).await?;
        }
        for (index, etag) in etags.into_iter().enumerate() {
            assert_eq!(append(cluster.plan.topology.get_sibling(LAPTOP), index).await?, etag, "key {index}");
        }
        Ok(())
    })
}

#[test]
fn file_set_is_saved_at_the_source_of_a_move_whose_destination_version_is_lost() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_sized_cluster(&simulation, 6, 12);
    let get_services = || cluster.get_services(SERVER).unwrap();
    // Only a shard whose acceptors are all restored loses versions. An empty file has no content to lose.
    let directories = Vec::from_iter((0..24).map(|index| format!("job-{index}")));
    let save_empty_file = |path: &str, base_etag| {
        let options = WriteOptions { base_etag, ..WriteOptions::default() };
        simulation.block_on(get_services().saver.save_file(
            &parse_path(path),
            WriteMode::Replace,
            Bytes::new().into(),
            options,
        ))
    };
    let drafts = directories.iter().map(|directory| save_empty_file(&format!("{directory}/draft"), None));
    let drafts = drafts.collect::<DriveResult<Vec<_>>>()?;
    simulation.run_for(DEFAULT_TIMEOUT);
    let backups = Vec::from_iter((0..5).map(PeerId).map(|peer| (peer, simulation.snapshot_disk(peer))));
    for (directory, draft) in directories.iter().zip(drafts) {
        let (path, from_etag) = (format!("{directory}/final"), Some(draft.etag));
        let request = MoveRequest { from: draft.path, from_etag, to: parse_path(&path), ..MoveRequest::default() };
        let moved = simulation.block_on(get_services().namespace.move_entry(request, WriteOptions::default()))?;
        save_empty_file(&path, Some(moved.etag))?;
    }
    simulation.run_for(DEFAULT_TIMEOUT);
    for (peer, backup) in backups {
        cluster.stop_peer(peer, |world, peer| world.restore_disk(peer, backup));
    }
    (0..5).for_each(|index| cluster.start_peer(PeerId(index)));
    simulation.run_for(DEFAULT_TIMEOUT * 6);
    for directory in directories {
        let paths = ["added", "draft"].map(|name| format!("{directory}/{name}"));
        simulation.block_on(save_set(&get_services(), &[&paths[0], &paths[1]], &[], build_keyed_options(None)))?;
    }
    Ok(())
}
