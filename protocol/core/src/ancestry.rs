//! The directories above a version, as its write has resolved them.

use serde::{Deserialize, Serialize};

use crate::ids::{DirectoryId, FileKey, NameHash, Slot, Version};

/// One directory. It takes 20 bytes unless it has been moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Ancestor {
    name_hash: NameHash,
    version: Version,
    /// The newest slot of the log that the writer knew. It shows whether the write followed a tree request's mark.
    slot: Slot,
    /// The ID of the directory, unless it is the one that the first version of its log derives.
    directory: Option<DirectoryId>,
}

/// The log and the version of each directory above a version, from the root downward. It needs no key to be read.
///
/// It is empty for a name in the root directory, and for a write that no path has led to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry(Vec<Ancestor>);

impl Ancestry {
    /// Encodes `logs`, which lead to `directory`. The result is empty unless they begin in the root directory.
    pub fn new(logs: &[(FileKey, Version)], directory: DirectoryId) -> Self {
        if directory.is_internal() || logs.first().is_none_or(|(log, _)| log.directory != DirectoryId::ROOT) {
            return Self::default();
        }
        let children = logs.iter().skip(1).map(|(log, _)| log.directory).chain([directory]);
        let encode_log = |(&(log, version), child): (&(FileKey, Version), DirectoryId)| Ancestor {
            name_hash: log.name_hash,
            version,
            slot: 0,
            directory: (child != DirectoryId::derive(log, 1)).then_some(child),
        };
        Self(logs.iter().zip(children).map(encode_log).collect())
    }

    /// Adds the slot that `get_slot` returns for each log.
    pub fn with_slots(mut self, get_slot: impl Fn(FileKey) -> Slot) -> Self {
        let slots = Vec::from_iter(self.iterate_logs().map(|(log, ..)| get_slot(log)));
        self.0.iter_mut().zip(slots).for_each(|(ancestor, slot)| ancestor.slot = slot);
        self
    }

    /// Returns whether the write went through `log`, and knew its `slot`.
    pub fn follows_slot(&self, log: FileKey, slot: Slot) -> bool {
        self.iterate_logs().any(|(other_log, ancestor, _)| other_log == log && ancestor.slot >= slot)
    }

    /// Yields each ancestor between its log and the ID of its directory.
    fn iterate_logs(&self) -> impl Iterator<Item = (FileKey, &Ancestor, DirectoryId)> {
        self.0.iter().scan(DirectoryId::ROOT, |parent, ancestor| {
            let log = FileKey { directory: *parent, name_hash: ancestor.name_hash };
            *parent = ancestor.directory.unwrap_or_else(|| DirectoryId::derive(log, 1));
            Some((log, ancestor, *parent))
        })
    }

    /// Returns the number of directories.
    pub fn get_depth(&self) -> usize {
        self.0.len()
    }

    /// Returns the logs and their versions, or `None` unless they lead from the root to `directory`.
    pub fn list_logs(&self, directory: DirectoryId) -> Option<Vec<(FileKey, Version)>> {
        let (mut parent, mut logs) = (DirectoryId::ROOT, Vec::new());
        for (log, ancestor, child) in self.iterate_logs() {
            parent = child;
            logs.push((log, ancestor.version));
        }
        (parent == directory).then_some(logs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;

    #[test]
    fn logs_are_returned_only_for_the_directory_that_they_lead_to() {
        let top = FileKey { directory: DirectoryId::ROOT, name_hash: NameHash([1; 16]) };
        let nested = FileKey { directory: DirectoryId::derive(top, 1), name_hash: NameHash([2; 16]) };
        let (logs, moved_directory) = ([(top, 1), (nested, 3)], DirectoryId([7; 16]));
        let ancestry = Ancestry::new(&logs, moved_directory);
        assert_eq!(encode(&ancestry).len(), 1 + 20 + 37);
        assert_eq!(ancestry.list_logs(moved_directory), Some(logs.into()));
        assert_eq!(ancestry.list_logs(nested.directory), None);
        assert_eq!(Ancestry::new(&logs[1..], moved_directory).list_logs(moved_directory), None);
        assert_eq!(Ancestry::default().list_logs(DirectoryId::ROOT), Some(Vec::new()));
    }
}
