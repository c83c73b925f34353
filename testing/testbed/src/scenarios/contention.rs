//! Scenarios in which several writers want one file.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};

use crate::client::{Client, ClientError, Consistency};
use crate::fleet::{Fleet, Peer};
use crate::retry_until_ok;

/// How long the rival tries to acquire the lease, and the duration of the lease that it asks for.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) async fn race_overwrites(racers: &[&Client], round_count: usize) -> Result<()> {
    const PATH: &str = "race/overwritten";
    let mut base = racers[0].create(PATH, "initial").await?;
    for round in 0..round_count {
        let format_body = |racer| format!("round {round} racer {racer}");
        let writes = racers
            .iter()
            .enumerate()
            .map(|(racer, client)| client.overwrite(PATH, &base.etag, format_body(racer)).into_future());
        let mut replies = join_all(writes).await;
        let loser_count = replies.iter().filter(|reply| has_code(reply, "stale_version")).count();
        let winner = replies.iter().position(Result::is_ok).filter(|_| loser_count == racers.len() - 1);
        let winner =
            winner.with_context(|| format!("expected one success and otherwise stale_version: {replies:#?}"))?;
        let saved = replies.swap_remove(winner)?;
        ensure!(saved.version == base.version + 1, "version {} follows {}", saved.version, base.version);
        let file = racers[round % racers.len()].read(PATH).with_consistency(Consistency::Latest).await?;
        ensure!(file.bytes == format_body(winner), "racer {winner} won, but the file holds {:?}", file.bytes);
        base = saved;
    }
    Ok(())
}

pub(super) async fn race_appends(racers: &[&Client], round_count: usize) -> Result<()> {
    const PATH: &str = "race/appended";
    let appenders = racers.iter().enumerate().map(|(racer, client)| async move {
        let mut lines = Vec::new();
        for round in 0..round_count {
            let line = format!("racer {racer} round {round}\n");
            lines.push((client.append(PATH, line.clone()).await?.version, line));
        }
        anyhow::Ok(lines)
    });
    let mut lines = try_join_all(appenders).await?.concat();
    lines.sort();
    let (versions, expected): (Vec<_>, String) = lines.into_iter().unzip();
    ensure!(versions.iter().copied().eq(1..=versions.len() as u64), "the appends got the versions {versions:?}");
    for client in racers {
        let file = client.read(PATH).with_consistency(Consistency::Latest).await?;
        ensure!(file.bytes == expected, "expected {expected:?}, read {:?}", file.bytes);
    }
    Ok(())
}

pub(super) async fn pause_lease_holder(fleet: &Fleet, holder: &Peer, rival: &Client, pause: Duration) -> Result<()> {
    const PATH: &str = "leased/plan.dwg";
    let first = holder.client.create(PATH, "holder\n").await?;
    let old_epoch = holder.client.acquire_lease(PATH, pause / 4).await?.lease_epoch;
    holder.pause()?;
    let resume_time = tokio::time::Instant::now() + pause;
    // These wait in the socket's buffer, and are the first thing that the holder sees when it resumes.
    let queued_writes = [holder.client.append(PATH, "late\n"), holder.client.overwrite(PATH, &first.etag, "late\n")]
        .map(|call| tokio::spawn(call.with_lease(old_epoch).into_future()));

    let new_epoch = retry_until_ok(TAKEOVER_TIMEOUT, || rival.acquire_lease(PATH, TAKEOVER_TIMEOUT)).await?.lease_epoch;
    ensure!(new_epoch > old_epoch, "the takeover has epoch {new_epoch}, after {old_epoch}");
    let second = rival.append(PATH, "rival\n").with_lease(new_epoch).await?;
    tokio::time::sleep_until(resume_time).await;
    holder.resume()?;

    let mut replies = try_join_all(queued_writes).await?;
    replies.push(holder.client.overwrite(PATH, &second.etag, "late\n").with_lease(old_epoch).await);
    rival.release_lease(PATH, new_epoch).await?;
    replies.push(holder.client.append(PATH, "late\n").with_lease(old_epoch).await);
    ensure!(replies.iter().all(|reply| has_code(reply, "stale_lease")), "expected only stale_lease: {replies:#?}");
    let renewal = holder.client.renew_lease(PATH, old_epoch).await;
    ensure!(has_code(&renewal, "stale_lease"), "expected stale_lease for the renewal: {renewal:?}");

    // A further write would complete any vote that a late write left behind.
    rival.append(PATH, "final\n").await?;
    for peer in &fleet.peers {
        let file = peer.client.read(PATH).with_consistency(Consistency::Latest).await?;
        ensure!(file.version == 3 && file.bytes == "holder\nrival\nfinal\n", "{} reads {file:?}", peer.spec.name);
    }
    Ok(())
}

fn has_code<T>(reply: &Result<T, ClientError>, code: &str) -> bool {
    reply.as_ref().is_err_and(|error| error.get_code() == Some(code))
}
