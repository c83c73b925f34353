//! Users at several sites edit the same documents with SQLite, GDAL and editors, while their mounts are paused and
//! killed, and the testbed injects its faults into the peers.

mod check;
mod disruptions;
mod programs;
mod record;

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use check::{Evidence, MOUNT_KILL, Rule};
use disruptions::{RENAMED_DIRECTORY, prepare_outage, test_outage, test_renames};
use futures::future::{LocalBoxFuture, try_join_all};
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{Drive, ReadOptions};
use meshdrive_testbed::client::{Method, Version};
use meshdrive_testbed::record::{ConflictCopy, Fault, Timestamp};
use meshdrive_testbed::{Client, Consistency, Fleet, PeerKind, retry_until_ok};
use programs::Document;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use record::{Action, EditId, Format, Operation, Outcome, ReadResult};
use tokio::time::sleep;

use crate::mount::Mount;
use crate::{AUDIT_TIMEOUT, is_remaining, print_violations, read_faults};

/// The documents that users edit in turns before the first fault, and those that they edit at once under faults.
const TURNS_DIRECTORY: &str = "turns";
const SHARED_DIRECTORY: &str = "shared";
const TURN_COUNT: usize = 6;
/// After their turns, two users edit at once this many times.
const RACE_COUNT: usize = 3;
/// A save is visible at every site, and its lease is released, within this time unless a fault intervenes.
const TURN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_IDLE_TIME: Duration = Duration::from_secs(3);
const EDIT_PROBABILITY: f64 = 0.4;
/// Of this many mounts, one at a time has a fault.
const MOUNTS_PER_FAULT: usize = 3;
/// Longer than the mount's lease of 10 s, so that a colleague can save meanwhile.
const PAUSE_DURATIONS: std::ops::Range<Duration> = Duration::from_secs(12)..Duration::from_secs(17);

static NEXT_EDIT_ID: AtomicU32 = AtomicU32::new(1);

fn allocate_edit_id() -> EditId {
    NEXT_EDIT_ID.fetch_add(1, Ordering::Relaxed)
}

/// One user of one document.
struct User {
    peer: String,
    client: Client,
    drive: HttpDrive,
    /// The path of the document on the drive.
    path: String,
    document: Document,
    rng: StdRng,
}

impl User {
    fn new(mount: &Mount<'_>, directory: &str, format: Format, rng: &mut StdRng) -> Self {
        let document = Document::new(format, &mount.mount_point.join(directory), &mount.directory);
        let (client, path) = (mount.peer.client.clone(), format!("{directory}/{}", format.get_path()));
        let drive = HttpDrive::from_data_directory(&mount.peer.data_directory).expect("the peer has a data directory");
        Self { peer: mount.peer.spec.name.clone(), client, drive, path, document, rng: StdRng::from_rng(rng) }
    }

    /// Makes the programs run inside the user's directory, whatever its name is then.
    fn enter_directory(self) -> Self {
        Self { document: self.document.enter_directory(), ..self }
    }

    async fn run_operation(&mut self, is_edit: bool) -> Result<Operation> {
        let start = Timestamp::now();
        let action = if is_edit {
            let id = allocate_edit_id();
            let (command, outcome) = self.document.edit_document(id, &mut self.rng).await?;
            Action::Edit { id, command, outcome }
        } else {
            Action::Read(self.document.read_document().await?)
        };
        Ok(Operation { start, end: Timestamp::now(), peer: self.peer.clone(), format: self.document.format, action })
    }

    async fn run_until(mut self, end: Timestamp) -> Result<Vec<Operation>> {
        let mut operations = Vec::new();
        while Timestamp::now() < end {
            sleep(MAX_IDLE_TIME.mul_f64(self.rng.random())).await;
            let is_edit = self.rng.random_bool(EDIT_PROBABILITY);
            let operation = self.run_operation(is_edit).await?;
            let may_be_missing = matches!(
                operation.action,
                Action::Edit { outcome: Outcome::Failed(_), .. } | Action::Read(ReadResult::Missing)
            );
            operations.push(operation);
            if may_be_missing && self.document.format.is_text() {
                // After a failure the text stays missing, and the user tries again when they next miss it.
                operations.extend(self.restore_deleted_text().await.ok().flatten());
            }
        }
        Ok(operations)
    }

    /// Restores a text that this user's failed program has removed, so that the users can go on editing.
    async fn restore_deleted_text(&self) -> Result<Option<Operation>> {
        let path = self.path.parse()?;
        let newest = self.drive.get_info(&path, ReadOptions { deleted: true, ..ReadOptions::default() }).await?;
        if !newest.deleted || newest.peer != self.peer {
            return Ok(None);
        }
        let call = self.client.build_call::<Version>(Method::POST, &format!("/v1/restores/{path}"));
        // A call without a reply may have restored it too.
        let result = call.with_version(newest.version - 1).with_base(&newest.etag.to_string()).await;
        let is_refused = result.is_err_and(|error| matches!(error.get_code(), Some("stale_version" | "lease_held")));
        let (start, end) = (Timestamp(newest.saved_ns.cast_unsigned() / 1000), Timestamp::now());
        let (peer, format) = (self.peer.clone(), self.document.format);
        Ok((!is_refused).then_some(Operation { start, end, peer, format, action: Action::Restoration }))
    }
}

/// The record of the documents in one directory.
struct Phase {
    directory: &'static str,
    /// By format, the version that the creation of a database ended with.
    first_versions: BTreeMap<Format, usize>,
    operations: Vec<Operation>,
}

impl Phase {
    async fn create_documents(directory: &'static str, formats: &[Format], mount: &Mount<'_>) -> Result<Self> {
        let creations = formats.iter().map(async |&format| {
            let document = Document::new(format, &mount.mount_point.join(directory), &mount.directory);
            document.create_document(allocate_edit_id()).await?;
            sleep(TURN_INTERVAL).await;
            let path = format!("{directory}/{}", format.get_path());
            let file = mount.peer.client.read_metadata(&path).with_consistency(Consistency::Latest).await?;
            anyhow::Ok((format, file.version as usize))
        });
        Ok(Self {
            directory,
            first_versions: try_join_all(creations).await?.into_iter().collect(),
            operations: Vec::new(),
        })
    }

    /// Reads the documents through `auditor`, and returns the violations.
    async fn audit_documents(
        &self,
        auditor: &Mount<'_>,
        faults: &[Fault],
        unsaved_edits: &[(String, String)],
    ) -> Result<Vec<(Rule, String)>> {
        let lines = self.operations.iter().map(|operation| Ok(serde_json::to_string(operation)? + "\n"));
        let record_path = auditor.directory.with_file_name(self.directory.replace('/', "-")).with_extension("jsonl");
        fs::write(record_path, lines.collect::<Result<String>>()?)?;
        let audits = self.first_versions.keys().map(async |&format| {
            let document = Document::new(format, &auditor.mount_point.join(self.directory), &auditor.directory);
            let path = format!("{}/{}", self.directory, format.get_path());
            let stem = path.rsplit_once('.').map_or(&*path, |(stem, _)| stem);
            let mut evidence = Evidence {
                format,
                operations: self.operations.iter().filter(|operation| operation.format == format).collect(),
                faults,
                final_state: read_final_state(&document).await?,
                versions: Vec::new(),
                copied_edits: Vec::new(),
                unsaved_peers: unsaved_edits
                    .iter()
                    .filter(|(_, list)| list.contains(stem))
                    .map(|(peer, _)| &**peer)
                    .collect(),
            };
            if format.is_database() {
                evidence.versions =
                    read_versions(&auditor.peer.client, &path, format, self.first_versions[&format]).await?;
            } else if format.is_text() {
                if matches!(evidence.final_state, ReadResult::Missing) && evidence.has_interrupted_replacement() {
                    evidence.final_state = read_deleted_text(&auditor.peer.client, &path, format).await?;
                }
                let copies = document
                    .read_siblings()
                    .await?
                    .into_iter()
                    .filter(|(name, _)| ConflictCopy::from_name(name, 0).is_some());
                evidence.copied_edits = copies.map(|(_, id)| id).collect();
            }
            print_outcome_counts(&path, &evidence);
            let is_in_turns = [TURNS_DIRECTORY, RENAMED_DIRECTORY].contains(&self.directory);
            let violations = if is_in_turns { evidence.list_turn_violations() } else { evidence.list_violations() };
            anyhow::Ok(Vec::from_iter(
                violations.into_iter().map(|(rule, message)| (rule, format!("{path}: {message}"))),
            ))
        });
        Ok(try_join_all(audits).await?.concat())
    }
}

/// Mounts the drive on every laptop, lets their users take turns, and then runs them beside `fault_test`.
pub async fn test_applications(
    fleet: &Fleet,
    duration: Duration,
    seed: u64,
    fault_test: LocalBoxFuture<'_, Result<()>>,
) -> Result<()> {
    let mut rng = StdRng::seed_from_u64(seed);
    let laptops = fleet.peers.iter().filter(|peer| peer.spec.kind == PeerKind::Laptop);
    let mut mounts = try_join_all(laptops.map(|peer| Mount::start(fleet, peer))).await?;
    ensure!(mounts.len() >= 2, "the test needs at least 2 laptops");

    let turn_mounts = &mounts[..mounts.len().min(TURN_COUNT / 2)];
    let [turn_rng, rename_rng] = [(); 2].map(|()| StdRng::from_rng(&mut rng));
    let (turn_violations, rename_violations, outage, mut shared) = tokio::try_join!(
        test_turns(turn_mounts, turn_rng),
        test_renames(turn_mounts, &mounts[mounts.len() - 1].peer.client, rename_rng),
        prepare_outage(&mounts[0], &mut rng),
        Phase::create_documents(SHARED_DIRECTORY, &Format::ALL, &mounts[0]),
    )?;
    let mut violations = [turn_violations, rename_violations, test_outage(outage, &mounts, &mut rng).await?].concat();

    let end = Timestamp::now() + duration;
    let users = mounts.iter().flat_map(|mount| Format::ALL.map(|format| (mount, format)));
    let users = users.map(|(mount, format)| User::new(mount, SHARED_DIRECTORY, format, &mut rng));
    let users = try_join_all(users.map(|user| tokio::spawn(user.run_until(end))));
    let injectors = mounts.chunks_mut(MOUNTS_PER_FAULT).enumerate();
    let injectors =
        injectors.map(|(index, mounts)| inject_faults(fleet, mounts, index, end, StdRng::from_rng(&mut rng)));
    let (operations, mount_faults, http_result) = tokio::join!(users, try_join_all(injectors), fault_test);
    shared.operations = operations?.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let faults = [mount_faults?.concat(), read_faults(fleet)?].concat();
    mounts.iter_mut().try_for_each(Mount::ensure_not_crashed)?;

    // No program has used a server, so its mount shows only what is saved.
    let mut servers = fleet.peers.iter().filter(|peer| peer.spec.kind == PeerKind::Server);
    let server = servers.find(|server| is_remaining(server, &faults)).context("no server remains")?;
    sleep(TURN_INTERVAL).await;
    let auditor = Mount::start(fleet, server).await?;
    let list_unsaved_edits =
        |mount: &Mount<'_>| Ok((mount.peer.spec.name.clone(), mount.run_unsaved(fleet, server, &["--json"])?));
    let unsaved_edits: Vec<_> = mounts.iter().map(list_unsaved_edits).collect::<Result<_>>()?;
    violations.extend(shared.audit_documents(&auditor, &faults, &unsaved_edits).await?);
    print_violations(&mut violations);
    println!("{} operations of applications; {} violations", shared.operations.len(), violations.len());
    http_result?;
    ensure!(violations.is_empty(), "the checker of the applications found violations");
    Ok(())
}

async fn test_turns(mounts: &[Mount<'_>], mut rng: StdRng) -> Result<Vec<(Rule, String)>> {
    let mut phase = Phase::create_documents(TURNS_DIRECTORY, &Format::ALL, &mounts[0]).await?;
    let turns = Format::ALL.map(|format| {
        take_turns(mounts.iter().map(|mount| User::new(mount, TURNS_DIRECTORY, format, &mut rng)).collect())
    });
    phase.operations = try_join_all(turns).await?.concat();
    phase.audit_documents(&mounts[0], &[], &[]).await
}

/// Lets each of `users` in turn read the document and then edit it. Except for a text, two of them then race.
async fn take_turns(mut users: Vec<User>) -> Result<Vec<Operation>> {
    let (mut operations, user_count) = (Vec::new(), users.len());
    for turn in 1..=TURN_COUNT {
        for is_edit in [false, true] {
            operations.push(users[turn % user_count].run_operation(is_edit).await?);
        }
        sleep(TURN_INTERVAL).await;
    }
    let race_count = if users[0].document.format.is_text() { 0 } else { RACE_COUNT };
    for _ in 0..race_count {
        operations.extend(try_join_all(users[..2].iter_mut().map(|user| user.run_operation(true))).await?);
        sleep(TURN_INTERVAL).await;
    }
    Ok(operations)
}

/// Pauses and kills random `mounts` in alternation until `end`. An odd `first_index` begins with a kill.
async fn inject_faults<'a>(
    fleet: &Fleet,
    mounts: &mut [Mount<'a>],
    first_index: usize,
    end: Timestamp,
    mut rng: StdRng,
) -> Result<Vec<Fault>> {
    let mut faults = Vec::new();
    for index in first_index.. {
        sleep(MAX_IDLE_TIME.mul_f64(1.0 + rng.random::<f64>())).await;
        let (start, mount) = (Timestamp::now(), &mut mounts[rng.random_range(0..mounts.len())]);
        if start >= end {
            break;
        }
        mount.ensure_not_crashed()?;
        let kind = if index % 2 == 0 { "MountPause" } else { MOUNT_KILL };
        eprintln!("{start} {kind}: {}", mount.peer.spec.name);
        if kind == MOUNT_KILL {
            mount.restart_process(fleet).await?;
        } else {
            mount.pause_process(rng.random_range(PAUSE_DURATIONS)).await?;
        }
        faults.push(Fault {
            start,
            end: Timestamp::now(),
            kind: kind.to_owned(),
            peers: vec![mount.peer.spec.name.clone()],
        });
    }
    Ok(faults)
}

/// Retries while the drive is still noticing the servers that the fault test has destroyed.
async fn read_final_state(document: &Document) -> Result<ReadResult> {
    let deadline = Timestamp::now() + AUDIT_TIMEOUT;
    loop {
        match document.read_document().await? {
            ReadResult::Failed(_) if Timestamp::now() < deadline => sleep(TURN_INTERVAL).await,
            result => return Ok(result),
        }
    }
}

/// Downloads each version of the database `path` from `first_version` on, and reads it on the local disk.
async fn read_versions(client: &Client, path: &str, format: Format, first_version: usize) -> Result<Vec<ReadResult>> {
    let mut results = Vec::new();
    for version in list_versions(client, path).await?.iter().skip(first_version - 1) {
        results.push(read_version(client, version, format).await?);
    }
    Ok(results)
}

/// Reads the last version of `path` before its deletion.
async fn read_deleted_text(client: &Client, path: &str, format: Format) -> Result<ReadResult> {
    let versions = list_versions(client, path).await?;
    read_version(client, versions.iter().rfind(|version| !version.deleted).context("no version has content")?, format)
        .await
}

async fn list_versions(client: &Client, path: &str) -> Result<Vec<Version>> {
    retry_until_ok(AUDIT_TIMEOUT, || client.get_history(path).with_consistency(Consistency::Latest).collect_pages())
        .await
}

/// Downloads `version`, and reads it as a document of one file.
async fn read_version(client: &Client, version: &Version, format: Format) -> Result<ReadResult> {
    if version.deleted {
        return Ok(ReadResult::Missing);
    }
    let content =
        retry_until_ok(AUDIT_TIMEOUT, || client.read(&version.path).with_version(version.version)).await?.bytes;
    let directory = tempfile::tempdir()?;
    let document = Document::new(format, directory.path(), directory.path());
    fs::create_dir(document.path.with_file_name(""))?;
    fs::write(&document.path, content)?;
    if format.is_database() {
        let verdict = rusqlite::Connection::open(&document.path)
            .and_then(|database| database.query_row("PRAGMA integrity_check", (), |row| row.get::<_, String>(0)));
        if !verdict.as_ref().is_ok_and(|verdict| verdict == "ok") {
            return Ok(ReadResult::Corrupt(format!("{verdict:?}")));
        }
    }
    document.read_document().await
}

fn print_outcome_counts(path: &str, evidence: &Evidence<'_>) {
    let mut counts: BTreeMap<&str, usize> = BTreeMap::new();
    for operation in &evidence.operations {
        let label = match operation.action {
            Action::Edit { outcome: Outcome::Failed(_), .. } => "failed edits",
            Action::Edit { .. } => "edits",
            Action::Read(ReadResult::Failed(_)) => "failed reads",
            Action::Read(_) => "reads",
            Action::Restoration => "restorations",
        };
        *counts.entry(label).or_default() += 1;
    }
    println!("{path}: {counts:?}");
}
