//! The preconditions and attributes of a write, as request headers.

use std::time::Duration;

use meshdrive_core::conflicts::Conflict;
use meshdrive_core::entry::{ExtendedAttributes, MAX_EXTENDED_ATTRIBUTE_BYTES};
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{Attributes, BaseKind, DriveError, DriveResult, Etag, WriteOptions};
use reqwest::header::{HeaderMap, HeaderName, HeaderValue, IF_MATCH};
use utoipa::IntoParams;

/// The version that a read returns, or that deleted a file.
pub const VERSION_HEADER: HeaderName = HeaderName::from_static("meshdrive-version");
/// The version of the drive key that seals the version that a read returns.
pub const KEY_VERSION_HEADER: HeaderName = HeaderName::from_static("meshdrive-key-version");
/// The `file_id` of the version that a read returns.
pub const FILE_ID_HEADER: HeaderName = HeaderName::from_static("meshdrive-file-id");
/// The epoch of the lease that the client holds.
pub const LEASE_EPOCH_HEADER: HeaderName = HeaderName::from_static("meshdrive-lease-epoch");
const RELEASE_LEASE_HEADER: HeaderName = HeaderName::from_static("meshdrive-release-lease");
const PARENT_ID_HEADER: HeaderName = HeaderName::from_static("meshdrive-parent-id");
/// Modification time in nanoseconds since 1970.
pub const MODIFIED_HEADER: HeaderName = HeaderName::from_static("meshdrive-modified-ns");
const MODE_HEADER: HeaderName = HeaderName::from_static("meshdrive-mode");
const SYMLINK_HEADER: HeaderName = HeaderName::from_static("meshdrive-symlink");
const BASE_HEADER: HeaderName = HeaderName::from_static("meshdrive-base");
const CONFLICT_HEADER: HeaderName = HeaderName::from_static("meshdrive-conflict");
const EXTENDED_ATTRIBUTES_HEADER: HeaderName = HeaderName::from_static("meshdrive-extended-attributes");
const IDEMPOTENCY_KEY_HEADER: HeaderName = HeaderName::from_static("idempotency-key");

/// The permission bits with set-user-ID, set-group-ID and sticky.
const MAX_MODE: u32 = 0o7777;

/// The headers of a write.
#[derive(Clone, Debug, Default, PartialEq, Eq, IntoParams)]
#[into_params(parameter_in = Header)]
pub struct WriteHeaders {
    /// The etag of the version that the change is based on.
    #[param(rename = "If-Match", nullable = false)]
    pub base_etag: Option<Etag>,
    /// The epoch of the lease that the client holds.
    #[param(rename = "Meshdrive-Lease-Epoch", nullable = false)]
    pub lease_epoch: Option<u64>,
    /// Whether a successful save or deletion of a file also ends that lease.
    #[param(rename = "Meshdrive-Release-Lease", nullable = false)]
    pub releases_lease: Option<bool>,
    /// The `directory_id` of the directory that the path must be an entry of.
    #[param(rename = "Meshdrive-Parent-Id", value_type = Option<String>, nullable = false)]
    pub parent_id: Option<DirectoryId>,
    /// A retry with the same key, through any peer of the same member, returns the first result.
    #[param(rename = "Idempotency-Key", min_length = 1, nullable = false)]
    pub idempotency_key: Option<String>,
    /// Modification time in nanoseconds since 1970.
    #[param(rename = "Meshdrive-Modified-Ns", nullable = false)]
    pub modified_ns: Option<i64>,
    /// Unix permission bits, in octal.
    #[param(rename = "Meshdrive-Mode", value_type = Option<String>, pattern = "^[0-7]{1,4}$", nullable = false)]
    pub mode: Option<u32>,
    /// Whether the content is the target of a symbolic link.
    #[param(rename = "Meshdrive-Symlink", nullable = false)]
    pub symlink: Option<bool>,
    /// How the writer knew the base version. Default: `named` if the write has `If-Match`.
    #[param(rename = "Meshdrive-Base", nullable = false)]
    pub base: Option<BaseKind>,
    /// Marks the file as a conflict copy: a `Conflict` as JSON.
    #[param(rename = "Meshdrive-Conflict", value_type = Option<String>, nullable = false)]
    pub conflict: Option<Box<Conflict>>,
    /// Replaces all extended attributes: an `ExtendedAttributes` as JSON.
    #[param(rename = "Meshdrive-Extended-Attributes", value_type = Option<String>, nullable = false)]
    pub extended_attributes: Option<ExtendedAttributes>,
}

impl WriteHeaders {
    /// Parses the headers of a request.
    pub fn decode(headers: &HeaderMap) -> DriveResult<Self> {
        Ok(Self {
            base_etag: parse_header(headers, &IF_MATCH, "the etag of one version", parse_etag)?,
            lease_epoch: parse_header(headers, &LEASE_EPOCH_HEADER, "an unsigned integer", |text| text.parse().ok())?,
            releases_lease: parse_header(headers, &RELEASE_LEASE_HEADER, "true or false", |text| text.parse().ok())?,
            parent_id: parse_header(headers, &PARENT_ID_HEADER, "a directory ID", |text| text.parse().ok())?,
            idempotency_key: parse_header(headers, &IDEMPOTENCY_KEY_HEADER, "non-empty text", |text| {
                (!text.is_empty()).then(|| text.to_owned())
            })?,
            modified_ns: parse_header(headers, &MODIFIED_HEADER, "nanoseconds since 1970", |text| text.parse().ok())?,
            mode: parse_header(headers, &MODE_HEADER, "octal permission bits, such as 644", |text| {
                u32::from_str_radix(text, 8).ok().filter(|mode| *mode <= MAX_MODE)
            })?,
            symlink: parse_header(headers, &SYMLINK_HEADER, "true or false", |text| text.parse().ok())?,
            base: parse_header(headers, &BASE_HEADER, "named, inferred or doubtful", |text| {
                BaseKind::ALL.into_iter().find(|base| base.get_name().eq_ignore_ascii_case(text))
            })?,
            conflict: parse_header(headers, &CONFLICT_HEADER, "JSON with original_name and member", |text| {
                serde_json::from_str(text).ok()
            })?,
            extended_attributes: parse_header(
                headers,
                &EXTENDED_ATTRIBUTES_HEADER,
                &format!(
                    "a JSON object of hexadecimal values, with at most {MAX_EXTENDED_ATTRIBUTE_BYTES} bytes of names and values"
                ),
                |text| serde_json::from_str(text).ok(),
            )?,
        })
    }

    /// Returns the headers to send.
    pub fn encode(self) -> DriveResult<HeaderMap> {
        let values = [
            (IF_MATCH, self.base_etag.map(String::from)),
            (LEASE_EPOCH_HEADER, self.lease_epoch.map(|epoch| epoch.to_string())),
            (RELEASE_LEASE_HEADER, self.releases_lease.map(|releases_lease| releases_lease.to_string())),
            (PARENT_ID_HEADER, self.parent_id.map(|id| id.to_string())),
            (IDEMPOTENCY_KEY_HEADER, self.idempotency_key),
            (MODIFIED_HEADER, self.modified_ns.map(|time| time.to_string())),
            (MODE_HEADER, self.mode.map(|mode| format!("{mode:o}"))),
            (SYMLINK_HEADER, self.symlink.map(|symlink| symlink.to_string())),
            (BASE_HEADER, self.base.map(|base| base.get_name().to_owned())),
            (CONFLICT_HEADER, self.conflict.map(format_json_header)),
            (EXTENDED_ATTRIBUTES_HEADER, self.extended_attributes.map(format_json_header)),
        ];
        let mut headers = HeaderMap::new();
        for (name, text) in values {
            let Some(text) = text else { continue };
            let value = HeaderValue::from_bytes(text.as_bytes())
                .map_err(|_| DriveError::InvalidRequest(format!("invalid {name} {text:?}")))?;
            headers.insert(name, value);
        }
        Ok(headers)
    }

    /// Returns the options of the write, which may take `timeout`.
    pub fn into_options(self, timeout: Duration) -> WriteOptions {
        let Self {
            base_etag,
            lease_epoch,
            releases_lease,
            parent_id,
            idempotency_key,
            modified_ns,
            mode,
            symlink,
            base,
            conflict,
            extended_attributes,
        } = self;
        let attributes =
            Attributes { modified_ns, mode, symlink, base, conflict, extended_attributes, ..Attributes::default() };
        let releases_lease = releases_lease.unwrap_or(false);
        WriteOptions {
            base_etag,
            lease_epoch,
            releases_lease,
            parent_id,
            idempotency_key,
            attributes,
            timeout,
            must_create: false,
            replaced_entries: None,
            source_etag: None,
        }
    }
}

impl From<WriteOptions> for WriteHeaders {
    fn from(options: WriteOptions) -> Self {
        let WriteOptions { base_etag, lease_epoch, releases_lease, parent_id, idempotency_key, attributes, .. } =
            options;
        let Attributes { modified_ns, mode, symlink, base, conflict, extended_attributes, .. } = attributes;
        let releases_lease = releases_lease.then_some(true);
        Self {
            base_etag,
            lease_epoch,
            releases_lease,
            parent_id,
            idempotency_key,
            modified_ns,
            mode,
            symlink,
            base,
            conflict,
            extended_attributes,
        }
    }
}

/// JSON escapes every character that a header cannot have, except DEL.
fn format_json_header(value: impl serde::Serialize) -> String {
    serde_json::json!(value).to_string().replace('\x7f', "\\u007f")
}

/// Restores the quotes that a shell removes. `*` is refused, since it would overwrite a version that was never seen.
fn parse_etag(text: &str) -> Option<Etag> {
    (!matches!(text, "" | "*") && !text.starts_with("W/") && !text.contains(','))
        .then(|| format!("\"{}\"", text.trim_matches('"')).into())
}

/// Parses the header `name`, which may occur at most once. `expected` describes a valid value.
pub fn parse_header<'a, T>(
    headers: &'a HeaderMap,
    name: &HeaderName,
    expected: &str,
    parse: impl FnOnce(&'a str) -> Option<T>,
) -> DriveResult<Option<T>> {
    let mut values = headers.get_all(name).iter();
    let Some(value) = values.next() else { return Ok(None) };
    if values.next().is_some() {
        return Err(DriveError::InvalidRequest(format!("the header {name} occurs more than once")));
    }
    match str::from_utf8(value.as_bytes()).ok().and_then(parse) {
        None => Err(DriveError::InvalidRequest(format!("invalid {name} {value:?}: expected {expected}"))),
        parsed => Ok(parsed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoding_inverts_encoding() {
        let headers = WriteHeaders {
            base_etag: Some(Etag::new(1, [7; 8])),
            lease_epoch: Some(3),
            releases_lease: Some(true),
            parent_id: Some(DirectoryId::ROOT),
            idempotency_key: Some("clé".into()),
            modified_ns: Some(-1),
            mode: Some(0o755),
            symlink: Some(true),
            base: Some(BaseKind::Doubtful),
            conflict: Some(Box::new(Conflict {
                original_name: "é\n\x7f".into(),
                member: "ana".into(),
                other_member: None,
            })),
            extended_attributes: ExtendedAttributes::default().with_value("é\n\x7f", Some(vec![0, 255].into())).ok(),
        };
        assert_eq!(WriteHeaders::decode(&headers.clone().encode().unwrap()), Ok(headers));
    }

    #[test]
    fn invalid_values_are_rejected_by_name() {
        for (name, value) in
            [(IF_MATCH, "*"), (IF_MATCH, "\"a\", \"b\""), (LEASE_EPOCH_HEADER, "-1"), (MODE_HEADER, "10000")]
        {
            let error = WriteHeaders::decode(&HeaderMap::from_iter([(name.clone(), value.parse().unwrap())]));
            assert!(error.unwrap_err().to_string().contains(name.as_str()));
        }
    }
}
