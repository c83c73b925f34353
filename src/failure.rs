//! Reporting an error: its cause, what to do next, and its exit code.

use std::{fmt, io};

use meshdrive_client::wire::ProblemDetails;
use meshdrive_core::interface::{DriveError, VersionInfo};
use meshdrive_core::path::{DrivePath, PathError};
use serde_json::json;

use crate::terminal::{OutputFormat, format_size, format_time, print_diagnostic, quote_argument};

const EXIT_FAILED: u8 = 1;
const EXIT_INVALID: u8 = 2;
pub const EXIT_REFUSED: u8 = 3;
const EXIT_NOT_FOUND: u8 = 4;
pub const EXIT_UNAVAILABLE: u8 = 5;
const EXIT_FORBIDDEN: u8 = 6;
const EXIT_OUTCOME_UNKNOWN: u8 = 7;
/// A shell reports a process that a signal ended as this plus the signal's number.
const EXIT_SIGNAL_BASE: i32 = 128;

pub const EXIT_CODE_HELP: &str = "\
Exit codes:
  0  Success
  1  A local error, such as an unreadable file
  2  Invalid arguments
  3  Refused: a newer version, a lease or another entry conflicts with the change
  4  Not found
  5  The peer or the drive is unavailable; the change was not saved
  6  Not allowed for this token or role
  7  The change may or may not have been saved";

/// Ends the command with this exit code and no further message.
#[derive(Debug)]
pub struct SilentExit(pub u8);

impl SilentExit {
    pub fn from_signal(signal_number: i32) -> Self {
        Self((EXIT_SIGNAL_BASE + signal_number) as u8)
    }
}

impl fmt::Display for SilentExit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "exit code {}", self.0)
    }
}

impl std::error::Error for SilentExit {}

/// Reports the failures of single entries, so that a command goes on with the others.
pub struct Failures {
    format: OutputFormat,
    pub count: u64,
    exit_code: u8,
}

impl Failures {
    pub fn new(format: OutputFormat) -> Self {
        Self { format, count: 0, exit_code: 0 }
    }

    /// Prints `error`, and returns its exit code.
    pub fn report_error(&mut self, error: &anyhow::Error) -> u8 {
        let exit_code = report_failure(error, self.format);
        self.count += 1;
        self.exit_code = self.exit_code.max(exit_code);
        exit_code
    }

    /// Returns the value of `result`, or reports its error.
    pub fn check_result<T>(&mut self, result: anyhow::Result<T>) -> Option<T> {
        result.map_err(|error| self.report_error(&error)).ok()
    }

    /// Returns whether an entry failed for a reason that concerns all entries, such as an outage.
    pub fn is_drive_unusable(&self) -> bool {
        self.exit_code >= EXIT_UNAVAILABLE
    }

    /// Fails with the highest exit code, if any entry failed.
    pub fn into_result(self) -> anyhow::Result<()> {
        if self.count == 0 { Ok(()) } else { Err(SilentExit(self.exit_code).into()) }
    }
}

/// Creates the error for arguments that parse but cannot be used.
pub fn create_usage_error(detail: impl Into<String>) -> anyhow::Error {
    DriveError::InvalidRequest(detail.into()).into()
}

/// Prints `error` on standard error and returns its exit code. A [`DrivePath`] in its context is the file at fault.
pub fn report_failure(error: &anyhow::Error, format: OutputFormat) -> u8 {
    if let Some(SilentExit(code)) = error.downcast_ref() {
        return *code;
    }
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
        return SilentExit::from_signal(meshdrive_platform::Signal::PIPE.as_raw()).0;
    }
    let drive_error = error.downcast_ref().cloned().or_else(|| Some(error.downcast_ref::<PathError>()?.clone().into()));
    let path = error.downcast_ref::<DrivePath>();
    match format {
        OutputFormat::Json => {
            let mut problem =
                drive_error.clone().map_or(json!({"code": "failed"}), |error| json!(ProblemDetails::from(error)));
            problem["detail"] = json!(describe_error(error));
            problem["path"] = json!(path);
            print_diagnostic(problem.to_string());
        }
        OutputFormat::Text => {
            print_diagnostic(format!("error: {}", describe_error(error)));
            for line in drive_error.iter().flat_map(|error| suggest_next_steps(error, path)) {
                print_diagnostic(format!("  {line}"));
            }
        }
    }
    drive_error.as_ref().map_or(EXIT_FAILED, select_exit_code)
}

/// Joins the error's causes, without the leading path if the root cause names it too.
fn describe_error(error: &anyhow::Error) -> String {
    let cause = error.root_cause().to_string();
    match error.downcast_ref::<DrivePath>() {
        Some(path) if cause.contains(&format!("{:?}", path.as_str())) => cause,
        _ => format!("{error:#}"),
    }
}

fn select_exit_code(error: &DriveError) -> u8 {
    use DriveError::*;
    match error {
        InvalidRequest(_) | IdempotencyKeyReused(_) | CrossesVolumes(_) | TooLarge(_) => EXIT_INVALID,
        StaleVersion(_) | PreconditionRequired(_) | StaleLease(_) | LeaseHeld(_) | PathConflict(_) => EXIT_REFUSED,
        NotFound { .. } => EXIT_NOT_FOUND,
        Overloaded(_) | Unavailable(_) | CatchingUp(_) | NoSpace(_) | QuotaExceeded(_) => EXIT_UNAVAILABLE,
        Unauthorized(_) | Forbidden(_) => EXIT_FORBIDDEN,
        OutcomeUnknown => EXIT_OUTCOME_UNKNOWN,
    }
}

fn suggest_next_steps(error: &DriveError, path: Option<&DrivePath>) -> Vec<String> {
    match (error, path.map(quote_path)) {
        (DriveError::StaleVersion(Some(current)) | DriveError::PreconditionRequired(current), _)
            if !current.deleted =>
        {
            suggest_merge(current)
        }
        (DriveError::StaleVersion(_), _) => {
            vec!["Nothing was saved. `meshdrive put --force` creates the file again.".into()]
        }
        (DriveError::LeaseHeld(_), Some(path)) => {
            vec![format!(
                "Nothing was saved. Retry later, or wait for the lease: meshdrive lock --wait {path} -- COMMAND"
            )]
        }
        (DriveError::StaleLease(_), _) => {
            vec!["Writes under this lease are refused. Run `meshdrive lock` again.".into()]
        }
        (DriveError::NotFound { version: Some(_), .. }, Some(path)) => {
            vec![format!("Its earlier versions are listed by: meshdrive log {path}")]
        }
        (DriveError::OutcomeUnknown, Some(path)) => {
            vec![format!(
                "Automatic retries did not settle it. Before repeating it, check: meshdrive log --consistency latest {path}"
            )]
        }
        (DriveError::CatchingUp(_), _) => vec!["To read what this peer already has, add --consistency offline.".into()],
        _ => Vec::new(),
    }
}

fn suggest_merge(current: &VersionInfo) -> Vec<String> {
    let (version, size, time) = (current.version, format_size(current.size), format_time(current.saved_ns));
    vec![
        format!("Nothing was changed. Version {version} of {} has {size} and was saved at {time}.", current.path),
        format!("Read it with: meshdrive cat --version {version} {}", quote_path(&current.path)),
        format!(
            "Merge it into your copy, then repeat the command with --base {version}; or replace it with put --force."
        ),
    ]
}

/// The leading `/` keeps a name that starts with `-` from being read as an option.
pub fn quote_path(path: &DrivePath) -> String {
    quote_argument(&format!("/{path}"))
}
