//! Finds the later versions that have a version's bytes under a newer key, and so in other objects.

use std::collections::BTreeSet;
use std::time::Duration;

use meshdrive_consensus::paxos::MAX_VERSIONS_PER_READ;
use meshdrive_core::ids::ObjectId;
use meshdrive_core::interface::DriveResult;
use meshdrive_metadata::namespace::FileVersion;

use super::{get_root, iterate_object_ids};
use crate::Services;

impl Services {
    /// Returns the objects into which later versions have encrypted bytes of `target` again. The flag says whether all of
    /// those versions could be read.
    pub(super) async fn list_later_objects(
        &self,
        target: &FileVersion,
        timeout: Duration,
    ) -> DriveResult<(BTreeSet<ObjectId>, bool)> {
        let (mut object_ids, mut is_complete) = (BTreeSet::new(), true);
        for version in self.list_later_encryptions(target, timeout).await? {
            let Some(root) = get_root(&version) else { continue };
            // A version that is purged or expired may be gone, while its successors still have its objects.
            if self.block_service.confirm_absence(version.file_key, root).await.is_some() {
                is_complete = false;
                continue;
            }
            let chunks = self.read_chunks(&version, timeout).await?;
            let chunks = chunks.iter().filter(|&&(offset, _)| offset < target.manifest.size);
            object_ids.extend(chunks.flat_map(|(_, chunk)| iterate_object_ids(chunk)));
        }
        Ok((object_ids, is_complete))
    }

    /// Follows the bytes of `target` through appends, edits, restores and moves, and returns the first version that has
    /// them under each newer key. Its successors share its objects.
    async fn list_later_encryptions(&self, target: &FileVersion, timeout: Duration) -> DriveResult<Vec<FileVersion>> {
        let roster = self.roster.get_roster();
        let get_key_version = |version: &FileVersion| {
            roster.get_first_key_version(version.file_key.directory, version.entry.manifest.key_version)
        };
        if get_key_version(target) == roster.get_first_key_version(target.file_key.directory, roster.key_version) {
            return Ok(Vec::new());
        }
        let mut content_ids = BTreeSet::from_iter(target.get_content_id());
        let (mut encryptions, mut origins, mut visited) = (Vec::new(), vec![target.clone()], BTreeSet::new());
        // An origin is the first version of its log that has the bytes.
        while let Some(origin) = origins.pop() {
            let (file_key, first_version) = (origin.file_key, origin.entry.version + 1);
            let newest_version = self.read_newest_version(file_key, timeout).await?.entry.version;
            // The key version of the previous version, if that has the bytes.
            let mut base_key_version = Some(get_key_version(&origin));
            for start in (first_version..=newest_version).step_by(MAX_VERSIONS_PER_READ as usize) {
                let range = start..=newest_version.min(start + MAX_VERSIONS_PER_READ - 1);
                for version in self.namespace.read_past_versions(file_key, range, timeout).await? {
                    let base = base_key_version.take();
                    let heir = match version.is_tombstone() && base.is_some() {
                        true => self.namespace.find_counterpart(&version, timeout).await?,
                        false => Some(version).filter(|version| {
                            version.get_content_id().is_some_and(|id| content_ids.contains(&id))
                                || base.is_some() && version.manifest.kept_bytes > 0
                        }),
                    };
                    let Some(heir) = heir else { continue };
                    let is_new = visited.insert((heir.file_key, heir.entry.version));
                    content_ids.extend(heir.get_content_id());
                    if is_new && base.unwrap_or(get_key_version(target)) != get_key_version(&heir) {
                        encryptions.push(heir.clone());
                    }
                    if heir.file_key == file_key {
                        base_key_version = Some(get_key_version(&heir));
                    } else if is_new {
                        origins.push(heir);
                    }
                }
            }
        }
        Ok(encryptions)
    }
}
