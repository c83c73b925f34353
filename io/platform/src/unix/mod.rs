//! Linux and macOS.

mod access;
mod boot_clock;
mod files;
mod local_socket;
mod login;
mod open_state;
mod process;
mod process_tree;
mod renames;
mod signals;
mod udp_socket;

pub use access::*;
pub use boot_clock::*;
pub use files::*;
pub use local_socket::*;
pub use login::*;
pub use open_state::*;
pub use process::*;
pub use process_tree::*;
pub use renames::*;
pub use signals::*;
pub use udp_socket::*;
