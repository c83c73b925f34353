//! Repair and collection on virtual time, where a test can stop a peer between two commits.

mod accounting;
mod archive;
mod baseline;
mod cluster;
mod copies;
mod damage;
mod deltas;
mod expiry;
mod maintenance;
mod purges;
mod restarts;
mod status;
mod sweeps;
