//! Moves shares from the fuller servers to the emptier ones, in proportion to their capacities.
//!
//! A server moves only its own shares: it has them copied, and then releases its copies as a [surplus](super::surplus).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::content::Holder;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{FileKey, PeerId};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::LinkClass;
use serde::{Deserialize, Serialize};

use crate::repair::passes::POLL_INTERVAL;
use crate::repair::retention_states::EvaluatedReference;
use crate::repair::server_view::ServerView;
use crate::repair::surplus::Reason;
use crate::repair::{PAGE_LENGTH, Repair, STEP_TIMEOUT};
use crate::transfer::{Assignment, Placement, PlacementKey, ReplicaReference, TreeWalk, compute_score, is_in_share};

/// A server moves shares if it retains this much more than its part of the drive.
const MAX_EXCESS_FRACTION: f64 = 0.05;
/// It also moves a smaller excess if another server lacks this much of its part, as a new one does.
const MAX_DEFICIT_FRACTION: f64 = 0.2;
/// It does not move an excess of fewer chunks.
const MIN_EXCESS_CHUNK_COUNT: f64 = 4.0;
/// The average rate at which one server has its shares copied.
const BYTES_PER_SECOND: f64 = 10e6;
/// Files are copied at once until they have this many bytes, or are this many.
const BATCH_BYTES: f64 = 16e6;
const MAX_BATCH_LENGTH: usize = 64;
/// A round ends after this long, or after this many pages without a move. The next one asks the servers again.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(60);
const MAX_IDLE_PAGE_COUNT: usize = 16;

/// Asks for the bytes of a server's replicas and pins. A server that is short of space or slow gives no answer.
#[derive(Serialize, Deserialize)]
pub(crate) struct RetainedBytesRequest;

impl Request for RetainedBytesRequest {
    const METHOD: Method = Method::GET_RETAINED_BYTES;
    type Reply = Option<u64>;
}

/// The bytes that one server may still move in one round.
#[derive(Debug, PartialEq)]
struct Budget {
    excess: f64,
    /// For each emptier server, the part of its deficit that falls to this one, and its whole deficit.
    deficits: BTreeMap<PeerId, (f64, f64)>,
}

impl Budget {
    /// `servers` have their retained bytes and capacities. Returns `None` if `source` should move nothing.
    fn compute(servers: &BTreeMap<PeerId, (u64, u64)>, source: PeerId, min_excess: f64) -> Option<Self> {
        let sum = |select: fn(&(u64, u64)) -> u64| servers.values().map(|server| select(server) as f64).sum::<f64>();
        let mean_fill = sum(|server| server.0) / sum(|server| server.1);
        let get_part = |server| servers[server].1 as f64 * mean_fill;
        let get_excess = |server| servers[server].0 as f64 - get_part(server);
        let (excess, total_excess) =
            (get_excess(&source), servers.keys().map(|id| get_excess(id).max(0.0)).sum::<f64>());
        let is_due = excess > get_part(&source) * MAX_EXCESS_FRACTION
            || servers.keys().any(|id| -get_excess(id) > get_part(id) * MAX_DEFICIT_FRACTION);
        let deficits = servers.keys().map(|id| (*id, -get_excess(id))).filter(|(_, deficit)| *deficit > 0.0);
        let deficits = deficits.map(|(id, deficit)| (id, (deficit * excess / total_excess, deficit))).collect();
        (is_due && excess > min_excess).then_some(Self { excess, deficits })
    }

    /// Returns whether a move of `byte_count` brings both servers nearer to their parts, so that it is never undone.
    fn allows_move(&self, target: PeerId, byte_count: f64) -> bool {
        let (own_part, deficit) = self.deficits[&target];
        own_part > 0.0 && byte_count < 2.0 * deficit.min(self.excess)
    }

    fn charge_move(&mut self, target: PeerId, byte_count: f64) {
        self.excess -= byte_count;
        self.deficits
            .entry(target)
            .and_modify(|(own_part, deficit)| (*own_part, *deficit) = (*own_part - byte_count, *deficit - byte_count));
    }
}

/// The shares of all versions of one file. They have objects in common, so they move together.
struct Move {
    references: Vec<EvaluatedReference>,
    target: PeerId,
    byte_count: f64,
}

impl Repair {
    pub(crate) async fn handle_retained_bytes_request(
        self: Arc<Self>,
        _: PeerId,
        _: RetainedBytesRequest,
    ) -> Option<u64> {
        let health = self.store.get_health();
        (!health.is_impaired()).then_some(health.retained_bytes)
    }

    pub(crate) async fn rebalance_continuously(self: Arc<Self>) {
        let (mut cursor, mut has_moved) = (None, false);
        loop {
            // The releases of the last round must show in the retained bytes.
            while self.surplus_queue.lock().has_moved_files() {
                self.environment.sleep(POLL_INTERVAL).await;
            }
            let pause = if has_moved { STEP_TIMEOUT / 2 } else { self.get_repair_delay().max(STEP_TIMEOUT) };
            // Servers that have started together must not move the same files at once.
            self.environment.sleep(pause.mul_f64(0.5 + (self.environment.boot_id.0 % 1000) as f64 / 2000.0)).await;
            has_moved = match self.fetch_budget().await {
                Some(budget) => self.run_round(budget, &mut cursor).await,
                None => false,
            };
        }
    }

    /// Returns the view, if repair has nothing to do under it.
    fn find_quiet_view(&self) -> Option<Arc<ServerView>> {
        let (view, last_pass) = (self.build_view(), self.replica_reports.last_pass.lock());
        let has_no_deficit =
            last_pass.as_ref().is_some_and(|pass| pass.view == view && pass.report.under_replicated_count == 0);
        (has_no_deficit && view.draining.is_empty() && view.has_majority()).then_some(view)
    }

    /// Asks the servers that may receive shares: those whose links are not metered.
    async fn fetch_budget(&self) -> Option<Budget> {
        let (view, topology, own_id) = (self.find_quiet_view()?, self.roster.get_topology(), self.environment.peer_id);
        let (is_unmetered, health) =
            (|server| topology.get_link_class(server) == LinkClass::Fibre, self.store.get_health());
        // A slow site reads its own copies without using its link.
        (is_unmetered(own_id) || health.is_nearly_full()).then_some(())?;
        let min_excess = MIN_EXCESS_CHUNK_COUNT * f64::from(topology.roster.chunk_size);
        (health.retained_bytes as f64 > min_excess).then_some(())?;
        let fetch_bytes = async |server| {
            let reply = self.environment.call_while_live(&*self.liveness, server, &RetainedBytesRequest, STEP_TIMEOUT);
            Some((server, reply.await.ok()??))
        };
        let targets = view.iterate_live_servers().filter(|&server| server != own_id && is_unmetered(server));
        let servers =
            join_all(targets.map(fetch_bytes)).await.into_iter().flatten().chain([(own_id, health.retained_bytes)]);
        let servers =
            servers.map(|(server, bytes)| (server, (bytes, topology.roster.capacities.get_bytes(server)))).collect();
        Budget::compute(&servers, own_id, min_excess)
    }

    /// Moves shares of the files after `cursor`, and returns whether any was copied.
    async fn run_round(&self, mut budget: Budget, cursor: &mut Option<ReplicaReference>) -> bool {
        let end_time = self.environment.get_time() + MAX_ROUND_DURATION;
        let (mut has_moved, mut idle_page_count, mut has_wrapped) = (false, 0, cursor.is_none());
        while let Some(view) = self.find_quiet_view()
            && budget.excess > 0.0
            && idle_page_count < MAX_IDLE_PAGE_COUNT
            && self.environment.get_time() < end_time
        {
            let (page, mut moves) =
                (self.block_service.list_references(cursor.as_ref(), PAGE_LENGTH), Vec::<Move>::new());
            if page.is_empty() {
                *cursor = None;
                if std::mem::replace(&mut has_wrapped, true) {
                    break;
                }
            }
            for references in page.chunk_by(|left, right| left.file_key == right.file_key) {
                *cursor = references.last().copied();
                moves.extend(self.plan_move(references, &mut budget, &view).await);
                if moves.len() == MAX_BATCH_LENGTH
                    || moves.iter().map(|next| next.byte_count).sum::<f64>() >= BATCH_BYTES
                {
                    break;
                }
            }
            idle_page_count += usize::from(moves.is_empty());
            let duration =
                Duration::from_secs_f64(moves.iter().map(|next| next.byte_count).sum::<f64>() / BYTES_PER_SECOND);
            let next_time = self.environment.get_time() + duration;
            has_moved |= join_all(moves.into_iter().map(|next| self.run_move(next))).await.contains(&true);
            self.environment.sleep(self.environment.get_remaining_time(next_time)).await;
            self.yield_to_clients().await;
        }
        has_moved
    }

    /// Chooses a server for this one's shares among `references`, which belong to one file, and charges `budget`.
    async fn plan_move(&self, references: &[ReplicaReference], budget: &mut Budget, view: &ServerView) -> Option<Move> {
        let (file_key, roster, own_id) = (references[0].file_key, self.roster.get_roster(), self.environment.peer_id);
        // A file that has just changed may change again, or lose a surplus.
        (!self.surplus_queue.lock().contains(file_key)).then_some(())?;
        // The next version of an off-site copy would cross the home's uplink whole.
        view.get_home(file_key).is_none_or(|home| home.is_local).then_some(())?;
        // This server would keep most of their bytes.
        let is_shared = self.has_many_versions(file_key, references.len())
            || references.iter().any(|reference| self.holds_destination(reference));
        (!is_shared).then_some(())?;
        let references = self.load_stable_references(file_key, references, view)?;
        let (mut lengths, first_root) = (BTreeMap::new(), references[0].reference.root);
        for EvaluatedReference { reference, .. } in &references {
            let objects = TreeWalk::new(reference.root, None).list_objects(&*self.store).await.ok()?;
            let ids =
                objects.into_iter().filter(|&object| is_in_share(object, reference.stripes)).map(|object| object.id);
            ids.for_each(|id| _ = lengths.entry(id).or_insert_with(|| self.store.get_length(id).unwrap_or(0)));
        }
        let byte_count = lengths.values().map(|&length| length as f64).sum();
        // Returns whether `target` costs a stripe a site, unless the replicas would then be too few.
        let check_target = |target: PeerId| {
            references.iter().try_fold(false, |loses_site, evaluated @ EvaluatedReference { reference, state, .. }| {
                let replace_holder = |&holder: &Holder| match holder.peer == own_id {
                    true => Some(Holder { peer: target, boot_id: view.get_boot_id(target)?, ..holder }),
                    false => Some(holder),
                };
                let holders = Vec::from_iter(state.holders.iter().filter_map(replace_holder));
                let mut others = state
                    .holders
                    .iter()
                    .filter(|holder| holder.peer != own_id && holder.stripes.0 & reference.stripes.0 != 0);
                let has_site = others.any(|holder| view.site_ids.get(&holder.peer) == view.site_ids.get(&target));
                view.is_replicated(evaluated, &holders).then_some(loses_site || has_site)
            })
        };
        let key = PlacementKey::from_tree(file_key, first_root);
        let targets = budget.deficits.iter().filter(|&(&target, _)| budget.allows_move(target, byte_count));
        let rank_target = |(&target, _)| {
            Some((check_target(target)?, compute_score(&key, &target, roster.capacities.get_bytes(target)), target))
        };
        let (_, _, target) = targets.filter_map(rank_target).min()?;
        budget.charge_move(target, byte_count);
        Some(Move { references, target, byte_count })
    }

    /// Returns those of `references` that have stripes, if there are any and all of them need no other work.
    fn load_stable_references(
        &self,
        file_key: FileKey,
        references: &[ReplicaReference],
        view: &ServerView,
    ) -> Option<Vec<EvaluatedReference>> {
        let head = self.heads.get_head(LogId::File(file_key));
        let load_reference = |&reference: &ReplicaReference| {
            let mut evaluated = self.retention_states.load_retention_state(reference);
            evaluated.match_head(head.as_deref().map(|head| &**head));
            self.continue_statements(&mut evaluated.state.holders, view);
            evaluated
        };
        let references = references.iter().filter(|reference| reference.stripes.0 != 0).map(load_reference);
        let references =
            Vec::from_iter(references.filter(|evaluated| evaluated.state.version > 0 && !self.expires_soon(evaluated)));
        (!references.is_empty() && references.iter().all(|evaluated| self.is_stable(evaluated, view)))
            .then_some(references)
    }

    /// Has the target copy the shares, and queues their release. Returns whether it has copied any.
    async fn run_move(&self, Move { mut references, target, .. }: Move) -> bool {
        let mut has_copied = false;
        for evaluated in &mut references {
            let stripes = evaluated.reference.stripes;
            self.request_copies(evaluated, &[Assignment { peer: target, stripes }]).await;
            if stripes.0 & !Placement::from_holders(&evaluated.state.holders).get_stripes(target).0 != 0 {
                break;
            }
            has_copied = true;
        }
        if has_copied {
            let (file_key, now) = (references[0].reference.file_key, self.environment.get_time());
            self.surplus_queue.lock().add_file(file_key, Reason::Moved(target), now);
        }
        has_copied
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_budget(servers: &[(u64, u64)]) -> Option<Budget> {
        Budget::compute(&(0..).map(PeerId).zip(servers.iter().copied()).collect(), PeerId(0), 1.0)
    }

    #[test]
    fn server_moves_only_a_notable_excess_over_its_part() {
        assert_eq!(compute_budget(&[(1040, 1), (1000, 1), (960, 1)]), None);
        assert_eq!(compute_budget(&[(2000, 2), (1000, 1), (1000, 1)]), None);
        let deficits = BTreeMap::from([(PeerId(2), (300.0, 400.0))]);
        assert_eq!(compute_budget(&[(1300, 1), (1100, 1), (600, 1)]), Some(Budget { excess: 300.0, deficits }));
    }

    #[test]
    fn one_new_server_among_many_gets_a_part_from_each() {
        let servers = Vec::from_iter(std::iter::repeat_n((10_000, 1), 99).chain([(0, 1)]));
        assert_eq!(compute_budget(&servers).map(|budget| budget.deficits[&PeerId(99)]), Some((100.0, 9900.0)));
    }
}
