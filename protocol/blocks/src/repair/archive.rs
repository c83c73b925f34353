//! Keeps the old versions of a file with many versions out of the passes.
//!
//! A superseded replica reference with a closed receipt horizon and enough confirmed holders changes only when it
//! expires, when it gets a new receipt, or when a holder fails. Such replica references are archived in *groups* with
//! the same holders. A pass checks each group once, and takes out only the replica references that need work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::content::{Holder, TreeRoot};
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::{BootId, FileKey, PeerId};
use serde::{Deserialize, Serialize};

use crate::repair::checkpoints::Checkpoints;
use crate::repair::retention_states::{EvaluatedReference, UNCONFIRMED};
use crate::repair::server_view::ServerView;
use crate::repair::{PAGE_LENGTH, Repair};
use crate::transfer::ReplicaReference;

/// Maps a [`GroupId`] to its [`Group`].
const GROUPS: Table = Table(95);
/// Maps a group ID, the big-endian second since which a replica reference is idle, its file key and its root to a
/// [`Member`].
///
/// Every archived replica reference has a row. The row of a replica reference that a receipt has taken out stays until
/// it is visited.
const MEMBERS: Table = Table(96);
/// Has the rows [`LOSS_COUNT_KEY`] and [`AUDIT_CURSOR_KEY`].
const ARCHIVE_STATE: Table = Table(97);
/// The store's loss count, from before the local copies of the archived replica references were checked.
const LOSS_COUNT_KEY: [u8; 1] = [0];
/// The key in [`MEMBERS`] of the last audited replica reference.
const AUDIT_CURSOR_KEY: [u8; 1] = [1];
/// A file with fewer replica references in a page does not enter the archive, so there are far fewer groups than
/// replica references.
pub(crate) const MIN_ARCHIVED_REFERENCE_COUNT: usize = 64;

const GROUP_ID_BYTES: usize = 16;
/// The hash of the holders and of the volume.
type GroupId = [u8; GROUP_ID_BYTES];

#[derive(Serialize, Deserialize)]
struct Group {
    id: GroupId,
    /// Each with a checkpoint that followed its statements. This server's boot ID is [`UNCONFIRMED`].
    holders: Vec<(Holder, u64)>,
    member_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Member {
    file_key: FileKey,
    root: TreeRoot,
    idle_since: Duration,
}

impl Repair {
    fn list_groups(&self) -> Vec<Group> {
        self.environment.database.iterate_prefix(GROUPS, Vec::new()).map(|(_, group)| group).collect()
    }

    pub(crate) fn count_archived_references(&self) -> u64 {
        self.list_groups().iter().map(|group| group.member_count).sum()
    }

    /// Returns whether the archive is for `file_key`, of which one page has `reference_count` replica references.
    pub(crate) fn has_many_versions(&self, file_key: FileKey, reference_count: usize) -> bool {
        reference_count >= MIN_ARCHIVED_REFERENCE_COUNT
            || !self.block_service.list_archived_file_references(file_key, None, 1).is_empty()
    }

    /// Archives those of `references` that need no further work. Their retention states are stored.
    pub(crate) async fn archive_references(&self, references: &[EvaluatedReference], view: &ServerView) {
        let is_archivable = |evaluated: &&EvaluatedReference| {
            !evaluated.is_newest
                && !evaluated.is_open()
                && !self.expires_soon(evaluated)
                && self.is_stable(evaluated, view)
        };
        let references: Vec<_> = references.iter().filter(is_archivable).collect();
        let files = references.chunk_by(|left, right| left.reference.file_key == right.reference.file_key);
        let has_many_versions = |references: &&[&EvaluatedReference]| {
            self.has_many_versions(references[0].reference.file_key, references.len())
        };
        let references = files.filter(has_many_versions).collect::<Vec<_>>().concat();
        let holders = references.iter().flat_map(|evaluated| &evaluated.state.holders);
        let servers = holders.filter(|holder| view.is_confirmed(holder)).map(|holder| (holder.peer, BTreeSet::new()));
        let checkpoints = self.fetch_checkpoints(servers.collect()).await;
        for evaluated in references {
            let reference = &evaluated.reference;
            let is_intact =
                self.block_service.find_retained_stripes(reference.file_key, reference.root).await == reference.stripes;
            let _guard = self.archive_lock.lock().await;
            if is_intact && self.add_member(evaluated, view, &checkpoints).is_some() {
                self.block_service.archive_reference(reference).await;
            }
        }
    }

    /// Returns `None`, with no change, if a confirmed holder has given no checkpoint in the boot of its statement.
    fn add_member(
        &self,
        evaluated: &EvaluatedReference,
        view: &ServerView,
        checkpoints: &BTreeMap<PeerId, Checkpoints>,
    ) -> Option<()> {
        let (database, ReplicaReference { file_key, root, .. }) = (&self.environment.database, evaluated.reference);
        let mut holders = Vec::new();
        for &holder in evaluated.state.holders.iter().filter(|holder| view.is_confirmed(holder)) {
            let checkpoints = checkpoints.get(&holder.peer).filter(|reply| reply.boot_id == holder.boot_id)?;
            let is_own = holder.peer == self.environment.peer_id;
            let boot_id = if is_own { UNCONFIRMED } else { holder.boot_id };
            holders.push((Holder { boot_id, ..holder }, checkpoints.get_number(holder.boot_id)?));
        }
        holders.sort_by_cached_key(|(holder, _)| holder.peer);
        let group_holders = Vec::from_iter(holders.iter().map(|(holder, _)| holder));
        let id = truncate_hash(hash_value("archive group", &(group_holders, file_key.directory.get_volume_id())));
        let mut group =
            database.get_value(GROUPS, &id).unwrap_or(Group { id, holders: holders.clone(), member_count: 0 });
        group.holders.iter_mut().zip(holders).for_each(|((_, stored), (_, number))| *stored = number.max(*stored));
        let idle_since = evaluated.state.idle_since?;
        let key =
            [&id[..], &idle_since.as_secs().to_be_bytes(), &file_key.to_bytes(), &root.id.0, &[root.height]].concat();
        group.member_count += u64::from(database.get(MEMBERS, &key).is_none());
        let mut batch = WriteBatch::default();
        batch.put(MEMBERS, key, &Member { file_key, root, idle_since });
        batch.put(GROUPS, id, &group);
        database.write(batch);
        Some(())
    }

    /// Takes the replica references that need work out of the archive. Returns how many of the others have too few
    /// confirmed holders.
    pub(crate) async fn evaluate_archive(&self) -> u64 {
        let (database, loss_count) = (&self.environment.database, self.store.get_loss_count());
        // The row is also missing after the salvage of a corrupt database, which keeps the replica references but not
        // their groups.
        let has_loss = database.get_value(ARCHIVE_STATE, &LOSS_COUNT_KEY) != Some(loss_count);
        let (view, groups) = (self.build_view(), self.list_groups());
        let mut boot_ids = BTreeMap::<PeerId, BTreeSet<BootId>>::new();
        for (holder, _) in groups.iter().flat_map(|group| &group.holders) {
            if holder.boot_id != UNCONFIRMED && view.get_boot_id(holder.peer).is_some_and(|id| id != holder.boot_id) {
                boot_ids.entry(holder.peer).or_default().insert(holder.boot_id);
            }
        }
        let checkpoints = self.fetch_checkpoints(boot_ids).await;
        let mut under_replicated_count = 0;
        for group in groups {
            let first_member = database.scan_prefix::<Member>(MEMBERS, &group.id, None, 1).pop();
            let file_key = first_member.map(|(_, member)| member.file_key);
            let Some(file_key) = file_key.filter(|&file_key| has_loss || view.is_maintained(file_key)) else {
                continue;
            };
            let update_holder = |&(holder, number): &(Holder, u64)| match checkpoints.get(&holder.peer) {
                _ if holder.boot_id == UNCONFIRMED => Some(self.build_own_holder(holder.stripes)),
                Some(reply) => (reply.get_number(holder.boot_id) >= Some(number))
                    .then_some(Holder { boot_id: reply.boot_id, ..holder }),
                None => Some(holder),
            };
            // A holder that has lost its disk stays in the group, but does not count. The others may be enough.
            let holders = Some(Vec::from_iter(group.holders.iter().filter_map(update_holder))).filter(|holders| {
                !has_loss
                    && !view.has_draining_holder(holders)
                    && !view.lacks_replicas(holders, ServerView::is_expected)
                    && !view.lacks_sites(file_key, holders)
            });
            let expiry_start = self.retention_states.get_uptime().saturating_sub(self.get_retention());
            let is_due = |member: &Member| holders.is_none() || member.idle_since <= expiry_start;
            let removed_count = self.unarchive_members(group.id, is_due).await;
            if holders.is_some_and(|holders| view.lacks_replicas(&holders, ServerView::is_confirmed)) {
                under_replicated_count += group.member_count.saturating_sub(removed_count);
            }
        }
        if has_loss {
            for page in self.iterate_archived_pages() {
                page.iter().for_each(|reference| {
                    _ = self.block_service.unarchive_reference(reference.file_key, reference.root)
                });
                self.yield_to_clients().await;
            }
            database.put_value(ARCHIVE_STATE, LOSS_COUNT_KEY, &loss_count);
        }
        under_replicated_count
    }

    /// Takes out the oldest members of `group` while they pass `is_due`, and returns their number.
    async fn unarchive_members(&self, group: GroupId, is_due: impl Fn(&Member) -> bool) -> u64 {
        // A scan from the start would read the deleted rows again until the database has committed their deletion.
        let (mut removed_count, mut limit, mut cursor) = (0, 1, None);
        loop {
            let mut rows = self.environment.database.scan_prefix::<Member>(MEMBERS, &group, cursor.as_deref(), limit);
            rows.truncate(rows.iter().take_while(|(_, member)| is_due(member)).count());
            let row_count = rows.len();
            cursor = rows.last().map(|(key, _)| key.clone());
            self.remove_members(rows).await;
            removed_count += row_count as u64;
            if row_count < limit {
                return removed_count;
            }
            limit = (limit * 8).min(PAGE_LENGTH);
            self.yield_to_clients().await;
        }
    }

    /// Takes the next page of a rotation over all archived replica references out of the archive, and returns it
    /// ordered by file key.
    pub(crate) async fn unarchive_audit_page(&self) -> Vec<ReplicaReference> {
        let database = &self.environment.database;
        let cursor: Vec<u8> = database.get_value(ARCHIVE_STATE, &AUDIT_CURSOR_KEY).unwrap_or_default();
        let rows = database.scan_prefix::<Member>(MEMBERS, &[], Some(&cursor), PAGE_LENGTH);
        let cursor = rows.get(PAGE_LENGTH - 1).map(|(key, _)| key.clone()).unwrap_or_default();
        database.put_value(ARCHIVE_STATE, AUDIT_CURSOR_KEY, &cursor);
        let mut references = self.remove_members(rows).await;
        references.sort_by_cached_key(|reference| reference.file_key);
        references
    }

    /// Deletes `rows` of [`MEMBERS`], and returns the replica references that were still archived.
    async fn remove_members(&self, rows: Vec<(Vec<u8>, Member)>) -> Vec<ReplicaReference> {
        let (_guard, database) = (self.archive_lock.lock().await, &self.environment.database);
        let mut references = Vec::new();
        for (key, Member { file_key, root, .. }) in rows {
            references.extend(self.block_service.unarchive_reference(file_key, root));
            let mut batch = WriteBatch::default();
            match database.get_value::<Group>(GROUPS, &key[..GROUP_ID_BYTES]) {
                Some(group) if group.member_count > 1 => {
                    batch.put(GROUPS, group.id, &Group { member_count: group.member_count - 1, ..group });
                }
                _ => batch.delete(GROUPS, &key[..GROUP_ID_BYTES]),
            }
            batch.delete(MEMBERS, key);
            database.write(batch);
        }
        references
    }
}
