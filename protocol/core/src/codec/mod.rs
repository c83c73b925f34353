//! The binary encoding of every message and stored value.

mod budget;

use std::cell::Cell;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::budget::Budgeted;

/// The collections of a decoded message may take this many times its length, besides a fixed allowance.
const MAX_EXPANSION_FACTOR: usize = 4;
/// The allowance of a request. It is small because the sender chooses how many are in progress.
const REQUEST_ALLOWANCE_BYTES: usize = 256 << 10;
const REPLY_ALLOWANCE_BYTES: usize = 4 << 20;
/// A shorter message may be a part of a batch, all of which it would keep in memory.
const MIN_SHARED_BYTES: usize = 128 << 10;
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
    postcard::serialize_with_flavor(value, Vec::with_capacity(length)).expect(LENGTHS_ARE_KNOWN)
}

/// Decodes `bytes`, which must hold exactly one value.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes)
        .map_err(|error| DecodeError { type_name: std::any::type_name::<T>(), reason: error.to_string() })
}

/// Decodes a request from another peer, within a limit on its memory.
///
/// It ignores trailing bytes, so a later release may append fields that older peers need not understand.
pub fn decode_request<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    decode_message(bytes, REQUEST_ALLOWANCE_BYTES)
}

/// Like [`decode_request`], for a reply.
pub fn decode_reply<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    decode_message(bytes, REPLY_ALLOWANCE_BYTES)
}

/// Returns `field`, which was decoded from `message`. It is not copied if it is nearly all of a long message, which it then
/// keeps in memory.
pub fn share_bytes(message: &Bytes, field: &[u8]) -> Bytes {
    match field.len() >= MIN_SHARED_BYTES && message.len() - field.len() <= field.len() / 64 {
        true => message.slice_ref(field),
        false => Bytes::copy_from_slice(field),
    }
}

fn decode_message<'a, T: Deserialize<'a>>(bytes: &'a [u8], allowance: usize) -> Result<T, DecodeError> {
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
            let bytes = encode(&message);
            for decode_bytes in [decode_request::<Message>, decode_reply] {
                assert!(decode_bytes(&bytes).unwrap_err().to_string().contains("expand beyond the limit"));
            }
        }
        let full_message = Message::Objects { items: Some(vec![Bytes::from(vec![0; 64]); 200_000]) };
        assert!(decode_request(&encode(&full_message)) == Ok(full_message));
    }

    #[test]
    fn only_a_field_that_is_nearly_all_of_a_long_message_shares_its_memory() {
        for (lengths, expected) in
            [([1 << 20, 100], [true, false]), ([1 << 20; 2], [false; 2]), ([1000, 0], [false; 2])]
        {
            let message = Bytes::from(encode(&lengths.map(|length| Bytes::from(vec![7; length]))));
            let fields = decode_reply::<[&[u8]; 2]>(&message).unwrap().map(|field| share_bytes(&message, field));
            assert_eq!(fields.each_ref().map(Bytes::len), lengths);
            assert_eq!(fields.map(|field| message.as_ptr_range().contains(&field.as_ptr())), expected);
        }
    }

    #[test]
    fn trailing_fields_are_ignored_in_messages_but_not_in_stored_values() {
        let bytes = encode(&(7_u32, "a field of a later release"));
        assert_eq!((decode_request(&bytes), decode_reply(&bytes)), (Ok(7_u32), Ok(7_u32)));
        assert!(decode::<u32>(&bytes).is_err());
    }
}
