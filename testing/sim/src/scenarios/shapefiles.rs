//! The log of a `.shp` orders and fences the changes of the other parts.

use futures::future::join;
use meshdrive_consensus::paxos::messages::FastAccept;
use meshdrive_core::interface::{Drive, Etag, MoveTracing, PageRequest, ReadOptions};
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
