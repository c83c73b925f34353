//! Scenarios that run the commit protocol, gossip and the visibility filter on a simulated network.
#![cfg(test)]

mod cluster;
mod dissemination;
mod events;
mod laptops;
mod liveness;
mod malformed;
mod notices;
mod roster_leases;
mod start;
mod suspicion;
mod transactions;
mod watermarks;
mod writer;
