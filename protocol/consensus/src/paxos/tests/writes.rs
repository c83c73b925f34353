//! The client operations of the scenarios. A request is identified by a small number.

use std::time::Duration;

use futures::channel::oneshot;
use meshdrive_core::entry::{Entry, EntryKind, SealedManifest};
use meshdrive_core::ids::{DirectoryId, FileKey, LeaseEpoch, NameHash, PeerId, RequestId, Version};
use meshdrive_core::record::LogId;

use super::cluster::{Cluster, TIMEOUT};
use crate::paxos::{BuildContext, CommitError, CommitRequest, Committed, Draft, LatestState, LeaseClaim};

pub const FILE: FileKey = create_file_key(1);
pub const LEASE_TTL: Duration = Duration::from_secs(5);

pub const fn create_file_key(number: u128) -> FileKey {
    FileKey { directory: DirectoryId::ROOT, name_hash: NameHash(number.to_le_bytes()) }
}

/// The builder's refusal, with the current version.
#[derive(Debug, PartialEq, Eq)]
pub struct StaleVersion(pub Version);

pub type CommitResult = Result<Committed, CommitError<StaleVersion>>;

/// Returns an unleased request for [`FILE`].
pub fn create_request(number: u128) -> CommitRequest {
    CommitRequest {
        log: LogId::File(FILE),
        request_id: RequestId(number.to_le_bytes()),
        batched_request_ids: Vec::new(),
        claim: LeaseClaim::Unleased,
        timeout: TIMEOUT,
    }
}

pub fn create_leased_request(number: u128, epoch: LeaseEpoch) -> CommitRequest {
    CommitRequest { claim: LeaseClaim::Held(epoch), ..create_request(number) }
}

/// Returns the next version as an empty file.
pub fn create_entry(context: &BuildContext, author: PeerId, request_id: RequestId) -> Entry {
    Entry {
        version: context.entry.as_ref().map_or(0, |entry| entry.version) + 1,
        kind: EntryKind::File,
        request_id,
        author,
        lease_epoch: context.lease_epoch,
        directory_id: None,
        content: None,
        transaction: None,
        previous_part_version: 0,
        block_count: 0,
        ancestry: Default::default(),
        manifest: SealedManifest { key_version: context.roster.key_version, ..SealedManifest::default() },
    }
}

pub fn create_write(entry: Entry) -> Draft {
    Draft::Write { entries: vec![entry], receipts: Vec::new() }
}

impl Cluster {
    /// Starts a commit on `peer`. `build` gets the next version, and returns the draft.
    pub fn spawn_commit(
        &self,
        peer: PeerId,
        request: CommitRequest,
        build: impl Fn(Entry) -> Result<Draft, StaleVersion> + Send + 'static,
    ) -> oneshot::Receiver<CommitResult> {
        let (consensus, request_id) = (self.get_peer(peer), request.request_id);
        let build_draft = move |context: &BuildContext| build(create_entry(context, peer, request_id));
        self.spawn_on(peer, async move { consensus.proposer.commit_with(request, build_draft).await })
    }

    /// Starts a write on any version.
    pub fn spawn_append(&self, peer: PeerId, request: CommitRequest) -> oneshot::Receiver<CommitResult> {
        self.spawn_commit(peer, request, |entry| Ok(create_write(entry)))
    }

    /// Starts a write that is refused unless the file is at `base`.
    pub fn spawn_overwrite(
        &self,
        peer: PeerId,
        request: CommitRequest,
        base: Version,
    ) -> oneshot::Receiver<CommitResult> {
        self.spawn_commit(peer, request, move |entry| match entry.version - 1 {
            current if current == base => Ok(create_write(entry)),
            current => Err(StaleVersion(current)),
        })
    }

    pub fn wait_for_result(&self, commit: oneshot::Receiver<CommitResult>) -> CommitResult {
        self.block_on(commit).unwrap()
    }

    pub fn run_append(&self, peer: PeerId, request: CommitRequest) -> CommitResult {
        self.wait_for_result(self.spawn_append(peer, request))
    }

    /// Appends request `number` to [`FILE`], and returns its version.
    pub fn append_version(&self, peer: PeerId, number: u128) -> Version {
        self.run_append(peer, create_request(number)).unwrap().record.get_version()
    }

    pub fn commit_draft(&self, peer: PeerId, request: CommitRequest, draft: Draft) -> CommitResult {
        self.wait_for_result(self.spawn_commit(peer, request, move |_| Ok(draft.clone())))
    }

    pub fn acquire_lease(&self, peer: PeerId, number: u128) -> LeaseEpoch {
        let draft = Draft::Acquire { ttl_ms: LEASE_TTL.as_millis() as u32, min_epoch: 0 };
        self.commit_draft(peer, create_request(number), draft).unwrap().record.lease_epoch
    }

    pub fn read_latest(&self, peer: PeerId) -> LatestState {
        self.block_on(self.get_peer(peer).reader.read_latest(LogId::File(FILE), TIMEOUT)).unwrap()
    }

    /// Returns the request number of each version of [`FILE`].
    pub fn read_history(&self, peer: PeerId) -> Vec<u128> {
        self.read_history_through(peer, self.read_latest(peer).head.map_or(0, |head| head.get_version()))
    }

    pub fn read_history_through(&self, peer: PeerId, version: Version) -> Vec<u128> {
        let entries = self.block_on(self.get_peer(peer).reader.read_versions(FILE, 1..=version, TIMEOUT)).unwrap();
        entries.iter().map(|entry| u128::from_le_bytes(entry.request_id.0)).collect()
    }
}
