//! Releases the copies that a tree has beyond its replicas.
//!
//! 1. The holder marks its share, and then asks the *keepers* to confirm and sync theirs. Any statement that it gives
//!    meanwhile removes the mark. So of concurrent releases, the one that began last has keepers that stay.
//! 2. The keepers take over its receipts, by drawing new nonces, if a save can still use those.
//! 3. It keeps a *monitoring reference*: one without stripes or delta. Its passes go on counting the keepers, and repair and
//!    report their deficits. So a record or a server that still counts the released copy hides no deficit.
//!
//! Clocks decide only when that begins. journal/surplus-copies.md has the argument.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hashlink::LinkedHashMap;
use meshdrive_core::content::{Holder, REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::entry::EntryKind;
use meshdrive_core::environment::{Method, MonotonicTime, Priority, Request};
use meshdrive_core::ids::{BootId, FileKey, PeerId, Version};
use meshdrive_core::record::LogId;
use serde::{Deserialize, Serialize};

use crate::repair::confirmation::CONFIRMATION_TIMEOUT;
use crate::repair::retention_states::{EvaluatedReference, UNCONFIRMED};
use crate::repair::server_view::ServerView;
use crate::repair::{PAGE_LENGTH, Repair};
use crate::transfer::{Placement, ReplicaReference};

/// About 25 MB. Further files wait for a full pass.
const MAX_QUEUED_FILES: usize = 1 << 18;
/// In one request, for each tree.
const MAX_KEEPER_COUNT: usize = 256;
/// The pause after a sweep for released shares is this many times its duration.
const SWEEP_PAUSE_FACTOR: u32 = 50;

/// Why a file is checked for surplus copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reason {
    /// It has a new replica reference or a surplus. This server releases its copy unless it is a keeper.
    Written,
    /// A pass has found a surplus that no other holder has released, perhaps because it knows too few of the others.
    Unreleased,
    /// This server has had its share copied to that one.
    Moved(PeerId),
}

/// What the next sweep for released shares has to do.
#[derive(Default)]
struct PendingSweep {
    has_releases: bool,
    has_moves: bool,
    next_time: MonotonicTime,
}

impl PendingSweep {
    fn is_due(&self, now: MonotonicTime) -> bool {
        (self.has_releases || self.has_moves) && now >= self.next_time
    }
}

/// The files that wait for that check.
#[derive(Default)]
pub(crate) struct SurplusQueue {
    /// With the time of their last change, oldest first.
    files: LinkedHashMap<FileKey, (MonotonicTime, Reason)>,
    /// Likewise, for those that wait longer so that other holders go first.
    deferred_files: LinkedHashMap<FileKey, (MonotonicTime, Reason)>,
    /// They are due at once.
    moved_files: BTreeMap<FileKey, Reason>,
    sweep: PendingSweep,
}

impl SurplusQueue {
    pub fn add_file(&mut self, file_key: FileKey, reason: Reason, time: MonotonicTime) {
        let (is_queued, is_full) =
            (self.contains(file_key), self.files.len() + self.deferred_files.len() >= MAX_QUEUED_FILES);
        match reason {
            Reason::Moved(_) => _ = self.moved_files.insert(file_key, reason),
            Reason::Written if is_queued || !is_full => {
                self.deferred_files.remove(&file_key);
                self.files.insert(file_key, (time, reason));
            }
            Reason::Unreleased if !is_queued && !is_full => _ = self.deferred_files.insert(file_key, (time, reason)),
            _ => {}
        }
    }

    pub fn contains(&self, file_key: FileKey) -> bool {
        self.files.contains_key(&file_key)
            || self.deferred_files.contains_key(&file_key)
            || self.moved_files.contains_key(&file_key)
    }

    /// Returns whether the retained bytes of this server still include moved shares.
    pub fn has_moved_files(&self) -> bool {
        !self.moved_files.is_empty() || self.sweep.has_moves
    }

    /// Removes a page of the files that have not changed for `delay`.
    fn take_due_files(&mut self, now: MonotonicTime, delay: Duration) -> BTreeMap<FileKey, Reason> {
        let mut files = std::mem::take(&mut self.moved_files);
        self.sweep.has_moves |= !files.is_empty();
        for queue in [&mut self.files, &mut self.deferred_files] {
            while let Some((&file_key, &(time, reason))) = queue.front()
                && time.saturating_add(delay) <= now
                && files.len() < PAGE_LENGTH
            {
                queue.pop_front();
                files.entry(file_key).or_insert(reason);
            }
        }
        files
    }
}

/// One tree of which the sender is about to release its share.
#[derive(Clone, Serialize, Deserialize)]
struct ReleasedTree {
    file_key: FileKey,
    root: TreeRoot,
    /// The version that names it.
    version: Version,
    /// Whether a later version may still use the sender's receipts.
    has_usable_receipts: bool,
    /// The servers that the receiver should ask later. They include the sender if its release may fail.
    keepers: Placement,
}

/// Asks which stripes of each tree the receiver keeps. It answers only after a sync, and not while it drains.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeepRequest(Vec<ReleasedTree>);

impl Request for KeepRequest {
    const METHOD: Method = Method::KEEP_REPLICAS;
    type Reply = Option<(BootId, Vec<StripeSet>)>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

/// Makes the pass ask the server to which the share of `evaluated` has been copied, if `files` names one.
pub(crate) fn add_move_target(evaluated: &mut EvaluatedReference, files: &BTreeMap<FileKey, Reason>) {
    let ReplicaReference { file_key, stripes, .. } = evaluated.reference;
    if let Some(&Reason::Moved(peer)) = files.get(&file_key).filter(|_| stripes.0 != 0) {
        evaluated.state.set_holder(Holder { peer, boot_id: UNCONFIRMED, stripes });
    }
}

impl Repair {
    pub(crate) async fn handle_keep_request(
        self: Arc<Self>,
        sender: PeerId,
        request: KeepRequest,
    ) -> Option<(BootId, Vec<StripeSet>)> {
        let mut stripes = Vec::new();
        for tree in request.0.into_iter().take(PAGE_LENGTH) {
            self.block_service.invalidate_receipts(tree.file_key, tree.root);
            if tree.has_usable_receipts {
                self.block_service.renew_reference(tree.file_key, tree.root);
            }
            stripes.push(self.confirm_tree(tree.file_key, tree.root, tree.version).await);
            self.replace_holder(sender, &tree);
        }
        self.environment.database.sync().await.ok()?;
        // A drain that begins after this asks the sender again.
        let is_staying = self.roster.get_topology().accepts_replicas(self.environment.peer_id);
        is_staying.then_some((self.environment.boot_id, stripes))
    }

    /// Makes this server count the keepers of `tree` instead of `sender`, so that it plans repairs as they do.
    fn replace_holder(&self, sender: PeerId, tree: &ReleasedTree) {
        let reference = self.block_service.get_reference(tree.file_key, tree.root);
        let Some(reference) = reference.filter(|reference| reference.stripes.0 != 0) else { return };
        let mut evaluated = self.retention_states.load_retention_state(reference);
        // Without a receipt horizon, a release follows a search, so the head need not come from a quorum.
        if evaluated.state.horizon.is_none() {
            let head = self.heads.get_head(LogId::File(tree.file_key));
            evaluated.match_head(head.as_deref().map(|head| &**head));
        }
        if evaluated.state.version == tree.version {
            let (state, roster) = (&mut evaluated.state, self.roster.get_roster());
            state.holders.retain(|holder| holder.peer != sender);
            for keeper in tree.keepers.assignments.iter().take(MAX_KEEPER_COUNT) {
                if roster.get_peer(keeper.peer).is_some() && state.holders.iter().all(|known| known.peer != keeper.peer)
                {
                    state.set_holder(Holder { peer: keeper.peer, boot_id: UNCONFIRMED, stripes: keeper.stripes });
                }
            }
            self.retention_states.store_retention_state(&evaluated);
            if evaluated.state.holders.iter().any(|holder| holder.boot_id == UNCONFIRMED) {
                self.surplus_queue.lock().add_file(tree.file_key, Reason::Written, self.environment.get_time());
            }
        }
    }

    pub(crate) fn take_due_surplus(&self) -> BTreeMap<FileKey, Reason> {
        self.surplus_queue.lock().take_due_files(self.environment.get_time(), self.get_repair_delay())
    }

    /// Frees the objects of released copies, unless the last sweep was too recent.
    pub(crate) async fn sweep_if_due(&self) {
        let start_time = self.environment.get_time();
        if self.surplus_queue.lock().sweep.is_due(start_time) {
            self.sweep_objects().await;
            let (end_time, is_requested) = (self.environment.get_time(), self.is_sweep_requested());
            let sweep = &mut self.surplus_queue.lock().sweep;
            sweep.next_time = end_time + (end_time - start_time) * SWEEP_PAUSE_FACTOR;
            (sweep.has_releases, sweep.has_moves) = (is_requested, sweep.has_moves && is_requested);
        }
    }

    /// Queues the file of `evaluated` if this server could release its share.
    fn queue_surplus(&self, evaluated: &EvaluatedReference, view: &ServerView) {
        let file_key = evaluated.reference.file_key;
        if evaluated.state.holders.len() <= REPLICA_COUNT || self.surplus_queue.lock().contains(file_key) {
            return;
        }
        if self.plan_release(evaluated, view, Reason::Written).is_some() {
            self.surplus_queue.lock().add_file(file_key, Reason::Written, self.environment.get_time());
        } else if self.plan_release(evaluated, view, Reason::Unreleased).is_some() {
            self.queue_unreleased(file_key);
        }
    }

    /// Queues `file_key` with a random further delay, since its other holders may do the same.
    fn queue_unreleased(&self, file_key: FileKey) {
        let time = self.environment.get_time() + self.environment.generate_jitter(self.get_repair_delay());
        self.surplus_queue.lock().add_file(file_key, Reason::Unreleased, time);
    }

    /// Returns the keepers, if this server should release its share of `evaluated`.
    fn plan_release(&self, evaluated: &EvaluatedReference, view: &ServerView, reason: Reason) -> Option<Placement> {
        let (EvaluatedReference { reference, state, .. }, own_id) = (evaluated, self.environment.peer_id);
        (state.holders.len() > REPLICA_COUNT && reference.stripes.0 != 0).then_some(())?;
        (self.is_stable(evaluated, view) && !self.expires_soon(evaluated)).then_some(())?;
        // No other holder need have stored the version.
        (evaluated.is_newest || !self.has_off_site_version(reference.file_key, state.version)).then_some(())?;
        // The acceptors may have the only delta.
        self.block_service.get_delta(reference.file_key, reference.root).is_none().then_some(())?;
        let mut holders = Vec::from_iter(state.holders.iter().copied().filter(|holder| view.is_confirmed(holder)));
        let mut keepers = Placement::from_holders(&holders);
        if reason != Reason::Written {
            // The holders may disagree. All are asked, so that each learns of the others.
            keepers.remove_peer(own_id);
        } else if self.list_destinations(reference.file_key).is_empty() {
            keepers = keepers.select_keepers(&self.roster.get_roster(), reference.file_key, reference.root);
        } else {
            // The source of a move follows the destination, whose record may name other holders.
            let destination_keepers = self.find_destination_keepers(reference)?;
            holders.retain(|holder| destination_keepers.get_stripes(holder.peer).0 != 0);
            keepers = Placement::from_holders(&holders);
        }
        holders.retain(|holder| keepers.get_stripes(holder.peer).0 != 0);
        (keepers.get_stripes(own_id).0 == 0 && view.is_replicated(evaluated, &holders)).then_some(keepers)
    }

    /// Returns the files to which the newest version of `file_key` may have moved its content.
    fn list_destinations(&self, file_key: FileKey) -> Vec<FileKey> {
        let head = self.heads.get_head(LogId::File(file_key));
        let deletion =
            head.as_ref().and_then(|head| head.entry.as_ref()).filter(|entry| entry.kind == EntryKind::Tombstone);
        let transaction = deletion.and_then(|entry| entry.transaction.as_ref());
        transaction.into_iter().flat_map(|transaction| &transaction.other_parts).map(|&(part, _)| part).collect()
    }

    /// Returns whether this server keeps the tree of `reference` for the destination of a move too, so that a release
    /// would free nothing.
    pub(crate) fn holds_destination(&self, reference: &ReplicaReference) -> bool {
        let mut references = self.list_destinations(reference.file_key).into_iter();
        references.any(|part| {
            self.block_service.get_reference(part, reference.root).is_some_and(|other| other.stripes.0 != 0)
        })
    }

    /// Returns the keepers of the tree of `source` at the destination of a move, if this server has released it there.
    fn find_destination_keepers(&self, source: &ReplicaReference) -> Option<Placement> {
        let destination = (self.list_destinations(source.file_key).into_iter())
            .filter_map(|part| self.block_service.get_reference(part, source.root))
            .find(|destination| self.block_service.is_monitoring(destination))?;
        Some(Placement::from_holders(&self.retention_states.load_retention_state(destination).state.holders))
    }

    /// Queues the sources of the move that has brought the tree of `released`, since their release waits for this one.
    fn queue_move_sources(&self, released: &ReplicaReference) {
        let head = self.heads.get_head(LogId::File(released.file_key));
        let transaction = head.as_ref().and_then(|head| head.entry.as_ref()?.transaction.as_ref());
        for &(source, _) in transaction.into_iter().flat_map(|transaction| &transaction.other_parts) {
            if self.block_service.get_reference(source, released.root).is_some_and(|other| other.stripes.0 != 0) {
                self.surplus_queue.lock().add_file(source, Reason::Written, self.environment.get_time());
            }
        }
    }

    /// Releases this server's surplus shares among `references` of `files`, and queues the other files with a surplus.
    pub(crate) async fn release_surplus(
        &self,
        references: &mut [EvaluatedReference],
        files: &BTreeMap<FileKey, Reason>,
        view: &ServerView,
    ) {
        let (mut releases, mut indexes_by_server) = (Vec::new(), BTreeMap::<PeerId, Vec<usize>>::new());
        for evaluated in references {
            let reason = files.get(&evaluated.reference.file_key).copied();
            let Some(mut keepers) = reason.and_then(|reason| self.plan_release(evaluated, view, reason)) else {
                self.queue_surplus(evaluated, view);
                continue;
            };
            if self.holds_destination(&evaluated.reference) {
                continue;
            }
            let EvaluatedReference { reference, state, is_newest, .. } = &*evaluated;
            self.block_service.mark_share(reference);
            keepers
                .iterate_peers()
                .for_each(|keeper| indexes_by_server.entry(keeper).or_default().push(releases.len()));
            let (file_key, root, has_usable_receipts) =
                (reference.file_key, reference.root, *is_newest || evaluated.is_open());
            if reason != Some(Reason::Written) {
                keepers.add_stripes(self.environment.peer_id, reference.stripes);
            }
            let tree = ReleasedTree { file_key, root, version: state.version, has_usable_receipts, keepers };
            releases.push((evaluated, tree));
        }
        let replies = join_all(indexes_by_server.iter().map(|(&server, indexes)| {
            let request = KeepRequest(indexes.iter().map(|&index| releases[index].1.clone()).collect());
            self.environment.call_while_live(&*self.liveness, server, &request, CONFIRMATION_TIMEOUT)
        }))
        .await;
        let mut confirmations = vec![Vec::new(); releases.len()];
        for ((&peer, indexes), reply) in indexes_by_server.iter().zip(replies) {
            let Ok(Some((boot_id, stripes))) = reply else { continue };
            for (&index, stripes) in indexes.iter().zip(stripes) {
                confirmations[index].push(Holder { peer, boot_id, stripes });
            }
        }
        let (view, mut changed_files) = (self.build_view(), BTreeSet::new());
        for ((evaluated, _), mut keepers) in releases.into_iter().zip(confirmations) {
            keepers.iter().for_each(|&keeper| evaluated.state.set_holder(keeper));
            keepers.retain(|keeper| keeper.stripes.0 != 0);
            if view.is_replicated(evaluated, &keepers) && self.retention_states.is_current(evaluated) {
                // The state precedes the release, so that no crash leaves a monitoring reference with older statements.
                let holders = std::mem::replace(&mut evaluated.state.holders, keepers);
                self.retention_states.write_retention_state(evaluated);
                if self.block_service.release_share(&evaluated.reference).await {
                    evaluated.reference.stripes = StripeSet::default();
                    self.surplus_queue.lock().sweep.has_releases = true;
                    self.queue_move_sources(&evaluated.reference);
                } else {
                    evaluated.state.holders = holders;
                }
            }
            if evaluated.reference.stripes.0 != 0 {
                self.block_service.unmark_share(&evaluated.reference);
                self.retention_states.write_retention_state(evaluated);
                self.queue_unreleased(evaluated.reference.file_key);
            }
            changed_files.insert(evaluated.reference.file_key);
        }
        if !changed_files.is_empty() {
            // A failure only lets a crash bring the copies back.
            self.environment.database.sync().await.ok();
        }
        // The baseline may not count the keepers yet.
        changed_files.into_iter().for_each(|file_key| self.reported_files.lock().insert(file_key));
    }

    pub(crate) fn get_repair_delay(&self) -> Duration {
        Duration::from_secs(self.roster.get_roster().repair_delay_seconds)
    }
}
