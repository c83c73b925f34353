//! Fetches a long sequence of objects in order, in groups, within a flow-control window.

use std::ops::Range;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use meshdrive_core::content_tree::ContentError;

use super::fetcher::{Fetcher, SizedObject};
use crate::transfer::BlockService;
use crate::transfer::messages::MAX_REQUEST_ITEMS;
use crate::transfer::policy::window::Window;

/// The most requested bytes of one download. Most of them wait upstream, but all reach this peer's memory if its disk stalls.
const MAX_WINDOW_BYTES: u64 = 128 << 20;
/// If the network is faster than the disk, requested objects do pile up here. The window shrinks to keep them below this.
const MAX_UNWRITTEN_BYTES: u64 = 32 << 20;
/// A group shares one request to the tracker. Several groups are in flight, so that the window drains smoothly.
const GROUPS_PER_WINDOW: u64 = 4;
/// The most full chunks in a group. Each group also reports the load of the uplink to the tracker.
const MAX_GROUP_CHUNKS: u64 = 4;

struct FinishedGroup {
    indexes: Range<usize>,
    length: u64,
}

/// The groups in flight of one download.
pub struct Pipeline<'a> {
    block_service: &'a BlockService,
    window: Window,
    /// The bytes in flight that the disk keeps up with.
    disk_window_bytes: u64,
    max_group_bytes: u64,
    started_count: usize,
    groups: FuturesUnordered<BoxFuture<'static, Result<FinishedGroup, ContentError>>>,
}

impl<'a> Pipeline<'a> {
    /// Creates an empty pipeline.
    pub fn new(block_service: &'a BlockService) -> Self {
        let topology = block_service.get_topology();
        Self {
            block_service,
            window: Window::new(&topology, MAX_WINDOW_BYTES),
            disk_window_bytes: MAX_WINDOW_BYTES,
            max_group_bytes: MAX_GROUP_CHUNKS * u64::from(topology.roster.chunk_size),
            started_count: 0,
            groups: FuturesUnordered::new(),
        }
    }

    /// Returns whether no group is in flight.
    pub fn is_idle(&self) -> bool {
        self.groups.is_empty()
    }

    /// Starts to fetch as long a prefix of `objects` as the window admits, and returns its length.
    pub fn start_objects(&mut self, fetcher: &Fetcher, objects: &[SizedObject]) -> usize {
        let mut remaining = objects.iter();
        while self.window.has_capacity()
            && self.window.get_in_flight_bytes() < self.disk_window_bytes
            && remaining.len() > 0
        {
            let max_length = (self.window.get_size() / GROUPS_PER_WINDOW).min(self.max_group_bytes);
            let (mut group, mut length) = (Vec::new(), 0);
            while length < max_length
                && group.len() < MAX_REQUEST_ITEMS
                && let Some(&object) = remaining.next()
            {
                length += u64::from(object.size);
                group.push(object);
            }
            let indexes = self.started_count..self.started_count + group.len();
            self.started_count = indexes.end;
            self.window.record_start(length);
            let fetcher = fetcher.clone();
            self.groups.push(Box::pin(async move {
                fetcher.fetch_group(group).await.map(|()| FinishedGroup { indexes, length })
            }));
        }
        objects.len() - remaining.len()
    }

    /// Waits for a group and returns its indexes among all started objects, or `None` if the pipeline is idle.
    pub async fn wait_for_group(&mut self) -> Result<Option<Range<usize>>, ContentError> {
        let Some(group) = self.groups.next().await.transpose()? else { return Ok(None) };
        self.window.record_completion(group.length, self.block_service.environment.get_time());
        let unwritten_bytes = self.block_service.store.get_unwritten_bytes();
        self.disk_window_bytes = if unwritten_bytes > MAX_UNWRITTEN_BYTES {
            self.window.get_in_flight_bytes().saturating_sub(unwritten_bytes) + MAX_UNWRITTEN_BYTES
        } else {
            self.disk_window_bytes + group.length
        };
        Ok(Some(group.indexes))
    }
}

impl Fetcher {
    /// Stores all of `objects`, and calls `on_progress` with the index of each one that has arrived.
    pub async fn fetch_all(
        &self,
        mut objects: &[SizedObject],
        on_progress: &(dyn Fn(usize) + Send + Sync),
    ) -> Result<(), ContentError> {
        let mut pipeline = Pipeline::new(&self.block_service);
        self.record_progress();
        loop {
            objects = &objects[pipeline.start_objects(self, objects)..];
            match pipeline.wait_for_group().await? {
                Some(indexes) => indexes.for_each(on_progress),
                None => return Ok(()),
            }
        }
    }
}
