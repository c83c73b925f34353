//! Drives a key cutover in every shard and tracks its progress.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::environment::{Method, MonotonicTime, Request, wait_until};
use meshdrive_core::ids::{KeyVersion, ShardId};
use meshdrive_core::interface::{DriveError, DriveResult, KeyRotation, Problem};
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Scope;
use serde::{Deserialize, Serialize};

use crate::membership::reporting::{create_problem, format_list};
use crate::membership::service::{BACKGROUND_TIMEOUT, Membership};
use crate::paxos::ROTATION_DELAY;

/// The mean pause before a shard's cutover is driven again.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Bounds the delay of `status` by a server that has just failed.
const POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks a server for [`Membership::get_home_key_version`] of each home.
#[derive(Serialize, Deserialize)]
struct HomeKeyVersionsRequest;

impl Request for HomeKeyVersionsRequest {
    const METHOD: Method = Method::LIST_HOME_KEY_VERSIONS;
    type Reply = Vec<(ShardId, KeyVersion)>;
}

fn iterate_home_shards(roster: &Roster) -> impl Iterator<Item = ShardId> {
    roster.iterate_file_shards().skip(roster.count_hash_shards()).map(|(shard, _)| shard)
}

impl Membership {
    pub(crate) fn serve_home_key_versions(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, _, HomeKeyVersionsRequest| {
            let roster = this.roster.get_roster();
            iterate_home_shards(&roster).map(|shard| (shard, this.get_home_key_version(shard))).collect()
        });
    }

    /// Returns the key version of the last cutover of the home `shard` that this peer knows of.
    pub fn get_home_key_version(&self, shard: ShardId) -> KeyVersion {
        let reported_version = self.home_key_versions.lock().get(&shard).copied().unwrap_or(0);
        self.consensus.reader.logs.get_cutover(shard).key_version.max(reported_version)
    }

    /// Asks the nearest server about the homes whose cutover this laptop does not know of. Gossip tells only servers.
    pub async fn poll_home_key_versions(&self) {
        let roster = self.roster.get_roster();
        let is_behind = iterate_home_shards(&roster).any(|it| self.get_home_key_version(it) < roster.key_version);
        if !is_behind || self.consensus.recovery.is_server(&roster) {
            return;
        }
        let servers = roster.iterate_servers().map(|server| server.id).filter(|&server| self.liveness.is_live(server));
        let Some(server) = servers.min_by_key(|&server| self.roster.estimate_round_trip_time(server)) else { return };
        if let Ok(versions) = self.environment.call(server, &HomeKeyVersionsRequest, POLL_TIMEOUT).await {
            *self.home_key_versions.lock() = versions.into_iter().collect();
        }
    }

    /// Reports the cutover that this peer drives, and on a server or an admin's peer each home that lacks one.
    pub(crate) fn describe_cutover(&self, roster: &Roster) -> Option<Problem> {
        let mut shards = self.cutovers.lock().last_key_value().map(|(_, shards)| shards.clone()).unwrap_or_default();
        if self.consensus.recovery.is_server(roster) || self.check_admin(roster).is_ok() {
            shards.extend(iterate_home_shards(roster).filter(|&it| self.get_home_key_version(it) < roster.key_version));
        }
        let volumes = shards.iter().filter_map(|&shard| roster.get_shard_volume(shard));
        let sites =
            BTreeSet::from_iter(volumes.filter_map(|it| Some(&roster.sites[usize::from(it.home?.site.0)].name)));
        shards.retain(|&shard| roster.get_shard_volume(shard).is_none());
        let (subject, remedy) = match (shards.is_empty(), sites.is_empty()) {
            (true, true) => return None,
            (false, _) => (
                format!("shards {}", format_list(shards.iter().collect())),
                "It finishes by itself once each of these shards has a quorum.",
            ),
            (true, false) => (
                format!("the homes at these sites: {}", format_list(sites.into_iter().collect())),
                "It is complete everywhere else, and finishes by itself when these sites reconnect. Until then, removed \
                 members who are there can still read and write in those homes.",
            ),
        };
        let detail = format!("The cutover to key version {} waits for {subject}.", roster.key_version);
        Some(create_problem("cutover_pending", detail, remedy))
    }

    /// Waits until no record under a key older than that of `roster` can be decided, and no peer has a roster lease for one.
    ///
    /// After `timeout` without a finished shard the outcome is unknown, and the cutover continues in the background.
    pub(crate) async fn wait_for_cutover(
        self: &Arc<Self>,
        roster: &Roster,
        timeout: Duration,
    ) -> DriveResult<KeyRotation> {
        self.wait_for_scope_cutovers(roster, &roster.iterate_scopes().collect(), timeout).await
    }

    /// Like [`Self::wait_for_cutover`], but only for the shards of `scopes`.
    pub(crate) async fn wait_for_scope_cutovers(
        self: &Arc<Self>,
        roster: &Roster,
        scopes: &BTreeSet<Scope>,
        timeout: Duration,
    ) -> DriveResult<KeyRotation> {
        let key_version = roster.key_version;
        if let Entry::Vacant(entry) = self.cutovers.lock().entry(key_version) {
            let shards: Vec<ShardId> = roster.iterate_file_shards().map(|(id, _)| id).collect();
            entry.insert(shards.iter().copied().collect());
            self.environment.spawn(self.clone().drive_cutovers(key_version, shards));
        }
        let is_awaited = |shard: &&ShardId| scopes.contains(&roster.get_shard_scope(**shard));
        let count_shards =
            || self.cutovers.lock().get(&key_version).map_or(0, |it| it.iter().filter(is_awaited).count());
        let mut shard_count = count_shards();
        while shard_count > 0 {
            let progress =
                wait_until(&self.cutover_progress, || Some(count_shards()).filter(|&count| count != shard_count));
            shard_count =
                self.environment.run_with_timeout(timeout, progress).await.or(Err(DriveError::OutcomeUnknown))?;
        }
        if key_version > 1 {
            let lease_end_time = self.get_rotation_time(key_version) + ROTATION_DELAY;
            self.environment.sleep(self.environment.get_remaining_time(lease_end_time)).await;
        }
        Ok(KeyRotation { key_version })
    }

    /// Returns when this process first had a roster with `key_version`, which it must have by now.
    fn get_rotation_time(&self, key_version: KeyVersion) -> MonotonicTime {
        *self.rotation_times.lock().entry(key_version).or_insert_with(|| self.environment.get_time())
    }

    /// Notes the time of each rotation, so that the wait for the roster leases overlaps the cutover.
    pub(crate) async fn time_rotations(self: Arc<Self>) {
        let mut roster = self.roster.get_roster();
        loop {
            self.get_rotation_time(roster.key_version);
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
    }

    async fn drive_cutovers(self: Arc<Self>, key_version: KeyVersion, shards: Vec<ShardId>) {
        join_all(shards.into_iter().map(|shard| self.drive_shard_cutover(key_version, shard))).await;
    }

    async fn drive_shard_cutover(&self, key_version: KeyVersion, shard: ShardId) {
        while let Err(error) = self.consensus.proposer.drive_cutover(shard, key_version, BACKGROUND_TIMEOUT).await {
            tracing::debug!(%shard, key_version, %error, "the cutover is incomplete");
            self.environment.sleep(self.environment.generate_jitter(RETRY_DELAY)).await;
        }
        self.cutovers.lock().entry(key_version).or_default().remove(&shard);
        self.cutover_progress.notify(usize::MAX);
    }
}
