//! A version on which an edit may rest.

use meshdrive_core::interface::{Etag, FileId};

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

/// Parses the form in which [`super::Bases`] stores it: the etag, after the ID of its file if that is another one.
impl From<&str> for BaseEtag {
    fn from(text: &str) -> Self {
        let (file_id, etag) = text.split_at(text.find('"').unwrap_or(0));
        Self { other_file_id: file_id.parse().ok().filter(|file_id| *file_id != FileId::NONE), etag: etag.into() }
    }
}

/// Returns the number of a stored version, unless it is unknown or belongs to another file.
pub(super) fn find_own_version(text: &str) -> Option<u64> {
    Some(Etag::from(text).get_version()).filter(|version| *version > 0)
}
