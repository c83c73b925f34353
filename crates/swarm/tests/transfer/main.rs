//! The data plane with real chunk stores, on a simulated network with virtual time.

#![cfg(test)]

mod cluster;
mod downloads;
mod fan_out;
mod files;
mod holds;
mod malformed;
mod pushes;
mod uploads;
