//! The revocations and purges of roster branches that a restore has discarded.
//!
//! A branch is kept and passed on as its signed records, so each peer derives the changes itself and trusts no reporter.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::Table;
use meshdrive_core::ids::{FileKey, MemberId, PublicKey, RequestId, RosterVersion, Version};
use meshdrive_core::path::DrivePath;
use meshdrive_core::roster::{Peer, PeerKind, Role, Roster};
use meshdrive_core::volumes::Volume;
use serde::Serialize;

use super::RosterStore;
use crate::change::RosterChange;
use crate::change::access::AccessChange;
use crate::change::volumes::VolumeChange;
use crate::error::{RosterError, require};
use crate::removal::Removal;
use crate::roles::get_current_role;
use crate::state::LogState;
use crate::ticket::TicketTerms;

/// Maps a [`BranchId`] to the records of a branch that another peer has reported.
const REPORTED_BRANCHES: Table = Table(122);
/// Bounds the work of a start, which verifies each branch again.
const MAX_BRANCH_COUNT: usize = 256;

/// Identifies a branch by its last record.
pub type BranchId = [u8; 16];

/// What a discarded branch has taken away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Revocation {
    /// The removal of a member that both branches have.
    Member(MemberId),
    /// The removal of a peer. Branches assign peer IDs independently, so its key names it.
    Peer(PublicKey),
    /// A lower role for a member that both branches have.
    Role(MemberId, Role),
    /// The end of a ticket.
    Ticket(TicketTerms),
    /// As [`RosterChange::Purge`].
    Purge(FileKey, TreeRoot, Version),
    /// Less access to a volume that both branches have, or an earlier expiry.
    Access(AccessChange),
    /// The creation of a closed volume at this path, which takes that name from everyone who is not in its list.
    ClosedVolume(DrivePath),
}

/// A revocation that the drive's roster log lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UndoneChange {
    /// What it takes away.
    pub revocation: Revocation,
    /// A record with this request ID repeats or dismisses the change.
    pub request_id: RequestId,
    /// The key of the peer that recorded it.
    writer: PublicKey,
    /// The last roster version that both branches have.
    fork_version: RosterVersion,
}

impl UndoneChange {
    /// Returns the peers that this change removes from `roster`.
    pub fn list_removed_peers<'a>(&self, roster: &'a Roster) -> Vec<&'a Peer> {
        let is_removed = |peer: &&Peer| match self.revocation {
            Revocation::Member(member) => peer.member == member,
            Revocation::Peer(public_key) => peer.public_key == public_key,
            _ => false,
        };
        roster.iterate_peers().filter(is_removed).collect()
    }

    /// Returns whether an admin's peer repeats this change without being asked.
    ///
    /// Retired servers and a former admin could sign a branch of their own, so its writer must still be an admin. The
    /// removal of a server is left to an admin, because the restored drive may depend on that server. So is a closed
    /// volume, whose list may name members, groups and sites that only its branch has.
    pub fn is_automatic(&self, roster: &Roster) -> bool {
        let writer = roster.iterate_peers().find(|peer| peer.public_key == self.writer);
        let is_admin = writer.is_some_and(|peer| roster.get_role_at(peer.id, roster.version) == Some(Role::Admin));
        match self.revocation {
            Revocation::Ticket(_) => true,
            Revocation::ClosedVolume(_) => false,
            _ => is_admin && self.list_removed_peers(roster).iter().all(|peer| peer.kind == PeerKind::Laptop),
        }
    }

    fn is_in_effect(&self, log: &LogState) -> bool {
        let (roster, pending) = (&log.roster, &log.pending_removal);
        match &self.revocation {
            Revocation::Member(member) => {
                get_current_role(roster, *member).is_none() || pending.members.contains(member)
            }
            Revocation::Peer(_) => self.list_removed_peers(roster).iter().all(|peer| pending.includes_peer(peer)),
            Revocation::Role(member, role) => {
                let mut roles = roster.members[member.0 as usize].roles.iter();
                roles.any(|&(since, other)| since > self.fork_version && other <= Some(*role))
            }
            Revocation::Ticket(terms) => {
                log.tickets.check_ticket(roster, terms).and(log.tickets.check_unlisted_ticket(terms)).is_err()
            }
            &Revocation::Purge(file_key, root, version) => roster.is_purged(file_key, root, version),
            Revocation::Access(change) => !change.is_revocation(roster),
            Revocation::ClosedVolume(path) => roster.find_path_volume(path).is_some_and(Volume::is_closed),
        }
    }
}

/// The records of a branch from the first that the drive's log lacks to the last that revokes something.
pub(super) struct UndoneBranch {
    records: Vec<Arc<CertifiedRecord>>,
    changes: Vec<UndoneChange>,
}

pub(super) type UndoneBranches = BTreeMap<BranchId, Arc<UndoneBranch>>;

fn compute_branch_id(last_record: &CertifiedRecord) -> BranchId {
    truncate_hash(hash_value("undone branch", &last_record.signed.signature))
}

impl RosterStore {
    /// Returns the undone changes that this peer knows of, and that no admin has repeated or dismissed.
    pub fn list_undone_changes(&self) -> Vec<UndoneChange> {
        let branches = self.undone_branches.lock().clone();
        let changes = branches.values().flat_map(|branch| &branch.changes).filter(|change| self.is_pending(change));
        BTreeMap::from_iter(changes.map(|change| (change.request_id, change.clone()))).into_values().collect()
    }

    /// Returns whether a laptop that an admin has removed can read what is saved now. With `is_closed`, a laptop that
    /// has lost its access to any closed volume counts too.
    pub fn has_undone_removal(&self, is_closed: bool) -> bool {
        self.list_undone_changes().iter().any(|change| {
            use AccessChange::{SetEntry, SetGroupMember, SetTrustedSites};
            is_closed
                && matches!(
                    change.revocation,
                    Revocation::Access(SetEntry(.., None) | SetGroupMember(..) | SetTrustedSites(..))
                )
                || change.list_removed_peers(&self.get_roster()).iter().any(|peer| peer.kind == PeerKind::Laptop)
        })
    }

    /// Returns the undone closed volume that `path` is in or names, until an admin has created it again or dismissed it.
    pub fn find_undone_closed_volume(&self, path: &DrivePath) -> Option<DrivePath> {
        self.list_undone_changes().into_iter().find_map(|change| match change.revocation {
            Revocation::ClosedVolume(volume) => path.starts_with(&volume).then_some(volume),
            _ => None,
        })
    }

    /// Returns the branches that have one of [`Self::list_undone_changes`].
    pub fn list_undone_branches(&self) -> Vec<BranchId> {
        let branches = self.undone_branches.lock().clone().into_iter();
        let has_pending_change = |branch: &UndoneBranch| branch.changes.iter().any(|change| self.is_pending(change));
        branches.filter(|(_, branch)| has_pending_change(branch)).map(|(id, _)| id).collect()
    }

    /// Returns the records of the branch `id`, if this peer has it.
    pub fn get_undone_branch(&self, id: BranchId) -> Option<Vec<Arc<CertifiedRecord>>> {
        Some(self.undone_branches.lock().get(&id)?.records.clone())
    }

    /// Verifies and keeps `records`, which another peer has reported. They must continue a prefix of this peer's log.
    pub fn add_undone_branch(&self, records: Vec<Arc<CertifiedRecord>>) -> Result<(), RosterError> {
        if let Some((id, branch)) = self.insert_branch(records)? {
            self.environment.database.put_value(REPORTED_BRANCHES, id, &branch.records);
        }
        Ok(())
    }

    /// Loads the branches that this peer has left, and the reported ones that still have a pending change.
    pub(super) fn load_undone_branches(&self) {
        for index in 0..self.count_discarded_branches() {
            if let Err(error) = self.insert_branch(self.list_branch_records(index)) {
                tracing::error!(%error, "cannot read the revocations of a discarded roster branch");
            }
        }
        let database = &self.environment.database;
        for (key, records) in database.scan_prefix(REPORTED_BRANCHES, &[], None, MAX_BRANCH_COUNT) {
            let branch = self.insert_branch(records).ok().flatten();
            if !branch.is_some_and(|(_, branch)| branch.changes.iter().any(|change| self.is_pending(change))) {
                database.delete_value(REPORTED_BRANCHES, key);
            }
        }
    }

    fn is_pending(&self, change: &UndoneChange) -> bool {
        !change.is_in_effect(&self.log.lock()) && self.find_request(change.request_id).is_none()
    }

    fn insert_branch(
        &self,
        mut records: Vec<Arc<CertifiedRecord>>,
    ) -> Result<Option<(BranchId, Arc<UndoneBranch>)>, RosterError> {
        let is_common = |record: &&Arc<CertifiedRecord>| {
            self.get_record(record.slot).is_some_and(|own| own.signed.signature == record.signed.signature)
        };
        records.drain(..records.iter().take_while(is_common).count());
        let Some(first_slot) = records.first().map(|record| record.slot) else { return Ok(None) };
        require!(first_slot <= self.get_roster().version, Invalid, "the branch contradicts no record of this peer");
        let (mut log, _) = self.first.decode_state()?;
        for record in (2..first_slot).filter_map(|slot| self.get_record(slot)) {
            log.apply_record(record)?;
        }
        let (changes, last_slot) = self.derive_changes(log, &records)?;
        records.retain(|record| record.slot <= last_slot);
        let Some(id) = records.last().map(|record| compute_branch_id(record)) else { return Ok(None) };
        let (branch, mut branches) = (Arc::new(UndoneBranch { records, changes }), self.undone_branches.lock());
        require!(branches.len() < MAX_BRANCH_COUNT, Unavailable, "this peer has {MAX_BRANCH_COUNT} undone branches");
        branches.insert(id, branch.clone());
        Ok(Some((id, branch)))
    }

    /// Verifies `records`, which follow `log`. Returns their net revocations, and the last slot that affects those.
    fn derive_changes(
        &self,
        mut log: LogState,
        records: &[Arc<CertifiedRecord>],
    ) -> Result<(Vec<UndoneChange>, RosterVersion), RosterError> {
        let (fork, mut changes, mut last_slot) = (log.roster.clone(), Vec::<UndoneChange>::new(), 0);
        let mut used_tickets = Vec::<(PublicKey, TicketTerms)>::new();
        for record in records {
            log.verify_record(record, &*self.environment.signer)?;
            let (open_tickets, pending_removal) = (log.tickets.list_open_tickets(), log.pending_removal.clone());
            let Some(change) = log.apply_record(record.clone())? else { continue };
            let (roster, earlier_count) = (&log.roster, changes.len());
            let mut revocations = match &change {
                // Its beginning has the signature of an admin.
                RosterChange::Remove(removal, _) if pending_removal.contains(removal) => Vec::new(),
                RosterChange::Remove(removal, _)
                | RosterChange::BeginRemoval(removal)
                | RosterChange::LockOut(removal, _) => list_removals(&fork, roster, removal, &used_tickets),
                RosterChange::Recover(recovery) => list_removals(&fork, roster, &recovery.removal, &used_tickets),
                &RosterChange::SetRole(member, role, _) => {
                    changes
                        .retain(|change| !matches!(change.revocation, Revocation::Role(other, _) if other == member));
                    Vec::from_iter(
                        (Some(role) < get_current_role(&fork, member)).then_some(Revocation::Role(member, role)),
                    )
                }
                &RosterChange::Purge(file_key, root, version) => vec![Revocation::Purge(file_key, root, version)],
                RosterChange::ChangeAccess(change, _) => {
                    changes.retain(|it| !matches!(&it.revocation, Revocation::Access(other) if change.replaces(other)));
                    Vec::from_iter(change.is_revocation(&fork).then(|| Revocation::Access(change.clone())))
                }
                RosterChange::ChangeVolume(change) => {
                    let volume = match *change {
                        VolumeChange::Create { .. } => roster.volumes.list_rows().last(),
                        VolumeChange::Delete(id) | VolumeChange::Undelete(id) => roster.get_volume(id),
                        VolumeChange::MoveHome(..) | VolumeChange::SetQuota(..) => None,
                    };
                    let Some(volume) = volume.filter(|it| it.is_closed() && it.created_at > fork.version) else {
                        continue;
                    };
                    let revocation = volume.name.parse().ok().map(Revocation::ClosedVolume);
                    changes.retain(|change| Some(&change.revocation) != revocation.as_ref());
                    Vec::from_iter(revocation.filter(|_| !volume.is_deleted))
                }
                RosterChange::Enrol(enrolment) => {
                    used_tickets.push((enrolment.request.peer.public_key, enrolment.request.ticket.terms.clone()));
                    continue;
                }
                // It ends only tickets that have expired.
                RosterChange::ChangeTickets { issued: Some(_), .. } => continue,
                _ => Vec::new(),
            };
            let remaining_tickets = log.tickets.list_open_tickets();
            let ended_tickets = open_tickets.into_iter().filter(|ticket| !remaining_tickets.contains(ticket));
            revocations.extend(ended_tickets.map(|(terms, _)| Revocation::Ticket(terms)));
            if !revocations.is_empty() || changes.len() != earlier_count {
                last_slot = record.slot;
            }
            changes.extend(revocations.into_iter().map(|revocation| UndoneChange {
                request_id: RequestId(truncate_hash(hash_value("undone change", &(record.request_id, &revocation)))),
                revocation,
                writer: roster.peers[record.writer.0 as usize].public_key,
                fork_version: fork.version,
            }));
        }
        Ok((changes, last_slot))
    }
}

/// Lists what `removal` takes from `roster`, whose branch has left the drive's after `fork`.
///
/// A peer that joined on that branch could join again with its ticket, which is in `used_tickets` under its key.
fn list_removals(
    fork: &Roster,
    roster: &Roster,
    removal: &Removal,
    used_tickets: &[(PublicKey, TicketTerms)],
) -> Vec<Revocation> {
    let keys =
        Vec::from_iter(roster.peers.iter().filter(|peer| removal.includes_peer(peer)).map(|peer| peer.public_key));
    let members = removal.members.iter().filter(|member| (member.0 as usize) < fork.members.len());
    let tickets = used_tickets.iter().filter(|(key, _)| keys.contains(key));
    (members.map(|&member| Revocation::Member(member)))
        .chain(tickets.map(|(_, terms)| Revocation::Ticket(terms.clone())))
        .chain(keys.iter().map(|&key| Revocation::Peer(key)))
        .collect()
}
