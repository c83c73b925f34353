//! Listing trees of the drive, with errors that name their paths.

use anyhow::Result;
use futures::{Stream, TryStreamExt};
pub use meshdrive_client::trees::TreeEntry;
use meshdrive_client::trees::{ListingError, describe_omission};
use meshdrive_core::interface::{Drive, ReadOptions};
use meshdrive_core::path::DrivePath;

use crate::failure::Failures;
use crate::terminal::OutputFormat;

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

/// Reports each of `volumes`, which a catalog's answer lacks, and fails if there is any.
pub fn check_omitted_volumes<'a>(format: OutputFormat, volumes: impl IntoIterator<Item = &'a DrivePath>) -> Result<()> {
    let mut failures = Failures::new(format);
    for volume in volumes {
        failures.report_error(&convert_listing_error(describe_omission(volume)));
    }
    failures.into_result()
}
