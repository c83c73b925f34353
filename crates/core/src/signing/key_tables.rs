//! Ed25519 verification (RFC 8032, section 5.1.7) with precomputed multiples of the keys that sign most often.

use std::collections::HashMap;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA512, digest};
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsBasepointTable};
use curve25519_dalek::traits::BasepointTable;
use curve25519_dalek::{EdwardsPoint, Scalar};
use parking_lot::Mutex;

use crate::ids::{PublicKey, Signature};

/// Building a table costs as much as it saves in about 100 verifications.
const MIN_USE_COUNT: u32 = 1000;
/// Each table has 30 KiB.
const MAX_TABLE_COUNT: usize = 32;

#[derive(Default)]
struct State {
    /// The keys come from the roster, which bounds their number.
    use_counts: HashMap<[u8; 32], u32>,
    tables: HashMap<[u8; 32], Arc<EdwardsBasepointTable>>,
}

#[derive(Default)]
pub(super) struct KeyTables(Mutex<State>);

impl KeyTables {
    /// Returns whether `signature` is valid, or `None` if `public_key` has no table or `signature` is not canonical.
    pub fn verify(&self, public_key: &PublicKey, message: &[u8; 32], signature: &Signature) -> Option<bool> {
        let table = self.get_table(public_key)?;
        let (commitment, response) = signature.0.split_last_chunk()?;
        let response = Scalar::from_canonical_bytes(*response).into_option()?;
        let hash = digest(&SHA512, &[commitment, &public_key.0, message].concat());
        let challenge = Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().ok()?);
        Some((EdwardsPoint::mul_base(&response) - table.mul_base(&challenge)).compress().as_bytes() == commitment)
    }

    fn get_table(&self, public_key: &PublicKey) -> Option<Arc<EdwardsBasepointTable>> {
        let State { use_counts, tables } = &mut *self.0.lock();
        if tables.len() < MAX_TABLE_COUNT && !tables.contains_key(&public_key.0) {
            let use_count = use_counts.entry(public_key.0).or_default();
            *use_count = use_count.saturating_add(1);
            if *use_count == MIN_USE_COUNT {
                let point = CompressedEdwardsY(public_key.0).decompress_rfc8032()?;
                tables.insert(public_key.0, Arc::new(EdwardsBasepointTable::create(&point)));
            }
        }
        tables.get(&public_key.0).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encryption::SecretKey;
    use crate::signing::{Identity, Signer};

    #[test]
    fn table_accepts_valid_signatures_and_none_with_a_changed_bit() {
        let [signer, other] = [1, 2].map(|byte| Identity::from_seed(SecretKey::from_bytes([byte; 32])));
        let (tables, public_key) = (KeyTables::default(), signer.get_public_key());
        assert!((1..MIN_USE_COUNT).all(|_| tables.get_table(&public_key).is_none()));
        for bit in 0..512_usize {
            let mut message = *blake3::hash(&bit.to_le_bytes()).as_bytes();
            let signature = signer.sign(&message);
            assert_eq!(tables.verify(&public_key, &message, &signature), Some(true));
            assert_eq!(tables.verify(&public_key, &message, &other.sign(&message)), Some(false));
            let mut changed_signature = signature;
            changed_signature.0[bit / 8] ^= 1 << (bit % 8);
            assert_ne!(tables.verify(&public_key, &message, &changed_signature), Some(true));
            message[bit / 16] ^= 1 << (bit % 8);
            assert_eq!(tables.verify(&public_key, &message, &signature), Some(false));
        }
    }
}
