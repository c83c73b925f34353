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

mod capacity;
mod clock;
mod disk;
mod executor;
mod mutation;
mod network;
mod process;
mod signer;
mod world;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

pub use disk::DiskImage;
pub use executor::Simulation;
use executor::{ReadyQueue, Task};
use meshdrive_core::ids::{BootId, PeerId};
use network::Network;
pub use network::{Message, NetworkFaults, Verdict};
use parking_lot::Mutex;
use process::Machine;
use rand::rngs::Xoshiro256PlusPlus;
pub use signer::FakeSigner;
use slab::Slab;

/// One run of one peer. It implements the environment's traits, and has no effect once that run has ended.
#[derive(Clone)]
pub(crate) struct Process {
    pub world: World,
    pub peer: PeerId,
    boot_id: BootId,
}

/// The virtual time of an event, and a sequence number that breaks ties.
pub(crate) type EventKey = (Duration, u64);

pub(crate) enum Event {
    Wake(Waker),
    Run(Box<dyn FnOnce(&World) + Send>),
}

/// Destructors of tasks, handlers and filters call back into the world, so none may be dropped under this state's lock.
pub(crate) struct State {
    pub now: Duration,
    pub random: Xoshiro256PlusPlus,
    pub events: BTreeMap<EventKey, Event>,
    pub event_count: u64,
    pub tasks: Slab<Task>,
    pub ready_queue: Arc<ReadyQueue>,
    pub machines: Vec<Machine>,
    pub network: Network,
}

/// Starts and stops peers, and controls their clocks, disks and network. Clones share one simulation.
#[derive(Clone)]
pub struct World(Arc<Mutex<State>>);
