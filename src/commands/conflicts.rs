//! `conflicts`.

use std::pin::pin;

use anyhow::{Context, Result};
use clap::Args;
use futures::{StreamExt, TryStreamExt};
use meshdrive_client::trees::{OpenConflict, list_conflicts};
use meshdrive_core::path::DrivePath;

use super::list::MAX_SORTED_ENTRIES;
use crate::arguments::{ConsistencyArgument, parse_drive_path};
use crate::failure::Failures;
use crate::session::{Session, select_search_options};
use crate::terminal::format_time;
use crate::tree::convert_listing_error;

#[derive(Args)]
pub struct ConflictsArguments {
    /// A directory, with every directory below it, or a file
    #[arg(default_value = "/", value_parser = parse_drive_path)]
    path: DrivePath,
    #[command(flatten)]
    consistency: ConsistencyArgument,
}

pub async fn print_conflicts(session: &Session, arguments: ConflictsArguments) -> Result<()> {
    let (path, options) = (arguments.path, arguments.consistency.to_read_options(session.timeout));
    let options = select_search_options(session, &path, options).await;
    let conflicts = list_conflicts(&session.drive, path.clone(), options).await.context(path)?;
    let mut runs = pin!(conflicts.map_err(convert_listing_error).chunks(MAX_SORTED_ENTRIES));
    let mut failures = Failures::new(session.format);
    while let Some(results) = runs.next().await {
        let mut conflicts = Vec::from_iter(results.into_iter().filter_map(|result| failures.check_result(result)));
        conflicts.sort_unstable_by(|left, right| left.path.iterate_names().cmp(right.path.iterate_names()));
        for conflict in &conflicts {
            session.format.print_result(conflict, format_conflict(conflict))?;
        }
    }
    failures.into_result()
}

fn format_conflict(OpenConflict { path, original_path, member, other_member, saved_ns, .. }: &OpenConflict) -> String {
    let other_author = other_member.as_ref().map(|member| format!(" by {member}")).unwrap_or_default();
    format!("{}  {path} by {member}  conflicts with {original_path}{other_author}", format_time(*saved_ns))
}
