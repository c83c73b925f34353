//! SQLite's file names, locks and file formats, as <https://sqlite.org/fileformat2.html> and
//! <https://sqlite.org/walformat.html> define them.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use meshdrive_client::sqlite_files::{DATABASE_HEADER_BYTES, JOURNAL_MAGIC, LOG_FORMAT_VERSION, LOG_MAGIC};
pub use meshdrive_client::sqlite_files::{DATABASE_MAGIC, SCHEMA_COOKIE_RANGE, Sidecar, has_sidecar_prefix};
use meshdrive_core::interface::DriveResult;

use crate::draft::Draft;

/// The bytes of a database that SQLite locks.
pub const DATABASE_LOCK_RANGE: Range<u64> = 0x4000_0000..0x4000_0200;
/// The byte of a database that a transaction locks before its first change.
pub const RESERVED_LOCK_RANGE: Range<u64> = 0x4000_0001..0x4000_0002;
/// The bytes of the `-shm` file that are locked only during a transaction, a checkpoint or a recovery.
pub const LOG_LOCK_RANGE: Range<u64> = 120..128;
pub const LOG_WRITE_LOCK_RANGE: Range<u64> = 120..121;
pub const LOG_READ_LOCK_RANGE: Range<u64> = 123..128;
/// The two copies of the header of the `-shm` file. SQLite rebuilds the file from the log if they are invalid.
pub const LOG_INDEX_HEADER_BYTES: usize = 96;

/// The change counter in the header of a database, and its copy that shows whether the stated size is valid.
pub const CHANGE_COUNTER_RANGES: [Range<u64>; 2] = [24..28, 92..96];

pub const MIN_PAGE_BYTES: u64 = 512;
const INTERIOR_TABLE_PAGE_TYPE: u8 = 5;
/// Bounds the comparison of a corrupt or huge schema table.
const MAX_SCHEMA_PAGE_COUNT: usize = 4096;

const LOG_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;

/// Returns the big-endian number in `range` of `bytes`, or 0 if `bytes` is too short.
fn read_number(bytes: &[u8], range: Range<usize>) -> u64 {
    bytes.get(range).unwrap_or_default().iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

/// Returns the size that the header of the database in `draft` states. A commit truncates the file only after its end.
pub fn read_stated_size(draft: &Draft) -> io::Result<u64> {
    let header = draft.read_range(0..DATABASE_HEADER_BYTES)?.0;
    let page_size = match read_number(&header, 16..18) {
        1 => 1 << 16,
        page_size => page_size,
    };
    Ok(page_size * read_number(&header, 28..32))
}

/// Returns whether `journal` ends with the name of a super-journal, as it does in a commit of several databases.
pub fn names_super_journal(journal: &Draft) -> io::Result<bool> {
    let size = journal.get_size();
    Ok(journal.read_range(size.saturating_sub(JOURNAL_MAGIC.len() as u64)..size)?.0 == JOURNAL_MAGIC)
}

type Checksum = [u32; 2];

fn extend_checksum(checksum: Checksum, bytes: &[u8], is_big_endian: bool) -> Checksum {
    let read_word = if is_big_endian { u32::from_be_bytes } else { u32::from_le_bytes };
    bytes.as_chunks::<4>().0.as_chunks::<2>().0.iter().fold(checksum, |[first, second], words| {
        let first = first.wrapping_add(read_word(words[0])).wrapping_add(second);
        [first, second.wrapping_add(read_word(words[1])).wrapping_add(first)]
    })
}

fn encode_checksum(checksum: Checksum) -> Vec<u8> {
    checksum.map(u32::to_be_bytes).concat()
}

/// Returns a log without frames, and with random salts. A connection that recovers it drops its cached pages, and so
/// does every other connection, because the salts reach the `-shm` file.
pub fn create_empty_log(page_size: u64) -> Vec<u8> {
    let fields = [LOG_MAGIC, LOG_FORMAT_VERSION, page_size as u32, 0, rand::random(), rand::random()];
    let header = fields.map(u32::to_be_bytes).concat();
    let checksum = encode_checksum(extend_checksum([0; 2], &header, false));
    // SQLite ignores a log that ends with its header.
    [header, checksum, vec![0]].concat()
}

/// The changes of one or more committed transactions.
pub struct LogCommit {
    pub database_size: u64,
    /// The range of the log that holds the newest content, by offset in the database.
    pub pages: BTreeMap<u64, Range<u64>>,
}

/// The end of the last commit that has been read from a write-ahead log.
#[derive(Default)]
pub struct LogCursor {
    /// SQLite writes a header with other salts whenever it restarts the log.
    header: Vec<u8>,
    offset: u64,
    checksum: Checksum,
}

impl LogCursor {
    /// Returns the page size and the byte order of the checksums, if `log` has a valid header.
    fn read_header(&mut self, log: &Draft) -> io::Result<Option<(u64, bool)>> {
        let header = log.read_range(0..LOG_HEADER_BYTES)?.0;
        let (magic, page_size) = (read_number(&header, 0..4), read_number(&header, 8..12));
        let checksum = extend_checksum([0; 2], header.get(..24).unwrap_or_default(), magic & 1 == 1);
        let is_valid = magic & !1 == u64::from(LOG_MAGIC)
            && page_size.is_power_of_two()
            && (MIN_PAGE_BYTES..=1 << 16).contains(&page_size)
            && header.get(24..) == Some(&encode_checksum(checksum));
        if header != self.header {
            *self = Self { header, offset: LOG_HEADER_BYTES, checksum };
        }
        Ok(is_valid.then_some((page_size, magic & 1 == 1)))
    }

    /// Returns whether a write that ends at `end_offset` can have completed a commit frame. That is usually a write of
    /// its page, but one of its header if SQLite computes the checksums last.
    pub fn is_commit_end(&mut self, log: &Draft, end_offset: u64) -> io::Result<bool> {
        let Some((page_size, _)) = self.read_header(log)?.filter(|_| end_offset > self.offset) else {
            return Ok(false);
        };
        let written_bytes = (end_offset - LOG_HEADER_BYTES - 1) % (FRAME_HEADER_BYTES + page_size) + 1;
        if ![FRAME_HEADER_BYTES, FRAME_HEADER_BYTES + page_size].contains(&written_bytes) {
            return Ok(false);
        }
        let frame_offset = end_offset - written_bytes;
        Ok(read_number(&log.read_range(frame_offset..frame_offset + 8)?.0, 4..8) != 0)
    }

    /// Returns the transactions that `log` has committed since the previous call.
    pub fn read_commits(&mut self, log: &Draft) -> io::Result<Option<LogCommit>> {
        let Some((page_size, is_big_endian)) = self.read_header(log)? else { return Ok(None) };
        let (mut offset, mut checksum) = (self.offset, self.checksum);
        let (mut pages, mut uncommitted_pages, mut database_size) = (BTreeMap::new(), Vec::new(), None);
        while offset + FRAME_HEADER_BYTES + page_size <= log.get_size() {
            let page_range = offset + FRAME_HEADER_BYTES..offset + FRAME_HEADER_BYTES + page_size;
            let frame = log.read_range(offset..page_range.end)?.0;
            let (page_number, page_count) = (read_number(&frame, 0..4), read_number(&frame, 4..8));
            checksum = extend_checksum(checksum, &frame[..8], is_big_endian);
            checksum = extend_checksum(checksum, &frame[FRAME_HEADER_BYTES as usize..], is_big_endian);
            if page_number == 0 || frame[8..16] != self.header[16..24] || frame[16..24] != encode_checksum(checksum) {
                break;
            }
            offset = page_range.end;
            uncommitted_pages.push(((page_number - 1) * page_size, page_range));
            if page_count != 0 {
                pages.extend(uncommitted_pages.drain(..));
                (self.offset, self.checksum, database_size) = (offset, checksum, Some(page_count * page_size));
            }
        }
        pages.retain(|offset, _| Some(*offset) < database_size);
        Ok(database_size.map(|database_size| LogCommit { database_size, pages }))
    }
}

/// Reads a range of one version of a database.
pub trait ReadDatabase: Sync {
    fn read_range(&self, range: Range<u64>) -> impl Future<Output = DriveResult<Bytes>> + Send;
}

pub async fn read_page_size(database: &impl ReadDatabase) -> DriveResult<u64> {
    let field = read_number(&database.read_range(16..18).await?, 0..2);
    Ok(if field == 1 { 1 << 16 } else { field })
}

/// Returns the values at [`CHANGE_COUNTER_RANGES`].
pub async fn read_change_counters(database: &impl ReadDatabase) -> DriveResult<[u32; 2]> {
    let header = database.read_range(0..DATABASE_HEADER_BYTES).await?;
    Ok(CHANGE_COUNTER_RANGES.map(|range| read_number(&header, range.start as usize..range.end as usize) as u32))
}

/// Returns whether connections that have cached parts of `old` can be made to notice every difference from `new`.
///
/// Without a log, SQLite drops its cached pages if the change counter differs, so the caller must raise an equal one. It
/// reads the schema again if the schema cookie differs, but a database that was replaced as a whole may repeat that.
pub async fn check_succession<R: ReadDatabase>(old: &R, new: &R, is_counter_ignored: bool) -> DriveResult<bool> {
    let header_range = 0..DATABASE_HEADER_BYTES;
    let (old_header, new_header) = (old.read_range(header_range.clone()).await?, new.read_range(header_range).await?);
    let compare_field =
        |range: Range<usize>| read_number(&new_header, range.clone()).cmp(&read_number(&old_header, range));
    let (change_counter_order, schema_cookie_order) = (compare_field(24..28), compare_field(40..44));
    Ok(new_header.starts_with(DATABASE_MAGIC)
        && old_header.get(..18) == new_header.get(..18)
        && (is_counter_ignored || change_counter_order.is_ge())
        && (schema_cookie_order.is_gt() || schema_cookie_order.is_eq() && has_same_schema(old, new).await?))
}

/// Compares the b-tree pages of the schema table, whose root is page 1.
async fn has_same_schema<R: ReadDatabase>(old: &R, new: &R) -> DriveResult<bool> {
    let (page_size, mut page_numbers) = (read_page_size(new).await?, vec![1_u64]);
    for _ in 0..MAX_SCHEMA_PAGE_COUNT {
        let Some(page_number) = page_numbers.pop() else { return Ok(true) };
        let range = page_number.saturating_sub(1) * page_size..page_number * page_size;
        let (old_page, page) = (old.read_range(range.clone()).await?, new.read_range(range).await?);
        let start = if page_number == 1 { DATABASE_HEADER_BYTES as usize } else { 0 };
        if old_page.get(start..) != page.get(start..) {
            return Ok(false);
        }
        if page.get(start) == Some(&INTERIOR_TABLE_PAGE_TYPE) {
            let read_field = |offset: usize, length: usize| read_number(&page, offset..offset + length);
            let cells = (0..read_field(start + 3, 2) as usize).map(|index| read_field(start + 12 + 2 * index, 2));
            page_numbers.extend(cells.chain([start as u64 + 8]).map(|offset| read_field(offset as usize, 4)));
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each item of the input is a frame: its page number, its page count, and whether its checksum is right.
    #[test]
    fn fuzz_write_ahead_log() {
        bolero::check!().with_type::<(Vec<(u32, u32, bool)>, Vec<u8>)>().for_each(|(frames, suffix)| {
            let mut bytes = create_empty_log(MIN_PAGE_BYTES)[..LOG_HEADER_BYTES as usize].to_vec();
            let (mut checksum, page) = (extend_checksum([0; 2], &bytes[..24], false), [0; MIN_PAGE_BYTES as usize]);
            for &(page_number, page_count, is_intact) in frames {
                let numbers = [page_number, page_count].map(u32::to_be_bytes).concat();
                checksum = extend_checksum(extend_checksum(checksum, &numbers, false), &page, false);
                let stored_checksum = encode_checksum([checksum[0] ^ u32::from(!is_intact), checksum[1]]);
                bytes.extend([&numbers, &bytes[16..24], &stored_checksum, &page].concat());
            }
            let mut log = Draft::new(tempfile::tempfile().unwrap(), 0);
            log.write_at(&[&bytes[..], suffix].concat(), 0).unwrap();
            let valid_frames = frames.iter().take_while(|(page_number, _, is_intact)| *is_intact && *page_number != 0);
            let last_commit = valid_frames.filter(|(_, page_count, _)| *page_count != 0).last();
            let expected_size = last_commit.map(|(_, page_count, _)| u64::from(*page_count) * MIN_PAGE_BYTES);
            let commit = LogCursor::default().read_commits(&log).unwrap();
            assert_eq!(commit.map(|commit| commit.database_size), expected_size);
        });
    }
}
