//! Removals, demotions, joins and replacements of acceptors, concurrent with each other and with all faults.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{RemoteHandle, join, join_all};
use meshdrive_consensus::membership::Ticket;
use meshdrive_consensus::paxos::{CommitRequest, Draft, LeaseClaim};
use meshdrive_core::ids::{PeerId, RequestId, SiteId};
use meshdrive_core::interface::{ChangeOptions, DriveError, DriveResult, InvitationRequest, RemovalRequest};
use meshdrive_core::record::{LogId, RecordKind};
use meshdrive_core::roster::{AcceptorSet, PeerKind, Role, Roster, Shard};
use meshdrive_roster::RosterChange;
use parking_lot::Mutex;

use crate::Services;
use crate::checker::ensure;
use crate::cluster::Cluster;
use crate::homes::{VOLUME_NAMES, change_home};
use crate::plan::{ADMIN_PEER, MIN_SERVER_COUNT, get_peer_name};
use crate::profile::Change;
use crate::random::Distributions;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(50);

const TICKET_TTL_SECONDS: u64 = 3600;

pub struct Administrator {
    cluster: Arc<Cluster>,
    /// The servers that are or may be drained, removed or destroyed.
    leaving_servers: Mutex<BTreeSet<PeerId>>,
    /// The kind of the joining peer, until its join begins.
    joining_kind: Mutex<Option<PeerKind>>,
    /// For each member whose role has been changed, whether its demotion is temporary.
    demotions: Mutex<BTreeMap<String, bool>>,
}

impl Administrator {
    /// Begins changes at random times until the workload's deadline. The result completes when all have succeeded.
    pub fn begin_changes(cluster: &Arc<Cluster>) -> impl Future<Output = Vec<()>> + use<> {
        let world = &cluster.world;
        let administrator = Arc::new(Self {
            cluster: cluster.clone(),
            leaving_servers: Mutex::new(cluster.plan.expendable_server.into_iter().collect()),
            joining_kind: Mutex::new(Some(world.generate_choice(&[PeerKind::Server, PeerKind::Laptop]))),
            demotions: Mutex::default(),
        });
        let mix = world.generate_mix(cluster.plan.profile.changes);
        let home_change_count = if cluster.has_homes() { world.generate_choice(&[0, 1, 1, 2]) } else { 0 };
        let changes =
            (0..world.generate_choice(cluster.plan.profile.change_counts)).map(|_| world.generate_choice(&mix));
        let begin_task = |change: Option<Change>| -> RemoteHandle<()> {
            let administrator = administrator.clone();
            let (task, handle) = async move {
                administrator.cluster.sleep_paces(administrator.cluster.world.generate_choice(&[1.5, 7.0])).await;
                match change {
                    Some(change) => administrator.apply_change(change).await,
                    None => administrator.remove_destroyed_server().await,
                }
            }
            .remote_handle();
            world.spawn(task);
            handle
        };
        let changes = changes.chain(std::iter::repeat_n(Change::PlaceHome, home_change_count));
        join_all(changes.map(Some).chain([None]).map(begin_task).collect::<Vec<_>>())
    }

    async fn apply_change(&self, change: Change) {
        let (world, topology) = (&self.cluster.world, self.cluster.plan.topology);
        let peer = PeerId(world.generate_range(1..topology.get_joining_peer().0));
        let (name, member) = (get_peer_name(peer), topology.get_member_name(peer));
        let member_peers = [peer, topology.get_sibling(peer)];
        tracing::info!(?change, %peer, "change begins");
        match change {
            Change::ReplaceAcceptors => self.replace_acceptors().await,
            Change::PlaceHome => {
                let (name, site) = (world.generate_choice(&VOLUME_NAMES), SiteId(topology.get_site(peer)));
                self.repeat_until_success(move |services| change_home(services, name, site)).await;
                self.cluster.checker.add_count("creations and moves of homes", 1);
            }
            Change::Join => self.enrol_peer().await,
            Change::RemovePeer if self.reserve_servers(&[peer]) => {
                self.remove_peers(
                    &[peer],
                    RemovalRequest { members: Vec::new(), peers: vec![name], lost: false, force: false },
                )
                .await;
            }
            Change::RemoveMember if self.reserve_servers(&member_peers) => {
                self.remove_peers(
                    &member_peers,
                    RemovalRequest { members: vec![member], peers: Vec::new(), lost: false, force: false },
                )
                .await;
            }
            Change::DrainServer if self.reserve_servers(&[peer]) && peer.0 < topology.server_count => {
                let drain = async move |services: Arc<Services>| {
                    services.membership.set_draining(&name, true, CALL_TIMEOUT).await
                };
                self.repeat_until_success(drain).await;
            }
            _ if self.demotions.lock().get(&member) == Some(&true) => {}
            _ if *self.demotions.lock().entry(member.clone()).or_insert_with(|| world.generate_bool(0.25)) => {
                self.demote_temporarily(member).await;
            }
            _ => {
                let demote = async move |services: Arc<Services>| {
                    services.membership.set_role(&member, Role::Reader, CALL_TIMEOUT).await
                };
                if let Some(rotation) = self.repeat_until_success(demote).await {
                    self.cluster.add_revocation(&member_peers, rotation.key_version);
                }
            }
        }
        tracing::info!(?change, %peer, "change returns");
        world.release_held_messages();
    }

    /// Promotes `member` again as soon as its demotion is recorded, and then repeats the demotion with its key.
    async fn demote_temporarily(&self, member: String) {
        let cluster = &self.cluster;
        let set_role = async |role: Role| {
            let idempotency_key = Some(format!("{role:?}"));
            let (member, options) = (member.clone(), ChangeOptions { idempotency_key, timeout: CALL_TIMEOUT });
            let call = async move |services: Arc<Services>| services.membership.set_role(&member, role, options).await;
            self.repeat_until_success(call).await
        };
        let count_demotions = || {
            let roster = cluster.find_newest_roster();
            let roles = roster.members.iter().filter(|other| other.name == member).flat_map(|member| &member.roles);
            // A lockout makes the member a reader too, and a removal follows it.
            let roles = Vec::from_iter(roles.map(|(_, role)| *role));
            let is_leaving = roles.contains(&None) || !roster.locked_out_members.is_empty();
            (!is_leaving).then(|| roles.iter().filter(|role| **role == Some(Role::Reader)).count())
        };
        let promote = async {
            while count_demotions() == Some(0) {
                cluster.world.sleep(RETRY_DELAY).await;
            }
            count_demotions()?;
            set_role(Role::Writer).await
        };
        join(set_role(Role::Reader), promote).await;
        if count_demotions().is_some() {
            set_role(Role::Reader).await;
        }
        cluster.checker.add_count("temporary demotions", 1);
        let count = count_demotions().unwrap_or(1);
        cluster.checker.check(|_| {
            ensure!(count == 1, RequestAppliesOnce, "one keyed request has demoted {member} {count} times");
            Ok(())
        });
    }

    /// Returns whether enough servers stay if `peers` leave too, and if so counts them as leaving.
    fn reserve_servers(&self, peers: &[PeerId]) -> bool {
        let (servers, mut leaving_servers) = (self.cluster.plan.topology.list_servers(), self.leaving_servers.lock());
        let staying = servers.iter().filter(|server| !leaving_servers.contains(server) && !peers.contains(server));
        let is_allowed = staying.count() >= MIN_SERVER_COUNT;
        if is_allowed {
            leaving_servers.extend(peers);
        }
        is_allowed
    }

    /// Runs `call` on the admin's peer until it succeeds. Returns `None` if a concurrent change removed its subject.
    async fn repeat_until_success<T: Send, F>(&self, call: impl FnOnce(Arc<Services>) -> F + Clone) -> Option<T>
    where
        F: Future<Output = DriveResult<T>> + Send + 'static,
    {
        loop {
            match self.cluster.run_on_peer(ADMIN_PEER, call.clone()).await {
                Some(Ok(result)) => return Some(result),
                Some(Err(DriveError::NotFound { .. })) => return None,
                Some(Err(error)) => tracing::info!(%error, "the admin's call failed"),
                None => {}
            }
            self.cluster.world.sleep(RETRY_DELAY).await;
        }
    }

    async fn remove_peers(&self, peers: &[PeerId], request: RemovalRequest) {
        let remove =
            async move |services: Arc<Services>| services.membership.remove_access(request, CALL_TIMEOUT).await;
        let Some(rotation) = self.repeat_until_success(remove).await else { return };
        let (roster, key_version) = (self.cluster.find_newest_roster(), rotation.key_version);
        self.cluster.add_revocation(peers, key_version);
        for &peer in peers {
            let roster_version = roster.version;
            // A lockout makes the member a reader, and a later record removes it with its drained server.
            let is_drained = roster.get_peer(peer).is_some_and(|peer| {
                peer.kind == PeerKind::Server
                    && matches!(roster.get_member(peer).roles[..], [.., (_, Some(Role::Reader)), (_, None)])
            });
            self.cluster.checker.add_count("servers removed after their member's lockout", is_drained.into());
            // The simulated transport admits removed peers, so this one gets the record with the new grants.
            let has_key = self.cluster.run_on_peer(peer, async move |services| {
                let _ = services.roster.fetch_version(roster_version, ADMIN_PEER, RETRY_DELAY).await;
                // A server whose member was locked out lacks the key of that earlier rotation too.
                let roster = services.roster.get_roster();
                let mut records = (2..=roster.version).filter_map(|slot| services.roster.get_record(slot));
                let lockout = records.find(|record| match (RosterChange::from_record(record), roster.get_peer(peer)) {
                    (Ok(Some(RosterChange::LockOut(removal, _))), Some(peer)) => removal.members.contains(&peer.member),
                    _ => false,
                });
                services.roster.get_drive_key(lockout.map_or(key_version, |record| record.key_version + 1)).is_some()
            });
            let has_access = has_key.await == Some(true) || roster.iterate_peers().any(|member| member.id == peer);
            self.cluster.checker.check(|_| {
                ensure!(!has_access, RevocationHolds, "peer {peer} has key {key_version} or is still in the roster");
                Ok(())
            });
        }
    }

    async fn remove_destroyed_server(&self) {
        let Some(server) = self.cluster.plan.expendable_server else { return };
        while self.cluster.is_provisioned(server) {
            if !self.cluster.is_workload_running() {
                return;
            }
            self.cluster.sleep_paces(1.0).await;
        }
        self.remove_peers(
            &[server],
            RemovalRequest { members: Vec::new(), peers: vec![get_peer_name(server)], lost: true, force: false },
        )
        .await;
    }

    async fn enrol_peer(&self) {
        let Some(kind) = self.joining_kind.lock().take() else { return };
        let topology = self.cluster.plan.topology;
        let spec = topology.describe_peer(topology.get_joining_peer(), kind);
        let enrol = async move |services: Arc<Services>| {
            let member = spec.member.clone();
            let request = InvitationRequest::new(member, kind, TICKET_TTL_SECONDS);
            let invitation = services.membership.create_invitation(request, CALL_TIMEOUT).await?;
            let ticket: Ticket = invitation.ticket.parse().expect("an issued ticket parses");
            services.membership.enrol_peer(ticket.sign_request(spec)).await?;
            Ok(services.roster.export_genesis(services.roster.get_roster().version).expect("the peer has its roster"))
        };
        if let Some(genesis) = self.repeat_until_success(enrol).await {
            self.cluster.provision_peer(topology.get_joining_peer(), Arc::new(genesis));
            self.cluster.checker.add_count("joined peers", 1);
        }
    }

    /// Gives some shards random acceptors, once. The servers then move them back by themselves.
    async fn replace_acceptors(&self) {
        let cluster = self.cluster.clone();
        // Retries with one ID settle an unknown outcome, so the change cannot take effect after this call has returned.
        let request_id = RequestId(cluster.world.generate_range(0..u128::MAX).to_le_bytes());
        let commit_change = async move |services: Arc<Services>| {
            let request = CommitRequest {
                log: LogId::Roster,
                request_id,
                batched_request_ids: Vec::new(),
                claim: LeaseClaim::Ignored,
                timeout: CALL_TIMEOUT,
            };
            let result = services.consensus.proposer.commit_with(request, |context| {
                let idle_shards =
                    context.roster.iterate_shards().filter(|(_, shard)| shard.get_active_sets().len() == 1);
                let idle_shards = idle_shards.filter(|&(id, _)| context.roster.get_home_site(id).is_none());
                let shards = idle_shards.filter(|_| cluster.world.generate_bool(0.7));
                let sets: Vec<_> =
                    shards.map(|(id, shard)| (id, generate_acceptor_set(&cluster, &context.roster, shard))).collect();
                let change = (!sets.is_empty()).then(|| RosterChange::BeginGenerations(sets).encode());
                Ok::<_, Infallible>(change.map_or(Draft::Noop, Draft::Control))
            });
            let committed = result.await.map_err(|error| DriveError::Unavailable(error.to_string()))?;
            let is_replaced = committed.record.kind != RecordKind::Noop;
            cluster.checker.add_count("random replacements of acceptors", is_replaced.into());
            Ok(())
        };
        self.repeat_until_success(commit_change).await;
    }
}

fn generate_acceptor_set(cluster: &Cluster, roster: &Roster, shard: &Shard) -> AcceptorSet {
    let servers = roster.iterate_servers().filter(|server| !server.is_draining).map(|server| server.id);
    // Like the servers' own planning, this names no server that has never started. Its join may need the roster's quorum.
    let servers = servers.filter(|&server| cluster.is_provisioned(server));
    let servers: Vec<PeerId> = servers.filter(|&server| Some(server) != cluster.plan.expendable_server).collect();
    let mut acceptors = cluster.world.generate_sample(&servers, servers.len());
    if cluster.world.generate_bool(0.7) {
        // An acceptor of both generations carries state from one to the other, which hides a broken handover.
        acceptors.sort_by_cached_key(|server| shard.get_acceptor_set().acceptors.contains(server));
    }
    acceptors.truncate(cluster.world.generate_choice(&[1, 2, 3, 3, 3, 3, 4, 5, 5]));
    acceptors.sort();
    let get_boot_id = |&acceptor: &PeerId| Some((acceptor, cluster.get_services(acceptor)?.environment.boot_id));
    let boot_ids = acceptors.iter().filter(|_| cluster.world.generate_bool(0.8)).filter_map(get_boot_id).collect();
    AcceptorSet { acceptors, boot_ids }
}
