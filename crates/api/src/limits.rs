//! Middleware that bounds the resources of requests.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use futures::{StreamExt, stream};
use meshdrive_drive::DriveError;
use tokio::sync::{Mutex, Semaphore};

use crate::wire::ApiResult;

/// The most requests of one listener that wait for their status line at once.
pub const MAX_CONCURRENT_REQUESTS: usize = 4096;
/// How long the rest of a refused upload is read before its connection is closed.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);

/// Refuses a request with `overloaded` while all `request_slots` are taken.
pub async fn limit_concurrency(
    State(request_slots): State<Arc<Semaphore>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let _slot = request_slots.try_acquire().map_err(|_| {
        DriveError::Overloaded(format!("this peer is at its limit of {MAX_CONCURRENT_REQUESTS} concurrent requests"))
    })?;
    Ok(next.run(request).await)
}

/// Reads and drops the rest of a body after an early reply, such as the refusal of a stale upload.
///
/// Many clients read the reply only after they have sent the whole body. If the connection were closed instead, they
/// would report a broken pipe and never see the refusal.
pub async fn discard_unread_body(request: Request, next: Next) -> Response {
    // A client that sends `Expect` watches for an early reply, and reading would ask it to begin the upload.
    if request.body().is_end_stream() || request.headers().contains_key(header::EXPECT) {
        return next.run(request).await;
    }
    let (parts, body) = request.into_parts();
    let shared_stream = Arc::new(Mutex::new(body.into_data_stream().fuse()));
    let mut handler_stream = Arc::clone(&shared_stream).lock_owned().await;
    let body = Body::from_stream(stream::poll_fn(move |context| handler_stream.poll_next_unpin(context)));
    let response = next.run(Request::from_parts(parts, body)).await;
    if !shared_stream.try_lock().is_ok_and(|stream| stream.is_done()) {
        tokio::spawn(tokio::time::timeout(DISCARD_TIMEOUT, async move {
            let mut stream = shared_stream.lock().await;
            while let Some(Ok(_)) = stream.next().await {}
        }));
    }
    response
}
