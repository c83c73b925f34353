//! Keeps the bases that the user's creation of a file erases after a colleague has renamed its predecessor, whose content
//! a local copy or an editor may still have. They can cause a conflict copy, and no refusal.

use meshdrive_client::{Bases, FileBases};
use meshdrive_core::interface::VersionInfo;

use super::Volume;
use crate::processes::Caller;

fn create_row_key(file_id: &str) -> String {
    format!("removed-{file_id}")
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
        let mut earlier = Bases::default();
        self.update_file_bases(caller, version, |bases| {
            earlier = bases.user.clone();
            update(bases);
        });
        if replaced.is_none() && earlier.has_ever_read() && !earlier.has_removed_last_version() {
            self.bases.update_user_bases(&create_row_key(&version.file_id.to_string()), |row| row.user = earlier);
        }
    }

    /// Returns the bases that the user had for the file with `file_id` before they last created it again.
    pub(super) fn get_removed_file_bases(&self, file_id: &str) -> FileBases {
        FileBases { user: self.bases.get_user_bases(&create_row_key(file_id)), program: Bases::default() }
    }
}
