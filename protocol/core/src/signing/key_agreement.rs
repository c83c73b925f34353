//! A secret that two peers share without a handshake: X25519 on their Ed25519 keys.

use aws_lc_rs::digest::{SHA512, digest};
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::encryption::SecretKey;
use crate::ids::PublicKey;

/// The private scalar of an Ed25519 key.
pub struct KeyAgreement(SecretKey);

impl KeyAgreement {
    /// Expands the seed as in RFC 8032, section 5.1.5.
    pub(super) fn new(signing_seed: &SecretKey) -> Self {
        let hash = digest(&SHA512, signing_seed.as_bytes());
        Self(SecretKey::from_bytes(std::array::from_fn(|index| hash.as_ref()[index])))
    }

    /// Returns the key that only this peer and the owner of `remote_key` know, or `None` if `remote_key` is invalid.
    pub fn derive_shared_key(&self, remote_key: &PublicKey) -> Option<SecretKey> {
        let point = CompressedEdwardsY(remote_key.0).decompress().filter(|point| !point.is_small_order())?;
        let secret = point.to_montgomery().mul_clamped(*self.0.as_bytes());
        Some(SecretKey::from_bytes(secret.0).derive_key("peer pair", &()))
    }
}
