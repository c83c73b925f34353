//! The drive that a run drives: a fleet started on this machine, or the peers of an inventory.

use std::fs;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use meshdrive_wan::{LinkClass, Profile, WanConfig};
use serde::Serialize;

use crate::client::Client;
use crate::fleet::{ADMIN_MEMBER, Fleet, FleetSpec, LaunchOptions, Peer, PeerKind, PeerSpec};
use crate::inventory::{Inventory, InventoryPeer};

/// The `fibre` profile's uplink of one peer, in bytes a second.
const FIBRE_UPLOAD_LIMIT: f64 = 50e6;
/// A member has two laptops, so that a write can be retried through another peer.
const LAPTOPS_PER_MEMBER: usize = 2;
/// Above the ports of provisioned peers, and below the ephemeral range.
const FIRST_SPARE_PORT: u16 = 31_000;

/// The network between the sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
enum NetworkProfile {
    /// No delay, loss or partitions.
    Loopback,
    /// Emulated: 60 ms round trips, 1 Gbit/s a site and 50 MB/s a peer. Needs root.
    Fibre,
    /// Emulated: fibre, Starlink, LTE and geostationary sites, with loss and NAT. Needs root.
    Field,
}

/// The shape of a new fleet.
#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct FleetOptions {
    /// The meshdrive binary under test.
    #[arg(long, default_value = "target/release/meshdrive")]
    pub binary: PathBuf,
    /// The number of sites.
    #[arg(long, default_value = "3")]
    sites: NonZeroUsize,
    /// The number of servers in all.
    #[arg(long, default_value_t = 6)]
    servers: usize,
    /// The number of laptops in all.
    #[arg(long, default_value_t = 6)]
    laptops: usize,
    /// What each peer may send in a second, such as 50MB. Default: the profile's limit, if it has one.
    #[arg(long)]
    pub upload_limit: Option<ByteSize>,
    /// The number of laptops, from the middle of the list on, that get only a quarter of --upload-limit.
    #[arg(long, default_value_t = 0, requires = "upload_limit")]
    slow_laptops: usize,
    /// The size of each peer's chunk cache. Default: the binary's.
    #[arg(long)]
    cache_quota: Option<ByteSize>,
    /// A top-level line of the fleet file, such as chunk_size=4096. May be repeated.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<String>,
}

impl FleetOptions {
    pub(crate) fn build_spec(&self) -> Result<FleetSpec> {
        let mut spec = FleetSpec::new(self.sites.get(), self.servers, self.laptops);
        for setting in &self.settings {
            let table: toml::Table = setting.parse().with_context(|| format!("--set {setting} is not TOML"))?;
            spec.extra.extend(table);
        }
        for (index, laptop) in spec.peers[self.servers..].iter_mut().enumerate() {
            laptop.member = format!("user-{}", index / LAPTOPS_PER_MEMBER);
        }
        for peer in &mut spec.peers {
            peer.upload_limit = self.upload_limit.map(|limit| limit.0);
            peer.cache_quota = self.cache_quota.map(|quota| quota.0);
        }
        for laptop in spec.peers.iter_mut().skip(self.servers + self.laptops / 2).take(self.slow_laptops) {
            laptop.upload_limit = laptop.upload_limit.map(|limit| limit.div_ceil(4));
        }
        Ok(spec)
    }
}

/// Which drive to run against.
#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct DeploymentOptions {
    /// The fleet to start.
    #[command(flatten)]
    #[serde(flatten)]
    pub fleet: FleetOptions,
    /// The network between the sites.
    #[arg(long, value_enum, default_value_t = NetworkProfile::Loopback, ignore_case = true)]
    profile: NetworkProfile,
    /// Multiplies every bandwidth of the profile.
    #[arg(long, default_value_t = 1.0)]
    pub rate_scale: f64,
    /// Use the running peers in this file, as written by `provision`, instead of starting a fleet.
    #[arg(long, conflicts_with_all = ["binary", "sites", "servers", "laptops", "settings", "profile", "rate_scale"])]
    inventory: Option<PathBuf>,
    /// Keep the record, logs and data here. Default: a temporary directory, which is kept only after a failure.
    #[arg(long)]
    output: Option<PathBuf>,
    /// Seeds the load, the faults and packet loss.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of servers that a local fleet reserves for joining later.
    #[arg(skip)]
    #[serde(skip)]
    pub spare_count: u16,
}

/// A peer as its clients see it.
pub(crate) struct Endpoint {
    pub name: String,
    pub member: String,
    pub site: String,
    pub link: LinkClass,
    pub kind: PeerKind,
    pub client: Client,
}

/// A running drive.
pub(crate) struct Deployment {
    /// For a local fleet, in the order of its peers.
    pub endpoints: Vec<Endpoint>,
    /// `None` if the peers run elsewhere.
    pub fleet: Option<Fleet>,
    pub output_directory: PathBuf,
}

impl Deployment {
    pub fn get_fleet(&self) -> Result<&Fleet> {
        self.fleet.as_ref().context("the peers of an inventory cannot be controlled from here")
    }
}

impl DeploymentOptions {
    /// Starts or connects to the drive, and calls `run`. A peer that exits by itself fails the run.
    pub(crate) async fn run_with_deployment(&self, run: impl AsyncFnOnce(Arc<Deployment>) -> Result<()>) -> Result<()> {
        let directory = match &self.output {
            Some(directory) => directory.clone(),
            None => tempfile::Builder::new().prefix("meshdrive-testbed-").tempdir()?.keep(),
        };
        fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        eprintln!("output directory: {}", directory.display());
        let result = async {
            let deployment = Arc::new(self.start_deployment(directory.clone()).await?);
            let result = run(deployment.clone()).await;
            deployment.fleet.iter().flat_map(|fleet| &fleet.peers).try_for_each(Peer::ensure_not_crashed)?;
            deployment.fleet.iter().try_for_each(Fleet::kill_all)?;
            result
        };
        result.await.with_context(|| format!("seed {} failed; see the logs in {}", self.seed, directory.display()))?;
        if self.output.is_none() {
            fs::remove_dir_all(&directory)?;
        }
        Ok(())
    }

    async fn start_deployment(&self, output_directory: PathBuf) -> Result<Deployment> {
        crate::fleet::raise_descriptor_limit()?;
        if let Some(path) = &self.inventory {
            let endpoints = Inventory::read_file(path)?.peers.into_iter().map(|peer| {
                let InventoryPeer { name, member, site, link, kind, api, token } = peer;
                Ok(Endpoint { name, member, site, link, kind, client: Client::from_address(&api, Some(&token))? })
            });
            let endpoints: Vec<_> = endpoints.collect::<Result<_>>()?;
            ensure!(!endpoints.is_empty(), "the inventory {} has no peers", path.display());
            return Ok(Deployment { endpoints, fleet: None, output_directory });
        }

        let mut fleet = self.provision_fleet(output_directory.clone())?;
        fleet.start_all().await?;
        for index in 0..self.spare_count {
            let template = fleet.peers[usize::from(index)].spec.clone();
            let listen = SocketAddr::new(template.listen.parse::<SocketAddr>()?.ip(), FIRST_SPARE_PORT + index);
            let (name, member) = (format!("spare-{index}"), ADMIN_MEMBER.to_owned());
            let spec =
                PeerSpec { name, member, kind: PeerKind::Server, listen: listen.to_string(), api: None, ..template };
            fleet.peers.push(fleet.adopt_peer(spec)?);
        }
        let endpoints = fleet.peers.iter().map(|peer| {
            let PeerSpec { name, member, site, kind, .. } = peer.spec.clone();
            let link = fleet.sites.iter().find(|spec| spec.name == site).map_or(LinkClass::Fibre, |spec| spec.link);
            Endpoint { name, member, site, link, kind, client: peer.client.clone() }
        });
        Ok(Deployment { endpoints: endpoints.collect(), fleet: Some(fleet), output_directory })
    }

    fn provision_fleet(&self, directory: PathBuf) -> Result<Fleet> {
        let mut spec = self.fleet.build_spec()?;
        let (profile, upload_limit) = match self.profile {
            NetworkProfile::Loopback => (None, None),
            NetworkProfile::Fibre => (Some(Profile::Fibre), Some((FIBRE_UPLOAD_LIMIT * self.rate_scale) as u64)),
            NetworkProfile::Field => (Some(Profile::Field), None),
        };
        for peer in &mut spec.peers {
            peer.upload_limit = peer.upload_limit.or(upload_limit);
        }
        let wan = profile.map(|profile| WanConfig { seed: self.seed, ..WanConfig::new(profile, spec.sites.len()) });
        let options = LaunchOptions { directory: Some(directory), wan, ..LaunchOptions::default() };
        Fleet::provision(&self.fleet.binary, spec, options)
    }
}
