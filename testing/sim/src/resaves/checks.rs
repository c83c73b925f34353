//! Checks the drive once its peers have repeated what a restore has undone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::interface::{
    Consistency, Drive, DriveError, DriveResult, FileKind, PageRequest, ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;

use super::Schedule;
use super::clients::read_file;
use crate::Services;
use crate::checker::{CheckResult, ensure};
use crate::healing::wait_until;
use crate::plan::ADMIN_PEER;

/// Longer than a peer takes to give up fetching an undone version, and to save an older one.
const QUIET_DURATION: Duration = Duration::from_secs(40);

/// The readable versions of each file with their contents, oldest first.
type Histories = BTreeMap<DrivePath, Vec<(VersionInfo, String)>>;

async fn read_histories(services: &Services) -> DriveResult<Histories> {
    let options =
        ReadOptions { consistency: Consistency::Latest, timeout: Duration::from_secs(2), ..ReadOptions::default() };
    let (mut histories, mut directories) = (Histories::new(), vec![DrivePath::ROOT]);
    while let Some(directory) = directories.pop() {
        for entry in services.list_directory(&directory, PageRequest::default(), options).await?.entries {
            let path = directory.join(&entry.name)?;
            if entry.kind == FileKind::Directory {
                directories.push(path);
                continue;
            }
            let history = histories.entry(path.clone()).or_default();
            for version in services.list_history(&path, PageRequest::default(), options).await?.versions {
                match read_file(services, &path, ReadOptions { version: Some(version.version), ..options }).await {
                    // A server that hands a record back may lack its content.
                    Err(DriveError::Unavailable(_) | DriveError::NotFound { .. }) => {}
                    result => history.extend(result?),
                }
            }
        }
    }
    Ok(histories)
}

impl Schedule {
    /// Fails while a peer has not entered the newest epoch, or has something left to repeat.
    async fn check_progress(&self) -> Result<(), String> {
        let expected_head = self.cluster.get_services(ADMIN_PEER).ok_or("the admin is down")?.roster.get_head();
        for peer in self.list_peers().into_iter().filter(|&peer| self.cluster.is_provisioned(peer)) {
            let expected_head = expected_head.clone();
            let check = async move |services: Arc<Services>| {
                let roster = services.roster.get_roster();
                let is_current = services.roster.get_head().signed.signature == expected_head.signed.signature
                    && services.consensus.recovery.list_catching_up_shards().is_empty()
                    && roster.iterate_file_shards().all(|(shard, _)| services.heads.is_verified(shard));
                let (mut saves, changes) = (services.resaver.list_saves().await, services.roster.list_undone_changes());
                saves.retain(|save| save.local || save.cause.is_none());
                let is_done = is_current && saves.is_empty() && changes.is_empty();
                is_done
                    .then_some(())
                    .ok_or_else(|| format!("peer {peer}: current {is_current}, {saves:?}, {changes:?}"))
            };
            self.cluster.run_on_peer(peer, check).await.ok_or_else(|| format!("peer {peer} is down"))??;
        }
        Ok(())
    }

    pub(super) async fn verify_drive(&self) -> CheckResult {
        let cluster = &self.cluster;
        wait_until(cluster, async || self.check_progress().await).await?;
        cluster.world.sleep(QUIET_DURATION).await;
        wait_until(cluster, async || self.check_progress().await).await?;
        let histories = cluster.run_on_peer(ADMIN_PEER, async |services| read_histories(&services).await).await;
        let Some(Ok(histories)) = histories else {
            return Err(crate::Violation::new(crate::Rule::Recovery, format!("cannot read the drive: {histories:?}")));
        };
        self.check_contents(&histories)?;
        self.check_revocations(&histories)
    }

    fn check_contents(&self, histories: &Histories) -> CheckResult {
        let (model, checker) = (self.model.lock(), &self.cluster.checker);
        let newest_contents = BTreeMap::from_iter(
            histories.iter().filter_map(|(path, history)| Some((path.as_str(), &history.last()?.1))),
        );
        for ((peer, path), held) in &model.held_contents {
            let is_kept = |(other, content): (&&str, &&String)| {
                other.ends_with(".dbf") == path.as_str().ends_with(".dbf") && content.starts_with(held)
            };
            ensure!(
                newest_contents.iter().any(is_kept),
                UndoneSavesReturn,
                "{held:?} of {path} on peer {peer} is not in {newest_contents:?}"
            );
        }
        let mut contents = BTreeSet::new();
        for (path, history) in histories.iter().filter(|(path, _)| !path.as_str().ends_with(".tmp")) {
            for ((base, base_content), (_, content)) in history.iter().zip(history.iter().skip(1)) {
                let is_descendant = content.starts_with(base_content);
                ensure!(
                    is_descendant,
                    OnlyAncestorsAreReplaced,
                    "{content:?} has replaced {base_content:?} in {base:?}"
                );
            }
            // After a second restore, a save and its undone repetition may each become a copy.
            let mut copies = Vec::from_iter(history.iter().filter(|(info, _)| info.conflict.is_some()));
            // The separate save of another part adds a version to the `.shp`.
            copies.dedup_by(|later, earlier| path.as_str().ends_with(".shp") && later.1 == earlier.1);
            for (info, content) in copies {
                let is_new = contents.insert((content, path.as_str().ends_with(".dbf")));
                ensure!(
                    is_new || model.restore_count > 1,
                    UndoneSavesReturnOnce,
                    "{content:?} has a second copy, {info:?}"
                );
                let mut versions = histories.values().flatten().filter(|(other, _)| other.conflict.is_none());
                let is_in_file = versions
                    .any(|(other, other_content)| other_content == content && !other.path.as_str().ends_with(".tmp"));
                checker.add_count("needless copies of undone saves", is_in_file.into());
                checker.add_count("undone saves kept as copies", 1);
            }
        }
        for (path, content) in newest_contents.iter().filter(|(path, _)| path.ends_with(".shp")) {
            let table = newest_contents.get(&*path.replace(".shp", ".dbf"));
            ensure!(
                table.is_none_or(|table| table == content),
                TransactionsAreAtomic,
                "{path} has {content:?}, and its table {table:?}"
            );
        }
        Ok(())
    }

    fn check_revocations(&self, histories: &Histories) -> CheckResult {
        let model = self.model.lock();
        for (info, content) in histories.values().flatten() {
            ensure!(
                !model.purged_contents.contains(content),
                UndoneRevocationsReturn,
                "the purged {info:?} is readable"
            );
        }
        let Some(laptop) = &model.removed_laptop else { return Ok(()) };
        let Some(admin) = self.cluster.get_services(ADMIN_PEER) else { return Ok(()) };
        let removal_version = admin.roster.get_roster().get_peer(*laptop).and_then(|peer| peer.removed_at);
        let Some(removal) = removal_version.and_then(|version| admin.roster.get_record(version)) else {
            return Err(crate::Violation::new(
                crate::Rule::UndoneRevocationsReturn,
                format!("peer {laptop} is not removed"),
            ));
        };
        self.cluster.checker.add_count("repeated or surviving removals", 1);
        // A peer that has never learned of the removal may save under the old key, but has seen no secret line.
        for (info, content) in histories.values().flatten().filter(|(info, _)| info.key_version <= removal.key_version)
        {
            let is_secret = |line: &str| model.secret_lines.contains(line);
            ensure!(!content.lines().any(is_secret), UndoneRevocationsReturn, "peer {laptop} has the key of {info:?}");
        }
        Ok(())
    }
}
