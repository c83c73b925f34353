//! Reads XML request bodies, and builds XML responses.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use html_escape::{encode_double_quoted_attribute, encode_text};
use meshdrive_core::interface::{Body, DriveError, DriveResult};
use roxmltree::{Document, NS_XML_URI, Node, ParsingOptions};
use serde::{Deserialize, Serialize};

pub(crate) const MULTISTATUS_START: &str = r#"<D:multistatus xmlns:D="DAV:">"#;

pub(crate) const MULTISTATUS_END: &str = "</D:multistatus>";

pub(crate) const DAV: &str = "DAV:";
pub(crate) const DECLARATION: &str = r#"<?xml version="1.0" encoding="utf-8"?>"#;
pub(crate) const MAX_XML_BYTES: usize = 64 << 10;
/// Also bounds the nesting, and so the recursion of the parser and of `serialize_element`.
const MAX_NODE_COUNT: u32 = 512;

pub(crate) async fn read_text(mut body: Body) -> DriveResult<String> {
    let mut bytes = Vec::new();
    while let Some(part) = body.stream.try_next().await? {
        bytes.extend_from_slice(&part);
        if bytes.len() > MAX_XML_BYTES {
            return Err(DriveError::TooLarge(format!("the XML body exceeds {MAX_XML_BYTES} bytes")));
        }
    }
    String::from_utf8(bytes).map_err(|error| DriveError::InvalidRequest(format!("the XML body is not UTF-8: {error}")))
}

/// Parses a document whose root is the `DAV:` element `root_name`. A DTD is refused.
pub(crate) fn parse_document<'a>(text: &'a str, root_name: &str) -> DriveResult<Document<'a>> {
    let options = ParsingOptions { nodes_limit: MAX_NODE_COUNT, ..ParsingOptions::default() };
    let has_empty_binding =
        |node: Node| node.namespaces().any(|binding| binding.name().is_some() && binding.uri().is_empty());
    match Document::parse_with_options(text, options) {
        Ok(document) if document.descendants().any(has_empty_binding) => {
            Err(DriveError::InvalidRequest("the XML body binds a prefix to an empty namespace".to_owned()))
        }
        Ok(document) if document.root_element().has_tag_name((DAV, root_name)) => Ok(document),
        Ok(_) => Err(DriveError::InvalidRequest(format!("the root of the XML body is not DAV:{root_name}"))),
        Err(error) => Err(DriveError::InvalidRequest(format!("invalid XML body: {error}"))),
    }
}

pub(crate) fn find_child<'a>(parent: Node<'a, 'a>, name: &str) -> Option<Node<'a, 'a>> {
    parent.children().find(|child| child.has_tag_name((DAV, name)))
}

/// The expanded name of an element.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ElementName {
    pub(crate) namespace: String,
    pub(crate) local_name: String,
}

impl ElementName {
    pub(crate) fn new(namespace: &str, local_name: &str) -> Self {
        Self { namespace: namespace.to_owned(), local_name: local_name.to_owned() }
    }

    pub(crate) fn from_element(element: Node) -> Self {
        Self::new(element.tag_name().namespace().unwrap_or_default(), element.tag_name().name())
    }

    /// Returns the element with this name. It is valid in any document that binds the prefix `D` to `DAV:`.
    pub(crate) fn format_element(&self, attributes_xml: &str, content_xml: &str) -> String {
        let (name, namespace) = (&self.local_name, encode_double_quoted_attribute(&self.namespace));
        match &*namespace {
            DAV => format!("<D:{name}{attributes_xml}>{content_xml}</D:{name}>"),
            _ => format!(r#"<{name} xmlns="{namespace}"{attributes_xml}>{content_xml}</{name}>"#),
        }
    }
}

/// Serializes `element` with the namespace declarations that it inherits.
pub(crate) fn serialize_element(element: Node) -> String {
    let attributes = element.attributes().enumerate().map(|(index, attribute)| {
        let (name, value) = (attribute.name(), encode_double_quoted_attribute(attribute.value()));
        match attribute.namespace().map(encode_double_quoted_attribute).as_deref() {
            None => format!(r#" {name}="{value}""#),
            Some(NS_XML_URI) => format!(r#" xml:{name}="{value}""#),
            Some(namespace) => format!(r#" xmlns:a{index}="{namespace}" a{index}:{name}="{value}""#),
        }
    });
    let children = element.children().filter_map(|child| match child.is_element() {
        true => Some(serialize_element(child)),
        false => child.text().filter(|_| child.is_text()).map(|text| encode_text(text).into_owned()),
    });
    ElementName::from_element(element).format_element(&String::from_iter(attributes), &String::from_iter(children))
}

pub(crate) fn build_xml_response(status: StatusCode, body: impl Into<axum::body::Body>) -> Response {
    (status, [(header::CONTENT_TYPE, "application/xml; charset=utf-8")], body.into()).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serialized_element_keeps_inherited_namespaces_and_escapes_text() {
        let text = "\u{feff}<prop xmlns='DAV:' xmlns:x='urn:&quot;'><x:a x:b='1'><!--c-->&lt;<href/></x:a></prop>";
        let document = parse_document(text, "prop").unwrap();
        assert_eq!(
            serialize_element(document.root_element().first_child().unwrap()),
            r#"<a xmlns="urn:&quot;" xmlns:a0="urn:&quot;" a0:b="1">&lt;<D:href></D:href></a>"#
        );
    }

    #[test]
    fn deep_nesting_and_entities_are_refused() {
        let nest_elements = |depth| format!("<a xmlns='DAV:'>{}{}</a>", "<a>".repeat(depth), "</a>".repeat(depth));
        let deepest_text = nest_elements(MAX_NODE_COUNT as usize - 2);
        assert!(serialize_element(parse_document(&deepest_text, "a").unwrap().root_element()).starts_with("<D:a>"));
        for text in [&nest_elements(9000), "<!DOCTYPE a [<!ENTITY e 'x'>]><a xmlns='DAV:'>&e;</a>"] {
            assert!(matches!(parse_document(text, "a"), Err(DriveError::InvalidRequest(_))));
        }
    }
}
