//! Runs the services of a peer, from its chunk store to its save path, under seeded faults.
//! See docs/testing/simulation.md.
//!
//! A schedule draws a `plan`, starts a `cluster`, and runs the `workload` while it injects `faults`. Then comes
//! `healing`, after which the drive must make progress and converge. The `checker` sees every promise, vote and client
//! result throughout.

mod availability;
mod checker;
mod cluster;
mod faults;
mod healing;
mod observer;
mod packs;
mod plan;
mod profile;
mod random;
#[cfg(test)]
mod scenarios;
mod workload;

use std::sync::Arc;

pub use checker::{Rule, Statistics, Violation};
use futures::future::{join, select};
use meshdrive_simenv::Simulation;

use crate::availability::AvailabilityLog;
use crate::cluster::Cluster;
use crate::faults::FaultInjector;
use crate::plan::Plan;
use crate::workload::Administrator;

/// The services of one run of one peer.
struct Services {
    services: meshdrive_drive::Services,
    pub availability: Arc<AvailabilityLog>,
}

impl std::ops::Deref for Services {
    type Target = meshdrive_drive::Services;

    fn deref(&self) -> &Self::Target {
        &self.services
    }
}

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
    let cluster = Cluster::start(simulation.get_world(), Plan::generate(&simulation));
    let (checker, faults) = (cluster.checker.clone(), FaultInjector::start(&cluster));
    simulation.spawn(cluster.clone().watch_holders());
    simulation.spawn(workload::watch_cutovers(cluster.clone()));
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
    let (trace_hash, (mut violation, mut statistics)) = (faults.get_trace_hash(), checker.take_results());

    let has_fast_decisions = statistics.contains_key("fast decisions");
    statistics.insert("schedules with fast decisions", has_fast_decisions.into());

    let world = simulation.get_world();
    drop((cluster, checker, faults, simulation));
    if !world.is_last_reference() {
        violation
            .get_or_insert(Violation::new(Rule::NoLeak, "a reference cycle keeps a stopped peer's services alive"));
    }
    Report { violation, statistics, trace_hash }
}
