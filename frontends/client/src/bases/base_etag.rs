//! A version on which an edit may rest.

use meshdrive_core::interface::{Etag, FileId};

use super::Bases;

/// A version of the saved file, or of a file that it succeeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BaseEtag {
    /// The file that has the version. By default it is the one at the saved path.
    pub other_file_id: Option<FileId>,
    /// The version.
    pub etag: Etag,
}

impl From<Etag> for BaseEtag {
    fn from(etag: Etag) -> Self {
        Self { other_file_id: None, etag }
    }
}

/// Parses the form in which [`Bases`] stores it: the etag, after the ID of its file if that is another one.
impl From<&str> for BaseEtag {
    fn from(text: &str) -> Self {
        let (file_id, etag) = text.split_at(text.find('"').unwrap_or(0));
        Self { other_file_id: file_id.parse().ok().filter(|file_id| *file_id != FileId::NONE), etag: etag.into() }
    }
}

impl Bases {
    /// Describes a reader that has saved the version with `etag`, and has never read the file.
    pub fn for_unread_save(etag: &str) -> Self {
        Self { held_etag: Some(etag.to_owned()), ..Self::default() }
    }

    /// Returns whether the version with `etag` is the reader's last save.
    pub fn has_saved_last(&self, etag: Etag) -> bool {
        self.held_etag == Some(etag.to_string())
    }

    /// Returns whether the version with `etag` is the one that the reader has deleted or renamed away.
    pub fn has_removed(&self, etag: Etag) -> bool {
        self.removed_etag == Some(etag.to_string())
    }
}
