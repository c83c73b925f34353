//! Reads many small files with one request to each source.
//!
//! It is an optimization only: a file that it omits for any reason is left to an ordinary read, which reports the cause.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{join, join_all};
use meshdrive_blocks::transfer::{MemoryReservation, SmallFile};
use meshdrive_core::environment::Priority;
use meshdrive_core::interface::{
    Consistency, DriveError, DriveResult, FileContent, FileRead, MAX_BULK_FILE_BYTES, MAX_BULK_READ_BYTES,
    MAX_BULK_READ_FILES, ReadOptions, VersionInfo,
};
use meshdrive_metadata::namespace::FileVersion;

use super::OpenContent;
use crate::Services;

/// A version whose content is on this peer, unless it has been evicted since.
pub(crate) struct FetchedFile {
    version: FileVersion,
    info: VersionInfo,
}

/// Content that counts against the memory budget until the connection has sent all files of its reply.
struct ReservedContent {
    bytes: Vec<u8>,
    _reservation: Arc<MemoryReservation>,
}

impl AsRef<[u8]> for ReservedContent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The etag fixes the content, so the peer need not have caught up.
fn create_options(file: &FileRead, timeout: Duration) -> ReadOptions {
    let (version, file_key) = (Some(file.etag.get_version()), file.file_id.map(|file_id| file_id.0));
    ReadOptions { consistency: Consistency::Offline, version, file_key, timeout, ..ReadOptions::default() }
}

impl Services {
    /// Brings the content of `files` onto this peer, and returns those for which one attempt has succeeded.
    pub(crate) async fn fetch_files(
        &self,
        files: &[FileRead],
        timeout: Duration,
    ) -> DriveResult<Vec<Option<FetchedFile>>> {
        if files.len() > MAX_BULK_READ_FILES {
            let detail = format!("a bulk read of {} files exceeds the limit of {MAX_BULK_READ_FILES}", files.len());
            return Err(DriveError::TooLarge(detail));
        }
        let mut selected = join_all(files.iter().map(|file| self.select_small_file(file, timeout))).await;
        let mut byte_count = 0;
        for file in &mut selected {
            byte_count += file.as_ref().map_or(0, |file| file.info.size);
            file.take_if(|_| byte_count > MAX_BULK_READ_BYTES);
        }
        let small_files = Vec::from_iter(selected.iter().flatten().filter_map(|FetchedFile { version, info }| {
            Some(SmallFile { file_key: version.file_key, content: version.entry.content.as_ref()?, size: info.size })
        }));
        let mut results = self.block_service.fetch_small_files(&small_files, timeout).await.into_iter();
        for file in &mut selected {
            file.take_if(|file| file.version.entry.content.is_some() && results.next() != Some(true));
        }
        Ok(selected)
    }

    async fn select_small_file(&self, file: &FileRead, timeout: Duration) -> Option<FetchedFile> {
        self.select_file(file, timeout).await.filter(|file| file.info.size <= MAX_BULK_FILE_BYTES)
    }

    async fn select_file(&self, file: &FileRead, timeout: Duration) -> Option<FetchedFile> {
        let (options, (parent, _)) = (create_options(file, timeout), file.path.split_last()?);
        // A listing has usually shown the version, so a laptop need not ask its servers for the head.
        let returned = options.file_key.and_then(|file_key| {
            let entry = self.metadata_reader.get_returned_entry(file_key)?;
            self.namespace
                .describe_entry(&parent, file_key, entry)
                .ok()
                .filter(|(version, info)| info.etag == file.etag && self.namespace.check_not_expired(version).is_ok())
        });
        let (version, info) = match returned {
            Some(returned) => returned,
            None => {
                let policy = self.build_read_policy(&file.path, options);
                self.namespace.select_version(&file.path, options.into(), policy).await.ok()?
            }
        };
        let is_selected = version.is_file() && info.etag == file.etag && !info.expired;
        is_selected.then_some(FetchedFile { version, info })
    }

    /// See [`meshdrive_core::interface::Drive::prefetch_files`].
    pub(crate) async fn cache_files(&self, files: &[FileRead], timeout: Duration) -> DriveResult<()> {
        // This subscribes a laptop to the files. Otherwise each `open` would wait for a lookup of its own.
        let file_keys = Vec::from_iter(files.iter().take(MAX_BULK_READ_FILES).filter_map(|file| Some(file.file_id?.0)));
        let (fetched, ()) =
            join(self.fetch_files(files, timeout), self.metadata_reader.refresh_heads(&file_keys, timeout)).await;
        let fetched = fetched?;
        let fetch_file = async |file| {
            let FetchedFile { version, info } = self.select_file(file, timeout).await?;
            let content = OpenContent::open(&self.block_service, &version, Priority::Interactive, timeout)?;
            content.fetch_range(0..info.size, drop).await.ok()
        };
        let other_files = files.iter().zip(&fetched).filter(|(_, fetched)| fetched.is_none());
        join_all(Vec::from_iter(other_files.map(|(file, _)| fetch_file(file)))).await;
        // Otherwise the read of the next file would wait for this.
        self.block_service.sync_laptop_cache().await;
        Ok(())
    }

    /// See [`meshdrive_core::interface::Drive::read_files`].
    pub(crate) async fn read_small_files(
        &self,
        files: &[FileRead],
        timeout: Duration,
    ) -> DriveResult<Vec<Option<FileContent>>> {
        let fetched = self.fetch_files(files, timeout).await?;
        let byte_count = fetched.iter().flatten().map(|file| file.info.size).sum();
        let Some(reservation) = self.block_service.get_memory_budget().replies.try_reserve_bytes(byte_count) else {
            return Ok(vec![None; files.len()]);
        };
        let reservation = &Arc::new(reservation);
        let read_file = |(file, fetched): (&FileRead, Option<FetchedFile>)| {
            let result = fetched.map(|FetchedFile { version, info }| {
                self.saver.record_read(&file.path, &version);
                let reader = self.open_version(version, info, true);
                let result = Ok(reader.get_info());
                self.pins.record_read(&file.path, create_options(file, timeout), &result, |&info| {
                    std::slice::from_ref(info)
                });
                reader
            });
            async move {
                let reader = result?;
                let blocks = reader.read_range(0..u64::MAX, timeout).await.ok()?;
                let bytes = blocks.try_collect::<Vec<_>>().await.ok()?.concat();
                let bytes = Bytes::from_owner(ReservedContent { bytes, _reservation: reservation.clone() });
                Some(FileContent { info: reader.get_info().clone(), bytes })
            }
        };
        Ok(join_all(Vec::from_iter(files.iter().zip(fetched).map(read_file))).await)
    }
}
