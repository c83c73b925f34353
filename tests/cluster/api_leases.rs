//! Explicit leases.

use std::time::Duration;

use anyhow::Result;
use meshdrive_testbed::{Peer, retry_until_ok};
use tokio::process::Command;

use crate::support::*;

#[tokio::test]
async fn a_lease_excludes_every_write_without_its_epoch() -> Result<()> {
    let (_fleet, holder, rival) = launch_small_fleet().await?;
    let base = holder.create("file", "a").await?;
    let lease = holder.acquire_lease("file", LONG_TIMEOUT).await?;
    let epoch = lease.lease_epoch;
    assert!((base.lease_epoch + 1..1 << 53).contains(&epoch), "{epoch}");
    assert_eq!((lease.ttl_ms, lease.version, lease.etag.as_ref()), (60_000, Some(1), Some(&base.etag)));
    for client in [&holder, &rival] {
        assert_problem(client.acquire_lease("file", LONG_TIMEOUT).await, 423, "lease_held");
        assert_problem(client.delete("file", &base.etag).await, 423, "lease_held");
        assert_problem(client.move_path("file", &base.etag, "other", None).await, 423, "lease_held");
        let body = assert_problem(client.append("file", "x").await, 423, "lease_held").body;
        assert_eq!((body["member"].as_str(), body["peer"].as_str()), (Some("user-0"), Some("laptop-0")));
        assert!(body["remaining_ms"].as_u64().is_some_and(|remaining| (1..=60_000).contains(&remaining)), "{body}");
    }

    holder.renew_lease("file", epoch).await?;
    assert_eq!(holder.append("file", "b").with_lease(epoch).await?.lease_epoch, epoch);
    assert_problem(holder.overwrite("file", &base.etag, "x").with_lease(epoch).await, 412, "stale_version");
    assert_problem(rival.append("file", "x").await, 423, "lease_held");
    holder.release_lease("file", epoch).await?;
    assert_problem(holder.append("file", "x").with_lease(epoch).await, 409, "stale_lease");
    assert_eq!(rival.append("file", "c").await?.lease_epoch, epoch + 1);
    assert_eq!(read_latest(&holder, "file").await?, "abc");
    Ok(())
}

#[tokio::test]
async fn a_move_in_the_root_directory_refuses_the_ended_lease_of_its_other_end() -> Result<()> {
    let (_fleet, holder, _) = launch_small_fleet().await?;
    let (source, destination) = (holder.create("from", "a").await?, holder.create("to", "b").await?);
    let ended_epoch = holder.acquire_lease("to", LONG_TIMEOUT).await?.lease_epoch;
    holder.release_lease("to", ended_epoch).await?;
    let live_epoch = holder.acquire_lease("from", LONG_TIMEOUT).await?.lease_epoch;
    let build_move = |epoch| holder.move_path("from", &source.etag, "to", Some(&destination.etag)).with_lease(epoch);
    assert!(build_move(ended_epoch).await.is_err());
    build_move(live_epoch).await?;
    Ok(())
}

#[tokio::test]
async fn a_lease_on_a_missing_file_reserves_its_path_across_a_restart() -> Result<()> {
    let (fleet, holder, rival) = launch_small_fleet().await?;
    let lease = holder.acquire_lease("new/file", LONG_TIMEOUT).await?;
    assert_eq!((lease.version.unwrap_or(0), lease.etag), (0, None));
    assert_problem(read_latest(&rival, "new/file").await, 404, "not_found");
    fleet.kill_all()?;
    fleet.start_all().await?;
    assert_problem(rival.create("new/file", "x").await, 423, "lease_held");
    assert_eq!(holder.create("new/file", "a").with_lease(lease.lease_epoch).await?.version, 1);
    Ok(())
}

#[tokio::test]
async fn stale_lease_takes_precedence_over_lease_held_and_stale_version() -> Result<()> {
    let (_fleet, holder, rival) = launch_small_fleet().await?;
    let base = holder.create("file", "a").await?;
    let old = holder.acquire_lease("file", Duration::from_secs(1)).await?.lease_epoch;
    let new = retry_until_ok(LONG_TIMEOUT, || rival.acquire_lease("file", LONG_TIMEOUT)).await?.lease_epoch;
    rival.append("file", "b").with_lease(new).await?;
    assert_problem(holder.overwrite("file", &base.etag, "x").with_lease(old).await, 409, "stale_lease");
    assert_problem(holder.renew_lease("file", old).await, 409, "stale_lease");
    assert_problem(holder.release_lease("file", old).await, 409, "stale_lease");
    assert_problem(holder.append("file", "x").await, 423, "lease_held");
    Ok(())
}

#[tokio::test]
async fn an_expired_lease_is_stale_even_without_a_takeover() -> Result<()> {
    let (_fleet, holder, _) = launch_small_fleet().await?;
    let lease = holder.acquire_lease("file", Duration::from_secs(1)).await?;
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_problem(holder.append("file", "x").with_lease(lease.lease_epoch).await, 409, "stale_lease");
    Ok(())
}

#[tokio::test]
async fn only_an_admin_breaks_a_lease() -> Result<()> {
    let (fleet, holder, rival) = launch_small_fleet().await?;
    let lease = holder.acquire_lease("file", LONG_TIMEOUT).await?;
    let run_unlock = |peer: &Peer, path| {
        Command::new(BINARY).arg("--data-dir").arg(&peer.data_directory).args(["unlock", path]).output()
    };
    let refusal = run_unlock(&fleet.peers[fleet.peers.len() - 1], "file").await?;
    assert!(!refusal.status.success() && String::from_utf8(refusal.stderr)?.contains("admin role"));
    assert_problem(rival.create("file", "x").await, 423, "lease_held");

    for path in ["file", "file", "missing/file"] {
        let output = run_unlock(&fleet.peers[0], path).await?;
        assert!(output.status.success(), "{output:?}");
    }
    assert_problem(holder.create("file", "x").with_lease(lease.lease_epoch).await, 409, "stale_lease");
    assert_eq!(rival.create("file", "a").await?.version, 1);
    assert_eq!(rival.create("missing", "a").await?.version, 1);
    Ok(())
}

#[tokio::test]
async fn the_keyed_retry_of_a_release_gets_the_first_result() -> Result<()> {
    let (_fleet, holder, rival) = launch_small_fleet().await?;
    let epoch = holder.acquire_lease("job/plan", LONG_TIMEOUT).with_idempotency_key("key").await?.lease_epoch;
    holder.release_lease("job/plan", epoch).with_idempotency_key("key").await?;
    let later_epoch = rival.acquire_lease("job/plan", LONG_TIMEOUT).await?.lease_epoch;
    holder.release_lease("job/plan", epoch).with_idempotency_key("key").await?;
    assert_problem(holder.release_lease("job/plan", epoch).with_idempotency_key("other").await, 409, "stale_lease");
    rival.renew_lease("job/plan", later_epoch).await?;
    Ok(())
}

#[tokio::test]
async fn the_keyed_retry_of_a_forced_release_ends_no_later_lease() -> Result<()> {
    let (fleet, holder, rival) = launch_small_fleet().await?;
    let admin = &fleet.peers[0].client;
    let epoch = holder.acquire_lease("job/leased", LONG_TIMEOUT).await?.lease_epoch;
    for path in ["job/leased", "job/free", "missing/file"] {
        admin.break_lease(path).with_idempotency_key("key").await?;
        let later_epoch = rival.acquire_lease(path, LONG_TIMEOUT).await?.lease_epoch;
        admin.break_lease(path).with_idempotency_key("key").await?;
        rival.renew_lease(path, later_epoch).await?;
        admin.break_lease(path).with_idempotency_key("other").await?;
        assert_problem(rival.renew_lease(path, later_epoch).await, 409, "stale_lease");
    }
    assert_problem(holder.renew_lease("job/leased", epoch).await, 409, "stale_lease");
    Ok(())
}

#[tokio::test]
async fn a_live_lease_is_not_reported_as_stale() -> Result<()> {
    let (_fleet, holder, rival) = launch_small_fleet().await?;
    let etag = holder.create("job/draft", "a").await?.etag;
    let epoch = holder.acquire_lease("job/draft", LONG_TIMEOUT).await?.lease_epoch;
    rival.acquire_lease("job/final", LONG_TIMEOUT).await?;
    assert_problem(holder.move_path("job/draft", &etag, "job/final", None).with_lease(epoch).await, 423, "lease_held");

    let epoch = holder.acquire_lease("site/new", LONG_TIMEOUT).await?.lease_epoch;
    rival.remove_directory("site").await?;
    rival.create("site", "file").await?;
    assert_problem(holder.create("site/new", "a").with_lease(epoch).await, 409, "path_conflict");
    Ok(())
}
