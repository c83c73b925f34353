//! Spares a slow site the records of the files that it does not use.
//!
//! Each of its servers follows an *upstream server*, a well-connected server, which sends a *notice* of about 35 bytes
//! for each new head. The follower fetches the records that it needs, and *defers* the others until a read asks for
//! them. The upstream server also pushes the records that the follower is likely to need, which only saves time.

mod deferrals;
mod follower;
mod messages;
mod subscriptions;
mod upstream_server;

use meshdrive_core::record::Record;

pub(crate) use self::deferrals::Deferrals;
pub(crate) use self::follower::{Follower, LaptopSubscriptions};
pub(crate) use self::upstream_server::UpstreamServer;

/// Returns whether `record` concerns only the readers of its own directory. Every server needs the others, to know the
/// tree of directories and the outcomes of transactions between them.
fn is_deferrable(record: &Record) -> bool {
    let Some(file_key) = record.get_file_key() else { return false };
    let intent = record.get_intent();
    let has_remote_primary =
        intent.is_some_and(|intent| intent.parent.is_none() && intent.primary.directory != file_key.directory);
    let mut entries = record.list_new_entries().into_iter().chain(&record.entry);
    !has_remote_primary
        && entries.all(|entry| {
            entry.directory_id.is_none()
                && crate::gossip::visibility_filter::iterate_other_parts(entry)
                    .all(|(part_key, _)| part_key.directory == file_key.directory)
        })
}
