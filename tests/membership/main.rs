//! Joining, removal and the replacement of servers, on real peer processes.
#![cfg(test)]

mod administration;
mod joining;
mod load;
mod lost_home;
mod lost_parts;
mod nat;
mod purges;
mod recovery;
mod removal;
mod replacement;
mod restored_copies;
mod restored_founder;
mod restored_servers;
mod secrecy;
mod stored_data;
mod support;
mod volumes;
