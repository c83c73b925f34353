//! The properties of a resource, and their XML form in a multi-status response.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use html_escape::encode_text;
use jiff::Timestamp;
use meshdrive_core::environment::Table;
use meshdrive_core::interface::{DirectoryEntry, FileKind, LeaseHolder};
use meshdrive_core::path::DrivePath;
use tokio::time::Instant;

use crate::webdav::WebDav;
use crate::webdav::locks::{Lock, LockScope};
use crate::webdav::urls::encode_url_path;
use crate::webdav::xml::{DAV, ElementName};

/// Properties that clients have set. They stay on this peer.
pub(crate) const DEAD_PROPERTIES: Table = Table(113);
const WRITE_LOCK_TYPE: &str = "<D:locktype><D:write/></D:locktype>";

/// The XML element of each property.
pub(crate) type Properties = BTreeMap<ElementName, String>;

pub(crate) fn insert_live_property(properties: &mut Properties, local_name: &str, content_xml: &str) {
    let name = ElementName::new(DAV, local_name);
    properties.insert(name.clone(), name.format_element("", content_xml));
}

impl WebDav {
    pub(crate) fn load_dead_properties(&self, path: &DrivePath) -> Properties {
        self.dead_properties.get_row(path, &[]).unwrap_or_default()
    }

    pub(crate) fn store_dead_properties(&self, path: &DrivePath, properties: &Properties) {
        match properties.is_empty() {
            true => self.dead_properties.delete_row(path, &[]),
            false => self.dead_properties.put_row(path, &[], properties),
        }
    }

    /// Returns all properties of `entry`. A file that cannot be fetched now has no etag.
    pub(crate) fn collect_properties(&self, path: &DrivePath, entry: &DirectoryEntry) -> Properties {
        let is_file = entry.kind == FileKind::File;
        let format_lock_entry =
            |scope| format!("<D:lockentry><D:lockscope><D:{scope}/></D:lockscope>{WRITE_LOCK_TYPE}</D:lockentry>");
        let live_properties = [
            ("resourcetype", Some(if is_file { "" } else { "<D:collection/>" }.to_owned())),
            ("getcontentlength", entry.size.filter(|_| is_file).map(|size| size.to_string())),
            (
                "getetag",
                entry.etag.as_ref().filter(|_| is_file).map(|etag| encode_text(&etag.to_string()).into_owned()),
            ),
            ("getlastmodified", Some(format_http_date(entry.modified_ns))),
            ("supportedlock", Some(["exclusive", "shared"].map(format_lock_entry).concat())),
            ("lockdiscovery", Some(self.locks.list_locks(path).iter().map(|lock| format_lock(lock)).collect())),
        ];
        let mut properties = self.load_dead_properties(path);
        for (name, content) in live_properties {
            if let Some(content) = content {
                insert_live_property(&mut properties, name, &content);
            }
        }
        properties
    }
}

pub(crate) fn format_http_date(time_ns: i64) -> String {
    let time = Timestamp::from_nanosecond(time_ns.into()).expect("64-bit nanoseconds span the years 1677 to 2262");
    time.strftime("%a, %d %b %Y %H:%M:%S GMT").to_string()
}

/// Returns the `response` element of one resource, from the status and the XML element of each property.
pub(crate) fn format_response(
    path: &DrivePath,
    kind: FileKind,
    properties: impl IntoIterator<Item = (StatusCode, String)>,
) -> String {
    let mut elements_by_status: BTreeMap<StatusCode, String> = BTreeMap::new();
    for (status, element) in properties {
        elements_by_status.entry(status).or_default().push_str(&element);
    }
    let format_group = |(status, elements)| {
        format!("<D:propstat><D:prop>{elements}</D:prop><D:status>HTTP/1.1 {status}</D:status></D:propstat>")
    };
    let groups: String = elements_by_status.into_iter().map(format_group).collect();
    format!("<D:response><D:href>{}</D:href>{groups}</D:response>\n", encode_url_path(path, kind))
}

pub(crate) fn format_lock(lock: &Lock) -> String {
    let token_xml = format!("<D:locktoken><D:href>{}</D:href></D:locktoken>", lock.token);
    let scope = LockScope { path: lock.get_path(), ..lock.scope.clone() };
    format_active_lock(&scope, (lock.get_expiry_time() - Instant::now()).as_millis() as u64, &token_xml)
}

/// Describes a lease that was not acquired by a WebDAV lock of this peer, so that a program can show who holds it.
pub(crate) fn format_lease(path: &DrivePath, holder: &LeaseHolder) -> String {
    let owner_xml = format!("<D:owner>{} on {}</D:owner>", encode_text(&holder.member), encode_text(&holder.peer));
    let scope =
        LockScope { path: path.clone(), kind: FileKind::File, is_shared: false, is_recursive: false, owner_xml };
    format_active_lock(&scope, holder.remaining_ms, "")
}

fn format_active_lock(scope: &LockScope, remaining_ms: u64, token_xml: &str) -> String {
    format!(
        "<D:activelock><D:lockscope><D:{}/></D:lockscope>{WRITE_LOCK_TYPE}<D:depth>{}</D:depth>{}\
         <D:timeout>Second-{}</D:timeout>{token_xml}<D:lockroot><D:href>{}</D:href></D:lockroot></D:activelock>",
        if scope.is_shared { "shared" } else { "exclusive" },
        if scope.is_recursive { "infinity" } else { "0" },
        scope.owner_xml,
        remaining_ms.div_ceil(1000),
        encode_url_path(&scope.path, scope.kind),
    )
}
