//! `mkdir` and `mv`.

use anyhow::{Context, Result};
use clap::Args;
use meshdrive_client::retry_write;
use meshdrive_core::interface::{Drive, DriveError, MoveRequest, VersionInfo, WriteOptions};
use meshdrive_core::path::DrivePath;

use super::remove::forget_bases;
use crate::arguments::parse_drive_path;
use crate::failure::Failures;
use crate::session::{Session, allow_missing, is_outdated_prediction};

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
            result => return result,
        }
    }
    let source = session.get_version(&arguments.from, None).await.context(arguments.from.clone())?;
    move_version(session, &arguments, source).await
}

async fn move_version(session: &Session, arguments: &MoveArguments, source: VersionInfo) -> Result<()> {
    let MoveArguments { from, to: to_text, force } = arguments;
    let mut to = parse_drive_path(to_text)?;
    // A change of letter case names the source itself, not a directory to move it into.
    if let Some((_, name)) = source.path.split_last()
        && to.fold() != from.fold()
        && session.is_directory_destination(to_text, &to).await?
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
    let result = retry_write(options, |options| session.drive.move_entry(request.clone(), options)).await;
    let moved = result.map_err(explain_existing_destination).context(from.clone())?;
    if moved.path.fold() != from.fold() {
        forget_bases(session, &bases, from, source.version).await;
    }
    Ok(session.format.print_result(&moved, format!("moved {from} to {}", moved.path))?)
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
