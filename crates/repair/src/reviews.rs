//! What earlier passes learned about each hold, and the uptime clock that retention is counted on.

use std::time::Duration;

use meshdrive_core::codec::encode;
use meshdrive_core::content::Holder;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Environment, MonotonicTime, Table};
use meshdrive_core::ids::{Slot, Version};
use meshdrive_swarm::Hold;
use serde::{Deserialize, Serialize};

/// Maps a file key and a tree root to a [`Review`].
const REVIEWS: Table = Table(90);
/// One row: the uptime, summed over all starts.
const UPTIME: Table = Table(91);
/// A new clock starts here, so that a new server can date a copied tree as idle since before its own first start.
const INITIAL_UPTIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Review {
    /// The nonce of the hold that `fence` applies to. A new receipt or copy changes it.
    pub nonce: u64,
    /// The newest version known to name the tree, or 0.
    pub version: Version,
    /// The servers known to hold the tree.
    pub holders: Vec<Holder>,
    /// The uptime at which the tree was first seen not to be the file's newest version.
    pub idle_since: Option<Duration>,
    pub fence: Option<Fence>,
}

/// Bounds the records that can still use the hold's receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fence {
    /// The last slot in which a writer can use them.
    pub last_usable_slot: Slot,
    /// The history up to this version has been searched for the tree.
    pub searched_version: Version,
    /// Whether that search covered `last_usable_slot`.
    pub is_closed: bool,
}

impl Review {
    /// Takes note of `entry`, a decided version that names the tree.
    pub fn add_version(&mut self, entry: &Entry) {
        if entry.version > self.version {
            (self.version, self.idle_since) = (entry.version, None);
            self.fence.take_if(|fence| fence.is_closed);
            entry.content.iter().flat_map(|content| &content.holders).for_each(|&holder| self.set_holder(holder));
        }
    }

    /// Replaces what is known of the server of `holder`. A holder without stripes is forgotten.
    pub fn set_holder(&mut self, holder: Holder) {
        self.holders.retain(|other| other.peer != holder.peer);
        self.holders.extend((holder.stripes.0 != 0).then_some(holder));
    }
}

/// A hold on its way through one pass.
pub(crate) struct ReviewedHold {
    pub hold: Hold,
    pub review: Review,
    /// The value that needs no write: the stored one, or one that follows from the file's head alone.
    pub unchanged_review: Review,
}

pub(crate) struct ReviewTable {
    environment: Environment,
    uptime_at_start: Duration,
    start_time: MonotonicTime,
}

fn build_key(hold: &Hold) -> Vec<u8> {
    encode(&(hold.file_key, hold.root))
}

impl ReviewTable {
    pub fn open(environment: Environment) -> Self {
        let is_new = environment.database.scan_prefix::<Review>(REVIEWS, &[], None, 1).is_empty();
        let uptime_at_start = environment.database.get_value(UPTIME, &[]).unwrap_or_default();
        let uptime_at_start = if is_new { INITIAL_UPTIME.max(uptime_at_start) } else { uptime_at_start };
        environment.database.put_value(UPTIME, [], &uptime_at_start);
        Self { start_time: environment.get_time(), environment, uptime_at_start }
    }

    /// Returns how long this server has run, plus a constant. A crash, a suspend or an old disk can only make it too low.
    pub fn get_uptime(&self) -> Duration {
        self.uptime_at_start + (self.environment.get_time() - self.start_time)
    }

    pub fn store_uptime(&self) {
        self.environment.database.put_value(UPTIME, [], &self.get_uptime());
    }

    /// Returns how long the tree of `review` has not been the file's newest version.
    pub fn get_idle_duration(&self, review: &Review) -> Option<Duration> {
        review.idle_since.map(|since| self.get_uptime().saturating_sub(since))
    }

    pub fn load_review(&self, hold: Hold) -> ReviewedHold {
        let mut review: Review = self.environment.database.get_value(REVIEWS, &build_key(&hold)).unwrap_or_default();
        if review.nonce != hold.nonce {
            // Only a newer version restarts the retention of a version. If copies did, holders that ask each other for
            // a tree that has expired elsewhere would keep it forever.
            let idle_since = review.idle_since.filter(|_| review.version > 0);
            review = Review { nonce: hold.nonce, idle_since, fence: None, ..review };
        }
        ReviewedHold { hold, unchanged_review: review.clone(), review }
    }

    pub fn store_review(&self, reviewed: &ReviewedHold) {
        if reviewed.review != reviewed.unchanged_review {
            self.environment.database.put_value(REVIEWS, build_key(&reviewed.hold), &reviewed.review);
        }
    }

    /// Takes over what another holder knows: that `version` names the tree, and has been idle for `idle_duration`.
    pub fn adopt_version(&self, review: &mut Review, version: Version, idle_duration: Option<Duration>) {
        if version > review.version {
            review.idle_since = idle_duration.map(|duration| self.get_uptime().saturating_sub(duration));
            (review.version, review.fence) = (version, None);
        }
    }

    pub fn delete_review(&self, hold: &Hold) {
        self.environment.database.delete_value(REVIEWS, build_key(hold));
    }
}
