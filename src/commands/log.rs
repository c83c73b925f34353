//! `log` and `watch`.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use clap::Args;
use futures::TryStreamExt;
use meshdrive_client::trees::{allows_walk, stream_history, walk_changes};
use meshdrive_core::interface::{BaseKind, ChangeFilter, Drive, FileKind, MoveTracing, ReadOptions, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::list::format_columns;
use crate::arguments::{ConsistencyArgument, parse_drive_path, parse_time};
use crate::failure::create_usage_error;
use crate::session::Session;
use crate::terminal::{OutputFormat, format_size};
use crate::tree::check_omitted_volumes;

/// Without a catalog, the changes are sorted in memory, where each takes about 700 bytes.
const MAX_CHANGE_COUNT: usize = 250_000;
/// The longest page that a peer returns.
const PAGE_LENGTH: usize = 1000;

#[derive(Args)]
pub struct LogArguments {
    /// The path on the drive; it may be deleted [default with --recursive: /]
    #[arg(value_parser = parse_drive_path, required_unless_present = "recursive")]
    path: Option<DrivePath>,
    /// List the changes below a directory, newest first
    #[arg(long, short, short_alias = 'R')]
    recursive: bool,
    /// List only the changes of this member
    #[arg(long, value_name = "NAME")]
    member: Option<String>,
    /// List only the changes from this time on: "today", "2h ago", "14:30" or RFC 3339
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<i64>,
    /// With --json, also list the file's versions at its earlier and later paths, as the text does
    #[arg(long, conflicts_with = "recursive")]
    follow: bool,
    #[command(flatten)]
    consistency: ConsistencyArgument,
}

#[derive(Args)]
pub struct WatchArguments {
    /// Show only paths that start with this text
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
}

pub async fn list_history(session: &Session, arguments: LogArguments) -> Result<()> {
    let LogArguments { path, recursive, member, since: since_ns, follow, consistency } = arguments;
    let (path, filter) = (path.unwrap_or_default(), ChangeFilter { member, since_ns, cursor: None });
    let options = consistency.to_read_options(session.timeout);
    if recursive {
        return print_changes(session, path, filter, options).await;
    }
    // A script may pass any version number that it reads here to a command on `path`.
    let moves = if follow || session.format == OutputFormat::Text { MoveTracing::Follow } else { MoveTracing::Link };
    let mut versions = stream_history(&session.drive, path.clone(), ReadOptions { moves, ..options });
    while let Some(info) = versions.try_next().await.context(path.clone())? {
        if filter.matches_version(&info) {
            let other_path =
                if info.path.fold() == path.fold() { String::new() } else { format!("  as {}", info.path) };
            let text = format!("{}on {}{other_path}{}", format_version(&info), info.peer, format_notes(&info));
            session.format.print_result(&info, text)?;
        }
    }
    Ok(())
}

async fn print_changes(
    session: &Session,
    root: DrivePath,
    mut filter: ChangeFilter,
    options: ReadOptions,
) -> Result<()> {
    let mut omitted_volumes = BTreeSet::new();
    loop {
        let page = match session.drive.query_changes(&root, filter.clone(), PAGE_LENGTH, options).await {
            Err(error) if allows_walk(&error) => break,
            result => result.context(root.clone())?,
        };
        page.versions.iter().try_for_each(|info| print_change(session, info))?;
        omitted_volumes.extend(page.omitted_volumes);
        let Some(cursor) = page.next_cursor else { return check_omitted_volumes(session.format, &omitted_volumes) };
        filter.cursor = Some(cursor.parse()?);
    }
    let changes = walk_changes(&session.drive, &root, &filter, MAX_CHANGE_COUNT + 1, options).await.context(root)?;
    changes.iter().try_for_each(|info| print_change(session, info))?;
    let build_error =
        || create_usage_error(format!("more than {MAX_CHANGE_COUNT} changes: add --since, --at or --member"));
    if changes.len() > MAX_CHANGE_COUNT { Err(build_error()) } else { Ok(()) }
}

pub async fn watch_versions(session: &Session, arguments: WatchArguments) -> Result<()> {
    let mut versions = session.drive.subscribe_events(&arguments.prefix).await?;
    while let Some(info) = versions.try_next().await? {
        print_change(session, &info)?;
    }
    Ok(())
}

fn print_change(session: &Session, info: &VersionInfo) -> std::io::Result<()> {
    session.format.print_result(info, format!("{}{}{}", format_version(info), info.path, format_notes(info)))
}

fn format_notes(info: &VersionInfo) -> String {
    let replacement = match (info.base, &info.replaced_member) {
        (Some(base), Some(member)) if *member != info.member || base == BaseKind::Doubtful => {
            format!("  (replaced a version by {member}; base {})", base.get_name())
        }
        _ => String::new(),
    };
    format_move(info) + &replacement
}

fn format_move(info: &VersionInfo) -> String {
    match (&info.moved_from, &info.moved_to) {
        (Some(source), _) => format!("  (moved from {source})"),
        (_, Some(destination)) => format!("  (moved to {destination})"),
        _ => String::new(),
    }
}

fn format_version(info: &VersionInfo) -> String {
    let size = match info.kind {
        _ if info.moved_to.is_some() => "moved".to_owned(),
        _ if info.deleted => "deleted".to_owned(),
        FileKind::Directory => "directory".to_owned(),
        FileKind::File => format_size(info.size),
    };
    format_columns(Some(info.version), &size, info.saved_ns, &info.member)
}
