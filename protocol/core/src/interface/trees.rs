//! The queries of whole trees, and their results.

use std::fmt;
use std::ops::AddAssign;
use std::str::FromStr;

use glob::{MatchOptions, Pattern};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::interface::{DirectoryEntry, DriveError, DriveResult, FileId, VersionInfo};
use crate::path::{DrivePath, fold_name};

/// Bounds the time of one match.
const MAX_PATTERN_BYTES: usize = 1024;

/// A directory entry with its full path.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct TreeEntry {
    /// The path from the drive's root.
    #[serde(deserialize_with = "DrivePath::deserialize_unbounded")]
    pub path: DrivePath,
    /// The entry.
    #[serde(flatten)]
    pub entry: DirectoryEntry,
}

impl TreeEntry {
    /// Fails unless this is an entry of the directory `parent_id`. A listing by path returns those of another directory
    /// if a move has replaced it.
    pub fn check_parent(&self, parent_id: &str) -> DriveResult<()> {
        if self.entry.file_id.get_directory().to_string() == parent_id {
            return Ok(());
        }
        let (parent, _) = self.path.split_last().unwrap_or_default();
        Err(DriveError::PathConflict(format!("another directory replaced /{parent} while its tree was listed")))
    }
}

/// Text that a name contains, or a shell pattern for the whole name. Letter case is ignored.
///
/// A pattern with `/` is compared with as many of a path's last names. The default matches every name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NamePattern {
    text: String,
    folded_text: String,
    separator_count: usize,
    /// `None` if the text has no wildcard, or is no valid shell pattern, such as `[draft`.
    glob: Option<Pattern>,
}

impl TryFrom<String> for NamePattern {
    type Error = DriveError;

    fn try_from(text: String) -> DriveResult<Self> {
        if text.len() > MAX_PATTERN_BYTES {
            let detail = format!("the pattern has {} bytes; the limit is {MAX_PATTERN_BYTES}", text.len());
            return Err(DriveError::InvalidRequest(detail));
        }
        let folded_text = fold_name(text.trim_matches('/'));
        let glob = Pattern::new(&folded_text).ok().filter(|_| folded_text.contains(['*', '?', '[']));
        Ok(Self { text, glob, separator_count: folded_text.matches('/').count(), folded_text })
    }
}

impl FromStr for NamePattern {
    type Err = DriveError;

    fn from_str(text: &str) -> DriveResult<Self> {
        text.to_owned().try_into()
    }
}

impl From<NamePattern> for String {
    fn from(pattern: NamePattern) -> Self {
        pattern.text
    }
}

impl NamePattern {
    /// Returns whether the pattern matches `path`, which is the result of [`DrivePath::fold`].
    pub fn matches_folded_path(&self, path: &str) -> bool {
        let separator = path.rmatch_indices('/').nth(self.separator_count);
        let names = &path[separator.map_or(0, |(index, _)| index + 1)..];
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let matches_glob = |text| self.glob.as_ref().is_some_and(|glob| glob.matches_with(text, options));
        names.contains(&self.folded_text) || matches_glob(names) || matches_glob(path)
    }
}

/// Selects entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NameFilter {
    /// What their names match.
    pub pattern: NamePattern,
    /// Whether they must be conflict copies.
    pub is_conflict: bool,
}

impl From<NamePattern> for NameFilter {
    fn from(pattern: NamePattern) -> Self {
        Self { pattern, is_conflict: false }
    }
}

impl NameFilter {
    /// Returns whether this filter selects `listed`.
    pub fn matches_entry(&self, listed: &TreeEntry) -> bool {
        (!self.is_conflict || listed.entry.conflict.is_some()) && self.pattern.matches_folded_path(&listed.path.fold())
    }
}

/// The entries that match a pattern.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct SearchResult {
    /// In no order.
    pub entries: Vec<TreeEntry>,
    /// Whether more than `limit` entries match.
    pub truncated: bool,
    /// Selects the next page. It is null on the last one, and if no catalog has answered.
    pub next_cursor: Option<String>,
    /// The volumes whose contents are missing, because their homes are unreachable.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub omitted_volumes: Vec<DrivePath>,
}

/// Selects versions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChangeFilter {
    /// The member who saved them, in any letter case.
    pub member: Option<String>,
    /// The earliest time of a save, in nanoseconds since 1970.
    pub since_ns: Option<i64>,
    /// Selects only the changes that follow this one in a list.
    pub cursor: Option<ChangeCursor>,
}

impl ChangeFilter {
    /// Returns whether this filter selects `info`.
    pub fn matches_version(&self, info: &VersionInfo) -> bool {
        self.is_recent(info.saved_ns)
            && self.cursor.is_none_or(|cursor| ChangeCursor::from(info) < cursor)
            && self.matches_member(&info.member)
    }

    /// Returns whether this filter can select a version that the member `name` has saved.
    pub fn matches_member(&self, name: &str) -> bool {
        self.member.as_ref().is_none_or(|member| member.to_lowercase() == name.to_lowercase())
    }

    /// Returns whether this filter can select a version that was saved at `saved_ns`.
    pub fn is_recent(&self, saved_ns: i64) -> bool {
        self.since_ns.is_none_or(|since_ns| saved_ns >= since_ns)
    }
}

/// The position of a version in a list of changes, which is ordered by descending positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangeCursor {
    /// The time of the save. The parts of a file set have one.
    pub saved_ns: i64,
    /// The file.
    pub file_id: FileId,
    /// Its version.
    pub version: u64,
}

impl From<&VersionInfo> for ChangeCursor {
    fn from(&VersionInfo { saved_ns, file_id, version, .. }: &VersionInfo) -> Self {
        Self { saved_ns, file_id, version }
    }
}

impl fmt::Display for ChangeCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}_{}_{}", self.saved_ns, self.file_id, self.version)
    }
}

impl FromStr for ChangeCursor {
    type Err = DriveError;

    fn from_str(text: &str) -> DriveResult<Self> {
        let parse_fields = || {
            let [saved_ns, file_id, version] = Vec::from_iter(text.split('_'))[..] else { return None };
            Some(Self {
                saved_ns: saved_ns.parse().ok()?,
                file_id: file_id.parse().ok()?,
                version: version.parse().ok()?,
            })
        };
        parse_fields().ok_or_else(|| DriveError::InvalidRequest(format!("cursor {text:?} is not from an earlier page")))
    }
}

/// The changes below a directory.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct ChangeList {
    /// Newest first.
    pub versions: Vec<VersionInfo>,
    /// Whether there are more than `limit` changes.
    pub truncated: bool,
    /// Selects the next page; null on the last one.
    pub next_cursor: Option<String>,
    /// The volumes whose contents are missing, because their homes are unreachable.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub omitted_volumes: Vec<DrivePath>,
}

/// The totals of some files, in bytes before compression and replication.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// The files that exist.
    pub file_count: u64,
    /// The directories that exist.
    pub directory_count: u64,
    /// The sizes of their newest versions.
    pub current_bytes: u64,
    /// The overwritten and deleted bytes that have neither expired nor been purged.
    pub retained_bytes: u64,
}

impl AddAssign for Usage {
    /// A faulty writer can state any size, so the sums saturate.
    fn add_assign(&mut self, other: Self) {
        self.file_count += other.file_count;
        self.directory_count += other.directory_count;
        self.current_bytes = self.current_bytes.saturating_add(other.current_bytes);
        self.retained_bytes = self.retained_bytes.saturating_add(other.retained_bytes);
    }
}

/// The totals of one member or directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NamedUsage {
    /// The name of the member or directory.
    pub name: String,
    /// The totals.
    #[serde(flatten)]
    pub usage: Usage,
}

/// The totals of a file, or of a directory with all below it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TreeUsage {
    /// The path, as it was spelled when it was created.
    pub path: DrivePath,
    /// The totals.
    #[serde(flatten)]
    pub usage: Usage,
    /// The largest first. A file counts, with its retained bytes, for the member who has saved it last.
    pub members: Vec<NamedUsage>,
    /// The 1000 largest directories in `path`, the largest first. A deleted one is listed while it has retained bytes.
    pub directories: Vec<NamedUsage>,
    /// Whether there are more directories.
    pub truncated: bool,
    /// The volumes whose contents are missing, because their homes are unreachable.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub omitted_volumes: Vec<DrivePath>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pattern_is_a_substring_or_a_glob_of_the_last_names() {
        let path = "Jobs/North/Mätt [2].LAS".parse::<DrivePath>().unwrap().fold();
        let matches = |text: &str| text.parse::<NamePattern>().unwrap().matches_folded_path(&path);
        for text in ["MA\u{308}TT", "*.las", "m?tt*", "[2]", "tt [", "north/*.las", "jobs/**/*.las", "[lm]*"] {
            assert!(matches(text), "{text}");
        }
        for text in ["north", "*.la", "jobs/*.las", "j*"] {
            assert!(!matches(text), "{text}");
        }
    }
}
