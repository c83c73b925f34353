//! Proves that one version of a file descends from another, without the versions between them.
//!
//! Within one history epoch a log is linear, so a version descends from every lower one of its epoch. For the other
//! epochs it names its last ancestor in each: a version vector whose keys are epochs.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::epoch::EpochId;
use crate::etag::Etag;
use crate::ids::{FileKey, Version};

/// The epochs that a lineage names besides its own. Each costs about 20 bytes in the manifest.
const MAX_ANCESTOR_COUNT: usize = 6;

/// An [`Etag`], in a shorter encoding than its text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ancestor {
    pub epoch: EpochId,
    pub version: Version,
    pub salt: [u8; 8],
}

impl Ancestor {
    fn is_or_follows(self, other: Self) -> bool {
        self == other || self.epoch == other.epoch && self.version > other.version
    }
}

/// The place of one version among the branches of its file's history. The default is that of the initial epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredLineage", into = "StoredLineage")]
pub struct Lineage {
    /// The epoch in which the version was proposed.
    pub epoch: EpochId,
    /// The last ancestor in each of the most recent other epochs.
    ancestors: Vec<Ancestor>,
    /// The undone version that this one saves again.
    original: Option<Box<(FileKey, Ancestor)>>,
    /// The highest ancestor that was replaced while its content was not known to be readable, or 0.
    unread_version: Version,
    /// If a rollback has replaced `unread_version`, the ancestors that the restored version is or supersedes.
    restored_versions: Option<RangeInclusive<Version>>,
}

/// The encoding of a [`Lineage`].
#[derive(Serialize, Deserialize)]
struct StoredLineage(EpochId, Vec<Ancestor>, StoredOrigin, Version);

/// The first two variants encode like the `Option` of storage format 5, which has no restored versions.
#[derive(Serialize, Deserialize)]
enum StoredOrigin {
    None,
    Original(Box<(FileKey, Ancestor)>),
    WithRestoredVersions(Option<Box<(FileKey, Ancestor)>>, RangeInclusive<Version>),
}

impl From<Lineage> for StoredLineage {
    fn from(Lineage { epoch, ancestors, original, unread_version, restored_versions }: Lineage) -> Self {
        let origin = match restored_versions {
            Some(versions) => StoredOrigin::WithRestoredVersions(original, versions),
            None => original.map_or(StoredOrigin::None, StoredOrigin::Original),
        };
        Self(epoch, ancestors, origin, unread_version)
    }
}

impl From<StoredLineage> for Lineage {
    fn from(StoredLineage(epoch, ancestors, origin, unread_version): StoredLineage) -> Self {
        let (original, restored_versions) = match origin {
            StoredOrigin::None => (None, None),
            StoredOrigin::Original(original) => (Some(original), None),
            StoredOrigin::WithRestoredVersions(original, versions) => (original, Some(versions)),
        };
        Self { epoch, ancestors, original, unread_version, restored_versions }
    }
}

impl Lineage {
    /// Returns the input of [`Self::follow`] for a save of the undone version `etag` of `file_key`, which has this lineage.
    pub fn describe_original(&self, file_key: FileKey, etag: Etag) -> Self {
        let ancestors = [etag.into()].into_iter().chain(self.ancestors.iter().copied()).collect();
        Self { ancestors, original: Some(Box::new((file_key, etag.into()))), ..self.clone() }
    }

    /// Returns the lineage of a version of `file_key` that is proposed in `epoch` after `base`.
    ///
    /// If `self` is from [`Self::describe_original`] for the same log, the result also descends from that version.
    pub fn follow(&self, file_key: FileKey, epoch: EpochId, base: Option<(Etag, &Self)>) -> Self {
        let is_same_log = self.original.as_ref().is_some_and(|original| original.0 == file_key);
        let inherited =
            base.into_iter().flat_map(|(etag, base)| [etag.into()].into_iter().chain(base.ancestors.clone()));
        let mut ancestors = Vec::<Ancestor>::new();
        for ancestor in self.ancestors.iter().copied().filter(|_| is_same_log).chain(inherited) {
            match ancestors.iter_mut().find(|other| other.epoch == ancestor.epoch) {
                Some(other) if other.version < ancestor.version => *other = ancestor,
                None if ancestor.epoch != epoch => ancestors.push(ancestor),
                _ => {}
            }
        }
        ancestors.truncate(MAX_ANCESTOR_COUNT);
        let lineages = base.map(|(_, base)| base).into_iter().chain(is_same_log.then_some(self));
        let last_unread = lineages.max_by_key(|lineage| lineage.unread_version);
        let (unread_version, restored_versions) =
            last_unread.map_or((0, None), |lineage| (lineage.unread_version, lineage.restored_versions.clone()));
        Self { epoch, ancestors, original: self.original.clone(), unread_version, restored_versions }
    }

    /// Records that the content of the ancestor `version` may have been lost when it was replaced.
    pub fn with_unread_version(self, version: Version) -> Self {
        if version <= self.unread_version {
            self
        } else {
            Self { unread_version: version, restored_versions: None, ..self }
        }
    }

    /// Turns a result of [`Self::describe_original`] into that of a rollback, which skips the versions from the original up to
    /// `newest_version`.
    pub fn with_rollback(self, newest_version: Version) -> Self {
        let restored_versions = self.original.as_ref().map(|original| self.unread_version + 1..=original.1.version);
        Self { restored_versions, ..self.with_unread_version(newest_version) }
    }

    /// Returns whether the ancestor `version`, and each later one that no rollback has skipped, was readable when it was replaced.
    pub fn has_read_from(&self, version: Version) -> bool {
        version > self.unread_version || self.restored_versions.as_ref().is_some_and(|range| range.contains(&version))
    }

    /// Returns whether the version `etag`, which has this lineage, is proven to be `other` or to descend from it.
    pub fn includes(&self, etag: Etag, other: Etag) -> bool {
        self.ancestors.iter().copied().chain([etag.into()]).any(|ancestor| ancestor.is_or_follows(other.into()))
    }

    /// Returns the log and the etag of the undone version that this one saves again.
    pub fn get_original(&self) -> Option<(FileKey, Etag)> {
        self.original.as_ref().map(|original| (original.0, original.1.into()))
    }
}

impl From<Etag> for Ancestor {
    fn from(Etag { version, salt, epoch }: Etag) -> Self {
        Self { epoch, version, salt }
    }
}

impl From<Ancestor> for Etag {
    fn from(Ancestor { epoch, version, salt }: Ancestor) -> Self {
        Self { version, salt, epoch }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;

    const FILE: FileKey = crate::interface::FileId::NONE.0;

    type TestVersion = (Etag, Lineage);

    fn save_after(base: Option<&TestVersion>, epoch: u64, original: Option<&TestVersion>) -> TestVersion {
        let input = original.map(|(etag, lineage)| lineage.describe_original(FILE, *etag)).unwrap_or_default();
        let lineage = input.follow(FILE, EpochId(epoch), base.map(|(etag, lineage)| (*etag, lineage)));
        let version = base.map_or(0, |(etag, _)| etag.get_version()) + 1;
        (Etag::new(version, [epoch as u8; 8]).with_epoch(lineage.epoch), lineage)
    }

    fn includes((etag, lineage): &TestVersion, (other, _): &TestVersion) -> bool {
        lineage.includes(*etag, *other)
    }

    #[test]
    fn version_includes_exactly_its_ancestors() {
        // Each version continues the one at its index, in its epoch.
        let tree = [(0, 0), (1, 0), (2, 1), (3, 1), (1, 2), (5, 2), (3, 3), (6, 4), (8, 4), (4, 5)];
        let (mut versions, mut parents) = (vec![save_after(None, 0, None)], vec![None]);
        for (parent, epoch) in tree {
            versions.push(save_after(Some(&versions[parent]), epoch, None));
            parents.push(Some(parent));
        }
        for (index, version) in versions.iter().enumerate() {
            let expected = Vec::from_iter(std::iter::successors(Some(index), |&child| parents[child]));
            let included = (0..versions.len()).rev().filter(|&other| includes(version, &versions[other]));
            assert_eq!(Vec::from_iter(included), expected);
        }
    }

    #[test]
    fn new_save_of_an_undone_version_descends_from_both_branches() {
        let restored = save_after(None, 0, None);
        let first_undone = save_after(Some(&restored), 1, None);
        let last_undone = save_after(Some(&first_undone), 1, None);
        let first_again = save_after(Some(&restored), 2, Some(&first_undone));
        assert!(includes(&first_again, &first_undone) && !includes(&first_again, &last_undone));
        let edit = save_after(Some(&save_after(Some(&first_again), 3, Some(&last_undone))), 3, None);
        assert!([restored, first_undone, last_undone, first_again].iter().all(|version| includes(&edit, version)));
        assert_eq!(edit.1.get_original(), None);
    }

    #[test]
    fn copy_in_another_log_has_no_ancestors_of_its_original() {
        let (etag, lineage) = save_after(Some(&save_after(None, 1, None)), 1, None);
        let copy = lineage.describe_original(FILE, etag).follow(FileKey::from_bytes([1; 32]), EpochId(2), None);
        assert_eq!((copy.get_original(), copy.ancestors), (Some((FILE, etag)), Vec::new()));
    }

    #[test]
    fn rollback_supersedes_what_its_original_does_until_a_later_loss() {
        let (etag, lineage) = (0..2).fold(save_after(None, 0, None), |base, _| save_after(Some(&base), 0, None));
        let restored = (etag, lineage.with_unread_version(1));
        let newest = save_after(Some(&restored), 0, None);
        let input = restored.1.describe_original(FILE, etag).with_rollback(4);
        let rollback = (Etag::new(5, [0; 8]), input.follow(FILE, EpochId(1), Some((newest.0, &newest.1))));
        let (_, edit) = save_after(Some(&rollback), 1, None);
        assert_eq!([1, 2, 3, 4, 5].map(|version| edit.has_read_from(version)), [false, true, true, false, true]);
        assert!(!edit.with_unread_version(5).has_read_from(3));
    }

    #[test]
    fn encoding_is_that_of_format_5_unless_versions_are_restored() {
        let (etag, lineage) = save_after(Some(&save_after(None, 0, None)), 1, None);
        let original = lineage.describe_original(FILE, etag).with_unread_version(1);
        for lineage in [&lineage, &original] {
            let bytes = encode(&(lineage.epoch, &lineage.ancestors, &lineage.original, lineage.unread_version));
            assert_eq!((&postcard::from_bytes::<Lineage>(&bytes).unwrap(), encode(lineage)), (lineage, bytes));
        }
        let rollback = original.with_rollback(4);
        assert_eq!(postcard::from_bytes::<Lineage>(&encode(&rollback)).unwrap(), rollback);
    }

    #[test]
    fn descendants_inherit_the_unread_version() {
        let (etag, lineage) = save_after(Some(&save_after(Some(&save_after(None, 0, None)), 0, None)), 0, None);
        let (_, descendant) = save_after(Some(&(etag, lineage.with_unread_version(2))), 1, None);
        assert_eq!([1, 2, 3].map(|version| descendant.has_read_from(version)), [false, false, true]);
    }

    #[test]
    fn lineage_forgets_the_oldest_epochs() {
        let versions = std::iter::successors(Some((0, save_after(None, 0, None))), |(epoch, base)| {
            Some((epoch + 1, save_after(Some(base), epoch + 1, None)))
        });
        let versions = Vec::from_iter(versions.map(|(_, version)| version).take(MAX_ANCESTOR_COUNT + 2));
        let newest = &versions[MAX_ANCESTOR_COUNT + 1];
        assert!(!includes(newest, &versions[0]) && includes(newest, &versions[1]));
    }
}
