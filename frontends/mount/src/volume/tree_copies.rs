//! Predicts the next file of a recursive copy, so that its lease is acquired while the previous file is saved.
//!
//! `cp -r` creates each file with `O_EXCL`, which must wait for the lease, and its `close` must wait for the save. A wrong
//! prediction only holds the lease of an unused name for some seconds, in a directory that the copy has just created.

use fuser::INodeNo;
use hashlink::LruCache;
use meshdrive_client::shapefile::PartName;
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;

use super::Volume;
use crate::processes::Caller;
use crate::processes::descriptors::SourceFile;
use crate::sqlite::Sidecar;

/// A copy is in one directory for each level of its tree.
const MAX_COPIED_DIRECTORIES: usize = 64;

/// The names that a thread is expected to create in a directory, the last first, or `None` before its first file.
type ExpectedNames = Option<Vec<String>>;

/// By thread, and by the directory that it has created.
pub struct TreeCopies(Mutex<LruCache<(u32, INodeNo), ExpectedNames>>);

impl TreeCopies {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::new(MAX_COPIED_DIRECTORIES)))
    }

    pub fn record_directory(&self, thread_id: u32, directory: INodeNo) {
        self.0.lock().insert((thread_id, directory), None);
    }
}

/// Returns whether the file at `path` may belong to a unit, which has one lease for all its files.
pub fn may_be_unit_file(path: &DrivePath) -> bool {
    PartName::parse(path).is_some() || Sidecar::parse_path(path).is_some()
}

/// Returns the names of `files` in the first usual order that begins with `first_name`, reversed. `cp` sorts by inode number.
fn select_order(mut files: Vec<SourceFile>, first_name: &str) -> Vec<String> {
    files.retain(|file| file.name.parse().is_ok_and(|path| !may_be_unit_file(&path)));
    let mut orders = [files.clone(), files.clone(), files];
    orders[0].sort_by_cached_key(|file| file.inode_number);
    orders[2].sort_by(|left, right| left.name.cmp(&right.name));
    let order = orders.into_iter().find(|order| order.first().is_some_and(|first| first.name == first_name));
    order.into_iter().flatten().rev().map(|file| file.name).collect()
}

impl Volume {
    /// Returns the file that the thread will create after `path`, if it copies a local directory to `directory`.
    pub(super) async fn predict_next_file(
        &self,
        thread_id: u32,
        caller: Caller,
        directory: INodeNo,
        path: &DrivePath,
    ) -> Option<DrivePath> {
        let ((parent, name), key) = (path.split_last().filter(|_| !may_be_unit_file(path))?, (thread_id, directory));
        let names = self.tree_copies.0.lock().remove(&key)?;
        let mut names = match names {
            Some(names) => names,
            None => select_order(self.processes.list_source_files(caller.process, name, &self.mount_point).await, name),
        };
        names.pop().filter(|expected| expected == name)?;
        let next_path = parent.join(names.last()?).ok()?;
        self.tree_copies.0.lock().insert(key, Some(names));
        Some(next_path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_name_selects_the_order_and_units_are_left_out() {
        let files = [("c", 3), ("a.shp", 0), ("b", 1), ("a", 2), ("d", 4)]
            .map(|(name, inode_number)| SourceFile { name: name.to_owned(), inode_number });
        for (first_name, expected) in [("b", "dcab"), ("c", "dabc"), ("a", "dcba"), ("d", "")] {
            assert_eq!(select_order(files.to_vec(), first_name).concat(), expected);
        }
    }
}
