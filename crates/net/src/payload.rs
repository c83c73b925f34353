//! Reads and writes payloads under the rate limits.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes, BytesMut};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;
use quinn::{RecvStream, SendStream};
use tokio::io::AsyncReadExt;
use tokio::sync::watch;

use crate::metrics::Metrics;
use crate::rate_limit::{Rank, RateLimiter};
use crate::wire::Failure;

/// The download limit treats a payload of up to this length as a control message. Such a reply acknowledges an upload,
/// which would otherwise wait behind every chunk that this peer has requested.
const MAX_ACKNOWLEDGEMENT_BYTES: usize = 32;

/// The payload of an outgoing message.
#[derive(Clone)]
pub(crate) enum Payload {
    Complete(Bytes),
    /// A payload that a relay forwards while it arrives. All slices are kept, so another route can start over.
    Arriving {
        length: usize,
        slices: watch::Receiver<Vec<Bytes>>,
    },
}

impl Payload {
    pub(crate) fn get_length(&self) -> usize {
        match self {
            Self::Complete(bytes) => bytes.len(),
            Self::Arriving { length, .. } => *length,
        }
    }

    async fn wait_for_slice(&mut self, index: usize) -> Result<Bytes, Failure> {
        match self {
            Self::Complete(bytes) => Ok(bytes.clone()),
            Self::Arriving { slices, .. } => match slices.wait_for(|slices| index < slices.len()).await {
                Ok(slices) => Ok(slices[index].clone()),
                Err(_) => Err(Failure::from_route_error("the previous hop did not send the whole payload")),
            },
        }
    }
}

/// Transfers the payloads of all connections of one peer.
pub(crate) struct PayloadIo {
    upload_limiter: RateLimiter,
    download_limiter: RateLimiter,
    /// When bytes of a reply with content last arrived from each peer.
    reply_times: Mutex<HashMap<PeerId, Instant>>,
    metrics: Metrics,
}

impl PayloadIo {
    pub(crate) fn new(upload_limit: Option<u64>, download_limit: Option<u64>, metrics: Metrics) -> Self {
        let [upload_limiter, download_limiter] = [upload_limit, download_limit].map(RateLimiter::new);
        Self { upload_limiter, download_limiter, reply_times: Mutex::default(), metrics }
    }

    /// Writes `header` and `payload`, and finishes `stream`.
    pub(crate) async fn write_message(
        &self,
        stream: &mut SendStream,
        priority: Priority,
        mut header: Bytes,
        mut payload: Payload,
    ) -> Result<(), Failure> {
        let mut remaining_length = payload.get_length();
        let rank = Rank::new(priority, remaining_length);
        stream.set_priority(rank.stream_priority).map_err(Failure::from_route_error)?;
        let (mut slice, mut slice_index) = (Bytes::new(), 0);
        while remaining_length > 0 || !header.is_empty() {
            if slice.is_empty() && remaining_length > 0 {
                slice = payload.wait_for_slice(slice_index).await?;
                slice_index += 1;
            }
            let part = slice.split_to(slice.len().min(self.upload_limiter.get_slice_length()));
            remaining_length -= part.len();
            self.upload_limiter.acquire_bytes(rank, header.len() + part.len()).await;
            self.metrics.sent_bytes.inc_by(part.len() as u64);
            // The header goes in the same write as the first part, so that a short message is one packet.
            let mut chunks = [std::mem::take(&mut header), part];
            stream.write_all_chunks(&mut chunks).await.map_err(Failure::from_route_error)?;
        }
        stream.finish().map_err(Failure::from_route_error)
    }

    /// Reads a payload whose `length` the caller has checked.
    pub(crate) async fn read_payload(
        &self,
        stream: &mut RecvStream,
        priority: Priority,
        length: usize,
    ) -> Result<Bytes, Failure> {
        self.read_slices(stream, priority, length, |_| ()).await
    }

    /// Like `read_payload`, for a reply from `peer`.
    pub(crate) async fn read_reply(
        &self,
        peer: PeerId,
        stream: &mut RecvStream,
        priority: Priority,
        length: usize,
    ) -> Result<Bytes, Failure> {
        let record_arrival = |_: &mut BytesMut| {
            if priority != Priority::Control {
                self.reply_times.lock().insert(peer, Instant::now());
            }
        };
        self.read_slices(stream, priority, length, record_arrival).await
    }

    pub(crate) fn get_reply_idle_time(&self, peer: PeerId) -> Option<Duration> {
        self.reply_times.lock().get(&peer).map(Instant::elapsed)
    }

    /// Returns a payload for forwarding, and the future that fills it from `stream`.
    pub(crate) fn stream_payload(
        &self,
        stream: &mut RecvStream,
        priority: Priority,
        length: usize,
    ) -> (Payload, impl Future<Output = Result<(), Failure>>) {
        let (sender, slices) = watch::channel(Vec::new());
        let publish_slice =
            move |buffer: &mut BytesMut| sender.send_modify(|slices| slices.push(buffer.split().freeze()));
        let reader = async move { self.read_slices(stream, priority, length, publish_slice).await.map(drop) };
        (Payload::Arriving { length, slices }, reader)
    }

    /// Reads `length` bytes and the end of `stream`. Returns the bytes that `on_slice` left in the buffer.
    async fn read_slices(
        &self,
        stream: &mut RecvStream,
        priority: Priority,
        length: usize,
        mut on_slice: impl FnMut(&mut BytesMut),
    ) -> Result<Bytes, Failure> {
        let rank = Rank::new(if length <= MAX_ACKNOWLEDGEMENT_BYTES { Priority::Control } else { priority }, length);
        let mut buffer = BytesMut::with_capacity(length);
        let mut remaining_length = length;
        while remaining_length > 0 {
            let mut window = (&mut buffer).limit(remaining_length.min(self.download_limiter.get_slice_length()));
            let byte_count = stream.read_buf(&mut window).await.map_err(Failure::from_route_error)?;
            if byte_count == 0 {
                return Err(Failure::Route(format!(
                    "a payload of {length} bytes ended {remaining_length} bytes early"
                )));
            }
            remaining_length -= byte_count;
            self.metrics.received_bytes.inc_by(byte_count as u64);
            self.download_limiter.acquire_bytes(rank, byte_count).await;
            on_slice(&mut buffer);
        }
        match stream.read_chunk(1, true).await.map_err(Failure::from_route_error)? {
            None => Ok(buffer.freeze()),
            Some(_) => Err(Failure::Refused(format!("a payload is longer than its declared {length} bytes"))),
        }
    }
}
