//! Decides by content what a new version on the drive means for the local files of a unit.

use crate::sync::model::ContentHash;

/// The contents of one file of a unit. `None` means that there is no file.
#[derive(Clone, Debug, Default)]
pub struct PartContents {
    /// In the directory.
    pub local: Option<ContentHash>,
    /// Whether the local metadata differs from the record, as it does for a file that was moved away and back.
    pub has_new_stamp: bool,
    /// In the record.
    pub base: Option<ContentHash>,
    /// On the drive.
    pub remote: Option<ContentHash>,
    /// Whether the drive's file is in another directory than the recorded one, which has replaced that directory.
    pub is_other_file: bool,
    /// What this directory may have saved on the base, without learning or recording the outcome.
    pub sent: Vec<Option<ContentHash>>,
    /// What an interrupted pull may have written to the file, or has kept in a copy.
    pub replaceable: Vec<Option<ContentHash>>,
}

/// What to do with a unit that has changed on the drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// No colleague has changed the content. The local files stay, and the drive's versions become their base.
    Rebase,
    /// The local files have no edit, and are replaced.
    Replace,
    /// The local edit is stale. All local files are copied to the name of a refused edit, and then replaced.
    Conflict,
}

/// Decides for all `parts` of one unit together.
pub fn resolve_pull(parts: &[PartContents]) -> Resolution {
    let is_changed_remotely = |part: &PartContents| {
        // An edit may rest on what an interrupted pull has written, although the drive has the base again.
        let has_pulled_content = part.replaceable.iter().any(|content| content.is_some() && *content != part.base);
        (part.remote != part.base || part.is_other_file || has_pulled_content) && !part.sent.contains(&part.remote)
    };
    let is_replaced = |part: &PartContents| part.local != part.base && part.replaceable.contains(&part.local);
    let is_edited = |part: &PartContents| part.local != part.base && part.local != part.remote && !is_replaced(part);
    // A deletion is refused even by a version with the same content, which a colleague may have moved back there.
    let is_deletion_stale = parts.iter().all(|part| part.local.is_none())
        && parts.iter().any(|part| is_edited(part) && !part.sent.contains(&part.remote));
    // Nor is a file deleted that the user may have moved back.
    let is_moved_back = |part: &PartContents| {
        part.has_new_stamp && part.remote.is_none() && part.local.is_some() && !part.replaceable.contains(&part.local)
    };
    if is_deletion_stale {
        Resolution::Conflict
    } else if !parts.iter().any(|part| is_changed_remotely(part) || is_replaced(part)) {
        Resolution::Rebase
    } else if parts.iter().any(|part| is_edited(part) || is_moved_back(part)) {
        Resolution::Conflict
    } else {
        Resolution::Replace
    }
}
