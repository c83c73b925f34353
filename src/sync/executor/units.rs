//! Checks and reads the local files of a unit.

use std::io;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use meshdrive_platform::{is_any_file_open, is_open_for_writing};
use rusqlite::{Connection, OpenFlags};

use super::{Effects, Interruption};
use crate::sync::Part;
use crate::sync::local_entries::{inspect_path, inspect_sidecar, list_sidecar_paths};
use crate::sync::model::{ContentHash, Kind, Stamp};
use crate::transfer::local_content::{LocalContent, hash_local_file};

/// Which programs may have the files of a unit open during an action.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sharing {
    Readers,
    Exclusive,
}

/// Fails unless `parts` are as the planner saw them, and are open only as `sharing` allows.
pub fn check_local_parts(parts: &[Part], sharing: Sharing) -> Result<()> {
    let regular_parts = parts.iter().filter(|part| part.get_local_file().is_some_and(|local| !local.stamp.is_symlink));
    let paths = Vec::from_iter(regular_parts.map(|part| part.local_path.as_path()));
    for path in &paths {
        ensure!(!is_open_for_writing(path)?, Interruption::OpenFile);
    }
    ensure!(sharing == Sharing::Readers || !is_any_file_open(&paths), Interruption::OpenFile);
    for part in parts {
        let expected = part.node.local.as_ref().map(|local| (local.kind, local.stamp));
        ensure!(
            inspect_path(&part.local_path)?.filter(|_| !is_below_link(part)) == expected,
            Interruption::LocalChange
        );
    }
    check_sidecars(parts)
}

/// Returns whether a symbolic link has replaced a directory above `part`. A scan follows no link.
fn is_below_link(part: &Part) -> bool {
    part.local_path.ancestors().skip(1).take(part.key.matches('/').count()).any(Path::is_symlink)
}

/// Fails if the main file has a journal or log with content that is not among `parts`.
pub fn check_sidecars(parts: &[Part]) -> Result<()> {
    for path in list_sidecar_paths(&parts[0].local_path) {
        // A part is not inspected, because this process may be blocking its opens.
        let is_part = parts.iter().any(|part| part.local_path == path);
        ensure!(is_part || !matches!(inspect_sidecar(&path), Ok(Some((Kind::Sidecar, _)))), Interruption::LocalChange);
    }
    Ok(())
}

pub fn convert_hash(hash: blake3::Hash, is_symlink: bool) -> ContentHash {
    u128::from_le_bytes(hash.as_bytes().as_chunks().0[0]) << 1 | u128::from(is_symlink)
}

/// Hashes the local file at `path`, which has `stamp`. It blocks.
pub fn compute_local_hash(path: &Path, stamp: &Stamp) -> io::Result<ContentHash> {
    Ok(convert_hash(hash_local_file(path, stamp.is_symlink)?, stamp.is_symlink))
}

/// Opens and hashes the local file of `part`, which has `stamp`.
pub async fn read_local_file(part: &Part, stamp: &Stamp) -> Result<(LocalContent, ContentHash)> {
    let content = LocalContent::open(&part.local_path, stamp.is_symlink).await?;
    let hash = convert_hash(content.compute_hash().await?, stamp.is_symlink);
    Ok((content, hash))
}

/// Moves the commits that a killed program left in a log into the database, or rolls its journal back.
///
/// No other thread may open these files meanwhile: closing any descriptor of a file ends the process's locks on it.
pub fn recover_database(parts: &[Part]) -> Result<Effects> {
    check_local_parts(parts, Sharing::Exclusive)?;
    let recover = || {
        let connection = Connection::open_with_flags(
            &parts[0].local_path,
            OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NOFOLLOW,
        )?;
        connection.busy_timeout(std::time::Duration::ZERO)?;
        connection.query_row("PRAGMA schema_version", [], |_| Ok(()))?;
        connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))
    };
    recover().context("SQLite cannot apply the journal or log beside it")?;
    check_sidecars(&parts[..1])?;
    Ok(Effects::default())
}
