//! Cuts a client's body into chunks of plaintext.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::Fuse;
use futures::{StreamExt, TryStreamExt};
use meshdrive_core::encryption::TAG_LENGTH;
use meshdrive_drive::{Body, DriveError, DriveResult, DriveStream, WriteMode};

/// Chunks in one write, whose list is held in memory. It allows 1 TiB at the default chunk size.
const MAX_CHUNK_COUNT: u64 = 1 << 20;

/// Waits at most `timeout` for the client's next input.
pub(crate) async fn wait_for_client<T>(
    timeout: Duration,
    input: impl Future<Output = DriveResult<T>>,
) -> DriveResult<T> {
    let build_error = |_| DriveError::Unavailable(format!("the body made no progress for {} ms", timeout.as_millis()));
    tokio::time::timeout(timeout, input).await.map_err(build_error)?
}

pub(crate) struct Chunker {
    stream: Fuse<DriveStream<Bytes>>,
    length: Option<u64>,
    chunk_size: usize,
    /// The lengths of the parts of the body that are still to be read. No chunk spans two parts.
    part_lengths: VecDeque<u64>,
    timeout: Duration,
    received_length: u64,
    /// Received bytes that belong to later chunks.
    remainder: Bytes,
    first_chunk: Option<Vec<u8>>,
}

impl Chunker {
    /// Reads the first chunk, so that a small body has a known length and is complete before anything is committed.
    pub async fn open(body: Body, mode: &WriteMode, chunk_size: usize, timeout: Duration) -> DriveResult<Self> {
        let Body { stream, mut length } = body;
        let mut part_lengths = VecDeque::new();
        if let WriteMode::Edit { ranges, size } = mode {
            if !ranges.iter().flat_map(|range| [range.start, range.end]).chain([*size]).is_sorted() {
                return Err(DriveError::InvalidRequest(format!(
                    "the ranges must ascend, be disjoint and end by size {size}"
                )));
            }
            part_lengths.extend(ranges.iter().map(|range| range.end - range.start).filter(|&length| length > 0));
            length = Some(part_lengths.iter().sum());
        }
        let mut chunker = Self {
            stream: stream.fuse(),
            length,
            chunk_size,
            part_lengths,
            timeout,
            received_length: 0,
            remainder: Bytes::new(),
            first_chunk: None,
        };
        chunker.check_limit(length.unwrap_or(0))?;
        chunker.first_chunk = chunker.read_chunk().await?;
        Ok(chunker)
    }

    /// Returns the length of the body if it is known.
    pub fn get_length(&self) -> Option<u64> {
        self.length
    }

    /// Returns the body if all of it is in the first chunk, and that has not been read yet.
    pub fn peek_whole_body(&self) -> Option<&[u8]> {
        self.first_chunk.as_deref().filter(|_| self.stream.is_done())
    }

    /// Returns the next chunk, with spare capacity for encryption in place, or `None` at the end of the body.
    pub async fn read_chunk(&mut self) -> DriveResult<Option<Vec<u8>>> {
        if let Some(chunk) = self.first_chunk.take() {
            return Ok(Some(chunk));
        }
        let part_length = self.part_lengths.pop_front().unwrap_or(self.chunk_size as u64);
        let chunk_size = part_length.min(self.chunk_size as u64) as usize;
        if part_length > chunk_size as u64 {
            self.part_lengths.push_front(part_length - chunk_size as u64);
        }
        let mut chunk = Vec::new();
        while chunk.len() < chunk_size && self.receive_bytes().await? {
            if chunk.is_empty() {
                chunk.reserve_exact(self.length.unwrap_or(u64::MAX).min(chunk_size as u64) as usize + TAG_LENGTH);
            }
            chunk.extend_from_slice(&self.remainder.split_to(self.remainder.len().min(chunk_size - chunk.len())));
        }
        Ok((!chunk.is_empty()).then_some(chunk))
    }

    /// Fills `remainder` if it is empty. Returns false at the end of the body.
    async fn receive_bytes(&mut self) -> DriveResult<bool> {
        while self.remainder.is_empty() {
            let Some(bytes) = wait_for_client(self.timeout, self.stream.try_next()).await? else {
                let (received, declared) = (self.received_length, *self.length.get_or_insert(self.received_length));
                if received != declared {
                    return Err(DriveError::InvalidRequest(format!(
                        "the body has {received} bytes, not the declared {declared}"
                    )));
                }
                return Ok(false);
            };
            self.received_length += bytes.len() as u64;
            self.check_limit(self.received_length)?;
            self.remainder = bytes;
        }
        Ok(true)
    }

    fn check_limit(&self, length: u64) -> DriveResult<()> {
        let limit = MAX_CHUNK_COUNT * self.chunk_size as u64;
        if length > limit {
            return Err(DriveError::TooLarge(format!("the body has {length} bytes; one write has at most {limit}")));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::stream;
    use meshdrive_drive::DEFAULT_TIMEOUT;

    use super::*;

    async fn collect_chunks(frames: &[&'static str], length: Option<u64>) -> DriveResult<Vec<Vec<u8>>> {
        let frames: Vec<_> = frames.iter().map(|frame| Ok(Bytes::from_static(frame.as_bytes()))).collect();
        let mut chunker = Chunker::open(
            Body { stream: stream::iter(frames).boxed(), length },
            &WriteMode::Replace,
            4,
            DEFAULT_TIMEOUT,
        )
        .await?;
        let mut chunks = Vec::new();
        while let Some(chunk) = chunker.read_chunk().await? {
            chunks.push(chunk);
        }
        Ok(chunks)
    }

    #[tokio::test]
    async fn chunks_do_not_depend_on_frame_boundaries() {
        let expected = [b"abcd".to_vec(), b"efgh".to_vec(), b"i".to_vec()];
        assert_eq!(collect_chunks(&["a", "", "bcdefg", "hi"], None).await.unwrap(), expected);
        assert_eq!(collect_chunks(&["abcdefghi"], Some(9)).await.unwrap(), expected);
    }

    #[tokio::test]
    async fn body_with_a_wrong_or_excessive_length_is_refused() {
        assert!(matches!(collect_chunks(&["abcd"], Some(5)).await, Err(DriveError::InvalidRequest(_))));
        assert!(matches!(collect_chunks(&["abcd"], Some(3)).await, Err(DriveError::InvalidRequest(_))));
        assert!(matches!(collect_chunks(&[], Some(u64::MAX)).await, Err(DriveError::TooLarge(_))));
    }

    #[tokio::test]
    async fn stalled_body_is_a_retryable_error() {
        let body = Body { stream: stream::pending().boxed(), length: None };
        let result = Chunker::open(body, &WriteMode::Replace, 4, Duration::from_millis(1)).await;
        assert!(matches!(result, Err(DriveError::Unavailable(_))));
    }
}
