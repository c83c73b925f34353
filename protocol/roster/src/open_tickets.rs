//! The tickets that the roster log has issued, used and revoked.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::codec::hash_value;
use meshdrive_core::ids::PublicKey;
use meshdrive_core::roster::Roster;
use meshdrive_core::unicode::iterate_lowercase;
use serde::{Deserialize, Serialize};

use crate::change::RosterChange;
use crate::error::{RosterError, require};
use crate::names::is_same_name;
use crate::roles::is_admin;
use crate::ticket::TicketTerms;

/// A ticket that is not in `open`, as those of release 0.1.0, is valid only under its own key version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tickets {
    open: BTreeMap<PublicKey, TicketTerms>,
    /// Those that were revoked under the current key version.
    revoked: BTreeSet<PublicKey>,
    use_counts: BTreeMap<PublicKey, u32>,
    /// The revoked keys that were not open, under the current key version. See [`derive_name_key`].
    #[serde(skip)]
    revoked_names: BTreeSet<PublicKey>,
    /// The tickets that are not in `open`, but that an enrolment under the current key version has shown.
    #[serde(skip)]
    shown: BTreeMap<PublicKey, TicketTerms>,
}

/// Returns the key whose revocation ends all tickets for `member` that the log does not list.
pub fn derive_name_key(member: &str) -> PublicKey {
    PublicKey(hash_value("unlisted tickets", &String::from_iter(iterate_lowercase(member))))
}

impl Tickets {
    /// Returns each open ticket with its number of uses. It may have expired.
    pub fn list_open_tickets(&self) -> Vec<(TicketTerms, u32)> {
        let is_usable = |terms: &&TicketTerms| {
            self.get_use_count(terms) < terms.max_uses && self.check_unlisted_ticket(terms).is_ok()
        };
        self.open
            .values()
            .chain(self.shown.values().filter(is_usable))
            .map(|terms| (terms.clone(), self.get_use_count(terms)))
            .collect()
    }

    /// Returns the keys whose revocation ends every ticket for `member`.
    pub fn list_ticket_keys(&self, member: &str) -> Vec<PublicKey> {
        let listed = self.open.values().filter(|terms| is_same_name(member, &terms.member));
        let name_key = Some(derive_name_key(member)).filter(|key| !self.revoked_names.contains(key));
        listed.map(|terms| terms.ticket_key).chain(name_key).collect()
    }

    /// Returns the keys whose revocation ends the ticket with `terms`. One that was not recorded ends only with its name.
    pub fn list_revocation_keys(&self, terms: &TicketTerms) -> Vec<PublicKey> {
        let name_key = (!self.open.contains_key(&terms.ticket_key)).then(|| derive_name_key(&terms.member));
        [terms.ticket_key].into_iter().chain(name_key).collect()
    }

    /// Refuses a ticket that the log does not list, if its member's name was removed under the current key version.
    pub fn check_unlisted_ticket(&self, terms: &TicketTerms) -> Result<(), RosterError> {
        require!(
            self.open.contains_key(&terms.ticket_key) || !self.revoked_names.contains(&derive_name_key(&terms.member)),
            Forbidden,
            "a removal has revoked the ticket; ask an admin for a new one"
        );
        Ok(())
    }

    fn get_use_count(&self, terms: &TicketTerms) -> u32 {
        self.use_counts.get(&terms.ticket_key).copied().unwrap_or(0)
    }

    /// Checks that the ticket with `terms` is neither revoked nor spent.
    pub fn check_ticket(&self, roster: &Roster, terms: &TicketTerms) -> Result<(), RosterError> {
        require!(
            !self.revoked.contains(&terms.ticket_key),
            Forbidden,
            "the ticket has expired or was revoked; ask an admin for a new one"
        );
        require!(
            terms.key_version == roster.key_version || self.open.get(&terms.ticket_key) == Some(terms),
            Forbidden,
            "a removal or an admin has revoked the ticket, or it is spent; ask an admin for a new one"
        );
        require!(
            self.get_use_count(terms) < terms.max_uses,
            Forbidden,
            "the ticket has reached its limit of {} uses; ask an admin for a new one",
            terms.max_uses
        );
        Ok(())
    }

    /// `roster` is the result of `change`.
    pub fn apply_change(&mut self, change: &RosterChange, roster: &Roster) {
        match change {
            RosterChange::Enrol(enrolment) => {
                let terms = &enrolment.request.ticket.terms;
                *self.use_counts.entry(terms.ticket_key).or_default() += 1;
                if !self.open.contains_key(&terms.ticket_key) {
                    self.shown.insert(terms.ticket_key, terms.clone());
                } else if self.get_use_count(terms) >= terms.max_uses {
                    self.open.remove(&terms.ticket_key);
                }
            }
            RosterChange::ChangeTickets { issued, revoked } => {
                self.open.extend(issued.iter().map(|terms| (terms.ticket_key, terms.clone())));
                self.revoked_names.extend(revoked.iter().filter(|key| !self.open.contains_key(key)));
                self.revoke_tickets(revoked);
                self.shown.retain(|key, _| !revoked.contains(key));
            }
            RosterChange::SetRole(..) => self.revoke_tickets(&self.list_affected_tickets(roster)),
            _ => {}
        }
        if change.get_rotation().is_some() {
            self.revoke_tickets(&self.list_affected_tickets(roster));
            self.revoked.clear();
            self.revoked_names.clear();
            self.shown.clear();
            self.use_counts.retain(|key, _| self.open.contains_key(key));
        }
    }

    fn revoke_tickets(&mut self, keys: &[PublicKey]) {
        self.revoked.extend(keys.iter().filter(|key| self.open.remove(key).is_some()));
    }

    /// Returns the tickets for and by the members that lost access or a peer in the last record. They may have a copy.
    fn list_affected_tickets(&self, roster: &Roster) -> Vec<PublicKey> {
        let [previous, version] = [roster.version - 1, roster.version];
        let owners = roster.peers.iter().filter(|peer| peer.removed_at == Some(version));
        let demoted = roster.members.iter().filter(|member| member.get_role_at(version) < member.get_role_at(previous));
        let locked_out = roster.locked_out_members.iter().map(|member| &roster.members[member.0 as usize]);
        let members = owners.map(|peer| roster.get_member(peer)).chain(demoted).chain(locked_out);
        let names: BTreeSet<&str> = members.map(|member| &member.name[..]).collect();
        let is_affected = |terms: &&TicketTerms| {
            let issuer = roster.get_peer(terms.issuer).filter(|issuer| is_admin(roster, issuer.id));
            issuer.is_none_or(|issuer| names.contains(&roster.get_member(issuer).name[..]))
                || names.iter().any(|name| is_same_name(name, &terms.member))
        };
        self.open.values().filter(is_affected).map(|terms| terms.ticket_key).collect()
    }
}
