//! Finds the lost files whose heads arrive after the search of `lost_files`, as from a server that was not restored.
//!
//! Such a head names an earlier boot of this server as a holder of a tree for which it has no replica reference.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::content::{Content, Holder};
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::FileKey;
use meshdrive_core::record::LogId;

use crate::repair::lost_files::{MIN_SEARCH_PAUSE, SEARCH_PAUSE_FACTOR};
use crate::repair::passes::POLL_INTERVAL;
use crate::repair::server_view::ServerView;
use crate::repair::{PAGE_LENGTH, Repair};

/// About 4 MB in each set. The count of lost files is a lower bound, so further ones are ignored.
const MAX_FILES: usize = 65_536;

#[derive(Default)]
pub(crate) struct MissingShares {
    unchecked_files: BTreeSet<FileKey>,
    /// The files of which no live server had some stripe at the last check.
    pub lost_files: BTreeSet<FileKey>,
}

impl Repair {
    /// Returns the content of `head` if an earlier boot of this server held a share of it, and this one does not.
    fn find_missing_share(&self, head: &CertifiedRecord) -> Option<(FileKey, Content)> {
        let (file_key, Environment { peer_id, boot_id, .. }) = (head.get_file_key()?, &self.environment);
        let content = head.entry.as_ref()?.content.as_ref()?;
        let is_earlier_holder = |holder: &Holder| holder.peer == *peer_id && holder.boot_id != *boot_id;
        if content.has_delta() || !content.holders.iter().any(is_earlier_holder) {
            return None;
        }
        let mut content = content.clone();
        head.resolve_holders(&mut content, &self.roster.get_roster());
        let is_missing = content.holders.iter().any(is_earlier_holder)
            && self.block_service.get_reference(file_key, content.root).is_none();
        is_missing.then_some((file_key, content))
    }

    pub(crate) fn record_missing_share(&self, head: &CertifiedRecord) {
        if let Some((file_key, _)) = self.find_missing_share(head) {
            let files = &mut self.missing_shares.lock().unchecked_files;
            files.extend((files.len() < MAX_FILES).then_some(file_key));
        }
    }

    pub(crate) async fn watch_missing_shares(self: Arc<Self>) {
        let mut next_check_time = Duration::ZERO;
        loop {
            self.environment.sleep(POLL_INTERVAL).await;
            let (view, start_time) = (self.views.lock().last_view.clone(), self.environment.get_time());
            if !view.has_majority() || self.store.has_imported_replicas() || self.has_pending_adoptions() {
                continue;
            }
            let is_repetition = start_time >= next_check_time;
            let file_keys = {
                let mut state = self.missing_shares.lock();
                let mut file_keys = std::mem::take(&mut state.unchecked_files);
                file_keys.extend(state.lost_files.iter().take(if is_repetition { MAX_FILES } else { 0 }));
                Vec::from_iter(file_keys)
            };
            for page in file_keys.chunks(PAGE_LENGTH) {
                self.check_missing_shares(page, &view).await;
                self.yield_to_clients().await;
            }
            if is_repetition {
                let end_time = self.environment.get_time();
                next_check_time =
                    end_time + MIN_SEARCH_PAUSE + (end_time - start_time).min(MIN_SEARCH_PAUSE) * SEARCH_PAUSE_FACTOR;
            }
        }
    }

    async fn check_missing_shares(&self, file_keys: &[FileKey], view: &ServerView) {
        let heads = file_keys.iter().filter_map(|&file_key| self.heads.get_head(LogId::File(file_key)));
        let result =
            self.list_lost_contents(heads.filter_map(|head| self.find_missing_share(&head)).collect(), view).await;
        let MissingShares { unchecked_files, lost_files } = &mut *self.missing_shares.lock();
        let Some(lost_keys) = result else {
            // A live server has not answered.
            return unchecked_files.extend(file_keys.iter().take(MAX_FILES.saturating_sub(unchecked_files.len())));
        };
        file_keys.iter().for_each(|file_key| _ = lost_files.remove(file_key));
        lost_files.extend(lost_keys.into_iter().take(MAX_FILES - lost_files.len()));
    }
}
