//! Stores the versions that this peer held when it learned that they are undone.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::content_tree::list_children;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::{Database, Table, WriteBatch};
use meshdrive_core::ids::{FileKey, ObjectId};
use meshdrive_core::record::Record;
use serde::{Deserialize, Serialize};

/// Maps a [`RowKey`] to an [`UndoneSave`].
pub const UNDONE_SAVES: Table = Table(120);

/// A file key, and the hash of the undone head or the identity of one version. One log may be undone several times.
pub(crate) type RowKey = Vec<u8>;

/// What this peer held of one undone log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct UndoneSave {
    pub key: RowKey,
    pub file_key: FileKey,
    /// The head's version and the older ones that this peer has shown or pinned, newest first.
    pub entries: Vec<Entry>,
    /// A later part of a transaction, of whose outcome this log showed nothing.
    pub intended_entry: Option<Entry>,
    /// This peer's wall clock when it stored the row.
    pub stored_ns: i64,
    /// Whether the head was kept, and only the content of `entries` may be lost.
    pub is_unconfirmed: bool,
}

impl UndoneSave {
    /// Returns `None` if the log had no version.
    pub fn new(file_key: FileKey, head: &Record, mut entries: Vec<Entry>, stored_ns: i64) -> Option<Self> {
        // A parent intent fails only if its directory's name is taken, and then its writer saves the same content there.
        entries.extend(head.entry.iter().chain(head.get_parent_intent().map(|intent| &intent.entry)).cloned());
        entries.sort_by_cached_key(|entry| std::cmp::Reverse(entry.version));
        entries.dedup_by_key(|entry| entry.version);
        let is_later = |entry: &Entry| entries.first().is_none_or(|newest| newest.version < entry.version);
        let intended_entry = head.get_intent().map(|intent| intent.entry.clone()).filter(is_later);
        let key = [file_key.to_bytes(), head.compute_hash().0].concat();
        (!entries.is_empty() || intended_entry.is_some()).then_some(Self {
            key,
            file_key,
            entries,
            intended_entry,
            stored_ns,
            is_unconfirmed: false,
        })
    }

    /// Returns the row of a version that the drive may no longer serve.
    pub fn from_unconfirmed(file_key: FileKey, entry: Entry, stored_ns: i64) -> Self {
        let key = [&file_key.to_bytes()[..], &entry.version.to_be_bytes(), &entry.manifest.salt].concat();
        Self { key, file_key, entries: vec![entry], intended_entry: None, stored_ns, is_unconfirmed: true }
    }

    pub fn add_to(&self, batch: &mut WriteBatch) {
        batch.put(UNDONE_SAVES, self.key.clone(), self);
    }

    pub fn iterate_entries(&self) -> impl Iterator<Item = &Entry> {
        self.intended_entry.iter().chain(&self.entries)
    }

    /// Returns whether the log's last state was a file. The other rows only name directories and complete transactions.
    pub fn is_file(&self) -> bool {
        self.entries.first().is_some_and(|entry| entry.kind == EntryKind::File)
    }

    /// Returns the logs that share a transaction with the newest version.
    fn iterate_linked_keys(&self) -> impl Iterator<Item = FileKey> {
        let transaction = self.entries.first().and_then(|entry| entry.transaction.as_ref());
        transaction.into_iter().flat_map(|transaction| &transaction.other_parts).map(|&(file_key, _)| file_key)
    }
}

/// Iterates over the rows whose keys begin with `prefix`.
pub(crate) fn iterate_rows<'a>(
    database: &'a (dyn Database + 'static),
    prefix: &[u8],
) -> impl Iterator<Item = UndoneSave> + use<'a> {
    database.iterate_prefix(UNDONE_SAVES, prefix.to_vec()).map(|(_, save)| save)
}

/// Iterates over the trees of all undone saves.
pub fn iterate_undone_roots(database: &(dyn Database + 'static)) -> impl Iterator<Item = TreeRoot> {
    let list_roots = |save: UndoneSave| {
        Vec::from_iter(save.iterate_entries().filter_map(|entry| Some(entry.content.as_ref()?.root)))
    };
    iterate_rows(database, &[]).flat_map(list_roots)
}

/// Returns the objects of `root` that `store` has, and whether those are all.
pub async fn list_stored_objects(store: &dyn ChunkStore, root: TreeRoot) -> (Vec<ObjectId>, bool) {
    let (mut ids, mut stack, mut is_complete) = (BTreeSet::new(), vec![root], true);
    while let Some(object) = stack.pop() {
        tokio::task::consume_budget().await;
        if !store.contains(object.id) {
            is_complete = false;
        } else if ids.insert(object.id) && object.height > 0 {
            let children = store.get(object.id).await.and_then(|page| list_children(&page).ok());
            is_complete &= children.is_some();
            stack.extend(children.into_iter().flatten());
        }
    }
    (Vec::from_iter(ids), is_complete)
}

/// Groups the keys of the files among `saves` that transactions link, such as the parts of a shapefile.
pub(crate) fn group_units(saves: impl Iterator<Item = UndoneSave>) -> Vec<Vec<RowKey>> {
    let (mut units, mut keys, mut links) = (Vec::new(), BTreeMap::new(), BTreeMap::<FileKey, Vec<FileKey>>::new());
    for save in saves.filter(UndoneSave::is_file) {
        for other in save.iterate_linked_keys() {
            links.entry(save.file_key).or_default().push(other);
            links.entry(other).or_default().push(save.file_key);
        }
        // A file set names each log once.
        units.extend(keys.insert(save.file_key, save.key).map(|earlier_key| vec![earlier_key]));
    }
    while let Some(first) = keys.keys().next().copied() {
        let (mut unit, mut stack) = (Vec::new(), vec![first]);
        while let Some(file_key) = stack.pop() {
            if let Some(key) = keys.remove(&file_key) {
                unit.push(key);
                stack.extend(links.remove(&file_key).unwrap_or_default());
            }
        }
        units.push(unit);
    }
    units
}
