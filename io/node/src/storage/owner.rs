//! Refuses a `state/` that another peer or another drive has written.

use anyhow::{Result, ensure};
use meshdrive_core::environment::Database;
use meshdrive_core::ids::{DriveId, PeerId};

use super::RECOVERY;
use crate::provision::DataDirectory;

/// The key in [`RECOVERY`] of the drive and the peer that the database belongs to.
const OWNER_KEY: [u8; 1] = [2];

/// Checks that `database` belongs to the peer of `directory`, and records that in one without an owner.
pub(super) fn claim_database(directory: &DataDirectory, database: &(dyn Database + 'static)) -> Result<()> {
    let expected = (directory.genesis.get_roster().drive_id, directory.peer_id);
    let Some(owner) = database.get_value::<(DriveId, PeerId)>(RECOVERY, &OWNER_KEY) else {
        database.put_value(RECOVERY, OWNER_KEY, &expected);
        return Ok(());
    };
    ensure!(
        owner == expected,
        "{} belongs to another {}. Move it away and start again: the peer then catches up from the servers",
        directory.get_state_directory().display(),
        if owner.0 == expected.0 { "peer of this drive" } else { "drive" }
    );
    Ok(())
}
