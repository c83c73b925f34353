//! An acceptor's replica reference on a *delta*: the objects that a version has and its predecessor lacks.
//!
//! The predecessor's holders get the same objects from the writer. The delta matters if they do not.

use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use hashlink::LruCache;
use meshdrive_core::content::{Content, ContentSource, StripeSet, TreeRoot};
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::environment::{Table, WriteBatch, wait_until};
use meshdrive_core::ids::{FileKey, ObjectId, PeerId};
use parking_lot::Mutex;

use super::ReplicaReference;
use super::owners::ReleasedTree;
use super::references::{Acquisition, encode_key};
use super::votes::DELIVERY_TIMEOUT;
use crate::transfer::BlockService;
use crate::transfer::download::Fetcher;
use crate::transfer::messages::{ListDeltaRequest, MAX_REQUEST_ITEMS, StoreDeltaRequest};
use crate::transfer::policy::placement::Placement;
use crate::transfer::policy::sources::Origin;

/// The key of a replica reference, to the IDs of its delta.
const DELTAS: Table = Table(61);
/// A fast proposal follows or precedes its delta closely, so few need to be remembered.
const MAX_RECENT_DELTAS: usize = 1024;
/// The longest wait without progress for a delta from another peer.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// The deltas that this peer has recently sent or received. Their objects are only cache entries.
pub struct RecentDeltas {
    ids: Mutex<LruCache<(FileKey, TreeRoot), Vec<ObjectId>>>,
    changes: Event,
}

impl Default for RecentDeltas {
    fn default() -> Self {
        Self { ids: Mutex::new(LruCache::new(MAX_RECENT_DELTAS)), changes: Event::new() }
    }
}

impl BlockService {
    pub(crate) fn record_delta(&self, file_key: FileKey, root: TreeRoot, ids: Vec<ObjectId>) {
        self.holder.recent_deltas.ids.lock().insert((file_key, root), ids);
        self.holder.recent_deltas.changes.notify(usize::MAX);
    }

    pub(crate) async fn handle_store_delta(self: Arc<Self>, writer: PeerId, request: StoreDeltaRequest) {
        let StoreDeltaRequest { file_key, root, objects } = request;
        if objects.len() <= MAX_REQUEST_ITEMS {
            let ids = objects.iter().map(|object| ObjectId::compute(object)).collect();
            // The vote fetches what could not be stored, and then reports the error.
            self.receive_objects(writer, objects, None).await.ok();
            self.record_delta(file_key, root, ids);
        }
    }

    pub(crate) async fn handle_list_delta(
        self: Arc<Self>,
        _sender: PeerId,
        request: ListDeltaRequest,
    ) -> Option<Vec<ObjectId>> {
        self.find_delta(request.file_key, request.root)
    }

    /// Returns the objects of `root` that this server retains as a delta.
    pub fn get_delta(&self, file_key: FileKey, root: TreeRoot) -> Option<Vec<ObjectId>> {
        self.environment.database.get_value(DELTAS, &encode_key(file_key, root))
    }

    /// Ends the delta of `reference`, whose tree has enough holders. The next sweep releases the objects.
    pub fn release_delta(&self, reference: &ReplicaReference) {
        let Some(delta_ids) = self.get_delta(reference.file_key, reference.root) else { return };
        let mut batch = WriteBatch::default();
        batch.delete(DELTAS, encode_key(reference.file_key, reference.root));
        self.queue_released_tree(&mut batch, &ReleasedTree { root: None, delta_ids });
        self.environment.database.write(batch);
    }

    /// Syncs the delta of `content`, under a replica reference without stripes.
    pub(super) async fn hold_delta(
        self: &Arc<Self>,
        file_key: FileKey,
        content: &Content,
        writer: PeerId,
        source: ContentSource,
    ) -> Result<(), ContentError> {
        let root = content.root;
        if source == ContentSource::Delivery {
            let arrival = wait_until(&self.holder.recent_deltas.changes, || self.find_delta(file_key, root));
            self.environment.run_with_timeout(DELIVERY_TIMEOUT, arrival).await.ok();
        }
        let ids = match self.find_delta(file_key, root) {
            Some(ids) => ids,
            None => self.request_delta(file_key, content, writer).await?,
        };
        let acquisition = Acquisition::begin(self, file_key, root, StripeSet::default())?;
        self.environment.database.put_value(DELTAS, encode_key(file_key, root), &ids);
        acquisition.mark_objects(&ids);
        // The holders of the predecessor are the least likely to have the objects, so only a search finds them.
        let placement = Placement { delta_holders: content.list_delta_holders(), ..Placement::default() };
        let origin = Origin { file_key, root: Some(root), placement, writer: Some(writer) };
        self.retain_objects(&Fetcher::for_holder(self, origin, FETCH_TIMEOUT), root, &ids).await?;
        self.renew_reference(file_key, root);
        Ok(())
    }

    fn find_delta(&self, file_key: FileKey, root: TreeRoot) -> Option<Vec<ObjectId>> {
        let recent_ids = self.holder.recent_deltas.ids.lock().peek(&(file_key, root)).cloned();
        recent_ids.or_else(|| self.get_delta(file_key, root))
    }

    /// Asks the other acceptors and the writer for the IDs. If none has them, the delta of a complete tree is empty.
    async fn request_delta(
        &self,
        file_key: FileKey,
        content: &Content,
        writer: PeerId,
    ) -> Result<Vec<ObjectId>, ContentError> {
        let (root, peers) = (content.root, content.list_delta_holders().into_iter().chain([writer]));
        let request_ids = |peer| self.call_while_responsive(peer, ListDeltaRequest { file_key, root }, FETCH_TIMEOUT);
        let replies: FuturesUnordered<_> = peers.map(request_ids).collect();
        let select_ids = |ids: Option<Vec<ObjectId>>| ids.filter(|ids| ids.len() <= MAX_REQUEST_ITEMS);
        if let Some(ids) = replies.filter_map(|reply| ready(reply.ok().and_then(select_ids))).next().await {
            return Ok(ids);
        }
        let tree = [(file_key, Content { root, holders: content.list_tree_holders() })];
        let is_complete = self.find_held_stripes(&tree, FETCH_TIMEOUT).await[0].1 == StripeSet::ALL;
        is_complete
            .then(Vec::new)
            .ok_or_else(|| ContentError::Unavailable(format!("no peer has the new objects of tree {}", root.id)))
    }
}
