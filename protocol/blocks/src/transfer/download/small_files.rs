//! Fetches many files of one object each. Those that have the same sources share their requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select};
use meshdrive_core::content::Content;
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::FileKey;

use super::fetcher::{Fetcher, SizedObject};
use crate::transfer::BlockService;

/// One version of a file.
pub struct SmallFile<'a> {
    /// The file.
    pub file_key: FileKey,
    /// Its tree and holders.
    pub content: &'a Content,
    /// The length of its plaintext.
    pub size: u64,
}

impl BlockService {
    /// Tries once to store each of `files` whose tree is one object, and returns for each whether it is stored.
    ///
    /// A group is fetched as if all of its objects belonged to its first file. An object that the holders of that file
    /// lack stays missing.
    pub async fn fetch_small_files(self: &Arc<Self>, files: &[SmallFile<'_>], timeout: Duration) -> Vec<bool> {
        let _protection = self.store.protect(&Vec::from_iter(files.iter().map(|file| file.content.root.id)));
        let is_single_object = |file: &SmallFile| file.content.root.height == 0;
        let is_stored = |file: &SmallFile| self.store.contains(file.content.root.id);
        let mut groups = BTreeMap::<_, (Fetcher, Vec<SizedObject>)>::new();
        for file in files.iter().filter(|file| is_single_object(file) && !is_stored(file)) {
            let object = SizedObject { id: file.content.root.id, size: file.size.try_into().unwrap_or(u32::MAX) };
            let fetcher =
                self.begin_download(file.file_key, file.content.clone(), Priority::Interactive, timeout).fetcher;
            // A site subscribes to the directory of each request.
            let key = (file.file_key.directory, fetcher.find_first_sources(object.id));
            groups.entry(key).or_insert_with(|| (fetcher, Vec::new())).1.push(object);
        }
        join_all(groups.values().map(|(fetcher, objects)| async move {
            select(fetcher.attempt_fetch(objects), std::pin::pin!(fetcher.wait_until_stalled(timeout, timeout))).await;
        }))
        .await;
        files.iter().map(|file| is_single_object(file) && is_stored(file)).collect()
    }
}
