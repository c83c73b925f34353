//! Verifies the packs that may have changed while a server was stopped.
//!
//! A copy of a running server's files can have holes where a write was in progress. Copying, restoring or editing a file
//! gives it a new change time. So a pack is trusted only if it has the change time that the index has recorded.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshdrive_core::ids::ObjectId;

use super::Packs;
use crate::chunks::PackStore;
use crate::chunks::index::{Index, LOCATIONS, Location, PACK_CHANGE_TIMES};
use crate::chunks::pack_directory::PackId;

impl PackStore {
    /// Reads the unverified packs, which quarantines their damaged objects. It also records the change times of the finished packs.
    pub async fn verify_packs(&self) {
        let packs = self.packs.unverified_packs.lock().clone();
        self.packs.verify_packs(packs).await;
        self.packs.run_blocking(|packs| packs.record_finished_packs()).await;
    }
}

impl Packs {
    /// Finds the unverified packs. It is called at the start.
    pub fn compare_change_times(&self) {
        let index = self.index.lock();
        let retaining_packs = index.packs.iter().filter(|(_, pack)| pack.statistics.usage.retained_bytes > 0);
        let is_changed = |pack: &PackId| {
            let recorded_time = self.database.get_value(PACK_CHANGE_TIMES, &pack.to_be_bytes());
            recorded_time.is_none() || recorded_time != self.files.read_change_time(*pack)
        };
        *self.unverified_packs.lock() = retaining_packs.map(|(&id, _)| id).filter(is_changed).collect();
    }

    pub async fn verify_objects(self: &Arc<Self>, ids: &[ObjectId]) {
        if !self.unverified_packs.lock().is_empty() {
            let find_pack = |&id: &ObjectId| Some(self.find_location(id)?.extent.pack);
            self.verify_packs(ids.iter().filter_map(find_pack).collect()).await;
        }
    }

    async fn verify_packs(self: &Arc<Self>, packs: BTreeSet<PackId>) {
        let is_unverified = |pack: PackId| self.unverified_packs.lock().contains(&pack);
        for pack in packs.into_iter().filter(|&pack| is_unverified(pack)) {
            let _guard = self.verification_lock.lock().await;
            if is_unverified(pack) {
                self.run_blocking(move |packs| packs.verify_pack(pack)).await;
            }
        }
    }

    /// The pack stays unverified after an error that says nothing about its bytes.
    fn verify_pack(&self, pack: PackId) {
        let change_time = self.files.read_change_time(pack);
        let read_extent = |id: ObjectId| {
            let location = self.database.get_value::<Location>(LOCATIONS, &id.0)?;
            (location.is_retained() && location.extent.pack == pack).then_some((id, location.extent))
        };
        let members = Vec::from_iter(Index::list_members(&*self.database, pack).into_iter().filter_map(read_extent));
        if members.iter().any(|&(id, _)| self.read_object(id).is_err()) {
            return;
        }
        // An earlier release wrote no list, and a copy may have an old one.
        let is_listed = self.files.member_lists.as_ref().is_some_and(|lists| {
            let result = lists.replace_members(pack, members.into_iter());
            result.inspect_err(|error| self.disk.record_error("write a list of members", None, error)).is_ok()
        });
        self.record_change_time(pack, change_time.filter(|_| is_listed));
        self.unverified_packs.lock().remove(&pack);
    }

    fn record_finished_packs(&self) {
        let mut index = self.index.lock();
        let is_finished = |&id: &PackId| {
            index.is_sealed(id) && index.packs.get(&id).is_none_or(|pack| Arc::strong_count(&pack.reservation) == 1)
        };
        let packs = Vec::from_iter(index.unrecorded_packs.iter().copied().filter(is_finished));
        packs.iter().for_each(|pack| _ = index.unrecorded_packs.remove(pack));
        drop(index);
        packs.into_iter().for_each(|pack| self.record_change_time(pack, self.files.read_change_time(pack)));
    }

    pub fn record_change_time(&self, pack: PackId, change_time: Option<i64>) {
        let index = self.index.lock();
        if let Some(change_time) = change_time.filter(|_| index.packs.contains_key(&pack)) {
            self.database.put_value(PACK_CHANGE_TIMES, pack.to_be_bytes(), &change_time);
        }
    }
}
