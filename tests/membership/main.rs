//! Joining, removal and the replacement of servers, on real peer processes.
#![cfg(test)]

mod joining;
mod load;
mod removal;
mod replacement;
mod secrecy;
mod stored_data;
mod support;
