//! Stores what the retry of a request, through any peer, needs to know of its earlier calls.
//!
//! The idempotency key and the path select an internal log of the path's volume.
//! Each note is a version whose sealed manifest has it as its name.

use std::time::Duration;

use meshdrive_core::codec::truncate_hash;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, Version};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, WriteOptions};
use meshdrive_core::path::DrivePath;

use crate::gossip::{ReadPolicy, Visibility};
use crate::namespace::resolution::Location;
use crate::namespace::{BaseRule, LogState, Namespace};

/// The hash contexts of the two logs that a request can have.
const PROGRESS_LOG: &str = "request notes";
const DIRECTORY_LOG: &str = "request directories";
/// No other note begins with it.
const SEALED_PREFIX: &str = "sealed:";

impl Namespace {
    /// Asks a quorum for the newest note of the request for `path` with the idempotency key in `options`.
    pub async fn read_request_note(&self, path: &DrivePath, options: &WriteOptions) -> DriveResult<Option<String>> {
        let policy =
            ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Latest, options.timeout) };
        let version = self.read_version(self.locate_notes(PROGRESS_LOG, path, options)?.file_key, policy).await?;
        let Some(note) = version.map(|version| version.manifest.name) else { return Ok(None) };
        let Some(sealed) = note.strip_prefix(SEALED_PREFIX) else { return Ok(Some(note)) };
        let open_note =
            |key: SecretKey| String::from_utf8(key.open_bytes(PROGRESS_LOG, &hex::decode(sealed).ok()?).ok()?).ok();
        self.derive_note_key(path).and_then(open_note).map(Some).ok_or_else(|| {
            DriveError::PathConflict(
                "this peer's volumes have changed since the first call with this idempotency key".into(),
            )
        })
    }

    /// A note of the root directory may name files of closed volumes. Returns a key that needs the keys of all that this
    /// peer can read, if there are any.
    fn derive_note_key(&self, path: &DrivePath) -> Option<SecretKey> {
        let roster = self.roster.get_roster();
        let volumes = roster.iterate_volumes().filter(|volume| path.is_root() && volume.is_closed());
        let keys = volumes.filter_map(|volume| self.get_naming_key(DirectoryId::for_volume_root(volume.id)).ok());
        keys.reduce(|first, second| first.derive_key(PROGRESS_LOG, &second))
    }

    /// Adds `note` to that request, unless it already has `number` notes.
    pub async fn add_request_note(
        &self,
        path: &DrivePath,
        options: &WriteOptions,
        number: Version,
        note: &str,
    ) -> DriveResult<()> {
        self.check_writer_role(options.timeout).await?;
        self.check_write_access(path, options.timeout).await?;
        let seal_note =
            |key: SecretKey| format!("{SEALED_PREFIX}{}", hex::encode(key.seal_bytes(PROGRESS_LOG, note.into())));
        let note = &self.derive_note_key(path).map_or_else(|| note.to_owned(), seal_note);
        self.add_note(self.locate_notes(PROGRESS_LOG, path, options)?.file_key, number, note, options.timeout).await
    }

    /// Adds `note` to the internal log `file_key`, unless that already has `number` versions.
    pub(crate) async fn add_note(
        &self,
        file_key: FileKey,
        number: Version,
        note: &str,
        timeout: Duration,
    ) -> DriveResult<()> {
        let options = WriteOptions { timeout, ..WriteOptions::default() };
        let write = self.begin_write_at(locate_internal_log(file_key, DrivePath::ROOT), BaseRule::Optional, options);
        let build_draft = |state: LogState| match state.get_version() < number {
            true => write.build_write_draft(&state, self.draft_version(&state, EntryKind::Tombstone, note)),
            false => Err(DriveError::StaleVersion(None)),
        };
        match write.commit_draft(write.build_request(), build_draft).await {
            Ok(_) | Err(DriveError::StaleVersion(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Notes that a call of the write to `path` may commit in `directory`. Returns the other directories that its calls
    /// have noted.
    pub(crate) async fn register_directory(
        &self,
        path: &DrivePath,
        options: &WriteOptions,
        directory: DirectoryId,
    ) -> DriveResult<Vec<DirectoryId>> {
        let note_options = WriteOptions { timeout: options.timeout, ..WriteOptions::default() };
        let write =
            self.begin_write_at(self.locate_notes(DIRECTORY_LOG, path, options)?, BaseRule::Optional, note_options);
        let mut directories = Vec::new();
        let build_draft = |state: LogState| {
            let note = state.current.as_ref().map_or("", |version| &version.manifest.name);
            directories = note.split_whitespace().filter_map(|id| id.parse::<DirectoryId>().ok()).collect();
            if directories.contains(&directory) {
                return Err(DriveError::StaleVersion(None));
            }
            write.build_write_draft(
                &state,
                self.draft_version(&state, EntryKind::Tombstone, &format!("{note} {directory}")),
            )
        };
        match write.commit_draft(write.build_request(), build_draft).await {
            Ok(_) | Err(DriveError::StaleVersion(_)) => {
                Ok(directories.into_iter().filter(|&id| id != directory).collect())
            }
            // The write itself has not been proposed, so its outcome is known.
            Err(DriveError::OutcomeUnknown) => {
                Err(DriveError::Unavailable(format!("no quorum recorded the directory of {:?}", path.as_str())))
            }
            Err(error) => Err(error),
        }
    }

    fn locate_notes(&self, kind: &'static str, path: &DrivePath, options: &WriteOptions) -> DriveResult<Location> {
        let member = self.roster.get_roster().get_peer(self.environment.peer_id).map(|peer| peer.member);
        let top = self.find_top_directory(path);
        let hash = self.get_naming_key(top)?.hash_value(kind, &(member, &options.idempotency_key, path.fold()));
        let file_key = FileKey { directory: top.get_internal_directory(), name_hash: NameHash(truncate_hash(hash)) };
        self.check_reachable(file_key)?;
        Ok(locate_internal_log(file_key, path.clone()))
    }
}

fn locate_internal_log(file_key: FileKey, path: DrivePath) -> Location {
    Location { file_key, parent: DrivePath::ROOT, name: String::new(), path, ancestors: Vec::new() }
}
