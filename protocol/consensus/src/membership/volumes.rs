//! Adds, changes and describes the rows of volumes. The root entry is the namespace's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::access::{AccessLevel, Principal};
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::ids::{DirectoryId, ShardId, SiteId, VolumeId};
use meshdrive_core::interface::{AccessEntry, ChangeOptions, DriveError, DriveResult, NewVolume, VolumeInfo};
use meshdrive_core::path::{LOST_AND_FOUND, derive_file_key, fold_name};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{AcceptorSet, Roster};
use meshdrive_core::volumes::Volume;
use meshdrive_roster::{RosterChange, VolumeChange, check_home_site, select_home_acceptors};

use crate::membership::names::{find_row, resolve_principal, resolve_site, resolve_sites, resolve_volume};
use crate::membership::pending_removals::POLL_INTERVAL;
use crate::membership::reporting::format_peer_names;
use crate::membership::service::{Membership, convert_consensus_error, convert_roster_error, describe_unknown_name};

/// A principal that `request` names twice gets the higher level.
fn resolve_list(roster: &Roster, request: &NewVolume) -> DriveResult<Option<BTreeMap<Principal, AccessLevel>>> {
    let Some(entries) = &request.access else { return Ok(None) };
    let mut list = BTreeMap::new();
    for entry in entries {
        let level = list.entry(resolve_principal(roster, &entry.principal)?).or_insert(entry.level);
        *level = entry.level.max(*level);
    }
    Ok(Some(list))
}

/// Fails unless `request` describes the existing `volume`, so that the call only finishes its creation.
fn check_repetition(roster: &Roster, volume: &Volume, request: &NewVolume) -> DriveResult<()> {
    let site = request.home.as_deref().map(|name| resolve_site(roster, name)).transpose()?;
    let detail = match volume.home {
        _ if volume.is_deleted => "was deleted, and its name stays reserved".to_owned(),
        _ if volume.is_closed().then(|| BTreeMap::from_iter(volume.list_entries()))
            != resolve_list(roster, request)?
            || volume.get_trusted_sites() != resolve_sites(roster, &request.trusted_sites)? =>
        {
            format!("exists, {}", if volume.is_closed() { "with other access rules" } else { "without an access list" })
        }
        home if home.map(|home| home.site) == site => return Ok(()),
        Some(home) => format!("exists, with its home at site {:?}", roster.sites[usize::from(home.site.0)].name),
        None => "exists, without a home".to_owned(),
    };
    Err(DriveError::PathConflict(format!("volume {:?} {detail}", volume.name)))
}

/// Describes `volume`, which is a row of `roster`.
pub fn describe_volume(roster: &Roster, volume: &Volume) -> VolumeInfo {
    let entries = volume.list_entries().into_iter().filter(|&(principal, _)| match principal {
        Principal::Member(member) => roster.members[member.0 as usize].get_role_at(roster.version).is_some(),
        Principal::Everyone | Principal::Group(_) => true,
    });
    let entries = entries.map(|(it, level)| AccessEntry { principal: roster.get_principal_name(it).to_owned(), level });
    let trusted_sites = volume.get_trusted_sites().into_iter();
    let info = VolumeInfo {
        name: volume.name.clone(),
        settled: true,
        quota_bytes: volume.quota_bytes,
        read_only: volume.is_read_only(),
        access: volume.is_closed().then(|| entries.collect()),
        trusted_sites: trusted_sites.map(|site| roster.sites[usize::from(site.0)].name.clone()).collect(),
        ..VolumeInfo::default()
    };
    let Some(home) = volume.home else { return info };
    let row = &roster.shards[usize::from(home.shard.0)];
    let set = row.get_acceptor_set();
    let servers = Vec::from_iter(set.acceptors.iter().filter_map(|&server| roster.get_peer(server)));
    let host_count = BTreeSet::from_iter(servers.iter().map(|server| &server.host)).len();
    VolumeInfo {
        home: Some(roster.sites[usize::from(home.site.0)].name.clone()),
        servers: servers.iter().map(|server| server.name.clone()).collect(),
        tolerated_failure_count: Some(host_count.saturating_sub(REPLICA_COUNT)),
        settled: row.get_active_sets().len() == 1 && servers.iter().all(|server| server.site == home.site),
        ..info
    }
}

impl Membership {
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
            if fold_name(name).starts_with(LOST_AND_FOUND) {
                return Err(DriveError::InvalidRequest(format!(
                    "the name {name:?} begins with {LOST_AND_FOUND:?}, which is reserved for recovered files"
                )));
            }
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
            let change = VolumeChange::Create {
                name: name.clone(),
                name_hash: root.name_hash,
                home: home.transpose()?,
                list: resolve_list(roster, request)?,
                trusted_sites: resolve_sites(roster, &request.trusted_sites)?,
            };
            Ok(Some(RosterChange::ChangeVolume(change)))
        };
        self.wait_until_reachable(&build_change, timeout).await;
        let volume = resolve_volume(&*self.commit_change(timeout, build_change).await?, name)?.clone();
        self.share_keys(timeout).await?;
        if let Some(home) = volume.home {
            self.environment.run_with_timeout(timeout, self.wait_for_founding(home.shard)).await.or(Err(
                DriveError::Unavailable(format!("the servers of volume {name:?} are not ready; repeat the command")),
            ))?;
        }
        Ok(volume)
    }

    /// Returns the first acceptors of a home at `site`, provided that enough of them are reachable for a save.
    fn plan_home(&self, roster: &Roster, site: SiteId) -> DriveResult<(SiteId, AcceptorSet)> {
        check_home_site(roster, site).map_err(convert_roster_error)?;
        let acceptors = select_home_acceptors(roster, ShardId(roster.shards.len() as u16), site);
        let boot_ids = acceptors.iter().filter_map(|&id| Some((id, self.liveness.get_boot_id(id)?))).collect();
        let set = AcceptorSet { acceptors, boot_ids };
        self.check_live_count(roster, &set, REPLICA_COUNT).map(|()| (site, set))
    }

    fn check_live_count(&self, roster: &Roster, set: &AcceptorSet, min_count: usize) -> DriveResult<()> {
        let is_live = |server| self.liveness.is_live(server);
        let names = format_peer_names(roster, set.acceptors.iter().copied().filter(|&server| !is_live(server)));
        let detail = format!("the home needs these servers, which are unreachable: {names}");
        let live_count = set.acceptors.iter().filter(|&&server| is_live(server)).count();
        (live_count >= min_count).then_some(()).ok_or(DriveError::Unavailable(detail))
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
                let set = roster.shards[usize::from(home.shard.0)].get_acceptor_set();
                self.check_live_count(roster, set, set.get_quorum_size())?;
                self.plan_home(roster, site)?;
            }
            Ok(Some(RosterChange::ChangeVolume(VolumeChange::MoveHome(volume.id, site))))
        };
        self.wait_until_reachable(&build_change, options.timeout).await;
        self.commit_call(self.begin_call("home", &(name, site), options), build_change).await?;
        let roster = self.roster.get_roster();
        Ok(describe_volume(&roster, resolve_volume(&roster, name)?))
    }

    /// Sets or clears the quota of the volume `name`.
    pub async fn set_volume_quota(
        &self,
        name: &str,
        quota_bytes: Option<u64>,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<()> {
        let build_change = |roster: &Roster| {
            let volume = resolve_volume(roster, name)?;
            let change = RosterChange::ChangeVolume(VolumeChange::SetQuota(volume.id, quota_bytes));
            Ok((volume.quota_bytes != quota_bytes).then_some(change))
        };
        self.commit_call(self.begin_call("quota", &(name, quota_bytes), options), build_change).await.map(drop)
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
