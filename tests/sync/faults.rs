//! The fault test of `meshdrive sync`. Real programs edit several directories while sites are partitioned, and while
//! processes are paused and killed. At the end the trees must be identical, and hold every edit. It needs root.

mod check;
mod directory;
mod programs;

use std::path::PathBuf;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use meshdrive_testbed::wan::{Profile, WanConfig};
use meshdrive_testbed::{Fleet, FleetSpec, LaunchOptions, Peer, retry_until_ok};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::directory::Directory;

const SITE_COUNT: usize = 3;
const SERVER_COUNT: usize = 6;
/// Reached only when the test fails.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "target/debug/meshdrive")]
    binary: PathBuf,
    /// Runs the last laptop under Wine, with Windows programs. Start the test through `tests/laptop/with-wine.sh`.
    #[arg(long)]
    windows_binary: Option<PathBuf>,
    #[arg(long, default_value_t = 3)]
    directory_count: usize,
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[arg(long, default_value = "4s", value_parser = humantime::parse_duration)]
    max_fault_duration: Duration,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// Injects one kind of fault after another, until `deadline`. Returns their number.
fn inject_faults(fleet: &Fleet, directories: &[Directory], options: &Options, deadline: Instant) -> Result<usize> {
    let (mut rng, mut fault_count) = (StdRng::seed_from_u64(options.seed), 0);
    while Instant::now() < deadline {
        let directory = &directories[rng.random_range(0..directories.len())];
        let (servers, duration) = (&fleet.peers[..SERVER_COUNT], options.max_fault_duration.mul_f64(rng.random()));
        match fault_count % 5 {
            0 => {
                let (wan, site) = directory.peer.get_wan_site().context("the fleet has no WAN")?;
                wan.isolate_site(site);
                sleep(duration);
                wan.heal_partitions();
            }
            1 => directory.pause_processes(duration)?,
            2 => {
                let peer = if rng.random() { directory.peer } else { &servers[rng.random_range(0..SERVER_COUNT)] };
                peer.kill()?;
                sleep(duration);
                directory.replace_leaked_port()?;
                peer.start()?;
            }
            _ => {
                directory.kill_sync()?;
                sleep(duration / 4);
                directory.start_sync()?;
            }
        }
        fault_count += 1;
        sleep(Duration::from_millis(rng.random_range(200..2000)));
    }
    Ok(fault_count)
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let mut spec = FleetSpec::new(SITE_COUNT, SERVER_COUNT, options.directory_count);
    spec.peers.iter_mut().for_each(|peer| peer.api = None);
    let windows_name = options.windows_binary.as_ref().and(spec.peers.last()).map(|peer| peer.name.clone());
    let launch_options = LaunchOptions {
        wan: Some(WanConfig::new(Profile::Fibre, SITE_COUNT)),
        wrappers: windows_name.iter().map(|name| (name.clone(), vec!["wine".into()])).collect(),
        ..Default::default()
    };
    let fleet = Fleet::provision(options.binary.canonicalize()?, spec, launch_options)?;
    let (servers, laptops) = fleet.peers.split_at(SERVER_COUNT);
    servers.iter().try_for_each(Peer::start)?;
    futures::future::try_join_all(servers.iter().map(Peer::wait_until_ready)).await?;
    let start_laptop = |peer| {
        let is_windows = |peer: &Peer| Some(&peer.spec.name) == windows_name.as_ref();
        Directory::start_laptop(&fleet, peer, options.windows_binary.as_deref().filter(|_| is_windows(peer)))
    };
    let directories: Vec<_> = laptops.iter().map(start_laptop).collect::<Result<_>>()?;
    programs::create_shared_files(&directories[0].path)?;
    // The last directory may be on Windows, where a flush changes the stamp of a read-only file.
    let read_only_path = directories.last().context("--directory-count is 0")?.path.join("read-only.txt");
    std::fs::write(&read_only_path, "")?;
    meshdrive_platform::set_read_only(&read_only_path, true)?;
    directories.iter().try_for_each(Directory::start_sync)?;
    retry_until_ok(CONVERGENCE_TIMEOUT, || async { check::check_convergence(&directories) }).await?;

    let deadline = Instant::now() + options.duration;
    let (users, fault_count) = scope(|scope| {
        let threads = Vec::from_iter(directories.iter().zip(0..).map(|(directory, index)| {
            scope.spawn(move || programs::run_user(&directory.path, directory.programs, index, options.seed, deadline))
        }));
        let fault_count = inject_faults(&fleet, &directories, &options, deadline);
        let users: Result<Vec<_>> = threads.into_iter().map(|thread| thread.join().expect("no user panics")).collect();
        anyhow::Ok((users?, fault_count?))
    })?;
    retry_until_ok(CONVERGENCE_TIMEOUT, || async { check::check_convergence(&directories) }).await?;
    println!("{fault_count} faults; the trees were identical {:.1?} after the last edit", deadline.elapsed());
    directories.iter().try_for_each(Directory::kill_sync)?;
    check::check_edits(&directories[0].path, &users)
}
