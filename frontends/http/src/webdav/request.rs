//! The parts of a request that every method uses, and the error type.

use std::net::SocketAddr;

use axum::extract::{ConnectInfo, FromRequest, Request};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, Method, StatusCode, Uri};
use meshdrive_client::wire::parse_header;
use meshdrive_core::interface::{Body, DriveError, DriveResult, Etag};
use meshdrive_core::path::DrivePath;

use crate::api::Upload;
use crate::webdav::base_store::Client;
use crate::webdav::errors::{DavError, DavResult};
use crate::webdav::if_header::IfHeader;
use crate::webdav::urls::{check_delimiters, decode_url, decode_url_path};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Depth {
    Zero,
    One,
    Infinity,
}

pub(crate) struct DavRequest {
    pub(crate) method: Method,
    pub(crate) path: DrivePath,
    pub(crate) headers: HeaderMap,
    pub(crate) client: Client,
    pub(crate) if_header: IfHeader,
}

pub(crate) async fn parse_request(request: Request) -> DavResult<(DavRequest, Body)> {
    let headers = request.headers().clone();
    if !request.method().is_safe() {
        check_delimiters(&request.uri().to_string())?;
    }
    let address = request.extensions().get::<ConnectInfo<SocketAddr>>().map(|ConnectInfo(address)| address.ip());
    let dav_request = DavRequest {
        method: request.method().clone(),
        path: decode_url_path(request.uri().path())?,
        client: Client::from_request(&headers, address),
        if_header: parse_header(&headers, &HeaderName::from_static("if"), "lists of conditions", IfHeader::parse_text)?
            .unwrap_or_default(),
        headers,
    };
    // macOS uploads in chunked encoding, and states the length in this header.
    let expected_length =
        dav_request.parse_header("x-expected-entity-length", "a byte count", |text| text.parse().ok())?;
    let Upload(body) = Upload::from_request(request, &()).await.map_err(|error| error.0)?;
    Ok((dav_request, Body { length: body.length.or(expected_length), ..body }))
}

impl DavRequest {
    pub(crate) fn parse_header<'a, T>(
        &'a self,
        name: &'static str,
        expected: &str,
        parse: impl FnOnce(&'a str) -> Option<T>,
    ) -> DriveResult<Option<T>> {
        parse_header(&self.headers, &HeaderName::from_static(name), expected, parse)
    }

    pub(crate) fn get_depth(&self) -> DriveResult<Depth> {
        let parse_depth = |text: &str| match text {
            "0" => Some(Depth::Zero),
            "1" => Some(Depth::One),
            _ => text.eq_ignore_ascii_case("infinity").then_some(Depth::Infinity),
        };
        Ok(self.parse_header("depth", "0, 1 or infinity", parse_depth)?.unwrap_or(Depth::Infinity))
    }

    /// Returns the path in `Destination`, which must be on this peer.
    pub(crate) fn get_destination(&self) -> DavResult<DrivePath> {
        let url = self.parse_header("destination", "a URL", Some)?;
        let url = url.ok_or(DriveError::InvalidRequest("the header Destination is missing".to_owned()))?;
        let values = ["host", "x-forwarded-host"].into_iter().flat_map(|name| self.headers.get_all(name));
        let mut hosts = values.flat_map(|value| value.to_str().unwrap_or_default().split(','));
        match url.parse::<Uri>() {
            Ok(uri) if uri.host().is_some() && !hosts.any(|host| is_url_on_host(&uri, host.trim())) => {
                Err(DavError::new(
                    StatusCode::BAD_GATEWAY,
                    format!("the Destination {url:?} is on another server than the request's Host or X-Forwarded-Host"),
                ))
            }
            _ => Ok(decode_url(url)?),
        }
    }

    /// Returns the newest version that an etag in the request's HTTP conditions names, or 0.
    pub(crate) fn get_min_version(&self) -> u64 {
        let values = ["if-match", "if-none-match", "if-range"].into_iter().flat_map(|name| self.headers.get_all(name));
        let etags = values.flat_map(|value| value.to_str().unwrap_or_default().split(','));
        etags.map(|etag| Etag::from(etag.trim().trim_start_matches("W/")).get_version()).max().unwrap_or(0)
    }

    /// Returns whether a `COPY` or `LOCK` includes the members of a directory.
    pub(crate) fn is_recursive(&self) -> DriveResult<bool> {
        match self.get_depth()? {
            Depth::One => Err(DriveError::InvalidRequest(format!("{} needs Depth 0 or infinity", self.method))),
            depth => Ok(depth == Depth::Infinity),
        }
    }
}

/// A proxy may remove the port from `host`, which then matches any.
fn is_url_on_host(url: &Uri, host: &str) -> bool {
    let port = url.port_u16().unwrap_or(if url.scheme_str() == Some("https") { 443 } else { 80 });
    host.parse::<Authority>().is_ok_and(|authority| {
        url.host().is_some_and(|name| name.eq_ignore_ascii_case(authority.host()))
            && authority.port_u16().is_none_or(|host_port| host_port == port)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_map_to_drive_paths() {
        for (url, expected) in [("/dav", ""), ("/dav/", ""), ("http://localhost:1/dav/a%20b/c/", "a b/c")] {
            assert_eq!(decode_url(url).unwrap().as_str(), expected);
        }
        for url in ["/", "/david", "/v1/files/a", "/dav/../v1", "/dav/a%2Fb", "/dav/a b", "/dav/a/#b", "/dav/a/?b"] {
            assert!(matches!(decode_url(url), Err(DriveError::InvalidRequest(_))), "{url}");
        }
    }
}
