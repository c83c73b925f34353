//! `PROPFIND`.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::response::Response;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use meshdrive_client::DirectoryPager;
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{
    Body, Consistency, DEFAULT_TIMEOUT, DirectoryEntry, DirectoryPage, Drive, DriveError, DriveResult, FileKind,
    PageRequest, ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;

use crate::webdav::WebDav;
use crate::webdav::conditions::read_newest_or_pinned;
use crate::webdav::errors::DavResult;
use crate::webdav::properties::{Properties, format_lease, format_response, insert_live_property};
use crate::webdav::rclone::check_spelling;
use crate::webdav::request::{DavRequest, Depth};
use crate::webdav::resource::Resource;
use crate::webdav::xml::{
    DAV, DECLARATION, ElementName, MULTISTATUS_END, MULTISTATUS_START, build_xml_response, find_child, parse_document,
    read_text,
};

const QUOTA_PROPERTIES: [&str; 2] = ["quota-available-bytes", "quota-used-bytes"];

enum PropertySelection {
    All,
    NamesOnly,
    Listed(Vec<ElementName>),
}

impl PropertySelection {
    fn parse_body(text: &str) -> DriveResult<Self> {
        if text.trim().is_empty() {
            return Ok(Self::All);
        }
        let document = parse_document(text, "propfind")?;
        Ok(match find_child(document.root_element(), "prop") {
            Some(list) => {
                Self::Listed(list.children().filter(|node| node.is_element()).map(ElementName::from_element).collect())
            }
            None if find_child(document.root_element(), "propname").is_some() => Self::NamesOnly,
            None => Self::All,
        })
    }

    fn select_properties(&self, mut properties: Properties) -> Vec<(StatusCode, String)> {
        match self {
            Self::All => properties.into_values().map(|element| (StatusCode::OK, element)).collect(),
            Self::NamesOnly => properties.keys().map(|name| (StatusCode::OK, name.format_element("", ""))).collect(),
            Self::Listed(names) => Vec::from_iter(names.iter().map(|name| match properties.remove(name) {
                Some(element) => (StatusCode::OK, element),
                None => (StatusCode::NOT_FOUND, name.format_element("", "")),
            })),
        }
    }
}

impl WebDav {
    /// Streams a listing. An error after its first page aborts the response, so no file ever looks deleted.
    pub(crate) async fn find_properties(self: Arc<Self>, request: DavRequest, body: Body) -> DavResult<Response> {
        let (selection, depth) = (PropertySelection::parse_body(&read_text(body).await?)?, request.get_depth()?);
        let path = request.path.clone();
        let options = self.build_read_options(&path);
        let info = read_newest_or_pinned(options, |options| self.drive.get_info(&path, options)).await;
        let info = info.inspect_err(|error| self.record_lookup_error(&request, error))?;
        check_spelling(&request, &Resource::new(&path, Some(info.clone())))?;
        if info.kind == FileKind::File {
            self.rclone_views.record_lookup(&request, &info);
        }
        let lists_members = info.kind == FileKind::Directory && depth != Depth::Zero;
        if lists_members && depth == Depth::Infinity {
            let body = format!(r#"{DECLARATION}<D:error xmlns:D="DAV:"><D:propfind-finite-depth/></D:error>"#);
            return Ok(build_xml_response(StatusCode::FORBIDDEN, body));
        }
        let start = format!("{DECLARATION}{MULTISTATUS_START}{}", self.describe_target(&path, info, &selection).await);
        if !lists_members {
            return Ok(build_xml_response(StatusCode::MULTI_STATUS, start + MULTISTATUS_END));
        }
        let mut pages = stream_pages(self.drive.clone(), path.clone(), options).boxed();
        let first_page = pages.try_next().await?;
        self.rclone_views.record_listing(&request, first_page.as_ref().is_none_or(Vec::is_empty));
        let entries =
            stream::iter(first_page.map(Ok)).chain(pages).map_ok(|page| stream::iter(page).map(Ok)).try_flatten();
        let responses = entries.map(move |entry: DriveResult<DirectoryEntry>| {
            let entry = entry?;
            let path = path.join(&entry.name)?;
            if let (FileKind::File, Some(size)) = (entry.kind, entry.size) {
                self.rclone_views.record_version(&request, &path, entry.etag.unwrap_or_default(), size);
            }
            Ok(format_response(&path, entry.kind, selection.select_properties(self.collect_properties(&path, &entry))))
        });
        let [start, end] = [start, MULTISTATUS_END.to_owned()].map(|text| stream::iter([Ok::<_, DriveError>(text)]));
        Ok(build_xml_response(
            StatusCode::MULTI_STATUS,
            axum::body::Body::from_stream(start.chain(responses).chain(end)),
        ))
    }

    async fn describe_target(&self, path: &DrivePath, info: VersionInfo, selection: &PropertySelection) -> String {
        let VersionInfo { kind, size, etag, modified_ns, .. } = info;
        let entry =
            DirectoryEntry { kind, size: Some(size), etag: Some(etag), modified_ns, ..DirectoryEntry::default() };
        let mut properties = self.collect_properties(path, &entry);
        let lock_discovery = ElementName::new(DAV, "lockdiscovery");
        let asks_for_locks = matches!(selection, PropertySelection::Listed(names) if names.contains(&lock_discovery));
        // This asks a quorum, so it is done only on request. An offline peer still answers with the other properties.
        if asks_for_locks
            && kind == FileKind::File
            && self.locks.list_locks(path).is_empty()
            && let Ok(Some(holder)) = self.drive.get_lease_holder(path, DEFAULT_TIMEOUT).await
        {
            insert_live_property(&mut properties, &lock_discovery.local_name, &format_lease(path, &holder));
        }
        // RFC 4331 keeps these out of `allprop`.
        let is_quota = |name: &ElementName| QUOTA_PROPERTIES.iter().any(|quota| *name == ElementName::new(DAV, quota));
        if matches!(selection, PropertySelection::Listed(names) if names.iter().any(is_quota))
            && let Ok(space) = self.drive.get_space().await
        {
            for (name, byte_count) in QUOTA_PROPERTIES.into_iter().zip([space.available_bytes, space.used_bytes]) {
                insert_live_property(&mut properties, name, &byte_count.to_string());
            }
        }
        format_response(path, kind, selection.select_properties(properties))
    }
}

/// Streams the pages of the directory at `path` that have entries.
fn stream_pages(
    drive: Arc<dyn Drive>,
    path: DrivePath,
    options: ReadOptions,
) -> impl Stream<Item = DriveResult<Vec<DirectoryEntry>>> {
    stream::try_unfold(DirectoryPager::default(), move |mut pager| {
        let (drive, path) = (drive.clone(), path.clone());
        async move {
            while let Some(request) = pager.get_request() {
                match list_page(&*drive, &path, request, options).await.map(|page| pager.take_entries(page)) {
                    Ok(Ok(entries)) if entries.is_empty() => {}
                    Ok(entries) => return Ok(Some((entries?, pager))),
                    Err(error) => pager.restart_after(error)?,
                }
            }
            Ok(None)
        }
    })
}

/// Describes each file as the version that a `GET` would return. Clients take a file without a size for an empty one.
async fn list_page(
    drive: &dyn Drive,
    path: &DrivePath,
    request: PageRequest,
    options: ReadOptions,
) -> DriveResult<DirectoryPage> {
    let lacks_size = |entry: &DirectoryEntry| entry.kind == FileKind::File && entry.size.is_none();
    let mut page = match drive.list_directory(path, request.clone(), options).await {
        // A client at a site without its uplink reaches that site's home through the root directory.
        Err(error @ DriveError::CatchingUp(_)) if path.is_root() => {
            let is_volume = |entry: &DirectoryEntry| {
                entry.directory_id.as_ref().and_then(|id| id.parse().ok()).is_some_and(DirectoryId::is_volume_root)
            };
            let options = ReadOptions { consistency: Consistency::Offline, ..options };
            let page = drive.list_directory(path, request.clone(), options).await.ok();
            page.filter(|page| request.cursor.is_some() || page.entries.iter().any(is_volume)).ok_or(error)?
        }
        result => result?,
    };
    if page.entries.iter().any(lacks_size) {
        let pinned_page = drive.list_directory(path, request, ReadOptions { prefer_pinned: true, ..options }).await?;
        for entry in page.entries.iter_mut().filter(|entry| lacks_size(entry)) {
            match pinned_page.entries.iter().find(|pinned| pinned.file_id == entry.file_id && pinned.available) {
                Some(pinned) => entry.clone_from(pinned),
                None => entry.size = entry.manifest_size,
            }
            if lacks_size(entry) {
                return Err(DriveError::Unavailable(format!("the size of {} is unknown", path.join(&entry.name)?)));
            }
        }
    }
    Ok(page)
}
