//! Adds, changes and describes the rows of volumes. The root entry is the namespace's.

use std::collections::BTreeSet;
use std::time::Duration;

use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::ids::{DirectoryId, ShardId, SiteId, VolumeId};
use meshdrive_core::interface::{ChangeOptions, DriveError, DriveResult, NewVolume, VolumeInfo};
use meshdrive_core::path::{DrivePath, derive_file_key};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{AcceptorSet, Roster};
use meshdrive_core::volumes::Volume;
use meshdrive_roster::{RosterChange, VolumeChange, check_home_site, find_site, select_home_acceptors};

use crate::membership::pending_removals::POLL_INTERVAL;
use crate::membership::reporting::format_peer_names;
use crate::membership::service::{Membership, convert_consensus_error, convert_roster_error, describe_unknown_name};

fn resolve_site(roster: &Roster, name: &str) -> DriveResult<SiteId> {
    find_site(roster, name).ok_or_else(|| describe_unknown_name("site", name))
}

fn find_row<'a>(roster: &'a Roster, name: &str) -> DriveResult<Option<&'a Volume>> {
    Ok(roster.find_path_volume(&DrivePath::ROOT.join(name)?))
}

fn resolve_volume<'a>(roster: &'a Roster, name: &str) -> DriveResult<&'a Volume> {
    find_row(roster, name)?.filter(|volume| !volume.is_deleted).ok_or_else(|| describe_unknown_name("volume", name))
}

/// Fails unless `request` describes the existing `volume`, so that the call only finishes its creation.
fn check_repetition(roster: &Roster, volume: &Volume, request: &NewVolume) -> DriveResult<()> {
    let site = request.home.as_deref().map(|name| resolve_site(roster, name)).transpose()?;
    let detail = match volume.home {
        _ if volume.is_deleted => "was deleted, and its name stays reserved".to_owned(),
        home if home.map(|home| home.site) == site => return Ok(()),
        Some(home) => format!("exists, with its home at site {:?}", roster.sites[usize::from(home.site.0)].name),
        None => "exists, without a home".to_owned(),
    };
    Err(DriveError::PathConflict(format!("volume {:?} {detail}", volume.name)))
}

/// Describes `volume`, which is a row of `roster`.
pub fn describe_volume(roster: &Roster, volume: &Volume) -> VolumeInfo {
    let name = volume.name.clone();
    let Some(home) = volume.home else { return VolumeInfo { name, ..VolumeInfo::default() } };
    let row = &roster.shards[usize::from(home.shard.0)];
    let set = row.get_acceptor_set();
    let servers = Vec::from_iter(set.acceptors.iter().filter_map(|&server| roster.get_peer(server)));
    let host_count = BTreeSet::from_iter(servers.iter().map(|server| &server.host)).len();
    VolumeInfo {
        name,
        home: Some(roster.sites[usize::from(home.site.0)].name.clone()),
        servers: servers.iter().map(|server| server.name.clone()).collect(),
        tolerated_failure_count: Some(host_count.saturating_sub(REPLICA_COUNT)),
        settled: row.get_active_sets().len() == 1 && servers.iter().all(|server| server.site == home.site),
    }
}

impl Membership {
    /// Returns the volumes that are not deleted.
    pub fn list_volumes(&self) -> Vec<VolumeInfo> {
        let roster = self.roster.get_roster();
        roster.iterate_volumes().map(|volume| describe_volume(&roster, volume)).collect()
    }

    /// Returns the volume `name` in a quorum's roster, also if it is deleted. This peer's member must be an admin.
    pub async fn read_volume(&self, name: &str, timeout: Duration) -> DriveResult<Volume> {
        let roster = self.read_roster_as_admin(timeout).await?;
        find_row(&roster, name)?.cloned().ok_or_else(|| describe_unknown_name("volume", name))
    }

    /// Commits the row of a volume unless it exists, and returns it when its home can decide saves.
    ///
    /// The caller then creates the directory of that name, which is the root entry.
    pub async fn add_volume_row(&self, request: &NewVolume, timeout: Duration) -> DriveResult<Volume> {
        let (name, roster) = (&request.name, self.read_roster_as_admin(timeout).await?);
        let naming_key = self.roster.get_naming_key();
        let naming_key = naming_key.ok_or_else(|| DriveError::Forbidden("this peer has no drive key".to_owned()))?;
        let root = derive_file_key(&naming_key, DirectoryId::ROOT, name);
        if find_row(&roster, name)?.is_none() {
            self.consensus.reader.read_latest(LogId::File(root), timeout).await.map_err(convert_consensus_error)?;
            if self.consensus.reader.logs.get_head(LogId::File(root)).is_some_and(|head| head.entry.is_some()) {
                return Err(DriveError::PathConflict(format!(
                    "a file or directory has or had the name {name:?}, and a volume needs one without a history. \
                     Choose another name, and move existing files into the volume with `meshdrive mv`"
                )));
            }
        }
        let build_change = |roster: &Roster| {
            if let Some(volume) = find_row(roster, name)? {
                return check_repetition(roster, volume, request).map(|()| None);
            }
            let home = request.home.as_deref().map(|site| self.plan_home(roster, resolve_site(roster, site)?));
            let change =
                VolumeChange::Create { name: name.clone(), name_hash: root.name_hash, home: home.transpose()? };
            Ok(Some(RosterChange::ChangeVolume(change)))
        };
        self.wait_until_reachable(&build_change, timeout).await;
        let volume = resolve_volume(&*self.commit_change(timeout, build_change).await?, name)?.clone();
        if let Some(home) = volume.home {
            self.environment.run_with_timeout(timeout, self.wait_for_founding(home.shard)).await.or(Err(
                DriveError::Unavailable(format!("the servers of volume {name:?} are not ready; repeat the command")),
            ))?;
        }
        Ok(volume)
    }

    /// Returns the first acceptors of a home at `site`, provided that a quorum of them is reachable.
    fn plan_home(&self, roster: &Roster, site: SiteId) -> DriveResult<(SiteId, AcceptorSet)> {
        check_home_site(roster, site).map_err(convert_roster_error)?;
        let acceptors = select_home_acceptors(roster, ShardId(roster.shards.len() as u16), site);
        let boot_ids = acceptors.iter().filter_map(|&id| Some((id, self.liveness.get_boot_id(id)?))).collect();
        let set = AcceptorSet { acceptors, boot_ids };
        self.check_live_quorum(roster, &set).map(|()| (site, set))
    }

    fn check_live_quorum(&self, roster: &Roster, set: &AcceptorSet) -> DriveResult<()> {
        let is_live = |server| self.liveness.is_live(server);
        let names = format_peer_names(roster, set.acceptors.iter().copied().filter(|&server| !is_live(server)));
        let detail = format!("the home needs these servers, which are unreachable: {names}");
        set.has_quorum(is_live).then_some(()).ok_or(DriveError::Unavailable(detail))
    }

    /// Waits up to `timeout` while `build_change` lacks a server. Liveness shows a site seconds after its return.
    async fn wait_until_reachable<T>(
        &self,
        build_change: &(impl Fn(&Roster) -> DriveResult<T> + Sync),
        timeout: Duration,
    ) {
        let deadline = self.environment.get_time().saturating_add(timeout);
        while matches!(build_change(&self.roster.get_roster()), Err(DriveError::Unavailable(_)))
            && self.environment.get_time() < deadline
        {
            self.environment.sleep(POLL_INTERVAL).await;
        }
    }

    async fn wait_for_founding(&self, shard: ShardId) {
        let mut roster = self.roster.get_roster();
        while roster.get_shard(shard).is_some_and(|row| row.complete_generation == 0) {
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
    }

    /// Gives the home of volume `name` to `site`, provided that a quorum at both sites is reachable. The handover follows.
    pub async fn move_home(&self, name: &str, site: &str, options: ChangeOptions) -> DriveResult<VolumeInfo> {
        let build_change = |roster: &Roster| {
            let (volume, site) = (resolve_volume(roster, name)?, resolve_site(roster, site)?);
            if let Some(home) = volume.home {
                if home.site == site {
                    return Ok(None);
                }
                self.check_live_quorum(roster, roster.shards[usize::from(home.shard.0)].get_acceptor_set())?;
                self.plan_home(roster, site)?;
            }
            Ok(Some(RosterChange::ChangeVolume(VolumeChange::MoveHome(volume.id, site))))
        };
        self.wait_until_reachable(&build_change, options.timeout).await;
        self.commit_call(self.begin_call("home", &(name, site), options), build_change).await?;
        let roster = self.roster.get_roster();
        Ok(describe_volume(&roster, resolve_volume(&roster, name)?))
    }

    /// Hides the volume `id`, or shows it again. Only an admin may hide it, and a server may also show it.
    pub async fn set_volume_deleted(&self, id: VolumeId, is_deleted: bool, timeout: Duration) -> DriveResult<()> {
        let change = if is_deleted { VolumeChange::Delete(id) } else { VolumeChange::Undelete(id) };
        let build_change = |roster: &Roster| {
            let is_needed = roster.get_volume(id).is_none_or(|volume| volume.is_deleted != is_deleted);
            Ok(is_needed.then(|| RosterChange::ChangeVolume(change.clone())))
        };
        self.commit_change(timeout, build_change).await.map(drop)
    }
}
