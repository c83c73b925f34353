//! The data plane with real chunk stores, on a simulated network with virtual time.

#![cfg(test)]

mod budgets;
mod cluster;
mod disks;
mod downloads;
mod exports;
mod fan_out;
mod files;
mod limited_uplinks;
mod malformed;
mod pushes;
mod references;
mod slow_sites;
mod uploads;
