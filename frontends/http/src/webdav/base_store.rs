//! Stores the [`FileBases`] of each WebDAV user and client, since most clients send no etag with a save.
//!
//! Each value is stored by path and by file ID. After a directory is moved, the second row applies to the file at its new
//! path, and the first one to whichever file gets the old path.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use axum::http::{HeaderMap, header};
use jiff::Timestamp;
use meshdrive_client::{BaseEtag, Bases, FileBases, Interface};
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Database, Table};
use meshdrive_core::interface::{DriveResult, FileId};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::api::parse_basic_credentials;
use crate::webdav::base_sequence::BaseSequence;
use crate::webdav::path_table::PathTable;

const BASES: Table = Table(112);
/// Stands for a base that is not known, such as that of a converted row before a reload. No history has it.
pub(crate) const UNKNOWN_ETAG: &str = "\"unknown\"";

/// One user's program, identified by the user name and by the product name in `User-Agent`, which survives upgrades.
///
/// Each ID is the suffix of its rows. They differ in length or in their hashes, so they share one table.
pub(crate) struct Client {
    user_id: [u8; 9],
    program_id: [u8; 9],
    /// That of the program on one machine. It separates people who share a user name.
    host_id: [u8; 9],
    version_1_id: [u8; 8],
    /// Those of the user and of the program in rows without a file ID.
    version_2_ids: [[u8; 9]; 2],
    pub(crate) is_rclone: bool,
    /// Whether it fetches the newest etag when a file is opened for writing, so that `If-Match` names no base of the user.
    pub(crate) refreshes_etags: bool,
}

impl Client {
    /// `address` is that of a TCP client, or of its proxy.
    pub(crate) fn from_request(headers: &HeaderMap, address: Option<IpAddr>) -> Self {
        let user_name = parse_basic_credentials(headers).map(|(user_name, _)| user_name);
        let user_agent = headers.get(header::USER_AGENT).map_or(&[][..], |value| value.as_bytes());
        let name = user_agent.split(|byte| *byte == b'/').next().unwrap_or_default();
        let forwarded_address = headers.get("x-forwarded-for").map(|value| value.as_bytes());
        Self {
            user_id: truncate_hash(hash_value("webdav user row", &user_name)),
            program_id: truncate_hash(hash_value("webdav program row", &(name, &user_name))),
            host_id: truncate_hash(hash_value("webdav host row", &(name, &user_name, address, forwarded_address))),
            version_1_id: truncate_hash(hash_value("webdav client", &(name, &user_name))),
            version_2_ids: [
                truncate_hash(hash_value("webdav user", &user_name)),
                truncate_hash(hash_value("webdav program", &(name, &user_name))),
            ],
            is_rclone: name == b"rclone",
            refreshes_etags: name == b"davfs2",
        }
    }

    pub(crate) fn get_interface(&self) -> Interface {
        Interface::WebDav(self.user_id)
    }

    /// Returns a key that identifies `path` for this program.
    pub(crate) fn hash_path(&self, path: &DrivePath) -> [u8; 16] {
        truncate_hash(hash_value("webdav program path", &(self.program_id, path.fold())))
    }
}

/// What one client knows of one path.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct ClientBases {
    pub(crate) bases: FileBases,
    /// Whether the client has removed the file, or was told that it does not exist, since it last read or saved it.
    pub(crate) is_reported_missing: bool,
    pub(crate) pending_save: Option<PendingSave>,
    pub(crate) last_save: Option<LastSave>,
}

/// The client's last successful save.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LastSave {
    pub(crate) etag: String,
    pub(crate) time_ns: i64,
    /// An older version than the replaced one that the client had read. An edit of it may still be in transit.
    pub(crate) abandoned_etag: Option<String>,
}

/// Identifies the version that a save creates, in case its result is never recorded.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingSave {
    /// `None` if the save creates the file.
    pub(crate) base_version: Option<u64>,
    pub(crate) modified_ns: i64,
}

/// The row of one user, program or host.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Row {
    bases: Bases,
    /// The file at the path when the row was written, if it is known.
    file_id: Option<FileId>,
    is_reported_missing: bool,
    pending_save: Option<PendingSave>,
    last_save: Option<LastSave>,
}

/// A client's row as earlier releases stored it. It is converted when it is read, and deleted by the next update.
#[derive(Serialize, Deserialize)]
struct OpenedVersionV1 {
    etag: String,
    /// The version that a refused write would have replaced. If that is `etag`, it became the base by a later read.
    last_refusal: Option<(String, SystemTime)>,
    is_reported_missing: bool,
}

impl OpenedVersionV1 {
    fn convert_row(self) -> Row {
        let mut bases = Bases::default();
        if self.last_refusal.is_some_and(|(refused_etag, _)| refused_etag == self.etag) {
            bases.record_read(UNKNOWN_ETAG);
        }
        bases.record_read(&self.etag);
        Row { bases, is_reported_missing: self.is_reported_missing, ..Row::default() }
    }
}

pub(crate) struct BaseStore {
    table: PathTable,
    pub(crate) sequence: BaseSequence,
    update_lock: Mutex<()>,
}

impl BaseStore {
    pub(crate) fn open(database: Arc<dyn Database>, key: SecretKey, sequence_path: PathBuf) -> Self {
        let table = PathTable::open(database, BASES, key);
        let sequence = BaseSequence::open(&table, sequence_path, Timestamp::now().as_nanosecond() as i64);
        Self { table, sequence, update_lock: Mutex::new(()) }
    }

    /// `file_id` is that of the file at `path`, if there is one.
    pub(crate) fn get_bases(&self, client: &Client, path: &DrivePath, file_id: Option<FileId>) -> ClientBases {
        merge_rows(&self.load_rows(client, path, file_id))
    }

    /// As [`Self::get_bases`], as if only the program on the client's machine had this user name.
    pub(crate) fn get_host_bases(&self, client: &Client, path: &DrivePath, file_id: Option<FileId>) -> ClientBases {
        convert_host_row(&self.load_host_row(client, path, file_id))
    }

    /// Returns the version that the user has had last at `path` or of the file with `file_id`, with the ID of its file.
    pub(crate) fn find_last_version(
        &self,
        client: &Client,
        path: &DrivePath,
        file_id: Option<FileId>,
    ) -> Option<String> {
        let file_row = file_id
            .and_then(|file_id| self.table.get_row(&DrivePath::ROOT, &build_file_suffix(file_id, client.user_id)));
        file_row.into_iter().chain(self.table.get_row(path, &client.user_id)).find_map(|row: Row| {
            let bases = FileBases { user: row.bases, ..FileBases::default() };
            bases.qualify_etags(&row.file_id.unwrap_or_default().to_string()).user.get_last_etag().cloned()
        })
    }

    /// Returns whether `version` belongs to another file, and is the last one of it that the user has removed.
    pub(crate) fn is_removed_by_user(&self, client: &Client, version: BaseEtag) -> bool {
        let load_row =
            |file_id| self.table.get_row::<Row>(&DrivePath::ROOT, &build_file_suffix(file_id, client.user_id));
        version.other_file_id.and_then(load_row).is_some_and(|row| row.bases.has_removed(version.etag))
    }

    /// Returns whether the user has had a file of the directory with `directory_id`.
    pub(crate) fn has_had_member(&self, client: &Client, directory_id: &str) -> bool {
        self.table.get_row::<()>(&DrivePath::ROOT, &build_directory_suffix(directory_id, client)).is_some()
    }

    fn load_host_row(&self, client: &Client, path: &DrivePath, file_id: Option<FileId>) -> Row {
        self.select_row(self.table.get_row(path, &client.host_id), client.host_id, file_id)
    }

    /// Returns the row of `reader_id` for the file with `file_id`, unless `path_row` describes another file.
    fn select_row(&self, path_row: Option<Row>, reader_id: [u8; 9], file_id: Option<FileId>) -> Row {
        let is_other_file = path_row
            .as_ref()
            .is_some_and(|row| row.bases != Bases::default() && row.file_id.is_some() && row.file_id != file_id);
        let load_file_row = |file_id| self.table.get_row(&DrivePath::ROOT, &build_file_suffix(file_id, reader_id));
        // A creation knows no file ID, so it is pending only in the row of its path.
        let pending_save = path_row.as_ref().and_then(|row| row.pending_save.clone());
        let mut row: Row = file_id.filter(|_| !is_other_file).and_then(load_file_row).or(path_row).unwrap_or_default();
        row.pending_save = pending_save.or(row.pending_save);
        if is_other_file
            && file_id.is_some()
            && let Some(old_file_id) = &row.file_id
        {
            // The versions are in another history than the file's.
            row.bases = FileBases { program: row.bases, ..FileBases::default() }
                .qualify_etags(&old_file_id.to_string())
                .program;
        }
        row
    }

    /// Returns the rows of the user and of the program.
    fn load_rows(&self, client: &Client, path: &DrivePath, file_id: Option<FileId>) -> [Row; 2] {
        let convert_version_1 = || self.table.get_row(path, &client.version_1_id).map(OpenedVersionV1::convert_row);
        let [old_user_id, old_program_id] = &client.version_2_ids;
        let convert_user_row = || self.table.get_row(path, old_user_id).map(|bases| Row { bases, ..Row::default() });
        let convert_program_row = || {
            let (bases, is_reported_missing) = self.table.get_row(path, old_program_id)?;
            Some(Row { bases, is_reported_missing, ..Row::default() })
        };
        let user_row = self.table.get_row(path, &client.user_id).or_else(convert_user_row);
        let program_row =
            self.table.get_row(path, &client.program_id).or_else(convert_program_row).or_else(convert_version_1);
        [self.select_row(user_row, client.user_id, file_id), self.select_row(program_row, client.program_id, file_id)]
    }

    /// Applies `update` to the client's bases and to those of its host, and returns whether it changed anything. The
    /// change is durable after [`Self::sync_rows`].
    pub(crate) fn update_bases(
        &self,
        client: &Client,
        path: &DrivePath,
        file_id: Option<FileId>,
        update: impl Fn(&mut ClientBases),
    ) -> bool {
        let _guard = self.update_lock.lock();
        let ([user_row, program_row], host_row) =
            (self.load_rows(client, path, file_id), self.load_host_row(client, path, file_id));
        let old_file_ids = [&user_row, &program_row, &host_row].map(|row| row.file_id);
        let old_bases = [merge_rows(&[user_row, program_row]), convert_host_row(&host_row)];
        let mut new_bases = old_bases.clone();
        new_bases.iter_mut().for_each(update);
        // A client that has found the file at a new path has no row there yet.
        let is_new_path =
            || old_bases[0] != ClientBases::default() && self.table.get_row::<Row>(path, &client.program_id).is_none();
        if new_bases == old_bases && !is_new_path() {
            return false;
        }
        let has_user_base = new_bases[0].bases.user.get_last_etag().is_some();
        let user_row = Row { bases: new_bases[0].bases.user.clone(), ..Row::default() };
        let [program_row, host_row] =
            new_bases.map(|ClientBases { bases, is_reported_missing, pending_save, last_save }| Row {
                bases: bases.program,
                file_id: None,
                is_reported_missing,
                pending_save,
                last_save,
            });
        let rows = [(client.user_id, user_row), (client.program_id, program_row), (client.host_id, host_row)];
        for ((id, row), old_file_id) in rows.into_iter().zip(old_file_ids) {
            let row = Row { file_id: file_id.or(old_file_id), ..row };
            self.table.put_row(path, &id, &row);
            if let Some(file_id) = file_id {
                self.table.put_row(&DrivePath::ROOT, &build_file_suffix(file_id, id), &row);
            }
        }
        if let Some(file_id) = file_id.filter(|_| has_user_base) {
            self.table.put_row(
                &DrivePath::ROOT,
                &build_directory_suffix(&file_id.get_directory().to_string(), client),
                &(),
            );
        }
        self.table.delete_row(path, &client.version_1_id);
        client.version_2_ids.iter().for_each(|id| self.table.delete_row(path, id));
        true
    }

    pub(crate) async fn sync_rows(&self) -> DriveResult<()> {
        self.sequence.sync_table(&self.table).await
    }

    /// Records that `client` has moved the directory `source`. It may create its files again, but replace no others.
    pub(crate) fn move_directory(&self, client: &Client, source: &DrivePath, destination: &DrivePath) {
        let _guard = self.update_lock.lock();
        // A row that an earlier move has left behind describes no member of this directory.
        let mark_missing = |row: &mut Row| !std::mem::replace(&mut row.is_reported_missing, true);
        for suffix in [client.user_id, client.program_id, client.host_id] {
            self.table.copy_subtree(source, destination, &suffix, mark_missing);
        }
        client.version_2_ids.iter().for_each(|id| self.table.move_subtree(source, Some(destination), id));
        let mark_missing = |row: &mut OpenedVersionV1| !std::mem::replace(&mut row.is_reported_missing, true);
        self.table.copy_subtree(source, destination, &client.version_1_id, mark_missing);
    }
}

fn merge_rows([user, program]: &[Row; 2]) -> ClientBases {
    ClientBases {
        bases: FileBases { user: user.bases.clone(), program: program.bases.clone() },
        is_reported_missing: program.is_reported_missing,
        pending_save: program.pending_save.clone(),
        last_save: program.last_save.clone(),
    }
}

fn convert_host_row(row: &Row) -> ClientBases {
    merge_rows(&[row.clone(), row.clone()])
}

/// The rows by file ID belong to the root, which has no others.
fn build_file_suffix(file_id: FileId, reader_id: [u8; 9]) -> [u8; 11] {
    truncate_hash(hash_value("webdav file row", &(file_id, reader_id)))
}

fn build_directory_suffix(directory_id: &str, client: &Client) -> [u8; 11] {
    truncate_hash(hash_value("webdav directory row", &(directory_id, client.user_id)))
}

#[cfg(test)]
mod tests {
    use meshdrive_core::ids::PeerId;
    use meshdrive_simenv::Simulation;

    use super::*;

    fn create_client(user_agent: &str, authorization: &str) -> Client {
        let headers = [(header::USER_AGENT, user_agent), (header::AUTHORIZATION, authorization)];
        Client::from_request(&HeaderMap::from_iter(headers.map(|(name, value)| (name, value.parse().unwrap()))), None)
    }

    #[test]
    fn users_of_one_program_are_separate_clients() {
        let (ana, ben) = ("Basic YW5hOng=", "Basic YmVuOng=");
        assert_eq!(create_client("editor/1", ana).program_id, create_client("editor/2", ana).program_id);
        assert_ne!(create_client("editor/1", ana).program_id, create_client("editor/1", ben).program_id);
    }

    #[test]
    fn version_2_rows_keep_their_base() {
        let simulation = Simulation::new(1);
        let store = BaseStore::open(simulation.start_peer(PeerId(0)).database, SecretKey::generate(), PathBuf::new());
        let (client, path, mut bases) = (create_client("editor", ""), "plan".parse().unwrap(), FileBases::default());
        bases.record_read("1");
        store.table.put_row(&path, &client.version_2_ids[0], &bases.user);
        store.table.put_row(&path, &client.version_2_ids[1], &(&bases.program, false));
        assert_eq!(store.get_bases(&client, &path, Some(FileId::NONE)).bases, bases);
    }

    #[test]
    fn version_1_rows_keep_their_base_and_their_pending_conflict_copy() {
        let simulation = Simulation::new(1);
        let store = BaseStore::open(simulation.start_peer(PeerId(0)).database, SecretKey::generate(), PathBuf::new());
        let (client, path) = (create_client("editor", ""), "plan".parse().unwrap());
        for (refused_etag, expected_older_base) in [("2", None), ("1", Some(UNKNOWN_ETAG))] {
            // The fields of the old row, with its refusal's time as seconds and nanoseconds.
            store.table.put_row(&path, &client.version_1_id, &("1", Some((refused_etag, 7u64, 0u32)), false));
            let bases = store.get_bases(&client, &path, None).bases;
            assert!(bases.is_known_to_program("1"));
            assert_eq!(bases.find_older_base("1").map(String::as_str), expected_older_base);
        }
        store.update_bases(&client, &path, None, |known| known.bases.record_read("2"));
        assert!(store.table.get_row::<OpenedVersionV1>(&path, &client.version_1_id).is_none());
        assert!(store.get_bases(&client, &path, None).bases.is_known_to_program("1"));
    }
}
