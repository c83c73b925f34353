//! Moves and removals of directories, which race each other and writes in those directories.
//!
//! Each write stores one cell and each move chooses a new name, so the final tree shows which ones were applied. The
//! calls have their own record, because the other rules identify a file by its path.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::workload::{CLIENT_TIMEOUT, Workload};
use crate::content::Content;
use crate::deployment::Endpoint;
use crate::load::{Recorder, WriteKind, sample_weighted};
use crate::record::{Base, Change, Entry, ReadMode, ReadPart, Reply, Request, Timestamp, Write, WritePart, split_path};
use crate::retry_until_ok;

/// The probability that a random walk from the root goes on into a subdirectory.
const DESCENT_PROBABILITY: f64 = 0.6;
const MAX_WALK_DEPTH: usize = 6;
/// Servers recover the files of a removed directory "within seconds".
const ORPHAN_RECOVERY_DELAY: Duration = Duration::from_secs(5);
const MAX_AUDIT_WALKS: usize = 8;
/// Covers the detection of the two servers that the audit has destroyed.
const AUDIT_CALL_TIMEOUT: Duration = Duration::from_secs(60);
pub(super) const AUDIT_CONCURRENCY: usize = 64;

#[derive(Clone, Copy)]
enum Operation {
    /// A file in a new subdirectory.
    Create,
    /// An append to a file that every client of the directory uses.
    Append,
    Move,
    /// Two concurrent moves of two directories into each other.
    CyclicMoves,
    /// The removal of an empty directory, concurrent with a create in it.
    Removal,
}

const OPERATION_MIX: [(Operation, f64); 5] = [
    (Operation::Create, 1.0),
    (Operation::Append, 16.0),
    (Operation::Move, 1.5),
    (Operation::CyclicMoves, 0.5),
    (Operation::Removal, 1.0),
];

/// A directory as a listing showed it. The root of a generation has no base, and is not moved.
struct Directory {
    path: String,
    base: Option<Base>,
}

pub(super) struct DirectoryWorkload {
    workload: Arc<Workload>,
    pub recorder: Recorder,
}

impl DirectoryWorkload {
    pub fn new(workload: Arc<Workload>, recorder: Recorder) -> Self {
        recorder.append_entry(&Entry::DirectoryWorkload);
        Self { workload, recorder }
    }

    pub async fn run_operation(&self, rng: &mut SmallRng) {
        let [first, second] = [self.sample_directory(rng).await, self.sample_directory(rng).await];
        let subdirectory = format!("{}/directory-{}", first.path, self.recorder.allocate_write_id());
        let other_rng = &mut rand::SeedableRng::from_rng(rng);
        match sample_weighted(rng, &OPERATION_MIX) {
            Operation::Create => self.write_file(rng, format!("{subdirectory}/file"), WriteKind::Create).await,
            Operation::Append => self.write_file(rng, format!("{}/log", first.path), WriteKind::Append).await,
            Operation::Move => self.move_directory(rng, &first, &second).await,
            Operation::CyclicMoves => {
                tokio::join!(
                    self.move_directory(rng, &first, &second),
                    self.move_directory(other_rng, &second, &first)
                );
            }
            Operation::Removal => {
                let endpoint = self.workload.sample_endpoint(rng);
                // If it fails, the create makes the directory.
                tokio::time::timeout(CLIENT_TIMEOUT, endpoint.client.create_directory(&subdirectory)).await.ok();
                let create = self.write_file(rng, format!("{subdirectory}/file"), WriteKind::Create);
                tokio::join!(
                    create,
                    self.recorder.send_call(endpoint, Request::RemoveDirectory { directory: subdirectory })
                );
            }
        }
    }

    /// Walks down from the root of the current generation, through the listings of a random peer.
    async fn sample_directory(&self, rng: &mut SmallRng) -> Directory {
        let endpoint = self.workload.sample_endpoint(rng);
        let path = format!("{}/generation-{}", self.recorder.run_name, self.workload.get_generation());
        let mut directory = Directory { path, base: None };
        for _ in 0..MAX_WALK_DEPTH {
            let request = Request::List { directory: directory.path.clone() };
            let Reply::Listing(entries) = self.recorder.send_call(endpoint, request).await else { break };
            let Some(entry) = entries.into_iter().filter(|entry| entry.kind == "directory").choose(rng) else { break };
            let base = entry.version.zip(entry.etag).map(|(version, etag)| Base { version, etag });
            directory = Directory { path: format!("{}/{}", directory.path, entry.name), base };
            if !rng.random_bool(DESCENT_PROBABILITY) {
                break;
            }
        }
        directory
    }

    async fn write_file(&self, rng: &mut SmallRng, path: String, kind: WriteKind) {
        self.settle_write(rng, self.recorder.build_write(path, kind, 0)).await;
    }

    async fn move_directory(&self, rng: &mut SmallRng, source: &Directory, new_parent: &Directory) {
        if source.base.is_some() {
            let id = self.recorder.allocate_write_id();
            let parent = if new_parent.path == source.path { split_path(&source.path).0 } else { &new_parent.path };
            let parts = vec![
                WritePart { path: source.path.clone(), base: source.base.clone(), change: Change::Delete },
                WritePart {
                    path: format!("{parent}/directory-{id}"),
                    base: None,
                    change: Change::Move(Content::default()),
                },
            ];
            self.settle_write(rng, Write { id, parts, lease_epoch: None }).await;
        }
    }

    async fn settle_write(&self, rng: &mut SmallRng, write: Write) {
        let writer = self.workload.sample_endpoint(rng);
        self.workload.settle_write(&self.recorder, rng, writer, write).await;
    }

    /// Reads the whole tree on one peer after another, until two in a row agree. The checker uses the last walk.
    pub async fn run_audit(&self, endpoints: &[&Endpoint]) -> Result<()> {
        let mut previous_tree = None;
        for endpoint in endpoints.iter().sample(&mut rand::rng(), MAX_AUDIT_WALKS) {
            self.recorder.append_entry(&Entry::AuditStart(Timestamp::now()));
            let tree = Some(self.read_tree(endpoint).await?);
            if tree == previous_tree {
                return Ok(());
            }
            previous_tree = tree;
            tokio::time::sleep(ORPHAN_RECOVERY_DELAY).await;
        }
        bail!("no two of {MAX_AUDIT_WALKS} successive walks found the same directory tree")
    }

    /// Returns the content at each path, which is `None` for a directory.
    async fn read_tree(&self, endpoint: &Endpoint) -> Result<BTreeMap<String, Option<Content>>> {
        let mut tree = BTreeMap::new();
        let roots = [self.recorder.run_name.as_str(), "lost+found"];
        let mut requests = Vec::from(roots.map(|root| Request::List { directory: root.to_owned() }));
        while !requests.is_empty() {
            let calls = std::mem::take(&mut requests)
                .into_iter()
                .map(|request| send_until_answered(&self.recorder, endpoint, request));
            for call in stream::iter(calls).buffer_unordered(AUDIT_CONCURRENCY).try_collect::<Vec<_>>().await? {
                match call {
                    (Request::Read { path, .. }, Reply::File { content, .. }) => drop(tree.insert(path, Some(content))),
                    (Request::List { directory }, Reply::Listing(entries)) => {
                        requests.extend(entries.into_iter().map(|entry| match format!("{directory}/{}", entry.name) {
                            directory if entry.kind == "directory" => Request::List { directory },
                            path => Request::Read { path, mode: ReadMode::Latest, part: ReadPart::Whole },
                        }));
                        tree.insert(directory, None);
                    }
                    _ => {}
                }
            }
        }
        Ok(tree)
    }
}

pub(super) async fn send_until_answered(
    recorder: &Recorder,
    endpoint: &Endpoint,
    request: Request,
) -> Result<(Request, Reply)> {
    retry_until_ok(AUDIT_CALL_TIMEOUT, async || {
        let reply = recorder.send_call(endpoint, request.clone()).await;
        ensure!(reply.is_answer(), "{} replies {reply:?}", endpoint.name);
        Ok((request.clone(), reply))
    })
    .await
    .with_context(|| format!("the audit of the directories got no answer to {request:?}"))
}
