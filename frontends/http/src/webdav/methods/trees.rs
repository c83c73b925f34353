//! Recursive listing and deletion. They are not atomic, and reply only when no write is in flight.

use std::collections::{HashMap, HashSet};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use meshdrive_client::Likelihood;
use meshdrive_client::trees::{TreeEntry, check_single_tree, list_tree};
use meshdrive_core::interface::{
    Consistency, DEFAULT_TIMEOUT, DriveError, DriveResult, Etag, FileKind, ReadOptions, TreeMark, VersionInfo,
    WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::webdav::WebDav;
use crate::webdav::errors::DavResult;
use crate::webdav::errors::member_errors::MemberErrors;
use crate::webdav::request::DavRequest;
use crate::webdav::resource::Resource;

/// Each write takes two round trips, so several run at once.
pub(super) const MAX_CONCURRENT_WRITES: usize = 16;

/// The members of a directory tree before the first change.
#[derive(Default)]
pub(super) struct TreeListing {
    pub(super) files: Vec<Resource>,
    /// Each precedes its members. The root is the first.
    directories: Vec<(DrivePath, Option<Etag>)>,
}

impl TreeListing {
    /// Returns the etag of each member that has one.
    pub(super) fn list_etags(&self) -> Vec<Etag> {
        let file_etags = self.files.iter().filter_map(|file| Some(file.info.as_ref()?.etag));
        file_etags.chain(self.directories.iter().skip(1).filter_map(|(_, etag)| *etag)).collect()
    }
}

/// Calls `visit_file` for each of `files`, until `errors` is final.
async fn visit_files<'a, F: Future<Output = DriveResult<()>>>(
    files: &'a [Resource],
    errors: &mut MemberErrors,
    visit_file: impl Fn(&'a Resource) -> F,
) {
    let mut waiting_files = files.iter();
    let mut visits = FuturesUnordered::new();
    loop {
        while visits.len() < MAX_CONCURRENT_WRITES
            && !errors.is_final()
            && let Some(file) = waiting_files.next()
        {
            let visit = visit_file(file);
            visits.push(async move { (file, visit.await) });
        }
        let Some((file, result)) = visits.next().await else { return };
        result.unwrap_or_else(|error| errors.add_error(file.path.clone(), FileKind::File, error));
    }
}

impl WebDav {
    /// Marks `root` and lists it. A file that is saved after the mark gets no etag.
    async fn list_earlier_members(&self, root: &Resource) -> DriveResult<TreeListing> {
        self.list_members(root, Some(self.drive.mark_directory(&root.path, DEFAULT_TIMEOUT).await?)).await
    }

    /// Fails if another directory has replaced `root`, or one below it during the listing.
    async fn list_members(&self, root: &Resource, mark: Option<TreeMark>) -> DriveResult<TreeListing> {
        let options = ReadOptions { consistency: Consistency::Latest, mark, ..ReadOptions::default() };
        let root_info = self.drive.get_info(&root.path, options).await?;
        if root_info.directory_id != root.get_existing()?.directory_id {
            return Err(DriveError::PathConflict(format!("another entry replaced /{} during this request", root.path)));
        }
        let entries: Vec<_> = list_tree(&*self.drive, root.path.clone(), true, options).try_collect().await?;
        check_single_tree(&root_info, &entries)?;
        let mut listing =
            TreeListing { directories: vec![(root.path.clone(), Some(root_info.etag))], files: Vec::new() };
        for TreeEntry { path, entry } in entries {
            if entry.kind == FileKind::Directory {
                listing.directories.push((path, entry.etag));
            } else {
                // Without an etag, the deletion of this file is refused.
                let etag = entry.etag.filter(|_| !entry.after_mark);
                let describe =
                    |etag| VersionInfo { path: path.clone(), file_id: entry.file_id, etag, ..Default::default() };
                listing.files.push(Resource::new(&path, etag.map(describe)));
            }
        }
        Ok(listing)
    }

    /// Deletes nothing if a member may be newer than the client knows. Other members are deleted although one fails,
    /// as does one that was saved or locked after the listing.
    pub(super) async fn delete_tree(&self, request: &DavRequest, root: &Resource) -> DavResult<()> {
        let TreeListing { files, directories, .. } = self.list_earlier_members(root).await?;
        self.check_tree_members(request, &files).await?;
        let mut errors = MemberErrors::default();
        visit_files(&files, &mut errors, |file| self.delete_tree_member(request, file)).await;
        for (directory, base_etag) in directories.into_iter().rev() {
            if !errors.is_final()
                && !errors.affects_directory(&directory)
                && let Err(error) =
                    self.drive.remove_directory(&directory, WriteOptions { base_etag, ..WriteOptions::default() }).await
            {
                errors.add_error(directory, FileKind::Directory, error);
            }
        }
        errors.into_result(&root.path)
    }

    /// Checks that [`Self::delete_tree`] would now delete every member of `root`, and returns them.
    pub(super) async fn check_tree_removal(&self, request: &DavRequest, root: &Resource) -> DavResult<TreeListing> {
        let listing = self.list_earlier_members(root).await?;
        self.check_tree_members(request, &listing.files).await?;
        let mut errors = MemberErrors::default();
        visit_files(&listing.files, &mut errors, |file| self.check_lease(request, file)).await;
        errors.into_result(&root.path).map(|()| listing)
    }

    /// Fails if `root` has a member that `earlier` lacks, or has in another version.
    pub(super) async fn check_unchanged_tree(&self, root: &Resource, earlier: &TreeListing) -> DavResult<()> {
        let TreeListing { files, directories, .. } = self.list_members(root, None).await?;
        let etags: HashMap<_, _> = earlier.files.iter().map(|file| (file.path.as_str(), file.get_etag())).collect();
        let earlier_directories: HashSet<_> = earlier.directories.iter().collect();
        let is_changed =
            |file: &Resource| file.info.is_none() || etags.get(file.path.as_str()) != Some(&file.get_etag());
        let changed_files = files.into_iter().filter(is_changed).map(|file| (file.path, FileKind::File));
        let new_directories = directories.into_iter().filter(|directory| !earlier_directories.contains(directory));
        let mut errors = MemberErrors::default();
        for (path, kind) in changed_files.chain(new_directories.map(|(path, _)| (path, FileKind::Directory))) {
            if !errors.is_final() {
                let detail = format!("{path} was saved during this request, or its version is unavailable");
                errors.add_error(path, kind, DriveError::PathConflict(detail));
            }
        }
        errors.into_result(&root.path)
    }

    async fn check_tree_members(&self, request: &DavRequest, files: &[Resource]) -> DriveResult<()> {
        let mut errors = MemberErrors::default();
        visit_files(files, &mut errors, |file| self.check_tree_member(request, file)).await;
        errors.take_first_error()
    }

    /// Checks that the client knows the newest content of `file`, if it has read any.
    ///
    /// Replacing a directory is a save of its files. A conflict copy would be deleted with it, so doubt is a refusal.
    async fn check_tree_member(&self, request: &DavRequest, file: &Resource) -> DriveResult<()> {
        let (path, bases) = (&file.path, self.load_bases(request, file).bases);
        let reader = if request.method == "DELETE" { &bases.program } else { &bases.user };
        if reader.get_last_etag().or(bases.program.get_last_etag()).is_none() {
            return Ok(());
        }
        let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
        let current = self.drive.get_info(path, options).await?;
        let evidence = bases.gather_evidence(&*self.drive, path, Some(&current), DEFAULT_TIMEOUT).await?;
        evidence.check_refusal().inspect_err(|error| self.record_refusal(request, error))?;
        if evidence.older_versions.iter().any(|version| version.likelihood >= Likelihood::Possible) {
            let detail = format!("a colleague saved {path} after this client read it; move or delete that file first");
            return Err(DriveError::PathConflict(detail));
        }
        Ok(())
    }

    async fn delete_tree_member(&self, request: &DavRequest, file: &Resource) -> DriveResult<()> {
        self.check_shapefile_lease(&file.path).await?;
        let result = self.drive.delete_file(&file.path, self.create_write_options(request, file)).await;
        result.inspect_err(|error| self.record_refusal(request, error))?;
        self.record_member_removal(request, file);
        self.dead_properties.delete_row(&file.path, &[]);
        self.locks.remove_subtree(&file.path).await;
        Ok(())
    }

    /// Records the removal of `file` only if the client knows it, so that a large tree adds no rows.
    pub(super) fn record_member_removal(&self, request: &DavRequest, file: &Resource) {
        if let Some(info) = file.info.as_ref().filter(|_| self.load_bases(request, file).bases != Default::default()) {
            self.record_removal(request, info);
        }
    }
}
