//! Leases that an admin ends, by a demotion or by force.

use meshdrive_core::roster::Role;

use super::*;

const TTL: Duration = Duration::from_secs(3600);

async fn acquire_lease(cluster: &Cluster, path: &str) -> DriveResult<u64> {
    let namespace = &cluster.get_services(LAPTOP).unwrap().namespace;
    Ok(namespace.acquire_lease(&parse_path(path), TTL, WriteOptions::default()).await?.lease_epoch)
}

async fn break_lease(cluster: &Cluster, path: &str, key: &str) -> DriveResult<()> {
    let options = WriteOptions { idempotency_key: Some(key.to_owned()), ..WriteOptions::default() };
    cluster.get_services(SERVER).unwrap().namespace.break_lease(&parse_path(path), options).await
}

async fn has_lease(cluster: &Cluster, path: &str) -> DriveResult<bool> {
    let namespace = &cluster.get_services(SERVER).unwrap().namespace;
    Ok(namespace.get_lease_holder(&parse_path(path), DEFAULT_TIMEOUT).await?.is_some())
}

#[test]
fn demotion_ends_a_lease_for_good() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (admin, member) = (cluster.get_services(SERVER).unwrap(), cluster.plan.topology.get_member_name(LAPTOP));
    let lease_epoch = simulation.block_on(acquire_lease(&cluster, "a"))?;
    let changes = [Role::Reader, Role::Writer].map(|role| admin.membership.set_role(&member, role, DEFAULT_TIMEOUT));
    simulation.block_on(futures::future::try_join_all(changes))?;
    let options = WriteOptions { lease_epoch: Some(lease_epoch), ..WriteOptions::default() };
    let result = simulation.block_on(append_body(&cluster, LAPTOP, "a", options));
    assert_eq!(cluster.checker.take_results().0, None);
    assert_eq!(result, Err(DriveError::StaleLease(lease_epoch)));
    simulation.block_on(acquire_lease(&cluster, "a")).map(drop)
}

#[test]
fn keyed_retry_of_a_forced_release_ends_no_later_lease() -> DriveResult<()> {
    // The first call finds a lease, a directory without one, or no directory.
    for leased_path in ["job/site/plan", "job/site/other", "job/other", "other"] {
        for is_directory_replaced in [false, true] {
            let simulation = Simulation::new(1);
            let cluster = start_cluster(&simulation);
            simulation.block_on(async {
                acquire_lease(&cluster, leased_path).await?;
                break_lease(&cluster, "job/site/plan", "key").await?;
                assert!(!has_lease(&cluster, "job/site/plan").await?);
                if is_directory_replaced && leased_path != "other" {
                    move_directory(&cluster, SERVER, "job", "archive").await?;
                }
                acquire_lease(&cluster, "job/site/plan").await?;
                break_lease(&cluster, "job/site/plan", "key").await?;
                assert!(has_lease(&cluster, "job/site/plan").await?, "{leased_path} {is_directory_replaced}");
                break_lease(&cluster, "job/site/plan", "other key").await?;
                assert!(!has_lease(&cluster, "job/site/plan").await?);
                DriveResult::Ok(())
            })?;
        }
    }
    Ok(())
}

#[test]
fn keyed_forced_release_commits_in_no_internal_log() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(acquire_lease(&cluster, "job/plan"))?;
    let services = cluster.get_services(SERVER).unwrap();
    let count_internal_logs = || {
        let shards = Vec::from_iter(services.roster.get_roster().iterate_file_shards().map(|(shard, _)| shard));
        let heads = shards.into_iter().flat_map(|shard| services.heads.list_shard(shard, None, 1000));
        heads.filter(|head| head.get_file_key().is_some_and(|file_key| file_key.is_internal())).count()
    };
    for path in ["job/plan", "job/other", "job/missing/plan", "missing/plan"] {
        simulation.block_on(break_lease(&cluster, path, "key"))?;
    }
    assert_eq!(count_internal_logs(), 0);
    Ok(())
}
