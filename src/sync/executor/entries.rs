//! The actions that transfer no content: renames, and changes of directories.

use std::{fs, slice};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use meshdrive_client::retry_write;
use meshdrive_client::shapefile::{MAIN_PART, PartName};
use meshdrive_core::interface::{
    Attributes, Consistency, DriveError, FileSetPart, MoveRequest, PartChange, WriteOptions,
};
use meshdrive_platform::{escape_name, rename_file, rename_no_replace, sync_directory};

use super::units::{Sharing, check_local_parts};
use super::{Effects, Executor, Interruption, run_blocking};
use crate::sync::Part;
use crate::sync::local_entries::read_stamp;
use crate::sync::model::keys::Key;
use crate::sync::model::{Destination, Kind, Record, RemoteEntry, Tree, Update};
use crate::sync::report::{Change, Notice};
use crate::sync::store::{IntentKind, LocalMove};

/// Returns the updates that give the key `to` the records of `from`. `record` is that of the entry itself.
fn move_records(from: &Key, to: &Key, record: Record) -> Vec<Update> {
    let record = Record { destination: Destination::Unknown, ..record };
    let mut updates = vec![Update::Record(from.clone(), None), Update::Record(to.clone(), Some(record))];
    updates.extend((from != to).then(|| Update::MovedRecords(from.clone(), to.clone())));
    updates
}

/// Records a rename that was made before a kill. It would otherwise count as the user's, and undo a colleague's next one.
pub fn recover_local_move(tree: &mut Tree, LocalMove { from, to, new_path, base }: LocalMove) {
    if let Some(record) = tree.get_node(&from).record.clone()
        && tree.get_node(&to).record.is_none()
        && read_stamp(new_path.as_ref()).is_ok_and(|stamp| stamp.identity == record.stamp.identity)
    {
        let updates = move_records(&from, &to, Record { remote: base, ..record });
        updates.into_iter().for_each(|update| tree.apply_update(update));
    }
}

pub fn remove_record(part: &Part) -> Effects {
    let is_deletion_refused = part.node.match_kind(Kind::File) == [false, true, true];
    let notices = Vec::from_iter(is_deletion_refused.then(|| Notice::new(Change::RefusedDeletion, part)));
    Effects { updates: vec![Update::Record(part.key.clone(), None)], notices, ..Effects::default() }
}

/// Returns whether the `parts` of a push are a moved shapefile that takes the place of no removed one. Such a replacement
/// needs the evidence of a save.
pub fn is_shapefile_move(parts: &[Part]) -> bool {
    parts.iter().any(|part| part.move_source.is_some()) && parts.iter().all(|part| part.removed_record.is_none())
}

impl Executor {
    /// Moves the [`Part::move_source`] of each of `parts` in one transaction, so that their histories go on. A later push
    /// saves an edit that came with the move.
    pub(super) async fn move_remote_shapefile(&self, parts: &[Part]) -> Result<Effects> {
        let moves = Vec::from_iter(parts.iter().filter_map(|to| {
            let from = to.move_source.as_deref()?;
            Some((from, from.node.record.as_ref()?, to))
        }));
        check_local_parts(parts, Sharing::Readers)?;
        check_local_parts(&Vec::from_iter(moves.iter().map(|(from, ..)| (*from).clone())), Sharing::Readers)?;
        let parent_id = self.prepare_creation(&parts[0]).await?;
        let create_change = |part: &Part, change| FileSetPart {
            path: part.remote_path.clone(),
            base_etag: part.get_remote_etag(),
            lease_epoch: part.lease_epoch,
            attributes: Attributes::default(),
            change,
            body: Bytes::new().into(),
        };
        let write_changes = |options| {
            let mut changes = Vec::new();
            for (from, Record { remote, .. }, to) in &moves {
                let copy = PartChange::Copy { file_id: remote.file_id, version: remote.version };
                changes.extend([Ok(create_change(to, copy)), Ok(create_change(from, PartChange::Delete))]);
            }
            self.drive.write_file_set(stream::iter(changes).boxed(), options)
        };
        let options = WriteOptions { parent_id, timeout: self.timeout, ..WriteOptions::default() };
        let (versions, mut effects) = (retry_write(options, write_changes).await?, Effects::default());
        for ((from, record, to), [moved, deletion]) in moves.into_iter().zip(versions.as_chunks().0) {
            let remote = RemoteEntry { name: to.get_name().to_owned(), ..record.follow_rename(moved.clone().into()) };
            effects.updates.extend(move_records(&from.key, &to.key, Record { remote, ..record.clone() }));
            effects
                .updates
                .extend([to.create_observation(Some(moved.clone())), from.create_observation(Some(deletion.clone()))]);
            effects.notices.push(Notice::new(Change::SavedRename { from: from.spell_path(&record.remote.name) }, to));
        }
        Ok(effects)
    }

    pub(super) async fn record_move(&self, from: &Part, to: &Part) -> Result<Effects> {
        if let Some(effects) = self.refute_rename(from, to).await? {
            return Ok(effects);
        }
        let (record, remote) = from.node.record.clone().zip(to.node.remote.clone()).context("the entry is unknown")?;
        let remote = record.follow_rename(remote);
        Ok(Effects { updates: move_records(&from.key, &to.key, Record { remote, ..record }), ..Effects::default() })
    }

    /// Fails if `part` belongs to a shapefile whose lease a colleague holds. The drive checks only the moved file's.
    async fn check_shapefile_lease(&self, part: &Part) -> Result<()> {
        if let Some(name) = PartName::parse(&part.remote_path).filter(|name| name.index != MAIN_PART)
            && let Some(holder) = self.drive.get_lease_holder(&name.create_path(MAIN_PART), self.timeout).await?
        {
            ensure!(holder.member == self.member, DriveError::LeaseHeld(holder));
        }
        Ok(())
    }

    pub(super) async fn move_remote_entry(&self, from: &Part, to: &Part) -> Result<Effects> {
        let record = from.node.record.as_ref().context("the source has no record")?;
        let is_present = from.key == to.key || read_stamp(&to.local_path)?.identity == record.stamp.identity;
        ensure!(is_present, Interruption::LocalChange);
        let (parent_id, (), ()) = tokio::try_join!(
            self.prepare_creation(to),
            self.check_shapefile_lease(from),
            self.check_shapefile_lease(to)
        )?;
        let request = MoveRequest {
            from: from.remote_path.clone(),
            to: to.remote_path.clone(),
            from_etag: from.get_remote_etag(),
            to_etag: None,
            from_lease_epoch: from.lease_epoch,
            to_lease_epoch: to.lease_epoch,
        };
        let options = WriteOptions { parent_id, timeout: self.timeout, ..WriteOptions::default() };
        let moved = retry_write(options, |options| self.drive.move_entry(request.clone(), options)).await?;
        // If a colleague's version was moved, the local file still rests on the older one.
        let base = if from.node.has_remote_version() {
            record.remote.clone()
        } else {
            record.follow_rename(moved.clone().into())
        };
        let remote = RemoteEntry { name: to.get_name().to_owned(), ..base };
        let mut updates = move_records(&from.key, &to.key, Record { remote, ..record.clone() });
        updates.extend([to.create_observation(Some(moved)), from.create_observation(None)]);
        let notice = Notice::new(Change::SavedRename { from: from.spell_path(&record.remote.name) }, to);
        Ok(Effects { updates, notices: vec![notice], ..Effects::default() })
    }

    pub(super) async fn move_local_entry(&self, from: &Part, to: &Part) -> Result<Effects> {
        let (record, remote) =
            from.node.record.as_ref().zip(to.node.remote.as_ref()).context("the entry is unknown")?;
        let mut base = RemoteEntry { name: remote.name.clone(), ..record.remote.clone() };
        if from.key != to.key {
            let (_, moved) = tokio::try_join!(
                self.confirm_version(from, Consistency::Latest),
                self.confirm_version(to, Consistency::Local)
            )?;
            self.confirm_ancestor(from).await?;
            if let Some(effects) = self.refute_rename(from, to).await? {
                return Ok(effects);
            }
            base = moved.map_or(base, |moved| record.follow_rename(moved.into()));
        }
        let new_path = to.local_path.with_file_name(escape_name(&remote.name));
        let created_paths = vec![new_path.clone()];
        let local_move =
            LocalMove { from: from.key.clone(), to: to.key.clone(), new_path: new_path.clone().into(), base };
        self.store.add_intent(&from.key, &from.node, IntentKind::LocalMove, &local_move)?;
        let rename_entry = move |parts: &[Part]| {
            check_local_parts(&parts[..1], Sharing::Readers)?;
            let old_path = &parts[0].local_path;
            // On a file system that ignores letter case, another spelling of the name exists already.
            let is_same_entry =
                parts[0].key == parts[1].key && read_stamp(&new_path).ok() == Some(read_stamp(old_path)?);
            if is_same_entry {
                rename_file(old_path, &new_path)?
            } else {
                rename_no_replace(old_path, &new_path)?
            }
            let new_stamp = read_stamp(&new_path).ok();
            parts.iter().try_for_each(|part| sync_directory(part.get_directory()))?;
            Ok(new_stamp)
        };
        let new_stamp = run_blocking(&[from.clone(), to.clone()], rename_entry).await?;
        // The rename has changed the stamp, which would make the file count as edited.
        let stamp = new_stamp.filter(|stamp| !from.node.has_local_change() && stamp.has_same_write(&record.stamp));
        let record = Record { remote: local_move.base, stamp: stamp.unwrap_or(record.stamp), ..record.clone() };
        let notice = Notice {
            change: Change::FetchedRename { from: from.remote_path.clone() },
            path: to.spell_path(&remote.name),
        };
        Ok(Effects {
            updates: move_records(&from.key, &to.key, record),
            notices: vec![notice],
            created_paths,
            ..Effects::default()
        })
    }

    pub(super) fn rename_conflict(&self, part: &Part) -> Result<Effects> {
        check_local_parts(slice::from_ref(part), Sharing::Readers)?;
        let kept_path = part.get_conflict_path(&self.find_conflict_label(slice::from_ref(part)));
        rename_no_replace(&part.local_path, &kept_path)?;
        let notices = vec![Notice::new(Change::from_kept_path(&kept_path), part)];
        Ok(Effects { notices, created_paths: vec![kept_path], ..Effects::default() })
    }

    pub(super) async fn create_directory(&self, part: &Part) -> Result<Effects> {
        let create_local_directory = |parts: &[Part]| {
            let part = &parts[0];
            check_local_parts(parts, Sharing::Readers)?;
            if part.node.local.is_none() {
                fs::create_dir(&part.local_path)?;
            }
            sync_directory(part.get_directory())?;
            Ok(read_stamp(&part.local_path)?)
        };
        let stamp = run_blocking(slice::from_ref(part), create_local_directory).await?;
        let mut effects = Effects::default();
        let remote = match part.node.remote.clone() {
            Some(remote) => remote,
            None => {
                let options =
                    WriteOptions { parent_id: self.prepare_creation(part).await?, ..self.create_write_options(part) };
                let created =
                    retry_write(options, |options| self.drive.create_directory(&part.remote_path, options)).await?;
                effects.updates.push(part.create_observation(Some(created.clone())));
                created.into()
            }
        };
        effects.updates.push(Update::Record(part.key.clone(), Some(Record { stamp, ..part.rebase_record(remote) })));
        Ok(effects)
    }
}
