//! An SMB gateway: Samba exports one mount for each user, and each mount has a peer of that user's member.
//!
//! docs/gateway.md describes it, and journal/smb-gateway.md gives the reasons.

pub mod directory;
mod notify_daemon;
pub mod samba;
pub mod supervisor;
pub mod user_mount;
pub mod users;
