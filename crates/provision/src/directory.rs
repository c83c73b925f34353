//! The files of a data directory.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::PeerId;
use meshdrive_core::signing::{Identity, Signer};
use meshdrive_roster::{Genesis, is_same_name};

use crate::config::Config;
use crate::identity::read_identity;
use crate::values::read_toml;

const CONFIG_FILE: &str = "config.toml";
const TOKEN_FILE: &str = "api-token";
/// Written last, so its presence marks a complete data directory.
pub(crate) const ROSTER_FILE: &str = "roster";
const STATE_DIRECTORY: &str = "state";
/// Names the format version of the whole data directory. A BLAKE3 checksum and the encoded [`Genesis`] follow it.
const ROSTER_HEADER: &[u8] = b"meshdrive-roster-1\n";
/// A shorter token could be guessed, and an empty one would switch authentication off.
const MIN_TOKEN_LENGTH: usize = 16;
pub(crate) const SECRET_MODE: u32 = 0o600;
const PUBLIC_MODE: u32 = 0o644;

/// A data directory that no other process uses until this value is dropped.
pub struct DataDirectory {
    /// The directory.
    pub path: PathBuf,
    /// The content of `config.toml`.
    pub config: Config,
    /// The peer's private keys.
    pub identity: Arc<Identity>,
    /// The peer's ID in `genesis`.
    pub peer_id: PeerId,
    /// The trusted start of the roster log.
    pub genesis: Genesis,
    /// The bearer token of the TCP listener.
    pub api_token: String,
    _lock: File,
}

impl DataDirectory {
    /// Locks and reads the data directory at `path`, and creates `state/` and `api-token` if they are missing.
    pub fn open(path: &Path) -> Result<Self> {
        ensure!(
            is_provisioned(path)?,
            "{} is not a data directory; create one with `meshdrive init`, `meshdrive join` or `meshdrive cluster init`",
            path.display()
        );
        let lock = lock_directory(path)?;
        let genesis = read_genesis(path)?;
        let config: Config = read_toml(&path.join(CONFIG_FILE))?;
        let identity = Arc::new(read_identity(path)?);
        let (roster, public_key) = (genesis.get_roster(), identity.get_public_key());
        let peer = roster.peers.iter().find(|peer| peer.public_key == public_key).with_context(|| {
            format!("the identity in {} is not enrolled in drive {:?}", path.display(), roster.drive_name)
        })?;
        ensure!(
            is_same_name(&config.name, &peer.name) && config.kind == peer.kind,
            "name and kind in {} cannot change: the identity belongs to {:?} {:?}",
            path.join(CONFIG_FILE).display(),
            peer.kind,
            peer.name
        );
        let api_token = read_or_create_token(path)?;
        create_private_directory(&path.join(STATE_DIRECTORY))?;
        Ok(Self { path: path.to_owned(), config, identity, peer_id: peer.id, genesis, api_token, _lock: lock })
    }

    /// Returns the directory that holds everything the peer has learned since it was provisioned.
    pub fn get_state_directory(&self) -> PathBuf {
        self.path.join(STATE_DIRECTORY)
    }
}

pub(crate) fn is_provisioned(path: &Path) -> Result<bool> {
    path.join(ROSTER_FILE).try_exists().with_context(|| format!("cannot access {}", path.display()))
}

/// Checks that provisioning `path` would overwrite nothing and adopt no other drive's state.
pub(crate) fn check_unused(path: &Path) -> Result<()> {
    for entry in [ROSTER_FILE, CONFIG_FILE, STATE_DIRECTORY].map(|name| path.join(name)) {
        ensure!(!entry.try_exists()?, "{} already exists; choose another data directory", entry.display());
    }
    Ok(())
}

/// Adds the remaining files to a directory that holds an identity.
pub(crate) fn complete_directory(path: &Path, config: &Config, genesis: &Genesis) -> Result<()> {
    read_or_create_token(path)?;
    write_config(path, config)?;
    write_genesis(path, genesis)
}

/// Takes the exclusive lock, which the operating system releases when the process ends.
pub(crate) fn lock_directory(path: &Path) -> Result<File> {
    let directory = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(TryLockError::WouldBlock) => {
            bail!("the data directory {} is locked: it is already in use by another meshdrive process", path.display())
        }
        Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
    }
}

/// Creates `path` and its missing parents for this user only, durably.
pub(crate) fn create_private_directory(path: &Path) -> Result<()> {
    let create_directory = || {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        path.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
    };
    create_directory().with_context(|| format!("cannot create the directory {}", path.display()))
}

pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Replaces the file `name` in `directory` atomically and durably.
pub(crate) fn write_file(directory: &Path, name: &str, mode: u32, content: &[u8]) -> Result<()> {
    let path = directory.join(name);
    let replace_file = || {
        let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        sync_directory(directory)
    };
    replace_file().with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn write_config(directory: &Path, config: &Config) -> Result<()> {
    write_file(directory, CONFIG_FILE, PUBLIC_MODE, toml::to_string(config)?.as_bytes())
}

pub(crate) fn read_or_create_token(directory: &Path) -> Result<String> {
    let path = directory.join(TOKEN_FILE);
    if !path.try_exists()? {
        write_file(directory, TOKEN_FILE, SECRET_MODE, hex::encode(SecretKey::generate().as_bytes()).as_bytes())?;
    }
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let token = text.trim();
    ensure!(
        token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{} must hold at least {MIN_TOKEN_LENGTH} printable ASCII characters and no others; delete it to get a new token",
        path.display()
    );
    Ok(token.to_owned())
}

pub(crate) fn write_genesis(directory: &Path, genesis: &Genesis) -> Result<()> {
    let body = encode(genesis);
    write_file(directory, ROSTER_FILE, PUBLIC_MODE, &[ROSTER_HEADER, blake3::hash(&body).as_bytes(), &body].concat())
}

pub(crate) fn read_genesis(directory: &Path) -> Result<Genesis> {
    let path = directory.join(ROSTER_FILE);
    let read_file = || {
        let bytes = fs::read(&path)?;
        let content =
            bytes.strip_prefix(ROSTER_HEADER).context("the file is corrupt or was written by a newer meshdrive")?;
        match content.split_first_chunk::<{ blake3::OUT_LEN }>() {
            Some((checksum, body)) if blake3::hash(body) == *checksum => Ok(decode(body)?),
            _ => bail!("the file is corrupt; replace it with the same file from any server of the drive"),
        }
    };
    read_file().with_context(|| format!("cannot read {}", path.display()))
}
