//! The cost of a drive with many files, on 4 servers and 2 laptops over loopback.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meshdrive_testbed::statistics::Percentiles;
use meshdrive_testbed::{Fleet, FleetSpec, LaunchOptions, Peer};

use crate::population::{DirectorySpec, format_file_name, populate_servers};

const SITE_COUNT: usize = 2;
const SERVER_COUNT: usize = 4;
const FILES_PER_DIRECTORY: usize = 1000;
const SAVE_COUNT: usize = 1000;
const SAVE_BYTES: usize = 4096;
/// 50 saves a second.
const SAVE_INTERVAL: Duration = Duration::from_millis(20);
const REPETITION_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct ManyFilesOptions {
    /// The meshdrive binary under test.
    #[arg(long, default_value = "target/release/meshdrive")]
    binary: PathBuf,
    /// The number of directories of 1,000 files. Each million files takes about 3 GB under TMPDIR.
    #[arg(long, default_value = "100")]
    directories: NonZeroUsize,
    /// The number of files in one more directory, which is listed.
    #[arg(long, default_value_t = 100_000)]
    listed_files: usize,
    /// Also time the catch-up of a server whose disk is empty.
    #[arg(long)]
    wipe: bool,
}

pub async fn measure_large_drive(options: &ManyFilesOptions) -> Result<()> {
    let spec = FleetSpec::new(SITE_COUNT, SERVER_COUNT, SITE_COUNT);
    let fleet = Fleet::provision(&options.binary, spec, LaunchOptions::default())?;
    let (servers, laptops) = fleet.peers.split_at(SERVER_COUNT);
    let describe_directory = |index| DirectorySpec { name: format!("survey-{index}"), file_count: FILES_PER_DIRECTORY };
    let mut directories = vec![DirectorySpec { name: "listed".to_owned(), file_count: options.listed_files }];
    directories.extend((0..options.directories.get()).map(describe_directory));
    let server_paths: Vec<PathBuf> = servers.iter().map(|server| server.data_directory.clone()).collect();
    populate_servers(&server_paths, &directories)?;

    time_step("first start of all peers", &servers[0], fleet.start_all()).await?;
    for server in &servers[..REPETITION_COUNT] {
        println!("save-to-read, ms: {}", measure_saves(&laptops[0], &laptops[1], &directories[1..]).await?);
        server.restart()?;
        time_step("ready after SIGKILL", server, server.wait_until_ready()).await?;
    }
    for peer in [&servers[0], &laptops[0]] {
        for step in ["first listing", "second listing"] {
            time_step(step, peer, check_listing(peer, &directories[0])).await?;
        }
    }
    laptops[0].restart()?;
    time_step("ready after SIGKILL", &laptops[0], laptops[0].wait_until_ready()).await?;
    if options.wipe {
        servers[0].kill()?;
        servers[0].wipe_disk()?;
        servers[0].start()?;
        time_step("ready with an empty disk", &servers[0], servers[0].wait_until_ready()).await?;
    }
    for peer in &fleet.peers {
        println!("{}: {}", peer.spec.name, describe_usage(peer)?);
    }
    Ok(())
}

fn describe_usage(peer: &Peer) -> Result<String> {
    let usage = peer.measure_usage()?;
    let [rss, peak_rss] = [usage.rss_bytes, usage.peak_rss_bytes].map(|bytes| bytes / 1_000_000);
    Ok(format!("RSS {rss} MB, peak {peak_rss} MB, CPU since its start {:.1?}", usage.cpu_time))
}

async fn time_step(name: &str, peer: &Peer, step: impl Future<Output = Result<()>>) -> Result<()> {
    let start_time = Instant::now();
    step.await?;
    println!("{}: {name}: {:.2?}, {}", peer.spec.name, start_time.elapsed(), describe_usage(peer)?);
    Ok(())
}

/// Appends to random files, one at a time, and times each until `reader` has the bytes.
async fn measure_saves(writer: &Peer, reader: &Peer, directories: &[DirectorySpec]) -> Result<Percentiles> {
    let mut latencies_ms = Vec::new();
    let mut interval = tokio::time::interval(SAVE_INTERVAL);
    for _ in 0..SAVE_COUNT {
        let directory = &directories[rand::random_range(0..directories.len())];
        let path = format!("{}/{}", directory.name, format_file_name(rand::random_range(0..directory.file_count)));
        let bytes: Vec<u8> = rand::random_iter().take(SAVE_BYTES).collect();
        interval.tick().await;
        let start_time = Instant::now();
        let saved = writer.client.append(&path, bytes.clone()).await?;
        let file = reader.client.read(&path).with_min_version(saved.version).await?;
        latencies_ms.push(start_time.elapsed().as_secs_f64() * 1e3);
        ensure!(saved.version > 1 && file.bytes.ends_with(&bytes), "version {} of {path} is wrong", saved.version);
    }
    Ok(latencies_ms.into_iter().collect())
}

async fn check_listing(peer: &Peer, directory: &DirectorySpec) -> Result<()> {
    let entries = peer.client.list_directory(&directory.name).collect_pages().await?;
    let entry_count = entries.len();
    let names: BTreeSet<String> = entries.into_iter().map(|entry| entry.name).collect();
    let is_right = entry_count == directory.file_count && names == (0..entry_count).map(format_file_name).collect();
    ensure!(is_right, "{} lists {entry_count} entries that are not the {} files", peer.spec.name, directory.file_count);
    Ok(())
}
