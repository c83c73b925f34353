//! Times saves on one mount until another mount has read them. `mount-save-to-read.sh` starts the drive and the mounts.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use meshdrive_testbed::statistics::Percentiles;
use rand::{Rng, RngExt};

const POLL_INTERVAL: Duration = Duration::from_millis(2);
const READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Options {
    /// New files a second, whatever their latency.
    #[arg(long, default_value_t = 50)]
    rate: u32,
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The bytes of each file.
    #[arg(long, default_value_t = 65_536)]
    size: usize,
    /// The files go into random ones of the existing directories 1 to this number.
    #[arg(long, default_value_t = 30)]
    directory_count: usize,
    /// The parent of those directories on each mount.
    #[arg(required = true, num_args = 2..)]
    roots: Vec<PathBuf>,
}

/// Returns the milliseconds from `start_time` until `close` has returned, and until the reader has the same bytes.
fn save_and_read(written_path: &Path, read_path: &Path, size: usize, start_time: Instant) -> Result<[f64; 2]> {
    let mut content = vec![0; size];
    rand::rng().fill_bytes(&mut content);
    let mut file = File::create(written_path)?;
    file.write_all(&content)?;
    nix::unistd::close(file)?;
    let save_duration = start_time.elapsed();
    let read_content = loop {
        match fs::read(read_path) {
            Err(error) if error.kind() == ErrorKind::NotFound && start_time.elapsed() < READ_TIMEOUT => {
                sleep(POLL_INTERVAL);
            }
            result => break result?,
        }
    };
    let durations = [save_duration, start_time.elapsed()];
    ensure!(read_content == content, "{} has other bytes than were saved", read_path.display());
    Ok(durations.map(|duration| duration.as_secs_f64() * 1e3))
}

fn main() -> Result<()> {
    let Options { rate, duration, size, directory_count, roots } = Options::parse();
    let (first_time, mut rng) = (Instant::now(), rand::rng());
    let offsets = (0..).map(|index| Duration::from_secs(index) / rate).take_while(|offset| *offset < duration);
    let results: Vec<_> = scope(|scope| {
        let threads = offsets.map(|offset| {
            let path = format!("{}/{:x}", rng.random_range(1..=directory_count), rng.random::<u64>());
            let writer_index = rng.random_range(0..roots.len());
            let reader_index = (writer_index + rng.random_range(1..roots.len())) % roots.len();
            let [written_path, read_path] = [writer_index, reader_index].map(|index| roots[index].join(&path));
            sleep(offset.saturating_sub(first_time.elapsed()));
            scope.spawn(move || save_and_read(&written_path, &read_path, size, first_time + offset))
        });
        Vec::from_iter(threads).into_iter().map(|thread| thread.join().expect("no thread panics")).collect()
    });
    for (index, label) in ["saved", "read"].into_iter().enumerate() {
        let durations =
            results.iter().map(|result| result.as_ref().map_or(f64::INFINITY, |durations| durations[index]));
        println!("directories: {directory_count}; ms until {label}: {}", durations.collect::<Percentiles>());
    }
    results.into_iter().try_for_each(|result| result.map(drop))
}
