//! Finding the files that the servers have lost. A peer that has one in its cache can still read it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use meshdrive_core::interface::{Administration, DriveResult, FileId, PageRequest, VersionInfo};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::session::Session;

/// The file IDs without a replica in each directory, which is listed once.
#[derive(Default)]
pub struct LostFiles(Mutex<HashMap<DrivePath, Arc<OnceCell<HashSet<FileId>>>>>);

impl LostFiles {
    pub(super) async fn contains_file(&self, session: &Session, info: &VersionInfo) -> DriveResult<bool> {
        let (directory, _) = info.path.split_last().unwrap_or_default();
        let file_ids = self.0.lock().entry(directory.clone()).or_default().clone();
        Ok(file_ids.get_or_try_init(|| list_lost_files(session, &directory)).await?.contains(&info.file_id))
    }
}

async fn list_lost_files(session: &Session, directory: &DrivePath) -> DriveResult<HashSet<FileId>> {
    let (mut file_ids, mut cursor) = (HashSet::new(), None);
    loop {
        let page = session.drive.list_replicas(directory, PageRequest { cursor, limit: None }, session.timeout).await?;
        file_ids.extend(page.entries.into_iter().filter(|entry| !entry.available).map(|entry| entry.file_id));
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(file_ids);
        }
    }
}
