//! The directories above a version, as its write has resolved them.

use serde::{Deserialize, Serialize};

use crate::ids::{DirectoryId, FileKey, NameHash, Version};

/// One directory. It takes 19 bytes unless it has been moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Ancestor {
    name_hash: NameHash,
    version: Version,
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
        if directory == DirectoryId::INTERNAL || logs.first().is_none_or(|(log, _)| log.directory != DirectoryId::ROOT)
        {
            return Self::default();
        }
        let children = logs.iter().skip(1).map(|(log, _)| log.directory).chain([directory]);
        let encode_log = |(&(log, version), child): (&(FileKey, Version), DirectoryId)| Ancestor {
            name_hash: log.name_hash,
            version,
            directory: (child != DirectoryId::derive(log, 1)).then_some(child),
        };
        Self(logs.iter().zip(children).map(encode_log).collect())
    }

    /// Returns the number of directories.
    pub fn get_depth(&self) -> usize {
        self.0.len()
    }

    /// Returns the logs and their versions, or `None` unless they lead from the root to `directory`.
    pub fn list_logs(&self, directory: DirectoryId) -> Option<Vec<(FileKey, Version)>> {
        let (mut parent, mut logs) = (DirectoryId::ROOT, Vec::new());
        for &Ancestor { name_hash, version, directory: child } in &self.0 {
            let log = FileKey { directory: parent, name_hash };
            parent = child.unwrap_or_else(|| DirectoryId::derive(log, 1));
            logs.push((log, version));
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
        assert_eq!(encode(&ancestry).len(), 1 + 19 + 36);
        assert_eq!(ancestry.list_logs(moved_directory), Some(logs.into()));
        assert_eq!(ancestry.list_logs(nested.directory), None);
        assert_eq!(Ancestry::new(&logs[1..], moved_directory).list_logs(moved_directory), None);
        assert_eq!(Ancestry::default().list_logs(DirectoryId::ROOT), Some(Vec::new()));
    }
}
