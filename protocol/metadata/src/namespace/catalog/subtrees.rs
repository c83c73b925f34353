//! The totals of each directory with all below it.
//!
//! A change deletes the rows of its directory and of those above. So a directory that has a row is current, and so are
//! all below it. A volume is the exception: the root directory's row names it, and a query adds its totals.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::{DirectoryId, FileKey, MemberId, NameHash, Version};
use meshdrive_core::interface::{DriveResult, Usage};
use meshdrive_core::path::DrivePath;
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::scopes::OmittedHomes;

/// Maps a directory to its [`Subtree`].
pub(super) const SUBTREES: Table = Table(184);

/// One directory with all below it, the deleted ones included.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Subtree {
    parent: Option<DirectoryId>,
    pub usage_by_member: BTreeMap<MemberId, Usage>,
    /// Includes the times of all saves.
    pub times_ns: Option<RangeInclusive<i64>>,
    pub children: Vec<Child>,
}

/// A directory that has or had a name in another.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Child {
    pub id: DirectoryId,
    pub name: String,
    pub name_hash: NameHash,
    /// The version of the name's log.
    pub version: Version,
    pub is_current: bool,
}

/// A directory that a traversal has reached.
#[derive(Clone)]
pub(super) struct Node {
    pub id: DirectoryId,
    pub path: DrivePath,
    /// The versions that give the directory its path.
    pub links: Vec<(FileKey, Version)>,
}

impl Node {
    pub fn enter_child(&self, child: &Child) -> DriveResult<Self> {
        let link = (FileKey { directory: self.id, name_hash: child.name_hash }, child.version);
        Ok(Self {
            id: child.id,
            path: self.path.join_unbounded(&child.name)?,
            links: [&self.links[..], &[link]].concat(),
        })
    }
}

impl Subtree {
    fn add_times(&mut self, times_ns: &RangeInclusive<i64>) {
        let own = self.times_ns.as_ref().unwrap_or(times_ns);
        self.times_ns = Some(*own.start().min(times_ns.start())..=*own.end().max(times_ns.end()));
    }

    /// Only the retained bytes count of a `subtree` that is not current.
    pub fn add_subtree(&mut self, subtree: &Self, is_current: bool) {
        subtree.times_ns.iter().for_each(|times_ns| self.add_times(times_ns));
        for (&member, &usage) in &subtree.usage_by_member {
            let retained = Usage { retained_bytes: usage.retained_bytes, ..Usage::default() };
            *self.usage_by_member.entry(member).or_default() += if is_current { usage } else { retained };
        }
    }
}

impl Catalog {
    /// After an update, every directory that a path leads to has a row.
    pub(super) fn get_subtree(&self, directory: DirectoryId) -> Subtree {
        self.get_sealed(SUBTREES, &directory.0).unwrap_or_default()
    }

    /// Like [`Self::get_subtree`], but the root directory has the totals of the volumes other than `omitted`.
    pub(super) fn sum_subtree(&self, directory: DirectoryId, omitted: &OmittedHomes) -> Subtree {
        let mut subtree = self.get_subtree(directory);
        subtree.children.retain(|child| self.is_included(child.id, omitted));
        for id in Vec::from_iter(subtree.children.iter().map(|child| child.id).filter(|id| id.is_volume_root())) {
            subtree.add_subtree(&self.get_subtree(id), true);
        }
        subtree
    }

    /// Returns `directory` and the directories above it.
    pub(super) fn list_ancestors(&self, directory: DirectoryId) -> BTreeSet<DirectoryId> {
        let mut ancestors = BTreeSet::new();
        self.add_ancestors(directory, &mut ancestors);
        ancestors.extend(directory.get_volume_id().map(|_| DirectoryId::ROOT));
        ancestors
    }

    fn add_ancestors(&self, directory: DirectoryId, ancestors: &mut BTreeSet<DirectoryId>) {
        let mut next = Some(directory);
        while let Some(directory) = next.filter(|&directory| ancestors.insert(directory)) {
            next = self.get_subtree(directory).parent;
        }
    }

    pub(super) fn invalidate_subtrees(&self, directories: impl Iterator<Item = DirectoryId>, batch: &mut WriteBatch) {
        let mut ancestors = BTreeSet::new();
        directories.for_each(|directory| self.add_ancestors(directory, &mut ancestors));
        ancestors.into_iter().for_each(|directory| batch.delete(SUBTREES, directory.0));
    }

    /// Computes the missing rows at and below the root directory `top`. Their items must have whole transactions only, so
    /// that each directory has one parent.
    pub(super) async fn complete_subtrees(&self, top: DirectoryId) {
        if self.get_database().get(SUBTREES, &top.0).is_some() {
            return;
        }
        // Each directory is on the stack with the index of its next child.
        let mut stack = vec![(top, self.sum_items(top, None).await, 0)];
        let mut open_directories = BTreeSet::from([top]);
        while let Some((directory, subtree, index)) = stack.last_mut() {
            let (directory, mut batch) = (*directory, WriteBatch::default());
            match subtree.children.get(*index).map(|child| (child.id, child.is_current)) {
                Some((id, _)) if id.is_volume_root() => *index += 1,
                // Only a faulty writer can make a cycle.
                Some((id, _)) if open_directories.contains(&id) => drop(subtree.children.remove(*index)),
                Some((id, is_current)) => match self.get_sealed::<Subtree>(SUBTREES, &id.0) {
                    Some(child) => {
                        subtree.add_subtree(&child, is_current);
                        *index += 1;
                        if child.parent != Some(directory) {
                            self.put_sealed(SUBTREES, id.0, &Subtree { parent: Some(directory), ..child }, &mut batch);
                        }
                    }
                    None => {
                        open_directories.insert(id);
                        stack.push((id, self.sum_items(id, Some(directory)).await, 0));
                    }
                },
                None => {
                    self.put_sealed(SUBTREES, directory.0, subtree, &mut batch);
                    open_directories.remove(&directory);
                    stack.pop();
                }
            }
            if !batch.changes.is_empty() {
                self.get_database().write(batch);
            }
            self.count_rows(1).await;
        }
    }

    /// Returns the totals of the entries of `directory` itself, and its children.
    async fn sum_items(&self, directory: DirectoryId, parent: Option<DirectoryId>) -> Subtree {
        let mut subtree = Subtree { parent, ..Subtree::default() };
        for items in self.iterate_pages(directory) {
            for item in items {
                *subtree.usage_by_member.entry(item.member).or_default() += item.get_usage();
                subtree.add_times(&item.times_ns);
                subtree.children.extend(item.iterate_directories().map(|id| Child {
                    id,
                    name: item.name.clone(),
                    name_hash: item.name_hash,
                    version: item.version,
                    is_current: item.is_directory() && item.directory_id == Some(id),
                }));
            }
            self.count_rows(1).await;
        }
        subtree
    }
}
