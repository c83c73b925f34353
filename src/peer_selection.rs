//! Choosing the peer that a command calls.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::DriveError;

use crate::failure::create_usage_error;
use crate::locations::{
    DEFAULT_PEER, SYSTEM_DATA_DIRECTORY, get_default_cluster_directory, get_default_data_directory,
};

const DATA_DIRECTORY_VARIABLE: &str = "MESHDRIVE_DATA_DIR";
/// Far above the length of a token.
const MAX_TOKEN_BYTES: u64 = 64 << 10;
const API_VARIABLE: &str = "MESHDRIVE_API";
const TOKEN_VARIABLE: &str = "MESHDRIVE_TOKEN";

// The variables are not read through clap, because each of the options must override all of them.
#[derive(Args)]
pub struct PeerSelection {
    /// The peer's data directory [env: MESHDRIVE_DATA_DIR]
    #[arg(long = "data-dir", short = 'd', global = true, value_name = "DIR", conflicts_with = "peer")]
    pub data_directory: Option<PathBuf>,
    /// A peer of the local drive that `cluster up` runs
    #[arg(long, global = true, value_name = "NAME", conflicts_with = "api")]
    peer: Option<String>,
    /// The directory of the local drive that `cluster up` runs
    #[arg(long = "cluster-dir", global = true, value_name = "DIR", env = "MESHDRIVE_CLUSTER_DIR")]
    cluster_directory: Option<PathBuf>,
    /// The peer's TCP listener for the HTTP API [env: MESHDRIVE_API]
    #[arg(long, global = true, value_name = "HOST:PORT")]
    pub api: Option<String>,
    /// A file with the token for --api [env: MESHDRIVE_TOKEN, with the token itself]
    #[arg(long, global = true, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

/// Where a peer's HTTP API is.
pub enum PeerLocation {
    DataDirectory(PathBuf),
    Tcp { address: String, token: String },
}

impl PeerSelection {
    /// Returns the directory of the local drive.
    pub fn get_cluster_directory(&self) -> Result<PathBuf> {
        self.cluster_directory.clone().map_or_else(get_default_cluster_directory, Ok)
    }

    /// Returns the data directory to create or serve.
    pub fn get_data_directory(&self) -> Result<PathBuf> {
        self.get_named_directory()?.map_or_else(get_default_data_directory, Ok)
    }

    fn get_named_directory(&self) -> Result<Option<PathBuf>> {
        let Some(peer) = &self.peer else {
            return Ok(self.data_directory.clone().or_else(|| env::var_os(DATA_DIRECTORY_VARIABLE).map(Into::into)));
        };
        let cluster_directory = self.get_cluster_directory()?;
        let data_directory = cluster_directory.join(peer);
        ensure!(data_directory.is_dir(), "the local drive in {} has no peer {peer}", cluster_directory.display());
        Ok(Some(data_directory))
    }

    /// Returns the peer that an option names, else the one that a variable names, else the first default that exists.
    pub fn locate_peer(&self) -> Result<PeerLocation> {
        if self.data_directory.is_some() && self.api.is_some() {
            bail!(create_usage_error("--data-dir and --api each name a peer: pass only one"));
        }
        let has_directory_option = self.data_directory.is_some() || self.peer.is_some();
        if !has_directory_option && let Some(address) = self.api.clone().or_else(|| env::var(API_VARIABLE).ok()) {
            return Ok(PeerLocation::Tcp { address, token: self.read_token()? });
        }
        let cluster_peer = self.cluster_directory.as_ref().map(|directory| directory.join(DEFAULT_PEER));
        let data_directory = self.get_named_directory()?.or(cluster_peer).map_or_else(find_default_peer, Ok)?;
        Ok(PeerLocation::DataDirectory(std::path::absolute(data_directory)?))
    }

    fn read_token(&self) -> Result<String> {
        let (text, source) = match &self.token_file {
            Some(path) => {
                let source = path.display().to_string();
                let file = fs::File::open(path).with_context(|| format!("cannot read {source}"))?;
                (crate::text_input::read_text(file, MAX_TOKEN_BYTES, &source)?, source)
            }
            None => {
                let text = env::var(TOKEN_VARIABLE).ok();
                (text.with_context(|| format!("--api needs --token-file or {TOKEN_VARIABLE}"))?, TOKEN_VARIABLE.into())
            }
        };
        let token = text.trim_start_matches('\u{feff}').trim();
        match token.chars().find(|character| !character.is_ascii_graphic()) {
            None if token.is_empty() => Err(create_usage_error(format!("the token in {source} is empty"))),
            None => Ok(token.to_owned()),
            Some(character) => Err(create_usage_error(format!(
                "the token in {source} contains {character:?}; expected one line of printable ASCII"
            ))),
        }
    }
}

/// Returns the data directory of the user's peer, else of the system's, else of the local drive's first peer.
///
/// A stopped peer still counts, so that a file meant for a real drive is never saved on the local trial drive. So
/// does one whose directory this user may not read.
pub fn find_default_peer() -> Result<PathBuf> {
    let cluster_peer = get_default_cluster_directory()?.join(DEFAULT_PEER);
    let candidates = [get_default_data_directory()?, SYSTEM_DATA_DIRECTORY.into(), cluster_peer];
    candidates.into_iter().find(|directory| may_hold_peer(directory)).ok_or_else(|| {
        let detail = "no peer found: pass --data-dir, or run `meshdrive cluster up` or `meshdrive join` first";
        DriveError::Unavailable(detail.to_owned()).into()
    })
}

fn may_hold_peer(directory: &Path) -> bool {
    let is_hidden = |error: io::Error| error.kind() == io::ErrorKind::PermissionDenied && directory.exists();
    directory.join("config.toml").try_exists().unwrap_or_else(is_hidden)
}

impl PeerLocation {
    pub fn create_client(&self) -> Result<HttpDrive> {
        Ok(match self {
            Self::DataDirectory(directory) => HttpDrive::from_data_directory(directory)?,
            Self::Tcp { address, token } => HttpDrive::from_address(address, token)?,
        })
    }

    /// Makes this peer the default of the `meshdrive` commands that a child process runs.
    pub fn export_to(&self, command: &mut Command) {
        match self {
            Self::DataDirectory(directory) => command.env_remove(API_VARIABLE).env(DATA_DIRECTORY_VARIABLE, directory),
            Self::Tcp { address, token } => command.env(API_VARIABLE, address).env(TOKEN_VARIABLE, token),
        };
    }
}
