//! `rm`.

use std::cell::RefCell;
use std::collections::HashSet;

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use meshdrive_client::trees::StartTime;
use meshdrive_client::{advance_base, parse_etag_version, retry_write};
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
    // Everything is looked up before the first deletion, so that a version saved meanwhile is not deleted.
    let (start_time, mut removals) = (StartTime::read_clock(), Vec::new());
    // An argument may lie below another one.
    let mut planned_paths = HashSet::new();
    for path in &arguments.paths {
        if planned_paths.contains(&path.fold()) {
            continue;
        }
        if let Some(mut removal) = failures.check_result(plan_removal(session, &arguments, path, start_time).await) {
            planned_paths.insert(path.fold());
            if let Some(members) = &mut removal.members {
                members
                    .retain(|member| member.as_ref().map_or(true, |member| planned_paths.insert(member.path.fold())));
            }
            removals.push(removal);
        }
    }
    for removal in removals {
        if let Some(tombstone) = failures.check_result(remove_path(session, &bases, &arguments, removal).await) {
            let text = format!("deleted {} in version {}", tombstone.path, tombstone.version);
            session.format.print_result(&tombstone, text)?;
        }
    }
    failures.into_result()
}

/// One argument as it was when the command started.
struct Removal {
    path: DrivePath,
    info: VersionInfo,
    /// The entries below a directory, with `--recursive`.
    members: Option<Vec<Result<TreeEntry>>>,
}

async fn plan_removal(
    session: &Session,
    arguments: &RemoveArguments,
    path: &DrivePath,
    start_time: StartTime,
) -> Result<Removal> {
    let info = match arguments.base {
        Some(version) => session.get_version(path, Some(version)).await,
        None => session.get_replaced_version(path).await,
    };
    let mut removal = Removal { path: path.clone(), info: info.context(path.clone())?, members: None };
    if arguments.recursive && removal.info.kind == FileKind::Directory {
        let check_time = |listed: TreeEntry| {
            if start_time.precedes_save(&listed.entry) {
                let detail = format!("not deleted: {} saved it after this command started", listed.entry.member);
                return Err(DriveError::PathConflict(detail)).context(listed.path);
            }
            Ok(listed)
        };
        let entries = list_tree(&session.drive, path.clone(), true, session.create_quorum_read_options());
        removal.members = Some(entries.map(|entry| entry.and_then(check_time)).collect().await);
    }
    Ok(removal)
}

async fn remove_path(
    session: &Session,
    bases: &BaseVersionStore,
    arguments: &RemoveArguments,
    Removal { path, info, members }: Removal,
) -> Result<VersionInfo> {
    if info.kind == FileKind::File {
        return delete_file(session, bases, path, Some(info.etag)).await;
    }
    if let Some(members) = members {
        empty_directory(session, bases, &arguments.batch, members).await?;
    }
    remove_directory(session, path, arguments.base.map(|_| info.etag)).await
}

/// Forgets the copies of the content that this user has deleted or moved away, so that a `put` of one creates the file
/// again. An older copy stays stale. The change is saved, so a failure here is none of the command.
pub async fn forget_bases(session: &Session, bases: &BaseVersionStore, path: &DrivePath, removed_version: u64) {
    let has_removed_content = async |etag: &String| {
        let Ok(removed) = session.get_version(path, Some(removed_version)).await else { return false };
        let refusal = DriveError::StaleVersion(Some(Box::new(removed)));
        advance_base(&session.drive, &mut Some(etag.clone()), &refusal, session.timeout).await
    };
    let forget = async {
        for etag in bases.list_etags(path)? {
            if parse_etag_version(&etag) == Some(removed_version) || has_removed_content(&etag).await {
                bases.remove_bases(path, &etag)?;
            }
        }
        anyhow::Ok(())
    };
    if let Err(error) = forget.await {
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
    forget_bases(session, bases, &path, tombstone.version - 1).await;
    bases.set_min_version(&path, tombstone.version);
    Ok(tombstone)
}

async fn remove_directory(session: &Session, path: DrivePath, etag: Option<String>) -> Result<VersionInfo> {
    let remove = |options| session.drive.remove_directory(&path, options);
    retry_write(session.create_write_options(&path, etag), remove).await.context(path)
}

async fn empty_directory(
    session: &Session,
    bases: &BaseVersionStore,
    batch: &BatchOptions,
    entries: Vec<Result<TreeEntry>>,
) -> Result<()> {
    let directories = RefCell::new(Vec::new());
    let operations = stream::iter(entries).map(async |entry| {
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
        match remove_directory(session, path, None).await {
            // The entry that keeps it from being empty has been reported.
            Err(error) if failures.count > 0 && matches!(error.downcast_ref(), Some(DriveError::PathConflict(_))) => {}
            Err(error) if failures.report_error(&error) >= EXIT_UNAVAILABLE => break,
            _ => {}
        }
    }
    failures.into_result()
}
