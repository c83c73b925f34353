//! Reports the closed volumes that an operation on the root directory omits, because no listing shows them to this peer.

use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::interface::{Administration, Consistency, Drive, DriveError, DriveResult, ReadOptions};
use meshdrive_core::path::DrivePath;

use crate::trees::{KeptEntry, TreePlan};

/// Lists the volumes below `root` whose names this peer may see, but not their content. Only an admin's peer has any.
pub async fn list_unreadable_volumes(
    drive: &dyn Drive,
    administration: &dyn Administration,
    root: &DrivePath,
    timeout: Duration,
) -> DriveResult<Vec<KeptEntry>> {
    let volumes = if root.is_root() { administration.list_volumes().await? } else { Vec::new() };
    let checks = volumes.into_iter().filter(|volume| volume.access.is_some()).map(|volume| async move {
        let path = root.join(&volume.name).ok()?;
        let options = ReadOptions { consistency: Consistency::Local, timeout, ..ReadOptions::default() };
        match drive.get_info(&path, options).await {
            Err(DriveError::Forbidden(reason)) => Some(KeptEntry { path, reason }),
            _ => None,
        }
    });
    Ok(join_all(checks).await.into_iter().flatten().collect())
}

/// Adds the result of [`list_unreadable_volumes`] to `plan`, a restore of `root`, or to its failure to find any change.
pub async fn report_unreadable_volumes(
    drive: &dyn Drive,
    administration: &dyn Administration,
    root: &DrivePath,
    plan: DriveResult<TreePlan>,
    timeout: Duration,
) -> DriveResult<TreePlan> {
    if !matches!(plan, Ok(_) | Err(DriveError::NotFound { .. })) {
        return plan;
    }
    let entries = list_unreadable_volumes(drive, administration, root, timeout).await?;
    match plan {
        Ok(mut plan) => {
            plan.kept_entries.splice(..0, entries);
            Ok(plan)
        }
        Err(DriveError::NotFound { detail, .. }) if !entries.is_empty() => {
            let reasons = Vec::from_iter(entries.into_iter().map(|entry| entry.reason)).join("; ");
            Err(DriveError::Forbidden(format!("{reasons}; elsewhere, {detail}")))
        }
        error => error,
    }
}
