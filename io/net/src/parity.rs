//! Forward error correction, which spares an urgent message the round trip of a retransmission.
//!
//! A payload of at least [`MIN_PROTECTED_BYTES`] starts with one byte that gives the length of its *parity*, which may
//! follow it on the stream. Byte `i` of the parity is the XOR of the payload's *column* `i`: the bytes whose offsets are
//! `i` modulo that length. The receiver reads the stream out of order, and computes each byte that its column lacks alone.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{BufMut, Bytes};
use futures::FutureExt;
use quinn::RecvStream;
use rangemap::RangeSet;
use tokio::io::AsyncReadExt;

use crate::wire::Failure;

/// The parity of a shorter payload would add too large a share.
const MIN_PROTECTED_BYTES: usize = 4 << 10;
/// The unit of the parity's length. It exceeds what one packet of a 1,500-byte path carries.
const UNIT_BYTES: usize = 1500;
/// The parity has one unit for each such number of units in the payload.
const PAYLOAD_UNITS_PER_PARITY_UNIT: usize = 12;
/// A receiver with more gaps than this waits for retransmissions, which bounds the cost of each attempt.
const MAX_GAP_COUNT: usize = 32;
/// An uplink counts as lossy until this many bytes were acknowledged without a loss, or about 3,000 packets.
const LOSS_FREE_BYTES: u64 = 4 << 20;

/// Tells whether a peer's WAN connections lose enough packets for a parity to pay.
#[derive(Default)]
pub(crate) struct LossMonitor {
    /// How many more bytes must be acknowledged without a loss.
    remaining_bytes: AtomicU64,
}

impl LossMonitor {
    pub(crate) fn record_ack(&self, acked_bytes: u64, has_loss: bool) {
        let update = |remaining: u64| if has_loss { LOSS_FREE_BYTES } else { remaining.saturating_sub(acked_bytes) };
        self.remaining_bytes.update(Ordering::Relaxed, Ordering::Relaxed, update);
    }

    pub(crate) fn is_lossy(&self) -> bool {
        self.remaining_bytes.load(Ordering::Relaxed) > 0
    }
}

/// XORs `bytes`, which start at `offset` of the payload, into their columns of `parity`.
fn add_to_columns(parity: &mut [u8], offset: usize, bytes: &[u8]) {
    let Some(first_column) = offset.checked_rem(parity.len()) else { return };
    let (first_row, rows) = bytes.split_at(bytes.len().min(parity.len() - first_column));
    let add_row = |columns: &mut [u8], row: &[u8]| columns.iter_mut().zip(row).for_each(|(sum, byte)| *sum ^= byte);
    add_row(&mut parity[first_column..], first_row);
    rows.chunks(parity.len()).for_each(|row| add_row(parity, row));
}

/// Computes the parity of one payload while it is being sent.
pub(crate) struct ParityEncoder {
    parity: Vec<u8>,
    offset: usize,
}

impl ParityEncoder {
    /// Returns the encoder for a payload of `length` bytes, and `header` with the byte that precedes that payload.
    /// Without `is_protected` the parity is empty.
    pub(crate) fn begin(header: Bytes, length: usize, is_protected: bool) -> (Self, Bytes) {
        if length < MIN_PROTECTED_BYTES {
            return (Self { parity: Vec::new(), offset: 0 }, header);
        }
        let unit_count = if is_protected { length.div_ceil(UNIT_BYTES * PAYLOAD_UNITS_PER_PARITY_UNIT) } else { 0 };
        let unit_count = u8::try_from(unit_count).unwrap_or(u8::MAX);
        let parity = vec![0; usize::from(unit_count) * UNIT_BYTES];
        (Self { parity, offset: 0 }, [&header[..], &[unit_count]].concat().into())
    }

    /// Adds the next `bytes` of the payload.
    pub(crate) fn add_bytes(&mut self, bytes: &[u8]) {
        add_to_columns(&mut self.parity, self.offset, bytes);
        self.offset += bytes.len();
    }

    pub(crate) fn into_parity(self) -> Bytes {
        self.parity.into()
    }
}

/// A payload and its parity, which arrive in any order.
struct ParityDecoder {
    /// The payload and then the parity, with zeros in the gaps.
    bytes: Vec<u8>,
    payload_length: usize,
    gaps: RangeSet<usize>,
}

impl ParityDecoder {
    fn new(payload_length: usize, parity_length: usize) -> Self {
        let length = payload_length + parity_length;
        Self { bytes: vec![0; length], payload_length, gaps: std::iter::once(0..length).collect() }
    }

    /// Stores `bytes` at `offset`. Returns `None` if they end after the parity.
    fn add_bytes(&mut self, offset: usize, bytes: &[u8]) -> Option<()> {
        let range = offset..offset.checked_add(bytes.len())?;
        self.bytes.get_mut(range.clone())?.copy_from_slice(bytes);
        if !range.is_empty() {
            self.gaps.remove(range);
        }
        Some(())
    }

    /// Returns the bytes of the payload before the first gap.
    fn get_prefix(&self) -> &[u8] {
        &self.bytes[..self.gaps.first().map_or(usize::MAX, |gap| gap.start).min(self.payload_length)]
    }

    /// Fills all gaps of the payload if no column has more than one missing byte.
    fn repair_gaps(&mut self) {
        let (payload_length, parity_length) = (self.payload_length, self.bytes.len() - self.payload_length);
        let is_repairable = self.get_prefix().len() < payload_length
            && self.gaps.len() <= MAX_GAP_COUNT
            && self.gaps.iter().map(Range::len).sum::<usize>() <= parity_length;
        let get_column = |offset: usize| offset.checked_sub(payload_length).unwrap_or(offset % parity_length);
        let iterate_missing = || self.gaps.iter().cloned().flatten();
        if !is_repairable {
            return;
        }
        let mut has_gap = vec![false; parity_length];
        if iterate_missing().any(|offset| std::mem::replace(&mut has_gap[get_column(offset)], true)) {
            return;
        }
        let (payload, parity) = self.bytes.split_at_mut(payload_length);
        add_to_columns(parity, 0, payload);
        for offset in iterate_missing().filter(|&offset| offset < payload_length) {
            payload[offset] = parity[get_column(offset)];
        }
        self.gaps.clear();
    }
}

/// The state of a stream that is read out of order.
struct UnorderedRead {
    decoder: ParityDecoder,
    /// The stream offset of the payload's first byte.
    payload_offset: u64,
    /// The bytes of the payload that the caller has.
    returned_length: usize,
}

/// Returns the bytes of one payload in order, whether they have arrived or were computed.
pub(crate) struct PayloadReader<'a> {
    stream: &'a mut RecvStream,
    length: usize,
    /// `None` if the payload has no parity.
    unordered: Option<UnorderedRead>,
}

impl<'a> PayloadReader<'a> {
    /// Begins to read the payload of `length` bytes that is next on `stream`.
    pub(crate) async fn open(stream: &'a mut RecvStream, length: usize) -> Result<Self, Failure> {
        let mut unordered = None;
        if length >= MIN_PROTECTED_BYTES
            && let Some(chunk) = stream.read_chunk(1, true).await.map_err(Failure::from_route_error)?
            && let [unit_count @ 1..=u8::MAX] = chunk.bytes[..]
        {
            let decoder = ParityDecoder::new(length, usize::from(unit_count) * UNIT_BYTES);
            unordered = Some(UnorderedRead { decoder, payload_offset: chunk.offset + 1, returned_length: 0 });
        }
        Ok(Self { stream, length, unordered })
    }

    /// Appends the next bytes to `buffer`, and returns their number. That is 0 if the stream ends too early.
    pub(crate) async fn read_bytes(&mut self, buffer: &mut impl BufMut) -> Result<usize, Failure> {
        let Some(UnorderedRead { decoder, payload_offset, returned_length }) = &mut self.unordered else {
            return self.stream.read_buf(buffer).await.map_err(Failure::from_route_error);
        };
        while decoder.get_prefix().len() == *returned_length {
            let mut result = Some(self.stream.read_chunk(usize::MAX, false).await);
            if matches!(result, Some(Ok(None))) {
                return Ok(0);
            }
            while let Some(chunk) = result.transpose().map_err(Failure::from_route_error)?.flatten() {
                let offset = chunk.offset.checked_sub(*payload_offset).and_then(|offset| offset.try_into().ok());
                let stored = offset.and_then(|offset| decoder.add_bytes(offset, &chunk.bytes));
                stored.ok_or_else(|| build_length_error(self.length))?;
                result = self.stream.read_chunk(usize::MAX, false).now_or_never();
            }
            decoder.repair_gaps();
        }
        let bytes = &decoder.get_prefix()[*returned_length..];
        let byte_count = bytes.len().min(buffer.remaining_mut());
        buffer.put_slice(&bytes[..byte_count]);
        *returned_length += byte_count;
        Ok(byte_count)
    }

    /// Reads the end of the stream, unless that may have to wait for a retransmission of which the payload has no need.
    pub(crate) async fn finish(self) -> Result<(), Failure> {
        let has_more_bytes = self.unordered.is_none()
            && self.stream.read_chunk(1, true).await.map_err(Failure::from_route_error)?.is_some();
        if has_more_bytes { Err(build_length_error(self.length)) } else { Ok(()) }
    }
}

fn build_length_error(length: usize) -> Failure {
    Failure::Refused(format!("a payload is longer than its declared {length} bytes"))
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, UdpSocket};
    use std::sync::Arc;
    use std::sync::atomic::AtomicBool;

    use meshdrive_core::environment::{Priority, Transport};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::testing::{ECHO, connect_through};
    use crate::wire::{RequestHeader, encode_header};

    const PACKET_BYTES: usize = 1420;

    /// Returns a random payload of `length` bytes, and the decoder that has all its packets but `lost_indexes`.
    fn transmit_payload(length: usize, lost_indexes: &[usize]) -> (Vec<u8>, ParityDecoder) {
        let mut payload = vec![0; length];
        SmallRng::seed_from_u64(length as u64).fill_bytes(&mut payload);
        let (mut encoder, marker) = ParityEncoder::begin(Bytes::new(), length, true);
        payload.chunks(1 + length / 7).for_each(|slice| encoder.add_bytes(slice));
        let mut decoder = ParityDecoder::new(length, usize::from(marker[0]) * UNIT_BYTES);
        let stream = [&payload[..], &encoder.into_parity()].concat();
        let packets = stream.chunks(PACKET_BYTES).enumerate();
        for (index, packet) in packets.filter(|(index, _)| !lost_indexes.contains(index)) {
            decoder.add_bytes(index * PACKET_BYTES, packet).unwrap();
            decoder.repair_gaps();
        }
        (payload, decoder)
    }

    #[test]
    fn any_single_lost_packet_and_a_burst_within_the_parity_are_repaired() {
        for (length, burst_length) in [(MIN_PROTECTED_BYTES, 1), (9_999, 1), (65_700, 1), (65_700, 4)] {
            for first_index in 0..=length / PACKET_BYTES - burst_length {
                let (payload, decoder) =
                    transmit_payload(length, &Vec::from_iter(first_index..first_index + burst_length));
                assert!(decoder.get_prefix() == payload, "length {length}, first_index {first_index}");
            }
        }
    }

    /// Forwards datagrams between one client and `server`. Once `is_armed` is set, the client gets no acknowledgements,
    /// and of its packets with stream data only those with `passed_indexes` arrive.
    fn start_proxy(server: SocketAddr, is_armed: Arc<AtomicBool>, passed_indexes: [usize; 6]) -> SocketAddr {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        socket.set_nonblocking(true).unwrap();
        let socket = tokio::net::UdpSocket::from_std(socket).unwrap();
        tokio::spawn(async move {
            let (mut buffer, mut client, mut indexes) = ([0; 10_000], server, 0..);
            while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
                client = if source == server { client } else { source };
                let mut is_passed =
                    || source == client && length > 200 && passed_indexes.contains(&indexes.next().unwrap());
                if !is_armed.load(Ordering::SeqCst) || is_passed() {
                    _ = socket.send_to(&buffer[..length], if source == server { client } else { server }).await;
                }
            }
        });
        address
    }

    #[tokio::test]
    async fn request_with_a_lost_packet_is_handled_without_a_retransmission() {
        let (mut config, is_armed) = (quinn::TransportConfig::default(), Arc::new(AtomicBool::new(false)));
        config.mtu_discovery_config(None);
        let (network, connection) =
            connect_through(config, |server| start_proxy(server, is_armed.clone(), [0, 1, 3, 4, 5, 6])).await;
        let (sender, mut payloads) = tokio::sync::mpsc::unbounded_channel();
        let handler =
            move |_, payload| std::future::ready(Ok(sender.send(payload).map(|()| Bytes::new()).unwrap())).boxed();
        network.register_handler(ECHO, Arc::new(handler));
        // With its parity, the second request takes 7 packets of 1,200 bytes.
        for length in [1, 6000] {
            let payload = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            let header = RequestHeader {
                method: ECHO,
                priority: Priority::Interactive,
                successor_count: None,
                length,
                expects_reply: false,
                envelope: None,
                send_time: 0,
            };
            let (mut encoder, header) = ParityEncoder::begin(encode_header(&header), length, true);
            encoder.add_bytes(&payload);
            let mut stream = connection.open_uni().await.unwrap();
            stream.write_all(&[&header[..], &payload, &encoder.into_parity()].concat()).await.unwrap();
            stream.finish().unwrap();
            let received = tokio::time::timeout(std::time::Duration::from_secs(20), payloads.recv()).await;
            assert!(received.unwrap().unwrap() == payload);
            if !is_armed.load(Ordering::SeqCst) {
                stream.stopped().await.unwrap();
                is_armed.store(true, Ordering::SeqCst);
            }
        }
    }

    #[test]
    fn bytes_after_the_parity_are_refused() {
        let mut decoder = ParityDecoder::new(5000, UNIT_BYTES);
        assert_eq!(decoder.add_bytes(6499, &[1]), Some(()));
        assert_eq!(decoder.add_bytes(6499, &[1, 2]), None);
        assert_eq!(decoder.add_bytes(usize::MAX, &[1]), None);
    }

    #[test]
    fn uplink_is_lossy_from_a_loss_until_enough_bytes_are_acknowledged() {
        let monitor = LossMonitor::default();
        let events = [(1000, false), (1000, true), (LOSS_FREE_BYTES - 1, false), (1, false)];
        let states = events.map(|(acked_bytes, has_loss)| {
            monitor.record_ack(acked_bytes, has_loss);
            monitor.is_lossy()
        });
        assert_eq!(states, [false, true, true, false]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 500, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn prefix_is_correct_after_any_losses_and_complete_after_the_retransmissions(
            length in MIN_PROTECTED_BYTES..100_000,
            lost_indexes in prop::collection::vec(0..80usize, 0..6),
        ) {
            let (payload, mut decoder) = transmit_payload(length, &lost_indexes);
            prop_assert!(payload.starts_with(decoder.get_prefix()));
            for (index, packet) in payload.chunks(PACKET_BYTES).enumerate().filter(|(index, _)| lost_indexes.contains(index)) {
                decoder.add_bytes(index * PACKET_BYTES, packet).unwrap();
                decoder.repair_gaps();
                prop_assert!(payload.starts_with(decoder.get_prefix()));
            }
            prop_assert!(decoder.get_prefix() == payload);
        }
    }
}
