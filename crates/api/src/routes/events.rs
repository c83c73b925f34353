//! The stream of new versions.

use axum::extract::State;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures::StreamExt;
use meshdrive_drive::VersionInfo;

use crate::Backend;
use crate::extract::Parameters;
use crate::wire::{ApiResult, ERROR_EVENT, EventQuery, ProblemDetails};

/// Watch for new versions
///
/// Each version that this peer exposes after the status line is one server-sent event. If the subscriber falls too
/// far behind, the stream ends with an event of type `error`, whose data is a problem.
#[utoipa::path(
    get, path = "/v1/events", tag = "events", params(EventQuery),
    responses((status = OK, description = "The events", body = VersionInfo, content_type = "text/event-stream"))
)]
pub async fn subscribe_events(
    State(backend): State<Backend>,
    Parameters(query): Parameters<EventQuery>,
) -> ApiResult<impl IntoResponse> {
    let versions = backend.drive.subscribe_events(query.prefix.unwrap_or_default().trim_start_matches('/')).await?;
    let events = versions.map(|result| match result {
        Ok(info) => Event::default().json_data(info),
        Err(error) => Event::default().event(ERROR_EVENT).json_data(ProblemDetails::from(error)),
    });
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}
