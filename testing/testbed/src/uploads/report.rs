//! The result of one upload, and its line in a table.

use std::fmt;
use std::time::Duration;

use super::probes::{ProbeResults, SAVE_BYTES};
use crate::statistics::Percentiles;

/// What the records and acknowledgements of one file may add to the uplink's bytes.
const BYTES_PER_FILE: u64 = 4000;

/// What [`super::measure_uploads`] has counted.
#[derive(Clone, Debug, Default)]
pub struct UploadReport {
    /// The files of all laptops.
    pub file_count: usize,
    /// Those that another site can read.
    pub saved_count: usize,
    /// Their bytes.
    pub saved_bytes: u64,
    /// The saves that a laptop's peer has failed, also those that a command then repeated.
    pub failed_save_count: usize,
    /// All that the site has sent meanwhile, with IP headers and dropped packets.
    pub sent_bytes: u64,
    /// All that an idle site on LTE has received meanwhile.
    pub metered_bytes: u64,
    /// The objects among them.
    pub metered_content_bytes: u64,
    /// From the start until the last laptop was done.
    pub duration: Duration,
    /// The time that `saved_bytes` take on the uplink, without any header.
    pub copy_time: Duration,
    /// The probes before the upload.
    pub quiet_probes: ProbeResults,
    /// The probes during the upload.
    pub busy_probes: ProbeResults,
}

impl UploadReport {
    /// Returns the sent bytes beyond 4 KB a file, for each saved byte. The small saves of the probes count as files.
    pub fn count_copies(&self) -> f64 {
        let probe_count = self.busy_probes.saves.count;
        let content_bytes = self.sent_bytes.saturating_sub(BYTES_PER_FILE * (self.saved_count + probe_count) as u64);
        content_bytes as f64 / (self.saved_bytes + (SAVE_BYTES * probe_count) as u64) as f64
    }
}

impl fmt::Display for UploadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { quiet_probes: quiet, busy_probes: busy, .. } = self;
        let format_p99 = |quiet: Percentiles, busy: Percentiles| match busy.count {
            0 => "-".to_owned(),
            _ => format!("{:.0}/{:.0}", busy.p99, quiet.p99),
        };
        write!(
            formatter,
            "{}/{} {} {:.2} {:.2} {} {} {} {:.2}/{:.1}%",
            self.saved_count,
            self.file_count,
            self.failed_save_count,
            self.count_copies(),
            self.duration.div_duration_f64(self.copy_time),
            format_p99(quiet.saves, busy.saves),
            format_p99(quiet.renewals, busy.renewals),
            busy.missed_liveness_count,
            100.0 * self.metered_content_bytes as f64 / self.saved_bytes as f64,
            100.0 * self.metered_bytes as f64 / self.saved_bytes as f64,
        )
    }
}
