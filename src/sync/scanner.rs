//! Brings the local side of a tree up to date.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use meshdrive_platform::{LocalKind, escape_name, get_path_status, unescape_name};

use super::exclusions::Exclusions;
use super::ignored_files::IgnoredFiles;
use super::local_entries::{inspect_path, is_missing, read_stamp};
use super::roots::{Roots, get_name};
use crate::sync::model::keys::{Key, get_descendant_range, iterate_ancestors, join_key, split_key};
use crate::sync::model::{Identity, Kind, LocalEntry, Stamp, Tree};
use crate::transfer::local_tree::list_drive_mount_points;
use crate::transfer::partial_files::{is_partial_name, remove_abandoned_file};
use crate::transfer::secrets::Secrets;

/// Which directories a scan reads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    NewDirectories,
    AllDirectories,
}

pub struct Scanner {
    roots: Arc<Roots>,
    secrets: Arc<Secrets>,
    pub exclusions: Exclusions,
    mount_points: Vec<PathBuf>,
    pub ignored: IgnoredFiles,
    /// The temporary files of downloads that a scan or a notification has shown.
    partial_paths: BTreeSet<PathBuf>,
    /// The entries that cannot be saved, with the reason.
    pub problems: BTreeMap<Key, String>,
    /// For those of `problems` that are due to a name, the entries that have no node.
    skipped_paths: BTreeMap<Key, Vec<PathBuf>>,
    /// The keys whose local entries have changed. The caller drains them.
    pub changed_keys: Vec<Key>,
}

fn is_local_directory(tree: &Tree, key: &str) -> bool {
    key.is_empty() || tree.get_node(key).match_kind(Kind::Directory)[0]
}

impl Scanner {
    pub fn new(roots: Arc<Roots>, secrets: Arc<Secrets>, exclusions: Exclusions, ignored: IgnoredFiles) -> Self {
        let (mount_points, partial_paths, problems, skipped_paths, changed_keys) = Default::default();
        Self { roots, secrets, exclusions, mount_points, ignored, partial_paths, problems, skipped_paths, changed_keys }
    }

    /// Reads every directory. It fails only if the root is unreadable.
    pub fn scan_tree(&mut self, tree: &mut Tree) -> io::Result<()> {
        self.mount_points = list_drive_mount_points();
        self.scan_directory(tree, "", &self.roots.local.clone(), Depth::AllDirectories)
    }

    /// Scans again after the file system has assigned new numbers, with only the current ones of the excluded entries that
    /// are at their paths. Any other entry may have one of their old numbers.
    pub fn renumber_exclusions(&mut self, tree: &mut Tree) {
        if self.roots.excluded_keys.is_empty() {
            return;
        }
        let old_identities = self.exclusions.identities.clone();
        self.exclusions.identities.values_mut().for_each(Vec::clear);
        self.scan_tree(tree).ok();
        for (identities, old_identities) in self.exclusions.identities.values_mut().zip(old_identities.into_values()) {
            if identities.is_empty() {
                *identities = old_identities;
            }
        }
        self.exclusions.is_changed = true;
        self.scan_tree(tree).ok();
    }

    /// Deletes the temporary files that a kill, a failure or a rename of their directory has left, and tries the
    /// locked ones again at the next call. No job may be running.
    pub fn remove_partial_files(&mut self) {
        self.partial_paths.retain(|path| !remove_abandoned_file(path));
    }

    /// Observes `path`, or else the first entry on the way to it that is not known to be a directory.
    pub fn refresh_path(&mut self, tree: &mut Tree, path: &Path, depth: Depth) {
        let Ok(relative_path) = path.strip_prefix(&self.roots.local) else { return };
        let (mut parent, mut local_names) = (Key::new(), relative_path.iter().peekable());
        while let Some(local_name) = local_names.next() {
            let Some(name) = unescape_name(local_name) else { return self.rescan_directory(tree, &parent) };
            let key = join_key(&parent, &name);
            if local_names.peek().is_none() || !is_local_directory(tree, &key) {
                return self.refresh_entry(tree, &parent, &name, depth);
            }
            parent = key;
        }
    }

    /// Observes the other names of the files at `changed_paths`. A notification names only the one that was opened.
    pub fn refresh_hard_links<'a>(&mut self, tree: &mut Tree, changed_paths: impl Iterator<Item = &'a PathBuf>) {
        let linked_ids: HashSet<_> = (changed_paths.filter_map(|path| get_path_status(path).ok()))
            .filter(|status| status.kind == LocalKind::File && status.link_count > 1)
            .map(|status| status.file_id)
            .collect();
        if linked_ids.is_empty() {
            return;
        }
        let is_linked = |local: &LocalEntry| linked_ids.contains(&local.stamp.identity.0);
        let nodes = tree.iterate_descendants("").filter(|(_, node)| node.local.as_ref().is_some_and(is_linked));
        Vec::from_iter(nodes.map(|(key, _)| key.clone())).iter().for_each(|key| self.refresh_key(tree, key));
    }

    /// Observes `key` and the directories above it.
    pub fn refresh_key(&mut self, tree: &mut Tree, key: &str) {
        for key in iterate_ancestors(key).chain([key]).skip(1) {
            let (parent, name) = (split_key(key).0, get_name(tree, key).to_owned());
            if is_local_directory(tree, parent) {
                self.refresh_entry(tree, parent, &name, Depth::NewDirectories);
            }
        }
    }

    fn refresh_entry(&mut self, tree: &mut Tree, parent: &str, name: &str, depth: Depth) {
        let (key, path) = (join_key(parent, name), self.roots.get_local_path(tree, parent).join(escape_name(name)));
        if is_partial_name(name.as_ref()) {
            _ = if path.exists() { self.partial_paths.insert(path.clone()) } else { self.partial_paths.remove(&path) };
        }
        let node = tree.get_node(&key);
        let known_names =
            [node.local.as_ref().map(|local| &local.name), node.record.as_ref().map(|record| &record.remote.name)];
        if self.roots.is_excluded(&key) {
            self.exclusions.record_entry(&key, &path);
            self.set_entry(tree, key, None);
        } else if self.problems.contains_key(&key) || known_names.into_iter().flatten().any(|known| known != name) {
            // Only the directory shows which spellings exist.
            self.rescan_directory(tree, parent);
        } else if self.ignored.observe_entry(&key, &path) {
            self.exclusions.record_entry(&key, &path);
            self.set_entry(tree, key, None);
        } else {
            self.observe_entry(tree, key, name, &path, depth);
        }
    }

    fn rescan_directory(&mut self, tree: &mut Tree, key: &str) {
        if let Err(error) = self.scan_directory(tree, key, &self.roots.get_local_path(tree, key), Depth::NewDirectories)
        {
            tracing::debug!(%error, "a directory keeps its last observation");
        }
    }

    fn scan_directory(&mut self, tree: &mut Tree, directory: &str, path: &Path, depth: Depth) -> io::Result<()> {
        if self.mount_points.iter().any(|mount_point| path.starts_with(mount_point)) {
            return Err(io::Error::other("a drive is mounted there"));
        }
        if self.secrets.is_private_directory(path) {
            return Err(io::Error::other("it holds private keys of meshdrive"));
        }
        let local_names: Vec<_> = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
        self.partial_paths.extend(local_names.iter().filter(|name| is_partial_name(name)).map(|name| path.join(name)));
        self.exclusions.record_directory(directory, path);
        let is_child = |key: &Key| split_key(key).0 == directory;
        self.ignored.remove_files(directory, is_child);
        self.problems.extract_if(get_descendant_range(directory), |key, _| is_child(key)).for_each(drop);
        self.skipped_paths.extract_if(get_descendant_range(directory), |key, _| is_child(key)).for_each(drop);
        let mut spellings = BTreeMap::<Key, Vec<String>>::new();
        for local_name in local_names {
            let Some(name) = unescape_name(&local_name) else {
                let key = join_key(directory, &local_name.to_string_lossy());
                self.skipped_paths.entry(key.clone()).or_default().push(path.join(&local_name));
                self.problems.insert(key, "its name is not valid Unicode".into());
                continue;
            };
            let key = join_key(directory, &name);
            self.exclusions.record_entry(&key, &path.join(&local_name));
            if !self.roots.is_excluded(&key) && !self.ignored.observe_entry(&key, &path.join(&local_name)) {
                spellings.entry(key).or_default().push(name);
            }
        }
        for key in tree.list_children(directory).into_iter().filter(|key| !spellings.contains_key(key)) {
            self.set_entry(tree, key, None);
        }
        for (key, mut names) in spellings {
            // Any other choice could replace what was saved from another file.
            names.sort_by_cached_key(|name| (name != get_name(tree, &key), name.clone()));
            if let [name, other_name, ..] = &names[..] {
                let detail =
                    format!("{other_name:?} is not saved, because the drive takes it for {name:?}; rename one of them");
                self.problems.insert(key.clone(), detail);
                self.skipped_paths
                    .insert(key.clone(), names[1..].iter().map(|name| path.join(escape_name(name))).collect());
            }
            self.observe_entry(tree, key, &names[0], &path.join(escape_name(&names[0])), depth);
        }
        Ok(())
    }

    fn observe_entry(&mut self, tree: &mut Tree, key: Key, name: &str, path: &Path, depth: Depth) {
        let create_entry = |(kind, stamp)| LocalEntry { name: name.to_owned(), kind, stamp };
        let result = inspect_path(path).and_then(|state| {
            let state = state.filter(|(kind, _)| *kind != Kind::Sidecar || !self.roots.has_excluded_main_file(&key));
            if let Some(excluded_key) = state.and_then(|(_, stamp)| self.exclusions.find_excluded_key(&key, path, stamp.identity)) {
                return Err(io::Error::other(format!(
                    "it was excluded as {excluded_key} before a rename; change that --exclude option, or remove it to save this"
                )));
            }
            if state.is_some_and(|(_, stamp)| stamp.is_symlink) && self.is_relocated_directory(tree, &key, path) {
                return Err(io::Error::other(
                    "it is a symbolic link now, which is not followed; put the directory back, or remove the link to delete its files on the drive",
                ));
            }
            let is_changed = self.set_entry(tree, key.clone(), state.map(create_entry));
            if is_local_directory(tree, &key) && (is_changed || depth == Depth::AllDirectories) {
                self.scan_directory(tree, &key, path, Depth::AllDirectories)?;
            }
            Ok(())
        });
        if let Err(error) = result {
            let entry = (!is_missing(&error)).then(|| create_entry((Kind::Blocked, Stamp::default())));
            self.problems.extend(entry.is_some().then(|| (key.clone(), error.to_string())));
            self.set_entry(tree, key, entry);
        }
    }

    /// Returns whether the link at `path` has replaced the recorded directory `key`, and may lead to its entries outside
    /// the synchronized paths. The user has then not meant to delete them.
    fn is_relocated_directory(&self, tree: &Tree, key: &str, path: &Path) -> bool {
        let may_contain = |child: &Key| match path.canonicalize() {
            Ok(target) => {
                self.roots.find_local_key(&target).is_none_or(|key| self.roots.is_excluded(&key))
                    && target.join(escape_name(get_name(tree, child))).symlink_metadata().is_ok()
            }
            Err(_) => true,
        };
        tree.get_node(key).match_kind(Kind::Directory)[1]
            && tree.list_children(key).iter().any(|child| tree.get_node(child).record.is_some() && may_contain(child))
    }

    /// Returns whether the entry has changed.
    fn set_entry(&mut self, tree: &mut Tree, key: Key, entry: Option<LocalEntry>) -> bool {
        if tree.get_node(&key).local == entry {
            return false;
        }
        self.ignored.remove_files(&key, |_| true);
        self.problems.extract_if(get_descendant_range(&key), |_, _| true).for_each(drop);
        self.skipped_paths.extract_if(get_descendant_range(&key), |_, _| true).for_each(drop);
        tree.set_local(&key, entry);
        self.changed_keys.push(key);
        true
    }

    /// Returns the entries that cannot be saved because of their name, or of that of a directory above them.
    pub fn list_skipped_files(&self) -> Vec<Identity> {
        let ignored_paths = self.ignored.files.values().map(|file| &file.path);
        let (mut paths, mut identities) =
            (Vec::from_iter(self.skipped_paths.values().flatten().chain(ignored_paths).cloned()), Vec::new());
        while let Some(path) = paths.pop() {
            identities.extend(read_stamp(&path).map(|stamp| stamp.identity));
            if !path.is_symlink() {
                paths.extend(fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path()));
            }
        }
        identities
    }
}
