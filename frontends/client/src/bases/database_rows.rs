//! Compares SQLite databases by their rows. A commit also moves rows that it does not change.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use rusqlite::types::ValueRef;
use rusqlite::{Connection, Error, MAIN_DB, Result, ffi};

use crate::sqlite_files::{DATABASE_HEADER_BYTES, DATABASE_MAGIC, SCHEMA_COOKIE_RANGE, is_other_lineage};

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

/// Returns whether the rows of the database `edited` prove that it has all changes from `older` to `newest`.
pub(super) fn has_all_row_changes(older: &[u8], newest: &[u8], edited: &[u8]) -> bool {
    let is_database = |bytes: &&[u8]| bytes.starts_with(DATABASE_MAGIC) && bytes.len() as u64 >= DATABASE_HEADER_BYTES;
    if ![older, newest, edited].iter().all(is_database) {
        return false;
    }
    let [newest_cookie, edited_cookie] =
        [newest, edited].map(|bytes| &bytes[SCHEMA_COOKIE_RANGE.start as usize..SCHEMA_COOKIE_RANGE.end as usize]);
    // A later schema, as after `VACUUM`, can also come from the backup API with an older copy, and may have other row IDs.
    let has_later_schema = edited_cookie > newest_cookie;
    if !has_later_schema && (edited_cookie != newest_cookie || is_other_lineage(older, newest, edited)) {
        return false;
    }
    let [Ok(older), Ok(newest), Ok(edited)] = [older, newest, edited].map(|bytes| count_rows(bytes, has_later_schema))
    else {
        return false;
    };
    // Equal hashes hide the colleague's change, such as one of row IDs.
    older != newest
        && newest.iter().all(|(hash, count)| Some(count) <= older.get(hash) || edited.get(hash) == Some(count))
        && match has_later_schema {
            true => edited.iter().all(|(hash, count)| Some(count) <= newest.get(hash)),
            false => older
                .iter()
                .all(|(hash, count)| Some(count) <= newest.get(hash) || edited.get(hash) <= newest.get(hash)),
        }
}

/// Counts the hashes of the rows in `database`, or with `hashes_tables` those of its whole tables and its rows of metadata.
/// They omit row IDs, which `VACUUM` changes.
fn count_rows(database: &[u8], hashes_tables: bool) -> Result<HashMap<u64, usize>> {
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
            if !hashes_tables || METADATA_QUERIES.contains(&query.as_str()) {
                *counts.entry(hasher.finish()).or_default() += 1;
            } else {
                hasher.finish().hash(&mut table_hasher);
            }
        }
        *counts.entry(table_hasher.finish()).or_default() += 1;
    }
    Ok(counts)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply_commits(database: &[u8], sql: &str) -> Vec<u8> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, database).unwrap();
        Connection::open(&file).unwrap().execute_batch(sql).unwrap();
        std::fs::read(&file).unwrap()
    }

    #[test]
    fn only_an_edit_of_the_newest_rows_has_all_changes() {
        let older = apply_commits(&[], "CREATE TABLE sites (id, name); INSERT INTO sites VALUES (1, 'a'), (2, 'b')");
        let edit = "UPDATE sites SET name = 'ana' WHERE id = 1; INSERT INTO sites VALUES (9, 'ana')";
        for change in [
            "INSERT INTO sites VALUES (3, 'c')",
            "DELETE FROM sites WHERE id = 2",
            "UPDATE sites SET id = 4 WHERE id = 2",
        ] {
            let newest = apply_commits(&older, change);
            let results =
                [&older, &newest].map(|base| has_all_row_changes(&older, &newest, &apply_commits(base, edit)));
            assert_eq!(results, [false, true], "{change}");
        }
    }
}
