//! The newest version of each file that this peer has shown.
//!
//! Heads only advance, so the newest version is never backward. Floors decide when an older one may be shown.

use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Environment, Table, WriteBatch};
use meshdrive_core::ids::{BootId, FileKey, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Maps a file key to its floor.
const FLOORS: Table = Table(43);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Floor {
    pub version: Version,
    /// The entry of `version`, unless a newer one had replaced it when the floor rose.
    pub entry: Option<Entry>,
    /// The start during which `version` was proven to be at least everything shown before. In any other start the
    /// disk may be old, and this floor too low.
    pub proven_in: Option<BootId>,
}

impl Floor {
    fn merge(self, other: Self) -> Self {
        let proven_in = other.proven_in.or(self.proven_in);
        let is_other_higher = (other.version, other.entry.is_some()) > (self.version, self.entry.is_some());
        Self { proven_in, ..if is_other_higher { other } else { self } }
    }
}

pub(super) struct Floors {
    environment: Environment,
    update_lock: Mutex<()>,
}

impl Floors {
    pub fn new(environment: Environment) -> Self {
        Self { environment, update_lock: Mutex::default() }
    }

    pub fn get_floor(&self, file_key: FileKey) -> Floor {
        self.environment.database.get_value(FLOORS, &file_key.to_bytes()).unwrap_or_default()
    }

    /// Raises the floors of distinct files, all together.
    pub fn raise_floors(&self, floors: Vec<(FileKey, Floor)>) {
        let _guard = self.update_lock.lock();
        let mut batch = WriteBatch::default();
        for (file_key, floor) in floors {
            let stored = self.get_floor(file_key);
            let merged = stored.clone().merge(floor);
            if merged != stored {
                batch.put(FLOORS, file_key.to_bytes(), &merged);
            }
        }
        if !batch.changes.is_empty() {
            self.environment.database.write(batch);
        }
    }
}
