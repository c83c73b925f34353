//! The tokens of the people who use this peer through WebDAV or the page. A member's removal ends each that they may know.

use meshdrive_core::ids::MemberId;
use meshdrive_core::interface::{DriveError, DriveResult, TokenScope, UserTokens};
use meshdrive_core::roster::{PeerKind, Roster};
use meshdrive_roster::is_same_name;

use crate::Node;

/// Returns whether the member at `index` exists, and is neither removed nor locked out for a removal.
fn has_access(roster: &Roster, index: u32) -> bool {
    roster.members.get(index as usize).is_some_and(|member| member.get_role_at(roster.version).is_some())
        && !roster.locked_out_members.contains(&MemberId(index))
}

/// BLAKE3 hashes compare in constant time.
fn are_equal(first: &str, second: &str) -> bool {
    blake3::hash(first.as_bytes()) == blake3::hash(second.as_bytes())
}

impl Node {
    pub(crate) fn find_member_token(&self, name: &str) -> DriveResult<String> {
        let roster = self.roster.get_roster();
        let has_name =
            |id: &MemberId| has_access(&roster, id.0) && is_same_name(&roster.members[id.0 as usize].name, name);
        let member = roster.list_visible_members(self.directory.peer_id).into_iter().find(has_name);
        let build_error = || DriveError::NotFound { detail: format!("no member is called {name:?}"), version: None };
        let member = member.ok_or_else(build_error)?;
        if roster.is_guest(member) {
            return Err(DriveError::Forbidden(format!(
                "{name:?} is a guest, and a token opens all files of this peer"
            )));
        }
        Ok(self.compute_member_token(&roster, member.0))
    }

    /// A member who is invited again has another index, and after a restore an index can belong to another name. A new
    /// API token replaces all members' tokens.
    fn compute_member_token(&self, roster: &Roster, index: u32) -> String {
        let key = blake3::derive_key("meshdrive member token", self.directory.api_token.trim().as_bytes());
        let subject = format!("{index} {}", roster.members[index as usize].name);
        format!("{index}-{}", &blake3::keyed_hash(&key, subject.as_bytes()).to_hex()[..32])
    }
}

impl UserTokens for Node {
    fn find_scope(&self, token: &str) -> Option<TokenScope> {
        let roster = self.roster.get_roster();
        if are_equal(token, self.directory.files_token.trim()) {
            // Any member may have known a server's token. A laptop has one user.
            let is_revoked = self.directory.config.kind == PeerKind::Server
                && !(0..roster.members.len() as u32).all(|index| has_access(&roster, index));
            return Some(if is_revoked { TokenScope::Monitoring } else { TokenScope::Files });
        }
        let index = token.split_once('-')?.0.parse().ok().filter(|&index| has_access(&roster, index))?;
        are_equal(token, &self.compute_member_token(&roster, index)).then_some(TokenScope::Files)
    }
}
