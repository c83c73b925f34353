//! The roster log: a signed hash chain of a drive's members, peers, key grants and acceptors.
//!
//! [`create_genesis`] makes the first record. Every later record holds one [`RosterChange`] and is decided by the
//! commit protocol. Each peer keeps the log in a [`RosterStore`], which also unwraps the peer's drive keys.

mod acceptors;
mod admission;
mod change;
mod error;
mod genesis;
mod keys;
mod lost;
mod names;
mod open_tickets;
mod removal;
mod roles;
mod spec;
mod state;
mod store;
pub mod testing;
mod ticket;

pub use acceptors::{
    ACCEPTOR_COUNT, get_acceptor_count, has_enough_acceptors, list_served_shards, select_acceptors,
    select_home_acceptors,
};
pub use change::access::AccessChange;
pub use change::key_grants::{KeyDraw, KeyGrants, SignedKeyGrants};
pub use change::recovery::{Recovery, keeps_quorum};
pub use change::volumes::{VolumeChange, check_home_site};
pub use change::{Enrolment, RosterChange};
pub use error::RosterError;
pub use genesis::{Genesis, create_genesis};
pub use keys::{Grant, Rotation, derive_grant_key};
pub use names::{find_group, find_member, find_peer, find_site, is_same_name, validate_name};
pub use open_tickets::derive_name_key;
pub use removal::Removal;
pub use roles::{check_admin, get_current_role, revokes_writing};
pub use spec::{DriveSpec, PeerSpec, SiteSettings, validate_address};
pub use store::{BranchId, DiscardedBranch, Revocation, RosterStore, UndoneChange};
pub use ticket::{JoinRequest, SignedTerms, TicketTerms};
