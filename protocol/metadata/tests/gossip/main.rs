//! Scenarios that run the commit protocol, gossip and the visibility filter on a simulated network.
#![cfg(test)]

mod cluster;
mod dissemination;
mod events;
mod laptops;
mod liveness;
mod malformed;
mod recovery;
mod roster_leases;
mod slow_sites;
mod start;
mod suspicion;
mod transactions;
mod watermarks;
mod writer;
