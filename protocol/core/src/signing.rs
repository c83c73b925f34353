//! A peer's private identity, and signatures.

mod key_agreement;

use std::sync::atomic::{AtomicU64, Ordering};

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use parking_lot::Mutex;

pub use self::key_agreement::KeyAgreement;
use crate::codec::truncate_hash;
use crate::encryption::SecretKey;
use crate::ids::{PublicKey, Signature};

/// A signature recurs within one commit, and a saturated server sees about a thousand others meanwhile.
const SIGNATURE_CACHE_LENGTH: usize = 4096;

/// Signs as the local peer and verifies other peers' signatures. The simulator substitutes a faster scheme.
pub trait Signer: Send + Sync {
    /// Returns the key that verifies this signer's signatures.
    fn get_public_key(&self) -> PublicKey;
    /// Signs `digest`, which comes from [`crate::codec::hash_value`].
    fn sign(&self, digest: &[u8; 32]) -> Signature;
    /// Like [`Self::verify`], for a signature without a proof.
    fn verify_ed25519(&self, public_key: &PublicKey, digest: &[u8; 32], signature: &[u8; 64]) -> bool;

    /// Returns whether the owner of `public_key` made `signature` for `digest`.
    fn verify(&self, public_key: &PublicKey, digest: &[u8; 32], signature: &Signature) -> bool {
        let (signature, signed_digest) = signature.resolve_proof(digest);
        self.verify_ed25519(public_key, &signed_digest, signature)
    }

    /// Returns how many Ed25519 verifications this signer has computed.
    fn get_verification_count(&self) -> u64 {
        0
    }
}

/// The private keys of one peer, all derived from one seed.
pub struct Identity {
    seed: SecretKey,
    key_pair: Ed25519KeyPair,
    valid_signatures: SignatureCache,
    verification_count: AtomicU64,
}

impl Identity {
    /// Derives the identity that belongs to `seed`.
    pub fn from_seed(seed: SecretKey) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(derive_signing_seed(&seed).as_bytes())
            .expect("any 32 bytes are an Ed25519 seed");
        Self { seed, key_pair, valid_signatures: SignatureCache::default(), verification_count: 0.into() }
    }

    /// Returns the Ed25519 key pair, which also authenticates the peer's connections.
    pub fn get_key_pair(&self) -> &Ed25519KeyPair {
        &self.key_pair
    }

    /// Returns the private half of the keys that this peer shares with each other peer.
    pub fn derive_key_agreement(&self) -> KeyAgreement {
        KeyAgreement::new(&derive_signing_seed(&self.seed))
    }

    /// Returns the input keying material of the HPKE key pair that receives key grants.
    pub fn derive_grant_seed(&self) -> SecretKey {
        self.seed.derive_key("grants", &())
    }
}

fn derive_signing_seed(seed: &SecretKey) -> SecretKey {
    seed.derive_key("signing", &())
}

impl Signer for Identity {
    fn get_public_key(&self) -> PublicKey {
        PublicKey(self.key_pair.public_key().as_ref().try_into().expect("an Ed25519 public key has 32 bytes"))
    }

    fn sign(&self, digest: &[u8; 32]) -> Signature {
        let signature = self.key_pair.sign(digest).as_ref().try_into().expect("an Ed25519 signature has 64 bytes");
        self.valid_signatures.verify_once(&self.get_public_key(), digest, &signature, || true);
        Signature::from_ed25519(signature)
    }

    fn verify_ed25519(&self, public_key: &PublicKey, digest: &[u8; 32], signature: &[u8; 64]) -> bool {
        self.valid_signatures.verify_once(public_key, digest, signature, || {
            self.verification_count.fetch_add(1, Ordering::Relaxed);
            UnparsedPublicKey::new(&ED25519, &public_key.0).verify(digest, signature).is_ok()
        })
    }

    fn get_verification_count(&self) -> u64 {
        self.verification_count.load(Ordering::Relaxed)
    }
}

/// A direct-mapped cache of the hashes of valid signatures.
///
/// A certificate repeats the signatures that an acceptor has just verified or made, and arrives by two routes at once.
/// The records of a batch repeat the signatures of their roots.
struct SignatureCache(Box<[Mutex<Option<blake3::Hash>>]>);

impl Default for SignatureCache {
    fn default() -> Self {
        Self((0..SIGNATURE_CACHE_LENGTH).map(|_| Mutex::default()).collect())
    }
}

impl SignatureCache {
    fn verify_once(
        &self,
        public_key: &PublicKey,
        digest: &[u8; 32],
        signature: &[u8; 64],
        verify: impl FnOnce() -> bool,
    ) -> bool {
        let hash = blake3::Hasher::new().update(&public_key.0).update(digest).update(signature).finalize();
        let index = usize::from(u16::from_le_bytes(truncate_hash(hash.into()))) % self.0.len();
        // The lock is held during the verification, so a concurrent duplicate waits for its result.
        let mut entry = self.0[index].lock();
        let is_valid = *entry == Some(hash) || verify();
        if is_valid {
            *entry = Some(hash);
        }
        is_valid
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_verifies_only_for_its_key_and_digest() {
        let [signer, other] = [1, 2].map(|byte| Identity::from_seed(SecretKey::from_bytes([byte; 32])));
        let signature = signer.sign(&[7; 32]);
        // The later rounds meet a cache that has the valid signature.
        for verifier in [&other, &other, &signer] {
            assert!(verifier.verify(&signer.get_public_key(), &[7; 32], &signature));
            assert!(!verifier.verify(&signer.get_public_key(), &[8; 32], &signature));
            assert!(!verifier.verify(&other.get_public_key(), &[7; 32], &signature));
            assert!(!verifier.verify(&signer.get_public_key(), &[7; 32], &Signature::from_ed25519([1; 64])));
        }
    }
}
