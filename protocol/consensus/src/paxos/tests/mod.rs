//! Scenarios that run the protocol on a simulated network, clock and disk.

mod cluster;
mod collection;
mod commits;
mod cutovers;
mod fast;
mod handovers;
mod intents;
mod leases;
mod malformed;
mod restarts;
mod roles;
mod writes;
