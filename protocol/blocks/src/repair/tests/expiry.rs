//! The record of an expiry, and its witness.

use std::collections::BTreeSet;
use std::time::Duration;

use meshdrive_consensus::paxos::{CommitError, CommitRequest, ConsensusError, Draft, LeaseClaim};
use meshdrive_core::content::{Content, StripeSet};
use meshdrive_core::ids::{FileKey, PeerId, RequestId, Version};
use meshdrive_core::record::{Expiry, LogId, compute_expiry_digest};
use meshdrive_core::signing::Signer;
use meshdrive_simenv::FakeSigner;

use super::cluster::{Cluster, WRITER, list_other_servers};
use crate::repair::STEP_TIMEOUT;
use crate::repair::expiry::WitnessRequest;
use crate::repair::replication::CopyRequest;

const RETENTION: Duration = Duration::from_secs(400);

impl Cluster {
    /// Returns a drive with two versions of one file, and the content of the first.
    fn start_with_superseded_version() -> (Self, FileKey, Content) {
        let cluster = Self::start_with(|spec| spec.retention_seconds = RETENTION.as_secs());
        let [(file_key, content), _] = [(); 2].map(|()| cluster.save_file("plan"));
        (cluster, file_key, content)
    }

    fn read_expired_version(&self, file_key: FileKey) -> Version {
        let read = self.get_repair(WRITER).consensus.reader.read_latest(LogId::File(file_key), STEP_TIMEOUT);
        self.simulation.block_on(read).unwrap().head.unwrap().get_expired_version()
    }

    /// Has `writer` propose `expiry` with the signature of `signer`.
    fn propose_expiry(&self, writer: PeerId, file_key: FileKey, expiry: Expiry, signer: PeerId) -> Result<(), String> {
        let repair = self.get_repair(writer);
        let digest = compute_expiry_digest(repair.roster.get_roster().drive_id, file_key, expiry.version);
        let request = CommitRequest {
            log: LogId::File(file_key),
            request_id: RequestId(repair.environment.generate_bytes()),
            batched_request_ids: Vec::new(),
            claim: LeaseClaim::Ignored,
            timeout: STEP_TIMEOUT,
        };
        let build_draft = |_: &_| Ok::<_, ()>(Draft::Expire(expiry, FakeSigner::new(signer).sign(&digest)));
        match self.simulation.block_on(repair.consensus.proposer.commit_with(request, build_draft)) {
            Err(CommitError::Consensus(ConsensusError::Forbidden(cause))) => Err(cause),
            result => result.map(drop).map_err(|error| panic!("{error:?}")),
        }
    }
}

#[test]
fn one_record_expires_all_due_versions_and_later_records_repeat_it() {
    let (cluster, file_key, content) = Cluster::start_with_superseded_version();
    cluster.save_file("plan");
    cluster.simulation.run_for(RETENTION - STEP_TIMEOUT);
    assert_eq!((cluster.read_expired_version(file_key), cluster.count_retaining_hosts(content.root)), (0, 3));
    cluster.simulation.run_for(RETENTION);
    assert_eq!((cluster.read_expired_version(file_key), cluster.count_retaining_hosts(content.root)), (2, 0));
    cluster.save_file("plan");
    assert_eq!(cluster.read_expired_version(file_key), 2);
}

#[test]
fn busy_log_gets_few_expiry_records_and_its_versions_still_expire() {
    let cluster = Cluster::start_with(|spec| spec.retention_seconds = 1);
    cluster.simulation.set_default_latency(Duration::from_millis(300));
    let (file_key, _) = cluster.save_file("plan");
    let environment = &cluster.get_repair(WRITER).environment;
    let (deadline, mut version) = (environment.get_time() + Duration::from_secs(100), 1);
    let mut expired_versions = BTreeSet::new();
    while environment.get_time() < deadline {
        cluster.save_file("plan");
        version += 1;
        expired_versions.insert(cluster.read_expired_version(file_key));
    }
    expired_versions.remove(&0);
    assert!((1..=5).contains(&expired_versions.len()), "{expired_versions:?} of {version} versions");
    cluster.simulation.run_for(Duration::from_secs(40));
    assert_eq!(cluster.read_expired_version(file_key), version - 1);
}

#[test]
fn last_holder_gets_a_witness_after_another_retention_period() {
    let (cluster, file_key, content) = Cluster::start_with_superseded_version();
    cluster.simulation.run_for(RETENTION);
    content.holders[1..].iter().for_each(|holder| cluster.drop_replica(holder.peer, file_key, content.root));
    cluster.simulation.run_for(RETENTION * 3);
    assert_eq!((cluster.read_expired_version(file_key), cluster.count_retaining_hosts(content.root)), (1, 0));
}

#[test]
fn acceptors_refuse_an_expiry_without_two_servers_or_of_the_newest_version() {
    let (cluster, file_key, _) = Cluster::start_with_superseded_version();
    let (server, witness) = (PeerId(0), PeerId(1));
    let invalid_proposals = [
        (server, Expiry { version: 1, witness }, server),
        (server, Expiry { version: 1, witness: server }, server),
        (server, Expiry { version: 1, witness: WRITER }, WRITER),
        (WRITER, Expiry { version: 1, witness }, witness),
        (server, Expiry { version: 2, witness }, witness),
    ];
    for (writer, expiry, signer) in invalid_proposals {
        let result = cluster.propose_expiry(writer, file_key, expiry, signer);
        assert!(result.as_ref().is_err_and(|cause| cause.contains("expir")), "{writer}, {expiry:?}: {result:?}");
    }
    cluster.save_file("plan");
    assert_eq!(cluster.propose_expiry(server, file_key, Expiry { version: 2, witness }, witness), Ok(()));
    assert!(cluster.propose_expiry(server, file_key, Expiry { version: 1, witness }, witness).is_err());
    assert_eq!(cluster.read_expired_version(file_key), 2);
}

#[test]
fn no_server_is_a_witness_on_the_word_of_another() {
    let (cluster, file_key, Content { root, holders }) = Cluster::start_with_superseded_version();
    let sender = &cluster.get_repair(holders[0].peer).environment;
    let (receiver, idle_duration) =
        (list_other_servers(&Content { root, holders: holders.clone() })[0], Some(RETENTION));
    let copy = CopyRequest { file_key, root, stripes: StripeSet::ALL, version: 1, holders, idle_duration };
    cluster.simulation.block_on(sender.call(receiver, &copy, STEP_TIMEOUT)).unwrap().unwrap();
    for server in (0..WRITER.0).map(PeerId) {
        let request = WitnessRequest { file_key, root, version: 1 };
        assert_eq!(cluster.simulation.block_on(sender.call(server, &request, STEP_TIMEOUT)), Ok(None), "{server}");
    }
    cluster.simulation.run_for(RETENTION / 2);
    assert_eq!(cluster.read_expired_version(file_key), 0);
}
