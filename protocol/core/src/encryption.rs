//! Symmetric keys and AES-256-GCM.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

use crate::codec::encode;

/// Bytes that encryption adds to a plaintext.
pub const TAG_LENGTH: usize = 16;
const SALT_LENGTH: usize = 32;

/// The ciphertext, the key or the associated data is not the one used for encryption.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the ciphertext fails authentication")]
pub struct DecryptionError;

/// A 256-bit secret.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct SecretKey([u8; 32]);

impl SecretKey {
    /// Generates a key from the system's secure generator.
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Wraps existing key material.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Returns the key material.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Returns the keyed hash of `value` in `domain`.
    pub fn hash_value(&self, domain: &str, value: &impl Serialize) -> [u8; 32] {
        blake3::keyed_hash(&self.0, &encode(&(domain, value))).into()
    }

    /// Derives an independent key for each `domain` and `context`.
    pub fn derive_key(&self, domain: &str, context: &impl Serialize) -> Self {
        Self(self.hash_value(domain, context))
    }

    /// Encrypts `buffer` in place and appends the tag. The nonce is constant, so a key must encrypt only one message.
    pub fn encrypt_once(&self, associated_data: &[u8], buffer: &mut Vec<u8>) {
        let (cipher, nonce) = self.create_cipher();
        cipher
            .seal_in_place_append_tag(nonce, Aad::from(associated_data), buffer)
            .expect("messages are far below the AES-GCM limit of 64 GiB");
    }

    /// Decrypts the output of [`SecretKey::encrypt_once`] in place and removes the tag.
    pub fn decrypt(&self, associated_data: &[u8], buffer: &mut Vec<u8>) -> Result<(), DecryptionError> {
        let (cipher, nonce) = self.create_cipher();
        let length = cipher.open_in_place(nonce, Aad::from(associated_data), buffer).or(Err(DecryptionError))?.len();
        buffer.truncate(length);
        Ok(())
    }

    /// Encrypts `plaintext` under a key of its own, which derives from `domain` and a random salt that starts the result.
    pub fn seal_bytes(&self, domain: &str, mut plaintext: Vec<u8>) -> Vec<u8> {
        let salt: [u8; SALT_LENGTH] = rand::random();
        self.derive_key(domain, &salt).encrypt_once(&[], &mut plaintext);
        [&salt[..], &plaintext].concat()
    }

    /// Decrypts the result of [`SecretKey::seal_bytes`].
    pub fn open_bytes(&self, domain: &str, sealed: &[u8]) -> Result<Vec<u8>, DecryptionError> {
        let (salt, ciphertext) = sealed.split_first_chunk::<SALT_LENGTH>().ok_or(DecryptionError)?;
        let mut buffer = ciphertext.to_vec();
        self.derive_key(domain, salt).decrypt(&[], &mut buffer).map(|()| buffer)
    }

    fn create_cipher(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, &self.0).expect("any 32 bytes are an AES-256 key");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SecretKey(..)")
    }
}
