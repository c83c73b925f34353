//! `recover`: continues a drive that has lost too many servers.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use meshdrive_client::generate_idempotency_key;
use meshdrive_client::trees::{KeptEntry, list_unreadable_volumes};
use meshdrive_core::interface::{
    Administration, Attributes, Body, ChangeOptions, Drive, DriveError, FileKind, KeyRotation, PageRequest,
    RecoveryRequest, RollbackInfo, WriteMode, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use serde_json::json;

use super::membership::report_problems;
use crate::failure::Failures;
use crate::session::Session;
use crate::terminal::{OutputFormat, format_count, format_time, print_line};

/// A laptop restarts as soon as it has the recovery, and the servers may take long to merge their records.
const MAX_ATTEMPTS: usize = 60;
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct RecoverArguments {
    /// Every server that is gone for good; none of them can return
    #[arg(long, required = true, num_args = 1.., value_delimiter = ',', value_name = "NAME")]
    lost: Vec<String>,
}

pub async fn recover_drive(session: &Session, RecoverArguments { lost }: RecoverArguments) -> Result<()> {
    let request = RecoveryRequest { lost_servers: lost.into_iter().filter(|name| !name.is_empty()).collect() };
    let rotation = tokio::select! {
        result = request_until_settled(session, &request) => result?,
        never = report_problems(session), if session.format == OutputFormat::Text => never,
    };
    session
        .format
        .print_result(&rotation, format!("recovered the drive without {}", request.lost_servers.join(", ")))?;
    let mut failures = Failures::new(session.format);
    roll_back_files(session, &mut failures).await;
    report_losses(session, failures).await
}

/// Continues the files of the recovered homes from their off-site copies, and prints each.
async fn roll_back_files(session: &Session, failures: &mut Failures) {
    let mut next_cursor = Some(None);
    while let Some(cursor) = next_cursor {
        let mut result = session.drive.roll_back_files(cursor).await;
        for _ in 1..MAX_ATTEMPTS {
            let Err(DriveError::Unavailable(_) | DriveError::CatchingUp(_)) = result else { break };
            tokio::time::sleep(RETRY_DELAY).await;
            result = session.drive.roll_back_files(cursor).await;
        }
        let Some(page) = failures.check_result(result.context("cannot continue the files of the homes")) else {
            return;
        };
        page.files.iter().for_each(|file| _ = failures.check_result(print_rollback(session, file)));
        next_cursor = page.next_cursor.map(Some);
    }
}

fn print_rollback(session: &Session, file: &RollbackInfo) -> Result<()> {
    let RollbackInfo { path, replaced_version, .. } = file;
    if let Some(error) = &file.error {
        bail!("cannot continue {path} from an earlier version: {error}");
    }
    let loss = format!("version {replaced_version} of {} is lost or incomplete", format_time(file.replaced_saved_ns));
    let text = match file.restored_version.zip(file.restored_saved_ns) {
        Some((version, time)) => format!("continued from version {version} of {}: {path} ({loss})", format_time(time)),
        None => format!("deleted: {path} ({loss})"),
    };
    Ok(session.format.print_result(file, text)?)
}

async fn request_until_settled(session: &Session, request: &RecoveryRequest) -> Result<KeyRotation> {
    let options = ChangeOptions { idempotency_key: Some(generate_idempotency_key()), timeout: session.timeout };
    for attempt in 0..MAX_ATTEMPTS {
        match session.drive.recover_drive(request.clone(), options.clone()).await {
            Err(DriveError::OutcomeUnknown) => {}
            Err(DriveError::Unavailable(_)) if attempt > 0 => {}
            result => return Ok(result?),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    Err(DriveError::OutcomeUnknown)
        .context("the recovery has not finished: see `meshdrive status`, or repeat the command")
}

/// Reports each closed volume that the listings and the rollbacks omit. Returns whether there is none.
async fn check_closed_volumes(session: &Session, failures: &mut Failures) -> bool {
    let volumes = list_unreadable_volumes(&session.drive, &session.drive, &DrivePath::ROOT, session.timeout).await;
    let Some(volumes) = failures.check_result(volumes.context("cannot list the volumes")) else { return false };
    for KeptEntry { path, reason } in &volumes {
        let detail = format!("a volume was neither checked nor continued: {reason}, and then repeat this command");
        failures.report_error(&anyhow::Error::from(DriveError::Forbidden(detail)).context(path.clone()));
    }
    volumes.is_empty()
}

async fn report_losses(session: &Session, mut failures: Failures) -> Result<()> {
    let (mut lost_count, mut last_save_ns) = (0, None);
    let mut is_complete = check_closed_volumes(session, &mut failures).await;
    let mut pending_pages = vec![(DrivePath::ROOT, None)];
    while let Some((directory, cursor)) = pending_pages.pop() {
        let page = session.drive.list_replicas(&directory, PageRequest { cursor, limit: None }, session.timeout).await;
        let Some(page) = failures.check_result(page.with_context(|| format!("cannot check /{directory}"))) else {
            is_complete = false;
            continue;
        };
        for entry in page.entries {
            let Some(path) = failures.check_result(directory.join(&entry.name).context(directory.clone())) else {
                is_complete = false;
                continue;
            };
            last_save_ns = last_save_ns.max(Some(entry.saved_ns));
            if entry.available {
                pending_pages.extend((entry.kind == FileKind::Directory).then_some((path, None)));
            } else if entry.version.is_some() && save_from_cache(session, &path).await.is_ok() {
                session.format.print_result(
                    &json!({"saved_path": path}),
                    format!("saved again from this peer's cache: {path}"),
                )?;
            } else {
                lost_count += 1;
                let label = if entry.version.is_some() { "only in this peer's cache" } else { "lost" };
                session.format.print_result(
                    &json!({"lost_path": path, "cached": entry.version.is_some()}),
                    format!("{label}: {path}"),
                )?;
            }
        }
        pending_pages.extend(page.next_cursor.map(|cursor| (directory, Some(cursor))));
    }
    let summary = json!({"lost_file_count": lost_count, "last_save_ns": last_save_ns, "complete": is_complete});
    let text = match lost_count {
        0 if is_complete => "The servers have the content of every file.".to_owned(),
        0 => "Some files could not be checked, and may be lost: see the errors.".to_owned(),
        _ => format!("No server has the newest content of {}.", format_count(lost_count, "file")),
    };
    session.format.print_result(&summary, text)?;
    if session.format == OutputFormat::Text {
        if lost_count > 0 {
            print_line("Repeat this command once saves work, to save those that this peer has in its cache.")?;
            print_line("Replace the others with `meshdrive put --force` from a backup, or with `meshdrive restore`.")?;
        }
        if let Some(time) = last_save_ns.map(format_time) {
            print_line(format!("The newest save that the servers have is from {time}."))?;
        }
        print_line("Saves and removals that reached only the lost servers are undone: check `meshdrive member list`.")?;
        print_line("Replace the servers with `meshdrive invite MEMBER --kind server`.")?;
    }
    failures.into_result()
}

async fn save_from_cache(session: &Session, path: &DrivePath) -> Result<()> {
    let reader = session.drive.open_file(path, session.create_quorum_read_options()).await?;
    let info = reader.get_info();
    let body = Body { stream: reader.read_range(0..info.size, session.timeout).await?, length: Some(info.size) };
    let attributes = Attributes {
        modified_ns: Some(info.modified_ns),
        mode: None,
        symlink: Some(info.symlink),
        ..Attributes::default()
    };
    let options = WriteOptions { attributes, ..session.create_write_options(path, Some(info.etag)) };
    Ok(session.drive.write_file(path, WriteMode::Replace, body, options).await.map(drop)?)
}
