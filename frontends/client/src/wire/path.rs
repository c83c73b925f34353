//! Drive paths in URLs.

use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::path::DrivePath;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

/// Everything but the unreserved characters of RFC 3986.
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// Percent-encodes one segment of a URL path.
pub fn encode_segment(name: &str) -> String {
    utf8_percent_encode(name, RESERVED).to_string()
}

/// Percent-encodes each name of `path`.
pub fn encode_path(path: &DrivePath) -> String {
    path.iterate_names().map(encode_segment).collect::<Vec<_>>().join("/")
}

/// The inverse of [`encode_path`].
pub fn decode_path(encoded: &str) -> DriveResult<DrivePath> {
    let create_error = |reason: &str| DriveError::InvalidRequest(format!("invalid path: {reason}"));
    for escape in encoded.split('%').skip(1) {
        match escape.as_bytes() {
            [b'2', b'f' | b'F', ..] => return Err(create_error("a name cannot contain an encoded \"/\" (%2F)")),
            [high, low, ..] if high.is_ascii_hexdigit() && low.is_ascii_hexdigit() => {}
            _ => return Err(create_error("\"%\" must be followed by two hexadecimal digits")),
        }
    }
    let decoded = percent_decode_str(encoded).decode_utf8().map_err(|_| create_error("it is not UTF-8"))?;
    Ok(decoded.parse()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoding_inverts_encoding() {
        let path: DrivePath = "a b+c/100%2F?#\\\"é\n.las".parse().unwrap();
        assert_eq!(decode_path(&encode_path(&path)), Ok(path));
    }

    #[test]
    fn invalid_encodings_are_rejected() {
        for encoded in ["a%2Fb", "a%2fb", "%ff", "a%00", "a/%2e%2e/b", "a//b", "a/", "50%", "%zz"] {
            assert!(matches!(decode_path(encoded), Err(DriveError::InvalidRequest(_))), "{encoded}");
        }
    }
}
