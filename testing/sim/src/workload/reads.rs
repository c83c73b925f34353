//! Reads, listings, history and events.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use meshdrive_core::ids::{DirectoryId, FileKey, Version};
use meshdrive_core::interface::{Consistency, VersionInfo};
use meshdrive_metadata::gossip::{ReadPolicy, Visibility};

use super::{Client, Target};
use crate::Services;
use crate::checker::{Checker, ensure};
use crate::random::Distributions;

/// Reads in one operation. Local reads cost little, and a read goes backward only relative to an earlier one.
const READ_COUNT: usize = 6;
/// The last is more than the entries of any directory of the workload.
const PAGE_LENGTHS: [usize; 3] = [1, 2, 100];
/// Directories enter and leave them.
const EVENT_PREFIXES: [&str; 5] = ["", "p/", "p", "q/", "p/r/"];

impl Client {
    async fn run_read<T: Send, F>(&self, read: impl FnOnce(Arc<Services>, Arc<Checker>) -> F) -> Option<T>
    where
        F: Future<Output = Option<T>> + Send + 'static,
    {
        self.cluster.run_on_peer(self.peer, |services| read(services, self.cluster.checker.clone())).await?
    }

    /// Generates the key of a decided log or, before there is one, of a path that is never written.
    pub(super) fn generate_file_key(&self) -> FileKey {
        let file_keys = self.cluster.checker.lock_model().list_file_keys();
        self.cluster.world.generate_sample(&file_keys, 1).pop().unwrap_or(FileKey::from_bytes([0; 32]))
    }

    /// Returns `path` with the version that this peer shows, if any.
    pub async fn read_target(&self, path: &str) -> Target {
        let (target, policy) = (self.create_target(path), ReadPolicy::new(self.generate_consistency(), self.timeout));
        let path = target.path.clone();
        let base = self.run_read(async move |services, checker| {
            let start = checker.lock_model().begin_read(&services.environment, policy);
            let (found, info) = services.namespace.find_version(&path, None, policy).await.ok()?;
            tracing::info!(%path, ?found.file_key, ?policy, info.version, "read");
            checker.check(|model| model.check_read(&services, &start, found.file_key, Some(&found.entry)));
            Some(((found.file_key, info.version, info.etag), info.size))
        });
        let (base, size) = base.await.unzip();
        Target { base, size: size.unwrap_or(0), ..target }
    }

    /// Returns the version of `file_key` that this peer shows, or `None` if the read fails.
    pub async fn read_version(&self, file_key: FileKey, policy: ReadPolicy) -> Option<Version> {
        self.run_read(async move |services, checker| {
            let start = checker.lock_model().begin_read(&services.environment, policy);
            tracing::debug!(?file_key, ?policy, "read begins");
            let entry = services
                .metadata_reader
                .get_entry(file_key, policy)
                .await
                .inspect_err(|error| tracing::info!(%error))
                .ok()?;
            let version = entry.as_ref().map_or(0, |entry| entry.version);
            tracing::info!(?file_key, ?policy, version, "read");
            checker.check(|model| model.check_read(&services, &start, file_key, entry.as_ref()));
            Some(version)
        })
        .await
    }

    /// Reads and verifies the bytes of the version of `file_key` that this peer shows. Returns `None` if that fails.
    pub async fn read_content(&self, file_key: FileKey, consistency: Consistency) -> Option<()> {
        let policy = ReadPolicy::new(consistency, self.timeout);
        self.run_read(async move |services, checker| {
            let start = checker.lock_model().begin_read(&services.environment, policy);
            let version = services.namespace.read_version(file_key, policy).await.ok()?;
            let entry = version.as_ref().map(|version| version.entry.clone());
            checker.check(|model| model.check_read(&services, &start, file_key, entry.as_ref()));
            let Some(version) = version.filter(|version| version.is_file()) else { return Some(()) };
            let info =
                VersionInfo { version: version.entry.version, size: version.manifest.size, ..VersionInfo::default() };
            let (number, reader) = (info.version, services.open_version(version, info, false));
            let read = async { reader.read_range(0..u64::MAX, policy.timeout).await?.try_collect::<Vec<_>>().await };
            let pieces = read.await.inspect_err(|error| tracing::info!(?file_key, number, %error)).ok()?;
            checker.check(|model| model.check_bytes(&services.namespace, file_key, number, &pieces.concat()));
            checker.lock_model().add_delivery(&services.environment, file_key, &entry?);
            Some(())
        })
        .await
    }

    /// Reads every file with `local` consistency.
    pub async fn read_all_files(self) {
        let (file_keys, policy) =
            (self.cluster.checker.lock_model().list_file_keys(), ReadPolicy::new(Consistency::Local, self.timeout));
        join_all(file_keys.into_iter().map(|file_key| self.read_version(file_key, policy))).await;
    }

    pub(super) async fn read_repeatedly(&self) {
        for _ in (0..READ_COUNT).take_while(|_| self.cluster.is_workload_running()) {
            let visibility =
                if self.cluster.world.generate_bool(0.2) { Visibility::Returned } else { Visibility::Newest };
            let policy = ReadPolicy { visibility, ..ReadPolicy::new(self.generate_consistency(), self.timeout) };
            self.read_version(self.generate_file_key(), policy).await;
            self.cluster.sleep_paces(self.cluster.world.generate_choice(&[0.01, 0.5])).await;
        }
    }

    pub(super) async fn list_directory(&self) {
        let (world, directory) = (&self.cluster.world, self.generate_file_key().directory);
        let is_pinning = self.cluster.checker.lock_model().has_pin(self.peer);
        let visibility = if is_pinning && world.generate_bool(0.5) { Visibility::Pinned } else { Visibility::Newest };
        let policy = ReadPolicy { visibility, ..ReadPolicy::new(self.generate_consistency(), self.timeout) };
        let (length, pause) =
            (world.generate_choice(&PAGE_LENGTHS), self.cluster.plan.pace * world.generate_choice(&[0, 1, 4]));
        self.list_pages(directory, policy, length, pause).await;
    }

    /// Lists `directory` in pages of `length` entries, with `pause` between them.
    pub async fn list_pages(&self, directory: DirectoryId, policy: ReadPolicy, length: usize, pause: Duration) {
        self.run_read(async move |services, checker| {
            let start = checker.lock_model().begin_read(&services.environment, policy);
            tracing::info!(?directory, ?policy, length, "listing begins");
            let (mut entries, mut cursor, mut first_cut) = (Vec::new(), None, None);
            loop {
                let page = services.metadata_reader.list_directory(directory, cursor, length, policy).await;
                let page = page.inspect_err(|error| tracing::info!(?directory, %error)).ok()?;
                if !page.entries.is_empty() {
                    let first_cut = first_cut.get_or_insert_with(|| checker.lock_model().capture_cut());
                    checker.check(|model| model.check_snapshot(first_cut, &page.entries));
                }
                entries.extend(page.entries);
                cursor = page.next;
                if cursor.is_none() {
                    break;
                }
                services.environment.sleep(pause).await;
            }
            let versions = entries.iter().map(|listed| (listed.file_key, listed.entry.version, listed.is_available));
            tracing::info!(?directory, ?policy, versions = ?versions.collect::<Vec<_>>(), "listing");
            checker.check(|model| model.check_listing(&services, start, directory, &entries));
            Some(())
        })
        .await;
    }

    /// Reads every version of `file_key` up to the one that this peer shows, and returns their number.
    pub async fn read_history(&self, file_key: FileKey) -> Option<Version> {
        let timeout = self.timeout;
        let newest = self.read_version(file_key, ReadPolicy::new(Consistency::Local, timeout)).await?;
        self.run_read(async move |services, checker| {
            let history = services.consensus.reader.read_past_entries(file_key, 1..=newest, timeout).await.ok()?;
            let (entries, collected_version) = (history.entries, history.collected_version);
            checker.check(|model| {
                model.check_collected(&services.roster.get_roster(), file_key, collected_version)?;
                let is_complete = entries.iter().map(|entry| entry.version).eq(collected_version + 1..=newest);
                ensure!(is_complete, LinearHistory, "the history of {file_key:?} is not versions 1 to {newest}");
                entries.iter().try_for_each(|entry| model.check_decided_entry(file_key, entry))
            });
            Some(newest)
        })
        .await
    }

    /// Like [`Self::watch_events`], for the versions below a prefix.
    pub(super) async fn watch_prefix(&self) {
        let (peer, prefix) = (self.peer, self.prefix.clone() + self.cluster.world.generate_choice(&EVENT_PREFIXES));
        self.run_read(async move |services, checker| {
            let mut events = services.namespace.subscribe_events(&prefix).await.ok()?;
            tracing::info!(prefix, "watch begins");
            let stream = checker.lock_model().begin_stream(peer, Some(prefix.clone()));
            services.environment.spawn(async move {
                while let Some(Ok(event)) = events.next().await {
                    tracing::info!(prefix, %event.path, event.version, "event");
                    checker.check(|model| model.check_selected_event(&stream, &event));
                }
                tracing::info!(prefix, "watch ends");
                checker.add_count("ended streams with a prefix", 1);
            });
            Some(())
        })
        .await;
    }

    /// Opens a stream that stays open until the peer ends it or stops.
    pub async fn watch_events(&self) {
        let (peer, timeout) = (self.peer, self.timeout);
        self.run_read(async move |services, checker| {
            let mut events =
                services.metadata_reader.watch_tree(DirectoryId::ROOT, Visibility::Newest, timeout).await.ok()?;
            tracing::info!("watch begins");
            let stream = checker.lock_model().begin_stream(peer, None);
            services.environment.clone().spawn(async move {
                while let Some((file_key, entry)) = events.next().await {
                    tracing::info!(?file_key, entry.version, "event");
                    checker.check(|model| model.check_event(&services, &stream, file_key, &entry));
                }
                tracing::info!("watch ends");
            });
            Some(())
        })
        .await;
    }
}
