//! Checks what reads and listings show.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{BootId, DirectoryId, FileKey, PeerId, Version};
use meshdrive_core::interface::Consistency;
use meshdrive_metadata::gossip::{ListedEntry, ReadPolicy, Visibility};

use super::versions::iterate_other_parts;
use super::{CheckResult, Model, Rule, Violation, ensure};
use crate::Services;

/// The lowest version of each file that a read may show, and the rule that requires it.
type LowerBounds = BTreeMap<FileKey, (Version, Rule)>;

/// The bounds of each peer across its restarts, and within each of its runs.
type PeerBounds = BTreeMap<(PeerId, Option<BootId>), LowerBounds>;

#[derive(Default)]
pub struct ReadWatermarks {
    returned: PeerBounds,
    /// Only the versions whose content a client has read or saved. They alone hide a pinned version.
    delivered: PeerBounds,
    pinning_peers: BTreeSet<PeerId>,
}

impl ReadWatermarks {
    /// An old disk has an old pin, and no record of later deliveries.
    pub fn forget_disk(&mut self, peer: PeerId) {
        self.delivered.remove(&(peer, None));
    }
}

fn raise_peer_bounds(bounds: &mut PeerBounds, environment: &Environment, file_key: FileKey, entry: &Entry) {
    for boot_id in [None, Some(environment.boot_id)] {
        raise_bounds(bounds.entry((environment.peer_id, boot_id)).or_default(), file_key, entry);
    }
}

/// What was true when a read began.
pub struct ReadStart {
    time: Duration,
    lower_bounds: LowerBounds,
    /// Whether a pin may supply versions below those that the peer has listed.
    may_use_pin: bool,
}

/// One version of each log.
pub type Cut = BTreeMap<FileKey, Version>;

fn raise_bounds(bounds: &mut LowerBounds, file_key: FileKey, entry: &Entry) {
    let parts =
        iterate_other_parts(entry).map(|(file_key, version)| (file_key, (version, Rule::TransactionsAreAtomic)));
    for (file_key, new_bound) in parts.chain([(file_key, (entry.version, Rule::ReadsAreMonotonic))]) {
        bounds.entry(file_key).and_modify(|bound| *bound = new_bound.max(*bound)).or_insert(new_bound);
    }
}

impl ReadStart {
    fn check_version(&self, services: &Services, file_key: FileKey, version: Version) -> CheckResult {
        match self.lower_bounds.get(&file_key) {
            Some(&(bound, rule)) if version < bound => {
                let peer = services.environment.peer_id;
                Err(Violation::new(rule, format!("peer {peer} shows version {version} of {file_key:?}, below {bound}")))
            }
            _ => Ok(()),
        }
    }
}

impl Model {
    pub fn begin_read(&self, environment: &Environment, policy: ReadPolicy) -> ReadStart {
        let may_use_pin = self.has_pin(environment.peer_id)
            && (policy.consistency == Consistency::Offline || policy.visibility != Visibility::Newest);
        let watermarks = if may_use_pin { &self.watermarks.delivered } else { &self.watermarks.returned };
        let get_watermarks = |boot_id| watermarks.get(&(environment.peer_id, boot_id)).cloned().unwrap_or_default();
        let get_newest = |&file_key| (file_key, (self.get_entries(file_key).len() as Version, Rule::ReadsAreMonotonic));
        let lower_bounds = match policy.consistency {
            Consistency::Latest => self.files.keys().map(get_newest).collect(),
            Consistency::Local => get_watermarks(None),
            Consistency::Offline => get_watermarks(Some(environment.boot_id)),
        };
        ReadStart { time: self.world.get_time(), lower_bounds, may_use_pin }
    }

    pub fn has_pin(&self, peer: PeerId) -> bool {
        self.watermarks.pinning_peers.contains(&peer)
    }

    pub fn add_pin(&mut self, peer: PeerId) {
        self.watermarks.pinning_peers.insert(peer);
    }

    /// Records that a client of the peer has saved `entry` or read its content.
    pub fn add_delivery(&mut self, environment: &Environment, file_key: FileKey, entry: &Entry) {
        raise_peer_bounds(&mut self.watermarks.returned, environment, file_key, entry);
        raise_peer_bounds(&mut self.watermarks.delivered, environment, file_key, entry);
    }

    fn get_entries_through(&self, file_key: FileKey, version: Version) -> &[Entry] {
        &self.get_entries(file_key)[..version as usize]
    }

    pub fn check_decided_entry(&self, file_key: FileKey, entry: &Entry) -> CheckResult {
        let is_decided = self.get_entry(file_key, entry.version) == Some(entry);
        ensure!(
            is_decided,
            OnlyDecidedRecordsAreUsed,
            "an undecided version {} of {file_key:?} is shown",
            entry.version
        );
        Ok(())
    }

    /// Checks a version that has passed the visibility filter since `start_time`.
    pub(super) fn check_visibility(
        &mut self,
        services: &Services,
        start_time: Duration,
        file_key: FileKey,
        entry: &Entry,
    ) -> CheckResult {
        let (peer, version) = (services.environment.peer_id, entry.version);
        self.check_decided_entry(file_key, entry)?;
        let is_readable = services.namespace.open_version(file_key, entry.clone()).is_ok()
            && entry.content.iter().all(|content| services.availability.is_confirmed_since(content.root, start_time));
        ensure!(
            is_readable,
            ReturnedVersionsAreReadable,
            "peer {peer} shows but cannot read version {version} of {file_key:?}"
        );
        // A version builds on all before it, so it reveals their transactions too, and those that their parts build on.
        let (mut cut, mut unvisited) = (Cut::new(), vec![(file_key, version)]);
        while let Some((file_key, version)) = unvisited.pop() {
            let visited_version = cut.entry(file_key).or_default();
            for revealed in self.get_entries_through(file_key, version).to_vec().iter().skip(*visited_version as usize)
            {
                raise_peer_bounds(&mut self.watermarks.returned, &services.environment, file_key, revealed);
                unvisited.extend(iterate_other_parts(revealed));
            }
            *visited_version = version.max(*visited_version);
        }
        self.count_event("shown versions");
        Ok(())
    }

    pub fn check_read(
        &mut self,
        services: &Services,
        start: &ReadStart,
        file_key: FileKey,
        entry: Option<&Entry>,
    ) -> CheckResult {
        entry.map_or(Ok(()), |entry| self.check_visibility(services, start.time, file_key, entry))?;
        start.check_version(services, file_key, entry.map_or(0, |entry| entry.version))
    }

    /// Returns the newest version of each log.
    pub fn capture_cut(&self) -> Cut {
        self.files.keys().map(|&file_key| (file_key, self.get_entries(file_key).len() as Version)).collect()
    }

    /// Checks that no entry of `listing` is newer than `first_cut`, the state when its first entries were returned.
    pub fn check_snapshot(&self, first_cut: &Cut, listing: &[ListedEntry]) -> CheckResult {
        for ListedEntry { file_key, entry, .. } in listing {
            let is_old = first_cut.get(file_key).is_some_and(|&version| entry.version <= version);
            ensure!(is_old, PagesFormSnapshot, "a later page has version {} of {file_key:?}", entry.version);
        }
        Ok(())
    }

    /// Checks that some state with only whole transactions has exactly the names of `listing` in `directory`.
    ///
    /// It raises the lowest candidate until that is such a state. An omitted name may be at any of its tombstones.
    /// With `may_use_pin`, an unavailable name may be at any of its files: a client gets no version for it.
    fn check_whole_transactions(
        &self,
        directory: DirectoryId,
        listing: &[ListedEntry],
        may_use_pin: bool,
    ) -> CheckResult {
        listing.iter().try_for_each(|listed| self.check_decided_entry(listed.file_key, &listed.entry))?;
        // An unavailable tombstone stands for the file that it deletes.
        let get_version =
            |listed: &ListedEntry| listed.entry.version - Version::from(listed.entry.kind == EntryKind::Tombstone);
        let (exact, named): (Vec<_>, Vec<_>) = listing.iter().partition(|listed| listed.is_available || !may_use_pin);
        let listed = Cut::from_iter(exact.into_iter().map(|listed| (listed.file_key, get_version(listed))));
        let named = Cut::from_iter(named.into_iter().map(|listed| (listed.file_key, 1)));
        let (mut cut, mut unvisited) = (Cut::new(), Vec::from_iter(listed.clone().into_iter().chain(named.clone())));
        while let Some((file_key, mut version)) = unvisited.pop() {
            if let Some(&listed_version) = listed.get(&file_key) {
                ensure!(
                    version <= listed_version,
                    TransactionsAreAtomic,
                    "a listing has version {listed_version} of {file_key:?}, and a part that needs version {version}"
                );
            } else if file_key.directory == directory {
                let is_absent = !named.contains_key(&file_key);
                let is_match = |entry: &&Entry| entry.version >= version && entry.is_tombstone() == is_absent;
                let matching = self.get_entries(file_key).iter().find(is_match);
                let verb = if is_absent { "omits" } else { "names" };
                ensure!(
                    matching.is_some(),
                    TransactionsAreAtomic,
                    "a listing {verb} {file_key:?}, and has a part that needs its version {version}"
                );
                version = matching.map_or(version, |matching| matching.version);
            }
            let visited_version = cut.entry(file_key).or_default();
            let new_entries = self.get_entries_through(file_key, version).iter().skip(*visited_version as usize);
            unvisited.extend(new_entries.flat_map(iterate_other_parts));
            *visited_version = version.max(*visited_version);
        }
        Ok(())
    }

    /// Checks all pages of `listing`. They must show the parts of a transaction together.
    pub fn check_listing(
        &mut self,
        services: &Services,
        mut start: ReadStart,
        directory: DirectoryId,
        listing: &[ListedEntry],
    ) -> CheckResult {
        self.check_whole_transactions(directory, listing, start.may_use_pin)?;
        self.count_event("listings");
        for listed in listing.iter().filter(|listed| listed.is_available) {
            self.check_visibility(services, start.time, listed.file_key, &listed.entry)?;
            for revealed in self.get_entries_through(listed.file_key, listed.entry.version) {
                raise_bounds(&mut start.lower_bounds, listed.file_key, revealed);
            }
        }
        for &file_key in self.files.keys().filter(|file_key| file_key.directory == directory) {
            let last_tombstone = self.get_entries(file_key).iter().rfind(|entry| entry.kind == EntryKind::Tombstone);
            match listing.iter().find(|listed| listed.file_key == file_key) {
                Some(listed) if listed.is_available => start.check_version(services, file_key, listed.entry.version)?,
                Some(_) => {}
                None => start.check_version(services, file_key, last_tombstone.map_or(0, |entry| entry.version))?,
            }
        }
        Ok(())
    }
}
