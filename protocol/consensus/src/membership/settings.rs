//! Changes the settings of the drive, of a site and of a peer, and purges versions.

use meshdrive_core::content::TreeRoot;
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::interface::{ChangeOptions, DriveResult, DriveSettings, SettingsChange};
use meshdrive_core::roster::Roster;
use meshdrive_roster::{RosterChange, SiteSettings, find_site, is_same_name};

use crate::membership::service::{Membership, describe_unknown_name};

impl Membership {
    /// Returns the drive's settings in this peer's roster.
    pub fn get_settings(&self) -> DriveSettings {
        let Roster { retention_seconds, repair_delay_seconds, .. } = *self.roster.get_roster();
        DriveSettings { retention_seconds, repair_delay_seconds }
    }

    /// Commits `change`, unless it is in effect.
    pub async fn change_settings(&self, change: SettingsChange, options: impl Into<ChangeOptions>) -> DriveResult<()> {
        let call = self.begin_call("settings", &change, options);
        let build_change = |roster: &Roster| {
            let change = convert_change(roster, &change)?;
            change.iter().try_for_each(|change| self.check_inbound_change(roster, change))?;
            Ok(change)
        };
        self.commit_call(call, build_change).await.map(drop)
    }

    /// Ends the retention period of `version`, which must be superseded.
    pub async fn purge_version(
        &self,
        file_key: FileKey,
        root: TreeRoot,
        version: Version,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<()> {
        let call = self.begin_call("purge", &(file_key, version), options);
        let build_change = |roster: &Roster| {
            Ok((!roster.is_purged(file_key, root, version)).then_some(RosterChange::Purge(file_key, root, version)))
        };
        self.commit_call(call, build_change).await.map(drop)
    }
}

fn convert_change(roster: &Roster, change: &SettingsChange) -> DriveResult<Option<RosterChange>> {
    let resolve_site = |name: &String| find_site(roster, name).ok_or_else(|| describe_unknown_name("site", name));
    Ok(match change {
        SettingsChange::Drive { retention_seconds, repair_delay_seconds } => {
            let current = (roster.retention_seconds, roster.repair_delay_seconds);
            let new @ (retention_seconds, repair_delay_seconds) =
                (retention_seconds.unwrap_or(current.0), repair_delay_seconds.unwrap_or(current.1));
            (new != current).then_some(RosterChange::ChangeDrive { retention_seconds, repair_delay_seconds })
        }
        &SettingsChange::Site { ref name, link, inbound } => {
            let (site, settings) = (resolve_site(name)?, SiteSettings { link, inbound });
            settings.find_differing_site(roster, name).map(|_| RosterChange::ChangeSite(site, settings))
        }
        SettingsChange::Peer { name, site, address } => {
            let peer = roster.iterate_peers().find(|peer| is_same_name(&peer.name, name));
            let peer = peer.ok_or_else(|| describe_unknown_name("peer", name))?;
            let site = site.as_ref().map_or(Ok(peer.site), resolve_site)?;
            let address = address.as_ref().unwrap_or(&peer.address).clone();
            (site != peer.site || address != peer.address).then_some(RosterChange::ChangePeer {
                peer: peer.id,
                site,
                address,
            })
        }
    })
}
