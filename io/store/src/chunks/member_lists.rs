//! A second copy of the locations of retained objects, outside the database. Packs have no framing, so without it the
//! loss of the database would make them unreadable.
//!
//! Each pack has one file of fixed-size records. The files are not synced, and a reader verifies each object.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use meshdrive_core::ids::ObjectId;

use super::pack_directory::{Extent, PackId};

/// An object ID, an offset and a length.
const RECORD_BYTES: usize = 48;

pub(super) struct MemberLists(PathBuf);

fn encode_records(members: impl Iterator<Item = (ObjectId, Extent)>) -> Vec<u8> {
    let encode_record = |(id, extent): (ObjectId, Extent)| {
        [&id.0[..], &extent.offset.to_be_bytes(), &extent.length.to_be_bytes()].concat()
    };
    members.flat_map(encode_record).collect()
}

fn decode_record(pack: PackId, record: &[u8]) -> Option<(ObjectId, Extent)> {
    let (id, rest) = record.split_first_chunk()?;
    let (offset, length) = rest.split_first_chunk()?;
    let (offset, length) = (u64::from_be_bytes(*offset), u64::from_be_bytes(length.try_into().ok()?));
    Some((ObjectId(*id), Extent { pack, offset, length }))
}

impl MemberLists {
    /// Returns the lists of the packs in `pack_directory`, and of those on further disks.
    pub fn new(pack_directory: &Path) -> Self {
        Self(pack_directory.with_file_name("chunks-index"))
    }

    fn get_file_path(&self, pack: PackId) -> PathBuf {
        self.0.join(format!("{pack:010}.members1"))
    }

    fn open_file(&self, path: &Path) -> io::Result<File> {
        let open_file = || File::options().append(true).create(true).open(path);
        open_file().or_else(|_| fs::create_dir_all(&self.0).and_then(|()| open_file()))
    }

    pub fn append_members(&self, pack: PackId, members: impl Iterator<Item = (ObjectId, Extent)>) -> io::Result<()> {
        self.open_file(&self.get_file_path(pack))?.write_all(&encode_records(members))
    }

    /// Replaces the list of `pack`, which takes no more objects.
    pub fn replace_members(&self, pack: PackId, members: impl Iterator<Item = (ObjectId, Extent)>) -> io::Result<()> {
        let (path, records) = (self.get_file_path(pack), encode_records(members));
        if fs::read(&path).is_ok_and(|stored| stored == records) {
            return Ok(());
        }
        let temporary_path = path.with_extension("new");
        let mut file = self.open_file(&temporary_path)?;
        file.set_len(0).and_then(|()| file.write_all(&records))?;
        drop(file);
        fs::rename(temporary_path, path)
    }

    /// Returns the listed members of `pack` that end within `pack_length`, in the order of their offsets and without
    /// overlaps.
    pub fn read_members(&self, pack: PackId, pack_length: u64) -> io::Result<Vec<(ObjectId, Extent)>> {
        let records = match fs::read(self.get_file_path(pack)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let mut members = Vec::from_iter(records.chunks(RECORD_BYTES).filter_map(|record| decode_record(pack, record)));
        members.sort_by_cached_key(|(_, extent)| extent.offset);
        let mut previous_end = 0;
        members.retain(|(_, extent)| {
            let end = extent.offset.saturating_add(extent.length);
            let is_plausible = extent.length > 0 && extent.offset >= previous_end && end <= pack_length;
            previous_end = if is_plausible { end } else { previous_end };
            is_plausible
        });
        Ok(members)
    }

    pub fn delete_list(&self, pack: PackId) {
        // A list without its pack is never read.
        fs::remove_file(self.get_file_path(pack)).ok();
    }
}
