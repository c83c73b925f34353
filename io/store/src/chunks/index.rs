//! Where each object is, and how much of each pack is in use. Memory holds one entry a pack, and none an object.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use meshdrive_core::chunk_store::{Retention, Usage};
use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::ids::ObjectId;
use serde::{Deserialize, Serialize};

use super::member_lists::MemberLists;
use super::pack_directory::{Extent, PackId};

/// Object ID to [`Location`].
pub(super) const LOCATIONS: Table = Table(50);
/// The rows of [`LOCATIONS`] that are pinned, so that listing pins does not scan a server's replicas.
pub(super) const PINNED_LOCATIONS: Table = Table(51);
/// The rows of [`LOCATIONS`] that are quarantined.
pub(super) const QUARANTINED_LOCATIONS: Table = Table(55);
/// Pack and offset to object ID.
const PACK_MEMBERS: Table = Table(52);
/// Pack to its ID and [`PackStatistics`].
const PACKS: Table = Table(53);
/// Pack to the change time of its file, when that was known to be intact.
pub(super) const PACK_CHANGE_TIMES: Table = Table(56);
/// The row with an empty key counts the losses of retained objects. The keys of the other rows follow.
const LOSSES: Table = Table(54);
/// Lists the packs with retained objects that were too short at the last start, and their lengths.
const INCOMPLETE_PACKS_KEY: [u8; 1] = [0];
/// Has a pack ID above those of all removed packs. A disk that was left out may still have their files.
const NEXT_PACK_KEY: [u8; 1] = [1];
/// Exists from the loss of the index, or of a part of it, until [`Index::finish_import`].
const IMPORT_KEY: [u8; 1] = [2];

/// The bit of [`Location::retention_mask`] that marks a quarantined copy.
const QUARANTINE_BIT: u8 = 0x80;

/// A pack takes no more objects at this length. It bounds the work of one sync or one compaction.
const MAX_PACK_BYTES: u64 = 16 << 20;
/// Eviction drops whole packs, so a small quota is divided into this many.
const MIN_CACHE_PACK_COUNT: u64 = 8;
/// Keeps a quota near zero from giving each object a file.
const MIN_PACK_BYTES: u64 = 32 << 10;
/// Compacting a pack on a full disk copies it into the reserve, so a small reserve is divided into this many.
const MIN_RESERVE_PACK_COUNT: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Location {
    pub extent: Extent,
    /// The bits of each [`Retention`] in force. If any is set, `extent` was synced before this row was written, and
    /// [`QUARANTINE_BIT`] may be set too.
    pub retention_mask: u8,
}

impl Location {
    pub fn is_retained(self) -> bool {
        self.retention_mask != 0
    }

    pub fn has_retention(self, retention: Retention) -> bool {
        self.retention_mask & retention as u8 != 0
    }

    /// Returns whether the last read of this retained copy has failed. It does not count as stored, but keeps its bytes.
    pub fn is_quarantined(self) -> bool {
        self.retention_mask & QUARANTINE_BIT != 0
    }

    pub fn with_quarantine(self, is_quarantined: bool) -> Self {
        let bit = if is_quarantined { QUARANTINE_BIT } else { 0 };
        Self { retention_mask: self.retention_mask & !QUARANTINE_BIT | bit, ..self }
    }

    /// Returns this location without `retention`, or `None` if that leaves nothing worth caching.
    pub fn without_retention(self, retention: Retention) -> Option<Self> {
        let retention_mask = self.retention_mask & !(retention as u8);
        (retention_mask != QUARANTINE_BIT).then_some(Self { retention_mask, ..self })
    }
}

/// Each class appends to its own pack, so that syncing one never writes another's data.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WriteClass {
    Cache,
    /// Linux serializes the writes to one file, so a backlog of cache entries is spread over further packs.
    OverflowCache(u8),
    SmallDurable,
    BulkDurable,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct PackStatistics {
    /// Allocated bytes, including those of objects that moved or were dropped.
    pub length: u64,
    pub usage: Usage,
    /// Whether an object of the pack was ever retained.
    pub was_retained: bool,
}

#[derive(Default)]
pub(super) struct Pack {
    pub statistics: PackStatistics,
    /// The length of the file at startup, for a pack of an earlier run.
    pub recovered_length: Option<u64>,
    /// Whether a crash or a failed sync may have damaged the objects that are not retained.
    pub needs_verification: bool,
    /// Whether the members are leaving, so that none may be retained in place.
    pub is_being_reclaimed: bool,
    /// The members that are quarantined. The pack is not reclaimed while it has any.
    pub quarantined_count: u64,
    /// The value of [`Index::retention_change_count`] that must be durable before the file is deleted.
    pub last_relocation: u64,
    /// Each operation that will add objects to the pack holds a clone, which prevents the pack's reclamation.
    pub reservation: Arc<()>,
}

pub(super) struct Index {
    database: Arc<dyn Database>,
    pub packs: BTreeMap<PackId, Pack>,
    open_packs: BTreeMap<WriteClass, PackId>,
    /// The packs of this run with retained objects whose change times are not recorded yet.
    pub unrecorded_packs: BTreeSet<PackId>,
    next_pack: PackId,
    max_pack_bytes: u64,
    pub cache_pack_bytes: u64,
    /// Counts the writes that a receipt may depend on. It starts at 1, which stands for those of earlier runs.
    pub retention_change_count: u64,
}

fn build_member_key(extent: Extent) -> Vec<u8> {
    [extent.pack.to_be_bytes(), extent.offset.to_be_bytes()].concat()
}

impl Index {
    pub fn load(database: Arc<dyn Database>, file_lengths: &BTreeMap<PackId, u64>, cache_quota: u64) -> Self {
        let rows = database.scan_prefix::<(PackId, PackStatistics)>(PACKS, &[], None, usize::MAX);
        let load_pack = |(_, (id, statistics)): (_, (PackId, PackStatistics))| {
            let recovered_length = Some(file_lengths.get(&id).copied().unwrap_or(0));
            let last_relocation = statistics.was_retained.into();
            (id, Pack { statistics, recovered_length, needs_verification: true, last_relocation, ..Pack::default() })
        };
        let mut packs: BTreeMap<_, _> = rows.into_iter().map(load_pack).collect();
        for (_, location) in database.iterate_prefix::<Location>(QUARANTINED_LOCATIONS, Vec::new()) {
            packs.entry(location.extent.pack).or_default().quarantined_count += 1;
        }
        let next_pack = packs.keys().chain(file_lengths.keys()).max().map_or(0, |last| last + 1);
        Self {
            next_pack: next_pack.max(database.get_value(LOSSES, &NEXT_PACK_KEY).unwrap_or(0)),
            database,
            unrecorded_packs: BTreeSet::new(),
            packs,
            open_packs: BTreeMap::new(),
            max_pack_bytes: MAX_PACK_BYTES,
            cache_pack_bytes: (cache_quota / MIN_CACHE_PACK_COUNT).clamp(MIN_PACK_BYTES, MAX_PACK_BYTES),
            retention_change_count: 1,
        }
    }

    /// Derives the other tables from [`LOCATIONS`], and deletes its rows that do not fit the files. A store with member lists
    /// then imports the missing ones.
    pub fn rebuild(database: Arc<dyn Database>, file_lengths: &BTreeMap<PackId, u64>) {
        database.put_value(LOSSES, IMPORT_KEY, &());
        let mut index = Self::load(database.clone(), file_lengths, 0);
        for (key, location) in database.iterate_prefix::<Location>(LOCATIONS, Vec::new()) {
            let Location { extent, .. } = location;
            let statistics = &mut index.get_pack(extent.pack).statistics;
            statistics.length = file_lengths.get(&extent.pack).copied().unwrap_or(0);
            // An old row may name a deleted pack whose number was used again.
            let used_bytes = statistics.usage.retained_bytes + statistics.usage.cached_bytes;
            let is_plausible = extent.offset.max(used_bytes) + extent.length <= statistics.length
                && database.get(PACK_MEMBERS, &build_member_key(extent)).is_none();
            match key[..].try_into() {
                Ok(id) if is_plausible => index.replace_location(ObjectId(id), None, Some(location)),
                _ => database.delete_value(LOCATIONS, key),
            }
        }
    }

    /// If `database` has lost its index or a part of it, retains the objects that `lists` name in the packs as replicas.
    pub fn import_members(
        database: Arc<dyn Database>,
        file_lengths: &BTreeMap<PackId, u64>,
        lists: &MemberLists,
    ) -> io::Result<()> {
        let has_packs = !database.scan_prefix::<(PackId, PackStatistics)>(PACKS, &[], None, 1).is_empty();
        if has_packs && !Self::has_imported_members(&*database) {
            return Ok(());
        }
        let mut index = Self::load(database.clone(), file_lengths, 0);
        for (&pack, &length) in file_lengths {
            for (id, extent) in lists.read_members(pack, length)? {
                let old = index.get_location(id);
                let member = database.get_value::<ObjectId>(PACK_MEMBERS, &build_member_key(extent));
                if !old.is_some_and(Location::is_retained) && member.is_none_or(|member| member == id) {
                    // It precedes the rows, so that a crash repeats the import.
                    database.put_value(LOSSES, IMPORT_KEY, &());
                    index.get_pack(pack).statistics.length = length;
                    index.replace_location(
                        id,
                        old,
                        Some(Location { extent, retention_mask: Retention::Replica as u8 }),
                    );
                }
            }
        }
        Ok(())
    }

    pub fn has_imported_members(database: &(dyn Database + 'static)) -> bool {
        database.get(LOSSES, &IMPORT_KEY).is_some()
    }

    pub fn finish_import(database: &(dyn Database + 'static)) {
        database.delete_value(LOSSES, IMPORT_KEY);
    }

    /// Makes new packs small enough to be compacted within `reserve_bytes`, unless that is 0.
    pub fn limit_pack_length(&mut self, reserve_bytes: u64) {
        if reserve_bytes > 0 {
            self.max_pack_bytes = (reserve_bytes / MIN_RESERVE_PACK_COUNT).clamp(MIN_PACK_BYTES, MAX_PACK_BYTES);
            self.cache_pack_bytes = self.cache_pack_bytes.min(self.max_pack_bytes);
        }
    }

    pub fn read_loss_count(database: &(dyn Database + 'static)) -> u64 {
        database.get_value(LOSSES, &[]).unwrap_or(0)
    }

    /// Counts a loss if a pack with retained objects has become too short. Returns whether any such pack is too short.
    pub fn check_pack_lengths(&self) -> bool {
        let is_incomplete = |pack: &Pack| {
            pack.statistics.usage.retained_bytes > 0 && pack.recovered_length < Some(pack.statistics.length)
        };
        let packs = self.packs.iter().filter(|(_, pack)| is_incomplete(pack));
        let packs: Vec<_> = packs.map(|(&id, pack)| (id, pack.recovered_length)).collect();
        let known_packs: Vec<_> = self.database.get_value(LOSSES, &INCOMPLETE_PACKS_KEY).unwrap_or_default();
        if packs != known_packs {
            let mut batch = WriteBatch::default();
            batch.put(LOSSES, INCOMPLETE_PACKS_KEY, &packs);
            if packs.iter().any(|pack| !known_packs.contains(pack)) {
                self.count_loss(&mut batch);
            }
            self.database.write(batch);
        }
        !packs.is_empty()
    }

    fn count_loss(&self, batch: &mut WriteBatch) {
        batch.put(LOSSES, [], &(Self::read_loss_count(&*self.database) + 1));
    }

    pub fn get_pack(&mut self, pack: PackId) -> &mut Pack {
        self.packs.entry(pack).or_default()
    }

    pub fn get_location(&self, id: ObjectId) -> Option<Location> {
        self.database.get_value(LOCATIONS, &id.0)
    }

    /// Returns `false` if the pack's file was missing at startup, or ended before the end of `extent`.
    pub fn is_within_file(&self, extent: Extent) -> bool {
        let end = extent.offset + extent.length;
        self.packs.get(&extent.pack).is_some_and(|pack| pack.recovered_length.is_none_or(|length| end <= length))
    }

    /// Returns `false` if the bytes at `location` are known to be missing or damaged.
    pub fn is_usable(&self, location: Location) -> bool {
        !location.is_quarantined() && self.is_within_file(location.extent)
    }

    pub fn list_members(database: &(dyn Database + 'static), pack: PackId) -> Vec<ObjectId> {
        let rows = database.scan_prefix(PACK_MEMBERS, &pack.to_be_bytes(), None, usize::MAX);
        rows.into_iter().map(|(_, id)| id).collect()
    }

    /// Allocates `length` bytes at the end of the open pack of `class`, and returns them with the pack's reservation.
    pub fn allocate_extent(&mut self, class: WriteClass, length: u64) -> (Extent, Arc<()>) {
        let id = *self.open_packs.entry(class).or_insert(self.next_pack);
        self.next_pack = self.next_pack.max(id + 1);
        let max_length = if class == WriteClass::Cache { self.cache_pack_bytes } else { self.max_pack_bytes };
        let pack = self.get_pack(id);
        let (extent, reservation) =
            (Extent { pack: id, offset: pack.statistics.length, length }, pack.reservation.clone());
        pack.statistics.length += length;
        if pack.statistics.length >= max_length {
            self.seal_pack(id);
        }
        (extent, reservation)
    }

    pub fn is_sealed(&self, pack: PackId) -> bool {
        !self.open_packs.values().any(|&open_pack| open_pack == pack)
    }

    /// Returns whether `class` appends to `pack`.
    pub fn is_open_for(&self, class: WriteClass, pack: PackId) -> bool {
        self.open_packs.get(&class) == Some(&pack)
    }

    /// Ends allocation in `pack`.
    pub fn seal_pack(&mut self, pack: PackId) {
        self.open_packs.retain(|_, open_pack| *open_pack != pack);
    }

    /// Changes the location of `id` from `old`, its current one, to `new`, in all tables at once.
    pub fn replace_location(&mut self, id: ObjectId, old: Option<Location>, new: Option<Location>) {
        let mut batch = WriteBatch::default();
        self.retention_change_count += u64::from(new.is_some_and(Location::is_retained));
        let retention_change_count = self.retention_change_count;
        if let Some(old) = old {
            if old.is_retained() && !old.is_quarantined() && new.is_none_or(Location::is_quarantined) {
                self.count_loss(&mut batch);
            }
            batch.delete(LOCATIONS, id.0);
            batch.delete(PACK_MEMBERS, build_member_key(old.extent));
            if old.has_retention(Retention::Pin) {
                batch.delete(PINNED_LOCATIONS, id.0);
            }
            let pack = self.get_pack(old.extent.pack);
            if old.is_quarantined() {
                batch.delete(QUARANTINED_LOCATIONS, id.0);
                pack.quarantined_count -= 1;
            }
            *get_counter(&mut pack.statistics.usage, old) -= old.extent.length;
            if old.is_retained() && new.is_some_and(|new| new.extent != old.extent) {
                pack.last_relocation = retention_change_count;
            }
            batch.put(PACKS, old.extent.pack.to_be_bytes(), &(old.extent.pack, pack.statistics));
        }
        if let Some(new) = new {
            batch.put(LOCATIONS, id.0, &new);
            batch.put(PACK_MEMBERS, build_member_key(new.extent), &id);
            if new.has_retention(Retention::Pin) {
                batch.put(PINNED_LOCATIONS, id.0, &new);
            }
            if new.is_quarantined() {
                batch.put(QUARANTINED_LOCATIONS, id.0, &new);
                self.get_pack(new.extent.pack).quarantined_count += 1;
            }
            if new.is_retained() && self.get_pack(new.extent.pack).recovered_length.is_none() {
                self.unrecorded_packs.insert(new.extent.pack);
            }
            let statistics = &mut self.get_pack(new.extent.pack).statistics;
            *get_counter(&mut statistics.usage, new) += new.extent.length;
            statistics.was_retained |= new.is_retained();
            batch.put(PACKS, new.extent.pack.to_be_bytes(), &(new.extent.pack, *statistics));
        }
        self.database.write(batch);
    }

    /// Forgets `pack`, which has no members.
    pub fn remove_pack(&mut self, pack: PackId) {
        self.packs.remove(&pack);
        self.unrecorded_packs.remove(&pack);
        let mut batch = WriteBatch::default();
        [PACKS, PACK_CHANGE_TIMES].into_iter().for_each(|table| batch.delete(table, pack.to_be_bytes()));
        batch.put(LOSSES, NEXT_PACK_KEY, &self.next_pack);
        self.database.write(batch);
    }
}

fn get_counter(usage: &mut Usage, location: Location) -> &mut u64 {
    if location.is_retained() { &mut usage.retained_bytes } else { &mut usage.cached_bytes }
}
