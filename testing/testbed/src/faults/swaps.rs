//! Two directory names that are swapped and refilled, beside every kind of call on the files below them.
//!
//! One client moves the directories, one move at a time, so the record tells which name each directory had and when.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;

use super::directories::{AUDIT_CONCURRENCY, send_until_answered};
use super::pins;
use super::workload::{LEASE_TTL, Workload};
use crate::content::Content;
use crate::deployment::Endpoint;
use crate::load::{KnownFile, Recorder, WriteKind, sample_weighted};
use crate::record::{Base, Change, Entry, ReadMode, ReadPart, Reply, Request, Timestamp, Write, WritePart};
use crate::retry_until_ok;

const DIRECTORY_NAMES: [&str; 2] = ["left", "right"];
const FILE_NAMES: [&str; 4] = ["file-0", "file-1", "nested/file-0", "nested/file-1"];
/// The calls below a name right after each move from or to it.
const PROBES_PER_MOVE: usize = 4;
/// Longer than any fault.
const MOVE_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Clone, Copy)]
enum Operation {
    /// Exchanges the two directories through a third name.
    Swap,
    /// Moves a directory away, so that the next write creates another one.
    Archive,
    Write,
    LeasedWrite,
    FileSet,
    FileMove,
    Restore,
    LatestRead,
    PinnedRead,
}

const OPERATION_MIX: [(Operation, f64); 9] = [
    (Operation::Swap, 1.5),
    (Operation::Archive, 0.5),
    (Operation::Write, 8.0),
    (Operation::LeasedWrite, 0.5),
    (Operation::FileSet, 1.0),
    (Operation::FileMove, 1.0),
    (Operation::Restore, 1.0),
    (Operation::LatestRead, 4.0),
    (Operation::PinnedRead, 3.0),
];

pub(super) struct SwapWorkload {
    workload: Arc<Workload>,
    pub recorder: Recorder,
    /// Held during moves of directories. After an error, the outcome of the last move is unknown.
    move_state: tokio::sync::Mutex<Result<()>>,
}

impl SwapWorkload {
    pub fn new(workload: Arc<Workload>, recorder: Recorder) -> Self {
        recorder.append_entry(&Entry::SwapWorkload);
        Self { workload, recorder, move_state: Ok(()).into() }
    }

    pub async fn run_operation(self: &Arc<Self>, rng: &mut SmallRng) {
        let operation = sample_weighted(rng, &OPERATION_MIX);
        let is_pinning = matches!(operation, Operation::PinnedRead);
        let Some(endpoint) = pins::sample_endpoint(&self.workload, rng, is_pinning) else { return };
        let directory = *DIRECTORY_NAMES.choose(rng).expect("DIRECTORY_NAMES is not empty");
        let (path, other_path) = (self.sample_path(rng, directory), self.sample_path(rng, DIRECTORY_NAMES[0]));
        let write = match operation {
            Operation::Swap => {
                let ([left, right], spare) = (DIRECTORY_NAMES, self.allocate_name());
                return self.move_directories(rng, endpoint, &[(left, &spare), (right, left), (&spare, right)]).await;
            }
            Operation::Archive => {
                return self.move_directories(rng, endpoint, &[(directory, &self.allocate_name())]).await;
            }
            Operation::LatestRead => return drop(self.read_file(endpoint, &path, ReadMode::Latest).await),
            Operation::PinnedRead => {
                self.recorder.send_call(endpoint, Request::AddPin { directory: self.format_path(directory) }).await;
                // A reply without content shows its directory too.
                let head = Request::Read { path: path.clone(), mode: ReadMode::Pinned, part: ReadPart::Metadata };
                if rng.random() {
                    self.recorder.send_call(endpoint, head).await;
                }
                return drop(self.read_file(endpoint, &path, ReadMode::Pinned).await);
            }
            Operation::LeasedWrite => return self.write_under_lease(rng, endpoint, path).await,
            Operation::Write => Some(self.sample_write(rng, endpoint, path).await),
            Operation::FileSet | Operation::FileMove if path == other_path => None,
            Operation::FileSet => {
                let mut write = self.build_write(endpoint, path, WriteKind::Overwrite).await;
                write.parts.extend(self.build_write(endpoint, other_path, WriteKind::Overwrite).await.parts);
                Some(write)
            }
            Operation::FileMove => self.build_file_move(endpoint, path, other_path).await,
            Operation::Restore => self.build_restore(rng, endpoint, path).await,
        };
        if let Some(write) = write {
            self.workload.settle_write(&self.recorder, rng, endpoint, write).await;
        }
    }

    fn format_path(&self, relative_path: &str) -> String {
        format!("{}/{relative_path}", self.recorder.run_name)
    }

    fn sample_path(&self, rng: &mut SmallRng, directory: &str) -> String {
        self.format_path(&format!("{directory}/{}", FILE_NAMES.choose(rng).expect("FILE_NAMES is not empty")))
    }

    /// Returns a name that no other directory gets. It sorts before [`DIRECTORY_NAMES`].
    fn allocate_name(&self) -> String {
        format!("archive-{}", self.recorder.allocate_write_id())
    }

    /// Returns the file as `endpoint` shows it, which in [`ReadMode::Local`] may be that of a directory that has moved.
    async fn read_file(&self, endpoint: &Endpoint, path: &str, mode: ReadMode) -> (KnownFile, Content) {
        let request = Request::Read { path: path.to_owned(), mode, part: ReadPart::Whole };
        match self.recorder.send_call(endpoint, request).await {
            Reply::File { version, etag, content, .. } => {
                (KnownFile { version, etag: Some(etag), cell_count: content.count_cells() }, content)
            }
            _ => Default::default(),
        }
    }

    /// The write has one cell, so that no patch divides it.
    async fn build_write(&self, endpoint: &Endpoint, path: String, kind: WriteKind) -> Write {
        let (known, _) = self.read_file(endpoint, &path, ReadMode::Local).await;
        self.recorder.build_write_on(path, &known, kind, 0)
    }

    async fn sample_write(&self, rng: &mut SmallRng, endpoint: &Endpoint, path: String) -> Write {
        let mix = [
            (WriteKind::Overwrite, 3.0),
            (WriteKind::Append, 3.0),
            (WriteKind::ConditionalAppend, 1.0),
            (WriteKind::Patch(rng.random()), 1.0),
            (WriteKind::Delete, 1.0),
            (WriteKind::Create, 1.0),
        ];
        self.build_write(endpoint, path, sample_weighted(rng, &mix)).await
    }

    async fn write_under_lease(&self, rng: &mut SmallRng, endpoint: &Endpoint, path: String) {
        let acquire = Request::AcquireLease { path: path.clone(), ttl_ms: LEASE_TTL.as_millis() as u64 };
        let Reply::Lease(lease) = self.recorder.send_call(endpoint, acquire).await else { return };
        let lease_epoch = lease.lease_epoch;
        tokio::time::sleep(rng.random_range(Duration::ZERO..LEASE_TTL / 4)).await;
        self.recorder.send_call(endpoint, Request::RenewLease { path: path.clone(), lease_epoch }).await;
        let write = Write { lease_epoch: Some(lease_epoch), ..self.sample_write(rng, endpoint, path.clone()).await };
        self.workload.settle_write(&self.recorder, rng, endpoint, write).await;
        self.recorder.send_call(endpoint, Request::ReleaseLease { path, lease_epoch }).await;
    }

    async fn build_file_move(&self, endpoint: &Endpoint, source: String, target: String) -> Option<Write> {
        let (source_file, content) = self.read_file(endpoint, &source, ReadMode::Local).await;
        let (target_file, _) = self.read_file(endpoint, &target, ReadMode::Local).await;
        let mut write = self.recorder.build_move(source, source_file.to_base()?, content, target);
        write.parts[1].base = target_file.to_base();
        Some(write)
    }

    async fn build_restore(&self, rng: &mut SmallRng, endpoint: &Endpoint, path: String) -> Option<Write> {
        let (known, _) = self.read_file(endpoint, &path, ReadMode::Local).await;
        let base = Some(known.to_base()?);
        // The checker takes the content from the audit's read of that version.
        let change = Change::Restore(rng.random_range(1..=known.version), Content::default());
        let parts = vec![WritePart { path, base, change }];
        Some(Write { id: self.recorder.allocate_write_id(), parts, lease_epoch: None })
    }

    /// Makes `moves` in order, unless other ones are in progress.
    async fn move_directories(self: &Arc<Self>, rng: &mut SmallRng, endpoint: &Endpoint, moves: &[(&str, &str)]) {
        let Ok(mut move_state) = self.move_state.try_lock() else { return };
        let mut probes = JoinSet::new();
        for (source, target) in moves {
            if move_state.is_ok() {
                *move_state = self.move_directory(rng, endpoint, source, target).await;
                for directory in DIRECTORY_NAMES.into_iter().filter(|name| [source, target].contains(&name)) {
                    probes.extend(
                        (0..PROBES_PER_MOVE).map(|_| self.clone().probe_directory(SmallRng::from_rng(rng), directory)),
                    );
                }
            }
        }
        drop(move_state);
        probes.join_all().await;
    }

    /// Sends one call that needs no earlier read, so that it can reach a peer before the news of a move does.
    async fn probe_directory(self: Arc<Self>, mut rng: SmallRng, directory: &str) {
        let Some(endpoint) = pins::sample_endpoint(&self.workload, &mut rng, false) else { return };
        let path = self.sample_path(&mut rng, directory);
        if rng.random() {
            self.read_file(endpoint, &path, ReadMode::Latest).await;
        } else {
            let write = self.recorder.build_write(path, WriteKind::Append, 0);
            self.workload.settle_write(&self.recorder, &mut rng, endpoint, write).await;
        }
    }

    /// Returns once the move is known to be applied or refused. It is refused if a write has created `target`.
    async fn move_directory(&self, rng: &mut SmallRng, endpoint: &Endpoint, source: &str, target: &str) -> Result<()> {
        let request = Request::List { directory: self.recorder.run_name.clone() };
        let Reply::Listing(entries) = self.recorder.send_call(endpoint, request).await else { return Ok(()) };
        let entry = entries.into_iter().find(|entry| entry.name == source);
        let Some((version, etag)) = entry.and_then(|entry| entry.version.zip(entry.etag)) else { return Ok(()) };
        let (source, target) = (self.format_path(source), self.format_path(target));
        let mut write = self.recorder.build_move(source, Base { version, etag }, Content::default(), target);
        write.parts[1].base = None;
        let seed: u64 = rng.random();
        retry_until_ok(MOVE_TIMEOUT, async || {
            let rng = &mut SmallRng::seed_from_u64(seed ^ u64::from(self.recorder.allocate_write_id()));
            let sibling = self.workload.sample_sibling(rng, endpoint);
            let reply = self.recorder.send_call(sibling, Request::Write(write.clone())).await;
            ensure!(reply.is_success() || reply.is_final_refusal(), "directory move {} got {reply:?}", write.id);
            Ok(())
        })
        .await
    }

    /// Gives the last directories names that no other one had, so that their histories show only their own files.
    pub async fn prepare_audit(&self, endpoint: &Endpoint) -> Result<()> {
        std::mem::replace(&mut *self.move_state.lock().await, Ok(()))?;
        for name in DIRECTORY_NAMES {
            self.move_directory(&mut SmallRng::seed_from_u64(0), endpoint, name, &self.allocate_name()).await?;
        }
        Ok(())
    }

    /// Reads the history and every version of each file.
    pub async fn run_audit(&self, endpoint: &Endpoint) -> Result<()> {
        self.recorder.append_entry(&Entry::AuditStart(Timestamp::now()));
        let send_all = async |requests: Vec<Request>| {
            let calls = requests.into_iter().map(|request| send_until_answered(&self.recorder, endpoint, request));
            stream::iter(calls).buffer_unordered(AUDIT_CONCURRENCY).try_collect::<Vec<_>>().await
        };
        let mut requests = vec![Request::List { directory: self.recorder.run_name.clone() }];
        while !requests.is_empty() {
            for call in send_all(std::mem::take(&mut requests)).await? {
                match call {
                    (_, Reply::Listing(entries)) => requests.extend(entries.iter().flat_map(|entry| {
                        let paths = FILE_NAMES.map(|name| self.format_path(&format!("{}/{name}", entry.name)));
                        paths.map(|path| Request::History { path, is_latest: true })
                    })),
                    (Request::History { path, .. }, Reply::Versions(versions)) => {
                        requests.extend(versions.iter().filter(|version| !version.deleted).map(|version| {
                            let mode = ReadMode::Version(version.version);
                            Request::Read { path: path.clone(), mode, part: ReadPart::Whole }
                        }));
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }
}
