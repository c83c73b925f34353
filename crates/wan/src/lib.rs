//! A WAN emulator for tests on Linux. It needs root.
//!
//! Each site is an anonymous network namespace with one TUN device. Threads of the calling process forward packets
//! between the devices and apply delay, loss, bandwidth limits, NAT filtering and partitions. Traffic inside a site
//! uses the namespace's loopback device and is not shaped. No namespace has a route to the host, so emulators never
//! collide, and the kernel frees a namespace when its last descriptor and process are gone.
//!
//! ```no_run
//! use meshdrive_wan::{Profile, Wan, WanConfig};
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

pub use emulator::{Wan, WanConfig, WanError};
pub use forwarder::SiteCounters;
pub use profile::{Link, LinkClass, MAX_SITE_COUNT, Profile};
