//! Reports which servers this peer reaches, and by which routes.

use futures::future::join_all;
use meshdrive_consensus::membership::{create_problem, format_peer_names};
use meshdrive_core::interface::{DialResult, LinkRate, Problem, Route, ServerConnectivity, SiteConnectivity};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::{Peer, Roster};
use meshdrive_net::{LinkProtocol, ServerDiagnosis, ServerRoute};

use crate::Node;

fn convert_link_protocol(link_protocol: LinkProtocol) -> Route {
    match link_protocol {
        LinkProtocol::Udp => Route::Direct,
        LinkProtocol::Tls => Route::DirectTls,
    }
}

fn describe_server(roster: &Roster, server: &Peer, diagnosis: ServerDiagnosis) -> ServerConnectivity {
    let (route, relay) = match diagnosis.reply {
        Ok((ServerRoute::Local, _)) => (Route::Local, None),
        Ok((ServerRoute::Direct(link_protocol), _)) => (convert_link_protocol(link_protocol), None),
        Ok((ServerRoute::Relayed(relay), _)) => (Route::Relayed, relay),
        Err(_) => (Route::Unreachable, None),
    };
    let dials = diagnosis.dials.into_iter().map(|(link_protocol, result)| DialResult {
        route: convert_link_protocol(link_protocol),
        error: result.err().map(|error| error.to_string()),
    });
    ServerConnectivity {
        name: server.name.clone(),
        address: server.address.clone(),
        route,
        relay: relay.and_then(|relay| Some(roster.get_peer(relay)?.name.clone())),
        error: diagnosis.reply.err(),
        dials: dials.collect(),
    }
}

impl Node {
    /// Tests the routes to all servers at once.
    pub(crate) async fn check_sites(&self) -> Vec<SiteConnectivity> {
        let roster = self.roster.get_roster();
        let mut servers: Vec<&Peer> = roster.iterate_servers().collect();
        servers.sort_by_cached_key(|server| server.site);
        let sites = servers.chunk_by(|left, right| left.site == right.site);
        join_all(Vec::from_iter(sites.map(|servers| self.check_site(&roster, servers)))).await
    }

    /// `servers` is not empty.
    async fn check_site(&self, roster: &Roster, servers: &[&Peer]) -> SiteConnectivity {
        let diagnoses = join_all(servers.iter().map(|server| self.network.check_server(server))).await;
        let [upload_rate, download_rate] = [0, 1].map(|direction| {
            let rate = diagnoses.iter().find_map(|diagnosis| diagnosis.reply.as_ref().ok()?.1[direction]);
            rate.map(|(bytes_per_second, is_limit)| LinkRate { bytes_per_second, is_lower_bound: !is_limit })
        });
        let results = servers.iter().zip(diagnoses);
        let mut results: Vec<_> =
            results.map(|(server, diagnosis)| (server.id, describe_server(roster, server, diagnosis))).collect();
        results.sort_by_cached_key(|(_, result)| result.route);
        let (best_server, route) = (results[0].0, results[0].1.route);
        let round_trip = self.environment.transport.get_round_trip_time(best_server);
        SiteConnectivity {
            name: roster.get_site(servers[0]).name.clone(),
            route,
            round_trip_ms: round_trip.filter(|_| route != Route::Unreachable).map(|time| time.as_micros() as f64 / 1e3),
            upload_rate,
            download_rate,
            servers: results.into_iter().map(|(_, result)| result).collect(),
        }
    }

    /// Names the peers that run, but cannot connect until they are upgraded. They may not show that themselves.
    pub(crate) fn check_peer_versions(&self, roster: &Roster) -> Option<Problem> {
        let peers = Some(self.network.list_obsolete_peers()).filter(|peers| !peers.is_empty())?;
        let detail =
            format!("these peers run a release whose wire protocol is too old: {}", format_peer_names(roster, peers));
        let remedy = "Upgrade meshdrive on them. They keep their data, so do not remove them as lost.";
        Some(create_problem("peers_outdated", detail, remedy))
    }

    pub(crate) fn check_servers(&self, roster: &Roster) -> Option<Problem> {
        let other_servers = roster.iterate_servers().filter(|server| server.id != self.directory.peer_id);
        let (live_servers, servers): (Vec<_>, Vec<_>) =
            other_servers.partition(|server| self.liveness.is_live(server.id));
        let describe_error = |server: &&Peer| {
            let error = self.network.get_connection_error(server.id)?;
            Some(format!("; the last error for {} was: {error}", server.name))
        };
        let detail = format!(
            "{} servers are unreachable: {}{}",
            servers.len(),
            format_peer_names(roster, servers.iter().map(|server| server.id)),
            servers.iter().find_map(describe_error).unwrap_or_default()
        );
        // Only a reachable server beside an unreachable one suggests that the network is not the cause.
        let has_live_neighbor = |server: &&Peer| live_servers.iter().any(|other| other.site == server.site);
        let obsolete_peers = self.network.list_obsolete_peers();
        let remedy = if servers.iter().any(|server| obsolete_peers.contains(&server.id)) {
            "Upgrade meshdrive on those that `peers_outdated` names, and start the others."
        } else if live_servers.is_empty() {
            "Check this machine's network with `meshdrive netcheck`. If all servers were replaced while this peer was \
             off, stop it, run `meshdrive join TICKET` with a new ticket or copy a server's `roster` file into its \
             data directory, and start it."
        } else if live_servers.len() > servers.len() && servers.iter().all(has_live_neighbor) {
            "Start or reconnect them. For one that is gone for good, run `meshdrive peer remove --lost`."
        } else {
            "Start them, or restore the links to their sites. `meshdrive netcheck` shows why each connection fails."
        };
        (!servers.is_empty()).then(|| create_problem("servers_unreachable", detail, remedy))
    }
}
