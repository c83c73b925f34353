//! A local file that is encrypted with AES-256-CTR, and is read and written at any offset.
//!
//! An authenticated cipher would rewrite a whole block for each write, so a torn or failed write could destroy the bytes
//! beside it. In counter mode each byte is independent.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use meshdrive_core::encryption::SecretKey;
use parking_lot::RwLock;
use rangemap::RangeMap;

const AES_BLOCK_BYTES: usize = 16;

pub struct EncryptedFile {
    file: File,
    cipher: EncryptingKey,
    keystreams: RwLock<Keystreams>,
}

/// No part of a keystream may encrypt two values, so a write below the end of the last one starts a new keystream.
#[derive(Default)]
struct Keystreams {
    /// The nonce of each written range. All other bytes are zero.
    nonces: RangeMap<u64, u64>,
    last_nonce: u64,
    last_write_end: u64,
}

impl EncryptedFile {
    /// Encrypts the empty `file` under a key that exists only in memory.
    pub fn create_temporary(file: File) -> Self {
        Self::new(file, &SecretKey::generate())
    }

    /// Opens `file`, which has `size` bytes once [`Self::fill_range`] has written all of them.
    pub fn open_persistent(file: File, key: &SecretKey, size: u64) -> Self {
        let mut encrypted_file = Self::new(file, key);
        encrypted_file.keystreams.get_mut().nonces.extend((size > 0).then_some((0..size, 0)));
        encrypted_file
    }

    fn new(file: File, key: &SecretKey) -> Self {
        let cipher = UnboundCipherKey::new(&AES_256, key.as_bytes()).and_then(EncryptingKey::ctr);
        Self { file, cipher: cipher.expect("any 32 bytes are an AES-256 key"), keystreams: RwLock::default() }
    }

    /// Writes to a persistent file. It has one keystream, so all writes to an offset must have the same value.
    pub fn fill_range(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(&self.encrypt_bytes(bytes, offset, 0), offset)
    }

    /// Writes to a temporary file.
    pub fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut keystreams = self.keystreams.write();
        let nonce = keystreams.last_nonce + u64::from(offset < keystreams.last_write_end);
        (keystreams.last_nonce, keystreams.last_write_end) = (nonce, offset + bytes.len() as u64);
        let ciphertext = self.encrypt_bytes(bytes, offset, nonce);
        // The nonce is recorded for each partial write, so that every byte stays readable if the disk fills up.
        let mut start = offset;
        while start < keystreams.last_write_end {
            let length = self.file.write_at(&ciphertext[(start - offset) as usize..], start)? as u64;
            if length == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            keystreams.nonces.insert(start..start + length, nonce);
            start += length;
        }
        Ok(())
    }

    /// Truncates a temporary file, or extends it with zeros.
    pub fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)?;
        self.clear_range(size..u64::MAX);
        Ok(())
    }

    /// Makes `range` read as zeros.
    pub fn clear_range(&self, range: Range<u64>) {
        self.keystreams.write().nonces.remove(range);
    }

    pub fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; (range.end - range.start) as usize];
        for (written_range, nonce) in self.keystreams.read().nonces.overlapping(&range) {
            let (start, end) = (written_range.start.max(range.start), written_range.end.min(range.end));
            let bytes = &mut buffer[(start - range.start) as usize..(end - range.start) as usize];
            self.file.read_exact_at(bytes, start)?;
            self.apply_keystream(bytes, start, *nonce);
        }
        Ok(buffer)
    }

    pub fn sync_all(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    fn encrypt_bytes(&self, bytes: &[u8], offset: u64, nonce: u64) -> Vec<u8> {
        let mut ciphertext = bytes.to_vec();
        self.apply_keystream(&mut ciphertext, offset, nonce);
        ciphertext
    }

    /// Encrypts or decrypts `bytes`, which are at `offset` in the file.
    fn apply_keystream(&self, bytes: &mut [u8], offset: u64, nonce: u64) {
        let apply_from_block = |bytes: &mut [u8], block_index: u64| {
            let counter = (u128::from(nonce) << 64 | u128::from(block_index)).to_be_bytes();
            let result = self.cipher.less_safe_encrypt(bytes, EncryptionContext::Iv128(counter.into()));
            result.expect("counter mode accepts any length");
        };
        let (block_index, block_offset) = (offset / AES_BLOCK_BYTES as u64, offset as usize % AES_BLOCK_BYTES);
        let (head, tail) = bytes.split_at_mut(bytes.len().min(AES_BLOCK_BYTES - block_offset));
        let first_block = &mut [0; AES_BLOCK_BYTES][..block_offset + head.len()];
        first_block[block_offset..].copy_from_slice(head);
        apply_from_block(first_block, block_index);
        head.copy_from_slice(&first_block[block_offset..]);
        apply_from_block(tail, block_index + 1);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn no_write_repeats_a_keystream() {
        let (disk_file, plaintext) = (tempfile::NamedTempFile::new().unwrap(), vec![7; 100]);
        let file = EncryptedFile::create_temporary(disk_file.reopen().unwrap());
        let mut stored_values = HashSet::from([plaintext.clone()]);
        for size in [0, 200, 0] {
            file.set_size(size).unwrap();
            file.write_at(&plaintext, 5).unwrap();
            assert!(stored_values.insert(std::fs::read(&disk_file).unwrap()[5..105].to_vec()));
            assert_eq!(file.read_range(3..8).unwrap(), [0, 0, 7, 7, 7]);
        }
    }
}
