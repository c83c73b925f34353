//! Authentication, encryption at rest, member removal, status and metrics.

use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result};
use meshdrive_testbed::Client;
use meshdrive_testbed::client::{Method, sum_metric};
use serde_json::Value;

use crate::support::*;

#[tokio::test]
async fn the_token_protects_every_tcp_route_and_the_socket_is_private() -> Result<()> {
    let (fleet, ..) = launch_small_fleet().await?;
    let peer = &fleet.peers[0];
    let address = peer.spec.api.as_deref().context("the fleet has TCP listeners")?;
    for token in [None, Some("wrong")] {
        let client = Client::from_address(address, token)?;
        assert_problem(client.create("file", "x").await, 401, "unauthorized");
        for route in
            ["/v1/status", "/metrics", "/v1/files/file", "/v1/dirs/", "/v1/history/file", "/v1/events", "/v1/pins"]
        {
            assert_problem(client.build_call::<Value>(Method::GET, route).await, 401, "unauthorized");
        }
    }
    let status = Client::from_address(address, Some(&peer.read_token()?))?.get_status().await?;
    assert_eq!((status.peer.as_str(), status.site.as_str(), status.key_version), ("server-0", "site-0", 1));
    assert_eq!(peer.data_directory.join("api.sock").metadata()?.permissions().mode() & 0o777, 0o600);
    Ok(())
}

#[tokio::test]
async fn files_token_of_an_admin_opens_files_and_no_other_write_route() -> Result<()> {
    let (fleet, colleague, _) = launch_small_fleet().await?;
    let peer = &fleet.peers[0];
    let address = peer.spec.api.as_deref().context("the fleet has TCP listeners")?;
    let token = std::fs::read_to_string(peer.data_directory.join("files-token"))?;
    let client = Client::from_address(address, Some(&token))?;
    client.create("file", "x").await?;
    assert_eq!(read_latest(&client, "file").await?, "x");
    client.get_status().await?;

    let document = client.build_call::<Value>(Method::GET, "/v1/openapi.json").await?;
    let mut refusal_count = 0;
    for (template, operations) in document["paths"].as_object().context("the document has paths")? {
        for (method, operation) in operations.as_object().context("a path has operations")? {
            let is_file_operation =
                ["files", "directories", "leases", "trees"].map(Value::from).contains(&operation["tags"][0]);
            if method != "get" && !is_file_operation {
                let call =
                    client.build_call::<Value>(method.to_uppercase().parse()?, &template.replace(['{', '}'], ""));
                assert_problem(call.await, 403, "forbidden");
                refusal_count += 1;
            }
        }
    }
    assert!(refusal_count >= 12, "{refusal_count} routes were refused");
    assert_problem(client.build_call::<Value>(Method::GET, "/v1/tickets").await, 403, "forbidden");

    colleague.build_call::<Value>(Method::POST, "/v1/leases/file?ttl_ms=600000").await?;
    for route in ["/v1/leases/file?force=true", "/v1/leases/file?%66orce=true"] {
        assert_problem(client.build_call::<Value>(Method::DELETE, route).await, 403, "forbidden");
    }
    assert_problem(client.append("file", "y").await, 423, "lease_held");
    Ok(())
}

#[tokio::test]
async fn no_state_directory_holds_plaintext_content_or_names() -> Result<()> {
    const SECRET: &str = "confidential";
    let (fleet, writer, reader) = launch_small_fleet().await?;
    let path = format!("{SECRET}/{SECRET}.txt");
    reader.add_pin(SECRET).await?;
    writer.create(&path, SECRET.repeat(1000)).await?;
    writer.append(&path, SECRET).with_idempotency_key(SECRET).await?;
    for peer in &fleet.peers {
        read_latest(&peer.client, &path).await?;
    }
    fleet.kill_all()?;
    let files: Vec<_> = fleet.peers.iter().flat_map(list_state_files).collect();
    assert!(files.len() >= fleet.peers.len());
    for file in files {
        let text = file.display().to_string() + &String::from_utf8_lossy(&std::fs::read(&file)?);
        assert!(!text.contains(SECRET), "{} holds plaintext", file.display());
    }
    Ok(())
}

#[tokio::test]
async fn only_an_admin_removes_a_member_and_later_saves_use_the_new_key() -> Result<()> {
    let (fleet, remaining, removed) = launch_small_fleet().await?;
    removed.create("file", "before").await?;
    assert_problem(remaining.remove_member("user-1").await, 403, "forbidden");
    assert_problem(fleet.peers[0].client.remove_member("nobody").await, 404, "not_found");
    assert_eq!(fleet.peers[0].client.remove_member("user-1").await?.key_version, 2);

    assert_eq!(remaining.append("file", " after").await?.key_version, 2);
    assert!(removed.append("file", " late").with_timeout(SHORT_TIMEOUT).await.is_err());
    assert!(removed.read("file").with_min_version(2).with_timeout(SHORT_TIMEOUT).await.is_err());
    assert_eq!(read_latest(&fleet.peers[1].client, "file").await?, "before after");
    assert_eq!(remaining.read("file").with_version(1).await?.key_version, 1);
    assert_eq!(remaining.get_status().await?.key_version, 2);
    Ok(())
}

#[tokio::test]
async fn metrics_count_the_chunk_bytes_sent_in_each_scope() -> Result<()> {
    let (fleet, writer, _) = launch_small_fleet().await?;
    writer.create("file", generate_bytes(100_000)).await?;
    let metrics =
        futures::future::try_join_all(fleet.peers.iter().map(|peer| peer.client.get_metrics())).await?.concat();
    let [lan, wan] = ["lan", "wan"]
        .map(|scope| sum_metric(&metrics, &format!("meshdrive_chunk_sent_bytes_total{{scope=\"{scope}\"}}")));
    assert!(lan >= Some(100e3) && wan >= Some(100e3), "lan {lan:?}, wan {wan:?}");
    Ok(())
}
