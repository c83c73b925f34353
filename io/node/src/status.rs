//! Describes this peer's view of the drive, and what needs attention.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::OptionFuture;
use meshdrive_blocks::repair::ReplicaSurvey;
use meshdrive_consensus::membership::{create_problem, describe_volume, format_peer_names};
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::ids::{DirectoryId, PeerId, ShardId, SiteId};
use meshdrive_core::interface::{Problem, SiteStatus, Status, VolumeStatus};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::{AcceptorSet, Peer, PeerKind, Roster, Shard};
use meshdrive_core::volumes::{Scope, Volume};

use crate::Node;
use crate::usage::UsageTotals;

/// The hosts whose crash a drive without problems survives.
const TOLERATED_CRASH_COUNT: usize = REPLICA_COUNT - 1;
/// Hosts with which saves go on through those crashes: the writer's, its replicas' and the two.
const RECOMMENDED_HOST_COUNT: usize = 1 + REPLICA_COUNT + TOLERATED_CRASH_COUNT;
const CATCH_UP_REMEDY: &str = "Wait. If this lasts, start the servers that are down. If the servers have lost state/ or found it \
                               corrupt, restore it from a copy that was made while its server was stopped.";

/// Counts the hosts of those `servers` that are not draining.
fn count_hosts<'a>(servers: impl Iterator<Item = &'a Peer>) -> usize {
    servers.filter(|server| !server.is_draining).map(|server| &server.host).collect::<BTreeSet<_>>().len()
}

/// Counts the sites of those `servers` that are not draining.
fn count_sites<'a>(servers: impl Iterator<Item = &'a Peer>) -> usize {
    servers.filter(|server| !server.is_draining).map(|server| server.site).collect::<BTreeSet<_>>().len()
}

/// Returns whether `set` keeps its quorum without its draining servers and any two hosts.
fn survives_crashes(roster: &Roster, set: &AcceptorSet) -> bool {
    let mut counts_by_host = BTreeMap::<&str, usize>::new();
    for server in set.acceptors.iter().filter_map(|&id| roster.get_peer(id)).filter(|server| !server.is_draining) {
        *counts_by_host.entry(&server.host).or_default() += 1;
    }
    let mut counts: Vec<usize> = counts_by_host.into_values().collect();
    counts.sort_unstable();
    counts.iter().rev().skip(TOLERATED_CRASH_COUNT).sum::<usize>() >= set.get_quorum_size()
}

/// Reports a roster with which two crashes can stop saves.
fn check_redundancy(roster: &Roster) -> Option<Problem> {
    let host_count = count_hosts(roster.iterate_servers());
    let sites: BTreeSet<_> =
        roster.iterate_servers().filter(|server| !server.is_draining).map(|server| server.site).collect();
    // A save needs a second site if the drive has one.
    let count_other_hosts = |site| count_hosts(roster.iterate_servers().filter(|server| server.site != site));
    let other_host_count = sites.iter().map(|&site| count_other_hosts(site)).min().filter(|_| sites.len() > 1);
    let is_fragile = |shard: &Shard| !shard.get_active_sets().iter().all(|set| survives_crashes(roster, set));
    // A home tolerates what its site's servers allow.
    let shards = roster.iterate_shards().filter(|&(id, _)| roster.get_shard_scope(id) == Scope::HashShards);
    let fragile_count = shards.filter(|(_, shard)| is_fragile(shard)).count();
    let (detail, remedy) = if host_count < RECOMMENDED_HOST_COUNT {
        let detail = format!(
            "the servers that are not draining are on {host_count} hosts; saving through two crashes needs {RECOMMENDED_HOST_COUNT}"
        );
        (detail, "Add servers on other hosts with `meshdrive invite`.")
    } else if let Some(count) = other_host_count.filter(|&count| count <= TOLERATED_CRASH_COUNT) {
        let detail = format!("a save needs servers at 2 sites, and only {count} hosts are outside the largest site");
        (detail, "Add servers at another site with `meshdrive invite`.")
    } else if fragile_count > 0 {
        let detail = format!("{fragile_count} shards would lose their quorum in two crashes");
        (detail, "Wait until they have moved to other servers. If this lasts, start the servers that are down.")
    } else {
        return None;
    };
    Some(create_problem("low_redundancy", detail, remedy))
}

/// Reports the homes in which this peer cannot save.
fn check_homes(volumes: &[VolumeStatus]) -> Option<Problem> {
    let describe_home =
        |volume: &VolumeStatus| Some(format!("{:?} at {}", volume.path.as_str(), volume.site.as_ref()?));
    let homes = Vec::from_iter(volumes.iter().filter(|volume| !volume.available).filter_map(describe_home));
    let detail =
        format!("saves fail in these volumes, whose homes are unreachable or catching up: {}", homes.join(", "));
    let remedy = "Restore the connection to those sites, or start their servers. Other paths are not affected. If one \
                  server stays down after all of a site's have restarted, run `meshdrive peer remove --lost` there.";
    (!homes.is_empty()).then(|| create_problem("home_unavailable", detail, remedy))
}

impl Node {
    pub(crate) async fn build_status(&self) -> Status {
        // Clients poll the status while a whole drive starts, which would overload the server that has the totals.
        let is_caught_up = self.check_catch_up().is_none();
        let totals = OptionFuture::from(is_caught_up.then(|| self.usage.get_totals()));
        let mass_changes = OptionFuture::from(is_caught_up.then(|| Box::pin(self.list_mass_changes())));
        // These wait for other servers, so they precede the local checks.
        let (ReplicaSurvey { problems: replica_problems, full_peers, homes }, totals, mass_changes, (), ()) = tokio::join!(
            self.repair.survey_replicas(),
            totals,
            mass_changes,
            self.membership.poll_restarted_acceptors(),
            self.membership.poll_home_key_versions()
        );
        let undone_saves = self.resaver.describe_problem().await;
        self.membership.poll_undone_changes();
        let roster = self.roster.get_roster();
        let own_peer = roster.get_peer(self.directory.peer_id);
        let (mut ready, mut problems) = self.check_readiness(&roster, &full_peers);
        self.full_peers.peers.lock().clone_from(&full_peers);
        let mut volumes = self.describe_volumes(&roster, ready, &full_peers);
        for (volume, row) in roster.iterate_volumes().zip(&mut volumes) {
            homes.get(&volume.id).inspect(|report| report.fill_status(row));
        }
        let mut ids = roster.iterate_volumes().map(|volume| volume.id);
        volumes.retain(|_| ids.next().is_some_and(|id| roster.may_see_volume(self.directory.peer_id, id)));
        let is_guest = roster.get_peer(self.directory.peer_id).is_some_and(|peer| roster.is_guest(peer.member));
        let hidden_volume_count = if is_guest { 0 } else { (roster.iterate_volumes().count() - volumes.len()) as u64 };
        problems.extend(check_homes(&volumes));
        problems.extend(self.check_recovery());
        problems.extend(undone_saves);
        problems.extend(self.check_roster_branch(&roster));
        problems.extend(self.membership.list_problems());
        problems.extend(self.check_servers(&roster));
        problems.extend(self.check_peer_versions(&roster));
        problems.extend(self.check_overload());
        problems.extend(self.limit_reloader.check_config());
        problems.extend(self.relay_announcer.check_announcement());
        problems.extend(check_redundancy(&roster));
        problems.extend(replica_problems);
        problems.extend(self.pins.list_pins().into_iter().filter_map(|pin| pin.problem));
        if self.membership.is_removed() {
            // Every other problem is a consequence of the removal.
            problems = self.membership.list_problems();
        } else if let Some(problem) = self.check_enrolment(&roster) {
            // The other problems would call running servers unreachable, and advise their removal.
            (ready, problems) = (false, vec![problem]);
        }
        let usage = self.store.get_usage();
        Status {
            drive: roster.drive_name.clone(),
            drive_id: roster.drive_id.to_string(),
            peer: self.directory.config.name.clone(),
            member: own_peer.map(|peer| roster.get_member(peer).name.clone()).unwrap_or_default(),
            role: roster.get_role_at(self.directory.peer_id, roster.version),
            site: own_peer.map(|peer| roster.get_site(peer).name.clone()).unwrap_or_default(),
            kind: self.directory.config.kind,
            ready,
            cut_off: self.metadata_reader.is_scope_cut_off(Scope::HashShards),
            key_version: roster.key_version,
            roster_version: roster.version,
            stored_bytes: usage.retained_bytes + usage.cached_bytes,
            sites: self.describe_sites(&roster, totals.flatten().as_ref()),
            volumes,
            hidden_volume_count,
            problems,
            mass_changes: mass_changes.unwrap_or_default(),
        }
    }

    /// Returns whether this peer can read and save outside the homes, and the causes that no other check reports if it cannot.
    pub(crate) fn check_readiness(&self, roster: &Roster, full_peers: &[PeerId]) -> (bool, Vec<Problem>) {
        let mut problems: Vec<Problem> = self.check_catch_up().into_iter().chain(self.check_holders(roster)).collect();
        let is_hash_shard = |&shard: &ShardId| roster.get_shard_scope(shard) == Scope::HashShards;
        let mut ready = problems.is_empty()
            && roster.get_peer(self.directory.peer_id).is_some()
            && !self.membership.is_removed()
            && !self.membership.list_shards_without_quorum().iter().any(is_hash_shard);
        let waiting_count = self.membership.list_waiting_shards().into_iter().filter(is_hash_shard).count();
        if problems.is_empty() && waiting_count > 0 {
            let detail = format!("saves wait until the servers have caught up on {waiting_count} shards");
            problems.push(create_problem("catching_up", detail, CATCH_UP_REMEDY));
            ready = false;
        }
        if ready && self.membership.is_awaiting_fast_commits() {
            let detail = "this peer is waiting until saves take one round trip".to_owned();
            problems.push(create_problem("catching_up", detail, "Wait a few seconds."));
            ready = false;
        }
        if ready && let Some(shortage) = self.describe_holder_shortage(roster, full_peers) {
            let remedy = "Enlarge the full disks, add servers or delete files. Reads and deletions still work.";
            problems.push(create_problem("no_space", format!("without the servers that are full, {shortage}"), remedy));
            ready = false;
        }
        (ready, problems)
    }

    /// `is_ready` describes the paths outside the homes.
    pub(crate) fn describe_volumes(&self, roster: &Roster, is_ready: bool, full_peers: &[PeerId]) -> Vec<VolumeStatus> {
        if roster.iterate_volumes().next().is_none() {
            return Vec::new();
        }
        let mut stalled_shards = self.list_catching_up_shards();
        stalled_shards.extend(self.membership.list_shards_without_quorum());
        stalled_shards.extend(self.membership.list_waiting_shards());
        let is_holder = |server: &&Peer| {
            server.id != self.directory.peer_id && self.liveness.is_live(server.id) && !full_peers.contains(&server.id)
        };
        let has_holders = count_hosts(roster.iterate_servers().filter(is_holder)) >= REPLICA_COUNT;
        let can_save = |shard| has_holders && !stalled_shards.contains(&shard) && !self.membership.is_removed();
        let is_cut_off = self.metadata_reader.is_scope_cut_off(Scope::HashShards);
        let build_row = |volume: &Volume| VolumeStatus {
            path: volume.name.parse().unwrap_or_default(),
            site: volume.home.map(|home| roster.sites[usize::from(home.site.0)].name.clone()),
            available: volume.home.map_or(is_ready, |home| can_save(home.shard)),
            cut_off: volume.home.map_or(is_cut_off, |_| self.metadata_reader.is_scope_cut_off(volume.get_scope())),
            key_version: volume.home.map(|home| self.membership.get_home_key_version(home.shard)),
            tolerated_failure_count: describe_volume(roster, volume).tolerated_failure_count,
            read_only: !roster.may_write(self.directory.peer_id, DirectoryId::for_volume_root(volume.id)),
            quota_bytes: volume.quota_bytes,
            used_bytes: volume.quota_bytes.and_then(|_| self.metadata_reader.get_known_usage(volume)),
            ..VolumeStatus::default()
        };
        roster.iterate_volumes().map(build_row).collect()
    }

    fn list_catching_up_shards(&self) -> BTreeSet<ShardId> {
        let shards = self.metadata_reader.list_unsynced_shards().into_iter();
        shards
            .chain(self.consensus.recovery.list_catching_up_shards())
            .chain(self.heads.list_unverified_shards())
            .collect()
    }

    fn check_catch_up(&self) -> Option<Problem> {
        let (roster, mut shards) = (self.roster.get_roster(), self.list_catching_up_shards());
        shards.retain(|&shard| roster.get_shard_scope(shard) == Scope::HashShards);
        let detail = format!("this peer is still catching up on {} shards", shards.len());
        // A new drive syncs no shard until more servers join, which `too_few_servers` reports.
        let has_enough_servers = roster.iterate_servers().count() >= REPLICA_COUNT;
        (has_enough_servers && !shards.is_empty()).then(|| create_problem("catching_up", detail, CATCH_UP_REMEDY))
    }

    fn check_roster_branch(&self, roster: &Roster) -> Option<Problem> {
        let servers = Some(self.roster.list_forked_acceptors()).filter(|servers| !servers.is_empty())?;
        let detail = format!(
            "{} and this peer have different histories of the membership, as after a restore from backups",
            format_peer_names(roster, servers)
        );
        let remedy = "Start all servers. If this lasts, choose one history: stop each peer that has the other, move its \
                      state/ away, replace its `roster` with that of a server with the chosen one, and start it.";
        Some(create_problem("roster_conflict", detail, remedy))
    }

    /// Reports servers that have continued without this peer, unless a quorum of its roster's acceptors still admits it.
    fn check_enrolment(&self, roster: &Roster) -> Option<Problem> {
        let is_live = |server| self.liveness.is_live(server);
        let mut servers = self.roster.list_excluding_servers();
        servers.retain(|&server| !is_live(server));
        let detail = format!(
            "these servers run, but were restored from a backup that was made before this peer joined: {}",
            format_peer_names(roster, servers.iter().copied())
        );
        let remedy = "Start all servers. If this lasts, join again with a new ticket and a new data directory. Keep this \
                      one until the drive has all files that were saved since the backup.";
        let is_admitted = servers.is_empty() || roster.roster_shard.get_acceptor_set().has_quorum(is_live);
        (!is_admitted).then(|| create_problem("enrolment_undone", detail, remedy))
    }

    fn check_overload(&self) -> Option<Problem> {
        let refusal_count = self.consensus.proposer.count_recent_refusals();
        let detail = format!("saves arrive faster than they complete, and this peer has refused {refusal_count}");
        let remedy = "Save less at once, or add capacity to this site's link or to the servers.";
        (refusal_count > 0).then(|| create_problem("overloaded", detail, remedy))
    }

    fn check_holders(&self, roster: &Roster) -> Option<Problem> {
        let remedy = "Start the servers that are down, or add servers with `meshdrive invite`.";
        Some(create_problem("too_few_servers", self.describe_holder_shortage(roster, &[])?, remedy))
    }

    /// Returns why the live servers other than `full_peers` cannot hold a save of this peer, if they cannot.
    fn describe_holder_shortage(&self, roster: &Roster, full_peers: &[PeerId]) -> Option<String> {
        let is_other = |server: &&Peer| server.id != self.directory.peer_id;
        let is_usable = |server: PeerId| self.liveness.is_live(server) && !full_peers.contains(&server);
        let live_servers = || roster.iterate_servers().filter(|server| !is_other(server) || is_usable(server.id));
        let is_awaited = |server: &Peer| {
            self.liveness.get_downtime(server.id) < roster.get_repair_delay()
                && roster.has_roster_acceptor_at(server.site)
        };
        let required_servers =
            roster.iterate_servers().filter(|server| self.liveness.is_live(server.id) || is_awaited(server));
        let missing_count = REPLICA_COUNT.saturating_sub(count_hosts(live_servers().filter(is_other)));
        if missing_count > 0 {
            Some(format!(
                "a save needs {REPLICA_COUNT} live servers besides this peer, on different hosts and not draining; {missing_count} are missing"
            ))
        } else if count_sites(live_servers()) < count_sites(required_servers.filter(is_other)).min(2) {
            Some("a save needs live servers at 2 sites, and only one site has any that are not draining".to_owned())
        } else {
            None
        }
    }

    fn describe_sites(&self, roster: &Roster, totals: Option<&UsageTotals>) -> Vec<SiteStatus> {
        let get_traffic =
            |id| totals.map(|totals| totals.wan_traffic.by_site.get(&SiteId(id)).copied().unwrap_or_default());
        let empty_sites = roster.sites.iter().zip(0..).map(|(site, id)| SiteStatus {
            name: site.name.clone(),
            link: site.link,
            server_count: 0,
            live_server_count: 0,
            laptop_count: 0,
            wan_sent_bytes: get_traffic(id).map(|traffic| traffic.sent_bytes),
            wan_received_bytes: get_traffic(id).map(|traffic| traffic.received_bytes),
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
