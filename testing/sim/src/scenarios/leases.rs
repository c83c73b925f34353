//! Stale leases and other preconditions that must refuse a write.

use meshdrive_core::interface::{Attributes, FileSetPart, PartChange};

use super::*;

const TTL: Duration = Duration::from_secs(60);

async fn acquire_lease(cluster: &Cluster, peer: PeerId, path: &str, key: Option<&str>) -> DriveResult<u64> {
    let options = WriteOptions { idempotency_key: key.map(str::to_owned), ..WriteOptions::default() };
    let namespace = &cluster.get_services(peer).unwrap().namespace;
    Ok(namespace.acquire_lease(&parse_path(path), TTL, options).await?.lease_epoch)
}

fn restart_servers(cluster: &Arc<Cluster>) {
    (0..5).for_each(|index| cluster.stop_peer(PeerId(index), World::crash_peer));
    (0..5).for_each(|index| cluster.start_peer(PeerId(index)));
}

fn build_leased_options(lease_epoch: u64) -> WriteOptions {
    WriteOptions { lease_epoch: Some(lease_epoch), ..WriteOptions::default() }
}

#[test]
fn epoch_of_a_moved_file_matches_no_lease_of_the_file_that_takes_its_path() -> DriveResult<()> {
    for new_path in ["job/f", "staging/f"] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        simulation.block_on(async {
            let old_epoch = acquire_lease(&cluster, LAPTOP, "job/f", None).await?;
            move_directory(&cluster, SERVER, "job", "archive").await?;
            let new_epoch = acquire_lease(&cluster, cluster.plan.topology.get_sibling(LAPTOP), new_path, None).await?;
            if new_path != "job/f" {
                move_directory(&cluster, SERVER, "staging", "job").await?;
            }
            let result = append_body(&cluster, LAPTOP, "job/f", build_leased_options(old_epoch)).await;
            assert_eq!(result, Err(DriveError::StaleLease(old_epoch)));
            append_body(&cluster, LAPTOP, "job/f", build_leased_options(new_epoch)).await.map(drop)
        })?;
    }
    Ok(())
}

#[test]
fn expired_lease_stays_expired_after_a_restart_of_all_servers() -> DriveResult<()> {
    // The expiry is reported by a refusal, or else by a query of the holder, whose timeout may end before the release.
    for (is_refused_before, timeout) in [(true, TTL), (false, TTL), (false, Duration::from_millis(400))] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let epoch = simulation.block_on(acquire_lease(&cluster, LAPTOP, "a", None))?;
        let holder = cluster.get_services(LAPTOP).unwrap();
        let has_lease =
            || simulation.block_on(holder.namespace.get_lease_holder(&parse_path("a"), timeout)).unwrap().is_some();
        let append = || simulation.block_on(append_body(&cluster, LAPTOP, "a", build_leased_options(epoch)));
        if is_refused_before {
            simulation.run_for(TTL + Duration::from_millis(100));
            assert_eq!(append(), Err(DriveError::StaleLease(epoch)));
        } else {
            simulation.run_for(TTL * 9 / 10);
            while has_lease() {}
        }
        restart_servers(&cluster);
        simulation.run_for(DEFAULT_TIMEOUT);
        assert!(!has_lease());
        assert_eq!(append(), Err(DriveError::StaleLease(epoch)));
        assert_eq!(cluster.checker.take_results().0, None);
    }
    Ok(())
}

#[test]
fn lease_that_expires_unused_between_two_restarts_stays_expired() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let epoch = simulation.block_on(acquire_lease(&cluster, LAPTOP, "a", None))?;
    for duration in [DEFAULT_TIMEOUT, TTL * 2] {
        simulation.run_for(duration);
        restart_servers(&cluster);
    }
    simulation.run_for(DEFAULT_TIMEOUT);
    let result = simulation.block_on(append_body(&cluster, LAPTOP, "a", build_leased_options(epoch)));
    assert_eq!(result, Err(DriveError::StaleLease(epoch)));
    Ok(())
}

#[test]
fn retried_acquisition_succeeds_only_while_its_lease_is_live() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let acquire = || simulation.block_on(acquire_lease(&cluster, LAPTOP, "a", Some("key")));
    let epoch = acquire()?;
    for _ in 0..2 {
        // The holder counts the lifetime from its last call.
        simulation.run_for(TTL * 3 / 4);
        assert_eq!(acquire(), Ok(epoch));
    }
    assert!(matches!(simulation.block_on(acquire_lease(&cluster, SERVER, "a", None)), Err(DriveError::LeaseHeld(_))));
    simulation.run_for(TTL * 2);
    simulation.block_on(acquire_lease(&cluster, SERVER, "a", None))?;
    assert_eq!(acquire(), Err(DriveError::StaleLease(epoch)));
    Ok(())
}

#[test]
fn retried_acquisition_returns_its_live_lease_in_a_removed_directory() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let namespace = &cluster.get_services(SERVER).unwrap().namespace;
    simulation.block_on(async {
        let epoch = acquire_lease(&cluster, LAPTOP, "x/f", Some("key")).await?;
        namespace.remove_directory(&parse_path("x"), WriteOptions::default()).await?;
        assert_eq!(acquire_lease(&cluster, LAPTOP, "x/f", Some("key")).await, Ok(epoch));
        Ok(())
    })
}

#[test]
fn move_that_changes_only_the_spelling_checks_the_epoch_of_either_end() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let namespace = &cluster.get_services(LAPTOP).unwrap().namespace;
    simulation.block_on(async {
        let from_etag = Some(append_body(&cluster, LAPTOP, "a", WriteOptions::default()).await?.etag);
        let rename = |epoch| {
            let (from, to, from_etag) = (parse_path("a"), parse_path("A"), from_etag);
            let request = MoveRequest { from, to, from_etag, to_lease_epoch: Some(epoch), ..MoveRequest::default() };
            namespace.move_entry(request, WriteOptions::default())
        };
        assert_eq!(rename(1).await, Err(DriveError::StaleLease(1)));
        rename(acquire_lease(&cluster, LAPTOP, "a", None).await?).await.map(drop)
    })
}

#[test]
fn file_set_and_directory_creation_check_the_preconditions_of_their_call() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (writer, path) = (cluster.get_services(LAPTOP).unwrap(), parse_path("a"));
    simulation.block_on(async {
        let base_etag = Some(writer.namespace.create_directory(&path, WriteOptions::default()).await?.etag);
        writer.namespace.remove_directory(&path, WriteOptions::default()).await?;
        let stale_options = WriteOptions { base_etag, ..WriteOptions::default() };
        let result = writer.namespace.create_directory(&path, stale_options.clone()).await;
        assert!(matches!(result, Err(DriveError::StaleVersion(_))), "{result:?}");
        for options in [stale_options, build_leased_options(1)] {
            let (attributes, change, body) = (Attributes::default(), PartChange::Replace, Bytes::new().into());
            let part = FileSetPart { path: path.clone(), base_etag: None, lease_epoch: None, attributes, change, body };
            let result = writer.saver.save_file_set(stream::iter([Ok(part)]).boxed(), options).await;
            assert!(matches!(result, Err(DriveError::StaleVersion(_) | DriveError::StaleLease(1))), "{result:?}");
        }
        Ok(())
    })
}

#[test]
fn leased_save_creates_its_removed_directory_again() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (namespace, path) = (&cluster.get_services(LAPTOP).unwrap().namespace, parse_path("job/f"));
    let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
    simulation.block_on(async {
        let lease_epoch = namespace.acquire_lease(&path, DEFAULT_TIMEOUT, WriteOptions::default()).await?.lease_epoch;
        namespace.remove_directory(&parse_path("job"), WriteOptions::default()).await?;
        let build_options = |lease_epoch| WriteOptions { lease_epoch: Some(lease_epoch), ..WriteOptions::default() };
        namespace.renew_lease(&path, lease_epoch, DEFAULT_TIMEOUT).await?;
        assert!(append_body(&cluster, LAPTOP, "job/f", build_options(lease_epoch - 1)).await.is_err());
        assert!(namespace.get_info(&parse_path("job"), None, policy).await.is_err());
        append_body(&cluster, LAPTOP, "job/f", build_options(lease_epoch)).await?;
        namespace.get_info(&parse_path("job"), None, policy).await.map(drop)
    })
}

#[test]
fn acquisition_under_an_ended_lease_is_refused() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let namespace = &cluster.get_services(LAPTOP).unwrap().namespace;
    let acquire_lease = async |path, lease_epoch| {
        let options = WriteOptions { lease_epoch, ..WriteOptions::default() };
        namespace.acquire_lease(&parse_path(path), DEFAULT_TIMEOUT, options).await.map(|grant| grant.lease_epoch)
    };
    simulation.block_on(async {
        let old_epoch = acquire_lease("to", None).await?;
        namespace.release_lease(&parse_path("to"), old_epoch, DEFAULT_TIMEOUT).await?;
        assert!(matches!(acquire_lease("to", Some(old_epoch)).await, Err(DriveError::StaleLease(_))));
        acquire_lease("to", None).await.map(drop)
    })
}

#[test]
fn renewal_on_a_laptop_names_the_version_that_another_peer_has_saved_under_the_lease() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (namespace, sibling) =
        (&cluster.get_services(LAPTOP).unwrap().namespace, cluster.plan.topology.get_sibling(LAPTOP));
    simulation.block_on(async {
        append_body(&cluster, sibling, "job/f", WriteOptions::default()).await?;
        let lease_epoch = acquire_lease(&cluster, LAPTOP, "job/f", None).await?;
        let saved = append_body(&cluster, sibling, "job/f", build_leased_options(lease_epoch)).await?;
        simulation.sleep(DEFAULT_TIMEOUT).await;
        let grant = namespace.renew_lease(&parse_path("job/f"), lease_epoch, DEFAULT_TIMEOUT).await?;
        assert_eq!((grant.version, grant.etag), (saved.version, Some(saved.etag)));
        Ok(())
    })
}
