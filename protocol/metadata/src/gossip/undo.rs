//! Forgets what this peer has derived from a head that a restore or a recovery has undone, since its versions repeat.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshdrive_consensus::heads::{HeadChange, UndoneHead};
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::WriteBatch;
use meshdrive_core::ids::FileKey;
use meshdrive_core::record::LogId;

use crate::gossip::MetadataReader;
use crate::gossip::metadata_reader::publisher::forget_publication;
use crate::gossip::view::iterate_other_parts;

impl MetadataReader {
    pub(super) fn watch_undone_heads(self: &Arc<Self>) {
        let (heads, weak_reader) = (&self.context.heads, Arc::downgrade(self));
        heads.add_undo_hook(Box::new(move |undone, batch| {
            weak_reader.upgrade().inspect(|reader| reader.forget_undone_log(undone, batch));
        }));
        let weak_reader = Arc::downgrade(self);
        heads.add_undo_observer(Box::new(move |undone| {
            weak_reader.upgrade().inspect(|reader| reader.publish_again(undone.file_key));
        }));
        let weak_reader = Arc::downgrade(self);
        heads.add_change_observer(Box::new(move |change| {
            weak_reader.upgrade().inspect(|reader| reader.forget_aborted_intent(change));
        }));
    }

    fn publish_again(&self, file_key: FileKey) {
        self.view.clear_log(file_key);
        self.view.publish_stored(file_key);
        self.feed.end_streams();
        self.signals.get_signal(file_key).notify(usize::MAX);
    }

    /// An intent whose version this peer has returned is aborted if a restore has undone the record that committed it.
    fn forget_aborted_intent(&self, &HeadChange { head, previous_head, .. }: &HeadChange<'_>) {
        let intent = previous_head.and_then(|previous| previous.get_intent());
        let aborted = intent.map(|intent| &intent.entry).filter(|entry| entry.version > head.get_version());
        let Some((aborted, file_key)) = aborted.zip(head.get_file_key()) else { return };
        let identify_part =
            |entry: &Entry| (entry.version, entry.transaction.as_ref().map(|transaction| transaction.id));
        if self.get_returned_entry(file_key).is_some_and(|returned| identify_part(&returned) == identify_part(aborted))
        {
            let mut batch = WriteBatch::default();
            self.visibility_filter.forget_log(file_key, &mut batch);
            forget_publication(file_key, &mut batch);
            self.context.environment.database.write(batch);
            self.publish_again(file_key);
        }
    }

    fn forget_undone_log(&self, &UndoneHead { file_key, record, .. }: &UndoneHead<'_>, batch: &mut WriteBatch) {
        let intent_entry = record.get_intent().map(|intent| &intent.entry);
        let past_parts = self.context.forget_past_parts(file_key, batch);
        let mut intent_keys = BTreeSet::new();
        for part in past_parts.iter().chain(&record.entry).chain(intent_entry) {
            let Some(transaction) = &part.transaction else { continue };
            self.context.forget_outcome(transaction.id, batch);
            // The intent of another part may remain, and no longer take effect.
            let has_intent = |&part_key: &FileKey| {
                let head = self.context.heads.get_head(LogId::File(part_key));
                let other = head.as_ref().and_then(|head| head.get_intent()?.entry.transaction.as_ref());
                other.is_some_and(|other| other.id == transaction.id)
            };
            intent_keys.extend(iterate_other_parts(part).map(|(part_key, _)| part_key).filter(has_intent));
        }
        intent_keys.iter().for_each(|&intent_key| self.view.clear_log(intent_key));
        for file_key in intent_keys.into_iter().chain([file_key]) {
            self.visibility_filter.forget_log(file_key, batch);
            forget_publication(file_key, batch);
        }
    }

    /// Returns the entries of `file_key` that reads may get besides that of its head: the published one, the one at
    /// the read watermark, and the pinned one.
    pub fn list_held_entries(&self, file_key: FileKey) -> Vec<Entry> {
        let entries =
            [self.view.get_held_entry(file_key), self.get_returned_entry(file_key), self.get_pinned_entry(file_key)];
        entries.into_iter().flatten().collect()
    }
}
