//! `rm`.

use std::collections::HashSet;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use clap::Args;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use meshdrive_client::trees::{TreeMarks, check_deletable, check_single_tree, group_by_unit};
use meshdrive_client::{advance_base, retry_write};
use meshdrive_core::interface::{
    Attributes, Drive, DriveError, DriveResult, Etag, FileKind, FileSetPart, PartChange, ReadOptions, VersionInfo,
    WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::arguments::{parse_drive_path, parse_version};
use crate::base_versions::BaseVersionStore;
use crate::failure::{EXIT_UNAVAILABLE, Failures, create_usage_error};
use crate::session::{Session, is_outdated_prediction};
use crate::terminal::print_diagnostic;
use crate::transfer::batch::{BatchOptions, Outcome};
use crate::tree::{TreeEntry, list_tree};

const MAX_CONCURRENT_MARKS: usize = 64;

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
    if let ([path], false, None) = (&arguments.paths[..], arguments.recursive, arguments.base)
        && let Some(file) = session.predict_version(path).await.filter(|info| info.kind == FileKind::File)
    {
        match delete_files(session, &bases, &[(path.clone(), Some(file.etag))]).await {
            Err(error) if is_outdated_prediction(&error) => {}
            result => return print_deletions(session, result?),
        }
    }
    let mut failures = Failures::new(session.format);
    // Everything is looked up before the first deletion, so that a version saved meanwhile is not deleted.
    let roots = if arguments.recursive { &arguments.paths[..] } else { &[] };
    let marks =
        stream::iter(roots).map(|root| TreeMarks::create(&session.drive, std::slice::from_ref(root), session.timeout));
    let mut marks = marks.buffered(MAX_CONCURRENT_MARKS).collect::<Vec<_>>().await.into_iter();
    let mut removals = Vec::new();
    // An argument may lie below another one.
    let mut planned_paths = HashSet::new();
    for path in &arguments.paths {
        let marks = marks.next();
        if planned_paths.contains(&path.fold()) {
            continue;
        }
        if let Some(mut removal) = failures.check_result(plan_removal(session, &arguments, path, marks).await) {
            planned_paths.insert(path.fold());
            if let Some(members) = &mut removal.members {
                members
                    .retain(|member| member.as_ref().map_or(true, |member| planned_paths.insert(member.path.fold())));
            }
            removals.push(removal);
        }
    }
    let is_sidecar = |database: &Removal, other: &Removal, _| database.is_file() && other.is_file();
    for unit in group_by_unit(removals, |removal| &removal.path, is_sidecar) {
        for result in remove_unit(session, &bases, &arguments, unit).await {
            print_deletions(session, failures.check_result(result).unwrap_or_default())?;
        }
    }
    failures.into_result()
}

fn print_deletions(session: &Session, tombstones: Vec<VersionInfo>) -> Result<()> {
    for tombstone in tombstones {
        let text = format!("deleted {} in version {}", tombstone.path, tombstone.version);
        session.format.print_result(&tombstone, text)?;
    }
    Ok(())
}

/// One argument as it was when the command started.
struct Removal {
    path: DrivePath,
    info: VersionInfo,
    /// The entries below a directory, with `--recursive`.
    members: Option<Vec<Result<TreeEntry>>>,
}

impl Removal {
    fn is_file(&self) -> bool {
        self.info.kind == FileKind::File
    }
}

/// `marks` is present with `--recursive`.
async fn plan_removal(
    session: &Session,
    arguments: &RemoveArguments,
    path: &DrivePath,
    marks: Option<DriveResult<TreeMarks>>,
) -> Result<Removal> {
    let marks = marks.transpose().context(path.clone())?;
    let info = match arguments.base {
        Some(version) => session.get_version(path, Some(version)).await,
        None => session.get_replaced_version(path).await,
    };
    let mut removal = Removal { path: path.clone(), info: info.context(path.clone())?, members: None };
    check_deletable(&removal.info)?;
    if let Some(marks) = marks.filter(|_| !removal.is_file()) {
        let build_error = || DriveError::PathConflict("not deleted: it was created after this command started".into());
        let mark = Some(marks.find_mark(path).ok_or_else(build_error).context(path.clone())?);
        let entries =
            list_tree(&session.drive, path.clone(), true, ReadOptions { mark, ..session.create_quorum_read_options() });
        let members: Vec<_> = entries.collect().await;
        check_single_tree(&removal.info, members.iter().flatten()).context(path.clone())?;
        removal.members = Some(members);
    }
    Ok(removal)
}

/// Returns one result for the files of `unit`, and one for each directory.
async fn remove_unit(
    session: &Session,
    bases: &BaseVersionStore,
    arguments: &RemoveArguments,
    unit: Vec<Removal>,
) -> Vec<Result<Vec<VersionInfo>>> {
    let (files, directories): (Vec<_>, Vec<_>) = unit.into_iter().partition(Removal::is_file);
    let files = Vec::from_iter(files.into_iter().map(|Removal { path, info, .. }| (path, Some(info.etag))));
    let mut results = vec![delete_files(session, bases, &files).await];
    for Removal { path, info, members } in directories {
        let remove_tree = async {
            if let Some(members) = members {
                empty_directory(session, bases, &arguments.batch, members).await?;
            }
            Ok(vec![remove_directory(session, path, Some(info.etag)).await?])
        };
        results.push(remove_tree.await);
    }
    results
}

/// Forgets the copies of the content that this user has deleted or moved away, so that a `put` of one creates the file
/// again. An older copy stays stale. The change is saved, so a failure here is none of the command.
pub async fn forget_bases(session: &Session, bases: &BaseVersionStore, path: &DrivePath, removed_version: u64) {
    let has_removed_content = async |etag: Etag| {
        let Ok(removed) = session.get_version(path, Some(removed_version)).await else { return false };
        let refusal = DriveError::StaleVersion(Some(Box::new(removed)));
        advance_base(&session.drive, &mut Some(etag), &refusal, session.timeout).await
    };
    let forget = async {
        for etag in bases.list_etags(path)? {
            if etag.get_version() == removed_version || has_removed_content(etag).await {
                bases.remove_bases(path, etag)?;
            }
        }
        anyhow::Ok(())
    };
    if let Err(error) = forget.await {
        print_diagnostic(format!("warning: cannot forget the base versions of {path}: {error:#}"));
    }
}

/// Deletes all `files` or none, each on its etag. So the lease and the version of a unit's main file stand for all parts.
pub async fn delete_files(
    session: &Session,
    bases: &BaseVersionStore,
    files: &[(DrivePath, Option<Etag>)],
) -> Result<Vec<VersionInfo>> {
    let tombstones = match files {
        [] => Vec::new(),
        [(path, etag)] => {
            let delete = |options| session.drive.delete_file(path, options);
            vec![retry_write(session.create_write_options(path, *etag), delete).await.context(path.clone())?]
        }
        [(main_path, _), ..] => {
            let create_part = |(path, etag): &(DrivePath, Option<Etag>)| {
                Ok(FileSetPart {
                    path: path.clone(),
                    base_etag: *etag,
                    lease_epoch: session.get_lease_epoch(path),
                    attributes: Attributes::default(),
                    change: PartChange::Delete,
                    body: Bytes::new().into(),
                })
            };
            let delete = |options| {
                session
                    .drive
                    .write_file_set(stream::iter(Vec::from_iter(files.iter().map(create_part))).boxed(), options)
            };
            let options = WriteOptions { timeout: session.timeout, ..WriteOptions::default() };
            retry_write(options, delete).await.context(main_path.clone())?
        }
    };
    for ((path, _), tombstone) in files.iter().zip(&tombstones) {
        forget_bases(session, bases, path, tombstone.version - 1).await;
        bases.set_min_version(path, tombstone.version);
    }
    Ok(tombstones)
}

async fn remove_directory(session: &Session, path: DrivePath, etag: Option<Etag>) -> Result<VersionInfo> {
    let remove = |options| session.drive.remove_directory(&path, options);
    retry_write(session.create_write_options(&path, etag), remove).await.context(path)
}

async fn empty_directory(
    session: &Session,
    bases: &BaseVersionStore,
    batch: &BatchOptions,
    entries: Vec<Result<TreeEntry>>,
) -> Result<()> {
    let check_mark = |listed: &TreeEntry| {
        if listed.entry.after_mark {
            let detail = format!(
                "not deleted: the save of {} reached this tree after this command started",
                listed.entry.member
            );
            return Err(DriveError::PathConflict(detail)).context(listed.path.clone());
        }
        Ok(())
    };
    let (mut errors, mut files, mut directories) = (Vec::new(), Vec::new(), Vec::new());
    for entry in entries {
        match entry {
            Ok(listed) if listed.entry.kind == FileKind::File => files.push(listed),
            Ok(TreeEntry { path, entry }) => directories.push((path, entry.etag)),
            Err(error) => errors.push(Err(error)),
        }
    }
    let units = group_by_unit(files, |listed| &listed.path, |_, _, _| true);
    let operations = stream::iter(errors.into_iter().chain(units.into_iter().map(Ok))).map(async |unit| {
        let unit = unit?;
        unit.iter().try_for_each(check_mark)?;
        let files = Vec::from_iter(unit.into_iter().map(|TreeEntry { path, entry }| (path, entry.get_base_etag())));
        Ok(Outcome::from_versions(delete_files(session, bases, &files).await?))
    });
    let mut failures = Failures::new(session.format);
    failures.check_result(batch.run_batch(operations, "deleted", session.format, &ProgressBar::hidden()).await);
    // A path sorts after its parent, so the reverse order removes children first.
    directories.sort_unstable();
    for (path, etag) in directories.into_iter().rev() {
        match remove_directory(session, path, etag).await {
            // The entry that keeps it from being empty has been reported.
            Err(error) if failures.count > 0 && matches!(error.downcast_ref(), Some(DriveError::PathConflict(_))) => {}
            Err(error) if failures.report_error(&error) >= EXIT_UNAVAILABLE => break,
            _ => {}
        }
    }
    failures.into_result()
}
