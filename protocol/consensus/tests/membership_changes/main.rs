//! Tests of membership changes through the commit protocol, on simulated peers.
#![cfg(test)]

mod fixture;
mod joining;
mod rebalancing;
mod removal;
mod renewals;
