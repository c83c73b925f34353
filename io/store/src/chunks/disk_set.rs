//! Spreads the packs of one peer over several disks.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use meshdrive_platform::open_directory_lock;
use parking_lot::Mutex;

use super::disk::compute_reserve;
use super::pack_directory::{PackDescriptor, PackDirectory, PackId, SystemDirectory};
use crate::OpenError;

/// One directory on each disk. The first disk also holds the metadata, and so the reserve.
pub(super) struct DiskSet {
    disks: Vec<SystemDirectory>,
    /// The index in `disks` of each pack.
    locations: Mutex<HashMap<PackId, usize>>,
    /// A second process would delete the packs that its own index lacks.
    _locks: Vec<File>,
}

impl DiskSet {
    pub fn open(first_disk: SystemDirectory, other_paths: &[PathBuf]) -> Result<Self, OpenError> {
        let (mut disks, mut locks) = (vec![first_disk], Vec::new());
        for path in other_paths {
            let open_disk = || {
                let (disk, lock) = (SystemDirectory::create(path)?, open_directory_lock(path)?);
                lock.try_lock().map_err(io::Error::other).map(|()| (disk, lock))
            };
            let (disk, lock) = open_disk().map_err(|error| OpenError::from_io(path, error))?;
            disks.push(disk);
            locks.push(lock);
        }
        let mut locations = HashMap::new();
        for (index, disk) in disks.iter().enumerate() {
            for pack in disk.list_lengths().map_err(|error| OpenError::from_io(disk.get_path(), error))?.into_keys() {
                // While a disk was left out, a new pack may have got the ID of one of its packs.
                let read_time = |index: usize| fs::metadata(disks[index].get_file_path(pack)).ok()?.modified().ok();
                if locations.get(&pack).is_none_or(|&other| read_time(other) < read_time(index)) {
                    locations.insert(pack, index);
                }
            }
        }
        Ok(Self { disks, locations: locations.into(), _locks: locks })
    }

    fn find_disk(&self, pack: PackId) -> io::Result<&SystemDirectory> {
        Ok(&self.disks[*self.locations.lock().get(&pack).ok_or(io::ErrorKind::NotFound)?])
    }

    /// Returns the total bytes of all disks, and the free bytes of each. Those of the further disks leave out room for the
    /// growth of their open packs.
    fn measure_disks(&self) -> (u64, Vec<u64>) {
        let (totals, mut free_bytes): (Vec<u64>, Vec<u64>) =
            self.disks.iter().map(|disk| disk.measure_space().unwrap_or_default()).unzip();
        let total_bytes = totals.into_iter().fold(0, u64::saturating_add);
        free_bytes[1..].iter_mut().for_each(|bytes| *bytes = bytes.saturating_sub(compute_reserve(total_bytes) / 4));
        (total_bytes, free_bytes)
    }

    /// Returns the disk with the most space outside the reserve, or the first if none has any.
    fn choose_disk(&self) -> usize {
        let (total_bytes, mut free_bytes) = self.measure_disks();
        free_bytes[0] = free_bytes[0].saturating_sub(compute_reserve(total_bytes));
        (0..self.disks.len()).rev().max_by_key(|&index| free_bytes[index]).unwrap_or_default()
    }
}

impl PackDirectory for DiskSet {
    fn get_path(&self) -> &Path {
        self.disks[0].get_path()
    }

    fn get_pack_path(&self, pack: PackId) -> &Path {
        self.find_disk(pack).unwrap_or(&self.disks[0]).get_path()
    }

    fn read_change_time(&self, pack: PackId) -> Option<i64> {
        self.find_disk(pack).ok()?.read_change_time(pack)
    }

    fn measure_space(&self) -> Option<(u64, u64)> {
        let (total_bytes, free_bytes) = self.measure_disks();
        // Without room for metadata, the space on the other disks is of no use.
        let disk_count = if free_bytes[0] < compute_reserve(total_bytes) / 4 { 1 } else { free_bytes.len() };
        (total_bytes > 0).then(|| (total_bytes, free_bytes.into_iter().take(disk_count).fold(0, u64::saturating_add)))
    }

    fn list_lengths(&self) -> io::Result<BTreeMap<PackId, u64>> {
        let packs: Vec<PackId> = self.locations.lock().keys().copied().collect();
        packs.into_iter().map(|pack| Ok((pack, self.read_length(pack)?))).collect()
    }

    fn read_length(&self, pack: PackId) -> io::Result<u64> {
        self.find_disk(pack)?.read_length(pack)
    }

    /// `PackFiles` opens one file at a time, so two calls never create the same pack.
    fn open_file(&self, pack: PackId, may_create: bool) -> io::Result<Box<dyn PackDescriptor>> {
        if may_create && self.find_disk(pack).is_err() {
            let index = self.choose_disk();
            self.locations.lock().insert(pack, index);
        }
        self.find_disk(pack)?.open_file(pack, may_create)
    }

    fn remove_file(&self, pack: PackId) -> io::Result<()> {
        self.find_disk(pack)?.remove_file(pack).map(|()| _ = self.locations.lock().remove(&pack))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.disks.iter().try_for_each(SystemDirectory::sync_names)
    }
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::*;

    #[test]
    fn newer_of_two_packs_with_one_id_counts_and_a_disk_has_one_user() {
        let root = tempfile::tempdir().unwrap();
        let paths = ["first", "second"].map(|name| root.path().join(name));
        let create_disk = |index: usize| SystemDirectory::create(&paths[index]).unwrap();
        for (pack, stale_index) in [(1, 0), (2, 1)] {
            File::create(create_disk(stale_index).get_file_path(pack)).unwrap().set_modified(UNIX_EPOCH).unwrap();
            fs::write(create_disk(1 - stale_index).get_file_path(pack), b"new").unwrap();
        }
        let disks = DiskSet::open(create_disk(0), &paths[1..]).unwrap();
        assert_eq!(disks.list_lengths().unwrap(), [(1, 3), (2, 3)].into());
        assert!(DiskSet::open(create_disk(0), &paths[1..]).is_err());
    }
}
