//! A fleet with a home, and an outage of its uplink that needs no root.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};

use super::{Fleet, FleetSpec, Peer, PeerKind};
use crate::client::Method;
use crate::retry_until_ok;

/// The name of the volume of [`Fleet::launch_with_home`], and of its site.
pub const HOME: &str = "camp";
/// Only detects hangs.
const CREATION_TIMEOUT: Duration = Duration::from_secs(120);

impl FleetSpec {
    /// Describes 8 hash shards, `server-0` to `server-4` and `laptop-0` at 3 sites, and at the site [`HOME`]
    /// `home_server_count` further servers, `laptop-1` and `laptop-2`.
    pub fn for_home(home_server_count: usize) -> Self {
        let mut spec = Self::new(4, 5 + home_server_count, 3);
        spec.extra.insert("shard_count".to_owned(), 8.into());
        spec.sites[3].name = HOME.to_owned();
        let (server_count, sites) = (5 + home_server_count, &spec.sites);
        for (index, peer) in spec.peers.iter_mut().enumerate() {
            let is_remote = index < 5 || index == server_count;
            peer.site = sites[if is_remote { index % 3 } else { 3 }].name.clone();
        }
        // As at a field site, its servers are no acceptors of the hash shards or of the roster.
        spec.sites[3].inbound = false;
        spec
    }
}

impl Fleet {
    /// Launches `spec`, which comes from [`FleetSpec::for_home`], and creates the volume [`HOME`].
    pub async fn launch_with_home(binary: impl AsRef<Path>, spec: FleetSpec) -> Result<Self> {
        let fleet = Self::launch(binary, spec).await?;
        fleet.create_volume(HOME, Some(HOME)).await?;
        Ok(fleet)
    }

    /// Creates the volume `name`, and returns when every peer has read its root directory.
    pub async fn create_volume(&self, name: &str, home: Option<&str>) -> Result<()> {
        let request = json!({"name": name, "home": home});
        let build_call = || self.peers[0].client.build_call::<Value>(Method::POST, "/v1/volumes").with_json(&request);
        build_call().with_timeout(CREATION_TIMEOUT).await?;
        for peer in &self.peers {
            retry_until_ok(CREATION_TIMEOUT, || peer.client.list_directory(name).into_future()).await?;
        }
        Ok(())
    }

    /// Returns the peers of `kind` at `site`.
    pub fn list_site_peers(&self, site: &str, kind: PeerKind) -> Vec<&Peer> {
        self.peers.iter().filter(|peer| peer.spec.site == site && peer.spec.kind == kind).collect()
    }

    /// Pauses the started peers for whose site `is_paused` holds, and resumes the others. To those, it looks like an outage.
    pub fn pause_sites(&self, is_paused: impl Fn(&str) -> bool) -> Result<()> {
        let (paused, running): (Vec<_>, Vec<_>) =
            self.peers.iter().filter(|peer| peer.get_pid().is_ok()).partition(|peer| is_paused(&peer.spec.site));
        paused.iter().try_for_each(|peer| peer.pause())?;
        paused.iter().try_for_each(|peer| peer.wait_until_stopped())?;
        running.iter().try_for_each(|peer| peer.resume())
    }
}
