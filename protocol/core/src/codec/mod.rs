//! The binary encoding of every message and stored value.

mod budget;

use std::cell::Cell;

use serde::Serialize;
use serde::de::DeserializeOwned;

use self::budget::Budgeted;

/// The collections of a decoded message may take this many times its length, besides a fixed allowance.
const MAX_EXPANSION_FACTOR: usize = 4;
/// The allowance of a request. It is small because the sender chooses how many are in progress.
const REQUEST_ALLOWANCE_BYTES: usize = 256 << 10;
const REPLY_ALLOWANCE_BYTES: usize = 4 << 20;
const LENGTHS_ARE_KNOWN: &str = "every serialized type has sequences of known length";

/// The bytes are not a valid encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {type_name}: {reason}")]
pub struct DecodeError {
    type_name: &'static str,
    reason: String,
}

/// Encodes `value`. Equal values give equal bytes, so the result may be hashed and signed.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Measuring first costs less than growing the buffer, and leaves no spare capacity in the caches.
    let length = postcard::serialized_size(value).expect(LENGTHS_ARE_KNOWN);
    let mut bytes = vec![0; length];
    postcard::to_slice(value, &mut bytes).expect(LENGTHS_ARE_KNOWN);
    bytes
}

/// Decodes `bytes`, which must hold exactly one value.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes)
        .map_err(|error| DecodeError { type_name: std::any::type_name::<T>(), reason: error.to_string() })
}

/// Decodes a request from another peer, within a limit on its memory.
///
/// It ignores trailing bytes, so a later release may append fields that older peers need not understand.
pub fn decode_request<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode_message(bytes, REQUEST_ALLOWANCE_BYTES)
}

/// Like [`decode_request`], for a reply.
pub fn decode_reply<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode_message(bytes, REPLY_ALLOWANCE_BYTES)
}

fn decode_message<T: DeserializeOwned>(bytes: &[u8], allowance: usize) -> Result<T, DecodeError> {
    let limit = bytes.len() * MAX_EXPANSION_FACTOR + allowance;
    let budget = Cell::new(Some(limit));
    T::deserialize(Budgeted::new(&mut postcard::Deserializer::from_bytes(bytes), &budget)).map_err(|error| {
        let reason = match budget.get() {
            Some(_) => error.to_string(),
            None => format!("its {} bytes expand beyond the limit of {limit} bytes", bytes.len()),
        };
        DecodeError { type_name: std::any::type_name::<T>(), reason }
    })
}

/// Hashes the encoding of `value`. Each use has its own `domain`, so hashes of different uses never collide.
pub fn hash_value<T: Serialize + ?Sized>(domain: &str, value: &T) -> [u8; 32] {
    blake3::hash(&encode(&(domain, value))).into()
}

/// Returns the first `N` bytes of `hash`.
pub fn truncate_hash<const N: usize>(hash: [u8; 32]) -> [u8; N] {
    std::array::from_fn(|index| hash[index])
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use bytes::Bytes;
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Message {
        Objects { items: Option<Vec<Bytes>> },
        Nested(u8, BTreeMap<u32, Vec<Vec<u64>>>),
    }

    #[test]
    fn message_that_expands_in_memory_is_refused() {
        let create_messages = |count: usize| {
            [
                Message::Objects { items: Some(vec![Bytes::new(); count * 100]) },
                Message::Nested(0, (0..count as u32).map(|key| (key, vec![vec![0; 10]; 10])).collect()),
            ]
        };
        for message in create_messages(10) {
            assert_eq!(decode_request(&encode(&message)), Ok(message));
        }
        for message in create_messages(10_000) {
            for decode_bytes in [decode_request::<Message>, decode_reply] {
                assert!(decode_bytes(&encode(&message)).unwrap_err().to_string().contains("expand beyond the limit"));
            }
        }
        let full_message = Message::Objects { items: Some(vec![Bytes::from(vec![0; 64]); 200_000]) };
        assert!(decode_request(&encode(&full_message)) == Ok(full_message));
    }

    #[test]
    fn trailing_fields_are_ignored_in_messages_but_not_in_stored_values() {
        let bytes = encode(&(7_u32, "a field of a later release"));
        assert_eq!((decode_request(&bytes), decode_reply(&bytes)), (Ok(7_u32), Ok(7_u32)));
        assert!(decode::<u32>(&bytes).is_err());
    }
}
