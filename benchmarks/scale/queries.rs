//! The cost of a laptop's queries of a drive with many files, on 4 servers over loopback.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{ChangeFilter, DEFAULT_TIMEOUT, Drive, NamePattern, PageRequest, ReadOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_testbed::{Fleet, FleetSpec, LaunchOptions, Peer};

use crate::population::{DirectorySpec, format_file_name, populate_servers};

const SERVER_COUNT: usize = 4;
const REPETITION_COUNT: usize = 5;
const BUILD_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct QueryOptions {
    /// The meshdrive binary under test.
    #[arg(long, default_value = "target/release/meshdrive")]
    binary: PathBuf,
    /// The number of directories. Each million files takes about 4 GB under TMPDIR.
    #[arg(long, default_value_t = 10_000)]
    directories: usize,
    /// The number of files in each.
    #[arg(long, default_value_t = 100)]
    files: usize,
}

pub async fn measure_queries(options: &QueryOptions) -> Result<()> {
    let fleet = Fleet::provision(&options.binary, FleetSpec::new(2, SERVER_COUNT, 1), LaunchOptions::default())?;
    let (servers, laptops) = fleet.peers.split_at(SERVER_COUNT);
    let describe_directory = |index| DirectorySpec { name: format!("survey-{index}"), file_count: options.files };
    let server_paths = Vec::from_iter(servers.iter().map(|server| server.data_directory.clone()));
    populate_servers(&server_paths, &Vec::from_iter((0..options.directories).map(describe_directory)))?;
    fleet.start_all().await?;
    let (laptop, root) = (&HttpDrive::from_data_directory(&laptops[0].data_directory)?, &DrivePath::ROOT);
    time_query("build", &fleet.peers, async || Ok(laptop.get_usage(root, BUILD_TIMEOUT).await.map(drop)?)).await?;
    for index in 0..REPETITION_COUNT {
        let path = format!("survey-{index}/{}", format_file_name(0));
        servers[0].client.append(&path, vec![0]).await?;
        servers[0].client.create(&format!("survey-{index}/needle"), Vec::new()).await?;
        let get_usage = async || {
            let usage = laptop.get_usage(root, DEFAULT_TIMEOUT).await?.usage;
            ensure!(usage.file_count as usize == options.directories * options.files + index + 1, "{usage:?}");
            Ok(())
        };
        let find_names = async || {
            let page = laptop.query_names(
                root,
                "needle".parse::<NamePattern>()?.into(),
                PageRequest::default(),
                ReadOptions::default(),
            );
            ensure!(page.await?.entries.len() == index + 1, "the search has another number of matches");
            Ok(())
        };
        let list_changes = async || {
            let page = laptop.query_changes(root, ChangeFilter::default(), 1000, ReadOptions::default()).await?;
            ensure!(page.versions[1].path.as_str() == path, "the second change is {:?}", page.versions[1]);
            Ok(())
        };
        time_query("du", &fleet.peers, get_usage).await?;
        time_query("find", &fleet.peers, find_names).await?;
        time_query("1,000 changes", &fleet.peers, list_changes).await?;
    }
    for peer in &fleet.peers {
        println!("{}: peak RSS {} MB", peer.spec.name, peer.measure_usage()?.peak_rss_bytes / 1_000_000);
    }
    Ok(())
}

async fn time_query(name: &str, peers: &[Peer], query: impl AsyncFnOnce() -> Result<()>) -> Result<()> {
    let sum_cpu_time = || peers.iter().map(|peer| Ok(peer.measure_usage()?.cpu_time)).sum::<Result<Duration>>();
    let (start_time, start_cpu_time) = (Instant::now(), sum_cpu_time()?);
    query().await?;
    println!("{name}: {:.3?}, CPU time of all peers {:.2?}", start_time.elapsed(), sum_cpu_time()? - start_cpu_time);
    Ok(())
}
