//! The files with which programs mark a document as open.

use meshdrive_core::path::DrivePath;

/// How the text between the prefix and the suffix of a lock file's name relates to the document's name.
#[derive(Clone, Copy)]
enum Reference {
    Name,
    /// Word drops up to two characters from the start of the name.
    NameEnd,
    /// The name without this extension.
    Stem(&'static str),
    /// Many programs use the suffix, also for files with content, such as `Cargo.lock`.
    Unknown,
}

/// The prefixes and suffixes of the lock files of LibreOffice, Microsoft Office, Emacs, vim, AutoCAD and Access, and two
/// that many programs use.
const LOCK_FILE_PATTERNS: [(&str, &str, Reference); 11] = [
    (".~lock.", "#", Reference::Name),
    ("~$", "", Reference::NameEnd),
    (".#", "", Reference::Name),
    (".", ".swp", Reference::Name),
    (".", ".swo", Reference::Name),
    (".", ".swx", Reference::Name),
    ("", ".dwl", Reference::Stem(".dwg")),
    ("", ".dwl2", Reference::Stem(".dwg")),
    ("", ".laccdb", Reference::Stem(".accdb")),
    ("", ".lock", Reference::Unknown),
    ("", ".lck", Reference::Name),
];

/// The name of a lock file.
#[derive(Clone, Copy)]
pub struct LockName<'a> {
    text: &'a str,
    reference: Reference,
}

impl<'a> LockName<'a> {
    /// Returns `None` unless `folded_name` has the form of a lock file's name.
    pub fn parse(folded_name: &'a str) -> Option<Self> {
        LOCK_FILE_PATTERNS.iter().find_map(|&(prefix, suffix, reference)| {
            Some(Self { text: folded_name.strip_prefix(prefix)?.strip_suffix(suffix)?, reference })
        })
    }

    /// Returns whether files with content have such names too. ArcGIS's locks, such as `roads.shp.PC.12.34.sr.lock`, do not.
    pub fn is_ambiguous(self) -> bool {
        matches!(self.reference, Reference::Unknown)
            && ![".sr", ".rd", ".ed", ".wr"].iter().any(|kind| self.text.ends_with(kind))
    }

    /// Returns whether this lock file marks the document `folded_name` of the same directory as being edited.
    pub fn locks_document(self, folded_name: &str) -> bool {
        match self.reference {
            Reference::Name => folded_name == self.text,
            Reference::NameEnd => folded_name.strip_suffix(self.text).is_some_and(|start| {
                let stem_length = self.text.rsplit_once('.').map_or(0, |(stem, _)| stem.chars().count());
                start.is_empty() || start.chars().count() <= 2 && stem_length >= 6
            }),
            Reference::Stem(extension) => folded_name.strip_suffix(extension) == Some(self.text),
            Reference::Unknown => self
                .text
                .strip_prefix(folded_name)
                .is_some_and(|rest| rest.starts_with('.') && [".ed", ".wr"].iter().any(|kind| rest.ends_with(kind))),
        }
    }
}

/// Each user's editor creates, reads and deletes such a file in turn, and its content is no edit.
pub fn is_lock_file(path: &DrivePath) -> bool {
    LockName::parse(path.fold().rsplit('/').next().unwrap_or_default()).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_files_name_their_documents() {
        for (lock_name, document_name, expected) in [
            (".~lock.costs.ods#", "costs.ods", true),
            ("~$costs.xlsx", "costs.xlsx", true),
            ("~$costs.xlsx", "mycosts.xlsx", false),
            ("~$undary report.docx", "boundary report.docx", true),
            ("plan.dwl2", "plan.dwg", true),
            ("plan.dwl", "plan.pdf", false),
            ("roads.shp.pc.12.34.ed.lock", "roads.shp", true),
            ("roads.shp.pc.12.34.sr.lock", "roads.shp", false),
        ] {
            assert_eq!(LockName::parse(lock_name).unwrap().locks_document(document_name), expected, "{lock_name}");
        }
        assert!(LockName::parse("cargo.lock").unwrap().is_ambiguous());
    }
}
