//! Drives on other machines: provisioning from a list of hosts, and the inventory of their API endpoints.

use std::collections::HashMap;
use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};

use crate::deployment::{FleetOptions, Inventory, InventoryPeer};
use crate::fleet;
use crate::fleet::{FIRST_PORT, FleetSpec};

/// The arguments of `provision`.
#[derive(Clone, Debug, clap::Args)]
pub struct ProvisionOptions {
    /// Host names, separated by commas. Host `n` is at site `n` modulo --sites. A repeated name puts several
    /// hosts on one machine.
    #[arg(long, required = true, value_delimiter = ',')]
    hosts: Vec<String>,
    /// Receives fleet.toml, inventory.toml, peers/PEER/ and hosts/HOST, which lists that host's peers.
    #[arg(long)]
    output: PathBuf,
    #[command(flatten)]
    fleet: FleetOptions,
}

/// Provisions a drive for `options.hosts`. Starts nothing.
pub fn provision_hosts(options: &ProvisionOptions) -> Result<()> {
    let mut spec = options.fleet.build_spec()?;
    assign_hosts(&mut spec, &options.hosts)?;
    fleet::initialize_cluster(&options.fleet.binary, &spec, &options.output)?;

    let hosts_directory = options.output.join("hosts");
    fs::create_dir_all(&hosts_directory)?;
    for host in &options.hosts {
        let peers = spec
            .peers
            .iter()
            .filter(|peer| peer.advertise.iter().any(|address| address.starts_with(&format!("{host}:"))));
        fs::write(hosts_directory.join(host), peers.map(|peer| peer.name.clone() + "\n").collect::<String>())?;
    }

    let links: HashMap<_, _> = spec.sites.iter().map(|site| (&site.name, site.link)).collect();
    let peers = spec.peers.into_iter().map(|peer| {
        let token = fleet::read_token(&fleet::get_peers_directory(&options.output).join(&peer.name))?;
        let (link, api) = (links[&peer.site], peer.advertise.unwrap_or(peer.listen));
        Ok(InventoryPeer { name: peer.name, member: peer.member, site: peer.site, link, kind: peer.kind, api, token })
    });
    let inventory = Inventory { peers: peers.collect::<Result<_>>()? };
    let path = options.output.join("inventory.toml");
    let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
    Ok(file.write_all(toml::to_string(&inventory)?.as_bytes())?)
}

/// Distributes each site's peers round-robin over that site's hosts. A peer uses one port number for QUIC and HTTP.
fn assign_hosts(spec: &mut FleetSpec, hosts: &[String]) -> Result<()> {
    let site_count = spec.sites.len();
    ensure!(hosts.len() >= site_count, "{site_count} sites need at least as many hosts, got {}", hosts.len());
    let mut next_ports = HashMap::new();
    for (site_index, site) in spec.sites.iter().enumerate() {
        let site_hosts: Vec<_> = hosts.iter().enumerate().skip(site_index).step_by(site_count).collect();
        for (index, peer) in spec.peers.iter_mut().filter(|peer| peer.site == site.name).enumerate() {
            let (host_index, host) = site_hosts[index % site_hosts.len()];
            let port = *next_ports.entry(host).and_modify(|port| *port += 1).or_insert(FIRST_PORT);
            peer.host = Some(format!("host-{host_index}"));
            peer.listen = format!("0.0.0.0:{port}");
            peer.api = Some(peer.listen.clone());
            peer.advertise = Some(format!("{host}:{port}"));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_of_a_site_get_different_hosts_and_peers_of_a_host_different_ports() {
        let mut spec = FleetSpec::new(2, 4, 2);
        assign_hosts(&mut spec, &["a", "b", "c", "d"].map(String::from)).unwrap();
        let addresses: Vec<_> = spec.peers.iter().map(|peer| peer.advertise.as_deref().unwrap()).collect();
        assert_eq!(addresses, ["a:7400", "b:7400", "c:7400", "d:7400", "a:7401", "b:7401"]);
        assert!(assign_hosts(&mut spec, &["a".to_owned()]).is_err());
    }

    #[test]
    fn repeated_name_is_a_further_host_on_the_same_machine() {
        let mut spec = FleetSpec::new(1, 2, 0);
        assign_hosts(&mut spec, &["a", "a"].map(String::from)).unwrap();
        let addresses: Vec<_> = spec.peers.iter().map(|peer| peer.advertise.as_deref().unwrap()).collect();
        assert_eq!(addresses, ["a:7400", "a:7401"]);
        assert_ne!(spec.peers[0].host, spec.peers[1].host);
    }
}
