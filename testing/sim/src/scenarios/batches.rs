//! Many concurrent saves of one peer, whose records share signatures.

use std::collections::BTreeSet;

use meshdrive_consensus::paxos::messages::FastAccept;
use meshdrive_core::batch_signer::BatchSigner;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::ids::{FileKey, MAX_BATCH_LENGTH, Signature};

use super::*;
use crate::observer::FAST_ACCEPT;
use crate::workload::{Target, Write};

const FILE_COUNT: usize = MAX_BATCH_LENGTH;

fn begin_saves(cluster: &Arc<Cluster>, file_count: usize) -> impl Future<Output = Vec<DriveResult<()>>> + use<> {
    let client = create_client(cluster, LAPTOP);
    let save_file = |index| {
        let client = client.clone();
        let save = async move { client.submit_write(Write::Replace(Target::new(&format!("file-{index}")))).await };
        let (task, result) = save.remote_handle();
        cluster.world.spawn(task);
        result
    };
    join_all((0..file_count).map(save_file))
}

fn list_heads(cluster: &Cluster, peer: PeerId) -> Vec<Arc<CertifiedRecord>> {
    cluster.get_services(peer).unwrap().heads.list_directory(meshdrive_core::ids::DirectoryId::ROOT, None, usize::MAX)
}

fn count_roots<'a>(signatures: impl Iterator<Item = &'a Signature>) -> usize {
    BTreeSet::from_iter(signatures.map(|signature| &signature.as_bytes()[..64])).len()
}

fn get_proposed_key(message: &Message) -> Option<FileKey> {
    message.decode_request::<Envelope<FastAccept>>()?.body.proposal.record.get_file_key()
}

#[test]
fn concurrent_saves_need_few_signature_checks() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    assert!(simulation.block_on(begin_saves(&cluster, FILE_COUNT)).iter().all(Result::is_ok));
    simulation.run_for(DEFAULT_TIMEOUT);
    let heads = list_heads(&cluster, SERVER);
    assert_eq!(heads.len(), FILE_COUNT);
    assert!(heads.iter().all(|head| head.ballot.is_fast()));
    let votes = heads.iter().flat_map(|head| &head.votes).map(|vote| &vote.signature);
    let root_count = count_roots(heads.iter().map(|head| &head.signed.signature).chain(votes));
    // The first 15 records are signed one by one, because the writer is not busy yet.
    assert!(root_count <= FILE_COUNT * 3 / 2, "{root_count} roots for {FILE_COUNT} records of 5 signatures each");
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn lone_save_has_no_proof() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    assert_eq!(simulation.block_on(begin_saves(&cluster, 1)), [Ok(())]);
    let [head] = &list_heads(&cluster, LAPTOP)[..] else { panic!("one file was saved") };
    assert!(!head.signed.signature.has_proof() && head.votes.iter().all(|vote| !vote.signature.has_proof()));
}

#[test]
fn each_record_of_batch_is_recovered_by_itself_after_its_writer_crashes() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    // Each record reaches 0 to 5 acceptors, and the writer gets no vote.
    let count_voters = |file_key: FileKey| u32::from(file_key.name_hash.0[0]) % 6;
    let (sender, proposed_keys) = std::sync::mpsc::channel();
    simulation.set_message_filter(move |message| match get_proposed_key(message) {
        Some(file_key) if sender.send(file_key).is_ok() && message.destination.0 >= count_voters(file_key) => {
            Verdict::Drop
        }
        None if message.method == FAST_ACCEPT => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    let saves = begin_saves(&cluster, FILE_COUNT);
    simulation.run_for(Duration::from_millis(150));
    cluster.stop_peer(LAPTOP, World::crash_peer);
    // The clients would repeat their calls on another peer.
    drop(saves);
    simulation.clear_message_filter();
    simulation.run_for(DEFAULT_TIMEOUT * 3);

    let (proposed_keys, heads) = (BTreeSet::from_iter(proposed_keys.try_iter()), list_heads(&cluster, SERVER));
    assert_eq!(proposed_keys.len(), FILE_COUNT);
    for file_key in proposed_keys {
        let is_saved = heads.iter().any(|head| head.get_file_key() == Some(file_key) && head.get_version() == 1);
        match count_voters(file_key) {
            0 | 1 => assert!(!is_saved),
            4 | 5 => assert!(is_saved),
            _ => {}
        }
    }
    assert!(heads.iter().any(|head| head.signed.signature.has_proof() && !head.ballot.is_fast()));
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn signature_covers_no_vote_whose_sync_is_pending_or_has_failed() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (environment, signer) = (&cluster.get_services(SERVER).unwrap().environment.clone(), BatchSigner::default());
    let failure = meshdrive_core::environment::StorageError::NoSpace;
    let [(first, first_sync), (second, second_sync), (_third, third_sync)] = [(); 3].map(|()| {
        let (sender, receiver) = oneshot::channel();
        (sender, receiver.map(Result::unwrap).boxed().shared())
    });
    let mut signatures =
        [first_sync, second_sync, third_sync].map(|sync| signer.sign_when_ready(environment, [1; 32], sync).boxed());
    assert!(signatures.iter_mut().all(|signature| signature.now_or_never().is_none()));
    first.send(Ok(())).unwrap();
    second.send(Err(failure.clone())).unwrap();
    let [first, second, third] = signatures.each_mut().map(|signature| signature.now_or_never());
    assert!(!first.unwrap().unwrap().has_proof());
    assert_eq!((second, third), (Some(Err(failure)), None));
}
