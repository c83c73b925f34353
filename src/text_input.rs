//! Reading text that a user has saved or piped.

use std::io::Read;

use anyhow::{Context, Result, ensure};

/// Decodes UTF-8, or UTF-16 with a byte-order mark, which Windows PowerShell 5 writes. The mark is removed.
pub fn decode_text(bytes: &[u8]) -> Option<String> {
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(bytes);
    (!has_errors && !text.contains('\0')).then(|| text.into_owned())
}

/// Reads at most `max_bytes` of text from `reader`. Errors name it as `input_name`.
pub fn read_text(reader: impl Read, max_bytes: u64, input_name: &str) -> Result<String> {
    let mut bytes = Vec::new();
    reader.take(max_bytes + 1).read_to_end(&mut bytes).with_context(|| format!("cannot read {input_name}"))?;
    ensure!(bytes.len() as u64 <= max_bytes, "{input_name} is longer than {max_bytes} bytes");
    decode_text(&bytes).with_context(|| format!("{input_name} is neither UTF-8 nor UTF-16 with a byte-order mark"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn byte_order_mark_selects_the_encoding_and_other_input_is_named() {
        for bytes in [&b"k\xc3\xb6"[..], b"\xef\xbb\xbfk\xc3\xb6", b"\xff\xfek\0\xf6\0", b"\xfe\xff\0k\0\xf6"] {
            assert_eq!(read_text(bytes, 6, "the key").unwrap(), "kö");
        }
        for bytes in [&b"k\xf6"[..], b"k\0e\0", b"\xff\xfek"] {
            assert!(read_text(bytes, 6, "the key").unwrap_err().to_string().starts_with("the key is neither UTF-8"));
        }
        assert_eq!(read_text(&b"1234567"[..], 6, "the key").unwrap_err().to_string(), "the key is longer than 6 bytes");
    }
}
