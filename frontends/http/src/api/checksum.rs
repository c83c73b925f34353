//! Verifies a request body against `Meshdrive-Crc32`, with which a client detects that its source changed while it was sent.

use axum::http::{HeaderMap, HeaderName};
use futures::StreamExt;
use meshdrive_client::wire::parse_header;
use meshdrive_core::interface::{Body, DriveError, DriveResult};

const CRC32_HEADER: HeaderName = HeaderName::from_static("meshdrive-crc32");

/// Returns `body` with an error in place of its last bytes if `headers` name another checksum.
pub fn verify_checksum(headers: &HeaderMap, body: Body) -> DriveResult<Body> {
    let parse_checksum = |text| u32::from_str_radix(text, 16).ok();
    let Some(expected) = parse_header(headers, &CRC32_HEADER, "up to 8 hexadecimal digits", parse_checksum)? else {
        return Ok(body);
    };
    let missing_length = || DriveError::InvalidRequest(format!("the header {CRC32_HEADER} needs Content-Length"));
    let (mut remaining_bytes, mut hasher) = (body.length.ok_or_else(missing_length)?, crc32fast::Hasher::new());
    let mut add_bytes = move |bytes: &[u8]| {
        hasher.update(bytes);
        remaining_bytes = remaining_bytes.saturating_sub(bytes.len() as u64);
        match hasher.clone().finalize() {
            actual if remaining_bytes == 0 && actual != expected => Err(DriveError::InvalidRequest(format!(
                "the request body has the checksum {actual:x}, but the header {CRC32_HEADER} is {expected:x}"
            ))),
            _ => Ok(()),
        }
    };
    // An empty body has no item.
    add_bytes(&[])?;
    let stream = body.stream.map(move |item| item.and_then(|bytes| add_bytes(&bytes).map(|()| bytes)));
    Ok(Body { stream: stream.boxed(), length: body.length })
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::{TryStreamExt, stream};

    use super::*;

    #[tokio::test]
    async fn body_is_complete_only_with_its_own_checksum() {
        let cases = [
            ("cbf43926", &["1234", "56789"][..], true),
            ("cbf43926", &["1234", "56780"], false),
            ("0", &[], true),
            ("1", &[], false),
        ];
        for (checksum, parts, is_valid) in cases {
            let headers = HeaderMap::from_iter([(CRC32_HEADER, checksum.parse().unwrap())]);
            let stream = stream::iter(parts.iter().map(|part| Ok(Bytes::from(*part)))).boxed();
            let body = Body { stream, length: Some(parts.concat().len() as u64) };
            let read_body = async { verify_checksum(&headers, body)?.stream.try_collect::<Vec<_>>().await };
            assert_eq!(read_body.await.is_ok(), is_valid, "{checksum} {parts:?}");
        }
    }
}
