//! `LOCK` and `UNLOCK`.

use std::time::Duration;

use axum::body::Bytes;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use meshdrive_core::interface::{Body, DriveError, DriveResult, FileKind, WriteOptions};

use crate::webdav::WebDav;
use crate::webdav::errors::{DavError, DavResult};
use crate::webdav::locks::{Lock, LockScope};
use crate::webdav::properties::format_lock;
use crate::webdav::request::DavRequest;
use crate::webdav::resource::Resource;
use crate::webdav::xml::{DECLARATION, build_xml_response, find_child, parse_document, read_text, serialize_element};

/// A program that crashes blocks its file for at most this long. Clients refresh their locks.
const MAX_LOCK_SECONDS: u64 = 600;
const MAX_OWNER_BYTES: usize = 4096;

impl WebDav {
    pub(crate) async fn lock_resource(&self, request: &DavRequest, body: Body) -> DavResult<Response> {
        let (text, timeout) = (read_text(body).await?, parse_timeout(request)?);
        if text.trim().is_empty() {
            return self.refresh_lock(request, timeout);
        }
        let target = self.find_target(request).await?;
        let scope = parse_scope(request, &target, &text)?;
        if target.info.is_none() {
            self.check_writable(request, &target).await?;
        }
        let lock = self.locks.create_lock(scope, timeout).await?;
        // If the request fails or is cancelled from here on, the client never learns the token.
        let lock = scopeguard::guard(lock, |lock| lock.set_timeout(Duration::ZERO));
        let status = if target.is_directory() { StatusCode::OK } else { self.open_locked_file(request, &lock).await? };
        let lock = scopeguard::ScopeGuard::into_inner(lock);
        Ok(([("lock-token", format!("<{}>", lock.token))], build_lock_response(status, &lock)).into_response())
    }

    /// Creates the file if it is missing, as RFC 4918 requires. It is looked up again, now that nobody else can write.
    async fn open_locked_file(&self, request: &DavRequest, lock: &Lock) -> DavResult<StatusCode> {
        let file = self.find_resource(&request.path).await?;
        let Some(info) = &file.info else {
            let options = WriteOptions { lease_epoch: lock.get_lease_epoch(), ..WriteOptions::default() };
            self.save_body(request, &file, Bytes::new().into(), options).await?;
            return Ok(StatusCode::CREATED);
        };
        // The locked version becomes the base only if the client has none from an earlier name.
        self.load_traced_bases(request, &file).await?;
        self.record_change(request, info, |bases| bases.record_lock(&info.etag.to_string())).await;
        Ok(StatusCode::OK)
    }

    fn refresh_lock(&self, request: &DavRequest, timeout: Duration) -> DavResult<Response> {
        let Some(lock) = self.locks.find_lock(&request.path, |token| request.if_header.contains_token(token)) else {
            return Err(DavError::new(StatusCode::PRECONDITION_FAILED, "the If header names no lock of this path"));
        };
        lock.set_timeout(timeout);
        Ok(build_lock_response(StatusCode::OK, &lock))
    }

    pub(crate) async fn unlock_resource(&self, request: &DavRequest) -> DavResult<Response> {
        let token = request.parse_header("lock-token", "<TOKEN>", |text| text.strip_prefix('<')?.strip_suffix('>'))?;
        let token = token.ok_or(DriveError::InvalidRequest("the header Lock-Token is missing".to_owned()))?;
        let Some(lock) = self.locks.find_lock(&request.path, |other| other == token) else {
            return Err(DavError::new(StatusCode::CONFLICT, format!("/{} has no lock {token}", request.path)));
        };
        self.locks.remove_lock(&lock).await;
        let file_id = lock.lease.as_ref().map(|lease| lease.file_id);
        self.bases.update_bases(&request.client, &lock.get_path(), file_id, |known| known.bases.record_unlock());
        Ok(StatusCode::NO_CONTENT.into_response())
    }
}

/// The header is only the client's preference, so a value other than `Second-N` selects the maximum.
fn parse_timeout(request: &DavRequest) -> DriveResult<Duration> {
    let text = request.parse_header("timeout", "Second-N or Infinite", Some)?;
    let seconds = text.and_then(|text| text.split(',').next()?.split_once('-')?.1.trim().parse().ok());
    Ok(Duration::from_secs(seconds.unwrap_or(MAX_LOCK_SECONDS).clamp(1, MAX_LOCK_SECONDS)))
}

fn parse_scope(request: &DavRequest, target: &Resource, text: &str) -> DriveResult<LockScope> {
    let document = parse_document(text, "lockinfo")?;
    let root = document.root_element();
    let has_element = |parent, name| find_child(root, parent).and_then(|parent| find_child(parent, name)).is_some();
    let is_shared = has_element("lockscope", "shared");
    if !has_element("locktype", "write") || is_shared == has_element("lockscope", "exclusive") {
        return Err(DriveError::InvalidRequest(
            "lockinfo must describe a shared or an exclusive write lock".to_owned(),
        ));
    }
    let owner_xml = find_child(root, "owner").map(serialize_element).unwrap_or_default();
    if owner_xml.len() > MAX_OWNER_BYTES {
        return Err(DriveError::TooLarge(format!("the owner element exceeds {MAX_OWNER_BYTES} bytes")));
    }
    let kind = if target.is_directory() { FileKind::Directory } else { FileKind::File };
    Ok(LockScope { path: target.path.clone(), kind, is_shared, is_recursive: request.is_recursive()?, owner_xml })
}

fn build_lock_response(status: StatusCode, lock: &Lock) -> Response {
    let lock_xml = format_lock(lock);
    let body = format!(r#"{DECLARATION}<D:prop xmlns:D="DAV:"><D:lockdiscovery>{lock_xml}</D:lockdiscovery></D:prop>"#);
    build_xml_response(status, body)
}
