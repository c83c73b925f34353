//! `rm`.

use std::cell::RefCell;

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::StreamExt;
use indicatif::ProgressBar;
use meshdrive_client::retry_write;
use meshdrive_core::interface::{Drive, DriveError, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;

use crate::arguments::{parse_drive_path, parse_version};
use crate::base_versions::BaseVersionStore;
use crate::failure::{EXIT_UNAVAILABLE, Failures, create_usage_error};
use crate::session::Session;
use crate::terminal::print_diagnostic;
use crate::transfer::batch::{BatchOptions, Outcome};
use crate::tree::{TreeEntry, list_tree};

#[derive(Args)]
pub struct RemoveArguments {
    /// Files or empty directories on the drive
    #[arg(required = true, value_name = "PATH", value_parser = parse_drive_path)]
    paths: Vec<DrivePath>,
    /// Delete directories with everything in them
    #[arg(long, short, short_alias = 'R')]
    recursive: bool,
    /// Delete the file only if this is still its newest version
    #[arg(long, value_name = "VERSION", value_parser = parse_version, conflicts_with = "recursive")]
    base: Option<u64>,
    #[command(flatten)]
    batch: BatchOptions,
}

pub async fn remove_paths(session: &Session, arguments: RemoveArguments) -> Result<()> {
    // An unset shell variable must not empty the drive.
    if arguments.paths.iter().any(DrivePath::is_root) {
        bail!(create_usage_error("the root directory cannot be removed"));
    }
    let bases = session.open_base_versions().await?;
    let mut failures = Failures::new(session.format);
    for path in &arguments.paths {
        if let Some(tombstone) = failures.check_result(remove_path(session, &bases, &arguments, path.clone()).await) {
            let text = format!("deleted {} in version {}", tombstone.path, tombstone.version);
            session.format.print_result(&tombstone, text)?;
        }
    }
    failures.into_result()
}

async fn remove_path(
    session: &Session,
    bases: &BaseVersionStore,
    arguments: &RemoveArguments,
    path: DrivePath,
) -> Result<VersionInfo> {
    let info = match arguments.base {
        Some(version) => session.get_version(&path, Some(version)).await,
        None => session.get_replaced_version(&path).await,
    };
    let info = info.context(path.clone())?;
    if info.kind == FileKind::File {
        return delete_file(session, bases, path, Some(info.etag)).await;
    }
    if arguments.recursive {
        empty_directory(session, bases, &arguments.batch, &path).await?;
    }
    remove_directory(session, path).await
}

/// The change is saved, so a failure here is none of the command.
pub fn forget_bases(bases: &BaseVersionStore, path: &DrivePath) {
    if let Err(error) = bases.remove_bases(path) {
        print_diagnostic(format!("warning: cannot forget the base versions of {path}: {error:#}"));
    }
}

async fn delete_file(
    session: &Session,
    bases: &BaseVersionStore,
    path: DrivePath,
    etag: Option<String>,
) -> Result<VersionInfo> {
    let delete = |options| session.drive.delete_file(&path, options);
    let tombstone = retry_write(session.create_write_options(&path, etag), delete).await.context(path.clone())?;
    forget_bases(bases, &path);
    bases.set_min_version(&path, tombstone.version);
    Ok(tombstone)
}

async fn remove_directory(session: &Session, path: DrivePath) -> Result<VersionInfo> {
    let remove = |options| session.drive.remove_directory(&path, options);
    retry_write(session.create_write_options(&path, None), remove).await.context(path)
}

async fn empty_directory(
    session: &Session,
    bases: &BaseVersionStore,
    batch: &BatchOptions,
    root: &DrivePath,
) -> Result<()> {
    let directories = RefCell::new(Vec::new());
    let entries = list_tree(&session.drive, root.clone(), true, session.create_quorum_read_options());
    let operations = entries.map(async |entry| {
        let TreeEntry { path, entry } = entry?;
        if entry.kind == FileKind::Directory {
            directories.borrow_mut().push(path);
            return Ok(Outcome::Directory);
        }
        Ok(Outcome::Changed(Box::new(delete_file(session, bases, path, entry.etag).await?)))
    });
    let mut failures = Failures::new(session.format);
    failures.check_result(batch.run_batch(operations, "deleted", session.format, &ProgressBar::hidden()).await);
    let mut directories = directories.into_inner();
    // A path sorts after its parent, so the reverse order removes children first.
    directories.sort_unstable();
    for path in directories.into_iter().rev() {
        match remove_directory(session, path).await {
            // The entry that keeps it from being empty has been reported.
            Err(error) if failures.count > 0 && matches!(error.downcast_ref(), Some(DriveError::PathConflict(_))) => {}
            Err(error) if failures.report_error(&error) >= EXIT_UNAVAILABLE => break,
            _ => {}
        }
    }
    failures.into_result()
}
