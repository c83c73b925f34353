//! The drive that a run drives: a fleet started on this machine, or the peers of an inventory.

use std::fs;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::client::Client;
use crate::fleet::{ADMIN_MEMBER, Fleet, FleetSpec, LaunchOptions, Peer, PeerKind, PeerSpec};
use crate::link_options::LinkOptions;
use crate::wan::{Link, LinkClass, Profile, WanConfig};

/// The `fibre` profile's uplink of one peer, in bytes a second.
const FIBRE_UPLOAD_LIMIT: f64 = 50e6;
/// A member has two laptops, so that a write can be retried through another peer.
const LAPTOPS_PER_MEMBER: usize = 2;
/// Above the ports of provisioned peers, and below the ephemeral range.
const FIRST_SPARE_PORT: u16 = 31_000;

/// The laptop that [`DeploymentOptions::has_slow_laptop`] adds. It is the only peer of a member of the same name.
pub(crate) const SLOW_LAPTOP_NAME: &str = "slow-laptop";
const SLOW_LAPTOP_UPLOAD_LIMIT: u64 = 400_000;

/// The laptop that [`DeploymentOptions::has_admin_laptop`] adds.
pub(crate) const ADMIN_LAPTOP_NAME: &str = "admin-laptop";

/// The site of the servers that [`DeploymentOptions::has_procedure_spares`] reserves. It shares the first site's link.
pub(crate) const NEW_SITE_NAME: &str = "new-site";
const NEW_SITE_SERVER_COUNT: usize = 2;

/// The peers of a running drive.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Inventory {
    #[serde(rename = "peer")]
    pub peers: Vec<InventoryPeer>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct InventoryPeer {
    pub name: String,
    pub member: String,
    pub site: String,
    pub link: LinkClass,
    pub kind: PeerKind,
    /// `host:port` of the TCP listener.
    pub api: String,
    pub token: String,
}

impl Inventory {
    pub fn read_file(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read the inventory {}", path.display()))?;
        toml::from_str(&text).with_context(|| format!("cannot parse the inventory {}", path.display()))
    }
}

/// Returns the name of the spare that can replace the laptop `name`.
pub(crate) fn format_replacement_name(name: &str) -> String {
    format!("{name}-replacement")
}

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
    /// The number of servers, from the end of the list, that share the host of the first server at their site.
    #[arg(long, default_value_t = 0)]
    pub shared_hosts: usize,
    /// What each peer may send in a second, such as 50MB. Default: the profile's limit, if it has one.
    #[arg(long)]
    pub upload_limit: Option<ByteSize>,
    /// The number of laptops, from the middle of the list on, that get only a quarter of --upload-limit.
    #[arg(long, default_value_t = 0, requires = "upload_limit")]
    slow_laptops: usize,
    /// Gives each laptop but the first between 70% and 130% of --upload-limit.
    #[arg(long, requires = "upload_limit")]
    uneven_laptops: bool,
    /// The size of each peer's chunk cache. Default: the binary's.
    #[arg(long)]
    cache_quota: Option<ByteSize>,
    /// A top-level line of the fleet file, such as chunk_size=4096. May be repeated.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<String>,
    /// See [`PeerSpec::min_record_lifetime`].
    #[arg(skip)]
    pub min_record_lifetime: Option<Duration>,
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
        for index in self.servers.saturating_sub(self.shared_hosts)..self.servers {
            spec.peers[index].host = Some(spec.peers[index % self.sites].name.clone());
        }
        for peer in &mut spec.peers {
            peer.upload_limit = self.upload_limit.map(|limit| limit.0);
            peer.cache_quota = self.cache_quota.map(|quota| quota.0);
            peer.min_record_lifetime = self.min_record_lifetime;
        }
        for (laptop, index) in spec.peers[self.servers..].iter_mut().zip(1..).filter(|_| self.uneven_laptops) {
            laptop.upload_limit = laptop.upload_limit.map(|limit| limit * (7 + index * 3 % 7) / 10);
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
    /// The percentage of packets that are lost between any two sites, in each direction. Default: the profile's.
    #[arg(long)]
    loss_percent: Option<f64>,
    #[command(flatten)]
    #[serde(flatten)]
    links: LinkOptions,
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
    /// The binary that provisions a local fleet and first runs its peers, if that is not `--binary`.
    #[arg(skip)]
    #[serde(skip)]
    pub first_binary: Option<PathBuf>,
    /// Whether a local fleet also reserves a replacement for each laptop, and the servers of a new site.
    #[arg(skip)]
    #[serde(skip)]
    pub has_procedure_spares: bool,
    /// Whether a local fleet has one more laptop, with a slow uplink.
    #[arg(skip)]
    #[serde(skip)]
    pub has_slow_laptop: bool,
    /// Whether a local fleet has one more laptop, of the admin.
    #[arg(skip)]
    #[serde(skip)]
    pub has_admin_laptop: bool,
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
    /// Returns the emulated link of the endpoint `index`, or else that of its class.
    pub fn get_link(&self, index: usize) -> Link {
        let wan_site = self.fleet.as_ref().and_then(|fleet| fleet.peers[index].get_wan_site());
        wan_site.map_or(self.endpoints[index].link.into(), |(wan, site)| wan.get_link(site))
    }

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
        fleet.binary.clone_from(&self.fleet.binary);
        self.reserve_spares(&mut fleet)?;
        let endpoints = fleet.peers.iter().map(|peer| {
            let PeerSpec { name, member, site, kind, .. } = peer.spec.clone();
            let link = peer.get_wan_site().map_or(LinkClass::Fibre, |(wan, site)| wan.get_link(site).class);
            Endpoint { name, member, site, link, kind, client: peer.client.clone() }
        });
        Ok(Deployment { endpoints: endpoints.collect(), fleet: Some(fleet), output_directory })
    }

    /// Adds stopped peers without a data directory, which can join later.
    fn reserve_spares(&self, fleet: &mut Fleet) -> Result<()> {
        let mut ports = FIRST_SPARE_PORT..;
        let mut add_spare = |template_index: usize, name: String, site: Option<&str>| {
            let template = fleet.peers[template_index].spec.clone();
            let port = ports.next().context("no port is left")?;
            let listen = SocketAddr::new(template.listen.parse::<SocketAddr>()?.ip(), port).to_string();
            let mut spare = fleet.adopt_peer(PeerSpec { name, host: None, listen, api: None, ..template })?;
            spare.spec.site = site.unwrap_or(&spare.spec.site).to_owned();
            fleet.peers.push(spare);
            anyhow::Ok(())
        };
        for index in 0..usize::from(self.spare_count) {
            add_spare(index % self.fleet.servers, format!("spare-{index}"), None)?;
        }
        if self.has_procedure_spares {
            for index in 0..self.fleet.laptops {
                add_spare(self.fleet.servers + index, format_replacement_name(&format!("laptop-{index}")), None)?;
            }
            for index in 0..NEW_SITE_SERVER_COUNT {
                add_spare(0, format!("{NEW_SITE_NAME}-{index}"), Some(NEW_SITE_NAME))?;
            }
        }
        Ok(())
    }

    fn provision_fleet(&self, directory: PathBuf) -> Result<Fleet> {
        let laptops = self.fleet.laptops + usize::from(self.has_admin_laptop) + usize::from(self.has_slow_laptop);
        let mut spec = FleetOptions { laptops, ..self.fleet.clone() }.build_spec()?;
        if self.has_admin_laptop {
            let laptop = &mut spec.peers[self.fleet.servers + self.fleet.laptops];
            (laptop.name, laptop.member) = (ADMIN_LAPTOP_NAME.to_owned(), ADMIN_MEMBER.to_owned());
        }
        if let Some(laptop) = spec.peers.last_mut().filter(|_| self.has_slow_laptop) {
            (laptop.name, laptop.member) = (SLOW_LAPTOP_NAME.to_owned(), SLOW_LAPTOP_NAME.to_owned());
            laptop.upload_limit = Some(SLOW_LAPTOP_UPLOAD_LIMIT);
        }
        let (profile, upload_limit) = match self.profile {
            NetworkProfile::Loopback => (None, None),
            NetworkProfile::Fibre => (Some(Profile::Fibre), Some((FIBRE_UPLOAD_LIMIT * self.rate_scale) as u64)),
            NetworkProfile::Field => (Some(Profile::Field), None),
        };
        for peer in &mut spec.peers {
            peer.upload_limit = peer.upload_limit.or(upload_limit);
        }
        let mut wan = profile.map(|profile| WanConfig { seed: self.seed, ..WanConfig::new(profile, spec.sites.len()) });
        if let Some(loss_percent) = self.loss_percent {
            // A packet crosses the links of two sites.
            let loss_probability = 1.0 - (1.0 - loss_percent / 100.0).sqrt();
            let links = &mut wan.as_mut().context("--loss-percent needs --profile fibre or field")?.links;
            links.iter_mut().for_each(|link| link.loss_probability = loss_probability);
        }
        let wan = wan.map(|config| self.links.apply_to(config));
        let has_undeclared_links = self.links.undeclared_links;
        let options =
            LaunchOptions { directory: Some(directory), wan, has_undeclared_links, ..LaunchOptions::default() };
        Fleet::provision(self.first_binary.as_ref().unwrap_or(&self.fleet.binary), spec, options)
    }
}
