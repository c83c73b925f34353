//! Brings the usage of volumes from the servers, which sum their heads, to the writers, which check quotas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::{Method, Priority, Request};
use meshdrive_core::ids::{RosterVersion, VolumeId};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::volumes::{Scope, Volume};
use serde::{Deserialize, Serialize};

use crate::gossip::MetadataReader;
use crate::gossip::context::Context;
use crate::gossip::messages::{SessionCursor, Totals, UsageCursor, UsageReport};
use crate::gossip::server::QuorumSync;

/// A server whose quorum sync takes longer answers with the heads that it has.
const SYNC_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// The servers that a peer asks, one after another.
const MAX_ATTEMPT_COUNT: usize = 2;

/// Asks for the usage of one volume, or of all, after a quorum sync.
#[derive(Serialize, Deserialize)]
struct GetVolumeUsage(Option<VolumeId>);

impl Request for GetVolumeUsage {
    const METHOD: Method = Method::GET_VOLUME_USAGE;
    /// It omits the volumes that the server has not synced since its start, and ends with the server's roster version.
    type Reply = (Totals, RosterVersion);

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

impl Context {
    /// Returns the part of a poll's reply that follows `known`, or `None` if that would be empty.
    pub fn build_usage_report(
        &self,
        sync: &QuorumSync,
        session: SessionCursor,
        known: Option<UsageCursor>,
    ) -> Option<UsageReport> {
        let roster = self.roster.get_roster();
        let selection = (session.session_id, roster.version, session.unsynced_shard_count);
        let cursor = UsageCursor { selection, revision: self.heads.get_totals_revision() };
        let known_revision = known.filter(|known| known.selection == selection).map(|known| known.revision);
        let volumes = (roster.iterate_volumes())
            .filter(|volume| volume.quota_bytes.is_some() && sync.has_synced_scope(volume.get_scope()));
        let totals = volumes.map(|volume| (volume.id, self.heads.get_volume_total(volume.id)));
        let new_totals = totals.filter(|(_, total)| Some(total.revision) > known_revision);
        let totals = Totals::from_iter(new_totals.map(|(id, total)| (id, total.byte_count)));
        (!totals.is_empty()).then_some(UsageReport { cursor, totals })
    }

    pub fn serve_usage(self: &Arc<Self>, sync: Arc<QuorumSync>) {
        self.environment.serve(self, move |context, _, GetVolumeUsage(id)| context.sum_usage(sync.clone(), id));
    }

    async fn sum_usage(self: Arc<Self>, sync: Arc<QuorumSync>, id: Option<VolumeId>) -> (Totals, RosterVersion) {
        let roster = self.roster.get_roster();
        let volumes = Vec::from_iter(roster.iterate_volumes().filter(|volume| id.is_none_or(|id| id == volume.id)));
        let scopes = volumes.iter().map(|volume| volume.get_scope());
        let mut rounds: BTreeMap<Scope, _> = scopes.map(|scope| (scope, sync.request_round(Some(scope)))).collect();
        rounds.retain(|&scope, _| !self.is_scope_cut_off(scope));
        let is_synced = || rounds.iter().all(|(&scope, &round)| sync.list_unsynced_shards(scope, round).is_empty());
        self.wait_for_condition(&sync.progress, self.environment.get_time() + SYNC_TIMEOUT, is_synced).await;
        let volumes = volumes.into_iter().filter(|volume| sync.has_synced_scope(volume.get_scope()));
        let totals = volumes.map(|volume| (volume.id, self.heads.get_volume_total(volume.id).byte_count));
        (totals.collect(), self.roster.get_roster().version)
    }
}

impl MetadataReader {
    /// Returns the bytes of `volume` as this peer knows them, without a message. They may be some seconds old.
    pub fn get_known_usage(&self, volume: &Volume) -> Option<u64> {
        if !self.context.is_server() {
            return self.context.reported_usage.totals.lock().get(&volume.id).copied();
        }
        let is_synced = self.source.list_unsynced_shards(volume.get_scope()).is_empty();
        is_synced.then(|| self.context.heads.get_volume_total(volume.id).byte_count)
    }

    /// Asks the nearest server for the bytes of the volume `id`, or of all volumes, after every save that has returned.
    ///
    /// The result lacks the volumes of which no server has answered.
    pub async fn fetch_usage(&self, id: Option<VolumeId>) -> BTreeMap<VolumeId, u64> {
        let Context { environment, roster, liveness, reported_usage, .. } = &*self.context;
        let topology = liveness.get_topology();
        let own_id = Some(environment.peer_id).filter(|_| self.context.is_server());
        let servers = own_id.into_iter().chain(topology.iterate_other_servers().filter(|&it| liveness.is_live(it)));
        for server in Vec::from_iter(servers.take(MAX_ATTEMPT_COUNT)) {
            if let Ok((totals, roster_version)) =
                environment.call_while_live(&**liveness, server, &GetVolumeUsage(id), REQUEST_TIMEOUT).await
                && !totals.is_empty()
            {
                // An admin may have raised the quota.
                _ = roster.fetch_version(roster_version, server, REQUEST_TIMEOUT).await;
                reported_usage.totals.lock().extend(&totals);
                return totals;
            }
        }
        Totals::new()
    }
}
