//! No version stays withheld: the listings, streams and pins of a connected laptop converge to the drive, although it
//! uses only a few files. A trace is a list of steps, which [`Runner::run_step`] defines.

mod generator;
mod model;
mod runner;

use std::ops::Range;

use meshdrive_core::ids::SiteId;

use self::generator::Generator;
use self::runner::{Runner, StepResult};
use super::collection::start_collecting_cluster;
use super::*;
use crate::homes::create_home;
use crate::{Rule, Violation};

const GENERATED_STEP_COUNT: usize = 80;

fn run_trace(seed: u64, steps: &[&str]) -> StepResult {
    let mut runner = Runner::start(seed, start_cluster);
    steps.iter().try_for_each(|step| runner.run_step(step).map_err(|difference| format!("{step}: {difference}")))
}

/// Runs the steps of `trace`, which semicolons separate.
fn assert_steps(mut runner: Runner, trace: &str) {
    for step in trace.split(';').map(str::trim) {
        runner.run_step(step).map_err(|detail| Violation::new(Rule::Recovery, format!("{step}: {detail}"))).unwrap();
    }
}

fn assert_trace(trace: &str) {
    assert_steps(Runner::start(1, start_cluster), trace);
}

/// Removes steps from a trace that fails, for as long as it still does.
fn shrink_trace(seed: u64, mut steps: Vec<&str>) -> Vec<&str> {
    for length in [16, 8, 4, 2, 1, 1] {
        for start in (0..steps.len()).step_by(length).rev() {
            let shorter = [&steps[..start], &steps[steps.len().min(start + length)..]].concat();
            if run_trace(seed, &shorter).is_err() {
                steps = shorter;
            }
        }
    }
    steps
}

/// Generates and runs the trace of `seed`. An error has the shortest form of it that was found to fail.
fn run_generated_trace(seed: u64) -> StepResult {
    let (generator, mut runner) =
        (Generator::new(Simulation::new(seed).get_world()), Runner::start(seed, start_cluster));
    let mut steps = Vec::new();
    while steps.len() <= GENERATED_STEP_COUNT {
        let mut next_steps = generator.generate_steps(&runner.model);
        if steps.len() + next_steps.len() >= GENERATED_STEP_COUNT {
            next_steps.push(format!("compare {}", ["local", "latest"][seed as usize % 2]));
        }
        for step in next_steps {
            let result = runner.run_step(&step);
            steps.push(step);
            if result.is_err() {
                let steps = shrink_trace(seed, steps.iter().map(String::as_str).collect());
                let difference = run_trace(seed, &steps).and(result);
                return difference.map_err(|difference| format!("seed {seed}: {}\n  {difference}", steps.join("; ")));
            }
        }
    }
    Ok(())
}

/// `VIEW_SEEDS=START..END` selects other seeds.
#[test]
fn generated_traces_leave_no_version_withheld() {
    let parse_range = |text: String| text.split_once("..").map(|(a, b)| a.parse().unwrap()..b.parse().unwrap());
    let seeds: Range<u64> = std::env::var("VIEW_SEEDS").ok().and_then(parse_range).unwrap_or(0..100);
    let failures = seeds.filter_map(|seed| run_generated_trace(seed).err()).inspect(|failure| println!("{failure}"));
    assert_eq!(failures.count(), 0);
}

#[test]
fn listing_has_a_name_that_is_used_again_after_a_summary_has_named_its_tombstone() {
    let saves = "save s/t; move s/t job/report;".repeat(8);
    for consistency in ["local", "latest"] {
        assert_trace(&format!(
            "save job/notes; {saves} move job/report review/a; move review/a archive/a; sleep 2000; read archive/a local;
             save drafts/b; move drafts/b job/report; sleep 2000; list job {consistency}"
        ));
    }
}

#[test]
fn latest_listing_succeeds_directly_after_a_file_set() {
    assert_trace(
        "save results/x; set notes/todo plans/plan draft/report; delete notes/todo; move draft final;
         set final/report results/summary; sleep 50; read plans/plan local; list results latest",
    );
}

#[test]
fn pinned_file_stays_readable_if_the_source_of_its_last_move_is_saved_again() {
    for last_step in ["sleep 0", "move job/t job/plan", "restart"] {
        assert_trace(&format!(
            "save job/plan; pin job; save job/t; complete_pins; move job/t job/plan; complete_pins; stall_downloads;
             save job/t; {last_step}; sleep 2000; read_pins_offline"
        ));
    }
}

#[test]
fn pin_releases_the_files_that_one_set_has_deleted() {
    assert_trace(
        "save job/notes; set job/a job/b job/c; pin job; complete_pins;
         set -job/a -job/b -job/c out/a out/b out/c; compare local",
    );
}

#[test]
fn pin_drops_a_file_that_changes_just_before_its_directory_leaves() {
    for seed in (0..8).chain([223]) {
        let trace = "save b/c/f; move b/c/f c/h; pin a; move c a/a; move a/a/h a/a/i; move a/a c; compare local";
        assert_steps(Runner::start(seed, start_cluster), trace);
    }
}

#[test]
fn pin_that_has_moved_withholds_nothing_under_its_old_path() {
    // A file set saves a file at the old path, together with one in the new pin.
    assert_trace(
        "save job/plan; pin job/plan; complete_pins; disconnect; move job done; save job/notes; reconnect;
         set job/plan done/plan; sleep 3000; save job/plan; compare local",
    );
}

#[test]
fn complete_pin_ends_the_previous_tree_of_a_pin_within_it() {
    assert_trace(
        "save job/plan; pin job/plan; complete_pins; delete job/plan; read job/plan latest; disconnect; move job old;
         save job/plan; pin_and_cut_power job",
    );
}

#[test]
fn stream_that_begins_during_an_outage_gets_the_version_that_a_listing_has_lacked() {
    // The server has published the version to an earlier stream, or has had none.
    for first_step in ["watch newest", "sleep 0"] {
        assert_trace(&format!(
            "use_server; stall_downloads; {first_step}; save job/plan; sleep 10000; disconnect; sleep 10000;
             watch newest; expect_offline job/plan 0; compare local"
        ));
    }
}

#[test]
fn listing_that_a_pin_has_deferred_is_followed_by_a_hint() {
    assert_trace(
        "save job/draft/plan; save job/final/index; pin job; complete_pins; watch pinned; stall_downloads;
         save job/draft/plan; move job/draft/plan job/final/plan; sleep 2000; refresh; compare local",
    );
}

#[test]
fn previous_tree_answers_while_the_servers_have_no_quorum_after_a_crash() {
    assert_trace(
        "save job/plan; save new/plan; save new/plan; pin job; complete_pins; stall_downloads; move job old;
         move new job; sleep 2000; lose_quorum; expect_offline job/plan 1",
    );
}

#[test]
fn pin_does_not_return_to_a_version_before_a_collected_set_that_a_client_has_seen() {
    let trace = "set job/index job/scan; pin job; complete_pins; stall_downloads; set -job/index job/scan; sleep 500;
                 open job/index; expect_read_watermark job/scan; sleep 15000; expect_read_watermark job/scan; restart;
                 disconnect; expect_offline job/scan 0";
    assert_steps(Runner::start(1, start_collecting_cluster), trace);
}

#[test]
fn deletion_of_a_volume_ends_the_streams_that_cover_it() {
    let simulation = Simulation::new(1);
    let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), build_plan(build_topology(12, 1)));
    simulation.run_for(DEFAULT_TIMEOUT);
    let [admin, laptop] = [SERVER, PeerId(12)].map(|peer| cluster.get_services(peer).unwrap());
    simulation.block_on(create_home(&admin, "spare", SiteId(1))).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    let [mut covering, mut other] =
        ["", "job/"].map(|prefix| simulation.block_on(laptop.namespace.subscribe_events(prefix)).unwrap());
    let id = cluster.find_newest_roster().iterate_volumes().next().unwrap().id;
    simulation.block_on(admin.membership.set_volume_deleted(id, true, DEFAULT_TIMEOUT)).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    assert!(matches!(simulation.block_on(async { covering.next().now_or_never() }), Some(Some(Err(_)))));
    assert!(simulation.block_on(async { other.next().now_or_never() }).is_none());
}
