//! Running one operation on many files concurrently.

use std::cell::Cell;

use anyhow::Result;
use clap::Args;
use futures::{Stream, StreamExt, future};
use indicatif::ProgressBar;
use meshdrive_drive::VersionInfo;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::failure::{EXIT_REFUSED, SilentExit, report_failure};
use crate::terminal::{OutputFormat, format_count, format_size, print_diagnostic, print_json, print_line};

/// After this many failures other than refusals no further file is started, since the cause is probably common to all.
const MAX_ERROR_COUNT: u64 = 100;
/// A transfer above this size is limited by bandwidth and not by round trips.
const LARGE_FILE_BYTES: u64 = 1 << 20;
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
    /// The file needed no transfer.
    Unchanged,
    /// The entry is a directory, which the summary does not count.
    Directory,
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
    failure_count: u64,
    byte_count: u64,
    exit_code: u8,
}

impl Summary {
    fn format_counts(&self, past_tense_verb: &str) -> String {
        let mut text = format!("{past_tense_verb} {}", format_count(self.changed_count, "file"));
        if self.byte_count > 0 {
            text += &format!(" ({})", format_size(self.byte_count));
        }
        for (count, label) in [(self.unchanged_count, "unchanged"), (self.failure_count, "failed")] {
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
        let mut outcomes = std::pin::pin!(operations.buffer_unordered(self.jobs.into()));
        let mut summary = Summary::default();
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(Outcome::Changed(info)) => {
                    summary.changed_count += 1;
                    summary.byte_count += info.size;
                    if format == OutputFormat::Json {
                        print_json(&info)?;
                    }
                }
                Ok(Outcome::Unchanged) => summary.unchanged_count += 1,
                Ok(Outcome::Directory) => {}
                Err(error) => {
                    let exit_code = progress.suspend(|| report_failure(&error, format));
                    error_count.update(|count| count + u64::from(exit_code != EXIT_REFUSED));
                    summary.failure_count += 1;
                    summary.exit_code = summary.exit_code.max(exit_code);
                }
            }
            progress.set_message(format_count(summary.changed_count + summary.unchanged_count, "file"));
        }
        progress.finish_and_clear();
        if format == OutputFormat::Text {
            if error_count.get() >= MAX_ERROR_COUNT {
                print_diagnostic(format!("error: no further file was started after {MAX_ERROR_COUNT} failures"));
            }
            print_line(summary.format_counts(past_tense_verb))?;
        }
        if summary.failure_count == 0 { Ok(()) } else { Err(SilentExit(summary.exit_code).into()) }
    }
}
