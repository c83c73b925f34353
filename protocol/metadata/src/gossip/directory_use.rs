//! The day on which this laptop last used each directory.

use meshdrive_core::environment::{Environment, Table};
use meshdrive_core::ids::DirectoryId;

/// Maps a directory to the day, since 1970, of its last read or listing on this laptop.
pub const USE_DAYS: Table = Table(191);
const NANOSECONDS_PER_DAY: i64 = 24 * 3600 * 1_000_000_000;

pub fn get_day(environment: &Environment) -> i64 {
    environment.runtime.get_wall_time_ns() / NANOSECONDS_PER_DAY
}

pub fn record_use(environment: &Environment, directory: DirectoryId) {
    let day = get_day(environment);
    if environment.database.get_value(USE_DAYS, &directory.0) != Some(day) {
        environment.database.put_value(USE_DAYS, directory.0, &day);
    }
}
