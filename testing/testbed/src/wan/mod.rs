//! A WAN emulator for tests on Linux. It needs root.
//!
//! Each site is an anonymous network namespace with one TUN device. Threads of the calling process forward packets
//! between the devices and apply delay, loss, bandwidth limits, NAT filtering and partitions. Traffic inside a site
//! uses the namespace's loopback device and is not shaped. No namespace has a route to the host, so emulators never
//! collide, and the kernel frees a namespace when its last descriptor and process are gone.
//!
//! ```no_run
//! use meshdrive_testbed::wan::{Profile, Wan, WanConfig};
//! use std::process::Command;
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let wan = Wan::start(WanConfig::new(Profile::Field, 6))?;
//! let target = wan.get_address(0).to_string();
//! let mut ping = wan.spawn_in_site(3, Command::new("ping").args(["-c", "5", &target]))?;
//! wan.isolate_site(3);
//! wan.heal_partitions();
//! ping.wait()?;
//! # Ok(())
//! # }
//! ```
#![cfg(target_os = "linux")]

mod bottleneck;
mod emulator;
mod forwarder;
mod namespace;
mod nat;
mod packet;
mod profile;
mod variation;

use std::io;

pub use self::emulator::{Wan, WanConfig};
pub(crate) use self::forwarder::SiteCounters;
pub use self::profile::{Link, LinkClass, MAX_SITE_COUNT, Profile};
pub(crate) use self::variation::Variation;

/// Why an emulator could not start.
#[derive(Debug, thiserror::Error)]
pub enum WanError {
    /// A parameter is out of range.
    #[error("invalid WAN configuration: {0}")]
    InvalidConfig(String),
    /// The kernel refused a namespace, device or thread.
    #[error("cannot set up the WAN emulator, which needs root and /dev/net/tun: {0}")]
    Setup(#[from] io::Error),
}
