//! Keeps a journal or log on the drive from being applied to a later version of its database.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use futures::TryStreamExt;
use meshdrive_client::is_outdated_log;
use meshdrive_client::sqlite_files::{
    DATABASE_HEADER_BYTES, Sidecar, SidecarOrigin, find_sidecar_origin, has_active_sidecar_prefix,
    is_mismatched_sidecar,
};
use meshdrive_core::interface::VersionInfo;
use meshdrive_platform::{escape_name, rename_no_replace, sync_directory};

use super::{Effects, Executor};
use crate::sync::Part;
use crate::sync::local_entries::{SIDECAR_PREFIX_BYTES, read_prefix};
use crate::sync::model::names::{create_conflict_name, strip_sidecar_suffix};
use crate::sync::report::{Change, Notice};

impl Executor {
    /// Returns whether `version`, which was fetched to `path`, is a journal or log of an older version than `database`.
    pub(super) async fn is_outdated_sidecar(
        &self,
        database: Option<&VersionInfo>,
        version: &VersionInfo,
        path: &Path,
    ) -> Result<bool> {
        let sidecar = Sidecar::parse_path(&version.path).map(|(_, sidecar)| sidecar).filter(|_| !version.symlink);
        let Some((database, sidecar)) = database.filter(|database| database.path != version.path).zip(sidecar) else {
            return Ok(false);
        };
        if !has_active_sidecar_prefix(&read_prefix(path, SIDECAR_PREFIX_BYTES)?) {
            return Ok(false);
        }
        let reader = self.control.open_version(database.clone());
        let header: Vec<Bytes> = reader.read_range(0..DATABASE_HEADER_BYTES, self.timeout).await?.try_collect().await?;
        if is_mismatched_sidecar(&header.concat(), |range| read_range(path, range))? {
            return Ok(true);
        }
        Ok(match find_sidecar_origin(&*self.drive, database, (sidecar, version), self.timeout).await? {
            SidecarOrigin::SameTransaction => false,
            SidecarOrigin::Unknown => is_outdated_log(&*self.drive, database, version, self.timeout).await?,
            SidecarOrigin::OtherState => true,
        })
    }
}

fn read_range(path: &Path, range: Range<u64>) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(range.start))?;
    file.take(range.end - range.start).read_to_end(&mut bytes).map(|_| bytes)
}

/// Gives the fetched sidecar at `path` a name that SQLite ignores. Its record then has no local file, so a push deletes it.
pub(super) fn keep_outdated_sidecar(part: &Part, path: &Path, label: &str, effects: &mut Effects) -> Result<()> {
    let name = part.get_name();
    let database_name = strip_sidecar_suffix(name).unwrap_or(name);
    let kept_name =
        format!("{}.{}", create_conflict_name(database_name, label), &name[database_name.len()..].replace('-', ""));
    let kept_path = part.local_path.with_file_name(escape_name(&kept_name));
    rename_no_replace(path, &kept_path)?;
    sync_directory(part.get_directory())?;
    effects.notices.push(Notice::new(Change::OutdatedLog { kept_path: kept_path.display().to_string() }, part));
    effects.created_paths.push(kept_path);
    Ok(())
}
