//! Restoring and deleting whole trees.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures::StreamExt;
use futures::future::{OptionFuture, join};
use jiff::Timestamp;
use meshdrive_client::trees::{
    Baseline, KeptEntry, TreeAction, TreeChange, TreeMarks, TreePlan, find_deletion_start, plan_deletion,
    plan_member_restore, plan_rest_of_undeletion, plan_restore, plan_undeletion, report_unreadable_volumes,
};
use meshdrive_client::wire::{MarkReply, ProblemDetails};
use meshdrive_core::interface::{Drive, DriveError, DriveResult, ReadOptions, WriteOptions};
use meshdrive_core::path::DrivePath;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::{IntoParams, ToSchema};

use super::tree_requests::{TreeOperation, TreeRequest};
use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{EntryPath, Parameters, Parsed, parse_time};

/// The most items of each list in a reply.
pub(super) const MAX_ITEM_COUNT: usize = 1000;
/// The writes that one request has in progress.
const JOB_COUNT: usize = 256;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DryRunQuery {
    /// Lists the changes without making them.
    dry_run: Option<bool>,
    /// With `dry_run` and an `Idempotency-Key`: a later call with that key changes only the versions that this one lists.
    store_plan: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct MemberQuery {
    /// Undoes only the changes of this member. It needs `since`, and excludes `at`.
    member: Option<String>,
    /// With `member`: the RFC 3339 time of the earliest change to undo.
    since: Option<String>,
}

/// When the deletion of a file or tree began.
#[derive(Serialize, ToSchema)]
pub struct DeletionStart {
    /// An RFC 3339 time just before the first deletion. As `at`, it selects the tree with all its entries.
    before: String,
}

/// The outcome of a restore or deletion of a tree.
#[derive(Default, Serialize, ToSchema)]
pub struct TreeReport {
    /// Restored files and directories, and moves of directories.
    restored_count: u64,
    /// Deleted files and directories.
    deleted_count: u64,
    /// Files that were already as they had been.
    unchanged_count: u64,
    /// Changes that failed. Repeating the request tries them again.
    failed_count: u64,
    /// Those of the failed changes that may have been applied, with `outcome_unknown`.
    unknown_count: u64,
    /// The restores that the first call with this idempotency key has planned, and that were done before this call.
    earlier_restored_count: u64,
    /// The deletions that the first call with this idempotency key has planned, and that were done before this call.
    earlier_deleted_count: u64,
    /// The first 1000 changes.
    changes: Vec<TreeChange>,
    /// The first 1000 failures.
    failures: Vec<TreeFailure>,
    /// The entries that do not become as they were: volumes that this peer cannot read, and with `member` later saves of others.
    kept_count: usize,
    /// The first 1000 of those.
    kept: Vec<KeptEntry>,
}

/// A change that failed.
#[derive(Serialize, ToSchema)]
pub struct TreeFailure {
    path: DrivePath,
    problem: ProblemDetails,
}

/// Find the time before the deletion of a tree
///
/// That is its last deletion, or with `at` the last one by that time.
#[utoipa::path(
    get, path = "/v1/deletions/{path}", tag = "directories",
    params(("path" = String, Path), ("at" = Option<String>, Query, nullable = false)),
    responses((status = OK, description = "The start of the deletion", body = DeletionStart))
)]
pub async fn get_deletion_start(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(ReadOptions { at, timeout, .. }): Parsed<ReadOptions>,
) -> ApiResult<Json<DeletionStart>> {
    let start_ns = find_deletion_start(&*backend.drive, &path, at, timeout).await?;
    let before = Timestamp::from_nanosecond(i128::from(start_ns) - 1).expect("each 64-bit time is in range");
    Ok(Json(DeletionStart { before: before.to_string() }))
}

/// Mark a directory
///
/// A listing with the mark tells each entry whose write began after this call. The directory gets no version.
#[utoipa::path(
    post, path = "/v1/marks/{path}", tag = "directories", params(("path" = String, Path)),
    responses((status = OK, description = "The mark", body = MarkReply))
)]
pub async fn mark_directory(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(timeout): Parsed<Duration>,
) -> ApiResult<Json<MarkReply>> {
    Ok(Json(MarkReply { mark: backend.drive.mark_directory(&path, timeout).await? }))
}

/// Make a file or tree as it was, by new versions
///
/// It deletes what was created since. With `member` it undoes only that member's changes, and with neither that nor `at`
/// the deletion of the path.
#[utoipa::path(
    post, path = "/v1/trees/{path}", tag = "directories",
    params(("path" = String, Path), ("at" = Option<String>, Query, nullable = false), MemberQuery, DryRunQuery),
    responses((status = OK, description = "What was changed, and what failed", body = TreeReport))
)]
pub async fn restore_tree(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
    Parameters(query): Parameters<DryRunQuery>,
    Parameters(MemberQuery { member, since }): Parameters<MemberQuery>,
    Parsed(ReadOptions { at, .. }): Parsed<ReadOptions>,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<Value>> {
    let operation = match (member, since, at) {
        (None, None, at) => TreeOperation::Restore { at },
        (Some(member), Some(since), None) => {
            TreeOperation::RestoreMember { member, since_ns: parse_time("since", &since)? }
        }
        _ => return Err(DriveError::InvalidRequest("member and since need each other, and exclude at".into()).into()),
    };
    change_tree(&backend, &path, &operation, query, options).await
}

/// Delete a directory with everything in it
#[utoipa::path(
    delete, path = "/v1/trees/{path}", tag = "directories", params(("path" = String, Path), DryRunQuery),
    responses((status = OK, description = "What was deleted, and what failed", body = TreeReport))
)]
pub async fn delete_tree(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parameters(query): Parameters<DryRunQuery>,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<Value>> {
    change_tree(&backend, &path, &TreeOperation::Delete, query, options).await
}

/// Returns a [`TreeReport`].
async fn change_tree(
    backend: &Backend,
    path: &DrivePath,
    operation: &TreeOperation,
    query: DryRunQuery,
    mut options: WriteOptions,
) -> ApiResult<Json<Value>> {
    reject_preconditions(&options)?;
    let (is_dry_run, stores_plan) = (query.dry_run == Some(true), query.store_plan == Some(true));
    if stores_plan && !(is_dry_run && options.idempotency_key.is_some()) {
        return Err(DriveError::InvalidRequest("store_plan needs dry_run and an Idempotency-Key".to_owned()).into());
    }
    options.idempotency_key.take_if(|_| is_dry_run && !stores_plan);
    let (request, plan, [earlier_restored_count, earlier_deleted_count]) = loop {
        // The marks wait for no other read, because a save that precedes them counts as part of the tree.
        let marking = ((!is_dry_run || stores_plan) && !matches!(operation, TreeOperation::RestoreMember { .. }))
            .then(|| TreeMarks::create(&*backend.drive, std::slice::from_ref(path), options.timeout));
        let (marks, request) =
            join(OptionFuture::from(marking), TreeRequest::open(backend, path, &options, operation)).await;
        let mut request = request?;
        if let Some(report) = request.take_report() {
            return Ok(Json(report));
        }
        let baseline = match request.is_retry {
            true => request.read_baseline().await?,
            false => marks.transpose()?.map_or(Baseline::Listing, Baseline::Marks),
        };
        let plan = plan_call(&*backend.drive, &request, path, operation, &baseline, options.timeout).await;
        let plan =
            report_unreadable_volumes(&*backend.drive, &*backend.administration, path, plan, options.timeout).await?;
        let earlier_counts = request.count_earlier_changes(&plan, &baseline);
        if request.record_start(&plan).await? {
            break (request, plan, earlier_counts);
        }
    };
    let report = run_plan(&*backend.drive, &request, &plan, is_dry_run).await;
    let is_complete = report.failed_count == 0 && !is_dry_run;
    let report = TreeReport { earlier_restored_count, earlier_deleted_count, ..report };
    let report = serde_json::to_value(report).expect("a report has only text keys");
    if is_complete {
        request.record_report(report.clone()).await?;
    }
    Ok(Json(report))
}

async fn plan_call(
    drive: &dyn Drive,
    request: &TreeRequest<'_>,
    path: &DrivePath,
    operation: &TreeOperation,
    baseline: &Baseline,
    timeout: Duration,
) -> DriveResult<TreePlan> {
    let plan = match *operation {
        // It finds directories by their IDs, and may itself move the root.
        TreeOperation::RestoreMember { ref member, since_ns } => {
            return plan_member_restore(drive, path, (member, since_ns), baseline, timeout).await;
        }
        TreeOperation::Restore { at: Some(time_ns) } => plan_restore(drive, path, time_ns, baseline, timeout).await,
        TreeOperation::Restore { at: None } => match request.get_first_root() {
            Some(first_root) => plan_rest_of_undeletion(drive, path, first_root, baseline, timeout).await,
            None => plan_undeletion(drive, path, timeout).await,
        },
        TreeOperation::Delete => plan_deletion(drive, path, baseline, timeout).await,
    };
    let mut plan = match plan {
        // An earlier call has deleted the tree, but did not store its report.
        Err(DriveError::NotFound { .. }) if request.is_retry && *operation == TreeOperation::Delete => {
            TreePlan::default()
        }
        plan => plan?,
    };
    request.check_root().await?;
    request.restrict_plan(&mut plan, baseline).await?;
    Ok(plan)
}

/// No etag or lease covers a tree, and ignoring the header would change what the client has not seen.
fn reject_preconditions(options: &WriteOptions) -> ApiResult<()> {
    if options.base_etag.is_some() || options.lease_epoch.is_some() || options.parent_id.is_some() {
        let detail = "a request for a tree takes neither If-Match nor Meshdrive-Lease-Epoch nor Meshdrive-Parent-Id";
        return Err(DriveError::InvalidRequest(detail.to_owned()).into());
    }
    Ok(())
}

async fn run_plan(drive: &dyn Drive, request: &TreeRequest<'_>, plan: &TreePlan, is_dry_run: bool) -> TreeReport {
    let results = plan.run_steps(JOB_COUNT, move |step| async move {
        let options = request.build_step_options(step);
        let error =
            if is_dry_run { step.simulate().err() } else { step.apply_to(drive, options, &|_| None).await.err() };
        futures::stream::iter(step.get_changes().to_vec().into_iter().map(move |change| (change, error.clone())))
    });
    let mut results = results.flatten().boxed();
    let (kept_count, kept) =
        (plan.kept_entries.len(), plan.kept_entries.iter().take(MAX_ITEM_COUNT).cloned().collect());
    let mut report = TreeReport { unchanged_count: plan.unchanged_count, kept_count, kept, ..TreeReport::default() };
    while let Some((change, error)) = results.next().await {
        match (&error, change.action) {
            (Some(_), _) => report.failed_count += 1,
            (None, TreeAction::Restore | TreeAction::Move) => report.restored_count += 1,
            (None, TreeAction::Delete) => report.deleted_count += 1,
        }
        report.unknown_count += u64::from(error == Some(DriveError::OutcomeUnknown));
        match error {
            Some(error) => report.failures.push(TreeFailure { path: change.path.clone(), problem: error.into() }),
            None => report.changes.push(change.clone()),
        }
        report.failures.truncate(MAX_ITEM_COUNT);
        report.changes.truncate(MAX_ITEM_COUNT);
    }
    report
}
