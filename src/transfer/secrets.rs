//! Recognizing the keys and tokens of meshdrive itself, which `put` never publishes.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use super::local_content::LocalContent;
use crate::locations::get_user_directory;
use crate::peer_selection::PeerLocation;
use crate::text_input::decode_text;

/// The start of a peer's `identity` file, in any version of its format.
const PRIVATE_KEY_PREFIX: &[u8] = b"meshdrive-secret-";
const RECOVERY_KEY_PREFIX: &[u8] = b"meshdrive-recovery-1:";
/// A larger file is no copy of a key or token.
const MAX_SECRET_BYTES: u64 = 1024;

pub struct Secrets {
    /// It holds the key of the mount's unsaved edits, and by default the peer.
    user_directory: Option<PathBuf>,
    /// The secrets that have no recognizable format, without surrounding white space.
    known_values: Vec<Vec<u8>>,
}

impl Secrets {
    pub fn load(location: &PeerLocation) -> Self {
        let user_directory = get_user_directory().ok().and_then(|directory| directory.canonicalize().ok());
        let tokens = match location {
            PeerLocation::DataDirectory(directory) => {
                ["api-token", "files-token"].iter().flat_map(|name| fs::read(directory.join(name))).collect()
            }
            PeerLocation::Tcp { token, .. } => vec![token.clone().into_bytes()],
        };
        let unsaved_key = user_directory.as_ref().and_then(|directory| fs::read(directory.join("unsaved.key")).ok());
        let known_values = tokens.iter().chain(&unsaved_key).map(|value| trim_text(value).to_vec());
        Self { known_values: known_values.filter(|value| !value.is_empty()).collect(), user_directory }
    }

    /// Returns whether the canonical `directory` is the data directory of a peer, or the user's meshdrive directory.
    pub fn is_private_directory(&self, directory: &Path) -> bool {
        let mut prefix = [0; PRIVATE_KEY_PREFIX.len()];
        let identity_path = directory.join("identity");
        let is_data_directory = identity_path.is_file()
            && directory.join("config.toml").exists()
            && File::open(identity_path).and_then(|mut file| file.read_exact(&mut prefix)).is_ok()
            && prefix == PRIVATE_KEY_PREFIX;
        is_data_directory || self.user_directory.as_deref() == Some(directory)
    }

    /// Returns whether `content` is a private key or token, under whatever name.
    pub fn is_secret(&self, content: &LocalContent) -> bool {
        content.get_size() <= MAX_SECRET_BYTES
            && content.read_bytes().is_ok_and(|bytes| {
                let bytes = decode_text(&bytes).map_or(bytes, String::into_bytes);
                let text = trim_text(&bytes);
                [PRIVATE_KEY_PREFIX, RECOVERY_KEY_PREFIX].iter().any(|prefix| text.starts_with(prefix))
                    || self.known_values.iter().any(|value| value == text)
            })
    }
}

fn trim_text(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii()
}
