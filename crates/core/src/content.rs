//! Where a version's encrypted content is stored. Nothing here needs a key.

use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::codec::hash_value;
use crate::ids::{BootId, DriveId, FileKey, ObjectId, PeerId};

/// Copies besides the writer's that a save needs, so that any 2 crashes lose nothing.
pub const REPLICA_COUNT: usize = 3;

/// The top object of a content tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TreeRoot {
    /// The object's ID.
    pub id: ObjectId,
    /// 0 for a chunk, 1 for an index page that lists chunks, and so on.
    pub height: u8,
}

/// A set of stripes. A chunk's ID selects its stripe, so one receipt of constant size covers many chunks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StripeSet(pub u64);

impl StripeSet {
    /// Number of stripes.
    pub const STRIPE_COUNT: u8 = 64;
    /// Every stripe.
    pub const ALL: Self = Self(u64::MAX);

    /// Returns the stripe of `chunk`.
    pub fn get_stripe(chunk: ObjectId) -> u8 {
        chunk.0[0] % Self::STRIPE_COUNT
    }

    /// Returns whether `stripe` is in the set.
    pub fn contains(self, stripe: u8) -> bool {
        self.0 >> stripe & 1 == 1
    }
}

/// A server that has synced every index page of a tree, and its chunks in `stripes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// The server.
    pub peer: PeerId,
    /// The server's boot ID when it gave the receipt. After a restart it must confirm again.
    pub boot_id: BootId,
    /// The stripes that the receipt covers.
    pub stripes: StripeSet,
}

impl Holder {
    /// Returns the digest that this holder signs as its receipt for `root`.
    pub fn compute_receipt_digest(&self, drive_id: DriveId, file_key: FileKey, root: TreeRoot) -> [u8; 32] {
        hash_value("receipt", &(drive_id, file_key, root, self))
    }
}

/// A content tree and the servers that gave receipts for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    /// The tree.
    pub root: TreeRoot,
    /// The holders at the time of the save. Repair may have added others since.
    pub holders: Vec<Holder>,
}

impl Content {
    /// Counts the distinct holders that pass `filter`, in the stripe that has the fewest.
    pub fn count_replicas(&self, filter: impl Fn(&Holder) -> bool) -> usize {
        count_replicas(&self.holders, filter)
    }
}

/// Counts the distinct servers among `holders` that pass `filter`, in the stripe that has the fewest.
pub fn count_replicas(holders: &[Holder], filter: impl Fn(&Holder) -> bool) -> usize {
    let holders: Vec<&Holder> = holders.iter().filter(|holder| filter(holder)).collect();
    let count_stripe_holders = |stripe| {
        let peers = holders.iter().filter(|holder| holder.stripes.contains(stripe)).map(|holder| holder.peer);
        peers.collect::<BTreeSet<_>>().len()
    };
    let is_striped = holders.iter().any(|holder| holder.stripes != StripeSet::ALL);
    (0..if is_striped { StripeSet::STRIPE_COUNT } else { 1 }).map(count_stripe_holders).min().unwrap_or(0)
}

/// Tells the readiness gate whether content can be fetched.
#[async_trait]
pub trait Availability: Send + Sync {
    /// Returns, for each of `contents`, whether every object is local or has a live, confirmed holder.
    ///
    /// It sends no message if the receipts are still valid. Otherwise it asks for confirmations for at most `timeout`.
    async fn check_contents(&self, contents: &[(FileKey, Content)], timeout: Duration) -> Vec<bool>;
}
