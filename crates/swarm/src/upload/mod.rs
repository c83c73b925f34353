//! The writer's side of a save.
//!
//! An upload starts *inline*: its objects stay in memory and travel inside the requests for receipts. Once it
//! outgrows one message it is *streamed*: each object leaves at once, along its stripe's replication chain.

mod announce;
mod delivery;
mod receipts;
mod stream;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use meshdrive_content::{ContentError, ObjectSink, Tree, list_children};
use meshdrive_core::content::{Content, TreeRoot};
use meshdrive_core::ids::{FileKey, PathHash, PeerId, Signature};
use meshdrive_store::Protection;
use parking_lot::Mutex;

use self::delivery::DeliveryLog;
use self::receipts::ReceiptCollector;
use self::stream::UploadStream;
use crate::policy::MAX_MESSAGE_BYTES;
use crate::service::Swarm;

/// The pause before servers that failed are tried again, when no others are left.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// What is known about a save before its first byte.
#[derive(Clone, Debug)]
pub struct UploadOptions {
    /// The log that will name the content.
    pub file_key: FileKey,
    /// The peer whose client saves, if it is not this peer. The author is never a holder.
    pub author: Option<PeerId>,
    /// The hashes of the path and its ancestors, which select the pinned peers that prefetch the chunks.
    pub path_hashes: Vec<PathHash>,
    /// The probable base version, if its chunks will be reused. Its holders are kept.
    pub base: Option<Content>,
    /// The length of the new bytes.
    pub length: Option<u64>,
    /// The longest wait without progress.
    pub timeout: Duration,
}

enum Mode {
    Inline { objects: HashMap<TreeRoot, Bytes>, length: usize },
    Streamed(Arc<UploadStream>),
}

/// The content of one save on its way to the holders. Dropping it ends the upload.
pub struct Upload {
    swarm: Arc<Swarm>,
    options: UploadOptions,
    protection: Protection,
    mode: Mutex<Mode>,
    deliveries: Mutex<DeliveryLog>,
}

impl Swarm {
    /// Begins the upload of one save's content.
    pub fn begin_upload(self: &Arc<Self>, options: UploadOptions) -> Upload {
        Upload {
            swarm: self.clone(),
            options,
            protection: self.store.protect([]),
            mode: Mutex::new(Mode::Inline { objects: HashMap::new(), length: 0 }),
            deliveries: Mutex::default(),
        }
    }
}

#[async_trait]
impl ObjectSink for Upload {
    async fn put_object(&self, object: TreeRoot, bytes: Bytes) -> Result<(), ContentError> {
        self.protection.add(object.id);
        self.swarm.store.put(object.id, bytes.clone()).await.map_err(ContentError::Storage)?;
        match self.add_object(object, bytes)? {
            Some(stream) => stream.wait_for_capacity().await,
            None => Ok(()),
        }
    }
}

impl Upload {
    /// Returns holders that have synced all of `tree`, and their receipts in the same order.
    ///
    /// Holders fetch the objects that this upload did not add from the holders of `base`. Calls may be repeated, and
    /// may run concurrently with other trees.
    pub async fn collect_receipts(
        &self,
        tree: &Tree,
        base: Option<&Content>,
    ) -> Result<(Content, Vec<Signature>), ContentError> {
        let (stream, objects) = match &*self.mode.lock() {
            Mode::Inline { objects, .. } => (None, select_reachable(objects, tree.root)?),
            Mode::Streamed(stream) => (Some(stream.clone()), Vec::new()),
        };
        let placement = match stream {
            Some(stream) => Some(stream.flush().await?),
            None => None,
        };
        ReceiptCollector::new(self, tree, base, placement, objects).collect().await
    }

    /// Waits until a streamed upload has reached its holders. Returns how long this site's uplink then still needs,
    /// at least, for the objects that travel with the requests for receipts.
    pub async fn wait_for_stream(&self) -> Duration {
        let stream = match &*self.mode.lock() {
            Mode::Streamed(stream) => stream.clone(),
            Mode::Inline { length, .. } => {
                let topology = self.swarm.get_topology();
                let upload_rate = topology.get_link_class(topology.local_peer).get_upload_rate();
                return Duration::from_secs_f64(*length as f64 / upload_rate as f64);
            }
        };
        // The collection of the receipts reports an error.
        stream.flush().await.ok();
        Duration::ZERO
    }

    /// Buffers or sends `object`. Returns the stream if the upload is streamed.
    fn add_object(&self, object: TreeRoot, bytes: Bytes) -> Result<Option<Arc<UploadStream>>, ContentError> {
        let mut mode = self.mode.lock();
        let stream = match &mut *mode {
            Mode::Streamed(stream) => stream.clone(),
            Mode::Inline { objects, length } => {
                *length += bytes.len();
                if self.options.length.unwrap_or(0).max(*length as u64) <= MAX_MESSAGE_BYTES as u64 {
                    objects.insert(object, bytes);
                    return Ok(None);
                }
                let stream = UploadStream::start(&self.swarm, &self.options)?;
                objects.drain().for_each(|(object, bytes)| stream.send_object(object, bytes));
                *mode = Mode::Streamed(stream.clone());
                stream
            }
        };
        stream.send_object(object, bytes);
        Ok(Some(stream))
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Mode::Streamed(stream) = self.mode.get_mut() {
            stream.close();
        }
    }
}

/// Returns those of `objects` that belong to the tree `root`. The others are pages of earlier attempts.
fn select_reachable(
    objects: &HashMap<TreeRoot, Bytes>,
    root: TreeRoot,
) -> Result<Vec<(TreeRoot, Bytes)>, ContentError> {
    let (mut reachable, mut stack) = (Vec::new(), vec![root]);
    while let Some(object) = stack.pop() {
        if let Some(bytes) = objects.get(&object) {
            if object.height > 0 {
                stack.extend(list_children(bytes)?);
            }
            reachable.push((object, bytes.clone()));
        }
    }
    Ok(reachable)
}
