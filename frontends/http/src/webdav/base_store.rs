//! Stores the [`FileBases`] of each WebDAV user and client by path, since most clients send no etag with a save.

use std::sync::Arc;
use std::time::SystemTime;

use axum::http::{HeaderMap, header};
use meshdrive_client::{Bases, FileBases};
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Database, Table};
use meshdrive_core::interface::DriveResult;
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::api::parse_basic_credentials;
use crate::webdav::path_table::PathTable;

const BASES: Table = Table(112);
/// Stands for the version that a converted row had as its base before a reload. No history has it.
const UNKNOWN_ETAG: &str = "\"unknown\"";

/// One user's program, identified by the user name and by the product name in `User-Agent`, which survives upgrades.
///
/// Each field is the suffix of its rows. They differ in length or in their hashes, so they share one table.
pub(crate) struct Client {
    user_id: [u8; 9],
    program_id: [u8; 9],
    version_1_id: [u8; 8],
}

impl Client {
    pub(crate) fn from_headers(headers: &HeaderMap) -> Self {
        let user_name = parse_basic_credentials(headers).map(|(user_name, _)| user_name);
        let user_agent = headers.get(header::USER_AGENT).map_or(&[][..], |value| value.as_bytes());
        let name = user_agent.split(|byte| *byte == b'/').next().unwrap_or_default();
        Self {
            user_id: truncate_hash(hash_value("webdav user", &user_name)),
            program_id: truncate_hash(hash_value("webdav program", &(name, &user_name))),
            version_1_id: truncate_hash(hash_value("webdav client", &(name, &user_name))),
        }
    }
}

/// What one client knows of one path.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct ClientBases {
    pub(crate) bases: FileBases,
    /// Whether the client has removed the file, or was told that it does not exist, since it last read or saved it.
    pub(crate) is_reported_missing: bool,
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
    fn convert_row(self) -> (Bases, bool) {
        let mut bases = Bases::default();
        if self.last_refusal.is_some_and(|(refused_etag, _)| refused_etag == self.etag) {
            bases.record_read(UNKNOWN_ETAG);
        }
        bases.record_read(&self.etag);
        (bases, self.is_reported_missing)
    }
}

pub(crate) struct BaseStore {
    table: PathTable,
    update_lock: Mutex<()>,
}

impl BaseStore {
    pub(crate) fn open(database: Arc<dyn Database>, key: SecretKey) -> Self {
        Self { table: PathTable::open(database, BASES, key), update_lock: Mutex::new(()) }
    }

    pub(crate) fn get_bases(&self, client: &Client, path: &DrivePath) -> ClientBases {
        let convert_version_1 = || self.table.get_row(path, &client.version_1_id).map(OpenedVersionV1::convert_row);
        let (program, is_reported_missing) =
            self.table.get_row(path, &client.program_id).or_else(convert_version_1).unwrap_or_default();
        let user = self.table.get_row(path, &client.user_id).unwrap_or_default();
        ClientBases { bases: FileBases { user, program }, is_reported_missing }
    }

    /// Applies `update`, and returns whether it changed anything. The change is durable after [`Self::sync_rows`].
    pub(crate) fn update_bases(
        &self,
        client: &Client,
        path: &DrivePath,
        update: impl FnOnce(&mut ClientBases),
    ) -> bool {
        let _guard = self.update_lock.lock();
        let old_bases = self.get_bases(client, path);
        let mut new_bases = old_bases.clone();
        update(&mut new_bases);
        if new_bases != old_bases {
            let ClientBases { bases, is_reported_missing } = &new_bases;
            self.table.put_row(path, &client.user_id, &bases.user);
            self.table.put_row(path, &client.program_id, &(&bases.program, is_reported_missing));
            self.table.delete_row(path, &client.version_1_id);
        }
        new_bases != old_bases
    }

    pub(crate) async fn sync_rows(&self) -> DriveResult<()> {
        self.table.sync_rows().await
    }

    /// Records that `client` has moved the directory `source`.
    pub(crate) fn move_directory(&self, client: &Client, source: &DrivePath, destination: &DrivePath) {
        for suffix in [&client.user_id[..], &client.program_id, &client.version_1_id] {
            self.table.move_subtree(source, Some(destination), suffix);
        }
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::ids::PeerId;
    use meshdrive_simenv::Simulation;

    use super::*;

    fn create_client(user_agent: &str, authorization: &str) -> Client {
        let headers = [(header::USER_AGENT, user_agent), (header::AUTHORIZATION, authorization)];
        Client::from_headers(&HeaderMap::from_iter(headers.map(|(name, value)| (name, value.parse().unwrap()))))
    }

    #[test]
    fn users_of_one_program_are_separate_clients() {
        let (ana, ben) = ("Basic YW5hOng=", "Basic YmVuOng=");
        assert_eq!(create_client("editor/1", ana).program_id, create_client("editor/2", ana).program_id);
        assert_ne!(create_client("editor/1", ana).program_id, create_client("editor/1", ben).program_id);
    }

    #[test]
    fn version_1_rows_keep_their_base_and_their_pending_conflict_copy() {
        let simulation = Simulation::new(1);
        let store = BaseStore::open(simulation.start_peer(PeerId(0)).database, SecretKey::generate());
        let (client, path) = (create_client("editor", ""), "plan".parse().unwrap());
        for (refused_etag, expected_older_base) in [("2", None), ("1", Some(UNKNOWN_ETAG))] {
            // The fields of the old row, with its refusal's time as seconds and nanoseconds.
            store.table.put_row(&path, &client.version_1_id, &("1", Some((refused_etag, 7u64, 0u32)), false));
            let bases = store.get_bases(&client, &path).bases;
            assert!(bases.is_known_to_program("1"));
            assert_eq!(bases.find_older_base("1").map(String::as_str), expected_older_base);
        }
        store.update_bases(&client, &path, |known| known.bases.record_read("2"));
        assert!(store.table.get_row::<OpenedVersionV1>(&path, &client.version_1_id).is_none());
        assert!(store.get_bases(&client, &path).bases.is_known_to_program("1"));
    }
}
