//! Notices that a version and the move of a directory above it have arrived in the opposite order of their saves.
//!
//! The version was then matched against the watched paths at a path that it did not have when it was saved. The two are
//! in different logs, so only their writers' clocks order them.

use std::collections::BTreeMap;

use meshdrive_core::entry::{Entry, EntryKind, Manifest};
use meshdrive_core::ids::{DirectoryId, FileKey, PeerId};
use parking_lot::Mutex;

use crate::gossip::context::Context;

/// A record that is handled further than this from its timestamp was delayed, or the clocks differ.
const MAX_PROMPT_DELAY_NS: u64 = 2_000_000_000;
/// The assumed difference between the clock of such a record's writer and that of any other peer.
const MAX_CLOCK_ERROR_NS: i64 = 60_000_000_000;
/// Bounds [`RecentVersions`]. Reaching it drops the older half.
const MAX_LOCATION_COUNT: usize = 32_768;

/// When a version was saved, and by whose clock.
#[derive(Clone, Copy)]
pub(crate) struct SaveTime {
    pub saved_ns: i64,
    author: PeerId,
}

impl SaveTime {
    pub fn new(entry: &Entry, manifest: &Manifest) -> Self {
        Self { saved_ns: manifest.saved_ns, author: entry.author }
    }

    /// Returns whether this version is handled, at `now_ns`, about when its writer's clock says that it was saved.
    pub fn is_prompt(self, now_ns: i64) -> bool {
        self.saved_ns.abs_diff(now_ns) <= MAX_PROMPT_DELAY_NS
    }

    /// Returns the latest time by this peer's clock at which this version, which is handled at `now_ns`, may have been saved.
    pub fn estimate_latest_ns(self, now_ns: i64) -> i64 {
        self.saved_ns.saturating_add(if self.is_prompt(now_ns) { 0 } else { MAX_CLOCK_ERROR_NS })
    }

    /// Returns whether this version, which is handled at `now_ns`, may have been saved before `other`.
    pub fn may_precede(self, other: Self, now_ns: i64) -> bool {
        let is_reliable = self.author == other.author || self.is_prompt(now_ns);
        self.saved_ns.saturating_sub(if is_reliable { 0 } else { MAX_CLOCK_ERROR_NS }) < other.saved_ns
    }
}

/// Returns the ID of the directory that `entry` has moved to its log, if it is such a version.
pub(crate) fn get_moved_directory(entry: &Entry) -> Option<DirectoryId> {
    entry.directory_id.filter(|_| entry.kind == EntryKind::Directory && entry.transaction.is_some())
}

impl Context {
    /// Returns `None` if this peer lacks the key of `entry`, or its manifest is damaged.
    pub fn open_manifest(&self, file_key: FileKey, entry: &Entry) -> Option<Manifest> {
        entry.manifest.open(&self.roster.get_drive_key(entry.manifest.key_version)?, (file_key, entry.version)).ok()
    }

    pub fn read_save_time(&self, file_key: FileKey, entry: &Entry) -> Option<SaveTime> {
        Some(SaveTime::new(entry, &self.open_manifest(file_key, entry)?))
    }
}

/// Maps a directory, and the time of its entry at one location, to what was handled there.
type LocationMap<V> = BTreeMap<(DirectoryId, i64), V>;

/// Drops the older half of a full `map`.
fn limit_length<V>(map: &mut LocationMap<V>, get_time_ns: impl Fn(&V) -> i64) {
    if map.len() >= MAX_LOCATION_COUNT {
        let median_ns = *Vec::from_iter(map.values().map(&get_time_ns)).select_nth_unstable(MAX_LOCATION_COUNT / 2).1;
        map.retain(|_, value| get_time_ns(value) > median_ns);
    }
}

/// The handled moves of directories, each with the time of its handling and a description `T` of its destination.
///
/// A task may read a location before a move and record it afterwards. So it first calls [`RecentVersions::record_version`] and
/// then [`Self::list_destinations`], and the task of a move first calls [`Self::record_move`]. One of them sees the other.
pub(crate) struct RecentMoves<T>(Mutex<LocationMap<(SaveTime, i64, T)>>);

impl<T: Clone> RecentMoves<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn record_move(&self, directory: DirectoryId, time: SaveTime, now_ns: i64, destination: T) {
        let mut moves = self.0.lock();
        limit_length(&mut moves, |(time, ..)| time.saved_ns);
        moves.insert((directory, time.saved_ns), (time, now_ns, destination));
    }

    /// Returns where `directory` may have been moved after its entry of `location_time`, and before a version of `time`.
    pub fn list_destinations(&self, directory: DirectoryId, location_time: SaveTime, time: SaveTime) -> Vec<T> {
        let moves = self.0.lock();
        let later = moves.range((directory, location_time.saved_ns.saturating_add(1))..=(directory, i64::MAX));
        let earlier = later.filter(|(_, (move_time, handled_ns, _))| move_time.may_precede(time, *handled_ns));
        earlier.map(|(_, (.., destination))| destination.clone()).collect()
    }
}

/// The versions that were handled below one directory at one location.
struct HandledVersions<T> {
    newest: SaveTime,
    /// The latest time by this peer's clock at which one of them may have been saved.
    latest_ns: i64,
    has_several_authors: bool,
    location: T,
}

impl<T> HandledVersions<T> {
    /// Returns whether one of them may follow the move of `move_time`, whatever the difference of the writers' clocks.
    fn may_follow_on_other_clock(&self, move_time: SaveTime, now_ns: i64) -> bool {
        // The timestamp of a move that is not prompt gives no lower bound for its time by this peer's clock.
        (self.has_several_authors || self.newest.author != move_time.author)
            && (!move_time.is_prompt(now_ns) || move_time.saved_ns < self.latest_ns)
    }
}

/// The versions that were handled below each directory at each of its locations, with a description `T` of that.
pub(crate) struct RecentVersions<T>(Mutex<LocationMap<HandledVersions<T>>>);

impl<T: Clone> RecentVersions<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// Records a version of `time` that is handled at `now_ns` below `directory`, whose own entry is of `location_time`.
    pub fn record_version(
        &self,
        directory: DirectoryId,
        location_time: SaveTime,
        time: SaveTime,
        now_ns: i64,
        location: &T,
    ) {
        let mut versions = self.0.lock();
        limit_length(&mut versions, |handled| handled.newest.saved_ns);
        let latest_ns = if time.is_prompt(now_ns) { time.saved_ns } else { now_ns };
        let build_first =
            || HandledVersions { newest: time, latest_ns, has_several_authors: false, location: location.clone() };
        let handled = versions.entry((directory, location_time.saved_ns)).or_insert_with(build_first);
        handled.latest_ns = handled.latest_ns.max(latest_ns);
        handled.has_several_authors |= handled.newest.author != time.author;
        if handled.newest.saved_ns < time.saved_ns {
            (handled.newest, handled.location) = (time, location.clone());
        }
    }

    /// Returns the locations of `directory` at which any version was handled.
    pub fn list_locations(&self, directory: DirectoryId) -> Vec<T> {
        let versions = self.0.lock();
        versions
            .range((directory, i64::MIN)..=(directory, i64::MAX))
            .map(|(_, handled)| handled.location.clone())
            .collect()
    }

    /// Returns the earlier locations of `directory` at which a version was handled that may follow its move.
    pub fn list_outdated_locations(&self, directory: DirectoryId, move_time: SaveTime, now_ns: i64) -> Vec<T> {
        let versions = self.0.lock();
        let is_outdated = |&(&(_, location_ns), handled): &(&(DirectoryId, i64), &HandledVersions<T>)| {
            // With different clocks, an earlier location may have a later timestamp than the move.
            location_ns < move_time.saved_ns && move_time.may_precede(handled.newest, now_ns)
                || location_ns != move_time.saved_ns && handled.may_follow_on_other_clock(move_time, now_ns)
        };
        let locations = versions.range((directory, i64::MIN)..=(directory, i64::MAX));
        locations.filter(is_outdated).map(|(_, handled)| handled.location.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_that_is_recorded_at_an_old_location_finds_the_move_before_it() {
        let (moves, build_time) = (RecentMoves::new(), |saved_ns| SaveTime { saved_ns, author: PeerId(0) });
        moves.record_move(DirectoryId::ROOT, build_time(20), 20, "inbox");
        let list = |location_ns, saved_ns| {
            moves.list_destinations(DirectoryId::ROOT, build_time(location_ns), build_time(saved_ns))
        };
        assert_eq!([list(10, 30), list(10, 15), list(20, 30)], [vec!["inbox"], vec![], vec![]]);
    }
}
