//! Each peer's monotonic and wall clocks, and timers on them.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use meshdrive_core::ids::PeerId;

use crate::{Event, EventKey, State, World};

/// Longer sleeps wake early and wait again, which keeps the conversion to virtual time free of overflow.
const MAX_TIMER_DELAY: Duration = Duration::from_secs(86_400);

/// A monotonic clock that is a piecewise linear function of virtual time.
pub(crate) struct Clock {
    /// Virtual time and reading at the last change of `rate` or `is_stopped`.
    anchor: (Duration, Duration),
    rate: f64,
    is_stopped: bool,
    /// The total length of the suspends that have ended. The clock counts them, but timers do not.
    suspended_time: Duration,
    /// The reading at the start of the current suspend.
    suspend_reading: Option<Duration>,
    pub wall_offset_ns: i64,
}

impl Default for Clock {
    fn default() -> Self {
        let (anchor, is_stopped, suspended_time, suspend_reading, wall_offset_ns) = Default::default();
        Self { anchor, rate: 1.0, is_stopped, suspended_time, suspend_reading, wall_offset_ns }
    }
}

impl Clock {
    fn read(&self, now: Duration) -> Duration {
        let (anchor_time, anchor_reading) = self.anchor;
        if self.is_stopped { anchor_reading } else { anchor_reading + scale_duration(now - anchor_time, self.rate) }
    }

    pub fn set_stopped(&mut self, now: Duration, is_stopped: bool) {
        self.anchor = (now, self.read(now));
        self.is_stopped = is_stopped;
    }

    /// Reads the clock of the timers, which stops during a suspend.
    fn read_timer_clock(&self, now: Duration) -> Duration {
        self.suspend_reading.unwrap_or_else(|| self.read(now)) - self.suspended_time
    }

    pub fn set_suspended(&mut self, now: Duration, is_suspended: bool) {
        let reading = self.read(now);
        self.suspended_time += reading - self.suspend_reading.unwrap_or(reading);
        self.suspend_reading = is_suspended.then_some(reading);
    }

    /// Starts again from zero, as the clock of a new process does.
    pub fn reset(&mut self, now: Duration) {
        self.anchor = (now, Duration::ZERO);
        (self.is_stopped, self.suspended_time, self.suspend_reading) = Default::default();
    }
}

fn scale_duration(duration: Duration, factor: f64) -> Duration {
    if factor == 1.0 { duration } else { Duration::from_nanos((duration.as_nanos() as u64 as f64 * factor) as u64 + 1) }
}

impl State {
    /// Reads the monotonic clock of `peer`, or virtual time for `None`.
    pub fn read_clock(&mut self, peer: Option<PeerId>) -> Duration {
        let now = self.now;
        peer.map_or(now, |peer| self.get_machine(peer).clock.read(now))
    }

    fn read_timer_clock(&mut self, peer: Option<PeerId>) -> Duration {
        let now = self.now;
        peer.map_or(now, |peer| self.get_machine(peer).clock.read_timer_clock(now))
    }
}

pub(crate) struct Sleep {
    world: World,
    peer: Option<PeerId>,
    deadline: Duration,
    timer: Option<EventKey>,
}

impl Sleep {
    pub fn new(world: &World, peer: Option<PeerId>, duration: Duration) -> Self {
        let deadline = world.lock().read_timer_clock(peer).saturating_add(duration);
        Self { world: world.clone(), peer, deadline, timer: None }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let sleep = self.get_mut();
        let mut state = sleep.world.lock();
        let remaining = sleep.deadline.saturating_sub(state.read_timer_clock(sleep.peer));
        if remaining.is_zero() {
            return Poll::Ready(());
        }
        if let Some(Event::Wake(waker)) = sleep.timer.and_then(|timer| state.events.get_mut(&timer)) {
            waker.clone_from(context.waker());
        } else {
            let rate = sleep.peer.map_or(1.0, |peer| state.get_machine(peer).clock.rate);
            let delay = scale_duration(remaining.min(MAX_TIMER_DELAY), 1.0 / rate);
            sleep.timer = Some(state.schedule_event(delay, Event::Wake(context.waker().clone())));
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let event = self.timer.and_then(|timer| self.world.lock().events.remove(&timer));
        drop(event);
    }
}

impl World {
    /// Completes after `duration` of virtual time.
    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + Unpin + use<> {
        Sleep::new(self, None, duration)
    }

    /// Makes the monotonic clock of `peer` advance `rate` seconds in each virtual second.
    pub fn set_clock_rate(&self, peer: PeerId, rate: f64) {
        assert!(rate > 0.0, "clock rate {rate} is not positive");
        let now = self.get_time();
        let mut state = self.lock();
        let clock = &mut state.get_machine(peer).clock;
        clock.anchor = (now, clock.read(now));
        clock.rate = rate;
    }

    /// Sets the error of the wall clock of `peer`.
    pub fn set_wall_clock_offset(&self, peer: PeerId, offset_ns: i64) {
        self.lock().get_machine(peer).clock.wall_offset_ns = offset_ns;
    }
}
