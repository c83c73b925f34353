//! Applies a restore or deletion of a tree once for each idempotency key.
//!
//! The drive stores which entries the first call has planned to change, and its report once it has succeeded whole. A retry
//! returns that report. Without one it does the rest, and leaves alone every other entry.

use std::collections::BTreeSet;
use std::fmt::Display;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::trees::{Baseline, TreeAction, TreePlan, TreeStep, stream_history};
use meshdrive_core::interface::{
    Consistency, DriveError, DriveResult, FileId, MoveTracing, ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::api::Backend;

/// Every server keeps each note. A longer report is stored without its lists.
const MAX_REPORT_BYTES: usize = 16 << 10;
const FINGERPRINTS_PER_NOTE: usize = 1000;
const MAX_CONCURRENT_NOTES: usize = 16;
const START_NOTE: u64 = 1;
const REPORT_NOTE: u64 = 2;

/// What a request does to its tree.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum TreeOperation {
    Restore { at: Option<i64> },
    Delete,
    RestoreMember { member: String, since_ns: i64 },
}

/// Stored as JSON.
#[derive(Serialize, Deserialize)]
struct Note {
    operation: TreeOperation,
    /// Distinguishes concurrent first calls.
    #[serde(rename = "start_time")]
    call_id: i64,
    /// The file ID and the version of the path before the first call, if it had one.
    root: Option<(FileId, u64)>,
    report: Option<Value>,
    /// Format 4 stored none.
    #[serde(default)]
    plan: Option<StoredPlan>,
}

/// The fingerprints of a plan, in pages that separate them by spaces.
#[derive(Serialize, Deserialize)]
struct StoredPlan {
    first_page: String,
    /// Each later page is a note of its own.
    page_count: usize,
    /// Whether the pages also cover the paths that the plan creates. Earlier releases stored only existing entries.
    #[serde(default)]
    has_absences: bool,
    /// The numbers of planned restores and deletions. Earlier releases stored none.
    #[serde(default)]
    change_counts: [u64; 2],
}

/// The order of [`StoredPlan::change_counts`].
const ACTIONS: [TreeAction; 2] = [TreeAction::Restore, TreeAction::Delete];

/// One call of a request. Without an idempotency key it stores nothing.
pub struct TreeRequest<'a> {
    backend: &'a Backend,
    path: &'a DrivePath,
    options: &'a WriteOptions,
    note: Note,
    /// Whether an earlier call has begun to write.
    pub is_retry: bool,
}

impl<'a> TreeRequest<'a> {
    /// Finds the earlier calls of the request.
    pub async fn open(
        backend: &'a Backend,
        path: &'a DrivePath,
        options: &'a WriteOptions,
        operation: &TreeOperation,
    ) -> DriveResult<Self> {
        let note = Note { operation: operation.clone(), call_id: rand::random(), root: None, report: None, plan: None };
        let mut request = Self { backend, path, options, note, is_retry: false };
        let Some(key) = &options.idempotency_key else { return Ok(request) };
        let Some(text) = backend.administration.read_request_note(path, options).await? else {
            request.note.root = request.find_root().await?.map(|root| (root.file_id, root.version));
            return Ok(request);
        };
        match serde_json::from_str::<Note>(&text) {
            Ok(note) if note.operation == *operation => Ok(Self { note, is_retry: true, ..request }),
            _ => Err(DriveError::InvalidRequest(format!(
                "idempotency key {key:?} was used with another method, member or time than this request for {:?}",
                path.as_str()
            ))),
        }
    }

    /// Returns the entries that a retry may change. Without a stored plan, those are none.
    pub async fn read_baseline(&self) -> DriveResult<Baseline> {
        let Some(plan) = &self.note.plan else { return Ok(Baseline::Plan(BTreeSet::new())) };
        let read_page = |index| async move {
            let page = self.backend.administration.read_request_note(self.path, &self.derive_options(index)).await?;
            page.ok_or_else(|| DriveError::Unavailable(format!("page {index} of the first call's plan is missing")))
        };
        let pages = stream::iter(1..plan.page_count).map(read_page).buffer_unordered(MAX_CONCURRENT_NOTES);
        let pages: Vec<String> = pages.try_collect().await?;
        let fingerprints = pages.iter().chain([&plan.first_page]).flat_map(|page| page.split_whitespace());
        Ok(Baseline::Plan(BTreeSet::from_iter(fingerprints.map(str::to_owned))))
    }

    /// Returns the options of `step`. A call that was paused cannot repeat a creation that its retry has saved.
    pub fn build_step_options(&self, step: &TreeStep) -> WriteOptions {
        match step.compute_creation_id() {
            Some(id) => self.derive_options(format_args!("step {id}")),
            None => WriteOptions { timeout: self.options.timeout, ..WriteOptions::default() },
        }
    }

    /// No header has a line break, so no client has the key of a page or step.
    fn derive_options(&self, suffix: impl Display) -> WriteOptions {
        let call_id = self.note.call_id;
        let idempotency_key = self.options.idempotency_key.as_ref().map(|key| format!("{key}\n{call_id}\n{suffix}"));
        WriteOptions { idempotency_key, timeout: self.options.timeout, ..WriteOptions::default() }
    }

    /// In a retry, returns the file ID and the version that the path had before the first call.
    pub fn get_first_root(&self) -> Option<(FileId, u64)> {
        let (file_id, version) = self.note.root.as_ref().filter(|_| self.is_retry && !self.path.is_root())?;
        Some((*file_id, *version))
    }

    /// Returns the report of an earlier call that has succeeded whole.
    pub fn take_report(&mut self) -> Option<Value> {
        self.note.report.take()
    }

    /// Fails in a retry if a move has brought another entry to the path since the first call. It follows the planning.
    pub async fn check_root(&self) -> DriveResult<()> {
        if !self.is_retry || self.path.is_root() {
            return Ok(());
        }
        let Some(root) = self.find_root().await? else { return Ok(()) };
        let (file_id, version) = self.note.root.unwrap_or((root.file_id, 0));
        let options = ReadOptions { moves: MoveTracing::Link, newest_first: true, ..self.build_read_options() };
        let mut later_versions = stream_history(&*self.backend.drive, self.path.clone(), options);
        let mut is_replaced = file_id != root.file_id;
        while !is_replaced && let Some(later) = later_versions.try_next().await?.filter(|later| later.version > version)
        {
            is_replaced = later.moved_from.is_some();
        }
        match is_replaced {
            true => Err(DriveError::PathConflict(format!(
                "a move has replaced {:?} since the first call with this idempotency key",
                self.path.as_str()
            ))),
            false => Ok(()),
        }
    }

    fn build_read_options(&self) -> ReadOptions {
        ReadOptions {
            consistency: Consistency::Latest,
            deleted: true,
            timeout: self.options.timeout,
            ..ReadOptions::default()
        }
    }

    async fn find_root(&self) -> DriveResult<Option<VersionInfo>> {
        match self.backend.drive.get_info(self.path, self.build_read_options()).await {
            Err(DriveError::NotFound { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// In a retry, makes the steps of `plan` fail that would undo a deletion or move since the first call.
    pub async fn restrict_plan(&self, plan: &mut TreePlan, baseline: &Baseline) -> DriveResult<()> {
        if !self.note.plan.as_ref().is_some_and(|stored| stored.has_absences) {
            return Ok(());
        }
        plan.refuse_unplanned_restores(&*self.backend.drive, baseline, self.options.timeout).await
    }

    /// Returns how many restores and deletions of the first call's plan, which `baseline` is, `plan` no longer needs.
    pub fn count_earlier_changes(&self, plan: &TreePlan, baseline: &Baseline) -> [u64; 2] {
        let planned_counts = self.note.plan.as_ref().map(|stored| stored.change_counts).unwrap_or_default();
        std::array::from_fn(|index| {
            planned_counts[index].saturating_sub(plan.count_changes(ACTIONS[index], Some(baseline)))
        })
    }

    /// Precedes the first write of `plan`. Returns `false` if another call has begun meanwhile: this one must then be
    /// opened again, as its retry.
    pub async fn record_start(&mut self, plan: &TreePlan) -> DriveResult<bool> {
        if self.is_retry || self.options.idempotency_key.is_none() {
            return Ok(true);
        }
        let mut fingerprints = plan.list_fingerprints();
        // The histories show a restore of one member's changes each later deletion.
        let has_absences = !matches!(self.note.operation, TreeOperation::RestoreMember { .. });
        if has_absences {
            fingerprints.extend(plan.read_absence_fingerprints(&*self.backend.drive, self.options.timeout).await?);
        }
        let pages = Vec::from_iter(fingerprints.chunks(FINGERPRINTS_PER_NOTE).map(|page| page.join(" ")));
        let (request, pages) = (&*self, &pages);
        let add_page = |index: usize| async move {
            let options = request.derive_options(index);
            request.backend.administration.add_request_note(request.path, &options, START_NOTE, &pages[index]).await
        };
        stream::iter(1..pages.len()).map(add_page).buffer_unordered(MAX_CONCURRENT_NOTES).try_collect::<()>().await?;
        let first_page = pages.first().cloned().unwrap_or_default();
        let change_counts = ACTIONS.map(|action| plan.count_changes(action, None));
        self.note.plan = Some(StoredPlan { first_page, page_count: pages.len(), has_absences, change_counts });
        self.add_note(START_NOTE).await?;
        let text = self.backend.administration.read_request_note(self.path, self.options).await?;
        let stored = text.map(|text| serde_json::from_str::<Note>(&text));
        Ok(stored.is_none_or(|note| note.is_ok_and(|note| note.call_id == self.note.call_id && note.report.is_none())))
    }

    /// Stores the `report` of a call that has succeeded whole.
    pub async fn record_report(mut self, mut report: Value) -> DriveResult<()> {
        if report.to_string().len() > MAX_REPORT_BYTES {
            report["changes"] = Value::Array(Vec::new());
        }
        if report.to_string().len() > MAX_REPORT_BYTES {
            report["kept"] = Value::Array(Vec::new());
        }
        (self.note.report, self.note.plan) = (Some(report), None);
        self.add_note(REPORT_NOTE).await.or(Err(DriveError::OutcomeUnknown))
    }

    async fn add_note(&self, number: u64) -> DriveResult<()> {
        if self.options.idempotency_key.is_none() {
            return Ok(());
        }
        let text = serde_json::to_string(&self.note).expect("a note has only text keys");
        self.backend.administration.add_request_note(self.path, self.options, number, &text).await
    }
}
