//! Answers the lookups that follow a listing, as in `ls -l` or `find`, without one request for each file.

use std::time::Duration;

use hashlink::LruCache;
use meshdrive_core::interface::{DirectoryEntry, VersionInfo};
use meshdrive_core::path::DrivePath;
use tokio::time::Instant;

/// It adds to the time for which the kernel caches the answer.
const MAX_AGE: Duration = Duration::from_secs(1);
/// More than the lookups that one program makes in [`MAX_AGE`].
const MAX_VERSION_COUNT: usize = 16_384;

pub struct ListedVersions {
    /// With the time at which the listing was requested.
    versions: LruCache<DrivePath, (VersionInfo, Instant)>,
    invalidation_time: Instant,
}

impl ListedVersions {
    pub fn new() -> Self {
        Self { versions: LruCache::new(MAX_VERSION_COUNT), invalidation_time: Instant::now() }
    }

    pub fn insert_page(&mut self, directory: &DrivePath, entries: &[DirectoryEntry], request_time: Instant) {
        for version in entries.iter().filter_map(|entry| convert_entry(directory, entry.clone())) {
            self.versions.insert(version.path.clone(), (version, request_time));
        }
    }

    /// Voids every listing that was requested so far, also one whose reply is still to come.
    pub fn invalidate_all(&mut self) {
        self.versions.clear();
        self.invalidation_time = Instant::now();
    }

    pub fn take_version(&mut self, path: &DrivePath) -> Option<VersionInfo> {
        let (version, request_time) = self.versions.remove(path)?;
        (request_time > self.invalidation_time && request_time.elapsed() < MAX_AGE).then_some(version)
    }
}

/// Returns `None` for an unavailable file. The mount does not use the fields that a listing lacks.
pub fn convert_entry(directory: &DrivePath, entry: DirectoryEntry) -> Option<VersionInfo> {
    Some(VersionInfo {
        path: directory.join(&entry.name).ok()?,
        file_id: entry.file_id,
        version: entry.version?,
        etag: entry.etag?,
        size: entry.size?,
        kind: entry.kind,
        directory_id: entry.directory_id,
        member: entry.member,
        peer: entry.peer,
        saved_ns: entry.saved_ns,
        modified_ns: entry.modified_ns,
        mode: entry.mode,
        symlink: entry.symlink,
        extended_attributes: entry.extended_attributes,
        ..VersionInfo::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_answers_one_lookup_unless_a_change_followed_its_request() {
        let (mut listed, path) = (ListedVersions::new(), "plan".parse().unwrap());
        let (version, size, etag) = (Some(1), Some(0), Some(Default::default()));
        let page = [DirectoryEntry { name: "plan".to_owned(), version, size, etag, ..DirectoryEntry::default() }];
        listed.insert_page(&DrivePath::ROOT, &page, Instant::now() + 60 * MAX_AGE);
        assert_eq!([(); 2].map(|()| listed.take_version(&path).map(|info| info.version)), [Some(1), None]);

        let request_time = Instant::now();
        listed.invalidate_all();
        listed.insert_page(&DrivePath::ROOT, &page, request_time);
        assert_eq!(listed.take_version(&path), None);
    }
}
