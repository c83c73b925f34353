//! Scenarios that run the commit protocol, gossip and the gate on a simulated network.
#![cfg(test)]

mod cluster;
mod dissemination;
mod events;
mod floors;
mod laptops;
mod liveness;
mod malformed;
mod start;
mod suspicion;
mod transactions;
mod writer;
