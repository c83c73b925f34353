//! The *link* from a name to its directory, which a write below it may claim instead of reading it at a quorum.
//!
//! The directory's records *grant* the shards whose acceptors may attest the link. A link ends only directly after a
//! *closing* record, which refutes every claim, and which its writer first delivers to those shards.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::entry::{Entry, EntryKind};
use crate::epoch::EpochId;
use crate::ids::{DirectoryId, FileKey, ShardId, Slot, Version};
pub use crate::record::{Grants, LinkState};
use crate::record::{Intent, Record, RecordKind};
use crate::roster::Roster;
use crate::volumes::Scope;

/// The most claims in one request. The writer reads a deeper path at a quorum.
pub const MAX_LINK_CLAIMS: usize = 32;
/// A link with more grants than this grants every shard, which bounds its records' length and number.
pub const MAX_LISTED_GRANTS: usize = 64;

/// States that the log `file_key` still leads to the directory that it had at `slot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkClaim {
    /// The log of one directory on the path.
    pub file_key: FileKey,
    /// The writer's head, which [permits](Record::permits_claim) the claim.
    pub slot: Slot,
    /// The history epoch of that head.
    pub epoch: EpochId,
}

impl LinkClaim {
    /// Returns whether `head`, of the same log and epoch, shows a closing record or a mark after the claimed slot.
    pub fn is_refuted_by(&self, head: &Record) -> bool {
        self.slot < head.link.min_claim_slot
    }
}

impl Grants {
    /// Returns whether `shard` is granted.
    pub fn contains(&self, shard: ShardId) -> bool {
        match self {
            Self::Shards(shards) => shards.contains(&shard),
            Self::All => true,
        }
    }

    /// Returns the granted shards. That of a home attests nothing.
    pub fn list_shards(&self, roster: &Roster) -> Vec<ShardId> {
        roster.iterate_scope_shards(Scope::HashShards).filter(|&shard| self.contains(shard)).collect()
    }

    fn add_shards(&mut self, new_shards: impl IntoIterator<Item = ShardId>) {
        if let Self::Shards(shards) = self {
            shards.extend(new_shards);
            if shards.len() > MAX_LISTED_GRANTS {
                *self = Self::All;
            }
        }
    }

    fn extends(&self, earlier: &Self) -> bool {
        match (self, earlier) {
            (Self::All, _) => true,
            (Self::Shards(shards), Self::Shards(old)) => shards.len() <= MAX_LISTED_GRANTS && shards.is_superset(old),
            (Self::Shards(_), Self::All) => false,
        }
    }
}

/// What a no-op in the log of a directory does to its link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkChange {
    /// Adds grants. Like any other no-op, it opens a closing link again.
    Grant(BTreeSet<ShardId>),
    /// Refutes the claims of earlier slots, so that each later writer knows this one.
    Mark,
    /// Refutes all claims, so that the next record may end the link.
    Close,
}

/// Returns the directory of `entry` and its last move. Two versions of a log have the same link if those are equal.
pub fn get_link_target(entry: Option<&Entry>) -> Option<(DirectoryId, Version)> {
    let entry = entry.filter(|entry| entry.kind == EntryKind::Directory)?;
    Some((entry.directory_id?, entry.get_last_part_version()))
}

impl LinkState {
    /// Returns the state of `record` without a [`LinkChange`], or `None` if it ends a link that it must close first.
    ///
    /// `base` is the version that `head` leaves, which for an intent depends on its outcome.
    pub fn follow(head: Option<&Record>, base: Option<&Entry>, record: &Record, roster: &Roster) -> Option<Self> {
        let (mut link, target) = (head.map(|head| head.link.clone()).unwrap_or_default(), get_link_target(base));
        if head.and_then(Record::get_link_target) != target {
            link.grants = Grants::default();
        }
        let new_target = record.get_link_target();
        let mut written_entries = record.list_new_entries().into_iter().filter(|_| !record.is_transaction_intent());
        if written_entries.any(|entry| get_link_target(Some(entry)) != target) {
            let is_closed = head.is_some_and(Record::is_closing) && record.get_intent().is_none();
            (is_closed || link.grants == Grants::default()).then_some(())?;
            link.grants = Grants::Shards(new_target.iter().map(|&(id, _)| roster.get_directory_shard(id)).collect());
        }
        if record.is_transaction_intent() && target.is_some() {
            link.min_claim_slot = record.slot + 1;
        }
        Some(link)
    }

    /// Applies `change`, whose record has `slot`.
    pub fn apply_change(&mut self, change: LinkChange, slot: Slot) {
        match change {
            LinkChange::Grant(shards) => self.grants.add_shards(shards),
            LinkChange::Mark => self.min_claim_slot = slot,
            LinkChange::Close => self.min_claim_slot = slot + 1,
        }
    }

    /// Returns whether `record` has this state, which [`Self::follow`] has returned, or the result of a change to it.
    pub fn is_kept_by(&self, record: &Record) -> bool {
        let LinkState { grants, min_claim_slot } = &record.link;
        record.link == *self
            || record.kind == RecordKind::Noop
                && record.get_link_target().is_some()
                && grants.extends(&self.grants)
                && [self.min_claim_slot, record.slot, record.slot + 1].contains(min_claim_slot)
    }
}

impl Intent {
    /// Returns whether `head`, of the primary log, proves without the deciding record that this parent intent is aborted.
    ///
    /// A log with at most one version shows the only entry that has ever taken effect in it.
    pub fn is_aborted_by(&self, head: &Record) -> bool {
        self.parent.is_some() && head.slot > self.primary_slot && head.get_version() <= 1 && !self.is_committed_by(head)
    }
}

impl Record {
    /// Returns the directory that [`Record::link`] describes.
    pub fn get_link_target(&self) -> Option<(DirectoryId, Version)> {
        get_link_target(self.get_parent_intent().map(|intent| &intent.entry).or(self.entry.as_ref()))
    }

    /// Returns whether the next record may end the link.
    pub fn is_closing(&self) -> bool {
        self.link.min_claim_slot > self.slot
    }

    /// Returns whether a writer with this head may claim its link at the acceptors of `shard`.
    pub fn permits_claim(&self, shard: ShardId) -> bool {
        !self.is_closing() && self.link.grants.contains(shard)
    }

    fn is_transaction_intent(&self) -> bool {
        matches!(self.kind, RecordKind::Intent(_))
    }
}
