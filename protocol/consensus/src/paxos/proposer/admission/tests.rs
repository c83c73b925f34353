use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use meshdrive_core::ids::PeerId;
use meshdrive_simenv::Simulation;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(10);
const ROUND_TRIP: Duration = Duration::from_millis(60);

/// Runs `save_count` saves, one in each `interval`, through servers that need `service_time` for each in turn.
/// Returns each save's duration, and the refusals that the status reports at the end.
fn run_saves(
    save_count: u32,
    interval: Duration,
    service_time: Duration,
) -> (Vec<Result<Duration, AdmissionError>>, u64) {
    let simulation = Simulation::new(1);
    let environment = &simulation.start_peer(PeerId(0));
    let (window, busy_until) = (&SaveWindow::default(), &Mutex::new(Duration::ZERO));
    let save_counter = &Arc::new(());
    let run_save = async |index| {
        environment.sleep(interval * index).await;
        let arrival_time = environment.get_time();
        let save = save_counter.clone();
        let _permit = window.admit_save(environment, DirectoryId::ROOT, Arc::strong_count(&save), TIMEOUT).await?;
        let now = environment.get_time();
        let end_time = now.max(*busy_until.lock()) + service_time;
        *busy_until.lock() = end_time;
        environment.sleep(end_time - now + ROUND_TRIP).await;
        window.add_sample(end_time - now);
        window.record_success();
        Ok(environment.get_time() - arrival_time)
    };
    let results = simulation.block_on(join_all((0..save_count).map(run_save)));
    (results, window.backlog.lock().count_recent_refusals(environment.get_time()))
}

fn acquire_free_permits(window: &SaveWindow) -> Vec<SavePermit<'_>> {
    std::iter::from_fn(|| window.acquire_permit(DirectoryId::ROOT).now_or_never()).collect()
}

#[test]
fn window_grows_when_used_shrinks_under_queueing_and_recovers() {
    let window = SaveWindow::default();
    let add_samples = |delay| (0..200).for_each(|_| window.add_sample(delay));
    let permits = acquire_free_permits(&window);
    add_samples(Duration::ZERO);
    assert_eq!(permits.len() + acquire_free_permits(&window).len(), INITIAL_WINDOW_SIZE * 2);
    add_samples(TARGET_QUEUEING_DELAY * 2);
    assert!(acquire_free_permits(&window).is_empty());
    drop(permits);
    assert_eq!(acquire_free_permits(&window).len(), MIN_WINDOW_SIZE);
    add_samples(Duration::ZERO);
    assert_eq!(acquire_free_permits(&window).len(), INITIAL_WINDOW_SIZE);
}

#[test]
fn twice_the_capacity_keeps_the_goodput_and_admitted_saves_short() {
    for interval in [1, 10].map(Duration::from_millis) {
        let (results, refusal_count) = run_saves(12_000, interval, 2 * interval);
        let later_durations: Vec<_> = results[4000..].iter().flatten().collect();
        assert!(later_durations.len() >= 3600, "{interval:?}: {} of 8000 saves succeeded", later_durations.len());
        assert!(later_durations.iter().all(|duration| duration.as_secs() < 1), "{interval:?}: {later_durations:?}");
        let errors: Vec<_> = results.iter().filter_map(|result| result.err()).collect();
        assert_eq!(errors, vec![AdmissionError::Overload; refusal_count as usize]);
    }
}

#[test]
fn burst_that_takes_many_timeouts_is_not_refused() {
    let (results, refusal_count) = run_saves(500, Duration::from_millis(1), Duration::from_millis(100));
    assert!(results.iter().all(Result::is_ok) && results[499].unwrap() > 4 * TIMEOUT);
    assert_eq!(refusal_count, 0);
}

#[test]
fn client_with_fixed_number_of_saves_is_not_refused_while_the_window_shrinks() {
    const JOB_COUNT: usize = 512;
    let simulation = Simulation::new(1);
    let (environment, window) = (&simulation.start_peer(PeerId(0)), &SaveWindow::default());
    // The window grows for 5 s, and then shrinks for several seconds.
    let run_job = async |index: usize| {
        environment.sleep(Duration::from_millis(index as u64)).await;
        while environment.get_time() < Duration::from_secs(15) {
            let _permit = window.admit_save(environment, DirectoryId::ROOT, JOB_COUNT, TIMEOUT).await?;
            let is_slow = environment.get_time() > Duration::from_secs(5);
            let duration = if is_slow { 8 * TARGET_QUEUEING_DELAY } else { ROUND_TRIP };
            environment.sleep(environment.generate_jitter(duration)).await;
            window.add_sample(duration);
            window.record_success();
        }
        Ok::<_, AdmissionError>(())
    };
    assert_eq!(simulation.block_on(join_all((0..JOB_COUNT).map(run_job))), [Ok(()); JOB_COUNT]);
}

#[test]
fn save_to_other_directory_waits_for_one_save_of_an_import() {
    let simulation = Simulation::new(1);
    let (environment, window) = (&simulation.start_peer(PeerId(0)), &SaveWindow::default());
    let admission_count = &Mutex::new(0);
    let run_save = async |directory| {
        let _permit = window.admit_save(environment, directory, 512, TIMEOUT).await.unwrap();
        *admission_count.lock() += 1;
        let admission_index = *admission_count.lock();
        environment.sleep(ROUND_TRIP).await;
        admission_index
    };
    let other_directory = DirectoryId(1u128.to_be_bytes());
    let directories = std::iter::repeat_n(DirectoryId::ROOT, 511).chain([other_directory]);
    let admission_indices = simulation.block_on(join_all(directories.map(run_save)));
    assert_eq!(admission_indices[511], INITIAL_WINDOW_SIZE + 2);
}

#[test]
fn waiting_save_fails_when_no_other_succeeds_for_its_timeout() {
    let (results, _) = run_saves(INITIAL_WINDOW_SIZE as u32 + 1, Duration::from_millis(1), 2 * TIMEOUT);
    assert_eq!(results[INITIAL_WINDOW_SIZE], Err(AdmissionError::Timeout(TIMEOUT)));
}
