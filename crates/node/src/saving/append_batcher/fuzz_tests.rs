//! Sends mutated appends to peers that run in this process.

use std::net::UdpSocket;
use std::path::Path;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::environment::Transport;
use meshdrive_drive::{Consistency, Drive, ReadOptions, WriteOptions};
use meshdrive_namespace::BaseRule;
use meshdrive_provision::{DataDirectory, initialize_cluster};
use meshdrive_simenv::Simulation;

use super::*;
use crate::Node;

const SERVER_COUNT: usize = 4;
const MUTATION_COUNT: usize = 600;
const TIMEOUT: Duration = Duration::from_secs(90);

/// Each test passes its own `first_host`, the last byte of the first server's address.
pub(super) async fn start_servers(directory: &Path, first_host: usize) -> anyhow::Result<Vec<Arc<Node>>> {
    let mut fleet = "name = 'test'\n".to_owned();
    for index in 0..SERVER_COUNT {
        // No other test binds these addresses, so the port stays free.
        let address = UdpSocket::bind(format!("127.0.255.{}:0", first_host + index))?.local_addr()?;
        fleet +=
            &format!("[[peer]]\nname = '{index}'\nmember = 'ops'\nsite = 'a'\nkind = 'server'\nlisten = '{address}'\n");
    }
    std::fs::write(directory.join("fleet.toml"), fleet)?;
    initialize_cluster(&directory.join("fleet.toml"), directory)?;
    let start_server = async |index: usize| Node::start(DataDirectory::open(&directory.join(index.to_string()))?).await;
    try_join_all((0..SERVER_COUNT).map(start_server)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mutated_appends_cause_no_panic_and_apply_at_most_once() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let servers = start_servers(directory.path(), 1).await?;
    let (author, path) = (&servers[0], "log".parse()?);
    let options = WriteOptions { timeout: TIMEOUT, ..WriteOptions::default() };
    author.write_file(&path, WriteMode::Append, Bytes::from("[").into(), options.clone()).await?;
    let write = author.namespace.begin_write(&path, BaseRule::Optional, options.clone()).await?;
    let drive_key = author.namespace.get_drive_key(1)?;
    let seal_request = |file_key, request_id| encode(&ForwardedAppend::seal(file_key, request_id, 1, &drive_key, b"x"));
    let valid_payload = seal_request(write.get_file_key(), write.get_request_id());

    let simulation = Simulation::new(1);
    let calls = (0..MUTATION_COUNT).map(|index| {
        let payload = simulation.mutate_payload(&valid_payload);
        // Every field is authenticated, so only a request that is encrypted again gets past the decryption.
        let request = decode::<ForwardedAppend>(&payload).ok().filter(|_| index % 2 == 0);
        let payload = request.map_or(payload, |request| seal_request(request.file_key, request.request_id)).into();
        author.network.call(servers[1].directory.peer_id, ForwardedAppend::METHOD, Priority::Interactive, payload)
    });
    let replies = tokio::time::timeout(TIMEOUT, join_all(calls)).await?;
    let mut versions = HashMap::new();
    for reply in replies.into_iter().flatten() {
        if let Some((entry, _)) = decode::<<ForwardedAppend as Request>::Reply>(&reply)? {
            assert_eq!(*versions.entry(entry.request_id).or_insert(entry.version), entry.version);
        }
    }
    assert!(!versions.is_empty(), "no mutated request reached a commit");

    let last = author.write_file(&path, WriteMode::Append, Bytes::from("]").into(), options).await?;
    let options = ReadOptions { consistency: Consistency::Latest, timeout: TIMEOUT, ..ReadOptions::default() };
    let content = servers[2].open_file(&path, options).await?.read_range(0..u64::MAX, TIMEOUT).await?;
    let expected = format!("[{}]", "x".repeat(last.version as usize - 2));
    assert_eq!(content.try_collect::<Vec<_>>().await?.concat(), expected.as_bytes());
    Ok(())
}
