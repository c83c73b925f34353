//! Listings on a peer that has received only some records of a file's moves.

use meshdrive_core::interface::{FileId, PageRequest};

use super::*;

const READER: PeerId = PeerId(3);

#[test]
fn cut_off_server_lists_a_moved_file_under_exactly_one_name() -> DriveResult<()> {
    const NAMES: [&str; 4] = ["d/a", "d/b", "d/c", "d/e"];
    // Each bit says whether the newest record of the name with that index reaches the reader.
    for arrivals in 0..1 << NAMES.len() {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let [writer, reader] = [SERVER, READER].map(|peer| cluster.get_services(peer).unwrap());
        let mut file = simulation.block_on(append_body(&cluster, SERVER, NAMES[0], WriteOptions::default()))?;
        // An earlier life of each name keeps it from being known as new.
        for name in &NAMES[1..] {
            simulation.block_on(async {
                let options = WriteOptions {
                    base_etag: Some(append_body(&cluster, SERVER, name, WriteOptions::default()).await?.etag),
                    ..WriteOptions::default()
                };
                writer
                    .namespace
                    .begin_write(&parse_path(name), BaseRule::Required, options)
                    .await?
                    .commit_deletion()
                    .await
            })?;
        }
        simulation.run_for(DEFAULT_TIMEOUT);
        let policy = ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT);
        simulation.block_on(reader.namespace.get_info(&file.path, None, policy))?;
        simulation.isolate_peer(READER);
        let mut logs = vec![LogId::File(file.file_id.0)];
        for name in &NAMES[1..] {
            let request =
                MoveRequest { from: file.path, to: parse_path(name), from_etag: Some(file.etag), ..Default::default() };
            file = simulation.block_on(writer.namespace.move_entry(request, WriteOptions::default()))?;
            logs.push(LogId::File(file.file_id.0));
        }
        simulation.run_for(DEFAULT_TIMEOUT);
        for (_, &log) in logs.iter().enumerate().filter(|(index, _)| arrivals >> index & 1 == 1) {
            reader.heads.add_verified_record(writer.heads.get_head(log).unwrap());
        }
        for consistency in [Consistency::Local, Consistency::Offline] {
            let (path, policy) = (parse_path("d"), ReadPolicy { consistency, ..policy });
            let page = simulation.block_on(reader.namespace.list_directory(&path, &PageRequest::default(), policy))?;
            assert_eq!(page.entries.len(), 1, "arrivals {arrivals:04b}: {page:?}");
        }
    }
    Ok(())
}

/// Nothing that the reader has links the changed file to its former name, so it shows both files as they were before.
#[test]
fn cut_off_server_lists_a_moved_and_changed_file_once() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let [writer, reader] = [SERVER, READER].map(|peer| cluster.get_services(peer).unwrap());
    let append = |path| simulation.block_on(append_body(&cluster, SERVER, path, WriteOptions::default())).unwrap();
    let (source, destination) = (append("d/a"), append("d/b"));
    simulation.run_for(DEFAULT_TIMEOUT);
    let policy = ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT);
    simulation.block_on(reader.namespace.get_info(&source.path, None, policy)).unwrap();
    simulation.isolate_peer(READER);
    let (from_etag, to_etag) = (Some(source.etag), Some(destination.etag));
    let request = MoveRequest { from: source.path, to: destination.path, from_etag, to_etag, ..MoveRequest::default() };
    simulation.block_on(writer.namespace.move_entry(request, WriteOptions::default())).unwrap();
    let log = LogId::File(append("d/b").file_id.0);
    reader.heads.add_verified_record(writer.heads.get_head(log).unwrap());
    let page = simulation.block_on(reader.namespace.list_directory(&parse_path("d"), &PageRequest::default(), policy));
    assert_eq!(Vec::from_iter(page.unwrap().entries.iter().map(|entry| entry.etag)), [from_etag, to_etag]);
}

#[test]
fn laptop_without_servers_lists_a_directory_with_a_partial_move() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let [writer, reader] = [SERVER, LAPTOP].map(|peer| cluster.get_services(peer).unwrap());
    let append = |path| simulation.block_on(append_body(&cluster, SERVER, path, WriteOptions::default()));
    let (path, policy) = (parse_path("job"), ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT));
    let list_job = || simulation.block_on(reader.namespace.list_directory(&path, &PageRequest::default(), policy));
    append("job/notes")?;
    let mut file = append("job/scan")?;
    simulation.run_for(DEFAULT_TIMEOUT);
    list_job()?;
    for destination in ["done/scan", "other/scan"] {
        let (from, to) = (file.path, parse_path(destination));
        let request = MoveRequest { from, to, from_etag: Some(file.etag), ..MoveRequest::default() };
        simulation.block_on(writer.namespace.move_entry(request, WriteOptions::default()))?;
        if destination == "other/scan" {
            break;
        }
        file = append("job/scan")?;
    }
    simulation.run_for(DEFAULT_TIMEOUT);
    simulation.block_on(reader.namespace.get_info(&parse_path("done/scan"), None, policy))?;
    simulation.isolate_peer(LAPTOP);
    simulation.run_for(DEFAULT_TIMEOUT * 3);
    assert!(list_job()?.entries.iter().any(|entry| entry.name == "notes"));
    Ok(())
}

fn move_files(simulation: &Simulation, cluster: &Cluster, moves: &[(&str, &str)]) -> DriveResult<()> {
    let (writer, policy) =
        (cluster.get_services(SERVER).unwrap(), ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT));
    for (from, to) in moves {
        let file = simulation.block_on(writer.namespace.get_info(&parse_path(from), None, policy))?;
        let request =
            MoveRequest { from: file.path, to: parse_path(to), from_etag: Some(file.etag), ..Default::default() };
        simulation.block_on(writer.namespace.move_entry(request, WriteOptions::default()))?;
    }
    Ok(())
}

/// Gives the isolated reader the newest record of `file_id`, and returns the names that it then lists in `d`.
fn list_after_arrival(simulation: &Simulation, cluster: &Cluster, file_id: FileId) -> DriveResult<Vec<String>> {
    let [writer, reader] = [SERVER, READER].map(|peer| cluster.get_services(peer).unwrap());
    simulation.run_for(DEFAULT_TIMEOUT);
    reader.heads.add_verified_record(writer.heads.get_head(LogId::File(file_id.0)).unwrap());
    let policy = ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT);
    let page =
        simulation.block_on(reader.namespace.list_directory(&parse_path("d"), &PageRequest::default(), policy))?;
    Ok(page.entries.into_iter().map(|entry| entry.name).collect())
}

/// Lets the reader miss the last move of a file that was moved into `d`. If `misses_arrival`, it also misses that one.
fn list_after_partial_departure(misses_arrival: bool) -> DriveResult<Vec<String>> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let append = |path| simulation.block_on(append_body(&cluster, SERVER, path, WriteOptions::default()));
    append("d/notes")?;
    append("inbox/scan")?;
    append("done/other")?;
    simulation.run_for(DEFAULT_TIMEOUT);
    let old = append("d/scan")?;
    move_files(&simulation, &cluster, &[("d/scan", "done/first")])?;
    simulation.run_for(DEFAULT_TIMEOUT);
    if misses_arrival {
        simulation.isolate_peer(READER);
    }
    move_files(&simulation, &cluster, &[("inbox/scan", "d/scan")])?;
    simulation.run_for(DEFAULT_TIMEOUT);
    simulation.isolate_peer(READER);
    move_files(&simulation, &cluster, &[("d/scan", "done/second")])?;
    list_after_arrival(&simulation, &cluster, old.file_id)
}

#[test]
fn cut_off_server_lists_a_directory_if_it_knows_the_origin_of_a_partly_moved_file() {
    assert_eq!(list_after_partial_departure(false).unwrap(), ["notes", "scan"]);
}

/// The reader shows the state before both moves, which is right whichever file was their source.
#[test]
fn cut_off_server_lists_a_directory_if_it_has_missed_that_origin() {
    assert_eq!(list_after_partial_departure(true).unwrap(), ["notes"]);
}

#[test]
fn cut_off_server_lists_a_file_once_that_was_moved_to_a_deleted_name_and_changed() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let append = |path| simulation.block_on(append_body(&cluster, SERVER, path, WriteOptions::default()));
    append("d/a")?;
    let options = WriteOptions { base_etag: Some(append("d/b")?.etag), ..WriteOptions::default() };
    let (writer, path) = (cluster.get_services(SERVER).unwrap(), parse_path("d/b"));
    simulation.block_on(async {
        writer.namespace.begin_write(&path, BaseRule::Required, options).await?.commit_deletion().await
    })?;
    simulation.run_for(DEFAULT_TIMEOUT);
    simulation.isolate_peer(READER);
    move_files(&simulation, &cluster, &[("d/a", "d/b")])?;
    assert_eq!(list_after_arrival(&simulation, &cluster, append("d/b")?.file_id)?, ["a"]);
    Ok(())
}

#[test]
fn laptop_fetches_no_head_for_the_sources_of_many_saves_by_rename() -> DriveResult<()> {
    const SAVE_COUNT: usize = 300;
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let [writer, reader] = [SERVER, LAPTOP].map(|peer| cluster.get_services(peer).unwrap());
    let (path, mut etag) = (parse_path("job/plan"), None);
    for index in 0..SAVE_COUNT {
        let file =
            simulation.block_on(append_body(&cluster, SERVER, &format!("job/{index}"), WriteOptions::default()))?;
        let request = MoveRequest {
            from: file.path,
            to: path.clone(),
            from_etag: Some(file.etag),
            to_etag: etag,
            ..Default::default()
        };
        etag = Some(simulation.block_on(writer.namespace.move_entry(request, WriteOptions::default()))?.etag);
    }
    simulation.run_for(DEFAULT_TIMEOUT);
    // A reply that needs more of a slow link than 50 bytes for each save does not arrive in time.
    let mut byte_count = 0;
    simulation.set_message_filter(move |message| {
        if message.destination != LAPTOP || !message.is_reply || message.method == Method::POLL {
            return Verdict::Deliver;
        }
        byte_count += message.payload.len();
        if byte_count > SAVE_COUNT * 50 + 10_000 { Verdict::Drop } else { Verdict::Deliver }
    });
    let policy = ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT);
    assert_eq!(Some(simulation.block_on(reader.namespace.get_info(&path, None, policy))?.etag), etag);
    Ok(())
}

/// The moves are too many for a reply with their parts, so the laptop gets a summary.
#[test]
fn laptop_never_shows_the_first_name_of_a_file_that_it_has_read_after_many_moves() -> DriveResult<()> {
    for is_stored in [false, true] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let [writer, reader] = [SERVER, LAPTOP].map(|peer| cluster.get_services(peer).unwrap());
        let file = simulation.block_on(append_body(&cluster, SERVER, "d/first", WriteOptions::default()))?;
        let first_head = writer.heads.get_head(LogId::File(file.file_id.0)).unwrap();
        let names = Vec::from_iter((0..8).map(|index| format!("e/{index}")));
        let names = Vec::from_iter(["d/first"].into_iter().chain(names.iter().map(String::as_str)));
        move_files(&simulation, &cluster, &Vec::from_iter(names.windows(2).map(|pair| (pair[0], pair[1]))))?;
        simulation.run_for(DEFAULT_TIMEOUT);
        // The head comes from a server that lags, before or after the read.
        if is_stored {
            reader.heads.add_verified_record(first_head.clone());
        }
        let (client, policy) = (create_client(&cluster, LAPTOP), ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT));
        let moved = simulation.block_on(writer.namespace.get_info(&parse_path("e/7"), None, policy))?;
        assert_eq!(simulation.block_on(client.read_version(moved.file_id.0, policy)), Some(1));
        simulation.isolate_peer(LAPTOP);
        assert_eq!(reader.heads.get_slot(first_head.log) > 0, is_stored);
        reader.heads.add_verified_record(first_head);
        let policy = ReadPolicy::new(Consistency::Offline, DEFAULT_TIMEOUT);
        let version = simulation.block_on(client.read_version(file.file_id.0, policy));
        assert_eq!(cluster.checker.take_results().0, None);
        assert_eq!(version, is_stored.then_some(2));
    }
    Ok(())
}

#[test]
fn laptop_lists_no_directory_for_many_saves_from_two_temporary_names() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let [writer, reader] = [SERVER, LAPTOP].map(|peer| cluster.get_services(peer).unwrap());
    let save_file = |path: &str| simulation.block_on(append_body(&cluster, SERVER, path, WriteOptions::default()));
    let (other_id, path, mut etag) = (save_file("job/other")?.file_id, parse_path("job/plan"), None);
    for index in 0..300 {
        let VersionInfo { path: from, etag: from_etag, .. } = save_file(&format!("job/{}", index % 2))?;
        let request =
            MoveRequest { from, to: path.clone(), from_etag: Some(from_etag), to_etag: etag, ..Default::default() };
        etag = Some(simulation.block_on(writer.namespace.move_entry(request, WriteOptions::default()))?.etag);
    }
    simulation.run_for(DEFAULT_TIMEOUT);
    let policy = ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT);
    assert_eq!(Some(simulation.block_on(reader.namespace.get_info(&path, None, policy))?.etag), etag);
    assert!(reader.heads.get_head(meshdrive_core::record::LogId::File(other_id.0)).is_none());
    Ok(())
}
