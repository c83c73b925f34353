//! Reads copies back and compares every byte, in the benchmark's own process or on the host of their peers.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt};

use crate::client::{Client, sum_metric};
use crate::deployment::Inventory;
use crate::fleet::PeerKind;
use crate::large_file::LargeFile;

const VERIFICATION_CONCURRENCY: usize = 8;
/// A run creates an empty file and then rewrites it.
const REWRITE_VERSION: u64 = 2;

/// The arguments of `verify-copies`.
#[derive(Clone, Debug, clap::Args)]
pub struct VerifyCopiesOptions {
    /// The inventory of the run.
    #[arg(long)]
    inventory: PathBuf,
    /// The host whose laptops are verified, as named in the inventory.
    #[arg(long)]
    host: String,
    /// The ID that `fan-out` printed or was given.
    #[arg(long)]
    run_id: u32,
    /// The size of the file.
    #[arg(long, default_value = "2GB")]
    size: ByteSize,
    /// Names of laptops that failed during the run, separated by commas.
    #[arg(long, value_delimiter = ',')]
    failing_peers: Vec<String>,
}

/// The file of one run.
#[derive(Clone)]
pub(super) struct RunFile {
    pub path: String,
    pub content: LargeFile,
}

impl RunFile {
    pub fn new(run_id: u32, size: ByteSize) -> Self {
        Self { path: format!("{run_id}/fan-out/survey.las"), content: LargeFile::from_seed(size.0, run_id.into()) }
    }

    /// Verifies the copy of each named peer, and prints their number.
    pub async fn verify_copies(&self, peers: Vec<(String, Client)>) -> Result<()> {
        let verifications = futures::stream::iter(peers).map(async |(name, client)| {
            tokio::spawn(self.clone().verify_copy(client)).await?.with_context(|| format!("on {name}"))
        });
        let verified: Vec<()> = verifications.buffer_unordered(VERIFICATION_CONCURRENCY).try_collect().await?;
        println!("copies verified: {}", verified.len());
        Ok(())
    }

    /// Fails if a byte differs, or if the peer first has to fetch one.
    async fn verify_copy(self, client: Client) -> Result<()> {
        let count_received_bytes = async || {
            sum_metric(&client.get_metrics().await?, "meshdrive_chunk_received_bytes_total")
                .context("the peer does not export meshdrive_chunk_received_bytes_total")
        };
        let earlier_bytes = count_received_bytes().await?;
        self.content
            .verify_response(client.read(&self.path).with_version(REWRITE_VERSION).open_stream().await?)
            .await?;
        let fetched_bytes = count_received_bytes().await? - earlier_bytes;
        ensure!(fetched_bytes == 0.0, "the copy was incomplete: the peer fetched {fetched_bytes} bytes to read it");
        Ok(())
    }
}

/// Verifies the copies on one host. Run on that host, it sends no content over the network.
pub async fn verify_host_copies(options: &VerifyCopiesOptions) -> Result<()> {
    let mut peers = Inventory::read_file(&options.inventory)?.peers;
    peers.retain(|peer| peer.api.rsplit_once(':').is_some_and(|(host, _)| host == options.host));
    ensure!(!peers.is_empty(), "the inventory has no peer on the host {}", options.host);
    peers.retain(|peer| peer.kind == PeerKind::Laptop && !options.failing_peers.contains(&peer.name));
    let clients = peers.into_iter().map(|peer| Ok((peer.name, Client::from_address(&peer.api, Some(&peer.token))?)));
    RunFile::new(options.run_id, options.size).verify_copies(clients.collect::<Result<_>>()?).await
}
