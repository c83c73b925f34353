//! A few schedules as part of the ordinary tests. `.ci/checks` runs thousands.

use meshdrive_sim::run_schedule;

#[test]
fn fixed_seeds_violate_no_rule() {
    let mut saved_count = 0;
    for seed in 0..100 {
        let report = run_schedule(seed);
        assert_eq!(report.violation, None, "cargo run --release -p meshdrive-sim -- replay {seed}");
        saved_count += report.statistics.get("saved writes").unwrap_or(&0);
    }
    assert!(saved_count > 300, "only {saved_count} writes were saved, so the schedules check little");
}

#[test]
fn equal_seeds_give_equal_reports() {
    (0..10).for_each(|seed| assert_eq!(run_schedule(seed), run_schedule(seed)));
    assert_ne!(run_schedule(0).trace_hash, run_schedule(1).trace_hash);
}
