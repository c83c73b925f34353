//! Signatures without cryptography.

use meshdrive_core::ids::{PeerId, PublicKey, Signature};
use meshdrive_core::signing::Signer;

/// A signature is the public key followed by the digest: it detects a wrong signer or digest, and anyone can forge it.
#[derive(Clone, Copy, Debug)]
pub struct FakeSigner(PublicKey);

impl FakeSigner {
    /// Returns the signer that [`crate::World::start_peer`] gives to `peer`.
    pub fn new(peer: PeerId) -> Self {
        let mut key = [0x5a; 32];
        key[..4].copy_from_slice(&peer.0.to_be_bytes());
        Self(PublicKey(key))
    }
}

impl Signer for FakeSigner {
    fn get_public_key(&self) -> PublicKey {
        self.0
    }

    fn sign(&self, digest: &[u8; 32]) -> Signature {
        let mut signature = [0; 64];
        signature[..32].copy_from_slice(&self.0.0);
        signature[32..].copy_from_slice(digest);
        Signature::from_ed25519(signature)
    }

    fn verify_ed25519(&self, public_key: &PublicKey, digest: &[u8; 32], signature: &[u8; 64]) -> bool {
        Self(*public_key).sign(digest).as_bytes() == signature
    }
}
