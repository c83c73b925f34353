//! Stores the progress of a request that consists of many writes, so that its retry through any peer finds it.
//!
//! The idempotency key and the path select an internal log. Each note is a version whose sealed manifest has it as its name.

use meshdrive_core::codec::truncate_hash;
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, Version};
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, WriteOptions};
use meshdrive_core::path::DrivePath;

use crate::gossip::{ReadPolicy, Visibility};
use crate::namespace::resolution::Location;
use crate::namespace::{BaseRule, LogState, Namespace};

impl Namespace {
    /// Asks a quorum for the newest note of the request for `path` with the idempotency key in `options`.
    pub async fn read_request_note(&self, path: &DrivePath, options: &WriteOptions) -> DriveResult<Option<String>> {
        let policy =
            ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Latest, options.timeout) };
        let version = self.read_version(self.locate_notes(path, options)?.file_key, policy).await?;
        Ok(version.map(|version| version.manifest.name))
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
        let note_options = WriteOptions { timeout: options.timeout, ..WriteOptions::default() };
        let write = self.begin_write_at(self.locate_notes(path, options)?, BaseRule::Optional, note_options);
        let build_draft = |state: LogState| match state.get_version() < number {
            true => write.build_write_draft(&state, self.draft_version(&state, EntryKind::Tombstone, note)),
            false => Err(DriveError::StaleVersion(None)),
        };
        match write.commit_draft(write.build_request(), build_draft).await {
            Ok(_) | Err(DriveError::StaleVersion(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn locate_notes(&self, path: &DrivePath, options: &WriteOptions) -> DriveResult<Location> {
        let member = self.roster.get_roster().get_peer(self.environment.peer_id).map(|peer| peer.member);
        let hash = self.get_naming_key()?.hash_value("request notes", &(member, &options.idempotency_key, path.fold()));
        let file_key = FileKey { directory: DirectoryId::INTERNAL, name_hash: NameHash(truncate_hash(hash)) };
        Ok(Location { file_key, parent: DrivePath::ROOT, name: String::new(), path: path.clone() })
    }
}
