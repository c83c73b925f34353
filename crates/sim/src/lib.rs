//! Runs the roster, heads, lease, gossip, membership and namespace crates under seeded faults. See docs/simulation.md.
//!
//! A schedule draws a `plan`, starts a `cluster`, and runs the `workload` while it injects `faults`. Then comes
//! `healing`, after which the drive must make progress and converge. The `checker` sees every promise, vote and client
//! result throughout.

mod batching;
mod checker;
mod cluster;
mod content;
mod faults;
mod healing;
mod observer;
mod plan;
mod profile;
mod random;
#[cfg(test)]
mod scenarios;
mod workload;

pub use checker::{Rule, Statistics, Violation};
use futures::future::{join, select};
use meshdrive_simenv::Simulation;

use crate::cluster::Cluster;
use crate::faults::FaultInjector;
use crate::plan::Plan;
use crate::workload::Administrator;

/// The result of one schedule. Equal seeds give equal reports.
#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// The first violation, at which the schedule stopped.
    pub violation: Option<Violation>,
    /// How often each kind of operation and fault occurred.
    pub statistics: Statistics,
    /// Covers the time, endpoints, method and length of every message.
    pub trace_hash: u64,
}

/// Runs the schedule that `seed` selects.
pub fn run_schedule(seed: u64) -> Report {
    let simulation = Simulation::new(seed);
    let cluster = Cluster::start(simulation.get_world(), Plan::draw(&simulation));
    let (checker, faults) = (cluster.checker.clone(), FaultInjector::start(&cluster));
    let phases = async {
        let changes = Administrator::begin_changes(&cluster);
        let operations = workload::run_clients(&cluster).await;
        faults.stop_faults();
        let result = healing::verify_recovery(&cluster, join(changes, operations)).await;
        checker.check(|_| result);
    };
    simulation.block_on(select(Box::pin(phases), Box::pin(checker.wait_for_violation())));
    checker.add_count("messages", simulation.get_message_count());
    checker.add_count("virtual milliseconds", simulation.get_time().as_millis() as u64);
    let (trace_hash, (mut violation, statistics)) = (faults.get_trace_hash(), checker.take_results());

    let world = simulation.get_world();
    drop((cluster, checker, faults, simulation));
    if !world.is_last_reference() {
        violation
            .get_or_insert(Violation::new(Rule::NoLeak, "a reference cycle keeps a stopped peer's services alive"));
    }
    Report { violation, statistics, trace_hash }
}
