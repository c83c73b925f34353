//! Listings and waiting reads beside moves.

use futures::future::join;
use meshdrive_core::interface::{DirectoryPage, PageRequest};
use meshdrive_metadata::namespace::Selection;

use super::*;
use crate::{Rule, Violation};

async fn list_page(
    cluster: &Cluster,
    peer: PeerId,
    page: PageRequest,
    consistency: Consistency,
) -> DriveResult<DirectoryPage> {
    let (services, policy) = (cluster.get_services(peer).unwrap(), ReadPolicy::new(consistency, DEFAULT_TIMEOUT));
    services.namespace.list_directory(&parse_path("d"), &page, policy).await
}

/// Creates a file in `d`, and renames it `rename_count` times among `name_count` names that begin with `prefix`.
async fn rename_repeatedly(cluster: &Cluster, peer: PeerId, prefix: u32, (name_count, rename_count): (u32, u32)) {
    let mut file = append_body(cluster, peer, &format!("d/{prefix}-0"), WriteOptions::default()).await.unwrap();
    for index in 1..=rename_count {
        let to = parse_path(&format!("d/{prefix}-{}", index % name_count));
        let request = MoveRequest { from: file.path, to, from_etag: Some(file.etag), ..MoveRequest::default() };
        file =
            cluster.get_services(peer).unwrap().namespace.move_entry(request, WriteOptions::default()).await.unwrap();
    }
}

#[test]
fn directory_whose_only_file_is_renamed_among_deleted_names_is_never_listed_as_empty() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let list_repeatedly = async {
        simulation.sleep(Duration::from_secs(2)).await;
        for peer in [PeerId(1), LAPTOP].repeat(15) {
            let page = PageRequest { cursor: None, limit: Some(2) };
            let page = list_page(&cluster, peer, page, Consistency::Latest).await.unwrap();
            assert_eq!(page.entries.len(), 1, "{page:?}");
        }
    };
    simulation.block_on(join(rename_repeatedly(&cluster, SERVER, 0, (16, 200)), list_repeatedly));
}

#[test]
fn page_with_a_cursor_has_a_renamed_file_once() {
    for seed in 1..=8 {
        let simulation = Simulation::new(seed);
        let cluster = start_cluster(&simulation);
        let list_repeatedly = async {
            simulation.sleep(Duration::from_secs(2)).await;
            for peer in [PeerId(1), LAPTOP].repeat(15) {
                let page = PageRequest { cursor: None, limit: Some(2) };
                let page = list_page(&cluster, peer, page, Consistency::Latest).await.unwrap();
                assert!(page.entries.len() <= 1, "the page has the file twice");
            }
        };
        simulation.block_on(join(rename_repeatedly(&cluster, SERVER, 0, (16, 200)), list_repeatedly));
    }
}

#[test]
fn listing_has_each_file_once_while_many_are_renamed() {
    const FILE_COUNT: u32 = 48;
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    separate_sites(&simulation, &cluster);
    simulation.block_on(append_body(&cluster, SERVER, "d/unchanged", WriteOptions::default())).unwrap();
    let renames =
        join_all((0..FILE_COUNT).map(|index| rename_repeatedly(&cluster, PeerId(index % 5), index, (12, 30))));
    let list_repeatedly = async {
        simulation.sleep(Duration::from_secs(2)).await;
        for consistency in [Consistency::Latest, Consistency::Local].repeat(4) {
            let page = list_page(&cluster, LAPTOP, PageRequest::default(), consistency).await.unwrap();
            assert_eq!(page.entries.len(), FILE_COUNT as usize + 1, "{consistency:?}");
            simulation.sleep(ROUND_TRIP).await;
        }
    };
    simulation.block_on(join(renames, list_repeatedly));
}

#[test]
fn pages_show_the_directory_as_it_was_at_the_first() -> DriveResult<()> {
    for reader in [PeerId(1), LAPTOP] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let namespace = &cluster.get_services(SERVER).unwrap().namespace;
        let list_after =
            |peer, cursor| list_page(&cluster, peer, PageRequest { cursor, limit: Some(5) }, Consistency::Latest);
        simulation.block_on(async {
            let mut files = Vec::new();
            for index in 0..20 {
                files.push(append_body(&cluster, SERVER, &format!("d/old-{index}"), WriteOptions::default()).await?);
            }
            let DirectoryPage { mut entries, next_cursor: mut cursor } = list_after(reader, None).await?;
            assert!(matches!(list_after(PeerId(2), cursor.clone()).await, Err(DriveError::PathConflict(_))));
            for (index, file) in files.iter().enumerate() {
                let (from, to) = (file.path.clone(), parse_path(&format!("d/new-{index}")));
                let request = MoveRequest { from, to, from_etag: Some(file.etag), ..MoveRequest::default() };
                namespace.move_entry(request, WriteOptions::default()).await?;
            }
            // A second listing stores the new heads, and raises the read watermarks above the first one's snapshot.
            let second_page = list_page(&cluster, reader, PageRequest::default(), Consistency::Latest).await?;
            assert!(second_page.entries.iter().all(|entry| entry.name.starts_with("new-")));
            while cursor.is_some() {
                let page = list_after(reader, cursor).await?;
                entries.extend(page.entries);
                cursor = page.next_cursor;
            }
            let mut etags = Vec::from_iter(entries.iter().map(|entry| entry.etag));
            etags.retain(|etag| files.iter().any(|file| Some(file.etag) == *etag));
            assert_eq!((etags.len(), entries.len()), (files.len(), files.len()));
            DriveResult::Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn cursor_is_refused_after_its_directory_was_replaced() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(async {
        for path in ["d/a", "d/b", "new/a", "new/b"] {
            append_body(&cluster, SERVER, path, WriteOptions::default()).await?;
        }
        let list_after =
            |cursor| list_page(&cluster, SERVER, PageRequest { cursor, limit: Some(1) }, Consistency::Local);
        let cursor = list_after(None).await?.next_cursor;
        assert_eq!(list_after(cursor.clone()).await?.entries.len(), 1);
        move_directory(&cluster, SERVER, "d", "old").await?;
        move_directory(&cluster, SERVER, "new", "d").await?;
        assert!(matches!(list_after(cursor).await, Err(DriveError::PathConflict(_))));
        Ok(())
    })
}

#[test]
fn cursor_of_a_history_or_of_deleted_entries_is_refused_after_its_directory_was_replaced() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (services, policy) =
        (cluster.get_services(SERVER).unwrap(), ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT));
    let read_cursor = async |is_history: bool, cursor| {
        let (page, namespace) = (PageRequest { cursor, limit: Some(1) }, &services.namespace);
        let selection = Selection { has_deleted: !is_history, ..Selection::default() };
        DriveResult::Ok(match is_history {
            true => namespace.list_history(&parse_path("d/a"), &page, selection, policy).await?.next_cursor,
            false => namespace.list_selection(&parse_path("d"), &page, selection, policy).await?.next_cursor,
        })
    };
    simulation.block_on(async {
        for path in ["d/a", "d/a", "d/b", "new/a", "new/a", "new/b"] {
            append_body(&cluster, SERVER, path, WriteOptions::default()).await?;
        }
        let cursors = [(true, read_cursor(true, None).await?), (false, read_cursor(false, None).await?)];
        for (is_history, cursor) in cursors.clone() {
            read_cursor(is_history, cursor).await?;
        }
        move_directory(&cluster, SERVER, "d", "old").await?;
        move_directory(&cluster, SERVER, "new", "d").await?;
        for (is_history, cursor) in cursors {
            assert!(matches!(read_cursor(is_history, cursor).await, Err(DriveError::PathConflict(_))));
        }
        Ok(())
    })
}

#[test]
fn wait_for_a_version_follows_its_path_and_not_the_moved_directory() -> DriveResult<()> {
    for (reader, has_replacement) in [(LAPTOP, true), (LAPTOP, false), (PeerId(1), true), (PeerId(1), false)] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let append = |path| append_body(&cluster, SERVER, path, WriteOptions::default());
        let expected = simulation.block_on(async {
            append("job/f").await?;
            append("new/f").await?;
            append("new/f").await
        })?;
        let (services, path) = (cluster.get_services(reader).unwrap(), parse_path("job/f"));
        let policy = ReadPolicy { min_version: 2, ..ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT) };
        let rival = async {
            simulation.sleep(Duration::from_secs(1)).await;
            move_directory(&cluster, SERVER, "job", "archive").await.unwrap();
            append("archive/f").await.unwrap();
            if has_replacement {
                move_directory(&cluster, SERVER, "new", "job").await.unwrap();
            }
        };
        match simulation.block_on(join(services.namespace.get_info(&path, None, policy), rival)).0 {
            Ok(info) => assert_eq!((has_replacement, info.etag), (true, expected.etag)),
            Err(error) => assert!(!has_replacement && matches!(error, DriveError::Unavailable(_)), "{error:?}"),
        }
    }
    Ok(())
}

#[test]
fn history_and_old_version_need_no_content_of_the_newest_version() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_sized_cluster(&simulation, 7, 2);
    let (reader, append) = (PeerId(7), || append_body(&cluster, SERVER, "f", WriteOptions::default()));
    let (first, newest) = (simulation.block_on(append())?, simulation.block_on(append())?);
    // A restart voids the holders' receipts, and no confirmation replaces them.
    for server in (0..7).map(PeerId) {
        cluster.stop_peer(server, World::crash_peer);
        cluster.start_peer(server);
        simulation.run_for(DEFAULT_TIMEOUT);
    }
    deliver_only(&simulation, move |message| {
        message.destination != reader || ![Method::CONFIRM_TREES, Method::FIND_HOLDERS].contains(&message.method)
    });
    let (namespace, policy) =
        (&cluster.get_services(reader).unwrap().namespace, ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT));
    simulation.block_on(async {
        for version in [None, Some(newest.version)] {
            assert!(matches!(namespace.get_info(&first.path, version, policy).await, Err(DriveError::Unavailable(_))));
        }
        let history = namespace.list_history(&first.path, &PageRequest::default(), Selection::default(), policy).await;
        let history = history.map_err(|error| Violation::new(Rule::Recovery, error.to_string())).unwrap();
        assert_eq!(Vec::from_iter(history.versions.iter().map(|info| info.etag)), [first.etag, newest.etag]);
        let start_time = simulation.get_time();
        assert_eq!(namespace.get_info(&first.path, Some(first.version), policy).await?.etag, first.etag);
        assert!(simulation.get_time() < start_time + policy.timeout);
        Ok(())
    })
}
