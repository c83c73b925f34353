//! The expected state of the drive, which follows from the replies to the writes of a trace.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::interface::VersionInfo;

/// Returns whether `path` is `directory` or is below it.
pub fn is_within(path: &str, directory: &str) -> bool {
    directory.is_empty() || path.strip_prefix(directory).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

pub fn get_parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}

#[derive(Default)]
pub struct Model {
    pub files: BTreeMap<String, VersionInfo>,
    pub directories: BTreeSet<String>,
    /// The paths whose newest versions are tombstones.
    pub deleted_paths: BTreeSet<String>,
}

impl Model {
    /// Returns whether a file can be saved at `path`.
    pub fn accepts_file(&self, path: &str) -> bool {
        !self.directories.contains(path) && !self.files.keys().any(|file| file != path && is_within(path, file))
    }

    fn add_parents(&mut self, path: &str) {
        self.directories.extend(path.match_indices('/').map(|(index, _)| path[..index].to_owned()));
        self.deleted_paths.retain(|deleted| !is_within(path, deleted));
    }

    pub fn add_version(&mut self, version: VersionInfo) {
        let path = version.path.to_string();
        if version.deleted {
            return self.remove_path(&path);
        }
        self.add_parents(&path);
        self.files.insert(path, version);
    }

    pub fn remove_path(&mut self, path: &str) {
        self.files.remove(path);
        self.directories.remove(path);
        self.deleted_paths.retain(|deleted| !is_within(deleted, path));
        self.deleted_paths.insert(path.to_owned());
    }

    pub fn move_directory(&mut self, source: &str, destination: &str) {
        let rename = |path: String| match is_within(&path, source) {
            true => format!("{destination}{}", &path[source.len()..]),
            false => path,
        };
        self.add_parents(destination);
        self.files = std::mem::take(&mut self.files).into_iter().map(|(path, file)| (rename(path), file)).collect();
        self.directories = std::mem::take(&mut self.directories).into_iter().map(rename).collect();
        self.deleted_paths = std::mem::take(&mut self.deleted_paths).into_iter().map(rename).collect();
        self.deleted_paths.insert(source.to_owned());
    }

    /// Returns the paths in `directory`, with the version of each file.
    pub fn list_directory(&self, directory: &str) -> BTreeMap<String, Option<u64>> {
        let files = self.files.iter().map(|(path, file)| (path.clone(), Some(file.version)));
        let entries = files.chain(self.directories.iter().map(|path| (path.clone(), None)));
        entries.filter(|(path, _)| get_parent(path) == directory).collect()
    }

    pub fn iterate_files(&self, directory: &str) -> impl Iterator<Item = (&String, &VersionInfo)> {
        self.files.iter().filter(move |(path, _)| is_within(path, directory))
    }
}
