//! The conditional headers of RFC 9110, section 13.
//!
//! `If-Modified-Since` is ignored: programs set a file's modification time, so an unchanged one proves nothing.

use std::time::{Duration, SystemTime};

use axum::http::{HeaderMap, HeaderValue, header};
use headers::{ETag, Header, HeaderMapExt, IfMatch, IfNoneMatch, IfUnmodifiedSince};
use meshdrive_core::interface::{DriveError, DriveResult, Etag, VersionInfo};

/// Checks the conditions of a write in place of `current`. Returns whether `If-Match` names its etag.
pub fn check_write_conditions(headers: &HeaderMap, current: Option<&VersionInfo>) -> DriveResult<bool> {
    // A repetition of a `.shp` stands for the version that it repeats.
    let base = headers.get(header::IF_MATCH).and_then(|value| value.to_str().ok()).map(Etag::from);
    let repeated = current.zip(base).filter(|(current, base)| current.etag.accepts_base(*base));
    let repeated = repeated.map(|(current, etag)| VersionInfo { etag, ..current.clone() });
    match check_conditions(headers, repeated.as_ref().or(current))? {
        true => Err(create_refusal(current)),
        false => Ok(parse_etags::<IfMatch>(headers)?.is_some_and(|etags| !etags.is_any())),
    }
}

/// Checks `If-Match` and `If-Unmodified-Since`. Returns whether `If-None-Match` covers `current`.
pub(crate) fn check_conditions(headers: &HeaderMap, current: Option<&VersionInfo>) -> DriveResult<bool> {
    let etag = current.and_then(|current| current.etag.to_string().parse::<ETag>().ok());
    let is_expected = match (parse_etags::<IfMatch>(headers)?, headers.typed_get::<IfUnmodifiedSince>().zip(current)) {
        (Some(etags), _) => etag.as_ref().is_some_and(|etag| etags.precondition_passes(etag)),
        (None, Some((date, current))) => {
            let modified_time = Duration::from_nanos(current.modified_ns.try_into().unwrap_or(0));
            date.precondition_passes(SystemTime::UNIX_EPOCH + modified_time)
        }
        (None, None) => true,
    };
    if !is_expected {
        return Err(create_refusal(current));
    }
    let etags = parse_etags::<IfNoneMatch>(headers)?;
    Ok(etags.zip(etag).is_some_and(|(etags, etag)| !etags.precondition_passes(&etag)))
}

fn create_refusal(current: Option<&VersionInfo>) -> DriveError {
    DriveError::StaleVersion(current.cloned().map(Box::new))
}

/// Parses a list of etags, after restoring the quotes that a shell removes from a single one.
fn parse_etags<H: Header>(headers: &HeaderMap) -> DriveResult<Option<H>> {
    let restore_quotes = |value: &HeaderValue| match value.as_bytes() {
        bytes if bytes == b"*" || bytes.contains(&b'"') => value.clone(),
        bytes => HeaderValue::from_bytes(&[b"\"", bytes, b"\""].concat()).unwrap_or_else(|_| value.clone()),
    };
    let name = H::name();
    let values: Vec<_> = headers.get_all(name).iter().map(restore_quotes).collect();
    let create_error =
        |_| DriveError::InvalidRequest(format!("invalid {name} {values:?}: expected * or a list of etags"));
    (!values.is_empty()).then(|| H::decode(&mut values.iter()).map_err(create_error)).transpose()
}
