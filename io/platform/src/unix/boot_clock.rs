//! The machine's clock for leases and receipts, which expire on other peers while this one is suspended.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

#[cfg(target_os = "linux")]
const CLOCK_ID: ClockId = ClockId::Boottime;
/// On macOS this clock counts a suspend.
#[cfg(not(target_os = "linux"))]
const CLOCK_ID: ClockId = ClockId::Monotonic;

/// Returns the time since the machine started. Unlike [`std::time::Instant`], it includes the time spent in suspend.
///
/// Protocol crates read it through `Environment::get_time`.
pub fn read_boot_clock() -> Duration {
    clock_gettime(CLOCK_ID).try_into().expect("the time since boot is not negative")
}

/// Returns the time since the machine started.
pub fn read_uptime() -> Duration {
    read_boot_clock()
}
