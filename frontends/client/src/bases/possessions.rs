//! The versions that the clients of one peer have read or saved, whichever interface they used.
//!
//! Content passes between interfaces through local copies, and each interface sees only its own reads. So before one of
//! them concludes that its user has never had a file, it asks the peer, through which all of them read.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshdrive_core::codec::truncate_hash;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::ids::FileKey;
use meshdrive_core::interface::{DEFAULT_TIMEOUT, Drive, DriveResult, Etag, FileId, VersionInfo};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::versions::VersionSource;
use super::{EarlierNames, Lineage};

/// A key is a file ID or the keyed hash of a path, and then a reader ID. The value lists versions, oldest first.
const POSSESSIONS: Table = Table(170);
/// Has a row for each reader ID in [`POSSESSIONS`].
const READERS: Table = Table(171);
/// Beyond this, a row keeps its oldest and its newest versions.
const MAX_ROW_LENGTH: usize = 4;

/// The route that answers a [`PossessionQuery`], with the JSON of [`PossessionStore::find_older_version`].
pub const POSSESSION_ROUTE: &str = "/internal/possessions";

/// The way by which a client reaches the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interface {
    /// The command line, the web page, and any other program that calls the HTTP API.
    Api,
    /// The mount.
    Mount,
    /// A synchronized directory.
    Sync,
    /// WebDAV, with the hash of the user name.
    WebDav([u8; 9]),
}

impl Interface {
    /// Returns the `User-Agent` by which the peer recognizes a client of its API.
    pub fn get_user_agent(self) -> Option<&'static str> {
        match self {
            Self::Mount => Some("meshdrive-mount"),
            Self::Sync => Some("meshdrive-sync"),
            Self::Api | Self::WebDav(_) => None,
        }
    }

    /// The inverse of [`Self::get_user_agent`].
    pub fn from_user_agent(user_agent: &[u8]) -> Self {
        let is_match = |interface: &Self| interface.get_user_agent().map(str::as_bytes) == Some(user_agent);
        [Self::Mount, Self::Sync].into_iter().find(is_match).unwrap_or(Self::Api)
    }

    /// The first byte identifies the interface. Only a WebDAV user has more, since the others act as the peer's member.
    fn encode_reader(self) -> Vec<u8> {
        match self {
            Self::Api => vec![0],
            Self::Mount => vec![1],
            Self::Sync => vec![2],
            Self::WebDav(user_id) => [&[3], &user_id[..]].concat(),
        }
    }
}

/// Asks for a version that the user has had of a file through another interface.
#[derive(Serialize, Deserialize)]
pub struct PossessionQuery {
    /// The version that a save is about to replace.
    pub replaced: VersionInfo,
    /// Whether to search the earlier names of the file and of its directories too, which reads their histories.
    pub traces_names: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Possession {
    file_key: FileKey,
    etag: Etag,
    is_saved: bool,
}

impl Possession {
    fn is_version(&self, version: &VersionInfo) -> bool {
        (self.file_key, self.etag) == (version.file_id.0, version.etag)
    }

    /// Returns the text of a [`super::BaseEtag`].
    fn format_etag(&self) -> String {
        format!("{}{}", FileId(self.file_key), self.etag)
    }
}

/// The rows hold no names. They are durable soon after a change, and no request waits for that.
pub struct PossessionStore {
    database: Arc<dyn Database>,
    path_key: SecretKey,
    update_lock: Mutex<()>,
}

impl PossessionStore {
    /// Uses two tables of `database`. `path_key` hashes the paths.
    pub fn new(database: Arc<dyn Database>, path_key: SecretKey) -> Self {
        Self { database, path_key, update_lock: Mutex::new(()) }
    }

    fn hash_path(&self, path: &DrivePath) -> [u8; 32] {
        truncate_hash(*self.path_key.derive_key("possession path", &path.fold()).as_bytes())
    }

    /// Records that a client has received content of `version`.
    pub fn record_read(&self, interface: Interface, version: &VersionInfo) {
        self.update_rows(interface, version, |row, possession| {
            if !row.iter().any(|earlier| earlier.is_version(version)) {
                row.push(possession);
            }
        });
    }

    /// Records that a client has saved the whole content of `version`, which settles its earlier versions.
    pub fn record_save(&self, interface: Interface, version: &VersionInfo) {
        self.update_rows(interface, version, |row, possession| {
            *row = vec![Possession { is_saved: true, ..possession }]
        });
    }

    /// Records that a client's append or patch has created `version`. It has that only if it had the previous one.
    pub fn record_change(&self, interface: Interface, version: &VersionInfo) {
        self.update_rows(interface, version, |row, Possession { file_key, etag, .. }| {
            let is_previous = |earlier: &&mut Possession| {
                earlier.file_key == file_key && earlier.etag.get_version() + 1 == version.version
            };
            row.iter_mut().filter(is_previous).for_each(|previous| previous.etag = etag);
        });
    }

    /// Updates the row of the file, which follows a move of its directory, and that of the path, which outlasts one.
    fn update_rows(
        &self,
        interface: Interface,
        version: &VersionInfo,
        update: impl Fn(&mut Vec<Possession>, Possession),
    ) {
        let (reader, mut batch) = (interface.encode_reader(), WriteBatch::default());
        let possession = Possession { file_key: version.file_id.0, etag: version.etag, is_saved: false };
        let prefixes = [version.file_id.0.to_bytes(), self.hash_path(&version.path)];
        let _guard = self.update_lock.lock();
        for key in prefixes.map(|prefix| [&prefix[..], &reader].concat()) {
            let old_row: Vec<Possession> = self.database.get_value(POSSESSIONS, &key).unwrap_or_default();
            let mut row = old_row.clone();
            update(&mut row, possession);
            if row.len() > MAX_ROW_LENGTH {
                row.remove(1);
            }
            if row != old_row {
                batch.put(POSSESSIONS, key, &row);
            }
        }
        if !batch.changes.is_empty() {
            if self.database.get(READERS, &reader).is_none() {
                batch.put(READERS, reader, &());
            }
            self.database.write(batch);
        }
    }

    /// Lists the readers whose evidence `interface` lacks. The other users of WebDAV are colleagues of a WebDAV user.
    fn list_other_readers(&self, interface: Interface) -> Vec<Vec<u8>> {
        let readers = self.database.iterate_prefix::<()>(READERS, Vec::new()).map(|(reader, ())| reader);
        readers.filter(|reader| reader.first() != interface.encode_reader().first()).collect()
    }

    /// Returns the text of a [`super::BaseEtag`] if another interface than `interface` has had the file in other content
    /// than that of `query.replaced`. A read of that version through another interface removes no doubt: it may be a fetch
    /// by `sync`, which nobody has seen.
    pub async fn find_older_version(
        &self,
        drive: &dyn Drive,
        interface: Interface,
        PossessionQuery { replaced, traces_names }: &PossessionQuery,
    ) -> DriveResult<Option<String>> {
        let own_key = [&replaced.file_id.0.to_bytes()[..], &interface.encode_reader()].concat();
        let own_row: Vec<Possession> = self.database.get_value(POSSESSIONS, &own_key).unwrap_or_default();
        if own_row.last().is_some_and(|last| last.is_saved && last.is_version(replaced)) {
            return Ok(None);
        }
        let names = match *traces_names && !self.list_other_readers(interface).is_empty() {
            true => Lineage { drive, timeout: DEFAULT_TIMEOUT }.trace_names(replaced).await?,
            false => EarlierNames::from_entry(replaced),
        };
        Ok(self.search_names(drive, interface, replaced, &names).await)
    }

    /// As [`Self::find_older_version`], with the `names` of `replaced` already traced.
    pub async fn search_names(
        &self,
        drive: &dyn Drive,
        interface: Interface,
        replaced: &VersionInfo,
        names: &EarlierNames,
    ) -> Option<String> {
        let source = VersionSource { drive, path: &replaced.path, timeout: DEFAULT_TIMEOUT };
        let is_current = async |possession: &Possession| {
            source.has_same_content(&possession.format_etag(), replaced).await == Ok(true)
        };
        let file_prefixes = names.files.iter().filter_map(|(_, file_id)| Some(file_id.as_ref()?.0.to_bytes()));
        let prefixes = Vec::from_iter(file_prefixes.chain(names.files.iter().map(|(path, _)| self.hash_path(path))));
        // The interfaces of the peer's member are one user, and each WebDAV name is another.
        let mut users = BTreeMap::<Vec<u8>, Vec<Vec<u8>>>::new();
        for reader in self.list_other_readers(interface) {
            users.entry(reader[1..].to_vec()).or_default().push(reader);
        }
        'users: for readers in users.into_values() {
            let keys = prefixes.iter().flat_map(|prefix| readers.iter().map(|reader| [&prefix[..], reader].concat()));
            let mut rows =
                Vec::<Vec<Possession>>::from_iter(keys.filter_map(|key| self.database.get_value(POSSESSIONS, &key)));
            rows.dedup();
            for last in rows.iter().filter_map(|row| row.last()) {
                if last.is_saved && is_current(last).await {
                    continue 'users;
                }
            }
            for possession in rows.iter().flat_map(|row| row.iter().rev()) {
                if !is_current(possession).await {
                    return Some(possession.format_etag());
                }
            }
            // The file may have had another name in a directory that its own has replaced.
            let has_had_member = names.replaced_directories.iter().any(|directory| {
                let mut keys = self.database.iterate_prefix::<Vec<Possession>>(POSSESSIONS, directory.0.to_vec());
                keys.any(|(key, _)| readers.iter().any(|reader| key[32..] == **reader))
            });
            if has_had_member || !names.is_complete {
                return Some(Etag::UNMATCHED.to_string());
            }
        }
        None
    }
}
