//! The wire format. Each request uses one QUIC stream, and each direction of it carries a 2-byte big-endian header
//! length, the encoded header, and the payload.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::codec::{decode_request, encode};
use meshdrive_core::environment::{Method, Priority, UplinkState};
use meshdrive_core::ids::{PeerId, SiteId};
use quinn::{ConnectionError, VarInt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

/// The versions of the wire protocol that this build speaks. The TLS handshake selects the highest common one.
pub(crate) const PROTOCOL_VERSIONS: RangeInclusive<u32> = 7..=7;
/// The first released version. A peer whose newest version is obsolete completes its handshake, to be told to upgrade.
pub(crate) const FIRST_PROTOCOL_VERSION: u32 = 4;
/// The largest payload of a request or a reply.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
const MAX_HEADER_BYTES: usize = 512;
/// Leaves room in a header for the enum tags and the string length.
const MAX_REASON_BYTES: usize = MAX_HEADER_BYTES - 8;

/// Microseconds of a monotonic clock, modulo 2^32.
pub(crate) type Timestamp = u32;

/// A message authentication code under the key that the origin and the destination share.
#[derive(Clone, Copy, Debug, Default, Eq, Serialize, Deserialize)]
pub(crate) struct Tag(pub [u8; 16]);

impl PartialEq for Tag {
    fn eq(&self, other: &Self) -> bool {
        aws_lc_rs::constant_time::verify_slices_are_equal(&self.0, &other.0).is_ok()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequestHeader {
    pub(crate) method: Method,
    pub(crate) priority: Priority,
    /// `Some` for a request along a chain. It selects the budget on every link of the route.
    pub(crate) successor_count: Option<u8>,
    pub(crate) length: usize,
    pub(crate) expects_reply: bool,
    /// `None` if the two ends of the connection are the origin and the destination.
    pub(crate) envelope: Option<Envelope>,
    /// The clock of this hop's sender.
    pub(crate) send_time: Timestamp,
}

/// The addressing of a relayed request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub(crate) origin: PeerId,
    pub(crate) destination: PeerId,
    /// How many further relays the holder of the request may use. It falls with each hop, which rules out loops.
    pub(crate) relay_limit: u8,
    /// Random, so that the reply to one request is not valid for another.
    pub(crate) nonce: [u8; 8],
    /// The origin sets it when it chooses a relay.
    pub(crate) tag: Tag,
}

impl Envelope {
    pub(crate) fn new(origin: PeerId, destination: PeerId, relay_limit: u8) -> Self {
        Self { origin, destination, relay_limit, nonce: [0; 8], tag: Tag::default() }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplyHeader {
    pub(crate) length: usize,
    /// The round trip between the sender of this header and the destination.
    pub(crate) round_trip: Duration,
    /// The destination's address as the last relay sees it.
    pub(crate) observed_address: Option<SocketAddr>,
    /// `Some` in the reply to a relayed request.
    pub(crate) tag: Option<Tag>,
    /// `Some` on a LAN if the sender of this header is a server.
    pub(crate) uplink: Option<UplinkHint>,
    /// The clock of this hop's sender.
    pub(crate) send_time: Timestamp,
}

/// What a server tells the laptops on its LAN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UplinkHint {
    pub(crate) state: UplinkState,
    /// The rate in `state`, without the server's own upload limit.
    pub(crate) own_site_rate: u64,
    /// The bytes a second of another site's uplink.
    pub(crate) site_rate: Option<(SiteId, u64)>,
}

pub(crate) type ResponseHeader = Result<ReplyHeader, Failure>;

/// Why a request has no reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Failure {
    /// This route failed, and another may work.
    #[error("{0}")]
    Route(String),
    /// The request itself was refused, so no other route is tried.
    #[error("{0}")]
    Refused(String),
}

impl Failure {
    pub(crate) fn from_route_error(error: impl ToString) -> Self {
        Self::Route(truncate_reason(error.to_string()))
    }

    pub(crate) fn from_refusal(reason: impl ToString) -> Self {
        Self::Refused(truncate_reason(reason.to_string()))
    }
}

fn truncate_reason(mut reason: String) -> String {
    reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
    reason
}

/// The application error code with which a peer closes a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CloseCode {
    Redundant = 0,
    Shutdown = 1,
    Removed = 2,
    GuestLimit = 3,
    ObsoleteVersion = 4,
    BlackHole = 5,
}

impl CloseCode {
    pub(crate) fn get_reason(self) -> &'static [u8] {
        match self {
            Self::Redundant => b"another connection replaced this one",
            Self::Shutdown => b"the peer shut down",
            Self::Removed => b"this peer was removed from the drive",
            Self::GuestLimit => b"this peer's key is not in the remote roster, and a limit for guests was reached",
            Self::BlackHole => b"the path drops UDP packets of QUIC's minimum size, 1,200 bytes",
            Self::ObsoleteVersion => {
                b"this peer's wire protocol is too old for the remote peer; upgrade meshdrive here"
            }
        }
    }

    /// Returns whether the remote peer closed the connection with this code.
    pub(crate) fn is_cause_of(self, error: &ConnectionError) -> bool {
        matches!(error, ConnectionError::ApplicationClosed(close) if close.error_code == self.into())
    }
}

impl From<CloseCode> for VarInt {
    fn from(code: CloseCode) -> Self {
        Self::from_u32(code as u32)
    }
}

pub(crate) fn check_length(length: usize, max_length: usize) -> Result<(), Failure> {
    if length > max_length {
        return Err(Failure::Refused(format!("a message of {length} bytes exceeds the limit of {max_length} bytes")));
    }
    Ok(())
}

pub(crate) fn encode_header(header: &impl Serialize) -> Bytes {
    let encoded = encode(header);
    [&(encoded.len() as u16).to_be_bytes()[..], &encoded].concat().into()
}

pub(crate) async fn read_header<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> Result<T, Failure> {
    let length = usize::from(stream.read_u16().await.map_err(Failure::from_route_error)?);
    check_length(length, MAX_HEADER_BYTES)?;
    let mut encoded = vec![0; length];
    stream.read_exact(&mut encoded).await.map_err(Failure::from_route_error)?;
    decode_request(&encoded).map_err(Failure::from_refusal)
}

/// Reads a response header, and returns the remote failure if it holds one.
pub(crate) async fn read_reply_header(stream: &mut (impl AsyncRead + Unpin)) -> Result<ReplyHeader, Failure> {
    let header = read_header::<ResponseHeader>(stream).await??;
    check_length(header.length, MAX_MESSAGE_BYTES)?;
    Ok(header)
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn long_failure_reason_fits_in_a_header() {
        let failure = Failure::from_refusal("€".repeat(1000));
        let encoded = encode_header(&ResponseHeader::Err(failure.clone()));
        assert_eq!(block_on(read_reply_header(&mut &encoded[..])), Err(failure));
    }

    #[test]
    fn oversized_reply_is_refused() {
        let header = ReplyHeader { length: MAX_MESSAGE_BYTES + 1, ..ReplyHeader::default() };
        let encoded = encode_header(&ResponseHeader::Ok(header));
        assert!(matches!(block_on(read_reply_header(&mut &encoded[..])), Err(Failure::Refused(_))));
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn mutated_headers_are_refused_or_valid(mutations in prop::collection::vec(any::<(usize, u8)>(), 0..8)) {
            let mutate_bytes = |encoded: Bytes| {
                let mut bytes = encoded.to_vec();
                mutations.iter().for_each(|(index, value)| bytes[index % encoded.len()] = *value);
                bytes
            };
            let envelope = Some(Envelope::new(PeerId(u32::MAX), PeerId(300), 2));
            let (method, priority) = (Method(600), Priority::Bulk);
            let request = RequestHeader { method, priority, successor_count: Some(2), length: usize::MAX, expects_reply: true, envelope, send_time: 0 };
            match block_on(read_header::<RequestHeader>(&mut &mutate_bytes(encode_header(&request))[..])) {
                Ok(header) => prop_assert_eq!(block_on(read_header(&mut &encode_header(&header)[..])), Ok(header)),
                Err(_) => prop_assert!(!mutations.is_empty()),
            }
            let observed_address = "[::1]:7400".parse().ok();
            let reply = ReplyHeader { length: MAX_MESSAGE_BYTES, round_trip: Duration::MAX, observed_address, tag: Some(Tag::default()), ..ReplyHeader::default() };
            match block_on(read_reply_header(&mut &mutate_bytes(encode_header(&ResponseHeader::Ok(reply)))[..])) {
                Ok(header) => prop_assert!(header.length <= MAX_MESSAGE_BYTES),
                Err(_) => prop_assert!(!mutations.is_empty()),
            }
        }
    }
}
