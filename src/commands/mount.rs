//! `mount` and `unsaved`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use futures::TryStreamExt;
use meshdrive_client::Interface;
use meshdrive_core::interface::{
    Administration, Body, DriveError, DriveResult, MountStatus, Problem, SYNC_REPORT_INTERVAL,
};
use meshdrive_mount::{Mount, RetryBase, UnsavedEdit, UnsavedStore};
use meshdrive_platform::ShutdownSignals;
use serde_json::json;

use super::put::print_saved;
use crate::arguments::{STANDARD_STREAM, parse_version};
use crate::failure::{SilentExit, report_failure};
use crate::locations::{get_unsaved_directory, get_unsaved_key_path};
use crate::session::Session;
use crate::terminal::{format_size, format_time, initialize_logging};

#[derive(Args)]
pub struct MountArguments {
    /// An empty directory; it is created if needed
    directory: PathBuf,
}

#[derive(Args)]
pub struct UnsavedArguments {
    #[command(subcommand)]
    command: Option<UnsavedCommand>,
}

#[derive(Subcommand)]
enum UnsavedCommand {
    /// List the edits (the default)
    #[command(alias = "ls")]
    List,
    /// Copy an edit to a new local file
    Export {
        /// The edit's ID
        id: String,
        /// The file to create ("-" is standard output)
        local: PathBuf,
        /// Write zeros for unchanged parts that are not on this machine, instead of fetching them
        #[arg(long)]
        partial: bool,
    },
    /// Save edits on the drive, unless someone else has saved their files since
    Retry(RetryArguments),
    /// Delete an edit for good
    Discard {
        /// The edit's ID
        id: String,
    },
}

#[derive(Args)]
struct RetryArguments {
    /// The edit's ID [default: every edit, newest first]
    id: Option<String>,
    /// Replace this version, instead of the one that the edit was made from
    #[arg(long, value_name = "VERSION", value_parser = parse_version, requires = "id", conflicts_with = "force")]
    base: Option<u64>,
    /// Replace the newest version, even if someone else saved it; it stays in the history
    #[arg(long, short, requires = "id")]
    force: bool,
}

fn open_store_in(session: &Session, directory: PathBuf) -> Result<UnsavedStore> {
    let drive = Arc::new(session.drive.with_interface(Interface::Mount));
    UnsavedStore::open(directory, &get_unsaved_key_path()?, drive, session.timeout)
}

pub async fn open_store(session: &Session) -> Result<UnsavedStore> {
    open_store_in(session, get_unsaved_directory()?.join(session.drive.get_status().await?.drive_id))
}

/// Without a running peer the drive is unknown, so the edits of every drive are offered.
async fn open_stores(session: &Session) -> Result<Vec<UnsavedStore>> {
    match (open_store(session).await, fs::read_dir(get_unsaved_directory()?)) {
        (Err(error), Ok(entries)) if error.is::<DriveError>() => {
            entries.map(|entry| open_store_in(session, entry?.path())).collect()
        }
        (store, _) => Ok(vec![store?]),
    }
}

/// Returns the problem that `status` reports while this user has unsaved edits of the drive with `drive_id`.
pub fn check_unsaved_edits(drive_id: &str) -> Option<Problem> {
    let edit_count = UnsavedStore::count_edits(&get_unsaved_directory().ok()?.join(drive_id));
    (edit_count > 0).then(|| Problem {
        code: "unsaved_edits".to_owned(),
        detail: format!("edits on the mount that are not saved on the drive: {edit_count}"),
        remedy: "List them with `meshdrive unsaved`, then retry, export or discard each one.".to_owned(),
    })
}

/// Tells the peer how many unsaved edits this user has, for `peer list`.
async fn report_unsaved_edits(session: &Session) -> DriveResult<()> {
    let Ok(directory) = get_unsaved_directory() else { return Ok(()) };
    let directory = directory.join(session.drive.get_drive_id().await?);
    let status =
        MountStatus { id: directory.display().to_string(), unsaved_count: UnsavedStore::count_edits(&directory) };
    session.drive.report_mount(status).await
}

/// The peer forgets the reports when it restarts.
async fn repeat_reports(session: &Session) -> ! {
    loop {
        report_unsaved_edits(session).await.ok();
        tokio::time::sleep(SYNC_REPORT_INTERVAL).await;
    }
}

pub async fn mount_drive(session: &Session, MountArguments { directory }: MountArguments) -> Result<()> {
    initialize_logging("warn,fuser=error")?;
    let mut signals = ShutdownSignals::install_terminal_handlers()?;
    let store = open_store(session).await?;
    fs::create_dir_all(&directory).with_context(|| {
        format!(
            "cannot use {} as a directory; if a mount there was killed, run fusermount3 -u on it",
            directory.display()
        )
    })?;
    let mut mount = Mount::start(session.drive.clone(), &directory, store, session.timeout, None).await?;
    let text = format!("The drive is mounted on {}. Press Ctrl-C to unmount it.", directory.display());
    session.format.print_result(&json!({"mount_point": directory.to_string_lossy()}), text)?;
    tokio::select! {
        result = mount.wait_until_closed() => return result,
        never = repeat_reports(session) => never,
        _ = signals.receive_signal() => mount.unmount()?,
    }
    // After SIGHUP the terminal is gone, and the open files must still be saved.
    let _ = session
        .format
        .print_result(&json!({"mount_point": null}), "Unmounted. This ends once every open file is closed.");
    mount.wait_until_closed().await
}

pub async fn run_unsaved_command(session: &Session, arguments: UnsavedArguments) -> Result<()> {
    let result = apply_unsaved_command(session, arguments.command.unwrap_or(UnsavedCommand::List)).await;
    tokio::time::timeout(SYNC_REPORT_INTERVAL, report_unsaved_edits(session)).await.ok();
    result
}

async fn apply_unsaved_command(session: &Session, command: UnsavedCommand) -> Result<()> {
    match command {
        UnsavedCommand::List => list_edits(session).await,
        UnsavedCommand::Export { id, local, partial } => {
            let (store, edit) = find_edit(open_stores(session).await?, &id)?;
            let content = match partial {
                true => store.read_partial_content(&edit)?,
                false => store
                    .read_content(&edit)
                    .await
                    .context("cannot read the whole edit; --partial exports what is stored")?,
            };
            if local.as_os_str() == STANDARD_STREAM {
                return write_body(content, &mut io::stdout()).await;
            }
            let mut copy = File::create_new(&local).with_context(|| format!("cannot create {}", local.display()))?;
            write_body(content, &mut copy).await?;
            Ok(copy.sync_all()?)
        }
        UnsavedCommand::Retry(arguments) => retry_edits(session, &open_store(session).await?, &arguments).await,
        UnsavedCommand::Discard { id } => {
            let stores = open_stores(session).await?;
            for store in &stores {
                if store.list_damaged_edits()?.iter().any(|(damaged_id, _)| *damaged_id == id) {
                    return Ok(store.remove_edit(&id)?);
                }
            }
            let (store, edit) = find_edit(stores, &id)?;
            Ok(store.remove_edit(&edit.id)?)
        }
    }
}

async fn write_body(mut body: Body, output: &mut impl Write) -> Result<()> {
    while let Some(block) = body.stream.try_next().await? {
        output.write_all(&block)?;
    }
    Ok(output.flush()?)
}

async fn list_edits(session: &Session) -> Result<()> {
    let stores = open_stores(session).await?;
    let edits = stores.iter().map(UnsavedStore::list_edits).collect::<Result<Vec<_>>>()?;
    let format_row = |UnsavedEdit { id, path, size, failed_ns, reason, .. }: &UnsavedEdit| {
        [id.clone(), path.to_string(), format_size(*size), format_time(*failed_ns), reason.clone()]
    };
    session.format.print_list(&edits.concat(), ["ID", "PATH", "SIZE", "TIME", "REASON"], format_row)?;
    report_damaged_edits(session, &stores)
}

/// Prints why each damaged edit cannot be read, and fails if there is one.
fn report_damaged_edits(session: &Session, stores: &[UnsavedStore]) -> Result<()> {
    let mut exit_code = 0;
    for store in stores {
        for (_, error) in store.list_damaged_edits()? {
            exit_code = exit_code.max(report_failure(&error, session.format));
        }
    }
    if exit_code == 0 { Ok(()) } else { Err(SilentExit(exit_code).into()) }
}

fn find_edit(stores: Vec<UnsavedStore>, id: &str) -> Result<(UnsavedStore, UnsavedEdit)> {
    for store in stores {
        if let Some(edit) = store.list_edits()?.into_iter().find(|edit| edit.id.eq_ignore_ascii_case(id)) {
            return Ok((store, edit));
        }
        if let Some((_, error)) = store.list_damaged_edits()?.into_iter().find(|(damaged_id, _)| damaged_id == id) {
            return Err(error);
        }
    }
    Err(DriveError::NotFound { detail: format!("no unsaved edit has the ID {id:?}"), version: None }.into())
}

async fn retry_edits(session: &Session, store: &UnsavedStore, arguments: &RetryArguments) -> Result<()> {
    let mut units = store.list_units()?;
    if let Some(id) = &arguments.id {
        let (_, selected_edit) = find_edit(vec![store.clone()], id)?;
        units.retain(|unit| unit.iter().any(|edit| edit.id == selected_edit.id));
    }
    let default_base = if arguments.force { RetryBase::Newest } else { RetryBase::Original };
    let base = arguments.base.map_or(default_base, RetryBase::Version);
    let mut exit_code = 0;
    // Several failed saves of one file have the same base. The newest is saved, and the others are then refused.
    for unit in units {
        match store.retry_unit(&unit, base).await.context(unit[0].path.clone()) {
            Ok(versions) => versions.iter().try_for_each(|saved| print_saved(session, saved))?,
            Err(error) => exit_code = exit_code.max(report_failure(&error, session.format)),
        }
    }
    if arguments.id.is_none() {
        report_damaged_edits(session, std::slice::from_ref(store))?;
    }
    if exit_code == 0 { Ok(()) } else { Err(SilentExit(exit_code).into()) }
}
