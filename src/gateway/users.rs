//! Adds and removes the users of a gateway, also while it runs.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use meshdrive_core::roster::{LinkClass, PeerKind, Site};
use meshdrive_node::provision::{Config, JoinedPeer, PeerOptions, Ticket, join_drive, write_config};
use meshdrive_platform::{create_private_directory, get_host_name, open_directory_lock, set_mode};

use super::directory::{GatewayDirectory, Login, UserDirectory, UserRecord};
use super::samba::Samba;
use crate::failure::create_usage_error;
use crate::terminal::quote_argument;

/// The start of a range of IDs that neither Debian nor systemd assigns.
const FIRST_USER_ID: u32 = 0x7000_0000;
const MAX_USER_COUNT: u16 = 1000;
/// The port after that of a server on the same machine.
const FIRST_PEER_PORT: u16 = 7401;
/// The site's server caches content for all users, so each peer needs only what its user is working on.
const CACHE_QUOTA_BYTES: u64 = 256 << 20;

pub struct NewUser {
    pub ticket: String,
    pub site: String,
    /// Default: the member's name.
    pub login: Option<Login>,
    /// Default: the host's name and the login.
    pub peer_name: Option<String>,
    /// Default: the user's own port on every address.
    pub peer_address: Option<SocketAddr>,
}

/// Enrols a peer with the ticket, and lets its user log in with `password`. An interrupted call can be repeated.
pub async fn add_user(gateway: &GatewayDirectory, new_user: NewUser, password: &str) -> Result<(Login, JoinedPeer)> {
    let terms = new_user.ticket.parse::<Ticket>()?.signed_terms.terms;
    if terms.kind != PeerKind::Laptop {
        bail!(create_usage_error("the ticket is for a server; issue one with `meshdrive invite MEMBER --unattended`"));
    }
    let login = new_user.login.map_or_else(|| terms.member.parse(), Ok);
    let login = login.map_err(|error| create_usage_error(format!("{error}; choose one with --login")))?;
    let (user, samba, _lock) = (gateway.get_user(&login), Samba::new(gateway), gateway.lock_users()?);
    if let Some(record) = user.read_record()? {
        bail!(create_usage_error(format!(
            "{login} is already the login of the member {}; choose another with --login",
            record.member
        )));
    }
    samba.prepare_instance(None).await?;
    let records = gateway.read_records()?;
    let get_user_id = |index| FIRST_USER_ID + u32::from(index);
    let index =
        (0..MAX_USER_COUNT).find(|index| records.iter().all(|(_, record)| record.user_id != get_user_id(*index)));
    let index = index.with_context(|| format!("a gateway has at most {MAX_USER_COUNT} users"))?;
    let options = PeerOptions {
        name: new_user.peer_name.unwrap_or_else(|| format!("{}-{login}", get_host_name())),
        site: Site { name: new_user.site, link: LinkClass::default(), inbound: true },
        site_settings: Default::default(),
        host: None,
        listen: new_user.peer_address.unwrap_or((Ipv4Addr::UNSPECIFIED, FIRST_PEER_PORT + index).into()),
        advertise: None,
        api: None,
    };
    let peer_directory = user.get_peer_directory();
    let joined = join_drive(&peer_directory, &new_user.ticket, &options).await?;
    // Only the roster says so. Otherwise this machine would get the keys of every volume of the member.
    if !joined.is_unattended {
        fs::remove_dir_all(&peer_directory)?;
        bail!(create_usage_error(format!(
            "the ticket is for an attended laptop; run `meshdrive peer remove {}`, and issue one with `invite --unattended`",
            quote_argument(&joined.name)
        )));
    }
    write_config(&peer_directory, &Config { cache_quota: CACHE_QUOTA_BYTES, ..Config::read_from(&peer_directory)? })?;
    let record = UserRecord { member: joined.member.clone(), peer: joined.name.clone(), user_id: get_user_id(index) };
    // Without its mount, the user cannot enter the mount point, and so cannot write to the local disk.
    user.list_mount_points()
        .iter()
        .chain([&user.get_data_home()])
        .try_for_each(|path| create_private_directory(path))?;
    change_tree_owner(&peer_directory, record.user_id)?;
    lchown(&user.path, None, Some(record.user_id))?;
    set_mode(&user.path, 0o750)?;
    samba.write_accounts_with(Some((&login, record.user_id)))?;
    samba.set_password(&login, password).await?;
    user.write_record(&record)?;
    Ok((login, joined))
}

fn change_tree_owner(path: &Path, user_id: u32) -> Result<()> {
    for entry in walkdir::WalkDir::new(path).contents_first(true) {
        lchown(entry?.path(), Some(user_id), Some(user_id))?;
    }
    Ok(())
}

fn check_no_unsaved_edits(user: &UserDirectory) -> Result<()> {
    let (login, edit_count) = (&user.login, user.count_unsaved_edits());
    ensure!(
        edit_count == 0,
        "{login} has unsaved edits: {edit_count}; retry, export or discard them with `meshdrive gateway run {login} unsaved`"
    );
    Ok(())
}

/// Ends the user's connections, waits for their saves, and deletes the login and the peer's keys. It deletes no unsaved edit.
pub async fn remove_user(gateway: &GatewayDirectory, login: &Login) -> Result<UserRecord> {
    let (samba, _lock) = (Samba::new(gateway), gateway.lock_users()?);
    let (user, record) = gateway.require_user(login)?;
    check_no_unsaved_edits(&user)?;
    user.remove_record()?;
    let remove_login = async {
        // The supervisor holds this lock until the user's processes have stopped.
        let user_lock = open_directory_lock(&user.path)?;
        user_lock.lock()?;
        check_no_unsaved_edits(&user)?;
        // A recursive deletion must never enter the drive.
        user.detach_mounts();
        let mount_point = user.get_mount_point();
        ensure!(
            mount_point.metadata()?.dev() == user.path.metadata()?.dev(),
            "{} is still mounted",
            mount_point.display()
        );
        samba.remove_password(login).await
    };
    if let Err(error) = remove_login.await {
        return user.write_record(&record).and(Err(error));
    }
    samba.write_accounts()?;
    fs::remove_dir_all(&user.path).with_context(|| format!("cannot remove {}", user.path.display()))?;
    Ok(record)
}
