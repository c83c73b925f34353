//! Finds the intact rows of a damaged database in its pages, as <https://sqlite.org/fileformat.html> defines them.
//!
//! SQLite itself reads nothing below a damaged header or interior page, and nothing after a damaged log frame. This
//! scan follows no tree, so a damaged page costs only its own rows.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::Path;

use bytes::Buf;
use meshdrive_core::environment::Row;
use meshdrive_platform::FileExt;

use super::append_suffix;
use super::connection::compute_checksum;

/// SQLite's default, which every format has used.
const PAGE_BYTES: usize = 4096;
const LOG_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;
const FIRST_FREELIST_TRUNK_OFFSET: usize = 32;
const TABLE_LEAF_TYPE: u8 = 13;
const LEAF_HEADER_BYTES: usize = 8;
/// A longer payload keeps at least [`MIN_LOCAL_BYTES`] in its cell, and the rest in overflow pages.
const MAX_LOCAL_BYTES: usize = PAGE_BYTES - 35;
const MIN_LOCAL_BYTES: usize = (PAGE_BYTES - 12) * 32 / 255 - 23;
/// Bounds the work for a damaged length. No row comes near it.
const MAX_PAYLOAD_BYTES: usize = 64 << 20;

type PageNumber = u32;

pub(super) struct PageScan {
    database_file: Option<File>,
    log_file: Option<File>,
    /// The offset in `log_file` of the newest copy of each page that it has.
    log_offsets: HashMap<PageNumber, u64>,
}

fn read_array<const N: usize>(file: Option<&File>, offset: u64) -> Option<[u8; N]> {
    let mut bytes = [0; N];
    file?.read_exact_at(&mut bytes, offset).ok().map(|()| bytes)
}

fn get_length(file: Option<&File>) -> u64 {
    file.and_then(|file| file.metadata().ok()).map_or(0, |metadata| metadata.len())
}

fn read_varint(bytes: &mut &[u8]) -> Option<usize> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = bytes.try_get_u8().ok()?;
        value = value << 7 | usize::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Parses a record of two blobs and an integer, and returns it if the integer is their checksum.
fn parse_record(mut payload: &[u8]) -> Option<Row> {
    let [_header_length, key_type, value_type, checksum_type] = [(); 4].map(|()| read_varint(&mut payload));
    let (key, rest) = payload.split_at_checked(key_type?.checked_sub(12)? / 2)?;
    let (value, mut rest) = rest.split_at_checked(value_type?.checked_sub(12)? / 2)?;
    let checksum = match checksum_type? {
        length @ 1..=4 => rest.try_get_int(length).ok()?,
        constant_type => i64::from(constant_type == 9),
    };
    (checksum == i64::from(compute_checksum(key, value))).then(|| (key.to_vec(), value.to_vec().into()))
}

impl PageScan {
    /// A file that cannot be read has no pages.
    pub fn open(path: &Path) -> Self {
        let log_file = File::open(append_suffix(path, "-wal")).ok();
        let log = log_file.as_ref();
        // Frames of the current pass have the salts of the header and of the first frame, of which one may be damaged.
        let salts: [Option<[u8; 8]>; 2] = [16, LOG_HEADER_BYTES + 8].map(|offset| read_array(log, offset));
        let offsets = (LOG_HEADER_BYTES..get_length(log)).step_by(FRAME_HEADER_BYTES as usize + PAGE_BYTES);
        let current_offsets = offsets.filter(|offset| salts.contains(&read_array(log, offset + 8)));
        let locate_page = |offset| Some((u32::from_be_bytes(read_array(log, offset)?), offset + FRAME_HEADER_BYTES));
        let log_offsets = current_offsets.filter_map(locate_page).collect();
        Self { database_file: File::open(path).ok(), log_file, log_offsets }
    }

    /// Iterates over the rows that match their checksums. After damage to the log or the freelist, some may be old.
    pub fn iterate_rows(&self) -> impl Iterator<Item = Row> {
        let file_page_count = (get_length(self.database_file.as_ref()) / PAGE_BYTES as u64) as PageNumber;
        let later_pages = self.log_offsets.keys().copied().filter(move |&number| number > file_page_count);
        let free_pages = self.list_free_pages();
        let numbers = (2..=file_page_count).chain(later_pages).filter(move |number| !free_pages.contains(number));
        let leaves = numbers.filter_map(|number| self.read_page(number)).filter(|page| page[0] == TABLE_LEAF_TYPE);
        leaves.flat_map(|page| {
            let cell_count = usize::from(u16::from_be_bytes([page[3], page[4]]));
            let cell_offsets = page[LEAF_HEADER_BYTES..].as_chunks().0.iter().take(cell_count);
            let cells = cell_offsets.filter_map(|&offset| page.get(usize::from(u16::from_be_bytes(offset))..));
            cells.filter_map(|cell| parse_record(&self.read_payload(cell)?)).collect::<Vec<_>>()
        })
    }

    fn read_page(&self, number: PageNumber) -> Option<[u8; PAGE_BYTES]> {
        match self.log_offsets.get(&number) {
            Some(&offset) => read_array(self.log_file.as_ref(), offset),
            None => read_array(self.database_file.as_ref(), u64::from(number.checked_sub(1)?) * PAGE_BYTES as u64),
        }
    }

    /// Free pages keep the rows that they had.
    fn list_free_pages(&self) -> HashSet<PageNumber> {
        let mut free_pages = HashSet::new();
        let mut trunk = self.read_page(1).map_or(0, |page| (&page[FIRST_FREELIST_TRUNK_OFFSET..]).get_u32());
        while let Some(page) = self.read_page(trunk).filter(|_| free_pages.insert(trunk)) {
            let mut numbers = page.as_chunks().0.iter().map(|&number| u32::from_be_bytes(number));
            trunk = numbers.next().unwrap_or(0);
            let leaf_count = numbers.next().unwrap_or(0);
            free_pages.extend(numbers.take(leaf_count as usize));
        }
        free_pages
    }

    fn read_payload(&self, mut cell: &[u8]) -> Option<Vec<u8>> {
        let length = read_varint(&mut cell).filter(|&length| length <= MAX_PAYLOAD_BYTES)?;
        let _row_id = read_varint(&mut cell)?;
        if length <= MAX_LOCAL_BYTES {
            return cell.get(..length).map(<[u8]>::to_vec);
        }
        let local_length = MIN_LOCAL_BYTES + (length - MIN_LOCAL_BYTES) % (PAGE_BYTES - 4);
        let (local_bytes, mut rest) =
            cell.split_at_checked(if local_length <= MAX_LOCAL_BYTES { local_length } else { MIN_LOCAL_BYTES })?;
        let (mut payload, mut next_page) = (local_bytes.to_vec(), rest.try_get_u32().ok()?);
        while payload.len() < length {
            let page = self.read_page(next_page)?;
            next_page = (&page[..]).get_u32();
            payload.extend(&page[4..]);
        }
        Some(payload)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The input overwrites bytes of a valid database.
    #[test]
    fn fuzz_page_scan() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("database");
        let rows = [10, 100, 5000].map(|length| (vec![length as u8], vec![7; length]));
        let connection = rusqlite::Connection::open(&path).unwrap();
        connection.execute("CREATE TABLE entries (key, value, checksum)", ()).unwrap();
        for (key, value) in &rows {
            connection
                .execute("INSERT INTO entries VALUES (?, ?, ?)", (key, value, compute_checksum(key, value)))
                .unwrap();
        }
        let database = std::fs::read(&path).unwrap();
        let expected_contents = rows.map(|(key, value)| [key, value].concat());
        bolero::check!().with_type::<Vec<(u16, u8)>>().for_each(|mutations| {
            let mut bytes = database.clone();
            mutations.iter().for_each(|&(offset, byte)| bytes[usize::from(offset) % database.len()] = byte);
            std::fs::write(&path, bytes).unwrap();
            for (key, value) in PageScan::open(&path).iterate_rows() {
                assert!(expected_contents.contains(&[&key[..], &value[..]].concat()), "{key:?} {value:?}");
            }
        });
    }
}
