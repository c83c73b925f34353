//! Running one operation on many files concurrently.

use std::cell::Cell;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use futures::{Stream, StreamExt, future, stream};
use indicatif::ProgressBar;
use meshdrive_core::interface::VersionInfo;
use serde_json::json;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::failure::{EXIT_UNAVAILABLE, Failures};
use crate::terminal::{OutputFormat, format_count, format_size, print_diagnostic, print_json, print_line};

/// No further file is started after this many consecutive failures of the peer, the drive or the local disk.
const MAX_ERROR_COUNT: u64 = 100;
/// A job has a connection, another that probes a silent peer, and two files.
const DESCRIPTORS_PER_JOB: u64 = 4;
/// For the databases, the runtime, listings and the further connections of large transfers.
const RESERVED_DESCRIPTORS: u64 = 64;
/// A transfer above this size is limited by bandwidth and not by round trips.
pub const LARGE_FILE_BYTES: u64 = 1 << 20;
/// More large transfers at once would only take more of the peer's memory.
static LARGE_TRANSFER_SLOTS: Semaphore = Semaphore::const_new(4);

/// Waits until a file of `size` bytes may be transferred.
pub async fn acquire_transfer_slot(size: u64) -> Option<SemaphorePermit<'static>> {
    if size > LARGE_FILE_BYTES { LARGE_TRANSFER_SLOTS.acquire().await.ok() } else { None }
}

/// What an operation did with one entry.
pub enum Outcome {
    /// It saved, fetched or deleted this version of a file.
    Changed(Box<VersionInfo>),
    /// It handled several files together.
    Unit(Vec<Outcome>),
    /// A dry run found a file to change, with this many bytes to transfer.
    Planned(u64),
    /// The file needed no transfer.
    Unchanged,
    /// The local file has changes that are not saved, and the drive has no newer version.
    Edited,
    /// The entry is a directory, which the summary does not count.
    Directory,
    /// The local path belongs to meshdrive itself, for this reason.
    Excluded(PathBuf, &'static str),
}

impl Outcome {
    /// Returns the outcome of a transaction that has saved `versions`.
    pub fn from_versions(versions: Vec<VersionInfo>) -> Self {
        Self::Unit(versions.into_iter().map(|version| Self::Changed(Box::new(version))).collect())
    }
}

#[derive(Args)]
pub struct BatchOptions {
    /// How many files to process at once
    // 10,000 small files in 500 new directories, at a round trip of 60 ms, take 25 s with 128 jobs and 14 s with 512.
    #[arg(long, short, default_value_t = 512, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    jobs: u16,
}

#[derive(Default)]
struct Summary {
    changed_count: u64,
    unchanged_count: u64,
    edited_count: u64,
    byte_count: u64,
}

impl Summary {
    fn format_counts(&self, past_tense_verb: &str, failure_count: u64) -> String {
        let mut text = format!("{past_tense_verb} {}", format_count(self.changed_count, "file"));
        if self.byte_count > 0 {
            text += &format!(" ({})", format_size(self.byte_count));
        }
        for (count, label) in
            [(self.unchanged_count, "unchanged"), (self.edited_count, "edited locally"), (failure_count, "failed")]
        {
            if count > 0 {
                text += &format!(", {count} {label}");
            }
        }
        text
    }
}

impl BatchOptions {
    /// Runs `operations` and prints a summary. A failure does not stop the others; the highest exit code is returned.
    pub async fn run_batch(
        &self,
        operations: impl Stream<Item = impl Future<Output = Result<Outcome>>>,
        past_tense_verb: &str,
        format: OutputFormat,
        progress: &ProgressBar,
    ) -> Result<()> {
        let error_count = Cell::new(0);
        let operations = operations.take_while(|_| future::ready(error_count.get() < MAX_ERROR_COUNT));
        let outcomes = operations.buffer_unordered(self.select_job_count()?).flat_map(|outcome| match outcome {
            Ok(Outcome::Unit(outcomes)) => stream::iter(Vec::from_iter(outcomes.into_iter().map(Ok))),
            outcome => stream::iter(vec![outcome]),
        });
        let mut outcomes = std::pin::pin!(outcomes);
        let mut failures = Failures::new(format);
        let mut summary = Summary::default();
        while let Some(outcome) = outcomes.next().await {
            if matches!(outcome, Ok(Outcome::Changed(_))) && error_count.get() < MAX_ERROR_COUNT {
                error_count.set(0);
            }
            match outcome {
                Ok(Outcome::Changed(info)) => {
                    summary.changed_count += 1;
                    summary.byte_count += info.size;
                    if format == OutputFormat::Json {
                        print_json(&info)?;
                    }
                }
                Ok(Outcome::Planned(size)) => {
                    summary.changed_count += 1;
                    summary.byte_count += size;
                }
                Ok(Outcome::Unchanged) => summary.unchanged_count += 1,
                Ok(Outcome::Edited) => summary.edited_count += 1,
                Ok(Outcome::Directory | Outcome::Unit(_)) => {}
                Ok(Outcome::Excluded(path, reason)) => progress.suspend(|| print_exclusion(&path, reason, format)),
                Err(error) => {
                    let exit_code = progress.suspend(|| failures.report_error(&error));
                    let is_disk_full = error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::StorageFull);
                    error_count.update(|count| count + u64::from(exit_code >= EXIT_UNAVAILABLE || is_disk_full));
                }
            }
            progress.set_message(format_count(summary.changed_count + summary.unchanged_count, "file"));
        }
        progress.finish_and_clear();
        if format == OutputFormat::Text {
            if error_count.get() >= MAX_ERROR_COUNT {
                print_diagnostic(format!(
                    "error: no further file was started after {MAX_ERROR_COUNT} consecutive failures"
                ));
            }
            print_line(summary.format_counts(past_tense_verb, failures.count))?;
        }
        failures.into_result()
    }

    /// Returns `--jobs`, or as many as the limit of open files allows.
    pub fn select_job_count(&self) -> io::Result<usize> {
        let descriptor_count = meshdrive_platform::get_open_file_limit().saturating_sub(RESERVED_DESCRIPTORS);
        Ok((descriptor_count / DESCRIPTORS_PER_JOB).clamp(1, self.jobs.into()) as usize)
    }
}

pub fn print_exclusion(path: &Path, reason: &str, format: OutputFormat) {
    let path = path.to_string_lossy();
    print_diagnostic(match format {
        OutputFormat::Text => format!("note: {path} is not saved: {reason}"),
        OutputFormat::Json => json!({"excluded_path": path, "detail": reason}).to_string(),
    });
}
