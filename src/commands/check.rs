//! `check`: compares a local tree with the drive by content.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use futures::{StreamExt, TryStreamExt, future, stream};
use meshdrive_client::trees::hash_content;
use meshdrive_core::interface::{Drive, FileKind, ReadOptions};
use meshdrive_core::path::DrivePath;
use serde_json::json;

use crate::arguments::{parse_drive_path, parse_time};
use crate::failure::{EXIT_REFUSED, Failures, SilentExit};
use crate::session::Session;
use crate::terminal::{OutputFormat, format_count, print_line};
use crate::transfer::batch::{BatchOptions, acquire_transfer_slot, print_exclusion};
use crate::transfer::local_content::LocalContent;
use crate::transfer::local_tree::{LocalEntry, LocalTree, UploadItem};
use crate::transfer::secrets::Secrets;
use crate::tree::list_tree;

#[derive(Args)]
pub struct CheckArguments {
    /// The local file or directory
    local: PathBuf,
    /// Its copy on the drive
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
    /// Compare with the drive as it was at this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<i64>,
    #[command(flatten)]
    batch: BatchOptions,
}

/// What each side has at one path.
#[derive(Default)]
struct EntryPair {
    path: DrivePath,
    local: Option<(UploadItem, FileKind)>,
    remote_kind: Option<FileKind>,
}

pub async fn compare_trees(session: &Session, CheckArguments { local, path, at, batch }: CheckArguments) -> Result<()> {
    let local_path = local.canonicalize().with_context(|| format!("cannot open {}", local.display()))?;
    let options = ReadOptions { at, ..session.create_quorum_read_options() };
    let mut pairs = list_remote_entries(session, &path, options).await?;
    let (mut failures, secrets) = (Failures::new(session.format), Secrets::load(&session.location));
    for entry in LocalTree::new(
        vec![Ok(UploadItem { local_path, remote_path: path, is_symlink: false })],
        &secrets,
        &Default::default(),
    ) {
        let result = match entry {
            Ok(LocalEntry::File(item)) => Ok((item, FileKind::File)),
            Ok(LocalEntry::Directory { item, .. }) => Ok((item, FileKind::Directory)),
            Ok(LocalEntry::Colliding(collision)) => Err(collision.into_error()),
            Ok(LocalEntry::Excluded(path, reason)) => {
                print_exclusion(&path, reason, session.format);
                continue;
            }
            Err(error) => Err(error),
        };
        if let Some((item, kind)) = failures.check_result(result) {
            let pair = pairs.entry(item.remote_path.fold()).or_default();
            (pair.path, pair.local) = (item.remote_path.clone(), Some((item, kind)));
        }
    }
    let compare = async |pair| (pair, find_difference(session, pair, options).await);
    let mut results = stream::iter(pairs.values()).map(compare).buffered(batch.select_job_count()?);
    let (mut equal_count, mut difference_count) = (0, 0);
    while let Some((EntryPair { path, remote_kind, .. }, result)) = results.next().await {
        match failures.check_result(result.context(path.clone())) {
            Some(Some(difference)) => {
                difference_count += 1;
                let text = format!("{:<14} {path}", difference.replace('_', " "));
                session.format.print_result(&json!({"path": path, "difference": difference}), text)?;
            }
            Some(None) => equal_count += u64::from(*remote_kind == Some(FileKind::File)),
            None => {}
        }
    }
    if session.format == OutputFormat::Text {
        print_line(format!(
            "{}, {}",
            format_count(equal_count, "equal file"),
            format_count(difference_count, "difference")
        ))?;
    }
    failures.into_result()?;
    if difference_count == 0 { Ok(()) } else { Err(SilentExit(EXIT_REFUSED).into()) }
}

/// Returns `root` and everything below it, by folded path.
async fn list_remote_entries(
    session: &Session,
    root: &DrivePath,
    options: ReadOptions,
) -> Result<BTreeMap<String, EntryPair>> {
    let build_pair = |path: DrivePath, kind| (path.fold(), EntryPair { path, local: None, remote_kind: Some(kind) });
    let root_kind = session.drive.get_info(root, options).await.context(root.clone())?.kind;
    let mut pairs = BTreeMap::new();
    if root_kind == FileKind::Directory {
        let entries = list_tree(&session.drive, root.clone(), true, options);
        pairs = entries.map_ok(|item| build_pair(item.path, item.entry.kind)).try_collect().await?;
    }
    pairs.extend([build_pair(root.clone(), root_kind)]);
    Ok(pairs)
}

async fn find_difference(session: &Session, pair: &EntryPair, options: ReadOptions) -> Result<Option<&'static str>> {
    Ok(match (&pair.local, pair.remote_kind) {
        (None, _) => Some("only_on_drive"),
        (_, None) => Some("only_local"),
        (Some((_, FileKind::Directory)), Some(FileKind::Directory)) => None,
        (Some((item, FileKind::File)), Some(FileKind::File)) if has_same_content(session, item, options).await? => None,
        _ => Some("differs"),
    })
}

async fn has_same_content(session: &Session, item: &UploadItem, options: ReadOptions) -> Result<bool> {
    let content = LocalContent::open(&item.local_path, item.is_symlink).await?;
    let reader = session.drive.open_file(&item.remote_path, options).await?;
    if (content.get_size(), item.is_symlink) != (reader.get_info().size, reader.get_info().symlink) {
        return Ok(false);
    }
    let _slot = acquire_transfer_slot(content.get_size()).await;
    let (local_hash, remote_hash) = future::join(content.compute_hash(), hash_content(&*reader, session.timeout)).await;
    Ok(local_hash? == remote_hash?)
}
