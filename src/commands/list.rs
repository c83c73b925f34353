//! `ls` and `find`.

use std::pin::pin;

use anyhow::{Context, Result};
use clap::Args;
use futures::{Stream, StreamExt, TryStreamExt};
use meshdrive_client::trees::search_tree;
use meshdrive_core::interface::{Drive, FileKind, NamePattern, ReadOptions, VersionInfo};
use meshdrive_core::path::DrivePath;

use crate::arguments::{ConsistencyArgument, parse_drive_path};
use crate::failure::Failures;
use crate::session::{Session, select_search_options};
use crate::terminal::{format_size, format_time};
use crate::tree::{TreeEntry, convert_listing_error, list_tree};

/// A longer listing is sorted in runs of this many entries, which bounds its memory at about 30 MB.
pub const MAX_SORTED_ENTRIES: usize = 100_000;

#[derive(Args)]
pub struct ListArguments {
    /// A directory or file on the drive
    #[arg(default_value = "/", value_parser = parse_drive_path)]
    path: DrivePath,
    /// List every directory below it too
    #[arg(long, short, short_alias = 'R')]
    recursive: bool,
    #[command(flatten)]
    listing: ListingOptions,
}

#[derive(Args)]
pub struct FindArguments {
    /// Text that a name contains, or a quoted shell pattern such as '*.las'; letter case is ignored
    pattern: NamePattern,
    /// The directory to search, with every directory below it
    #[arg(default_value = "/", value_parser = parse_drive_path)]
    path: DrivePath,
    #[command(flatten)]
    listing: ListingOptions,
}

#[derive(Args)]
struct ListingOptions {
    /// Also show the version, size, modification time, author and lease holder
    #[arg(long, short)]
    long: bool,
    /// List deleted entries too
    #[arg(long)]
    deleted: bool,
    #[command(flatten)]
    consistency: ConsistencyArgument,
}

impl ListingOptions {
    fn to_read_options(&self, session: &Session) -> ReadOptions {
        ReadOptions { deleted: self.deleted, ..self.consistency.to_read_options(session.timeout) }
    }
}

pub async fn list_entries(session: &Session, arguments: ListArguments) -> Result<()> {
    let ListArguments { path: root, recursive, listing } = arguments;
    let (options, long) = (listing.to_read_options(session), listing.long);
    let info = session.drive.get_info(&root, options).await.context(root.clone())?;
    if info.kind == FileKind::File {
        return print_file_entry(session, &info, long).await;
    }
    let root_depth = root.iterate_names().count();
    print_sorted_entries(session, list_tree(&session.drive, root, recursive, options), root_depth, long).await
}

pub async fn find_entries(session: &Session, FindArguments { pattern, path, listing }: FindArguments) -> Result<()> {
    let options = select_search_options(session, &path, listing.to_read_options(session)).await;
    let matches = search_tree(&session.drive, path, pattern.into(), options).await;
    print_sorted_entries(session, matches.map_err(convert_listing_error), 0, listing.long).await
}

async fn print_sorted_entries(
    session: &Session,
    entries: impl Stream<Item = Result<TreeEntry>>,
    root_depth: usize,
    is_long: bool,
) -> Result<()> {
    let mut runs = pin!(entries.chunks(MAX_SORTED_ENTRIES));
    let mut failures = Failures::new(session.format);
    while let Some(results) = runs.next().await {
        let mut entries = Vec::from_iter(results.into_iter().filter_map(|result| failures.check_result(result)));
        entries.sort_unstable_by(|left, right| left.path.iterate_names().cmp(right.path.iterate_names()));
        for entry in &entries {
            session.format.print_result(entry, format_entry(entry, root_depth, is_long))?;
        }
    }
    failures.into_result()
}

async fn print_file_entry(session: &Session, info: &VersionInfo, is_long: bool) -> Result<()> {
    let mut text = format!("{}{}", info.path, format_deletion(info.deleted));
    if is_long {
        // The holder is unknown without a quorum, but the file can still be listed.
        let holder = session.drive.get_lease_holder(&info.path, session.timeout).await.ok().flatten();
        let columns = format_columns(Some(info.version), &format_size(info.size), info.modified_ns, &info.member);
        text = format!("{columns}{text}{}", format_lease(holder.as_ref().map(|holder| &holder.member)));
    }
    Ok(session.format.print_result(info, text)?)
}

pub fn format_columns(version: Option<u64>, size: &str, time_ns: i64, member: &str) -> String {
    let version = version.map_or("-".to_owned(), |version| format!("v{version}"));
    format!("{version:<5} {size:>11}  {}  {member:<10}  ", format_time(time_ns))
}

fn format_deletion(is_deleted: bool) -> &'static str {
    if is_deleted { "  (deleted)" } else { "" }
}

fn format_lease(holder: Option<&String>) -> String {
    holder.map(|member| format!("  (leased by {member})")).unwrap_or_default()
}

fn format_entry(TreeEntry { path, entry }: &TreeEntry, root_depth: usize, is_long: bool) -> String {
    let name = path.iterate_names().skip(root_depth).collect::<Vec<_>>().join("/");
    let (name, size) = match entry.kind {
        FileKind::Directory => (name + "/", "directory".to_owned()),
        FileKind::File => (name, entry.size.map_or("unavailable".to_owned(), format_size)),
    };
    let name = name + format_deletion(entry.deleted);
    if !is_long {
        return name;
    }
    let lease = format_lease(entry.lease_member.as_ref());
    format!("{}{name}{lease}", format_columns(entry.version, &size, entry.modified_ns, &entry.member))
}
