//! A signature of one digest: by itself, or as a leaf of a signed Merkle tree.
//!
//! Each node's hash covers its position and a salt that the signer draws after the digests are fixed. A forgery then
//! needs a second preimage and not a collision, so 16 bytes of each hash suffice. See journal/batch-signatures.md.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::codec::{hash_value, truncate_hash};

/// The most digests under one signature.
pub const MAX_BATCH_LENGTH: usize = 1 << MAX_DEPTH;
const MAX_DEPTH: usize = 6;
const ED25519_BYTES: usize = 64;
const NODE_BYTES: usize = 16;
/// The Ed25519 signature of the root, the salt and the index of the leaf. The siblings follow, from the leaf's on.
const HEADER_BYTES: usize = ED25519_BYTES + size_of::<Salt>() + 1;
const MAX_BYTES: usize = HEADER_BYTES + MAX_DEPTH * NODE_BYTES;

type Node = [u8; NODE_BYTES];
type Salt = [u8; 16];

/// An Ed25519 signature, followed by a Merkle proof if it covers several digests. It is verified without the others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Signature {
    /// Zero after `length`.
    bytes: [u8; MAX_BYTES],
    length: u8,
}

fn hash_node(salt: &Salt, height: usize, index: usize, content: &[u8]) -> Node {
    let mut input = [0; 50];
    input[..16].copy_from_slice(salt);
    input[16..18].copy_from_slice(&[height as u8, index as u8]);
    input[18..].copy_from_slice(content);
    truncate_hash(blake3::hash(&input).into())
}

fn compute_root_digest(salt: &Salt, depth: usize, root: Node) -> [u8; 32] {
    hash_value("signature batch", &(salt, depth, root))
}

impl Signature {
    /// Signs nothing, and is as long as any signature.
    pub const PLACEHOLDER: Self = Self { bytes: [0; MAX_BYTES], length: MAX_BYTES as u8 };

    /// Returns the signature that has no proof.
    pub fn from_ed25519(bytes: [u8; ED25519_BYTES]) -> Self {
        Self { bytes: [0; MAX_BYTES], length: 0 }.append_bytes(&bytes)
    }

    fn append_bytes(mut self, bytes: &[u8]) -> Self {
        self.bytes[self.length.into()..][..bytes.len()].copy_from_slice(bytes);
        Self { length: self.length + bytes.len() as u8, ..self }
    }

    /// Signs each of 1 to [`MAX_BATCH_LENGTH`] `digests` with one call of `sign`. A single digest gets no proof.
    pub fn sign_batch(
        sign: impl FnOnce(&[u8; 32]) -> Self,
        digests: &[[u8; 32]],
        generate_salt: impl FnOnce() -> Salt,
    ) -> Vec<Self> {
        assert!((1..=MAX_BATCH_LENGTH).contains(&digests.len()), "a batch has {} digests", digests.len());
        if let [digest] = digests {
            return vec![sign(digest)];
        }
        let salt = generate_salt();
        let mut nodes = Vec::from_iter(digests.iter().enumerate().map(|(index, it)| hash_node(&salt, 0, index, it)));
        let mut levels = Vec::new();
        while nodes.len() > 1 {
            nodes.resize(nodes.len().next_multiple_of(2), Node::default());
            let hash_pair =
                |(index, pair): (_, &[Node])| hash_node(&salt, levels.len() + 1, index, pair.as_flattened());
            let parents = nodes.chunks(2).enumerate().map(hash_pair).collect();
            levels.push(std::mem::replace(&mut nodes, parents));
        }
        let prefix = sign(&compute_root_digest(&salt, levels.len(), nodes[0])).append_bytes(&salt);
        let build_signature = |index: usize| {
            let siblings = levels.iter().enumerate().map(|(height, level)| &level[(index >> height) ^ 1]);
            siblings.fold(prefix.append_bytes(&[index as u8]), |signature, sibling| signature.append_bytes(sibling))
        };
        (0..digests.len()).map(build_signature).collect()
    }

    /// Returns the encoding, without its length.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    /// Returns whether the signer has signed other digests together with this one.
    pub fn has_proof(&self) -> bool {
        usize::from(self.length) > ED25519_BYTES
    }

    /// Returns the Ed25519 signature, and the digest that it must sign if this signature is one of `digest`.
    pub(crate) fn resolve_proof(&self, digest: &[u8; 32]) -> (&[u8; ED25519_BYTES], [u8; 32]) {
        let (signature, proof) = self.as_bytes().split_first_chunk().expect("each signature has an Ed25519 part");
        let Some((salt, [index, siblings @ ..])) = proof.split_first_chunk() else { return (signature, *digest) };
        let (index, siblings) = (usize::from(*index), siblings.as_chunks().0);
        let mut node = hash_node(salt, 0, index, digest);
        for (height, &sibling) in siblings.iter().enumerate() {
            let pair = if index >> height & 1 == 0 { [node, sibling] } else { [sibling, node] };
            node = hash_node(salt, height + 1, index >> (height + 1), pair.as_flattened());
        }
        (signature, compute_root_digest(salt, siblings.len(), node))
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.12}", hex::encode(self.bytes))?;
        self.as_bytes().get(HEADER_BYTES - 1).map_or(Ok(()), |index| write!(formatter, "/{index}"))
    }
}

/// A byte string, so a signature without a proof has the encoding that all storage formats use.
impl Serialize for Signature {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Signature {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let has_proof = (1..=MAX_DEPTH).any(|depth| bytes.len() == HEADER_BYTES + depth * NODE_BYTES);
        if bytes.len() != ED25519_BYTES && !has_proof {
            return Err(de::Error::invalid_length(bytes.len(), &"a signature, with or without a Merkle proof"));
        }
        Ok(Self { bytes: [0; MAX_BYTES], length: 0 }.append_bytes(bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, decode_request, encode};
    use crate::encryption::SecretKey;
    use crate::signing::{Identity, Signer};

    fn create_identity(seed: u8) -> Identity {
        Identity::from_seed(SecretKey::from_bytes([seed; 32]))
    }

    fn sign_digests(signer: &Identity, count: usize) -> Vec<Signature> {
        Signature::sign_batch(
            |digest| signer.sign(digest),
            &Vec::from_iter((0..count).map(|index| [index as u8; 32])),
            || [9; 16],
        )
    }

    #[test]
    fn signature_of_batch_verifies_only_its_digest_and_each_root_is_verified_once() {
        let (signer, other_key) = (create_identity(1), create_identity(3).get_public_key());
        for count in 1..=MAX_BATCH_LENGTH {
            let (signatures, verifier, key) =
                (sign_digests(&signer, count), create_identity(2), signer.get_public_key());
            for (index, signature) in signatures.iter().enumerate() {
                assert_eq!(decode_request(&encode(signature)), Ok(*signature));
                assert_eq!(signature.has_proof(), count > 1);
                assert!(verifier.verify(&key, &[index as u8; 32], signature));
            }
            assert_eq!(verifier.get_verification_count(), 1);
            assert!(!verifier.verify(&key, &[1; 32], &signatures[0]));
            assert!(!verifier.verify(&other_key, &[0; 32], &signatures[0]));
        }
    }

    #[test]
    fn changed_or_truncated_proof_is_invalid() {
        let signer = create_identity(1);
        let bytes = sign_digests(&signer, 11)[5].as_bytes().to_vec();
        let is_valid = |bytes: &[u8]| {
            decode(&encode(bytes)).is_ok_and(|signature| signer.verify(&signer.get_public_key(), &[5; 32], &signature))
        };
        assert!(is_valid(&bytes));
        for index in 0..bytes.len() {
            assert!(!is_valid(&bytes[..index]));
            for mask in [1, 0x80] {
                let mut changed_bytes = bytes.clone();
                changed_bytes[index] ^= mask;
                assert!(!is_valid(&changed_bytes), "byte {index} has no effect");
            }
        }
        assert!(!is_valid(&[&bytes[..], &[0; 4 * NODE_BYTES]].concat()));
    }

    #[test]
    fn signature_without_proof_keeps_its_released_encoding() {
        assert_eq!(encode(&Signature::from_ed25519([7; 64])), [&[64][..], &[7; 64]].concat());
    }
}
