//! Records which versions of a transaction are the two ends of a move, and reads that back.

use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_core::entry::{EntryKind, MoveLink};
use meshdrive_core::ids::{DirectoryId, FileKey, Version};
use meshdrive_core::interface::DriveResult;
use meshdrive_core::path::DrivePath;
use meshdrive_core::shapefile::PartName;

use crate::namespace::versions::{LogState, NewVersion};
use crate::namespace::{FileVersion, Namespace, PendingWrite};

/// Makes the `versions` at the two indexes of `ends` name each other. They follow the `states` of `writes`.
pub(crate) fn link_move(ends: [usize; 2], writes: &[PendingWrite], states: &[LogState], versions: &mut [NewVersion]) {
    for [own, other] in [ends, [ends[1], ends[0]]] {
        let file_key = states[other].file_key;
        let has_other_directory = file_key.directory != states[own].file_key.directory;
        let directory_path = has_other_directory.then(|| writes[other].location.parent.to_string());
        let link = MoveLink::Counterpart { file_key, version: states[other].get_version() + 1, directory_path };
        versions[own].manifest.move_link = Some(Box::new(link));
    }
}

/// Links each deletion of a file set to the first part that copies the deleted file. `originals` are what the parts copy.
pub(crate) fn link_file_set(
    originals: &[Option<FileVersion>],
    writes: &[PendingWrite],
    states: &[LogState],
    versions: &mut [NewVersion],
) {
    let mut deletions = BTreeMap::new();
    for (index, version) in versions.iter_mut().enumerate().filter(|(_, it)| it.kind == EntryKind::Tombstone) {
        version.manifest.move_link = Some(Box::new(MoveLink::Deletion));
        deletions.extend(states[index].get_existing().map(|deleted| (deleted.file_key, (index, deleted))));
    }
    for (copy_index, original) in originals.iter().enumerate().filter_map(|(index, it)| Some((index, it.as_ref()?))) {
        // The deleted version may only repeat the original, or change its attributes.
        if let Some(&(index, deleted)) = deletions.get(&original.file_key)
            && deleted.get_content_id() == original.get_content_id()
        {
            deletions.remove(&original.file_key);
            link_move([copy_index, index], writes, states, versions);
        }
    }
}

impl FileVersion {
    /// Returns the directory of this version's counterpart with the path that it had then, if it is another directory.
    pub(crate) fn get_linked_directory(&self) -> Option<(DirectoryId, DrivePath)> {
        let MoveLink::Counterpart { file_key, directory_path, .. } = self.manifest.move_link.as_deref()? else {
            return None;
        };
        Some((file_key.directory, directory_path.as_ref()?.parse().ok()?))
    }
}

impl Namespace {
    /// Returns the other version of the move that added `version`, if a move did.
    pub async fn find_counterpart(&self, version: &FileVersion, timeout: Duration) -> DriveResult<Option<FileVersion>> {
        match version.manifest.move_link.as_deref() {
            None => self.infer_counterpart(version, timeout).await,
            Some(MoveLink::Deletion) => Ok(None),
            Some(&MoveLink::Counterpart { file_key, version: number, .. }) => {
                // After a recovery, that number may belong to another write.
                let get_id = |version: &FileVersion| version.entry.transaction.as_ref().map(|it| it.id);
                let other = self.find_kept_version(file_key, number, timeout).await?;
                Ok(other.filter(|other| get_id(other) == get_id(version)))
            }
        }
    }

    /// Recognizes a move of a release that recorded no links.
    async fn infer_counterpart(&self, version: &FileVersion, timeout: Duration) -> DriveResult<Option<FileVersion>> {
        let other = self.find_possible_counterpart(version, timeout).await?;
        let Some(other) = other.filter(|other| other.manifest.move_link.is_none()) else { return Ok(None) };
        let (tombstone, copy) = match (version.is_tombstone(), other.is_tombstone()) {
            (true, false) => (version, &other),
            (false, true) => (&other, version),
            _ => return Ok(None),
        };
        // A file set may also delete one file and save another. A move keeps the time, or else the content.
        let original = self.find_kept_version(tombstone.file_key, tombstone.entry.version - 1, timeout).await?;
        let get_attributes = |version: &FileVersion| (version.manifest.size, version.manifest.modified_ns);
        let has_content =
            |version: &FileVersion| version.get_content_id().is_some_and(|id| copy.get_content_id() == Some(id));
        let is_move = original
            .is_some_and(|original| get_attributes(&original) == get_attributes(copy) || has_content(&original));
        Ok(is_move.then_some(other))
    }

    /// The first two parts of a move are its ends, and at most two repeat a `.shp`. The parts of a shapefile may also
    /// move together, to the same names in another directory.
    async fn find_possible_counterpart(
        &self,
        version: &FileVersion,
        timeout: Duration,
    ) -> DriveResult<Option<FileVersion>> {
        let other_parts = version.entry.transaction.as_ref().map_or(&[][..], |transaction| &transaction.other_parts);
        let name = &version.manifest.name;
        let is_part = name.parse().is_ok_and(|path| PartName::parse(&path).is_some());
        let Some(&(first_key, first_number)) = other_parts.first().filter(|_| is_part || other_parts.len() <= 2) else {
            return Ok(None);
        };
        let first = self.find_kept_version(first_key, first_number, timeout).await?;
        // Only the primary of a large transaction names all parts.
        let first_parts = first.iter().flat_map(|first| &first.entry.transaction).flat_map(|other| &other.other_parts);
        let has_same_name = |(file_key, _): &&(FileKey, Version)| {
            is_part
                && file_key.directory != version.file_key.directory
                && self.derive_child_key(file_key.directory, name).as_ref() == Ok(file_key)
        };
        match other_parts.iter().chain(first_parts.clone()).find(has_same_name) {
            Some(&(file_key, number)) if file_key != first_key => {
                self.find_kept_version(file_key, number, timeout).await
            }
            None if first_parts.map(|(file_key, _)| file_key).next() != Some(&version.file_key) => Ok(None),
            _ => Ok(first),
        }
    }
}
