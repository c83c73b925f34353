//! `restore`.

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::{StreamExt, TryStreamExt, future};
use indicatif::ProgressBar;
use meshdrive_client::retry_write;
use meshdrive_client::shapefile::{PartName, PartRestore, ShapefileRestore};
use meshdrive_client::trees::{
    Baseline, TreeChange, TreeMarks, TreeStep, build_expired_error, plan_member_restore, plan_restore, plan_undeletion,
    report_unreadable_volumes, restore_ancestors, stream_history,
};
use meshdrive_core::interface::{
    Drive, DriveError, DriveResult, FileKind, MoveTracing, ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use serde_json::json;

use super::remove::forget_bases;
use crate::arguments::{parse_drive_path, parse_time, parse_version};
use crate::base_versions::BaseVersionStore;
use crate::failure::create_usage_error;
use crate::session::{Session, allow_missing};
use crate::terminal::format_variant;
use crate::transfer::batch::{BatchOptions, Outcome};

#[derive(Args)]
pub struct RestoreArguments {
    /// The file or directory on the drive
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
    /// The version to restore, from `meshdrive log` [default: undo the deletion]
    #[arg(value_parser = parse_version, conflicts_with_all = ["at", "recursive"])]
    version: Option<u64>,
    /// Restore the state at this time: "2h ago", "14:30", "2026-03-01 14:30" or RFC 3339
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<i64>,
    /// Restore a directory with everything in it, and delete what was created in it since
    #[arg(long, short, short_alias = 'R')]
    recursive: bool,
    /// Undo only the changes of this member, and list the files that others have saved since
    #[arg(long, value_name = "NAME", requires_all = ["recursive", "since"], conflicts_with = "at")]
    member: Option<String>,
    /// With --member, undo the changes from this time on
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "member")]
    since: Option<i64>,
    /// List the changes without making them
    #[arg(long, short = 'n')]
    dry_run: bool,
    #[command(flatten)]
    batch: BatchOptions,
}

pub async fn restore_path(session: &Session, arguments: RestoreArguments) -> Result<()> {
    if arguments.recursive { restore_tree(session, &arguments).await } else { restore_file(session, &arguments).await }
}

async fn restore_tree(session: &Session, arguments: &RestoreArguments) -> Result<()> {
    let (RestoreArguments { path, batch, dry_run, .. }, Session { drive, timeout, .. }) = (arguments, session);
    let plan = match (arguments.member.as_deref().zip(arguments.since), arguments.at) {
        (Some(selection), _) => plan_member_restore(drive, path, selection, &Baseline::Listing, *timeout).await,
        (_, Some(time_ns)) if *dry_run => plan_restore(drive, path, time_ns, &Baseline::Listing, *timeout).await,
        (_, Some(time_ns)) => {
            let marks = TreeMarks::create(drive, std::slice::from_ref(path), *timeout).await.context(path.clone())?;
            plan_restore(drive, path, time_ns, &Baseline::Marks(marks), *timeout).await
        }
        (None, None) => plan_undeletion(drive, path, *timeout).await,
    };
    let plan = report_unreadable_volumes(drive, drive, path, plan, *timeout).await.context(path.clone())?;
    for kept in &plan.kept_entries {
        let result = json!({"path": kept.path, "action": "keep", "reason": kept.reason});
        session.format.print_result(&result, format!("keep {}: {}", kept.path, kept.reason))?;
    }
    let bases = &session.open_base_versions().await?;
    let outcomes = plan.run_steps(batch.select_job_count()?, |step| run_step(session, bases, step, *dry_run));
    let unchanged_files = futures::stream::iter(0..plan.unchanged_count).map(|_| Ok(Outcome::Unchanged));
    let verb = if *dry_run { "would restore or delete" } else { "restored or deleted" };
    batch
        .run_batch(unchanged_files.chain(outcomes).map(future::ready), verb, session.format, &ProgressBar::hidden())
        .await
}

fn print_change(session: &Session, change: &TreeChange) -> std::io::Result<()> {
    let suffix = if change.kind == FileKind::Directory { "/" } else { "" };
    let source = change.from.as_ref().map(|from| format!("{from}/ to ")).unwrap_or_default();
    session.format.print_result(change, format!("{} {source}{}{suffix}", format_variant(change.action), change.path))
}

async fn run_step(session: &Session, bases: &BaseVersionStore, step: &TreeStep, is_dry_run: bool) -> Result<Outcome> {
    let (changes, mut outcomes) = (step.get_changes(), Vec::new());
    if is_dry_run {
        step.simulate().context(changes[0].path.clone())?;
        for change in changes {
            print_change(session, change)?;
            outcomes.push(Outcome::Planned(0));
        }
    } else {
        let get_lease_epoch = |path: &DrivePath| session.get_lease_epoch(path);
        let apply_step = |options| step.apply_to(&session.drive, options, &get_lease_epoch);
        let options = WriteOptions { timeout: session.timeout, ..WriteOptions::default() };
        let list_paths = || Vec::from_iter(changes.iter().map(|change| change.path.as_str())).join(", ");
        let result = retry_write(options, apply_step).await;
        let versions = match changes {
            [change] => result.context(change.path.clone())?,
            _ => result
                .with_context(|| format!("saved only together: {}", list_paths()))
                .context(changes[0].path.clone())?,
        };
        changes.iter().filter(|change| change.from.is_some()).try_for_each(|change| print_change(session, change))?;
        for saved in versions {
            if saved.deleted {
                forget_bases(session, bases, &saved.path, saved.version - 1).await;
            }
            bases.set_min_version(&saved.path, saved.version);
            outcomes.push(Outcome::Changed(Box::new(saved)));
        }
    }
    Ok(match changes[0].kind {
        FileKind::Directory => Outcome::Directory,
        FileKind::File if outcomes.len() == 1 => outcomes.remove(0),
        FileKind::File => Outcome::Unit(outcomes),
    })
}

async fn restore_file(session: &Session, arguments: &RestoreArguments) -> Result<()> {
    let path = &arguments.path;
    let newest = session.get_replaced_version(path).await;
    let source = match (arguments.version, arguments.at, &newest) {
        (Some(version), ..) => session.get_version(path, Some(version)).await,
        (_, Some(time_ns), _) => find_version_at(session, path, time_ns).await,
        (.., Ok(_)) => bail!(create_usage_error(format!("{path} is not deleted: name a version from `meshdrive log`"))),
        (.., Err(DriveError::NotFound { .. })) => find_version_before_deletion(session, path).await,
        (.., Err(error)) => Err(error.clone()),
    };
    let source = source.context(path.clone())?;
    if source.kind == FileKind::Directory {
        bail!(create_usage_error(format!("/{path} is a directory: add --recursive")));
    }
    if source.expired {
        return Err(build_expired_error(&source.path, source.version)).context(path.clone());
    }
    // An undeletion replaces no part, and a part whose content is lost prevents the comparison of the others.
    if (arguments.version.is_some() || arguments.at.is_some())
        && PartName::parse(path).is_some()
        && !matches!(session.get_version(path, None).await, Err(DriveError::Unavailable(_)))
    {
        let plan = ShapefileRestore::plan(&session.drive, path, &source, arguments.at, session.timeout).await;
        if let Some(mut restore) = plan.context(path.clone())? {
            restore.0[0].base_etag = allow_missing(newest).context(path.clone())?.map(|base| base.etag);
            return restore_shapefile(session, &restore, arguments.dry_run).await.context(path.clone());
        }
    }
    let description = format!("version {} of {}", source.version, source.path);
    if arguments.dry_run {
        return Ok(session.format.print_result(&source, format!("would restore {description}"))?);
    }
    let (base, file_key) = (allow_missing(newest).context(path.clone())?, source.file_id.0);
    if base.is_none() {
        restore_ancestors(&session.drive, path, session.timeout).await.context(path.clone())?;
    }
    let restore = |options| session.drive.copy_version(path, file_key, source.version, options);
    let saved = retry_write(session.create_write_options(path, base.map(|base| base.etag)), restore).await;
    let saved = saved.context(path.clone())?;
    Ok(session.format.print_result(&saved, format!("restored {description} as version {}", saved.version))?)
}

async fn restore_shapefile(session: &Session, restore: &ShapefileRestore, is_dry_run: bool) -> Result<()> {
    let describe_source = |source: &VersionInfo| format!("version {} of {}", source.version, source.path);
    if is_dry_run {
        for PartRestore { path, source, .. } in &restore.0 {
            match source {
                Some(source) => {
                    session.format.print_result(source, format!("would restore {}", describe_source(source)))?
                }
                None => {
                    let deletion = VersionInfo { path: path.clone(), deleted: true, ..VersionInfo::default() };
                    session.format.print_result(&deletion, format!("would delete {path}"))?;
                }
            }
        }
        return Ok(());
    }
    restore_ancestors(&session.drive, &restore.0[0].path, session.timeout).await?;
    let bases = session.open_base_versions().await?;
    let get_lease_epoch = |path: &DrivePath| session.get_lease_epoch(path);
    let options = WriteOptions { timeout: session.timeout, ..WriteOptions::default() };
    let versions = retry_write(options, |options| restore.apply_to(&session.drive, options, &get_lease_epoch)).await?;
    for (part, saved) in restore.0.iter().zip(versions) {
        let text = match &part.source {
            Some(source) => format!("restored {} as version {}", describe_source(source), saved.version),
            None => {
                forget_bases(session, &bases, &saved.path, saved.version - 1).await;
                format!("deleted {}", saved.path)
            }
        };
        bases.set_min_version(&saved.path, saved.version);
        session.format.print_result(&saved, text)?;
    }
    Ok(())
}

/// Returns what the newest deletion of `path` deleted, also if another directory has taken the path of its own since.
async fn find_version_before_deletion(session: &Session, path: &DrivePath) -> DriveResult<VersionInfo> {
    let options = session.create_quorum_read_options();
    let tombstone = session.drive.get_info(path, ReadOptions { deleted: true, ..options }).await?;
    let (version, file_key) = (Some(tombstone.version.saturating_sub(1)), Some(tombstone.file_id.0));
    session.get_info_for_write(path, ReadOptions { version, file_key, ..options }).await
}

/// Returns what was at `path` at `time_ns`, or else the version that its file then had at another path.
async fn find_version_at(session: &Session, path: &DrivePath, time_ns: i64) -> DriveResult<VersionInfo> {
    let options = session.create_quorum_read_options();
    let error = match session.drive.get_info(path, ReadOptions { at: Some(time_ns), ..options }).await {
        Err(error @ DriveError::NotFound { .. }) => error,
        result => return result,
    };
    let options = ReadOptions { moves: MoveTracing::Follow, newest_first: true, ..options };
    let versions = stream_history(&session.drive, path.clone(), options);
    let found = versions.try_skip_while(|info| future::ok(info.saved_ns > time_ns)).try_next().await?;
    found.filter(|info| !info.deleted).ok_or(error)
}
