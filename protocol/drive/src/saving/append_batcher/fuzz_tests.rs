//! Sends mutated appends and false acknowledgements to peers in the simulated environment.

use std::path::Path;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::entry::compute_delegation_digest;
use meshdrive_core::interface::{Consistency, ReadOptions, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::signing::Signer;
use meshdrive_metadata::namespace::BaseRule;
use meshdrive_roster::RosterStore;
use meshdrive_roster::testing::{create_test_genesis, create_test_spec, derive_grant_seed};
use meshdrive_simenv::{FakeSigner, Simulation};
use meshdrive_store::{PackStore, PackStoreOptions};

use super::*;
use crate::Services;

const SERVER_COUNT: u32 = 4;
const MUTATION_COUNT: usize = 600;
const TIMEOUT: Duration = Duration::from_secs(90);

/// Starts [`SERVER_COUNT`] servers at one site, with their packs in `directory`.
pub(super) fn start_servers(simulation: &Simulation, directory: &Path) -> anyhow::Result<Vec<Services>> {
    let peers = (0..SERVER_COUNT).map(PeerId);
    let describe_peer = |peer| (0, PeerKind::Server, FakeSigner::new(peer).get_public_key());
    let genesis = create_test_genesis(&create_test_spec(&Vec::from_iter(peers.clone().map(describe_peer)), 1));
    let start_server = |peer: PeerId| {
        let environment = simulation.start_peer(peer);
        let roster = RosterStore::start(environment.clone(), &genesis, derive_grant_seed(peer))?;
        let options = PackStoreOptions { cache_quota: 1 << 30, memory_cache_bytes: 0 };
        let store =
            PackStore::open_synchronous(&directory.join(peer.to_string()), environment.database.clone(), options)?;
        Ok(Services::start(environment, roster, store, |block_service| block_service))
    };
    peers.map(start_server).collect()
}

pub(super) async fn append_text(
    server: &Services,
    path: &DrivePath,
    text: &'static str,
    timeout: Duration,
) -> DriveResult<VersionInfo> {
    let options = WriteOptions { timeout, ..WriteOptions::default() };
    server.saver.save_file(path, WriteMode::Append, Bytes::from(text).into(), options).await
}

#[test]
fn mutated_appends_cause_no_panic_and_apply_at_most_once() -> anyhow::Result<()> {
    let (simulation, directory) = (Simulation::new(1), tempfile::tempdir()?);
    let servers = start_servers(&simulation, directory.path())?;
    simulation.block_on(async {
        let (author, path) = (&servers[0], "log".parse()?);
        let options = WriteOptions { timeout: TIMEOUT, ..WriteOptions::default() };
        append_text(author, &path, "[", TIMEOUT).await?;
        let write = author.namespace.begin_write(&path, BaseRule::Optional, options).await?;
        let drive_key = author.namespace.get_manifest_key(meshdrive_core::ids::DirectoryId::ROOT, 1)?;
        let seal_request = |file_key, request_id| {
            let digest = compute_delegation_digest(author.roster.get_roster().drive_id, file_key, request_id, 1);
            let delegation = author.environment.signer.sign(&digest);
            encode(&ForwardedAppend::seal(file_key, request_id, 1, delegation, &drive_key, b"x"))
        };
        let valid_payload = seal_request(write.get_file_key(), write.get_request_id());

        let calls = (0..MUTATION_COUNT).map(|index| {
            let payload = simulation.mutate_payload(&valid_payload);
            // Every field is authenticated, so only a request that is encrypted again gets past the decryption.
            let request = decode::<ForwardedAppend>(&payload).ok().filter(|_| index % 2 == 0);
            let payload = request.map_or(payload, |request| seal_request(request.file_key, request.request_id)).into();
            author.environment.transport.call(PeerId(1), ForwardedAppend::METHOD, Priority::Interactive, payload)
        });
        let replies = author.environment.run_with_timeout(TIMEOUT, join_all(calls)).await?;
        let mut versions = HashMap::new();
        for reply in replies.into_iter().flatten() {
            if let Ok((entry, _)) = decode::<<ForwardedAppend as Request>::Reply>(&reply)? {
                assert_eq!(*versions.entry(entry.request_id).or_insert(entry.version), entry.version);
            }
        }
        assert!(!versions.is_empty(), "no mutated request reached a commit");

        let last = append_text(author, &path, "]", TIMEOUT).await?;
        let options = ReadOptions { consistency: Consistency::Latest, timeout: TIMEOUT, ..ReadOptions::default() };
        let content = servers[2].open_file(&path, options).await?.read_range(0..u64::MAX, TIMEOUT).await?;
        let expected = format!("[{}]", "x".repeat(last.version as usize - 2));
        assert_eq!(content.try_collect::<Vec<_>>().await?.concat(), expected.as_bytes());
        Ok(())
    })
}

#[test]
fn batcher_cannot_acknowledge_an_append_that_it_did_not_commit() -> anyhow::Result<()> {
    let (simulation, directory) = (Simulation::new(1), tempfile::tempdir()?);
    let servers = start_servers(&simulation, directory.path())?;
    simulation.block_on(async {
        let (author, path) = (&servers[0], "log".parse()?);
        let options = WriteOptions { timeout: TIMEOUT, ..WriteOptions::default() };
        append_text(author, &path, "x", TIMEOUT).await?;
        let write = author.namespace.begin_write(&path, BaseRule::Optional, options).await?;
        let head = author.consensus.reader.read_latest(LogId::File(write.get_file_key()), TIMEOUT).await?.head.unwrap();

        let earlier_entry = head.entry.clone().unwrap();
        let false_entry = Entry { request_id: write.get_request_id(), ..earlier_entry.clone() };
        let mut false_head = CertifiedRecord::clone(&head);
        false_head.signed.record.entry = Some(false_entry.clone());
        for (entry, head) in
            [(earlier_entry, head.clone()), (false_entry.clone(), head), (false_entry, false_head.into())]
        {
            assert_eq!(write.acknowledge_batch(entry, head, PeerId(1)).await, None);
        }
        Ok(())
    })
}
