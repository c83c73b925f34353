//! Lets a long save that was interrupted continue where it stopped, also after a restart.
//!
//! The keys of its chunks derive from a secret that stays until the file is saved. So the next attempt produces the
//! same objects, and sends only those that the holders lack. No list of chunks is stored, and no save waits for a sync: a
//! lost row only makes the next attempt start anew.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use meshdrive_blocks::transfer::UploadAttempt;
use meshdrive_core::codec::hash_value;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Environment, Table};
use meshdrive_core::ids::{FileKey, KeyVersion};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Maps a file key to an [`UnfinishedUpload`].
const UNFINISHED_UPLOADS: Table = Table(103);
/// The oldest is forgotten first.
const MAX_UNFINISHED_UPLOADS: usize = 256;

#[derive(Serialize, Deserialize)]
struct UnfinishedUpload {
    salt: [u8; 32],
    /// The key version at the first attempt. Any attempt may have sent a manifest under it.
    key_version: KeyVersion,
    started_ns: i64,
}

/// The files of which a save holds a [`Resumption`].
pub(super) type ActiveUploads = Arc<Mutex<BTreeSet<FileKey>>>;

/// One attempt's exclusive use of a file's secret.
pub(super) struct Resumption {
    environment: Environment,
    active_uploads: ActiveUploads,
    file_key: FileKey,
    pub secret: SecretKey,
    /// If an earlier attempt used the secret, the oldest key version under which it can have sealed these keys.
    pub earlier_key_version: Option<KeyVersion>,
}

impl Resumption {
    /// Continues the unfinished upload of `file_key` if it began under `key_version`, or begins one. Returns `None`
    /// while another save of that file is running here.
    pub fn begin(
        environment: &Environment,
        active_uploads: &ActiveUploads,
        file_key: FileKey,
        key_version: KeyVersion,
    ) -> Option<Self> {
        if !active_uploads.lock().insert(file_key) {
            return None;
        }
        let earlier = environment.database.get_value::<UnfinishedUpload>(UNFINISHED_UPLOADS, &file_key.to_bytes());
        let earlier = earlier.filter(|upload| upload.key_version == key_version);
        let earlier_key_version = earlier.as_ref().map(|upload| upload.key_version);
        let salt = earlier.map_or_else(|| record_upload(environment, file_key, key_version), |upload| upload.salt);
        // Signatures are deterministic, and this one never leaves the peer. So the database alone opens nothing.
        let signature = environment.signer.sign(&hash_value("upload secret", &salt));
        let secret = SecretKey::from_bytes(hash_value("upload secret", &signature));
        let (environment, active_uploads) = (environment.clone(), active_uploads.clone());
        Some(Self { environment, active_uploads, file_key, secret, earlier_key_version })
    }

    /// Describes this attempt to the holders.
    pub fn describe_attempt(&self) -> UploadAttempt {
        let hash = hash_value("upload ID", self.secret.as_bytes());
        let id = u64::from_le_bytes(std::array::from_fn(|index| hash[index]));
        UploadAttempt { id, is_resumed: self.earlier_key_version.is_some() }
    }

    /// Forgets the secret, after the file is saved.
    pub fn finish(&self) {
        self.environment.database.delete_value(UNFINISHED_UPLOADS, self.file_key.to_bytes());
    }
}

impl Drop for Resumption {
    fn drop(&mut self) {
        self.active_uploads.lock().remove(&self.file_key);
    }
}

/// Returns the salt of a new upload.
fn record_upload(environment: &Environment, file_key: FileKey, key_version: KeyVersion) -> [u8; 32] {
    let database = &environment.database;
    let mut rows: Vec<(_, UnfinishedUpload)> = database.iterate_prefix(UNFINISHED_UPLOADS, Vec::new()).collect();
    rows.sort_by_cached_key(|(_, upload)| std::cmp::Reverse(upload.started_ns));
    rows.into_iter()
        .skip(MAX_UNFINISHED_UPLOADS - 1)
        .for_each(|(key, _)| database.delete_value(UNFINISHED_UPLOADS, key));
    let (salt, started_ns) = (environment.generate_bytes(), environment.runtime.get_wall_time_ns());
    database.put_value(UNFINISHED_UPLOADS, file_key.to_bytes(), &UnfinishedUpload { salt, key_version, started_ns });
    environment.spawn(database.sync().map(drop));
    salt
}
