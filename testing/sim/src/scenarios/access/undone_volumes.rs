//! A restore undoes volumes, and the drive gives their numbers and names to others.

use super::*;

/// Restores all servers to their state before `create_volumes`, in which ALICE saves `NAME/north/plan` for each of `names`.
/// Her laptop is left stopped.
fn undo_volumes(names: &[&str], create_volume: impl Fn(&Office, &str)) -> DriveResult<Office> {
    let office = Office::start_with(1, |world, plan| Cluster::start_for_restores(world, plan).0);
    let (cluster, servers) = (&office.cluster, office.cluster.plan.topology.list_servers());
    // The restart that leaves a roster branch loses the simulated cache.
    office.simulation.block_on(office.get_peer(ALICE).add_pin(&DrivePath::ROOT))?;
    let backups = Vec::from_iter(servers.iter().map(|&server| cluster.create_backup(server)));
    for name in names {
        create_volume(&office, name);
        office.append_text(ALICE, &format!("{name}/north/plan"), name)?;
    }
    office.simulation.run_for(CALL_TIMEOUT);
    servers.iter().chain([&ALICE]).for_each(|&peer| cluster.stop_peer(peer, World::crash_peer));
    servers.iter().zip(backups).for_each(|(&server, backup)| cluster.restore_backup(server, Some(backup), true));
    servers.iter().for_each(|&server| cluster.start_peer(server));
    office.simulation.run_for(CALL_TIMEOUT * 3);
    Ok(office)
}

fn create_closed_volume(office: &Office, name: &str) {
    office.create_volume(name, false, &[(ALICE, Write)]);
}

fn create_open_volume(office: &Office, name: &str) {
    let (admin, request) = (office.get_peer(ADMIN), NewVolume { name: name.to_owned(), ..NewVolume::default() });
    let volume = office.simulation.block_on(admin.membership.add_volume_row(&request, CALL_TIMEOUT)).unwrap();
    office.simulation.block_on(admin.namespace.create_volume_root(&volume, CALL_TIMEOUT)).unwrap();
    office.simulation.run_for(GRANT_DURATION);
}

fn start_author(office: &Office) {
    office.cluster.start_peer(ALICE);
    office.simulation.run_for(CALL_TIMEOUT * 5);
}

#[test]
fn undone_save_stays_out_of_the_volume_that_has_taken_its_number() -> DriveResult<()> {
    for writer in [ALICE, BOB] {
        let office = undo_volumes(&["bids"], create_open_volume)?;
        office.create_volume("client", false, &[(writer, Write)]);
        start_author(&office);
        assert_eq!(office.list_names(writer, "client")?, [""; 0]);
        assert_eq!(office.simulation.block_on(office.get_peer(ALICE).resaver.list_saves()), []);
        assert_eq!(office.read_text(ALICE, "bids/north/plan")?, "bids");
    }
    Ok(())
}

#[test]
fn undone_saves_return_to_closed_volumes_that_are_created_in_another_order() -> DriveResult<()> {
    let office = undo_volumes(&["hr", "legal"], create_closed_volume)?;
    ["legal", "hr"].iter().for_each(|name| create_closed_volume(&office, name));
    start_author(&office);
    assert_eq!(office.simulation.block_on(office.get_peer(ALICE).resaver.list_saves()), []);
    for name in ["hr", "legal"] {
        assert_eq!(office.read_text(ALICE, &format!("{name}/north/plan"))?, name);
    }
    Ok(())
}

#[test]
fn name_of_an_undone_closed_volume_takes_no_save_until_an_admin_decides() -> DriveResult<()> {
    for is_dismissed in [false, true] {
        let office = undo_volumes(&["hr"], create_closed_volume)?;
        start_author(&office);
        office.append_text(ALICE, "notes/a", "text")?;
        for peer in [ALICE, BOB] {
            assert_forbidden(office.append_text(peer, "HR/salaries", "secret"));
            assert_forbidden(office.simulation.block_on(move_directory(&office.cluster, peer, "notes", "hr")));
        }
        let admin = office.get_peer(ADMIN);
        let actions = Vec::from_iter(admin.membership.list_undone_changes().into_iter().map(|change| change.action));
        assert_eq!(actions, ["create_volume"]);
        assert_eq!(office.get_peer(BOB).membership.list_undone_changes(), []);
        match is_dismissed {
            true => office.simulation.block_on(admin.membership.dismiss_undone_changes(CALL_TIMEOUT))?,
            false => create_closed_volume(&office, "hr"),
        }
        office.append_text(ALICE, "hr/salaries", "secret")?;
        assert_eq!(office.read_text(BOB, "hr/salaries").is_ok(), is_dismissed);
        assert_eq!(admin.membership.list_undone_changes(), []);
    }
    Ok(())
}
