//! `relay`: reconnects a site after the loss of every site that accepts connections.

use anyhow::Result;
use clap::Subcommand;
use meshdrive_core::interface::{Administration, DriveError, RelayAddress};

use crate::session::Session;

#[derive(Subcommand)]
pub enum RelayCommand {
    /// Make this peer and the servers of its site reach the other sites through SERVER
    Set {
        /// A surviving server that has been made reachable
        server: String,
        /// Its public address
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
    /// Undo `relay set` at this site
    Clear,
}

pub async fn run_relay_command(session: &Session, command: RelayCommand) -> Result<()> {
    let (relay, text) = match command {
        RelayCommand::Set { server, address } => {
            let text = format!("this site now dials {server} at {address}");
            (Some(RelayAddress { server, address }), text)
        }
        RelayCommand::Clear => (None, "this site now dials only the addresses in the roster".to_owned()),
    };
    let report = session.drive.announce_relay(relay, session.timeout).await?;
    if !report.missed_servers.is_empty() {
        let names = report.missed_servers.join(", ");
        let detail = format!("this peer has made the change, but not {names}; repeat the command there");
        return Err(DriveError::Unavailable(detail).into());
    }
    Ok(session.format.print_result(&report, text)?)
}
