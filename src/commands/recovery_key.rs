//! `recovery-key`.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use meshdrive_core::interface::{Administration, InvitationRequest, LinkClass, PeerKind};
use meshdrive_core::roster::Site;

use super::administration::retry_change;
use crate::arguments::GlobalOptions;
use crate::session::Session;
use crate::terminal::{OutputFormat, print_diagnostic};
use crate::text_input::read_text;

const TICKET_TTL_SECONDS: u64 = 600;
/// Far above the length of a key.
const MAX_KEY_BYTES: u64 = 4096;

#[derive(Subcommand)]
pub enum RecoveryKeyCommand {
    /// Print a secret that replaces the admin's peers if all are lost; `peer remove` revokes it
    Create {
        /// Its name in `peer list`
        #[arg(long, default_value = "recovery-key")]
        name: String,
    },
    /// Create the data directory of an admin's peer from the key on standard input
    Use {
        /// The file `roster` from the data directory of any server
        #[arg(long, value_name = "FILE")]
        roster: PathBuf,
        /// The UDP address on which this peer accepts other peers
        #[arg(long, default_value = "0.0.0.0:7400", value_name = "IP:PORT")]
        listen: SocketAddr,
    },
}

pub async fn run_recovery_key_command(command: RecoveryKeyCommand, options: &GlobalOptions) -> Result<()> {
    let format = options.get_output_format();
    match command {
        RecoveryKeyCommand::Create { name } => {
            let session = Session::open(options)?;
            let status = session.drive.get_status().await?;
            let request = InvitationRequest::new(status.member, PeerKind::Laptop, TICKET_TTL_SECONDS);
            let ticket = retry_change(&session, |options| session.drive.create_invitation(request.clone(), options))
                .await?
                .ticket;
            let site = Site { name: status.site, link: LinkClass::default(), inbound: true };
            let key = meshdrive_node::provision::create_recovery_key(&ticket, &name, site).await?;
            if format == OutputFormat::Text {
                print_diagnostic("Whoever has this key is an admin. Keep it offline, and away from this machine.");
            }
            Ok(format.print_result(&serde_json::json!({"recovery_key": key}), &key)?)
        }
        RecoveryKeyCommand::Use { roster, listen } => {
            let (key, directory) =
                (read_text(io::stdin(), MAX_KEY_BYTES, "the recovery key")?, options.selection.get_data_directory()?);
            let peer = meshdrive_node::provision::use_recovery_key(&directory, &key, &roster, listen).await?;
            Ok(format.print_result(
                &peer,
                format!("Created {}, a peer of {}. Start it with `meshdrive serve`.", peer.name, peer.member),
            )?)
        }
    }
}
