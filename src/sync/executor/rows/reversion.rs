//! Counts how many of the rows that a colleague has added or removed an edit undoes. It needs bounded memory.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::Result;
use meshdrive_client::compression::read_decompressed;
use meshdrive_client::shapefile::HEADER_BYTES;
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use super::databases::{Column, list_tables, quote_identifier};

/// Rows are counted by their hash modulo this number.
const BUCKET_COUNT: u64 = 1 << 20;
const MAX_LINE_BYTES: u64 = 1 << 16;
/// An edit that undoes this many changes for each one that it keeps rests on the older content.
const MIN_UNDONE_RATIO: u64 = 8;

/// What a row of a file is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowFormat {
    /// The bytes up to a line feed, also in binary content, and after decompression.
    Lines,
    /// A row of a table of SQLite.
    Database,
    /// A geometry in a `.shp`.
    Shapes,
    /// A record in a `.dbf`.
    Attributes,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Reversion {
    /// The rows that only the older or only the newest content has.
    pub change_count: u64,
    /// Those of them in which the edited content is as the older one.
    pub undone_count: u64,
    /// Those of the undone ones that the newest content lacks.
    pub restored_count: u64,
    /// The rows that only the newest content has.
    pub added_count: u64,
}

impl Reversion {
    /// Returns whether the edited content lacks at least half of the added rows. Two edits may add some equal ones, such as
    /// a total.
    pub fn lacks_additions(&self) -> bool {
        let missing_count = self.undone_count - self.restored_count;
        missing_count > 0 && 2 * missing_count >= self.added_count
    }

    pub fn is_nearly_complete(&self) -> bool {
        self.undone_count > 0 && self.undone_count >= MIN_UNDONE_RATIO * (self.change_count - self.undone_count)
    }
}

impl RowFormat {
    /// Returns `None` for an index, which follows from the other parts.
    pub fn from_shapefile_key(key: &str) -> Option<Self> {
        match key.rsplit_once('.')?.1 {
            "shp" => Some(Self::Shapes),
            "dbf" => Some(Self::Attributes),
            "prj" | "cpg" => Some(Self::Lines),
            _ => None,
        }
    }
}

fn hash_value(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Returns fewer than `length` bytes only at the end of the file.
fn read_bytes(reader: &mut impl Read, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.take(length).read_to_end(&mut bytes).map(|_| bytes)
}

fn hash_database_rows(path: &Path, ignored_columns: &HashSet<Column>, add_hash: &mut dyn FnMut(u64)) -> Result<()> {
    let connection = Connection::open(path)?;
    for name in list_tables(&connection)? {
        let mut statement = connection.prepare(&format!("SELECT * FROM {}", quote_identifier(&name)))?;
        let is_compared = |index: &usize| !ignored_columns.contains(&(name.clone(), *index));
        let indexes = Vec::from_iter((0..statement.column_count()).filter(is_compared));
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            let mut hash = hash_value(&name);
            for &index in &indexes {
                hash = match row.get_ref(index)? {
                    // A new column changes no row.
                    ValueRef::Null => hash,
                    ValueRef::Integer(number) => hash_value((hash, index, number)),
                    ValueRef::Real(number) => hash_value((hash, index, number.to_bits())),
                    ValueRef::Text(bytes) | ValueRef::Blob(bytes) => hash_value((hash, index, bytes)),
                };
            }
            add_hash(hash);
        }
    }
    Ok(())
}

fn hash_rows(
    format: RowFormat,
    path: &Path,
    ignored_columns: &HashSet<Column>,
    add_hash: &mut dyn FnMut(u64),
) -> Result<()> {
    let open_file = || File::open(path).map(BufReader::new);
    match format {
        RowFormat::Database => hash_database_rows(path, ignored_columns, add_hash)?,
        RowFormat::Lines => {
            let mut hash_lines = |reader: &mut dyn BufRead| {
                let mut line = Vec::new();
                while reader.take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? > 0 {
                    add_hash(hash_value(line.trim_ascii_end()));
                    line.clear();
                }
                Ok(())
            };
            // An archive may be damaged, or use another method of compression.
            read_decompressed(File::open(path)?, &mut hash_lines).or_else(|_| hash_lines(&mut open_file()?))?;
        }
        RowFormat::Shapes => {
            let mut reader = open_file()?;
            read_bytes(&mut reader, HEADER_BYTES)?;
            // A record begins with its number, and its length in 16-bit words.
            while let [_, _, _, _, length @ ..] = &read_bytes(&mut reader, 8)?[..]
                && let Ok(length) = length.try_into().map(u32::from_be_bytes)
            {
                add_hash(hash_value(read_bytes(&mut reader, 2 * u64::from(length))?));
            }
        }
        RowFormat::Attributes => {
            let mut reader = open_file()?;
            let header = read_bytes(&mut reader, 12)?;
            let Some(lengths) = header.get(8..12) else { return Ok(()) };
            let [header_length, record_length] =
                [0, 2].map(|offset| u64::from(u16::from_le_bytes([lengths[offset], lengths[offset + 1]])));
            read_bytes(&mut reader, header_length.saturating_sub(12))?;
            while let mut record = read_bytes(&mut reader, record_length)?
                && record.len() > 1
            {
                // Programs widen a column for a longer value.
                record.retain(|byte| *byte != b' ');
                add_hash(hash_value(record));
            }
        }
    }
    Ok(())
}

/// `paths` are private copies of the older, the newest and the edited content.
pub fn measure_reversion(
    format: RowFormat,
    paths: &[PathBuf; 3],
    ignored_columns: &HashSet<Column>,
) -> Result<Reversion> {
    let mut buckets = HashMap::<u64, [i64; 3]>::new();
    for (index, path) in paths.iter().enumerate() {
        hash_rows(format, path, ignored_columns, &mut |hash| {
            buckets.entry(hash % BUCKET_COUNT).or_default()[index] += 1
        })?;
    }
    let mut reversion = Reversion::default();
    for [older_count, newest_count, edited_count] in buckets.into_values() {
        let (change, undoing) = (newest_count - older_count, newest_count - edited_count);
        reversion.change_count += change.unsigned_abs();
        reversion.added_count += change.max(0).unsigned_abs();
        if change.signum() == undoing.signum() {
            let undone_count = change.unsigned_abs().min(undoing.unsigned_abs());
            reversion.undone_count += undone_count;
            reversion.restored_count += if change < 0 { undone_count } else { 0 };
        }
    }
    Ok(reversion)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_a_shapefile_are_compared_without_headers_and_padding() -> Result<()> {
        let create_table = |rows: &[&str], width: u8| {
            let header = [3, 0, 0, width, rows.len() as u8, 0, 0, 0, 13, 0, width, 0, 0x0d];
            let records = rows.iter().flat_map(|row| format!(" {row:0$}", usize::from(width) - 1).into_bytes());
            Vec::from_iter(header.into_iter().chain(records).chain([0x1a]))
        };
        let create_shapes = |rows: &[&str], header_byte: u8| {
            let records = rows.iter().flat_map(|row| [&[0, 0, 0, header_byte, 0, 0, 0, 2], row.as_bytes()].concat());
            Vec::from_iter([header_byte; HEADER_BYTES as usize].into_iter().chain(records))
        };
        let directory = tempfile::tempdir()?;
        let paths = ["older", "newest", "edited"].map(|name| directory.path().join(name));
        for format in [RowFormat::Attributes, RowFormat::Shapes] {
            for (edited, undone_count) in [(&["base", "ana1"][..], 1), (&["base", "ben1", "ana1"], 0)] {
                for ((path, rows), width) in paths.iter().zip([&["base"][..], &["base", "ben1"], edited]).zip(6..) {
                    let is_table = format == RowFormat::Attributes;
                    std::fs::write(
                        path,
                        if is_table { create_table(rows, width) } else { create_shapes(rows, width) },
                    )?;
                }
                assert_eq!(
                    measure_reversion(format, &paths, &HashSet::new())?,
                    Reversion { change_count: 1, undone_count, restored_count: 0, added_count: 1 }
                );
            }
        }
        Ok(())
    }
}
