//! Saving, deleting and moving files.

use axum::Json;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use meshdrive_client::trees::restore_ancestors;
use meshdrive_client::wire::{PatchQuery, RestoreQuery, VERSION_HEADER, VersionList, WriteHeaders};
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{
    Attributes, BaseKind, Consistency, DriveError, DriveResult, FileSetPart, MoveRequest, ReadOptions, VersionInfo,
    WriteMode, WriteOptions,
};
use utoipa::IntoResponses;

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{EntryPath, JsonBody, Parameters, Parsed, Upload};
use crate::api::framing::{decode_edit, decode_file_set};
use crate::api::possessions::ClientPossessions;

/// The reply to a write.
#[derive(IntoResponses)]
pub enum Saved {
    /// The new version
    #[response(status = OK)]
    Updated(VersionInfo),
    /// The first version of the path
    #[response(status = CREATED)]
    Created(VersionInfo),
}

impl From<VersionInfo> for Saved {
    fn from(info: VersionInfo) -> Self {
        if info.version == 1 { Self::Created(info) } else { Self::Updated(info) }
    }
}

impl IntoResponse for Saved {
    fn into_response(self) -> Response {
        let (status, info) = match self {
            Self::Updated(info) => (StatusCode::OK, info),
            Self::Created(info) => (StatusCode::CREATED, info),
        };
        let headers = [(header::ETAG, info.etag.to_string()), (VERSION_HEADER, info.version.to_string())];
        (status, headers, Json(info)).into_response()
    }
}

/// A client that sends `offset` means a patch, so its body must not become the whole file or its end.
fn reject_offset(query: &PatchQuery) -> DriveResult<()> {
    match query.offset {
        Some(_) => Err(DriveError::InvalidRequest("only PATCH takes the parameter offset".to_owned())),
        None => Ok(()),
    }
}

/// Create or overwrite a file
///
/// Missing parent directories are created. Overwriting needs `If-Match`.
#[utoipa::path(
    put, path = "/v1/files/{path}", tag = "files", params(("path" = String, Path), WriteHeaders),
    request_body(description = "The whole content", content_type = "application/octet-stream"), responses(Saved)
)]
pub async fn replace_file(
    State(backend): State<Backend>,
    possessions: ClientPossessions,
    EntryPath(path): EntryPath,
    Parameters(query): Parameters<PatchQuery>,
    Parsed(options): Parsed<WriteOptions>,
    Upload(body): Upload,
) -> ApiResult<Saved> {
    reject_offset(&query)?;
    Ok(possessions.record_write(backend.drive.write_file(&path, WriteMode::Replace, body, options).await?, true).into())
}

/// Append to a file atomically, creating it if needed
#[utoipa::path(
    post, path = "/v1/files/{path}", tag = "files", params(("path" = String, Path), WriteHeaders),
    request_body(description = "The bytes to append", content_type = "application/octet-stream"), responses(Saved)
)]
pub async fn append_to_file(
    State(backend): State<Backend>,
    possessions: ClientPossessions,
    EntryPath(path): EntryPath,
    Parameters(query): Parameters<PatchQuery>,
    Parsed(options): Parsed<WriteOptions>,
    Upload(body): Upload,
) -> ApiResult<Saved> {
    reject_offset(&query)?;
    Ok(possessions.record_write(backend.drive.write_file(&path, WriteMode::Append, body, options).await?, false).into())
}

/// Overwrite a byte range
///
/// It needs `If-Match`, and may extend the file.
#[utoipa::path(
    patch, path = "/v1/files/{path}", tag = "files", params(("path" = String, Path), PatchQuery, WriteHeaders),
    request_body(description = "The new bytes", content_type = "application/octet-stream"), responses(Saved)
)]
pub async fn patch_file(
    State(backend): State<Backend>,
    possessions: ClientPossessions,
    EntryPath(path): EntryPath,
    Parameters(query): Parameters<PatchQuery>,
    Parsed(options): Parsed<WriteOptions>,
    Upload(body): Upload,
) -> ApiResult<Saved> {
    let offset =
        query.offset.ok_or_else(|| DriveError::InvalidRequest("PATCH needs the parameter offset".to_owned()))?;
    Ok(possessions
        .record_write(backend.drive.write_file(&path, WriteMode::Patch { offset }, body, options).await?, false)
        .into())
}

/// Overwrite several byte ranges and set the size, as one version
///
/// It needs `If-Match`.
#[utoipa::path(
    post, path = "/v1/edits/{path}", tag = "files", params(("path" = String, Path), WriteHeaders),
    request_body(
        description = "An `EditLayout` as one line of JSON, then the bytes of its ranges",
        content_type = "application/octet-stream"
    ),
    responses(Saved)
)]
pub async fn edit_file(
    State(backend): State<Backend>,
    possessions: ClientPossessions,
    EntryPath(path): EntryPath,
    Parsed(options): Parsed<WriteOptions>,
    Upload(body): Upload,
) -> ApiResult<Saved> {
    let (mode, body) = decode_edit(body).await?;
    Ok(possessions.record_write(backend.drive.write_file(&path, mode, body, options).await?, false).into())
}

/// Save the content of an earlier version as a new version
///
/// It needs `If-Match`, unless the file is deleted. With `file_id`, the version keeps its attributes too.
#[utoipa::path(
    post, path = "/v1/restores/{path}", tag = "files", params(("path" = String, Path), RestoreQuery, WriteHeaders),
    responses(Saved)
)]
pub async fn restore_file(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parameters(RestoreQuery { version, file_id, source_etag }): Parameters<RestoreQuery>,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Saved> {
    if source_etag.is_some() && file_id.is_none() {
        return Err(DriveError::InvalidRequest("source_etag needs file_id".to_owned()).into());
    }
    let (drive, path, timeout) = (&*backend.drive, &path, options.timeout);
    let options = WriteOptions { source_etag, ..options };
    let restore = |options| match file_id {
        Some(file_id) => drive.copy_version(path, file_id.0, version, options),
        None => drive.write_file(path, WriteMode::Restore { version }, Bytes::new().into(), options),
    };
    let (parent, _) = path.split_last().unwrap_or_default();
    let read_options = ReadOptions { consistency: Consistency::Latest, timeout, ..ReadOptions::default() };
    if (options.base_etag, options.parent_id) == (None, None)
        && matches!(drive.get_info(&parent, read_options).await, Err(DriveError::NotFound { .. }))
    {
        // The path is no entry of the root, so this call saves nothing. It only finds the result of an earlier one.
        match restore(WriteOptions { parent_id: Some(DirectoryId::ROOT), ..options.clone() }).await {
            Err(DriveError::NotFound { .. }) => {}
            result => return Ok(result?.into()),
        }
        let selection = ReadOptions { version: Some(version), file_key: file_id.map(|id| id.0), ..read_options };
        if !drive.get_info(path, selection).await?.expired {
            restore_ancestors(drive, path, timeout).await?;
        }
    }
    Ok(restore(options).await?.into())
}

/// Save several files as one
///
/// Either all are saved or none, and readers get the new versions together.
#[utoipa::path(
    post, path = "/v1/file-sets", tag = "files",
    params(("Idempotency-Key" = Option<String>, Header, nullable = false, min_length = 1)),
    request_body(
        description = "For each file, a `PartHeader` as one line of JSON, then its content",
        content_type = "application/octet-stream"
    ),
    responses((status = OK, description = "The new versions", body = VersionList))
)]
pub async fn write_file_set(
    State(backend): State<Backend>,
    possessions: ClientPossessions,
    Parsed(options): Parsed<WriteOptions>,
    Upload(body): Upload,
) -> ApiResult<Json<VersionList>> {
    let defaults = options.attributes.clone();
    let parts = decode_file_set(body).map_ok(move |part| {
        let attributes = Attributes {
            modified_ns: part.attributes.modified_ns.or(defaults.modified_ns),
            mode: part.attributes.mode.or(defaults.mode),
            symlink: part.attributes.symlink.or(defaults.symlink),
            base: part.attributes.base.or(defaults.base),
            conflict: part.attributes.conflict.or(defaults.conflict.clone()),
            extended_attributes: part.attributes.extended_attributes.or(defaults.extended_attributes.clone()),
            ..Attributes::default()
        };
        FileSetPart { attributes, ..part }
    });
    let versions = backend.drive.write_file_set(parts.boxed(), options).await?.into_iter().map(|version| {
        let is_replacement = !version.deleted && version.conflict.is_none();
        possessions.record_write(version, is_replacement)
    });
    Ok(Json(VersionList { versions: versions.collect() }))
}

/// Set the modification time or mode of a file or directory
#[utoipa::path(
    patch, path = "/v1/info/{path}", tag = "files", params(("path" = String, Path), WriteHeaders), responses(Saved)
)]
pub async fn set_attributes(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Saved> {
    Ok(backend.drive.set_attributes(&path, options).await?.into())
}

/// Delete a file
///
/// It needs `If-Match`.
#[utoipa::path(
    delete, path = "/v1/files/{path}", tag = "files", params(("path" = String, Path), WriteHeaders), responses(Saved)
)]
pub async fn delete_file(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Saved> {
    Ok(backend.drive.delete_file(&path, options).await?.into())
}

/// Rename a file or directory atomically
///
/// It adds a version at `to` and a deletion at `from`, and returns the version of `to`.
#[utoipa::path(
    post, path = "/v1/moves", tag = "files", request_body = MoveRequest, responses(Saved),
    params(
        ("Idempotency-Key" = Option<String>, Header, nullable = false, min_length = 1),
        ("Meshdrive-Base" = Option<BaseKind>, Header, nullable = false),
        ("Meshdrive-Mode" = Option<String>, Header, nullable = false, description = "The new mode, in octal"),
        ("Meshdrive-Modified-Ns" = Option<i64>, Header, nullable = false, description = "The new modification time"),
        ("Meshdrive-Lease-Epoch" = Option<u64>, Header, nullable = false,
            description = "Default for `to_lease_epoch` if `to` is leased, and otherwise for `from_lease_epoch`"),
    )
)]
pub async fn move_entry(
    State(backend): State<Backend>,
    Parsed(options): Parsed<WriteOptions>,
    JsonBody(mut request): JsonBody<MoveRequest>,
) -> ApiResult<Saved> {
    if options.releases_lease || options.attributes != options.attributes.select_for_move() {
        let detail =
            "a move sets only the mode and the time, and releases no lease; send those headers with another call";
        return Err(DriveError::InvalidRequest(detail.to_owned()).into());
    }
    // No precondition in a header is ignored.
    let build_error = |name| DriveError::InvalidRequest(format!("the header {name} matches neither end of the move"));
    if let Some(etag) = options.base_etag.as_ref().filter(|&etag| request.to_etag.as_ref() != Some(etag))
        && request.from_etag.get_or_insert(*etag) != etag
    {
        return Err(build_error("If-Match").into());
    }
    let named_epochs = [request.from_lease_epoch, request.to_lease_epoch];
    let mut source_request = None;
    if let Some(lease_epoch) = options.lease_epoch {
        let epoch = match backend.drive.get_lease_holder(&request.to, options.timeout).await? {
            Some(_) => {
                let is_unassigned = named_epochs == [None, None];
                source_request =
                    is_unassigned.then(|| MoveRequest { from_lease_epoch: Some(lease_epoch), ..request.clone() });
                request.to_lease_epoch.get_or_insert(lease_epoch)
            }
            None => request.from_lease_epoch.get_or_insert(lease_epoch),
        };
        if *epoch != lease_epoch && !named_epochs.contains(&options.lease_epoch) {
            return Err(build_error("Meshdrive-Lease-Epoch").into());
        }
    }
    let result = match (backend.drive.move_entry(request, options.clone()).await, source_request) {
        // The lease of `to` is another, so the header may name that of `from`.
        (Err(DriveError::StaleLease(_)), Some(request)) => backend.drive.move_entry(request, options).await,
        (result, _) => result,
    };
    Ok(result?.into())
}
