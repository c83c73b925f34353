//! `invite`, `member` and `peer`.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use meshdrive_client::generate_idempotency_key;
use meshdrive_core::interface::{
    Administration, ChangeOptions, DriveError, DriveResult, InvitationRequest, KeyRotation, PeerInfo, PeerKind,
    RemovalRequest, Role, SettingsChange,
};

use super::administration::retry_change;
use crate::arguments::{create_variant_parser, parse_time};
use crate::removal_keys::{RemovalKeys, fold_name};
use crate::session::Session;
use crate::terminal::{OutputFormat, format_count, format_size, format_time, format_variant, print_diagnostic};

const ROLE_NAMES: &[&str] = &["reader", "writer", "admin"];
/// How often a slow key rotation reports what it waits for.
const REPORT_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct InviteArguments {
    /// The member who will own the new peers: an existing one, or a new name
    member: String,
    /// The role of a new member [default: writer]
    #[arg(long, ignore_case = true, value_parser = create_variant_parser::<Role>(ROLE_NAMES))]
    role: Option<Role>,
    /// A server is always on, stores replicas and votes; a laptop comes and goes
    #[arg(long, default_value = "laptop", ignore_case = true)]
    #[arg(value_parser = create_variant_parser::<PeerKind>(&["laptop", "server"]))]
    kind: PeerKind,
    /// How many peers may join with the ticket
    #[arg(long, default_value_t = 1, value_name = "N")]
    uses: u32,
    /// How long the ticket is valid
    #[arg(long, default_value = "24h", value_name = "DURATION", value_parser = humantime::parse_duration)]
    ttl: Duration,
    /// The new member gets only the volumes that list it
    #[arg(long)]
    guest: bool,
    /// End the membership this long from now, such as 30d
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    member_ttl: Option<Duration>,
    /// The laptops run unguarded, as on a gateway: access lists cover them only at a volume's trusted sites
    #[arg(long)]
    unattended: bool,
}

#[derive(Subcommand)]
pub enum MemberCommand {
    /// List the members
    #[command(alias = "ls")]
    List,
    /// Remove members with all their peers, and rotate the drive key
    #[command(alias = "rm")]
    Remove {
        /// The members to remove together
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// Also remove this peer of another member in the same rotation
        #[arg(long = "and-peer", value_name = "NAME")]
        peers: Vec<String>,
        /// Remove them even if saving stops, because fewer than 4 servers remain
        #[arg(long)]
        force: bool,
    },
    /// Change a member's role
    #[command(alias = "role")]
    SetRole {
        /// The member
        name: String,
        /// The new role
        #[arg(ignore_case = true, value_parser = create_variant_parser::<Role>(ROLE_NAMES))]
        role: Role,
    },
    /// Set when a membership ends; the servers then remove the member
    SetExpiry {
        /// The member
        name: String,
        /// A duration from now such as "30d", a time such as "2027-03-01 18:00", or "never"
        #[arg(value_parser = parse_expiry)]
        time: Expiry,
    },
    /// Print a member's password for this peer's WebDAV and web page; it ends with the member's removal
    Token {
        /// The member
        name: String,
    },
}

/// Nanoseconds since 1970, or no end.
#[derive(Clone, Copy)]
pub struct Expiry(Option<i64>);

fn parse_expiry(text: &str) -> Result<Expiry, String> {
    if text.trim().eq_ignore_ascii_case("never") {
        return Ok(Expiry(None));
    }
    let time = match humantime::parse_duration(text.trim()) {
        Ok(duration) => {
            jiff::Timestamp::now().checked_add(duration).ok().and_then(|it| it.as_nanosecond().try_into().ok())
        }
        Err(_) => parse_time(text).ok(),
    };
    let build_error =
        || r#"expected a duration such as "30d", a time such as "2027-03-01 18:00", or "never""#.to_owned();
    time.map(|time| Expiry(Some(time))).ok_or_else(build_error)
}

#[derive(Subcommand)]
pub enum PeerCommand {
    /// List the peers
    #[command(alias = "ls")]
    List,
    /// Remove peers, such as a stolen laptop, and rotate the drive key
    #[command(alias = "rm")]
    Remove {
        /// The peers to remove together
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// Declare that these servers will never run again, so that the others stop waiting for them
        #[arg(long)]
        lost: bool,
    },
    /// End the report of a peer's mass changes in `status`, for every admin
    Dismiss {
        /// The peer
        name: String,
    },
    /// Change a peer's site or address
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Set {
        /// The peer
        name: String,
        /// Its new site, which must exist; the peer restarts
        #[arg(long, group = "change")]
        site: Option<String>,
        /// The address that other peers dial
        #[arg(long, group = "change", value_name = "HOST:PORT")]
        advertise: Option<String>,
    },
    /// Move a server's shards and replicas to other servers
    Drain {
        /// The server
        name: String,
        /// Let the server take shards and replicas again
        #[arg(long)]
        cancel: bool,
    },
}

pub async fn create_invitation(session: &Session, arguments: InviteArguments) -> Result<()> {
    let InviteArguments { member, role, kind, uses, ttl, guest, member_ttl, unattended } = arguments;
    let terms = format!("{} of {member}", format_count(uses.into(), &format_variant(kind)));
    let (ttl_seconds, member_ttl_seconds) = (ttl.as_secs(), member_ttl.map(|ttl| ttl.as_secs()));
    let request =
        InvitationRequest { member, role, kind, max_uses: uses, ttl_seconds, guest, member_ttl_seconds, unattended };
    let invitation = retry_change(session, |options| session.drive.create_invitation(request.clone(), options)).await?;
    if session.format == OutputFormat::Text {
        print_diagnostic(format!("This secret ticket admits {terms} within {}.", humantime::format_duration(ttl)));
        print_diagnostic("On the new machine, run: meshdrive join TICKET --site SITE");
    }
    Ok(session.format.print_result(&invitation, &invitation.ticket)?)
}

pub async fn run_member_command(session: &Session, command: MemberCommand) -> Result<()> {
    match command {
        MemberCommand::List => {
            let members = session.drive.list_members().await?;
            Ok(session.format.print_list(&members, ["MEMBER", "ROLE", "PEERS", "EXPIRES"], |member| {
                let role = format!("{}{}", format_variant(member.role), if member.guest { " (guest)" } else { "" });
                [
                    member.name.clone(),
                    role,
                    member.peers.join(", "),
                    member.expires_ns.map(format_time).unwrap_or_default(),
                ]
            })?)
        }
        MemberCommand::Remove { names, peers, force } => {
            remove_access(session, RemovalRequest { members: names, peers, lost: false, force }).await
        }
        MemberCommand::SetExpiry { name, time: Expiry(expires_ns) } => {
            retry_change(session, |options| session.drive.set_member_expiry(&name, expires_ns, options)).await?;
            let end = expires_ns.map_or("does not end".to_owned(), |time| format!("ends at {}", format_time(time)));
            let result = serde_json::json!({"member": name, "expires_ns": expires_ns});
            Ok(session.format.print_result(&result, format!("the membership of {name} {end}"))?)
        }
        MemberCommand::Token { name } => {
            let token = session.drive.derive_member_token(&name).await?;
            Ok(session.format.print_result(&serde_json::json!({"member": name, "token": token}), &token)?)
        }
        MemberCommand::SetRole { name, role } => {
            let change = retry_change(session, |options| session.drive.set_role(&name, role, options));
            let rotation = wait_for_rotation(session, change).await?;
            Ok(session.format.print_result(&rotation, format!("{name} now has the role {}", format_variant(role)))?)
        }
    }
}

pub async fn run_peer_command(session: &Session, command: PeerCommand) -> Result<()> {
    match command {
        PeerCommand::List => {
            let heading =
                ["PEER", "MEMBER", "SITE", "KIND", "ADDRESS", "SHARDS", "STATE", "VERSION", "USED", "LAST CONTACT"];
            let peers = session.drive.list_peers().await?;
            session.format.print_list(&peers, heading, format_peer)?;
            if RemovalKeys::has_database() {
                RemovalKeys::open(session.drive.get_drive_id().await?)?.forget_listed_names(&peers)?;
            }
            Ok(())
        }
        PeerCommand::Remove { names, lost } => remove_peers(session, names, lost).await,
        PeerCommand::Dismiss { name } => {
            session.drive.dismiss_mass_changes(&name, session.timeout).await?;
            let text = format!("dismissed the mass changes of {name}");
            Ok(session.format.print_result(&serde_json::json!({"peer": name}), text)?)
        }
        PeerCommand::Set { name, site, advertise } => {
            let text = format!("changed peer {name}");
            super::administration::apply_change(session, SettingsChange::Peer { name, site, address: advertise }, text)
                .await
        }
        PeerCommand::Drain { name, cancel } => {
            retry_change(session, |options| session.drive.set_draining(&name, !cancel, options)).await?;
            let state = if cancel { "no longer draining" } else { "draining; `meshdrive status` shows the progress" };
            let result = serde_json::json!({"peer": name, "draining": !cancel});
            Ok(session.format.print_result(&result, format!("{name} is {state}"))?)
        }
    }
}

fn format_peer(peer: &PeerInfo) -> [String; 10] {
    let PeerInfo { name, member, site, kind, address, shard_count, .. } = peer.clone();
    let work = peer.pending_work.unwrap_or_default();
    let states = [
        peer.live.map(|is_live| if is_live { "reachable" } else { "unreachable" }.to_owned()),
        peer.draining.then(|| "draining".to_owned()),
        (work.paused_count > 0).then(|| "sync paused".to_owned()),
        (work.unsaved_count > 0).then(|| format!("{} unsaved", work.unsaved_count)),
    ];
    let states = Vec::from_iter(states.into_iter().flatten());
    let state = if states.is_empty() { "-".to_owned() } else { states.join(", ") };
    let [version, used_space, last_contact] =
        [peer.version.clone(), peer.stored_bytes.map(format_size), peer.last_contact_ns.map(format_time)]
            .map(|cell| cell.unwrap_or_else(|| "-".to_owned()));
    [
        name,
        member,
        site,
        format_variant(kind),
        address,
        shard_count.to_string(),
        state,
        version,
        used_space,
        last_contact,
    ]
}

async fn remove_access(session: &Session, request: RemovalRequest) -> Result<()> {
    let names = [&request.members[..], &request.peers].concat();
    let options = ChangeOptions { idempotency_key: Some(generate_idempotency_key()), timeout: session.timeout };
    let rotation = wait_for_rotation(session, session.drive.remove_access(request, options)).await?;
    print_removal(session, &names, &rotation)
}

/// A repetition waits for the peers that the first command named, and fails if others have their names now.
async fn remove_peers(session: &Session, names: Vec<String>, lost: bool) -> Result<()> {
    forget_undone_removals(session).await.ok();
    // A removal must also work with a full or read-only home directory.
    let claim =
        RemovalKeys::open(session.drive.get_drive_id().await?).and_then(|keys| Ok((keys.claim_key(&names)?, keys)));
    let claim = claim.inspect_err(|error| print_diagnostic(format!("cannot record this removal: {error:#}"))).ok();
    // The key covers only the same request, and not one with further names or another `lost`.
    let confirmed_names = claim.as_ref().and_then(|(_, keys)| keys.list_confirmed_names(&names).ok());
    check_names_unused(session, &confirmed_names.unwrap_or_default()).await?;
    let key = claim.as_ref().map_or_else(generate_idempotency_key, |((key, _), _)| key.clone());
    let options = ChangeOptions { idempotency_key: Some(key), timeout: session.timeout };
    let request = RemovalRequest { peers: names.clone(), lost, ..Default::default() };
    let rotation = wait_for_rotation(session, session.drive.remove_access(request, options)).await?;
    if let Some(((_, is_repetition), keys)) = claim {
        // A failure only keeps the key while a later bearer drains.
        keys.confirm_removal(&names, rotation.key_version).ok();
        check_names_unused(session, if is_repetition { &names } else { &[] }).await?;
    }
    print_removal(session, &names, &rotation)
}

/// Forgets the user's removals that a restore has undone: the drive key is older than it was after them.
async fn forget_undone_removals(session: &Session) -> Result<()> {
    let keys = RemovalKeys::open(session.drive.get_drive_id().await?)?;
    let key_version = session.drive.get_status().await?.key_version;
    if keys.has_removal_after(key_version)? {
        // This call gives the peer a quorum's roster, since it may only be behind.
        session.drive.list_tickets(session.timeout).await?;
        let key_version = session.drive.get_status().await?.key_version;
        keys.forget_removals_after(key_version)?;
    }
    Ok(())
}

/// Fails if a peer has one of `removed_names`.
async fn check_names_unused(session: &Session, removed_names: &[String]) -> Result<()> {
    let peers = if removed_names.is_empty() { Vec::new() } else { session.drive.list_peers().await? };
    let is_named = |peer: &&PeerInfo| removed_names.iter().any(|name| fold_name(name) == fold_name(&peer.name));
    if let Some(PeerInfo { name, .. }) = peers.iter().find(is_named) {
        bail!(
            "an earlier command removed {name}, and the peer that has joined as {name} since was NOT removed. This \
             command has changed nothing. To remove that peer too, run `meshdrive peer list` and repeat the command"
        );
    }
    Ok(())
}

fn print_removal(session: &Session, names: &[String], rotation: &KeyRotation) -> Result<()> {
    let text = format!("removed {}; the drive key is now at version {}", names.join(", "), rotation.key_version);
    Ok(session.format.print_result(rotation, text)?)
}

/// Waits for a change that may take access away, and reports what delays it.
pub async fn wait_for_rotation<T>(session: &Session, rotation: impl Future<Output = DriveResult<T>>) -> Result<T> {
    let result = tokio::select! {
        result = rotation => result,
        never = report_problems(session), if session.format == OutputFormat::Text => never,
    };
    match result {
        Err(DriveError::OutcomeUnknown) => {
            let problems = session.drive.get_status().await.map(|status| status.problems).unwrap_or_default();
            let cutover = problems.iter().find(|problem| problem.code == "cutover_pending");
            let cause = cutover.map(|problem| format!(". {} {}", problem.detail, problem.remedy)).unwrap_or_default();
            result.context(format!(
                "the change is not confirmed; once recorded it completes by itself: see `meshdrive status`, or repeat the command{cause}"
            ))
        }
        result => Ok(result?),
    }
}

pub async fn report_problems(session: &Session) -> ! {
    loop {
        tokio::time::sleep(REPORT_INTERVAL).await;
        for problem in session.drive.get_status().await.iter().flat_map(|status| &status.problems) {
            print_diagnostic(format!("waiting: {}", problem.detail));
        }
    }
}
