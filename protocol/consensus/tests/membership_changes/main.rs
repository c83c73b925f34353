//! Tests of membership changes through the commit protocol, on simulated peers.
#![cfg(test)]

mod fixture;
mod idempotency;
mod joining;
mod lost_servers;
mod readiness;
mod rebalancing;
mod removal;
mod renewals;
mod restores;
