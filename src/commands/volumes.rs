//! `volume`.

use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use meshdrive_core::access::{AccessLevel, EVERYONE};
use meshdrive_core::interface::{AccessEntry, Administration, NewVolume, VolumeInfo, VolumeSettings};
use meshdrive_core::path::{DrivePath, PathError, fold_name};
use meshdrive_node::provision::parse_byte_count;
use serde_json::json;

use super::administration::retry_change;
use super::membership::wait_for_rotation;
use crate::arguments::create_variant_parser;
use crate::session::Session;
use crate::terminal::{format_size, format_variant, print_diagnostic};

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
        /// Close it to all but these members or groups, such as payroll:write; a volume without a list never gets one
        #[arg(long, value_name = "PRINCIPAL:LEVEL", value_parser = parse_access_entry)]
        access: Vec<AccessEntry>,
        /// The sites at which the list also covers servers and gateways
        #[arg(long, value_name = "SITES", value_delimiter = ',', requires = "access")]
        trusted_sites: Vec<String>,
    },
    /// List the volumes with their usage
    #[command(alias = "ls")]
    List,
    /// Change a volume (admins only)
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Set {
        /// The volume
        #[arg(value_parser = parse_volume_name)]
        name: String,
        /// Move its home to this site; its paths and history stay
        #[arg(long, group = "change", value_name = "SITE")]
        home: Option<String>,
        /// The most that its newest versions may take, such as 2TB, or "none"
        #[arg(long, group = "change", value_name = "SIZE", value_parser = parse_quota)]
        quota: Option<Quota>,
        /// Whether nobody may save or delete in it
        #[arg(long, group = "change", value_name = "BOOL", value_parser = clap::builder::BoolishValueParser::new())]
        read_only: Option<bool>,
        /// The sites at which its list also covers servers and gateways, or "" for none
        #[arg(long, group = "change", value_name = "SITES", value_delimiter = ',')]
        trusted_sites: Option<Vec<String>>,
        /// Return only when the new site can work without its uplink
        #[arg(long, requires = "home")]
        wait: bool,
    },
    /// Let a member or a group read or write in a volume that has an access list (admins only)
    Grant {
        /// The volume
        #[arg(value_parser = parse_volume_name)]
        name: String,
        /// A member, a group, or "everyone" for all members but guests
        principal: String,
        /// It replaces the level that the entry had
        #[arg(ignore_case = true, value_parser = create_variant_parser::<AccessLevel>(&["read", "write"]))]
        level: AccessLevel,
    },
    /// Take a member or a group off a volume's access list (admins only)
    Revoke {
        /// The volume
        #[arg(value_parser = parse_volume_name)]
        name: String,
        /// A member, a group or "everyone"
        principal: String,
    },
    /// Give a volume that has an access list a new key (admins only)
    Rotate {
        /// The volume
        #[arg(value_parser = parse_volume_name)]
        name: String,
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

fn parse_access_entry(text: &str) -> Result<AccessEntry, &'static str> {
    let parse_parts = |(principal, level): (&str, &str)| {
        let level = serde_plain::from_str(&level.trim().to_lowercase()).ok()?;
        Some(AccessEntry { principal: principal.trim().to_owned(), level })
    };
    text.rsplit_once(':')
        .and_then(parse_parts)
        .ok_or("expected a member or a group and a level: NAME:read or NAME:write")
}

fn trim_names(names: Vec<String>) -> Vec<String> {
    names.iter().map(|name| name.trim().to_owned()).filter(|name| !name.is_empty()).collect()
}

fn format_access(volume: &VolumeInfo) -> String {
    let format_entry = |entry: &AccessEntry| format!("{}:{}", entry.principal, format_variant(entry.level));
    let mut text = match &volume.access {
        None => "open".to_owned(),
        Some(entries) if entries.is_empty() => "nobody".to_owned(),
        Some(entries) => Vec::from_iter(entries.iter().map(format_entry)).join(", "),
    };
    text.extend(volume.read_only.then_some("; read-only"));
    text.extend((!volume.trusted_sites.is_empty()).then(|| format!("; trusts {}", volume.trusted_sites.join(", "))));
    text
}

/// A number of bytes, or no limit.
#[derive(Clone, Copy)]
pub struct Quota(Option<u64>);

fn parse_quota(text: &str) -> Result<Quota> {
    Ok(Quota(if text.trim().eq_ignore_ascii_case("none") { None } else { Some(parse_byte_count(text)?) }))
}

pub async fn run_volume_command(session: &Session, command: VolumeCommand) -> Result<()> {
    let drive = &session.drive;
    let volumes = match command {
        VolumeCommand::List => drive.list_volumes().await?,
        VolumeCommand::Create { name, home, access, trusted_sites } => {
            let (access, trusted_sites) =
                (Some(access).filter(|entries| !entries.is_empty()), trim_names(trusted_sites));
            let request = NewVolume { name, home, access, trusted_sites };
            vec![retry_change(session, |options| drive.create_volume(request.clone(), options.timeout)).await?]
        }
        VolumeCommand::Set { name, home, quota, read_only, trusted_sites, wait } => {
            let (quota_bytes, trusted_sites) = (quota.map(|Quota(bytes)| bytes), trusted_sites.map(trim_names));
            let settings = VolumeSettings { home, trusted_sites, quota_bytes, read_only };
            let change = retry_change(session, |options| drive.change_volume(&name, settings.clone(), options));
            let volume = wait_for_rotation(session, change).await?;
            vec![if wait { wait_for_move(session, volume).await? } else { volume }]
        }
        VolumeCommand::Grant { name, principal, level } => {
            vec![set_access(session, &name, &principal, Some(level)).await?]
        }
        VolumeCommand::Revoke { name, principal } => vec![set_access(session, &name, &principal, None).await?],
        VolumeCommand::Rotate { name } => {
            vec![
                wait_for_rotation(session, retry_change(session, |options| drive.rotate_volume_key(&name, options)))
                    .await?,
            ]
        }
        VolumeCommand::Delete { name } => {
            retry_change(session, |options| drive.delete_volume(&name, options.timeout)).await?;
            return Ok(session.format.print_result(&json!({"name": name}), format!("deleted volume {name}"))?);
        }
    };
    let heading = ["NAME", "USED", "QUOTA", "ACCESS", "HOME", "TOLERATED FAILURES", "SERVERS"];
    Ok(session.format.print_list(&volumes, heading, |volume| {
        let suffix = if volume.settled { "" } else { " (changing)" };
        [
            volume.name.clone(),
            volume.used_bytes.map(format_size).unwrap_or_default(),
            volume.quota_bytes.map(format_size).unwrap_or_default(),
            format_access(volume),
            volume.home.clone().unwrap_or_default(),
            volume.tolerated_failure_count.map(|count| count.to_string()).unwrap_or_default(),
            format!("{}{suffix}", volume.servers.join(", ")),
        ]
    })?)
}

async fn set_access(session: &Session, name: &str, principal: &str, level: Option<AccessLevel>) -> Result<VolumeInfo> {
    let change = retry_change(session, |options| session.drive.set_volume_access(name, principal, level, options));
    let volume = wait_for_rotation(session, change).await?;
    if let Err(error) = report_remaining_access(session, &volume, principal, level).await {
        print_diagnostic(format!("warning: cannot check the other entries that include {principal}: {error:#}"));
    }
    Ok(volume)
}

/// Warns of each other entry of `volume` that gives `principal` more than `level`.
async fn report_remaining_access(
    session: &Session,
    volume: &VolumeInfo,
    principal: &str,
    level: Option<AccessLevel>,
) -> Result<()> {
    let (groups, members) = tokio::try_join!(session.drive.list_groups(), session.drive.list_members())?;
    let is_principal = |name: &String| fold_name(name) == fold_name(principal);
    let is_guest = members.iter().any(|member| member.guest && is_principal(&member.name));
    let own_groups = groups.iter().filter(|group| group.members.iter().any(is_principal));
    let names = Vec::from_iter(own_groups.map(|group| group.name.as_str()).chain((!is_guest).then_some(EVERYONE)));
    for entry in volume.access.iter().flatten() {
        if Some(entry.level) > level && names.contains(&entry.principal.as_str()) {
            let (level, name) = (format_variant(entry.level), &entry.principal);
            print_diagnostic(format!("warning: {principal} still has {level} access through the entry for {name}"));
        }
    }
    Ok(())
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
