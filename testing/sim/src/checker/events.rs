//! Checks that an event stream has every version of each file, in order, for as long as it is open.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{FileKey, PeerId, Version};
use parking_lot::Mutex;

use super::{CheckResult, Model, ensure};
use crate::Services;

/// What one stream has received. Its watcher drops it when the stream ends or the peer stops.
pub struct StreamProgress {
    peer: PeerId,
    /// The version of each file that had taken effect when the stream began. Only later ones must become events.
    initial_versions: BTreeMap<FileKey, Version>,
    last_versions: Mutex<BTreeMap<FileKey, Version>>,
}

impl StreamProgress {
    /// Returns the highest version of `file_key` for which the stream needs no further event.
    fn get_covered_version(&self, file_key: FileKey) -> Version {
        self.last_versions.lock().get(&file_key).max(self.initial_versions.get(&file_key)).copied().unwrap_or(0)
    }
}

impl Model {
    pub fn begin_stream(&mut self, peer: PeerId) -> Arc<StreamProgress> {
        let get_newest = |&file_key| (file_key, self.get_entries(file_key).len() as Version);
        let initial_versions = self.files.keys().map(get_newest).collect();
        let stream = Arc::new(StreamProgress { peer, initial_versions, last_versions: Mutex::default() });
        self.streams.push(Arc::downgrade(&stream));
        stream
    }

    /// Checks the next event of `stream`. It may skip only versions whose own content the visibility filter found
    /// unavailable.
    pub fn check_event(
        &mut self,
        services: &Services,
        stream: &StreamProgress,
        file_key: FileKey,
        entry: &Entry,
    ) -> CheckResult {
        // A stream may begin while the visibility filter is already checking its first versions.
        self.check_visibility(services, Duration::ZERO, file_key, entry)?;
        let (peer, version, covered_version) = (stream.peer, entry.version, stream.get_covered_version(file_key));
        let previous = stream.last_versions.lock().insert(file_key, version).unwrap_or(0);
        ensure!(
            previous < version,
            ReadsAreMonotonic,
            "peer {peer} sends version {version} of {file_key:?} after {previous}"
        );
        for skipped in (covered_version + 1..version).filter_map(|version| self.get_entry(file_key, version)) {
            let was_blocked = skipped.content.iter().any(|content| services.availability.was_denied(content.root));
            ensure!(was_blocked, EventsAreComplete, "peer {peer} skips version {} of {file_key:?}", skipped.version);
        }
        self.count_event("events");
        Ok(())
    }

    /// Checks that every open stream has the newest version of each path.
    pub fn check_last_events(&self) -> Result<(), String> {
        let file_keys = self.list_file_keys().into_iter().filter(|file_key| self.has_directory(file_key.directory));
        for file_key in file_keys {
            let version = self.get_entries(file_key).len() as Version;
            let mut streams = self.streams.iter().filter_map(Weak::upgrade);
            if let Some(stream) = streams.find(|stream| stream.get_covered_version(file_key) < version) {
                return Err(format!(
                    "a stream of peer {} has no event for version {version} of {file_key:?}",
                    stream.peer
                ));
            }
        }
        Ok(())
    }
}
