//! Subscribers that record the event streams of some peers.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::workload::{RETRY_INTERVAL, Workload};
use crate::client::{ClientError, Version};
use crate::record::{Call, ConflictCopy, Entry, EventStream, Reply, Request, Timestamp};

/// After the last write, a stream that lacks a version is closed once it has been silent for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Watchers {
    tasks: JoinSet<()>,
    stop_sender: watch::Sender<()>,
}

impl Watchers {
    /// Subscribes on one peer in `stride`, and again whenever a stream ends.
    pub fn spawn(workload: &Arc<Workload>, stride: usize) -> Self {
        let (stop_sender, stop_receiver) = watch::channel(());
        let indexes = (0..workload.deployment.endpoints.len()).step_by(stride);
        let tasks = indexes.map(|index| record_streams(workload.clone(), index, stop_receiver.clone())).collect();
        Self { tasks, stop_sender }
    }

    /// Waits until each open stream has the newest known versions or is silent, and closes it.
    pub async fn drain_streams(self) {
        drop(self.stop_sender);
        self.tasks.join_all().await;
    }
}

async fn record_streams(workload: Arc<Workload>, endpoint_index: usize, mut stop_receiver: watch::Receiver<()>) {
    let (endpoint, prefix) = (&workload.deployment.endpoints[endpoint_index], &workload.recorder.run_name);
    loop {
        let subscription = tokio::select! {
            biased;
            _ = stop_receiver.changed() => return,
            subscription = endpoint.client.watch_events(prefix) => subscription,
        };
        if let Ok(events) = subscription {
            let start = Timestamp::now();
            let mut watcher =
                Watcher { workload: &workload, peer: &endpoint.name, events, newest_versions: HashMap::new() };
            let error = watcher.record_until_stopped(&mut stop_receiver).await.err().map(|error| format!("{error:#}"));
            let (peer, prefix) = (endpoint.name.clone(), prefix.clone());
            let stream = EventStream { start, end: Timestamp::now(), peer, prefix, error };
            workload.recorder.append_entry(&Entry::EventStream(stream));
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// One open stream.
struct Watcher<'a> {
    workload: &'a Workload,
    peer: &'a str,
    events: BoxStream<'static, Result<Version, ClientError>>,
    /// By path, the version of the last event.
    newest_versions: HashMap<String, u64>,
}

impl Watcher<'_> {
    /// Fails if the stream ends before the test closes it.
    async fn record_until_stopped(&mut self, stop_receiver: &mut watch::Receiver<()>) -> Result<()> {
        loop {
            tokio::select! {
                _ = stop_receiver.changed() => break,
                result = self.record_event() => result?,
            }
        }
        let recorder = &self.workload.recorder;
        let files = recorder.list_known_files().into_iter().filter(|(path, _)| path.starts_with(&recorder.run_name));
        ensure!(self.workload.is_active(self.peer), "the peer was removed");
        for (path, file) in files {
            while self.newest_versions.get(&path).copied().unwrap_or(0) < file.version {
                let Ok(result) = timeout(SILENCE_TIMEOUT, self.record_event()).await else { return Ok(()) };
                result?;
            }
        }
        Ok(())
    }

    async fn record_event(&mut self) -> Result<()> {
        let version = self.events.next().await.context("the peer closed the stream")??;
        if let Some(copy) = ConflictCopy::from_name(&version.path, version.size) {
            self.workload.recorder.append_entry(&Entry::ConflictCopy(copy));
        } else if version.kind != "directory" {
            self.newest_versions.insert(version.path.clone(), version.version);
            let (now, reply) = (Timestamp::now(), Reply::Versions(vec![version]));
            let call = Call { start: now, end: now, peer: self.peer.to_owned(), request: Request::ReceiveEvent, reply };
            self.workload.recorder.append_entry(&Entry::Call(call));
        }
        Ok(())
    }
}
