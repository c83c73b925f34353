//! Describes volumes, and changes their settings.

use meshdrive_consensus::membership::describe_volume;
use meshdrive_core::interface::{ChangeOptions, DriveError, DriveResult, VolumeInfo, VolumeSettings};
use meshdrive_core::path::DrivePath;
use meshdrive_core::volumes::Volume;

use crate::Node;

impl Node {
    /// Describes the volumes that this peer may know of.
    pub(crate) async fn describe_visible_volumes(&self) -> Vec<VolumeInfo> {
        let has_volumes = self.roster.get_roster().iterate_volumes().next().is_some();
        let totals = if has_volumes { self.metadata_reader.fetch_usage(None).await } else { Default::default() };
        let roster = self.roster.get_roster();
        let volumes =
            roster.iterate_volumes().filter(|volume| roster.may_see_volume(self.directory.peer_id, volume.id));
        let describe = |volume: &Volume| VolumeInfo {
            used_bytes: totals.get(&volume.id).copied(),
            ..describe_volume(&roster, volume)
        };
        volumes.map(describe).collect()
    }

    /// Describes the volume `name`, which this peer has just changed.
    pub(crate) async fn describe_changed_volume(&self, name: &str) -> DriveResult<VolumeInfo> {
        let roster = self.roster.get_roster();
        let volume = roster.find_path_volume(&DrivePath::ROOT.join(name)?).ok_or(DriveError::OutcomeUnknown)?;
        let used_bytes = self.metadata_reader.fetch_usage(Some(volume.id)).await.get(&volume.id).copied();
        Ok(VolumeInfo { used_bytes, ..describe_volume(&roster, volume) })
    }

    /// Commits each setting by itself, first those whose values can be refused.
    pub(crate) async fn apply_volume_settings(
        &self,
        name: &str,
        settings: VolumeSettings,
        options: ChangeOptions,
    ) -> DriveResult<VolumeInfo> {
        if settings == VolumeSettings::default() {
            return Err(DriveError::InvalidRequest(format!("the change of volume {name:?} has no setting")));
        }
        let VolumeSettings { home, trusted_sites, quota_bytes, read_only } = settings;
        if let Some(site) = home {
            self.move_home(name, &site, options.clone()).await?;
        }
        if let Some(sites) = trusted_sites {
            self.membership.set_trusted_sites(name, &sites, options.clone()).await?;
        }
        if let Some(quota_bytes) = quota_bytes {
            self.membership.set_volume_quota(name, quota_bytes, options.clone()).await?;
        }
        if let Some(is_read_only) = read_only {
            self.membership.set_volume_read_only(name, is_read_only, options).await?;
        }
        self.describe_changed_volume(name).await
    }
}
