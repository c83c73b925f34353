//! The versions of files and directories, without their content.
//!
//! - [`gossip`] replicates the heads of logs, and decides which version of a file this peer may return.
//! - [`namespace`] turns operations on paths into reads through `gossip` and into commits.

pub mod gossip;
pub mod namespace;
