//! Request bodies in which a line of JSON describes the raw bytes that follow it: edits, file sets and batches.
//!
//! Unlike multipart, this needs no search for a boundary, so content is neither scanned nor copied.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::wire::{EditLayout, PartHeader};
use meshdrive_core::interface::{Body, DriveError, DriveResult, DriveStream, FileSetPart, WriteMode};
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;

use crate::api::extract::parse_json;

/// The longest JSON line. It holds about 170,000 ranges of an edit of a 2 GB file.
const MAX_LINE_BYTES: usize = 4 << 20;

pub struct FrameReader {
    stream: stream::Fuse<DriveStream<Bytes>>,
    /// Received and not yet consumed.
    buffer: Bytes,
}

impl FrameReader {
    pub fn new(stream: DriveStream<Bytes>) -> Self {
        Self { stream: stream.fuse(), buffer: Bytes::new() }
    }

    /// Returns false at the end of the body.
    pub async fn fill_buffer(&mut self) -> DriveResult<bool> {
        while self.buffer.is_empty() {
            let Some(bytes) = self.stream.try_next().await? else { return Ok(false) };
            self.buffer = bytes;
        }
        Ok(true)
    }

    /// Returns the parsed line and its length in bytes.
    pub async fn read_json_line<T: DeserializeOwned>(&mut self) -> DriveResult<(T, u64)> {
        let mut line = Vec::new();
        while !line.ends_with(b"\n") && self.fill_buffer().await? {
            let end = self.buffer.iter().position(|byte| *byte == b'\n').map_or(self.buffer.len(), |index| index + 1);
            if line.len() + end > MAX_LINE_BYTES {
                return Err(DriveError::TooLarge(format!("a JSON line of the body exceeds {MAX_LINE_BYTES} bytes")));
            }
            line.extend_from_slice(&self.buffer.split_to(end));
        }
        Ok((parse_json(&line)?, line.len() as u64))
    }

    /// Returns between 1 and `remaining_bytes` bytes.
    pub async fn read_content(&mut self, remaining_bytes: u64) -> DriveResult<Bytes> {
        if !self.fill_buffer().await? {
            return Err(DriveError::InvalidRequest(format!(
                "the body ends {remaining_bytes} bytes before a part's size"
            )));
        }
        Ok(self.buffer.split_to(remaining_bytes.min(self.buffer.len() as u64) as usize))
    }
}

/// Splits the body of an edit into its layout and its new bytes.
pub async fn decode_edit(body: Body) -> DriveResult<(WriteMode, Body)> {
    let mut reader = FrameReader::new(body.stream);
    let (EditLayout { ranges, size }, line_length) = reader.read_json_line().await?;
    let mode = WriteMode::Edit { ranges: ranges.into_iter().map(|[start, end]| start..end).collect(), size };
    let stream = stream::iter([Ok(reader.buffer)]).chain(reader.stream).boxed();
    Ok((mode, Body { stream, length: body.length.map(|length| length.saturating_sub(line_length)) }))
}

/// Splits the body of a file set into its parts. Each part's content must be read before the next part.
pub fn decode_file_set(body: Body) -> DriveStream<FileSetPart> {
    let read_part = |shared_reader: Arc<Mutex<FrameReader>>| async move {
        let mut reader = shared_reader.lock().await;
        if !reader.fill_buffer().await? {
            return Ok(None);
        }
        let (PartHeader { path, size, base_etag, lease_epoch, attributes, change }, _) =
            reader.read_json_line().await?;
        drop(reader);
        let body = Body { stream: stream_content(Arc::clone(&shared_reader), size), length: Some(size) };
        Ok(Some((FileSetPart { path, base_etag, lease_epoch, attributes, change, body }, shared_reader)))
    };
    stream::try_unfold(Arc::new(Mutex::new(FrameReader::new(body.stream))), read_part).boxed()
}

fn stream_content(reader: Arc<Mutex<FrameReader>>, size: u64) -> DriveStream<Bytes> {
    stream::try_unfold((reader, size), |(reader, remaining_bytes)| async move {
        if remaining_bytes == 0 {
            return Ok(None);
        }
        let bytes = reader.lock().await.read_content(remaining_bytes).await?;
        let remaining_bytes = remaining_bytes - bytes.len() as u64;
        Ok(Some((bytes, (reader, remaining_bytes))))
    })
    .boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE_SET: &[u8] = b"{\"path\":\"a.shp\",\"size\":3}\nx\ny{\"path\":\"a.dbf\",\"size\":0}\r\n";

    fn split_body(bytes: &[u8], frame_length: usize) -> Body {
        let frames: Vec<_> = bytes.chunks(frame_length).map(|frame| Ok(Bytes::copy_from_slice(frame))).collect();
        Body { stream: stream::iter(frames).boxed(), length: Some(bytes.len() as u64) }
    }

    async fn collect_body(body: Body) -> DriveResult<Vec<u8>> {
        Ok(body.stream.try_collect::<Vec<_>>().await?.concat())
    }

    async fn collect_parts(body: Body) -> DriveResult<Vec<(String, Vec<u8>)>> {
        let parts =
            decode_file_set(body).and_then(async |part| Ok((part.path.to_string(), collect_body(part.body).await?)));
        parts.try_collect().await
    }

    #[tokio::test]
    async fn file_set_decodes_at_every_frame_length() {
        for frame_length in 1..=FILE_SET.len() {
            let parts = collect_parts(split_body(FILE_SET, frame_length)).await.unwrap();
            assert_eq!(parts, [("a.shp".to_owned(), b"x\ny".to_vec()), ("a.dbf".to_owned(), Vec::new())]);
        }
    }

    #[tokio::test]
    async fn truncated_part_and_oversized_line_are_errors() {
        assert!(matches!(collect_parts(split_body(&FILE_SET[..27], 5)).await, Err(DriveError::InvalidRequest(_))));
        let long_line = Bytes::from(vec![b' '; MAX_LINE_BYTES + 1]);
        assert!(matches!(collect_parts(long_line.into()).await, Err(DriveError::TooLarge(_))));
    }

    #[tokio::test]
    async fn edit_separates_layout_and_content() {
        let (mode, body) = decode_edit(split_body(b"{\"ranges\":[[0,1],[4,6]],\"size\":9}\nabc", 8)).await.unwrap();
        assert_eq!((mode, body.length), (WriteMode::Edit { ranges: vec![0..1, 4..6], size: 9 }, Some(3)));
        assert_eq!(collect_body(body).await.unwrap(), b"abc");
    }

    #[test]
    fn fuzz_file_set() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let [whole, split] = [usize::MAX, 1]
                .map(|frame_length| futures::executor::block_on(collect_parts(split_body(bytes, frame_length))).ok());
            assert_eq!(whole, split);
        });
    }
}
