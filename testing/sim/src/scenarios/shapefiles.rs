//! The log of a `.shp` orders and fences the changes of the other parts.

use futures::TryStreamExt;
use futures::future::join;
use meshdrive_consensus::paxos::messages::FastAccept;
use meshdrive_core::interface::{Attributes, Drive, Etag, MoveTracing, PageRequest, ReadOptions};
use meshdrive_core::record::SignedRecord;
use meshdrive_drive::Services;

use super::roster_lease::rotate_key;
use super::*;
use crate::random::Distributions;

const OTHER_PARTS: [&str; 3] = ["job/a.shx", "job/a.dbf", "job/a.prj"];

fn build_options(base_etag: Option<Etag>) -> WriteOptions {
    WriteOptions { base_etag, ..WriteOptions::default() }
}

async fn save_file(drive: &Services, path: &str, options: WriteOptions) -> DriveResult<VersionInfo> {
    drive.write_file(&parse_path(path), WriteMode::Replace, Bytes::from(path.to_owned()).into(), options).await
}

async fn list_history(drive: &Services, path: &str) -> Vec<VersionInfo> {
    let options = ReadOptions { consistency: Consistency::Latest, moves: MoveTracing::Link, ..ReadOptions::default() };
    let page = drive.list_history(&parse_path(path), PageRequest::default(), options).await;
    page.map(|page| page.versions).unwrap_or_default()
}

/// Changes one part other than the `.shp` by a random kind of write. It may be refused.
async fn change_part(world: &World, drive: &Services) -> DriveResult<VersionInfo> {
    let name = world.generate_choice(&OTHER_PARTS);
    let (path, current) = (parse_path(name), list_history(drive, name).await.pop().filter(|info| !info.deleted));
    let (options, body) = (build_options(current.as_ref().map(|info| info.etag)), Bytes::from("x").into());
    match (world.generate_range(0..6), current) {
        (0, Some(_)) => drive.delete_file(&path, options).await,
        (1, Some(_)) => drive.write_file(&path, WriteMode::Patch { offset: 0 }, body, options).await,
        (2, Some(current)) => drive.copy_version(&path, current.file_id.0, 1, options).await,
        (3, _) => drive.write_file(&path, WriteMode::Append, body, WriteOptions::default()).await,
        (4, _) => {
            let from = format!("job/{}.tmp", world.generate_range(0..u64::MAX));
            let from_etag = Some(save_file(drive, &from, build_options(None)).await?.etag);
            let request = MoveRequest {
                from: parse_path(&from),
                to: path,
                from_etag,
                to_etag: options.base_etag,
                ..Default::default()
            };
            drive.move_entry(request, WriteOptions::default()).await
        }
        _ => save_file(drive, name, options).await,
    }
}

#[test]
fn each_change_of_a_part_has_one_version_of_the_main_part_whose_first_etag_stays_valid() -> DriveResult<()> {
    for seed in 0..10 {
        let simulation = Simulation::new(seed);
        let cluster = start_cluster(&simulation);
        let writers = [SERVER, PeerId(1), LAPTOP, LAPTOP].map(|peer| cluster.get_services(peer).unwrap());
        simulation.block_on(async {
            let first = save_file(&writers[0], "job/a.shp", build_options(None)).await?;
            simulation.sleep(ROUND_TRIP * 10).await;
            let run_writer = async |drive: &Services| {
                let mut saved_count = 0;
                for _ in 0..6 {
                    match change_part(&cluster.world, drive).await {
                        Ok(_) => saved_count += 1,
                        Err(DriveError::StaleVersion(_) | DriveError::PreconditionRequired(_)) => {}
                        Err(error) => panic!("seed {seed}: {error}"),
                    }
                }
                saved_count
            };
            let saved_count: usize = join_all(writers.iter().map(|writer| run_writer(writer))).await.into_iter().sum();
            let repetitions = list_history(&writers[0], "job/a.shp").await.split_off(1);
            let changes = join_all(OTHER_PARTS.map(|path| list_history(&writers[0], path))).await.concat();
            let [mut main_times, mut part_times] =
                [&repetitions, &changes].map(|versions| Vec::from_iter(versions.iter().map(|info| info.saved_ns)));
            main_times.sort_unstable();
            part_times.sort_unstable();
            assert_eq!((main_times.len(), main_times), (saved_count, part_times), "seed {seed}");
            assert!(repetitions.iter().all(|info| info.content_id == first.content_id), "seed {seed}");
            save_file(&writers[2], "job/a.shp", build_options(Some(first.etag))).await?;
            let result = save_file(&writers[2], "job/a.shp", build_options(Some(first.etag))).await;
            assert!(matches!(result, Err(DriveError::StaleVersion(_))), "seed {seed}: {result:?}");
            DriveResult::Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn lease_of_the_main_part_excludes_only_other_members_from_the_other_parts() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let [holder, colleague] = [LAPTOP, SERVER].map(|peer| cluster.get_services(peer).unwrap());
    simulation.block_on(async {
        let main = save_file(&holder, "job/a.shp", build_options(None)).await?;
        let lease = holder.acquire_lease(&main.path, DEFAULT_TIMEOUT, WriteOptions::default()).await?;
        let result = save_file(&colleague, "job/a.dbf", build_options(None)).await;
        assert!(matches!(result, Err(DriveError::LeaseHeld(_))), "{result:?}");
        save_file(&holder, "job/a.dbf", build_options(None)).await?;
        let options = WriteOptions { lease_epoch: Some(lease.lease_epoch), ..build_options(Some(main.etag)) };
        assert_eq!(save_file(&holder, "job/a.shp", options).await?.version, 3);
        simulation.sleep(DEFAULT_TIMEOUT + ROUND_TRIP).await;
        save_file(&holder, "job/a.shx", build_options(None)).await.map(drop)
    })
}

#[test]
fn retry_gets_its_result_although_the_main_part_has_appeared_or_gone() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let drive = &cluster.get_services(LAPTOP).unwrap();
    let save_part =
        |path| save_file(drive, path, WriteOptions { idempotency_key: Some("key".into()), ..Default::default() });
    simulation.block_on(async {
        let table = save_part("job/a.dbf").await?;
        let main = save_file(drive, "job/a.shp", build_options(None)).await?;
        let index = save_part("job/a.shx").await?;
        for _ in 0..2 {
            assert_eq!(
                [save_part("job/a.dbf").await?.etag, save_part("job/a.shx").await?.etag],
                [table.etag, index.etag]
            );
            _ = drive.delete_file(&main.path, build_options(Some(main.etag))).await;
        }
        assert_eq!(list_history(drive, "job/a.shp").await.len(), 3);
        Ok(())
    })
}

#[test]
fn history_follows_a_part_that_is_renamed_between_two_shapefiles() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let drive = &cluster.get_services(LAPTOP).unwrap();
    simulation.block_on(async {
        for path in ["job/a.shp", "job/b.shp"] {
            save_file(drive, path, build_options(None)).await?;
        }
        let (table, to) = (save_file(drive, "job/a.dbf", build_options(None)).await?, parse_path("job/b.dbf"));
        let request =
            MoveRequest { from: table.path.clone(), to: to.clone(), from_etag: Some(table.etag), ..Default::default() };
        drive.move_entry(request, WriteOptions::default()).await?;
        assert_eq!(list_history(drive, "job/a.dbf").await[1].moved_to, Some(to));
        assert_eq!(list_history(drive, "job/b.dbf").await[0].moved_from, Some(table.path));
        assert!(list_history(drive, "job/a.shp").await.iter().all(|info| info.moved_from.is_none()));
        Ok(())
    })
}

#[test]
fn lease_of_the_main_part_excludes_a_laptop_that_has_missed_its_last_records() -> DriveResult<()> {
    for (was_deleted, is_saved) in [(false, true), (true, true), (false, false)] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let [holder, colleague] = [SERVER, LAPTOP].map(|peer| cluster.get_services(peer).unwrap());
        let result = simulation.block_on(async {
            let path = parse_path("job/a.shp");
            save_file(&colleague, "job/notes", build_options(None)).await?;
            if was_deleted {
                let main = save_file(&colleague, "job/a.shp", build_options(None)).await?;
                colleague.delete_file(&path, build_options(Some(main.etag))).await?;
            }
            colleague.get_info(&path, ReadOptions::default()).await.unwrap_err();
            deliver_only(&simulation, |message| {
                message.destination != LAPTOP || ![Method::POLL, Method::LOOK_UP_FILES].contains(&message.method)
            });
            if is_saved {
                save_file(&holder, "job/a.shp", build_options(None)).await?;
            }
            holder.acquire_lease(&path, DEFAULT_TIMEOUT * 6, WriteOptions::default()).await?;
            DriveResult::Ok(save_file(&colleague, "job/a.prj", build_options(None)).await)
        })?;
        assert!(matches!(result, Err(DriveError::LeaseHeld(_))), "{was_deleted}, {is_saved}: {result:?}");
    }
    Ok(())
}

#[test]
fn part_is_not_saved_alone_while_the_receipts_of_the_main_part_time_out() -> DriveResult<()> {
    for has_new_key in [false, true] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let drive = &cluster.get_services(LAPTOP).unwrap();
        simulation.block_on(save_file(drive, "job/a.shp", build_options(None)))?;
        let table = simulation.block_on(save_file(drive, "job/a.dbf", build_options(None)))?;
        if has_new_key {
            rotate_key(&simulation, &cluster);
        }
        deliver_only(&simulation, |message| message.method != Method::REQUEST_RECEIPT);
        let result = simulation.block_on(drive.delete_file(&table.path, build_options(Some(table.etag))));
        // Under the same key, the receipts are collected beside the commit.
        match has_new_key {
            true => assert!(matches!(result, Err(DriveError::Unavailable(_))), "{result:?}"),
            false => assert_eq!(result, Err(DriveError::OutcomeUnknown)),
        }
        simulation.clear_message_filter();
        let version_counts =
            ["job/a.shp", "job/a.dbf"].map(|path| simulation.block_on(list_history(drive, path)).len());
        assert_eq!(version_counts, if has_new_key { [2, 1] } else { [3, 2] });
    }
    Ok(())
}

/// Returns the record of `message` if that is a fast proposal of [`LAPTOP`].
fn decode_fast_record(message: &Message) -> Option<SignedRecord> {
    let request = message.decode_request::<Envelope<FastAccept>>().filter(|_| message.source == LAPTOP);
    request.map(|request| request.body.proposal.record.clone())
}

#[test]
fn lease_of_a_new_main_part_excludes_a_part_whose_commit_has_begun() {
    for (directory, is_guard_delivered) in [("job", false), ("job", true), ("new", false), ("new", true)] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let [holder, colleague] = [SERVER, LAPTOP].map(|peer| cluster.get_services(peer).unwrap());
        simulation.block_on(save_file(&colleague, "job/notes", build_options(None))).unwrap();
        simulation.run_for(DEFAULT_TIMEOUT);
        deliver_only(&simulation, move |message| match decode_fast_record(message) {
            Some(record) if matches!(record.kind, RecordKind::Guard(..)) => is_guard_delivered,
            Some(record) => record.list_new_entries().iter().all(|entry| entry.content.is_none()),
            None => message.source != LAPTOP || message.method != Method::PREPARE,
        });
        let acquire_lease = async {
            simulation.sleep(ROUND_TRIP * 10).await;
            let main = save_file(&holder, &format!("{directory}/a.shp"), build_options(None)).await.unwrap();
            holder.acquire_lease(&main.path, DEFAULT_TIMEOUT * 6, WriteOptions::default()).await.unwrap();
            simulation.clear_message_filter();
        };
        let path = format!("{directory}/a.prj");
        let (result, ()) = simulation.block_on(join(save_file(&colleague, &path, build_options(None)), acquire_lease));
        assert!(matches!(result, Err(DriveError::LeaseHeld(_))), "{directory}, {is_guard_delivered}: {result:?}");
        assert_eq!(simulation.block_on(list_history(&holder, &path)), []);
        assert_eq!(cluster.checker.take_results().0, None);
    }
}

/// Crashes [`LAPTOP`] while it saves a `.dbf`, after its proposals have reached the acceptors that `is_delivered` selects.
/// Then servers 2 to 4 decide the slot of the intent, and servers 0 to 2 that of the primary.
fn recover_part_without_its_intent(is_delivered: fn(&SignedRecord, PeerId) -> bool) -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let [server, writer] = [PeerId(2), LAPTOP].map(|peer| cluster.get_services(peer).unwrap());
    let main = simulation.block_on(save_file(&writer, "a.shp", build_options(None)))?;
    let table = simulation.block_on(save_file(&writer, "a.dbf", build_options(None)))?;
    simulation.run_for(DEFAULT_TIMEOUT);
    let positions =
        [&main, &table].map(|info| LogId::File(info.file_id.0)).map(|log| (log, server.heads.get_slot(log) + 1));
    deliver_only(&simulation, move |message| match decode_fast_record(message) {
        Some(record) => is_delivered(&record, message.destination),
        None => message.method != Method::FAST_ACCEPT && message.method != Method::UPDATE_PROPOSAL,
    });
    let _save = cluster
        .world
        .spawn_on(LAPTOP, async move { save_file(&writer, "a.dbf", build_options(Some(table.etag))).await });
    simulation.run_for(ROUND_TRIP);
    cluster.stop_peer(LAPTOP, World::crash_peer);
    for ((log, slot), quorum) in positions.into_iter().zip([2..5, 0..3]) {
        deliver_only(&simulation, move |message| {
            quorum.contains(&message.source.0) && quorum.contains(&message.destination.0)
        });
        simulation.block_on(server.consensus.proposer.fill_slot(log, slot, DEFAULT_TIMEOUT)).unwrap();
    }
    simulation.clear_message_filter();
    assert_eq!(cluster.checker.take_results().0, None);
    assert_eq!(["a.shp", "a.dbf"].map(|path| simulation.block_on(list_history(&server, path)).len()), [2, 1]);
    Ok(())
}

#[test]
fn two_fast_votes_do_not_force_a_primary_whose_intent_has_lost_its_slot() -> DriveResult<()> {
    recover_part_without_its_intent(|_, acceptor| acceptor.0 < 2)
}

#[test]
fn primary_gets_no_fast_vote_before_its_intent() -> DriveResult<()> {
    recover_part_without_its_intent(|record, _| record.get_intent().is_none())
}

/// Saves the parts with `extensions` through [`LAPTOP`], each 20 ms after the one before. Returns the milliseconds from the
/// start of each save until a server at another site has read it.
fn time_upload(simulation: &Simulation, cluster: &Cluster, stem: &str, extensions: &[&str]) -> Vec<u128> {
    let [writer, reader] = [LAPTOP, PeerId(1)].map(|peer| cluster.get_services(peer).unwrap());
    let paths = Vec::from_iter(extensions.iter().map(|extension| format!("{stem}.{extension}")));
    let bases = simulation.block_on(join_all(
        paths.iter().map(async |path| writer.get_info(&parse_path(path), ReadOptions::default()).await.ok()),
    ));
    let time_part = async |(index, (path, base)): (usize, (&String, Option<VersionInfo>))| {
        simulation.sleep(ROUND_TRIP / 3 * index as u32).await;
        let (start_time, body) = (simulation.get_time(), Bytes::from(format!("{path} {:?}", simulation.get_time())));
        let (path, options) = (parse_path(path), build_options(base.as_ref().map(|info| info.etag)));
        let read = async {
            let mut min_version = base.map_or(0, |info| info.version) + 1;
            loop {
                let file = reader.open_file(&path, ReadOptions { min_version, ..Default::default() }).await.unwrap();
                let blocks = file.read_range(0..file.get_info().size, DEFAULT_TIMEOUT).await.unwrap();
                if blocks.try_collect::<Vec<Bytes>>().await.unwrap().concat() == body {
                    return (simulation.get_time() - start_time).as_millis();
                }
                min_version = file.get_info().version + 1;
            }
        };
        let (saved, duration) =
            join(writer.write_file(&path, WriteMode::Replace, body.clone().into(), options), read).await;
        saved.map(|_| duration).unwrap()
    };
    let durations = simulation.block_on(join_all(paths.iter().zip(bases).enumerate().map(time_part)));
    simulation.run_for(DEFAULT_TIMEOUT * 6);
    durations
}

#[test]
fn part_that_waits_for_no_other_is_read_after_one_round_trip() {
    let simulation = Simulation::new(1);
    let cluster = start_topology(&simulation, Topology { chunk_size: 1 << 20, ..build_topology(5, 2) });
    separate_sites(&simulation, &cluster);
    time_upload(&simulation, &cluster, "job/notes", &["txt"]);
    time_upload(&simulation, &cluster, "job/a", &["shp"]);
    for stem in ["job/a", "job/a", "job/alone", "job/alone"] {
        let durations = time_upload(&simulation, &cluster, stem, &["dbf"]);
        assert!(durations[0] < ROUND_TRIP.as_millis() * 5 / 4, "{stem}: {durations:?}");
    }
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn parts_that_wait_for_the_main_part_share_one_round_trip() {
    let simulation = Simulation::new(1);
    let cluster = start_topology(&simulation, Topology { chunk_size: 1 << 20, ..build_topology(5, 2) });
    separate_sites(&simulation, &cluster);
    time_upload(&simulation, &cluster, "job/notes", &["txt"]);
    for _ in 0..3 {
        let durations = time_upload(&simulation, &cluster, "job/a", &["shp", "shx", "dbf", "prj"]);
        // The last part begins one round trip after the first.
        let end_times = (0..).zip(&durations).map(|(index, duration)| duration + ROUND_TRIP.as_millis() / 3 * index);
        assert!(end_times.max() < Some(ROUND_TRIP.as_millis() * 9 / 4), "{durations:?}");
    }
    let reader = cluster.get_services(SERVER).unwrap();
    let list_times = |path| simulation.block_on(list_history(&reader, path)).into_iter().map(|info| info.saved_ns);
    let main_times = Vec::from_iter(list_times("job/a.shp"));
    assert!(main_times.len() == 12 && main_times.is_sorted_by(|earlier, later| earlier < later), "{main_times:?}");
    for (index, path) in (1..).zip(OTHER_PARTS) {
        assert!(list_times(path).eq(main_times[index..].iter().copied().step_by(4)), "{path}");
    }
    assert_eq!(cluster.checker.take_results().0, None);
}

/// Appends to each of [`OTHER_PARTS`] at once. Each call has its path as its idempotency key.
async fn append_to_parts(drive: &Services) -> Vec<DriveResult<Etag>> {
    let append_to_part = async |path: &str| {
        let options = WriteOptions { idempotency_key: Some(path.to_owned()), ..WriteOptions::default() };
        Ok(drive.write_file(&parse_path(path), WriteMode::Append, Bytes::from("x").into(), options).await?.etag)
    };
    join_all(Vec::from_iter(OTHER_PARTS.map(append_to_part))).await
}

#[test]
fn retry_of_a_batch_saves_each_part_once() -> DriveResult<()> {
    let filters: [fn(&SignedRecord, PeerId) -> bool; 4] = [
        |_, _| true,
        |_, acceptor| acceptor.0 < 2,
        |record, _| record.get_intent().is_some(),
        |record, acceptor| record.get_intent().is_some() || acceptor.0 < 3,
    ];
    for (index, is_delivered) in filters.into_iter().enumerate() {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        separate_sites(&simulation, &cluster);
        let writer = cluster.get_services(LAPTOP).unwrap();
        simulation.block_on(save_file(&writer, "job/notes", build_options(None)))?;
        simulation.run_for(DEFAULT_TIMEOUT);
        deliver_only(&simulation, move |message| {
            let record = decode_fast_record(message).filter(|it| it.get_intent().is_some() || it.slot > 1);
            record.is_none_or(|record| is_delivered(&record, message.destination))
        });
        let _saves = cluster.world.spawn_on(LAPTOP, async move {
            join(save_file(&writer, "job/a.shp", build_options(None)), append_to_parts(&writer)).await
        });
        simulation.run_for(ROUND_TRIP * 7 / 4);
        cluster.stop_peer(LAPTOP, World::crash_peer);
        simulation.clear_message_filter();
        let sibling = cluster.get_services(cluster.plan.topology.get_sibling(LAPTOP)).unwrap();
        let results = [(); 2].map(|()| simulation.block_on(append_to_parts(&sibling)));
        assert_eq!(results[0], results[1]);
        for (path, result) in OTHER_PARTS.into_iter().zip(results[0].clone()) {
            let etags = simulation.block_on(list_history(&sibling, path)).into_iter().map(|info| info.etag);
            assert_eq!(Vec::from_iter(etags), [result?], "filter {index}");
        }
        assert_eq!(simulation.block_on(list_history(&sibling, "job/a.shp")).len(), 4, "filter {index}");
        let (violation, counts) = cluster.checker.take_results();
        assert_eq!(violation, None, "filter {index}");
        assert!(index > 0 || counts.get("committed batches of parts") >= Some(&1), "{counts:?}");
    }
    Ok(())
}

#[test]
fn stale_part_of_a_batch_is_refused_alone() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    separate_sites(&simulation, &cluster);
    let [colleague, writer] = [SERVER, LAPTOP].map(|peer| cluster.get_services(peer).unwrap());
    let main = simulation.block_on(save_file(&writer, "job/a.shp", build_options(None)))?;
    let table = simulation.block_on(save_file(&writer, "job/a.dbf", build_options(None)))?;
    simulation.run_for(DEFAULT_TIMEOUT);
    // A change of attributes is no transaction, so the writer's head of the `.shp` stays current.
    let options = WriteOptions {
        attributes: Attributes { mode: Some(0o600), ..Attributes::default() },
        ..WriteOptions::default()
    };
    deliver_only(&simulation, |message| message.destination != LAPTOP || message.method != Method::POLL);
    simulation.block_on(colleague.namespace.set_attributes(&table.path, options))?;
    let bases =
        [("job/a.shp", Some(main.etag)), ("job/a.shx", None), ("job/a.dbf", Some(table.etag)), ("job/a.prj", None)];
    let results =
        simulation.block_on(join_all(bases.map(|(path, base)| save_file(&writer, path, build_options(base)))));
    assert!(matches!(results[..], [Ok(_), Ok(_), Err(DriveError::StaleVersion(Some(_))), Ok(_)]), "{results:?}");
    simulation.clear_message_filter();
    assert_eq!(simulation.block_on(list_history(&colleague, "job/a.shp")).len(), 5);
    assert_eq!(cluster.checker.take_results().0, None);
    Ok(())
}
