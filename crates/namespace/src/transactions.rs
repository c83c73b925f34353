//! Adds one version to each of several logs, all or nothing.
//!
//! Each secondary log first decides an intent that names the next slot of the primary log. That slot then decides the
//! transaction: it holds either the primary's version, or any other record, which aborts.

use std::time::Duration;

use async_trait::async_trait;
use futures::future::{join_all, try_join_all};
use meshdrive_core::entry::{Entry, Transaction};
use meshdrive_core::ids::{FileKey, RequestId, Slot, TransactionId};
use meshdrive_core::record::{Intent, LogId};
use meshdrive_drive::{DriveError, DriveResult, VersionInfo};
use meshdrive_lease::{CommitRequest, Committed, Draft};

use crate::versions::{LogState, NewVersion};
use crate::writes::Probe;
use crate::{FileVersion, Namespace, PendingWrite};

/// The shortest mean delay before an aborted transaction runs again.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Decides what a transaction writes.
#[async_trait]
pub(crate) trait TransactionPlan: Send {
    /// Checks the preconditions against `states`, and returns the next version of each log, in the same order.
    async fn build_versions(&mut self, states: &[LogState]) -> DriveResult<Vec<NewVersion>>;
}

/// Why one attempt did not commit.
enum AttemptError {
    /// A log or the drive key changed after the attempt read it.
    Aborted,
    Failed(DriveError),
}

impl From<DriveError> for AttemptError {
    fn from(error: DriveError) -> Self {
        Self::Failed(error)
    }
}

/// One log's share of one attempt.
struct Part<'a> {
    write: &'a PendingWrite<'a>,
    base: &'a LogState,
    new_version: NewVersion,
    transaction: Transaction,
}

impl Namespace {
    /// Commits the versions of `plan` to the logs of `writes`, of which the first is the primary.
    pub(crate) async fn commit_transaction(
        &self,
        writes: &[PendingWrite<'_>],
        plan: &mut dyn TransactionPlan,
    ) -> DriveResult<Vec<VersionInfo>> {
        let primary = &writes[0];
        let mut deadline = None;
        loop {
            let start_time = self.environment.get_time();
            match self.attempt_transaction(writes, plan).await {
                Ok((committed, versions)) => return self.acknowledge_transaction(writes, &committed, &versions).await,
                // An earlier call may have committed between two probes, and so caused this refusal.
                Err(AttemptError::Failed(error))
                    if primary.options.idempotency_key.is_some()
                        && !matches!(error, DriveError::OutcomeUnknown | DriveError::Unavailable(_)) =>
                {
                    let Probe::Decided(committed) = primary.probe_log().await? else { return Err(error) };
                    return self.acknowledge_transaction(writes, &committed, &[]).await;
                }
                Err(AttemptError::Failed(error)) => return Err(error),
                Err(AttemptError::Aborted) => {}
            }
            let now = self.environment.get_time();
            if now > *deadline.get_or_insert(now + primary.options.timeout) {
                return Err(DriveError::Unavailable("concurrent writes to the same paths aborted each attempt".into()));
            }
            let mean_delay = (now - start_time).min(primary.options.timeout / 4).max(MIN_RETRY_DELAY);
            self.environment.sleep(self.environment.draw_jitter(mean_delay)).await;
        }
    }

    /// Returns the primary's commit, and the secondary versions if this attempt made them.
    async fn attempt_transaction(
        &self,
        writes: &[PendingWrite<'_>],
        plan: &mut dyn TransactionPlan,
    ) -> Result<(Committed, Vec<FileVersion>), AttemptError> {
        let mut states = Vec::new();
        for probe in join_all(writes.iter().map(PendingWrite::probe_log)).await {
            match probe? {
                Probe::Decided(committed) => return Ok((committed, Vec::new())),
                Probe::Undecided(state) => states.push(state),
            }
        }
        // An intent under an older key than its primary could take effect after a removal has returned.
        if states.iter().any(|state| state.key_version != states[0].key_version) {
            return Err(AttemptError::Aborted);
        }
        let new_versions = plan.build_versions(&states).await?;
        let id = TransactionId(self.environment.draw_bytes());
        let mut parts = Vec::new();
        for ((write, base), new_version) in writes.iter().zip(&states).zip(new_versions) {
            let others =
                states.iter().filter(|other| ![base.file_key, FileKey::DIRECTORY_MOVES].contains(&other.file_key));
            let other_parts = others.map(|other| (other.file_key, other.get_version() + 1)).collect();
            parts.push(Part { write, base, new_version, transaction: Transaction { id, other_parts } });
        }
        let intents = join_all(parts[1..].iter().map(|part| part.commit_intent(&states[0]))).await;
        let (versions, intent_slots): (Vec<_>, Vec<_>) = intents.into_iter().collect::<Result<_, _>>()?;
        let committed = parts[0].commit_primary().await?;
        for (version, intent_slot) in versions.iter().zip(intent_slots) {
            self.settle_intent(version.file_key, intent_slot, writes[0].options.timeout);
        }
        Ok((committed, versions))
    }

    /// Records the outcome in the secondary log in the background, so that its readers need not ask the primary log.
    fn settle_intent(&self, file_key: FileKey, intent_slot: Slot, timeout: Duration) {
        let consensus = self.consensus.clone();
        self.environment.spawn(async move {
            if let Err(error) = consensus.fill_slot(LogId::File(file_key), intent_slot + 1, timeout).await {
                tracing::debug!(%file_key, %error, "the next write settles the intent");
            }
        });
    }

    async fn acknowledge_transaction(
        &self,
        writes: &[PendingWrite<'_>],
        committed: &Committed,
        secondary_versions: &[FileVersion],
    ) -> DriveResult<Vec<VersionInfo>> {
        let primary = writes[0].find_own_version(committed)?;
        let transaction = primary.entry.transaction.as_ref().ok_or_else(|| writes[0].build_key_reuse_error())?;
        let is_part =
            |version: &&FileVersion| version.entry.transaction.as_ref().is_some_and(|own| own.id == transaction.id);
        let known_versions: Vec<&FileVersion> = secondary_versions.iter().chain([&primary]).filter(is_part).collect();
        let path_writes = writes.iter().filter(|write| write.get_file_key() != FileKey::DIRECTORY_MOVES);
        let versions = try_join_all(path_writes.clone().map(|write| async {
            let file_key = write.get_file_key();
            if let Some(&version) = known_versions.iter().find(|version| version.file_key == file_key) {
                return Ok(version.clone());
            }
            let part = transaction.other_parts.iter().find(|(part_key, _)| *part_key == file_key);
            let &(_, version) = part.ok_or_else(|| writes[0].build_key_reuse_error())?;
            self.read_past_version(file_key, version, write.options.timeout).await.or(Err(DriveError::OutcomeUnknown))
        }))
        .await?;
        let parts: Vec<_> = path_writes.zip(&versions).collect();
        try_join_all(parts.iter().map(|(write, version)| write.retain_version(version))).await?;
        Ok(parts.iter().map(|(write, version)| write.expose_version(version)).collect())
    }
}

impl Part<'_> {
    /// Returns the proposed version and the slot of its intent.
    async fn commit_intent(&self, primary: &LogState) -> Result<(FileVersion, Slot), AttemptError> {
        let namespace = self.write.namespace;
        let request_id = RequestId(namespace.environment.draw_bytes());
        let result = self.write.commit_draft(CommitRequest { request_id, ..self.write.build_request() }, |state| {
            let entry = self.seal_entry(&state, request_id)?;
            let intent = Box::new(Intent { primary: primary.file_key, primary_slot: primary.head_slot + 1, entry });
            Ok(Draft::Intent { intent, receipts: self.new_version.content.receipts.clone() })
        });
        let record = match result.await {
            // Without the primary record, which is never proposed now, the intent has no effect.
            Err(AttemptError::Failed(DriveError::OutcomeUnknown)) => {
                let detail = format!("no quorum answered for {:?}", self.write.location.path.as_str());
                return Err(DriveError::Unavailable(detail).into());
            }
            result => result?.record,
        };
        let entry = record.get_intent().ok_or(AttemptError::Aborted)?.entry.clone();
        Ok((namespace.open_version(self.base.file_key, entry)?, record.slot))
    }

    async fn commit_primary(&self) -> Result<Committed, AttemptError> {
        let build_draft = |state: LogState| {
            let entries = vec![self.seal_entry(&state, self.write.request_id)?];
            Ok(Draft::Write { entries, receipts: self.new_version.content.receipts.clone() })
        };
        self.write.commit_draft(self.write.build_request(), build_draft).await
    }

    fn seal_entry(&self, state: &LogState, request_id: RequestId) -> Result<Entry, AttemptError> {
        if (state.head_slot, state.key_version) != (self.base.head_slot, self.base.key_version) {
            return Err(AttemptError::Aborted);
        }
        let entry = self.write.namespace.seal_version(state, &self.new_version, request_id)?.entry;
        Ok(entry.into_part(self.transaction.clone(), state.current.as_ref().map(|base| &base.entry)))
    }
}
