//! Checks that an event stream has every version of each file, in order, for as long as it is open.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{FileKey, PeerId, Version};
use meshdrive_core::interface::VersionInfo;
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;

use super::{CheckResult, Model, ensure};
use crate::Services;

/// What one stream has received. Its watcher drops it when the stream ends or the peer stops.
pub struct StreamProgress {
    peer: PeerId,
    /// The version of each file that had taken effect when the stream began. Only later ones must become events.
    initial_versions: BTreeMap<FileKey, Version>,
    last_versions: Mutex<BTreeMap<FileKey, Version>>,
    /// Present if the stream has only the versions below a prefix.
    selection: Option<Mutex<Selection>>,
}

#[derive(Default)]
struct Selection {
    prefix: String,
    /// The versions that clients have saved at paths with `prefix`.
    expected: BTreeSet<(FileKey, Version)>,
    received: BTreeSet<(FileKey, Version)>,
}

impl StreamProgress {
    /// Returns the highest version of `file_key` for which the stream needs no further event.
    fn get_covered_version(&self, file_key: FileKey) -> Version {
        self.last_versions.lock().get(&file_key).max(self.initial_versions.get(&file_key)).copied().unwrap_or(0)
    }
}

impl Model {
    pub fn begin_stream(&mut self, peer: PeerId, prefix: Option<String>) -> Arc<StreamProgress> {
        let selection = prefix.map(|prefix| Mutex::new(Selection { prefix, ..Selection::default() }));
        let (initial_versions, last_versions) = (self.capture_cut(), Mutex::default());
        let stream = Arc::new(StreamProgress { peer, initial_versions, last_versions, selection });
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

    /// Records that a client has saved `version` of `file_key` at `path`, wherever its directory is moved afterwards.
    pub fn add_saved_path(&self, file_key: FileKey, version: Version, path: &DrivePath) {
        for stream in self.streams.iter().filter_map(Weak::upgrade) {
            if let Some(mut selection) = stream.selection.as_ref().map(Mutex::lock)
                && path.as_str().starts_with(&selection.prefix)
                && Some(&version) > stream.initial_versions.get(&file_key)
            {
                selection.expected.insert((file_key, version));
            }
        }
    }

    /// Checks the next event of `stream`, which has a prefix.
    pub fn check_selected_event(&mut self, stream: &StreamProgress, event: &VersionInfo) -> CheckResult {
        let (file_key, Entry { version, .. }) = self.find_saved_entry(event)?;
        let previous = stream.last_versions.lock().insert(file_key, version).unwrap_or(0);
        ensure!(previous < version, ReadsAreMonotonic, "version {version} of {file_key:?} follows {previous}");
        stream.selection.iter().for_each(|selection| _ = selection.lock().received.insert((file_key, version)));
        self.count_event("events below a prefix");
        Ok(())
    }

    /// Checks that every open stream has the newest version of each path, or each version saved below its prefix.
    pub fn check_last_events(&self) -> Result<(), String> {
        for stream in self.streams.iter().filter_map(Weak::upgrade) {
            if let Some(selection) = stream.selection.as_ref().map(Mutex::lock)
                && let Some(omitted) = selection.expected.difference(&selection.received).next()
            {
                return Err(format!("the stream of {:?} on peer {} omits {omitted:?}", selection.prefix, stream.peer));
            }
        }
        let file_keys = self.list_file_keys().into_iter().filter(|file_key| self.has_directory(file_key.directory));
        for file_key in file_keys {
            let version = self.get_entries(file_key).len() as Version;
            let mut streams = self.streams.iter().filter_map(Weak::upgrade).filter(|stream| stream.selection.is_none());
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
