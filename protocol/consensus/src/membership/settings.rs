//! Changes the settings of the drive, of a site and of a peer, and purges versions.

use std::sync::Arc;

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
    pub async fn change_settings(
        self: &Arc<Self>,
        change: SettingsChange,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<()> {
        let call = self.begin_call("settings", &change, options);
        let build_change = |roster: &Roster| {
            let change = convert_change(roster, &change)?;
            change.iter().try_for_each(|change| self.check_inbound_change(roster, change))?;
            Ok(change)
        };
        let (record, roster) = (self.commit_call(call, build_change).await?, self.roster.get_roster());
        // A server that leaves a trusted site loses access.
        if matches!(change, SettingsChange::Peer { .. }) && record.is_some_and(|it| it.key_version < roster.key_version)
        {
            self.wait_for_cutover(&roster, call.timeout).await?;
        }
        Ok(())
    }

    /// Ends the retention period of `version`, which must be superseded. An idempotency key must be unique to the file.
    pub async fn purge_version(
        &self,
        file_key: FileKey,
        root: TreeRoot,
        version: Version,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<()> {
        let options = options.into();
        let is_keyed = options.idempotency_key.is_some();
        // The record of a keyed call tells its retry which file the path has led to.
        let build_change = |roster: &Roster| {
            let is_needed = is_keyed || !roster.is_purged(file_key, root, version);
            Ok(is_needed.then_some(RosterChange::Purge(file_key, root, version)))
        };
        self.commit_call(self.begin_call("purge", &version, options), build_change).await.map(drop)
    }

    /// Fails unless this peer's member is an admin. Returns the file whose `version` a call with `options` has purged.
    pub async fn find_purged_file(
        &self,
        version: Option<Version>,
        options: ChangeOptions,
    ) -> DriveResult<Option<FileKey>> {
        self.read_roster_as_admin(options.timeout).await?;
        let call = version.map(|version| self.begin_call("purge", &version, options));
        let record = call.and_then(|call| self.roster.find_request(call.request_id));
        Ok(match record.and_then(|record| RosterChange::from_record(&record).ok()?) {
            Some(RosterChange::Purge(file_key, ..)) => Some(file_key),
            _ => None,
        })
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
