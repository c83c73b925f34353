//! Sends calls, appends them to the record, and tracks the newest known version of each file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use super::dispatch::send_request;
use crate::check::{CheckReport, Requirements, check_record};
use crate::content::{CELL_BYTES, Content, WriteId};
use crate::deployment::Endpoint;
use crate::record::{Base, Call, Change, Entry, ReadPart, Reply, Request, Timestamp, Write, WritePart, read_record};

/// The API's default for `timeout_ms`.
const PEER_TIMEOUT: Duration = Duration::from_secs(10);

/// The newest version of a file that any client of the run has seen. Writers use it as their base.
#[derive(Clone, Debug, Default)]
pub(crate) struct KnownFile {
    /// 0 if no version was seen.
    pub version: u64,
    /// `None` if the file does not exist.
    pub etag: Option<String>,
    pub cell_count: u32,
}

impl KnownFile {
    pub fn to_base(&self) -> Option<Base> {
        self.etag.clone().map(|etag| Base { version: self.version, etag })
    }
}

/// How to change an existing file.
#[derive(Clone, Copy, Debug)]
pub(crate) enum WriteKind {
    Overwrite,
    Append,
    ConditionalAppend,
    /// At this fraction of the file's length.
    Patch(f64),
    Delete,
    /// A create, which must be refused.
    Create,
}

pub(crate) struct Recorder {
    /// A random directory name under which the run keeps its files, so that runs can share a drive.
    pub run_name: String,
    record_path: PathBuf,
    /// Holds the first write error instead of the file once the record is incomplete.
    record_file: Mutex<io::Result<File>>,
    client_timeout: Duration,
    next_write_id: AtomicU32,
    known_files: Mutex<BTreeMap<String, KnownFile>>,
}

impl Recorder {
    /// Creates or continues `record.jsonl` in `output_directory`. Calls are abandoned after `client_timeout`.
    pub fn open(output_directory: &Path, client_timeout: Duration) -> Result<Self> {
        let record_path = output_directory.join("record.jsonl");
        let file = File::options().create(true).append(true).open(&record_path);
        let file = file.with_context(|| format!("cannot open {}", record_path.display()))?;
        let recorder = Self {
            run_name: format!("run-{:08x}", rand::random::<u32>()),
            record_path,
            record_file: Mutex::new(Ok(file)),
            client_timeout,
            next_write_id: AtomicU32::new(1),
            known_files: Mutex::default(),
        };
        for entry in read_record(&recorder.record_path)? {
            let Entry::Call(Call { request, reply, .. }) = entry else { continue };
            recorder.update_known_files(&request, &reply);
            if let Request::Write(write) = request {
                recorder.next_write_id.fetch_max(write.id + 1, Ordering::Relaxed);
            }
        }
        Ok(recorder)
    }

    /// Like [`Self::open`], but creates `output_directory`, and refuses to continue a record.
    pub fn create_in(output_directory: &Path, client_timeout: Duration) -> Result<Self> {
        std::fs::create_dir_all(output_directory)?;
        let recorder = Self::open(output_directory, client_timeout)?;
        ensure!(recorder.read_entries()?.is_empty(), "{} cannot be continued", recorder.record_path.display());
        Ok(recorder)
    }

    pub fn append_entry(&self, entry: &Entry) {
        let line = serde_json::to_string(entry).expect("an entry has only string keys") + "\n";
        let mut record_file = self.record_file.lock();
        if let Ok(Err(error)) = record_file.as_mut().map(|file| file.write_all(line.as_bytes())) {
            *record_file = Err(error);
        }
    }

    /// Sends and records `request`.
    pub async fn send_call(&self, endpoint: &Endpoint, request: Request) -> Reply {
        self.send_call_with_timeouts(endpoint, request, None, None).await
    }

    /// Like [`Self::send_call`], with another `timeout_ms`, or with another time after which the client disconnects.
    pub async fn send_call_with_timeouts(
        &self,
        endpoint: &Endpoint,
        request: Request,
        peer_timeout: Option<Duration>,
        client_timeout: Option<Duration>,
    ) -> Reply {
        let client_timeout = client_timeout.unwrap_or(self.client_timeout);
        let start = Timestamp::now();
        let reply = send_request(&endpoint.client, &request, &self.run_name, peer_timeout.unwrap_or(PEER_TIMEOUT));
        let reply = tokio::time::timeout(client_timeout, reply)
            .await
            .unwrap_or_else(|_| Reply::Interrupted(format!("the client disconnected after {client_timeout:?}")));
        self.record_call(endpoint, start, request, &reply);
        reply
    }

    /// Records a call that began at `start` and has just ended.
    pub fn record_call(&self, endpoint: &Endpoint, start: Timestamp, request: Request, reply: &Reply) {
        let (end, peer) = (Timestamp::now(), endpoint.name.clone());
        self.update_known_files(&request, reply);
        self.append_entry(&Entry::Call(Call { start, end, peer, request, reply: reply.clone() }));
    }

    fn update_known_files(&self, request: &Request, reply: &Reply) {
        let update = |path: &str, file: KnownFile| {
            let mut known_files = self.known_files.lock();
            if known_files.get(path).is_none_or(|known| known.version < file.version) {
                known_files.insert(path.to_owned(), file);
            }
        };
        match (request, reply) {
            (_, Reply::Versions(versions)) => {
                for version in versions {
                    let (etag, cell_count) =
                        ((!version.deleted).then(|| version.etag.clone()), version.size / CELL_BYTES);
                    update(&version.path, KnownFile { version: version.version, etag, cell_count: cell_count as u32 });
                }
            }
            (Request::Read { path, part: ReadPart::Whole, .. }, Reply::File { version, etag, content, .. }) => {
                update(
                    path,
                    KnownFile { version: *version, etag: Some(etag.clone()), cell_count: content.count_cells() },
                );
            }
            (Request::Read { path, .. }, Reply::Problem { status: 404, version: Some(version), .. }) => {
                update(path, KnownFile { version: *version, ..KnownFile::default() });
            }
            (Request::Write(write), _) => write.parts.iter().for_each(|part| update(&part.path, KnownFile::default())),
            _ => {}
        }
    }

    pub fn get_known_file(&self, path: &str) -> KnownFile {
        self.known_files.lock().get(path).cloned().unwrap_or_default()
    }

    /// Returns every file that a write was sent for, by path.
    pub fn list_known_files(&self) -> BTreeMap<String, KnownFile> {
        self.known_files.lock().clone()
    }

    pub fn allocate_write_id(&self) -> WriteId {
        self.next_write_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Builds a write of `size` new bytes on the known version of `path`. If no file is known there, it creates one.
    pub fn build_write(&self, path: String, kind: WriteKind, size: u64) -> Write {
        let known = self.get_known_file(&path);
        self.build_write_on(path, &known, kind, size)
    }

    /// Like [`Self::build_write`], on the version `known`.
    pub fn build_write_on(&self, path: String, known: &KnownFile, kind: WriteKind, size: u64) -> Write {
        let id = self.allocate_write_id();
        let content = Content::new(id, size);
        let (base, change) = match (kind, known.to_base()) {
            (WriteKind::Append, _) => (None, Change::Append(content)),
            (WriteKind::Create, _) | (_, None) => (None, Change::Put(content)),
            (WriteKind::Overwrite, base) => (base, Change::Put(content)),
            (WriteKind::ConditionalAppend, base) => (base, Change::Append(content)),
            (WriteKind::Patch(position), base) => {
                (base, Change::Patch((position * f64::from(known.cell_count)).round() as u32, content))
            }
            (WriteKind::Delete, base) => (base, Change::Delete),
        };
        Write { id, parts: vec![WritePart { path, base, change }], lease_epoch: None }
    }

    /// Builds a move of the version `base` of `source`, which has `content`, onto the known version of `target`.
    pub fn build_move(&self, source: String, base: Base, content: Content, target: String) -> Write {
        let target_base = self.get_known_file(&target).to_base();
        let parts = vec![
            WritePart { path: source, base: Some(base), change: Change::Delete },
            WritePart { path: target, base: target_base, change: Change::Move(content) },
        ];
        Write { id: self.allocate_write_id(), parts, lease_epoch: None }
    }

    /// Reads the record back and checks it.
    pub fn check_record(&self, requirements: Requirements) -> Result<CheckReport> {
        Ok(check_record(&self.read_entries()?, requirements))
    }

    /// Reads the record back. The lock keeps event subscribers from appending meanwhile.
    pub fn read_entries(&self) -> Result<Vec<Entry>> {
        let record_file = self.record_file.lock();
        if let Err(error) = &*record_file {
            anyhow::bail!("cannot write {}: {error}", self.record_path.display());
        }
        read_record(&self.record_path)
    }
}
