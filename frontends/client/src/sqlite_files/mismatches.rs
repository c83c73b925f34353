//! Proves from the bytes alone that a journal, a log or an edited copy belongs to another state of its database.
//!
//! The converse is impossible: a crash just before the deletion of a journal leaves the same two files as a complete
//! commit beside a copy of that journal. The formats are those of <https://sqlite.org/fileformat2.html>.

use std::io;
use std::ops::Range;

use super::{DATABASE_MAGIC, JOURNAL_MAGIC, LOG_MAGIC};

/// The length of the header at the start of a database.
pub const DATABASE_HEADER_BYTES: u64 = 100;
const JOURNAL_HEADER_BYTES: u64 = 28;
const LOG_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;
/// The value of a database's read version in WAL mode.
const WAL_FORMAT: u8 = 2;

/// The fields of a database's header that identify its state.
struct DatabaseHeader {
    page_size: u32,
    has_log: bool,
    change_counter: u32,
    /// `None` if a release of SQLite before 3.7 wrote the database last.
    page_count: Option<u32>,
    schema_cookie: u32,
}

fn read_word(bytes: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| bytes[offset + index]))
}

impl DatabaseHeader {
    /// Returns `None` for an encrypted page.
    fn parse(page: &[u8]) -> Option<Self> {
        (page.len() as u64 >= DATABASE_HEADER_BYTES && page.starts_with(DATABASE_MAGIC)).then(|| Self {
            page_size: Some(read_word(page, 16) >> 16).filter(|size| *size != 1).unwrap_or(1 << 16),
            has_log: page[19] == WAL_FORMAT,
            change_counter: read_word(page, 24),
            page_count: (read_word(page, 92) == read_word(page, 24)).then(|| read_word(page, 28)),
            schema_cookie: read_word(page, 40),
        })
    }

    /// Returns by how much the change counter exceeds `counter`.
    fn count_changes_since(&self, counter: u32) -> i32 {
        self.change_counter.wrapping_sub(counter).cast_signed()
    }
}

/// Returns whether the database `edited` was not derived from `newest`, which follows `older`: its change counter is
/// not higher, or it has the `older` content of a page that `newest` has changed.
pub fn is_other_lineage(older: &[u8], newest: &[u8], edited: &[u8]) -> bool {
    let Some((current, new)) = DatabaseHeader::parse(newest).zip(DatabaseHeader::parse(edited)) else { return false };
    let page_size = current.page_size.max(1) as usize;
    let mut pages = older.chunks(page_size).zip(newest.chunks(page_size)).zip(edited.chunks(page_size));
    // With a log, only some commits raise the counter.
    edited != newest
        && (new.count_changes_since(current.change_counter) < i32::from(!new.has_log)
            || pages.any(|((older, newest), edited)| older != newest && edited == older))
}

fn is_valid_page_size(page_size: u32) -> bool {
    page_size.is_power_of_two() && (512..=1 << 16).contains(&page_size)
}

/// Returns whether SQLite cannot have left a sidecar beside the database that begins with `database_header`.
///
/// `read_range` returns bytes of the sidecar, and fewer at its end.
pub fn is_mismatched_sidecar(
    database_header: &[u8],
    read_range: impl Fn(Range<u64>) -> io::Result<Vec<u8>>,
) -> io::Result<bool> {
    let Some(database) = DatabaseHeader::parse(database_header) else { return Ok(false) };
    let read_exact =
        |offset, length| Ok(Some(read_range(offset..offset + length)?).filter(|b| b.len() as u64 == length));
    Ok(is_mismatched_journal(&database, read_exact)? || is_mismatched_log(&database, read_exact)?)
}

/// The transaction of a journal changes the database's header only in its commit, after the journal has that page.
fn is_mismatched_journal(
    database: &DatabaseHeader,
    read_exact: impl Fn(u64, u64) -> io::Result<Option<Vec<u8>>>,
) -> io::Result<bool> {
    let read_header = |offset| {
        read_exact(offset, JOURNAL_HEADER_BYTES).map(|bytes| bytes.filter(|bytes| bytes.starts_with(&JOURNAL_MAGIC)))
    };
    let Some(header) = read_header(0)? else { return Ok(false) };
    let [old_page_count, sector_size, page_size] = [16, 20, 24].map(|offset| read_word(&header, offset));
    if !is_valid_page_size(page_size) || u64::from(sector_size) < JOURNAL_HEADER_BYTES {
        return Ok(false);
    }
    if old_page_count == 0 {
        return Ok(database.count_changes_since(0) > 1);
    }
    // A record is a page number, the page and a checksum. Each sync of the journal begins a segment with a header.
    let (page_size, record_size, mut offset) = (page_size as usize, u64::from(page_size) + 8, 0);
    'segments: while let Some(header) = read_header(offset)? {
        offset += u64::from(sector_size);
        for _ in 0..read_word(&header, 8) {
            let Some(record) = read_exact(offset, record_size)? else { break 'segments };
            let page = &record[4..4 + page_size];
            let summed_bytes = (page_size % 200..page_size).step_by(200).map(|index| u32::from(page[index]));
            if summed_bytes.fold(read_word(&header, 12), u32::wrapping_add) != read_word(&record, 4 + page_size) {
                break 'segments;
            }
            if read_word(&record, 0) == 1 {
                let is_mismatch =
                    |old: DatabaseHeader| !(0..=1).contains(&database.count_changes_since(old.change_counter));
                return Ok(DatabaseHeader::parse(page).is_some_and(is_mismatch));
            }
            offset += record_size;
        }
        offset = offset.next_multiple_of(sector_size.into());
    }
    Ok(database.page_count.is_some_and(|page_count| page_count > old_page_count))
}

/// The database has the header from before the log, or one that a checkpoint has copied from the log. Each header in a
/// log has a change counter that is at most 1 above that of the previous one.
fn is_mismatched_log(
    database: &DatabaseHeader,
    read_exact: impl Fn(u64, u64) -> io::Result<Option<Vec<u8>>>,
) -> io::Result<bool> {
    let Some(header) = read_exact(0, LOG_HEADER_BYTES)? else { return Ok(false) };
    let page_size = read_word(&header, 8);
    if read_word(&header, 0) & !1 != LOG_MAGIC || !is_valid_page_size(page_size) {
        return Ok(false);
    }
    let (mut offset, mut commit_page_count) = (LOG_HEADER_BYTES, None);
    let (mut uncommitted_headers, mut headers) = (Vec::new(), Vec::new());
    // A frame with other salts remains from before the log was restarted.
    while let Some(frame) = read_exact(offset, FRAME_HEADER_BYTES + DATABASE_HEADER_BYTES)?
        && frame[8..16] == header[16..24]
    {
        if read_word(&frame, 0) == 1 {
            uncommitted_headers.extend(DatabaseHeader::parse(&frame[FRAME_HEADER_BYTES as usize..]));
        }
        if read_word(&frame, 4) != 0 {
            commit_page_count = Some(read_word(&frame, 4));
            headers.append(&mut uncommitted_headers);
        }
        offset += FRAME_HEADER_BYTES + u64::from(page_size);
    }
    let Some(commit_page_count) = commit_page_count else { return Ok(false) };
    let has_other_state = match headers.first() {
        None => database.page_count.is_some_and(|page_count| page_count != commit_page_count),
        Some(first) => {
            database.count_changes_since(first.change_counter) < -1
                || headers.iter().all(|header| database.count_changes_since(header.change_counter) > 0)
                || headers.iter().all(|header| database.schema_cookie > header.schema_cookie)
        }
    };
    Ok(has_other_state || !database.has_log || database.page_size != page_size)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use rusqlite::Connection;

    use super::*;

    const GROWTH: &str = "INSERT INTO points VALUES (zeroblob(30000))";

    fn open_database(path: &Path, pragmas: &str) -> Connection {
        let connection = Connection::open(path).unwrap();
        connection.execute_batch(&format!("{pragmas}; CREATE TABLE IF NOT EXISTS points(data)")).unwrap();
        connection
    }

    fn read_sidecar(path: &Path, suffix: &str) -> Vec<u8> {
        std::fs::read(format!("{}{suffix}", path.display())).unwrap_or_default()
    }

    fn is_mismatch(database: &[u8], sidecar: &[u8]) -> bool {
        let clip = |offset: u64| sidecar.len().min(offset as usize);
        is_mismatched_sidecar(database, |range| Ok(sidecar[clip(range.start)..clip(range.end)].to_vec())).unwrap()
    }

    #[test]
    fn no_state_that_sqlite_leaves_is_a_mismatch() {
        let statements = [
            GROWTH,
            "UPDATE points SET data = randomblob(length(data))",
            "DELETE FROM points WHERE rowid % 2 = 0",
            "BEGIN",
            "COMMIT",
            "ROLLBACK",
            "VACUUM",
            "CREATE TABLE lines(data)",
            "DROP TABLE lines",
            "PRAGMA wal_checkpoint",
            "PRAGMA wal_checkpoint(RESTART)",
        ];
        let mut random = StdRng::seed_from_u64(1);
        for mode in ["WAL", "DELETE", "PERSIST", "DELETE; PRAGMA synchronous = OFF"] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("points.db");
            let pragmas = format!("PRAGMA cache_size = 5; PRAGMA busy_timeout = 0; PRAGMA journal_mode = {mode}");
            let connections = [(); 2].map(|()| open_database(&path, &pragmas));
            for step in 0..300 {
                let statement = statements[random.random_range(0..statements.len())];
                // A statement that does not fit the state of its connection fails without an effect.
                connections[usize::from(random.random_ratio(1, 4))].execute_batch(statement).ok();
                for suffix in ["-journal", "-wal"] {
                    let is_mismatch = is_mismatch(&read_sidecar(&path, ""), &read_sidecar(&path, suffix));
                    assert!(!is_mismatch, "{mode}, step {step}: {statement}");
                }
            }
        }
    }

    #[test]
    fn sidecar_of_an_earlier_or_a_later_state_is_a_mismatch() {
        let journal_mode = "PRAGMA journal_mode = DELETE; PRAGMA synchronous = OFF";
        let update = "UPDATE points SET data = 2";
        for (pragmas, suffix, transaction) in [
            (journal_mode, "-journal", format!("BEGIN; {update}")),
            (journal_mode, "-journal", format!("BEGIN; {GROWTH}")),
            ("PRAGMA journal_mode = WAL", "-wal", update.to_owned()),
            ("PRAGMA journal_mode = WAL", "-wal", GROWTH.to_owned()),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("points.db");
            let commit = |statement| open_database(&path, pragmas).execute_batch(statement).unwrap();
            commit("INSERT INTO points VALUES (1)");
            let earlier_database = read_sidecar(&path, "");
            [GROWTH; 2].into_iter().for_each(commit);
            commit("DELETE FROM points WHERE rowid > 1");
            let connection = open_database(&path, pragmas);
            connection.execute_batch(&transaction).unwrap();
            let sidecar = read_sidecar(&path, suffix);
            assert!(!is_mismatch(&read_sidecar(&path, ""), &sidecar), "{transaction}");
            drop(connection);
            [GROWTH; 4].into_iter().for_each(commit);
            assert!(is_mismatch(&read_sidecar(&path, ""), &sidecar), "{suffix} {transaction}");
            // A journal without the first page bounds the size of its database only from above.
            let is_provable = suffix == "-wal" || transaction.contains(GROWTH);
            assert_eq!(is_mismatch(&earlier_database, &sidecar), is_provable, "{suffix} {transaction}");
        }
    }
}
