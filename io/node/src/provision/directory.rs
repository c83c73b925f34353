//! The files of a data directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, bail, ensure};
use meshdrive_consensus::membership::Contact;
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::signing::{Identity, Signer};
use meshdrive_platform::{get_mode, set_mode};
use meshdrive_roster::{Genesis, is_same_name};

use crate::provision::backup::{back_up_file, get_backup_name, read_or_restore};
use crate::provision::config::{CONFIG_FILE, Config};
use crate::provision::files::{
    DirectoryLock, OTHER_USERS_MODE, SECRET_MODE, create_private_directory, lock_directory, restrict_directory,
    write_file,
};
use crate::provision::identity::{IDENTITY_FILE, read_identity_file};

/// The servers of the last ticket. Their LAN addresses may be the only way to the first connection.
const CONTACTS_FILE: &str = "contacts";
const API_TOKEN_FILE: &str = "api-token";
const FILES_TOKEN_FILE: &str = "files-token";
/// Written last, so its presence marks a complete data directory.
pub(crate) const ROSTER_FILE: &str = "roster";
const STATE_DIRECTORY: &str = "state";
/// Names the format version of the whole data directory. A BLAKE3 checksum and the encoded [`Genesis`] follow it.
const ROSTER_HEADER: &[u8] = b"meshdrive-roster-1\n";
/// A shorter token could be guessed, and an empty one would switch authentication off.
const MIN_TOKEN_LENGTH: usize = 16;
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
    /// The token of the TCP listener that opens only files.
    pub files_token: String,
    /// Whether the roster file is ready for a restart, and must not be refreshed again. Its lock serializes the writes.
    pub(crate) is_roster_file_final: Arc<Mutex<bool>>,
    _lock: DirectoryLock,
}

impl DataDirectory {
    /// Locks and reads the data directory at `path`, and creates `state/` and the tokens if they are missing.
    pub fn open(path: &Path) -> Result<Self> {
        ensure!(
            is_provisioned(path)?,
            "{} is not a data directory; create one with `meshdrive init`, `meshdrive join` or `meshdrive cluster init`",
            path.display()
        );
        let lock = lock_directory(path)?;
        let genesis = read_or_restore(path, ROSTER_FILE, read_roster_file)?;
        let config = Config::read_from(path)?;
        let roster = genesis.get_roster();
        // A damaged key is a valid key of nobody.
        let (identity, peer) = read_or_restore(path, IDENTITY_FILE, |identity_path| {
            let identity = read_identity_file(identity_path)?;
            let peer =
                roster.peers.iter().find(|peer| peer.public_key == identity.get_public_key()).with_context(|| {
                    format!("the identity in {} is not enrolled in drive {:?}", path.display(), roster.drive_name)
                })?;
            Ok((Arc::new(identity), peer))
        })?;
        ensure!(
            is_same_name(&config.name, &peer.name) && config.kind == peer.kind,
            "name and kind in {} cannot change: the identity belongs to {:?} {:?}",
            path.join(CONFIG_FILE).display(),
            peer.kind,
            peer.name
        );
        let (api_token, files_token) = read_or_create_tokens(path)?;
        [IDENTITY_FILE, API_TOKEN_FILE, FILES_TOKEN_FILE].iter().for_each(|name| restrict_access(&path.join(name)));
        back_up_file(path, IDENTITY_FILE);
        back_up_roster(path, config.kind);
        create_private_directory(&path.join(STATE_DIRECTORY))?;
        Ok(Self {
            path: path.to_owned(),
            config,
            identity,
            peer_id: peer.id,
            genesis,
            api_token,
            files_token,
            is_roster_file_final: Arc::default(),
            _lock: lock,
        })
    }

    /// Returns the servers of the ticket with which this peer joined. They are only hints, so any error yields none.
    pub fn read_contacts(&self) -> Vec<Contact> {
        fs::read(self.path.join(CONTACTS_FILE)).ok().and_then(|bytes| decode(&bytes).ok()).unwrap_or_default()
    }

    /// Returns the directory that holds everything the peer has learned since it was provisioned.
    pub fn get_state_directory(&self) -> PathBuf {
        self.path.join(STATE_DIRECTORY)
    }
}

pub(crate) fn is_provisioned(path: &Path) -> Result<bool> {
    let exists = path.join(ROSTER_FILE).try_exists().with_context(|| format!("cannot access {}", path.display()))?;
    Ok(exists || path.join(get_backup_name(ROSTER_FILE)).exists())
}

/// A laptop has a user who can copy the file from a server, and a large fleet's file is large.
pub(crate) fn back_up_roster(directory: &Path, kind: PeerKind) {
    if kind == PeerKind::Server {
        back_up_file(directory, ROSTER_FILE);
    }
}

/// Takes away other users' access to the secret at `path`, and warns if they had any.
fn restrict_access(path: &Path) {
    let mode = fs::metadata(path).ok().as_ref().and_then(get_mode).unwrap_or(SECRET_MODE);
    if mode & OTHER_USERS_MODE != 0 {
        let outcome = match set_mode(path, mode & !OTHER_USERS_MODE) {
            Ok(()) => "their access is now removed".to_owned(),
            Err(error) => format!("their access cannot be removed: {error}"),
        };
        tracing::warn!(
            "the secret in {} had mode {mode:o}, which is open to all users; {outcome}. Replace it if another user \
             may have read it",
            path.display()
        );
    }
}

/// Checks that provisioning `path` would adopt no other drive's state, and overwrite only what an interrupted
/// provisioning has written: a configuration beside an identity and a token. `keygen` writes no token.
pub(crate) fn check_unused(path: &Path) -> Result<()> {
    let config_file =
        (!(path.join(IDENTITY_FILE).try_exists()? && path.join(API_TOKEN_FILE).try_exists()?)).then_some(CONFIG_FILE);
    for entry in [ROSTER_FILE, STATE_DIRECTORY].into_iter().chain(config_file).map(|name| path.join(name)) {
        ensure!(!entry.try_exists()?, "{} already exists; choose another data directory", entry.display());
    }
    Ok(())
}

/// Adds the remaining files to a directory that holds an identity.
pub(crate) fn complete_directory(path: &Path, config: &Config, genesis: &Genesis) -> Result<()> {
    restrict_directory(path);
    read_or_create_tokens(path)?;
    write_config(path, config)?;
    write_genesis(path, genesis)
}

/// Replaces the `config.toml` in `directory`.
pub fn write_config(directory: &Path, config: &Config) -> Result<()> {
    write_file(directory, CONFIG_FILE, PUBLIC_MODE, toml::to_string(config)?.as_bytes())
}

/// Returns the API token and the files token.
pub(crate) fn read_or_create_tokens(directory: &Path) -> Result<(String, String)> {
    let api_token = read_or_create_token(directory, API_TOKEN_FILE)?;
    let files_token = read_or_create_token(directory, FILES_TOKEN_FILE)?;
    ensure!(
        api_token != files_token,
        "{API_TOKEN_FILE} and {FILES_TOKEN_FILE} in {} are equal; delete one to get a new token",
        directory.display()
    );
    Ok((api_token, files_token))
}

fn read_or_create_token(directory: &Path, file_name: &str) -> Result<String> {
    let path = directory.join(file_name);
    if !path.try_exists()? {
        write_file(directory, file_name, SECRET_MODE, hex::encode(SecretKey::generate().as_bytes()).as_bytes())?;
    }
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let token = text.trim_start_matches('\u{feff}').trim();
    ensure!(
        token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{} must hold at least {MIN_TOKEN_LENGTH} printable ASCII characters and no others; delete it to get a new token",
        path.display()
    );
    Ok(token.to_owned())
}

pub(crate) fn write_contacts(directory: &Path, contacts: &[Contact]) -> Result<()> {
    write_file(directory, CONTACTS_FILE, PUBLIC_MODE, &encode(&contacts))
}

pub(crate) fn write_genesis(directory: &Path, genesis: &Genesis) -> Result<()> {
    let body = encode(genesis);
    write_file(directory, ROSTER_FILE, PUBLIC_MODE, &[ROSTER_HEADER, blake3::hash(&body).as_bytes(), &body].concat())
}

pub(crate) fn read_genesis(directory: &Path) -> Result<Genesis> {
    read_roster_file(&directory.join(ROSTER_FILE))
}

pub(crate) fn read_roster_file(path: &Path) -> Result<Genesis> {
    let read_file = || {
        let bytes = fs::read(path)?;
        let content =
            bytes.strip_prefix(ROSTER_HEADER).context("the file is corrupt or was written by a newer meshdrive")?;
        match content.split_first_chunk::<{ blake3::OUT_LEN }>() {
            Some((checksum, body)) if blake3::hash(body) == *checksum => Ok(decode(body)?),
            _ => bail!("the file is corrupt; replace it with the same file from any server of the drive"),
        }
    };
    read_file().with_context(|| format!("cannot read {}", path.display()))
}
