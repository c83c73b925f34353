//! Saves the files of a recovered home as conflict copies if their moves are lost, and later files have their names.

use std::collections::BTreeSet;

use meshdrive_blocks::repair::{ContinuedVersion, Rollback, RollbackKind};
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::interface::{DriveError, DriveResult, RollbackInfo};

use super::{Resaver, STEP_TIMEOUT};

/// The moves whose tombstones no server has.
#[derive(Default)]
pub(super) struct LostMoves {
    /// The copies that are not saved yet, each with the version of its move's tombstone.
    pub copies: Vec<(Rollback, Version)>,
    /// The parts on which continued files depend. The destination of such a tombstone has survived.
    dependencies: BTreeSet<(FileKey, Version)>,
}

impl Resaver {
    /// Adds to `moves` the files that `versions` follow in their segments, although they are no later versions of these.
    pub(super) async fn find_lost_moves(
        &self,
        versions: Vec<ContinuedVersion>,
        moves: &mut LostMoves,
    ) -> DriveResult<()> {
        let mut copies = Vec::new();
        for ContinuedVersion { file_key, entry: mut newest, previous_end, dependencies } in versions {
            if self.roster.get_roster().is_hidden(self.environment.peer_id, file_key.directory) {
                continue;
            }
            moves.dependencies.extend(dependencies.into_iter().filter(|_| newest.kind == EntryKind::File));
            loop {
                let move_version = self.open_original(file_key, &newest)?.version.manifest.last_move_version;
                if move_version <= previous_end || move_version >= newest.version {
                    break;
                }
                let moved = self.repair.fetch_moved_file(file_key, move_version).await;
                let Some(moved) = moved.map_err(DriveError::Unavailable)? else { break };
                let (restored, kind) = (Some(moved.clone()), RollbackKind::Copy);
                copies.push((Rollback { file_key, newest, restored, kind }, move_version));
                newest = moved;
            }
        }
        moves.copies.extend(copies);
        Ok(())
    }

    /// Saves the copy of `rollback`, unless its version continues at the destination of the move at `move_version`.
    pub(super) async fn save_moved_file(
        &self,
        (rollback, move_version): &(Rollback, Version),
        moves: &LostMoves,
    ) -> DriveResult<Vec<RollbackInfo>> {
        let has_destination = moves.dependencies.contains(&(rollback.file_key, *move_version));
        if let Some(moved) = rollback.restored.as_ref().filter(|it| has_destination && it.version + 1 == *move_version)
        {
            // After a save at the destination, a repeated plan would lack that dependency.
            let reference = self.open_original(rollback.file_key, moved)?.version.get_reference();
            self.namespace.commit_marker(reference, STEP_TIMEOUT).await?;
            return Ok(Vec::new());
        }
        let mut files = self.roll_back_group(vec![rollback.clone()]).await?;
        files.iter_mut().for_each(|file| file.replaced_version = *move_version);
        Ok(files)
    }
}
