//! Fetches the next files onto the peer while a program reads the files of a directory in order.
//!
//! The content stays on the peer. The later `open` and `read` ask it as always, so a prefetch affects neither the version
//! that a program gets nor the evidence of what the user has read.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hashlink::LruCache;
use meshdrive_core::interface::{
    DirectoryEntry, Drive, Etag, FileId, FileKind, FileRead, PageRequest, ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::metadata_cache::MAX_LISTED_ENTRIES;

/// Prefetching begins after this many files in a row were read whole and in order.
const MIN_RUN_LENGTH: usize = 3;
/// A reader is in order although it skips this many files, such as the sidecar of each photo.
const MAX_SKIPPED_FILES: usize = 1;
/// What a smaller file or a directory counts for.
const MIN_COST_BYTES: u64 = 16 << 10;
/// Each byte that is read in order allows this many more to be fetched and not read yet.
const WINDOW_GROWTH_FACTOR: u64 = 3;
/// Bounds what one scan fetches in vain.
const MAX_WINDOW_BYTES: u64 = 32 << 20;
/// The cost at which a request is full.
const BATCH_BYTES: u64 = 2 << 20;
/// The directories that are listed ahead of the one whose files are being requested.
const MAX_DIRECTORIES_AHEAD: usize = 16;
/// `rsync` lists many directories before it reads the first.
const MAX_LISTING_COUNT: usize = 1024;
/// Enough for the windows of four scans.
const MAX_REQUESTED_FILES: usize = 4 * (MAX_WINDOW_BYTES / MIN_COST_BYTES) as usize;

/// The orders in which programs read a directory. They differ only if it has several pages.
#[derive(Clone, Copy)]
enum Order {
    AsListed,
    ByName,
}

struct ListedFile {
    name: String,
    file_id: FileId,
    etag: Etag,
    size: u64,
}

/// The entries of a directory. They may be outdated, which only wastes a fetch.
struct Listing {
    path: DrivePath,
    /// The regular files that have content, as listed.
    files: Vec<ListedFile>,
    /// The indexes of `files`, by name.
    sorted_indexes: Vec<usize>,
    directory_names: Vec<String>,
}

impl Listing {
    fn new(path: DrivePath, entries: &[DirectoryEntry]) -> Self {
        let convert_entry = |entry: &DirectoryEntry| {
            let size = entry.size.filter(|size| *size > 0 && entry.kind == FileKind::File && !entry.symlink)?;
            Some(ListedFile { name: entry.name.clone(), file_id: entry.file_id, etag: entry.etag?, size })
        };
        let files = Vec::from_iter(entries.iter().filter_map(convert_entry));
        let mut sorted_indexes = Vec::from_iter(0..files.len());
        sorted_indexes.sort_by_cached_key(|index| &files[*index].name);
        let directories = entries.iter().filter(|entry| entry.kind == FileKind::Directory);
        Self { path, files, sorted_indexes, directory_names: directories.map(|entry| entry.name.clone()).collect() }
    }

    fn count_entries(&self) -> usize {
        self.files.len() + self.directory_names.len()
    }

    /// Returns the position of the file `name` in each [`Order`].
    fn find_positions(&self, name: &str) -> Option<[usize; 2]> {
        let rank = self.sorted_indexes.binary_search_by(|index| self.files[*index].name.as_str().cmp(name)).ok()?;
        Some([self.sorted_indexes[rank], rank])
    }

    fn get_file(&self, order: Order, position: usize) -> &ListedFile {
        match order {
            Order::AsListed => &self.files[position],
            Order::ByName => &self.files[self.sorted_indexes[position]],
        }
    }

    /// Returns the paths of the subdirectories that follow `last_name`, or of all.
    fn list_directories(&self, last_name: Option<&str>) -> impl DoubleEndedIterator<Item = DrivePath> {
        let last_index = self.directory_names.iter().position(|name| Some(name.as_str()) == last_name);
        self.directory_names[last_index.map_or(0, |index| index + 1)..]
            .iter()
            .filter_map(|name| self.path.join(name).ok())
    }
}

/// The cost that a scan may have requested and not read.
#[derive(Clone, Copy, Default)]
struct Window {
    total_bytes: u64,
    free_bytes: u64,
}

/// The reads in a tree of directories that one thread has listed.
struct Scan {
    thread_id: u32,
    window: watch::Sender<Window>,
    /// The number of files in a row that were read in order, and the task that walks ahead of the last.
    run: Mutex<(usize, Option<AbortOnDropHandle<()>>)>,
}

struct ScannedDirectory {
    listing: Arc<Listing>,
    scan: Arc<Scan>,
    /// In each [`Order`], the position after the file that was read last.
    next_positions: [usize; 2],
}

#[derive(Clone)]
struct Fetcher {
    drive: Arc<dyn Drive>,
    timeout: Duration,
    /// The files that were requested and not read yet.
    requested_files: Arc<Mutex<LruCache<(FileId, Etag), ()>>>,
}

pub struct Prefetcher {
    fetcher: Fetcher,
    /// With the total of their entries.
    directories: Mutex<(LruCache<DrivePath, ScannedDirectory>, usize)>,
}

impl Prefetcher {
    pub fn new(drive: Arc<dyn Drive>, timeout: Duration) -> Self {
        let requested_files = Arc::new(Mutex::new(LruCache::new(MAX_REQUESTED_FILES)));
        Self {
            fetcher: Fetcher { drive, timeout, requested_files },
            directories: Mutex::new((LruCache::new_unbounded(), 0)),
        }
    }

    /// Records that the thread has got `entries`, in this order, as all of the directory `path`.
    pub fn record_listing(&self, thread_id: u32, path: DrivePath, entries: &[DirectoryEntry]) {
        let listing = Arc::new(Listing::new(path.clone(), entries));
        let (directories, entry_count) = &mut *self.directories.lock();
        let parent_scan = path.split_last().and_then(|(parent, _)| Some(Arc::clone(&directories.get(&parent)?.scan)));
        let scan = parent_scan
            .filter(|scan| scan.thread_id == thread_id)
            .unwrap_or_else(|| Arc::new(Scan { thread_id, window: watch::Sender::default(), run: Mutex::default() }));
        *entry_count += listing.count_entries();
        let replaced = directories.insert(path, ScannedDirectory { listing, scan, next_positions: [0; 2] });
        *entry_count -= replaced.map_or(0, |replaced| replaced.listing.count_entries());
        while (*entry_count > MAX_LISTED_ENTRIES || directories.len() > MAX_LISTING_COUNT)
            && let Some((_, evicted)) = directories.remove_lru()
        {
            *entry_count -= evicted.listing.count_entries();
        }
    }

    /// Records that the process with `process_id` has read all of `version`.
    pub fn record_read(&self, process_id: i32, version: &VersionInfo) {
        let Some((path, name)) = version.path.split_last() else { return };
        let (directories, _) = &mut *self.directories.lock();
        let Some(directory) = directories.get_mut(&path) else { return };
        let Some(positions) = directory.listing.find_positions(name) else { return };
        let next_positions = std::mem::replace(&mut directory.next_positions, positions.map(|position| position + 1));
        let order = [Order::AsListed, Order::ByName].into_iter().find(|order| {
            let skipped_count = positions[*order as usize].checked_sub(next_positions[*order as usize]);
            skipped_count.is_some_and(|count| count <= MAX_SKIPPED_FILES)
        });
        let (listing, scan) = (Arc::clone(&directory.listing), Arc::clone(&directory.scan));
        let is_requested = self.fetcher.requested_files.lock().remove(&(version.file_id, version.etag)).is_some();
        let cost = version.size.max(MIN_COST_BYTES);
        scan.window.send_modify(|window| {
            let growth = order.map_or(0, |_| (WINDOW_GROWTH_FACTOR * cost).min(MAX_WINDOW_BYTES - window.total_bytes));
            window.total_bytes += growth;
            window.free_bytes =
                (window.free_bytes + growth + if is_requested { cost } else { 0 }).min(window.total_bytes);
        });
        let (run_length, walk) = &mut *scan.run.lock();
        let Some(order) = order else {
            (*run_length, *walk) = Default::default();
            return;
        };
        *run_length += 1;
        if *run_length < MIN_RUN_LENGTH || is_requested && walk.is_some() {
            return;
        }
        // Only a program that lists directories itself is expected to go on to the next one.
        let mut next_directories = VecDeque::new();
        let mut ancestor = (scan.thread_id == process_id.cast_unsigned()).then_some((path, None));
        while let Some((path, child_name)) = ancestor
            && let Some(directory) = directories.peek(&path).filter(|directory| Arc::ptr_eq(&directory.scan, &scan))
        {
            let paths = directory.listing.list_directories(child_name.as_deref());
            next_directories.extend(paths.take(MAX_LISTING_COUNT).map(|path| (path, None)));
            ancestor = path.split_last().map(|(parent, name)| (parent, Some(name.to_owned())));
        }
        let next_walk = Walk {
            fetcher: self.fetcher.clone(),
            window: scan.window.clone(),
            order,
            next_directories,
            batch: Vec::new(),
            batch_bytes: 0,
        };
        let task = tokio::spawn(async move { _ = next_walk.fetch_tree(listing, positions[order as usize] + 1).await });
        *walk = Some(AbortOnDropHandle::new(task));
    }
}

type ListingTask = AbortOnDropHandle<Option<Listing>>;

/// Requests files ahead of a reader: those of one directory, and then those below it and after it.
struct Walk {
    fetcher: Fetcher,
    window: watch::Sender<Window>,
    order: Order,
    next_directories: VecDeque<(DrivePath, Option<ListingTask>)>,
    batch: Vec<FileRead>,
    batch_bytes: u64,
}

impl Walk {
    /// Returns `None` if the reader has stopped.
    async fn fetch_tree(mut self, mut listing: Arc<Listing>, mut first_position: usize) -> Option<()> {
        loop {
            self.list_ahead();
            for position in first_position..listing.files.len() {
                self.add_file(&listing.path, listing.get_file(self.order, position)).await?;
            }
            let Some((_, Some(task))) = self.next_directories.pop_front() else { return Some(()) };
            if !task.is_finished() {
                self.send_batch();
            }
            (listing, first_position) = (Arc::new(task.await.ok()??), 0);
            listing.list_directories(None).rev().for_each(|path| self.next_directories.push_front((path, None)));
            // A directory's cost is never returned, so a tree without files ends the walk.
            if listing.files.is_empty() {
                self.reserve_window(MIN_COST_BYTES).await?;
            }
        }
    }

    /// Starts the first page of each of the next directories. The walk begins again when the reader reaches a later page.
    fn list_ahead(&mut self) {
        let count = (self.window.borrow().total_bytes / MIN_COST_BYTES / 4).clamp(1, MAX_DIRECTORIES_AHEAD as u64);
        for (path, task) in self.next_directories.iter_mut().take(count as usize).filter(|(_, task)| task.is_none()) {
            let (Fetcher { drive, timeout, .. }, path) = (self.fetcher.clone(), path.clone());
            *task = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                let options = ReadOptions { prefer_pinned: true, timeout, ..ReadOptions::default() };
                let page = drive.list_directory(&path, PageRequest::default(), options).await.ok()?;
                Some(Listing::new(path, &page.entries))
            })));
        }
    }

    async fn add_file(&mut self, directory: &DrivePath, file: &ListedFile) -> Option<()> {
        let (key, cost) = ((file.file_id, file.etag), file.size.max(MIN_COST_BYTES));
        if cost > MAX_WINDOW_BYTES || self.fetcher.requested_files.lock().contains_key(&key) {
            return Some(());
        }
        let path = directory.join(&file.name).ok()?;
        self.reserve_window(cost).await?;
        self.fetcher.requested_files.lock().insert(key, ());
        self.batch.push(FileRead { path, file_id: Some(file.file_id), etag: file.etag });
        self.batch_bytes += cost;
        if self.batch_bytes >= BATCH_BYTES {
            self.send_batch();
        }
        Some(())
    }

    /// Once the window is full, it waits until a whole batch fits.
    async fn reserve_window(&mut self, cost: u64) -> Option<()> {
        if self.window.borrow().free_bytes < cost {
            self.send_batch();
            let has_room = |window: &Window| window.free_bytes >= cost.max(BATCH_BYTES.min(window.total_bytes / 4));
            let mut receiver = self.window.subscribe();
            drop(tokio::time::timeout(self.fetcher.timeout, receiver.wait_for(has_room)).await.ok()?.ok()?);
        }
        self.window.send_modify(|window| window.free_bytes = window.free_bytes.saturating_sub(cost));
        Some(())
    }

    fn send_batch(&mut self) {
        let (Fetcher { drive, timeout, .. }, files) = (self.fetcher.clone(), std::mem::take(&mut self.batch));
        self.batch_bytes = 0;
        if !files.is_empty() {
            // After a failure, the program's own read gets the error.
            tokio::spawn(async move { drive.prefetch_files(&files, timeout).await });
        }
    }
}

impl Drop for Walk {
    fn drop(&mut self) {
        self.send_batch();
    }
}
