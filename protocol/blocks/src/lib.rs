//! The encrypted content of files, without their names. Nothing here needs a key.
//!
//! - [`transfer`] places objects on servers, and moves them between peers.
//! - [`repair`] restores lost replicas through `transfer`, and discards those that no version needs.

pub mod repair;
pub mod transfer;
