//! Durable copies of drafts whose save is still to come. Each becomes an unsaved edit if its mount is killed first.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;

use aws_lc_rs::digest;

use super::{UnsavedEdit, UnsavedStore};
use crate::blocking::run_blocking;
use crate::draft::{Draft, split_into_blocks};
use crate::encrypted_file::EncryptedFile;

/// An edit that the store does not list while this value exists.
pub struct ProvisionalEdit {
    edit: UnsavedEdit,
    content: EncryptedFile,
    checksum: digest::Context,
    _directory_lock: File,
}

impl ProvisionalEdit {
    pub fn get_id(&self) -> &str {
        &self.edit.id
    }
}

/// Returns whether a running mount has a [`ProvisionalEdit`] in `edit_directory`.
pub(super) fn is_provisional(edit_directory: &Path) -> bool {
    File::open(edit_directory).is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

impl UnsavedStore {
    /// Makes `slot` a durable copy of `draft`, which `edit` describes. If the draft has only grown since the previous
    /// call, only the new bytes are copied.
    pub(crate) fn update_provisional_edit(
        &self,
        slot: &mut Option<ProvisionalEdit>,
        edit: UnsavedEdit,
        draft: &mut Draft,
    ) -> io::Result<()> {
        let unchanged_size = draft.take_unchanged_size();
        run_blocking(|| {
            if let Some(provisional) =
                slot.as_mut().filter(|provisional| (1..=unchanged_size).contains(&provisional.edit.size))
            {
                return self.extend_provisional_edit(provisional, edit, draft);
            }
            let edit_directory = self.directory.join(&edit.id);
            fs::create_dir(&edit_directory)?;
            let create_edit = || {
                let directory_lock = File::open(&edit_directory)?;
                directory_lock.lock()?;
                let mut provisional = ProvisionalEdit {
                    content: self.open_content_file(&edit, true)?,
                    edit: UnsavedEdit { size: 0, ..edit.clone() },
                    checksum: digest::Context::new(&digest::SHA256),
                    _directory_lock: directory_lock,
                };
                self.extend_provisional_edit(&mut provisional, edit, draft).map(|()| provisional)
            };
            let provisional = create_edit().inspect_err(|_| drop(fs::remove_dir_all(&edit_directory)))?;
            slot.replace(provisional).map_or(Ok(()), |earlier| self.remove_edit(earlier.get_id()))
        })
        // After a failure the copy may have some of the new bytes, whose keystream must not be used again.
        .inspect_err(|_| draft.mark_all_changed())
    }

    fn extend_provisional_edit(
        &self,
        provisional: &mut ProvisionalEdit,
        edit: UnsavedEdit,
        draft: &Draft,
    ) -> io::Result<()> {
        let ProvisionalEdit { edit: earlier, content, checksum, .. } = provisional;
        for block in split_into_blocks(draft.list_local_ranges(earlier.size).into_iter()) {
            let bytes = draft.read_range(block.clone())?.0;
            content.fill_range(&bytes, block.start)?;
            checksum.update(&bytes);
        }
        // The key of the content derives from these two fields.
        *earlier = UnsavedEdit {
            id: earlier.id.clone(),
            idempotency_key: earlier.idempotency_key.clone(),
            missing_ranges: draft.list_missing_ranges(),
            checksum: Some(checksum.clone().finish().as_ref().to_vec()),
            ..edit
        };
        self.persist_record(earlier, content)
    }
}
