//! The final audit. It only makes and records calls; the checker judges them.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::additional::AdditionalWorkloads;
use super::events::Watchers;
use super::injector::Injector;
use super::workload::{RETRY_INTERVAL, Workload};
use super::{FaultOptions, WorkloadKind, large_files, pins, webdav};
use crate::check::list_expired_versions;
use crate::client::Method;
use crate::deployment::Endpoint;
use crate::load::{Recorder, WriteKind};
use crate::record::{Entry, ReadMode, ReadPart, Reply, Request, Timestamp, split_path};
use crate::retry_until_ok;
use crate::wan::LinkClass;

/// How long peers get to become ready after the load, which includes a restart from outside.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// The audit stops retrying once no call has succeeded for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_ATTEMPTS: usize = 60;
/// Covers a record's lifetime, and the checkpoints after it.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(180);
const CONCURRENCY: usize = 96;
/// Each peer lists at most this many directories, drawn at random.
const LISTINGS_PER_PEER: usize = 100;

struct Auditor<'a> {
    recorder: &'a Recorder,
    endpoints: Vec<&'a Endpoint>,
    last_success: Mutex<Timestamp>,
    has_expiring_versions: bool,
}

/// Appends to every file, has every peer list directories, destroys two servers, and reads every version of every file.
pub(super) async fn run_audit(
    workload: &Workload,
    additional: &AdditionalWorkloads,
    watchers: Watchers,
    injector: &mut Injector<'_>,
    options: &FaultOptions,
) -> Result<()> {
    let endpoints = find_ready_endpoints(workload.list_active_endpoints(), options.max_lost_peers).await?;
    let start = Timestamp::now();
    eprintln!("{start} final audit");
    workload.recorder.append_entry(&Entry::AuditStart(start));
    let mut auditor = Auditor {
        recorder: &workload.recorder,
        endpoints,
        last_success: Mutex::new(start),
        has_expiring_versions: options.retention.is_some(),
    };
    if options.retention.is_some() {
        // Most of the superseded versions that are still retained expire before the end of the audit.
        auditor.read_every_version().await?;
    }
    if let Some(swaps) = &additional.swaps {
        swaps.prepare_audit(auditor.list_fastest_endpoints()[0]).await?;
    }
    let access_auditors = additional.access.iter().map(|(_, load)| {
        load.recorder.append_entry(&Entry::AuditStart(start));
        let (recorder, endpoints) = (&load.recorder, vec![load.get_admin()?]);
        Ok(Auditor { recorder, endpoints, last_success: Mutex::new(start), has_expiring_versions: false })
    });
    let access_auditors: Vec<_> = access_auditors.collect::<Result<_>>()?;
    join_all(access_auditors.iter().chain([&auditor]).map(Auditor::append_to_every_file)).await;
    let collection_end = Timestamp::now() + options.retention.map_or(Duration::ZERO, get_collection_delay);
    tokio::join!(auditor.list_until_converged(), watchers.drain_streams());
    tokio::time::sleep(collection_end - Timestamp::now()).await;
    if options.collect_records {
        auditor.wait_for_collected_record().await;
    }
    let destroyed = injector.destroy_servers(options.destroy_relays).await?;
    eprintln!("{} reading every version, without {destroyed:?}", Timestamp::now());
    auditor.endpoints.retain(|endpoint| !destroyed.contains(&endpoint.name.as_str()));
    try_join_all(access_auditors.iter().chain([&auditor]).map(Auditor::read_every_version)).await?;
    if let Some(directories) = &additional.directories {
        directories.run_audit(&auditor.list_fastest_endpoints()).await?;
    }
    if let Some(swaps) = &additional.swaps {
        swaps.run_audit(auditor.list_fastest_endpoints()[0]).await?;
    }
    if options.workloads.contains(&WorkloadKind::Webdav) {
        webdav::run_audit(workload, auditor.list_fastest_endpoints()[0]).await?;
    }
    auditor.record_undone_saves().await;
    let pinned_paths: Vec<_> = options.workloads.iter().flat_map(|&kind| pins::list_paths(workload, kind)).collect();
    if !pinned_paths.is_empty() {
        pins::run_audit(workload, &auditor.endpoints, &pinned_paths).await?;
    }
    Ok(())
}

/// Returns a time in which collectors notice that a version is superseded, wait for `retention`, and release it.
fn get_collection_delay(retention: Duration) -> Duration {
    2 * retention
}

async fn find_ready_endpoints(endpoints: Vec<&Endpoint>, max_lost_peers: usize) -> Result<Vec<&Endpoint>> {
    let wait_until_ready = async |endpoint: &Endpoint| {
        let poll = retry_until_ok(RECOVERY_TIMEOUT, async || {
            ensure!(endpoint.client.get_status().await?.ready, "not ready");
            Ok(())
        });
        matches!(tokio::time::timeout(RECOVERY_TIMEOUT, poll).await, Ok(Ok(())))
    };
    let results = join_all(endpoints.iter().map(|endpoint| wait_until_ready(endpoint))).await;
    let (ready, lost): (Vec<_>, Vec<_>) = endpoints.into_iter().zip(results).partition(|(_, is_ready)| *is_ready);
    let lost: Vec<_> = lost.iter().map(|(endpoint, _)| &endpoint.name).collect();
    ensure!(lost.len() <= max_lost_peers && !ready.is_empty(), "not ready after {RECOVERY_TIMEOUT:?}: {lost:?}");
    Ok(ready.into_iter().map(|(endpoint, _)| endpoint).collect())
}

async fn run_concurrently<F: Future>(futures: impl Iterator<Item = F>) -> Vec<F::Output> {
    futures::stream::iter(futures).buffer_unordered(CONCURRENCY).collect().await
}

impl Auditor<'_> {
    /// Sends `request` to random `endpoints` until `is_expected` accepts a reply, and returns that reply.
    async fn send_until(
        &self,
        endpoints: &[&Endpoint],
        request: Request,
        is_expected: impl Fn(&Reply) -> bool,
    ) -> Option<Reply> {
        for _ in 0..MAX_ATTEMPTS {
            if Timestamp::now() > *self.last_success.lock() + PROGRESS_TIMEOUT {
                break;
            }
            let endpoint = endpoints.choose(&mut rand::rng())?;
            let reply = self.recorder.send_call(endpoint, request.clone()).await;
            if is_expected(&reply) {
                self.restart_progress_timeout();
                return Some(reply);
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        None
    }

    fn restart_progress_timeout(&self) {
        *self.last_success.lock() = Timestamp::now();
    }

    /// Shows that no file is blocked, and decides every write that was still indeterminate.
    async fn append_to_every_file(&self) {
        self.restart_progress_timeout();
        let fastest_endpoints = self.list_fastest_endpoints();
        let appends = self.recorder.list_known_files().into_keys().map(|path| {
            // After a removal each append uploads its whole file, and slow links cannot carry all large files at once.
            let endpoints = if large_files::is_large_file(&path) { &fastest_endpoints } else { &self.endpoints };
            let write = self.recorder.build_write(path, WriteKind::Append, 0);
            // An idempotency key holds within one member.
            let member = endpoints.choose(&mut rand::rng()).map(|endpoint| &endpoint.member);
            let siblings: Vec<_> =
                endpoints.iter().copied().filter(|endpoint| Some(&endpoint.member) == member).collect();
            async move { self.send_until(&siblings, Request::Write(write), Reply::is_success).await }
        });
        run_concurrently(appends).await;
    }

    async fn list_until_converged(&self) {
        self.restart_progress_timeout();
        let files = self.recorder.list_known_files();
        let mut directories: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        for (path, file) in files.iter().filter(|(_, file)| file.etag.is_some()) {
            let (directory, name) = split_path(path);
            directories.entry(directory).or_default().insert(name, Some(file.version));
        }
        let listings = self.endpoints.chunks(1).flat_map(|endpoint| {
            directories.iter().sample(&mut rand::rng(), LISTINGS_PER_PEER).into_iter().map(|(&directory, expected)| {
                self.send_until(endpoint, Request::List { directory: directory.to_owned() }, move |reply| {
                    let Reply::Listing(entries) = reply else { return false };
                    *expected == entries.iter().map(|entry| (entry.name.as_str(), entry.version)).collect()
                })
            })
        });
        run_concurrently(listings).await;
    }

    async fn record_undone_saves(&self) {
        let replies = self.endpoints.iter().map(async |endpoint| {
            let mut reply: serde_json::Value = endpoint.client.build_call(Method::GET, "/v1/undone").await.ok()?;
            reply["saves"].get(0)?;
            Some((endpoint.name.clone(), reply["saves"].take()))
        });
        self.recorder.append_entry(&Entry::UndoneSaves(join_all(replies).await.into_iter().flatten().collect()));
    }

    /// Waits until the longest history has lost its first version. The checker reports if none ever does.
    async fn wait_for_collected_record(&self) {
        let files = self.recorder.list_known_files();
        let Some((path, _)) = files.iter().max_by_key(|(_, file)| file.version) else { return };
        let deadline = Timestamp::now() + COLLECTION_TIMEOUT;
        while Timestamp::now() < deadline {
            let request = Request::History { path: path.clone(), is_latest: true };
            match self.recorder.send_call(self.endpoints[0], request).await {
                Reply::Versions(versions) if versions.first().is_some_and(|first| first.version > 1) => return,
                _ => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Reading the whole history over slow links would take longer than the load did.
    fn list_fastest_endpoints(&self) -> Vec<&Endpoint> {
        let best_link = self.endpoints.iter().map(|endpoint| endpoint.link).min().unwrap_or(LinkClass::Fibre);
        self.endpoints.iter().copied().filter(|endpoint| endpoint.link == best_link).collect()
    }

    /// Reads every retained version, and tries a sample of the expired ones once.
    async fn read_every_version(&self) -> Result<()> {
        let endpoints = self.list_fastest_endpoints();
        let expired = match self.has_expiring_versions {
            true => list_expired_versions(&self.recorder.read_entries()?, Timestamp::now()),
            false => HashSet::new(),
        };
        self.restart_progress_timeout();
        let paths = self.recorder.list_known_files().into_keys();
        let histories =
            paths.map(|path| self.send_until(&endpoints, Request::History { path, is_latest: true }, Reply::is_answer));
        let versions = run_concurrently(histories).await.into_iter().flat_map(|reply| match reply {
            Some(Reply::Versions(versions)) => versions,
            _ => Vec::new(),
        });
        let versions = versions.filter(|version| !version.deleted).map(|version| (version.path, version.version));
        let (expired, retained): (Vec<_>, Vec<_>) = versions.partition(|version| expired.contains(version));
        let build_read =
            |(path, version)| Request::Read { path, mode: ReadMode::Version(version), part: ReadPart::Whole };
        // A version can expire during the audit. The checker knows whether a 404 came too early.
        let is_expected = if self.has_expiring_versions { Reply::is_answer } else { Reply::is_success };
        self.restart_progress_timeout();
        run_concurrently(
            retained.into_iter().map(|version| self.send_until(&endpoints, build_read(version), is_expected)),
        )
        .await;
        let sample = expired.into_iter().sample(&mut rand::rng(), CONCURRENCY).into_iter();
        run_concurrently(sample.map(|version| self.send_until(&endpoints, build_read(version), |_| true))).await;
        Ok(())
    }
}
