//! A fast commit of a small change to a large file: the acceptors get only the new objects.

use bytes::Bytes;
use meshdrive_core::content::{Content, Holder, StripeSet};
use meshdrive_core::content_tree::Tree;

use super::Upload;
use crate::transfer::messages::{MAX_REQUEST_ITEMS, StoreDeltaRequest};
use crate::transfer::metrics::sum_lengths;
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::placement::{Placement, Planner};

/// The largest delta on any link.
const MAX_DELTA_BYTES: usize = 256 << 10;

impl Upload {
    /// Returns the content with which a fast proposal names `tree`, if the voters get all of it or its delta.
    /// `base` is the content of the previous version.
    pub async fn name_voters(&self, tree: &Tree, base: Option<&Content>) -> Option<Content> {
        let whole_content = self.get_voters(tree.size).map(|voters| Content::from_voters(tree.root, voters));
        let Some(base) = base else { return whole_content };
        // A voter that lacks the base would fetch all of it before its vote.
        let base_placement = Placement::from_holders(&base.holders);
        let is_base_cheap = tree.size <= self.block_service.get_topology().roster.chunk_size.into()
            || self.options.voters.iter().all(|&voter| base_placement.get_stripes(voter) == StripeSet::ALL);
        if whole_content.is_some() && is_base_cheap {
            return whole_content;
        }
        self.send_delta(tree, base).await.or(whole_content)
    }

    /// Returns whether the objects so far are few enough to be sent as a delta.
    pub fn may_send_delta(&self) -> bool {
        self.get_stream().is_none() && self.is_delta_faster(self.get_inline_length())
    }

    /// Sends the new objects of `tree` to the voters, and returns the content for a fast proposal.
    ///
    /// Returns `None` if they are too long, or if `base`, the previous version, has too few valid holders.
    pub async fn send_delta(&self, tree: &Tree, base: &Content) -> Option<Content> {
        let (block_service, file_key, root) = (&self.block_service, self.options.file_key, tree.root);
        self.get_stream().is_none().then_some(())?;
        let objects = self.load_inline_objects(root).await.ok()?;
        let (ids, objects): (Vec<_>, Vec<Bytes>) =
            objects.into_iter().map(|(object, bytes)| (object.id, bytes)).unzip();
        (ids.len() <= MAX_REQUEST_ITEMS && self.is_delta_faster(sum_lengths(&objects))).then_some(())?;
        let (base, is_held) = block_service.locate_holders(file_key, base, self.options.timeout).await;
        let holders = self.select_valid_holders(base).filter(|_| is_held)?;
        *self.delta_root.lock() = Some(root);
        block_service.record_delta(file_key, root, ids);
        let receivers =
            || self.options.voters.iter().copied().filter(|&voter| voter != block_service.environment.peer_id);
        receivers().for_each(|voter| block_service.record_sent(voter, &objects));
        block_service.environment.notify(receivers(), &StoreDeltaRequest { file_key, root, objects });
        Some(Content::from_delta(root, holders, &self.options.voters))
    }

    /// Returns whether a copy of `length` bytes for each voter takes less time than a second round trip.
    fn is_delta_faster(&self, length: usize) -> bool {
        let (topology, voter_count) = (self.block_service.get_topology(), self.options.voters.len());
        let upload_time = self.block_service.get_uplink_state().compute_transfer_time(length * voter_count);
        self.may_use_voters()
            && !self.get_schedule().queue.is_backlogged
            && length <= MAX_DELTA_BYTES
            && (self.get_schedule().is_local
                || upload_time <= topology.estimate_backbone_round_trip_time(topology.local_peer))
    }

    /// Returns the holders of `base` that have not restarted, if their receipts would be enough for this save.
    fn select_valid_holders(&self, base: Content) -> Option<Vec<Holder>> {
        let (block_service, topology) = (&self.block_service, self.block_service.get_topology());
        let author = self.options.author.unwrap_or(topology.local_peer);
        let mut holders = base.holders;
        holders.retain(|holder| {
            !holder.is_delta_holder()
                && holder.peer != author
                && topology.accepts_replicas(holder.peer)
                && block_service.liveness.get_boot_id(holder.peer) == Some(holder.boot_id)
        });
        let get_health = |server| block_service.get_holder_health(server, Tolerance::High);
        let planner = Planner::new(&topology, self.options.file_key, Some(author), &get_health);
        (planner.count_missing_servers(&Placement::from_holders(&holders)) == 0).then_some(holders)
    }
}
