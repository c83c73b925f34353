//! `pin` and `unpin`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use meshdrive_core::interface::{Administration, Drive, DriveError, PinAction, PinStatus};
use meshdrive_core::path::DrivePath;
use serde::Serialize;
use serde_json::json;

use crate::arguments::parse_drive_path;
use crate::session::Session;
use crate::terminal::format_size;
use crate::transfer::progress::create_progress_bar;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Each poll of a site crosses its link.
const SITE_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct PinArguments {
    /// A file or directory on the drive; it need not exist yet. Without it, the pins are listed
    #[arg(value_parser = parse_drive_path)]
    path: Option<DrivePath>,
    /// Return at once, while the peer fetches in the background
    #[arg(long, requires = "path")]
    no_wait: bool,
    /// Use the pins of each server of this site, which serve all its laptops (admins only)
    #[arg(long)]
    site: Option<String>,
}

#[derive(Args)]
pub struct UnpinArguments {
    /// A pinned path
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
    /// Remove the pin from each server of this site (admins only)
    #[arg(long)]
    site: Option<String>,
}

/// A pin of one server of a site.
#[derive(Serialize)]
struct ServerPin {
    server: String,
    #[serde(flatten)]
    pin: PinStatus,
}

pub async fn add_or_list_pins(session: &Session, arguments: PinArguments) -> Result<()> {
    if let Some(site) = &arguments.site {
        return add_or_list_site_pins(session, site, arguments.path, arguments.no_wait).await;
    }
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
        check_problem(&pin, "")?;
        progress.set_length(pin.total_bytes);
        progress.set_position(pin.local_bytes);
        tokio::time::sleep(POLL_INTERVAL).await;
        let current = session.drive.list_pins().await?.into_iter().find(|pin| pin.path.fold() == folded_path);
        pin = current.with_context(|| format!("the pin of /{} was removed before it was complete", pin.path))?;
    }
    Ok(pin)
}

/// Fails if `pin` cannot become complete by itself. The error begins with `prefix`.
fn check_problem(pin: &PinStatus, prefix: &str) -> Result<()> {
    match pin.problem.as_ref().filter(|problem| !["pin_damaged", "pin_home_unavailable"].contains(&&*problem.code)) {
        Some(problem) => Err(DriveError::NoSpace(format!("{prefix}{}. {}", problem.detail, problem.remedy)).into()),
        None => Ok(()),
    }
}

fn format_pin(pin: &PinStatus) -> [String; 4] {
    let state = match &pin.problem {
        Some(problem) => &problem.detail,
        None if pin.complete => "complete",
        None => "fetching",
    };
    [format!("/{}", pin.path), format_size(pin.local_bytes), format_size(pin.total_bytes), state.to_owned()]
}

async fn list_pins(session: &Session) -> Result<()> {
    let pins = session.drive.list_pins().await?;
    Ok(session.format.print_list(&pins, ["PATH", "LOCAL", "TOTAL", "STATE"], format_pin)?)
}

/// Returns the pins of the servers of `site` that have confirmed `action`, and an error that names the others.
async fn call_site(session: &Session, site: &str, action: PinAction) -> Result<(Vec<ServerPin>, Result<()>)> {
    let (mut pins, mut errors) = (Vec::new(), Vec::new());
    for reply in session.drive.manage_site_pins(site, action, session.timeout).await? {
        errors.extend(reply.error.map(|error| format!("{} ({error})", reply.server)));
        pins.extend(reply.pins.into_iter().map(|pin| ServerPin { server: reply.server.clone(), pin }));
    }
    let detail = format!("no confirmation from {}; repeat the command later", errors.join(", "));
    Ok((pins, if errors.is_empty() { Ok(()) } else { Err(DriveError::Unavailable(detail).into()) }))
}

async fn add_or_list_site_pins(session: &Session, site: &str, path: Option<DrivePath>, no_wait: bool) -> Result<()> {
    let (mut pins, result) = call_site(session, site, path.clone().map_or(PinAction::List, PinAction::Add)).await?;
    if let Some(path) = &path {
        pins.retain(|server| server.pin.path.fold() == path.fold());
        if !no_wait && result.is_ok() {
            pins = wait_until_site_is_complete(session, site, path, pins).await?;
        }
    }
    session.format.print_list(&pins, ["SERVER", "PATH", "LOCAL", "TOTAL", "STATE"], |ServerPin { server, pin }| {
        let [path, local, total, state] = format_pin(pin);
        [server.clone(), path, local, total, state]
    })?;
    result
}

/// Shows the progress of the slowest server. It waits through an outage of the site's link, as the servers do.
async fn wait_until_site_is_complete(
    session: &Session,
    site: &str,
    path: &DrivePath,
    mut pins: Vec<ServerPin>,
) -> Result<Vec<ServerPin>> {
    let progress = create_progress_bar(session.format);
    while !pins.iter().all(|server| server.pin.complete) {
        pins.iter().try_for_each(|ServerPin { server, pin }| check_problem(pin, &format!("{server}: ")))?;
        progress.set_length(pins.iter().map(|server| server.pin.total_bytes).max().unwrap_or(0));
        progress.set_position(pins.iter().map(|server| server.pin.local_bytes).min().unwrap_or(0));
        tokio::time::sleep(SITE_POLL_INTERVAL).await;
        let (mut current, result) = call_site(session, site, PinAction::List).await?;
        progress.set_message(if result.is_ok() {
            "Ctrl-C leaves the site fetching"
        } else {
            "a server is unreachable"
        });
        current.retain(|server| server.pin.path.fold() == path.fold());
        if result.is_ok() {
            ensure!(current.len() >= pins.len(), "the pin of /{path} was removed before it was complete");
            pins = current;
        }
    }
    Ok(pins)
}

pub async fn remove_pin(session: &Session, UnpinArguments { path, site }: UnpinArguments) -> Result<()> {
    match site {
        Some(site) => {
            let (pins, result) = call_site(session, &site, PinAction::List).await?;
            if result.is_ok() && pins.iter().all(|server| server.pin.path.fold() != path.fold()) {
                let detail = format!("{:?} is not pinned at site {site:?}", path.as_str());
                return Err(DriveError::NotFound { detail, version: None }.into());
            }
            call_site(session, &site, PinAction::Remove(path.clone())).await?.1?;
        }
        None => session.drive.remove_pin(&path).await?,
    }
    Ok(session.format.print_result(&json!({"path": path}), format!("unpinned /{path}"))?)
}
