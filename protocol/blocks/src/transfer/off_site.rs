//! Sends the objects of a home's tree to the server that keeps its off-site copy.
//!
//! The sender uses the uplink's window, so each object leaves the site once, and short trees overtake long ones. A receiver
//! that fetched them would hedge at the other holders, which are behind the same link.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::content::TreeRoot;
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::environment::{Method, Priority, Request};
use meshdrive_core::ids::{FileKey, ObjectId, PeerId};
use serde::{Deserialize, Serialize};

use crate::transfer::download::Fetcher;
use crate::transfer::messages::{
    FragmentPosition, MAX_REQUEST_ITEMS, RenewUploadRequest, StoreReply, StoreRequest, UploadId,
};
use crate::transfer::policy::placement::{Placement, select_off_site_server};
use crate::transfer::policy::sources::Origin;
use crate::transfer::uplink_queue::SizeClass;
use crate::transfer::{BlockService, TreeWalk};

/// The longest wait for a list of missing objects, or for an object from the site's other holders.
const TIMEOUT: Duration = Duration::from_secs(30);
/// The objects of one tree that are in memory at once. They cover 120 ms at 1 Gbit/s.
const CONCURRENT_OBJECTS: usize = 16;

/// Asks which of the objects the receiver lacks.
#[derive(Serialize, Deserialize)]
pub(crate) struct MissingObjectsRequest(Vec<ObjectId>);

impl Request for MissingObjectsRequest {
    const METHOD: Method = Method::LIST_MISSING_OBJECTS;
    type Reply = Vec<bool>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

/// The transfer of one tree. The receiver protects its objects from eviction, like those of a streamed upload.
pub(crate) struct OffSiteTransfer {
    fetcher: Fetcher,
    target: PeerId,
    missing_ids: Vec<ObjectId>,
    upload_id: UploadId,
}

impl BlockService {
    pub(crate) async fn handle_missing_objects(
        self: Arc<Self>,
        _: PeerId,
        request: MissingObjectsRequest,
    ) -> Vec<bool> {
        request.0.into_iter().take(MAX_REQUEST_ITEMS).map(|id| !self.store.contains(id)).collect()
    }

    /// Returns the live server outside `excluded` that should have the off-site copy of `file_key`, which is in a home.
    pub(crate) fn find_off_site_server(&self, file_key: FileKey, excluded: &BTreeSet<PeerId>) -> Option<PeerId> {
        select_off_site_server(&self.get_topology(), file_key, &|server| self.get_repair_health(server, excluded))
    }

    /// Returns the length of the objects `ids`. One that is not stored here counts with the mean length of the others.
    pub(crate) fn estimate_length(&self, ids: impl ExactSizeIterator<Item = ObjectId>) -> u64 {
        let object_count = ids.len() as u64;
        let lengths = Vec::from_iter(ids.filter_map(|id| self.store.get_length(id)));
        match lengths.len() as u64 {
            0 => object_count * u64::from(self.get_topology().roster.chunk_size),
            stored_count => lengths.iter().sum::<u64>() * object_count / stored_count,
        }
    }

    /// Asks `target` which objects of `root` it lacks, apart from those below `known_root`. `sources` have the tree.
    pub(crate) async fn begin_off_site_transfer(
        self: &Arc<Self>,
        file_key: FileKey,
        (root, known_root): (TreeRoot, Option<TreeRoot>),
        sources: Placement,
        target: PeerId,
    ) -> Result<OffSiteTransfer, ContentError> {
        let origin = Origin { file_key, root: Some(root), placement: sources, writer: None };
        let (fetcher, mut missing_ids) = (Fetcher::for_holder(self, origin, TIMEOUT), Vec::new());
        let objects = self.fetch_index(&fetcher, TreeWalk::new(root, known_root), |_| false).await?;
        for objects in objects.chunks(MAX_REQUEST_ITEMS) {
            let request = MissingObjectsRequest(objects.iter().map(|object| object.id).collect());
            let reply = self.call_while_responsive(target, request, TIMEOUT).await;
            let reply = reply.map_err(|error| ContentError::Unavailable(error.to_string()))?;
            missing_ids
                .extend(objects.iter().zip(reply).filter_map(|(object, is_missing)| is_missing.then_some(object.id)));
        }
        Ok(OffSiteTransfer { fetcher, target, missing_ids, upload_id: self.environment.generate_u64() })
    }
}

impl OffSiteTransfer {
    /// Returns about how many bytes [`Self::send_objects`] sends.
    pub fn estimate_length(&self) -> u64 {
        self.fetcher.block_service.estimate_length(self.missing_ids.iter().copied())
    }

    /// Sends the missing objects in `class`, and calls `on_progress` with the length of each that has arrived.
    pub async fn send_objects(&self, class: SizeClass, on_progress: impl Fn(u64)) -> Result<(), ContentError> {
        let send_object = async |id| {
            on_progress(self.send_object(id, class).await?);
            Ok(())
        };
        stream::iter(self.missing_ids.clone()).map(Ok).try_for_each_concurrent(CONCURRENT_OBJECTS, send_object).await
    }

    async fn send_object(&self, id: ObjectId, class: SizeClass) -> Result<u64, ContentError> {
        let block_service = &self.fetcher.block_service;
        // The chunks of other stripes are protected only while they are sent.
        let fetcher = Fetcher { protection: Arc::new(block_service.store.protect(&[])), ..self.fetcher.clone() };
        fetcher.record_progress();
        block_service.top_up(fetcher.clone(), &[id]).await?;
        let object = block_service.store.get(id).await;
        let object =
            object.ok_or_else(|| ContentError::Corrupt(format!("object {id} is unreadable on this server")))?;
        let fragment_count = object.len().div_ceil(block_service.get_max_fragment_length());
        let fragments = object.chunks(object.len().div_ceil(fragment_count));
        let (count, id) = (fragments.len() as u8, block_service.environment.generate_u64());
        let send_fragment = async |(index, bytes): (u8, &[u8])| {
            let permit = block_service.request_uplink(class, bytes.len()).await;
            let (position, bytes) =
                ((count > 1).then_some(FragmentPosition { id, index, count }), object.slice_ref(bytes));
            let request = StoreRequest {
                upload_id: self.upload_id,
                chain: vec![self.target],
                position,
                push: None,
                is_split: false,
                bytes,
            };
            let reply = block_service.send_along_chain(&request).await;
            drop(permit);
            reply
        };
        let reply: StoreReply =
            join_all(Vec::from_iter((0..).zip(fragments).map(send_fragment))).await.into_iter().collect();
        match reply.failures.into_iter().find_map(|failure| failure.error) {
            _ if reply.is_stored => Ok(object.len() as u64),
            Some(error) => Err(ContentError::Storage(error)),
            None => Err(ContentError::Unavailable(format!("server {} does not answer", self.target))),
        }
    }

    /// Ends the protection of the objects at the receiver, whose replica reference covers them now.
    pub fn finish(self) {
        if !self.missing_ids.is_empty() {
            let request = RenewUploadRequest { upload_id: self.upload_id, is_complete: true };
            self.fetcher.block_service.environment.notify([self.target], &request);
        }
    }
}
