//! `purge`.

use anyhow::{Context, Result, anyhow};
use clap::Args;
use meshdrive_core::interface::{Administration, DriveError, FileId, PurgeReport, TreeReference};
use meshdrive_core::path::DrivePath;
use serde_json::json;

use super::administration::retry_change;
use crate::arguments::{parse_drive_path, parse_version};
use crate::failure::Failures;
use crate::session::Session;

/// The versions of one file that a line names.
const MAX_PRINTED_VERSIONS: usize = 20;

#[derive(Args)]
pub struct PurgeArguments {
    /// The file on the drive
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
    /// Versions from `meshdrive log`, except the newest
    #[arg(required_unless_present = "overwritten", value_name = "VERSION", value_parser = parse_version)]
    versions: Vec<u64>,
    /// Remove all overwritten bytes from the chunks of the newest version
    #[arg(long, conflicts_with = "versions")]
    overwritten: bool,
}

pub async fn purge_versions(
    session: &Session,
    PurgeArguments { path, versions, overwritten }: PurgeArguments,
) -> Result<()> {
    let (mut failures, mut references) = (Failures::new(session.format), Vec::<TreeReference>::new());
    for version in versions.into_iter().map(Some).chain(overwritten.then_some(None)) {
        let result = retry_change(session, |options| session.drive.purge_version(&path, version, options)).await;
        let Some(report) = failures.check_result(result.context(path.clone())) else { continue };
        print_report(session, &path, version, &report)?;
        if report.incomplete {
            let detail = "some servers or versions did not answer, so more may have these bytes; repeat the command";
            failures.report_error(&anyhow!(DriveError::Unavailable(detail.to_owned())).context(path.clone()));
        }
        merge_references(&mut references, report);
    }
    for reference in &references {
        session.format.print_result(reference, describe_reference(reference))?;
    }
    failures.into_result()
}

fn print_report(session: &Session, path: &DrivePath, version: Option<u64>, report: &PurgeReport) -> Result<()> {
    if let Some(saved) = &report.saved {
        let text = format!(
            "saved version {} of {path}, with the same content and without the overwritten bytes",
            saved.version
        );
        session.format.print_result(saved, text)?;
    } else if version.is_none() {
        let text = format!("the newest version of {path} has no overwritten bytes");
        session.format.print_result(&json!({"path": path}), text)?;
    }
    for version in &report.purged_versions {
        let text = format!("purged version {version} of {path}");
        session.format.print_result(&json!({"path": path, "version": version}), text)?;
    }
    Ok(())
}

/// Adds the references of `report` to those of earlier reports, without the versions that it has purged.
fn merge_references(references: &mut Vec<TreeReference>, report: PurgeReport) {
    let is_purged =
        |file_id: FileId, version: &u64| file_id == report.file_id && report.purged_versions.contains(version);
    for earlier in references.iter_mut() {
        earlier.versions.retain(|version| !is_purged(earlier.file_id, version));
    }
    references.retain(|earlier| !earlier.versions.is_empty());
    for reference in report.references {
        match references.iter_mut().find(|earlier| earlier.file_id == reference.file_id) {
            Some(earlier) => {
                earlier.versions.extend(reference.versions);
                earlier.has_newest |= reference.has_newest;
            }
            None => references.push(reference),
        }
    }
}

fn describe_reference(TreeReference { path, versions, has_newest, .. }: &TreeReference) -> String {
    let mut numbers = Vec::from_iter(versions.iter().rev().take(MAX_PRINTED_VERSIONS).rev().map(u64::to_string));
    if versions.len() > numbers.len() {
        numbers.insert(0, format!("{} earlier ones", versions.len() - numbers.len()));
    }
    let noun = if versions.len() == 1 { "version" } else { "versions" };
    let suffix = if *has_newest { " (the newest)" } else { "" };
    format!("{path} still refers to purged bytes, in {noun} {}{suffix}", numbers.join(", "))
}
