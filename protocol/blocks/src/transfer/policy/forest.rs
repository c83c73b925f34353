//! Arranges the downloaders of a long transfer in one binary tree for each object.
//!
//! A tree's inner nodes are the downloaders with the fewest unanswered requests. So the roles rotate, and each peer
//! forwards as much as its uplink allows, without anyone knowing its rate. A tree has only peers that have asked for its
//! object, so the tracker waits briefly for those that asked for the previous ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use hashlink::LruCache;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{ObjectId, PeerId};

use super::tracker::MAX_ANCESTORS;

/// Objects of one file that are tracked at once.
const MAX_TREES: usize = 8192;
/// A tree waits this long after a new downloader's first request, because others often start at the same time.
const JOIN_DELAY: Duration = Duration::from_millis(50);
/// The longest wait for other downloaders. One that is later is not waited for until it has caught up.
const MAX_GATHERING_TIME: Duration = Duration::from_millis(700);
/// A tree does not wait for a downloader that is this many trees ahead or behind.
const MAX_TREE_DISTANCE: u64 = 64;
/// Smaller differences between loads are noise.
const LOAD_RESOLUTION: u32 = 4;
/// After this long without a request, a downloader may be offline or have evicted its objects.
const MEMBER_LIFETIME: Duration = Duration::from_secs(600);

/// Identifies those who ask for each object once between them: a peer on the LAN, and a site on the WAN.
pub type ReceiverId = u32;

/// One request for positions.
#[derive(Clone, Copy)]
pub struct Downloader {
    pub peer: PeerId,
    pub receiver: ReceiverId,
    /// Its unanswered bulk requests from other peers, or `None` if no downloader may be directed to it.
    pub load: Option<u32>,
    /// The number of downloaders that fetch from the source itself.
    pub root_count: usize,
}

/// The state of a downloader's position in one tree.
pub enum Position {
    /// Its parent and the parent's nearest ancestors. None means that it fetches from the source.
    Assigned(Vec<PeerId>),
    /// It asks again after this event, or at this time.
    Pending(Arc<Event>, MonotonicTime),
}

struct Member {
    /// The reported load, plus the children that it has been assigned since.
    load: Option<u32>,
    /// All children so far. It decides between similar loads.
    child_count: u64,
    request_time: MonotonicTime,
}

#[derive(Default)]
struct Receiver {
    /// The highest sequence number among the trees that it has asked for.
    latest_tree: u64,
    /// Whether it keeps pace with others, so that trees wait for it.
    is_expected: bool,
}

struct Node {
    peer: PeerId,
    receiver: ReceiverId,
    /// The index of an earlier node.
    parent: Option<u32>,
}

#[derive(Default)]
struct Tree {
    sequence_number: u64,
    nodes: Vec<Node>,
    /// The nodes from this index on have no position yet.
    assigned_count: usize,
    /// When the first of those has asked.
    gathering_start: MonotonicTime,
    last_request_time: MonotonicTime,
    changes: Arc<Event>,
}

/// The downloaders of one file in one scope. Losing this state costs only bandwidth.
pub struct Forest {
    members: BTreeMap<PeerId, Member>,
    receivers: BTreeMap<ReceiverId, Receiver>,
    trees: LruCache<ObjectId, Tree>,
    tree_count: u64,
    /// No position is assigned before this time, unless its tree has waited for too long.
    settling_time: MonotonicTime,
}

impl Default for Forest {
    fn default() -> Self {
        let (members, receivers, tree_count, settling_time) = Default::default();
        Self { members, receivers, trees: LruCache::new(MAX_TREES), tree_count, settling_time }
    }
}

impl Forest {
    /// Records that `downloader` fetches `ids`.
    pub fn register_downloader(&mut self, downloader: Downloader, ids: &[ObjectId], now: MonotonicTime) {
        let Downloader { peer, receiver, load, .. } = downloader;
        let is_alone = self.receivers.keys().all(|&other| other == receiver);
        let child_count = self.members.get(&peer).map_or(0, |member| member.child_count);
        let previous = self.members.insert(peer, Member { load, child_count, request_time: now });
        if !is_alone && previous.is_none_or(|member| member.request_time + MEMBER_LIFETIME < now) {
            self.settling_time = now + JOIN_DELAY;
        }
        for &id in ids {
            let tree = self.trees.entry(id).or_insert_with(|| {
                self.tree_count += 1;
                Tree { sequence_number: self.tree_count, ..Tree::default() }
            });
            let state = self.receivers.entry(receiver).or_default();
            state.latest_tree = state.latest_tree.max(tree.sequence_number);
            // Two receivers keep pace with each other if they ask for an object at about the same time.
            if let Some(other) = tree.nodes.last().filter(|other| other.receiver != receiver)
                && now < tree.last_request_time + MAX_GATHERING_TIME / 2
            {
                state.is_expected = true;
                self.receivers.entry(other.receiver).or_default().is_expected = true;
            }
            tree.add_node(Node { peer, receiver, parent: None }, now);
        }
    }

    /// Returns the position of the registered `downloader` in the tree of `id`.
    pub fn find_position(&mut self, downloader: Downloader, id: ObjectId, now: MonotonicTime) -> Position {
        let Some(tree) = self.trees.get_mut(&id) else { return Position::Assigned(Vec::new()) };
        let find_index = |tree: &Tree| tree.nodes.iter().position(|node| node.peer == downloader.peer);
        if find_index(tree).is_some_and(|index| index >= tree.assigned_count) {
            let deadline = tree.gathering_start + MAX_GATHERING_TIME;
            if now < self.settling_time.min(deadline) {
                return Position::Pending(tree.changes.clone(), self.settling_time.min(deadline));
            }
            if self.receivers[&tree.nodes[tree.assigned_count].receiver].is_expected {
                for (_, receiver) in self.receivers.iter_mut().filter(|(id, receiver)| tree.is_awaiting(**id, receiver))
                {
                    if now < deadline {
                        return Position::Pending(tree.changes.clone(), deadline);
                    }
                    receiver.is_expected = false;
                }
            }
            tree.assign_positions(&mut self.members, downloader.root_count, now);
        }
        let get_parent = |&index: &usize| tree.nodes[index].parent.map(|parent| parent as usize);
        let ancestors = std::iter::successors(find_index(tree), get_parent).skip(1).take(MAX_ANCESTORS);
        Position::Assigned(ancestors.map(|index| tree.nodes[index].peer).collect())
    }
}

impl Tree {
    /// A peer that asks again keeps its position, because its descendants may be waiting for it.
    fn add_node(&mut self, node: Node, now: MonotonicTime) {
        if self.nodes.iter().all(|other| other.peer != node.peer) {
            if self.assigned_count == self.nodes.len() {
                self.gathering_start = now;
            }
            self.nodes.push(node);
            self.last_request_time = now;
        }
    }

    fn is_awaiting(&self, id: ReceiverId, receiver: &Receiver) -> bool {
        receiver.is_expected
            && receiver.latest_tree.abs_diff(self.sequence_number) < MAX_TREE_DISTANCE
            && self.nodes.iter().rev().all(|node| node.receiver != id)
    }

    /// Lays the new nodes out as a heap, in order of load. Its roots go below the source or the least loaded older node.
    fn assign_positions(&mut self, members: &mut BTreeMap<PeerId, Member>, root_count: usize, now: MonotonicTime) {
        let get_load = |members: &BTreeMap<PeerId, Member>, node: &Node| {
            let member = members.get(&node.peer).filter(|member| now < member.request_time + MEMBER_LIFETIME)?;
            Some((member.load? / LOAD_RESOLUTION, member.child_count))
        };
        let start = self.assigned_count;
        self.nodes[start..].sort_by_cached_key(|node| get_load(members, node).unwrap_or((u32::MAX, u64::MAX)));
        let count_forwarders = |nodes: &[Node]| nodes.iter().filter(|node| get_load(members, node).is_some()).count();
        let (forwarder_count, heap_length) = (count_forwarders(&self.nodes), count_forwarders(&self.nodes[start..]));
        let old_root_count = self.nodes[..start].iter().filter(|node| node.parent.is_none()).count();
        let free_root_count = root_count.saturating_sub(old_root_count);
        let mut edge_count = start - old_root_count;
        for index in start..self.nodes.len() {
            let find_least_loaded = || {
                let loads = (0..index).rev().filter_map(|other| Some((get_load(members, &self.nodes[other])?, other)));
                loads.min_by_key(|&(load, _)| load).map(|(_, other)| other)
            };
            let parent = match index - start {
                // Together the forwarders send no more copies than they receive.
                offset if offset >= heap_length => find_least_loaded().filter(|_| edge_count < forwarder_count),
                offset if offset < free_root_count => None,
                0 => find_least_loaded(),
                offset => Some(start + (offset - free_root_count.max(1)) / 2),
            };
            self.nodes[index].parent = parent.map(|parent| parent as u32);
            if let Some(member) = parent.and_then(|parent| members.get_mut(&self.nodes[parent].peer)) {
                member.load = member.load.map(|load| load.saturating_add(1));
                member.child_count += 1;
                edge_count += 1;
            }
        }
        self.assigned_count = self.nodes.len();
        self.changes.notify(usize::MAX);
    }
}
