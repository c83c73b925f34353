//! Answers the bulk reads of `get -r` and `sync`, and the prefetches of the mount.

use std::convert::Infallible;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use futures::stream;
use meshdrive_client::wire::{EmptyReply, encode_contents};
use meshdrive_core::interface::FileRead;

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{JsonBody, Parsed};
use crate::api::possessions::ClientPossessions;

pub async fn read_files(
    State(backend): State<Backend>,
    Parsed(timeout): Parsed<Duration>,
    possessions: ClientPossessions,
    JsonBody(files): JsonBody<Vec<FileRead>>,
) -> ApiResult<Body> {
    let contents = backend.drive.read_files(&files, timeout).await?;
    contents.iter().flatten().for_each(|content| possessions.record_read(&content.info));
    Ok(Body::from_stream(stream::iter(encode_contents(contents).into_iter().map(Ok::<_, Infallible>))))
}

pub async fn prefetch_files(
    State(backend): State<Backend>,
    Parsed(timeout): Parsed<Duration>,
    JsonBody(files): JsonBody<Vec<FileRead>>,
) -> ApiResult<Json<EmptyReply>> {
    backend.drive.prefetch_files(&files, timeout).await?;
    Ok(Json(EmptyReply {}))
}
