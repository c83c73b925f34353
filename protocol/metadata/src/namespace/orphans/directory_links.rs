//! Makes the directories a tree again after a recovery or a restore has kept only some records of their moves.
//!
//! A *link* is a version that names a directory. Half a move leaves a directory with two links, with none, or below itself.
//! Each repair is a transaction with the directory's move log, and checks the other links after it has read that log. So it
//! never mistakes a move in progress for half of one, and any number of peers may repair at once.

use std::collections::BTreeSet;

use async_trait::async_trait;
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::{Consistency, DEFAULT_TIMEOUT, DriveError, DriveResult};

use super::format_directory_id;
use crate::gossip::ReadPolicy;
use crate::namespace::reads::MAX_PAGE_LENGTH;
use crate::namespace::transactions::TransactionPlan;
use crate::namespace::versions::{LogState, NewVersion};
use crate::namespace::{FileVersion, Namespace, PendingWrite};

/// The writes of one repair that may fail because another peer has made the same one.
const MAX_FAILURE_COUNT: usize = 8;

/// One write toward a tree.
enum LinkRepair {
    /// Removes `surplus`, since `kept` names the same directory.
    Unlink { surplus: Box<FileVersion>, kept: Box<FileVersion> },
    /// Undoes the move whose source has this tombstone, and whose destination is lost.
    Relink(Box<FileVersion>),
    /// Links a directory of a recovered home in `lost+found`. Its files keep their logs, in which they are rolled back.
    Adopt,
    /// Moves the directory with this link, which is below itself, to `lost+found`.
    BreakCycle(Box<FileVersion>),
}

impl Namespace {
    /// Gives `directory_id`, and each directory above it, one link that is not below itself.
    ///
    /// `known_logs` have or have had a link of it. A directory that was removed gets no link, and neither does one outside
    /// a home whose last name is unknown or taken. The recovery of orphans then takes its entries.
    pub async fn repair_directory(&self, directory_id: DirectoryId, known_logs: &[FileKey]) -> DriveResult<()> {
        let mut failure_count = 0;
        while let Some((directory_id, repair)) = self.find_link_repair(directory_id, known_logs).await? {
            let result = match &repair {
                LinkRepair::BreakCycle(link) => self.move_to_lost_and_found(link).await,
                LinkRepair::Unlink { surplus: base, .. } | LinkRepair::Relink(base) => {
                    self.commit_repair(self.begin_write_on(base)?, directory_id, &repair).await
                }
                LinkRepair::Adopt => {
                    let name = format_directory_id(directory_id);
                    self.commit_repair(self.begin_recovered_write(directory_id, &[&name]).await?, directory_id, &repair)
                        .await
                }
            };
            match result {
                Ok(()) => tracing::info!(%directory_id, "repaired a directory whose move has survived in part"),
                Err(error) if failure_count == MAX_FAILURE_COUNT => return Err(error),
                Err(_) => failure_count += 1,
            }
        }
        Ok(())
    }

    async fn commit_repair(
        &self,
        write: PendingWrite<'_>,
        directory_id: DirectoryId,
        repair: &LinkRepair,
    ) -> DriveResult<()> {
        let writes = [write.clone(), self.begin_move_log_write(directory_id, &write)];
        Box::pin(self.commit_transaction(&writes, &mut RepairPlan { write: &write, directory_id, repair }))
            .await
            .map(drop)
    }

    /// Returns the first directory from `first_id` upward that needs a repair, and that repair.
    async fn find_link_repair(
        &self,
        first_id: DirectoryId,
        mut known_logs: &[FileKey],
    ) -> DriveResult<Option<(DirectoryId, LinkRepair)>> {
        let (mut directory_id, mut path) = (first_id, Vec::<FileVersion>::new());
        while directory_id != directory_id.get_volume_root() {
            if let Some(index) = path.iter().position(|link| link.get_directory_id() == Some(directory_id)) {
                return Ok(self.confirm_cycle(&path[index..]).await?.map(|repair| (directory_id, repair)));
            }
            let mut links = self.read_links(directory_id, known_logs).await?;
            if links.len() > 1 {
                let kept = Box::new(links.swap_remove(self.select_link(directory_id, &links).await?));
                let surplus = Box::new(links.swap_remove(0));
                return Ok(Some((directory_id, LinkRepair::Unlink { surplus, kept })));
            }
            let Some(link) = links.pop() else {
                return Ok(self
                    .find_missing_link(directory_id, known_logs)
                    .await?
                    .map(|repair| (directory_id, repair)));
            };
            (directory_id, known_logs) = (link.file_key.directory, &[]);
            path.push(link);
        }
        Ok(None)
    }

    async fn has_owner(&self, directory_id: DirectoryId) -> DriveResult<bool> {
        Ok(self.find_directory(directory_id, ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT)).await?.is_some())
    }

    /// Reads the links of `directory_id` at a quorum, one after another.
    async fn read_links(&self, directory_id: DirectoryId, known_logs: &[FileKey]) -> DriveResult<Vec<FileVersion>> {
        // A peer that has no head with the ID looks for one.
        if self.heads.find_directory_logs(directory_id).is_empty() {
            self.has_owner(directory_id).await?;
        }
        let mut links = Vec::new();
        for log in BTreeSet::from_iter([&self.heads.find_directory_logs(directory_id), known_logs].concat()) {
            let version = self.read_newest_version(log, DEFAULT_TIMEOUT).await?;
            links.extend(version.filter(|version| version.get_directory_id() == Some(directory_id)));
        }
        Ok(links)
    }

    /// Returns whether a quorum still has `version` as the newest of its log.
    async fn is_newest(&self, version: &FileVersion) -> DriveResult<bool> {
        let newest = self.read_newest_version(version.file_key, DEFAULT_TIMEOUT).await?;
        Ok(newest.is_some_and(|newest| newest.get_etag() == version.get_etag()))
    }

    /// Returns the index of the newest of `links` that is not below `directory_id`. Any choice would lead to a tree.
    async fn select_link(&self, directory_id: DirectoryId, links: &[FileVersion]) -> DriveResult<usize> {
        let mut ranks = Vec::new();
        for (index, link) in links.iter().enumerate() {
            let is_outside = self.is_outside(link.file_key.directory, directory_id).await?;
            ranks.push((is_outside, link.manifest.saved_ns, link.file_key, index));
        }
        Ok(ranks.into_iter().max().map_or(0, |(.., index)| index))
    }

    /// Returns whether links lead from `first_id` to the top of a tree without passing `avoided_id`.
    async fn is_outside(&self, first_id: DirectoryId, avoided_id: DirectoryId) -> DriveResult<bool> {
        let (mut visited, mut stack) = (BTreeSet::from([avoided_id]), vec![first_id]);
        while let Some(directory_id) = stack.pop() {
            if !visited.insert(directory_id) {
                continue;
            }
            let is_root = directory_id == directory_id.get_volume_root();
            let links = if is_root { Vec::new() } else { self.read_links(directory_id, &[]).await? };
            if links.is_empty() {
                return Ok(true);
            }
            stack.extend(links.iter().map(|link| link.file_key.directory));
        }
        Ok(false)
    }

    /// Reads `links` again, since only links of one instant prove a cycle.
    async fn confirm_cycle(&self, links: &[FileVersion]) -> DriveResult<Option<LinkRepair>> {
        for link in links {
            if !self.is_newest(link).await? {
                return Err(DriveError::Unavailable("a directory has moved during the search for a cycle".to_owned()));
            }
        }
        let newest = links.iter().max_by_key(|link| (link.manifest.saved_ns, link.file_key));
        Ok(newest.map(|link| LinkRepair::BreakCycle(link.clone().into())))
    }

    /// Returns the repair of `directory_id`, which has no link, unless it was removed or replaced.
    async fn find_missing_link(
        &self,
        directory_id: DirectoryId,
        known_logs: &[FileKey],
    ) -> DriveResult<Option<LinkRepair>> {
        if self.has_owner(directory_id).await? {
            return Ok(None);
        } else if let Some(tombstone) = self.find_unfinished_move(directory_id, known_logs).await? {
            return Ok(Some(LinkRepair::Relink(tombstone.into())));
        }
        let (roster, policy) = (self.roster.get_roster(), ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT));
        let shard = roster.get_directory_shard(directory_id);
        if roster.get_home_site(shard).is_none() || !roster.shard_recovery_key_versions.contains_key(&shard) {
            return Ok(None);
        }
        let page = self.list_entries(directory_id, None, MAX_PAGE_LENGTH, policy).await?;
        let is_recovered = page.entries.iter().any(|it| roster.count_later_recoveries(it.file_key, &it.entry) > 0);
        Ok((is_recovered && self.find_replaced_directory(directory_id).await?.is_none()).then_some(LinkRepair::Adopt))
    }

    /// Follows the moves of `directory_id` from its move log and from `known_logs`, and returns the tombstone of the one whose
    /// destination the drive lacks. Only a recovery or a restore leaves such a tombstone.
    async fn find_unfinished_move(
        &self,
        directory_id: DirectoryId,
        known_logs: &[FileKey],
    ) -> DriveResult<Option<FileVersion>> {
        let last_move = self.read_newest_version(FileKey::for_directory_moves(directory_id), DEFAULT_TIMEOUT).await?;
        let moved_logs = last_move.iter().flat_map(|it| &it.entry.transaction).flat_map(|it| &it.other_parts);
        let mut visited = BTreeSet::new();
        for mut log in Vec::from_iter(moved_logs.map(|&(log, _)| log).chain(known_logs.iter().copied())) {
            while visited.insert(log)
                && let Some(source) = self.read_newest_version(log, DEFAULT_TIMEOUT).await?
                && source.is_tombstone()
                && source.entry.directory_id.is_none()
                && let Some(&[(destination, version)]) = source.entry.transaction.as_ref().map(|it| &it.other_parts[..])
            {
                let newest = self.read_newest_version(destination, DEFAULT_TIMEOUT).await?;
                if newest.is_none_or(|newest| newest.entry.version < version) {
                    return Ok(Some(source));
                }
                log = destination;
            }
        }
        Ok(None)
    }
}

/// Adds a version to the log of `write` and to the move log of `directory_id`.
struct RepairPlan<'a> {
    write: &'a PendingWrite<'a>,
    directory_id: DirectoryId,
    repair: &'a LinkRepair,
}

#[async_trait]
impl TransactionPlan for RepairPlan<'_> {
    async fn build_versions(&mut self, states: &[LogState]) -> DriveResult<Vec<NewVersion>> {
        let (namespace, name) = (self.write.namespace, &self.write.location.name);
        self.write.check_base(&states[0])?;
        let version = match self.repair {
            LinkRepair::Unlink { kept, .. } if namespace.is_newest(kept).await? => {
                NewVersion { directory_id: None, ..namespace.draft_version(&states[0], EntryKind::Tombstone, name) }
            }
            LinkRepair::Relink(_) | LinkRepair::Adopt if !namespace.has_owner(self.directory_id).await? => {
                let mut version = namespace.draft_version(&states[0], EntryKind::Directory, name);
                version.directory_id = Some(self.directory_id);
                if let LinkRepair::Relink(tombstone) = self.repair {
                    version.manifest.mode = tombstone.manifest.mode;
                }
                version
            }
            _ => return Err(DriveError::Unavailable("the directory has moved during its repair".to_owned())),
        };
        Ok(vec![version, namespace.draft_version(&states[1], EntryKind::Tombstone, "")])
    }

    fn needs_quorum_states(&self) -> bool {
        true
    }
}
