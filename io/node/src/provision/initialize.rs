//! Founds a drive.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::signing::Identity;
use meshdrive_platform::sync_directory;
use meshdrive_roster::{DriveSpec, Genesis, PeerSpec, create_genesis};
use rayon::prelude::*;

use crate::provision::directory::{
    ROSTER_FILE, check_unused, complete_directory, read_or_create_tokens, write_config, write_genesis,
};
use crate::provision::files::{create_private_directory, lock_directory};
use crate::provision::fleet::{Fleet, FleetPeer};
use crate::provision::identity::{PublicIdentity, read_or_create_identity};
use crate::provision::options::{DriveOptions, PeerOptions};
use crate::provision::values::read_toml;

/// Founds a drive whose only peer is a server of the admin `member`, in `data_directory`.
pub fn initialize_drive(data_directory: &Path, drive: &DriveOptions, member: &str, peer: &PeerOptions) -> Result<()> {
    peer.validate(PeerKind::Server)?;
    create_private_directory(data_directory)?;
    let _lock = lock_directory(data_directory)?;
    check_unused(data_directory)?;
    let identity = read_or_create_identity(data_directory)?;
    let spec = drive.build_spec(vec![peer.build_spec(member, PeerKind::Server, PublicIdentity::from(&identity))])?;
    complete_directory(data_directory, &peer.build_config(PeerKind::Server), &generate_genesis(&spec)?)
}

/// Writes a data directory under `output_directory` for each peer of `fleet_file`, and returns their paths in the
/// file's order. It fails without a change if any of them exists.
pub fn initialize_cluster(fleet_file: &Path, output_directory: &Path) -> Result<Vec<PathBuf>> {
    let fleet: Fleet = read_toml(fleet_file)?;
    let describe_failure = || format!("cannot provision the fleet in {}", fleet_file.display());
    fleet.validate().with_context(describe_failure)?;
    let paths: Vec<PathBuf> = fleet.peers.iter().map(|peer| output_directory.join(&peer.name)).collect();
    for path in &paths {
        ensure!(path.symlink_metadata().is_err(), "{} already exists; choose another output directory", path.display());
    }
    create_private_directory(output_directory)?;
    // A failure deletes the staging directory, so no partial fleet blocks the next attempt.
    let staging_directory = tempfile::tempdir_in(output_directory).with_context(describe_failure)?;
    write_fleet(&fleet, staging_directory.path()).with_context(describe_failure)?;
    for (peer, path) in fleet.peers.iter().zip(&paths) {
        fs::rename(staging_directory.path().join(&peer.name), path)
            .with_context(|| format!("cannot create {}", path.display()))?;
    }
    sync_directory(output_directory)?;
    Ok(paths)
}

fn write_fleet(fleet: &Fleet, directory: &Path) -> Result<()> {
    let peers = fleet
        .peers
        .par_iter()
        .map(|peer| write_peer(fleet, peer, &directory.join(&peer.name)))
        .collect::<Result<_>>()?;
    let spec = DriveSpec { roles: fleet.list_roles(), ..fleet.build_drive_options().build_spec(peers)? };
    write_genesis(directory, &generate_genesis(&spec)?)?;
    // Copies would grow with the square of the fleet's size. Links are safe because the file is only ever replaced.
    fleet.peers.par_iter().try_for_each(|peer| {
        let peer_directory = directory.join(&peer.name);
        fs::hard_link(directory.join(ROSTER_FILE), peer_directory.join(ROSTER_FILE))
            .context("cannot create a hard link")?;
        Ok(sync_directory(&peer_directory)?)
    })
}

/// Writes everything but the roster file. A peer that brings its own keys gets no secret from the operator.
fn write_peer(fleet: &Fleet, peer: &FleetPeer, directory: &Path) -> Result<PeerSpec> {
    create_private_directory(directory)?;
    write_config(directory, &fleet.build_config(peer))?;
    let identity = match peer.public_key {
        Some(identity) => identity,
        None => {
            read_or_create_tokens(directory)?;
            PublicIdentity::from(&read_or_create_identity(directory)?)
        }
    };
    Ok(fleet.build_peer_options(peer).build_spec(&peer.member, peer.kind, identity))
}

/// Signs with a key that is then discarded: the operator may hold no peer's key, and peers trust the first record
/// because it is in their data directory or its hash is in their ticket.
fn generate_genesis(spec: &DriveSpec) -> Result<Genesis> {
    Ok(create_genesis(spec, &Identity::from_seed(SecretKey::generate()), &mut |buffer| rand::fill(buffer))?)
}
