//! Keeps the records of the roster branches that this peer has left.

use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::{DirectoryId, KeyVersion, RosterVersion};
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Volume;

use super::{RECORDS, REQUESTS, RosterStore};
use crate::error::RosterError;
use crate::genesis::Genesis;
use crate::keys::KeyRing;
use crate::state::LogState;

/// Has a row for the big-endian index of each discarded branch.
const DISCARDED_BRANCHES: Table = Table(13);
/// Maps such an index and a big-endian slot to the record.
const DISCARDED_RECORDS: Table = Table(14);

/// A roster branch that a restore from backups or a recovery has undone.
pub struct DiscardedBranch {
    /// The records that the drive's log lacked when this peer left the branch, oldest first.
    pub records: Vec<Arc<CertifiedRecord>>,
    /// The roster after the last of `records`. It resolves the IDs of members and peers that only this branch has.
    pub roster: Arc<Roster>,
    keys: KeyRing,
}

impl DiscardedBranch {
    /// Like [`RosterStore::get_manifest_key`], on this branch.
    pub fn get_manifest_key(&mut self, directory: DirectoryId, key_version: KeyVersion) -> Option<SecretKey> {
        self.keys.get_manifest_key(&self.roster, directory, key_version)
    }
}

impl RosterStore {
    /// Returns how many roster branches this peer's database has left. It changes only in [`Self::start`].
    pub fn count_discarded_branches(&self) -> u32 {
        self.environment.database.iterate_prefix::<()>(DISCARDED_BRANCHES, Vec::new()).count() as u32
    }

    /// Returns the branch at `index`, which is below [`Self::count_discarded_branches`].
    pub fn load_discarded_branch(&self, index: u32) -> Result<DiscardedBranch, RosterError> {
        let records = self.list_discarded_records(index);
        let (mut log, mut keys) = self.decode_first_state()?;
        for record in self.list_common_records(index, &records).into_iter().chain(records.iter().cloned()) {
            Self::apply_record(&mut log, &mut keys, record)?;
        }
        Ok(DiscardedBranch { records, roster: log.roster, keys })
    }

    /// Returns the roster of the discarded branch at `index`, with those of its volumes that the drive's log lacks.
    pub fn find_undone_volumes(&self, index: u32) -> Option<(Arc<Roster>, Vec<Volume>)> {
        let indexes = index..self.count_discarded_branches();
        let fork_slot = indexes.filter_map(|index| Some(self.list_discarded_records(index).first()?.slot)).min()?;
        let roster = self.load_discarded_branch(index).ok()?.roster;
        let volumes =
            roster.volumes.list_rows().iter().filter(|volume| volume.created_at >= fork_slot).cloned().collect();
        Some((roster, volumes))
    }

    /// Returns all records of the branch at `index` after the first.
    pub(super) fn list_branch_records(&self, index: u32) -> Vec<Arc<CertifiedRecord>> {
        let records = self.list_discarded_records(index);
        [self.list_common_records(index, &records), records].concat()
    }

    fn list_discarded_records(&self, index: u32) -> Vec<Arc<CertifiedRecord>> {
        let rows = self.environment.database.iterate_prefix(DISCARDED_RECORDS, index.to_be_bytes().into());
        rows.map(|(_, record)| record).collect()
    }

    /// Returns the records before `records`, which belong to the branch at `index`. A later branch may have some.
    fn list_common_records(&self, index: u32, records: &[Arc<CertifiedRecord>]) -> Vec<Arc<CertifiedRecord>> {
        let later_indexes = index + 1..self.count_discarded_branches();
        let find_record = |slot| {
            let read_record = |index| self.environment.database.get_value(DISCARDED_RECORDS, &encode_key(index, slot));
            later_indexes.clone().find_map(read_record).or_else(|| self.get_record(slot))
        };
        (2..records.first().map_or(0, |record| record.slot)).filter_map(find_record).collect()
    }

    fn decode_first_state(&self) -> Result<(LogState, KeyRing), RosterError> {
        let ((log, grants), mut keys) = (self.first.decode_state()?, self.keys.lock().create_empty_ring());
        grants.get(self.environment.peer_id.0 as usize).into_iter().for_each(|grant| keys.set_grant(grant));
        Ok((log, keys))
    }

    /// Moves the stored records from the first one that `genesis` contradicts to a discarded branch.
    pub(super) fn discard_forked_records(&self, genesis: &Genesis) {
        let mut pairs =
            genesis.prefix.later_records.iter().map_while(|record| Some((record, self.get_record(record.slot)?)));
        let Some((fork, _)) = pairs.find(|(record, stored)| record.signed.signature != stored.signed.signature) else {
            return;
        };
        tracing::warn!(slot = fork.slot, "the drive has another roster history; discarding this peer's later records");
        let (index, mut batch) = (self.count_discarded_branches(), WriteBatch::default());
        for record in (fork.slot..).map_while(|slot| self.get_record(slot)) {
            batch.delete(RECORDS, record.slot.to_be_bytes());
            batch.delete(REQUESTS, record.request_id.0);
            batch.put(DISCARDED_RECORDS, encode_key(index, record.slot), &record);
        }
        batch.put(DISCARDED_BRANCHES, index.to_be_bytes(), &());
        self.environment.database.write(batch);
    }
}

fn encode_key(index: u32, slot: RosterVersion) -> Vec<u8> {
    [&index.to_be_bytes()[..], &slot.to_be_bytes()].concat()
}
