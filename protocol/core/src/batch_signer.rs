//! Signs the digests that become ready together, such as the votes of one sync, with one signature.

use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use parking_lot::Mutex;

use crate::batch_window::BatchResult;
use crate::environment::{Environment, StorageError};
use crate::ids::{MAX_BATCH_LENGTH, Signature};

struct PendingDigest {
    digest: [u8; 32],
    readiness: BatchResult,
    signature: Arc<OnceLock<Signature>>,
}

/// See the [module](self). It adds no delay.
///
/// Whoever knows a digest can derive its proof from a neighbor's. So a tree has no leaf that is not ready.
#[derive(Default)]
pub struct BatchSigner {
    pending_digests: Mutex<Vec<PendingDigest>>,
}

impl BatchSigner {
    /// Returns a signature of `digest` once `readiness` has succeeded.
    pub async fn sign_when_ready(
        &self,
        environment: &Environment,
        digest: [u8; 32],
        readiness: BatchResult,
    ) -> Result<Signature, StorageError> {
        let signature = Arc::new(OnceLock::new());
        let pending = PendingDigest { digest, readiness: readiness.clone(), signature: signature.clone() };
        self.pending_digests.lock().push(pending);
        let result = readiness.await;
        if signature.get().is_none() {
            self.sign_ready_digests(environment);
        }
        result.map(|()| *signature.get().expect("the digest was ready"))
    }

    /// Holds the lock throughout, so that a concurrent caller finds its digest either pending or signed.
    fn sign_ready_digests(&self, environment: &Environment) {
        let (mut pending_digests, mut ready_digests) = (self.pending_digests.lock(), Vec::new());
        for pending in std::mem::take(&mut *pending_digests) {
            match pending.readiness.peek().cloned().or_else(|| pending.readiness.clone().now_or_never()) {
                _ if Arc::strong_count(&pending.signature) == 1 => {}
                None => pending_digests.push(pending),
                Some(Ok(())) => ready_digests.push(pending),
                Some(Err(_)) => {}
            }
        }
        for batch in ready_digests.chunks(MAX_BATCH_LENGTH) {
            let digests = Vec::from_iter(batch.iter().map(|pending| pending.digest));
            let signatures = Signature::sign_batch(
                |digest| environment.signer.sign(digest),
                &digests,
                || environment.generate_bytes(),
            );
            batch.iter().zip(signatures).for_each(|(pending, signature)| _ = pending.signature.set(signature));
        }
    }
}
