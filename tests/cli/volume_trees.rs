//! `mv`, `sync`, `get -r` and `put -r` across volumes, also while a home is cut off.

use anyhow::Result;
use meshdrive_testbed::fleet::HOME;
use meshdrive_testbed::{Fleet, FleetSpec, PeerKind};

use crate::sync_processes::wait_for_status;
use crate::user::{BINARY, User, assert_contains};

/// Returns a user at the office, and one at the site of the home `camp`.
async fn launch_drive_with_home() -> Result<(Fleet, User, User)> {
    let fleet = Fleet::launch_with_home(BINARY, FleetSpec::for_home(3)).await?;
    let is_office_laptop = |peer: &&meshdrive_testbed::Peer| peer.spec.kind == PeerKind::Laptop;
    let laptops = [fleet.peers.iter().find(is_office_laptop), fleet.list_site_peers(HOME, PeerKind::Laptop).pop()];
    let [office, camp] = laptops.map(|peer| User::create(peer.map(|peer| peer.data_directory.clone())));
    Ok((fleet, office?, camp?))
}

async fn wait_until_cut_off(user: &User) -> Result<()> {
    user.retry_script("meshdrive --json status | grep '\"cut_off\":true'").await.map(drop)
}

#[tokio::test]
async fn mv_into_a_home_keeps_a_leased_unit_whole_and_the_same_command_continues_it() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive_with_home().await?;
    ana.run_script(
        "mkdir -p north/empty north/map; echo plan > north/plan
         for part in shp dbf; do echo $part > north/map/roads.$part; done; meshdrive put -r north jobs/north",
    )
    .await?;
    let mut lock = ben
        .spawn_command("meshdrive lock --ttl 60s jobs/north/map/roads.shp -- sh -c 'echo locked; read line || true'")?;
    lock.read_until("locked").await?;
    let command = "meshdrive mv jobs/north camp/north";
    assert_contains(&ana.run_failing_script(command, 3).await?, &["holds the lease", "mv -T /jobs/north /camp/north"]);
    let list_files = "meshdrive ls -r --consistency latest | grep -v '/$' | sort";
    assert_eq!(
        ana.run_script(list_files).await?,
        "camp/north/plan\njobs/north/map/roads.dbf\njobs/north/map/roads.shp\n"
    );

    drop(lock.child.stdin.take());
    assert_eq!(lock.wait_for_exit_code().await?, Some(0));
    assert_contains(&ana.run_script(command).await?, &["moved 2 files"]);
    ana.run_script("meshdrive get -r --consistency latest camp/north copy; diff -r north copy").await?;
    assert_eq!(ana.run_script("meshdrive ls --consistency latest jobs").await?, "");

    // A copy that no move has saved is replaced only with `--force`.
    ana.run_script("meshdrive cp -r camp/north jobs/north; echo edit | meshdrive put --force - camp/north/plan")
        .await?;
    assert_contains(&ana.run_failing_script("meshdrive mv camp/north jobs", 3).await?, &["jobs/north exists"]);
    let refusal = ana.run_failing_script("meshdrive mv -T camp/north jobs/north", 3).await?;
    assert_contains(&refusal, &["jobs/north/plan exists with other content"]);
    ana.run_script("meshdrive mv -T --force camp/north jobs/north; meshdrive mv jobs/north/plan camp").await?;
    assert_eq!(
        ana.run_script("meshdrive ls --consistency latest camp; meshdrive cat camp/plan").await?,
        "plan\nedit\n"
    );
    ana.run_script("echo other | meshdrive put - jobs/plan").await?;
    ana.run_failing_script("meshdrive mv jobs/plan camp", 3).await?;
    assert_eq!(ana.run_script("meshdrive cat jobs/plan; meshdrive cat camp/plan").await?, "other\nedit\n");
    Ok(())
}

#[tokio::test]
async fn transfers_of_the_root_go_on_without_a_home_and_a_move_into_it_loses_nothing() -> Result<()> {
    const SYNC: &str = "meshdrive sync work / > log 2> errors";
    let (fleet, ana, _) = launch_drive_with_home().await?;
    ana.run_script(
        "mkdir -p work/camp work/office/scans; for name in camp/plan office/memo office/old; do echo first > work/$name; done
         for index in $(seq 20); do echo $index > work/office/scans/$index; done; meshdrive sync --once work /",
    )
    .await?;
    fleet.pause_sites(|site| site == HOME)?;
    wait_until_cut_off(&ana).await?;

    ana.run_script("echo edit > work/camp/plan; mv work/office/scans work/camp; meshdrive rm office/old").await?;
    let process = ana.spawn_command(SYNC)?;
    wait_for_status(&ana, "pending .*camp/plan").await?;
    ana.run_script("echo edit > work/office/memo; echo new | meshdrive put - office/new").await?;
    ana.retry_script("meshdrive cat office/memo | grep edit; grep new work/office/new; [ ! -e work/office/old ]")
        .await?;
    drop(process);

    ana.run_script("echo again > work/office/memo").await?;
    ana.retry_script("meshdrive sync --once work / || [ $? = 5 ]").await?;
    ana.run_failing_script("meshdrive get -r --consistency latest / backup", 5).await?;
    assert_eq!(ana.run_script("cat backup/office/memo; ls backup/office/scans | wc -l").await?, "again\n20\n");
    assert_contains(
        &ana.run_failing_script("meshdrive get -r / backup", 5).await?,
        &["camp: its servers are unreachable"],
    );
    ana.run_script("meshdrive get -r --consistency latest / backup --exclude camp").await?;
    ana.run_script("mkdir -p import/camp import/lab/empty; echo a > import/camp/a; echo b > import/lab/b").await?;
    assert_contains(&ana.run_failing_script("meshdrive put -r import /", 5).await?, &["camp"]);
    assert_eq!(ana.run_script("meshdrive ls lab").await?, "b\nempty/\n");

    let _process = ana.spawn_command(SYNC)?;
    fleet.pause_sites(|_| false)?;
    ana.retry_script(
        "meshdrive cat camp/plan | grep edit; [ $(meshdrive ls camp/scans | wc -l) = 20 ]
         [ \"$(meshdrive ls office | xargs)\" = 'memo new' ]",
    )
    .await?;
    assert_eq!(ana.run_script("ls work/camp/scans | wc -l").await?, "20\n");
    Ok(())
}

#[tokio::test]
async fn searches_fail_instead_of_omitting_the_saves_of_a_cut_off_home() -> Result<()> {
    let (fleet, ana, _) = launch_drive_with_home().await?;
    ana.run_script("for name in camp/plan office/plan; do echo first | meshdrive put - $name; done").await?;
    ana.run_script("meshdrive get -r camp earlier; meshdrive ls -r /").await?;
    fleet.pause_sites(|site| site == HOME)?;
    wait_until_cut_off(&ana).await?;
    for command in ["find plan camp", "conflicts camp", "conflicts camp/plan", "log -r camp", "get -r camp earlier"] {
        ana.run_failing_script(&format!("meshdrive {command}"), 5).await?;
    }
    assert_eq!(ana.run_script("meshdrive find --consistency offline plan camp").await?, "camp/plan\n");
    ana.run_script("meshdrive find plan office | grep office/plan; meshdrive get -r office copy").await.map(drop)
}

#[tokio::test]
async fn site_that_is_cut_off_synchronizes_its_home_within_the_root_after_a_restart() -> Result<()> {
    let (fleet, _, ben) = launch_drive_with_home().await?;
    ben.run_script(
        "mkdir -p work/camp work/office; for name in camp/plan camp/old office/memo; do echo first > work/$name; done
         meshdrive sync --once work /",
    )
    .await?;
    fleet.pause_sites(|site| site != HOME)?;
    fleet.list_site_peers(HOME, PeerKind::Laptop).iter().try_for_each(|peer| peer.restart())?;
    ben.retry_script("echo new | meshdrive put --force - camp/new").await?;
    wait_until_cut_off(&ben).await?;
    ben.run_failing_script("meshdrive get -r / backup", 5).await?;
    assert_eq!(ben.run_script("cat backup/camp/new backup/camp/plan").await?, "new\nfirst\n");
    ben.run_script("meshdrive rm camp/old; echo edit > work/office/memo; echo edit > work/camp/plan").await?;
    let process = ben.spawn_command("meshdrive sync work / > log 2> errors")?;
    ben.retry_script("meshdrive cat camp/plan | grep edit; grep new work/camp/new; [ ! -e work/camp/old ]").await?;
    wait_for_status(&ben, "pending .*office/memo").await?;
    drop(process);

    ben.run_script("echo again > work/camp/plan").await?;
    ben.retry_script("meshdrive --timeout 2s sync --once work / || [ $? = 5 ]; meshdrive cat camp/plan | grep again")
        .await?;
    let _process = ben.spawn_command("meshdrive sync work / > log 2> errors")?;
    fleet.pause_sites(|_| false)?;
    ben.retry_script("meshdrive cat office/memo | grep edit").await.map(drop)
}

#[tokio::test]
async fn deleted_volume_keeps_its_history_and_a_restore_of_the_root_deletes_nothing() -> Result<()> {
    let (fleet, ana, ben) = launch_drive_with_home().await?;
    let admin = User::create(Some(fleet.peers[0].data_directory.clone()))?;
    let read_time = "date --iso-8601=ns | tr , .";
    ana.run_script("mkdir north; echo first > north/plan; echo notes > north/notes; meshdrive put -r north camp/north")
        .await?;
    let earlier_time = ana.run_script(read_time).await?;
    ana.run_script(
        "echo second | meshdrive put --force - camp/north/plan; meshdrive rm camp/north/notes
         meshdrive mkdir jobs; meshdrive mv camp/north jobs/north",
    )
    .await?;
    admin.run_script("meshdrive volume delete camp").await?;
    let (earlier_time, later_time) = (earlier_time.trim(), ana.run_script(read_time).await?);
    for user in [&admin, &ana, &ben] {
        user.retry_script("test \"$(meshdrive ls --consistency latest /)\" = jobs/").await?;
        let contents = user.run_script("for name in plan notes; do meshdrive cat --version 1 camp/north/$name; done");
        assert_eq!(contents.await?, "first\nnotes\n");
        assert_contains(&user.run_script("meshdrive ls --deleted camp/north").await?, &["plan", "notes"]);
        assert_eq!(user.run_script("meshdrive --json log camp/north/plan | wc -l").await?, "3\n");
        let script = format!("meshdrive get -r --at {earlier_time} / past > log; cat past/camp/north/*");
        assert_eq!(user.run_script(&script).await?, "notes\nfirst\n");
        assert_eq!(user.run_script(&format!("meshdrive ls / --at {later_time}")).await?, "jobs/\n");
    }
    let script = format!("meshdrive restore -r / --at {earlier_time} 2>&1 && exit 1; meshdrive cat jobs/north/plan");
    assert_contains(&admin.run_script(&script).await?, &["deleted volume", "second"]);
    Ok(())
}

#[tokio::test]
async fn sync_into_a_deleted_volume_reports_its_files_as_failed() -> Result<()> {
    let (fleet, ana, _) = launch_drive_with_home().await?;
    let admin = User::create(Some(fleet.peers[0].data_directory.clone()))?;
    ana.run_script("mkdir north; echo plan > north/plan; meshdrive sync --once north camp/north").await?;
    admin.run_script("meshdrive mv camp/north north; meshdrive volume delete camp").await?;
    ana.retry_script("test \"$(meshdrive ls --consistency latest /)\" = north/").await?;
    let _sync = ana.spawn_command("meshdrive sync north camp/north > log 2>&1")?;
    ana.retry_script("meshdrive --json status | grep '\"paused\":\"'").await?;
    ana.run_script("meshdrive sync north camp/north --restore").await?;
    ana.retry_script("meshdrive --json status | grep '\"state\":\"failed\"' | grep 'deleted volume'").await.map(drop)
}
