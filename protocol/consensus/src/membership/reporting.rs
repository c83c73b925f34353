//! Describes the members, the peers and what needs attention, from the local roster.

use std::collections::BTreeSet;
use std::fmt::Display;

use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::ids::{MemberId, PeerId, ShardId};
use meshdrive_core::interface::{GroupInfo, MemberInfo, PeerInfo, Problem};
use meshdrive_core::roster::{Peer, PeerKind, Role, Roster};
use meshdrive_roster::{keeps_quorum, list_served_shards};

use crate::membership::service::Membership;

/// The most names or numbers that one problem lists.
const MAX_LISTED_COUNT: usize = 8;
const RELAY_ADVICE: &str = "If all servers that accept inbound connections are gone, first forward a port to another \
                            one, and run `meshdrive relay set SERVER HOST:PORT` on one server of each site.";
const REMOVAL_ADVICE: &str = "If they are gone for good, an admin must run `meshdrive peer remove --lost NAME...`.";
pub(crate) const RECOVERY_ADVICE: &str =
    "If they are gone for good, an admin must run `meshdrive recover --lost NAME...`.";

impl Membership {
    /// Returns the members that this peer may see.
    pub fn list_members(&self) -> Vec<MemberInfo> {
        let roster = self.roster.get_roster();
        let mut peer_names = vec![Vec::new(); roster.members.len()];
        for peer in roster.iterate_peers() {
            peer_names[peer.member.0 as usize].push(peer.name.clone());
        }
        let describe_member = |id: MemberId| {
            let member = &roster.members[id.0 as usize];
            Some(MemberInfo {
                name: member.name.clone(),
                role: member.get_role_at(roster.version)?,
                peers: std::mem::take(&mut peer_names[id.0 as usize]),
                guest: roster.is_guest(id),
                expires_ns: roster.access.expiry_times.get(&id).map(|time| time.saturating_mul(1_000_000_000)),
            })
        };
        roster.list_visible_members(self.environment.peer_id).into_iter().filter_map(describe_member).collect()
    }

    /// Returns the groups, each with its members that this peer may see. A guest gets only its own.
    pub fn list_groups(&self) -> Vec<GroupInfo> {
        let roster = self.roster.get_roster();
        let names = roster.access.group_names.iter();
        let mut groups = Vec::from_iter(names.map(|name| GroupInfo { name: name.clone(), members: Vec::new() }));
        for member in roster.list_visible_members(self.environment.peer_id) {
            for group in roster.list_groups(member) {
                groups[group.0 as usize].members.push(roster.members[member.0 as usize].name.clone());
            }
        }
        if let Some(guest) = roster.find_guest(self.environment.peer_id) {
            groups.retain(|group| group.members.contains(&roster.members[guest.0 as usize].name));
        }
        groups
    }

    /// Returns the servers, and the laptops of the members that this peer may see.
    pub fn list_peers(&self) -> Vec<PeerInfo> {
        let roster = self.roster.get_roster();
        let members = roster.list_visible_members(self.environment.peer_id);
        let is_visible = |peer: &&Peer| peer.kind == PeerKind::Server || members.contains(&peer.member);
        let describe_peer = |peer: &Peer| {
            let is_server = peer.kind == PeerKind::Server;
            PeerInfo {
                name: peer.name.clone(),
                member: roster.get_member(peer).name.clone(),
                site: roster.get_site(peer).name.clone(),
                host: peer.host.clone(),
                kind: peer.kind,
                address: peer.address.clone(),
                live: is_server.then(|| self.liveness.is_live(peer.id)),
                draining: peer.is_draining,
                shard_count: if is_server { list_served_shards(&roster, peer.id).len() } else { 0 },
                version: None,
                stored_bytes: None,
                last_contact_ns: None,
                pending_work: None,
            }
        };
        roster.iterate_peers().filter(is_visible).map(describe_peer).collect()
    }

    /// Returns whether this peer knows that it was removed from the drive.
    pub fn is_removed(&self) -> bool {
        self.roster.get_roster().get_peer(self.environment.peer_id).is_some_and(|peer| peer.removed_at.is_some())
    }

    /// Returns the conditions of the membership and of the shard table that need attention.
    pub fn list_problems(&self) -> Vec<Problem> {
        if self.is_removed() {
            let remedy = "Ask an admin for a ticket, and run `meshdrive join` with a new data directory.";
            return vec![create_problem("removed", "This peer was removed from the drive.".to_owned(), remedy)];
        }
        let roster = self.roster.get_roster();
        let problems = [
            self.describe_missing_quorums(&roster),
            self.describe_undone_changes(),
            self.describe_pending_removal(&roster),
            describe_single_inbound_site(&roster),
            self.describe_single_admin_peer(&roster),
            self.describe_cutover(&roster),
            self.describe_required_upgrade(),
        ];
        problems.into_iter().flatten().collect()
    }

    fn describe_missing_quorums(&self, roster: &Roster) -> Option<Problem> {
        let mut shards = self.list_shards_without_quorum();
        shards.retain(|&shard| roster.get_shard_volume(shard).is_none());
        shards.first()?;
        let acceptor_sets =
            shards.iter().filter_map(|&id| roster.get_shard(id)).flat_map(|shard| shard.get_active_sets());
        let mut servers: BTreeSet<PeerId> = acceptor_sets.flat_map(|set| &set.acceptors).copied().collect();
        servers.retain(|&server| !self.liveness.is_live(server));
        let servers = Vec::from_iter(servers);
        let is_removable = is_loss_recoverable(roster, &servers)
            || roster.iterate_shards().all(|(_, shard)| keeps_quorum(shard, |server| servers.contains(&server)));
        let detail = format!(
            "Saves fail in {} of the drive's {} shards, because these servers are unreachable: {}.",
            shards.len(),
            roster.count_hash_shards() + 1,
            format_peer_names(roster, servers)
        );
        let mut remedy = "Start these servers, or restore the connection to them.".to_owned();
        let is_live_relay = |server: &Peer| roster.get_site(server).inbound && self.liveness.is_live(server.id);
        if !roster.iterate_servers().any(is_live_relay)
            && roster.iterate_servers().any(|server| !roster.get_site(server).inbound)
        {
            remedy = format!("{remedy} {RELAY_ADVICE}");
        }
        // A laptop that reaches no server is probably offline.
        if roster.iterate_servers().any(|server| self.liveness.is_live(server.id)) {
            remedy = format!("{remedy} {}", if is_removable { REMOVAL_ADVICE } else { RECOVERY_ADVICE });
        }
        Some(create_problem("no_quorum", detail, &remedy))
    }

    fn describe_pending_removal(&self, roster: &Roster) -> Option<Problem> {
        let removal = Some(self.roster.get_pending_removal()).filter(|removal| !removal.is_empty())?;
        let servers = removal.list_servers(roster);
        let shards: BTreeSet<ShardId> = servers.iter().flat_map(|&server| list_served_shards(roster, server)).collect();
        let peers = roster.iterate_peers().filter(|peer| removal.includes_peer(peer)).map(|peer| peer.id);
        let detail = format!(
            "A removal waits for other servers to take over {} shards and the replicas of {}. These peers stay in the roster until then: {}.",
            shards.len(),
            format_peer_names(roster, servers),
            format_peer_names(roster, peers)
        );
        let remedy = match self.list_shards_without_quorum().is_empty() {
            true => "It finishes by itself. Use `meshdrive peer remove --lost` for a server that is gone for good.",
            false => "It cannot finish until the unreachable servers return, or an admin recovers the drive.",
        };
        Some(create_problem("removal_pending", detail, remedy))
    }

    /// Other members' laptops do not report it, since their users cannot act on it.
    fn describe_single_admin_peer(&self, roster: &Roster) -> Option<Problem> {
        let own_peer = roster.get_peer(self.environment.peer_id)?;
        let mut admin_peers =
            roster.iterate_peers().filter(|peer| roster.get_role_at(peer.id, roster.version) == Some(Role::Admin));
        let peer = admin_peers.next().filter(|_| admin_peers.next().is_none())?;
        let detail = format!("{} is the only admin peer. Without it, nobody can join or be removed.", peer.name);
        let remedy = "On that peer, run `meshdrive recovery-key create`, or invite a second admin.";
        (own_peer == peer || own_peer.kind == PeerKind::Server)
            .then(|| create_problem("single_admin_peer", detail, remedy))
    }

    fn describe_required_upgrade(&self) -> Option<Problem> {
        let detail = "The drive uses a feature that this release lacks, so this peer's roster is out of date.";
        let remedy = "Upgrade meshdrive on this peer.";
        self.roster.is_upgrade_required().then(|| create_problem("upgrade_required", detail.to_owned(), remedy))
    }
}

/// Reports a drive with servers at several sites, of which fewer than two accept inbound connections.
fn describe_single_inbound_site(roster: &Roster) -> Option<Problem> {
    let sites: BTreeSet<_> = roster.iterate_servers().map(|server| server.site).collect();
    let sites = sites.iter().map(|site| &roster.sites[usize::from(site.0)]);
    let (inbound_sites, other_sites): (Vec<_>, Vec<_>) = sites.partition(|site| site.inbound);
    let detail = match (&inbound_sites[..], other_sites.len()) {
        ([], 2..) => "No site accepts inbound connections, so the sites cannot reach each other.".to_owned(),
        ([site], 1..) => {
            format!("Only site {} accepts inbound connections. Without it, no peer reaches another site.", site.name)
        }
        _ => return None,
    };
    let remedy = "Add a server with a public address at another site, or forward a port to one and repeat its \
                  `meshdrive join` with --inbound.";
    Some(create_problem("single_inbound_site", detail, remedy))
}

/// Returns the problem `code` of `status`.
pub fn create_problem(code: &str, detail: String, remedy: &str) -> Problem {
    Problem { code: code.to_owned(), detail, remedy: remedy.to_owned() }
}

/// Lists the names of the first few `peers`, and the number of the others.
pub fn format_peer_names(roster: &Roster, peers: impl IntoIterator<Item = PeerId>) -> String {
    format_list(peers.into_iter().filter_map(|id| roster.get_peer(id)).map(|peer| &peer.name).collect())
}

/// Lists the first few `values`, and the number of the others.
pub fn format_list(values: Vec<impl Display>) -> String {
    let listed = values.iter().take(MAX_LISTED_COUNT).map(ToString::to_string).collect::<Vec<_>>().join(", ");
    match values.len().saturating_sub(MAX_LISTED_COUNT) {
        0 => listed,
        omitted_count => format!("{listed} and {omitted_count} more"),
    }
}

/// Returns whether the servers other than `lost_servers` have every confirmed save and roster record between them.
///
/// A save is on [`REPLICA_COUNT`] servers, and a roster record on a quorum of the roster's acceptors.
pub(crate) fn is_loss_recoverable(roster: &Roster, lost_servers: &[PeerId]) -> bool {
    let lost_acceptors = lost_servers.iter().filter(|&&server| is_acceptor(roster, server));
    let mut roster_sets = roster.roster_shard.get_active_sets().iter();
    lost_acceptors.count() < REPLICA_COUNT
        && !roster_sets.any(|set| set.has_quorum(|server| lost_servers.contains(&server)))
}

pub(crate) fn is_acceptor(roster: &Roster, server: PeerId) -> bool {
    !list_served_shards(roster, server).is_empty()
}
