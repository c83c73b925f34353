//! `pin` and `unpin`.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use meshdrive_core::interface::{Drive, DriveError, PinStatus};
use meshdrive_core::path::DrivePath;
use serde_json::json;

use crate::arguments::parse_drive_path;
use crate::session::Session;
use crate::terminal::format_size;
use crate::transfer::progress::create_progress_bar;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct PinArguments {
    /// A file or directory on the drive; it need not exist yet. Without it, the pins are listed
    #[arg(value_parser = parse_drive_path)]
    path: Option<DrivePath>,
    /// Return at once, while the peer fetches in the background
    #[arg(long, requires = "path")]
    no_wait: bool,
}

#[derive(Args)]
pub struct UnpinArguments {
    /// A pinned path
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
}

pub async fn add_or_list_pins(session: &Session, arguments: PinArguments) -> Result<()> {
    let Some(path) = arguments.path else { return list_pins(session).await };
    let mut pin = session.drive.add_pin(&path).await?;
    if !arguments.no_wait {
        pin = wait_until_complete(session, pin).await?;
    }
    let state = if pin.complete { format!("{} on this peer", format_size(pin.local_bytes)) } else { "fetching".into() };
    Ok(session.format.print_result(&pin, format!("pinned /{path} ({state})"))?)
}

async fn wait_until_complete(session: &Session, mut pin: PinStatus) -> Result<PinStatus> {
    let progress = create_progress_bar(session.format).with_message("Ctrl-C leaves the peer fetching");
    let folded_path = pin.path.fold();
    while !pin.complete {
        if let Some(problem) = pin.problem.as_ref().filter(|problem| problem.code != "pin_damaged") {
            return Err(DriveError::NoSpace(format!("{}. {}", problem.detail, problem.remedy)).into());
        }
        progress.set_length(pin.total_bytes);
        progress.set_position(pin.local_bytes);
        tokio::time::sleep(POLL_INTERVAL).await;
        let current = session.drive.list_pins().await?.into_iter().find(|pin| pin.path.fold() == folded_path);
        pin = current.with_context(|| format!("the pin of /{} was removed before it was complete", pin.path))?;
    }
    Ok(pin)
}

async fn list_pins(session: &Session) -> Result<()> {
    let pins = session.drive.list_pins().await?;
    Ok(session.format.print_list(&pins, ["PATH", "LOCAL", "TOTAL", "STATE"], |pin| {
        let state = match &pin.problem {
            Some(problem) => &problem.detail,
            None if pin.complete => "complete",
            None => "fetching",
        };
        [format!("/{}", pin.path), format_size(pin.local_bytes), format_size(pin.total_bytes), state.to_owned()]
    })?)
}

pub async fn remove_pin(session: &Session, UnpinArguments { path }: UnpinArguments) -> Result<()> {
    session.drive.remove_pin(&path).await?;
    Ok(session.format.print_result(&json!({"path": path}), format!("unpinned /{path}"))?)
}
