//! `cp`, and the part of `mv` that crosses the boundary of a volume.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::{StreamExt, stream};
use meshdrive_client::trees::{CopyOptions, CopyUnit, ListingError, TreeCopy, TreeEntry};
use meshdrive_core::interface::{DriveError, FileId, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;
use tokio::sync::Semaphore;

use super::remove::forget_bases;
use crate::arguments::parse_drive_path;
use crate::copy_records::CopyRecords;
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
    let mut failures = Failures::new(session.format);
    for path in &sources {
        let Some(source) = failures.check_result(session.get_version(path, None).await.context(path.clone())) else {
            if failures.is_drive_unusable() {
                return failures.into_result();
            }
            continue;
        };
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
    if !roots.is_empty() {
        failures.check_result(copy_trees(session, roots, options, &batch).await);
    }
    failures.into_result()
}

pub fn create_copy_options(session: &Session) -> CopyOptions {
    let lease_epochs = session.leases.iter().map(|lease| (lease.path.fold(), lease.lease_epoch)).collect();
    let replacement_hint = ": add --force to replace it";
    CopyOptions { replacement_hint, lease_epochs, timeout: session.timeout, ..CopyOptions::default() }
}

fn convert_write_error(ListingError { path, error }: ListingError) -> anyhow::Error {
    anyhow::Error::from(error).context(path)
}

/// Records what the move `copy` is about to save, and tells it what its earlier runs have. Returns each source's destination.
fn record_move(records: &CopyRecords, copy: &mut TreeCopy) -> Result<HashMap<FileId, DrivePath>> {
    let mut destinations = HashMap::new();
    records.run_transaction(|| {
        copy.identify_earlier_copies(|TreeEntry { entry: source, .. }, destination, existing| {
            let mut content_ids = records.list_moved_contents(source.file_id, destination)?;
            content_ids.retain(|id| existing.is_some_and(|existing| existing.content_id == *id));
            content_ids.truncate(1);
            let is_recorded = !content_ids.is_empty();
            content_ids.push(source.content_id.clone());
            destinations.insert(source.file_id, destination.clone());
            records.set_moved_contents(source.file_id, destination, &content_ids).map(|()| is_recorded)
        })
    })?;
    Ok(destinations)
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
    let records = if options.deletes_sources { Some(session.open_copy_records().await?) } else { None };
    let mut copy = TreeCopy::plan_copy(&session.drive, roots, options).await?;
    let destinations = records.as_ref().map(|records| record_move(records, &mut copy)).transpose()?.unwrap_or_default();
    let moved_ids = RefCell::new(Vec::new());
    let mut failures = Failures::new(session.format);
    for error in std::mem::take(&mut copy.listing_errors) {
        progress.suspend(|| failures.report_error(&convert_listing_error(error)));
    }
    progress.set_length(copy.units.iter().map(CopyUnit::count_bytes).sum());
    for failure in copy.create_directories().await.map_err(convert_write_error)? {
        progress.suspend(|| failures.report_error(&convert_write_error(failure)));
    }
    let (retries, large_slots) = (CongestionRetries::new(session.timeout), Semaphore::new(MAX_CONCURRENT_LARGE_UNITS));
    let transfer_unit = async |unit: &CopyUnit| {
        let _slot = if unit.count_bytes() > LARGE_FILE_BYTES { Some(large_slots.acquire().await?) } else { None };
        let copied = retries.run_transfer(async || Ok(copy.copy_unit(unit).await?)).await?;
        let deletions = retries.run_transfer(async || Ok(copy.delete_sources(&copied).await?)).await?;
        moved_ids.borrow_mut().extend(unit.iterate_sources().map(|source| source.entry.file_id));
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
    if let Some(records) = records {
        let remove_record = |id: &FileId| records.set_moved_contents(*id, &destinations[id], &[]);
        // A record that stays has no effect once its source is deleted.
        records.run_transaction(|| moved_ids.borrow().iter().try_for_each(remove_record)).ok();
    }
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
