//! The content of the small files beside the database: a value, and a CRC-32 of its encoding.

use std::path::Path;

use meshdrive_core::codec::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) fn encode_checked(value: &impl Serialize) -> Vec<u8> {
    let body = encode(value);
    [&crc32fast::hash(&body).to_be_bytes()[..], &body].concat()
}

/// Returns `None` if the file is missing or damaged.
pub(super) fn read_checked<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let content = std::fs::read(path).ok()?;
    let (checksum, body) = content.split_first_chunk()?;
    decode(body).ok().filter(|_| crc32fast::hash(body).to_be_bytes() == *checksum)
}
