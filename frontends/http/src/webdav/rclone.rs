//! Guards against the assumptions of rclone, which sends no condition with any request.
//!
//! | rclone assumes | Guard |
//! | --- | --- |
//! | Two spellings of a name are two files | [`check_spelling`] |
//! | A failed upload leaves a partial file, and a directory stays empty | [`RcloneViews::classify_deletion`] |
//! | A file does not change between its listing and the ranges of its download | [`WebDav::open_expected_version`] |

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue, header};
use meshdrive_core::interface::{DriveError, DriveResult, Etag, FileKind, FileReader, ReadOptions, VersionInfo};
use meshdrive_core::path::DrivePath;
use meshdrive_core::unicode::normalize_text;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::webdav::WebDav;
use crate::webdav::request::DavRequest;
use crate::webdav::resource::Resource;

/// At least this many views are kept, and at most twice as many.
const GENERATION_LENGTH: usize = 1 << 16;
/// rclone repeats a request for about 10 s, so an early one may belong to an upload that this process never received.
const STARTUP_PERIOD: Duration = Duration::from_secs(60);

/// The last thing that one user's rclone has done with one path.
#[derive(Clone)]
enum View {
    File,
    Directory {
        is_empty: bool,
    },
    /// If rclone receives the success, it then reads the file's properties.
    Upload {
        is_saved: bool,
    },
    /// The file was looked up in another Unicode form, so rclone may take it for two.
    Alias,
    /// The upload has failed, and its deletion was refused.
    FailedUpload,
}

/// The etag and the size that rclone last received for a file. An unfinished upload or an alias does not change them.
type ListedVersion = Option<(Etag, u64)>;
/// The version of a file that rclone has read last, and the highest offset at which a range of it has ended.
/// The end of the file counts as `u64::MAX`, which no range continues.
type OpenRange = Option<(Etag, u64)>;
type ViewTable = HashMap<[u8; 16], (View, ListedVersion, OpenRange)>;

/// What a `DELETE` may remove.
pub(crate) enum Deletion {
    Recursive,
    EmptyDirectory,
}

pub(crate) struct RcloneViews {
    start_time: Instant,
    /// The newer generation, then the older one.
    generations: Mutex<[ViewTable; 2]>,
}

impl RcloneViews {
    pub(crate) fn new() -> Self {
        Self { start_time: Instant::now(), generations: Mutex::default() }
    }

    fn get_view(&self, request: &DavRequest, path: &DrivePath) -> Option<View> {
        self.get_entry(request, path).map(|(view, ..)| view)
    }

    fn get_listed_version(&self, request: &DavRequest) -> ListedVersion {
        self.get_entry(request, &request.path).and_then(|(_, version, _)| version)
    }

    fn get_entry(&self, request: &DavRequest, path: &DrivePath) -> Option<(View, ListedVersion, OpenRange)> {
        let key = request.client.hash_path(path);
        self.generations.lock().iter().find_map(|views| views.get(&key).cloned())
    }

    fn set_view(&self, request: &DavRequest, path: &DrivePath, view: View, version: ListedVersion) {
        if request.client.is_rclone {
            let open_range = self.get_entry(request, path).and_then(|(.., open_range)| open_range);
            let [newer, older] = &mut *self.generations.lock();
            if newer.len() >= GENERATION_LENGTH {
                *older = std::mem::take(newer);
            }
            newer.insert(request.client.hash_path(path), (view, version, open_range));
        }
    }

    /// Records that the client is told of a version of the file at `path`. `etag` is empty if that is unavailable.
    pub(crate) fn record_version(&self, request: &DavRequest, path: &DrivePath, etag: Etag, size: u64) {
        if request.client.is_rclone {
            let view = match self.get_view(request, path) {
                // Another command, or a mount, may read the file or list its directory during an upload.
                Some(view @ View::Upload { is_saved }) if !is_saved || *path != request.path => view,
                _ => View::File,
            };
            self.set_view(request, path, view, Some((etag, size)));
        }
    }

    /// Records that the client receives content of `info`, in a response with `headers`.
    pub(crate) fn record_content(&self, request: &DavRequest, info: &VersionInfo, headers: &HeaderMap) {
        self.record_version(request, &request.path, info.etag, info.size);
        let range = headers.get(header::CONTENT_RANGE).and_then(|value| parse_content_range(value.to_str().ok()?));
        if let Some((.., open_range)) = self.generations.lock()[0].get_mut(&request.client.hash_path(&request.path)) {
            // The ranges of a parallel download arrive in any order.
            let earlier_end = open_range.take().filter(|(etag, _)| *etag == info.etag).map_or(0, |(_, end)| end);
            let end = range.map(|range| range.end).filter(|end| *end < info.size).unwrap_or(u64::MAX);
            *open_range = Some((info.etag, end.max(earlier_end)));
        }
    }

    /// Refuses a range of `info` that continues one of another version.
    ///
    /// A listing in between has changed the version. The request may also come from a new reader, so neither is certain.
    pub(crate) fn check_continuation(&self, request: &DavRequest, info: &VersionInfo) -> DriveResult<()> {
        let Some((.., Some((etag, offset)))) = self.get_entry(request, &request.path) else { return Ok(()) };
        let is_continuation = |range: &HeaderValue| range.as_bytes().starts_with(format!("bytes={offset}-").as_bytes());
        match etag != info.etag && request.headers.get(header::RANGE).is_some_and(is_continuation) {
            true => Err(DriveError::StaleVersion(Some(Box::new(info.clone())))),
            false => Ok(()),
        }
    }

    pub(crate) fn record_listing(&self, request: &DavRequest, is_empty: bool) {
        self.set_view(request, &request.path, View::Directory { is_empty }, None);
    }

    /// Records that the client has looked up the file `info`.
    pub(crate) fn record_lookup(&self, request: &DavRequest, info: &VersionInfo) {
        self.record_version(request, &request.path, info.etag, info.size);
        if !has_same_name(&request.path, &info.path)
            && matches!(self.get_view(request, &request.path), Some(View::File))
        {
            self.set_view(request, &request.path, View::Alias, self.get_listed_version(request));
        }
    }

    pub(crate) fn record_upload(&self, request: &DavRequest, is_saved: bool) {
        let version = self.get_listed_version(request).filter(|_| !is_saved);
        self.set_view(request, &request.path, View::Upload { is_saved }, version);
    }

    /// Refuses the `DELETE` that follows a failed upload, since `target` is then the last saved version.
    pub(crate) fn classify_deletion(&self, request: &DavRequest, target: &Resource) -> DriveResult<Deletion> {
        let reason = match self.get_view(request, &request.path) {
            _ if !request.client.is_rclone => return Ok(Deletion::Recursive),
            Some(View::Directory { is_empty: true }) if target.is_directory() => return Ok(Deletion::EmptyDirectory),
            Some(View::Alias) => "it is the same file under two Unicode forms of its name",
            Some(View::Upload { .. }) => {
                self.set_view(request, &request.path, View::FailedUpload, self.get_listed_version(request));
                "an upload has failed, and left no partial file"
            }
            None if self.start_time.elapsed() < STARTUP_PERIOD => "it was not listed since the peer started",
            _ => return Ok(Deletion::Recursive),
        };
        Err(DriveError::PathConflict(format!("{} is not deleted: {reason}", target.path)))
    }
}

impl WebDav {
    /// Returns the version to which a `Range` without a condition refers, unless `newest` can answer the request.
    pub(crate) async fn open_expected_version(
        &self,
        request: &DavRequest,
        newest: &Resource,
    ) -> DriveResult<Option<Arc<dyn FileReader>>> {
        let Some(range) = request.headers.get(header::RANGE) else { return Ok(None) };
        if !request.client.is_rclone || request.get_min_version() > 0 {
            return Ok(None);
        }
        let (info, is_first_range) = (newest.get_existing()?, range.as_bytes().starts_with(b"bytes=0-"));
        let expected_etag = match self.rclone_views.get_listed_version(request) {
            Some((etag, size)) if size == info.size && etag == Etag::NONE => None,
            Some((etag, _)) => Some(etag),
            _ if is_first_range && ends_with_file(range.as_bytes(), info.size) => None,
            _ => self.load_bases(request, newest).bases.program.get_last_etag().map(|etag| etag.as_str().into()),
        };
        let Some(expected_etag) = expected_etag.filter(|etag| *etag != info.etag) else { return Ok(None) };
        let options = ReadOptions {
            version: Some(expected_etag.get_version()).filter(|version| *version > 0),
            ..ReadOptions::default()
        };
        match self.drive.open_file(&request.path, options).await {
            Ok(reader) if reader.get_info().etag == expected_etag => Ok(Some(reader)),
            Ok(_) | Err(DriveError::NotFound { .. }) => Err(DriveError::StaleVersion(Some(Box::new(info.clone())))),
            Err(error) => Err(error),
        }
    }
}

/// Parses a header such as `bytes 0-1/4`.
fn parse_content_range(text: &str) -> Option<Range<u64>> {
    let (first, last) = text.strip_prefix("bytes ")?.split_once('/')?.0.split_once('-')?;
    Some(first.parse().ok()?..last.parse::<u64>().ok()? + 1)
}

/// Returns whether the `Range` header `range` includes the last byte of a file of `size` bytes.
fn ends_with_file(range: &[u8], size: u64) -> bool {
    let range = String::from_utf8_lossy(range);
    range.rsplit('-').next().and_then(|last| last.parse::<u64>().ok()).is_none_or(|last| last.saturating_add(1) >= size)
}

/// Hides `resource` from rclone if the request spells its path differently than the drive, and refuses to write there.
///
/// rclone would otherwise copy or move a file onto itself, and then delete the "other" one.
pub(crate) fn check_spelling(request: &DavRequest, resource: &Resource) -> DriveResult<()> {
    let Some(info) = resource.info.as_ref().filter(|_| request.client.is_rclone) else { return Ok(()) };
    // rclone's listings ignore Unicode normalization, so it may name an existing entry in either form.
    let is_lookup = resource.path == request.path && !matches!(request.method.as_str(), "PUT" | "MKCOL");
    let is_file_read = info.kind == FileKind::File && request.method != "DELETE";
    let is_same_name = !is_lookup || is_file_read || has_same_name(&resource.path, &info.path);
    if is_same_name && normalize_text(resource.path.as_str()) == normalize_text(info.path.as_str()) {
        return Ok(());
    }
    let detail = format!("the drive ignores letter case, and spells {} as {}", resource.path, info.path);
    Err(if is_lookup { DriveError::NotFound { detail, version: None } } else { DriveError::PathConflict(detail) })
}

fn has_same_name(path: &DrivePath, other: &DrivePath) -> bool {
    path.iterate_names().next_back() == other.iterate_names().next_back()
}
