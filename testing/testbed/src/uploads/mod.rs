//! Laptops copy files into the drive over their site's limited uplink. The run counts what that costs the link.

mod faults;
mod interfaces;
mod probes;
mod report;

use std::fs;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::future::{OptionFuture, join, join_all, select};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

use self::faults::{end_faults, inject_faults};
pub use self::interfaces::Interface;
pub use self::probes::ProbeResults;
use self::probes::Prober;
pub use self::report::UploadReport;
use crate::client::{Consistency, sum_metric};
use crate::fleet::{Fleet, FleetSpec, LaunchOptions, Peer};
use crate::wan::{Link, LinkClass, Profile, Wan, WanConfig};

const SERVERS_PER_SITE: usize = 2;
/// The index of the laptops' site. The second site is on LTE, and all others are on gigabit fibre.
const WRITER_SITE: usize = 0;
const METERED_SITE: usize = 1;
/// The peers probe their links in their first seconds, and a new drive's acceptors then exchange megabytes.
const SETTLING_TIMES: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(40));
/// An idle site sends less than this in each such period.
const MAX_IDLE_BYTES: u64 = 40_000;
const IDLE_PERIOD: Duration = Duration::from_secs(2);
/// Bytes that are still sent this long after the last save count too.
const DRAIN_TIME: Duration = Duration::from_secs(1);
const CONCURRENT_READ_COUNT: usize = 16;

/// The arguments of `uploads`.
#[derive(Clone, Debug, clap::Parser)]
pub struct UploadOptions {
    /// The meshdrive binary under test.
    #[arg(long, default_value = "target/release/meshdrive")]
    pub binary: PathBuf,
    /// The declared class of the laptops' site, which also gives its round trip, loss, downlink and NAT.
    #[arg(long, value_enum, default_value = "starlink")]
    link: LinkClass,
    /// Its uplink in Mbit/s during the upload. Several values take turns.
    #[arg(long, value_delimiter = ',', default_value = "15")]
    rates: Vec<f64>,
    /// For how long each of --rates holds.
    #[arg(long, default_value = "8s", value_parser = humantime::parse_duration)]
    rate_period: Duration,
    /// The uplink in Mbit/s while the peers start and probe it. Default: the first of --rates.
    #[arg(long)]
    initial_rate: Option<f64>,
    /// The sites on gigabit fibre besides the laptops' site. With fewer than 3 in all, slow sites have acceptors.
    #[arg(long, default_value_t = 3)]
    fibre_sites: usize,
    /// The laptops that upload at once.
    #[arg(long, default_value_t = 1)]
    laptops: usize,
    /// The files of each laptop.
    #[arg(long, default_value_t = 10)]
    files: usize,
    /// The files' sizes, in turn.
    #[arg(long, value_delimiter = ',', default_value = "3MB")]
    sizes: Vec<ByteSize>,
    /// How the files reach the peer.
    #[arg(long, value_enum, default_value = "put")]
    interface: Interface,
    /// The interval between small saves, and between lease renewals, before and during the upload. Default: none.
    #[arg(long, value_parser = humantime::parse_duration)]
    probe_interval: Option<Duration>,
    /// During the upload, in turn: cut the site off, kill the server that ends its site tunnel, and kill the site's first
    /// server. Each fault lasts this long, and so does the pause before it.
    #[arg(long, value_parser = humantime::parse_duration)]
    fault_duration: Option<Duration>,
    /// The upload is stopped after this time.
    #[arg(long, default_value = "100s", value_parser = humantime::parse_duration)]
    time_limit: Duration,
    /// Seeds the files' bytes and the packet loss.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl UploadOptions {
    async fn launch_fleet(&self) -> Result<Fleet> {
        let upload_bits_per_second = self.initial_rate.unwrap_or(self.rates[0]) * 1e6;
        let mut links = vec![Link { upload_bits_per_second, ..self.link.into() }, LinkClass::Lte.into()];
        links.resize(2 + self.fibre_sites, LinkClass::Fibre.into());
        let server_count = SERVERS_PER_SITE * links.len();
        // The last laptop at the site sends the probes.
        let mut spec = FleetSpec::new(links.len(), server_count, self.laptops + 1);
        let site = spec.sites[WRITER_SITE].name.clone();
        spec.peers[server_count..].iter_mut().for_each(|laptop| laptop.site = site.clone());
        let wan = WanConfig { links, seed: self.seed, ..WanConfig::new(Profile::Field, 0) };
        let fleet = Fleet::provision(&self.binary, spec, LaunchOptions { wan: Some(wan), ..LaunchOptions::default() })?;
        fleet.start_all().await?;
        Ok(fleet)
    }

    /// Writes the files of each of `writers` to a new directory, whose name is also its path on the drive.
    fn write_sources(&self, fleet: &Fleet, writers: &[Peer]) -> Result<Vec<PathBuf>> {
        let mut rng = SmallRng::seed_from_u64(self.seed);
        let mut write_source = |writer: &Peer| {
            let directory = fleet.directory.join("cards").join(&writer.spec.name);
            fs::create_dir_all(&directory)?;
            for (index, size) in self.sizes.iter().cycle().take(self.files).enumerate() {
                let mut content = vec![0; size.as_u64() as usize];
                rng.fill_bytes(&mut content);
                fs::write(directory.join(format!("photo-{index:04}")), content)?;
            }
            Ok(directory)
        };
        writers.iter().map(&mut write_source).collect()
    }

    /// Returns how long the uplink needs for `byte_count` bytes without any header.
    fn compute_copy_time(&self, byte_count: u64) -> Duration {
        let (mut remaining_bits, mut time) = (byte_count as f64 * 8.0, Duration::ZERO);
        for rate in self.rates.iter().cycle().map(|rate| rate * 1e6) {
            if remaining_bits <= rate * self.rate_period.as_secs_f64() {
                return time + Duration::from_secs_f64(remaining_bits / rate);
            }
            remaining_bits -= rate * self.rate_period.as_secs_f64();
            time += self.rate_period;
        }
        time
    }
}

/// Runs one upload on a new fleet, and reads every saved file back at another site. Needs root.
pub async fn measure_uploads(options: &UploadOptions) -> Result<UploadReport> {
    let rates = options.rates.iter().chain(&options.initial_rate);
    ensure!(rates.clone().all(|&rate| rate >= 0.01), "rates are {:?}, expected at least 0.01", Vec::from_iter(rates));
    ensure!(options.fibre_sites > 0 && !options.rate_period.is_zero(), "fibre_sites and rate_period must exceed 0");
    let fleet = options.launch_fleet().await?;
    let wan = fleet.wan.as_ref().context("the fleet has no WAN")?;
    let (servers, laptops) = fleet.peers.split_at(fleet.peers.len() - options.laptops - 1);
    let (writers, reader) = (&laptops[..options.laptops], servers.last().context("the fleet has no server")?);
    let sources = options.write_sources(&fleet, writers)?;
    wait_until_idle(wan).await;
    let prober = Prober::start(&laptops[options.laptops], reader, options.probe_interval).await?;
    let quiet_probes = prober.measure_quiet().await;

    let read_counters = || [WRITER_SITE, METERED_SITE].map(|site| wan.get_counters(site));
    let initial_content_bytes = count_metered_content(&fleet).await?;
    let (initial_counters, start_time) = (read_counters(), Instant::now());
    let upload = join_all(writers.iter().zip(&sources).map(async |(writer, source)| {
        let result = timeout(options.time_limit, options.interface.copy_directory(&fleet, writer, source)).await;
        result.unwrap_or(Ok(())).unwrap_or_else(|error| eprintln!("{}: {error:#}", writer.spec.name));
        start_time.elapsed()
    }));
    let rate_changes = async {
        for rate in options.rates.iter().cycle() {
            wan.set_upload_rate(WRITER_SITE, rate * 1e6);
            sleep(options.rate_period).await;
        }
    };
    let faults = OptionFuture::from(options.fault_duration.map(async |duration| {
        inject_faults(&fleet, duration).await.unwrap_or_else(|error| eprintln!("cannot inject a fault: {error:#}"));
    }));
    let mut duration = Duration::ZERO;
    let upload = async { duration = upload.await.into_iter().max().unwrap_or_default() };
    let busy_probes = prober.measure_during(select(pin!(upload), pin!(join(rate_changes, faults)))).await;
    end_faults(&fleet).await?;
    sleep(DRAIN_TIME).await;
    let final_counters = read_counters();

    let mut report = UploadReport {
        file_count: options.files * options.laptops,
        sent_bytes: final_counters[0].sent_bytes - initial_counters[0].sent_bytes,
        metered_bytes: final_counters[1].received_bytes - initial_counters[1].received_bytes,
        metered_content_bytes: count_metered_content(&fleet).await?.saturating_sub(initial_content_bytes),
        duration,
        quiet_probes,
        busy_probes,
        ..UploadReport::default()
    };
    for (writer, source) in writers.iter().zip(&sources) {
        let metrics = writer.client.get_metrics().await?;
        report.failed_save_count += sum_metric(&metrics, "meshdrive_failed_saves_total").unwrap_or(0.0) as usize;
        let sizes = verify_files(reader, &writer.spec.name, source).await?;
        report.saved_count += sizes.len();
        report.saved_bytes += sizes.iter().sum::<u64>();
    }
    report.copy_time = options.compute_copy_time(report.saved_bytes);
    Ok(report)
}

/// Returns the bytes of the objects that the metered site has received from other sites.
async fn count_metered_content(fleet: &Fleet) -> Result<u64> {
    let mut byte_count = 0.0;
    for peer in fleet.peers.iter().filter(|peer| peer.spec.site == fleet.sites[METERED_SITE].name) {
        let metrics = peer.client.get_metrics().await?;
        byte_count += sum_metric(&metrics, "meshdrive_chunk_received_bytes_total{scope=\"wan\"").unwrap_or(0.0);
    }
    Ok(byte_count as u64)
}

async fn wait_until_idle(wan: &Wan) {
    let deadline = Instant::now() + SETTLING_TIMES.1;
    sleep(SETTLING_TIMES.0).await;
    while Instant::now() < deadline {
        let sent_bytes = wan.get_counters(WRITER_SITE).sent_bytes;
        sleep(IDLE_PERIOD).await;
        if wan.get_counters(WRITER_SITE).sent_bytes - sent_bytes < MAX_IDLE_BYTES {
            return;
        }
    }
}

/// Returns the sizes of the files of `source` that `reader` finds in `directory`. Other bytes are an error.
async fn verify_files(reader: &Peer, directory: &str, source: &std::path::Path) -> Result<Vec<u64>> {
    let verify_file = async |entry: std::io::Result<fs::DirEntry>| {
        let entry = entry?;
        let path = format!("{directory}/{}", entry.file_name().display());
        let file = match reader.client.read(&path).with_consistency(Consistency::Latest).await {
            Err(error) if error.get_code() == Some("not_found") => return Ok(None),
            result => result.with_context(|| format!("cannot read {path}"))?,
        };
        ensure!(file.bytes == fs::read(entry.path())?, "{path} differs from its source");
        Ok(Some(file.bytes.len() as u64))
    };
    let sizes = stream::iter(fs::read_dir(source)?).map(verify_file).buffer_unordered(CONCURRENT_READ_COUNT);
    Ok(sizes.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}
