//! Measures both stores in a temporary directory. The argument is the number of rows to load first.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::executor::block_on;
use futures::future::try_join_all;
use meshdrive_core::chunk_store::{ChunkStore, Retention};
use meshdrive_core::codec::hash_value;
use meshdrive_core::environment::{Database, StorageError, Table};
use meshdrive_core::ids::ObjectId;
use meshdrive_store::{PackStore, PackStoreOptions, SqliteDatabase};

/// About the size of a certified record.
const ROW: Bytes = Bytes::from_static(&[7; 900]);
const HEADS: Table = Table(0);
const CACHE_BYTES: usize = 16 << 20;
const MEASUREMENT_DURATION: Duration = Duration::from_secs(3);

/// Repeats `operation` in `client_count` closed loops, and prints its rate and latency.
fn measure_operation(
    name: &str,
    client_count: usize,
    operation: impl AsyncFn() -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    let start_time = Instant::now();
    let run_client = async |_| {
        let mut latencies = Vec::new();
        while latencies.is_empty() || start_time.elapsed() < MEASUREMENT_DURATION {
            let call_time = Instant::now();
            operation().await?;
            latencies.push(call_time.elapsed());
        }
        Ok::<_, StorageError>(latencies)
    };
    let mut latencies = block_on(try_join_all((0..client_count).map(run_client)))?.concat();
    let rate = latencies.len() as f64 / start_time.elapsed().as_secs_f64();
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percentile| latencies[latencies.len() * percentile / 100]);
    println!("{name}, {client_count} clients: {rate:.0}/s, p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(())
}

async fn put_object(store: &PackStore, length: usize) -> Result<ObjectId, StorageError> {
    let bytes = rand::random::<[u8; 16]>().repeat(length / 16);
    let id = ObjectId::compute(&bytes);
    store.put(id, bytes.into()).await.map(|()| id)
}

fn measure_chunks(store: &PackStore) -> Result<(), StorageError> {
    let save_object =
        async |length| store.retain(Retention::Replica, &[put_object(store, length).await?]).await.map(drop);
    measure_operation("put and retain 4 KiB", 1, async || save_object(4 << 10).await)?;
    measure_operation("put and retain 4 KiB", 256, async || save_object(4 << 10).await)?;
    measure_operation("put and retain 1 MiB", 1, async || save_object(1 << 20).await)?;
    std::thread::scope(|scope| {
        let bulk =
            scope.spawn(|| measure_operation("put 1 MiB", 2, async || put_object(store, 1 << 20).await.map(drop)));
        measure_operation("put and retain 4 KiB beside it", 1, async || save_object(4 << 10).await)?;
        bulk.join().expect("the measurement does not panic")
    })
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let row_count: u64 = std::env::args().nth(1).map_or(Ok(100_000), |argument| argument.parse())?;
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("database");
    let open_database = || SqliteDatabase::open(&path, CACHE_BYTES).map(|database| database as Arc<dyn Database>);
    let (database, start_time) = (open_database()?, Instant::now());
    (0..row_count).for_each(|index| database.put_value(HEADS, hash_value("key", &index), &ROW));
    drop(database);
    println!("load {row_count} rows: {:.1?}, {} MB", start_time.elapsed(), path.metadata()?.len() / 1_000_000);
    let start_time = Instant::now();
    let database = open_database()?;
    println!("open: {:.1?}", start_time.elapsed());

    let generate_key = || hash_value("key", &rand::random_range(0..=row_count));
    let save_row = async || {
        database.put_value(HEADS, generate_key(), &(&ROW[8..], rand::random::<[u8; 8]>()));
        database.sync().await
    };
    measure_operation("read a random row", 1, async || {
        database.get(HEADS, &generate_key());
        Ok(())
    })?;
    measure_operation("write and sync a random row", 1, save_row)?;
    measure_operation("write and sync a random row", 256, save_row)?;
    let options = PackStoreOptions { cache_quota: 1 << 30, memory_cache_bytes: CACHE_BYTES };
    Ok(measure_chunks(&*PackStore::open(&directory.path().join("packs"), database, options)?)?)
}
