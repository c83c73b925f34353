//! Protections that outlive a restart. A holder keeps the objects of a running upload in one, since the writer may
//! have no copy left.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshdrive_core::chunk_store::{Protection, ProtectionCounts};
use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::ids::ObjectId;
use parking_lot::Mutex;

/// The key is an upload's ID and an object's. The value repeats both.
const PROTECTED_OBJECTS: Table = Table(57);

/// The protection of each upload, by its ID.
pub(super) struct UploadProtections(Mutex<BTreeMap<u64, Arc<Protection>>>);

impl UploadProtections {
    /// Restores the stored protections. That must precede the first eviction.
    pub(super) fn load(database: &(dyn Database + 'static), counts: &ProtectionCounts) -> Self {
        let mut protections = BTreeMap::new();
        for (_, (upload_id, id)) in database.iterate_prefix::<(u64, ObjectId)>(PROTECTED_OBJECTS, Vec::new()) {
            protections.entry(upload_id).or_insert_with(|| Arc::new(Protection::new(counts, []))).add(id);
        }
        Self(Mutex::new(protections))
    }

    pub(super) fn protect_upload(&self, upload_id: u64, counts: &ProtectionCounts) -> Arc<Protection> {
        self.0.lock().entry(upload_id).or_insert_with(|| Arc::new(Protection::new(counts, []))).clone()
    }

    pub(super) fn store_protection(&self, database: &(dyn Database + 'static), upload_id: u64, id: ObjectId) {
        let protections = self.0.lock();
        if protections.contains_key(&upload_id) {
            let key = [&upload_id.to_be_bytes()[..], &id.0].concat();
            database.put_value(PROTECTED_OBJECTS, key, &(upload_id, id));
        }
    }

    pub(super) fn list_uploads(&self) -> Vec<u64> {
        self.0.lock().keys().copied().collect()
    }

    pub(super) fn release_upload(&self, database: &(dyn Database + 'static), upload_id: u64) {
        self.0.lock().remove(&upload_id);
        let mut batch = WriteBatch::default();
        for (key, _) in database.iterate_prefix::<(u64, ObjectId)>(PROTECTED_OBJECTS, upload_id.to_be_bytes().into()) {
            batch.delete(PROTECTED_OBJECTS, key);
        }
        database.write(batch);
    }
}
