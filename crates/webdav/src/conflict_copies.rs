//! Copies a colleague's version to a new file before a write that may not include it.

use meshdrive_core::path::MAX_NAME_BYTES;
use meshdrive_drive::{DriveError, DriveResult, ReadOptions, VersionInfo, WriteOptions};

use crate::WebDav;

/// The number of names that are tried for one copy.
const MAX_COPY_NUMBER: u32 = 9;
/// A longer suffix after the last dot is treated as a part of the stem, which may be truncated.
const MAX_EXTENSION_BYTES: usize = 32;

impl WebDav {
    /// Saves the version `info` as a new file in its directory. A repeated call adds no second copy.
    pub(crate) async fn create_conflict_copy(&self, info: &VersionInfo) -> DriveResult<()> {
        let (directory, name) = info.path.split_last().unwrap_or_default();
        let read_options = ReadOptions { version: Some(info.version), ..ReadOptions::default() };
        let reader = self.drive.open_file(&info.path, read_options).await?;
        let idempotency_key = Some(format!("conflict copy {}", info.etag));
        let options = WriteOptions { idempotency_key, ..WriteOptions::default() };
        for copy_number in 1..=MAX_COPY_NUMBER {
            let number_suffix = if copy_number == 1 { String::new() } else { format!(", {copy_number}") };
            let label = format!(" (version {} by {}{number_suffix})", info.version, info.member);
            match self.save_copy(&*reader, &directory.join(&insert_label(name, &label))?, options.clone()).await {
                Err(DriveError::PreconditionRequired(_) | DriveError::PathConflict(_)) => {}
                result => return result.map(drop),
            }
        }
        let detail = format!("version {} of {} has {MAX_COPY_NUMBER} conflict copies", info.version, info.path);
        Err(DriveError::PathConflict(detail))
    }
}

/// Inserts `label` before the extension of `name`, and truncates the stem so that the result is a valid name.
fn insert_label(name: &str, label: &str) -> String {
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
}
