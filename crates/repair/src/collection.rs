//! Decides which holds are no longer needed.
//!
//! A writer uses a receipt only in the two slots after one that was decided when it asked. So if a quorum shows head
//! `n` after a receipt was given, and slot `n + 2` is then decided, the history says for good whether it was used.
//! Clocks decide only when that question is asked.

use std::time::Duration;

use meshdrive_core::entry::Entry;
use meshdrive_core::ids::FileKey;
use meshdrive_core::record::{LogId, Record};
use meshdrive_lease::ConsensusError;

use crate::reviews::{Fence, Review, ReviewedHold};
use crate::{PAGE_LENGTH, Repair, STEP_TIMEOUT};

/// A tree that no version names is kept for the retention period, but within these bounds. Its writer may be waiting
/// for other holders, and would have to ask for the receipts again.
const MIN_UNUSED_LIFETIME: Duration = Duration::from_secs(10);
const MAX_UNUSED_LIFETIME: Duration = Duration::from_secs(3600);
/// The second slot lets an appender collect its receipts while its predecessor's record is still undecided.
const RECEIPT_SLOT_COUNT: u64 = 2;

impl ReviewedHold {
    fn is_named_by(&self, entry: &Entry) -> bool {
        entry.content.as_ref().is_some_and(|content| content.root == self.hold.root)
    }

    /// Returns whether `head` is an intent that names the tree. Only the record after it shows whether it took effect.
    fn is_intended_by(&self, head: Option<&Record>) -> bool {
        head.and_then(Record::get_intent).is_some_and(|intent| self.is_named_by(&intent.entry))
    }

    /// Returns whether the tree is the newest version in `head`, and takes note of that.
    fn match_head(&mut self, head: Option<&Record>) -> bool {
        let Some(entry) = head.and_then(|head| head.entry.as_ref()).filter(|entry| self.is_named_by(entry)) else {
            return false;
        };
        let is_new = self.review == Review { nonce: self.hold.nonce, ..Review::default() };
        self.review.add_version(entry);
        if is_new {
            self.unchanged_review = self.review.clone();
        }
        true
    }

    /// Returns the version above which the history may name the tree without this server knowing.
    fn get_searched_version(&self) -> u64 {
        self.review.fence.map_or(0, |fence| fence.searched_version).max(self.review.version)
    }
}

impl Repair {
    /// Brings the reviews of `holds`, which belong to one file, up to date with its log.
    pub(crate) async fn review_holds(&self, holds: &mut [ReviewedHold]) -> Result<(), ConsensusError> {
        let file_key = holds[0].hold.file_key;
        let log = LogId::File(file_key);
        let local_head = self.heads.get_head(log);
        let mut open_holds: Vec<&mut ReviewedHold> = holds.iter_mut().collect();
        open_holds.retain_mut(|reviewed| {
            !reviewed.match_head(local_head.as_deref().map(|head| &**head))
                && reviewed.review.fence.is_none_or(|fence| !fence.is_closed)
        });
        // An intent that has outlasted a pass was left unsettled by its writer, and may be an acknowledged version.
        let find_due_slot = |reviewed: &ReviewedHold| match reviewed.review.fence? {
            fence if self.is_expired(&reviewed.review) => Some(fence.last_usable_slot),
            _ => local_head.as_ref().filter(|head| reviewed.is_intended_by(Some(head))).map(|head| head.slot + 1),
        };
        if let Some(last_slot) = open_holds.iter().filter_map(|reviewed| find_due_slot(reviewed)).max() {
            for slot in last_slot.saturating_sub(RECEIPT_SLOT_COUNT - 1)..=last_slot {
                self.consensus.fill_slot(log, slot, STEP_TIMEOUT).await?;
            }
        }
        // A version may name the tree before the fence closes, and repair has to know that.
        let version = local_head.map_or(0, |head| head.get_version());
        let is_waiting =
            |fence: Fence| self.heads.get_slot(log) < fence.last_usable_slot && version <= fence.searched_version;
        if open_holds.iter().all(|reviewed| reviewed.review.fence.is_some_and(is_waiting)) {
            return Ok(());
        }
        let head = self.consensus.read_latest(log, STEP_TIMEOUT).await?.head;
        let head: Option<&Record> = head.as_deref().map(|head| &**head);
        self.search_history(file_key, head.map_or(0, Record::get_version), &mut open_holds).await?;
        open_holds.into_iter().for_each(|reviewed| self.advance_fence(reviewed, head));
        Ok(())
    }

    /// Finds the newest version up to `last_version` that names each of `holds`.
    async fn search_history(
        &self,
        file_key: FileKey,
        mut last_version: u64,
        holds: &mut [&mut ReviewedHold],
    ) -> Result<(), ConsensusError> {
        while let Some(searched) = holds.iter().map(|reviewed| reviewed.get_searched_version()).min()
            && searched < last_version
        {
            let first_version = searched.max(last_version.saturating_sub(PAGE_LENGTH as u64)) + 1;
            for entry in self.consensus.read_versions(file_key, first_version..=last_version, STEP_TIMEOUT).await? {
                let named_holds = holds.iter_mut().filter(|reviewed| reviewed.is_named_by(&entry));
                named_holds.for_each(|reviewed| reviewed.review.add_version(&entry));
            }
            last_version = first_version - 1;
        }
        Ok(())
    }

    /// `head` comes from a quorum read that began after the hold was read, and the history is searched up to it.
    fn advance_fence(&self, reviewed: &mut ReviewedHold, head: Option<&Record>) {
        if reviewed.match_head(head) {
            return;
        }
        let head_slot = head.map_or(0, |head| head.slot);
        let earlier_fence = reviewed.review.fence.filter(|_| !reviewed.is_intended_by(head));
        let last_usable_slot = earlier_fence.map_or(head_slot + RECEIPT_SLOT_COUNT, |fence| fence.last_usable_slot);
        let searched_version = head.map_or(0, Record::get_version);
        reviewed.review.fence =
            Some(Fence { last_usable_slot, searched_version, is_closed: head_slot >= last_usable_slot });
        reviewed.review.idle_since.get_or_insert(self.reviews.get_uptime());
    }

    /// Returns whether the local head is an unsettled intent that names the tree of `reviewed`.
    pub(crate) fn is_intended(&self, reviewed: &ReviewedHold) -> bool {
        reviewed.is_intended_by(self.heads.get_head(LogId::File(reviewed.hold.file_key)).as_deref().map(|head| &**head))
    }

    /// Returns whether the tree of `review` has been idle for its whole lifetime.
    pub(crate) fn is_expired(&self, review: &Review) -> bool {
        let retention = self.get_retention();
        let lifetime =
            if review.version > 0 { retention } else { retention.clamp(MIN_UNUSED_LIFETIME, MAX_UNUSED_LIFETIME) };
        self.reviews.get_idle_duration(review).is_some_and(|idle_duration| idle_duration >= lifetime)
    }

    /// Returns whether no retained version names the tree of `review`, and no future one can use its receipts.
    pub(crate) fn is_releasable(&self, review: &Review) -> bool {
        self.is_expired(review) && review.fence.is_some_and(|fence| fence.is_closed)
    }

    pub(crate) fn get_retention(&self) -> Duration {
        Duration::from_secs(self.roster.get_roster().retention_seconds)
    }
}
