//! Describes this peer's view of the drive, and what needs attention.

use std::collections::BTreeSet;

use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::{PeerKind, Roster};
use meshdrive_drive::{Problem, SiteStatus, Status};

use crate::Node;

/// Servers with which saves go on through two crashes: the writer, its replicas and the two.
const RECOMMENDED_SERVER_COUNT: usize = 1 + REPLICA_COUNT + 2;
/// Keeps a problem readable when a whole region is down.
const MAX_NAMED_SERVERS: usize = 8;

fn build_problem(code: &str, detail: String, remedy: &str) -> Problem {
    Problem { code: code.to_owned(), detail, remedy: remedy.to_owned() }
}

impl Node {
    pub(crate) async fn build_status(&self) -> Status {
        let roster = self.roster.get_roster();
        let own_peer = roster.get_peer(self.directory.peer_id);
        let mut problems: Vec<Problem> = self.check_catch_up().into_iter().chain(self.check_holders(&roster)).collect();
        let ready = problems.is_empty()
            && own_peer.is_some()
            && !self.membership.is_removed()
            && self.membership.list_shards_without_quorum().is_empty();
        problems.extend(self.membership.list_problems());
        problems.extend(self.check_servers(&roster));
        problems.extend(self.repair.list_problems().await);
        if self.membership.is_removed() {
            // Every other problem is a consequence of the removal.
            problems = self.membership.list_problems();
        }
        let usage = self.store.get_usage();
        Status {
            drive: roster.drive_name.clone(),
            drive_id: roster.drive_id.to_string(),
            peer: self.directory.config.name.clone(),
            member: own_peer.map(|peer| roster.get_member(peer).name.clone()).unwrap_or_default(),
            site: own_peer.map(|peer| roster.get_site(peer).name.clone()).unwrap_or_default(),
            kind: self.directory.config.kind,
            ready,
            key_version: roster.key_version,
            roster_version: roster.version,
            stored_bytes: usage.retained_bytes + usage.cached_bytes,
            sites: self.describe_sites(&roster),
            problems,
        }
    }

    fn check_catch_up(&self) -> Option<Problem> {
        let shards: BTreeSet<_> =
            self.catalog.list_unsynced_shards().into_iter().chain(self.consensus.list_catching_up_shards()).collect();
        let detail = format!("this peer is still catching up on {} shards", shards.len());
        let remedy = "Wait. If this lasts, start the servers that are down.";
        (!shards.is_empty()).then(|| build_problem("catching_up", detail, remedy))
    }

    fn check_holders(&self, roster: &Roster) -> Option<Problem> {
        let others = roster.iterate_servers().filter(|server| server.id != self.directory.peer_id);
        let live_count = others.filter(|server| self.liveness.is_live(server.id)).count();
        let missing_count = REPLICA_COUNT.saturating_sub(live_count);
        let detail =
            format!("a save needs {REPLICA_COUNT} live servers besides this peer; {missing_count} are missing");
        let remedy = "Start the servers that are down, or add servers with `meshdrive invite`.";
        (missing_count > 0).then(|| build_problem("too_few_servers", detail, remedy))
    }

    fn check_servers(&self, roster: &Roster) -> Vec<Problem> {
        let mut problems = Vec::new();
        let unreachable: Vec<_> = roster.iterate_servers().filter(|server| !self.liveness.is_live(server.id)).collect();
        if !unreachable.is_empty() {
            let names: Vec<&str> = unreachable.iter().take(MAX_NAMED_SERVERS).map(|server| &*server.name).collect();
            let detail = format!("{} servers are unreachable, including {}", unreachable.len(), names.join(", "));
            let remedy = "Start or reconnect them. For one that is gone for good, run `meshdrive peer remove --lost`.";
            problems.push(build_problem("servers_unreachable", detail, remedy));
        }
        let server_count = roster.iterate_servers().count();
        if server_count < RECOMMENDED_SERVER_COUNT {
            let detail = format!(
                "the drive has {server_count} servers; saving through two crashes needs {RECOMMENDED_SERVER_COUNT}"
            );
            problems.push(build_problem("low_redundancy", detail, "Add servers with `meshdrive invite`."));
        }
        problems
    }

    fn describe_sites(&self, roster: &Roster) -> Vec<SiteStatus> {
        let empty_sites = roster.sites.iter().map(|site| SiteStatus {
            name: site.name.clone(),
            link: site.link,
            server_count: 0,
            live_server_count: 0,
            laptop_count: 0,
        });
        let mut sites: Vec<SiteStatus> = empty_sites.collect();
        for peer in roster.iterate_peers() {
            let site = &mut sites[usize::from(peer.site.0)];
            match peer.kind {
                PeerKind::Laptop => site.laptop_count += 1,
                PeerKind::Server => {
                    site.server_count += 1;
                    site.live_server_count += usize::from(self.liveness.is_live(peer.id));
                }
            }
        }
        sites
    }
}
