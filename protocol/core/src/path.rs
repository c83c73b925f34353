//! Validated paths within a drive, and the comparison of names.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize};

use crate::codec::truncate_hash;
use crate::encryption::SecretKey;
use crate::ids::{DirectoryId, FileKey, NameHash, PathHash};
pub use crate::unicode::fold_name;

/// The directory for files that no path leads to, in the root directory of the drive and of each volume. If that name is
/// taken, it gets a suffix.
pub const LOST_AND_FOUND: &str = "lost+found";

/// The longest name, as on common local file systems.
pub const MAX_NAME_BYTES: usize = 255;
/// The longest path, as on Linux.
pub const MAX_PATH_BYTES: usize = 4096;

/// Why a string is not a path.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PathError {
    /// A component is empty, `.` or `..`, or contains `/` or NUL.
    #[error("invalid path component {0:?}: a name cannot be empty, \".\" or \"..\", or contain \"/\" or NUL")]
    InvalidName(String),
    /// A component exceeds [`MAX_NAME_BYTES`].
    #[error("a name has {0} bytes; the limit is {MAX_NAME_BYTES}")]
    NameTooLong(usize),
    /// The path exceeds [`MAX_PATH_BYTES`].
    #[error("the path has {0} bytes; the limit is {MAX_PATH_BYTES}")]
    PathTooLong(usize),
}

/// Names separated by `/`, relative to the drive's root, which is the empty path.
///
/// `==` compares spellings. Two paths name the same file if their [`DrivePath::fold`] results are equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(try_from = "String")]
pub struct DrivePath(String);

impl DrivePath {
    /// The root directory.
    pub const ROOT: Self = Self(String::new());

    /// Returns the path as it was spelled.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns whether this is the root directory.
    pub fn is_root(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the names from the root downward.
    pub fn iterate_names(&self) -> impl DoubleEndedIterator<Item = &str> {
        self.0.split_terminator('/')
    }

    /// Returns the parent directory and the last name, or `None` for the root.
    pub fn split_last(&self) -> Option<(Self, &str)> {
        let (parent, name) = self.0.rsplit_once('/').unwrap_or(("", &self.0));
        (!self.is_root()).then(|| (Self(parent.to_owned()), name))
    }

    /// Returns the path of the child called `name`.
    pub fn join(&self, name: &str) -> Result<Self, PathError> {
        Self::try_from(self.join_unbounded(name)?.0)
    }

    /// Like [`Self::join`], for the path of a stored entry in a reply. A directory move may have made that longer than
    /// [`MAX_PATH_BYTES`]. No request can name it then, but it must not fail a list of other entries.
    pub fn join_unbounded(&self, name: &str) -> Result<Self, PathError> {
        validate_name(name)?;
        Ok(Self(if self.is_root() { name.to_owned() } else { format!("{self}/{name}") }))
    }

    /// Deserializes a result of [`Self::join_unbounded`].
    pub fn deserialize_unbounded<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let path = String::deserialize(deserializer)?;
        if !path.is_empty() {
            path.split('/').try_for_each(validate_name).map_err(serde::de::Error::custom)?;
        }
        Ok(Self(path))
    }

    /// Returns the form in which paths are compared.
    pub fn fold(&self) -> String {
        fold_name(&self.0)
    }

    /// Returns whether `ancestor` names this path or a directory above it.
    pub fn starts_with(&self, ancestor: &Self) -> bool {
        let mut names = self.iterate_names().map(fold_name);
        ancestor.iterate_names().all(|name| names.next() == Some(fold_name(name)))
    }

    /// Returns the hashes of the root, of each directory below it and, last, of this path.
    pub fn hash_ancestors(&self, naming_key: &SecretKey) -> Vec<PathHash> {
        let mut hashes = vec![PathHash::ROOT];
        for name in self.iterate_names() {
            hashes.push(PathHash(truncate_hash(naming_key.hash_value("path", &(hashes.last(), fold_name(name))))));
        }
        hashes
    }
}

impl PathHash {
    /// The hash of the root directory under any key.
    pub const ROOT: Self = Self([0; 16]);
}

impl TryFrom<String> for DrivePath {
    type Error = PathError;

    fn try_from(path: String) -> Result<Self, PathError> {
        if path.len() > MAX_PATH_BYTES {
            return Err(PathError::PathTooLong(path.len()));
        }
        if !path.is_empty() {
            path.split('/').try_for_each(validate_name)?;
        }
        Ok(Self(path))
    }
}

impl std::str::FromStr for DrivePath {
    type Err = PathError;

    fn from_str(path: &str) -> Result<Self, PathError> {
        path.to_owned().try_into()
    }
}

impl fmt::Display for DrivePath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

fn validate_name(name: &str) -> Result<(), PathError> {
    if name.len() > MAX_NAME_BYTES {
        Err(PathError::NameTooLong(name.len()))
    } else if matches!(name, "" | "." | "..") || name.contains(['/', '\0']) {
        Err(PathError::InvalidName(name.to_owned()))
    } else {
        Ok(())
    }
}

/// Returns the key of the log of `name` in `directory`.
pub fn derive_file_key(naming_key: &SecretKey, directory: DirectoryId, name: &str) -> FileKey {
    let hash = naming_key.hash_value("name", &(directory, fold_name(name)));
    FileKey { directory, name_hash: NameHash(truncate_hash(hash)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_compare_after_normalization_and_simple_case_folding() {
        assert_eq!(fold_name("Plan.DWG"), fold_name("plan.dwg"));
        assert_eq!(fold_name("CAFE\u{301}"), fold_name("caf\u{e9}"));
        assert_eq!(fold_name("J\u{30c}"), fold_name("\u{1f0}"));
        assert_ne!(fold_name("stra\u{df}e"), fold_name("strasse"));
    }

    #[test]
    fn invalid_paths_are_rejected() {
        for path in ["/a", "a/", "a//b", ".", "a/../b", "a\0b", &"x".repeat(256), &["x"; 2049].join("/")] {
            assert!(path.parse::<DrivePath>().is_err(), "{path:?} was accepted");
        }
        assert!(DrivePath::ROOT.join("a/b").is_err());
    }

    #[test]
    fn ancestors_match_whole_names() {
        let path: DrivePath = "Survey/North/a.las".parse().unwrap();
        assert!(path.starts_with(&DrivePath::ROOT));
        assert!(path.starts_with(&"survey/NORTH".parse().unwrap()));
        assert!(!path.starts_with(&"Survey/Nor".parse().unwrap()));
        assert_eq!(path.split_last(), Some(("Survey/North".parse().unwrap(), "a.las")));
    }

    #[test]
    fn fuzz_drive_path() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let Ok(path) = String::from_utf8_lossy(bytes).parse::<DrivePath>() else { return };
            assert!(path.iterate_names().all(|name| !matches!(name, "" | "." | "..") && !name.contains('\0')));
            assert_eq!(path.fold().matches('/').count(), path.as_str().matches('/').count());
            assert_eq!(path.as_str().parse().as_ref(), Ok(&path));
        });
    }
}
