//! Windows 10 and later. The module `unix` documents each function; the comments here add what differs.

#![expect(unsafe_code, reason = "these modules call the Windows API")]

mod access;
mod ffi;
mod files;
mod local_socket;
mod login;
mod open_state;
mod process;
mod process_tree;
mod renames;
mod security;
mod signals;
mod udp_socket;

pub use access::*;
pub use files::*;
pub use local_socket::*;
pub use login::*;
pub use open_state::*;
pub use process::*;
pub use process_tree::*;
pub use renames::*;
pub use security::is_owned_by_user;
pub use signals::*;
pub use udp_socket::*;
