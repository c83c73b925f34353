//! `get` and `cat`.

use std::collections::HashSet;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf, is_separator};

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::trees::{KeptEntry, TreeListing, list_unreadable_volumes};
use meshdrive_client::{read_at_least, stream_across_outages};
use meshdrive_core::interface::{Administration, Consistency, Drive, DriveError, FileKind, ReadOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{ShutdownSignals, Signal, escape_name, open_standard_output};
use parking_lot::Mutex;

use crate::arguments::{STANDARD_STREAM, VersionSelection, parse_drive_path};
use crate::copy_records::TreeOrigin;
use crate::failure::{Failures, SilentExit, create_usage_error};
use crate::session::Session;
use crate::terminal::{format_count, format_size};
use crate::transfer::batch::{BatchOptions, Outcome};
use crate::transfer::canonicalize_parent;
use crate::transfer::coalescer::wait_for_batches;
use crate::transfer::congestion::CongestionRetries;
use crate::transfer::directory_modes::LocalDirectories;
use crate::transfer::download::Downloader;
use crate::transfer::download::units::group_units;
use crate::transfer::exclusions::{ExcludedPaths, ExclusionOptions};
use crate::transfer::local_tree::DirectoryAttributes;
use crate::transfer::respelling::Respeller;
use crate::transfer::resumable_file::discard_all_downloads;
use crate::tree::{TreeEntry, convert_listing_error};

#[derive(Args)]
pub struct CatArguments {
    /// The path on the drive
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
    #[command(flatten)]
    selection: VersionSelection,
}

#[derive(Args)]
pub struct GetArguments {
    #[command(flatten)]
    source: CatArguments,
    /// The local copy ("-" is standard output) [default: the same name in the working directory]
    local: Option<PathBuf>,
    /// Fetch a directory tree, skipping files that have no new version
    #[arg(long, short, short_alias = 'R', conflicts_with_all = ["version", "min_version"])]
    recursive: bool,
    /// Discard unsaved changes to local copies, instead of keeping them under another name
    #[arg(long, short)]
    force: bool,
    #[command(flatten)]
    exclusions: ExclusionOptions,
    #[command(flatten)]
    batch: BatchOptions,
}

pub async fn print_file(session: &Session, CatArguments { path, selection }: CatArguments) -> Result<()> {
    // Printing needs no home directory.
    let (bases, options) = (session.open_base_versions().await.ok(), selection.to_read_options(session.timeout));
    let reader = session.open_file(bases.as_ref(), &path, None, options).await.context(path)?;
    let mut blocks = stream_across_outages(reader, 0..u64::MAX, session.timeout).await?;
    let mut output = open_standard_output()?;
    while let Some(block) = blocks.try_next().await? {
        output.write_all(&block)?;
    }
    Ok(())
}

pub async fn get_files(session: &Session, arguments: GetArguments) -> Result<()> {
    if arguments.local.as_ref().is_some_and(|local| local == STANDARD_STREAM) {
        return print_file(session, arguments.source).await;
    }
    let mut signals = ShutdownSignals::install_terminal_handlers()?;
    // Dropping the transfer removes its temporary files, except those of long downloads.
    let signal = tokio::select! {
        result = download_path(session, arguments) => return result,
        signal = signals.receive_signal() => signal,
    };
    wait_for_batches().await;
    // The other signals come from a shutdown or a lost terminal.
    if [Signal::INT, Signal::QUIT].contains(&signal) {
        discard_all_downloads();
    }
    Err(SilentExit::from_signal(signal.as_raw()).into())
}

async fn download_path(session: &Session, arguments: GetArguments) -> Result<()> {
    let GetArguments { source: CatArguments { path, selection }, local, recursive, force, exclusions, batch } =
        arguments;
    let options = selection.to_read_options(session.timeout);
    let mut downloader = Downloader::open(session, options, force).await?;
    downloader.is_backup = path.is_root() && options.consistency == Consistency::Latest && options.at.is_none();
    // The root directory has no versions, and its homes may be reachable without a quorum of the drive.
    let root_options =
        if downloader.is_backup { ReadOptions { consistency: Consistency::Local, ..options } } else { options };
    let get_info = |options| session.drive.get_info(&path, options);
    let min_version = if options.at.is_some() { 0 } else { downloader.bases.get_min_version(&path, None)? };
    let root = read_at_least(min_version, root_options, get_info, |info| info.version).await;
    let root = root.context(path.clone())?;
    let name = &path.iterate_names().next_back().map_or(".".to_owned(), escape_name);
    if root.kind == FileKind::Directory {
        let mut excluded = ExcludedPaths::default();
        excluded.add_tree(&exclusions, &path, local.as_deref().unwrap_or(name.as_ref()));
        if options.consistency == Consistency::Local || downloader.is_backup {
            excluded.set_status(session.drive.get_status().await?);
        }
        let local_root = match local {
            _ if !recursive => bail!(create_usage_error(format!("/{path} is a directory: add --recursive"))),
            Some(local) if local.is_dir() => local.canonicalize()?,
            local => {
                let local = local.unwrap_or(name.into());
                let parent = local.parent().unwrap_or(&local);
                fs::create_dir_all(parent)
                    .with_context(|| format!("cannot create the directory {}", parent.display()))?;
                canonicalize_parent(&local)?
            }
        };
        excluded.add_unit_parts(session, &path, &local_root).await;
        let attributes = DirectoryAttributes { mode: root.mode, modified_ns: root.modified_ns };
        return download_tree(&downloader, &batch, &path, attributes, &local_root, &excluded).await;
    }
    let local_path = match local {
        Some(local) if local.is_dir() || local.to_string_lossy().ends_with(is_separator) => local.join(name),
        local => local.unwrap_or(name.into()),
    };
    let info = downloader.download_named_file(&path, &canonicalize_parent(&local_path)?).await.context(path.clone())?;
    downloader.progress.finish_and_clear();
    let (version, size) = (info.version, format_size(info.size));
    let text = format!("fetched version {version} of {} ({size}) to {}", info.path, local_path.display());
    Ok(session.format.print_result(&info, text)?)
}

/// Fails if the drive has a volume whose name this peer does not show, unless the user has excluded it by that name.
async fn check_hidden_volumes(session: &Session, excluded: &ExcludedPaths) -> Result<()> {
    let status = session.drive.get_status().await?;
    let (options, mut hidden_count) =
        (ReadOptions { timeout: session.timeout, ..ReadOptions::default() }, status.hidden_volume_count);
    for path in excluded.list_top_paths() {
        if hidden_count > 0
            && !status.volumes.iter().any(|volume| volume.path.fold() == path.fold())
            && matches!(session.drive.get_info(path, options).await, Err(DriveError::Forbidden(_)))
        {
            hidden_count -= 1;
        }
    }
    if hidden_count > 0 {
        bail!(DriveError::Forbidden(format!(
            "the copy lacks {} to which this peer has no access. Ask an admin to grant each, or add its name with --exclude",
            format_count(hidden_count, "closed volume")
        )));
    }
    Ok(())
}

async fn download_tree(
    downloader: &Downloader<'_>,
    batch: &BatchOptions,
    root: &DrivePath,
    root_attributes: DirectoryAttributes,
    local_root: &Path,
    excluded: &ExcludedPaths,
) -> Result<()> {
    let root_depth = root.iterate_names().count();
    let directories = LocalDirectories::new(&downloader.records);
    directories.prepare_directory(root, local_root, root_attributes)?;
    // They have the drive's spelling, as their local copies do.
    let skipped_paths = Mutex::new(HashSet::new());
    let is_excluded = |path: &DrivePath| {
        let is_excluded = excluded.contains_path(path);
        skipped_paths.lock().extend(is_excluded.then(|| path.clone()));
        is_excluded
    };
    let mut listing = TreeListing::list_once(&downloader.session.drive, root, downloader.options, &is_excluded).await;
    let homes = if root.is_root() { excluded.list_isolated_homes() } else { Vec::new() };
    let root_errors = listing.fall_back_to_directories(homes).await;
    let get_local_path =
        |path: &DrivePath| local_root.join(PathBuf::from_iter(path.iterate_names().skip(root_depth).map(escape_name)));
    // Copies that stay as they are need no agreement between the listings of their directories.
    let files = listing.entries.iter().filter(|listed| listed.entry.kind == FileKind::File);
    let untouched_copies =
        downloader.list_untouched_copies(files.clone().map(|listed| (listed, get_local_path(&listed.path))))?;
    if untouched_copies.len() < files.count() || downloader.is_backup {
        listing.complete_file_sets().await;
    }
    let is_untouched =
        |listed: &TreeEntry| listed.entry.etag.is_some_and(|etag| untouched_copies.get(&listed.path) == Some(&etag));
    // Directories are created in the listing's order. Nothing is written below one that failed, which may be a link.
    let mut failed_directories = HashSet::new();
    let mut respeller = Respeller::new(&downloader.bases, &downloader.records);
    let listing_errors = root_errors.into_iter().chain(listing.errors).map(convert_listing_error);
    let (mut items, mut errors) = (Vec::new(), Vec::from_iter(listing_errors));
    // The listing of a home that is cut off succeeds with what had left it, which is no current backup.
    let top_paths = listing.entries.iter().map(|listed| &listed.path).filter(|path| path.iterate_names().count() == 1);
    for path in top_paths.chain(excluded.is_in_home(root).then_some(root)) {
        if excluded.is_cut_off(path) && !downloader.is_backup {
            let detail = "its servers are unreachable, so its copy may be out of date";
            errors.push(anyhow::Error::from(DriveError::Unavailable(detail.to_owned())).context(path.clone()));
        }
    }
    let Session { drive, timeout, .. } = downloader.session;
    for KeptEntry { path, reason } in list_unreadable_volumes(drive, drive, root, *timeout).await? {
        if !is_excluded(&path) {
            let error = DriveError::Forbidden(format!("{reason}, or add --exclude"));
            errors.push(anyhow::Error::from(error).context(path));
        }
    }
    if downloader.is_backup {
        errors.extend(check_hidden_volumes(downloader.session, excluded).await.err());
    }
    for listed in listing.entries {
        let (TreeEntry { path, entry }, local_path) = (&listed, get_local_path(&listed.path));
        if local_path.ancestors().any(|ancestor| failed_directories.contains(ancestor)) {
            continue;
        }
        let mut result = if is_untouched(&listed) { Ok(()) } else { respeller.respell_copy(path, &local_path) };
        if entry.kind == FileKind::Directory {
            let attributes = DirectoryAttributes { mode: entry.mode, modified_ns: entry.modified_ns };
            result = result.and_then(|()| directories.prepare_directory(path, &local_path, attributes));
        }
        match (result.with_context(|| path.clone()), entry.kind) {
            (Ok(()), FileKind::File) => items.push((listed, local_path)),
            (Ok(()), FileKind::Directory) => {}
            (Err(error), _) => {
                errors.push(error);
                failed_directories.insert(local_path);
            }
        }
    }
    let Downloader { bases, records, options, .. } = downloader;
    let origin =
        TreeOrigin::start_download(bases, records, records.hash_source(root), local_root, options.at.is_some())?;
    for path in std::mem::take(&mut *skipped_paths.lock()) {
        TreeOrigin::record_exclusion(bases, records, &get_local_path(&path))?;
    }
    let retries = CongestionRetries::new(downloader.session.timeout);
    let mut units = group_units(items);
    // The files of a home that is cut off wait for their timeouts, and many failures end the batch.
    units.sort_by_cached_key(|items| items.iter().any(|(listed, _)| listed.entry.etag.is_none()));
    let operations = stream::iter(units.into_iter().map(Ok).chain(errors.into_iter().map(Err))).map(async |unit| {
        let items = unit?;
        if items.iter().all(|(listed, _)| is_untouched(listed)) {
            return Ok(Outcome::Unit(items.iter().map(|_| Outcome::Unchanged).collect()));
        }
        retries.run_transfer(async || downloader.download_unit_if_changed(&items).await).await
    });
    let mut failures = Failures::new(downloader.session.format);
    failures
        .check_result(batch.run_batch(operations, "fetched", downloader.session.format, &downloader.progress).await);
    failures.check_result(origin.finish_download(records, local_root));
    directories.finish_directories().for_each(|result| _ = failures.check_result(result));
    failures.into_result()
}
