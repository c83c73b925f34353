//! The invariants. The checker knows only what each user has read and saved, and the drive's files after each step.

use std::collections::BTreeSet;

use meshdrive_core::path::DrivePath;

use crate::Statistics;
use crate::contents::{Contents, EditId};
use crate::office::Files;

/// An invariant of every front end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A colleague's saved edit stays in some file, unless the user who replaces it has read it, or has never had any
    /// version of that file.
    EditSurvives,
    /// The save of an edit of the newest content is not refused.
    TurnIsSaved,
    /// After a successful save, some file has its edit.
    SaveIsStored,
    /// Each file has content that a user has written.
    ContentIsValid,
    /// A call fails only for a reason that the user can expect, and not for long after an outage.
    CallCompletes,
}

/// A broken [`Rule`].
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the type of each field describes it")]
pub struct Violation {
    pub rule: Rule,
    pub detail: String,
}

/// What one step has tried to save.
#[derive(Default)]
pub struct Save {
    pub edit: Option<EditId>,
    /// Whether every file that it writes is an edit or a copy of the newest content at its path.
    pub is_current: bool,
    pub written_paths: Vec<DrivePath>,
    /// The files that it deletes on purpose, with nothing in their place.
    pub deleted_paths: Vec<DrivePath>,
}

#[derive(Default)]
struct Knowledge {
    read_edits: BTreeSet<EditId>,
    /// The paths at which the user has read or saved a file, and those to which anyone has renamed them.
    known_paths: BTreeSet<DrivePath>,
}

#[derive(Default)]
pub struct Checker {
    pub contents: Contents,
    /// The drive after the last step.
    pub files: Files,
    pub statistics: Statistics,
    users: [Knowledge; 2],
}

fn is_conflict_copy(path: &&DrivePath) -> bool {
    path.as_str().contains(" (")
}

impl Checker {
    pub fn add_count(&mut self, name: &'static str, count: usize) {
        *self.statistics.entry(name).or_default() += count as u64;
    }

    fn find_edits(&self, path: &DrivePath, content: &[u8]) -> Result<BTreeSet<EditId>, Violation> {
        self.contents.find_edits(content).ok_or_else(|| Violation {
            rule: Rule::ContentIsValid,
            detail: format!("no user has written the content of {path}: {:?}", String::from_utf8_lossy(content)),
        })
    }

    pub fn record_read(&mut self, user: usize, path: &DrivePath, content: &[u8]) -> Result<(), Violation> {
        let edits = self.find_edits(path, content)?;
        self.users[user].read_edits.extend(edits);
        self.users[user].known_paths.insert(path.clone());
        Ok(())
    }

    /// Records the rename of a file or a directory.
    pub fn record_rename(&mut self, from: &DrivePath, to: &DrivePath) {
        for Knowledge { known_paths, .. } in &mut self.users {
            let moved_paths = known_paths.iter().filter(|path| path.starts_with(from) && self.files.contains_key(path));
            let rename = |path: &DrivePath| path.as_str().replacen(from.as_str(), to.as_str(), 1).parse().ok();
            known_paths.extend(Vec::<DrivePath>::from_iter(moved_paths.filter_map(rename)));
        }
    }

    /// Checks the `files` that a step of `user` has left. `is_saved` says whether all its calls succeeded.
    pub fn check_step(&mut self, user: usize, save: &Save, is_saved: bool, files: Files) -> Result<(), Violation> {
        let mut stored_edits = BTreeSet::new();
        for (path, content) in &files {
            stored_edits.extend(self.find_edits(path, content)?);
        }
        if let Some(edit) = save.edit.filter(|edit| is_saved && !stored_edits.contains(edit)) {
            return Err(Violation { rule: Rule::SaveIsStored, detail: format!("no file has the saved edit {edit}") });
        }
        let mut has_replaced_read_edit = false;
        for (path, content) in self.files.iter().filter(|(path, _)| !save.deleted_paths.contains(path)) {
            let Knowledge { read_edits, known_paths } = &self.users[user];
            let edits = self.find_edits(path, content)?;
            for edit in edits.difference(&stored_edits).filter(|edit| self.contents.get_author(**edit) != user) {
                has_replaced_read_edit |= read_edits.contains(edit);
                if !read_edits.contains(edit) && known_paths.contains(path) {
                    let detail = format!("user {user} has replaced the unread edit {edit} in {path}");
                    return Err(Violation { rule: Rule::EditSurvives, detail });
                }
            }
        }
        let old_copies = BTreeSet::from_iter(self.files.keys().filter(is_conflict_copy).map(|path| &self.files[path]));
        let has_copy = files.keys().filter(is_conflict_copy).any(|path| !old_copies.contains(&files[path]));
        if save.edit.is_some() {
            let name = match (save.is_current, is_saved, has_copy) {
                (true, _, true) => "current saves with a conflict copy",
                (true, _, false) => "current saves without a conflict copy",
                (false, false, _) => "other saves that failed",
                (false, true, true) => "other saves with a conflict copy",
                (false, true, false) if has_replaced_read_edit => "other saves that replaced an edit after reading it",
                (false, true, false) => "other saves without a conflict copy",
            };
            self.add_count(name, 1);
        }
        self.users[user].known_paths.extend(save.written_paths.iter().filter(|_| is_saved).cloned());
        self.files = files;
        Ok(())
    }
}
