//! The system calls on pack files. The simulator implements them on files that lose unsynced writes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use meshdrive_platform::{FileExt, get_path_status, sync_directory};
use serde::{Deserialize, Serialize};

use crate::blocking::run_disk_call;
use crate::directory::create_durable_directory;

/// Carries the format version of the packs and of their index tables.
const FILE_SUFFIX: &str = ".pack1";

/// Rises with each new pack, so it orders packs by age.
pub type PackId = u64;

/// The directory that holds the packs of one peer.
pub trait PackDirectory: Send + Sync {
    /// Returns its location, beside which the store keeps auxiliary files.
    fn get_path(&self) -> &Path;
    /// Returns the directory that has the file of `pack`.
    fn get_pack_path(&self, _pack: PackId) -> &Path {
        self.get_path()
    }
    /// Returns the time of the last change to the file of `pack`, which no program can set, if it is known.
    fn read_change_time(&self, _pack: PackId) -> Option<i64> {
        None
    }
    /// Returns the total and the free bytes of the file system, if it reports them.
    fn measure_space(&self) -> Option<(u64, u64)>;
    /// Returns the length of each pack file.
    fn list_lengths(&self) -> io::Result<BTreeMap<PackId, u64>>;
    /// Returns the length of the file that has the name of `pack`.
    fn read_length(&self, pack: PackId) -> io::Result<u64>;
    /// Opens `pack` for reading and writing.
    fn open_file(&self, pack: PackId, may_create: bool) -> io::Result<Box<dyn PackDescriptor>>;
    /// Removes the name of `pack`.
    fn remove_file(&self, pack: PackId) -> io::Result<()>;
    /// Makes the names of all packs durable.
    fn sync_names(&self) -> io::Result<()>;
}

/// An open pack file.
pub trait PackDescriptor: Send + Sync {
    /// Returns the length of the file.
    fn read_length(&self) -> io::Result<u64>;
    /// Fills `buffer` with the bytes at `offset`.
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes` at `offset`, without a sync.
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes the completed writes durable, but not the file's name.
    fn sync_writes(&self) -> io::Result<()>;
}

/// A directory of the operating system.
pub(super) struct SystemDirectory(PathBuf);

impl SystemDirectory {
    pub fn create(path: &Path) -> io::Result<Self> {
        create_durable_directory(path).map(|()| Self(path.into()))
    }

    pub fn get_file_path(&self, pack: PackId) -> PathBuf {
        self.0.join(format!("{pack:010}{FILE_SUFFIX}"))
    }
}

impl PackDirectory for SystemDirectory {
    fn get_path(&self) -> &Path {
        &self.0
    }

    fn read_change_time(&self, pack: PackId) -> Option<i64> {
        Some(get_path_status(&self.get_file_path(pack)).ok()?.changed_ns)
    }

    fn measure_space(&self) -> Option<(u64, u64)> {
        let statistics = run_disk_call(|| fs4::statvfs(&self.0)).ok()?;
        (statistics.total_space() > 0).then(|| (statistics.total_space(), statistics.available_space()))
    }

    fn list_lengths(&self) -> io::Result<BTreeMap<PackId, u64>> {
        let mut lengths = BTreeMap::new();
        for entry in fs::read_dir(&self.0)? {
            let entry = entry?;
            if let Some(Ok(pack)) = entry.file_name().to_string_lossy().strip_suffix(FILE_SUFFIX).map(str::parse) {
                lengths.insert(pack, entry.metadata()?.len());
            }
        }
        Ok(lengths)
    }

    fn read_length(&self, pack: PackId) -> io::Result<u64> {
        Ok(fs::metadata(self.get_file_path(pack))?.len())
    }

    fn open_file(&self, pack: PackId, may_create: bool) -> io::Result<Box<dyn PackDescriptor>> {
        let open_file = || File::options().read(true).write(true).create(may_create).open(self.get_file_path(pack));
        Ok(Box::new(run_disk_call(open_file)?))
    }

    fn remove_file(&self, pack: PackId) -> io::Result<()> {
        fs::remove_file(self.get_file_path(pack))
    }

    fn sync_names(&self) -> io::Result<()> {
        sync_directory(&self.0).map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", self.0.display())))
    }
}

impl PackDescriptor for File {
    fn read_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync_writes(&self) -> io::Result<()> {
        self.sync_data()
    }
}

/// The bytes of one object within a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Extent {
    pub pack: PackId,
    pub offset: u64,
    pub length: u64,
}
