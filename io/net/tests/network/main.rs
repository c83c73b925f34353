//! Real peers with real sockets, on loopback and in the WAN emulator.
#![cfg(test)]

mod addresses;
mod authorization;
mod batching;
mod cluster;
mod emulated_wan;
mod failover;
mod messages;
mod site_tunnels;
mod start;
mod uplink;
