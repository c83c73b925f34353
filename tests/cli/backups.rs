//! `get -r --consistency latest /` exits with 0 only if its copy is complete, and `put -r --force` restores that copy.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use meshdrive_client::HttpDrive;
use meshdrive_client::trees::TreeListing;
use meshdrive_core::interface::{Consistency, FileKind, ReadOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_testbed::fleet::{ADMIN_MEMBER, HOME};
use meshdrive_testbed::{Fleet, FleetSpec, PeerKind};

use crate::user::{BINARY, User, WAIT_TIMEOUT, assert_contains, launch_drive};

const BACK_UP: &str = "meshdrive get -r --consistency latest / backup";

#[tokio::test(flavor = "multi_thread")]
async fn listing_has_each_file_that_is_moved_during_it() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    let drive = HttpDrive::from_data_directory(&fleet.peers[4].data_directory)?;
    let options = ReadOptions { consistency: Consistency::Latest, timeout: WAIT_TIMEOUT, ..ReadOptions::default() };
    // The first script runs after the listing has read the root and `a`, and before it reads `a/b`. The second follows it.
    let cases = [
        ("move a/b/file file", "move file a/file", "file"),
        ("move a/b/c c", "move c a/c", "c/other"),
        ("move a/b b", "move b d", "b/file"),
        ("move a/b b; meshdrive mkdir $root/a/b", "true", "b/file"),
        ("move a/b/file file; meshdrive rm -r $root/a/b", "true", "file"),
    ];
    for (index, (first_script, second_script, expected_path)) in cases.into_iter().enumerate() {
        let format_script = |script| format!("root={index}; move() {{ meshdrive mv $root/$1 $root/$2; }}; {script}");
        ana.run_script(&format!("for name in a/b/file a/b/c/other; do echo 1 | meshdrive put - {index}/$name; done"))
            .await?;
        let (root, is_moved) = (index.to_string().parse()?, AtomicBool::new(false));
        let move_entries = |path: &DrivePath| {
            if path.as_str().ends_with("a/b") && !is_moved.swap(true, Ordering::Relaxed) {
                let run = || tokio::runtime::Handle::current().block_on(ben.run_script(&format_script(first_script)));
                tokio::task::block_in_place(run).unwrap();
            }
            false
        };
        let mut listing = TreeListing::list_once(&drive, &root, options, &move_entries).await;
        ben.run_script(&format_script(second_script)).await?;
        listing.complete_file_sets().await;
        let errors = Vec::from_iter(listing.errors.iter().map(|failure| (&failure.path, &failure.error)));
        assert!(errors.is_empty(), "{first_script}: {errors:?}");
        let files = listing.entries.iter().filter(|listed| listed.entry.kind == FileKind::File);
        let paths = Vec::from_iter(files.map(|listed| listed.path.as_str()));
        assert!(paths.contains(&&*format!("{index}/{expected_path}")), "{first_script}: {paths:?}");
    }
    Ok(())
}

#[tokio::test]
async fn backup_names_a_damaged_copy_and_replaces_it_with_force() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(&format!(
        "for name in truncated flipped intact; do echo 1 | meshdrive put - job/$name; done; {BACK_UP}; {BACK_UP}"
    ))
    .await?;
    ana.run_script("cd backup/job; : > truncated; touch -r flipped ~/time; echo 3 > flipped; touch -r ~/time flipped")
        .await?;
    let errors = ana.run_failing_script(BACK_UP, 3).await?;
    assert_contains(&errors, &["job/truncated is damaged", "job/flipped is damaged"]);
    assert!(!errors.contains("intact"), "{errors}");
    assert_eq!(
        ana.run_script(&format!("{BACK_UP} --force >&2; {BACK_UP} >&2; cat backup/job/*")).await?,
        "1\n".repeat(3)
    );
    Ok(())
}

#[tokio::test]
async fn restore_of_a_backup_gives_files_and_directories_their_modes() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ben.run_script(
        "mkdir -p job/tools; cd job/tools; echo 1 | tee edited same deleted; chmod 775 . *; meshdrive put -r .. job",
    )
    .await?;
    ana.run_script(&format!("umask 022; {BACK_UP}")).await?;
    ben.run_script("cd job/tools; echo 2 > edited; rm deleted; chmod 700 . *; meshdrive put -r --delete .. job")
        .await?;
    ana.retry_script("meshdrive ls --json job | grep '\"mode\":448'").await?;
    ana.run_script("meshdrive put -r --force backup/job job").await?;
    assert_eq!(ana.collect_field("meshdrive ls -r --json --consistency latest job", "mode").await?, [0o775; 4]);
    Ok(())
}

#[tokio::test]
async fn backup_at_a_site_that_is_cut_off_has_its_home() -> Result<()> {
    let fleet = Fleet::launch_with_home(BINARY, FleetSpec::for_home(3)).await?;
    let user = User::create(Some(fleet.list_site_peers(HOME, PeerKind::Server)[0].data_directory.clone()))?;
    user.run_script("echo 1 | meshdrive put - office/memo; echo 2 | meshdrive put - camp/plan").await?;
    fleet.pause_sites(|site| site != HOME)?;
    user.retry_script("meshdrive --json status | grep '\"cut_off\":true'").await?;
    user.run_failing_script(BACK_UP, 5).await?;
    assert_eq!(user.run_script("cat backup/camp/plan").await?, "2\n");
    Ok(())
}

#[tokio::test]
async fn backup_fails_while_it_lacks_a_hidden_volume_that_is_not_excluded() -> Result<()> {
    let mut spec = FleetSpec::new(2, 4, 2);
    spec.peers[4].member = ADMIN_MEMBER.to_owned();
    let fleet = Fleet::launch(BINARY, spec).await?;
    let admin = User::create(Some(fleet.peers[4].data_directory.clone()))?;
    admin
        .run_script(&format!(
            "meshdrive --timeout 60s volume create payroll --access {ADMIN_MEMBER}:write; echo 1 | meshdrive put - memo"
        ))
        .await?;
    for peer in [&fleet.peers[0], &fleet.peers[5]] {
        let user = User::create(Some(peer.data_directory.clone()))?;
        user.retry_script("meshdrive ls payroll 2>&1 | grep 'no access'").await?;
        let errors = user.run_failing_script(&format!("{BACK_UP} --exclude other --exclude payroll/a"), 6).await?;
        assert!(errors.contains("1 closed volume") && !errors.contains("payroll"), "{errors}");
        user.run_script(&format!("cat backup/memo; {BACK_UP} --exclude payroll; meshdrive get -r / copy")).await?;
    }
    Ok(())
}
