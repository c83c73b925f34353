//! Finds entries by name.

use std::str::FromStr;

use futures::{Stream, TryStreamExt, future};
use glob::{MatchOptions, Pattern};
use meshdrive_core::interface::{Drive, DriveError, ReadOptions};
use meshdrive_core::path::{DrivePath, fold_name};

use crate::trees::{ListingError, TreeEntry, list_tree};

/// Bounds the time of one match.
const MAX_PATTERN_BYTES: usize = 1024;

/// Text that a name contains, or a shell pattern for the whole name. Letter case is ignored.
///
/// A pattern with `/` is compared with as many of a path's last names.
#[derive(Clone, Debug)]
pub struct NamePattern {
    folded_text: String,
    /// `None` if the text is no valid shell pattern, such as `[draft`.
    glob: Option<Pattern>,
}

impl FromStr for NamePattern {
    type Err = DriveError;

    fn from_str(text: &str) -> Result<Self, DriveError> {
        if text.len() > MAX_PATTERN_BYTES {
            let detail = format!("the pattern has {} bytes; the limit is {MAX_PATTERN_BYTES}", text.len());
            return Err(DriveError::InvalidRequest(detail));
        }
        let folded_text = fold_name(text.trim_matches('/'));
        Ok(Self { glob: Pattern::new(&folded_text).ok(), folded_text })
    }
}

impl NamePattern {
    fn matches_path(&self, path: &DrivePath) -> bool {
        let path = path.fold();
        let separator = path.rmatch_indices('/').nth(self.folded_text.matches('/').count());
        let names = &path[separator.map_or(0, |(index, _)| index + 1)..];
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let matches_glob = |text| self.glob.as_ref().is_some_and(|glob| glob.matches_with(text, options));
        names.contains(&self.folded_text) || matches_glob(names) || matches_glob(&path)
    }
}

/// Streams the entries below `root` that match `pattern`.
pub fn search_tree(
    drive: &dyn Drive,
    root: DrivePath,
    pattern: NamePattern,
    options: ReadOptions,
) -> impl Stream<Item = Result<TreeEntry, ListingError>> {
    list_tree(drive, root, true, options).try_filter(move |entry| future::ready(pattern.matches_path(&entry.path)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pattern_is_a_substring_or_a_glob_of_the_last_names() {
        let path = "Jobs/North/Mätt [2].LAS".parse().unwrap();
        let matches = |text: &str| text.parse::<NamePattern>().unwrap().matches_path(&path);
        for text in ["MA\u{308}TT", "*.las", "m?tt*", "[2]", "tt [", "north/*.las", "jobs/**/*.las", "[lm]*"] {
            assert!(matches(text), "{text}");
        }
        for text in ["north", "*.la", "jobs/*.las", "j*"] {
            assert!(!matches(text), "{text}");
        }
    }
}
