//! What the header, the times and the columns of a SQLite database show about the version on which it rests.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::Result;
use meshdrive_platform::get_path_status;
use rusqlite::Connection;

use crate::sync::local_entries::{list_sidecar_paths, read_prefix};
use crate::sync::model::Stamp;

const WRITE_FORMAT_OFFSET: usize = 18;
const ROLLBACK_FORMAT: u8 = 1;
const CHANGE_COUNTER_OFFSET: usize = 24;
/// FAT rounds the modification time of a directory down to this.
const COARSE_TIME_NS: i64 = 2_000_000_000;
const SECOND_NS: i64 = 1_000_000_000;
/// The other tables hold indexes, counters and times, which each commit changes.
const TABLE_QUERY: &str = "SELECT name FROM pragma_table_list WHERE schema = 'main' AND type = 'table'
    AND name NOT GLOB 'sqlite_*' AND name NOT GLOB 'gpkg_*' AND name NOT GLOB 'rtree_*'";

/// The name of a table, and the index of one of its columns.
pub type Column = (String, usize);

pub fn list_tables(connection: &Connection) -> rusqlite::Result<Vec<String>> {
    connection.prepare(TABLE_QUERY)?.query_map([], |row| row.get(0))?.collect()
}

pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Returns whether the last write to the database at `path`, which has `stamp`, was no commit with a journal or log.
///
/// SQLite keeps such a file, or deletes it after the write, which changes the directory. `cp` does neither, and
/// `cp -p` may set a time from before `fetched_ns`, when the file was put in place.
pub fn is_written_without_journal(path: &Path, stamp: &Stamp, fetched_ns: i64) -> bool {
    let Some(directory) = path.parent().and_then(|path| get_path_status(path).ok()) else { return false };
    let tolerance_ns = if directory.modified_ns % SECOND_NS == 0 { COARSE_TIME_NS } else { 0 };
    // Windows may set the time of a file only when it is closed.
    cfg!(unix)
        && !(fetched_ns - tolerance_ns..=directory.modified_ns + tolerance_ns).contains(&stamp.modified_ns)
        && !list_sidecar_paths(path).iter().any(|path| path.exists())
}

/// Returns whether the change counters prove that no commits lead from `newest_path` to `edited_path`, which differs.
///
/// Each commit with a rollback journal increments the counter, and no commit decrements it.
pub fn has_outdated_counter(newest_path: &Path, edited_path: &Path) -> bool {
    let read_header = |path| {
        let header = read_prefix(path, CHANGE_COUNTER_OFFSET + 4).ok()?;
        let counter = u32::from_be_bytes(header.get(CHANGE_COUNTER_OFFSET..)?.try_into().ok()?);
        Some((counter, header[WRITE_FORMAT_OFFSET] == ROLLBACK_FORMAT))
    };
    read_header(newest_path)
        .zip(read_header(edited_path))
        .is_some_and(|((newest, is_counted), (edited, _))| edited < newest || edited == newest && is_counted)
}

/// Returns the columns that the edit has added, and those to which it has given a new value in most rows if the other
/// columns still identify the rows of their table. `paths` are the older, the newest and the edited database.
pub fn find_recalculated_columns([older_path, newest_path, edited_path]: &[PathBuf; 3]) -> Result<HashSet<Column>> {
    let connection = Connection::open(newest_path)?;
    connection.execute("ATTACH ? AS older", [older_path.to_string_lossy()])?;
    connection.execute("ATTACH ? AS edited", [edited_path.to_string_lossy()])?;
    // It fails for a table without row IDs, or for a column that one of the databases lacks.
    let query_count = |query: String| connection.query_row(&query, [], |row| row.get::<_, i64>(0));
    let mut recalculated_columns = HashSet::new();
    for table_name in list_tables(&connection)? {
        let table = quote_identifier(&table_name);
        let row_count = query_count(format!("SELECT count(*) FROM main.{table}"))?;
        let [older_count, newest_count, edited_count] = ["older", "main", "edited"].map(|schema| {
            connection
                .prepare(&format!("SELECT * FROM {schema}.{table}"))
                .map_or(0, |statement| statement.column_count())
        });
        recalculated_columns
            .extend((older_count.max(newest_count)..edited_count).map(|index| (table_name.clone(), index)));
        let is_majority = |count: rusqlite::Result<i64>| count.is_ok_and(|count| count > 1 && 2 * count > row_count);
        let (mut indexes, mut other_columns) = (Vec::new(), Vec::new());
        let mut statement = connection.prepare("SELECT cid, name FROM pragma_table_xinfo(?, 'main') WHERE pk = 0")?;
        for column in statement.query_map([&table_name], |row| Ok((row.get::<_, u32>(0)?, row.get::<_, String>(1)?)))? {
            let (index, column) = column.map(|(index, name)| (index as usize, quote_identifier(&name)))?;
            let changes = format!(
                "SELECT count(*) FROM main.{table} AS n JOIN edited.{table} AS e ON e.rowid = n.rowid
                WHERE e.{column} IS NOT n.{column}"
            );
            let is_older =
                format!("SELECT 1 FROM older.{table} AS o WHERE o.rowid = n.rowid AND o.{column} IS e.{column}");
            if is_majority(
                query_count(format!("{changes} AND NOT EXISTS ({is_older})")).or_else(|_| query_count(changes)),
            ) {
                indexes.push(index);
            } else {
                other_columns.push(column);
            }
        }
        let distinct_rows =
            format!("SELECT count(*) FROM (SELECT DISTINCT {} FROM main.{table})", other_columns.join(", "));
        if !indexes.is_empty() && is_majority(query_count(distinct_rows)) {
            recalculated_columns.extend(indexes.into_iter().map(|index| (table_name.clone(), index)));
        }
    }
    Ok(recalculated_columns)
}
