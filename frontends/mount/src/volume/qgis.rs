//! The projects and the GeoJSON layers of QGIS.
//!
//! QGIS keeps such a layer open for writing from the moment it loads it, and reports a commit as successful whatever its
//! reads, writes and renames return. So a loaded layer holds no lease, and a commit on older content is not refused: it is
//! saved with a conflict copy.

use std::sync::Arc;

use meshdrive_client::{Evidence, Likelihood, OlderVersion, advance_base, save_file};
use meshdrive_core::interface::{DEFAULT_LEASE_TTL, DriveError, DriveResult, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;
use rustix::fs::OFlags;
use tokio::time::Instant;

use super::creating::LEASE_POLL_INTERVAL;
use super::saving::{NewContent, convert_metadata};
use super::{OpenFile, Volume};
use crate::inodes::{Inode, InodeState, Writer};
use crate::processes::Caller;

const PROJECT_EXTENSIONS: [&str; 2] = ["qgs", "qgz"];
/// QGIS keeps some other formats open too, but does not close them at a commit, so their lease guards unsaved changes.
const LAYER_EXTENSIONS: [&str; 2] = ["geojson", "json"];
/// GDAL's commit truncates such a layer and writes it from memory. It reports success also if that `open` fails.
const REWRITTEN_LAYER_EXTENSIONS: [&str; 2] = ["kml", "kmz"];

fn has_extension(path: &DrivePath, extensions: &[&str]) -> bool {
    path.fold().rsplit_once('.').is_some_and(|(_, extension)| extensions.contains(&extension))
}

impl OpenFile {
    /// Returns whether this is the commit of a layer from memory. Its `open` succeeds also without the lease.
    pub(super) fn is_layer_rewrite(&self) -> bool {
        self.is_layer && self.flags.contains(OFlags::TRUNC)
    }
}

impl Writer {
    /// Returns whether the file is open for writing only as a loaded layer.
    pub(super) fn has_only_layer_handles(&self) -> bool {
        self.layer_handle_count > 0 && self.layer_handle_count == self.handle_count
    }
}

impl Volume {
    /// Records the version of `file` if its opener is QGIS and loads a project or a layer. The only other read of a
    /// project copies it to its backup file during a save, and that file is open by then.
    pub(super) async fn record_document_load(&self, file: &OpenFile) {
        let (path, process) = (file.inode.get_path(), file.opener.process);
        let shows_earlier_load = |other: &Arc<OpenFile>| {
            let suffix = if other.is_layer { "" } else { "~" };
            other.opener.process == process && other.inode.get_path().fold() == path.fold() + suffix
        };
        if (file.is_layer && !file.is_layer_rewrite()
            || !file.is_writable() && has_extension(&path, &PROJECT_EXTENSIONS) && self.is_qgis(file.opener).await)
            && !self.open_files.lock().values().any(shows_earlier_load)
            && let Some(version) = file.inode.get_saved_version()
        {
            self.history.record_load(file.opener, &version);
        }
    }

    /// Makes the stale rewrite of a layer leave a conflict copy instead of being refused.
    pub(super) async fn allow_layer_rewrite(&self, caller: Caller, inode: &Inode) {
        if let Some(current) = inode.get_saved_version()
            && self.check_opened_version(caller, inode).await.is_err()
        {
            self.history.update_bases(caller, &current, |bases| {
                bases.record_refusal();
                bases.record_read(&current.etag.to_string());
            });
        }
    }

    /// Saves the draft of a layer that a colleague has saved or leased, which `error` reports. It waits for that lease to end.
    pub(super) async fn save_refused_layer(
        &self,
        mut error: DriveError,
        state: &InodeState,
        writer: &Writer,
    ) -> DriveResult<VersionInfo> {
        let deadline = Instant::now() + DEFAULT_LEASE_TTL + self.timeout;
        let content = NewContent { draft: Some(writer.draft.clone()), saved: state.saved.clone() };
        let (mut current, mut base_etag) =
            (state.saved.as_deref().cloned(), state.saved.as_ref().map(|saved| saved.etag));
        while Instant::now() < deadline {
            advance_base(&*self.drive, &mut base_etag, &error, self.timeout).await;
            match error {
                DriveError::LeaseHeld(_) => tokio::time::sleep(LEASE_POLL_INTERVAL).await,
                DriveError::StaleVersion(version) => {
                    current = version.map(|version| *version).filter(|version| !version.deleted)
                }
                DriveError::PreconditionRequired(version) => current = Some(*version),
                error => return Err(error),
            }
            let evidence = current.clone().map_or_else(Evidence::default, |current| {
                let older_etag = base_etag.filter(|etag| *etag != current.etag);
                Evidence::new(current, older_etag.map(|etag| OlderVersion::new(etag, Likelihood::Possible)))
            });
            let attributes = convert_metadata(state.metadata);
            let options = WriteOptions { attributes, ..self.create_write_options(current.as_ref()) };
            match save_file(&*self.drive, &state.path, evidence, || self.create_whole_body(content.clone()), options)
                .await
            {
                Ok((version, _)) => return Ok(version),
                Err(next_error) => error = next_error,
            }
        }
        Err(error)
    }

    async fn is_qgis(&self, caller: Caller) -> bool {
        self.processes.has_loaded_library(caller.process, "libqgis_core").await
    }

    /// Returns whether `caller` is QGIS, and `path` may be a GeoJSON file.
    pub(super) async fn is_layer(&self, caller: Caller, path: &DrivePath) -> bool {
        has_extension(path, &LAYER_EXTENSIONS) && self.is_qgis(caller).await
    }

    /// Returns whether an `open` with `flags` loads a layer, or rewrites one whatever that `open` returns.
    pub(super) async fn is_layer_opening(&self, caller: Caller, path: &DrivePath, flags: OFlags) -> bool {
        match flags.contains(OFlags::TRUNC) {
            true => {
                has_extension(path, &REWRITTEN_LAYER_EXTENSIONS)
                    && (self.is_qgis(caller).await
                        || self.processes.has_loaded_library(caller.process, "libgdal").await)
            }
            false => flags.contains(OFlags::RDWR) && self.is_layer(caller, path).await,
        }
    }
}
