//! Turns a body into stored chunks: reused ones, patches, and compressed ones.

use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::content::StripeSet;
use meshdrive_core::content_tree::{Aligner, Cut, DecodedChunk, KeySource, ObjectSink, Tree, encrypt_changed_chunk};
use meshdrive_core::encryption::{SecretKey, TAG_LENGTH};
use meshdrive_core::environment::Runtime;
use meshdrive_core::interface::{DriveError, DriveResult};
use tokio::sync::Semaphore;

use crate::reading::convert_content_error;
use crate::saving::chunker::Chunker;

/// Chunks that one peer compresses at once, on other threads.
const MAX_CONCURRENT_JOBS: usize = 8;
/// Chunks of one body that are compressed or stored while the next is received.
const MAX_PENDING_CHUNKS: usize = 3;
/// The same for the first [`MAX_DEEP_PIPELINES`] bodies of a peer, so that a single save uses several cores.
const MAX_DEEP_PENDING_CHUNKS: usize = 10;
const MAX_DEEP_PIPELINES: usize = 2;
/// Up to this length, compression takes about as long as the change of threads.
const MAX_INLINE_BYTES: usize = 64 << 10;

enum Piece {
    Reused(Tree),
    Changed(Vec<u8>, Option<Arc<DecodedChunk>>),
}

struct PieceReader<'a> {
    chunker: &'a mut Chunker,
    aligner: Option<Aligner>,
    /// Received bytes that the aligner has not cut yet.
    buffer: Vec<u8>,
}

impl PieceReader<'_> {
    async fn read_piece(&mut self) -> DriveResult<Option<Piece>> {
        let Some(aligner) = &mut self.aligner else {
            return Ok(self.chunker.read_chunk().await?.map(|plaintext| Piece::Changed(plaintext, None)));
        };
        while self.buffer.len() < aligner.get_lookahead()
            && let Some(bytes) = self.chunker.read_chunk().await?
        {
            self.buffer.extend_from_slice(&bytes);
        }
        if self.buffer.is_empty() {
            return Ok(None);
        }
        let (length, piece) = match aligner.cut_chunk(&self.buffer).await {
            Cut::Reused(chunk) => (chunk.size as usize, Piece::Reused(chunk)),
            Cut::Changed(length, base) => {
                let mut plaintext = Vec::with_capacity(length + TAG_LENGTH);
                plaintext.extend_from_slice(&self.buffer[..length]);
                (length, Piece::Changed(plaintext, base))
            }
        };
        self.buffer.drain(..length);
        Ok(Some(piece))
    }
}

pub(super) struct Encoder {
    runtime: Arc<dyn Runtime>,
    job_permits: Semaphore,
    deep_pipelines: Semaphore,
}

impl Encoder {
    pub fn new(runtime: Arc<dyn Runtime>) -> Self {
        Self {
            runtime,
            job_permits: Semaphore::new(MAX_CONCURRENT_JOBS),
            deep_pipelines: Semaphore::new(MAX_DEEP_PIPELINES),
        }
    }

    /// Puts the new objects of the body into `sink`. Returns its chunks, and whether any needs an object of `aligner`.
    ///
    /// With `secret`, the same body always yields the same objects.
    pub async fn encode_body(
        &self,
        chunker: &mut Chunker,
        aligner: Option<Aligner>,
        secret: Option<&SecretKey>,
        sink: &dyn ObjectSink,
    ) -> DriveResult<(Vec<Tree>, bool)> {
        let pieces =
            stream::try_unfold(PieceReader { chunker, aligner, buffer: Vec::new() }, |mut reader| async move {
                Ok(reader.read_piece().await?.map(|piece| (piece, reader)))
            });
        // Equal chunks of one file get different keys, so that holders do not see that they are equal.
        let (mut index, mut last_handover) = (0u64, None);
        let chunks = pieces.map_ok(|piece| {
            index += 1;
            let key_source = match secret {
                Some(secret) => KeySource::Derived(secret.derive_key("chunk index", &index)),
                None => KeySource::Unique(sink.generate_key()),
            };
            let (handover, receiver) = oneshot::channel::<()>();
            let (previous_handover, stripes) = (last_handover.replace(receiver), sink.select_stripes(index));
            async move {
                let (chunk, object) = self.encode_piece(piece, key_source, stripes).await?;
                // In the order of the body, neighboring objects go to different holders.
                OptionFuture::from(previous_handover).await;
                drop(handover);
                let Some(object) = object else { return Ok((chunk, true)) };
                sink.put_object(chunk.root, object).await.map_err(convert_content_error)?;
                let is_patch = chunk.iterate_objects().count() > 1;
                DriveResult::Ok((chunk, is_patch))
            }
        });
        let deep_permit = self.deep_pipelines.try_acquire();
        let pending_count = if deep_permit.is_ok() { MAX_DEEP_PENDING_CHUNKS } else { MAX_PENDING_CHUNKS };
        let mut chunks = chunks.try_buffered(pending_count).boxed();
        let mut result = (Vec::new(), false);
        while let Some((chunk, is_dependent)) = chunks.try_next().await? {
            result.0.push(chunk);
            result.1 |= is_dependent;
        }
        Ok(result)
    }

    /// Returns the chunk of `piece`, and its new object unless it is reused.
    async fn encode_piece(
        &self,
        piece: Piece,
        key_source: KeySource,
        stripes: StripeSet,
    ) -> DriveResult<(Tree, Option<Bytes>)> {
        let (plaintext, base) = match piece {
            Piece::Reused(chunk) => return Ok((chunk, None)),
            Piece::Changed(plaintext, base) => (plaintext, base),
        };
        let is_short = plaintext.len() <= MAX_INLINE_BYTES;
        let encrypt = move || {
            let (chunk, object) = encrypt_changed_chunk(plaintext, base.as_deref(), key_source, stripes);
            (chunk, Some(object))
        };
        if is_short {
            return Ok(encrypt());
        }
        let (_permit, (sender, receiver)) = (self.job_permits.acquire().await, oneshot::channel());
        self.runtime.spawn_blocking(Box::new(move || drop(sender.send(encrypt()))));
        receiver.await.map_err(|_| DriveError::Unavailable("this peer is stopping".to_owned()))
    }
}
