//! Changes who belongs to a running drive: invitations, enrolment, roles, removal and the replacement of acceptors.
//!
//! Every peer runs a [`Membership`]. It commits roster changes through the commit protocol and performs no I/O itself.

mod boot_ids;
mod cutover;
mod joining;
mod planning;
mod rebalancing;
mod removal;
mod reporting;
mod service;
mod ticket;

pub use joining::{EnrolRequest, RecordsRequest};
pub use removal::ReplicaCensus;
pub use service::Membership;
pub use ticket::{Contact, Ticket, TicketError};
