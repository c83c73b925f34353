//! What one user and one of their programs know of one file.

use meshdrive_core::interface::{Etag, VersionInfo};
use serde::{Deserialize, Serialize};

use super::base_etag::{BaseEtag, find_own_version};

/// Beyond this, the oldest and the newest etags stay. An edit of one between them still lacks the later changes.
const MAX_READ_ETAGS: usize = 4;

/// The versions of one file that one reader may be editing, as etags. Front ends store its postcard encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bases {
    /// Read since the last save, oldest first.
    pub(super) read_etags: Vec<String>,
    /// Last saved or locked, or read under a lock that has ended. A later read is presumed to replace it.
    pub(super) held_etag: Option<String>,
    /// Whether the reader has ever read the file.
    pub(super) has_read: bool,
    /// The version that the reader deleted or renamed away, perhaps as the first step of a save.
    pub(super) removed_etag: Option<String>,
    /// Two versions with only this user's own changes between them.
    pub(super) own_changes: Option<(String, String)>,
    /// Read or saved by another program than the one that saved last, before a colleague's save.
    pub(super) superseded_etag: Option<String>,
}

impl Bases {
    /// Describes a reader that has saved the version with `etag`, and has never read the file.
    pub fn from_save(etag: &str) -> Self {
        Self { held_etag: Some(etag.to_owned()), ..Self::default() }
    }

    /// Records that the reader may have the version with `etag`. Unlike a read, that can cause no refusal.
    pub fn record_possession(&mut self, etag: &str) {
        self.held_etag = Some(etag.to_owned());
    }

    /// Returns whether `current` follows the reader's last save by over one version, which the reader may have had
    /// through another interface.
    pub fn has_skipped_versions(&self, current: &VersionInfo) -> bool {
        self.held_etag.as_deref().and_then(find_own_version).is_some_and(|version| version + 1 < current.version)
    }

    /// Records that the reader has had `possession` through another interface, if that is a version of the file of
    /// `current` after the reader's last save.
    pub fn record_later_possession(&mut self, possession: BaseEtag, current: &VersionInfo) {
        let known_etags = self.held_etag.iter().chain(&self.superseded_etag);
        if possession.other_file_id.is_none_or(|file_id| file_id == current.file_id)
            && known_etags.filter_map(|etag| find_own_version(etag)).max() < Some(possession.etag.get_version())
            && possession.etag != Etag::UNMATCHED
        {
            self.superseded_etag = Some(possession.etag.to_string());
        }
    }

    /// Returns whether the reader has saved or locked a version, and has never read one.
    pub fn has_only_held_version(&self) -> bool {
        self.held_etag.is_some() && !self.has_read
    }

    /// Records that a conflict copy has the colleague's changes that the reader's earlier versions lack.
    pub fn record_conflict_copy(&mut self) {
        self.superseded_etag = None;
    }

    /// Records that the reader received content of the version with `etag`.
    pub fn record_read(&mut self, etag: &str) {
        self.has_read = true;
        if !self.has_read_version(etag) {
            if self.read_etags.len() == MAX_READ_ETAGS {
                self.read_etags.remove(1);
            }
            self.read_etags.push(etag.to_owned());
        }
    }

    /// Records that a reader of this file had the version with `etag` before. That can cause no refusal.
    pub fn record_earlier_read(&mut self, etag: &str) {
        if self.has_read && !self.has_read_version(etag) {
            self.read_etags.insert(0, etag.to_owned());
        }
    }

    /// Returns whether [`Self::record_read`] of `etag` would change nothing.
    pub fn has_read_version(&self, etag: &str) -> bool {
        self.read_etags.iter().any(|read_etag| read_etag == etag)
    }

    /// Returns the highest version that the reader has read or saved, or 0.
    pub fn get_min_version(&self) -> u64 {
        let last_change_etag = self.own_changes.as_ref().map(|(_, last_etag)| last_etag);
        self.iterate_etags().chain(last_change_etag).filter_map(|etag| find_own_version(etag)).max().unwrap_or(0)
    }

    /// Removes the etags above `newest_version`, which a recovery of the drive has undone. The reader is stale until it
    /// reads the file again.
    pub fn remove_undone_versions(&mut self, newest_version: u64) {
        let is_undone = |etag: &str| find_own_version(etag) > Some(newest_version);
        self.read_etags.retain(|etag| !is_undone(etag));
        self.has_read |= self.held_etag.take_if(|etag| is_undone(etag)).is_some();
        self.own_changes.take_if(|(_, last_etag)| is_undone(last_etag));
    }

    /// Returns the etag that the reader has read or saved last.
    pub fn get_last_etag(&self) -> Option<&String> {
        self.read_etags.last().or(self.held_etag.as_ref())
    }

    /// Returns the etag that the reader has read first since its last save.
    pub fn get_first_etag(&self) -> Option<&String> {
        self.read_etags.first()
    }

    /// Returns whether the version with `etag` is the reader's last save.
    pub fn has_saved_last(&self, etag: Etag) -> bool {
        self.held_etag == Some(etag.to_string())
    }

    /// Returns whether the version with `etag` is the one that the reader has deleted or renamed away.
    pub fn has_removed(&self, etag: Etag) -> bool {
        self.removed_etag == Some(etag.to_string())
    }

    /// Returns whether the reader has saved the file, or has a base from a file that it succeeds.
    pub fn has_save_or_inherited_base(&self) -> bool {
        self.held_etag.is_some() || self.read_etags.iter().any(|etag| find_own_version(etag).is_none())
    }

    pub(super) fn iterate_etags(&self) -> impl Iterator<Item = &String> {
        self.read_etags.iter().chain(&self.held_etag)
    }
}

/// The [`Bases`] of one file for a user, and for the program of that user which makes a request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileBases {
    /// Covers all programs, since content passes between them through local copies and pipes.
    pub user: Bases,
    /// A process, or a WebDAV client.
    pub program: Bases,
}

impl FileBases {
    /// Records that the program received content of the version with `etag`.
    pub fn record_read(&mut self, etag: &str) {
        self.user.record_read(etag);
        self.program.record_read(etag);
    }

    /// Records that the program saved new content as `saved_etag`.
    ///
    /// With `replaced_etag`, the save makes none of the user's other programs stale: see [`Self::record_own_change`].
    pub fn record_save(&mut self, replaced_etag: Option<&str>, saved_etag: &str) {
        let replaced_etag = replaced_etag.map(str::to_owned).or(self.user.removed_etag.take());
        self.record_own_change(replaced_etag.as_deref().unwrap_or(saved_etag), saved_etag);
        let first_own_version = self.user.own_changes.as_ref().and_then(|(first, _)| find_own_version(first));
        let is_superseded =
            |etag: &&String| find_own_version(etag) < first_own_version && !self.is_known_to_program(etag);
        // The user's previous save counts too: the program that made it may still have that content.
        if let Some(etag) = self.user.held_etag.iter().chain(&self.user.read_etags).rfind(is_superseded) {
            self.user.superseded_etag = Some(etag.clone());
        }
        for bases in [&mut self.user, &mut self.program] {
            bases.read_etags.clear();
            bases.removed_etag = None;
            bases.held_etag = Some(saved_etag.to_owned());
        }
    }

    /// As [`Self::record_save`], for a rename of the file with `source` bases. Having read it counts for its new name.
    pub fn record_move(&mut self, source: &Self, replaced_etag: Option<&str>, saved_etag: &str) {
        self.record_save(replaced_etag, saved_etag);
        self.user.has_read |= source.user.has_read;
    }

    /// Records that the user's append or change of attributes turned `replaced_etag` into `saved_etag`.
    ///
    /// A program that was current stays so: as on a local disk, a user's programs coordinate among themselves.
    pub fn record_own_change(&mut self, replaced_etag: &str, saved_etag: &str) {
        if self.user.own_changes.as_ref().is_some_and(|(_, last_etag)| last_etag == saved_etag) {
            return;
        }
        let earlier_changes = self.user.own_changes.take().filter(|(_, last_etag)| last_etag == replaced_etag);
        let first_etag = earlier_changes.map_or_else(|| replaced_etag.to_owned(), |(first_etag, _)| first_etag);
        self.user.own_changes = Some((first_etag, saved_etag.to_owned()));
    }

    /// Returns these bases of the file with `file_id` for use with another file. Each etag then begins with that ID.
    pub fn qualify_etags(&self, file_id: &str) -> Self {
        let qualify_etag = |etag: &String| {
            let Some(version) = find_own_version(etag) else { return etag.clone() };
            let is_changed = |(first_etag, last_etag): &&(String, String)| {
                (find_own_version(first_etag)..=find_own_version(last_etag)).contains(&Some(version))
            };
            let own_changes = self.user.own_changes.as_ref().filter(is_changed);
            format!("{file_id}{}", own_changes.map_or(etag, |(_, last_etag)| last_etag))
        };
        let [user, program] = [&self.user, &self.program].map(|bases| Bases {
            read_etags: bases.read_etags.iter().map(qualify_etag).collect(),
            held_etag: bases.held_etag.as_ref().map(qualify_etag),
            has_read: bases.has_read,
            ..Bases::default()
        });
        Self { user, program }
    }

    /// Gives each reader that does not know the file with `file_id` the bases that it has for `earlier`, a file which that
    /// one succeeds. They come from [`Self::qualify_etags`].
    pub fn inherit_bases(&mut self, earlier: Self, file_id: &str) {
        for (bases, earlier_bases) in [(&mut self.user, earlier.user), (&mut self.program, earlier.program)] {
            let is_other_file = earlier_bases.get_last_etag().is_some_and(|etag| !etag.starts_with(file_id));
            if is_other_file && !bases.has_read && bases.get_last_etag().is_none() {
                let Bases { read_etags, held_etag, has_read, .. } = earlier_bases;
                *bases = Bases { read_etags, held_etag, has_read, ..bases.clone() };
            }
        }
    }

    /// As [`Self::inherit_bases`], also for a user who has read the file with `file_id` since.
    pub fn merge_bases(&mut self, earlier: Self, file_id: &str) {
        let read_etags = std::mem::take(&mut self.user.read_etags);
        self.user.has_read &= read_etags.is_empty();
        self.inherit_bases(earlier, file_id);
        read_etags.iter().for_each(|etag| self.user.record_read(etag));
    }

    /// Returns whether the user's last save is another version than the one with `etag`.
    pub fn has_saved_other_version(&self, etag: &str) -> bool {
        self.user.held_etag.as_ref().is_some_and(|held_etag| held_etag != etag)
    }

    /// Records that the program renamed a file to this one, as `saved_etag`, although the user may lack a colleague's
    /// changes of it. The user's bases of that `source`, from [`Self::qualify_etags`], then go on to apply.
    pub fn record_stale_move(&mut self, source: Self, saved_etag: &str) {
        *self = Self { user: source.user, program: Bases::default() };
        self.record_own_change(saved_etag, saved_etag);
    }

    /// Removes the bases that this file, which has `current_etag`, has inherited from the one with `file_id`.
    pub fn remove_inherited_bases(&mut self, file_id: &str, current_etag: &str) {
        for bases in [&mut self.user, &mut self.program] {
            if bases.iterate_etags().any(|etag| etag.starts_with(file_id)) {
                bases.read_etags.retain(|etag| !etag.starts_with(file_id));
                bases.held_etag = bases.read_etags.is_empty().then(|| current_etag.to_owned());
            }
        }
    }

    /// Makes a version that another program has read count as read again, if the last save has removed it from the user's
    /// `earlier` bases. The next replacement must then show that it does not rest on that version.
    pub fn restore_superseded_read(&mut self, earlier: &Bases) {
        if let Some(etag) = self.user.superseded_etag.take_if(|etag| earlier.has_read_version(etag)) {
            self.user.record_read(&etag);
        }
    }

    /// Returns whether only the user's own changes have led from their last save to the version with `etag`.
    pub fn has_had_own_changes(&self, etag: &str) -> bool {
        let held_version = self.user.held_etag.as_deref().and_then(find_own_version);
        self.user
            .own_changes
            .as_ref()
            .is_some_and(|(first, last)| last == etag && find_own_version(first) <= held_version)
    }

    /// Returns whether the user has read the version with `etag` since their last save, or has saved it.
    pub fn is_known_to_user(&self, etag: &str) -> bool {
        self.user.iterate_etags().any(|known_etag| known_etag == etag)
    }

    /// Makes the saves of the user's other programs count as a colleague's, if the program has a base of its own.
    pub fn ignore_other_programs_saves(&mut self) {
        if self.program.get_last_etag().is_some() {
            self.user.held_etag = None;
        }
    }

    /// Returns whether the program has read the version with `etag` since its last save, or has saved it.
    pub fn is_known_to_program(&self, etag: &str) -> bool {
        self.program.iterate_etags().any(|known_etag| known_etag == etag)
    }

    /// Returns a version other than `current_etag` on which an edit may rest, as far as the etags show.
    pub fn find_older_base(&self, current_etag: &str) -> Option<&String> {
        let find_other = |etag: &&String| *etag != current_etag;
        let mut read_etags = self.program.read_etags.iter().chain(&self.user.read_etags);
        let held_etag = self.program.held_etag.as_ref().or(self.user.held_etag.as_ref());
        read_etags
            .find(find_other)
            .or(held_etag.filter(|_| self.is_stale(|etag| etag == current_etag)).filter(find_other))
    }

    /// Returns whether an edit rests on older content. `is_current` tells which etags have the newest.
    pub(super) fn is_stale(&self, is_current: impl Fn(&String) -> bool) -> bool {
        let is_program_current = self.program.iterate_etags().any(&is_current);
        let has_base = self.user.has_read || self.program.held_etag.is_some() || self.program.removed_etag.is_some();
        !is_program_current && (self.program.has_read || has_base && !self.user.iterate_etags().any(&is_current))
    }

    /// Records that the program deleted the version with `etag`, or renamed it away.
    pub fn record_removal(&mut self, etag: &str) {
        self.user.removed_etag = Some(etag.to_owned());
        self.program.removed_etag = Some(etag.to_owned());
    }

    /// Records that the program locked the version with `etag`, which is its base if it knows no other.
    pub fn record_lock(&mut self, etag: &str) {
        if self.program.iterate_etags().next().is_none() {
            self.program.held_etag = Some(etag.to_owned());
        }
    }

    /// Records that the program ended its lock, as an editor does when it closes the version that it read last.
    pub fn record_unlock(&mut self) {
        if let Some(etag) = self.program.read_etags.last().cloned() {
            for bases in [&mut self.user, &mut self.program] {
                bases.read_etags.retain(|read_etag| *read_etag != etag);
                bases.held_etag = Some(etag.clone());
            }
        }
    }

    /// Records that a save was refused. So the program still has an edit of older content, whatever it reads next.
    pub fn record_refusal(&mut self) {
        let user_etag = self.user.get_last_etag().filter(|_| self.program.read_etags.is_empty()).cloned();
        if let Some(etag) = self.program.held_etag.take().or(user_etag) {
            self.program.record_read(&etag);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undone_version_sets_no_minimum_and_leaves_the_reader_stale() {
        let mut bases = FileBases::default();
        bases.record_save(Some("\"3-aaaaaaaaaaaaaaaa\""), "\"4-aaaaaaaaaaaaaaaa\"");
        bases.user.remove_undone_versions(2);
        assert_eq!(bases.user.get_min_version(), 0);
        assert!(FileBases { program: Bases::default(), ..bases }.is_stale(|etag| etag == "\"2-b\""));
    }
}
