//! Listing trees of the drive, with errors that name their paths.

use anyhow::Result;
use futures::{Stream, TryStreamExt};
use meshdrive_client::trees::ListingError;
pub use meshdrive_client::trees::TreeEntry;
use meshdrive_core::interface::{Drive, ReadOptions};
use meshdrive_core::path::DrivePath;

/// See [`meshdrive_client::trees::list_tree`].
pub fn list_tree(
    drive: &dyn Drive,
    root: DrivePath,
    is_recursive: bool,
    options: ReadOptions,
) -> impl Stream<Item = Result<TreeEntry>> {
    meshdrive_client::trees::list_tree(drive, root, is_recursive, options).map_err(convert_listing_error)
}

pub fn convert_listing_error(ListingError { path, error }: ListingError) -> anyhow::Error {
    anyhow::Error::from(error).context(format!("cannot list /{path}"))
}
