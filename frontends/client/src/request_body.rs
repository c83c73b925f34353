//! The bodies of writes.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use meshdrive_core::interface::{Body, DriveError, DriveResult, DriveStream, FileSetPart};
use serde::Serialize;

use crate::wire::{EditLayout, PartHeader};

/// Yields the last bytes of a body of known length only once its stream has ended at exactly that length.
///
/// The peer saves as soon as it has `Content-Length` bytes, so an error after them would come too late.
pub fn withhold_until_complete(body: Body) -> DriveStream<Bytes> {
    let Some(length) = body.length else { return body.stream };
    let create_error =
        move || DriveError::InvalidRequest(format!("the body's length is not the declared {length} bytes"));
    let frames = body.stream.try_filter(|bytes| future::ready(!bytes.is_empty())).fuse();
    stream::try_unfold((frames, length), move |(mut frames, remaining_bytes)| async move {
        let Some(bytes) = frames.try_next().await? else {
            return if remaining_bytes == 0 { Ok(None) } else { Err(create_error()) };
        };
        let remaining_bytes = remaining_bytes.checked_sub(bytes.len() as u64).ok_or_else(create_error)?;
        if remaining_bytes == 0 && frames.try_next().await?.is_some() {
            return Err(create_error());
        }
        Ok(Some((bytes, (frames, remaining_bytes))))
    })
    .boxed()
}

fn prepend_json_line(header: &impl Serialize, body: Body) -> Body {
    let mut line = serde_json::to_vec(header).expect("the header has only string keys");
    line.push(b'\n');
    let length = body.length.map(|length| length + line.len() as u64);
    Body { stream: stream::iter([Ok(line.into())]).chain(body.stream).boxed(), length }
}

/// Builds the body of `POST /v1/edits`.
pub fn encode_edit(ranges: &[Range<u64>], size: u64, content: Body) -> Body {
    let ranges = ranges.iter().map(|range| [range.start, range.end]).collect();
    prepend_json_line(&EditLayout { ranges, size }, content)
}

/// Builds the body of `POST /v1/file-sets`.
pub fn encode_file_set(parts: DriveStream<FileSetPart>) -> Body {
    Body { stream: parts.map(|part| encode_part(part?)).try_flatten().boxed(), length: None }
}

fn encode_part(part: FileSetPart) -> DriveResult<DriveStream<Bytes>> {
    let FileSetPart { path, base_etag, lease_epoch, attributes, change, body } = part;
    let Some(size) = body.length else {
        return Err(DriveError::InvalidRequest(format!("the part {path} of a file set needs a known length")));
    };
    Ok(withhold_until_complete(prepend_json_line(
        &PartHeader { path, size, base_etag, lease_epoch, attributes, change },
        body,
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn send_frames(frames: Vec<DriveResult<&'static str>>, length: u64) -> Vec<DriveResult<Bytes>> {
        let stream = stream::iter(frames).map_ok(Bytes::from).boxed();
        withhold_until_complete(Body { stream, length: Some(length) }).collect().await
    }

    #[tokio::test]
    async fn complete_body_is_unchanged() {
        assert_eq!(send_frames(vec![Ok("ab"), Ok("cd"), Ok("")], 4).await, [Ok("ab".into()), Ok("cd".into())]);
    }

    #[tokio::test]
    async fn late_error_or_wrong_length_withholds_the_last_bytes() {
        let late_error = Err(DriveError::Unavailable("read failed".into()));
        for frames in [vec![Ok("ab"), Ok("cd"), late_error], vec![Ok("ab"), Ok("cd"), Ok("e")], vec![Ok("ab")]] {
            assert!(matches!(&send_frames(frames, 4).await[..], [Ok(first), Err(_)] if first == "ab"));
        }
    }
}
