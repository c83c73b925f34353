//! One probe of a path: a train of packets in each direction, whose arrival rate is that of the path's slowest link.
//!
//! A train bypasses the pacer and the congestion window. It is long enough to time, and at most 8 times as long as one
//! that was not, so it fills a router's queue for some tens of milliseconds.

use std::time::{Duration, Instant};

use bytes::Bytes;
use meshdrive_core::environment::{Method, Priority};
use quinn::{RecvStream, SendStream};
use tokio::io::AsyncReadExt;

use crate::link::Link;
use crate::uplink::read_timestamp;
use crate::wire::{Failure, RequestHeader, check_length, encode_header, read_reply_header};

pub(super) const FIRST_TRAIN_BYTES: u32 = 12 << 10;
/// Five packets.
const MIN_TRAIN_BYTES: u32 = 6000;
/// At 480 Mbit/s this train takes `MIN_TIMED_DURATION`. A higher rate may be that of a CPU, so it is not measured.
pub(super) const MAX_TRAIN_BYTES: u32 = 600_000;
/// Scheduling delays dominate a shorter time.
const MIN_TIMED_DURATION: Duration = Duration::from_millis(8);
const MAX_GROWTH_FACTOR: u32 = 8;
/// The rest of a train is not timed, because it may include retransmissions.
const TIMED_SHARE: f64 = 0.8;

/// How fast a train arrived.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arrival {
    byte_count: u32,
    duration: Duration,
}

impl Arrival {
    /// Returns the bytes a second, unless the train was too short to time.
    pub(super) fn get_rate(self) -> Option<u64> {
        (self.duration >= MIN_TIMED_DURATION).then(|| (f64::from(self.byte_count) / self.duration.as_secs_f64()) as u64)
    }

    /// Returns the length of the train that follows this one of `length` bytes, and should take `target_duration`.
    pub(super) fn compute_next_length(self, length: u32, target_duration: Duration) -> u32 {
        let target_length = f64::from(length) * TIMED_SHARE * target_duration.div_duration_f64(self.duration);
        (target_length as u32).min(length * MAX_GROWTH_FACTOR).clamp(MIN_TRAIN_BYTES, MAX_TRAIN_BYTES)
    }
}

/// Returns a train of `length` bytes that begins with `values`.
fn build_train(values: &[u32], length: u32) -> Bytes {
    let mut train: Vec<u8> = values.iter().flat_map(|value| value.to_be_bytes()).collect();
    train.resize(train.len().max(length as usize), 0);
    train.into()
}

async fn read_value(stream: &mut RecvStream) -> Result<u32, Failure> {
    stream.read_u32().await.map_err(|error| Failure::from_refusal(format!("cannot decode a probe: {error}")))
}

/// Reads the rest of a train of `length` bytes, and times it from its first packets on.
async fn time_train(stream: &mut RecvStream, length: usize) -> Result<Arrival, Failure> {
    check_length(length, MAX_TRAIN_BYTES as usize)?;
    let (start, mut arrival) = (Instant::now(), Arrival { byte_count: 0, duration: Duration::ZERO });
    let mut read_length = 0;
    // Unordered, so that a lost packet delays no other.
    while let Some(chunk) = stream.read_chunk(usize::MAX, false).await.map_err(Failure::from_route_error)? {
        if (read_length as f64) < TIMED_SHARE * length as f64 {
            arrival = Arrival { byte_count: read_length as u32, duration: start.elapsed() };
        }
        read_length += chunk.bytes.len();
        check_length(read_length, length)?;
    }
    Ok(arrival)
}

/// Writes `header` and `train` at once, and waits until they are acknowledged.
pub(crate) async fn write_train(
    link: &Link,
    stream: &mut SendStream,
    header: Bytes,
    train: Bytes,
) -> Result<(), Failure> {
    let _window = link.get_path().open_window_for_train();
    stream.set_priority(i32::MAX).map_err(Failure::from_route_error)?;
    stream.write_all_chunks(&mut [header, train]).await.map_err(Failure::from_route_error)?;
    stream.finish().map_err(Failure::from_route_error)?;
    stream.stopped().await.map(drop).map_err(Failure::from_route_error)
}

/// Times a received train of `length` bytes, and returns the train to reply with.
pub(crate) async fn answer_train(stream: &mut RecvStream, length: usize) -> Result<Bytes, Failure> {
    let reply_length = read_value(stream).await?;
    check_length(reply_length as usize, MAX_TRAIN_BYTES as usize)?;
    let Arrival { byte_count, duration } = time_train(stream, length).await?;
    Ok(build_train(&[byte_count, duration.as_micros() as u32], reply_length))
}

/// Sends and requests trains of the given lengths. Returns their arrivals: the upload's, then the download's.
pub(super) async fn exchange_trains(
    link: &Link,
    [upload_length, download_length]: [u32; 2],
) -> Result<[Arrival; 2], Failure> {
    let (mut request_stream, mut stream) = link.connection.open_bi().await.map_err(Failure::from_route_error)?;
    let train = build_train(&[download_length], upload_length);
    let header = RequestHeader {
        method: Method::PROBE_LINK,
        priority: Priority::Control,
        successor_count: None,
        length: train.len(),
        expects_reply: true,
        envelope: None,
        send_time: read_timestamp(),
    };
    let read_reply = async {
        let length = read_reply_header(&mut stream).await?.length;
        let (byte_count, micros) = (read_value(&mut stream).await?, read_value(&mut stream).await?);
        let upload = Arrival { byte_count, duration: Duration::from_micros(micros.into()) };
        Ok([upload, time_train(&mut stream, length).await?])
    };
    tokio::join!(write_train(link, &mut request_stream, encode_header(&header), train), read_reply).1
}
