//! `cp`, and the part of `mv` that crosses the boundary of a volume.

use std::collections::HashSet;

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::{StreamExt, stream};
use meshdrive_client::trees::{CopyOptions, CopyUnit, ListingError, TreeCopy};
use meshdrive_core::interface::{DriveError, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;
use tokio::sync::Semaphore;

use super::remove::forget_bases;
use crate::arguments::parse_drive_path;
use crate::failure::{Failures, create_usage_error};
use crate::session::Session;
use crate::transfer::batch::{BatchOptions, LARGE_FILE_BYTES, Outcome};
use crate::transfer::congestion::CongestionRetries;
use crate::transfer::progress::create_progress_bar;
use crate::tree::convert_listing_error;

/// The servers of a home fetch what is copied into it, and more files at once would only queue on their link.
const MAX_CONCURRENT_LARGE_UNITS: usize = 16;

#[derive(Args)]
pub struct CopyArguments {
    /// Files or directories on the drive
    #[arg(required = true, value_name = "SOURCE", value_parser = parse_drive_path)]
    sources: Vec<DrivePath>,
    /// The path of the copy, or a directory to copy into
    destination: String,
    /// Copy a directory tree, skipping files that the destination has with the same content
    #[arg(long, short, short_alias = 'R')]
    recursive: bool,
    /// Replace existing files; their content stays in the history
    #[arg(long, short)]
    force: bool,
    #[command(flatten)]
    batch: BatchOptions,
}

pub async fn copy_paths(session: &Session, arguments: CopyArguments) -> Result<()> {
    let CopyArguments { sources, destination: text, recursive, force, batch } = arguments;
    let (destination, mut roots, mut destinations) = (parse_drive_path(&text)?, Vec::new(), HashSet::new());
    for path in &sources {
        let source = session.get_version(path, None).await.context(path.clone())?;
        // The destination of a single directory names its copy, so that repeating the command updates that copy.
        let keeps_name = match source.kind {
            FileKind::Directory if !recursive => {
                bail!(create_usage_error(format!("/{path} is a directory: add --recursive")))
            }
            _ if sources.len() > 1 => true,
            FileKind::Directory => text.ends_with('/'),
            FileKind::File => session.is_directory_destination(&text, &destination).await?,
        };
        let destination = match source.path.split_last() {
            Some((_, name)) if keeps_name => destination.join(name)?,
            _ => destination.clone(),
        };
        if !destinations.insert(destination.fold()) {
            bail!(create_usage_error(format!("several sources would be copied to {destination}")));
        }
        roots.push((source, destination));
    }
    let options = CopyOptions { replaces_files: force, ..create_copy_options(session) };
    copy_trees(session, roots, options, &batch).await
}

pub fn create_copy_options(session: &Session) -> CopyOptions {
    let lease_epochs = session.leases.iter().map(|lease| (lease.path.fold(), lease.lease_epoch)).collect();
    let replacement_hint = ": add --force to replace it";
    CopyOptions { replacement_hint, lease_epochs, timeout: session.timeout, ..CopyOptions::default() }
}

fn convert_write_error(ListingError { path, error }: ListingError) -> anyhow::Error {
    anyhow::Error::from(error).context(path)
}

/// Copies or moves each of `roots` to its path, with a progress bar and a summary.
pub async fn copy_trees(
    session: &Session,
    roots: Vec<(VersionInfo, DrivePath)>,
    options: CopyOptions,
    batch: &BatchOptions,
) -> Result<()> {
    let verb = if options.deletes_sources { "moved" } else { "copied" };
    let (bases, progress) = (session.open_base_versions().await?, create_progress_bar(session.format));
    let mut copy = TreeCopy::plan_copy(&session.drive, roots, options).await?;
    let mut failures = Failures::new(session.format);
    for error in std::mem::take(&mut copy.listing_errors) {
        progress.suspend(|| failures.report_error(&convert_listing_error(error)));
    }
    progress.set_length(copy.units.iter().map(CopyUnit::count_bytes).sum());
    copy.create_directories().await.map_err(convert_write_error)?;
    let (retries, large_slots) = (CongestionRetries::new(session.timeout), Semaphore::new(MAX_CONCURRENT_LARGE_UNITS));
    let transfer_unit = async |unit: &CopyUnit| {
        let _slot = if unit.count_bytes() > LARGE_FILE_BYTES { Some(large_slots.acquire().await?) } else { None };
        let copied = retries.run_transfer(async || Ok(copy.copy_unit(unit).await?)).await?;
        let deletions = retries.run_transfer(async || Ok(copy.delete_sources(&copied).await?)).await?;
        for deletion in deletions {
            forget_bases(session, &bases, &deletion.path, deletion.version - 1).await;
        }
        progress.inc(unit.count_bytes());
        anyhow::Ok(match copied.versions.is_empty() {
            true => Outcome::Unit(unit.iterate_sources().map(|_| Outcome::Unchanged).collect()),
            false => Outcome::from_versions(copied.versions),
        })
    };
    let operations = stream::iter(&copy.units).map(async |unit| {
        let path = unit.iterate_sources().next().map(|source| source.path.clone());
        transfer_unit(unit).await.context(path.unwrap_or_default())
    });
    failures.check_result(batch.run_batch(operations, verb, session.format, &progress).await);
    if !failures.is_drive_unusable() {
        let has_remaining_files = failures.count > 0;
        for failure in copy.remove_directories().await {
            // The file that keeps it from being empty has been reported.
            if !(has_remaining_files && matches!(failure.error, DriveError::PathConflict(_))) {
                failures.report_error(&convert_write_error(failure));
            }
        }
    }
    failures.into_result()
}
