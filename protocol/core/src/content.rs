//! Where a version's encrypted content is stored. Nothing here needs a key.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::codec::hash_value;
use crate::ids::{BootId, DriveId, FileKey, ObjectId, PeerId, Signature};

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
    /// Returns whether this is an acceptor that has only the delta of the tree. See [`Content::from_delta`].
    pub fn is_delta_holder(&self) -> bool {
        self.stripes.0 == 0
    }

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
    /// Names `acceptors` as the holders of `root`. Each stores the tree before it votes, so its vote is its receipt.
    pub fn from_voters(root: TreeRoot, acceptors: &[PeerId]) -> Self {
        let name_holder = |&peer| Holder { peer, boot_id: BootId::NULL, stripes: StripeSet::ALL };
        Self { root, holders: acceptors.iter().map(name_holder).collect() }
    }

    /// Describes `root` as the previous version's tree, which `base_holders` have, and a *delta*: the objects that
    /// the previous tree lacks. Each of `acceptors` stores the delta before it votes, and is named without stripes.
    pub fn from_delta(root: TreeRoot, mut base_holders: Vec<Holder>, acceptors: &[PeerId]) -> Self {
        let name_holder = |&peer| Holder { peer, boot_id: BootId::NULL, stripes: StripeSet::default() };
        base_holders.extend(acceptors.iter().map(name_holder));
        Self { root, holders: base_holders }
    }

    /// Returns whether this is a result of [`Self::from_delta`].
    pub fn has_delta(&self) -> bool {
        self.holders.iter().any(Holder::is_delta_holder)
    }

    /// Returns the acceptors that store the delta before they vote.
    pub fn list_delta_holders(&self) -> Vec<PeerId> {
        self.holders.iter().filter(|holder| holder.is_delta_holder()).map(|holder| holder.peer).collect()
    }

    /// Returns the holders that have stripes. Those that were named for the previous version's tree get a null boot ID.
    pub fn list_tree_holders(&self) -> Vec<Holder> {
        let has_delta = self.has_delta();
        let clear_boot_id = |&holder| if has_delta { Holder { boot_id: BootId::NULL, ..holder } } else { holder };
        self.holders.iter().filter(|holder| !holder.is_delta_holder()).map(clear_boot_id).collect()
    }

    /// Returns whether votes stand in for receipts.
    pub fn is_held_by_voters(&self) -> bool {
        self.holders.iter().any(|holder| holder.boot_id == BootId::NULL || holder.is_delta_holder())
    }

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

/// How an acceptor gets the content of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContentSource {
    /// The writer is sending it.
    Delivery,
    /// It fetches what it lacks from the other holders or the writer.
    Holders,
}

/// Why an acceptor does not hold some content.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HoldError {
    /// It may still be in transit.
    #[error("the content has not arrived")]
    NotDelivered,
    /// It cannot be fetched or stored.
    #[error("cannot hold the content: {0}")]
    Failed(String),
}

/// Stores content for an acceptor whose vote is its receipt.
#[async_trait]
pub trait ContentHolder: Send + Sync {
    /// Returns once this server has synced all of `content`, which `writer` has saved, and has a replica reference on
    /// it.
    async fn hold_content(
        &self,
        file_key: FileKey,
        content: &Content,
        writer: PeerId,
        source: ContentSource,
    ) -> Result<(), HoldError>;

    /// Asks the holders of `content`, to which `writer` is still sending it, for their receipts. Returns them in order,
    /// or `None` unless each gives exactly the receipt that `content` names.
    async fn fetch_receipts(&self, _file_key: FileKey, _content: &Content, _writer: PeerId) -> Option<Vec<Signature>> {
        None
    }
}

/// The [`ContentHolder`] of a peer that stores no content.
pub struct NoContent;

#[async_trait]
impl ContentHolder for NoContent {
    async fn hold_content(&self, _: FileKey, _: &Content, _: PeerId, _: ContentSource) -> Result<(), HoldError> {
        Err(HoldError::Failed("this peer stores no content".to_owned()))
    }
}

/// Whether some content can be fetched now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// Every object is local, or has a live, confirmed holder or a copy at this site.
    Present,
    /// Every live server has answered, and some object is on none of them.
    Absent,
    /// No holder of some object is known, but a live server has not answered in time.
    Unknown,
}

/// Tells the visibility filter whether content can be fetched.
#[async_trait]
pub trait Availability: Send + Sync {
    /// Returns the presence of each of `contents`.
    ///
    /// It sends no message if the receipts are still valid. Otherwise it asks for confirmations for at most `timeout`.
    async fn check_contents(&self, contents: &[(FileKey, Content)], timeout: Duration) -> Vec<Presence>;

    /// Starts to fetch the content that was recently saved under `file_key`, if any, before its record is known.
    fn prefetch_recent_content(self: Arc<Self>, _file_key: FileKey) {}
}
