//! Retries the saves whose failure no program could see, such as that in a shell's `close` or during an exit.
//!
//! A failure that a program has seen is never retried: the program may have rolled its change back.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::ensure;
use meshdrive_core::interface::DriveError;
use tokio::time::Instant;

use super::Volume;
use super::renaming::get_folded_name;
use crate::processes::Caller;
use crate::unsaved::units::{belongs_to_unit, group_edits};
use crate::{RetryBase, UnsavedEdit};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// A quota or a missing permission usually lasts until a person acts, and each attempt may upload the content.
const REFUSAL_RETRY_INTERVAL: Duration = Duration::from_secs(15);

/// Returns the least delay before the retry of a save that has failed with `error`, or `None` if it cannot succeed on the
/// same base.
fn select_retry_delay(error: &anyhow::Error) -> Option<Duration> {
    use DriveError::*;
    match error.downcast_ref()? {
        CatchingUp(_) | LeaseHeld(_) | NoSpace(_) | OutcomeUnknown | Overloaded(_) | Unavailable(_) => {
            Some(Duration::ZERO)
        }
        Forbidden(_) | QuotaExceeded(_) | Unauthorized(_) => Some(REFUSAL_RETRY_INTERVAL),
        StaleVersion(_) | StaleLease(_) | PreconditionRequired(_) | PathConflict(_) | NotFound { .. } => None,
        InvalidRequest(_) | IdempotencyKeyReused(_) | CrossesVolumes(_) | TooLarge(_) => None,
    }
}

impl Volume {
    /// Saves each such edit on its original base, also one of an earlier mount. It never returns.
    pub async fn retry_unreported_edits(&self) {
        let (mut refused_ids, mut logged_ids, mut retry_times) = (HashSet::new(), HashSet::new(), HashMap::new());
        loop {
            let mut edits = self.unsaved.list_edits().unwrap_or_default();
            edits.retain(|edit| edit.is_unreported);
            let mut units = group_edits(edits, |edit, unit| edit.unit.is_some() && belongs_to_unit(edit, unit));
            units.retain(|unit| !refused_ids.contains(&unit[0].id));
            if units.is_empty() {
                self.retry_request.notified().await;
            }
            // Of two edits on one base only one can be saved, and that must be the later one.
            let mut waiting_paths = HashSet::new();
            retry_times.retain(|_, retry_time| *retry_time > Instant::now());
            for unit in units {
                let edit = &unit[0];
                if waiting_paths.contains(&edit.path.fold()) || retry_times.contains_key(&edit.id) {
                    waiting_paths.insert(edit.path.fold());
                    continue;
                }
                match self.retry_edits(&unit).await {
                    Ok(()) => tracing::warn!("{:?} is saved now, from the edit {}", edit.path.as_str(), edit.id),
                    Err(error) => match select_retry_delay(&error) {
                        Some(delay) => {
                            if !delay.is_zero() && logged_ids.insert(edit.id.clone()) {
                                tracing::warn!("the edit {} remains unsaved, and is retried: {error:#}", edit.id);
                            }
                            waiting_paths.insert(edit.path.fold());
                            retry_times.insert(edit.id.clone(), Instant::now() + delay);
                        }
                        None => {
                            tracing::warn!("the edit {} remains unsaved: {error:#}", edit.id);
                            refused_ids.insert(edit.id.clone());
                        }
                    },
                }
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn retry_edits(&self, unit: &[UnsavedEdit]) -> anyhow::Result<()> {
        for edit in unit.iter().filter(|edit| edit.base_etag.is_none()) {
            let evidence = self.history.gather_evidence(Caller::default(), &edit.path, None, None).await?;
            ensure!(evidence.find_copied_version().is_none(), "it may lack changes of the file that was removed there");
        }
        for version in self.unsaved.retry_unit(unit, RetryBase::Original).await? {
            // A move of its directory may have changed the path.
            let edit = unit.iter().find(|edit| get_folded_name(&edit.path) == get_folded_name(&version.path));
            self.history.record_retry(edit.and_then(|edit| edit.base_etag), &version);
            self.peer_view.record_version(&version);
            self.invalidate_listing_of(&version.path);
            self.report_change(&version);
        }
        Ok(())
    }
}
