//! Reads and writes payloads under the rate limits.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes, BytesMut};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;
use quinn::{RecvStream, SendStream, WriteError};
use tokio::sync::watch;

use crate::link::Link;
use crate::metrics::Metrics;
use crate::parity::{ParityEncoder, PayloadReader};
use crate::rate_limit::{Rank, RateLimiter};
use crate::uplink::Uplink;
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

/// The limits of [`crate::NetworkOptions`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[expect(missing_docs, reason = "`NetworkOptions` describes the fields")]
pub struct RateLimits {
    pub upload_limit: Option<u64>,
    pub download_limit: Option<u64>,
    pub limits_only_wan: bool,
}

/// Transfers the payloads of all connections of one peer.
pub(crate) struct PayloadIo {
    upload_limiter: RateLimiter,
    download_limiter: RateLimiter,
    /// When bytes of a reply with content last arrived from each peer.
    reply_times: Mutex<HashMap<PeerId, Instant>>,
    metrics: Metrics,
    limits_only_wan: AtomicBool,
    pub(crate) uplink: Arc<Uplink>,
}

impl PayloadIo {
    pub(crate) fn new(limits: RateLimits, metrics: Metrics) -> Self {
        let RateLimits { upload_limit, download_limit, limits_only_wan } = limits;
        let [upload_limiter, download_limiter] = [upload_limit, download_limit].map(RateLimiter::new);
        Self {
            upload_limiter,
            download_limiter,
            reply_times: Mutex::default(),
            metrics,
            limits_only_wan: limits_only_wan.into(),
            uplink: Arc::new(Uplink::new(upload_limit)),
        }
    }

    pub(crate) fn get_limits(&self) -> RateLimits {
        RateLimits {
            upload_limit: self.upload_limiter.get_rate(),
            download_limit: self.download_limiter.get_rate(),
            limits_only_wan: self.limits_only_wan.load(Ordering::Relaxed),
        }
    }

    pub(crate) fn set_limits(&self, limits: RateLimits) {
        self.upload_limiter.reset_rate(limits.upload_limit);
        self.download_limiter.reset_rate(limits.download_limit);
        self.limits_only_wan.store(limits.limits_only_wan, Ordering::Relaxed);
        *self.uplink.upload_limit.lock() = self.upload_limiter.get_rate();
    }

    /// Returns `limiter` if it counts the traffic of `link`.
    fn select_limiter<'a>(&self, limiter: &'a RateLimiter, link: &Link) -> Option<&'a RateLimiter> {
        (!self.limits_only_wan.load(Ordering::Relaxed) || link.get_path().is_wan()).then_some(limiter)
    }

    /// Writes `header` and `payload`, and finishes `stream`.
    pub(crate) async fn write_message(
        &self,
        link: &Link,
        stream: &mut SendStream,
        priority: Priority,
        header: Bytes,
        mut payload: Payload,
    ) -> Result<(), Failure> {
        let mut remaining_length = payload.get_length();
        let rank = Rank::new(priority, remaining_length);
        stream.set_priority(rank.stream_priority).map_err(Failure::from_route_error)?;
        let (limiter, uplink) = (self.select_limiter(&self.upload_limiter, link), link.get_path().get_uplink());
        uplink.inspect(|uplink| uplink.record_message(priority, header.len() + remaining_length));
        let is_protected = priority != Priority::Bulk && uplink.is_some_and(Uplink::needs_parity);
        let (mut encoder, mut header) = ParityEncoder::begin(header, remaining_length, is_protected);
        let mut write_slice = async |mut slice: Bytes| {
            while !slice.is_empty() || !header.is_empty() {
                let slice_lengths =
                    limiter.map(RateLimiter::get_slice_length).into_iter().chain(uplink.map(Uplink::get_slice_length));
                let part = slice.split_to(slice_lengths.fold(slice.len(), usize::min));
                if let Some(limiter) = limiter {
                    limiter.acquire_bytes(rank, header.len() + part.len()).await;
                }
                if let Some(uplink) = uplink {
                    uplink.acquire_bytes(rank, header.len() + part.len()).await;
                }
                self.metrics.sent_bytes.inc_by(part.len() as u64);
                // The header goes in the same write as the first part, so that a short message is one packet.
                stream.write_all_chunks(&mut [std::mem::take(&mut header), part]).await?;
            }
            Ok::<_, WriteError>(())
        };
        let mut slice_index = 0;
        while remaining_length > 0 {
            let slice = payload.wait_for_slice(slice_index).await?;
            (remaining_length, slice_index) = (remaining_length - slice.len(), slice_index + 1);
            encoder.add_bytes(&slice);
            write_slice(slice).await.map_err(Failure::from_route_error)?;
        }
        match write_slice(encoder.into_parity()).await {
            // A receiver that has the whole payload stops the stream.
            Err(WriteError::Stopped(_)) => return Ok(()),
            result => result.map_err(Failure::from_route_error)?,
        }
        stream.finish().map_err(Failure::from_route_error)
    }

    /// Reads a payload whose `length` the caller has checked.
    pub(crate) async fn read_payload(
        &self,
        link: &Link,
        stream: &mut RecvStream,
        priority: Priority,
        length: usize,
    ) -> Result<Bytes, Failure> {
        self.read_slices(link, stream, priority, length, |_| ()).await
    }

    /// Like `read_payload`, for a reply from `peer`.
    pub(crate) async fn read_reply(
        &self,
        peer: PeerId,
        link: &Link,
        stream: &mut RecvStream,
        priority: Priority,
        length: usize,
    ) -> Result<Bytes, Failure> {
        let record_arrival = |_: &mut BytesMut| {
            if priority != Priority::Control {
                self.reply_times.lock().insert(peer, Instant::now());
            }
        };
        self.read_slices(link, stream, priority, length, record_arrival).await
    }

    pub(crate) fn get_reply_idle_time(&self, peer: PeerId) -> Option<Duration> {
        self.reply_times.lock().get(&peer).map(Instant::elapsed)
    }

    /// Returns a payload for forwarding, and the future that fills it from `stream`.
    pub(crate) fn stream_payload(
        &self,
        link: &Link,
        stream: &mut RecvStream,
        priority: Priority,
        length: usize,
    ) -> (Payload, impl Future<Output = Result<(), Failure>>) {
        let (sender, slices) = watch::channel(Vec::new());
        let publish_slice =
            move |buffer: &mut BytesMut| sender.send_modify(|slices| slices.push(buffer.split().freeze()));
        let reader = async move { self.read_slices(link, stream, priority, length, publish_slice).await.map(drop) };
        (Payload::Arriving { length, slices }, reader)
    }

    /// Reads `length` bytes and the end of `stream`. Returns the bytes that `on_slice` left in the buffer.
    async fn read_slices(
        &self,
        link: &Link,
        stream: &mut RecvStream,
        priority: Priority,
        length: usize,
        mut on_slice: impl FnMut(&mut BytesMut),
    ) -> Result<Bytes, Failure> {
        let rank = Rank::new(if length <= MAX_ACKNOWLEDGEMENT_BYTES { Priority::Control } else { priority }, length);
        let limiter = self.select_limiter(&self.download_limiter, link);
        let slice_length = limiter.map_or(usize::MAX, RateLimiter::get_slice_length);
        let mut buffer = BytesMut::with_capacity(length);
        let (mut reader, mut remaining_length) = (PayloadReader::open(stream, length).await?, length);
        while remaining_length > 0 {
            let mut window = (&mut buffer).limit(remaining_length.min(slice_length));
            let byte_count = reader.read_bytes(&mut window).await?;
            if byte_count == 0 {
                return Err(Failure::Route(format!(
                    "a payload of {length} bytes ended {remaining_length} bytes early"
                )));
            }
            remaining_length -= byte_count;
            self.metrics.received_bytes.inc_by(byte_count as u64);
            link.get_path().get_uplink().inspect(|uplink| uplink.record_received_bytes(byte_count));
            if let Some(limiter) = limiter {
                limiter.acquire_bytes(rank, byte_count).await;
            }
            on_slice(&mut buffer);
        }
        reader.finish().await.map(|()| buffer.freeze())
    }
}
