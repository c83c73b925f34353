//! Derives the evidence of a save from what the user and the program have read and saved.

use std::collections::BTreeSet;
use std::time::Duration;

use meshdrive_core::interface::{Drive, DriveError, DriveResult, Etag, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::base_etag::find_own_version;
use super::versions::VersionSource;
use super::{Evidence, FileBases, LastSaver, Likelihood, OlderVersion};
use crate::is_outage;
use crate::lock_files::is_lock_file;

/// A version that another program had before the user's last save is considered for this many versions.
const MAX_SUPERSEDED_DISTANCE: u64 = 16;

impl Evidence {
    /// Records that the user has renamed the replaced file away with its directory. One who has read it starts a new file,
    /// and only bytes that undo its changes show otherwise.
    pub fn record_archiving(&mut self) {
        let versions = self.older_versions.iter_mut().filter(|version| version.likelihood == Likelihood::Unlikely);
        versions.for_each(|version| version.likelihood = Likelihood::Remote);
    }
}

impl FileBases {
    /// Describes a save that replaces `current`, or that creates the file at `path` if that is `None`.
    ///
    /// A creation is not refusable, since the program may have removed the original already. Without older versions to
    /// consider, it makes no request for a replacement.
    pub async fn gather_evidence(
        &self,
        drive: &dyn Drive,
        path: &DrivePath,
        current: Option<&VersionInfo>,
        timeout: Duration,
    ) -> DriveResult<Evidence> {
        if is_backup(path) && !self.program.has_read || current.is_none() && (is_lock_file(path) || is_temporary(path))
        {
            return Ok(Evidence::default());
        }
        let source = VersionSource { drive, path, timeout };
        let known_etags = || self.iterate_etags().chain(&self.user.superseded_etag);
        let displaced = match current {
            // Whoever removed the file may be an editor that has not written it again yet.
            None if known_etags().next().is_some() => {
                // An earlier program of the user removed a temporary file, and a colleague has used the name since.
                let is_other_file = |removed: &VersionInfo| {
                    self.program.iterate_etags().chain(&self.program.removed_etag).next().is_none()
                        && self.user.removed_etag.as_ref().is_some_and(|own_etag| {
                            *own_etag != removed.etag.to_string()
                                && known_etags().all(|etag| find_own_version(etag) <= find_own_version(own_etag))
                        })
                };
                let is_displaced = |removed: &VersionInfo| {
                    known_etags().any(|etag| *etag != removed.etag.to_string()) && !is_other_file(removed)
                };
                source.find_removed_version().await?.filter(is_displaced)
            }
            _ => current.cloned(),
        };
        let Some(displaced) = displaced else { return Ok(Evidence::default()) };
        let (older_etags, outage) = self.list_older_etags(source, &displaced).await;
        // A program that removes a file and creates it again is stale only through what was read.
        let is_stale = self.is_stale(|etag| !older_etags.contains(etag))
            && (current.is_some() || self.user.has_read || self.program.held_etag.is_some());
        if let Some(error) = outage.filter(|_| is_stale && current.is_some()) {
            // One of those versions may have the current content, so the save must be repeated and not refused.
            return Err(error);
        }
        let is_replacement = current.is_some() || self.user.removed_etag == Some(displaced.etag.to_string());
        let is_document = is_replacement && !is_temporary(path) && !is_lock_file(path);
        let describe_version = |etag: &String| {
            let is_users_save = is_document && self.user.held_etag.as_ref() == Some(etag);
            let is_programs_save = self.program.held_etag.as_ref() == Some(etag) && self.program.read_etags.is_empty();
            let is_read = self.user.has_read_version(etag) || self.program.has_read_version(etag);
            let likelihood = match () {
                _ if is_stale => Likelihood::Certain,
                _ if is_read || is_users_save && self.user.read_etags.is_empty() => Likelihood::Possible,
                _ => Likelihood::Unlikely,
            };
            let last_saver = match () {
                _ if is_programs_save && current.is_some() => LastSaver::Program,
                _ if is_users_save => LastSaver::User,
                _ => LastSaver::Other,
            };
            OlderVersion { last_saver, ..OlderVersion::new(etag.as_str(), likelihood) }
        };
        let mut versions = Vec::from_iter(older_etags.iter().map(describe_version));
        if is_stale && current.is_some() && versions.is_empty() {
            // A restore of the drive has undone every version that the reader had.
            versions.push(OlderVersion::new(Etag::UNMATCHED, Likelihood::Certain));
        }
        let is_recent = |etag: &&str| {
            find_own_version(etag).is_some_and(|version| version + MAX_SUPERSEDED_DISTANCE >= displaced.version)
        };
        let superseded_etag = self.user.superseded_etag.as_deref().filter(is_recent);
        versions.extend(superseded_etag.map(|etag| OlderVersion::new(etag, Likelihood::Unlikely)));
        Ok(Evidence { is_refusable: current.is_some(), ..Evidence::new(displaced, versions) })
    }

    /// Describes changes by a program that has read `current` under its lease. It may have read only a header, and then
    /// written an older copy over the rest.
    pub fn gather_update_evidence(&self, current: &VersionInfo) -> Evidence {
        let first_own_version =
            self.user.own_changes.as_ref().filter(|(_, last_etag)| *last_etag == current.etag.to_string());
        let end_version =
            first_own_version.and_then(|(first_etag, _)| find_own_version(first_etag)).unwrap_or(current.version);
        let etags: BTreeSet<_> =
            self.iterate_etags().filter(|etag| find_own_version(etag) < Some(end_version)).collect();
        let versions = etags.into_iter().map(|etag| OlderVersion::new(etag.as_str(), Likelihood::Unlikely));
        let evidence = Evidence::new(current.clone(), versions);
        // A user who has had no other version can only have edited the one that was read under the lease.
        Evidence { is_base_named: evidence.older_versions.is_empty(), ..evidence }
    }

    /// Fails if a replacement of `current` would be refused. It makes no request if the etags decide.
    pub async fn check_replacement(
        &self,
        drive: &dyn Drive,
        current: &VersionInfo,
        timeout: Duration,
    ) -> DriveResult<()> {
        if self.is_stale(|etag| *etag == current.etag.to_string()) {
            self.gather_evidence(drive, &current.path, Some(current), timeout).await?.check_refusal()?;
        }
        Ok(())
    }

    /// As [`Self::check_replacement`], for a program that deletes `current` or renames it away. One that does not know
    /// the file, such as `rm`, is not refused: the user's reads are judged if a file is created there again.
    pub async fn check_removal(&self, drive: &dyn Drive, current: &VersionInfo, timeout: Duration) -> DriveResult<()> {
        match self.program.iterate_etags().next() {
            Some(_) => self.check_replacement(drive, current, timeout).await,
            None => Ok(()),
        }
    }

    /// Returns whether an edit by the user may rest on older content than that of `current`.
    pub async fn has_older_base(&self, drive: &dyn Drive, current: &VersionInfo, timeout: Duration) -> bool {
        let (older_etags, _) =
            self.list_older_etags(VersionSource { drive, path: &current.path, timeout }, current).await;
        self.is_stale(|etag| !older_etags.contains(etag))
            || older_etags.iter().any(|etag| self.user.has_read_version(etag))
            || self.user.get_last_etag().is_some_and(|etag| older_etags.contains(etag))
    }

    fn iterate_etags(&self) -> impl Iterator<Item = &String> {
        self.program.iterate_etags().chain(self.user.iterate_etags())
    }

    /// Returns the known etags that lack a colleague's change, or for which the history cannot be read, and the error if an
    /// outage was the cause.
    async fn list_older_etags(
        &self,
        source: VersionSource<'_>,
        current: &VersionInfo,
    ) -> (Vec<String>, Option<DriveError>) {
        let etags: BTreeSet<&String> = self.iterate_etags().filter(|etag| **etag != current.etag.to_string()).collect();
        let mut outage = None;
        let mut is_true = |result: DriveResult<bool>| {
            outage = outage.take().or(result.clone().err().filter(is_outage));
            result == Ok(true)
        };
        let mut own_changes = self.user.own_changes.as_ref().filter(|_| !etags.is_empty());
        if let Some((_, last_etag)) = own_changes
            && !is_true(source.has_same_content(last_etag, current).await)
        {
            own_changes = None;
        }
        let mut older_etags = Vec::new();
        for etag in etags {
            if !is_true(is_current_content(source, etag, current, own_changes).await) {
                older_etags.push(etag.clone());
            }
        }
        (older_etags, outage)
    }
}

/// An editor replaces its backup file without reading it, and cannot save the original if that fails.
fn is_backup(path: &DrivePath) -> bool {
    let folded_path = path.fold();
    folded_path.ends_with('~') || folded_path.ends_with(".bak")
}

/// GDAL uses the same temporary names for each save of a file, whoever saves it.
fn is_temporary(path: &DrivePath) -> bool {
    let name = path.iterate_names().last().unwrap_or_default().to_lowercase();
    name.ends_with(".tmp") || name.ends_with(".ogr_bak") || name.contains("_ogr_tmp.")
}

/// Returns whether no colleague has changed the content since `etag`. `own_changes` end in the content of `current`.
async fn is_current_content(
    source: VersionSource<'_>,
    etag: &str,
    current: &VersionInfo,
    own_changes: Option<&(String, String)>,
) -> DriveResult<bool> {
    if let Some((first_etag, last_etag)) = own_changes {
        if (find_own_version(first_etag)..=find_own_version(last_etag)).contains(&find_own_version(etag)) {
            return Ok(true);
        }
        if let Some(first) = source.find_version(first_etag.as_str()).await?
            && source.has_same_content(etag, &first).await?
        {
            return Ok(true);
        }
    }
    source.has_same_content(etag, current).await
}
