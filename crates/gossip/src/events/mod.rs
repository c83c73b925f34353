//! Turns changes of heads into an ordered stream of exposed versions for each watcher.

mod feed;
mod publisher;

pub(crate) use feed::ChangeFeed;
pub(crate) use publisher::EventPublisher;

/// Most items in each queue between a change and its consumer. A stream that would exceed it ends.
const MAX_BACKLOG: usize = 16_384;
