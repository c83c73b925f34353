//! Real peers with real sockets, on loopback and in the WAN emulator.
#![cfg(test)]

mod authorization;
mod batching;
mod cluster;
mod emulated_wan;
mod failover;
mod messages;
mod start;
mod trunks;
