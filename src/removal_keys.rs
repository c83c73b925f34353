//! Remembers the idempotency key of each `peer remove`, so that its repetition spares a later bearer of a name.
//!
//! A key lasts until `peer list` has shown the user such a bearer.

use anyhow::{Context, Result};
use meshdrive_client::open_local_database;
use meshdrive_core::interface::PeerInfo;
use meshdrive_core::unicode::iterate_lowercase;
use rusqlite::{Connection, params};

use crate::locations::get_user_directory;

const DATABASE_FILE: &str = "removals.sqlite";
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS removals_v1 (
        drive_id TEXT NOT NULL,
        name TEXT NOT NULL,
        idempotency_key TEXT NOT NULL,
        is_confirmed INTEGER NOT NULL,
        PRIMARY KEY (drive_id, name)
    ) WITHOUT ROWID;";

/// The user's removals from one drive.
pub struct RemovalKeys {
    connection: Connection,
    drive_id: String,
}

impl RemovalKeys {
    /// Returns whether the user has removed a peer of any drive.
    pub fn has_database() -> bool {
        get_user_directory().is_ok_and(|directory| directory.join(DATABASE_FILE).exists())
    }

    /// Opens the database, creating it if needed.
    pub fn open(drive_id: String) -> Result<Self> {
        let path = get_user_directory()?.join(DATABASE_FILE);
        let connection =
            open_local_database(&path, SCHEMA).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { connection, drive_id })
    }

    /// Returns the key for a removal of `names`, and whether an earlier command has used it.
    pub fn claim_key(&self, names: &[String]) -> Result<(String, bool)> {
        let (new_key, mut hasher, mut is_repetition) =
            (format!("{:032x}", rand::random::<u128>()), blake3::Hasher::new(), true);
        let sql = "INSERT INTO removals_v1 VALUES (?1, ?2, ?3, FALSE) ON CONFLICT DO UPDATE SET name = name
                   RETURNING idempotency_key";
        let transaction = self.connection.unchecked_transaction()?;
        for name in names {
            let key: String =
                transaction.query_row(sql, params![self.drive_id, fold_name(name), new_key], |row| row.get(0))?;
            is_repetition &= key != new_key;
            hasher.update(key.as_bytes());
        }
        transaction.commit()?;
        Ok((hasher.finalize().to_string(), is_repetition))
    }

    /// Returns those of `names` whose removal a command has confirmed.
    pub fn list_confirmed_names(&self, names: &[String]) -> Result<Vec<String>> {
        let mut statement =
            self.connection.prepare("SELECT name FROM removals_v1 WHERE drive_id = ?1 AND is_confirmed")?;
        let mut confirmed: Vec<String> =
            statement.query_map([&self.drive_id], |row| row.get(0))?.collect::<Result<_, _>>()?;
        confirmed.retain(|confirmed_name| names.iter().any(|name| fold_name(name) == *confirmed_name));
        Ok(confirmed)
    }

    /// Records that the peers which had `names` are removed at `key_version`, which is then the value of `is_confirmed`.
    pub fn confirm_removal(&self, names: &[String], key_version: u32) -> Result<()> {
        let sql = "UPDATE removals_v1 SET is_confirmed = ?3 WHERE drive_id = ?1 AND name = ?2 AND NOT is_confirmed";
        Ok(names.iter().try_for_each(|name| {
            self.connection.execute(sql, params![self.drive_id, fold_name(name), key_version]).map(drop)
        })?)
    }

    /// Returns whether a removal was confirmed at a later version of the drive key than `key_version`.
    pub fn has_removal_after(&self, key_version: u32) -> Result<bool> {
        let sql = "SELECT 1 FROM removals_v1 WHERE drive_id = ?1 AND is_confirmed > ?2";
        Ok(self.connection.prepare(sql)?.exists(params![self.drive_id, key_version])?)
    }

    /// Forgets the removals that were confirmed at a later version of the drive key than `key_version`.
    pub fn forget_removals_after(&self, key_version: u32) -> Result<()> {
        let sql = "DELETE FROM removals_v1 WHERE drive_id = ?1 AND is_confirmed > ?2";
        Ok(self.connection.execute(sql, params![self.drive_id, key_version]).map(drop)?)
    }

    /// Forgets the removals of the names of `peers`, except those that may still be draining the listed server.
    pub fn forget_listed_names(&self, peers: &[PeerInfo]) -> Result<()> {
        let sql = "DELETE FROM removals_v1 WHERE drive_id = ?1 AND name = ?2 AND (is_confirmed OR NOT ?3)";
        let mut statement = self.connection.prepare(sql)?;
        Ok(peers.iter().try_for_each(|peer| {
            statement.execute(params![self.drive_id, fold_name(&peer.name), peer.draining]).map(drop)
        })?)
    }
}

/// Returns the spelling of a peer's `name` under which names compare.
pub fn fold_name(name: &str) -> String {
    iterate_lowercase(name).collect()
}
