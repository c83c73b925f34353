//! The names and marks of conflict copies. A copy keeps one member's content beside a file that has another's.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::path::MAX_NAME_BYTES;

/// The number of names that are tried for one copy.
pub const MAX_COPY_NUMBER: u32 = 99;
/// Begins the label of an edit that a synchronized directory could not save. The author and the time follow.
pub const REFUSED_EDIT_LABEL: &str = " (conflict by ";
/// Begins the label of a replaced version. Its number, `by` and its author follow.
const VERSION_LABEL: &str = " (version ";
/// Begins the label of an upload that the web page keeps beside an existing file.
const UPLOAD_LABEL: &str = " (copy by ";
/// A longer suffix after the last dot is treated as a part of the stem, which may be truncated.
const MAX_EXTENSION_BYTES: usize = 32;

/// Marks a file as a conflict copy, until it is renamed or deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Conflict {
    /// The name of the other file, in the same directory.
    pub original_name: String,
    /// The member whose content the copy keeps.
    pub member: String,
    /// The member whose content the other file had when the copy was made. In a write, the default is the writer.
    /// It is null in a reply if the copy's writer did not record it.
    pub other_member: Option<String>,
}

impl Conflict {
    /// Recognizes a copy without a mark by its `name`, which must have the label of a member that `is_member` accepts.
    ///
    /// Earlier releases stored no marks, and a program that saves a copy by rename drops its mark.
    pub fn parse_name(name: &str, is_member: impl Fn(&str) -> bool) -> Option<Self> {
        let end = name.rfind(')')?;
        let find_label = |prefix| Some((name[..end].rfind(prefix)?, prefix));
        let (start, prefix) =
            [VERSION_LABEL, REFUSED_EDIT_LABEL, UPLOAD_LABEL].into_iter().filter_map(find_label).max()?;
        let mut text = &name[start + prefix.len()..=end];
        if prefix == VERSION_LABEL {
            text = text.split_once(" by ").filter(|(version, _)| version.parse::<u64>().is_ok())?.1;
        }
        let member =
            text.rmatch_indices([' ', ',', ')']).map(|(index, _)| &text[..index]).find(|text| is_member(text))?;
        Some(Self {
            original_name: [&name[..start], &name[end + 1..]].concat(),
            member: member.to_owned(),
            other_member: None,
        })
    }
}

/// Returns the name of a copy of `member`'s `version` of the file `name`, such as `plan (version 7 by ana).dwg`.
///
/// `copy_number` starts at 1, and rises while the name is taken.
pub fn format_copy_name(name: &str, version: u64, member: &str, copy_number: u32) -> String {
    let number_suffix = if copy_number == 1 { String::new() } else { format!(", {copy_number}") };
    insert_label(name, &format!("{VERSION_LABEL}{version} by {member}{number_suffix})"))
}

/// Inserts `label` before the extension of `name`, and truncates the stem so that the result is a valid name.
pub fn insert_label(name: &str, label: &str) -> String {
    let dot_index = name.rfind('.').filter(|index| *index > 0 && name.len() - index <= MAX_EXTENSION_BYTES);
    let (stem, extension) = name.split_at(dot_index.unwrap_or(name.len()));
    let stem_length = stem.floor_char_boundary(MAX_NAME_BYTES.saturating_sub(label.len() + extension.len()));
    [&stem[..stem_length], label, extension].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn label_keeps_the_extension_and_the_length_limit() {
        for (name, expected) in [("plan", "plan (2)"), ("a.b.dwg", "a.b (2).dwg"), (".profile", ".profile (2)")] {
            assert_eq!(insert_label(name, " (2)"), expected);
        }
        assert_eq!(insert_label(&("ö".repeat(125) + ".dwg"), " (2)"), "ö".repeat(123) + " (2).dwg");
    }

    #[test]
    fn only_the_label_of_a_member_names_a_copy() {
        let parse_name = |name: &str| {
            let conflict = Conflict::parse_name(name, |member| ["ana", "ana (field)"].contains(&member))?;
            Some(format!("{}/{}", conflict.original_name, conflict.member))
        };
        for (name, expected) in [
            (&*format_copy_name("plan (a).dwg", 7, "ana", 1), "plan (a).dwg/ana"),
            (&format_copy_name("plan", 7, "ana (field)", 2), "plan/ana (field)"),
            ("a (conflict by ana 2026-01-02 0304).db-wal", "a.db-wal/ana"),
            ("a (version 2 by ben) (copy by ana).txt", "a (version 2 by ben).txt/ana"),
        ] {
            assert_eq!(parse_name(name).as_deref(), Some(expected), "{name}");
        }
        for name in
            ["plan", "plan (version 2)", "plan (version b by ana)", "plan (version 2 by Smith)", ") (copy by ana"]
        {
            assert_eq!(parse_name(name), None, "{name}");
        }
    }
}
