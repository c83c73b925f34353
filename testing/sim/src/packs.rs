//! The pack files below each peer's chunk store. A crash loses unsynced writes, and files whose names are unsynced.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use meshdrive_simenv::World;
use meshdrive_store::{PackDescriptor, PackDirectory, PackId};
use parking_lot::Mutex;

use crate::random::Distributions;

const DISK_BYTES: u64 = 1 << 40;

#[derive(Clone, Default)]
struct PackFile {
    bytes: Vec<u8>,
    is_name_synced: bool,
    unsynced_ranges: Vec<Range<usize>>,
    /// The writes that a crash has replaced by zeros.
    lost_ranges: Vec<Range<usize>>,
}

/// The files of one peer. The default is an empty directory.
#[derive(Clone, Default)]
pub struct PackImage(BTreeMap<PackId, PackFile>);

#[derive(Default)]
struct State {
    image: PackImage,
    is_full: bool,
}

/// The directory of one peer. It outlives the peer's processes, and clones share it.
#[derive(Clone, Default)]
pub struct SimulatedPacks(Arc<Mutex<State>>);

impl SimulatedPacks {
    /// Loses none, some or all of what is unsynced, and makes the rest durable.
    pub fn lose_unsynced_writes(&self, world: &World) {
        let loss_probability = world.generate_choice(&[0.0, 0.5, 1.0]);
        self.0.lock().image.0.retain(|_, file| {
            for range in std::mem::take(&mut file.unsynced_ranges).into_iter().rev() {
                if world.generate_bool(loss_probability) {
                    file.bytes[range.clone()].fill(0);
                    if range.end == file.bytes.len() && world.generate_bool(0.5) {
                        file.bytes.truncate(range.start);
                    }
                    file.lost_ranges.push(range);
                }
            }
            std::mem::replace(&mut file.is_name_synced, true) || !world.generate_bool(loss_probability)
        });
    }

    /// Makes everything durable, as an operating system does within seconds.
    pub fn write_back(&self) {
        for file in self.0.lock().image.0.values_mut() {
            (file.unsynced_ranges, file.is_name_synced) = (Vec::new(), true);
        }
    }

    pub fn create_snapshot(&self) -> PackImage {
        self.0.lock().image.clone()
    }

    pub fn restore_snapshot(&self, image: PackImage) {
        self.0.lock().image = image;
    }

    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// Passes `range` of `pack` to `read` if it would survive a power loss.
    pub fn read_durable<T>(&self, pack: PackId, range: Range<usize>, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let state = self.0.lock();
        let file = state.image.0.get(&pack).filter(|file| file.is_name_synced)?;
        let mut volatile_ranges = file.unsynced_ranges.iter().chain(&file.lost_ranges);
        let is_volatile = volatile_ranges.any(|other| other.start < range.end && range.start < other.end);
        file.bytes.get(range).filter(|_| !is_volatile).map(read)
    }

    fn update_file<T>(&self, pack: PackId, update: impl FnOnce(&mut PackFile) -> T) -> io::Result<T> {
        self.0.lock().image.0.get_mut(&pack).map(update).ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl PackDirectory for SimulatedPacks {
    fn get_path(&self) -> &Path {
        Path::new("")
    }

    fn measure_space(&self) -> Option<(u64, u64)> {
        Some((DISK_BYTES, if self.0.lock().is_full { 0 } else { DISK_BYTES }))
    }

    fn list_lengths(&self) -> io::Result<BTreeMap<PackId, u64>> {
        Ok(self.0.lock().image.0.iter().map(|(&pack, file)| (pack, file.bytes.len() as u64)).collect())
    }

    fn read_length(&self, pack: PackId) -> io::Result<u64> {
        self.update_file(pack, |file| file.bytes.len() as u64)
    }

    fn open_file(&self, pack: PackId, may_create: bool) -> io::Result<Box<dyn PackDescriptor>> {
        if may_create {
            self.0.lock().image.0.entry(pack).or_default();
        }
        self.update_file(pack, |_| Box::new(Descriptor { packs: self.clone(), pack }) as _)
    }

    fn remove_file(&self, pack: PackId) -> io::Result<()> {
        self.0.lock().image.0.remove(&pack).map(drop).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.lock().image.0.values_mut().for_each(|file| file.is_name_synced = true);
        Ok(())
    }
}

struct Descriptor {
    packs: SimulatedPacks,
    pack: PackId,
}

impl PackDescriptor for Descriptor {
    fn read_length(&self) -> io::Result<u64> {
        self.packs.read_length(self.pack)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let range = offset as usize..offset as usize + buffer.len();
        let copy = |file: &mut PackFile| file.bytes.get(range).map(|bytes| buffer.copy_from_slice(bytes));
        self.packs.update_file(self.pack, copy)?.ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.packs.0.lock().is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let range = offset as usize..offset as usize + bytes.len();
        self.packs.update_file(self.pack, |file| {
            file.bytes.resize(file.bytes.len().max(range.end), 0);
            file.bytes[range.clone()].copy_from_slice(bytes);
            file.unsynced_ranges.push(range);
        })
    }

    fn sync_writes(&self) -> io::Result<()> {
        self.packs.update_file(self.pack, |file| file.unsynced_ranges.clear())
    }
}
