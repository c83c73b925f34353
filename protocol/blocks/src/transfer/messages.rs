//! The requests of the data plane. An object travels without its ID: the receiver computes the hash.

use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::codec::{DecodeError, decode_reply, decode_request, share_bytes};
use meshdrive_core::content::{Holder, StripeSet, TreeRoot};
use meshdrive_core::environment::{Method, Priority, Request, StorageError};
use meshdrive_core::ids::{BootId, DirectoryId, FileKey, ObjectId, PathHash, PeerId, Signature};
use serde::{Deserialize, Serialize};

use crate::transfer::policy::broadcast::PushEdge;
use crate::transfer::policy::placement::Placement;
use crate::transfer::policy::sources::Origin;
use crate::transfer::policy::tracker::{Pattern, Scope};

/// The most object IDs or trees in one request. Receivers ignore the excess.
pub const MAX_REQUEST_ITEMS: usize = 1024;

/// Random identifier of an upload.
pub type UploadId = u64;
/// Random identifier of one copy of a save's objects that leaves the writer's site in fragments.
pub type ExportId = u64;
/// The most fragments of an export or an object. The longest export has 133 on the slowest link.
pub const MAX_FRAGMENT_COUNT: usize = 160;
/// The most servers to which one passes a fragment, or that a receiver watches.
pub const MAX_RELAY_COUNT: usize = 32;

macro_rules! define_request {
    ($request:ty, $method:ident, $reply:ty, $get_priority:expr) => {
        impl Request for $request {
            const METHOD: Method = Method::$method;
            type Reply = $reply;

            fn get_priority(&self) -> Priority {
                let get_priority: fn(&Self) -> Priority = $get_priority;
                get_priority(self)
            }
        }
    };
}

define_request!(PingRequest, PING, PingReply, |_| Priority::Control);
define_request!(ReceiptRequest, REQUEST_RECEIPT, ReceiptReply, |_| Priority::Interactive);
define_request!(AwaitReceiptRequest, AWAIT_RECEIPT, ReceiptReply, |_| Priority::Control);
define_request!(FragmentRequest, SEND_FRAGMENT, (), |request| request.priority);
define_request!(RenewUploadRequest, RENEW_UPLOAD, (), |_| Priority::Control);
define_request!(StoreDeltaRequest, STORE_DELTA, (), |_| Priority::Interactive);
define_request!(ListDeltaRequest, LIST_DELTA, Option<Vec<ObjectId>>, |_| Priority::Interactive);
define_request!(LocateRequest, LOCATE_OBJECTS, LocateReply, |_| Priority::Control);
define_request!(ConfirmRequest, CONFIRM_TREES, ConfirmReply, |_| Priority::Control);
define_request!(FindCopiesRequest, FIND_COPIES, Vec<StripeSet>, |_| Priority::Control);
define_request!(PushRequest, PUSH_OBJECTS, (), |request| request.priority);
define_request!(SubscribeRequest, SUBSCRIBE, BootId, |_| Priority::Control);
define_request!(AnnounceRequest, ANNOUNCE_OBJECTS, (), |_| Priority::Interactive);
define_request!(SubscriptionRequest, REGISTER_SUBSCRIPTION, (), |_| Priority::Bulk);
define_request!(ProgressRequest, QUERY_PROGRESS, ProgressReply, |_| Priority::Control);

/// Asks a peer of the sender's site which stripes of each tree it stores, in whatever way.
#[derive(Serialize, Deserialize)]
pub struct FindCopiesRequest {
    pub roots: Vec<TreeRoot>,
    /// Whether a server adds the stripes of the site's other peers.
    pub is_site_search: bool,
}

/// Tells a slow peer from a dead or paused one.
#[derive(Serialize, Deserialize)]
pub struct PingRequest;

#[derive(Serialize, Deserialize)]
pub struct PingReply {
    /// Whether the replier's disk is nearly full, slow or failing.
    pub has_impaired_disk: bool,
}

/// Where a fragment belongs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FragmentPosition {
    /// The same for all fragments of one export, or of one attempt to send an object.
    pub id: ExportId,
    pub index: u8,
    pub count: u8,
}

/// Stores one object of a streamed upload, and passes it along its replication chain.
#[derive(Clone, Serialize, Deserialize)]
pub struct StoreRequest<B = Bytes> {
    pub upload_id: UploadId,
    /// The holders after the receiver.
    pub chain: Vec<PeerId>,
    /// `Some` if `bytes` are only a fragment of the object.
    pub position: Option<FragmentPosition>,
    pub push: Option<StreamPush>,
    /// Whether the last holder at the writer's site sends each other site its own copy, which saves the last one a hop.
    pub is_split: bool,
    pub bytes: B,
}

/// Has holders push a streamed object to the sites that read large files in its directory.
#[derive(Clone, Serialize, Deserialize)]
pub struct StreamPush {
    pub file_key: FileKey,
    /// The object's whole replication chain.
    pub holders: Vec<PeerId>,
}

impl Request for StoreRequest {
    const METHOD: Method = Method::STORE_OBJECT;
    type Reply = StoreReply;

    fn get_priority(&self) -> Priority {
        Priority::Bulk
    }

    fn get_successor_count(&self) -> Option<u8> {
        Some(self.chain.len() as u8)
    }

    fn decode_request(payload: &Bytes) -> Result<Self, DecodeError> {
        let StoreRequest::<&[u8]> { upload_id, chain, position, push, is_split, bytes } = decode_request(payload)?;
        Ok(Self { upload_id, chain, position, push, is_split, bytes: share_bytes(payload, bytes) })
    }
}

/// What the servers of a replication chain did with a [`StoreRequest`].
#[derive(Default, Serialize, Deserialize)]
pub struct StoreReply {
    /// Whether one of them has the whole object now.
    pub is_stored: bool,
    pub failures: Vec<StoreFailure>,
}

impl FromIterator<Self> for StoreReply {
    fn from_iter<I: IntoIterator<Item = Self>>(replies: I) -> Self {
        replies.into_iter().fold(Self::default(), |mut sum, reply| {
            sum.is_stored |= reply.is_stored;
            sum.failures.extend(reply.failures);
            sum
        })
    }
}

/// A server of a replication chain that did not store the object.
#[derive(Serialize, Deserialize)]
pub struct StoreFailure {
    pub peer: PeerId,
    /// `None` if the server did not answer.
    pub error: Option<StorageError>,
}

/// Tells a server that an upload of which it may have objects is still running, or has its receipts.
#[derive(Serialize, Deserialize)]
pub struct RenewUploadRequest {
    pub upload_id: UploadId,
    /// Whether replica references cover the objects now, so that their protection ends.
    pub is_complete: bool,
}

/// Asks a server to sync its share of a tree and to sign a receipt.
#[derive(Serialize, Deserialize)]
pub struct ReceiptRequest {
    pub file_key: FileKey,
    pub root: TreeRoot,
    pub stripes: StripeSet,
    /// Where to fetch missing objects, before the sender is asked.
    pub sources: Placement,
    /// The export that brings the new objects, if they are not in `objects`.
    pub awaited: Option<AwaitedExport>,
    /// The objects that are still on their way along replication chains. The receiver waits for them.
    pub streamed_ids: Vec<ObjectId>,
    /// Where the receiver pushes the new objects.
    pub push: Option<PushPlan>,
    /// The new objects of a small save.
    pub objects: Vec<Bytes>,
}

/// Asks a holder for the receipt that it gives to `writer`, whose [`ReceiptRequest`] may arrive later.
#[derive(Serialize, Deserialize)]
pub struct AwaitReceiptRequest {
    pub file_key: FileKey,
    pub root: TreeRoot,
    pub stripes: StripeSet,
    pub sources: Placement,
    pub writer: PeerId,
}

/// An export whose fragments are on their way.
#[derive(Serialize, Deserialize)]
pub struct AwaitedExport {
    pub id: ExportId,
    /// The relays that the receiver reports if they stop answering.
    pub relays: Vec<PeerId>,
}

/// One part of the encoded list of a save's new objects.
#[derive(Serialize, Deserialize)]
pub struct FragmentRequest {
    pub position: FragmentPosition,
    pub priority: Priority,
    /// The servers to which the receiver relays the fragment.
    pub receivers: Vec<PeerId>,
    pub push: Option<FragmentPush>,
    pub bytes: Bytes,
}

/// The push of a long export, whose fragments go on to the sites without a holder while they arrive.
#[derive(Clone, Serialize, Deserialize)]
pub struct FragmentPush {
    /// The servers to which the relay pushes the fragment. It is empty in the requests that they receive.
    pub gateways: Vec<PeerId>,
    /// What each of them does once it has all fragments.
    pub plan: PushPlan,
}

/// The outcome of a [`ReceiptRequest`].
#[derive(Clone, Serialize, Deserialize)]
pub enum ReceiptReply {
    Signed(Holder, Signature),
    /// The server is still fetching or syncing. The writer asks again.
    InProgress,
    /// A relay does not answer this server's pings, so the writer's own link is not the cause of its silence.
    RelayUnresponsive(PeerId),
    StorageFailed(StorageError),
    /// The server could not obtain the objects, for the given reason.
    Unavailable(String),
}

/// Gives an acceptor the objects that the tree `root` of a fast proposal has and its predecessor lacks.
#[derive(Serialize, Deserialize)]
pub struct StoreDeltaRequest {
    pub file_key: FileKey,
    pub root: TreeRoot,
    pub objects: Vec<Bytes>,
}

/// Asks for the IDs of the objects of a [`StoreDeltaRequest`] that the receiver has sent or received.
#[derive(Serialize, Deserialize)]
pub struct ListDeltaRequest {
    pub file_key: FileKey,
    pub root: TreeRoot,
}

/// A downloader's position at a tracker. A peer waits for no higher ticket, so waits never form a cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ticket {
    /// The downloader fetches from the source, and waits for no neighbor.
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

impl Request for FetchRequest {
    const METHOD: Method = Method::FETCH_OBJECTS;
    type Reply = Vec<Bytes>;

    fn get_priority(&self) -> Priority {
        self.priority
    }

    fn decode_reply(payload: &Bytes) -> Result<Vec<Bytes>, DecodeError> {
        // The codec bounds the memory of the slices, and each becomes twice as large.
        Ok(decode_reply::<Vec<&[u8]>>(payload)?.into_iter().map(|object| share_bytes(payload, object)).collect())
    }
}

/// The objects below `root` that are not below `known_root`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Subtree {
    pub root: TreeRoot,
    pub known_root: Option<TreeRoot>,
    /// Whether the reader needs most of the tree, so that the reply may be as long as an inline upload.
    pub is_whole_read: bool,
}

/// What the receiver of a [`FetchRequest`] does besides reading its store.
#[derive(Clone, Serialize, Deserialize)]
pub enum FetchMode {
    /// Nothing.
    Stored,
    /// It waits for the objects that it is fetching under a ticket that is not higher.
    Neighbor { scope: Scope, pattern: Pattern, ticket: Ticket },
    /// It fetches missing objects in `scope`.
    Proxy {
        origin: Origin,
        scope: Scope,
        pattern: Pattern,
        is_small_read: bool,
        is_page: bool,
        is_whole_read: bool,
        timeout: Duration,
    },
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
    /// Whether the objects belong to a running upload that also uses the uplinks of their source.
    pub is_beside_upload: bool,
    /// The sender's unfinished bulk requests from other peers.
    pub load: u32,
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
    /// For each tree, the further stripes in which it has no chunk. They need no holder.
    pub empty_stripes: Vec<StripeSet>,
}

/// What the receiver of a small save's objects does besides storing them.
#[derive(Clone, Serialize, Deserialize)]
pub struct PushPlan {
    pub origin: Origin,
    /// Whether it also fetches the objects that the tree reuses from its base.
    pub completes_tree: bool,
    /// The transfers that start at the receiver or further down.
    pub edges: Vec<PushEdge>,
}

/// Asks the receiver to push saves in `directory` on to the sender's site: small ones to a slow site, and streamed ones to
/// a well-connected site.
#[derive(Serialize, Deserialize)]
pub struct SubscriptionRequest {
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
    /// The bytes of the whole upload, if its client has declared them.
    pub length: Option<u64>,
    /// Whether the upload has ended, saved or abandoned.
    pub is_last: bool,
}
