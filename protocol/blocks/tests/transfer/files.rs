//! Saves and reads files through the data plane alone.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use meshdrive_blocks::transfer::{Upload, UploadOptions};
use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::content::{Availability, Content, REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::content_tree::{ContentError, Edit, ObjectSink, Tree, apply_edits, encrypt_chunk, read_range};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PathHash, PeerId, Signature};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{CHUNK_SIZE, Cluster, TestPeer};

pub const FILE_KEY: FileKey = FileKey { directory: DirectoryId::ROOT, name_hash: NameHash([1; 16]) };
pub const PATH_HASH: PathHash = PathHash([2; 16]);
pub const TIMEOUT: Duration = Duration::from_secs(10);
/// Travels inside the requests for receipts.
pub const SMALL_LENGTH: usize = 100_000;
/// Is streamed and striped.
pub const LARGE_LENGTH: usize = 128 * CHUNK_SIZE;

pub struct SavedFile {
    pub plaintext: Vec<u8>,
    pub tree: Tree,
    pub content: Content,
    pub receipts: Vec<Signature>,
}

impl SavedFile {
    pub fn list_holders(&self) -> Vec<PeerId> {
        self.content.holders.iter().map(|holder| holder.peer).collect()
    }
}

/// A save whose chunks are added in steps, so that a test can inject faults between them.
pub struct PendingSave<'a> {
    upload: Upload,
    base: Option<&'a SavedFile>,
    plaintext: Vec<u8>,
    edit: Edit,
}

impl<'a> PendingSave<'a> {
    /// Begins to append `length` bytes to `base`.
    pub fn begin(writer: &TestPeer, base: Option<&'a SavedFile>, length: usize) -> Self {
        Self::begin_with_voters(writer, base, length, Vec::new())
    }

    /// Like [`Self::begin`], for a fast commit.
    pub fn begin_with_voters(
        writer: &TestPeer,
        base: Option<&'a SavedFile>,
        length: usize,
        voters: Vec<PeerId>,
    ) -> Self {
        let upload = writer.block_service.begin_upload(UploadOptions {
            file_key: FILE_KEY,
            voters,
            author: None,
            path_hashes: vec![PATH_HASH],
            base: base.map(|base| base.content.clone()),
            length: Some(length as u64),
            timeout: TIMEOUT,
        });
        let plaintext = base.map(|base| base.plaintext.clone()).unwrap_or_default();
        Self { upload, base, edit: Edit { offset: plaintext.len() as u64, chunks: Vec::new() }, plaintext }
    }

    pub async fn add_bytes(&mut self, length: usize) -> Result<(), ContentError> {
        let mut bytes = vec![0; length];
        StdRng::seed_from_u64(self.plaintext.len() as u64).fill_bytes(&mut bytes);
        for plaintext in bytes.chunks(self.upload.get_chunk_size() as usize) {
            let (chunk, object) = encrypt_chunk(plaintext.to_vec(), self.upload.generate_key());
            self.upload.put_object(chunk.root, object).await?;
            self.edit.chunks.push(chunk);
        }
        self.plaintext.extend(bytes);
        Ok(())
    }

    pub async fn finish(self, writer: &TestPeer) -> Result<SavedFile, ContentError> {
        let Self { upload, base, plaintext, edit } = self;
        let base_content = base.map(|base| &base.content);
        let local_content = Content { root: edit.chunks[0].root, holders: Vec::new() };
        let content = base_content.cloned().unwrap_or(local_content);
        let source = writer.block_service.begin_download(FILE_KEY, content, Priority::Interactive, TIMEOUT);
        let size = plaintext.len() as u64;
        let tree = apply_edits(base.map(|base| &base.tree), &[edit], size, &source, &upload).await?.unwrap();
        let (content, receipts) = upload.collect_receipts(&tree, base_content).await?;
        Ok(SavedFile { plaintext, tree, content, receipts })
    }
}

impl TestPeer {
    pub async fn save_file(&self, base: Option<&SavedFile>, length: usize) -> Result<SavedFile, ContentError> {
        let mut save = PendingSave::begin(self, base, length);
        save.add_bytes(length).await?;
        save.finish(self).await
    }

    /// Reads `file` and compares every byte.
    pub async fn read_file(&self, file: &SavedFile) -> Result<(), ContentError> {
        let download =
            self.block_service.begin_download(FILE_KEY, file.content.clone(), Priority::Interactive, TIMEOUT);
        let download = download.with_file_size(file.tree.size);
        let chunks = download.list_chunks(&file.tree, 0..file.tree.size).await?;
        download.fetch_chunks(&chunks, &|_| {}).await?;
        let parts: Vec<_> = read_range(file.tree.clone(), 0..file.tree.size, Arc::new(download)).try_collect().await?;
        assert!(parts.concat() == file.plaintext, "the bytes read differ from those saved");
        Ok(())
    }

    pub async fn is_available(&self, file: &SavedFile) -> bool {
        self.block_service.check_contents(&[(FILE_KEY, file.content.clone())], TIMEOUT).await[0]
            == meshdrive_core::content::Presence::Present
    }
}

impl Cluster {
    pub fn save_file(&self, writer: PeerId, base: Option<&SavedFile>, length: usize) -> SavedFile {
        let file = self.run(self.get_peer(writer).save_file(base, length)).unwrap();
        self.assert_replicated(writer, &file);
        file
    }

    /// Checks the placement rules, each receipt's signature, and that each holder stores what it signed for.
    pub fn assert_replicated(&self, writer: PeerId, file: &SavedFile) {
        assert!(file.content.count_replicas(|holder| holder.peer != writer) >= REPLICA_COUNT);
        assert!(file.list_holders().into_iter().map(|peer| self.get_site(peer)).collect::<BTreeSet<_>>().len() >= 2);
        assert_eq!(file.receipts.len(), file.content.holders.len());
        for (holder, receipt) in file.content.holders.iter().zip(&file.receipts) {
            let TestPeer { environment, block_service, store, .. } = self.get_peer(holder.peer);
            let digest = holder.compute_receipt_digest(self.genesis.get_roster().drive_id, FILE_KEY, file.tree.root);
            assert!(environment.signer.verify(&environment.signer.get_public_key(), &digest, receipt));
            assert_eq!(holder.boot_id, environment.boot_id);
            let reference = block_service.get_reference(FILE_KEY, file.tree.root).unwrap();
            assert_eq!(holder.stripes.0 & !reference.stripes.0, 0);
            let retained = store.list_retained(meshdrive_core::chunk_store::Retention::Replica, None, usize::MAX);
            let objects = self
                .run(meshdrive_blocks::transfer::TreeWalk::new(reference.root, None).list_objects(&**store))
                .unwrap();
            let is_signed =
                |object: &&TreeRoot| object.height > 0 || holder.stripes.contains(StripeSet::get_stripe(object.id));
            assert!(objects.iter().filter(is_signed).all(|object| retained.contains(&object.id)));
        }
    }
}

/// Asserts that `byte_count` is at most `max_copies` copies of `length` bytes.
#[track_caller]
pub fn assert_copies(byte_count: usize, length: usize, max_copies: f64) {
    let copies = byte_count as f64 / length as f64;
    assert!(copies <= max_copies, "{copies} copies, expected at most {max_copies}");
}

/// Asserts that `elapsed` virtual time has no room for more than `round_trip_count` WAN round trips.
#[track_caller]
pub fn assert_round_trips(elapsed: Duration, round_trip_count: u32) {
    assert!(elapsed < crate::cluster::WAN_ROUND_TRIP * (round_trip_count + 1), "took {elapsed:?}");
}
