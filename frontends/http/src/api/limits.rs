//! Middleware that bounds the resources of requests.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{Method, header};
use axum::middleware::Next;
use axum::response::Response;
use futures::{StreamExt, stream};
use meshdrive_core::interface::DriveError;
use meshdrive_platform::task_gate::{check_disk_backlog, run_gated_task};
use tokio::sync::{Mutex, Semaphore};

use crate::api::error::ApiResult;

/// The most requests of one listener that wait for their status line at once.
pub const MAX_CONCURRENT_REQUESTS: usize = 4096;
/// The most of those that write a file, so that an excess of saves never keeps out reads and lease renewals.
const MAX_CONCURRENT_FILE_WRITES: usize = MAX_CONCURRENT_REQUESTS / 2;
/// How long the rest of a refused upload is read before its connection is closed.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);

/// The free capacity of one listener.
pub struct RequestSlots {
    requests: Semaphore,
    file_writes: Semaphore,
}

impl Default for RequestSlots {
    fn default() -> Self {
        Self {
            requests: Semaphore::new(MAX_CONCURRENT_REQUESTS),
            file_writes: Semaphore::new(MAX_CONCURRENT_FILE_WRITES),
        }
    }
}

fn is_file_write(request: &Request) -> bool {
    matches!(*request.method(), Method::PUT | Method::POST | Method::PATCH | Method::DELETE)
        && ["/v1/files/", "/v1/file-sets", "/v1/edits/", "/dav/"]
            .iter()
            .any(|route| request.uri().path().starts_with(route))
}

/// Refuses a request with `overloaded` while all `slots` for it are taken, or the disk is far behind.
pub async fn limit_concurrency(
    State(slots): State<Arc<RequestSlots>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let build_error =
        |limit, kind| DriveError::Overloaded(format!("this peer is at its limit of {limit} concurrent {kind}"));
    let write_slot = is_file_write(&request).then(|| slots.file_writes.try_acquire()).transpose();
    let _write_slot = write_slot.map_err(|_| build_error(MAX_CONCURRENT_FILE_WRITES, "file writes"))?;
    let _slot = slots.requests.try_acquire().map_err(|_| build_error(MAX_CONCURRENT_REQUESTS, "requests"))?;
    check_disk_backlog().map_err(|error| DriveError::Overloaded(error.to_string()))?;
    Ok(run_gated_task(next.run(request)).await)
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
