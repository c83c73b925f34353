//! Detects that this process was paused. Liveness then shows the boot IDs from before the pause for some seconds.

use std::sync::{Arc, Weak};
use std::time::Duration;

use meshdrive_core::environment::{Environment, MonotonicTime};
use parking_lot::Mutex;

const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// A longer time between two ticks is a pause.
const MAX_TICK_GAP: Duration = Duration::from_secs(2);
/// Twice the time in which liveness confirms or drops every boot ID.
const STALE_VIEW_DURATION: Duration = Duration::from_secs(10);

struct State {
    tick_time: MonotonicTime,
    /// Only the wall clock counts the pause of a virtual machine.
    tick_wall_time_ns: i64,
    stale_view_end: MonotonicTime,
}

pub(super) struct PauseDetector {
    environment: Environment,
    state: Mutex<State>,
}

impl PauseDetector {
    pub(super) fn start(environment: Environment) -> Arc<Self> {
        let (now, tick_wall_time_ns) = (environment.get_time(), environment.runtime.get_wall_time_ns());
        let state = Mutex::new(State { tick_time: now, tick_wall_time_ns, stale_view_end: now });
        let detector = Arc::new(Self { environment: environment.clone(), state });
        environment.spawn(Self::run_ticks(Arc::downgrade(&detector)));
        detector
    }

    /// Returns whether a pause has ended within [`STALE_VIEW_DURATION`]. It may be called before the next tick.
    pub(super) fn has_recent_pause(&self) -> bool {
        let mut state = self.state.lock();
        let (now, wall_time_ns) = (self.environment.get_time(), self.environment.runtime.get_wall_time_ns());
        let wall_gap = Duration::from_nanos(wall_time_ns.abs_diff(state.tick_wall_time_ns));
        if now.saturating_sub(state.tick_time).max(wall_gap) > MAX_TICK_GAP {
            state.stale_view_end = now + STALE_VIEW_DURATION;
        }
        (state.tick_time, state.tick_wall_time_ns) = (now, wall_time_ns);
        now < state.stale_view_end
    }

    async fn run_ticks(detector: Weak<Self>) {
        while let Some(detector) = detector.upgrade() {
            detector.has_recent_pause();
            detector.environment.sleep(TICK_INTERVAL).await;
        }
    }
}
