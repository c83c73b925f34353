//! `volume`.

use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use meshdrive_core::interface::{Administration, NewVolume, VolumeInfo, VolumeSettings};
use meshdrive_core::path::{DrivePath, PathError};
use serde_json::json;

use super::administration::retry_change;
use crate::session::Session;

/// How often `--wait` asks the peer.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Subcommand)]
pub enum VolumeCommand {
    /// Create a top-level directory as a volume (admins only)
    Create {
        /// The directory's name; no file or directory may have had it
        #[arg(value_parser = parse_volume_name)]
        name: String,
        /// The site at which saves take LAN time, and go on without the uplink; it needs servers on 3 hosts
        #[arg(long, value_name = "SITE")]
        home: Option<String>,
    },
    /// List the volumes
    #[command(alias = "ls")]
    List,
    /// Move a volume's home to another site; its paths and history stay (admins only)
    Set {
        /// The volume
        #[arg(value_parser = parse_volume_name)]
        name: String,
        /// The new site
        #[arg(long, value_name = "SITE")]
        home: String,
        /// Return only when the new site can work without its uplink
        #[arg(long)]
        wait: bool,
    },
    /// Delete an empty volume; its name stays reserved (admins only)
    Delete {
        /// The volume
        #[arg(value_parser = parse_volume_name)]
        name: String,
    },
}

/// Accepts a volume's path too, such as `/camp/`.
fn parse_volume_name(text: &str) -> Result<String, PathError> {
    let name = text.trim_matches('/');
    DrivePath::ROOT.join(name)?;
    Ok(name.to_owned())
}

pub async fn run_volume_command(session: &Session, command: VolumeCommand) -> Result<()> {
    let drive = &session.drive;
    let volumes = match command {
        VolumeCommand::List => drive.list_volumes().await?,
        VolumeCommand::Create { name, home } => {
            let request = NewVolume { name, home };
            vec![retry_change(session, |options| drive.create_volume(request.clone(), options.timeout)).await?]
        }
        VolumeCommand::Set { name, home, wait } => {
            let settings = VolumeSettings { home };
            let volume = retry_change(session, |options| drive.change_volume(&name, settings.clone(), options)).await?;
            vec![if wait { wait_for_move(session, volume).await? } else { volume }]
        }
        VolumeCommand::Delete { name } => {
            retry_change(session, |options| drive.delete_volume(&name, options.timeout)).await?;
            return Ok(session.format.print_result(&json!({"name": name}), format!("deleted volume {name}"))?);
        }
    };
    let heading = ["NAME", "HOME", "TOLERATED FAILURES", "SERVERS"];
    Ok(session.format.print_list(&volumes, heading, |volume| {
        let suffix = if volume.settled { "" } else { " (changing)" };
        [
            volume.name.clone(),
            volume.home.clone().unwrap_or_default(),
            volume.tolerated_failure_count.map(|count| count.to_string()).unwrap_or_default(),
            format!("{}{suffix}", volume.servers.join(", ")),
        ]
    })?)
}

async fn has_all_content(session: &Session, name: &str) -> Result<bool> {
    let volumes = session.drive.get_status().await?.volumes;
    Ok(volumes.iter().any(|volume| volume.path.as_str() == name && volume.incomplete_version_count == Some(0)))
}

async fn wait_for_move(session: &Session, mut volume: VolumeInfo) -> Result<VolumeInfo> {
    while !volume.settled || !has_all_content(session, &volume.name).await? {
        tokio::time::sleep(POLL_INTERVAL).await;
        let current = session.drive.list_volumes().await?.into_iter().find(|other| other.name == volume.name);
        volume = current.ok_or_else(|| anyhow::anyhow!("volume {:?} was deleted during its move", volume.name))?;
    }
    Ok(volume)
}
