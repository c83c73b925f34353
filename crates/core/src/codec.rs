//! The binary encoding of every message and stored value.

use serde::{Serialize, de::DeserializeOwned};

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

/// Hashes the encoding of `value`. Each use has its own `domain`, so hashes of different uses never collide.
pub fn hash_value<T: Serialize + ?Sized>(domain: &str, value: &T) -> [u8; 32] {
    blake3::hash(&encode(&(domain, value))).into()
}

/// Returns the first `N` bytes of `hash`.
pub fn truncate_hash<const N: usize>(hash: [u8; 32]) -> [u8; N] {
    std::array::from_fn(|index| hash[index])
}
