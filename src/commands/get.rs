//! `get` and `cat`.

use std::fs;
use std::io::Write;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::{StreamExt, TryStreamExt};
use meshdrive_drive::{Drive, DrivePath, FileKind};

use crate::arguments::{STANDARD_STREAM, VersionSelection, parse_drive_path};
use crate::failure::{SilentExit, create_usage_error};
use crate::session::Session;
use crate::signals::ShutdownSignals;
use crate::terminal::format_size;
use crate::transfer::batch::{BatchOptions, Outcome};
use crate::transfer::canonicalize_parent;
use crate::transfer::download::Downloader;
use crate::transfer::progress::create_progress_bar;
use crate::tree::{TreeEntry, list_tree};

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
    batch: BatchOptions,
}

pub async fn print_file(session: &Session, CatArguments { path, selection }: CatArguments) -> Result<()> {
    let reader = session.drive.open_file(&path, selection.to_read_options(session.timeout)).await.context(path)?;
    let mut blocks = reader.read_range(0..reader.get_info().size, session.timeout).await?;
    // `Stdout` would search every block for line ends.
    let mut output = fs::File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
    while let Some(block) = blocks.try_next().await? {
        output.write_all(&block)?;
    }
    Ok(())
}

pub async fn get_files(session: &Session, arguments: GetArguments) -> Result<()> {
    if arguments.local.as_ref().is_some_and(|local| local == STANDARD_STREAM) {
        return print_file(session, arguments.source).await;
    }
    let mut signals = ShutdownSignals::install_handlers()?;
    // Dropping the transfer removes its temporary files.
    tokio::select! {
        result = download_path(session, arguments) => result,
        signal = signals.receive_signal() => Err(SilentExit::from_signal(signal.as_raw()).into()),
    }
}

async fn download_path(session: &Session, arguments: GetArguments) -> Result<()> {
    let GetArguments { source: CatArguments { path, selection }, local, recursive, force, batch } = arguments;
    let options = selection.to_read_options(session.timeout);
    let kind = session.drive.get_info(&path, options).await.context(path.clone())?.kind;
    let (bases, progress) = (session.open_base_versions().await?, create_progress_bar(session.format));
    let downloader = Downloader { session, bases, options, discard_edits: force, progress };
    let name = Path::new(path.iterate_names().next_back().unwrap_or("."));
    if kind == FileKind::Directory {
        let local_root = match local {
            _ if !recursive => bail!(create_usage_error(format!("/{path} is a directory: add --recursive"))),
            Some(local) if local.is_dir() => local,
            local => create_local_directory(local.unwrap_or(name.into()))?,
        };
        return download_tree(&downloader, &batch, &path, &local_root.canonicalize()?).await;
    }
    let local_path = match local {
        Some(local) if local.is_dir() || local.as_os_str().as_encoded_bytes().ends_with(b"/") => local.join(name),
        local => local.unwrap_or(name.into()),
    };
    let info = downloader.download_file(&path, &canonicalize_parent(&local_path)?).await.context(path.clone())?;
    downloader.progress.finish_and_clear();
    let (version, size) = (info.version, format_size(info.size));
    let text = format!("fetched version {version} of {} ({size}) to {}", info.path, local_path.display());
    Ok(session.format.print_result(&info, text)?)
}

async fn download_tree(
    downloader: &Downloader<'_>,
    batch: &BatchOptions,
    root: &DrivePath,
    local_root: &Path,
) -> Result<()> {
    let root_depth = root.iterate_names().count();
    // Directories are created in the listing's order. A failure ends the listing, so nothing is written below it.
    let entries = list_tree(&downloader.session.drive, root.clone(), true, downloader.options)
        .and_then(async |TreeEntry { path, entry }| {
            let local_path = local_root.join(PathBuf::from_iter(path.iterate_names().skip(root_depth)));
            match entry.kind {
                FileKind::Directory => create_local_directory(local_path).map(|_| None),
                FileKind::File => Ok(Some((path, entry.etag, local_path))),
            }
        })
        .scan(false, |has_failed, entry| {
            std::future::ready((!std::mem::replace(has_failed, entry.is_err())).then_some(entry))
        });
    let operations = entries.map(async |entry| match entry? {
        Some((path, etag, local_path)) => downloader.download_if_changed(&path, etag, &local_path).await.context(path),
        None => Ok(Outcome::Directory),
    });
    batch.run_batch(operations, "fetched", downloader.session.format, &downloader.progress).await
}

/// Refuses a symbolic link: an earlier `get` may have created it, with a target that another member chose.
fn create_local_directory(path: PathBuf) -> Result<PathBuf> {
    if path.is_symlink() {
        bail!("{} is a symbolic link here and a directory on the drive: remove the link", path.display());
    }
    fs::create_dir_all(&path).with_context(|| format!("cannot create the directory {}", path.display()))?;
    Ok(path)
}
