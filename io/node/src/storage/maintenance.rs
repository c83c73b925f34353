//! Background work on the disk: finds damage before a read needs the data, and keeps space for metadata.

use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use meshdrive_core::chunk_store::{ChunkStore, Retention};
use meshdrive_core::environment::Database;
use meshdrive_core::ids::ObjectId;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::volumes::Scope;
use meshdrive_store::PackStore;
use tokio::time::sleep;

use super::{DATABASE_FILE, RECOVERY, back_up_pins, read_recovery_cause};
use crate::Node;

/// A laptop reuses a chunk in memory within milliseconds or not at all. Each one that stays keeps a whole allocator page
/// of up to 4 MiB resident.
const LAPTOP_CACHE_LIFETIME: Duration = Duration::from_secs(5);
const METADATA_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PACK_VERIFICATION_INTERVAL: Duration = Duration::from_secs(2);
const QUARANTINE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The pause after a check is its bytes at one of these rates, within [`MIN_CHECK_PAUSE`] and [`MAX_CHECK_PAUSE`]. That is
/// about 1,000 times its usual duration. Its measured duration would turn one scheduling delay into a pause of minutes.
const PACK_CHECK_BYTES_PER_SECOND: u64 = 1_600_000_000;
const SCRUB_BYTES_PER_SECOND: u64 = 50_000;
/// These bytes of a check take too little time to need a longer pause.
const UNCOUNTED_CHECK_BYTES: u64 = 4_000_000;
const MIN_CHECK_PAUSE: Duration = Duration::from_secs(10);
const MAX_CHECK_PAUSE: Duration = Duration::from_secs(24 * 3600);
/// A scrub pauses for [`SCRUB_PAUSE`] after this many bytes, which limits it to 50 MB/s, or after this many rows.
const SCRUB_STEP_BYTES: usize = 1_000_000;
const SCRUB_STEP_ROW_COUNT: usize = 256;
const SCRUB_PAUSE: Duration = Duration::from_millis(20);
const FIRST_DATABASE_SCRUB_DELAY: Duration = Duration::from_secs(3600);
const DATABASE_SCRUB_INTERVAL: Duration = Duration::from_secs(7 * 24 * 3600);
/// The status reports a recovery for at least this long after the peer has caught up, so that monitoring sees it.
const MIN_RECOVERY_REPORT_DURATION: Duration = Duration::from_secs(15);

pub(crate) fn start_maintenance(node: &Arc<Node>, store: &Arc<PackStore>) {
    // The start has sealed the pins of an earlier release anew.
    back_up_pins(&node.database);
    let store = || Arc::downgrade(store);
    match node.directory.config.kind {
        PeerKind::Laptop => {
            tokio::spawn(charge_metadata(store(), node.directory.get_state_directory().join(DATABASE_FILE)));
            tokio::spawn(expire_memory_cache(store()))
        }
        PeerKind::Server => {
            tokio::spawn(probe_retained_copies(store()));
            tokio::spawn(verify_packs(store()));
            tokio::spawn(maintain_disk(store()))
        }
    };
    tokio::spawn(repeat_check(store(), PACK_CHECK_BYTES_PER_SECOND, |store| async move {
        store.check_pack_files().await;
        store.get_usage().retained_bytes
    }));
    tokio::spawn(repeat_check(store(), SCRUB_BYTES_PER_SECOND, |store| async move {
        scrub_objects(&*store, Retention::Pin).await
    }));
    tokio::spawn(reread_quarantined_copies(store()));
    tokio::spawn(scrub_database(Arc::downgrade(node)));
    if node.store.has_imported_replicas() {
        tokio::spawn(adopt_imported_replicas(node.clone()));
    }
    if read_recovery_cause(&*node.database).is_some() {
        tokio::spawn(finish_recovery(node.clone()));
    }
}

async fn expire_memory_cache(store: Weak<PackStore>) {
    while store.upgrade().inspect(|store| store.clear_memory_cache()).is_some() {
        sleep(LAPTOP_CACHE_LIFETIME).await;
    }
}

/// Counts the size of the database toward a laptop's cache quota.
async fn charge_metadata(store: Weak<PackStore>, database_path: PathBuf) {
    while let Ok(metadata) = database_path.metadata()
        && store.upgrade().inspect(|store| store.charge_metadata(metadata.len())).is_some()
    {
        sleep(METADATA_CHECK_INTERVAL).await;
    }
}

async fn maintain_disk(store: Weak<PackStore>) {
    while let Some(store) = store.upgrade() {
        store.maintain_disk().await;
        sleep(SPACE_CHECK_INTERVAL).await;
    }
}

async fn verify_packs(store: Weak<PackStore>) {
    while let Some(store) = store.upgrade() {
        store.verify_packs().await;
        drop(store);
        sleep(PACK_VERIFICATION_INTERVAL).await;
    }
}

async fn probe_retained_copies(store: Weak<PackStore>) {
    while let Some(store) = store.upgrade() {
        store.probe_retained_copies().await;
        drop(store);
        sleep(PROBE_INTERVAL).await;
    }
}

async fn reread_quarantined_copies(store: Weak<PackStore>) {
    while let Some(store) = store.upgrade() {
        store.reread_quarantined_copies().await;
        drop(store);
        sleep(QUARANTINE_CHECK_INTERVAL).await;
    }
}

/// Runs `check` now and after each pause, unless the store retains nothing. It returns the bytes that it has covered.
async fn repeat_check<F: Future<Output = u64>>(
    store: Weak<PackStore>,
    bytes_per_second: u64,
    check: impl Fn(Arc<PackStore>) -> F,
) {
    while let Some(store) = store.upgrade() {
        let mut byte_count = 0;
        if store.get_usage().retained_bytes > 0 {
            byte_count = check(store).await;
        }
        let pause = Duration::from_secs(byte_count.saturating_sub(UNCOUNTED_CHECK_BYTES) / bytes_per_second);
        sleep(pause.clamp(MIN_CHECK_PAUSE, MAX_CHECK_PAUSE)).await;
    }
}

/// Reads the objects with `retention`, which quarantines the corrupt ones. It begins at a random ID, so that a peer that never
/// runs long enough for all of them still reaches each. Returns their bytes.
async fn scrub_objects(store: &dyn ChunkStore, retention: Retention) -> u64 {
    let start = ObjectId(rand::random());
    let earlier_ids = store.iterate_retained_pages(retention, None).flatten().take_while(|&id| id <= start);
    let (mut byte_count, mut total_bytes) = (0, 0);
    for id in store.iterate_retained_pages(retention, Some(start)).flatten().chain(earlier_ids) {
        byte_count += store.read_from_disk(id).await.map_or(0, |object| object.len());
        if byte_count >= SCRUB_STEP_BYTES {
            total_bytes += std::mem::take(&mut byte_count) as u64;
            sleep(SCRUB_PAUSE).await;
        }
    }
    total_bytes
}

/// Without it, damage to rarely read rows could accumulate on several acceptors of a shard.
async fn scrub_database(node: Weak<Node>) {
    sleep(FIRST_DATABASE_SCRUB_DELAY).await;
    let mut cursor = None;
    while let Some(database) = node.upgrade().map(|node| node.database.clone()) {
        let verify_rows = move || database.verify_rows(cursor.unwrap_or_default(), SCRUB_STEP_ROW_COUNT);
        cursor = tokio::task::spawn_blocking(verify_rows).await.unwrap_or_default();
        sleep(if cursor.is_some() { SCRUB_PAUSE } else { DATABASE_SCRUB_INTERVAL }).await;
    }
}

fn has_caught_up(node: &Node, scope: Scope) -> bool {
    let shards = [node.metadata_reader.list_unsynced_shards(), node.consensus.recovery.list_catching_up_shards()];
    shards.concat().into_iter().all(|shard| node.roster.get_roster().get_shard_scope(shard) != scope)
}

async fn adopt_imported_replicas(node: Arc<Node>) {
    tracing::warn!("the index of the packs was lost. Keeping their replicas, and finding the versions that use them");
    node.repair.adopt_imported_replicas(|scope| has_caught_up(&node, scope)).await;
}

async fn finish_recovery(node: Arc<Node>) {
    for retention in [Retention::Pin, Retention::Replica] {
        scrub_objects(&*node.store, retention).await;
    }
    while !has_caught_up(&node, Scope::HashShards) {
        sleep(Duration::from_secs(1)).await;
    }
    sleep(MIN_RECOVERY_REPORT_DURATION).await;
    (&*node.database as &dyn Database).delete_value(RECOVERY, []);
    tracing::info!("recovered from the corrupt database");
}
