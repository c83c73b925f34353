//! Records which files and directories a server has confirmed to this laptop, and during which start.

use std::collections::BTreeMap;

use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Environment, Table};
use meshdrive_core::ids::{BootId, DirectoryId, FileKey, NameHash};
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Scope;

use crate::gossip::messages::Coverage;
use crate::gossip::source::CoveredPage;

/// Maps a file key to its mark.
const FILE_MARKS: Table = Table(41);
/// Maps a directory whose heads are all stored to its mark.
const DIRECTORY_MARKS: Table = Table(42);
/// Most listings in progress that can end with a directory mark.
const MAX_PARTIAL_LISTINGS: usize = 1024;

/// The start during which the coverage was current, if any.
type Mark = Option<BootId>;

pub(crate) struct CoverageMarks {
    environment: Environment,
    /// For each listing in progress, the end and the lowest coverage of its pages so far.
    partial_listings: DiskMutex<BTreeMap<DirectoryId, (NameHash, Coverage)>>,
    /// Serializes updates, so that a stale mark never replaces a current one.
    update_lock: DiskMutex<()>,
}

impl CoverageMarks {
    pub fn new(environment: Environment) -> Self {
        Self { environment, partial_listings: DiskMutex::default(), update_lock: DiskMutex::default() }
    }

    fn read_mark(&self, table: Table, key: &[u8]) -> Coverage {
        match self.environment.database.get_value::<Mark>(table, key) {
            Some(mark) if mark == Some(self.environment.boot_id) => Coverage::Current,
            Some(_) => Coverage::Stale,
            None => Coverage::Unknown,
        }
    }

    fn raise_mark(&self, table: Table, key: &[u8], coverage: Coverage) {
        let _guard = self.update_lock.lock();
        if coverage > self.read_mark(table, key) {
            let mark: Mark = (coverage == Coverage::Current).then_some(self.environment.boot_id);
            self.environment.database.put_value(table, key, &mark);
        }
    }

    pub fn get_file_coverage(&self, file_key: FileKey) -> Coverage {
        match self.read_mark(FILE_MARKS, &file_key.to_bytes()) {
            Coverage::Current => Coverage::Current,
            coverage => coverage.max(self.get_directory_coverage(file_key.directory)),
        }
    }

    pub fn get_directory_coverage(&self, directory: DirectoryId) -> Coverage {
        self.read_mark(DIRECTORY_MARKS, &directory.0)
    }

    /// Records the coverage of a file whose head is already stored.
    pub fn record_file(&self, file_key: FileKey, coverage: Coverage) {
        self.raise_mark(FILE_MARKS, &file_key.to_bytes(), coverage);
    }

    /// Forgets the mark of `file_key` unless it is current.
    pub fn remove_stale_file(&self, file_key: FileKey) {
        let _guard = self.update_lock.lock();
        if self.read_mark(FILE_MARKS, &file_key.to_bytes()) == Coverage::Stale {
            self.environment.database.delete_value(FILE_MARKS, file_key.to_bytes());
        }
    }

    /// Forgets the marks of `directory` and of its files.
    pub fn remove_directory(&self, directory: DirectoryId) {
        let database = &self.environment.database;
        database.delete_value(DIRECTORY_MARKS, directory.0);
        let rows = database.iterate_prefix::<Mark>(FILE_MARKS, directory.0.into());
        rows.for_each(|(key, _)| database.delete_value(FILE_MARKS, key));
    }

    /// Records a page whose heads are already stored. The last of a gapless series of pages marks the directory.
    pub fn record_page(&self, directory: DirectoryId, after: Option<NameHash>, page: &CoveredPage) {
        let mut partial_listings = self.partial_listings.lock();
        let earlier_pages = partial_listings.get(&directory).copied();
        let coverage = match (after, earlier_pages) {
            (None, _) => page.coverage,
            (Some(after), Some((end, coverage))) if after <= end => coverage.min(page.coverage),
            (Some(_), _) => return,
        };
        let Some(page_end) = page.end else {
            partial_listings.remove(&directory);
            return self.raise_mark(DIRECTORY_MARKS, &directory.0, coverage);
        };
        if earlier_pages.is_none() && partial_listings.len() == MAX_PARTIAL_LISTINGS {
            partial_listings.clear();
        }
        // A second listing of the directory must not undo the progress of the first.
        if earlier_pages.is_none_or(|(end, earlier_coverage)| end < page_end || earlier_coverage < coverage) {
            partial_listings.insert(directory, (page_end, coverage));
        }
    }

    /// Returns the first `limit` marked files of `scope` that follow `after`.
    pub fn list_files(&self, scope: (&Roster, Scope), after: Option<FileKey>, limit: usize) -> Vec<FileKey> {
        let keys = self.list_keys(FILE_MARKS, scope, after.map(FileKey::to_bytes), limit);
        keys.into_iter().map(FileKey::from_bytes).collect()
    }

    /// Returns the first `limit` marked directories of `scope` that follow `after`.
    pub fn list_directories(
        &self,
        scope: (&Roster, Scope),
        after: Option<DirectoryId>,
        limit: usize,
    ) -> Vec<DirectoryId> {
        let keys = self.list_keys(DIRECTORY_MARKS, scope, after.map(|directory| directory.0), limit);
        keys.into_iter().map(DirectoryId).collect()
    }

    fn list_keys<const N: usize>(
        &self,
        table: Table,
        scope: (&Roster, Scope),
        after: Option<[u8; N]>,
        limit: usize,
    ) -> Vec<[u8; N]> {
        let rows =
            self.environment.database.scan_scope::<Mark>(table, scope, after.as_ref().map(|key| &key[..]), limit);
        rows.into_iter().filter_map(|(key, _)| key.try_into().ok()).collect()
    }
}
