//! `put` and `append`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::{StreamExt, stream};
use meshdrive_client::retry_write;
use meshdrive_drive::{Drive, DrivePath, MAX_FILE_SET_PARTS, VersionInfo, WriteMode};
use walkdir::WalkDir;

use crate::arguments::{STANDARD_STREAM, parse_drive_path, parse_version};
use crate::failure::create_usage_error;
use crate::session::Session;
use crate::terminal::format_size;
use crate::transfer::batch::{BatchOptions, Outcome};
use crate::transfer::canonicalize_parent;
use crate::transfer::local_content::LocalContent;
use crate::transfer::progress::create_progress_bar;
use crate::transfer::upload::{BasePolicy, UploadItem, Uploader};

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
    /// Save all the files or none, so that no reader gets some without the others
    #[arg(long)]
    atomic: bool,
    /// Replace this version, instead of the one that the local file was fetched as
    #[arg(long, value_name = "VERSION", value_parser = parse_version, conflicts_with_all = ["force", "recursive"])]
    base: Option<u64>,
    /// Replace the newest version, even if someone else saved it; it stays in the history
    #[arg(long, short)]
    force: bool,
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

/// Something to create on the drive. A directory with entries needs none, since saving a file creates its parents.
enum LocalEntry {
    File(UploadItem),
    EmptyDirectory(DrivePath),
}

pub async fn put_files(session: &Session, arguments: PutArguments) -> Result<()> {
    let roots = resolve_roots(session, &arguments).await?;
    let policy = match (arguments.base, arguments.force) {
        (Some(_), _) if roots.len() > 1 => bail!(create_usage_error("--base applies to a single file")),
        (Some(version), _) => BasePolicy::Version(version),
        (None, true) => BasePolicy::Newest,
        (None, false) => BasePolicy::Remembered,
    };
    let bases = session.open_base_versions().await?;
    let uploader = Uploader { session, bases, policy, progress: create_progress_bar(session.format) };
    let entries = roots.iter().flat_map(walk_root);
    let versions = match &roots[..] {
        _ if arguments.atomic => uploader.upload_file_set(&collect_file_set(entries)?).await?,
        [item] if !arguments.recursive => vec![uploader.upload_file(item).await.context(item.remote_path.clone())?],
        _ => {
            let operations = stream::iter(entries).map(async |entry| save_entry(&uploader, entry?).await);
            return arguments.batch.run_batch(operations, "saved", session.format, &uploader.progress).await;
        }
    };
    uploader.progress.finish_and_clear();
    versions.iter().try_for_each(|saved| print_saved(session, saved))
}

pub async fn append_to_file(session: &Session, AppendArguments { path, local }: AppendArguments) -> Result<()> {
    let content = LocalContent::open(&local, false).await?;
    let progress = create_progress_bar(session.format);
    let append = |options| session.drive.write_file(&path, WriteMode::Append, content.create_body(&progress), options);
    let saved = retry_write(session.create_write_options(&path, None), append).await;
    progress.finish_and_clear();
    print_saved(session, &saved.context(path)?)
}

pub fn print_saved(session: &Session, saved: &VersionInfo) -> Result<()> {
    let text = format!("saved {} as version {} ({})", saved.path, saved.version, format_size(saved.size));
    Ok(session.format.print_result(saved, text)?)
}

async fn save_entry(uploader: &Uploader<'_>, entry: LocalEntry) -> Result<Outcome> {
    match entry {
        LocalEntry::File(item) => uploader.upload_if_changed(&item).await.context(item.remote_path),
        LocalEntry::EmptyDirectory(path) => uploader.session.create_directory(path).await.map(|_| Outcome::Directory),
    }
}

/// Pairs each local argument with its path on the drive.
async fn resolve_roots(session: &Session, arguments: &PutArguments) -> Result<Vec<UploadItem>> {
    let (sources, destination_text) = match &arguments.paths[..] {
        [sources @ .., destination] if !sources.is_empty() => (sources, convert_to_text(destination)?),
        sources => (sources, "/"),
    };
    let destination = parse_drive_path(destination_text)?;
    let mut roots = Vec::new();
    for source in sources {
        let local_path = match source {
            _ if source == STANDARD_STREAM => source.clone(),
            _ if !source.is_dir() => canonicalize_parent(source)?,
            _ if arguments.recursive => source.canonicalize()?,
            _ => bail!(create_usage_error(format!("{} is a directory: add --recursive", source.display()))),
        };
        // The destination of a single directory names its copy, so that repeating the command updates that copy.
        let keeps_name = arguments.paths.len() != 2
            || !source.is_dir() && session.is_directory_destination(destination_text, &destination).await?;
        let remote_path = match local_path.file_name() {
            _ if !keeps_name => destination.clone(),
            Some(name) if source != STANDARD_STREAM => destination.join(convert_to_text(name.as_ref())?)?,
            _ => {
                bail!(create_usage_error(format!("{} has no name: give its full path on the drive", source.display())))
            }
        };
        roots.push(UploadItem { local_path, remote_path, is_symlink: false });
    }
    Ok(roots)
}

fn convert_to_text(path: &Path) -> Result<&str> {
    path.to_str().ok_or_else(|| create_usage_error(format!("the name {path:?} is not UTF-8")))
}

/// Lists `root`, or everything below it. A symbolic link is followed only if it is `root` itself.
fn walk_root(root: &UploadItem) -> Box<dyn Iterator<Item = Result<LocalEntry>> + '_> {
    if !root.local_path.is_dir() {
        return Box::new(std::iter::once(Ok(LocalEntry::File(root.clone()))));
    }
    let entries = WalkDir::new(&root.local_path).into_iter();
    Box::new(entries.map(|entry| convert_entry(entry?, &root.remote_path)).filter_map(Result::transpose))
}

fn convert_entry(entry: walkdir::DirEntry, remote_root: &DrivePath) -> Result<Option<LocalEntry>> {
    let mut names = convert_to_text(entry.relative_path())?.split_terminator('/');
    let remote_path = names.try_fold(remote_root.clone(), |path, name| path.join(name))?;
    let (file_type, local_path) = (entry.file_type(), entry.into_path());
    if file_type.is_dir() {
        // The walk itself reports a directory that cannot be read.
        let is_empty = fs::read_dir(&local_path).is_ok_and(|mut entries| entries.next().is_none());
        Ok(is_empty.then_some(LocalEntry::EmptyDirectory(remote_path)))
    } else if file_type.is_file() || file_type.is_symlink() {
        Ok(Some(LocalEntry::File(UploadItem { local_path, remote_path, is_symlink: file_type.is_symlink() })))
    } else {
        bail!("{} is not a file, directory or symbolic link", local_path.display())
    }
}

fn collect_file_set(entries: impl Iterator<Item = Result<LocalEntry>>) -> Result<Vec<UploadItem>> {
    let items = entries.enumerate().map(|(index, entry)| match entry? {
        _ if index == MAX_FILE_SET_PARTS => {
            Err(create_usage_error(format!("--atomic saves at most {MAX_FILE_SET_PARTS} files")))
        }
        LocalEntry::File(item) => Ok(item),
        LocalEntry::EmptyDirectory(path) => {
            Err(create_usage_error(format!("--atomic cannot save the empty directory {path}")))
        }
    });
    items.collect()
}
