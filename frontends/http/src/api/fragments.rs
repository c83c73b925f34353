//! Refuses a request whose target contains `#`.
//!
//! hyper drops the fragment before any handler runs, so `DELETE /dav/a/#x` would delete `a`. It does not expose the raw
//! request line, so this module follows the message framing of the connection to find each one. hyper closes a
//! connection at its first malformed message, so only the framing of valid messages matters here.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use axum::http::header;
use axum::response::{IntoResponse, Response};
use meshdrive_core::interface::DriveError;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::InspectReader;

use crate::api::error::ApiError;

/// The rest of a longer line is ignored. hyper refuses a request head above 128 KiB.
const MAX_LINE_BYTES: usize = 256 << 10;

/// Tells which request of one connection has a fragment.
pub struct FragmentGuard {
    first_fragment_index: Arc<OnceLock<u64>>,
    request_count: AtomicU64,
}

impl FragmentGuard {
    /// Returns the stream to serve instead of `stream`, and the guard of its requests.
    pub fn inspect_stream<S: AsyncRead + AsyncWrite + Unpin>(stream: S) -> (impl AsyncRead + AsyncWrite + Unpin, Self) {
        let mut scanner = RequestScanner::default();
        let guard = Self { first_fragment_index: scanner.first_fragment_index.clone(), request_count: 0.into() };
        (InspectReader::new(stream, move |bytes| scanner.scan_bytes(bytes)), guard)
    }

    /// Returns the refusal of the next request, if it has a fragment. It must be called once for each request.
    pub fn check_next_request(&self) -> Option<Response> {
        let request_index = self.request_count.fetch_add(1, Ordering::Relaxed);
        self.first_fragment_index.get().filter(|index| request_index >= **index)?;
        let error = DriveError::InvalidRequest("the URL contains '#', which must be sent as %23".to_owned());
        Some(([(header::CONNECTION, "close")], ApiError(error)).into_response())
    }
}

/// The kinds of line in an HTTP/1.1 request (RFC 9112).
#[derive(Clone, Copy, Default)]
enum LineKind {
    #[default]
    Request,
    Header {
        content_length: u64,
        is_chunked: bool,
    },
    ChunkSize,
    Trailer,
}

#[derive(Default)]
struct RequestScanner {
    /// The number of body bytes before the next line.
    remaining_body_bytes: u64,
    line_kind: LineKind,
    partial_line: Vec<u8>,
    request_count: u64,
    first_fragment_index: Arc<OnceLock<u64>>,
}

impl RequestScanner {
    fn scan_bytes(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let body_length = self.remaining_body_bytes.min(bytes.len() as u64);
            self.remaining_body_bytes -= body_length;
            bytes = &bytes[body_length as usize..];
            let line = bytes.split_inclusive(|byte| *byte == b'\n').next().unwrap_or_default();
            bytes = &bytes[line.len()..];
            self.partial_line.extend_from_slice(&line[..line.len().min(MAX_LINE_BYTES - self.partial_line.len())]);
            if line.ends_with(b"\n") {
                self.line_kind = self.handle_line();
                self.partial_line.clear();
            }
        }
    }

    /// Returns the kind of the line after the complete `partial_line`.
    fn handle_line(&mut self) -> LineKind {
        match (self.line_kind, self.partial_line.trim_ascii()) {
            (LineKind::Request | LineKind::Trailer, []) => LineKind::Request,
            (LineKind::Request, line) => {
                if line.contains(&b'#') {
                    self.first_fragment_index.get_or_init(|| self.request_count);
                }
                self.request_count += 1;
                LineKind::Header { content_length: 0, is_chunked: false }
            }
            // An empty line follows the headers, and the data of each chunk.
            (LineKind::Header { is_chunked: true, .. } | LineKind::ChunkSize, []) => LineKind::ChunkSize,
            (LineKind::Header { content_length, .. }, []) => {
                self.remaining_body_bytes = content_length;
                LineKind::Request
            }
            (LineKind::Header { content_length, is_chunked }, line) => LineKind::Header {
                content_length: strip_name(line, "content-length:")
                    .map_or(content_length, |text| parse_number(text, 10)),
                is_chunked: is_chunked || strip_name(line, "transfer-encoding:").is_some(),
            },
            (LineKind::ChunkSize, line) => {
                self.remaining_body_bytes = parse_number(line, 16);
                if self.remaining_body_bytes == 0 { LineKind::Trailer } else { LineKind::ChunkSize }
            }
            (LineKind::Trailer, _) => LineKind::Trailer,
        }
    }
}

fn strip_name<'a>(line: &'a [u8], name: &str) -> Option<&'a [u8]> {
    let (prefix, value) = line.split_at_checked(name.len())?;
    prefix.eq_ignore_ascii_case(name.as_bytes()).then(|| value.trim_ascii())
}

/// Parses the digits at the start of `text`.
fn parse_number(text: &[u8], radix: u32) -> u64 {
    let digits = text.iter().map_while(|byte| char::from(*byte).to_digit(radix));
    digits.fold(0, |number, digit| number.saturating_mul(radix.into()).saturating_add(digit.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_line_has_a_fragment_however_the_bytes_are_split() {
        let body = "\r\nGET /#b HTTP/1.1\r\n\r\n";
        let requests = [
            "GET /%23 HTTP/1.1\nReferer: /#a\n\n".to_owned(),
            format!("PUT / HTTP/1.1\r\nCONTENT-length: \t{}\r\nA: b\r\n\r\n{body}\r\n", body.len()),
            format!(
                "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nContent-Length: 999\r\n\r\n\
                 {0:x};a=#\r\n{body}\r\n{0:04X} \r\n{body}\r\n0\r\nTrailer: #\r\n\r\n",
                body.len()
            ),
            "DELETE /a/#x HTTP/1.1\r\n\r\n".repeat(2),
        ]
        .concat();
        for read_length in 1..=requests.len() {
            let mut scanner = RequestScanner::default();
            requests.as_bytes().chunks(read_length).for_each(|bytes| scanner.scan_bytes(bytes));
            assert_eq!((scanner.first_fragment_index.get(), scanner.request_count), (Some(&3), 5), "{read_length}");
        }
    }

    #[test]
    fn fuzz_request_scanner() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let [whole, split] = [usize::MAX, 1].map(|read_length| {
                let mut scanner = RequestScanner::default();
                bytes.chunks(read_length).for_each(|bytes| scanner.scan_bytes(bytes));
                (scanner.first_fragment_index.get().copied(), scanner.request_count)
            });
            assert_eq!(whole, split);
        });
    }
}
