//! The voters of recent fast commits. Only a record's certificate names them, and the next head replaces that.
//!
//! Without it, a peer would have to ask the holders of each version that it checks late.

use hashlink::LruCache;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::content::{Content, Holder, TreeRoot};
use meshdrive_core::ids::FileKey;
use parking_lot::Mutex;

use super::VisibilityFilter;

/// It covers 8 s at 500 saves a second, in about 1.5 MB.
const MAX_CACHED_TREES: usize = 4096;

/// The holders of a tree as its entry names them, and with the boot IDs of their votes.
type HolderLists = (Vec<Holder>, Vec<Holder>);

pub(super) struct RecentVoters(Mutex<LruCache<(FileKey, TreeRoot), HolderLists>>);

impl Default for RecentVoters {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_CACHED_TREES)))
    }
}

impl VisibilityFilter {
    /// Keeps the voters that hold the contents that the verified `record` adds to `file_key`.
    pub fn record_voters(&self, file_key: FileKey, record: &CertifiedRecord) {
        let contents = record.list_new_entries().into_iter().filter_map(|entry| entry.content.as_ref());
        for content in contents.filter(|content| content.is_held_by_voters()) {
            let mut resolved = content.clone();
            record.resolve_holders(&mut resolved, &self.context.roster.get_roster());
            self.recent_voters.0.lock().insert((file_key, content.root), (content.holders.clone(), resolved.holders));
        }
    }

    /// Gives the holders of `content` that have voted for it their boot IDs, if its certificate is recent or the head's.
    pub(super) fn resolve_holders(&self, file_key: FileKey, content: &mut Content) {
        let lists = self.recent_voters.0.lock().peek(&(file_key, content.root)).cloned();
        match lists.filter(|(named_holders, _)| *named_holders == content.holders) {
            Some((_, holders)) => content.holders = holders,
            None => self.context.heads.resolve_holders(file_key, content),
        }
    }
}
