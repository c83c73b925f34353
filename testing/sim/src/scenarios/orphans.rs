//! Saves into a removed directory whose recovery meets a lease, a taken name or a missing role.

use meshdrive_core::interface::{FileKind, PageRequest};
use meshdrive_core::roster::Role;

use super::*;

const LONG_TTL: Duration = Duration::from_secs(120);

/// Has [`LAPTOP`] save `x/f` after [`SERVER`] has removed `x` and `take_name` has run.
fn save_orphan(
    simulation: &Simulation,
    cluster: &Cluster,
    options: WriteOptions,
    take_name: impl Future<Output = DriveResult<()>>,
) {
    let result = simulation.block_on(async {
        let namespace = &cluster.get_services(LAPTOP).unwrap().namespace;
        namespace.create_directory(&parse_path("x"), WriteOptions::default()).await?;
        let write = begin_append(cluster, LAPTOP, "x/f", options).await;
        namespace.remove_directory(&parse_path("x"), WriteOptions::default()).await?;
        take_name.await?;
        write.await
    });
    result.unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
}

/// Returns the paths of all files that are named `f`.
fn find_saved_files(simulation: &Simulation, cluster: &Cluster) -> Vec<DrivePath> {
    let (services, policy) =
        (cluster.get_services(LAPTOP).unwrap(), ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT));
    let (mut directories, mut paths) = (vec![DrivePath::ROOT], Vec::new());
    while let Some(directory) = directories.pop() {
        let page = simulation.block_on(services.namespace.list_directory(&directory, &PageRequest::default(), policy));
        for entry in page.unwrap().entries {
            let path = directory.join(&entry.name).unwrap();
            match entry.kind {
                FileKind::Directory => directories.push(path),
                FileKind::File => paths.extend((entry.name == "f").then_some(path)),
            }
        }
    }
    paths
}

async fn acquire_lease(cluster: &Cluster, path: &str) -> DriveResult<u64> {
    let namespace = &cluster.get_services(LAPTOP).unwrap().namespace;
    Ok(namespace.acquire_lease(&parse_path(path), LONG_TTL, WriteOptions::default()).await?.lease_epoch)
}

#[test]
fn leased_orphan_is_in_the_tree_once_before_and_after_its_lease_ends() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let lease_epoch = Some(simulation.block_on(acquire_lease(&cluster, "x/f"))?);
    let replacement = async { move_directory(&cluster, SERVER, "other", "x").await.map(drop) };
    save_orphan(&simulation, &cluster, WriteOptions { lease_epoch, ..WriteOptions::default() }, replacement);
    let paths = find_saved_files(&simulation, &cluster);
    assert_eq!(paths.len(), 1);
    simulation.run_for(LONG_TTL);
    assert_orphan_is_recovered(&simulation, &cluster);
    assert_eq!(find_saved_files(&simulation, &cluster), paths);
    Ok(())
}

#[test]
fn orphan_is_recovered_although_its_directory_name_is_leased_and_lost_and_found_is_a_file() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(append_body(&cluster, SERVER, "lost+found", WriteOptions::default()))?;
    save_orphan(&simulation, &cluster, WriteOptions::default(), async { acquire_lease(&cluster, "x").await.map(drop) });
    assert_eq!(find_saved_files(&simulation, &cluster).len(), 1);
    assert_orphan_is_recovered(&simulation, &cluster);
    Ok(())
}

#[test]
fn laptop_recovers_its_orphan_if_no_server_may_write() {
    for is_name_taken in [false, true] {
        let simulation = Simulation::new(1);
        let topology = Topology { laptop_count: 2, ..build_topology(5, 2) };
        let (cluster, admin) = (start_topology(&simulation, topology), PeerId(6));
        let set_role = |peer, member, role| {
            let (membership, member) =
                (&cluster.get_services(peer).unwrap().membership, topology.get_member_name(member));
            simulation.block_on(membership.set_role(&member, role, DEFAULT_TIMEOUT * 6)).unwrap();
            simulation.run_for(DEFAULT_TIMEOUT);
        };
        set_role(SERVER, admin, Role::Admin);
        (0..5).for_each(|index| set_role(admin, PeerId(index), Role::Reader));
        let result = simulation.block_on(async {
            let namespace = &cluster.get_services(admin).unwrap().namespace;
            namespace.create_directory(&parse_path("x"), WriteOptions::default()).await?;
            let write = begin_append(&cluster, admin, "x/f", WriteOptions::default()).await;
            namespace.remove_directory(&parse_path("x"), WriteOptions::default()).await?;
            if is_name_taken {
                move_directory(&cluster, admin, "other", "x").await?;
            }
            write.await
        });
        result.unwrap();
        assert_orphan_is_recovered(&simulation, &cluster);
    }
}

/// Saves `x/f` and `x/inner/f`, and returns the request and the options of a move of the directory or file `new` over `x`.
async fn prepare_replacement(cluster: &Cluster, is_file: bool) -> DriveResult<(MoveRequest, WriteOptions)> {
    let (namespace, from, to) = (&cluster.get_services(LAPTOP).unwrap().namespace, parse_path("new"), parse_path("x"));
    let etags = [
        append_body(cluster, LAPTOP, "x/f", WriteOptions::default()).await?.etag,
        append_body(cluster, LAPTOP, "x/inner/f", WriteOptions::default()).await?.etag,
        namespace.create_directory(&parse_path("x/inner"), WriteOptions::default()).await?.etag,
    ];
    let source = match is_file {
        true => append_body(cluster, LAPTOP, "new", WriteOptions::default()).await?,
        false => namespace.create_directory(&from, WriteOptions::default()).await?,
    };
    let to_etag = Some(namespace.create_directory(&to, WriteOptions::default()).await?.etag);
    let request = MoveRequest { from, to, from_etag: Some(source.etag), to_etag, ..MoveRequest::default() };
    Ok((request, WriteOptions { replaced_entries: Some(etags.into()), ..WriteOptions::default() }))
}

#[test]
fn directory_is_replaced_whole_or_not_at_all_whenever_its_mover_stops() -> DriveResult<()> {
    let mut file_counts = Vec::new();
    for step_count in 0..24 {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        let (request, options) = simulation.block_on(prepare_replacement(&cluster, step_count % 2 == 0))?;
        let namespace = cluster.get_services(SERVER).unwrap().namespace.clone();
        let _result = cluster.world.spawn_on(SERVER, async move { namespace.move_entry(request, options).await });
        simulation.run_for(Duration::from_millis(60) * step_count);
        simulation.pause_peer(SERVER);
        simulation.run_for(DEFAULT_TIMEOUT * 6);
        let paths = find_saved_files(&simulation, &cluster);
        assert!(paths.is_empty() || paths == ["x/f", "x/inner/f"].map(parse_path), "{step_count} steps: {paths:?}");
        assert_orphan_is_recovered(&simulation, &cluster);
        file_counts.push(paths.len());
    }
    assert_eq!((file_counts[0], file_counts[23]), (2, 0));
    Ok(())
}

#[test]
fn save_during_the_replacement_of_its_directory_is_recovered() -> DriveResult<()> {
    for path in ["x/f", "x/inner/f"] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        simulation.block_on(async {
            let (request, options) = prepare_replacement(&cluster, false).await?;
            let write = begin_append(&cluster, LAPTOP, path, WriteOptions::default()).await;
            cluster.get_services(SERVER).unwrap().namespace.move_entry(request, options).await?;
            write.await
        })?;
        assert_orphan_is_recovered(&simulation, &cluster);
        let paths = find_saved_files(&simulation, &cluster);
        assert!(paths.len() == 1 && paths[0].starts_with(&parse_path("lost+found")), "{paths:?}");
    }
    Ok(())
}

#[test]
fn unlisted_version_in_a_replaced_directory_is_recovered_although_its_time_is_the_earliest() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(async {
        append_body(&cluster, LAPTOP, "x/other/f", WriteOptions::default()).await?;
        let (request, options) = prepare_replacement(&cluster, false).await?;
        cluster.get_services(SERVER).unwrap().namespace.move_entry(request, options).await
    })?;
    assert_orphan_is_recovered(&simulation, &cluster);
    let paths = find_saved_files(&simulation, &cluster);
    assert!(paths.len() == 1 && paths[0].starts_with(&parse_path("lost+found")), "{paths:?}");
    Ok(())
}

#[test]
fn new_directory_does_not_get_the_id_of_one_that_a_file_has_replaced() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(async {
        let (namespace, path) = (&cluster.get_services(SERVER).unwrap().namespace, parse_path("x"));
        let (request, options) = prepare_replacement(&cluster, true).await?;
        let old_id = namespace.create_directory(&path, WriteOptions::default()).await?.directory_id;
        let from_etag = Some(namespace.move_entry(request, options).await?.etag);
        let request = MoveRequest { from: path.clone(), to: parse_path("y"), from_etag, ..MoveRequest::default() };
        namespace.move_entry(request, WriteOptions::default()).await?;
        assert_ne!(namespace.create_directory(&path, WriteOptions::default()).await?.directory_id, old_id);
        Ok(())
    })
}
