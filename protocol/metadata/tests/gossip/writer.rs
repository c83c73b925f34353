//! Commits the records that the scenarios read.

use std::convert::Infallible;

use meshdrive_consensus::paxos::{BuildContext, CommitRequest, Draft, LeaseClaim};
use meshdrive_core::ancestry::Ancestry;
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::content::{Content, Holder, StripeSet, TreeRoot};
use meshdrive_core::entry::{Entry, EntryKind, SealedManifest, Transaction};
use meshdrive_core::ids::{
    BootId, DirectoryId, FileKey, NameHash, ObjectId, PeerId, RequestId, Signature, Slot, TransactionId, Version,
};
use meshdrive_core::link::LinkChange;
use meshdrive_core::record::{Intent, LogId};
use meshdrive_core::signing::Signer;
use meshdrive_simenv::FakeSigner;

use crate::cluster::{Cluster, SECOND};

/// The server that writes unless a scenario names another peer.
pub const WRITER: PeerId = PeerId(0);
/// Servers in every layout, which no scenario writes from.
const HOLDERS: [PeerId; 3] = [PeerId(4), PeerId(5), PeerId(6)];

pub fn create_key(directory: DirectoryId, name: &str) -> FileKey {
    FileKey { directory, name_hash: NameHash(truncate_hash(hash_value("test name", name))) }
}

pub fn create_root_key(name: &str) -> FileKey {
    create_key(DirectoryId::ROOT, name)
}

pub fn derive_root_id(file_key: FileKey, version: Version) -> ObjectId {
    ObjectId(hash_value("test content", &(file_key, version)))
}

fn build_file(
    file_key: FileKey,
    author: PeerId,
    request_id: RequestId,
    context: &BuildContext,
) -> (Entry, Vec<Signature>) {
    let version = context.entry.as_ref().map_or(0, |entry| entry.version) + 1;
    let root = TreeRoot { id: derive_root_id(file_key, version), height: 0 };
    let holders = HOLDERS.map(|peer| Holder { peer, boot_id: BootId(1), stripes: StripeSet::ALL });
    let sign_receipt = |holder: Holder| {
        FakeSigner::new(holder.peer).sign(&holder.compute_receipt_digest(context.roster.drive_id, file_key, root))
    };
    let entry = Entry {
        version,
        kind: EntryKind::File,
        request_id,
        author,
        lease_epoch: context.lease_epoch,
        directory_id: None,
        content: Some(Content { root, holders: holders.into() }),
        transaction: None,
        previous_part_version: context.entry.as_ref().map_or(0, Entry::get_last_part_version),
        block_count: 0,
        ancestry: Default::default(),
        manifest: SealedManifest { key_version: context.roster.key_version, ..SealedManifest::default() },
    };
    (entry, holders.map(sign_receipt).into())
}

/// A file set of two parts, each given by its log and its new version.
pub struct FilePair {
    pub primary: (FileKey, Version),
    pub primary_slot: Slot,
    pub secondary: (FileKey, Version),
}

impl FilePair {
    fn link_part(&self, entry: Entry, other_part: (FileKey, Version)) -> Entry {
        let id = TransactionId(truncate_hash(hash_value("test transaction", &(self.primary, self.primary_slot))));
        Entry { transaction: Some(Transaction { id, other_parts: vec![other_part] }), ..entry }
    }
}

impl Cluster {
    fn commit_draft(
        &self,
        writer: PeerId,
        file_key: FileKey,
        build_draft: impl Fn(Entry, Vec<Signature>) -> Draft + Sync,
    ) -> Version {
        self.block_on(self.run_commit(writer, file_key, build_draft))
    }

    /// Commits the draft that `build_draft` makes of the next version as a file, and returns the record's version.
    async fn run_commit(
        &self,
        writer: PeerId,
        file_key: FileKey,
        build_draft: impl Fn(Entry, Vec<Signature>) -> Draft + Sync,
    ) -> Version {
        let peer = self.get_peer(writer);
        let request_id = RequestId(peer.environment.generate_bytes());
        let (log, claim) = (LogId::File(file_key), LeaseClaim::Unleased);
        let request = CommitRequest { log, request_id, batched_request_ids: Vec::new(), claim, timeout: SECOND * 10 };
        let commit = peer.consensus.proposer.commit_with(request, |context| {
            let (entry, receipts) = build_file(file_key, writer, request_id, context);
            Ok::<_, Infallible>(build_draft(entry, receipts))
        });
        commit.await.unwrap().record.get_version()
    }

    /// Saves all of `file_keys` at once.
    pub fn write_files(&self, file_keys: &[FileKey]) {
        let build_draft = |entry, receipts| Draft::Write { entries: vec![entry], receipts };
        self.block_on(futures::future::join_all(
            file_keys.iter().map(|&key| self.run_commit(WRITER, key, build_draft)),
        ));
    }

    pub fn write_file_from(&self, writer: PeerId, file_key: FileKey) -> Version {
        self.commit_draft(writer, file_key, |entry, receipts| Draft::Write { entries: vec![entry], receipts })
    }

    pub fn write_file(&self, file_key: FileKey) -> Version {
        self.write_file_from(WRITER, file_key)
    }

    pub fn create_directory(&self, file_key: FileKey) -> DirectoryId {
        self.write_directory_entry(file_key, EntryKind::Directory)
    }

    pub fn remove_directory(&self, file_key: FileKey) {
        self.commit_draft(WRITER, file_key, |_, _| Draft::Link(LinkChange::Close));
        self.write_directory_entry(file_key, EntryKind::Tombstone);
    }

    fn write_directory_entry(&self, file_key: FileKey, kind: EntryKind) -> DirectoryId {
        let directory = DirectoryId::derive(file_key, 1);
        self.commit_draft(WRITER, file_key, |entry, _| {
            let entry = Entry { kind, directory_id: Some(directory), content: None, ..entry };
            Draft::Write { entries: vec![entry], receipts: Vec::new() }
        });
        directory
    }

    pub fn commit_intent(&self, pair: &FilePair) {
        self.commit_intent_below(pair, &[]);
    }

    /// Commits the intent of `pair`, whose write has resolved the directories in the logs `ancestors`.
    pub fn commit_intent_below(&self, pair: &FilePair, ancestors: &[(FileKey, Version)]) {
        self.commit_draft(WRITER, pair.secondary.0, |entry, receipts| {
            let ancestry = Ancestry::new(ancestors, pair.secondary.0.directory);
            let entry = pair.link_part(Entry { ancestry, ..entry }, pair.primary);
            Draft::Intent {
                intent: Box::new(Intent {
                    primary: pair.primary.0,
                    primary_slot: pair.primary_slot,
                    entry,
                    parent: None,
                }),
                receipts,
            }
        });
    }

    pub fn commit_primary(&self, pair: &FilePair) {
        self.commit_draft(WRITER, pair.primary.0, |entry, receipts| Draft::Write {
            entries: vec![pair.link_part(entry, pair.secondary)],
            receipts,
        });
    }
}
