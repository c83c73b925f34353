//! After a start, confirms every stored head again, so that `local` reads go on if the laptop then loses its servers.
//!
//! Each scope has its own task.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::Consistency;
use meshdrive_core::record::LogId;
use meshdrive_core::volumes::Scope;

use super::LaptopSource;
use crate::gossip::messages::{Coverage, MAX_PAGE_LENGTH};
use crate::gossip::policy::Read;
use crate::gossip::source::HeadSource;
use crate::gossip::{ReadError, ReadPolicy};

/// How long the other servers get to sync after the first has. One that is catching up itself is not waited for.
const STANDBY_SYNC_TIMEOUT: Duration = Duration::from_secs(3);
/// Longest wait for one batch. After it, the catch-up starts over and skips what is already current.
const BATCH_TIMEOUT: Duration = Duration::from_secs(60);
/// A batch fails at once while its scope is cut off.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const DIRECTORY_BATCH_LENGTH: usize = 8;
const FILE_BATCH_LENGTH: usize = 512;

impl LaptopSource {
    pub(super) async fn catch_up(self: Arc<Self>, scope: Scope) {
        let (attachments, session_changes) = (&self.poller.attachments, &self.poller.session_changes);
        let is_any_synced = || attachments.lock().iterate_sync_states(scope).any(|is_synced| is_synced);
        let are_all_synced = || attachments.lock().iterate_sync_states(scope).all(|is_synced| is_synced);
        wait_until(session_changes, || is_any_synced().then_some(())).await;
        let standby_deadline = self.context.environment.get_time() + STANDBY_SYNC_TIMEOUT;
        while let Err(error) = self.confirm_stored_heads(scope).await {
            tracing::debug!(%error, "cannot confirm the stored heads yet");
            self.context.environment.sleep(RETRY_PAUSE).await;
        }
        self.context.wait_for_condition(session_changes, standby_deadline, are_all_synced).await;
        self.caught_up_scopes.lock().insert(scope);
    }

    fn begin_batch(&self) -> Read {
        Read::begin(&self.context.environment, ReadPolicy::new(Consistency::Local, BATCH_TIMEOUT))
    }

    async fn confirm_stored_heads(&self, scope: Scope) -> Result<(), ReadError> {
        let scope = (&*self.context.roster.get_roster(), scope);
        let mut directories = self.marks.list_directories(scope, None, DIRECTORY_BATCH_LENGTH);
        while let Some(&last_directory) = directories.last() {
            try_join_all(directories.into_iter().map(|directory| self.confirm_directory(directory))).await?;
            directories = self.marks.list_directories(scope, Some(last_directory), DIRECTORY_BATCH_LENGTH);
        }
        let mut file_keys = self.marks.list_files(scope, None, FILE_BATCH_LENGTH);
        while let Some(&last_file_key) = file_keys.last() {
            file_keys.retain(|&file_key| {
                let is_stored = self.context.heads.get_slot(LogId::File(file_key)) > 0;
                let is_needed = is_stored && self.marks.get_file_coverage(file_key) != Coverage::Current;
                if !is_needed {
                    self.marks.remove_stale_file(file_key);
                }
                is_needed
            });
            self.refresh_files(&file_keys, self.begin_batch()).await?;
            file_keys = self.marks.list_files(scope, Some(last_file_key), FILE_BATCH_LENGTH);
        }
        Ok(())
    }

    async fn confirm_directory(&self, directory: DirectoryId) -> Result<(), ReadError> {
        let mut after = None;
        while self.marks.get_directory_coverage(directory) != Coverage::Current {
            after = self.refresh_page(directory, after, MAX_PAGE_LENGTH, self.begin_batch()).await?.end;
        }
        Ok(())
    }
}
