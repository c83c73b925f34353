//! Decides the retry of kept edits by the same rule as the save that has failed.

use std::sync::Arc;

use anyhow::Result;
use meshdrive_client::{Evidence, FileBases, SavePlan, plan_unit_save};
use serde::{Deserialize, Serialize};

use crate::unsaved::stream_content;
use crate::{UnsavedEdit, UnsavedStore};

/// The saver's bases at the time of the failure. A later read says nothing about the edit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeptEvidence {
    /// The program has replaced the content.
    Replacement(FileBases),
    /// The program has changed the content that it had read under its lease.
    Update(FileBases),
}

impl UnsavedStore {
    /// Plans the save of `edits`, which are one unit, on their original bases. Their etags decide a refusal.
    pub(super) async fn plan_retry(&self, edits: &[UnsavedEdit]) -> Result<SavePlan> {
        let (drive, mut files, mut replaced_versions) = (&*self.drive, Vec::new(), Vec::new());
        for edit in edits {
            let Some(current) = self.find_version(&edit.path, None).await? else { continue };
            if let Some(kept) = edit.evidence.as_ref().filter(|_| !edit.failed_saves.has_created(&current)) {
                let evidence = match kept {
                    KeptEvidence::Replacement(bases) => {
                        bases.gather_evidence(drive, &edit.path, Some(&current), self.timeout).await?
                    }
                    KeptEvidence::Update(bases) => bases.gather_update_evidence(&current),
                };
                let mut evidence = Evidence { is_refusable: false, ..evidence };
                let mut body = stream_content(Arc::new(self.complete_content(edit).await?), edit);
                evidence.compare_contents(drive, &edit.path, &mut body, self.timeout).await?;
                files.push(evidence);
            }
            replaced_versions.push((edit.path.clone(), current));
        }
        plan_unit_save(drive, &files, async { Ok(replaced_versions) }, self.timeout).await
    }
}
