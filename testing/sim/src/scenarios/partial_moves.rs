//! Listings on a peer that has received only some records of a file's moves.

use meshdrive_core::interface::{PageRequest, parse_file_id};

use super::*;

const READER: PeerId = PeerId(3);

#[test]
fn cut_off_server_never_lists_a_moved_file_under_two_names() -> DriveResult<()> {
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
        let mut logs = vec![LogId::File(parse_file_id(&file.file_id)?)];
        for name in &NAMES[1..] {
            let request =
                MoveRequest { from: file.path, to: parse_path(name), from_etag: Some(file.etag), ..Default::default() };
            file = simulation.block_on(writer.namespace.move_entry(request, WriteOptions::default()))?;
            logs.push(LogId::File(parse_file_id(&file.file_id)?));
        }
        simulation.run_for(DEFAULT_TIMEOUT);
        for (_, &log) in logs.iter().enumerate().filter(|(index, _)| arrivals >> index & 1 == 1) {
            reader.heads.add_verified_record(writer.heads.get_head(log).unwrap());
        }
        let result =
            simulation.block_on(reader.namespace.list_directory(&parse_path("d"), &PageRequest::default(), policy));
        match result.map(|page| Vec::from_iter(page.entries.into_iter().map(|entry| entry.name))) {
            Ok(names) => assert_eq!(names.len(), 1, "arrivals {arrivals:04b}: {names:?}"),
            Err(error) => {
                let is_partial = (1..(1 << NAMES.len()) - 1).contains(&arrivals);
                assert!(is_partial && matches!(error, DriveError::Unavailable(_)), "arrivals {arrivals:04b}: {error}");
            }
        }
    }
    Ok(())
}

/// A known issue: nothing that the reader has links the changed file to its former name.
#[test]
#[should_panic(expected = "the file is listed under two names")]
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
    let log = LogId::File(parse_file_id(&append("d/b").file_id).unwrap());
    reader.heads.add_verified_record(writer.heads.get_head(log).unwrap());
    let page = simulation.block_on(reader.namespace.list_directory(&parse_path("d"), &PageRequest::default(), policy));
    assert!(page.map_or(0, |page| page.entries.len()) <= 1, "the file is listed under two names");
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
