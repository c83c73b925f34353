//! Changes who belongs to a running drive: invitations, enrolment, roles, removal and the replacement of acceptors.
//!
//! Every peer runs a [`Membership`]. It commits roster changes through the commit protocol and performs no I/O itself.

mod access;
mod admin_calls;
mod audit;
mod boot_history;
mod boot_ids;
mod boot_registry;
mod cutover;
mod deleted_volumes;
mod expiries;
mod inbound_sites;
mod invitations;
mod joining;
mod key_sharing;
mod lost_servers;
mod names;
mod open_tickets;
mod pending_removals;
mod planning;
mod readiness;
mod rebalancing;
mod recovery;
mod removal;
mod renewals;
mod reporting;
mod service;
mod settings;
mod silent_attesters;
mod site_names;
mod ticket;
mod undone_changes;
mod volumes;
mod wall_clock;

pub use self::boot_history::{BootHistories, Instability};
pub use self::joining::{EnrolRequest, RecordsRequest};
pub use self::reporting::{create_problem, format_list, format_peer_names};
pub use self::service::{Membership, ReplicaReporter};
pub use self::ticket::{Contact, Ticket, TicketError};
pub use self::volumes::describe_volume;
