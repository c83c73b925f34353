//! `mkdir` and `mv`.

use anyhow::{Context, Result, bail};
use clap::Args;
use meshdrive_client::retry_write;
use meshdrive_client::trees::{CopyOptions, DatabaseMove};
use meshdrive_core::interface::{Drive, DriveError, FileKind, MoveRequest, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;

use super::copy::{copy_trees, create_copy_options};
use super::remove::forget_bases;
use crate::arguments::parse_drive_path;
use crate::failure::{Failures, quote_path};
use crate::session::{Session, allow_missing, is_outdated_prediction};
use crate::terminal::{OutputFormat, print_diagnostic};
use crate::transfer::batch::BatchOptions;

#[derive(Args)]
pub struct MkdirArguments {
    /// Directories on the drive
    #[arg(required = true, value_name = "PATH", value_parser = parse_drive_path)]
    paths: Vec<DrivePath>,
}

#[derive(Args)]
pub struct MoveArguments {
    /// The file or directory to move
    #[arg(value_parser = parse_drive_path)]
    from: DrivePath,
    /// Its new path, or a directory to move it into
    to: String,
    /// Replace an existing file; its content stays in the history
    #[arg(long, short)]
    force: bool,
    /// Take TO as the new path also if it is a directory, to continue a move between volumes
    #[arg(long, short = 'T')]
    no_target_directory: bool,
    #[command(flatten)]
    batch: BatchOptions,
}

pub async fn create_directories(session: &Session, arguments: MkdirArguments) -> Result<()> {
    let mut failures = Failures::new(session.format);
    for path in arguments.paths {
        if let Some(directory) = failures.check_result(session.create_directory(path).await) {
            session.format.print_result(&directory, format!("created {}/", directory.path))?;
        }
    }
    failures.into_result()
}

pub async fn move_entry(session: &Session, arguments: MoveArguments) -> Result<()> {
    if let Some(source) = session.predict_version(&arguments.from).await {
        match move_version(session, &arguments, source).await {
            Err(error) if is_outdated_prediction(&error) => {}
            result => return finish_move(session, &arguments, result?).await,
        }
    }
    let source = session.get_version(&arguments.from, None).await.context(arguments.from.clone())?;
    finish_move(session, &arguments, move_version(session, &arguments, source).await?).await
}

/// What one transaction has done of a move.
enum MoveOutcome {
    Moved(Box<VersionInfo>),
    /// Nothing, because this destination is in another volume.
    CrossesVolumes(DrivePath),
}

async fn finish_move(session: &Session, arguments: &MoveArguments, outcome: MoveOutcome) -> Result<()> {
    match outcome {
        MoveOutcome::Moved(moved) => {
            Ok(session.format.print_result(&moved, format!("moved {} to {}", arguments.from, moved.path))?)
        }
        MoveOutcome::CrossesVolumes(to) => move_across_volumes(session, arguments, to).await,
    }
}

/// Copies each unit and then deletes it. Until that has succeeded, the same command continues at `to`, although that is
/// a directory by then.
async fn move_across_volumes(session: &Session, arguments: &MoveArguments, to: DrivePath) -> Result<()> {
    let MoveArguments { from, force, no_target_directory, batch, .. } = arguments;
    let (source, records) =
        (session.get_version(from, None).await.context(from.clone())?, session.open_copy_records().await?);
    let is_directory = source.kind == FileKind::Directory;
    let command = format!("meshdrive mv -T {} {}", quote_path(from), quote_path(&to));
    if is_directory
        && !no_target_directory
        && !records.is_move_unfinished(&source, &to)?
        && allow_missing(session.get_version(&to, None).await).context(to.clone())?.is_some()
    {
        bail!(DriveError::PathConflict(format!("{to} exists. To merge {from} into it, run: {command}")));
    }
    records.set_move_unfinished(&source, &to, is_directory)?;
    let options = CopyOptions { deletes_sources: true, replaces_files: *force, ..create_copy_options(session) };
    let result = copy_trees(session, vec![(source.clone(), to.clone())], options, batch).await;
    if result.is_err() && is_directory && session.format == OutputFormat::Text {
        print_diagnostic(format!("note: every file is at {from}, at {to} or at both. Continue with: {command}"));
    }
    result.and_then(|()| records.set_move_unfinished(&source, &to, false))
}

async fn move_version(session: &Session, arguments: &MoveArguments, source: VersionInfo) -> Result<MoveOutcome> {
    let MoveArguments { from, to: to_text, force, no_target_directory, .. } = arguments;
    let mut to = parse_drive_path(to_text)?;
    // A change of letter case names the source itself, not a directory to move it into.
    if let Some((_, name)) = source.path.split_last()
        && to.fold() != from.fold()
        && !no_target_directory
        && session.is_directory_destination(to_text, &to).await?
        && !(source.kind == FileKind::Directory
            && session.open_copy_records().await?.is_move_unfinished(&source, &to)?)
    {
        to = to.join(name)?;
    }
    let replaced = if *force { allow_missing(session.get_version(&to, None).await)? } else { None };
    let request = MoveRequest {
        from_etag: Some(source.etag),
        to_etag: replaced.map(|info| info.etag),
        from_lease_epoch: session.get_lease_epoch(from),
        to_lease_epoch: session.get_lease_epoch(&to),
        from: from.clone(),
        to,
    };
    let bases = session.open_base_versions().await?;
    let options = WriteOptions { timeout: session.timeout, ..WriteOptions::default() };
    let plan = DatabaseMove::plan_move(&session.drive, &source, &request.to, session.timeout).await;
    let result = match plan.context(from.clone())? {
        Some(plan) => match plan.find_replaced_path().filter(|_| !force) {
            Some(path) => {
                bail!(DriveError::PathConflict(format!("{path} exists: add --force to replace or delete it")))
            }
            None => plan.commit_move(&session.drive, &request, options, &|path| session.get_lease_epoch(path)).await,
        },
        None => retry_write(options, |options| session.drive.move_entry(request.clone(), options)).await,
    };
    if let Err(DriveError::CrossesVolumes(_)) = result {
        return Ok(MoveOutcome::CrossesVolumes(request.to));
    }
    let moved = result.map_err(explain_existing_destination).context(from.clone())?;
    if moved.path.fold() != from.fold() {
        forget_bases(session, &bases, from, source.version).await;
    }
    Ok(MoveOutcome::Moved(moved.into()))
}

fn explain_existing_destination(error: DriveError) -> DriveError {
    match error {
        DriveError::PreconditionRequired(existing) => DriveError::PathConflict(format!(
            "{} exists as version {}, saved by {}: add --force to replace it",
            existing.path, existing.version, existing.member
        )),
        error => error,
    }
}
