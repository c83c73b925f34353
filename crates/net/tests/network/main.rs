//! Real peers with real sockets, on loopback and in the WAN emulator.
#![cfg(test)]

mod authorization;
mod cluster;
mod emulated_wan;
mod failover;
mod messages;
