//! Recursive listing, copying and deletion. They are not atomic, and reply only when no write is in flight.

use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{
    Consistency, DEFAULT_TIMEOUT, DirectoryEntry, Drive, DriveError, DriveResult, FileKind, PageRequest, ReadOptions,
    WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::webdav::WebDav;
use crate::webdav::conditions::Resource;
use crate::webdav::errors::DavResult;
use crate::webdav::errors::member_errors::MemberErrors;
use crate::webdav::request::DavRequest;

/// Each write takes two round trips, so several run at once.
const MAX_CONCURRENT_WRITES: usize = 16;

/// Streams the pages of the directory at `path`.
pub(super) fn stream_pages(
    drive: Arc<dyn Drive>,
    path: DrivePath,
    options: ReadOptions,
) -> impl Stream<Item = DriveResult<Vec<DirectoryEntry>>> {
    stream::try_unfold(Some(PageRequest::default()), move |page_request| {
        let (drive, path) = (drive.clone(), path.clone());
        async move {
            let Some(page_request) = page_request else { return Ok(None) };
            let page = drive.list_directory(&path, page_request, options).await?;
            let next_request = page.next_cursor.map(|cursor| PageRequest { cursor: Some(cursor), limit: None });
            Ok(Some((page.entries, next_request)))
        }
    })
}

impl WebDav {
    /// Calls `visit_file` with the path and etag of each file in `directory`, and returns its subdirectories.
    async fn visit_directory<F: Future<Output = DriveResult<()>>>(
        &self,
        directory: &DrivePath,
        errors: &mut MemberErrors,
        visit_file: impl Fn(DrivePath, Option<String>) -> F,
    ) -> DriveResult<Vec<DrivePath>> {
        let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
        let mut pages = stream_pages(self.drive.clone(), directory.clone(), options).boxed();
        let mut subdirectories = Vec::new();
        while !errors.is_final()
            && let Some(entries) = pages.try_next().await?
        {
            let mut waiting_visits = Vec::new();
            for entry in entries {
                let path = directory.join(&entry.name)?;
                if entry.kind == FileKind::Directory {
                    subdirectories.push(path);
                } else {
                    let visit = visit_file(path.clone(), entry.etag);
                    waiting_visits.push(async { visit.await.map_err(|error| (path, error)) });
                }
            }
            let mut waiting_visits = waiting_visits.into_iter();
            let mut visits: FuturesUnordered<_> = waiting_visits.by_ref().take(MAX_CONCURRENT_WRITES).collect();
            while let Some(result) = visits.next().await {
                result.unwrap_or_else(|(path, error)| errors.add_error(path, FileKind::File, error));
                visits.extend(waiting_visits.next().filter(|_| !errors.is_final()));
            }
        }
        Ok(subdirectories)
    }

    /// Calls `visit_file` for each file below `root`. Returns the visited directories, each before its members.
    async fn visit_tree<F: Future<Output = DriveResult<()>>>(
        &self,
        root: &DrivePath,
        errors: &mut MemberErrors,
        visit_file: impl Fn(DrivePath, Option<String>) -> F,
    ) -> Vec<DrivePath> {
        let (mut pending_directories, mut visited_directories) = (vec![root.clone()], Vec::new());
        while let Some(directory) = pending_directories.pop().filter(|_| !errors.is_final()) {
            match self.visit_directory(&directory, errors, &visit_file).await {
                Ok(subdirectories) => pending_directories.extend(subdirectories),
                Err(error) => errors.add_error(directory.clone(), FileKind::Directory, error),
            }
            visited_directories.push(directory);
        }
        visited_directories
    }

    /// Deletes nothing if a member may be newer than the client knows. Other members are deleted although one fails.
    pub(super) async fn delete_tree(&self, request: &DavRequest, root: &DrivePath) -> DavResult<()> {
        let mut errors = MemberErrors::default();
        self.visit_tree(root, &mut errors, |path, _| self.check_tree_member(request, path)).await;
        errors.take_first_error()?;
        let delete_file = |path, etag| self.delete_tree_member(request, path, etag);
        for directory in self.visit_tree(root, &mut errors, delete_file).await.into_iter().rev() {
            if !errors.is_final()
                && !errors.affects_directory(&directory)
                && let Err(error) = self.drive.remove_directory(&directory, WriteOptions::default()).await
            {
                errors.add_error(directory, FileKind::Directory, error);
            }
        }
        errors.into_result(root)
    }

    /// Checks that the client knows the newest content of the file at `path`, if it has read any.
    ///
    /// Replacing a directory is a save of its files. A conflict copy would be deleted with it, so doubt is a refusal.
    async fn check_tree_member(&self, request: &DavRequest, path: DrivePath) -> DriveResult<()> {
        let bases = self.bases.get_bases(&request.client, &path).bases;
        let reader = if request.method == "DELETE" { &bases.program } else { &bases.user };
        if reader.get_last_etag().or(bases.program.get_last_etag()).is_none() {
            return Ok(());
        }
        let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
        let current = self.drive.get_info(&path, options).await?;
        let verdict = bases.judge_save(&*self.drive, &path, Some(&current), DEFAULT_TIMEOUT).await;
        if verdict.inspect_err(|error| self.record_refusal(request, error))?.is_ambiguous() {
            let detail = format!("a colleague saved {path} after this client read it; move or delete that file first");
            return Err(DriveError::PathConflict(detail));
        }
        Ok(())
    }

    async fn delete_tree_member(&self, request: &DavRequest, path: DrivePath, etag: Option<String>) -> DriveResult<()> {
        // A colleague may have saved between the check and this listing.
        let bases = self.bases.get_bases(&request.client, &path).bases;
        if etag.as_ref().is_some_and(|etag| bases.find_older_base(etag).is_some()) {
            self.check_tree_member(request, path.clone()).await?;
        }
        let options =
            WriteOptions { base_etag: etag.clone(), lease_epoch: self.get_lease_epoch(&path), ..Default::default() };
        self.drive.delete_file(&path, options).await.inspect_err(|error| self.record_refusal(request, error))?;
        if let Some(etag) = etag.filter(|_| bases != Default::default()) {
            self.record_removal(request, &path, &etag);
        }
        self.dead_properties.delete_row(&path, &[]);
        self.locks.remove_subtree(&path).await;
        Ok(())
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
        create_directory(source).await?;
        let mut errors = MemberErrors::default();
        if is_recursive {
            let copy_file = |path: DrivePath, _| async move {
                // The directory is new, so the client cannot be replacing a file that it has read.
                let target = Resource { is_etag_asserted: true, ..Resource::new(&map_path(&path)?, None) };
                self.copy_file(request, &path, &target).await
            };
            for directory in self.visit_tree(source, &mut errors, copy_file).await.into_iter().skip(1) {
                if !errors.is_final()
                    && let Err(error) = create_directory(&directory).await
                {
                    errors.add_error(directory, FileKind::Directory, error);
                }
            }
        }
        errors.into_result(source)
    }
}
