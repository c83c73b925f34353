//! `gateway`.

use std::ffi::OsString;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::Administration;
use rand::distr::{Alphanumeric, SampleString};
use serde::Serialize;
use serde_json::json;

use super::enrolment::{print_site_hint, read_ticket};
use crate::arguments::GlobalOptions;
use crate::failure::{EXIT_UNAVAILABLE, SilentExit, create_usage_error};
use crate::gateway::directory::{GatewayDirectory, Login, UserDirectory, UserRecord};
use crate::gateway::samba::{ListenAddresses, Samba};
use crate::gateway::users::{NewUser, add_user, remove_user};
use crate::gateway::{supervisor, user_mount};
use crate::session::Session;
use crate::terminal::{OutputFormat, quote_argument};
use crate::text_input::read_text;

const GENERATED_PASSWORD_LENGTH: usize = 20;
const PASSWORD_LENGTHS: std::ops::RangeInclusive<usize> = 8..=127;
/// Enough for the longest password in any encoding.
const MAX_PASSWORD_INPUT_BYTES: u64 = 1024;

#[derive(Args)]
pub struct GatewayArguments {
    /// The directory with the gateway's state
    #[arg(
        long = "dir",
        global = true,
        value_name = "DIR",
        env = "MESHDRIVE_GATEWAY_DIR",
        default_value = "/var/lib/meshdrive-gateway"
    )]
    directory: PathBuf,
    #[command(subcommand)]
    command: GatewayCommand,
}

#[derive(Subcommand)]
enum GatewayCommand {
    /// Enrol a peer for one user, and print their login and password
    AddUser {
        /// A ticket from `invite MEMBER --unattended`; "-" reads it from standard input
        ticket: String,
        /// The site of this machine
        #[arg(long)]
        site: String,
        /// The name with which the user logs in [default: the member's name]
        #[arg(long)]
        login: Option<Login>,
        /// The name of the peer [default: HOST-LOGIN]
        #[arg(long)]
        name: Option<String>,
        /// The UDP address of the peer [default: 0.0.0.0, with one port for each user from 7401]
        #[arg(long, value_name = "IP:PORT")]
        peer_listen: Option<SocketAddr>,
    },
    /// End a user's connections, and delete their login and their peer's keys
    RemoveUser {
        /// The user
        login: Login,
    },
    /// Set a user's password to the line on standard input
    SetPassword {
        /// The user
        login: Login,
    },
    /// Serve the share "drive" until Ctrl-C
    Serve {
        /// An address of this machine on which clients connect; separate several by commas
        #[arg(long, required = true, value_name = "IP", value_delimiter = ',', env = "MESHDRIVE_GATEWAY_LISTEN", value_parser = parse_listen_address)]
        listen: Vec<IpAddr>,
        /// The TCP port; most Windows versions can use only the default
        #[arg(long, default_value = "445", env = "MESHDRIVE_GATEWAY_PORT", value_parser = clap::value_parser!(u16).range(1..))]
        port: u16,
    },
    /// List the users with their state and their unsaved edits; exit with 5 unless each is ready
    Status,
    /// Run a command with a user's peer and unsaved edits, such as `run ana unsaved`
    Run {
        /// The user
        login: Login,
        /// The command and its arguments
        #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<OsString>,
    },
    /// The process that `serve` starts for the mount of a user
    #[command(hide = true)]
    Mount { login: Login },
}

#[derive(Serialize)]
struct UserStatus {
    login: Login,
    member: String,
    peer: String,
    /// `ready`, `offline` or `stopped`.
    state: &'static str,
    unsaved_edit_count: usize,
}

fn parse_listen_address(text: &str) -> Result<IpAddr> {
    let address: IpAddr = text.trim().parse()?;
    ensure!(!address.is_unspecified(), "name the address of each interface that serves the share");
    Ok(address)
}

pub async fn run_gateway_command(arguments: GatewayArguments, options: &GlobalOptions) -> Result<()> {
    let (gateway, format) = (GatewayDirectory::open(&arguments.directory)?, options.get_output_format());
    match arguments.command {
        GatewayCommand::AddUser { ticket, site, login, name, peer_listen } => {
            let password = Alphanumeric.sample_string(&mut rand::rng(), GENERATED_PASSWORD_LENGTH);
            let new_user =
                NewUser { ticket: read_ticket(ticket)?, site, login, peer_name: name, peer_address: peer_listen };
            let (login, joined) = add_user(&gateway, new_user, &password).await?;
            format.print_result(
                &json!({"login": login, "password": password, "member": joined.member, "peer": joined.name}),
                format!("{} can log in as {login} with the password {password}", joined.member),
            )?;
            print_site_hint(&joined, format)
        }
        GatewayCommand::RemoveUser { login } => {
            let UserRecord { member, peer, .. } = remove_user(&gateway, &login).await?;
            let text = format!(
                "Removed {login}. An admin removes its peer with: meshdrive peer remove {}",
                quote_argument(&peer)
            );
            Ok(format.print_result(&json!({"login": login, "member": member, "peer": peer}), text)?)
        }
        GatewayCommand::SetPassword { login } => {
            gateway.require_user(&login)?;
            Samba::new(&gateway).set_password(&login, &read_password()?).await?;
            Ok(format.print_result(&json!({"login": login}), format!("Changed the password of {login}."))?)
        }
        GatewayCommand::Serve { listen, port } => {
            let addresses = Vec::from_iter(listen.iter().map(|address| SocketAddr::new(*address, port).to_string()));
            let text = format!("Serving the share \"drive\" on {}. Press Ctrl-C to stop.", addresses.join(" and "));
            let report_start = || Ok(format.print_result(&json!({"share": "drive", "listen": addresses}), text)?);
            supervisor::run_gateway(&gateway, &ListenAddresses { addresses: listen, port }, report_start).await
        }
        GatewayCommand::Status => show_status(&gateway, options).await,
        GatewayCommand::Run { login, arguments } => {
            let mut command = gateway.require_user(&login)?.0.build_command();
            command.args((format == OutputFormat::Json).then_some("--json")).args(arguments);
            Err(meshdrive_platform::replace_process(&mut command).into())
        }
        GatewayCommand::Mount { login } => user_mount::run_mount(&gateway, &login, &Session::open(options)?).await,
    }
}

fn read_password() -> Result<String> {
    let text = read_text(io::stdin(), MAX_PASSWORD_INPUT_BYTES, "the password")?;
    let password = text.trim_end_matches(['\r', '\n']);
    if !PASSWORD_LENGTHS.contains(&password.len()) || password.contains(char::is_control) {
        let (min_length, max_length) = PASSWORD_LENGTHS.into_inner();
        bail!(create_usage_error(format!("the password must be one line of {min_length} to {max_length} bytes")));
    }
    Ok(password.to_owned())
}

async fn get_user_status(user: UserDirectory, record: UserRecord, options: &GlobalOptions) -> Result<UserStatus> {
    let peer = HttpDrive::from_data_directory(&user.get_peer_directory())?;
    let mount_point = user.get_mount_point();
    // Only a running mount opens its root, and gives it to the user.
    let is_mounted = tokio::task::spawn_blocking(move || {
        std::fs::File::open(mount_point).and_then(|root| root.metadata()).is_ok_and(|root| root.uid() == record.user_id)
    });
    let state = match tokio::time::timeout(options.timeout, async { tokio::join!(peer.get_status(), is_mounted) }).await
    {
        Ok((Ok(status), Ok(true))) if status.ready => "ready",
        Ok((Ok(_), Ok(true))) => "offline",
        _ => "stopped",
    };
    let unsaved_edit_count = user.count_unsaved_edits();
    Ok(UserStatus { login: user.login, member: record.member, peer: record.peer, state, unsaved_edit_count })
}

async fn show_status(gateway: &GatewayDirectory, options: &GlobalOptions) -> Result<()> {
    let queries = gateway.read_records()?.into_iter().map(|(user, record)| get_user_status(user, record, options));
    let users = futures::future::try_join_all(queries).await?;
    options.get_output_format().print_list(&users, ["LOGIN", "MEMBER", "PEER", "STATE", "UNSAVED EDITS"], |user| {
        let UserStatus { login, member, peer, state, unsaved_edit_count } = user;
        [login.to_string(), member.clone(), peer.clone(), (*state).to_owned(), unsaved_edit_count.to_string()]
    })?;
    if users.iter().all(|user| user.state == "ready") { Ok(()) } else { Err(SilentExit(EXIT_UNAVAILABLE).into()) }
}
