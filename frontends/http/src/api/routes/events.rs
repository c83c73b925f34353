//! The stream of new versions.

use axum::extract::State;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures::{Stream, StreamExt, stream};
use meshdrive_client::wire::{ERROR_EVENT, EventQuery, ProblemDetails};
use meshdrive_core::interface::{DriveError, DriveResult, DriveStream, VersionInfo};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::Parameters;

/// Below the peer's limit of 4,096 subscriptions, so that its pins always get theirs.
const MAX_EVENT_STREAMS: usize = 3072;
/// The events that one stream prepares in its turn.
const EVENTS_PER_TURN: usize = 64;

static STREAM_SLOTS: Semaphore = Semaphore::const_new(MAX_EVENT_STREAMS);
static DELIVERY_TURN: Mutex<()> = Mutex::const_new(());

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
    let build_error =
        |_| DriveError::Overloaded(format!("this peer is at its limit of {MAX_EVENT_STREAMS} event streams"));
    let slot = STREAM_SLOTS.try_acquire().map_err(build_error)?;
    let prefix = query.prefix.as_deref().unwrap_or_default().trim_start_matches('/');
    let versions = match query.hints {
        _ if query.leases == Some(true) => backend.drive.subscribe_lease_hints(prefix).await?,
        Some(true) => backend.drive.subscribe_hints(prefix).await?,
        _ => backend.drive.subscribe_events(prefix).await?,
    };
    let events = deliver_in_turns(versions, slot).map(|result| match result {
        Ok(info) => Event::default().json_data(info),
        Err(error) => Event::default().event(ERROR_EVENT).json_data(ProblemDetails::from(error)),
    });
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}

/// Lets one stream at a time continue, after the other tasks have run. Otherwise each version would put the work of
/// every stream ahead of the next step of each save.
fn deliver_in_turns(
    versions: DriveStream<VersionInfo>,
    slot: SemaphorePermit<'static>,
) -> impl Stream<Item = DriveResult<VersionInfo>> {
    let batches = stream::unfold((versions.ready_chunks(EVENTS_PER_TURN), slot), async |(mut batches, slot)| {
        let turn = DELIVERY_TURN.lock().await;
        tokio::task::yield_now().await;
        drop(turn);
        Some((stream::iter(batches.next().await?), (batches, slot)))
    });
    batches.flatten()
}
