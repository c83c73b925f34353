//! Lists and revokes tickets.

use std::time::Duration;

use meshdrive_core::ids::PublicKey;
use meshdrive_core::interface::{ChangeOptions, DriveError, DriveResult, RemovalRequest, TicketInfo};
use meshdrive_core::roster::Roster;
use meshdrive_roster::{RosterChange, TicketTerms, is_same_name};

use crate::membership::admin_calls::AdminCall;
use crate::membership::reporting::format_peer_names;
use crate::membership::service::{Membership, describe_unknown_name};

/// Hexadecimal digits, which make a collision among the open tickets negligible.
const TICKET_ID_LENGTH: usize = 12;

pub(crate) fn format_ticket_id(ticket_key: PublicKey) -> String {
    ticket_key.to_string()[..TICKET_ID_LENGTH].to_owned()
}

impl Membership {
    /// Returns the tickets with which peers can still join, in the order of their expiry.
    pub async fn list_tickets(&self, timeout: Duration) -> DriveResult<Vec<TicketInfo>> {
        let roster = self.read_roster_as_admin(timeout).await?;
        let (now, mut tickets) = (self.read_wall_time(timeout).await?.earliest, self.roster.list_open_tickets());
        tickets.retain(|(terms, _)| terms.expires_at >= now);
        tickets.sort_by_cached_key(|(terms, _)| terms.expires_at);
        let describe_ticket = |(terms, use_count): (TicketTerms, u32)| TicketInfo {
            id: format_ticket_id(terms.ticket_key),
            role: terms.role,
            kind: terms.kind,
            remaining_uses: terms.max_uses.saturating_sub(use_count),
            expires_ns: terms.expires_at.saturating_mul(1_000_000_000),
            issuer: format_peer_names(&roster, [terms.issuer]),
            member: terms.member,
        };
        Ok(tickets.into_iter().map(describe_ticket).collect())
    }

    /// Ends the ticket `id`. The peers that have joined with it stay.
    pub async fn revoke_ticket(&self, id: &str, options: impl Into<ChangeOptions>) -> DriveResult<()> {
        let call = self.begin_call("ticket revocation", &id, options);
        let build_change = |_: &Roster| {
            let mut tickets = self.roster.list_open_tickets().into_iter().map(|(terms, _)| terms);
            let terms = tickets.find(|terms| format_ticket_id(terms.ticket_key).eq_ignore_ascii_case(id.trim()));
            // A mistaken argument may be the secret ticket itself.
            let terms = terms
                .ok_or_else(|| describe_unknown_name("open ticket with the ID", &format!("{id:.TICKET_ID_LENGTH$}")))?;
            Ok(Some(RosterChange::ChangeTickets { issued: None, revoked: self.roster.list_revocation_keys(&terms) }))
        };
        self.commit_call(call, build_change).await.map(drop)
    }

    /// Ends the tickets for the names in `request` that have never been members, and drops those names from it.
    ///
    /// A name without a listed ticket is an error, and then nobody is removed. Its unlisted tickets end all the same,
    /// because the roster cannot tell it from a typing error.
    pub(crate) async fn revoke_invitations(&self, request: &mut RemovalRequest, call: AdminCall) -> DriveResult<()> {
        let AdminCall { request_id, timeout, .. } = call;
        let is_known =
            |roster: &Roster, name: &String| roster.members.iter().any(|member| is_same_name(&member.name, name));
        if request.members.iter().all(|name| is_known(&self.roster.get_roster(), name)) {
            return Ok(());
        }
        let (roster, tickets) = (self.read_roster_as_admin(timeout).await?, self.roster.list_open_tickets());
        let is_invited = |name: &String| tickets.iter().any(|(terms, _)| is_same_name(&terms.member, name));
        let (invited_names, unknown_names): (Vec<_>, Vec<_>) =
            request.members.extract_if(.., |name| !is_known(&roster, name)).partition(is_invited);
        let names = if unknown_names.is_empty() {
            self.resolve_removal(&roster, request)?;
            &invited_names
        } else {
            &unknown_names
        };
        let build_change = |_: &Roster| {
            let revoked = Vec::from_iter(names.iter().flat_map(|name| self.roster.list_ticket_keys(name)));
            let is_needed = !revoked.is_empty() && self.find_recorded_removal(request_id).is_none();
            Ok(is_needed.then_some(RosterChange::ChangeTickets { issued: None, revoked }))
        };
        self.commit_change(timeout, build_change).await?;
        unknown_names.first().map_or(Ok(()), |name| {
            let detail = format!(
                "the drive has no member {name:?}, so nobody was removed. No earlier ticket for that name works"
            );
            Err(DriveError::NotFound { detail, version: None })
        })
    }
}
