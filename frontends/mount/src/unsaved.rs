//! The edits that the drive refused or could not take, kept on the local disk.
//!
//! Each edit is a directory with its content and, written last, its record. Both are encrypted under keys that derive from
//! the user's key file, which is independent of any peer, so that an edit outlives a lost data directory.

pub(crate) mod decision;
pub(crate) mod provisional;
pub(crate) mod units;

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::digest;
use futures::TryStreamExt;
use meshdrive_client::find_moved_path;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::interface::{Attributes, Body, Drive, DriveError, Etag, FileId, VersionInfo};
use meshdrive_core::path::DrivePath;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use self::provisional::is_provisional;
use self::units::KeptUnit;
use crate::blocking::run_blocking;
use crate::draft::{Draft, create_body, split_into_blocks};
use crate::encrypted_file::EncryptedFile;
use crate::failed_saves::FailedSaves;

const CONTENT_FILE: &str = "content-v2";
/// Holds the encrypted JSON of an [`UnsavedEdit`].
const RECORD_FILE: &str = "edit-v2";
const RECORD_DOMAIN: &str = "unsaved record";
/// Deleting this file makes room for a record on a full disk.
const RESERVE_FILE: &str = "reserve";
const RESERVE_BYTES: usize = 256 << 10;
/// Missing ranges that are at most this far apart are fetched in one request.
const MAX_SKIPPED_BYTES: u64 = 64 << 10;
const COMPLETION_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// A version of a file that exists only on this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnsavedEdit {
    /// Names the edit in commands.
    pub id: String,
    /// Where it was to be saved.
    pub path: DrivePath,
    /// Its length in bytes.
    pub size: u64,
    /// When the save failed, in nanoseconds since 1970.
    pub failed_ns: i64,
    /// Why the save failed.
    pub reason: String,
    pub(crate) base_etag: Option<Etag>,
    pub(crate) attributes: Attributes,
    /// That of the failed save, which may have been applied after all.
    pub(crate) idempotency_key: String,
    /// The parts of the content that are still to be copied from `source`.
    pub(crate) missing_ranges: Vec<Range<u64>>,
    pub(crate) source: Option<VersionInfo>,
    /// Finds the directory of `path` after a move.
    #[serde(default)]
    pub(crate) file_id: Option<FileId>,
    /// The shapefile that this edit is one part of.
    #[serde(default)]
    pub(crate) unit: Option<KeptUnit>,
    /// This save and the earlier ones of its draft. A version that one of them has created is a valid base.
    #[serde(default)]
    pub(crate) failed_saves: FailedSaves,
    /// Whether a signal ended the program before it had written all content.
    #[serde(default)]
    pub(crate) is_interrupted: bool,
    /// Whether no program has seen the save fail. The mount then retries it.
    #[serde(default)]
    pub(crate) is_unreported: bool,
    /// The SHA-256 hash of the content outside `missing_ranges`. An edit in format 2 has none.
    #[serde(default)]
    pub(crate) checksum: Option<Vec<u8>>,
    /// What the saver had of the file when the save failed. An append or a creation has none.
    #[serde(default)]
    pub(crate) evidence: Option<decision::KeptEvidence>,
}

impl UnsavedEdit {
    /// An edit in format 2 names its file only in its source, which may be a temporary file in the same directory.
    pub(crate) fn get_file_id(&self) -> Option<FileId> {
        self.file_id.or(self.source.as_ref().map(|source| source.file_id))
    }
}

/// One user's unsaved edits of one drive.
#[derive(Clone)]
pub struct UnsavedStore {
    directory: PathBuf,
    pub(crate) key: SecretKey,
    pub(crate) drive: Arc<dyn Drive>,
    pub(crate) timeout: Duration,
}

impl UnsavedStore {
    /// Opens the store in `directory` with the key in `key_path`. Both are created with access for the user alone.
    pub fn open(directory: PathBuf, key_path: &Path, drive: Arc<dyn Drive>, timeout: Duration) -> Result<Self> {
        let creation = DirBuilder::new().recursive(true).mode(0o700).create(&directory);
        creation.with_context(|| format!("cannot create {}", directory.display()))?;
        let key = load_or_create_key(key_path).with_context(|| format!("cannot load {}", key_path.display()))?;
        Ok(Self { directory, key, drive, timeout })
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Stores `edit` with the local bytes of `draft` durably. The other bytes are fetched in the background, so that
    /// the edit outlives the retention of its source.
    pub(crate) fn add_edit(&self, edit: UnsavedEdit, draft: &Draft) -> io::Result<()> {
        self.store_edit(edit, |content| draft.copy_to(&content))
    }

    /// As [`Self::add_edit`], for a disk without room for a copy. [`Draft::move_to`] describes the effect on `draft`.
    pub(crate) fn move_edit(&self, edit: UnsavedEdit, draft: &mut Draft) -> io::Result<()> {
        let _ = fs::remove_file(self.directory.join(RESERVE_FILE));
        self.store_edit(edit, |content| draft.move_to(content)).inspect(|()| self.reserve_space())
    }

    /// Creates the reserve file if the disk has room. Its random bytes occupy their size on a compressing file system too.
    pub(crate) fn reserve_space(&self) {
        let mut bytes = vec![0; RESERVE_BYTES];
        rand::fill(&mut bytes[..]);
        let _ = fs::write(self.directory.join(RESERVE_FILE), bytes);
    }

    /// `write_content` returns the ranges that it has not written.
    fn store_edit(
        &self,
        mut edit: UnsavedEdit,
        write_content: impl FnOnce(Arc<EncryptedFile>) -> io::Result<Vec<Range<u64>>>,
    ) -> io::Result<()> {
        let edit_directory = self.directory.join(&edit.id);
        fs::create_dir(&edit_directory)?;
        let result = run_blocking(|| {
            let content = Arc::new(self.open_content_file(&edit, true)?);
            edit.missing_ranges = write_content(Arc::clone(&content))?;
            self.write_record(&mut edit, &content)
        });
        result.inspect_err(|_| drop(fs::remove_dir_all(&edit_directory)))?;
        self.complete_in_background(edit);
        Ok(())
    }

    /// Fetches the missing parts of `edit`, and tries again until that succeeds or the edit is removed.
    pub(crate) fn complete_in_background(&self, edit: UnsavedEdit) {
        if edit.missing_ranges.is_empty() {
            return;
        }
        let store = self.clone();
        tokio::spawn(async move {
            while store.complete_content(&edit).await.is_err() && store.get_content_path(&edit).exists() {
                tokio::time::sleep(COMPLETION_RETRY_INTERVAL).await;
            }
        });
    }

    fn get_content_path(&self, edit: &UnsavedEdit) -> PathBuf {
        self.directory.join(&edit.id).join(CONTENT_FILE)
    }

    fn open_content_file(&self, edit: &UnsavedEdit, may_create: bool) -> io::Result<EncryptedFile> {
        let file = File::options().read(true).write(true).create(may_create).open(self.get_content_path(edit))?;
        let key = self.key.derive_key("unsaved content", &(&edit.id, &edit.idempotency_key));
        Ok(EncryptedFile::open_persistent(file, &key, edit.size))
    }

    fn read_record(&self, record_path: &Path) -> Result<UnsavedEdit> {
        let json = self.key.open_bytes(RECORD_DOMAIN, &fs::read(record_path)?);
        Ok(serde_json::from_slice(&json.context("it is corrupt, or the key file was replaced")?)?)
    }

    fn write_record(&self, edit: &mut UnsavedEdit, content: &EncryptedFile) -> io::Result<()> {
        run_blocking(|| {
            edit.checksum = Some(compute_checksum(edit, content)?);
            self.persist_record(edit, content)
        })
    }

    fn persist_record(&self, edit: &UnsavedEdit, content: &EncryptedFile) -> io::Result<()> {
        let edit_directory = self.directory.join(&edit.id);
        content.sync_all()?;
        let record = tempfile::NamedTempFile::new_in(&edit_directory)?;
        fs::write(&record, self.key.seal_bytes(RECORD_DOMAIN, serde_json::to_vec(edit)?))?;
        record.as_file().sync_all()?;
        record.persist(edit_directory.join(RECORD_FILE))?;
        [&edit_directory, &self.directory].into_iter().try_for_each(|directory| File::open(directory)?.sync_all())
    }

    fn list_record_paths(&self) -> io::Result<Vec<PathBuf>> {
        fs::read_dir(&self.directory)?.filter_map(|entry| entry.map(find_record_path).transpose()).collect()
    }

    /// Returns the number of edits in the store in `directory`, without creating the store or reading its key.
    pub fn count_edits(directory: &Path) -> usize {
        fs::read_dir(directory).into_iter().flatten().flatten().filter_map(find_record_path).count()
    }

    /// Returns the ID of each edit whose record cannot be read, with the cause.
    pub fn list_damaged_edits(&self) -> Result<Vec<(String, anyhow::Error)>> {
        let describe_damage = |path: &PathBuf| {
            let error = self.read_record(path).err().filter(|_| path.exists())?;
            let id = path.parent()?.file_name()?.to_string_lossy().into_owned();
            let error = error.context(format!("cannot read the unsaved edit {id} in {}", path.display()));
            Some((id, error))
        };
        Ok(self.list_record_paths()?.iter().filter_map(describe_damage).collect())
    }

    /// Returns the edits, oldest first, except those of [`Self::list_damaged_edits`].
    pub fn list_edits(&self) -> Result<Vec<UnsavedEdit>> {
        let mut edits = Vec::from_iter(self.list_record_paths()?.iter().filter_map(|path| self.read_record(path).ok()));
        edits.sort_by_cached_key(|edit| edit.failed_ns);
        Ok(edits)
    }

    /// Streams the whole content of `edit`, after fetching any part of it that the edit did not change.
    pub async fn read_content(&self, edit: &UnsavedEdit) -> Result<Body> {
        Ok(stream_content(Arc::new(self.complete_content(edit).await?), edit))
    }

    /// Streams the content of `edit` with zeros for the parts that have not been fetched.
    pub fn read_partial_content(&self, edit: &UnsavedEdit) -> Result<Body> {
        let content = self.open_content_file(edit, false)?;
        edit.missing_ranges.iter().for_each(|range| content.clear_range(range.clone()));
        Ok(stream_content(Arc::new(content), edit))
    }

    pub(crate) async fn complete_content(&self, edit: &UnsavedEdit) -> Result<EncryptedFile> {
        let content = self.open_content_file(edit, false)?;
        if let Some(source) = edit.source.as_ref().filter(|_| !edit.missing_ranges.is_empty()) {
            self.fetch_missing_ranges(edit, source.clone(), &content).await?;
        }
        if let Some(expected_checksum) = &edit.checksum {
            let checksum = run_blocking(|| compute_checksum(edit, &content))?;
            ensure!(checksum == *expected_checksum, "the content of the unsaved edit {} is damaged", edit.id);
        }
        if edit.source.is_some() && !edit.missing_ranges.is_empty() {
            let file_id = edit.get_file_id();
            let mut complete_edit = UnsavedEdit { missing_ranges: Vec::new(), source: None, file_id, ..edit.clone() };
            self.write_record(&mut complete_edit, &content)?;
        }
        Ok(content)
    }

    async fn fetch_missing_ranges(
        &self,
        edit: &UnsavedEdit,
        mut source: VersionInfo,
        content: &EncryptedFile,
    ) -> Result<()> {
        let missing_ranges = RangeSet::from_iter(edit.missing_ranges.iter().cloned());
        let mut request_ranges: Vec<Range<u64>> = Vec::new();
        for range in missing_ranges.iter() {
            match request_ranges.last_mut() {
                Some(last) if range.start - last.end <= MAX_SKIPPED_BYTES => last.end = range.end,
                _ => request_ranges.push(range.clone()),
            }
        }
        for range in request_ranges {
            let mut blocks = self.drive.read_version(&source, range.clone(), self.timeout).await;
            if matches!(blocks, Err(DriveError::NotFound { .. }))
                && let Some(path) = find_moved_path(&*self.drive, source.file_id, &source.path, self.timeout).await
            {
                source.path = path;
                blocks = self.drive.read_version(&source, range.clone(), self.timeout).await;
            }
            let mut blocks = blocks.with_context(|| format!("cannot fetch the unchanged parts of {}", source.path))?;
            let mut offset = range.start;
            while let Some(block) = blocks.try_next().await? {
                let end_offset = offset + block.len() as u64;
                for missing_range in missing_ranges.overlapping(offset..end_offset) {
                    let (start, end) = (missing_range.start.max(offset), missing_range.end.min(end_offset));
                    content.fill_range(&block[(start - offset) as usize..(end - offset) as usize], start)?;
                }
                offset = end_offset;
            }
        }
        Ok(())
    }

    /// Deletes the edit with `id`, which must come from [`UnsavedEdit::id`].
    pub fn remove_edit(&self, id: &str) -> io::Result<()> {
        let edit_directory = self.directory.join(id);
        fs::remove_file(edit_directory.join(RECORD_FILE))?;
        fs::remove_dir_all(edit_directory)
    }
}

/// Returns `None` unless `entry` is the directory of an edit that the store lists.
fn find_record_path(entry: fs::DirEntry) -> Option<PathBuf> {
    // A provisional edit is locked before it has a record, and until it has none.
    Some(entry.path().join(RECORD_FILE)).filter(|path| path.exists() && !is_provisional(&entry.path()) && path.exists())
}

pub(crate) fn stream_content(content: Arc<EncryptedFile>, edit: &UnsavedEdit) -> Body {
    create_body(content, std::iter::once(0..edit.size).collect())
}

fn compute_checksum(edit: &UnsavedEdit, content: &EncryptedFile) -> io::Result<Vec<u8>> {
    let (missing_ranges, whole_range) = (RangeSet::from_iter(edit.missing_ranges.iter().cloned()), 0..edit.size);
    let mut context = digest::Context::new(&digest::SHA256);
    for block in split_into_blocks(missing_ranges.gaps(&whole_range)) {
        context.update(&content.read_range(block)?);
    }
    Ok(context.finish().as_ref().to_vec())
}

fn load_or_create_key(key_path: &Path) -> Result<SecretKey> {
    let directory = key_path.parent().context("the path has no parent directory")?;
    if !fs::exists(key_path)? {
        let mut key_file = tempfile::NamedTempFile::new_in(directory)?;
        key_file.write_all(SecretKey::generate().as_bytes())?;
        key_file.as_file().sync_all()?;
        match key_file.persist_noclobber(key_path) {
            Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => return Err(failure.error.into()),
            _ => File::open(directory)?.sync_all()?,
        }
    }
    let bytes = <[u8; 32]>::try_from(fs::read(key_path)?);
    Ok(SecretKey::from_bytes(bytes.map_err(|bytes| anyhow!("the key has {} bytes instead of 32", bytes.len()))?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_store(directory: &Path) -> UnsavedStore {
        let drive = Arc::new(meshdrive_client::HttpDrive::from_data_directory(directory).unwrap());
        UnsavedStore::open(directory.join("edits"), &directory.join("key"), drive, Duration::ZERO).unwrap()
    }

    fn create_edit(id: &str) -> UnsavedEdit {
        UnsavedEdit {
            id: id.to_owned(),
            path: "secret.txt".parse().unwrap(),
            size: 6,
            failed_ns: 0,
            reason: String::new(),
            base_etag: None,
            attributes: Attributes::default(),
            idempotency_key: String::new(),
            missing_ranges: Vec::new(),
            source: None,
            file_id: None,
            unit: None,
            failed_saves: FailedSaves::default(),
            is_interrupted: false,
            is_unreported: false,
            checksum: None,
            evidence: None,
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn files_that_format_2_kept_apart_form_units_and_a_journal_is_never_saved() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path());
        for (failed_ns, path) in (0..).zip(["a.db-journal", "a.db", "b.shp", "c.txt", "b.dbf", "c.txt"]) {
            let mut draft = Draft::new(tempfile::tempfile().unwrap(), 0);
            draft.set_size(6).unwrap();
            let edit = UnsavedEdit { path: path.parse().unwrap(), failed_ns, ..create_edit(&failed_ns.to_string()) };
            store.add_edit(edit, &draft).unwrap();
        }
        let units = store.list_units().unwrap();
        let list_paths = |unit: &Vec<UnsavedEdit>| Vec::from_iter(unit.iter().map(|edit| edit.path.as_str())).join(" ");
        assert_eq!(
            Vec::from_iter(units.iter().map(list_paths)),
            ["c.txt", "b.shp b.dbf", "c.txt", "a.db a.db-journal"]
        );
        let error = store.retry_unit(&units[3], crate::RetryBase::Original).await.unwrap_err();
        assert!(error.to_string().contains("one state of its database"), "{error}");
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn edits_have_no_plaintext_on_disk() {
        let directory = tempfile::tempdir().unwrap();
        let mut draft = Draft::new(tempfile::tempfile().unwrap(), 0);
        draft.write_at(b"secret", 0).unwrap();
        open_store(directory.path()).add_edit(create_edit("new"), &draft).unwrap();

        let store = open_store(directory.path());
        let edits = store.list_edits().unwrap();
        assert_eq!(edits.len(), 1);
        for edit in edits {
            let blocks: Vec<_> = store.read_content(&edit).await.unwrap().stream.try_collect().await.unwrap();
            assert_eq!((edit.path.as_str(), &blocks.concat()[..]), ("secret.txt", &b"secret"[..]));
            for entry in fs::read_dir(store.directory.join(&edit.id)).unwrap() {
                assert!(!String::from_utf8_lossy(&fs::read(entry.unwrap().path()).unwrap()).contains("secret"));
            }
        }
        let partial_edit = UnsavedEdit { missing_ranges: vec![0..1, 4..6], ..create_edit("new") };
        let blocks: Vec<_> = store.read_partial_content(&partial_edit).unwrap().stream.try_collect().await.unwrap();
        assert_eq!(blocks.concat(), b"\0ecr\0\0");
        fs::remove_file(directory.path().join("key")).unwrap();
        let damaged_edits = open_store(directory.path()).list_damaged_edits().unwrap();
        assert!(format!("{:#}", damaged_edits[0].1).contains("key file"));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn damaged_content_is_refused_and_a_damaged_record_hides_no_other_edit() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path());
        let mut draft = Draft::new(tempfile::tempfile().unwrap(), 0);
        draft.write_at(b"secret", 0).unwrap();
        for (id, file_name) in [("content", CONTENT_FILE), ("record", RECORD_FILE)] {
            store.add_edit(create_edit(id), &draft).unwrap();
            let path = store.directory.join(id).join(file_name);
            let mut bytes = fs::read(&path).unwrap();
            bytes[3] ^= 1;
            fs::write(path, bytes).unwrap();
        }
        assert_eq!(store.list_damaged_edits().unwrap()[0].0, "record");
        let error = store.retry_unit(&store.list_edits().unwrap(), crate::RetryBase::Original).await.unwrap_err();
        assert!(error.to_string().contains("is damaged"), "{error}");
    }
}
