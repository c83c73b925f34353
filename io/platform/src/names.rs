//! The one-to-one mapping between names on the drive and local names.
//!
//! On Unix it is the identity. On Windows a forbidden name is percent-encoded: `a:b.txt` becomes `a%3Ab.txt`. The drive
//! may have a file `a%3Ab.txt` too, so the encoding of an escaped name is escaped in turn, as `a%253Ab.txt`. Every other
//! name, such as `50%20off.txt`, stays as it is.

use std::ffi::OsStr;

use percent_encoding::{percent_decode_str, percent_encode_byte};

/// Returns the local name for the valid drive name `name`. It is one path component, and never a device or a stream.
pub fn escape_name(name: &str) -> String {
    if cfg!(windows) { escape_windows_name(name) } else { name.to_owned() }
}

/// The inverse of [`escape_name`]. Returns `None` if `local_name` is not Unicode, or is forbidden on this system.
pub fn unescape_name(local_name: &OsStr) -> Option<String> {
    let local_name = local_name.to_str()?;
    if cfg!(windows) { unescape_windows_name(local_name) } else { Some(local_name.to_owned()) }
}

fn escape_windows_name(name: &str) -> String {
    if needs_escape(name) { encode_name(name) } else { name.to_owned() }
}

fn unescape_windows_name(local_name: &str) -> Option<String> {
    let name = decode_name(local_name).filter(|name| needs_escape(name));
    name.or_else(|| (!is_forbidden(local_name)).then(|| local_name.to_owned()))
}

fn needs_escape(name: &str) -> bool {
    is_forbidden(name) || decode_name(name).is_some_and(|shorter_name| needs_escape(&shorter_name))
}

fn is_forbidden(name: &str) -> bool {
    name.char_indices().any(|(index, character)| is_forbidden_at(name, index, character))
}

fn is_forbidden_at(name: &str, index: usize, character: char) -> bool {
    match character {
        '\0'..='\x1f' | '<' | '>' | ':' | '"' | '\\' | '|' | '?' | '*' => true,
        '.' | ' ' => index + 1 == name.len(),
        '~' => is_short_alias(name),
        _ => index == 0 && is_device(name),
    }
}

fn is_device(name: &str) -> bool {
    let stem = name.split('.').next().unwrap_or(name).trim_end_matches(' ').to_ascii_uppercase();
    match stem.strip_prefix("COM").or(stem.strip_prefix("LPT")) {
        Some(number) => matches!(number.parse(), Ok('0'..='9' | '¹' | '²' | '³')),
        None => matches!(stem.as_str(), "CON" | "PRN" | "AUX" | "NUL" | "CONIN$" | "CONOUT$"),
    }
}

/// Returns whether `name` has the form `SURVEY~1.DWG`, under which Windows opens a file with another, longer name.
fn is_short_alias(name: &str) -> bool {
    let (stem, extension) = name.split_once('.').unwrap_or((name, ""));
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    stem.chars().count() <= 8
        && extension.chars().count() <= 3
        && stem.rsplit_once('~').is_some_and(|(_, suffix)| is_number(suffix))
}

fn encode_name(name: &str) -> String {
    let encode_character = |(index, character): (usize, char)| {
        if character == '%' || is_forbidden_at(name, index, character) {
            percent_encode_byte(character as u8)
        } else {
            &name[index..index + character.len_utf8()]
        }
    };
    name.char_indices().map(encode_character).collect()
}

/// Returns the shorter name whose encoding is `encoded_name`. Windows takes `%3a` and `%3A` for the same name.
fn decode_name(encoded_name: &str) -> Option<String> {
    let name = percent_decode_str(encoded_name).decode_utf8().ok()?;
    let is_encoding = name.len() < encoded_name.len()
        && !matches!(&*name, "." | "..")
        && !name.contains('\0')
        && encode_name(&name).eq_ignore_ascii_case(encoded_name);
    is_encoding.then(|| name.into_owned())
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn only_forbidden_names_and_their_encodings_are_escaped() {
        for (name, expected) in [
            ("a:b.txt", "a%3Ab.txt"),
            ("a%3Ab.txt", "a%253Ab.txt"),
            (r"..\..\x", "..%5C..%5Cx"),
            ("50%?", "50%25%3F"),
            ("dot.", "dot%2E"),
            ("space ", "space%20"),
            ("con .tar.gz", "%63on .tar.gz"),
            ("LPT²", "%4CPT²"),
            ("MESHDR~1", "MESHDR%7E1"),
        ] {
            assert_eq!(escape_windows_name(name), expected);
            assert_eq!(unescape_windows_name(expected).as_deref(), Some(name));
        }
        for name in ["Plan.DWG", "50%20off.txt", "100%", "%25", "%2E", "COM10", "console", "~$a.docx", "Malmö：1"] {
            assert_eq!(escape_windows_name(name), name);
        }
    }

    #[test]
    fn mapping_is_one_to_one_for_all_short_names() {
        let tokens = ["", "a", ":", ".", " ", "%", "25", "3A", "3a", "2E", "00", "nul", "6Eul", "~1", "7E1"];
        let append_tokens =
            |names: Vec<String>, _| names.iter().flat_map(|name| tokens.map(|token| name.clone() + token)).collect();
        let mut names_by_local_name = HashMap::new();
        let is_valid = |name: &String| !matches!(name.as_str(), "" | "." | "..") && !name.contains(['/', '\0']);
        for name in (0..4).fold(vec![String::new()], append_tokens).into_iter().filter(is_valid) {
            let local_name = escape_windows_name(&name);
            assert!(!is_forbidden(&local_name), "{name:?} became {local_name:?}");
            assert_eq!(unescape_windows_name(&local_name).as_ref(), Some(&name));
            let other_name = names_by_local_name.entry(local_name.to_lowercase()).or_insert(name.clone());
            assert!(other_name.eq_ignore_ascii_case(&name), "{name:?} collides with {other_name:?}");
            match unescape_windows_name(&name) {
                Some(decoded) => {
                    assert!(is_valid(&decoded) && escape_windows_name(&decoded).eq_ignore_ascii_case(&name))
                }
                None => assert!(is_forbidden(&name)),
            }
        }
    }

    #[test]
    fn fuzz_windows_name() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let name = String::from_utf8_lossy(bytes);
            if !matches!(&*name, "" | "." | "..") && !name.contains(['/', '\0']) && name.len() <= 255 {
                let local_name = escape_windows_name(&name);
                assert!(!is_forbidden(&local_name));
                assert_eq!(unescape_windows_name(&local_name).as_deref(), Some(&*name));
            }
        });
    }
}
