//! `init`, `join` and `keygen`: the commands that create a data directory.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use meshdrive_core::roster::{LinkClass, Site};
use meshdrive_node::provision::{DriveOptions, JoinedPeer, PeerOptions, SiteSettings, parse_byte_count};
use serde_json::json;

use crate::arguments::{GlobalOptions, STANDARD_STREAM, create_variant_parser};
use crate::failure::create_usage_error;
use crate::locations::SYSTEM_DATA_DIRECTORY;
use crate::terminal::{OutputFormat, format_variant, print_line, quote_argument};
use crate::text_input::read_text;

/// Far above the length of any ticket.
const MAX_TICKET_BYTES: u64 = 64 << 10;

#[derive(Args)]
pub struct InitArguments {
    /// The name of the new drive
    drive: String,
    /// The first member, who becomes the admin
    #[arg(long, value_name = "NAME")]
    member: String,
    #[command(flatten)]
    new_peer: NewPeerArguments,
    /// The most bytes in one chunk, from 4KiB to 1MiB [default: 1MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_byte_count)]
    chunk_size: Option<u64>,
    /// The number of shards [default: 256]
    #[arg(long, value_name = "N")]
    shard_count: Option<u16>,
    /// How long a superseded version stays readable [default: 30d]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// How long a server may be unreachable before others take over its shards and replicas
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    repair_delay: Option<Duration>,
}

#[derive(Args)]
#[command(mut_arg("site", |site| site.required(false)), mut_group("NewPeerArguments", |group| group.requires("site")))]
pub struct JoinArguments {
    /// The ticket; "-" reads it from standard input, which keeps it out of the shell's history
    ticket: String,
    #[command(flatten)]
    new_peer: Option<NewPeerArguments>,
}

#[derive(Args)]
struct NewPeerArguments {
    /// The name of this peer [default: the host name]
    #[arg(long)]
    name: Option<String>,
    /// The site of this peer: peers of one site share a LAN
    #[arg(long)]
    site: String,
    /// The site's link to the internet, which guides placement [default: fibre for a new site]
    #[arg(long, ignore_case = true)]
    #[arg(value_parser = create_variant_parser::<LinkClass>(super::administration::LINK_NAMES))]
    link: Option<LinkClass>,
    /// The site is behind NAT, so other sites cannot dial its peers
    #[arg(long)]
    no_inbound: bool,
    /// Other sites can dial the site's servers, which is the default for a new site
    #[arg(long, conflicts_with = "no_inbound")]
    inbound: bool,
    /// The failure domain: peers with the same host may fail together [default: the peer's name]
    #[arg(long)]
    host: Option<String>,
    /// The UDP address on which this peer accepts other peers
    #[arg(long, default_value = "0.0.0.0:7400", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The address that other peers dial [default: --listen]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
}

impl NewPeerArguments {
    fn into_options(self, options: &GlobalOptions) -> Result<PeerOptions> {
        let Self { name, site, link, no_inbound, inbound, host, listen, advertise } = self;
        let name = name.unwrap_or_else(meshdrive_platform::get_host_name);
        let api = options.selection.api.as_deref().map(|address| {
            address.parse().map_err(|_| create_usage_error(format!("invalid --api {address:?}: expected IP:PORT")))
        });
        let site_settings = SiteSettings { link, inbound: (inbound || no_inbound).then_some(inbound) };
        let site = site_settings.apply_to(&Site { name: site, link: LinkClass::default(), inbound: true });
        Ok(PeerOptions { name, site, site_settings, host, listen, advertise, api: api.transpose()? })
    }
}

pub fn initialize_drive(arguments: InitArguments, options: &GlobalOptions) -> Result<()> {
    let InitArguments { drive: name, member, new_peer, chunk_size, shard_count, retention, repair_delay } = arguments;
    let drive = DriveOptions { name, chunk_size, shard_count, retention, repair_delay };
    let (data_directory, peer) = (options.selection.get_data_directory()?, new_peer.into_options(options)?);
    meshdrive_node::provision::initialize_drive(&data_directory, &drive, &member, &peer)?;
    let format = options.get_output_format();
    format.print_result(
        &json!({"drive": drive.name, "member": member, "name": peer.name, "site": peer.site.name, "kind": "server"}),
        format!("Founded the drive {} with the server {} and the admin {member}.", drive.name, peer.name),
    )?;
    if format == OutputFormat::Text {
        print_start_command(&data_directory)?;
        let invite_command = format!("meshdrive invite {} --kind server --uses 5", quote_argument(&member));
        print_line(format!(
            "Saving needs 4 servers, and 6 to go on through two crashes. Add them with: {invite_command}"
        ))?;
    }
    Ok(())
}

/// Returns the ticket that is `argument`, or that is on standard input.
pub fn read_ticket(argument: String) -> Result<String> {
    let text =
        if argument == STANDARD_STREAM { read_text(io::stdin(), MAX_TICKET_BYTES, "the ticket")? } else { argument };
    Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
}

pub async fn enrol_peer(
    JoinArguments { ticket, new_peer }: JoinArguments,
    options: &GlobalOptions,
) -> Result<JoinedPeer> {
    let (ticket, data_directory) = (&read_ticket(ticket)?, options.selection.get_data_directory()?);
    Ok(match new_peer {
        Some(peer) => {
            meshdrive_node::provision::join_drive(&data_directory, ticket, &peer.into_options(options)?).await?
        }
        None => meshdrive_node::provision::reconnect_peer(&data_directory, ticket)
            .await?
            .ok_or_else(|| create_usage_error("a new peer needs --site SITE".to_owned()))?,
    })
}

pub async fn join_drive(arguments: JoinArguments, options: &GlobalOptions) -> Result<()> {
    let (joined, data_directory) = (enrol_peer(arguments, options).await?, options.selection.get_data_directory()?);
    let JoinedPeer { drive, member, name, site, kind, .. } = &joined;
    let format = options.get_output_format();
    format.print_result(
        &joined,
        format!("Joined {drive} as {name}, a {} of {member} at {site}.", format_variant(kind)),
    )?;
    print_site_hint(&joined, format)?;
    if format == OutputFormat::Text { print_start_command(&data_directory) } else { Ok(()) }
}

pub fn print_site_hint(
    JoinedPeer { name, site, is_alone_at_site, .. }: &JoinedPeer,
    format: OutputFormat,
) -> Result<()> {
    if format == OutputFormat::Text && *is_alone_at_site {
        let command = format!("meshdrive peer set {} --site SITE", quote_argument(name));
        print_line(format!("No other peer is at {site}. If that name is mistyped, an admin can run: {command}"))?;
    }
    Ok(())
}

pub fn generate_keys(options: &GlobalOptions) -> Result<()> {
    let public_key = meshdrive_node::provision::generate_identity(&options.selection.get_data_directory()?)?;
    Ok(options.get_output_format().print_result(&json!({"public_key": public_key}), &public_key)?)
}

fn print_start_command(data_directory: &Path) -> Result<()> {
    if data_directory == SYSTEM_DATA_DIRECTORY {
        return Ok(print_line("Start the peer with: systemctl enable --now meshdrive")?);
    }
    let data_directory = quote_argument(&data_directory.to_string_lossy());
    Ok(print_line(format!("Start the peer with: meshdrive serve --data-dir {data_directory}"))?)
}
