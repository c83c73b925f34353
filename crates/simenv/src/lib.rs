//! A deterministic [`Environment`](meshdrive_core::environment::Environment) for each of many simulated peers.
//!
//! All tasks run on the calling thread, time is virtual, and every random choice comes from one seed.
//!
//! ```
//! use std::time::Duration;
//!
//! use meshdrive_core::environment::Table;
//! use meshdrive_core::ids::PeerId;
//! use meshdrive_simenv::Simulation;
//!
//! let simulation = Simulation::new(1);
//! let environment = simulation.start_peer(PeerId(0));
//! environment.database.put_value(Table(0), "key", &7);
//! simulation.block_on(environment.database.sync())?;
//! simulation.run_for(Duration::from_secs(60));
//!
//! simulation.crash_peer(PeerId(0));
//! let environment = simulation.start_peer(PeerId(0));
//! assert_eq!(environment.database.get_value(Table(0), b"key"), Some(7));
//! # Ok::<(), meshdrive_core::environment::StorageError>(())
//! ```
//!
//! [`Simulation`] runs the tasks. It dereferences to [`World`], which starts peers and injects faults, and which
//! tasks may clone.

mod clock;
mod disk;
mod executor;
mod mutation;
mod network;
mod process;
mod signer;
mod world;

pub use disk::DiskImage;
pub use executor::Simulation;
pub use network::{Message, NetworkFaults, Verdict};
pub use signer::FakeSigner;
pub use world::World;
