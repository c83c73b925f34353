//! Seals new versions, and opens and describes decided ones.

use std::time::Duration;

use meshdrive_consensus::paxos::BuildContext;
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::conflicts::Conflict;
use meshdrive_core::content::{Content, REPLICA_COUNT};
use meshdrive_core::encryption::SecretKey;
pub(crate) use meshdrive_core::entry::DEFAULT_DIRECTORY_MODE;
use meshdrive_core::entry::{ContentId, Entry, EntryKind, Manifest, Provenance, QUOTA_BLOCK_BYTES, RequestFingerprint};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{DirectoryId, FileKey, KeyVersion, LeaseEpoch, PeerId, RequestId, Signature};
use meshdrive_core::interface::{Attributes, BaseKind, DriveResult, Etag, FileId, FileKind, VersionInfo};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::path::{DrivePath, fold_name};
use meshdrive_core::roster::PeerKind;

use crate::namespace::Namespace;

pub(crate) const DEFAULT_FILE_MODE: u32 = 0o644;
/// The permission, set-ID and sticky bits.
const MODE_MASK: u32 = 0o7777;

/// Content whose replicas have given receipts. The default is an empty file.
#[derive(Clone, Debug, Default)]
pub struct PreparedContent {
    /// Plaintext length in bytes.
    pub size: u64,
    /// The tree and its holders.
    pub content: Option<Content>,
    /// The key of the tree's root.
    pub content_key: Option<SecretKey>,
    /// One signature for each holder, in order.
    pub receipts: Vec<Signature>,
    /// See [`Manifest::kept_bytes`].
    pub kept_bytes: u64,
}

impl PreparedContent {
    /// Older receipts are collected again, because a holder may have lost its disk since.
    pub const MAX_RECEIPT_AGE: Duration = Duration::from_secs(2);
}

/// An entry with its decrypted manifest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileVersion {
    /// The entry's log.
    pub file_key: FileKey,
    /// The entry.
    pub entry: Entry,
    /// The plaintext of `entry.manifest`.
    pub manifest: Manifest,
    /// Whether `entry.manifest` is invalid, so that `manifest` is only a placeholder.
    pub is_damaged: bool,
}

impl FileVersion {
    /// Returns the etag.
    pub fn get_etag(&self) -> Etag {
        let salt = std::array::from_fn(|index| self.entry.manifest.salt[index]);
        Etag::new(self.entry.version, salt).with_epoch(self.manifest.lineage.epoch)
    }

    /// Returns the ID of the bytes, if there are any.
    pub fn get_content_id(&self) -> Option<ContentId> {
        let root = self.entry.content.as_ref()?.root;
        Some(self.manifest.content_id.unwrap_or(std::array::from_fn(|index| root.id.0[index])))
    }

    /// Returns whether this version is a file.
    pub fn is_file(&self) -> bool {
        self.entry.kind == EntryKind::File
    }

    /// Returns whether this version is a deletion.
    pub fn is_tombstone(&self) -> bool {
        self.entry.kind == EntryKind::Tombstone
    }

    /// Returns the directory's ID if this version is a directory.
    pub fn get_directory_id(&self) -> Option<DirectoryId> {
        self.entry.directory_id.filter(|_| self.entry.kind == EntryKind::Directory)
    }
}

/// What a quorum of promises shows of one file log.
#[derive(Clone)]
pub struct LogState {
    /// The log.
    pub file_key: FileKey,
    /// The slot of the head, or 0.
    pub head_slot: u64,
    /// The newest version, which may be a tombstone.
    pub current: Option<FileVersion>,
    /// Whether this peer knows that the content of `current` can be read. See [`Namespace::check_content`].
    pub is_readable: bool,
    /// The key version of the next entry.
    pub key_version: KeyVersion,
    /// The first key version with the same key. The next entry shares no object with a version under an earlier one.
    pub first_key_version: KeyVersion,
    /// The history epoch of the next entry.
    pub history_epoch: EpochId,
    /// The lease epoch of the next entry.
    pub lease_epoch: LeaseEpoch,
    /// The acceptors, if this is this peer's own head and the draft goes to them without a Prepare.
    pub fast_voters: Option<Vec<PeerId>>,
}

impl LogState {
    /// Returns the file or directory that exists now.
    pub fn get_existing(&self) -> Option<&FileVersion> {
        self.current.as_ref().filter(|version| !version.is_tombstone())
    }

    /// Returns the ID of the directory that is at this path, or that was removed from it.
    pub fn get_retained_directory_id(&self) -> Option<DirectoryId> {
        self.current.as_ref()?.entry.directory_id
    }

    /// Returns the author of the file that exists, or that the newest version has deleted.
    fn get_content_author(&self) -> Option<PeerId> {
        let current = self.current.as_ref()?;
        if current.is_file() { Some(current.entry.author) } else { current.manifest.replaced_author }
    }

    pub(crate) fn get_version(&self) -> u64 {
        self.current.as_ref().map_or(0, |version| version.entry.version)
    }
}

/// A version before it is sealed.
#[derive(Clone)]
pub(crate) struct NewVersion {
    pub kind: EntryKind,
    pub directory_id: Option<DirectoryId>,
    pub manifest: Manifest,
    pub content: PreparedContent,
    /// The time that the parts of a transaction share, so that no past tree has only some. By default that of the seal.
    pub saved_ns: Option<i64>,
    /// Whether it only repeats a `.shp`, so that the etag of its predecessor stays a valid base.
    pub is_repetition: bool,
}

impl NewVersion {
    /// Returns a copy of `source` without its content, called `name`, that follows `state`.
    pub fn from_source(source: &FileVersion, state: &LogState, name: &str) -> Self {
        let conflict = source.manifest.conflict.clone().filter(|_| fold_name(name) == fold_name(&source.manifest.name));
        Self {
            kind: source.entry.kind,
            directory_id: source.get_directory_id().or(state.get_retained_directory_id()),
            manifest: Manifest {
                name: name.to_owned(),
                base: None,
                conflict,
                lineage: Default::default(),
                move_link: None,
                provenance: match source.is_file() {
                    true => (source.manifest.provenance)
                        .derive_successor((source.file_key, source.get_etag()), state.file_key),
                    false => Default::default(),
                },
                ..source.manifest.clone()
            },
            content: PreparedContent::default(),
            saved_ns: None,
            is_repetition: false,
        }
    }

    /// Adds what follows from the file that this version replaces. An edit of no bytes only changes attributes.
    fn build_provenance(&self, state: &LogState) -> Provenance {
        let (manifest, content) = (&self.manifest, &self.content);
        let Some(replaced) = state.get_existing().filter(|it| it.is_file() && self.kind == EntryKind::File) else {
            return manifest.provenance.clone();
        };
        let keeps_bytes = content.size > 0
            && [content.kept_bytes, replaced.manifest.size] == [content.size; 2]
            && manifest.is_symlink == replaced.manifest.is_symlink;
        match keeps_bytes && manifest.provenance == Provenance::default() {
            true => {
                replaced.manifest.provenance.derive_successor((state.file_key, replaced.get_etag()), state.file_key)
            }
            false => manifest.provenance.inherit_sources(&replaced.manifest.provenance),
        }
    }

    /// A deletion keeps the author for the next version, since many programs remove a file in order to save it.
    fn shows_replaced_author(&self, state: &LogState) -> bool {
        match self.kind {
            EntryKind::Tombstone => state.get_existing().is_some(),
            _ => self.manifest.base > Some(BaseKind::Named),
        }
    }

    pub fn with_attributes(mut self, attributes: Attributes) -> Self {
        self.manifest.base = attributes.base;
        self.manifest.lineage = attributes.original.map(|original| *original).unwrap_or_default();
        self.manifest.content_id = attributes.content_id.or(self.manifest.content_id);
        self.manifest.conflict =
            attributes.conflict.or(self.manifest.conflict).filter(|_| self.kind == EntryKind::File);
        self.manifest.extended_attributes = attributes.extended_attributes.unwrap_or(self.manifest.extended_attributes);
        self.manifest.modified_ns = attributes.modified_ns.unwrap_or(self.manifest.modified_ns);
        self.manifest.mode = attributes.mode.unwrap_or(self.manifest.mode) & MODE_MASK;
        if attributes.symlink.is_some_and(|is_symlink| is_symlink != self.manifest.is_symlink) {
            self.manifest.provenance.same_content_etags.clear();
        }
        self.manifest.is_symlink =
            attributes.symlink.unwrap_or(self.manifest.is_symlink) && self.kind == EntryKind::File;
        self
    }
}

impl Namespace {
    /// Returns an empty version of `kind` that follows `state`. An existing file keeps its spelling, its mode and its
    /// extended attributes.
    pub(crate) fn draft_version(&self, state: &LogState, kind: EntryKind, name: &str) -> NewVersion {
        let existing = state.get_existing().map(|version| &version.manifest);
        let is_directory = kind == EntryKind::Directory;
        let default_mode = if is_directory { DEFAULT_DIRECTORY_MODE } else { DEFAULT_FILE_MODE };
        let manifest = Manifest {
            name: existing.map_or(name, |manifest| &manifest.name).to_owned(),
            mode: existing.map_or(default_mode, |manifest| manifest.mode),
            conflict: existing.filter(|_| kind == EntryKind::File).and_then(|manifest| manifest.conflict.clone()),
            extended_attributes: (existing.filter(|_| kind != EntryKind::Tombstone))
                .map(|manifest| manifest.extended_attributes.clone())
                .unwrap_or_default(),
            modified_ns: self.environment.runtime.get_wall_time_ns(),
            ..Manifest::default()
        };
        let new_id =
            is_directory.then(|| self.roster.get_roster().derive_directory_id(state.file_key, state.get_version() + 1));
        NewVersion {
            kind,
            directory_id: state.get_retained_directory_id().or(new_id),
            manifest,
            content: PreparedContent::default(),
            saved_ns: None,
            is_repetition: false,
        }
    }

    /// Returns a copy of `source`, called `name`, that follows `state`.
    pub(crate) async fn copy_version(
        &self,
        source: &FileVersion,
        state: &LogState,
        name: &str,
        timeout: Duration,
    ) -> DriveResult<NewVersion> {
        let content = self.copier.copy_content(source, state.file_key, state.first_key_version, timeout).await?;
        let mut copy = NewVersion { content, ..NewVersion::from_source(source, state, name) };
        // New keys give the same bytes another root object.
        if source.entry.manifest.key_version < state.first_key_version
            || !self.roster.get_roster().have_same_keys(source.file_key.directory, state.file_key.directory)
        {
            copy.manifest.content_id = source.get_content_id();
        }
        Ok(copy)
    }

    /// Returns a digest that changes when a server fails, restarts, joins or leaves. It is `None` while so many servers are
    /// down that they could get all copies of a version, and fail again.
    pub(crate) fn compute_boot_digest(&self) -> Option<[u8; 8]> {
        let (roster, liveness) = (self.roster.get_roster(), &self.metadata_reader.context.liveness);
        let servers = roster.peers.iter().filter(|peer| peer.kind == PeerKind::Server);
        let boot_ids =
            Vec::from_iter(servers.map(|peer| peer.removed_at.is_none().then(|| liveness.get_boot_id(peer.id))));
        let down_count = boot_ids.iter().filter(|&&boot_id| boot_id == Some(None)).count();
        (down_count < REPLICA_COUNT).then(|| truncate_hash(hash_value("server boots", &boot_ids)))
    }

    /// Sets [`LogState::is_readable`]. Otherwise the next version replaces no local copy by itself.
    ///
    /// A receipt outlasts the release of its copy, so it proves nothing once any server has failed.
    pub(crate) async fn check_content(&self, mut state: LogState) -> LogState {
        if let Some(FileVersion { entry: Entry { content: Some(content), .. }, manifest, .. }) = &state.current {
            let trusts_receipts = manifest.boot_digest.is_some() && manifest.boot_digest == self.compute_boot_digest();
            state.is_readable = self.copier.is_readable(state.file_key, content, trusts_receipts).await;
        }
        state
    }

    /// Seals `new_version` as the successor of `state`.
    pub(crate) fn seal_version(
        &self,
        state: &LogState,
        new_version: &NewVersion,
        request_id: RequestId,
        request_fingerprint: Option<RequestFingerprint>,
    ) -> DriveResult<FileVersion> {
        let version = state.get_version() + 1;
        let base = state.current.as_ref().filter(|base| !base.is_damaged);
        let base = base.map(|base| (base.get_etag(), &base.manifest.lineage));
        let lineage = new_version.manifest.lineage.follow(state.file_key, state.history_epoch, base);
        let unread_base = state.current.as_ref().filter(|base| base.entry.content.is_some() && !state.is_readable);
        let mut manifest = Manifest {
            lineage: lineage.with_unread_version(unread_base.map_or(0, |base| base.entry.version)),
            replaced_author: state.get_content_author().filter(|_| new_version.shows_replaced_author(state)),
            size: new_version.content.size,
            kept_bytes: new_version.content.kept_bytes,
            last_move_version: state.current.as_ref().map_or(0, |base| {
                match base.is_tombstone() && base.entry.transaction.is_some() {
                    true => base.entry.version,
                    false => base.manifest.last_move_version,
                }
            }),
            provenance: new_version.build_provenance(state),
            boot_digest: new_version.content.content.as_ref().and_then(|_| self.compute_boot_digest()),
            content_key: new_version.content.content_key.clone(),
            saved_ns: new_version.saved_ns.unwrap_or_else(|| self.environment.runtime.get_wall_time_ns()),
            request_fingerprint,
            ..new_version.manifest.clone()
        };
        if let Some(conflict) = &mut manifest.conflict {
            conflict.other_member.get_or_insert_with(|| self.get_member_and_peer_names(self.environment.peer_id).0);
            conflict.check_names()?;
        }
        let (key, mut salt) = (
            self.get_sealing_key(state.file_key.directory, state.key_version)?,
            self.environment.generate_bytes::<16>(),
        );
        if let Some(base) = state.current.as_ref().filter(|_| new_version.is_repetition) {
            // See `Etag::accepts_base`. The other 8 random bytes still give the manifest a key of its own.
            salt[..8].copy_from_slice(&base.entry.manifest.salt[..8]);
        }
        let entry = Entry {
            version,
            kind: new_version.kind,
            request_id,
            author: self.environment.peer_id,
            lease_epoch: state.lease_epoch,
            directory_id: new_version.directory_id,
            content: new_version.content.content.clone(),
            transaction: None,
            previous_part_version: state.current.as_ref().map_or(0, |base| base.entry.get_last_part_version()),
            ancestry: Default::default(),
            block_count: state
                .file_key
                .directory
                .get_volume_id()
                .map_or(0, |_| manifest.size.div_ceil(QUOTA_BLOCK_BYTES)),
            manifest: manifest.seal(&key, state.key_version, (state.file_key, version), salt),
        };
        Ok(FileVersion { file_key: state.file_key, entry, manifest, is_damaged: false })
    }

    /// Decrypts the manifest of `entry`. It fails for a file with a damaged one.
    pub fn open_version(&self, file_key: FileKey, entry: Entry) -> DriveResult<FileVersion> {
        let version = self.open_any_version(file_key, entry, "")?;
        version.check_manifest()?;
        Ok(version)
    }

    /// `name` stands in for that of a version with a damaged manifest.
    pub(crate) fn open_log_state(
        &self,
        file_key: FileKey,
        name: &str,
        context: &BuildContext,
    ) -> DriveResult<LogState> {
        let current = context.entry.clone().map(|entry| self.open_any_version(file_key, entry, name)).transpose()?;
        Ok(LogState {
            is_readable: false,
            file_key,
            head_slot: context.head.as_ref().map_or(0, |head| head.slot),
            current: current.map(|version| self.resolve_holders(version)),
            key_version: context.roster.key_version,
            first_key_version: context.roster.get_first_key_version(file_key.directory, context.roster.key_version),
            history_epoch: context.roster.epochs.get_newest_id(context.roster.get_directory_shard(file_key.directory)),
            lease_epoch: context.lease_epoch,
            fast_voters: context.fast_voters.clone(),
        })
    }

    /// Marks the holders of `version` that have voted for it, so that a write that builds on it need not ask them.
    pub(crate) fn resolve_holders(&self, mut version: FileVersion) -> FileVersion {
        version.entry.content.iter_mut().for_each(|content| self.heads.resolve_holders(version.file_key, content));
        version
    }

    /// Returns the client's view of `version`, whose directory is at `parent`.
    pub(crate) fn describe_version(&self, parent: &DrivePath, version: &FileVersion) -> VersionInfo {
        let FileVersion { file_key, entry, manifest, .. } = version;
        let (member, peer) = self.get_member_and_peer_names(entry.author);
        VersionInfo {
            // Only a directory move can push a stored path past the length limit. Such a path is shown by its name.
            path: parent.join(&manifest.name).or_else(|_| manifest.name.parse()).unwrap_or_default(),
            file_id: FileId(*file_key),
            version: entry.version,
            etag: version.get_etag(),
            size: manifest.size,
            content_id: version.get_content_id().map(hex::encode),
            deleted: version.is_tombstone(),
            kind: if entry.kind == EntryKind::Directory { FileKind::Directory } else { FileKind::File },
            directory_id: version.get_directory_id().map(|directory_id| directory_id.to_string()),
            lease_epoch: entry.lease_epoch,
            key_version: entry.manifest.key_version,
            member,
            peer,
            replicas: self.list_replica_names(entry),
            saved_ns: manifest.saved_ns,
            modified_ns: manifest.modified_ns,
            mode: manifest.mode,
            symlink: manifest.is_symlink,
            extended_attributes: manifest.extended_attributes.clone(),
            base: manifest.base,
            replaced_member: (manifest.replaced_author.filter(|_| manifest.base > Some(BaseKind::Named)))
                .map(|author| self.get_member_and_peer_names(author).0),
            conflict: self.find_conflict(version),
            expired: false,
            moved_from: None,
            moved_to: None,
            source_file_ids: manifest.provenance.source_keys.iter().copied().map(FileId).collect(),
            same_content_etags: manifest.provenance.same_content_etags.clone(),
        }
    }

    fn find_conflict(&self, version: &FileVersion) -> Option<Box<Conflict>> {
        if version.manifest.conflict.is_some() || !version.is_file() {
            return version.manifest.conflict.clone();
        }
        let is_member = |name: &str| self.roster.get_roster().members.iter().any(|member| member.name == name);
        let conflict = Conflict::parse_name(&version.manifest.name, is_member)?;
        let (writer, _) = self.get_member_and_peer_names(version.entry.author);
        Some(Box::new(Conflict { other_member: Some(writer).filter(|writer| *writer != conflict.member), ..conflict }))
    }

    pub(crate) fn get_member_and_peer_names(&self, peer: PeerId) -> (String, String) {
        let roster = self.roster.get_roster();
        roster.get_peer(peer).map(|peer| (roster.get_member(peer).name.clone(), peer.name.clone())).unwrap_or_default()
    }

    /// Names the author only if its copy is the one at a second site.
    fn list_replica_names(&self, entry: &Entry) -> Vec<String> {
        let (roster, holders) = (self.roster.get_roster(), entry.content.iter().flat_map(Content::list_tree_holders));
        let peers: Vec<_> = holders.filter_map(|holder| roster.get_peer(holder.peer)).collect();
        let others = || peers.iter().filter(|peer| peer.id != entry.author);
        let site = others().next().map(|first| first.site).filter(|&site| others().all(|peer| peer.site == site));
        let peers = peers.iter().filter(|peer| peer.id != entry.author || site.is_some_and(|site| site != peer.site));
        self.list_peer_names(peers.map(|peer| peer.id))
    }

    pub(crate) fn list_peer_names(&self, peers: impl Iterator<Item = PeerId>) -> Vec<String> {
        let peers: std::collections::BTreeSet<PeerId> = peers.collect();
        peers.into_iter().map(|peer| self.get_member_and_peer_names(peer).1).collect()
    }
}
