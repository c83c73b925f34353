//! Listing, moving, watching, pinning and choosing a peer.

use anyhow::Result;
use meshdrive_testbed::wan::LinkClass;
use meshdrive_testbed::{Fleet, FleetSpec};

use crate::user::{BINARY, User, assert_contains, launch_drive};

#[tokio::test]
async fn names_stay_text_in_the_terminal() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let name = "a\u{1b}[2J\nb\u{202e}";
    let output = ana.run_script(&format!("echo text | meshdrive put - '{name}'; meshdrive ls -l")).await?;
    let error = ana.run_failing_script(&format!("echo text | meshdrive put - '{name}'"), 3).await?;
    assert_eq!(output.lines().count(), 2);
    assert!(!(output + &error).contains(['\u{1b}', '\u{202e}']));
    assert_eq!(ana.collect_field("meshdrive ls --json", "name").await?, [name]);
    Ok(())
}

#[tokio::test]
async fn mv_renames_moves_into_directories_and_replaces_only_with_force() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("echo a > a; echo b > b; meshdrive mkdir old; meshdrive put a old; meshdrive put b").await?;
    ana.run_script("meshdrive mv b old; meshdrive mv old new; meshdrive mv new NEW").await?;
    assert_eq!(ana.run_script("meshdrive ls -R").await?, "NEW/\nNEW/a\nNEW/b\n");
    assert_contains(&ana.run_failing_script("meshdrive mv new/a new/b", 3).await?, &["--force"]);
    assert_eq!(
        ana.run_script("meshdrive mv --force new/a new/b >&2; meshdrive ls new; meshdrive cat new/b").await?,
        "b\na\n"
    );
    Ok(())
}

#[tokio::test]
async fn du_lists_current_and_retained_bytes_by_directory_and_by_member() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("printf 12345 | meshdrive put - jobs/north/a; printf 123 | meshdrive put - jobs/south/b").await?;
    ben.run_script("printf 12 | meshdrive put --force - jobs/north/a; printf 1 | meshdrive append jobs/c").await?;
    let read_rows = async |command| ana.run_script(&format!("meshdrive {command} | tr -s ' '")).await;
    let total = "6 B 5 B 3 total of /jobs\n";
    let directories = "CURRENT RETAINED FILES DIRECTORY\n2 B 5 B 1 north/\n3 B 0 B 1 south/\n";
    assert_eq!(read_rows("du JOBS").await?, format!("{directories}{total}"));
    let members = "CURRENT RETAINED FILES MEMBER\n3 B 5 B 2 user-1\n3 B 0 B 1 user-0\n";
    assert_eq!(read_rows("du jobs --by member").await?, format!("{members}{total}"));
    assert_eq!(ana.collect_field("meshdrive du --json jobs/north/a", "retained_bytes").await?, [5]);
    assert_contains(&ana.run_failing_script("meshdrive du jobs/west", 4).await?, &["jobs/west"]);
    Ok(())
}

#[tokio::test]
async fn watch_prints_new_versions_under_its_prefix() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let mut watch = ana.spawn_command("meshdrive watch /logs/")?;
    // The subscription begins at an unknown time, so the saves repeat until one is seen.
    let save_repeatedly = "while :; do date | meshdrive append other; date | meshdrive append logs/gps; done";
    let output = tokio::select! {
        output = watch.read_until("logs/gps") => output?,
        output = ben.run_script(save_repeatedly) => output?,
    };
    assert_contains(&output, &["user-1"]);
    assert!(!output.contains("other"), "{output}");
    Ok(())
}

#[tokio::test]
async fn pin_returns_when_the_files_can_be_read_offline() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    ana.run_script("echo map | meshdrive put - maps/north").await?;
    ben.retry_script("meshdrive ls maps/north").await?;
    assert_eq!(ben.collect_field("meshdrive pin --json maps", "local_bytes").await?, [4]);
    fleet.peers[..5].iter().try_for_each(|peer| peer.kill())?;
    assert_eq!(ben.run_script("meshdrive cat --consistency offline maps/north").await?, "map\n");
    assert_contains(&ben.retry_script("! meshdrive status").await?, &["NOT ready", "Problem:", "To do:"]);
    assert_eq!(ben.run_script("meshdrive unpin maps >&2; meshdrive pin --json").await?, "");
    Ok(())
}

#[tokio::test]
async fn site_pin_serves_a_laptop_that_has_never_listed_it_while_the_site_is_cut_off() -> Result<()> {
    let mut spec = FleetSpec::new(3, 6, 2);
    spec.sites[0].link = LinkClass::Starlink;
    spec.peers[7].member = spec.peers[0].member.clone();
    let fleet = Fleet::launch(BINARY, spec).await?;
    let create_user = |index: usize| User::create(Some(fleet.peers[index].data_directory.clone()));
    let (crew, admin) = (create_user(6)?, create_user(7)?);
    admin.run_script("echo map | meshdrive put - maps/north/plan").await?;
    crew.run_failing_script("meshdrive pin --site site-0 maps", 6).await?;
    assert_contains(&admin.run_failing_script("meshdrive pin --site moon maps", 4).await?, &["moon"]);
    assert_eq!(admin.collect_field("meshdrive pin --json --site site-0 maps", "local_bytes").await?, [4, 4]);
    assert_contains(&admin.run_script("meshdrive pin --site site-0").await?, &["server-0", "server-3", "complete"]);
    admin.run_script("meshdrive pin --no-wait --site site-0 other; meshdrive unpin --site site-0 other").await?;
    admin.run_failing_script("meshdrive unpin --site site-0 other", 4).await?;

    [1, 2, 3, 4, 5].into_iter().try_for_each(|index| fleet.peers[index].kill())?;
    crew.retry_script("! meshdrive status").await?;
    assert_contains(&crew.retry_script("meshdrive ls maps/north").await?, &["plan"]);
    assert_eq!(crew.retry_script("meshdrive cat maps/north/plan").await?, "map\n");
    Ok(())
}

#[tokio::test]
async fn tcp_needs_the_token_and_membership_changes_need_an_admin() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    let (server, token) = (&fleet.peers[0], fleet.peers[0].read_token()?);
    let command = format!("meshdrive --api {}", server.spec.listen);
    ana.run_failing_script(&format!("MESHDRIVE_TOKEN=wrong {command} status"), 6).await?;
    ana.run_failing_script("meshdrive member remove user-1", 6).await?;

    let command = format!("MESHDRIVE_TOKEN={token} {command} --json");
    assert_eq!(ana.collect_field(&format!("{command} member remove user-1"), "key_version").await?, [2]);
    ana.run_script(&format!("{command} member set-role user-0 Reader")).await?;
    assert_eq!(ana.collect_field(&format!("{command} member list"), "role").await?, ["admin", "reader"]);
    ana.run_failing_script("echo text | meshdrive put - file", 6).await?;
    Ok(())
}

#[tokio::test]
async fn missing_peer_and_invalid_arguments_have_distinct_exit_codes() -> Result<()> {
    let user = User::create(Some("stopped-peer".into()))?;
    assert_contains(&user.run_failing_script("meshdrive ls", 5).await?, &["cannot connect", "stopped-peer"]);
    assert_contains(&user.run_failing_script("meshdrive cat a/../b", 2).await?, &["invalid path component"]);
    assert_contains(&user.run_failing_script("meshdrive put . backup", 2).await?, &["--recursive"]);
    assert_contains(&user.run_script("meshdrive completions bash").await?, &["--recursive"]);
    Ok(())
}
