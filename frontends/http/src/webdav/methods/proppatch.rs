//! `PROPPATCH`.

use axum::http::StatusCode;
use axum::response::Response;
use jiff::fmt::rfc2822::DateTimeParser;
use meshdrive_core::interface::{Attributes, Body, DriveError, DriveResult, WriteOptions};
use roxmltree::Node;

use crate::webdav::WebDav;
use crate::webdav::errors::DavResult;
use crate::webdav::properties::format_response;
use crate::webdav::request::DavRequest;
use crate::webdav::resource::Resource;
use crate::webdav::xml::{
    DAV, DECLARATION, ElementName, MAX_XML_BYTES, MULTISTATUS_END, MULTISTATUS_START, build_xml_response, find_child,
    parse_document, read_text, serialize_element,
};

const MICROSOFT: &str = "urn:schemas-microsoft-com:";

enum Change {
    SetModifiedTime(i64),
    SetDeadProperty(String),
    RemoveDeadProperty,
    Refuse(StatusCode),
}

impl WebDav {
    /// Applies all changes or none.
    pub(crate) async fn patch_properties(&self, request: &DavRequest, body: Body) -> DavResult<Response> {
        let changes = parse_changes(&read_text(body).await?)?;
        let target = self.find_target(request).await?;
        let kind = target.get_existing()?.kind;
        self.check_writable(request, &target).await?;
        let is_refused = changes.iter().any(|(_, change)| matches!(change, Change::Refuse(_)));
        if !is_refused {
            self.apply_changes(request, &target, &changes).await?;
        }
        let results = changes.iter().map(|(name, change)| {
            let status = match change {
                Change::Refuse(status) => *status,
                _ if is_refused => StatusCode::FAILED_DEPENDENCY,
                _ => StatusCode::OK,
            };
            (status, name.format_element("", ""))
        });
        let response_xml = format_response(&target.path, kind, results);
        let body = format!("{DECLARATION}{MULTISTATUS_START}{response_xml}{MULTISTATUS_END}");
        Ok(build_xml_response(StatusCode::MULTI_STATUS, body))
    }

    async fn apply_changes(
        &self,
        request: &DavRequest,
        target: &Resource,
        changes: &[(ElementName, Change)],
    ) -> DriveResult<()> {
        let (mut properties, mut attributes) = (self.load_dead_properties(&target.path), Attributes::default());
        for (name, change) in changes {
            match change {
                Change::SetModifiedTime(time_ns) => attributes.modified_ns = Some(*time_ns),
                Change::SetDeadProperty(element) => drop(properties.insert(name.clone(), element.clone())),
                Change::RemoveDeadProperty => drop(properties.remove(name)),
                Change::Refuse(_) => {}
            }
        }
        if properties.values().map(String::len).sum::<usize>() > MAX_XML_BYTES {
            return Err(DriveError::TooLarge(format!("the properties of one path exceed {MAX_XML_BYTES} bytes")));
        }
        if attributes.modified_ns.is_some() {
            let options = WriteOptions { attributes, ..self.create_write_options(request, target) };
            let saved = self.drive.set_attributes(&target.path, options).await?;
            if let Some(replaced) = target.info.as_ref().filter(|_| !target.is_directory()) {
                self.record_change(request, &saved, |bases| {
                    bases.record_own_change(&replaced.etag.to_string(), &saved.etag.to_string())
                })
                .await;
            }
        }
        self.store_dead_properties(&target.path, &properties);
        self.dead_properties.sync_rows().await
    }
}

fn parse_changes(text: &str) -> DriveResult<Vec<(ElementName, Change)>> {
    let document = parse_document(text, "propertyupdate")?;
    let mut changes = Vec::new();
    for instruction in document.root_element().children() {
        let is_removal = instruction.has_tag_name((DAV, "remove"));
        let list = find_child(instruction, "prop").filter(|_| is_removal || instruction.has_tag_name((DAV, "set")));
        for element in list.iter().flat_map(Node::children).filter(Node::is_element) {
            changes.push((ElementName::from_element(element), classify_change(element, is_removal)));
        }
    }
    Ok(changes)
}

fn classify_change(element: Node, is_removal: bool) -> Change {
    match (element.tag_name().namespace().unwrap_or_default(), element.tag_name().name()) {
        (DAV, "getlastmodified") | (MICROSOFT, "Win32LastModifiedTime") if !is_removal => {
            let time = DateTimeParser::new().parse_timestamp(element.text().unwrap_or_default().trim());
            let time_ns = time.ok().and_then(|time| time.as_nanosecond().try_into().ok());
            time_ns.map_or(Change::Refuse(StatusCode::CONFLICT), Change::SetModifiedTime)
        }
        (DAV, name) if !matches!(name, "displayname" | "getcontentlanguage") => Change::Refuse(StatusCode::FORBIDDEN),
        _ if is_removal => Change::RemoveDeadProperty,
        _ => Change::SetDeadProperty(serialize_element(element)),
    }
}
