//! Searches, lists of changes and totals that a catalog answers.

use futures::TryStreamExt;
use futures::future::join;
use meshdrive_consensus::paxos::messages::FastAccept;
use meshdrive_core::interface::{
    Attributes, ChangeFilter, Drive, FileSetPart, MAX_FILE_SET_PARTS, NamePattern, PageRequest, PartChange,
    ReadOptions, TreeEntry, Usage,
};
use meshdrive_core::path::MAX_PATH_BYTES;

use super::*;
use crate::catalogs::check_catalogs;

/// Saves `length` bytes at `path` on [`SERVER`], on its newest version.
async fn save_bytes(cluster: &Cluster, path: &str, mode: WriteMode, length: usize) -> DriveResult<VersionInfo> {
    let (drive, path) = (cluster.get_services(SERVER).unwrap(), parse_path(path));
    let base_etag = drive.get_info(&path, ReadOptions::default()).await.ok().map(|info| info.etag);
    let body = Bytes::from_iter((0..length).map(|_| generate_byte(cluster))).into();
    drive.write_file(&path, mode, body, WriteOptions { base_etag, ..WriteOptions::default() }).await
}

fn generate_byte(cluster: &Cluster) -> u8 {
    cluster.world.generate_range(0..=u8::MAX)
}

async fn rename_file(cluster: &Cluster, file: VersionInfo, to: &str) -> DriveResult<VersionInfo> {
    let request = MoveRequest { from: file.path, to: parse_path(to), from_etag: Some(file.etag), ..Default::default() };
    cluster.get_services(SERVER).unwrap().move_entry(request, WriteOptions::default()).await
}

/// Returns the current and the retained bytes of `path`, as [`LAPTOP`] gets them.
async fn get_bytes(cluster: &Cluster, path: &str) -> DriveResult<(u64, u64)> {
    let tree = cluster.get_services(LAPTOP).unwrap().get_usage(&parse_path(path), DEFAULT_TIMEOUT).await?;
    let Usage { current_bytes, retained_bytes, .. } = tree.usage;
    Ok((current_bytes, retained_bytes))
}

async fn find_names(cluster: &Cluster, pattern: &str) -> DriveResult<Vec<TreeEntry>> {
    let (laptop, page) = (cluster.get_services(LAPTOP).unwrap(), PageRequest::default());
    Ok(laptop
        .query_names(&DrivePath::ROOT, pattern.parse::<NamePattern>()?.into(), page, ReadOptions::default())
        .await?
        .entries)
}

#[test]
fn retained_bytes_are_those_that_were_overwritten_or_deleted_until_they_expire() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_topology(&simulation, Topology { retention_seconds: 30, ..build_topology(5, 2) });
    let drive = cluster.get_services(SERVER).unwrap();
    simulation.block_on(async {
        for (mode, length, expected) in [
            (WriteMode::Replace, 100, (100, 0)),
            (WriteMode::Append, 20, (120, 0)),
            (WriteMode::Patch { offset: 110 }, 15, (125, 10)),
            (WriteMode::Replace, 50, (50, 135)),
        ] {
            save_bytes(&cluster, "x/y/f", mode, length).await?;
            assert_eq!(get_bytes(&cluster, "").await?, expected);
        }
        let file = drive.set_attributes(&parse_path("x/y/f"), WriteOptions::default()).await?;
        let file = rename_file(&cluster, file, "x/g").await?;
        move_directory(&cluster, SERVER, "x/y", "z").await?;
        assert_eq!([get_bytes(&cluster, "x").await?, get_bytes(&cluster, "z").await?], [(50, 0), (0, 135)]);
        drive.delete_file(&file.path, WriteOptions { base_etag: Some(file.etag), ..WriteOptions::default() }).await?;
        drive.remove_directory(&parse_path("z"), WriteOptions::default()).await?;
        assert_eq!(get_bytes(&cluster, "").await?, (0, 185));
        drive.purge_content(&file.path, Some(file.version), DEFAULT_TIMEOUT.into()).await?;
        assert_eq!(get_bytes(&cluster, "").await?, (0, 135));
        simulation.sleep(Duration::from_secs(120)).await;
        assert_eq!(get_bytes(&cluster, "").await?, (0, 0));
        assert!(matches!(get_bytes(&cluster, "z").await, Err(DriveError::NotFound { .. })));
        Ok(())
    })
}

#[test]
fn catalog_is_built_from_the_logs_and_a_laptop_stores_no_head_for_a_query() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_sized_cluster(&simulation, 7, 2);
    let laptop_id = PeerId(7);
    let saves = (0..400).map(async |index| {
        let file = save_bytes(&cluster, &format!("d{}/e/f{index}", index % 2), WriteMode::Replace, 1).await?;
        match index % 50 {
            0 => rename_file(&cluster, file, &format!("g{index}")).await,
            1 => save_bytes(&cluster, file.path.as_str(), WriteMode::Replace, 1).await,
            _ => Ok(file),
        }
    });
    simulation.block_on(stream::iter(saves).buffer_unordered(16).try_for_each(async |_| Ok(())))?;
    // The first server builds its catalog from an empty disk, and then answers alone.
    cluster.stop_peer(SERVER, World::crash_peer);
    cluster.restore_backup(SERVER, None, true);
    cluster.start_peer(SERVER);
    simulation.run_for(DEFAULT_TIMEOUT * 3);
    deliver_only(&simulation, |message| {
        message.method != Method::QUERY_CATALOG || [message.source, message.destination].contains(&SERVER)
    });
    let laptop = cluster.get_services(laptop_id).unwrap();
    simulation.block_on(async {
        let (root, options) = (&DrivePath::ROOT, ReadOptions::default());
        let usage = laptop.get_usage(root, DEFAULT_TIMEOUT).await?.usage;
        assert_eq!(usage, Usage { file_count: 400, directory_count: 4, current_bytes: 400, retained_bytes: 8 });
        assert_eq!(
            laptop
                .query_names(root, "f77".parse::<NamePattern>()?.into(), PageRequest::default(), options)
                .await?
                .entries
                .len(),
            1
        );
        assert_eq!(laptop.query_changes(root, ChangeFilter::default(), 1000, options).await?.versions.len(), 420);
        assert_eq!(laptop.heads.get_fingerprint().head_count, 0);
        assert_eq!(check_catalogs(&cluster).await, Ok(()));
        Ok(())
    })
}

#[test]
fn search_has_a_file_once_while_it_is_renamed() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let mut file = simulation.block_on(save_bytes(&cluster, "d0/f", WriteMode::Replace, 1)).unwrap();
    let rename_repeatedly = async {
        for index in 1..200 {
            file = rename_file(&cluster, file.clone(), &format!("d{}/f", index % 5)).await.unwrap();
        }
    };
    let search_repeatedly = async {
        for _ in 0..40 {
            assert_eq!(find_names(&cluster, "f").await.unwrap().len(), 1);
        }
    };
    simulation.block_on(join(rename_repeatedly, search_repeatedly));
}

#[test]
fn reads_after_a_search_do_not_go_backward_through_servers_that_lag() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let laptop = cluster.get_services(LAPTOP).unwrap();
    let offline = ReadOptions { consistency: Consistency::Offline, ..ReadOptions::default() };
    simulation.block_on(async {
        let stored = save_bytes(&cluster, "d/stored", WriteMode::Replace, 1).await?;
        save_bytes(&cluster, "e/other", WriteMode::Replace, 1).await?;
        simulation.sleep(Duration::from_secs(1)).await;
        laptop.get_info(&stored.path, ReadOptions::default()).await?;
        laptop.get_info(&parse_path("e"), ReadOptions::default()).await?;
        // The laptop's subscription ends, so that it does not learn of the deletion.
        simulation.sleep(Duration::from_secs(120)).await;
        let options = WriteOptions { base_etag: Some(stored.etag), ..WriteOptions::default() };
        cluster.get_services(SERVER).unwrap().delete_file(&stored.path, options).await?;
        assert!(find_names(&cluster, "stored").await?.is_empty());

        // Only the 4 other servers get the new file.
        let lagging_server = cluster.plan.topology.get_sibling(LAPTOP);
        simulation.isolate_peer(lagging_server);
        save_bytes(&cluster, "e/new", WriteMode::Replace, 1).await?;
        assert_eq!(find_names(&cluster, "new").await?.len(), 1);
        simulation.heal_network();
        deliver_only(&simulation, move |message| {
            let ends = [message.source, message.destination];
            ends.contains(&LAPTOP) == ends.contains(&lagging_server)
        });
        simulation.sleep(DEFAULT_TIMEOUT).await;
        let listing = laptop.list_directory(&parse_path("e"), PageRequest::default(), ReadOptions::default()).await;
        assert!(matches!(listing, Err(DriveError::Unavailable(_))), "{listing:?}");
        let read = laptop.get_info(&parse_path("e/new"), ReadOptions::default()).await;
        assert!(matches!(read, Err(DriveError::Unavailable(_))), "{read:?}");
        assert!(matches!(laptop.get_info(&stored.path, offline).await, Err(DriveError::NotFound { .. })));
        simulation.clear_message_filter();
        assert_eq!(laptop.list_directory(&parse_path("e"), PageRequest::default(), offline).await?.entries.len(), 2);
        Ok(())
    })
}

/// Returns the paths of one page of a search of the whole drive, and the cursor of the next.
async fn find_page(cluster: &Cluster, cursor: Option<String>) -> DriveResult<(Vec<DrivePath>, Option<String>)> {
    let (laptop, page) = (cluster.get_services(LAPTOP).unwrap(), PageRequest { cursor, limit: Some(2) });
    let filter = "f*".parse::<NamePattern>()?.into();
    let page = laptop.query_names(&DrivePath::ROOT, filter, page, ReadOptions::default()).await?;
    Ok((page.entries.into_iter().map(|listed| listed.path).collect(), page.next_cursor))
}

/// Saves 12 files in `d0/e` to `d2/e`.
async fn save_searched_files(cluster: &Cluster) -> DriveResult<Vec<VersionInfo>> {
    let save_file =
        async |index| save_bytes(cluster, &format!("d{}/e/f{index}", index % 3), WriteMode::Replace, 1).await;
    stream::iter(0..12).then(save_file).try_collect().await
}

// A scan that exceeds its duration continues at a cursor in the same way.
#[test]
fn pages_of_a_search_show_the_tree_of_the_first_while_files_and_directories_move() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let drive = cluster.get_services(SERVER).unwrap();
    simulation.block_on(async {
        let mut expected_paths = Vec::from_iter(save_searched_files(&cluster).await?.into_iter().map(|file| file.path));
        let (mut paths, mut cursor) = find_page(&cluster, None).await?;
        let mut round = 0;
        while cursor.is_some() {
            round += 1;
            // This search also makes the catalog apply the previous round's changes.
            let files = find_names(&cluster, "f*").await?;
            assert_eq!(files.len(), expected_paths.len());
            for (index, file) in files.iter().enumerate() {
                let file = drive.get_info(&file.path, ReadOptions::default()).await?;
                rename_file(&cluster, file, &format!("d{}/e/f{round}-{index}", index % 3)).await?;
            }
            for (from, to) in [("d0", "temporary"), ("d1", "d0"), ("temporary", "d1")] {
                move_directory(&cluster, SERVER, from, to).await?;
            }
            let (page, next_cursor) = find_page(&cluster, cursor.clone()).await?;
            assert_eq!(find_page(&cluster, cursor).await?.0, page, "a repeated request gets another page");
            paths.extend(page);
            cursor = next_cursor;
        }
        paths.sort();
        expected_paths.sort();
        assert_eq!(paths, expected_paths);
        Ok(())
    })
}

#[test]
fn search_cursor_is_refused_once_its_server_has_restarted() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(save_searched_files(&cluster))?;
    let (_, cursor) = simulation.block_on(find_page(&cluster, None))?;
    for server in (0..5).map(PeerId) {
        cluster.stop_peer(server, World::crash_peer);
        cluster.start_peer(server);
        simulation.run_for(DEFAULT_TIMEOUT);
    }
    let result = simulation.block_on(find_page(&cluster, cursor));
    assert!(matches!(result, Err(DriveError::PathConflict(_))), "{result:?}");
    Ok(())
}

#[test]
fn undecided_file_sets_of_a_crashed_writer_stop_no_query() -> DriveResult<()> {
    const SET_COUNT: usize = 70;
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(save_bytes(&cluster, "report", WriteMode::Replace, 10))?;
    let proposed_primaries = Arc::new(parking_lot::Mutex::new(std::collections::BTreeSet::new()));
    let primary_logs = proposed_primaries.clone();
    simulation.set_message_filter(move |message| {
        let fast_proposal = message.decode_request::<Envelope<FastAccept>>().map(|request| request.body.proposal);
        let proposal = fast_proposal.or_else(|| Some(message.decode_request::<Envelope<Accept>>()?.body.vote.proposal));
        let Some(proposal) = proposal.filter(|it| matches!(it.record.kind, RecordKind::Write { .. })) else {
            return Verdict::Deliver;
        };
        primary_logs.lock().insert(proposal.record.log);
        Verdict::Drop
    });
    for set_index in 0..SET_COUNT {
        let create_part = move |index: usize| {
            Ok(FileSetPart {
                path: parse_path(&format!("{set_index}-{index}")),
                base_etag: None,
                lease_epoch: None,
                attributes: Attributes::default(),
                change: PartChange::Replace,
                body: Bytes::new().into(),
            })
        };
        let (laptop, parts) = (cluster.get_services(LAPTOP).unwrap(), (0..MAX_FILE_SET_PARTS).map(create_part));
        let options = WriteOptions { timeout: DEFAULT_TIMEOUT * 6, ..WriteOptions::default() };
        let save = async move { laptop.saver.save_file_set(stream::iter(parts).boxed(), options).await };
        drop(cluster.world.spawn_on(LAPTOP, save));
    }
    assert!(simulation.run_until(DEFAULT_TIMEOUT * 6, || proposed_primaries.lock().len() == SET_COUNT));
    cluster.stop_peer(LAPTOP, World::crash_peer);
    simulation.clear_message_filter();
    cluster.start_peer(LAPTOP);
    simulation.run_for(DEFAULT_TIMEOUT);
    simulation.block_on(async {
        assert_eq!(get_bytes(&cluster, "").await?, (10, 0));
        let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
        let laptop = cluster.get_services(LAPTOP).unwrap();
        assert_eq!(
            laptop.query_changes(&DrivePath::ROOT, ChangeFilter::default(), 10, options).await?.versions.len(),
            1
        );
        Ok(())
    })
}

#[test]
fn path_that_a_move_has_made_too_long_is_listed_with_the_others() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let [server, laptop] = [SERVER, LAPTOP].map(|peer| cluster.get_services(peer).unwrap());
    let (suffix, new_name) = (format!("{}/f", format!("/{}", "d".repeat(250)).repeat(16)), "n".repeat(79));
    let long_path = format!("{new_name}{suffix}");
    assert_eq!(long_path.len(), MAX_PATH_BYTES + 1);
    simulation.block_on(async {
        let file = save_bytes(&cluster, &format!("a{suffix}"), WriteMode::Replace, 1).await?;
        server.delete_file(&file.path, WriteOptions { base_etag: Some(file.etag), ..WriteOptions::default() }).await?;
        move_directory(&cluster, SERVER, "a", &new_name).await?;
        let changes =
            laptop.query_changes(&DrivePath::ROOT, ChangeFilter::default(), 100, ReadOptions::default()).await?;
        assert_eq!(changes.versions.iter().filter(|info| info.path.as_str() == long_path).count(), 2);
        let (filter, options) =
            ("f".parse::<NamePattern>()?.into(), ReadOptions { deleted: true, ..Default::default() });
        let result = laptop.query_names(&DrivePath::ROOT, filter, PageRequest::default(), options).await?;
        assert_eq!(Vec::from_iter(result.entries.iter().map(|entry| entry.path.as_str())), [long_path.as_str()]);
        Ok(())
    })
}
