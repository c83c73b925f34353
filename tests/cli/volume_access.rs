//! Who reaches a volume with an access list, through each interface.

use anyhow::Result;
use meshdrive_testbed::fleet::{ADMIN_MEMBER, PeerSpec};
use meshdrive_testbed::{Fleet, FleetSpec, Peer};

use crate::mount_volumes::{define_dav, mount_drive};
use crate::mounted_user::MountedUser;
use crate::user::{BINARY, User, assert_contains};

/// It is in the name of the closed volume, and in each name and content there.
const SECRET: &str = "secret";

async fn join_guest(fleet: &Fleet, admin: &User, spec: PeerSpec) -> Result<Peer> {
    let ticket = admin.run_script("meshdrive invite visitor --guest --member-ttl 30d").await?;
    let (PeerSpec { name, site, listen, .. }, ticket) = (&spec, ticket.trim());
    let script = format!("meshdrive join {ticket} --name {name} --site {site} --listen {listen} --api {listen}");
    User::create(Some(fleet.get_data_directory(name)))?.run_script(&script).await?;
    let peer = fleet.adopt_peer(spec)?;
    peer.start()?;
    Ok(peer)
}

/// Checks that no view of the whole drive has [`SECRET`], although each has `north`, and that each call below
/// `secret-hr` is forbidden.
async fn assert_excluded(user: &MountedUser, peer: &Peer) -> Result<()> {
    let dav = define_dav(peer)?;
    let token = format!("-H 'Authorization: Bearer {}'", peer.read_token()?);
    let api = format!("curl -sf {token} http://{}", peer.spec.listen);
    let now = jiff::Timestamp::now();
    for script in [
        "meshdrive ls -r --consistency latest /",
        "meshdrive ls -r --deleted /",
        &format!("meshdrive ls -r --at {now} /"),
        "meshdrive find '*'",
        "meshdrive log -r /",
        "meshdrive du /",
        "meshdrive volume list",
        "meshdrive status --json",
        "rm -rf copy; meshdrive get -r / copy; grep -r . copy",
        "find drive; grep -r . drive",
        &format!("{dav}; dav PROPFIND '' -H 'Depth: 1'; cat reply"),
        &format!("{api}/v1/changes/"),
        &format!("{api}/v1/trees/?pattern=\\&deleted=true"),
    ] {
        let output = user.run_script(&format!("exec 2>&1; {script}")).await?;
        assert!(output.contains("north") && !output.contains(SECRET), "`{script}` printed: {output}");
    }
    for script in ["meshdrive audit 2>&1 || :", "meshdrive conflicts", &format!("{api}/metrics")] {
        let output = user.run_script(script).await?;
        assert!(!output.contains(SECRET), "`{script}` printed: {output}");
    }
    for command in [
        "ls secret-hr",
        &format!("ls --at {now} secret-hr"),
        "cat secret-hr/secret-pay/secret-ana",
        "cat --version 1 secret-hr/secret-pay/secret-ana",
        "get -r secret-hr stolen",
        "cp secret-hr/secret-pay/secret-ana north/stolen",
        "log secret-hr/secret-pay/secret-ana",
        "log -r secret-hr",
        "find '*' secret-hr",
        "du secret-hr",
        "pin secret-hr",
        "mkdir secret-hr/intruder",
        "rm -r secret-hr/secret-pay",
    ] {
        assert_contains(&user.run_failing_script(&format!("meshdrive {command}"), 6).await?, &["no access"]);
    }
    let requests = "dav GET secret-hr/secret-pay/secret-ana; dav PROPFIND secret-hr -H 'Depth: 1'";
    assert_eq!(user.run_script(&format!("{dav}; {requests}")).await?, "403 403 ");
    user.run_failing_script("cat drive/secret-hr/secret-pay/secret-ana", 1).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn mount_and_other_interfaces_show_a_closed_volume_only_to_its_members() -> Result<()> {
    let mut spec = FleetSpec::new(2, 4, 4);
    spec.peers[4].member = ADMIN_MEMBER.to_owned();
    let guest_spec = PeerSpec { member: "visitor".to_owned(), ..spec.peers.remove(7) };
    let fleet = Fleet::launch(BINARY, spec).await?;
    let admin = User::create(Some(fleet.peers[4].data_directory.clone()))?;
    let (listed, unlisted) = (mount_drive(&fleet.peers[5]).await?, mount_drive(&fleet.peers[6]).await?);
    let guest_peer = join_guest(&fleet, &admin, guest_spec).await?;
    admin
        .run_script(
            "meshdrive group add payroll user-1
            meshdrive volume create secret-hr --access payroll:write
            meshdrive volume create north --access everyone:write
            meshdrive volume grant north visitor read
            echo map | meshdrive put - north/map
            echo memo | meshdrive put - office/memo",
        )
        .await?;
    User::create(Some(guest_peer.data_directory.clone()))?.retry_script("meshdrive cat north/map").await?;
    let guest = mount_drive(&guest_peer).await?;
    for user in [&listed, &unlisted] {
        user.retry_script("meshdrive cat north/map").await?;
    }
    let mut watchers = Vec::new();
    for peer in [&fleet.peers[6], &guest_peer] {
        let (token, address) = (peer.read_token()?, &peer.spec.listen);
        let command = format!("curl -siN -H 'Authorization: Bearer {token}' http://{address}/v1/events");
        let mut watcher = admin.spawn_command(&command)?;
        watcher.read_until("200 OK").await?;
        watchers.push(watcher);
    }

    let dav = define_dav(&fleet.peers[5])?;
    let work = "mkdir drive/secret-hr/secret-pay; cd drive/secret-hr/secret-pay; echo secret-1 > secret-old
        mv secret-old secret-ana; echo secret-2 >> secret-ana; cd; echo secret-3 > sheet
        meshdrive put sheet secret-hr/secret-put; meshdrive rm secret-hr/secret-put";
    assert_eq!(
        listed.run_script(&format!("{{ {work}; }} > /dev/null; {dav}; dav PUT secret-hr/secret-dav -T sheet")).await?,
        "201 "
    );
    for command in ["ls -r /", "find '*'", "log -r /", "cat --version 1 secret-hr/secret-pay/secret-ana", "du /"] {
        assert_contains(&listed.run_script(&format!("meshdrive {command}")).await?, &[SECRET]);
    }
    listed.run_script("meshdrive sync all / --once; echo last | meshdrive put - north/last").await?;
    for watcher in &mut watchers {
        let events = watcher.read_until("north/last").await?;
        assert!(!events.contains(SECRET), "{events}");
    }
    assert_excluded(&unlisted, &fleet.peers[6]).await?;
    assert_excluded(&guest, &guest_peer).await?;
    assert_eq!(guest.run_script("meshdrive ls /; meshdrive group list --json").await?, "north/\n");
    assert_contains(&guest.run_failing_script("meshdrive cat office/memo", 6).await?, &["guest"]);
    assert_contains(&guest.run_failing_script("meshdrive rm north/map", 6).await?, &["only read"]);
    assert_contains(&admin.run_failing_script("meshdrive ls secret-hr", 6).await?, &["no access"]);

    admin.run_script("meshdrive member set-expiry visitor '2099-01-02 03:04'").await?;
    let listings =
        admin.run_script("meshdrive member list; meshdrive group list; meshdrive volume list; meshdrive audit").await?;
    assert_contains(&listings, &["(guest)", "2099-01-02 03:04:00", "payroll:write", "visitor:read", "add_to_group"]);
    for (command, code, expected) in [
        ("volume grant north nobody read", 4, "nobody"),
        ("volume create south --access payroll", 2, "NAME:read"),
        ("volume set north --trusted-sites nowhere", 4, "nowhere"),
        ("member set-expiry visitor soon", 2, "never"),
        ("member set-expiry visitor 2020-01-01", 2, "in the past"),
    ] {
        assert_contains(&admin.run_failing_script(&format!("meshdrive {command}"), code).await?, &[expected]);
    }
    assert_contains(&unlisted.run_failing_script("meshdrive group add payroll user-2", 6).await?, &["admin"]);

    let _sync = unlisted.spawn_command("meshdrive sync north north")?;
    unlisted.retry_script("cat north/map").await?;
    // A member that loses access keeps its synchronized files, and its edit is saved when it has access again.
    tokio::try_join!(
        admin.run_script("meshdrive group remove payroll user-1"),
        admin.run_script("meshdrive volume revoke north everyone"),
        admin.run_script("meshdrive volume rotate north")
    )?;
    let error =
        listed.run_failing_script("echo edit > all/secret-hr/secret-dav; meshdrive sync all / --once", 6).await?;
    assert_contains(&error, &["no access"]);
    assert_eq!(
        listed.run_script("cat all/secret-hr/secret-pay/secret-ana all/north/map").await?,
        "secret-1\nsecret-2\nmap\n"
    );
    assert_eq!(listed.retry_script("test ! -e drive/secret-hr/secret-dav; ls drive").await?, "office\n");
    unlisted.retry_script("meshdrive status | grep 'no access to volume'; cat north/map").await?;
    assert_eq!(guest.collect_field("meshdrive member list --json", "name").await?, ["visitor"]);
    admin.run_script("meshdrive volume grant secret-hr user-1 write; meshdrive volume grant north user-1 read").await?;
    listed.retry_script("meshdrive sync all / --once").await?;
    assert_eq!(listed.run_script("meshdrive cat secret-hr/secret-dav").await?, "edit\n");

    let server = User::create(Some(fleet.peers[0].data_directory.clone()))?;
    admin.run_script(&format!("meshdrive volume grant secret-hr {ADMIN_MEMBER} read; meshdrive ls secret-hr")).await?;
    assert_contains(&server.run_failing_script("meshdrive ls secret-hr", 6).await?, &["trusted site"]);
    let (trust, expire) =
        ("meshdrive volume set secret-hr --trusted-sites site-0", "meshdrive member set-expiry visitor 5s");
    admin.run_script(&format!("{expire}; {trust}")).await?;
    assert_eq!(server.retry_script("meshdrive cat --consistency latest secret-hr/secret-dav").await?, "edit\n");
    admin.retry_script("meshdrive member list > members; ! grep visitor members").await?;
    Ok(())
}
