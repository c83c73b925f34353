//! Checks which queued appends a batcher commits, and how long their authors wait for it.

use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::{join_all, pending};
use meshdrive_consensus::paxos::messages::{Envelope, FastAccept, Prepare};
use meshdrive_core::interface::{Consistency, MoveRequest, ReadOptions, WriteOptions};
use meshdrive_metadata::namespace::BaseRule;
use meshdrive_simenv::Simulation;

use super::fuzz_tests::{append_text, start_servers};
use super::*;
use crate::Services;

const BATCHER: PeerId = PeerId(1);
const TIMEOUT: Duration = Duration::from_secs(30);

/// Resolves `path` on `author`, and returns an append of one byte to it.
async fn seal_append(author: &Services, path: &str) -> anyhow::Result<ForwardedAppend> {
    // Only a write with an idempotency key has its path checked again.
    let idempotency_key = Some(author.environment.generate_u64().to_string());
    let options = WriteOptions { idempotency_key, ..WriteOptions::default() };
    let write = author.namespace.begin_write(&path.parse()?, BaseRule::Optional, options).await?;
    Ok(author.saver.seal_append(&write, b"x")?)
}

/// Sends `requests` at once, and returns whether each is saved.
async fn forward_appends(author: &Services, requests: &[ForwardedAppend]) -> Vec<bool> {
    let replies = join_all(requests.iter().map(|request| author.environment.call(BATCHER, request, TIMEOUT))).await;
    replies.into_iter().map(|reply| reply.unwrap().is_ok()).collect()
}

async fn read_size(server: &Services, path: &str) -> anyhow::Result<u64> {
    let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
    Ok(server.open_file(&path.parse()?, options).await?.get_info().size)
}

#[test]
fn append_with_a_stale_path_fails_no_other_append_of_its_batch() -> anyhow::Result<()> {
    let (simulation, directory) = (Simulation::new(1), tempfile::tempdir()?);
    let servers = start_servers(&simulation, directory.path())?;
    simulation.block_on(async {
        let author = &servers[0];
        append_text(author, &"old/log".parse()?, "x", TIMEOUT).await?;
        let stale_requests = [seal_append(author, "old/log").await?, seal_append(author, "old/log").await?];
        let (from, to) = ("old".parse()?, "new".parse()?);
        let from_etag = Some(author.namespace.create_directory(&from, WriteOptions::default()).await?.etag);
        let request = MoveRequest { from, to, from_etag, ..MoveRequest::default() };
        author.namespace.move_entry(request, WriteOptions::default()).await?;
        let mut requests = Vec::new();
        for stale_request in stale_requests {
            requests.extend([
                seal_append(author, "new/log").await?,
                stale_request,
                seal_append(author, "new/log").await?,
            ]);
        }
        assert_eq!(forward_appends(author, &requests).await, [true, false, true].repeat(2));
        assert_eq!(read_size(author, "new/log").await?, 5);
        Ok(())
    })
}

#[test]
fn queued_append_is_dropped_after_its_timeout() -> anyhow::Result<()> {
    let (simulation, directory) = (Simulation::new(1), tempfile::tempdir()?);
    let servers = start_servers(&simulation, directory.path())?;
    simulation.block_on(async {
        let author = &servers[0];
        append_text(author, &"log".parse()?, "x", TIMEOUT).await?;
        let mut requests = Vec::new();
        for _ in 0..MAX_BATCH_LENGTH * 2 {
            requests.push(seal_append(author, "log").await?.with_timeout(Duration::from_micros(1)));
        }
        forward_appends(author, &requests).await;
        assert_eq!(forward_appends(author, &[seal_append(author, "log").await?]).await, [true]);
        // Only the batch that had begun before the timeouts is saved.
        assert!(read_size(author, "log").await? <= 2 + MAX_BATCH_LENGTH as u64);
        Ok(())
    })
}

#[test]
fn author_keeps_a_batcher_that_saves_the_appends_of_others() -> anyhow::Result<()> {
    let (simulation, directory) = (Simulation::new(1), tempfile::tempdir()?);
    let servers = start_servers(&simulation, directory.path())?;
    simulation.block_on(async {
        let (author, path, request_count) = (&servers[0], "log".parse()?, Arc::new(AtomicUsize::new(0)));
        append_text(author, &path, "x", TIMEOUT).await?;
        for Services { environment, .. } in &servers {
            environment.serve(&request_count, |_, _, _: Envelope<FastAccept>| pending());
            environment.serve(&request_count, |_, _, _: Envelope<Prepare>| pending());
            environment.serve(&request_count, async |_, _, _: GetAppendProgress| Some(Duration::ZERO));
            environment.serve(&request_count, |count: Arc<AtomicUsize>, _, _: ForwardedAppend| {
                count.fetch_add(1, Ordering::Relaxed);
                pending()
            });
        }
        assert_eq!(append_text(author, &path, "x", TIMEOUT).await, Err(DriveError::OutcomeUnknown));
        assert_eq!(request_count.load(Ordering::Relaxed), 1);
        Ok(())
    })
}
