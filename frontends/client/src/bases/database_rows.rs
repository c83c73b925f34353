//! Compares SQLite databases by their rows, for a commit that has moved or rewritten every page.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use rusqlite::types::ValueRef;
use rusqlite::{Connection, Error, MAIN_DB, Result, ffi};

use crate::sqlite_files::{DATABASE_HEADER_BYTES, DATABASE_MAGIC, SCHEMA_COOKIE_RANGE};

/// Bounds the values that are read for each byte of a database, whose b-trees may be corrupt.
const MAX_READ_RATIO: usize = 8;
/// Virtual tables have no root page, and store their rows in ordinary ones. Virtual columns are not stored.
const TABLE_QUERIES: &str = r#"
    SELECT printf('SELECT %s FROM "%w" NOT INDEXED', group_concat(printf('"%w"', column.name)), entry.name)
    FROM sqlite_schema AS entry, pragma_table_xinfo(entry.name) AS column
    WHERE entry.type = 'table' AND entry.rootpage > 0 AND column.hidden != 2
    GROUP BY entry.name"#;
const METADATA_QUERIES: [&str; 3] =
    ["SELECT type, name, sql FROM sqlite_schema", "PRAGMA user_version", "PRAGMA application_id"];

/// Returns whether `edited` has a later schema than `newest`, as after `VACUUM`, has only tables and objects of the schema
/// that `newest` has, with the same rows in the same order, and has all that differ between `older` and `newest`.
pub(super) fn has_all_row_changes(older: &[u8], newest: &[u8], edited: &[u8]) -> bool {
    let [newest_cookie, edited_cookie] =
        [newest, edited].map(|bytes| bytes.get(SCHEMA_COOKIE_RANGE.start as usize..SCHEMA_COOKIE_RANGE.end as usize));
    let is_database = |bytes: &&[u8]| bytes.starts_with(DATABASE_MAGIC) && bytes.len() as u64 >= DATABASE_HEADER_BYTES;
    if ![older, newest, edited].iter().all(is_database) || edited_cookie <= newest_cookie {
        return false;
    }
    let [Ok(older), Ok(newest), Ok(edited)] = [older, newest, edited].map(count_rows) else { return false };
    // Equal hashes hide the colleague's change, such as one of row IDs.
    older != newest
        && edited.iter().all(|(hash, count)| Some(count) <= newest.get(hash))
        && newest.iter().all(|(hash, count)| Some(count) <= older.get(hash) || edited.get(hash) == Some(count))
}

/// Counts the hashes of the tables and of the rows of metadata in `database`. They omit row IDs, which `VACUUM` changes.
fn count_rows(database: &[u8]) -> Result<HashMap<u64, usize>> {
    // A database in memory cannot be in WAL mode, which these two bytes select.
    let bytes = [&database[..18], &[1, 1], &database[20..]].concat();
    let mut connection = Connection::open_in_memory()?;
    connection.deserialize_read_exact(MAIN_DB, bytes.as_slice(), bytes.len(), true)?;
    connection.execute_batch("PRAGMA trusted_schema = OFF; PRAGMA cell_size_check = ON")?;
    let mut queries: Vec<String> =
        connection.prepare(TABLE_QUERIES)?.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
    queries.extend(METADATA_QUERIES.map(str::to_owned));
    let (mut counts, mut read_size) = (HashMap::new(), 0);
    for query in queries {
        let mut statement = connection.prepare(&query)?;
        let column_count = statement.column_count();
        let (mut rows, mut table_hasher) = (statement.query([])?, DefaultHasher::new());
        query.hash(&mut table_hasher);
        while let Some(row) = rows.next()? {
            let mut hasher = DefaultHasher::new();
            query.hash(&mut hasher);
            for index in 0..column_count {
                let value = row.get_ref(index)?;
                let bytes = match value {
                    ValueRef::Null => &[][..],
                    ValueRef::Integer(number) => &number.to_be_bytes(),
                    ValueRef::Real(number) => &number.to_be_bytes(),
                    ValueRef::Text(bytes) | ValueRef::Blob(bytes) => bytes,
                };
                (value.data_type() as u8, bytes).hash(&mut hasher);
                read_size += 1 + bytes.len();
            }
            if read_size > MAX_READ_RATIO * database.len() {
                return Err(Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_TOOBIG), None));
            }
            if METADATA_QUERIES.contains(&query.as_str()) {
                *counts.entry(hasher.finish()).or_default() += 1;
            } else {
                hasher.finish().hash(&mut table_hasher);
            }
        }
        *counts.entry(table_hasher.finish()).or_default() += 1;
    }
    Ok(counts)
}
