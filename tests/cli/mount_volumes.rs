//! The mount and WebDAV at the boundary of a volume, and while a home's site is cut off.

use anyhow::Result;
use meshdrive_testbed::fleet::HOME;
use meshdrive_testbed::{Fleet, FleetSpec, Peer, PeerKind};

use crate::mounted_user::{MountedUser, launch_mounted_drive};
use crate::user::{BINARY, User, assert_contains};

pub async fn mount_drive(peer: &Peer) -> Result<MountedUser> {
    MountedUser::mount(User::create(Some(peer.data_directory.clone()))?).await
}

/// A call that begins before the peer has noticed an outage waits for its timeout.
async fn wait_until_cut_off(user: &User, directory: &str) -> Result<()> {
    let script = format!(
        "meshdrive --timeout 1s mkdir {directory}/probe 2>&1 | grep -E '(homes|whose servers) are unreachable'"
    );
    user.retry_script(&script).await.map(drop)
}

/// Returns a script that defines `dav METHOD PATH [CURL_OPTION...]`, which prints the status of that request to `peer`.
pub fn define_dav(peer: &Peer) -> Result<String> {
    let (token, address) = (peer.read_token()?, &peer.spec.listen);
    Ok(format!(
        r#"dav() {{ method=$1; path=$2; shift 2
        curl -s -o reply -D headers -w '%{{http_code}} ' -u user:{token} -X $method "$@" http://{address}/dav/$path; }}"#
    ))
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn rename_across_volumes_changes_nothing_and_mv_copies() -> Result<()> {
    let (fleet, ana, _) = launch_mounted_drive().await?;
    fleet.create_volume("archive", None).await?;
    ana.run_script("head -c 1M /dev/urandom > scan; mkdir -p drive/job drive/archive/job; cp scan drive/job").await?;
    let rename = |from, to| format!("cd drive; perl -e 'rename \"{from}\", \"{to}\" or die \"$!\\n\"' 2>&1 || :");
    for (from, to) in [("job", "archive/job"), ("job/scan", "archive/scan"), ("archive/job", "moved")] {
        assert_eq!(ana.run_script(&rename(from, to)).await?, "Invalid cross-device link\n");
    }
    for (from, to) in [("archive", "attic"), ("archive", "job/archive"), ("job", "archive")] {
        assert_eq!(ana.run_script(&rename(from, to)).await?, "Device or resource busy\n");
    }
    assert_eq!(ana.run_script("meshdrive ls --consistency latest archive; meshdrive unsaved --json").await?, "job/\n");
    ana.run_script("mv drive/job drive/archive; test ! -e drive/job; meshdrive cat archive/job/scan | cmp scan")
        .await?;
    ana.run_script("mkdir tree; echo 1 > tree/plan; chmod 700 tree; rsync -a tree/ drive/archive").await?;
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn move_across_volumes_deletes_only_the_files_that_it_has_copied() -> Result<()> {
    let (fleet, ana, _) = launch_mounted_drive().await?;
    fleet.create_volume("archive", None).await?;
    ana.retry_script("ls drive/archive").await?;
    ana.run_script("cd drive; mkdir -p job/sub; echo 1 > job/sub/plan; : > job/empty; ln -s plan job/sub/link").await?;
    // The steps of `mv`, with a save between its copy and its deletion.
    let script = r#"cd drive; perl -MFile::Find -e 'rename "job", "archive/job" and die;
        system "cp -a job archive/job && echo new > job/sub/new" and die;
        finddepth({no_chdir => 1, wanted => sub { -d and not -l or unlink or print "$_: $!
" }}, "job")'
        find job archive -not -type d | LC_ALL=C sort | xargs"#;
    let paths = "archive/job/empty archive/job/sub/link archive/job/sub/plan job/sub/new";
    assert_eq!(ana.run_script(script).await?, format!("job/sub/new: Device or resource busy\n{paths}\n"));
    ana.run_script("rm -r drive/job; mv drive/archive/job drive/job; test ! -e drive/archive/job").await?;
    // The copy of even a small file names its source.
    assert_contains(&ana.run_script("meshdrive log --json job/sub/plan").await?, &["source_file_ids"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn outage_of_a_site_stops_only_the_paths_beyond_its_uplink() -> Result<()> {
    let fleet = Fleet::launch_with_home(BINARY, FleetSpec::for_home(4)).await?;
    let (laptops, remote_laptop) =
        (fleet.list_site_peers(HOME, PeerKind::Laptop), fleet.list_site_peers("site-0", PeerKind::Laptop)[0]);
    let (ana, mut ben) = (mount_drive(laptops[0]).await?, mount_drive(laptops[1]).await?);
    let remote_user = mount_drive(remote_laptop).await?;
    ana.run_script("cd drive; mkdir -p office camp/job; echo 1 > office/memo; echo 1 > camp/job/plan").await?;

    fleet.pause_sites(|site| site != HOME)?;
    laptops[1].restart()?;
    ben.restart_mount().await?;
    ben.retry_script("meshdrive ls --consistency latest camp").await?;
    for user in [&ana, &ben] {
        wait_until_cut_off(user, "office").await?;
        // The exit code is 124 if a call waits for the mount's timeout of 10 s.
        user.run_failing_script("timeout 8 sh -c 'echo 2 > drive/office/memo'", 2).await?;
        user.run_failing_script("timeout 8 mkdir drive/new", 1).await?;
    }
    let edits = "cd drive/camp; cat job/plan; sed -i s/1/2/ job/plan; { echo 1; date; } > job/report
        sqlite3 job/points.db 'CREATE TABLE points (x)'; for part in shp shx dbf; do echo 1 > job/sites.$part; done
        mv job done; cp -r done job; rm -r job; df . > /dev/null; ls ..";
    assert_contains(&ben.run_script(edits).await?, &["1\n", "camp\n"]);
    ana.retry_script("grep 2 drive/camp/done/plan; meshdrive ls --consistency latest camp/done").await?;
    let script = "exec 3>> drive/camp/done/plan; echo 3 >&3; getfattr -n user.meshdrive.lease drive/camp/done/plan";
    assert_contains(&ana.run_script(script).await?, &["user-1"]);

    let lock = "<lockinfo xmlns='DAV:'><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>";
    let requests = format!(
        r#"{}
        dav PROPFIND '' -H 'Depth: 1'; dav MKCOL camp/dav; dav PUT camp/dav/a -d 1; dav LOCK camp/dav/a -d "{lock}"
        token=$(sed -n 's/^lock-token: \(.*\)\r/\1/p' headers); dav PUT camp/dav/a -d 2 -H "If: ($token)"
        dav UNLOCK camp/dav/a -H "Lock-Token: $token"; dav MOVE camp/dav -H 'Destination: /dav/camp/moved'
        dav GET camp/done/report; dav PUT camp/done/report -d 3; dav DELETE camp/moved; dav PUT office/new -d 1 -m 8"#,
        define_dav(laptops[1])?
    );
    assert_eq!(ben.run_script(&requests).await?, "207 201 201 200 204 204 201 200 204 204 503 ");
    for user in [&ana, &ben] {
        assert_eq!(user.run_script("meshdrive conflicts camp; meshdrive unsaved --json").await?, "");
    }

    fleet.pause_sites(|site| site == HOME)?;
    wait_until_cut_off(&remote_user, HOME).await?;
    remote_user.retry_script("meshdrive mkdir office/reconnected").await?;
    remote_user.run_failing_script("timeout 8 sh -c 'echo 2 > drive/camp/note'", 2).await?;
    let edits =
        "cd drive; timeout 8 ls -l; cat office/memo; sed -i s/1/2/ office/memo; mv office done; cp -r done office";
    assert_contains(&remote_user.run_script(edits).await?, &["camp\n", "1\n"]);
    let requests = format!("{}\ndav PROPFIND '' -H 'Depth: 1' -m 8; dav PUT done/new -d 1", define_dav(remote_laptop)?);
    assert_eq!(remote_user.run_script(&requests).await?, "207 201 ");
    fleet.pause_sites(|_| false)
}
