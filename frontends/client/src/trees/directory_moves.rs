//! Moves a directory back with all its entries, so that they keep their histories and what colleagues have saved.

use std::sync::{Arc, OnceLock};

use meshdrive_core::interface::{
    Attributes, DirectoryEntry, Drive, DriveError, DriveResult, Etag, MoveRequest, VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;

/// The source of one move.
#[derive(Clone)]
pub(super) struct DirectoryMove {
    /// The path before any move of the plan.
    pub listed_path: DrivePath,
    pub source: DirectoryEntry,
    /// Empty until the move that precedes this one has succeeded.
    source_etag: Arc<OnceLock<Etag>>,
    new_etag: Arc<OnceLock<Etag>>,
}

impl DirectoryMove {
    pub fn new(listed_path: DrivePath, source: DirectoryEntry) -> Self {
        let source_etag = Arc::new(source.etag.unwrap_or(Etag::UNMATCHED).into());
        Self { listed_path, source, source_etag, new_etag: Arc::default() }
    }

    /// Returns the move that renames the directory to `name`, which becomes the source of this one.
    pub fn displace(&mut self, name: &str) -> Self {
        let first_move = self.clone();
        (self.source.name, self.source_etag) = (name.to_owned(), std::mem::take(&mut self.new_etag));
        first_move
    }

    pub async fn apply_to(
        &self,
        drive: &dyn Drive,
        path: &DrivePath,
        past: &DirectoryEntry,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let build_error = || DriveError::PathConflict(format!("{} could not be renamed before", self.listed_path));
        let from_etag = Some(*self.source_etag.get().ok_or_else(build_error)?);
        // Earlier steps may have moved the directories above it.
        let from = drive.locate_file(self.source.file_id, options.timeout).await?.join(&self.source.name)?;
        let request = MoveRequest { from, to: path.clone(), from_etag, ..MoveRequest::default() };
        let extended_attributes = Some(past.extended_attributes.clone());
        let attributes = Attributes { mode: Some(past.mode), extended_attributes, ..Attributes::default() };
        let moved = drive.move_entry(request, WriteOptions { attributes, base_etag: None, ..options }).await?;
        _ = self.new_etag.set(moved.etag);
        Ok(moved)
    }
}
