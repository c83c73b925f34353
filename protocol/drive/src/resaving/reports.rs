//! Answers clients' questions about undone saves.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use meshdrive_consensus::membership::{create_problem, format_list};
use meshdrive_core::interface::{
    Consistency, DriveError, DriveResult, Problem, UndoneSaveInfo, VersionRef, VersionStatus,
};
use meshdrive_core::path::LOST_AND_FOUND;

use super::originals::Original;
use super::{Resaver, RowState};
use crate::undone_saves::UndoneSave;

/// The most saves that [`Resaver::list_saves`] describes.
const MAX_LISTED_COUNT: usize = 10_000;
/// For the lookup of a directory's name, which the status must not wait for.
const LISTING_TIMEOUT: Duration = Duration::from_millis(100);

impl Resaver {
    /// Returns whether the drive has `version`. If this peer is about to save it again, it waits for that while any undone
    /// save succeeds within `timeout`.
    pub async fn get_version_status(&self, version: VersionRef, timeout: Duration) -> DriveResult<VersionStatus> {
        if let Some(status) = self.find_local_status(version).await {
            return Ok(status);
        }
        if !self.roster.get_roster().iterate_servers().any(|server| self.liveness.is_live(server.id)) {
            return Err(DriveError::Unavailable(
                "this peer reaches no server that could confirm the version".to_owned(),
            ));
        }
        let status = self.read_status(version, timeout).await?;
        let is_pending = || {
            self.iterate_rows(&version.file_id.0.to_bytes()).filter(UndoneSave::is_file).any(|save| {
                let is_possible = |state: &RowState| !matches!(state.error, Some(DriveError::Forbidden(_)));
                self.row_states.lock().get(&save.key).is_none_or(|state| state.is_local && is_possible(state))
            })
        };
        if status != VersionStatus::Undone {
            return Ok(status);
        }
        // Until then, this peer may not have noticed that it holds the version.
        let shard = self.roster.get_roster().get_directory_shard(version.file_id.get_directory());
        let verification = self.environment.run_with_timeout(timeout, self.heads.wait_until_verified(shard)).await;
        verification.map_err(|_| DriveError::CatchingUp("this peer is still comparing its records".to_owned()))?;
        loop {
            let progress = self.progress.notified();
            if !is_pending() || self.environment.run_with_timeout(timeout, progress).await.is_err() {
                // The save may also have ended during the first read.
                return self.read_status(version, timeout).await;
            }
        }
    }

    /// Omits the rows whose versions the drive probably still has, until an attempt has failed.
    fn iterate_reported_rows(&self) -> impl Iterator<Item = UndoneSave> {
        let has_failed =
            |save: &UndoneSave| self.row_states.lock().get(&save.key).is_some_and(|state| state.error.is_some());
        self.iterate_rows(&[]).filter(move |save| save.is_file() && (!save.is_unconfirmed || has_failed(save)))
    }

    /// Describes the first `limit` undone saves that are not saved again yet.
    async fn describe_saves(&self, limit: usize) -> Vec<UndoneSaveInfo> {
        let (saves, mut infos) = (Vec::from_iter(self.iterate_reported_rows().take(limit)), Vec::new());
        let (directories, mut parents) = (self.list_undone_directories(), BTreeMap::new());
        for save in saves {
            let (entry, directory) = (&save.entries[0], save.file_key.directory);
            let key = (directory, self.find_undone_volume(save.file_key, entry));
            if let Entry::Vacant(parent) = parents.entry(key.clone()) {
                let origin = (directory, key.1.as_ref());
                let path = self.find_directory_path(origin, &directories, Consistency::Offline, LISTING_TIMEOUT).await;
                parent.insert(path.ok().flatten().or_else(|| LOST_AND_FOUND.parse().ok()).unwrap_or_default());
            }
            let (manifest, member) = match self.open_original(save.file_key, entry) {
                Ok(Original { version, member, .. }) => (version.manifest, member),
                Err(_) => Default::default(),
            };
            let states = self.row_states.lock();
            let state = states.get(&save.key);
            infos.push(UndoneSaveInfo {
                path: parents[&key].join(&manifest.name).unwrap_or_else(|_| parents[&key].clone()),
                version: entry.version,
                member,
                saved_ns: manifest.saved_ns,
                size: manifest.size,
                local: state.is_some_and(|state| state.is_local),
                cause: state.and_then(|state| Some(state.error.as_ref()?.to_string())),
            });
        }
        infos
    }

    /// Describes the undone saves that are not saved again yet.
    pub async fn list_saves(&self) -> Vec<UndoneSaveInfo> {
        self.describe_saves(MAX_LISTED_COUNT).await
    }

    /// Reports the undone saves that are not saved again yet.
    pub async fn describe_problem(&self) -> Option<Problem> {
        let count = Some(self.iterate_reported_rows().count()).filter(|&count| count > 0)?;
        let describe =
            |save: UndoneSaveInfo| format!("{} ({})", save.path, save.cause.as_deref().unwrap_or("in progress"));
        let examples = format_list(self.describe_saves(5).await.into_iter().map(describe).collect());
        let detail =
            format!("A restore from backups has undone {count} saves that are not saved again yet: {examples}.");
        let remedy = "Wait, and connect the laptops that have the files. `meshdrive undone` lists them all.";
        Some(create_problem("undone_saves", detail, remedy))
    }

    /// Forgets the undone saves whose last attempt has failed, and releases their content.
    pub fn dismiss_saves(&self) {
        let failed_rows = self
            .row_states
            .lock()
            .iter()
            .filter(|(_, state)| state.error.is_some())
            .map(|(key, _)| key.clone())
            .collect::<Vec<_>>();
        failed_rows.iter().for_each(|key| self.update_row(key, None));
    }
}
