//! Recursive listing, copying and deletion. They stop at the first error, and are not atomic.

use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use meshdrive_drive::{
    Attributes, Body, Consistency, DEFAULT_TIMEOUT, DirectoryEntry, Drive, DriveError, DrivePath, DriveResult,
    FileKind, FileReader, PageRequest, ReadOptions, VersionInfo, WriteMode, WriteOptions,
};

use crate::WebDav;
use crate::request::DavRequest;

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
    /// Calls `visit_file` for each file in `directory`, and returns the names of its subdirectories.
    async fn visit_directory<F: Future<Output = DriveResult<VersionInfo>>>(
        &self,
        directory: &DrivePath,
        visit_file: impl Fn(DirectoryEntry) -> F,
    ) -> DriveResult<Vec<String>> {
        let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
        let mut pages = stream_pages(self.drive.clone(), directory.clone(), options).boxed();
        let mut subdirectory_names = Vec::new();
        while let Some(mut entries) = pages.try_next().await? {
            let subdirectories = entries.extract_if(.., |entry| entry.kind == FileKind::Directory);
            subdirectory_names.extend(subdirectories.map(|entry| entry.name));
            let visits: Vec<F> = entries.into_iter().map(&visit_file).collect();
            let mut results = stream::iter(visits).buffer_unordered(MAX_CONCURRENT_WRITES);
            while results.try_next().await?.is_some() {}
        }
        Ok(subdirectory_names)
    }

    pub(super) async fn delete_tree(&self, request: &DavRequest, root: &DrivePath) -> DriveResult<()> {
        let (mut pending_directories, mut emptied_directories) = (vec![root.clone()], Vec::new());
        while let Some(directory) = &pending_directories.pop() {
            let delete_file = |entry: DirectoryEntry| async move {
                self.delete_tree_member(request, &directory.join(&entry.name)?, entry.etag).await
            };
            for name in self.visit_directory(directory, delete_file).await? {
                pending_directories.push(directory.join(&name)?);
            }
            emptied_directories.push(directory.clone());
        }
        for directory in emptied_directories.iter().rev() {
            self.drive.remove_directory(directory, WriteOptions::default()).await?;
        }
        Ok(())
    }

    async fn delete_tree_member(
        &self,
        request: &DavRequest,
        path: &DrivePath,
        listed_etag: Option<String>,
    ) -> DriveResult<VersionInfo> {
        let base_etag = match self.opened_versions.get_base(&request.client, path, true) {
            // A conflict copy would be deleted with the directory.
            Some(base) if base.is_unconfirmed => {
                let detail =
                    format!("a colleague saved {path} after this client opened it; move or delete that file first");
                return Err(DriveError::PathConflict(detail));
            }
            base => base.map(|base| base.etag).or(listed_etag),
        };
        let lease_epoch = self.locks.find_file_lock(path).and_then(|lock| lock.get_lease_epoch());
        let result =
            self.drive.delete_file(path, WriteOptions { base_etag, lease_epoch, ..WriteOptions::default() }).await;
        result.inspect_err(|error| self.opened_versions.record_refusal(&request.client, error))
    }

    pub(super) async fn copy_tree(
        &self,
        request: &DavRequest,
        source: &DrivePath,
        destination: &DrivePath,
        is_recursive: bool,
    ) -> DriveResult<()> {
        let mut pending_directories = vec![(source.clone(), destination.clone())];
        while let Some((source, destination)) = &pending_directories.pop() {
            self.drive.create_directory(destination, WriteOptions::default()).await?;
            self.copy_dead_properties(source, destination);
            if !is_recursive {
                break;
            }
            let copy_file = |entry: DirectoryEntry| async move {
                let (source, destination) = (source.join(&entry.name)?, destination.join(&entry.name)?);
                self.copy_file(request, &source, &destination, WriteOptions::default()).await
            };
            for name in self.visit_directory(source, copy_file).await? {
                pending_directories.push((source.join(&name)?, destination.join(&name)?));
            }
        }
        Ok(())
    }

    pub(super) async fn copy_file(
        &self,
        request: &DavRequest,
        source: &DrivePath,
        destination: &DrivePath,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let reader = self.drive.open_file(source, self.build_read_options(source)).await?;
        let saved = self
            .save_copy(&*reader, destination, options)
            .await
            .inspect_err(|error| self.opened_versions.record_refusal(&request.client, error))?;
        self.opened_versions.record_write(&request.client, destination, &saved).await;
        self.copy_dead_properties(source, destination);
        Ok(saved)
    }

    /// Saves the content and the mode of `reader` at `destination`.
    pub(crate) async fn save_copy(
        &self,
        reader: &dyn FileReader,
        destination: &DrivePath,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let info = reader.get_info();
        let body = Body { stream: reader.read_range(0..info.size, DEFAULT_TIMEOUT).await?, length: Some(info.size) };
        let attributes = Attributes { modified_ns: None, mode: Some(info.mode), symlink: Some(info.symlink) };
        self.drive.write_file(destination, WriteMode::Replace, body, WriteOptions { attributes, ..options }).await
    }

    fn copy_dead_properties(&self, source: &DrivePath, destination: &DrivePath) {
        self.store_dead_properties(destination, &self.load_dead_properties(source));
    }
}
