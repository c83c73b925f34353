//! The rule that decides a save.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{Body, Drive, DriveError, DriveResult, Etag, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::comparison::{Ancestry, infer_ancestry};
use super::database_rows::has_all_row_changes;
use super::versions::VersionSource;
use super::{ConflictCopy, FileBases, parse_etag_version};
use crate::lock_files::is_lock_file;
use crate::sqlite_files::is_other_lineage;

/// The largest content that is compared with the versions on which it may rest.
const MAX_COMPARED_BYTES: u64 = 8 << 20;
/// A version that another program read before the user's last save is considered for this many versions.
const MAX_SUPERSEDED_DISTANCE: u64 = 16;

/// The judgement of a save that is not refused. The default value needs no conflict copy.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// The version that the save displaces.
    displaced: Option<VersionInfo>,
    /// Older content on which the edit may rest. The new content must show that it does not.
    possible_etags: Vec<String>,
    /// Older content on which the edit is presumed not to rest, unless the new content shows that it does.
    unlikely_etags: Vec<String>,
    /// The one of `unlikely_etags` that the saving program saved last without reading the file since.
    programs_etag: Option<String>,
    /// The one of `unlikely_etags` that the user saved last.
    users_etag: Option<String>,
    /// Whether the user has read the file since that save.
    has_user_read: bool,
    /// Whether the saving program has loaded `displaced` as a document.
    is_loaded: bool,
}

impl FileBases {
    /// Judges a save that replaces `current`, or that creates the file at `path` if that is `None`.
    ///
    /// Fails with [`DriveError::StaleVersion`] if the edit rests on older content. A creation is never refused, since the
    /// program may have removed the original already. Without older versions to consider, it makes no request for a replacement.
    pub async fn judge_save(
        &self,
        drive: &dyn Drive,
        path: &DrivePath,
        current: Option<&VersionInfo>,
        timeout: Duration,
    ) -> DriveResult<Verdict> {
        if is_backup(path) && !self.program.has_read || current.is_none() && (is_lock_file(path) || is_temporary(path))
        {
            return Ok(Verdict::default());
        }
        let source = VersionSource { drive, path, timeout };
        let known_etags = || self.iterate_etags().chain(&self.user.superseded_etag);
        let displaced = match current {
            // Whoever removed the file may be an editor that has not written it again yet.
            None if known_etags().next().is_some() => {
                // An earlier program of the user removed a temporary file, and a colleague has used the name since.
                let is_other_file = |removed: &VersionInfo| {
                    self.program.iterate_etags().chain(&self.program.removed_etag).next().is_none()
                        && self.user.removed_etag.as_ref().is_some_and(|own_etag| {
                            *own_etag != removed.etag.to_string()
                                && known_etags().all(|etag| parse_etag_version(etag) <= parse_etag_version(own_etag))
                        })
                };
                let is_displaced = |removed: &VersionInfo| {
                    known_etags().any(|etag| *etag != removed.etag.to_string()) && !is_other_file(removed)
                };
                source.find_removed_version().await?.filter(is_displaced)
            }
            _ => current.cloned(),
        };
        let Some(displaced) = displaced else { return Ok(Verdict::default()) };
        let older_etags = self.list_older_etags(source, &displaced).await;
        let is_stale = self.is_stale(|etag| !older_etags.contains(etag));
        if is_stale && current.is_some() {
            return Err(DriveError::StaleVersion(Some(Box::new(displaced))));
        }
        // A program that removes a file and creates it again is stale only through what was read.
        let is_stale = is_stale && (self.user.has_read || self.program.held_etag.is_some());
        let (possible_etags, mut unlikely_etags): (Vec<_>, Vec<_>) = older_etags
            .into_iter()
            .partition(|etag| is_stale || self.user.has_read_version(etag) || self.program.has_read_version(etag));
        let is_recent = |etag: &String| {
            parse_etag_version(etag).is_some_and(|version| version + MAX_SUPERSEDED_DISTANCE >= displaced.version)
        };
        unlikely_etags.extend(self.user.superseded_etag.clone().filter(is_recent));
        let is_replacement = current.is_some() || self.user.removed_etag.as_ref() == Some(&displaced.etag.to_string());
        Ok(Verdict {
            programs_etag: self
                .program
                .held_etag
                .clone()
                .filter(|_| current.is_some() && self.program.read_etags.is_empty()),
            users_etag: self
                .user
                .held_etag
                .clone()
                .filter(|_| is_replacement && !is_temporary(path) && !is_lock_file(path)),
            has_user_read: !self.user.read_etags.is_empty(),
            ..Verdict::new(displaced, possible_etags, unlikely_etags)
        })
    }

    /// Judges changes by a program that has read `current` under its lease. It may have read only a header, and then
    /// written an older copy over the rest.
    pub fn judge_update(&self, current: &VersionInfo) -> Verdict {
        let first_own_version =
            self.user.own_changes.as_ref().filter(|(_, last_etag)| *last_etag == current.etag.to_string());
        let end_version =
            first_own_version.and_then(|(first_etag, _)| parse_etag_version(first_etag)).unwrap_or(current.version);
        let etags: BTreeSet<_> =
            self.iterate_etags().filter(|etag| parse_etag_version(etag) < Some(end_version)).collect();
        Verdict::new(current.clone(), Vec::new(), etags.into_iter().cloned().collect())
    }

    /// Fails if [`Self::judge_save`] would refuse to replace `current`. It makes no request if the etags decide.
    pub async fn check_replacement(
        &self,
        drive: &dyn Drive,
        current: &VersionInfo,
        timeout: Duration,
    ) -> DriveResult<()> {
        if self.is_stale(|etag| *etag == current.etag.to_string()) {
            self.judge_save(drive, &current.path, Some(current), timeout).await?;
        }
        Ok(())
    }

    /// As [`Self::check_replacement`], for a program that deletes `current` or renames it away. One that does not know
    /// the file, such as `rm`, is not refused: the user's reads are judged if a file is created there again.
    pub async fn check_removal(&self, drive: &dyn Drive, current: &VersionInfo, timeout: Duration) -> DriveResult<()> {
        match self.program.iterate_etags().next() {
            Some(_) => self.check_replacement(drive, current, timeout).await,
            None => Ok(()),
        }
    }

    /// Returns whether an edit by the user may rest on older content than that of `current`.
    pub async fn has_older_base(&self, drive: &dyn Drive, current: &VersionInfo, timeout: Duration) -> bool {
        let older_etags = self.list_older_etags(VersionSource { drive, path: &current.path, timeout }, current).await;
        self.is_stale(|etag| !older_etags.contains(etag))
            || older_etags.iter().any(|etag| self.user.has_read_version(etag))
    }

    fn iterate_etags(&self) -> impl Iterator<Item = &String> {
        self.program.iterate_etags().chain(self.user.iterate_etags())
    }

    /// Returns the known etags that lack a colleague's change, or for which the history cannot be read.
    async fn list_older_etags(&self, source: VersionSource<'_>, current: &VersionInfo) -> Vec<String> {
        let etags: BTreeSet<&String> = self.iterate_etags().filter(|etag| **etag != current.etag.to_string()).collect();
        let mut own_changes = self.user.own_changes.as_ref().filter(|_| !etags.is_empty());
        if let Some((_, last_etag)) = own_changes
            && source.has_same_content(last_etag, current).await != Ok(true)
        {
            own_changes = None;
        }
        let mut older_etags = Vec::new();
        for etag in etags {
            if is_current_content(source, etag, current, own_changes).await != Ok(true) {
                older_etags.push(etag.clone());
            }
        }
        older_etags
    }
}

/// An editor replaces its backup file without reading it, and cannot save the original if that fails.
fn is_backup(path: &DrivePath) -> bool {
    let folded_path = path.fold();
    folded_path.ends_with('~') || folded_path.ends_with(".bak")
}

/// GDAL uses the same temporary names for each save of a file, whoever saves it.
fn is_temporary(path: &DrivePath) -> bool {
    let name = path.iterate_names().last().unwrap_or_default().to_lowercase();
    name.ends_with(".tmp") || name.ends_with(".ogr_bak") || name.contains("_ogr_tmp.")
}

/// Returns whether no colleague has changed the content since `etag`. `own_changes` end in the content of `current`.
async fn is_current_content(
    source: VersionSource<'_>,
    etag: &str,
    current: &VersionInfo,
    own_changes: Option<&(String, String)>,
) -> DriveResult<bool> {
    if let Some((first_etag, last_etag)) = own_changes {
        if (parse_etag_version(first_etag)..=parse_etag_version(last_etag)).contains(&parse_etag_version(etag)) {
            return Ok(true);
        }
        if let Some(first) = source.find_version(first_etag).await?
            && source.has_same_content(etag, &first).await?
        {
            return Ok(true);
        }
    }
    source.has_same_content(etag, current).await
}

impl Verdict {
    /// Judges a save that replaces `displaced`, for a front end that knows by itself on which older versions the edit
    /// may rest. The new content must rule out `possible_etags`, and must not point to one of `unlikely_etags`.
    pub fn new(displaced: VersionInfo, possible_etags: Vec<String>, unlikely_etags: Vec<String>) -> Self {
        Self { displaced: Some(displaced), possible_etags, unlikely_etags, ..Self::default() }
    }

    /// Adds the evidence that the saving program has loaded the version with `etag` as a document, and not merely read it.
    ///
    /// If that is the displaced version, the edit is presumed to rest on it, and may rewrite the colleague's changes.
    pub fn record_load(&mut self, etag: Etag) {
        if self.displaced.as_ref().is_some_and(|displaced| displaced.etag == etag) {
            self.unlikely_etags.append(&mut self.possible_etags);
            self.is_loaded = true;
        }
    }

    /// Adds the evidence that the user has read only a part of the displaced version, and in another program.
    pub fn record_partial_read(&mut self) {
        self.has_user_read = false;
    }

    /// Returns whether the user has read both the displaced content and an older one since their last save.
    pub fn is_ambiguous(&self) -> bool {
        !self.possible_etags.is_empty()
    }

    /// Returns the copy that must be saved with the file at `path`, if any.
    ///
    /// `body` is the whole new content. Up to 8 MiB of it may be buffered, and it still yields the same bytes.
    pub async fn plan_conflict_copy(
        &self,
        drive: &dyn Drive,
        path: &DrivePath,
        body: &mut Body,
        timeout: Duration,
    ) -> DriveResult<Option<ConflictCopy>> {
        let has_older_content = self.is_ambiguous() || !self.unlikely_etags.is_empty();
        let Some(displaced) = self.displaced.as_ref().filter(|_| has_older_content) else { return Ok(None) };
        let source = VersionSource { drive, path, timeout };
        let contents = match peek_body(body, timeout).await? {
            Some(new_content) => {
                read_content(source, &displaced.etag.to_string()).await.map(|content| (content, new_content))
            }
            None => None,
        };
        // A shell writes a file again that another program has read. An editor that has stayed open does the same, and
        // only in text can the comparison tell them apart.
        let is_text = |(newest, edited): &(Bytes, Bytes)| {
            [newest, edited].iter().all(|bytes| str::from_utf8(bytes).is_ok() && !bytes.contains(&0))
        };
        let users_etag = self.users_etag.as_ref().filter(|_| !self.has_user_read);
        let uncomparable_etag =
            self.programs_etag.as_ref().or(users_etag).filter(|_| !contents.as_ref().is_some_and(is_text));
        for etag in self.possible_etags.iter().chain(&self.unlikely_etags) {
            let is_conflict = match compare_with_version(source, etag, contents.clone()).await {
                Some(Ancestry::Newest) => false,
                Some(Ancestry::Older) => true,
                Some(Ancestry::Either) => !self.is_loaded,
                None if self.possible_etags.contains(etag) || uncomparable_etag == Some(etag) => true,
                None => users_etag == Some(etag) && is_extended_version(source, etag, contents.as_ref()).await,
            };
            if is_conflict {
                return ConflictCopy::plan(source, displaced).await.map(Some);
            }
        }
        Ok(None)
    }
}

/// Returns the bytes of `body` unless they exceed [`MAX_COMPARED_BYTES`], and puts back what it has read.
async fn peek_body(body: &mut Body, timeout: Duration) -> DriveResult<Option<Bytes>> {
    let (mut buffer, mut is_complete) = (Vec::new(), false);
    while !is_complete && body.length.unwrap_or(0).max(buffer.len() as u64) <= MAX_COMPARED_BYTES {
        let create_error = |_| DriveError::Unavailable(format!("no byte of the new content arrived for {timeout:?}"));
        match tokio::time::timeout(timeout, body.stream.try_next()).await.map_err(create_error)?? {
            Some(bytes) => buffer.extend_from_slice(&bytes),
            None => is_complete = true,
        }
    }
    let bytes = Bytes::from(buffer);
    let remainder = std::mem::replace(&mut body.stream, stream::empty().boxed());
    let remainder = stream::iter((!is_complete).then_some(remainder)).flatten();
    body.stream = stream::iter([Ok(bytes.clone())]).chain(remainder).boxed();
    Ok(is_complete.then_some(bytes))
}

/// `contents` are the displaced and the new one. Returns `None` if they prove nothing, or if one is missing.
async fn compare_with_version(
    source: VersionSource<'_>,
    older_etag: &str,
    contents: Option<(Bytes, Bytes)>,
) -> Option<Ancestry> {
    let (newest, edited) = contents?;
    let older = read_content(source, older_etag).await?;
    let compare_contents = move || {
        if has_all_row_changes(&older, &newest, &edited) {
            return Some(Ancestry::Newest);
        }
        let is_older_database = || is_other_lineage(&older, &newest, &edited).then_some(Ancestry::Older);
        infer_ancestry(&older, &newest, &edited).or_else(is_older_database)
    };
    tokio::task::spawn_blocking(compare_contents).await.ok()?
}

/// Returns whether the first of `contents` is the version with `older_etag` with added lines. A colleague has then edited
/// that version, and not generated the file again.
async fn is_extended_version(source: VersionSource<'_>, older_etag: &str, contents: Option<&(Bytes, Bytes)>) -> bool {
    let Some(((newest, _), older)) = contents.zip(read_content(source, older_etag).await) else { return false };
    let is_line_end = |byte: &u8| *byte == b'\n';
    let mut newest_lines = newest.split_inclusive(is_line_end);
    let mut older_lines = older.split_inclusive(is_line_end);
    (1..newest.len()).contains(&older.len())
        && (newest.starts_with(&older) || older_lines.all(|line| newest_lines.any(|newest_line| newest_line == line)))
}

async fn read_content(source: VersionSource<'_>, etag: &str) -> Option<Bytes> {
    let version = source.find_version(etag).await.ok()?.filter(|version| version.size <= MAX_COMPARED_BYTES)?;
    source.read_bytes(&version, 0, version.size).await.ok().map(Bytes::from)
}
