//! `put` and `append`.

mod differences;
mod trees;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use clap::Args;
use meshdrive_client::retry_write;
use meshdrive_core::interface::{
    Administration, Drive, DriveError, MAX_FILE_SET_PARTS, NOT_SAVED, VersionInfo, WriteMode,
};
use meshdrive_core::path::DrivePath;

use self::trees::TreeUpload;
use crate::arguments::{STANDARD_STREAM, parse_drive_path, parse_version};
use crate::failure::create_usage_error;
use crate::session::Session;
use crate::terminal::format_size;
use crate::transfer::batch::{BatchOptions, print_exclusion};
use crate::transfer::canonicalize_parent;
use crate::transfer::exclusions::{ExcludedPaths, ExclusionOptions};
use crate::transfer::local_content::LocalContent;
use crate::transfer::local_tree::{LocalEntry, LocalTree, UploadItem, convert_to_drive_name, convert_to_text};
use crate::transfer::progress::create_progress_bar;
use crate::transfer::secrets::Secrets;
use crate::transfer::upload::recording::SaveRecorder;
use crate::transfer::upload::{BasePolicy, Uploader};

#[derive(Args)]
#[command(
    override_usage = "meshdrive put [OPTIONS] <LOCAL> [PATH]\n       meshdrive put [OPTIONS] <LOCAL>... <DIRECTORY>"
)]
pub struct PutArguments {
    /// Local files ("-" is standard input), then the path on the drive [default: the file's name]
    #[arg(required = true, value_name = "LOCAL")]
    paths: Vec<PathBuf>,
    /// Save a directory tree, skipping files that have not changed since they were fetched or saved
    #[arg(long, short, short_alias = 'R')]
    recursive: bool,
    /// Also delete what the local tree lacks, except what someone else has saved since its last transfer
    #[arg(long, requires = "recursive", conflicts_with = "atomic")]
    delete: bool,
    /// List the changes to a tree, and make none
    #[arg(long, short = 'n', requires = "recursive", conflicts_with = "atomic")]
    dry_run: bool,
    /// Save all the files or none, so that no reader gets some without the others
    #[arg(long)]
    atomic: bool,
    /// Replace this version, instead of the one that the local file was fetched as
    #[arg(long, value_name = "VERSION", value_parser = parse_version, conflicts_with_all = ["force", "recursive"])]
    base: Option<u64>,
    /// Replace or delete the newest version, even if someone else saved it; it stays in the history
    #[arg(long, short)]
    force: bool,
    #[command(flatten)]
    exclusions: ExclusionOptions,
    #[command(flatten)]
    batch: BatchOptions,
}

#[derive(Args)]
pub struct AppendArguments {
    /// The file on the drive
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
    /// The local file whose bytes to append [default: standard input]
    #[arg(default_value = STANDARD_STREAM, hide_default_value = true)]
    local: PathBuf,
}

pub async fn put_files(session: &Session, arguments: PutArguments) -> Result<()> {
    let mut roots = resolve_roots(session, &arguments).await.map_err(add_write_outcome)?;
    if let [Err(_)] = &roots[..] {
        return roots.remove(0).map(drop);
    }
    let excluded = list_excluded_paths(session, &arguments, &roots).await?;
    let policy = match (arguments.base, arguments.force) {
        (Some(_), _) if roots.len() > 1 => bail!(create_usage_error("--base applies to a single file")),
        (Some(version), _) => BasePolicy::Version(version),
        (None, true) => BasePolicy::Newest,
        (None, false) => BasePolicy::Remembered,
    };
    let (bases, records) =
        (Arc::new(session.open_base_versions().await?), Arc::new(session.open_copy_records().await?));
    let recorder = SaveRecorder::start(bases.clone(), records.clone());
    let (secrets, progress) = (Secrets::load(&session.location), create_progress_bar(session.format));
    let restores_modes = arguments.recursive && arguments.force;
    let uploader = Uploader {
        session,
        bases,
        records,
        recorder,
        secrets,
        policy,
        restores_modes,
        progress,
        lost_files: Default::default(),
    };
    let versions = if arguments.atomic {
        uploader
            .upload_file_set(&collect_file_set(session, LocalTree::new(roots, &uploader.secrets, &excluded))?)
            .await?
    } else if roots.len() == 1 && !arguments.recursive {
        let item = roots.remove(0)?;
        vec![uploader.upload_file(&item).await.map_err(add_write_outcome).context(item.remote_path)?]
    } else {
        let PutArguments { batch, delete: deletes_extra_entries, dry_run: is_dry_run, .. } = arguments;
        let upload =
            TreeUpload { uploader: &uploader, batch: &batch, excluded: &excluded, deletes_extra_entries, is_dry_run };
        return upload.upload_trees(roots).await;
    };
    uploader.progress.finish_and_clear();
    versions.iter().try_for_each(|saved| print_saved(session, saved))
}

async fn list_excluded_paths(
    session: &Session,
    arguments: &PutArguments,
    roots: &[Result<UploadItem>],
) -> Result<ExcludedPaths> {
    let mut excluded = ExcludedPaths::default();
    for (source, root) in arguments.paths.iter().zip(roots) {
        root.iter().for_each(|root| excluded.add_tree(&arguments.exclusions, &root.remote_path, source));
    }
    // Only the root directory has entries of several volumes.
    let min_depth = roots.iter().flatten().map(|root| root.remote_path.iterate_names().count()).min();
    if arguments.recursive && (min_depth == Some(0) || min_depth == Some(1) && roots.len() > 1) {
        excluded.set_status(session.drive.get_status().await?);
    }
    for UploadItem { local_path, remote_path, .. } in roots.iter().flatten() {
        excluded.add_unit_parts(session, remote_path, local_path).await;
    }
    Ok(excluded)
}

/// Says that nothing was saved, if a read before the write was unavailable. The peer says it for the write itself.
fn add_write_outcome(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(DriveError::Unavailable(detail) | DriveError::CatchingUp(detail)) if !detail.starts_with(NOT_SAVED) => {
            error.context(NOT_SAVED)
        }
        _ => error,
    }
}

pub async fn append_to_file(session: &Session, AppendArguments { path, local }: AppendArguments) -> Result<()> {
    let content = LocalContent::open(&local, false).await?;
    content.compute_hash().await?;
    let progress = create_progress_bar(session.format);
    let append = |options| session.drive.write_file(&path, WriteMode::Append, content.create_body(&progress), options);
    let saved = retry_write(session.create_write_options(&path, None), append).await;
    progress.finish_and_clear();
    let saved = saved.map_err(|error| LocalContent::explain_failure([&content], error)).context(path)?;
    if let Ok(bases) = session.open_base_versions().await {
        bases.set_min_version(&saved.path, saved.version);
    }
    print_saved(session, &saved)
}

pub fn print_saved(session: &Session, saved: &VersionInfo) -> Result<()> {
    let text = format!("saved {} as version {} ({})", saved.path, saved.version, format_size(saved.size));
    Ok(session.format.print_result(saved, text)?)
}

/// Pairs each local argument with its path on the drive.
async fn resolve_roots(session: &Session, arguments: &PutArguments) -> Result<Vec<Result<UploadItem>>> {
    let (sources, destination_text) = match &arguments.paths[..] {
        [sources @ .., destination] if !sources.is_empty() => (sources, convert_to_text(destination)?),
        sources => (sources, "/"),
    };
    let destination = parse_drive_path(destination_text)?;
    // The destination of a single directory names its copy, so that repeating the command updates that copy.
    let keeps_name = arguments.paths.len() != 2
        || !sources[0].is_dir() && session.is_directory_destination(destination_text, &destination).await?;
    let resolve_root = |source: &Path| {
        let local_path = match source {
            _ if source == STANDARD_STREAM => source.to_owned(),
            _ if !source.is_dir() => canonicalize_parent(source)?,
            _ if arguments.recursive => source.canonicalize()?,
            _ => bail!(create_usage_error(format!("{} is a directory: add --recursive", source.display()))),
        };
        let remote_path = match local_path.file_name() {
            _ if !keeps_name => destination.clone(),
            Some(name) if source != STANDARD_STREAM => destination.join(&convert_to_drive_name(name)?)?,
            _ => {
                bail!(create_usage_error(format!("{} has no name: give its full path on the drive", source.display())))
            }
        };
        Ok(UploadItem { local_path, remote_path, is_symlink: false })
    };
    Ok(sources.iter().map(|source| resolve_root(source)).collect())
}

fn collect_file_set(session: &Session, entries: LocalTree<'_>) -> Result<Vec<UploadItem>> {
    let mut items = Vec::new();
    for entry in entries {
        match entry? {
            LocalEntry::File(_) if items.len() == MAX_FILE_SET_PARTS => {
                bail!(create_usage_error(format!("--atomic saves at most {MAX_FILE_SET_PARTS} files")))
            }
            LocalEntry::File(item) => items.push(item),
            LocalEntry::Directory { item, is_empty: true, .. } => {
                bail!(create_usage_error(format!("--atomic cannot save the empty directory {}", item.remote_path)))
            }
            LocalEntry::Colliding(collision) => return Err(collision.into_error()),
            LocalEntry::Directory { .. } => {}
            LocalEntry::Excluded(path, reason) => print_exclusion(&path, reason, session.format),
        }
    }
    Ok(items)
}
