//! `du`.

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use meshdrive_core::interface::{Drive, NamedUsage, Usage};
use meshdrive_core::path::DrivePath;

use crate::arguments::parse_drive_path;
use crate::session::Session;
use crate::terminal::{OutputFormat, format_size, print_diagnostic, print_json, print_table};
use crate::tree::check_omitted_volumes;

#[derive(Args)]
pub struct UsageArguments {
    /// A directory, with every directory below it, or a file
    #[arg(default_value = "/", value_parser = parse_drive_path)]
    path: DrivePath,
    /// What the rows above the total are
    #[arg(long, value_enum, default_value = "directory", ignore_case = true)]
    by: Grouping,
}

#[derive(Clone, Copy, ValueEnum)]
enum Grouping {
    /// The directories in PATH
    Directory,
    /// The members who have saved the files last
    Member,
}

pub async fn print_usage(session: &Session, UsageArguments { path, by }: UsageArguments) -> Result<()> {
    let tree = session.drive.get_usage(&path, session.timeout).await.with_context(|| format!("/{path}"))?;
    let (rows, heading, suffix) = match by {
        Grouping::Directory => (&tree.directories, "DIRECTORY", "/"),
        Grouping::Member => (&tree.members, "MEMBER", ""),
    };
    if session.format == OutputFormat::Json {
        print_json(&tree)?;
        return check_omitted_volumes(session.format, &tree.omitted_volumes);
    }
    let rows = rows.iter().map(|NamedUsage { name, usage }| format_row(usage, format!("{name}{suffix}")));
    let total = format_row(&tree.usage, format!("total of /{}", tree.path));
    print_table(["CURRENT", "RETAINED", "FILES", heading], rows.chain([total]))?;
    if tree.truncated && matches!(by, Grouping::Directory) {
        print_diagnostic(format!("note: only the {} largest directories are listed", tree.directories.len()));
    }
    check_omitted_volumes(session.format, &tree.omitted_volumes)
}

fn format_row(usage: &Usage, name: String) -> [String; 4] {
    [format_size(usage.current_bytes), format_size(usage.retained_bytes), usage.file_count.to_string(), name]
}
