//! Runs the services of a peer, from its chunk store to its save path, under seeded faults.
//! See docs/testing/simulation.md.
//!
//! A schedule draws a `plan`, starts a `cluster`, and runs the `workload` while it injects `faults`. Then comes
//! `healing`, after which the drive must make progress and converge. The `checker` sees every promise, vote and client
//! result throughout.

mod availability;
mod catalogs;
mod checker;
mod cluster;
mod faults;
mod healing;
mod homes;
mod observer;
mod packs;
mod placements;
mod plan;
mod profile;
mod random;
mod resaves;
mod restores;
#[cfg(test)]
mod scenarios;
mod workload;

use std::sync::Arc;

pub use checker::{Rule, Statistics, Violation};
use futures::FutureExt;
use futures::future::{join, select};
use meshdrive_simenv::Simulation;

use crate::availability::AvailabilityLog;
use crate::checker::{CheckResult, Checker};
use crate::cluster::Cluster;
use crate::faults::FaultInjector;
use crate::plan::Plan;
use crate::profile::{BATCH_PROFILES, PROFILES, Profile, RECORD_PROFILES};
use crate::workload::Administrator;

/// One seed in this many selects a schedule of `restores`.
const RESTORE_SCHEDULE_INTERVAL: u64 = 16;
/// One seed in this many selects a schedule of `resaves`.
const RESAVE_SCHEDULE_INTERVAL: u64 = 64;
/// One seed in this many selects a schedule of `placements`.
const PLACEMENT_SCHEDULE_INTERVAL: u64 = 64;
/// One seed in this many selects one of [`BATCH_PROFILES`].
const BATCH_SCHEDULE_INTERVAL: u64 = 64;
/// One seed in this many selects a schedule with `homes`. It is prime, so that some of those also collect records.
const HOME_SCHEDULE_INTERVAL: u64 = 37;
/// Home schedules have a range of seeds and a check of their own.
const FIRST_HOME_SEED: u64 = 1_000_000_000;
/// One seed in this many selects one of [`RECORD_PROFILES`].
const COLLECTION_SCHEDULE_INTERVAL: u64 = 24;
/// One seed in this many selects a schedule of `restores` in which records are collected.
const COLLECTING_RESTORE_INTERVAL: u64 = RESTORE_SCHEDULE_INTERVAL * 8;
/// One seed in this many selects a schedule of `restores` in a home that is often cut off.
const HOME_RESTORE_INTERVAL: u64 = 128;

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

/// Returns whether `seed` selects a schedule that restores most servers from backups.
pub fn is_restore_schedule(seed: u64) -> bool {
    seed % RESTORE_SCHEDULE_INTERVAL == RESTORE_SCHEDULE_INTERVAL - 1
}

/// Returns whether `seed` selects a schedule that restarts and restores the servers of a home during outages.
pub fn is_home_restore_schedule(seed: u64) -> bool {
    seed % HOME_RESTORE_INTERVAL == 43
}

/// Returns whether `seed` selects a schedule in which peers repeat what a restore has undone.
pub fn is_resave_schedule(seed: u64) -> bool {
    seed % RESAVE_SCHEDULE_INTERVAL == 1
}

/// Returns whether `seed` selects a schedule with the profile `name`.
pub fn has_profile(seed: u64, name: &str) -> bool {
    is_fault_schedule(seed) && Plan::generate(&Simulation::new(seed), select_profiles(seed)).profile.name == name
}

fn is_fault_schedule(seed: u64) -> bool {
    !is_restore_schedule(seed)
        && !is_home_restore_schedule(seed)
        && !is_resave_schedule(seed)
        && !is_placement_schedule(seed)
}

/// Returns whether `seed` selects a schedule with homes.
pub fn is_home_schedule(seed: u64) -> bool {
    is_fault_schedule(seed) && seed >= FIRST_HOME_SEED && seed % HOME_SCHEDULE_INTERVAL == 3
}

/// Returns the profiles from which a schedule without restores draws one.
fn select_profiles(seed: u64) -> &'static [&'static Profile] {
    if seed % BATCH_SCHEDULE_INTERVAL == 37 {
        return &BATCH_PROFILES;
    }
    if seed.is_multiple_of(COLLECTION_SCHEDULE_INTERVAL) { &RECORD_PROFILES } else { &PROFILES }
}

/// Returns whether `seed` selects a schedule in which servers release and move copies.
pub fn is_placement_schedule(seed: u64) -> bool {
    seed % PLACEMENT_SCHEDULE_INTERVAL == 2
}

/// Returns the checker and the hash of the trace.
fn run_fault_schedule(simulation: &Simulation, profiles: &[&'static Profile], has_homes: bool) -> (Arc<Checker>, u64) {
    let plan =
        if has_homes { homes::generate_plan(simulation, profiles) } else { Plan::generate(simulation, profiles) };
    let cluster = Cluster::start(simulation.get_world(), plan);
    if has_homes {
        run_until_violation(simulation, &cluster.checker, homes::create_first_homes(&cluster));
    }
    let (checker, faults) = (cluster.checker.clone(), FaultInjector::start(&cluster));
    simulation.spawn(cluster.clone().watch_holders());
    simulation.spawn(workload::watch_cutovers(cluster.clone()));
    let phases = async {
        let changes = Administrator::begin_changes(&cluster);
        let operations = workload::run_clients(&cluster).await;
        faults.stop_faults();
        healing::verify_recovery(&cluster, join(changes, operations)).await
    };
    run_until_violation(simulation, &checker, phases);
    let suspensions = &cluster.find_newest_roster().attesters.suspensions;
    checker.add_count("schedules with a suspended attester", u64::from(!suspensions.is_empty()));
    (checker, faults.get_trace_hash())
}

/// Like [`run_fault_schedule`]. The number of events stands in for the hash.
fn run_restore_schedule(simulation: &Simulation, plan: Plan) -> (Arc<Checker>, u64) {
    let (cluster, history) = Cluster::start_for_restores(simulation.get_world(), plan);
    run_until_violation(simulation, &cluster.checker, restores::run_phases(&cluster, &history));
    (cluster.checker.clone(), simulation.get_event_count())
}

/// Like [`run_restore_schedule`].
fn run_resave_schedule(simulation: &Simulation) -> (Arc<Checker>, u64) {
    let (cluster, history) = Cluster::start_for_restores(simulation.get_world(), resaves::generate_plan(simulation));
    run_until_violation(simulation, &cluster.checker, resaves::run_phases(&cluster, &history));
    (cluster.checker.clone(), simulation.get_event_count())
}

/// Like [`run_restore_schedule`].
fn run_placement_schedule(simulation: &Simulation) -> (Arc<Checker>, u64) {
    let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), placements::generate_plan(simulation));
    run_until_violation(simulation, &cluster.checker, placements::run_phases(&cluster));
    simulation.clear_message_filter();
    (cluster.checker.clone(), simulation.get_event_count())
}

fn run_until_violation(simulation: &Simulation, checker: &Checker, phases: impl Future<Output = CheckResult>) {
    let phases = phases.map(|result| checker.check(|_| result));
    simulation.block_on(select(Box::pin(phases), Box::pin(checker.wait_for_violation())));
}

/// Runs the schedule that `seed` selects.
pub fn run_schedule(seed: u64) -> Report {
    let simulation = Simulation::new(seed);
    let (checker, trace_hash) = match is_restore_schedule(seed) {
        true => {
            let collects_records = (seed + 1).is_multiple_of(COLLECTING_RESTORE_INTERVAL);
            run_restore_schedule(&simulation, restores::generate_plan(&simulation, collects_records))
        }
        false if is_home_restore_schedule(seed) => {
            run_restore_schedule(&simulation, restores::generate_home_plan(&simulation))
        }
        false if is_resave_schedule(seed) => run_resave_schedule(&simulation),
        false if is_placement_schedule(seed) => run_placement_schedule(&simulation),
        false => run_fault_schedule(&simulation, select_profiles(seed), is_home_schedule(seed)),
    };
    checker.add_count("messages", simulation.get_message_count());
    checker.add_count("virtual milliseconds", simulation.get_time().as_millis() as u64);
    let (mut violation, mut statistics) = checker.take_results();

    let has_fast_decisions = statistics.contains_key("fast decisions");
    statistics.insert("schedules with fast decisions", has_fast_decisions.into());

    let world = simulation.get_world();
    drop((checker, simulation));
    if !world.is_last_reference() {
        violation
            .get_or_insert(Violation::new(Rule::NoLeak, "a reference cycle keeps a stopped peer's services alive"));
    }
    Report { violation, statistics, trace_hash }
}
