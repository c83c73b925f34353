//! Reports each version that a read has withheld to the streams, once such a read would get it.
//!
//! A consumer opens a stream and then reads. The record of a withheld version may be older than the stream, and a pin's
//! download changes what a read gets without any record. So the arrival of records alone would leave it uninformed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{MonotonicTime, wait_until};
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::volumes::Scope;
use parking_lot::Mutex;

use super::publisher::{EventPublisher, build_step_policy};
use crate::gossip::change_feed::MAX_BACKLOG;
use crate::gossip::policy::Read;
use crate::gossip::{MetadataReader, ReadPolicy, Visibility};

/// The pause before each check of up to [`VERSIONS_PER_INTERVAL`] versions.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const VERSIONS_PER_INTERVAL: usize = 2048;
/// How long the streams last after more than [`MAX_BACKLOG`] versions were withheld, unless one of those passes earlier.
const OVERFLOW_TIMEOUT: Duration = Duration::from_secs(60);

/// A log, and whether the read may have got a pinned version of it.
type ReadKey = (FileKey, bool);

#[derive(Default)]
struct State {
    versions: BTreeMap<ReadKey, Version>,
    /// When a version was first left out of `versions`.
    overflow_time: Option<MonotonicTime>,
}

#[derive(Default)]
pub(crate) struct WithheldVersions {
    state: Mutex<State>,
    additions: Event,
}

impl MetadataReader {
    /// Notes that `read` has got `shown_version` of `file_key`, or none if that is 0, although `newest_version` is stored.
    pub(crate) fn record_read(&self, file_key: FileKey, [shown_version, newest_version]: [Version; 2], read: Read) {
        if shown_version >= newest_version || read.policy.visibility == Visibility::Peek || !self.feed.has_watchers() {
            return;
        }
        let (mut state, key) = (self.withheld.state.lock(), (file_key, read.permits_pins()));
        if state.versions.len() < MAX_BACKLOG || state.versions.contains_key(&key) {
            let version = state.versions.entry(key).or_default();
            *version = newest_version.max(*version);
        } else {
            state.overflow_time.get_or_insert(self.context.environment.get_time());
        }
        self.withheld.additions.notify(1);
    }

    /// Returns those of `versions` that a read would get now.
    async fn list_released_versions(&self, mut versions: Vec<(ReadKey, Entry)>) -> Vec<(ReadKey, Entry)> {
        let (filter, environment) = (&self.visibility_filter, &self.context.environment);
        for permits_pins in [true, false] {
            let checked = versions.iter().filter(|((_, may_lag), _)| *may_lag || !permits_pins);
            let (keys, entries): (Vec<_>, Vec<_>) = checked.map(|(key, entry)| (*key, (key.0, entry))).unzip();
            let visibility = if permits_pins { Visibility::Pinned } else { Visibility::Peek };
            let read = Read::begin(environment, ReadPolicy { visibility, ..build_step_policy() });
            let blocked_flags = match permits_pins {
                true => filter.list_pin_lags(&entries, read).await,
                false => filter.check_versions(&entries, read).await.iter().map(Result::is_err).collect(),
            };
            let is_blocked = BTreeMap::from_iter(keys.into_iter().zip(blocked_flags));
            versions.retain(|(key, _)| is_blocked.get(key) != Some(&true));
        }
        versions
    }
}

impl EventPublisher {
    pub(super) async fn report_withheld_versions(self: Arc<Self>) {
        let MetadataReader { context, feed, withheld, .. } = &*self.metadata_reader;
        loop {
            let count_versions = || Some(withheld.state.lock().versions.len()).filter(|&count| count > 0);
            let interval_count = wait_until(&withheld.additions, count_versions).await.div_ceil(VERSIONS_PER_INTERVAL);
            context.environment.sleep(CHECK_INTERVAL * interval_count as u32).await;
            let has_released = feed.has_watchers() && self.report_released_versions().await;
            let (mut state, now) = (withheld.state.lock(), context.environment.get_time());
            let is_over = |time| has_released || state.versions.is_empty() || now >= time + OVERFLOW_TIMEOUT;
            if state.overflow_time.is_some_and(is_over) {
                feed.end_streams();
            }
            if !feed.has_watchers() {
                *state = State::default();
            }
        }
    }

    /// Returns whether any version is no longer withheld.
    async fn report_released_versions(self: &Arc<Self>) -> bool {
        let MetadataReader { context, view, withheld, .. } = &*self.metadata_reader;
        let remove_version = |key, version| {
            let versions = &mut withheld.state.lock().versions;
            (versions.get(&key) == Some(&version)).then(|| versions.remove(&key));
        };
        let (versions, mut entries) = (withheld.state.lock().versions.clone(), Vec::new());
        for (key @ (file_key, _), version) in versions {
            match view.intents.read_entry(file_key, version).filter(|_| !context.is_hidden(file_key)) {
                Some(newest) => entries.push((key, version, newest)),
                None => remove_version(key, version),
            }
        }
        let versions = BTreeMap::from_iter(entries.iter().map(|&(key, version, _)| (key, version)));
        let entries = entries.into_iter().map(|(key, _, newest)| (key, newest)).collect();
        let released = self.metadata_reader.list_released_versions(entries).await;
        let mut unpublished = BTreeMap::<Scope, Vec<_>>::new();
        for &(key @ (file_key, _), ref entry) in &released {
            match self.repeat_publication(file_key, entry).await {
                None => continue,
                Some(true) => {}
                Some(false) => unpublished
                    .entry(context.get_scope(file_key.directory))
                    .or_default()
                    .push((file_key, entry.version)),
            }
            remove_version(key, versions[&key]);
        }
        unpublished.into_values().for_each(|versions| self.queue_versions(versions));
        !released.is_empty()
    }
}
