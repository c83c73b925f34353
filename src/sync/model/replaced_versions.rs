//! Keeps the list of the older versions that a local program may still have in memory.

use crate::sync::model::{Record, ReplacedVersion, Stamp, VersionUsage};

/// A list keeps the first replaced version, and the latest others.
const MAX_REPLACED_VERSION_COUNT: usize = 4;
/// A version is considered for this many local saves.
const MAX_SUPERSEDING_SAVE_COUNT: u8 = 16;

/// What the access time of an edited file shows about reads of the version that it has replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BaseReading {
    /// No program has read the file since it was fetched.
    Never,
    /// One has read it before the last write.
    BeforeWrite,
    /// One has read it after the last write, which hides any earlier read.
    AfterWrite,
    /// Reads are not recorded, or a save by rename has replaced the access time.
    Unknown,
}

impl Record {
    /// `stamp` and `accessed_ns` are those of the edited file.
    pub fn assess_reading(&self, stamp: &Stamp, accessed_ns: Option<i64>) -> BaseReading {
        match self.unread_accessed_ns.zip(accessed_ns).filter(|_| stamp.identity == self.stamp.identity) {
            None => BaseReading::Unknown,
            Some((unread_ns, accessed_ns)) if unread_ns == accessed_ns => BaseReading::Never,
            Some((_, accessed_ns)) if accessed_ns <= stamp.modified_ns => BaseReading::BeforeWrite,
            Some(_) => BaseReading::AfterWrite,
        }
    }

    /// Describes the base version. `accessed_ns` is the last access time of its file, if that is known.
    pub fn describe_base(&self, accessed_ns: Option<i64>) -> ReplacedVersion {
        let usage = match self.unread_accessed_ns {
            None => VersionUsage::Saved,
            unread_accessed_ns if unread_accessed_ns == accessed_ns => VersionUsage::Unused,
            Some(_) => VersionUsage::Read,
        };
        ReplacedVersion { file_id: self.remote.file_id, etag: self.remote.etag, hash: self.hash, usage }
    }
}

/// Appends `version` to `versions`, and removes the least relevant one if there are too many.
pub fn add_replaced_version(versions: &mut Vec<ReplacedVersion>, version: ReplacedVersion) {
    if versions.contains(&version) {
        return;
    }
    versions.push(version);
    if versions.len() > MAX_REPLACED_VERSION_COUNT {
        let superseded_index = versions.iter().position(|version| matches!(version.usage, VersionUsage::Superseded(_)));
        let unused_index = versions[1..].iter().position(|version| version.usage == VersionUsage::Unused);
        versions.remove(superseded_index.unwrap_or(1 + unused_index.unwrap_or(0)));
    }
}

/// Returns what remains of `versions` after a local save without a conflict copy.
pub fn supersede_versions(versions: &[ReplacedVersion]) -> Vec<ReplacedVersion> {
    let supersede_version = |version: &ReplacedVersion| {
        let save_count = match version.usage {
            VersionUsage::Unused | VersionUsage::Superseded(MAX_SUPERSEDING_SAVE_COUNT..) => return None,
            VersionUsage::Saved | VersionUsage::Read => 1,
            VersionUsage::Superseded(save_count) => save_count + 1,
        };
        Some(ReplacedVersion { usage: VersionUsage::Superseded(save_count), ..version.clone() })
    };
    versions.iter().filter_map(supersede_version).collect()
}
