//! Provisions a drive and runs each of its peers as a process on this machine.

mod homes;
mod peer;
mod process_group;
mod spec;

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
pub use homes::HOME;
use peer::Spawner;
pub use peer::{Peer, ResourceUsage};
use process_group::ProcessGroup;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
pub(crate) use spec::FIRST_PORT;
pub use spec::{ADMIN_MEMBER, FleetSpec, PeerKind, PeerSpec, SiteSpec};
use tempfile::TempDir;

use crate::wan::{Wan, WanConfig};

/// If this environment variable is set, a fleet's temporary directory, with its logs, is not deleted.
const KEEP_VARIABLE: &str = "MESHDRIVE_TESTBED_KEEP";

/// How to run a fleet's processes.
#[derive(Clone, Debug, Default)]
pub struct LaunchOptions {
    /// Where data directories and logs go. Default: a temporary directory that is deleted with the fleet.
    pub directory: Option<PathBuf>,
    /// By peer name, a command that `exec`s the binary, such as `env NAME=VALUE`.
    pub wrappers: HashMap<String, Vec<OsString>>,
    /// Runs the peers behind an emulated WAN with one link for each site. Needs root.
    pub wan: Option<WanConfig>,
    /// Whether the fleet file gives every site the default `link` and `inbound`, whatever its emulated link.
    pub has_undeclared_links: bool,
}

/// The peers of one drive. Dropping it kills them all, and so does the end of this process.
pub struct Fleet {
    /// In the order of the [`FleetSpec`]: servers first.
    pub peers: Vec<Peer>,
    /// Holds `fleet.toml`, and under `peers/` each peer's data directory and log.
    pub directory: PathBuf,
    /// The `meshdrive` binary.
    pub binary: PathBuf,
    /// The emulated WAN, whose site indexes are those of [`Self::sites`].
    pub wan: Option<Arc<Wan>>,
    /// The sites of the fleet file.
    pub sites: Vec<SiteSpec>,
    wrappers: HashMap<String, Vec<OsString>>,
    process_group: Arc<ProcessGroup>,
    /// Declared last, so that it is deleted after the peers have exited.
    _temporary_directory: Option<TempDir>,
}

impl Fleet {
    /// Provisions `spec` in a temporary directory, starts every peer and waits until all are ready.
    pub async fn launch(binary: impl AsRef<Path>, spec: FleetSpec) -> Result<Self> {
        let fleet = Self::provision(binary, spec, LaunchOptions::default())?;
        fleet.start_all().await?;
        Ok(fleet)
    }

    /// Writes the fleet file and runs `cluster init`. Starts no peer.
    pub fn provision(binary: impl AsRef<Path>, mut spec: FleetSpec, options: LaunchOptions) -> Result<Self> {
        raise_descriptor_limit()?;
        let (directory, temporary_directory) = match options.directory {
            Some(directory) => (directory, None),
            None => {
                let keep = std::env::var_os(KEEP_VARIABLE).is_some();
                let temporary = tempfile::Builder::new().prefix("meshdrive-fleet-").disable_cleanup(keep).tempdir()?;
                (temporary.path().to_owned(), Some(temporary))
            }
        };
        let wan = options.wan.map(Wan::start).transpose()?.map(Arc::new);
        if let Some(wan) = &wan {
            spec.attach_to_wan(wan, options.has_undeclared_links)?;
        }
        initialize_cluster(binary.as_ref(), &spec, &directory)?;
        let mut fleet = Self {
            peers: Vec::new(),
            directory,
            binary: binary.as_ref().to_owned(),
            wan,
            sites: spec.sites,
            wrappers: options.wrappers,
            process_group: Arc::new(ProcessGroup::new()?),
            _temporary_directory: temporary_directory,
        };
        fleet.peers = spec.peers.into_iter().map(|peer| fleet.adopt_peer(peer)).collect::<Result<_>>()?;
        Ok(fleet)
    }

    /// Returns the data directory of the peer `name`, which need not exist yet.
    pub fn get_data_directory(&self, name: &str) -> PathBuf {
        get_peers_directory(&self.directory).join(name)
    }

    /// Returns a stopped handle for a peer that was provisioned in [`Self::get_data_directory`], as by `join`.
    pub fn adopt_peer(&self, spec: PeerSpec) -> Result<Peer> {
        let wrapper = self.wrappers.get(&spec.name).into_iter().flatten().cloned();
        let spawner = Spawner {
            command_prefix: Vec::from_iter(wrapper.chain([self.binary.clone().into()])).into(),
            process_group: self.process_group.clone(),
            wan_site: self.wan.clone().zip(self.sites.iter().position(|site| site.name == spec.site)),
        };
        let data_directory = self.get_data_directory(&spec.name);
        Peer::new(spec, data_directory, spawner)
    }

    /// Starts every peer and waits until all are ready. Laptops start once the servers are ready.
    pub async fn start_all(&self) -> Result<()> {
        for kind in [PeerKind::Server, PeerKind::Laptop] {
            let peers: Vec<_> = self.peers.iter().filter(|peer| peer.spec.kind == kind).collect();
            peers.iter().try_for_each(|peer| peer.start())?;
            for peer in peers {
                peer.wait_until_ready().await?;
            }
        }
        Ok(())
    }

    /// Sends SIGKILL to every peer.
    pub fn kill_all(&self) -> Result<()> {
        self.peers.iter().try_for_each(Peer::kill)
    }

    /// Waits until every peer is ready.
    pub async fn wait_until_ready(&self) -> Result<()> {
        for peer in &self.peers {
            peer.wait_until_ready().await?;
        }
        Ok(())
    }
}

/// Runs `command` and returns its standard output. A non-zero exit is an error that quotes its standard error.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed ({}): {stderr}", output.status);
    Ok(String::from_utf8(output.stdout)?)
}

/// Writes `directory/fleet.toml` and has `binary` provision it under `directory/peers`.
pub(crate) fn initialize_cluster(binary: &Path, spec: &FleetSpec, directory: &Path) -> Result<()> {
    let fleet_file = directory.join("fleet.toml");
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    fs::write(&fleet_file, toml::to_string(spec)?)?;
    let mut command = Command::new(binary);
    command.args(["cluster", "init"]).arg(fleet_file).arg("--output").arg(get_peers_directory(directory));
    run_command(&mut command).map(drop)
}

pub(crate) fn get_peers_directory(fleet_directory: &Path) -> PathBuf {
    fleet_directory.join("peers")
}

pub(crate) fn read_token(data_directory: &Path) -> Result<String> {
    let path = data_directory.join("api-token");
    Ok(fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?.trim().to_owned())
}

/// The clients of a large fleet need more than the usual soft limit of 1,024 descriptors.
pub(crate) fn raise_descriptor_limit() -> Result<()> {
    let limit = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?)
}
