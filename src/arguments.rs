//! The options of every command, and the parsers of values that several commands take.

use std::time::Duration;

use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use jiff::civil::{DateTime, Time};
use jiff::{Span, Timestamp, ZonedDateTime};
use meshdrive_core::interface::{Consistency, ReadOptions};
use meshdrive_core::path::{DrivePath, PathError};
use serde::de::DeserializeOwned;

use crate::peer_selection::PeerSelection;
use crate::terminal::OutputFormat;

/// The path argument that means standard input or output.
pub const STANDARD_STREAM: &str = "-";

#[derive(Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Print results and errors as JSON, one object on each line
    #[arg(long, global = true)]
    json: bool,
    /// The longest wait without progress
    #[arg(long, global = true, default_value = "10s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
    #[command(flatten)]
    pub selection: PeerSelection,
}

impl GlobalOptions {
    pub fn get_output_format(&self) -> OutputFormat {
        if self.json { OutputFormat::Json } else { OutputFormat::Text }
    }
}

// How recent a read must be.
#[derive(Args)]
pub struct ConsistencyArgument {
    /// local: what this peer has; latest: ask a quorum; offline: also before this peer has caught up
    #[arg(long, default_value = "local", ignore_case = true)]
    #[arg(value_parser = create_variant_parser::<Consistency>(&["local", "latest", "offline"]))]
    consistency: Consistency,
    /// Read the drive as it was at this time: "2h ago", "14:30", "2026-03-01 14:30" or RFC 3339
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<i64>,
}

impl ConsistencyArgument {
    pub fn to_read_options(&self, timeout: Duration) -> ReadOptions {
        ReadOptions { consistency: self.consistency, at: self.at, timeout, ..ReadOptions::default() }
    }
}

// Selects the version of a file to read.
#[derive(Args)]
pub struct VersionSelection {
    #[command(flatten)]
    consistency: ConsistencyArgument,
    /// Read this version from the history
    #[arg(long, value_name = "N", value_parser = parse_version)]
    version: Option<u64>,
    /// Wait for this version or a later one
    #[arg(long, value_name = "N", value_parser = parse_version, conflicts_with = "at")]
    min_version: Option<u64>,
}

impl VersionSelection {
    pub fn to_read_options(&self, timeout: Duration) -> ReadOptions {
        let min_version = self.min_version.unwrap_or(0);
        ReadOptions { version: self.version, min_version, ..self.consistency.to_read_options(timeout) }
    }
}

/// Parses a path on the drive as people type it: `/a/b`, `./a/b` and `a/b/` all mean `a/b`, and `.` is the root.
pub fn parse_drive_path(text: &str) -> Result<DrivePath, PathError> {
    let relative_path = if text == "." { "" } else { text.strip_prefix("./").unwrap_or(text) };
    relative_path.trim_matches('/').parse()
}

/// Parses a version as a number, or as `ls` and `log` print it: `v7`.
pub fn parse_version(text: &str) -> Result<u64, std::num::ParseIntError> {
    text.strip_prefix(['v', 'V']).unwrap_or(text).parse()
}

/// Parses a time with an offset, a local date or time, or a span before now. Returns nanoseconds since 1970.
pub fn parse_time(text: &str) -> Result<i64, String> {
    parse_time_at(text, &ZonedDateTime::now())
}

fn parse_time_at(text: &str, now: &ZonedDateTime) -> Result<i64, String> {
    let text = text.trim().to_uppercase();
    let convert_local = |time: DateTime| now.time_zone().to_timestamp(time).ok();
    let timestamp = if let Some(span) = text.strip_suffix("AGO") {
        let span = span.trim().to_lowercase().parse::<Span>().ok();
        span.and_then(|span| now.checked_sub(span).ok()).map(|time| time.timestamp())
    } else if text == "TODAY" {
        convert_local(now.date().into())
    } else if text == "YESTERDAY" {
        now.date().yesterday().ok().and_then(|date| convert_local(date.into()))
    } else if let Ok(timestamp) = text.parse::<Timestamp>() {
        Some(timestamp)
    } else if let Ok(time) = text.parse() {
        convert_local(time)
    } else {
        let time = text.parse::<Time>().ok().filter(|_| text.contains(':'));
        time.and_then(|time| convert_local(now.date().to_datetime(time)))
    };
    timestamp.and_then(|timestamp| timestamp.as_nanosecond().try_into().ok()).ok_or_else(|| {
        r#"expected a time such as "2h ago", "14:30", "2026-03-01 14:30" or "2026-03-01T14:30:00Z""#.to_owned()
    })
}

/// Parses the variants of an API enum by their `names`, which also appear in help and completions.
pub fn create_variant_parser<T>(names: &'static [&'static str]) -> impl TypedValueParser<Value = T>
where
    T: DeserializeOwned + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(names).try_map(|name| serde_plain::from_str(&name.to_lowercase()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_accepted_as_people_type_them() {
        let now: ZonedDateTime = "2026-03-02T10:00:00+08:00[+08:00]".parse().unwrap();
        for (text, expected) in [
            ("2h ago", "2026-03-02T00:00:00Z"),
            ("1 Day 30 minutes ago", "2026-03-01T01:30:00Z"),
            ("today", "2026-03-01T16:00:00Z"),
            ("Yesterday", "2026-02-28T16:00:00Z"),
            ("09:15", "2026-03-02T01:15:00Z"),
            ("2026-03-01", "2026-02-28T16:00:00Z"),
            ("2026-03-01 14:30", "2026-03-01T06:30:00Z"),
            ("2026-03-01t14:30:00.5z", "2026-03-01T14:30:00.5Z"),
            ("2026-03-01T14:30:00-03:00", "2026-03-01T17:30:00Z"),
        ] {
            let expected = expected.parse::<Timestamp>().unwrap().as_nanosecond();
            assert_eq!(parse_time_at(text, &now).map(i128::from), Ok(expected), "{text}");
        }
        for text in ["", "2h", "12", "soon ago", "9999-01-01"] {
            assert!(parse_time_at(text, &now).is_err(), "{text}");
        }
    }

    #[test]
    fn drive_paths_are_accepted_as_people_type_them() {
        for (text, expected) in [("/a/b", "a/b"), ("./a/b/", "a/b"), ("/", ""), (".", ""), (".hidden", ".hidden")] {
            assert_eq!(parse_drive_path(text).unwrap().as_str(), expected);
        }
        assert!(parse_drive_path("../a").is_err());
    }
}
