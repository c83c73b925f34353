//! Follows the cursors of a directory listing, and starts again if the peer no longer has its snapshot.

use std::collections::HashSet;

use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{
    DirectoryEntry, DirectoryPage, Drive, DriveError, DriveResult, FileId, PageRequest, ReadOptions,
};
use meshdrive_core::path::DrivePath;

const MAX_RESTART_COUNT: usize = 3;

/// The state of a listing whose caller passes each page on, and so cannot take entries back.
///
/// After a restart it omits the names that it has returned. Every file of the later snapshot is then listed, but one
/// that was renamed in between may have both names.
pub struct DirectoryPager {
    request: Option<PageRequest>,
    returned_ids: HashSet<FileId>,
    directory: Option<DirectoryId>,
    restart_count: usize,
}

impl Default for DirectoryPager {
    fn default() -> Self {
        Self { request: Some(PageRequest::default()), returned_ids: HashSet::new(), directory: None, restart_count: 0 }
    }
}

impl DirectoryPager {
    /// Returns the request for the next page, or `None` after the last.
    pub fn get_request(&self) -> Option<PageRequest> {
        self.request.clone()
    }

    /// Returns the entries of `page` that no earlier page had. It fails if a restart has found another directory.
    pub fn take_entries(&mut self, page: DirectoryPage) -> DriveResult<Vec<DirectoryEntry>> {
        let DirectoryPage { mut entries, next_cursor } = page;
        if let Some(directory) = entries.first().map(|entry| entry.file_id.get_directory())
            && *self.directory.get_or_insert(directory) != directory
            && self.restart_count > 0
        {
            return Err(DriveError::PathConflict("the directory was replaced while it was listed".to_owned()));
        }
        entries.retain(|entry| !self.returned_ids.contains(&entry.file_id));
        self.request = next_cursor.map(|cursor| PageRequest { cursor: Some(cursor), limit: None });
        if self.request.is_some() {
            self.returned_ids.extend(entries.iter().map(|entry| entry.file_id));
        }
        Ok(entries)
    }

    /// Goes back to the first page if `error` may have refused the cursor. Otherwise it returns `error`.
    pub fn restart_after(&mut self, error: DriveError) -> DriveResult<()> {
        let has_cursor = self.request.as_ref().is_some_and(|request| request.cursor.is_some());
        if !has_cursor || !matches!(error, DriveError::PathConflict(_)) || self.restart_count == MAX_RESTART_COUNT {
            return Err(error);
        }
        (self.request, self.restart_count) = (Some(PageRequest::default()), self.restart_count + 1);
        Ok(())
    }
}

/// Returns all entries of one snapshot of the directory at `path`.
pub async fn list_all_entries(
    drive: &dyn Drive,
    path: &DrivePath,
    options: ReadOptions,
) -> DriveResult<Vec<DirectoryEntry>> {
    let (mut pager, mut entries) = (DirectoryPager::default(), Vec::new());
    while let Some(request) = pager.get_request() {
        match drive.list_directory(path, request, options).await {
            Ok(page) => entries.extend(pager.take_entries(page)?),
            Err(error) => {
                pager.restart_after(error)?;
                (pager.returned_ids, pager.directory, entries) = Default::default();
            }
        }
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use meshdrive_core::ids::{FileKey, NameHash};

    use super::*;

    fn build_page(directory: DirectoryId, names: &[u8], has_next: bool) -> DirectoryPage {
        let build_entry = |&name: &u8| DirectoryEntry {
            file_id: FileId(FileKey { directory, name_hash: NameHash([name; 16]) }),
            ..DirectoryEntry::default()
        };
        DirectoryPage { entries: names.iter().map(build_entry).collect(), next_cursor: has_next.then(|| "1".into()) }
    }

    #[test]
    fn restart_returns_only_new_names_of_the_same_directory() {
        let (mut pager, conflict) = (DirectoryPager::default(), DriveError::PathConflict(String::new()));
        assert_eq!(pager.restart_after(conflict.clone()), Err(conflict.clone()));
        assert_eq!(pager.take_entries(build_page(DirectoryId::ROOT, &[2, 3], true)).unwrap().len(), 2);
        assert!(pager.restart_after(DriveError::OutcomeUnknown).is_err());
        pager.restart_after(conflict).unwrap();
        assert_eq!(pager.get_request().unwrap().cursor, None);
        assert!(pager.take_entries(build_page(DirectoryId([1; 16]), &[1], false)).is_err());
        let entries = pager.take_entries(build_page(DirectoryId::ROOT, &[1, 2, 3, 4], false));
        assert_eq!(entries, Ok(build_page(DirectoryId::ROOT, &[1, 4], false).entries));
        assert!(pager.get_request().is_none());
    }
}
