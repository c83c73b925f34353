//! The requests of the data plane. An object travels without its ID: the receiver computes the hash.

use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::content::{Holder, StripeSet, TreeRoot};
use meshdrive_core::environment::{Method, Priority, Request, StorageError};
use meshdrive_core::ids::{BootId, DirectoryId, FileKey, ObjectId, PathHash, PeerId, Signature};
use serde::{Deserialize, Serialize};

use crate::policy::broadcast::PushEdge;
use crate::policy::placement::Placement;
use crate::policy::sources::Origin;
use crate::policy::tracker::{Pattern, Scope};

/// The most object IDs or trees in one request. Receivers ignore the excess.
pub const MAX_REQUEST_ITEMS: usize = 1024;

/// Random identifier of an upload.
pub type UploadId = u64;

macro_rules! define_request {
    ($request:ty, $method:literal, $reply:ty, $get_priority:expr) => {
        impl Request for $request {
            const METHOD: Method = Method($method);
            type Reply = $reply;

            fn get_priority(&self) -> Priority {
                let get_priority: fn(&Self) -> Priority = $get_priority;
                get_priority(self)
            }
        }
    };
}

define_request!(PingRequest, 600, (), |_| Priority::Control);
define_request!(ReceiptRequest, 602, ReceiptReply, |_| Priority::Interactive);
define_request!(FetchRequest, 603, Vec<Bytes>, |request| request.priority);
define_request!(LocateRequest, 604, LocateReply, |_| Priority::Control);
define_request!(ConfirmRequest, 605, ConfirmReply, |_| Priority::Control);
define_request!(PushRequest, 606, (), |request| request.priority);
define_request!(SubscribeRequest, 607, BootId, |_| Priority::Control);
define_request!(AnnounceRequest, 608, (), |_| Priority::Interactive);
define_request!(InterestRequest, 609, (), |_| Priority::Bulk);
define_request!(ProgressRequest, 610, ProgressReply, |_| Priority::Control);

/// Tells a slow peer from a dead or paused one.
#[derive(Serialize, Deserialize)]
pub struct PingRequest;

/// Stores one object of a streamed upload, and passes it along its replication chain.
#[derive(Serialize, Deserialize)]
pub struct StoreRequest {
    pub upload_id: UploadId,
    /// The holders after the receiver.
    pub chain: Vec<PeerId>,
    pub object: Bytes,
}

impl Request for StoreRequest {
    const METHOD: Method = Method(601);
    type Reply = Vec<StoreFailure>;

    fn get_priority(&self) -> Priority {
        Priority::Bulk
    }

    fn get_successor_count(&self) -> Option<u8> {
        Some(self.chain.len() as u8)
    }
}

/// A server of a replication chain that did not store the object.
#[derive(Serialize, Deserialize)]
pub struct StoreFailure {
    pub peer: PeerId,
    /// `None` if the server did not answer.
    pub error: Option<StorageError>,
}

/// Asks a server to sync its share of a tree and to sign a receipt.
#[derive(Serialize, Deserialize)]
pub struct ReceiptRequest {
    pub file_key: FileKey,
    pub root: TreeRoot,
    pub stripes: StripeSet,
    /// Where to fetch missing objects, before the sender is asked.
    pub sources: Placement,
    /// The carrier, and the objects that it is about to push to the receiver.
    pub awaited: Option<(PeerId, Vec<ObjectId>)>,
    /// Where the receiver pushes `objects`.
    pub push: Option<PushPlan>,
    /// The new objects of a small save.
    pub objects: Vec<Bytes>,
}

/// The outcome of a [`ReceiptRequest`].
#[derive(Clone, Serialize, Deserialize)]
pub enum ReceiptReply {
    Signed(Holder, Signature),
    /// The server is still fetching or syncing. The writer asks again.
    InProgress,
    /// The carrier does not answer this server's pings, so the writer's own link is not the cause of its silence.
    CarrierUnresponsive(PeerId),
    StorageFailed(StorageError),
    /// The server could not obtain the objects, for the given reason.
    Unavailable(String),
}

/// A downloader's position at a tracker. A peer waits only for lower tickets, so waits never form a cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ticket {
    /// The downloader fetches from the source, and waits for no neighbour.
    Untracked,
    Tracked {
        tracker: PeerId,
        sequence_number: u64,
    },
}

/// Asks for objects. The reply holds those that the receiver has and that fit in one message.
#[derive(Serialize, Deserialize)]
pub struct FetchRequest {
    pub ids: Vec<ObjectId>,
    pub priority: Priority,
    pub mode: FetchMode,
    /// Further objects for the reply.
    pub subtree: Option<Subtree>,
}

/// The objects below `root` that are not below `known_root`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Subtree {
    pub root: TreeRoot,
    pub known_root: Option<TreeRoot>,
}

/// What the receiver of a [`FetchRequest`] does besides reading its store.
#[derive(Clone, Serialize, Deserialize)]
pub enum FetchMode {
    /// Nothing.
    Stored,
    /// It waits for the objects that it is fetching under a lower ticket.
    Neighbour { scope: Scope, pattern: Pattern, ticket: Ticket },
    /// It fetches missing objects in `scope`.
    Proxy { origin: Origin, scope: Scope, pattern: Pattern, is_page: bool, timeout: Duration },
}

/// Asks why a [`FetchRequest`] has no reply yet.
#[derive(Serialize, Deserialize)]
pub struct ProgressRequest {
    pub ids: Vec<ObjectId>,
    /// How recently bytes must have moved.
    pub period: Duration,
    /// How many more times the request may be passed upstream.
    pub proxy_limit: u8,
}

/// The state of the objects of a [`ProgressRequest`] on its receiver.
#[derive(Serialize, Deserialize)]
pub struct ProgressReply {
    /// Whether it has one of them.
    pub is_stored: bool,
    /// Whether its own fetch of one of them is progressing, or its queue of replies to the sender's slow site.
    pub is_progressing: bool,
}

/// Registers the sender at a tracker as a downloader of `ids`.
#[derive(Serialize, Deserialize)]
pub struct LocateRequest {
    pub file_key: FileKey,
    pub scope: Scope,
    pub pattern: Pattern,
    /// Whether the sender fetches for another peer.
    pub is_proxy: bool,
    /// Whether the objects belong to a running upload from the sender's site.
    pub is_local_upload: bool,
    pub ids: Vec<ObjectId>,
}

/// The sender's position for each object of a [`LocateRequest`].
#[derive(Serialize, Deserialize)]
pub struct LocateReply {
    pub sequence_number: u64,
    pub ancestors: Vec<Vec<PeerId>>,
}

/// Asks which stripes of each tree the receiver holds.
#[derive(Serialize, Deserialize)]
pub struct ConfirmRequest {
    pub trees: Vec<(FileKey, TreeRoot)>,
}

/// The complete stripes of each tree of a [`ConfirmRequest`].
#[derive(Serialize, Deserialize)]
pub struct ConfirmReply {
    pub boot_id: BootId,
    pub stripes: Vec<StripeSet>,
}

/// What the receiver of a small save's objects does besides storing them.
#[derive(Serialize, Deserialize)]
pub struct PushPlan {
    pub origin: Origin,
    /// Whether it also fetches the objects that the tree reuses from its base.
    pub completes_tree: bool,
    /// The transfers that start at the receiver or further down.
    pub edges: Vec<PushEdge>,
}

/// Asks the receiver to push the small saves in `directory` on to the sender's slow site.
#[derive(Serialize, Deserialize)]
pub struct InterestRequest {
    pub directory: DirectoryId,
}

/// Puts the objects of a small save in the receiver's cache, and has it pass them on.
#[derive(Serialize, Deserialize)]
pub struct PushRequest {
    pub priority: Priority,
    pub plan: PushPlan,
    pub objects: Vec<Bytes>,
}

/// Replaces the sender's pinned paths at a server of its site.
#[derive(Serialize, Deserialize)]
pub struct SubscribeRequest {
    pub paths: Vec<PathHash>,
}

/// The role of the receiver of an [`AnnounceRequest`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum AnnounceHop {
    /// It passes the announcement to one server of each site.
    Relay,
    /// It passes the announcement to the peers of its site that pinned the path.
    Site,
    /// It fetches the chunks.
    Subscriber,
}

/// Names chunks of a running upload that have reached their holders.
#[derive(Serialize, Deserialize)]
pub struct AnnounceRequest {
    pub hop: AnnounceHop,
    pub upload_id: UploadId,
    pub file_key: FileKey,
    pub path_hashes: Vec<PathHash>,
    pub placement: Placement,
    pub ids: Vec<ObjectId>,
    /// Whether the upload has ended, saved or abandoned.
    pub is_last: bool,
}
