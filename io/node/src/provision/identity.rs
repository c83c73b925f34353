//! The `identity` file, and the public half that a fleet file can enrol.

use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result};
use hex::FromHex;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::PublicKey;
use meshdrive_core::signing::{Identity, Signer};
use meshdrive_roster::derive_grant_key;
use serde::Deserialize;

use crate::provision::files::{SECRET_MODE, create_private_directory, lock_directory, restrict_directory, write_file};

pub(crate) const IDENTITY_FILE: &str = "identity";
/// Names the format and its version.
const SECRET_PREFIX: &str = "meshdrive-secret-1:";
const PUBLIC_PREFIX: &str = "meshdrive-public-1:";

/// The keys by which the roster knows a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct PublicIdentity {
    pub public_key: PublicKey,
    pub grant_key: [u8; 32],
}

impl From<&Identity> for PublicIdentity {
    fn from(identity: &Identity) -> Self {
        Self { public_key: identity.get_public_key(), grant_key: derive_grant_key(&identity.derive_grant_seed()) }
    }
}

impl PublicIdentity {
    /// Detects a mistyped key, which would enrol a peer that can never start.
    fn compute_checksum(&self) -> String {
        hex::encode(&blake3::keyed_hash(&self.public_key.0, &self.grant_key).as_bytes()[..4])
    }
}

impl fmt::Display for PublicIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{PUBLIC_PREFIX}{}:{}:{}",
            self.public_key,
            hex::encode(self.grant_key),
            self.compute_checksum()
        )
    }
}

impl TryFrom<String> for PublicIdentity {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parse_identity = || {
            let mut fields = text.trim().strip_prefix(PUBLIC_PREFIX)?.split(':');
            let identity =
                Self { public_key: fields.next()?.parse().ok()?, grant_key: FromHex::from_hex(fields.next()?).ok()? };
            fields.eq([identity.compute_checksum()]).then_some(identity)
        };
        parse_identity().ok_or("public_key must be the complete output of `meshdrive keygen`")
    }
}

/// Creates the private keys of a peer in `data_directory` unless they exist, and returns the peer's `public_key` for a
/// fleet file.
pub fn generate_identity(data_directory: &Path) -> Result<String> {
    create_private_directory(data_directory)?;
    restrict_directory(data_directory);
    let _lock = lock_directory(data_directory)?;
    Ok(PublicIdentity::from(&read_or_create_identity(data_directory)?).to_string())
}

pub(crate) fn read_or_create_identity(data_directory: &Path) -> Result<Identity> {
    if !data_directory.join(IDENTITY_FILE).try_exists()? {
        write_identity(data_directory, &SecretKey::generate())?;
    }
    read_identity(data_directory)
}

/// Never replaces another key.
pub(crate) fn write_identity(data_directory: &Path, seed: &SecretKey) -> Result<()> {
    let (path, text) =
        (data_directory.join(IDENTITY_FILE), format!("{SECRET_PREFIX}{}\n", hex::encode(seed.as_bytes())));
    anyhow::ensure!(!path.try_exists()? || fs::read_to_string(&path)? == text, "{} has another key", path.display());
    write_file(data_directory, IDENTITY_FILE, SECRET_MODE, text.as_bytes())
}

pub(crate) fn read_identity(data_directory: &Path) -> Result<Identity> {
    read_identity_file(&data_directory.join(IDENTITY_FILE))
}

pub(crate) fn read_identity_file(path: &Path) -> Result<Identity> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read the private keys in {}", path.display()))?;
    let seed = text.trim().strip_prefix(SECRET_PREFIX).and_then(|digits| FromHex::from_hex(digits).ok());
    let seed = seed.with_context(|| format!("{} is corrupt or was written by a newer meshdrive", path.display()))?;
    Ok(Identity::from_seed(SecretKey::from_bytes(seed)))
}
