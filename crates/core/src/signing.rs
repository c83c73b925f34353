//! A peer's private identity, and signatures.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

use crate::encryption::SecretKey;
use crate::ids::{PublicKey, Signature};

/// Signs as the local peer and verifies other peers' signatures. The simulator substitutes a faster scheme.
pub trait Signer: Send + Sync {
    /// Returns the key that verifies this signer's signatures.
    fn get_public_key(&self) -> PublicKey;
    /// Signs `digest`, which comes from [`crate::codec::hash_value`].
    fn sign(&self, digest: &[u8; 32]) -> Signature;
    /// Returns whether the owner of `public_key` made `signature` for `digest`.
    fn verify(&self, public_key: &PublicKey, digest: &[u8; 32], signature: &Signature) -> bool;
}

/// The private keys of one peer, all derived from one seed.
pub struct Identity {
    seed: SecretKey,
    key_pair: Ed25519KeyPair,
}

impl Identity {
    /// Derives the identity that belongs to `seed`.
    pub fn from_seed(seed: SecretKey) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(seed.derive_key("signing", &()).as_bytes())
            .expect("any 32 bytes are an Ed25519 seed");
        Self { seed, key_pair }
    }

    /// Returns the Ed25519 key pair, which also authenticates the peer's connections.
    pub fn get_key_pair(&self) -> &Ed25519KeyPair {
        &self.key_pair
    }

    /// Returns the input keying material of the HPKE key pair that receives key grants.
    pub fn derive_grant_seed(&self) -> SecretKey {
        self.seed.derive_key("grants", &())
    }
}

impl Signer for Identity {
    fn get_public_key(&self) -> PublicKey {
        PublicKey(self.key_pair.public_key().as_ref().try_into().expect("an Ed25519 public key has 32 bytes"))
    }

    fn sign(&self, digest: &[u8; 32]) -> Signature {
        Signature(self.key_pair.sign(digest).as_ref().try_into().expect("an Ed25519 signature has 64 bytes"))
    }

    fn verify(&self, public_key: &PublicKey, digest: &[u8; 32], signature: &Signature) -> bool {
        UnparsedPublicKey::new(&ED25519, &public_key.0).verify(digest, &signature.0).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_verifies_only_for_its_key_and_digest() {
        let [signer, other] = [1, 2].map(|byte| Identity::from_seed(SecretKey::from_bytes([byte; 32])));
        let signature = signer.sign(&[7; 32]);
        assert!(other.verify(&signer.get_public_key(), &[7; 32], &signature));
        assert!(!other.verify(&signer.get_public_key(), &[8; 32], &signature));
        assert!(!other.verify(&other.get_public_key(), &[7; 32], &signature));
    }
}
