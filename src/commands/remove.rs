//! `rm` and its inverse, `restore`.

use std::cell::RefCell;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use clap::Args;
use futures::StreamExt;
use indicatif::ProgressBar;
use meshdrive_client::retry_write;
use meshdrive_drive::{Drive, DriveError, DrivePath, FileKind, VersionInfo, WriteMode};

use crate::arguments::{parse_drive_path, parse_version};
use crate::base_versions::BaseVersionStore;
use crate::failure::create_usage_error;
use crate::session::Session;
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

#[derive(Args)]
pub struct RestoreArguments {
    /// The file on the drive
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
    /// The version to restore, from `meshdrive log` [default for a deleted file: its last content]
    #[arg(value_parser = parse_version)]
    version: Option<u64>,
}

pub async fn remove_paths(session: &Session, arguments: RemoveArguments) -> Result<()> {
    // An unset shell variable must not empty the drive.
    if arguments.paths.iter().any(DrivePath::is_root) {
        bail!(create_usage_error("the root directory cannot be removed"));
    }
    let bases = session.open_base_versions().await?;
    for path in arguments.paths {
        let info = session.get_version(&path, arguments.base).await.context(path.clone())?;
        let tombstone = match info.kind {
            FileKind::File => delete_file(session, &bases, path, Some(info.etag)).await?,
            FileKind::Directory => {
                if arguments.recursive {
                    empty_directory(session, &bases, &arguments.batch, &path).await?;
                }
                remove_directory(session, path).await?
            }
        };
        session
            .format
            .print_result(&tombstone, format!("deleted {} in version {}", tombstone.path, tombstone.version))?;
    }
    Ok(())
}

async fn delete_file(
    session: &Session,
    bases: &BaseVersionStore,
    path: DrivePath,
    etag: Option<String>,
) -> Result<VersionInfo> {
    let delete = |options| session.drive.delete_file(&path, options);
    let tombstone = retry_write(session.create_write_options(&path, etag), delete).await.context(path.clone())?;
    bases.remove_bases(&path)?;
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
    batch.run_batch(operations, "deleted", session.format, &ProgressBar::hidden()).await?;
    let mut directories = directories.into_inner();
    // A path sorts after its parent, so the reverse order removes children first.
    directories.sort_unstable();
    for path in directories.into_iter().rev() {
        remove_directory(session, path).await?;
    }
    Ok(())
}

pub async fn restore_file(session: &Session, RestoreArguments { path, version }: RestoreArguments) -> Result<()> {
    let (base_etag, version) = match (session.get_version(&path, None).await, version) {
        (Ok(newest), Some(version)) => (Some(newest.etag), version),
        (Ok(_), None) => {
            bail!(create_usage_error(format!("{path} is not deleted: name a version from `meshdrive log`")))
        }
        (Err(DriveError::NotFound { version: Some(deletion), .. }), _) => {
            (None, version.unwrap_or(deletion.saturating_sub(1)))
        }
        (Err(error), _) => return Err(error).context(path),
    };
    let restore =
        |options| session.drive.write_file(&path, WriteMode::Restore { version }, Bytes::new().into(), options);
    let saved = retry_write(session.create_write_options(&path, base_etag), restore).await.context(path)?;
    let text = format!("restored version {version} of {} as version {}", saved.path, saved.version);
    Ok(session.format.print_result(&saved, text)?)
}
