//! The `meshdrive` command. `serve` runs a peer; the file and membership commands are clients of its HTTP API.

mod arguments;
mod background_settings;
mod base_versions;
mod cluster;
mod commands;
mod copy_origin;
mod copy_records;
mod failure;
#[cfg(target_os = "linux")]
mod gateway;
mod locations;
mod peer_selection;
mod record_keys;
mod removal_keys;
mod session;
mod supervisor;
mod sync;
mod terminal;
mod text_input;
mod transfer;
mod tree;

use std::process::ExitCode;

use clap::Parser;

/// It takes a tenth less processor time for each save than glibc's allocator. Huge pages are off, because they would
/// add about 30 MB to a busy laptop. See journal/commit-throughput.md.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let arguments = crate::commands::Arguments::parse();
    let format = arguments.options.get_output_format();
    match commands::run_command(arguments.command, &arguments.options) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => failure::report_failure(&error, format).into(),
    }
}
