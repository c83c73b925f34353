//! `status` and `recover` for a home whose site is destroyed while its content is leaving.

use anyhow::{Result, ensure};
use meshdrive_testbed::client::sum_metric;
use meshdrive_testbed::fleet::{ADMIN_MEMBER, HOME, PeerKind};
use meshdrive_testbed::{Consistency, Fleet, FleetSpec, retry_until_ok};

use crate::support::{BINARY, TIMEOUT, assert_error_contains, run_meshdrive, wait_for_peers};

const FIRST_LENGTH: usize = 20_000;
/// The home's servers would need longer than [`TIMEOUT`] to send this.
const SECOND_LENGTH: usize = 4_000_000;
const UPLOAD_LIMIT: u64 = 30_000;

fn generate_bytes(seed: &str, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

#[tokio::test]
async fn recovery_continues_a_file_from_the_version_that_has_left_its_home() -> Result<()> {
    let mut spec = FleetSpec::for_home(3);
    let home_servers = spec.peers.iter_mut().filter(|peer| peer.site == HOME && peer.kind == PeerKind::Server);
    home_servers.for_each(|server| server.upload_limit = Some(UPLOAD_LIMIT));
    let fleet = Fleet::launch_with_home(BINARY, spec).await?;
    let (servers, laptops) =
        (fleet.list_site_peers(HOME, PeerKind::Server), fleet.list_site_peers(HOME, PeerKind::Laptop));
    let (admin, writer, first_body) = (&fleet.peers[0], &laptops[0].client, generate_bytes("first", FIRST_LENGTH));
    let first = writer.create("camp/plan", first_body.clone()).with_timeout(TIMEOUT).await?;
    retry_until_ok(TIMEOUT, async || {
        let mut retained_bytes = 0.0;
        for server in &fleet.peers[..5] {
            retained_bytes +=
                sum_metric(&server.client.get_metrics().await?, "meshdrive_disk_retained_bytes").unwrap_or(0.0);
        }
        ensure!(retained_bytes >= FIRST_LENGTH as f64, "the other sites retain {retained_bytes} bytes");
        Ok(())
    })
    .await?;
    writer.overwrite("camp/plan", &first.etag, generate_bytes("second", SECOND_LENGTH)).with_timeout(TIMEOUT).await?;
    writer.create("camp/scan", generate_bytes("scan", SECOND_LENGTH)).with_timeout(TIMEOUT).await?;
    for (path, version) in [("camp/plan", 2), ("camp/scan", 1)] {
        admin.client.read_metadata(path).with_min_version(version).with_timeout(TIMEOUT).await?;
    }
    retry_until_ok(TIMEOUT, async || {
        let home = &admin.client.get_status().await?.extra["volumes"][0];
        ensure!(home["single_site_bytes"].as_u64() > Some(SECOND_LENGTH as u64), "{home}");
        Ok(())
    })
    .await?;

    let output = run_meshdrive(&admin.data_directory, "status").await?;
    assert!(
        output.lines().any(|line| line.starts_with("camp") && line.contains("yes") && line.contains("MiB")),
        "{output}"
    );

    servers.iter().chain(&laptops).try_for_each(|peer| peer.kill())?;
    let names = Vec::from_iter(servers.iter().map(|server| server.spec.name.clone()));
    wait_for_peers(admin, |peers| peers.iter().all(|peer| !names.contains(&peer.name) || peer.live == Some(false)))
        .await?;
    let output = run_meshdrive(&admin.data_directory, &format!("recover --lost {}", names.join(" "))).await?;
    assert!(output.contains("continued from version 1") && output.contains("lost: camp/scan"), "{output}");
    let file =
        fleet.peers[1].client.read("camp/plan").with_consistency(Consistency::Latest).with_timeout(TIMEOUT).await?;
    assert!(file.version == 3 && file.bytes == first_body);
    Ok(())
}

#[tokio::test]
async fn recovery_names_a_closed_home_that_it_cannot_read_and_continues_the_others() -> Result<()> {
    const ADMIN_INDEX: usize = 8;
    let mut spec = FleetSpec::for_home(3);
    spec.peers[ADMIN_INDEX].member = ADMIN_MEMBER.to_owned();
    let home_servers = spec.peers.iter_mut().filter(|peer| peer.site == HOME && peer.kind == PeerKind::Server);
    home_servers.for_each(|server| server.upload_limit = Some(UPLOAD_LIMIT));
    let fleet = Fleet::launch_with_home(BINARY, spec).await?;
    let (servers, laptops) =
        (fleet.list_site_peers(HOME, PeerKind::Server), fleet.list_site_peers(HOME, PeerKind::Laptop));
    let (admin, writer, first_body) = (&fleet.peers[ADMIN_INDEX], laptops[0], generate_bytes("first", FIRST_LENGTH));
    let run_command = async |arguments: &str| run_meshdrive(&admin.data_directory, arguments).await;
    run_command(&format!("volume create hr --home {HOME} --access {}:write", writer.spec.member)).await?;
    retry_until_ok(TIMEOUT, || writer.client.list_directory("hr").into_future()).await?;
    let mut first_versions = Vec::new();
    for volume in ["camp", "hr"] {
        let path = format!("{volume}/plan");
        first_versions.push((writer.client.create(&path, first_body.clone()).with_timeout(TIMEOUT).await?, path));
    }
    // A server counts a version as retained once it has all of it.
    retry_until_ok(TIMEOUT, async || {
        let mut retained_bytes = 0.0;
        for server in &fleet.peers[..5] {
            retained_bytes +=
                sum_metric(&server.client.get_metrics().await?, "meshdrive_disk_retained_bytes").unwrap_or(0.0);
        }
        ensure!(retained_bytes >= 2.0 * FIRST_LENGTH as f64, "the other sites retain {retained_bytes} bytes");
        Ok(())
    })
    .await?;
    for (first, path) in &first_versions {
        writer.client.overwrite(path, &first.etag, generate_bytes(path, SECOND_LENGTH)).with_timeout(TIMEOUT).await?;
    }
    admin.client.read_metadata("camp/plan").with_min_version(2).with_timeout(TIMEOUT).await?;
    retry_until_ok(TIMEOUT, async || {
        let status = admin.client.get_status().await?;
        let homes = status.extra["volumes"].as_array().into_iter().flatten();
        let count = homes.filter(|home| home["single_site_bytes"].as_u64() >= Some(SECOND_LENGTH as u64 / 2)).count();
        ensure!(count == 2, "{}", status.extra["volumes"]);
        Ok(())
    })
    .await?;

    servers.iter().chain(&laptops).try_for_each(|peer| peer.kill())?;
    let names = Vec::from_iter(servers.iter().map(|server| server.spec.name.clone()));
    wait_for_peers(admin, |peers| peers.iter().all(|peer| !names.contains(&peer.name) || peer.live == Some(false)))
        .await?;
    let recover_command = format!("recover --lost {}", names.join(" "));
    assert_error_contains(run_command(&recover_command).await, "continued: this peer has no access to volume \"hr\"");
    let file = admin.client.read("camp/plan").with_consistency(Consistency::Latest).with_timeout(TIMEOUT).await?;
    assert!(file.version == 3 && file.bytes == first_body);

    run_command(&format!("volume grant hr {ADMIN_MEMBER} write")).await?;
    let output = run_command(&recover_command).await?;
    assert!(output.contains("hr/plan") && output.contains("the content of every file"), "{output}");
    Ok(())
}

#[tokio::test]
async fn time_whose_history_was_lost_with_its_home_is_refused() -> Result<()> {
    let fleet = Fleet::launch_with_home(BINARY, FleetSpec::for_home(3)).await?;
    let (admin, servers) = (&fleet.peers[0], fleet.list_site_peers(HOME, PeerKind::Server));
    let writer = fleet.list_site_peers(HOME, PeerKind::Laptop)[0];
    // Empty files have no content that could be lost.
    let first = writer.client.create("camp/job/plan", "").with_timeout(TIMEOUT).await?;
    let time = humantime::format_rfc3339_nanos(std::time::SystemTime::now());
    writer.client.overwrite("camp/job/plan", &first.etag, "").with_timeout(TIMEOUT).await?;
    for server in &fleet.peers[..5] {
        server.client.read_metadata("camp/job/plan").with_min_version(2).with_timeout(TIMEOUT).await?;
    }
    servers.iter().chain([&writer]).try_for_each(|peer| peer.kill())?;
    let names = Vec::from_iter(servers.iter().map(|server| server.spec.name.clone()));
    wait_for_peers(admin, |peers| peers.iter().all(|peer| !names.contains(&peer.name) || peer.live == Some(false)))
        .await?;
    run_meshdrive(&admin.data_directory, &format!("recover --lost {}", names.join(" "))).await?;
    let result = run_meshdrive(&admin.data_directory, &format!("restore -r camp/job --at {time}")).await;
    assert_error_contains(result, "at that time is lost");
    assert_eq!(admin.client.read("camp/job/plan").with_consistency(Consistency::Latest).await?.version, 2);
    Ok(())
}
