//! `ls`, `log` and `watch`.

use std::pin::pin;

use anyhow::{Context, Result};
use clap::Args;
use futures::TryStreamExt;
use meshdrive_drive::{Drive, DrivePath, FileKind, PageRequest, VersionInfo};

use crate::arguments::{ConsistencyArgument, parse_drive_path};
use crate::session::Session;
use crate::terminal::{format_size, format_time};
use crate::tree::{TreeEntry, list_tree};

/// A longer listing is sorted in runs of this many entries, which bounds its memory at about 30 MB.
const MAX_SORTED_ENTRIES: usize = 100_000;

#[derive(Args)]
pub struct ListArguments {
    /// A directory or file on the drive
    #[arg(default_value = "/", value_parser = parse_drive_path)]
    path: DrivePath,
    /// Also show the version, size, modification time, author and lease holder
    #[arg(long, short)]
    long: bool,
    /// List every directory below it too
    #[arg(long, short, short_alias = 'R')]
    recursive: bool,
    #[command(flatten)]
    consistency: ConsistencyArgument,
}

#[derive(Args)]
pub struct LogArguments {
    /// The path on the drive; it may be deleted
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
    #[command(flatten)]
    consistency: ConsistencyArgument,
}

#[derive(Args)]
pub struct WatchArguments {
    /// Show only paths that start with this text
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
}

pub async fn list_entries(session: &Session, arguments: ListArguments) -> Result<()> {
    let ListArguments { path: root, long, recursive, consistency } = arguments;
    let options = consistency.to_read_options(session.timeout);
    let info = session.drive.get_info(&root, options).await.context(root.clone())?;
    if info.kind == FileKind::File {
        return print_file_entry(session, &info, long).await;
    }
    let root_depth = root.iterate_names().count();
    let mut runs = pin!(list_tree(&session.drive, root, recursive, options).try_chunks(MAX_SORTED_ENTRIES));
    while let Some(mut entries) = runs.try_next().await.map_err(|error| error.1)? {
        entries.sort_unstable_by(|left, right| left.path.iterate_names().cmp(right.path.iterate_names()));
        for entry in &entries {
            session.format.print_result(entry, format_entry(entry, root_depth, long))?;
        }
    }
    Ok(())
}

async fn print_file_entry(session: &Session, info: &VersionInfo, is_long: bool) -> Result<()> {
    let mut text = info.path.to_string();
    if is_long {
        // The holder is unknown without a quorum, but the file can still be listed.
        let holder = session.drive.get_lease_holder(&info.path, session.timeout).await.ok().flatten();
        let columns = format_columns(Some(info.version), &format_size(info.size), info.modified_ns, &info.member);
        text = format!("{columns}{text}{}", format_lease(holder.as_ref().map(|holder| &holder.member)));
    }
    Ok(session.format.print_result(info, text)?)
}

pub async fn list_history(session: &Session, LogArguments { path, consistency }: LogArguments) -> Result<()> {
    let options = consistency.to_read_options(session.timeout);
    let mut cursor = None;
    loop {
        let page = session.drive.list_history(&path, PageRequest { cursor, limit: None }, options).await;
        let page = page.context(path.clone())?;
        for info in &page.versions {
            session.format.print_result(info, format!("{}on {}", format_version(info), info.peer))?;
        }
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(());
        }
    }
}

pub async fn watch_versions(session: &Session, arguments: WatchArguments) -> Result<()> {
    let mut versions = session.drive.subscribe_events(&arguments.prefix).await?;
    while let Some(info) = versions.try_next().await? {
        session.format.print_result(&info, format!("{}{}", format_version(&info), info.path))?;
    }
    Ok(())
}

fn format_columns(version: Option<u64>, size: &str, time_ns: i64, member: &str) -> String {
    let version = version.map_or("-".to_owned(), |version| format!("v{version}"));
    format!("{version:<5} {size:>11}  {}  {member:<10}  ", format_time(time_ns))
}

fn format_lease(holder: Option<&String>) -> String {
    holder.map(|member| format!("  (leased by {member})")).unwrap_or_default()
}

fn format_version(info: &VersionInfo) -> String {
    let size = match info.kind {
        _ if info.deleted => "deleted".to_owned(),
        FileKind::Directory => "directory".to_owned(),
        FileKind::File => format_size(info.size),
    };
    format_columns(Some(info.version), &size, info.saved_ns, &info.member)
}

fn format_entry(TreeEntry { path, entry }: &TreeEntry, root_depth: usize, is_long: bool) -> String {
    let name = path.iterate_names().skip(root_depth).collect::<Vec<_>>().join("/");
    let (name, size) = match entry.kind {
        FileKind::Directory => (name + "/", "directory".to_owned()),
        FileKind::File => (name, entry.size.map_or("unavailable".to_owned(), format_size)),
    };
    if !is_long {
        return name;
    }
    let lease = format_lease(entry.lease_member.as_ref());
    format!("{}{name}{lease}", format_columns(entry.version, &size, entry.modified_ns, &entry.member))
}
