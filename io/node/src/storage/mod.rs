//! Opens the database and the chunk store, and recovers from a corrupt database.

mod extra_disks;
mod maintenance;
mod owner;

use std::sync::Arc;

use anyhow::ensure;
use meshdrive_core::environment::{Database, Table};
use meshdrive_core::interface::Problem;
use meshdrive_core::roster::PeerKind;
use meshdrive_store::{OpenError, PackStore, PackStoreOptions, SqliteDatabase};

pub(crate) use self::maintenance::start_maintenance;
use crate::Node;
use crate::provision::DataDirectory;

const MEBIBYTE: usize = 1 << 20;
/// Its row with the empty key has the cause of the corruption, from a salvage until the kept objects are verified.
const RECOVERY: Table = Table(109);
const DATABASE_FILE: &str = "metadata.sqlite";
const PINS: Table = Table(100);
/// What a salvage keeps: the servers' last addresses, the locations of objects, replica references, pins and their
/// files, the month's traffic, WebDAV's tables, the versions that clients have had, and undone saves.
///
/// Each of these rows is valid by itself. All that the peer voted for, learned or showed is valid only as a whole, so it
/// is discarded, and the rules for an empty disk apply.
const SALVAGED_TABLES: [Table; 15] = [
    Table(0),
    PackStore::LOCATION_TABLE,
    Table(60),
    Table(61),
    Table(62),
    PINS,
    Table(101),
    crate::usage::OWN_TRAFFIC,
    Table(110),
    Table(111),
    Table(112),
    Table(113),
    Table(170),
    Table(171),
    meshdrive_drive::UNDONE_SAVES,
];

pub(crate) fn open_storage(directory: &DataDirectory) -> anyhow::Result<(Arc<SqliteDatabase>, Arc<PackStore>)> {
    // A laptop relies on the kernel's page cache, which costs its process no memory.
    let (database_cache_bytes, memory_cache_bytes) = match directory.config.kind {
        PeerKind::Server => (16 * MEBIBYTE, 32 * MEBIBYTE),
        PeerKind::Laptop => (MEBIBYTE, 2 * MEBIBYTE),
    };
    let [database_path, pack_directory] =
        [DATABASE_FILE, "chunks"].map(|name| directory.get_state_directory().join(name));
    let extra_directories = extra_disks::list_extra_directories(directory)?;
    let database = match SqliteDatabase::open(&database_path, database_cache_bytes) {
        Err(ref error @ OpenError::Corrupt { ref cause, .. }) => {
            let has_other_server =
                directory.genesis.get_roster().iterate_servers().any(|server| server.id != directory.peer_id);
            ensure!(
                has_other_server,
                "{error}. No other server has the drive's metadata: restore state/ from a backup"
            );
            tracing::error!("{error}. Moving it to state/damaged, and catching up from the other peers");
            SqliteDatabase::salvage(&database_path, &SALVAGED_TABLES, |database| {
                database.put_value(RECOVERY, [], cause);
                PackStore::rebuild_index(&pack_directory, &extra_directories, database)
            })?;
            SqliteDatabase::open(&database_path, database_cache_bytes)?
        }
        result => result?,
    };
    owner::claim_database(directory, &*database)?;
    let options = PackStoreOptions { cache_quota: directory.config.cache_quota, memory_cache_bytes };
    let open_store = match directory.config.kind {
        PeerKind::Server => PackStore::open_for_replicas,
        PeerKind::Laptop => PackStore::open_on_disks,
    };
    Ok((database.clone(), open_store(&pack_directory, &extra_directories, database, options)?))
}

/// No other peer knows this one's pins, so they have a second copy.
fn back_up_pins(database: &SqliteDatabase) {
    if let Err(error) = database.back_up_table(PINS) {
        tracing::warn!(%error, "cannot write the second copy of the pins");
    }
}

fn read_recovery_cause(database: &(dyn Database + 'static)) -> Option<String> {
    database.get_value(RECOVERY, &[])
}

impl Node {
    /// Returns the result of `change`, once the second copy of the pins includes it.
    pub(crate) async fn change_pins<T>(&self, change: impl Future<Output = T>) -> T {
        let (result, database) = (change.await, self.database.clone());
        // The task fails only when the runtime shuts down, and the next start repeats it.
        tokio::task::spawn_blocking(move || back_up_pins(&database)).await.ok();
        result
    }

    pub(crate) fn check_recovery(&self) -> Option<Problem> {
        read_recovery_cause(&*self.database).map(|cause| Problem {
            code: "state_recovered".to_owned(),
            detail: format!(
                "this peer's database was corrupt ({cause}). The peer kept its pins and stored content, which it \
                 verifies, and fetches the rest from the servers"
            ),
            remedy:
                "Keep the peer connected, and check its disk. Once the peer is ready, state/damaged can be deleted."
                    .to_owned(),
        })
    }
}
