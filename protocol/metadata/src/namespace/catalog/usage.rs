//! Reports the totals of a tree.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::{FileKind, NamedUsage, TreeUsage, Usage};

use super::Catalog;
use super::items::Target;
use super::requests::ShownVersions;
use super::scopes::OmittedHomes;
use super::subtrees::Subtree;
use crate::namespace::reads::MAX_PAGE_LENGTH;

/// Returns the parts of `usages` that are not empty, the largest first.
pub(super) fn sort_usages(usages: BTreeMap<String, Usage>, keeps_empty: impl Fn(&str) -> bool) -> Vec<NamedUsage> {
    let usages = usages.into_iter().filter(|(name, usage)| *usage != Usage::default() || keeps_empty(name));
    let mut usages = Vec::from_iter(usages.map(|(name, usage)| NamedUsage { name, usage }));
    usages.sort_by_cached_key(|NamedUsage { usage, .. }| {
        Reverse(usage.current_bytes.saturating_add(usage.retained_bytes))
    });
    usages
}

impl Catalog {
    pub(super) async fn sum_usage(&self, root: Target, omitted: &OmittedHomes, shown: &mut ShownVersions) -> TreeUsage {
        let (mut total, mut by_directory, mut current_logs) = (Subtree::default(), BTreeMap::new(), BTreeMap::new());
        let is_directory = root.item.as_ref().is_none_or(|item| item.kind == FileKind::Directory);
        for (index, &directory) in root.directories.iter().enumerate() {
            let (subtree, is_current) =
                (self.sum_subtree(directory, omitted), index == 0 && root.is_current && is_directory);
            total.add_subtree(&subtree, is_current);
            for child in subtree.children {
                let mut child_total = Subtree::default();
                child_total.add_subtree(&self.get_subtree(child.id), is_current && child.is_current);
                let usage: &mut Usage = by_directory.entry(child.name.clone()).or_default();
                child_total.usage_by_member.into_values().for_each(|part| *usage += part);
                if is_current && child.is_current {
                    current_logs.insert(child.name, (FileKey { directory, name_hash: child.name_hash }, child.version));
                }
                self.count_rows(1).await;
            }
        }
        if let Some(item) = &root.item {
            let usage = Usage { directory_count: 0, ..item.get_usage() };
            *total.usage_by_member.entry(item.member).or_default() += usage;
        }
        let (roster, mut by_member, mut usage) =
            (self.namespace.roster.get_roster(), BTreeMap::new(), Usage::default());
        for (member, part) in total.usage_by_member {
            let name = roster.members.get(member.0 as usize).map(|member| member.name.clone()).unwrap_or_default();
            *by_member.entry(name).or_default() += part;
            usage += part;
        }
        let deleted_volumes =
            self.get_subtree(DirectoryId::ROOT).children.into_iter().filter(|it| self.is_deleted_volume(it.id));
        usage.directory_count -= deleted_volumes.filter(|_| root.path.is_root()).count() as u64;
        let mut directories = sort_usages(by_directory, |name| current_logs.contains_key(name));
        let truncated = directories.len() > MAX_PAGE_LENGTH;
        directories.truncate(MAX_PAGE_LENGTH);
        shown.add_versions(directories.iter().filter_map(|directory| current_logs.get(&directory.name)).copied());
        shown.add_versions(root.links);
        let (members, omitted_volumes) = (sort_usages(by_member, |_| false), self.list_volume_paths(omitted));
        TreeUsage { path: root.path, usage, members, directories, truncated, omitted_volumes }
    }
}
