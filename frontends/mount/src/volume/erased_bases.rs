//! Keeps two kinds of base that a save erases, although a local copy or an editor may still have their content. Each can
//! cause a conflict copy, and neither a refusal.

use meshdrive_client::{Bases, FileBases};
use meshdrive_core::interface::VersionInfo;

use super::Volume;
use crate::processes::Caller;

/// The row has the user's bases of a file from before they created it again, after a colleague's rename or deletion.
fn create_removed_file_key(file_id: &str) -> String {
    format!("removed-{file_id}")
}

/// The row has the user's last save before a colleague's, if the user has only edited the file in place since.
fn create_superseded_save_key(file_id: &str) -> String {
    format!("superseded-{file_id}")
}

impl Volume {
    /// As [`Self::update_file_bases`], for an `update` that may record the save of `version` in place of `replaced`.
    pub(super) fn update_bases_for_save(
        &self,
        caller: Caller,
        replaced: Option<&VersionInfo>,
        version: &VersionInfo,
        update: impl FnOnce(&mut FileBases),
    ) {
        let (mut earlier, mut updated) = <(FileBases, FileBases)>::default();
        self.update_file_bases(caller, version, |bases| {
            earlier = bases.clone();
            update(bases);
            updated = bases.clone();
        });
        if updated.has_saved_other_version(&version.etag) {
            return;
        }
        self.bases.update_user_bases(&create_superseded_save_key(&version.file_id), |row| {
            if !earlier.program.has_ever_read() {
                row.user = Bases::default();
            } else if let Some(etag) = updated.find_superseded_save(&earlier.user)
                && row.user.get_last_etag().is_none()
            {
                row.user.record_read(etag);
            }
        });
        if replaced.is_none() && earlier.user.has_ever_read() && !earlier.user.has_removed_last_version() {
            self.bases.update_user_bases(&create_removed_file_key(&version.file_id), |row| row.user = earlier.user);
        }
    }

    /// Adds the user's superseded save of the file with `file_id` to `bases`.
    pub(super) fn add_superseded_save(&self, file_id: &str, bases: &mut FileBases) {
        if let Some(etag) = self.bases.get_user_bases(&create_superseded_save_key(file_id)).get_last_etag() {
            bases.add_superseded_save(etag);
        }
    }

    /// Returns the bases that the user had for the file with `file_id` before they last created it again.
    pub(super) fn get_removed_file_bases(&self, file_id: &str) -> FileBases {
        FileBases { user: self.bases.get_user_bases(&create_removed_file_key(file_id)), program: Bases::default() }
    }
}
