//! Keeps every action away from the journal and the log of an excluded database, whenever they appear.

use std::path::Path;

use anyhow::Result;
use futures::TryStreamExt;
use meshdrive_client::sqlite_files::has_sidecar_prefix;

use super::{Effects, Executor};
use crate::sync::Part;
use crate::sync::local_entries::{SIDECAR_PREFIX_BYTES, read_prefix};
use crate::sync::model::names::strip_sidecar_suffix;
use crate::sync::model::{Kind, Update};
use crate::transfer::sidecars::is_database;

/// An empty file may still become a text such as `field-journal`.
fn is_sidecar_prefix(prefix: &[u8]) -> bool {
    !prefix.is_empty() && has_sidecar_prefix(prefix)
}

impl Executor {
    /// Returns the effects that exclude the sidecars of excluded databases among `parts`, if there are any.
    pub(super) async fn exclude_sidecars(&self, parts: &[Part]) -> Result<Option<Effects>> {
        let mut effects = Effects::default();
        for part in parts.iter().filter(|part| part.has_excluded_main_file) {
            if !part.node.match_kind(Kind::Directory).contains(&true) && self.is_sidecar(part).await? {
                effects.updates.extend([Update::Record(part.key.clone(), None), part.create_observation(None)]);
                effects.excluded_keys.push(part.key.clone());
            }
        }
        Ok((!effects.excluded_keys.is_empty()).then_some(effects))
    }

    /// Returns whether `part` is beside a local database, or has the content of a sidecar on either side.
    async fn is_sidecar(&self, part: &Part) -> Result<bool> {
        let path = &part.local_path;
        if path.to_str().and_then(strip_sidecar_suffix).is_some_and(|main_path| is_database(Path::new(main_path)))
            || path.is_file() && is_sidecar_prefix(&read_prefix(path, SIDECAR_PREFIX_BYTES)?)
        {
            return Ok(true);
        }
        let Some(remote) = part.node.remote.as_ref().filter(|remote| remote.size > 0) else { return Ok(false) };
        let reader = self.control.open_version(remote.to_version(part.remote_path.clone()));
        let range = 0..remote.size.min(SIDECAR_PREFIX_BYTES as u64);
        let blocks: Vec<_> = reader.read_range(range, self.timeout).await?.try_collect().await?;
        Ok(is_sidecar_prefix(&blocks.concat()))
    }
}
