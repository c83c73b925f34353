//! The messages from a follower to its upstream server.

use std::collections::BTreeMap;

use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{BootId, PeerId, ShardId, Slot, Version};
use meshdrive_core::record::{LogId, Record};
use serde::{Deserialize, Serialize};

use super::subscriptions::Scope;

/// Most notices in one reply: about 36 KB, or 0.1 s of the slowest link.
pub(super) const MAX_REPLY_NOTICES: usize = 1024;

/// Says that the upstream server has a new head.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Notice {
    pub log: LogId,
    pub slot: Slot,
    /// The version of the head's entry, or `None` if the head must not be deferred.
    pub version: Option<Version>,
}

impl Notice {
    pub fn new(head: &Record, may_defer: bool) -> Self {
        Self { log: head.log, slot: head.slot, version: may_defer.then(|| head.get_version()) }
    }
}

/// A position in the notices of one start of an upstream server.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct NoticeCursor {
    pub boot_id: BootId,
    pub notice_count: u64,
}

/// Asks for the notices after the cursor that is listed for the receiver.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadNotices(pub BTreeMap<PeerId, NoticeCursor>);

#[derive(Serialize, Deserialize)]
pub(super) struct NoticesReply {
    /// `None` if the upstream server does not have the requested cursor. The follower then compares all heads.
    pub notices: Option<Vec<Notice>>,
    pub cursor: NoticeCursor,
    /// The number of the upstream server's heads if `notices` is `None`, and otherwise 0.
    pub head_count: u64,
}

impl Request for ReadNotices {
    const METHOD: Method = Method::READ_NOTICES;
    /// `None` while the upstream server is catching up.
    type Reply = Option<NoticesReply>;
}

/// Asks for a notice of each head of `shard` that follows `after`, in an order that all servers share.
#[derive(Serialize, Deserialize)]
pub(super) struct ListNotices {
    pub shard: ShardId,
    pub after: Option<LogId>,
}

impl Request for ListNotices {
    const METHOD: Method = Method::LIST_NOTICES;
    /// Fewer than [`MAX_REPLY_NOTICES`] only at the end of the shard.
    type Reply = Vec<Notice>;
}

/// Asks for pushes of the records in `scopes`, beginning with those after `cursor`. Without any scope, it ends all pushes.
#[derive(Serialize, Deserialize)]
pub(super) struct AddSubscriptions {
    pub scopes: Vec<Scope>,
    pub cursor: Option<NoticeCursor>,
}

impl Request for AddSubscriptions {
    const METHOD: Method = Method::ADD_SUBSCRIPTIONS;
    type Reply = ();
}

/// Asks for a quorum sync that begins after this request.
#[derive(Serialize, Deserialize)]
pub(super) struct SyncForFollower;

#[derive(Serialize, Deserialize)]
pub(super) struct SyncReply {
    pub unsynced_shards: Vec<ShardId>,
    /// Follows the notices of all heads of the sync.
    pub cursor: NoticeCursor,
}

impl Request for SyncForFollower {
    const METHOD: Method = Method::SYNC_FOR_FOLLOWER;
    type Reply = Option<SyncReply>;
}
