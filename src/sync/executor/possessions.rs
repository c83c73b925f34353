//! Adds to the evidence of a push the versions that the user has had through other interfaces.

use anyhow::Result;
use meshdrive_client::{BaseEtag, PossessionQuery};
use meshdrive_core::interface::VersionInfo;

use super::Executor;
use crate::sync::Part;
use crate::sync::local_entries::read_accessed_ns;
use crate::sync::model::names::is_git_state;
use crate::sync::model::{
    BaseReading, ContentHash, Kind, RemoteEntry, ReplacedVersion, VersionUsage, add_replaced_version,
};

impl Executor {
    /// Returns `part` with such a version in its predecessor's record, unless a program has read that predecessor.
    pub(super) async fn add_possession(&self, part: &Part) -> Result<Part> {
        let mut part = part.clone();
        let stamp = part.get_local_file().map(|local| local.stamp).filter(|_| !is_git_state(&part.key));
        let (Some(stamp), Some(record)) = (stamp, part.removed_record.as_mut().or(part.node.record.as_mut())) else {
            return Ok(part);
        };
        let RemoteEntry { kind, file_id, version, etag, size, symlink, content_id, .. } = record.remote.clone();
        if kind != Kind::File
            || stamp == record.stamp
            || record.assess_reading(&stamp, read_accessed_ns(&part.local_path)) == BaseReading::BeforeWrite
        {
            return Ok(part);
        }
        let path = part.remote_path.clone();
        let replaced =
            VersionInfo { path, file_id, version, etag, size, symlink, content_id, ..VersionInfo::default() };
        if let Some(text) = self.control.find_possession(&PossessionQuery { replaced, traces_names: true }).await? {
            let BaseEtag { other_file_id, etag } = text.as_str().into();
            let (file_id, hash) = (other_file_id.unwrap_or(file_id), ContentHash::default());
            let version = ReplacedVersion { file_id, etag, hash, usage: VersionUsage::Read };
            add_replaced_version(&mut record.replaced_versions, version);
        }
        Ok(part)
    }
}
