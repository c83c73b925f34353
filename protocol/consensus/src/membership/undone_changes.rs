//! Repeats the revocations and purges that a restore from backups has undone.
//!
//! Any peer may be the only one that remembers them, and only an admin's peer may repeat them. So each peer offers its
//! undone branches to the servers, and an admin's laptop asks a server for those that it lacks.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{BootId, MemberId, PeerId};
use meshdrive_core::interface::{DriveError, DriveResult, Problem, RemovalRequest, UndoneChangeInfo};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{PeerKind, Roster};
use meshdrive_roster::{BranchId, Revocation, RosterChange, UndoneChange};
use serde::{Deserialize, Serialize};

use crate::membership::admin_calls::AdminCall;
use crate::membership::audit::describe_access_change;
use crate::membership::open_tickets::format_ticket_id;
use crate::membership::reporting::{create_problem, format_list};
use crate::membership::service::{BACKGROUND_TIMEOUT, Membership};
use crate::paxos::CommitRequest;

/// The pauses between attempts while a change is pending.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(10));
/// The pauses between the polls of an admin's laptop, after its start and after each change of the roster.
const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(300));
/// More than a server keeps.
const MAX_POLLED_COUNT: usize = 1024;
/// A branch can have several key rotations of 1 MB, and the slowest uplink.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);

/// Tells a server the sender's branches.
#[derive(Serialize, Deserialize)]
struct BranchComparison(Vec<BranchId>);

/// The difference between the sender's branches and a server's.
#[derive(Serialize, Deserialize)]
struct BranchDifference {
    /// The branches that the server lacks.
    unknown_ids: Vec<BranchId>,
    /// One branch that the sender lacks.
    branch: Option<(BranchId, Vec<Arc<CertifiedRecord>>)>,
}

impl Request for BranchComparison {
    const METHOD: Method = Method::COMPARE_UNDONE_BRANCHES;
    type Reply = BranchDifference;
}

/// Gives a server one branch.
#[derive(Serialize, Deserialize)]
struct BranchReport(Vec<Arc<CertifiedRecord>>);

impl Request for BranchReport {
    const METHOD: Method = Method::REPORT_UNDONE_BRANCH;
    type Reply = bool;
}

impl Membership {
    pub(crate) fn serve_undone_branches(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, _, BranchComparison(mut ids)| {
            let own_id = this.roster.list_undone_branches().into_iter().find(|id| !ids.contains(id));
            ids.retain(|&id| this.roster.get_undone_branch(id).is_none());
            BranchDifference {
                unknown_ids: ids,
                branch: own_id.and_then(|id| Some((id, this.roster.get_undone_branch(id)?))),
            }
        });
        self.environment
            .serve(self, async |this: Arc<Self>, _, BranchReport(records)| this.add_reported_branch(records));
    }

    fn add_reported_branch(&self, records: Vec<Arc<CertifiedRecord>>) -> bool {
        let result = self.roster.add_undone_branch(records);
        if result.is_ok() {
            self.undone_branch_requests.notify_one();
        }
        result.inspect_err(|error| tracing::debug!(%error, "refused an undone roster branch")).is_ok()
    }

    pub(crate) async fn repeat_undone_changes_continuously(self: Arc<Self>) {
        let (mut retry_backoff, mut poll_backoff) = (RETRY_BACKOFF, POLL_BACKOFF);
        let mut informed_servers = BTreeSet::new();
        loop {
            let roster = self.roster.get_roster();
            let is_admin = self.check_admin(&roster).is_ok();
            let is_laptop = roster.get_peer(self.environment.peer_id).is_some_and(|peer| peer.kind == PeerKind::Laptop);
            // A restore begins an epoch, so a drive without one has nothing undone.
            let is_polling = is_admin && is_laptop && roster.epochs != Default::default();
            if is_polling {
                _ = self.poll_branches(&roster).await;
            }
            futures::join!(self.report_branches(&roster, &mut informed_servers), async {
                if is_admin {
                    self.repeat_changes().await;
                }
            });
            let delay = match self.roster.list_undone_branches().is_empty() {
                false => Some(retry_backoff.take_delay()),
                true => is_polling.then(|| poll_backoff.take_delay()),
            };
            let change = pin!(self.roster.wait_for_version(roster.version + 1));
            let request = pin!(self.undone_branch_requests.notified());
            let event = select(change, request);
            match delay {
                Some(delay) => _ = self.environment.run_with_timeout(delay, event).await,
                None => _ = event.await,
            }
            if self.roster.get_roster().version > roster.version {
                (retry_backoff, poll_backoff) = (RETRY_BACKOFF, POLL_BACKOFF);
            }
        }
    }

    /// Takes the branches that the nearest live server has and this peer lacks.
    async fn poll_branches(&self, roster: &Roster) -> DriveResult<()> {
        let servers = roster.iterate_servers().filter(|server| self.liveness.is_live(server.id));
        let server = servers.min_by_key(|server| self.roster.estimate_round_trip_time(server.id));
        let server = server.ok_or_else(|| DriveError::Unavailable("no server is reachable".to_owned()))?.id;
        let mut ids = self.roster.list_undone_branches();
        while server != self.environment.peer_id && ids.len() < MAX_POLLED_COUNT {
            let request = BranchComparison(ids.clone());
            let reply = self.environment.call_while_live(&*self.liveness, server, &request, TRANSFER_TIMEOUT).await;
            let reply = reply.map_err(|error| DriveError::Unavailable(error.to_string()))?;
            let Some((id, records)) = reply.branch else { break };
            ids.push(id);
            self.add_reported_branch(records);
        }
        Ok(())
    }

    /// Learns of the undone changes that a server knows of, and of those that have been repeated.
    pub async fn refresh_undone_changes(&self, timeout: Duration) -> DriveResult<()> {
        // The first read lets this peer verify the branches. The second has each change that the server has ceased to report.
        let read_roster = async || {
            let latest = self.consensus.reader.read_latest(LogId::Roster, timeout).await;
            latest.map(drop).map_err(|error| DriveError::Unavailable(error.to_string()))
        };
        read_roster().await?;
        self.poll_branches(&self.roster.get_roster()).await?;
        read_roster().await
    }

    /// Gives each live server the branches that `informed_servers` does not list for its current start.
    async fn report_branches(&self, roster: &Roster, informed_servers: &mut BTreeSet<(PeerId, BootId, BranchId)>) {
        let ids = self.roster.list_undone_branches();
        let is_laptop = roster.get_peer(self.environment.peer_id).is_some_and(|peer| peer.kind == PeerKind::Laptop);
        let find_boot = |server| Some((server, self.liveness.get_boot_id(server)?));
        let mut servers = Vec::from_iter(roster.iterate_servers().filter_map(|server| find_boot(server.id)));
        if is_laptop {
            // The servers pass it on, which spares the laptop's uplink.
            servers.sort_by_cached_key(|&(server, _)| self.roster.estimate_round_trip_time(server));
            servers.truncate(2);
        }
        let reports =
            servers.into_iter().flat_map(|(server, boot_id)| ids.iter().map(move |&id| (server, boot_id, id)));
        let reports =
            reports.filter(|report| report.0 != self.environment.peer_id && !informed_servers.contains(report));
        let send_report = async |report @ (server, _, id)| {
            let (environment, liveness) = (&self.environment, &*self.liveness);
            let comparison = BranchComparison(ids.clone());
            let difference = environment.call_while_live(liveness, server, &comparison, TRANSFER_TIMEOUT).await.ok()?;
            if difference.unknown_ids.contains(&id) {
                let request = BranchReport(self.roster.get_undone_branch(id)?);
                environment.call_while_live(liveness, server, &request, TRANSFER_TIMEOUT).await.ok()?.then_some(())?;
            }
            Some(report)
        };
        let delivered_reports = join_all(Vec::from_iter(reports).into_iter().map(send_report)).await;
        informed_servers.extend(delivered_reports.into_iter().flatten());
    }

    /// Repeats the automatic changes: all removals in one key rotation, and then the others.
    async fn repeat_changes(self: &Arc<Self>) {
        let list_changes = |roster: &Roster| {
            Vec::from_iter(self.roster.list_undone_changes().into_iter().filter(|change| change.is_automatic(roster)))
        };
        if list_changes(&self.roster.get_roster()).is_empty() {
            return;
        }
        let Ok(roster) = self.read_roster_as_admin(BACKGROUND_TIMEOUT).await else { return };
        let (mut request, own_id) = (RemovalRequest::default(), self.environment.peer_id);
        for change in list_changes(&roster) {
            let peers = change.list_removed_peers(&roster);
            match change.revocation {
                _ if peers.iter().any(|peer| peer.id == own_id) => {}
                Revocation::Member(member) => request.members.push(roster.members[member.0 as usize].name.clone()),
                _ => request.peers.extend(peers.iter().map(|peer| peer.name.clone())),
            }
        }
        if request != RemovalRequest::default()
            && let Err(error) = self.remove_access(request, BACKGROUND_TIMEOUT).await
        {
            tracing::warn!(%error, "cannot repeat the removals that a restore has undone");
        }
        for change in list_changes(&roster) {
            if let Err(error) = self.repeat_change(&change).await {
                tracing::debug!(%error, "cannot repeat a change that a restore has undone");
            }
        }
    }

    async fn repeat_change(self: &Arc<Self>, change: &UndoneChange) -> DriveResult<()> {
        let is_pending = || self.roster.list_undone_changes().contains(change);
        let build_change = |roster: &Roster| match change.revocation.clone() {
            _ if !is_pending() => Ok(None),
            Revocation::Member(_) | Revocation::Peer(_) | Revocation::ClosedVolume(_) => Ok(None),
            Revocation::Role(member, role) => self.plan_role_change(roster, member, role),
            Revocation::Ticket(terms) => Ok(Some(RosterChange::ChangeTickets {
                issued: None,
                revoked: self.roster.list_revocation_keys(&terms),
            })),
            Revocation::Purge(file_key, root, version) => Ok(Some(RosterChange::Purge(file_key, root, version))),
            Revocation::Access(change) => self.add_key_grants(roster, change).map(Some),
        };
        if matches!(change.revocation, Revocation::Access(_)) {
            // With this request ID, the change is not pending again after a later grant.
            let request = CommitRequest { request_id: change.request_id, ..self.build_request(BACKGROUND_TIMEOUT) };
            return self.commit_request(request, build_change).await.map(drop);
        }
        if let Revocation::Purge(file_key, root, _) = change.revocation {
            let latest = self.consensus.reader.read_latest(LogId::File(file_key), BACKGROUND_TIMEOUT).await;
            let head = latest.map_err(|error| DriveError::Unavailable(error.to_string()))?.head;
            let entries = head.iter().flat_map(|head| head.entry.iter().chain(head.list_new_entries()));
            if entries.flat_map(|entry| &entry.content).any(|content| content.root == root) {
                return Err(DriveError::InvalidRequest("the purged content is the file's newest again".to_owned()));
            }
        }
        self.commit_change(BACKGROUND_TIMEOUT, build_change).await.map(drop)
    }

    /// Describes the changes that a restore has undone, and that no admin has repeated or dismissed.
    pub fn list_undone_changes(&self) -> Vec<UndoneChangeInfo> {
        let roster = self.roster.get_roster();
        let describe = |change: UndoneChange| {
            let get_name = |member: MemberId| &roster.members[member.0 as usize].name;
            let (action, detail) = match &change.revocation {
                Revocation::Member(member) => ("remove", format!("member {}", get_name(*member))),
                Revocation::Peer(_) => ("remove", format!("peer {}", change.list_removed_peers(&roster).first()?.name)),
                Revocation::Role(member, role) => {
                    ("set_role", format!("{} to {}", get_name(*member), format!("{role:?}").to_lowercase()))
                }
                Revocation::Ticket(terms) => ("revoke", format!("ticket {}", format_ticket_id(terms.ticket_key))),
                Revocation::Purge(file_key, _, version) => {
                    ("purge", format!("version {version} of the file with ID {file_key}"))
                }
                Revocation::Access(change) => describe_access_change(&roster, change),
                // Only an admin may see the names of all closed volumes.
                Revocation::ClosedVolume(_) if self.check_admin(&roster).is_err() => return None,
                Revocation::ClosedVolume(path) => ("create_volume", format!("{path}, with an access list")),
            };
            Some(UndoneChangeInfo { action: action.to_owned(), detail, automatic: change.is_automatic(&roster) })
        };
        self.roster.list_undone_changes().into_iter().filter_map(describe).collect()
    }

    /// Records that the undone changes which this peer knows of need no repetition.
    pub async fn dismiss_undone_changes(&self, timeout: Duration) -> DriveResult<()> {
        for UndoneChange { request_id, .. } in self.roster.list_undone_changes() {
            self.commit_call(AdminCall { request_id, is_keyed: true, timeout }, |_| Ok(None)).await?;
        }
        Ok(())
    }

    /// Makes an admin's laptop ask a server for undone changes now.
    pub fn poll_undone_changes(&self) {
        self.undone_branch_requests.notify_one();
    }

    pub(crate) fn describe_undone_changes(&self) -> Option<Problem> {
        let changes = Some(self.list_undone_changes()).filter(|changes| !changes.is_empty())?;
        let detail = format!(
            "A restore from backups has undone these changes: {}.{}",
            format_list(changes.iter().map(|change| format!("{} {}", change.action, change.detail)).collect()),
            if self.roster.has_undone_removal(false) { " This peer saves nothing meanwhile." } else { "" }
        );
        let remedy =
            "Connect an admin's peer, which repeats them. If that does not help, run `meshdrive undone` on it.";
        Some(create_problem("undone_changes", detail, remedy))
    }
}
