//! Recursive listing, copying and deletion. They are not atomic, and reply only when no write is in flight.

use std::collections::{HashMap, HashSet};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use meshdrive_client::Likelihood;
use meshdrive_client::trees::{StartTime, TreeEntry, check_single_tree, list_tree};
use meshdrive_core::interface::{
    Consistency, DEFAULT_TIMEOUT, DriveError, DriveResult, FileKind, ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::webdav::WebDav;
use crate::webdav::conditions::Resource;
use crate::webdav::errors::DavResult;
use crate::webdav::errors::member_errors::MemberErrors;
use crate::webdav::request::DavRequest;

/// Each write takes two round trips, so several run at once.
pub(super) const MAX_CONCURRENT_WRITES: usize = 16;

/// The members of a directory tree before the first change.
#[derive(Default)]
pub(super) struct TreeListing {
    pub(super) files: Vec<Resource>,
    /// Each precedes its members. The root is the first.
    directories: Vec<DrivePath>,
    /// The latest `saved_ns` of a member.
    pub(super) max_saved_ns: i64,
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
    async fn list_members(&self, root: &DrivePath) -> DriveResult<TreeListing> {
        let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
        let mut listing = TreeListing { directories: vec![root.clone()], ..TreeListing::default() };
        let start_time = StartTime::read_clock();
        let root_info = self.drive.get_info(root, options).await?;
        let entries: Vec<_> = list_tree(&*self.drive, root.clone(), true, options).try_collect().await?;
        check_single_tree(&root_info, &entries)?;
        for TreeEntry { path, entry } in entries {
            listing.max_saved_ns = listing.max_saved_ns.max(entry.saved_ns);
            if entry.kind == FileKind::Directory {
                listing.directories.push(path);
            } else {
                // Without an etag, the deletion of this file is refused.
                let etag = entry.etag.filter(|_| !start_time.precedes_save(&entry));
                let describe =
                    |etag| VersionInfo { path: path.clone(), file_id: entry.file_id, etag, ..Default::default() };
                listing.files.push(Resource::new(&path, etag.map(describe)));
            }
        }
        Ok(listing)
    }

    /// Deletes nothing if a member may be newer than the client knows. Other members are deleted although one fails,
    /// as does one that was saved or locked after the listing.
    pub(super) async fn delete_tree(&self, request: &DavRequest, root: &DrivePath) -> DavResult<()> {
        let TreeListing { files, directories, .. } = self.list_members(root).await?;
        self.check_tree_members(request, &files).await?;
        let mut errors = MemberErrors::default();
        visit_files(&files, &mut errors, |file| self.delete_tree_member(request, file)).await;
        for directory in directories.into_iter().rev() {
            if !errors.is_final()
                && !errors.affects_directory(&directory)
                && let Err(error) = self.drive.remove_directory(&directory, WriteOptions::default()).await
            {
                errors.add_error(directory, FileKind::Directory, error);
            }
        }
        errors.into_result(root)
    }

    /// Checks that [`Self::delete_tree`] would now delete every member of `root`, and returns them.
    pub(super) async fn check_tree_removal(&self, request: &DavRequest, root: &DrivePath) -> DavResult<TreeListing> {
        let listing = self.list_members(root).await?;
        self.check_tree_members(request, &listing.files).await?;
        let mut errors = MemberErrors::default();
        visit_files(&listing.files, &mut errors, |file| self.check_lease(request, file)).await;
        errors.into_result(root).map(|()| listing)
    }

    /// Fails if `root` has a member that `earlier` lacks, or has in another version.
    pub(super) async fn check_unchanged_tree(&self, root: &DrivePath, earlier: &TreeListing) -> DavResult<()> {
        let TreeListing { files, directories, .. } = self.list_members(root).await?;
        let etags: HashMap<_, _> = earlier.files.iter().map(|file| (file.path.as_str(), file.get_etag())).collect();
        let earlier_directories: HashSet<_> = earlier.directories.iter().map(DrivePath::as_str).collect();
        let is_changed =
            |file: &Resource| file.info.is_none() || etags.get(file.path.as_str()) != Some(&file.get_etag());
        let changed_files = files.into_iter().filter(is_changed).map(|file| (file.path, FileKind::File));
        let new_directories = directories.into_iter().filter(|path| !earlier_directories.contains(path.as_str()));
        let mut errors = MemberErrors::default();
        for (path, kind) in changed_files.chain(new_directories.map(|path| (path, FileKind::Directory))) {
            if !errors.is_final() {
                let detail = format!("{path} was saved during this request, or its version is unavailable");
                errors.add_error(path, kind, DriveError::PathConflict(detail));
            }
        }
        errors.into_result(root)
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

    pub(super) async fn copy_tree(
        &self,
        request: &DavRequest,
        source: &DrivePath,
        destination: &DrivePath,
        is_recursive: bool,
    ) -> DavResult<()> {
        let source_depth = source.iterate_names().count();
        let map_path = |path: &DrivePath| {
            path.iterate_names().skip(source_depth).try_fold(destination.clone(), |parent, name| parent.join(name))
        };
        let create_directory = async |directory: &DrivePath| -> DriveResult<()> {
            let copy = map_path(directory)?;
            self.drive.create_directory(&copy, WriteOptions::default()).await?;
            self.copy_dead_properties(directory, &copy);
            Ok(())
        };
        if !is_recursive {
            return Ok(create_directory(source).await?);
        }
        let TreeListing { files, directories, .. } = self.list_members(source).await?;
        create_directory(source).await?;
        let mut errors = MemberErrors::default();
        visit_files(&files, &mut errors, |file| async move {
            // The directory is new, so the client cannot be replacing a file that it has read.
            let target = Resource { is_etag_asserted: true, ..Resource::new(&map_path(&file.path)?, None) };
            self.copy_file(request, &file.path, &target).await
        })
        .await;
        for directory in directories.into_iter().skip(1) {
            if !errors.is_final()
                && let Err(error) = create_directory(&directory).await
            {
                errors.add_error(directory, FileKind::Directory, error);
            }
        }
        errors.into_result(source)
    }
}
