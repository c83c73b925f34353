//! The changes of `put -r` besides saves: names whose letter case has changed, and entries that the local tree lacks.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::trees::is_volume_root;
use meshdrive_core::interface::{FileKind, ReadOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{escape_name, unescape_name};

use crate::failure::Failures;
use crate::session::allow_missing;
use crate::transfer::exclusions::ExcludedPaths;
use crate::transfer::local_tree::UploadItem;
use crate::transfer::upload::Uploader;
use crate::tree::{TreeEntry, list_tree};

const MAX_CONCURRENT_LISTINGS: usize = 64;

/// An entry of the drive that the local tree lacks.
pub struct ExtraEntry {
    pub path: DrivePath,
    pub kind: FileKind,
    /// The local paths under which an earlier transfer may have recorded it.
    pub recorded_paths: Vec<PathBuf>,
    /// Whether a local entry of the other kind needs this path, or one above it.
    pub is_blocking: bool,
}

/// An entry that was transferred under the drive's spelling, and has another one locally now.
pub struct Respelling {
    pub from: DrivePath,
    pub to: DrivePath,
}

#[derive(Default)]
pub struct Differences {
    /// Parents precede their children, in both lists.
    pub extra_entries: Vec<ExtraEntry>,
    pub respellings: Vec<Respelling>,
    /// The local copies at or below a respelled name, each with its path at the last transfer.
    pub renamed_copies: Vec<(UploadItem, PathBuf)>,
}

/// A local directory, which need not exist.
#[derive(Clone)]
struct LocalDirectory {
    path: PathBuf,
    /// The same path with the drive's spelling of each name below the root.
    drive_spelling: PathBuf,
    exists: bool,
}

/// A directory of the drive, with the local directories that are merged into it.
struct DirectoryPair {
    remote_path: DrivePath,
    locals: Vec<LocalDirectory>,
    is_blocking: bool,
}

/// A local entry that has the path of an entry on the drive.
struct LocalMatch {
    name: String,
    parent_index: usize,
    kind: FileKind,
}

impl Differences {
    /// Compares the directories among `roots` with the drive. Nothing below a directory that cannot be read counts as
    /// a difference. Extra entries are collected only if `lists_extra_entries`.
    pub async fn collect(
        uploader: &Uploader<'_>,
        roots: &[Result<UploadItem>],
        excluded: &ExcludedPaths,
        lists_extra_entries: bool,
        failures: &mut Failures,
    ) -> Result<Self> {
        let session = uploader.session;
        let options = match lists_extra_entries {
            true => session.create_quorum_read_options(),
            false => ReadOptions { timeout: session.timeout, ..ReadOptions::default() },
        };
        let mut pairs = BTreeMap::new();
        let is_compared = |path: &DrivePath| !excluded.contains_path(path) && excluded.check_reachable(path).is_ok();
        let roots = roots.iter().flatten().filter(|root| root.local_path.is_dir() && is_compared(&root.remote_path));
        for UploadItem { local_path, remote_path, .. } in roots {
            let info =
                allow_missing(session.get_info_for_write(remote_path, options).await).context(remote_path.clone())?;
            if info.is_some_and(|info| info.kind == FileKind::Directory) {
                let pair = DirectoryPair { remote_path: remote_path.clone(), locals: Vec::new(), is_blocking: false };
                let local =
                    LocalDirectory { path: local_path.clone(), drive_spelling: local_path.clone(), exists: true };
                pairs.entry(remote_path.fold()).or_insert(pair).locals.push(local);
            }
        }
        let (mut differences, mut pairs) = (Self::default(), Vec::from_iter(pairs.into_values()));
        while !pairs.is_empty() {
            let list_pair = async |pair: DirectoryPair| {
                let entries = list_tree(&session.drive, pair.remote_path.clone(), false, options);
                Ok((entries.try_collect::<Vec<_>>().await?, pair.list_local_entries()?, pair))
            };
            let mut listings =
                stream::iter(std::mem::take(&mut pairs)).map(list_pair).buffered(MAX_CONCURRENT_LISTINGS);
            while let Some(listing) = listings.next().await {
                let Some((entries, local_entries, pair)) = failures.check_result(listing) else { continue };
                for entry in entries.into_iter().filter(|entry| is_compared(&entry.path)) {
                    let matches = local_entries.get(&entry.path.fold()).map_or(&[][..], Vec::as_slice);
                    let child = if matches.iter().any(|local| local.kind == entry.entry.kind) {
                        differences.add_common_entry(uploader, &pair, &entry, matches)?
                    } else if lists_extra_entries {
                        differences.add_extra_entry(&pair, &entry, !matches.is_empty())
                    } else {
                        continue;
                    };
                    pairs.extend((entry.entry.kind == FileKind::Directory).then_some(child));
                }
            }
        }
        differences.extra_entries.retain(|entry| entry.kind == FileKind::File || !excluded.has_path_below(&entry.path));
        Ok(differences)
    }

    fn add_common_entry(
        &mut self,
        uploader: &Uploader<'_>,
        parent: &DirectoryPair,
        TreeEntry { path, entry }: &TreeEntry,
        matches: &[LocalMatch],
    ) -> Result<DirectoryPair> {
        let locals = Vec::from_iter(matches.iter().filter(|local| local.kind == entry.kind).map(|local| {
            let LocalDirectory { path, drive_spelling, .. } = &parent.locals[local.parent_index];
            LocalDirectory {
                path: path.join(escape_name(&local.name)),
                drive_spelling: drive_spelling.join(escape_name(&entry.name)),
                exists: true,
            }
        }));
        // Among several local spellings, each keeps its own base.
        if let ([LocalMatch { name, .. }], [local]) = (matches, &locals[..])
            && local.path != local.drive_spelling
            && uploader.is_recorded(path, &local.drive_spelling)?
        {
            let item =
                UploadItem { local_path: local.path.clone(), remote_path: path.clone(), is_symlink: entry.symlink };
            self.renamed_copies.push((item, local.drive_spelling.clone()));
            if *name != entry.name {
                self.respellings.push(Respelling { from: path.clone(), to: parent.remote_path.join(name)? });
            }
        }
        Ok(DirectoryPair { remote_path: path.clone(), locals, is_blocking: false })
    }

    fn add_extra_entry(
        &mut self,
        parent: &DirectoryPair,
        TreeEntry { path, entry }: &TreeEntry,
        is_replaced: bool,
    ) -> DirectoryPair {
        let locals = Vec::from_iter(parent.locals.iter().map(|local| LocalDirectory {
            path: local.path.join(escape_name(&entry.name)),
            drive_spelling: local.drive_spelling.join(escape_name(&entry.name)),
            exists: false,
        }));
        let mut recorded_paths =
            Vec::from_iter(locals.iter().flat_map(|local| [&local.path, &local.drive_spelling]).cloned());
        recorded_paths.dedup();
        let is_blocking = parent.is_blocking || is_replaced;
        if is_blocking || !is_volume_root(entry.directory_id.as_deref()) {
            self.extra_entries.push(ExtraEntry { path: path.clone(), kind: entry.kind, recorded_paths, is_blocking });
        }
        DirectoryPair { remote_path: path.clone(), locals, is_blocking }
    }
}

impl DirectoryPair {
    /// Returns the entries of the local directories by their folded paths on the drive.
    fn list_local_entries(&self) -> Result<HashMap<String, Vec<LocalMatch>>> {
        let mut matches = HashMap::<_, Vec<_>>::new();
        for (parent_index, local) in self.locals.iter().enumerate().filter(|(_, local)| local.exists) {
            let describe_failure = || format!("cannot compare the directory {}", local.path.display());
            for entry in fs::read_dir(&local.path).with_context(describe_failure)? {
                let entry = entry.with_context(describe_failure)?;
                let is_directory = entry.file_type().with_context(describe_failure)?.is_dir();
                let kind = if is_directory { FileKind::Directory } else { FileKind::File };
                // The drive has no entry with an invalid name.
                if let Some(name) = unescape_name(&entry.file_name())
                    && let Ok(path) = self.remote_path.join(&name)
                {
                    matches.entry(path.fold()).or_default().push(LocalMatch { name, parent_index, kind });
                }
            }
        }
        Ok(matches)
    }
}
