//! The options of every command, and the parsers of values that several commands take.

use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Parser};
use meshdrive_drive::{Consistency, DrivePath, PathError, ReadOptions};
use serde::de::DeserializeOwned;

use crate::commands::Command;
use crate::failure::EXIT_CODE_HELP;
use crate::peer_selection::PeerSelection;
use crate::terminal::OutputFormat;

/// The path argument that means standard input or output.
pub const STANDARD_STREAM: &str = "-";

/// A peer-to-peer encrypted shared drive.
///
/// Run `meshdrive cluster up` to try it on this machine.
#[derive(Parser)]
#[command(name = "meshdrive", version, after_long_help = EXIT_CODE_HELP)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub options: GlobalOptions,
}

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
}

impl ConsistencyArgument {
    pub fn to_read_options(&self, timeout: Duration) -> ReadOptions {
        ReadOptions { consistency: self.consistency, timeout, ..ReadOptions::default() }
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
    #[arg(long, value_name = "N", value_parser = parse_version)]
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

/// Parses the variants of an API enum by their `names`, which also appear in help and completions.
pub fn create_variant_parser<T>(names: &'static [&'static str]) -> impl TypedValueParser<Value = T>
where
    T: DeserializeOwned + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(names).try_map(|name| serde_plain::from_str(&name.to_lowercase()))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn command_definitions_are_consistent() {
        Arguments::command().debug_assert();
    }

    #[test]
    fn drive_paths_are_accepted_as_people_type_them() {
        for (text, expected) in [("/a/b", "a/b"), ("./a/b/", "a/b"), ("/", ""), (".", ""), (".hidden", ".hidden")] {
            assert_eq!(parse_drive_path(text).unwrap().as_str(), expected);
        }
        assert!(parse_drive_path("../a").is_err());
    }
}
