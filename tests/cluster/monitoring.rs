//! What an administrator watches and adjusts: metrics, the list of peers, WAN traffic and rate limits.

use std::fs;

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::client::{Method, sum_metric};
use meshdrive_testbed::{Client, Fleet, FleetSpec, retry_until_ok};
use serde_json::Value;

use crate::support::*;

async fn wait_for_metric(client: &Client, name: &str, is_expected: impl Fn(f64) -> bool) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        let value = sum_metric(&client.get_metrics().await?, &format!("meshdrive_{name}"));
        ensure!(value.is_some_and(&is_expected), "{name} is {value:?}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn metrics_follow_saves_and_failures() -> Result<()> {
    let fleet = Fleet::launch(BINARY, FleetSpec::new(2, 7, 1)).await?;
    let (servers, laptop) = (&fleet.peers[..7], fleet.peers[7].client.clone());
    // A save of this length has no spare holders besides those that its reply names.
    let replicas = laptop.create("file", generate_bytes(5_000_000)).with_timeout(LONG_TIMEOUT).await?.replicas;
    let holder = fleet.peers.iter().find(|peer| peer.spec.name == replicas[0]).context("no holder")?;
    wait_for_metric(&laptop, "save_duration_seconds_count{size=\"large\"}", |count| count == 1.0).await?;
    wait_for_metric(&laptop, "ready", |value| value == 1.0).await?;
    wait_for_metric(&holder.client, "disk_retained_bytes", |bytes| bytes >= 100_000.0).await?;
    wait_for_metric(&holder.client, "disk_available_bytes", |bytes| bytes > 0.0).await?;
    wait_for_metric(&holder.client, "under_replicated_versions", |count| count == 0.0).await?;
    fleet.create_volume("camp", Some(&holder.spec.site)).await?;
    wait_for_metric(&holder.client, "single_site_bytes{volume=\"camp\"}", |bytes| bytes == 0.0).await?;
    let (metrics, alerts) = (holder.client.get_metrics().await?, include_str!("../../docs/alerts.yml"));
    let laptop_metrics = laptop.get_metrics().await?;
    let words = alerts.split(|character: char| !character.is_ascii_lowercase() && character != '_');
    for name in words.filter(|word| word.starts_with("meshdrive_")) {
        assert!(
            sum_metric(&metrics, name).or(sum_metric(&laptop_metrics, name)).is_some(),
            "an alert uses the unknown metric {name}"
        );
    }

    // Only a server that reaches a majority counts replicas.
    servers
        .iter()
        .filter(|server| replicas[2..].contains(&server.spec.name))
        .take(3)
        .try_for_each(|server| server.kill())?;
    wait_for_metric(&holder.client, "under_replicated_versions", |count| count >= 1.0).await?;
    servers.iter().filter(|server| server.spec.name != replicas[0]).try_for_each(|server| server.kill())?;
    wait_for_metric(&holder.client, "unreachable_servers", |count| count == 6.0).await?;
    assert!(!holder.client.get_metrics().await?.contains("under_replicated_versions"));
    wait_for_metric(&laptop, "ready", |value| value == 0.0).await?;
    assert!(laptop.create("other", "text").with_timeout(SHORT_TIMEOUT).await.is_err());
    wait_for_metric(&laptop, "failed_saves_total", |count| count == 1.0).await
}

#[tokio::test]
async fn peers_report_their_version_space_and_wan_traffic() -> Result<()> {
    const FILE_BYTES: u64 = 20_000_000;
    let fleet = Fleet::launch(BINARY, FleetSpec::new(2, 4, 2)).await?;
    let (writer, reader) = (&fleet.peers[4], &fleet.peers[5]);
    writer.client.create("file", generate_bytes(FILE_BYTES as usize)).with_timeout(LONG_TIMEOUT).await?;
    let check_reports = async || {
        let list: Value = reader.client.build_call(Method::GET, "/v1/peers").await?;
        let peers = list["peers"].as_array().context("no peers")?;
        let has_reported =
            |peer: &Value| peer["version"] == env!("CARGO_PKG_VERSION") && peer["last_contact_ns"].is_i64();
        let stored_bytes: u64 = peers.iter().filter_map(|peer| peer["stored_bytes"].as_u64()).sum();
        ensure!(peers.iter().all(has_reported) && stored_bytes >= 3 * FILE_BYTES, "{list}");
        let sites = reader.client.get_status().await?.extra["sites"].take();
        for (peer, field) in [(writer, "wan_sent_bytes"), (reader, "wan_received_bytes")] {
            let site = sites.as_array().into_iter().flatten().find(|site| site["name"] == *peer.spec.site);
            ensure!(site.and_then(|site| site[field].as_u64()) >= Some(FILE_BYTES), "{sites}");
        }
        Ok(())
    };
    retry_until_ok(2 * LONG_TIMEOUT, check_reports).await?;

    // The writer stays off, so only the stored reports can name its version.
    fleet.peers.iter().try_for_each(|peer| peer.terminate())?;
    fleet.peers[..4].iter().chain([reader]).try_for_each(|peer| peer.start())?;
    retry_until_ok(2 * LONG_TIMEOUT, check_reports).await
}

#[tokio::test]
async fn edited_limits_apply_to_a_running_transfer() -> Result<()> {
    let fleet = Fleet::launch(BINARY, FleetSpec::new(2, 4, 1)).await?;
    let client = fleet.peers[4].client.clone();
    let (laptop, path) = (&fleet.peers[4], fleet.peers[4].data_directory.join("config.toml"));
    let original = fs::read_to_string(&path)?;
    fs::write(&path, format!("{original}\n[[schedule]]\ndays = 'mon-sun'\nupload_limit = '50kB/s'\n"))?;
    retry_until_ok(LONG_TIMEOUT, async || {
        ensure!(laptop.format_log_tail().contains("upload_limit: Some(50000)"), "the limit is not in effect");
        Ok(())
    })
    .await?;
    // At that limit it takes over 10 minutes.
    let save = tokio::spawn(client.create("file", generate_bytes(32_000_000)).with_timeout(LONG_TIMEOUT).into_future());
    fs::write(&path, format!("{original}\nupload_limit = 'fast'\n"))?;
    wait_for_problem(&client, "invalid_config", "is not a byte count").await?;
    let sent_bytes = sum_metric(&client.get_metrics().await?, "meshdrive_network_sent_bytes");
    assert!(!save.is_finished() && sent_bytes < Some(16e6), "{sent_bytes:?} bytes were sent");
    fs::write(&path, original)?;
    tokio::time::timeout(3 * LONG_TIMEOUT, save).await???;
    Ok(())
}
