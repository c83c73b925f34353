//! Runs many small requests of the page at once. A browser opens 6 connections to a host, which is too few for the peer to
//! commit uploads together.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header;
use axum::{Json, Router};
use futures::future::try_join_all;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use meshdrive_core::interface::{DriveError, DriveResult};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::api::error::ApiResult;
use crate::api::extract::Upload;
use crate::api::framing::FrameReader;

/// The methods and routes that a batch may have. The files token permits each, and each has a short reply in JSON.
const BATCHED_ROUTES: [(&str, &str); 3] = [("GET", "/v1/info/"), ("PUT", "/v1/dirs/"), ("PUT", "/v1/files/")];
const MAX_BATCH_LENGTH: usize = 128;
/// The bound on the body, which is held in memory.
const MAX_BATCH_BYTES: u64 = 8 << 20;
/// Further batches wait.
const MAX_CONCURRENT_BATCHES: usize = 8;
const MAX_REPLY_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct BatchRunner {
    api: Router,
    slots: Arc<Semaphore>,
}

impl BatchRunner {
    pub fn new(api: Router) -> Self {
        Self { api, slots: Arc::new(Semaphore::new(MAX_CONCURRENT_BATCHES)) }
    }

    async fn send_request(&self, request: Request) -> DriveResult<Reply> {
        let Ok(response) = TowerToHyperService::new(self.api.clone()).call(request).await;
        let status = response.status().as_u16();
        let bytes = axum::body::to_bytes(response.into_body(), MAX_REPLY_BYTES).await.ok();
        let body = bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()).ok_or(DriveError::OutcomeUnknown)?;
        Ok(Reply { status, body })
    }
}

/// The line of JSON before the `size` bytes of a request's body.
#[derive(Deserialize)]
struct RequestHead {
    method: String,
    url: String,
    headers: BTreeMap<String, String>,
    size: u64,
}

#[derive(Serialize)]
pub struct Reply {
    status: u16,
    body: serde_json::Value,
}

/// Returns the reply to each request of the body, in their order. It runs none unless all are well formed.
pub async fn run_batch(State(runner): State<BatchRunner>, Upload(body): Upload) -> ApiResult<Json<Vec<Reply>>> {
    let _slot = runner.slots.acquire().await;
    let requests = decode_requests(FrameReader::new(body.stream)).await?;
    Ok(Json(try_join_all(requests.into_iter().map(|request| runner.send_request(request))).await?))
}

async fn decode_requests(mut reader: FrameReader) -> DriveResult<Vec<Request>> {
    let (mut requests, mut total_bytes) = (Vec::new(), 0_u64);
    while reader.fill_buffer().await? {
        let (RequestHead { method, url, headers, size }, line_length) = reader.read_json_line().await?;
        total_bytes = total_bytes.saturating_add(size).saturating_add(line_length);
        if total_bytes > MAX_BATCH_BYTES || requests.len() == MAX_BATCH_LENGTH {
            let detail = format!("a batch has at most {MAX_BATCH_LENGTH} requests and {MAX_BATCH_BYTES} bytes");
            return Err(DriveError::TooLarge(detail));
        }
        if !BATCHED_ROUTES.iter().any(|(batched_method, route)| method == *batched_method && url.starts_with(route)) {
            return Err(DriveError::InvalidRequest(format!("a batch cannot have the request {method:?} {url:?}")));
        }
        let mut content = Vec::new();
        while (content.len() as u64) < size {
            content.extend_from_slice(&reader.read_content(size - content.len() as u64).await?);
        }
        let builder = Request::builder().method(&*method).uri(&url).header(header::CONTENT_LENGTH, size);
        let request =
            headers.iter().fold(builder, |builder, (name, value)| builder.header(name, value)).body(content.into());
        requests
            .push(request.map_err(|error| DriveError::InvalidRequest(format!("invalid request {url:?}: {error}")))?);
    }
    Ok(requests)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use meshdrive_core::interface::Body;

    use super::*;

    async fn count_requests(frames: &[(&str, &str, u64)]) -> DriveResult<usize> {
        let encode_frame = |(method, url, size): &(&str, &str, u64)| {
            format!("{}\nabc", serde_json::json!({"method": method, "url": url, "headers": {}, "size": size}))
        };
        let body = Body::from(Bytes::from(String::from_iter(frames.iter().map(encode_frame))));
        decode_requests(FrameReader::new(body.stream)).await.map(|requests| requests.len())
    }

    #[tokio::test]
    async fn batch_is_refused_beyond_its_routes_and_bounds() {
        let upload = ("PUT", "/v1/files/plan", 3);
        assert_eq!(count_requests(&[upload; MAX_BATCH_LENGTH]).await, Ok(MAX_BATCH_LENGTH));
        for frames in [&[upload; MAX_BATCH_LENGTH + 1][..], &[("PUT", "/v1/files/plan", u64::MAX)]] {
            assert!(matches!(count_requests(frames).await, Err(DriveError::TooLarge(_))));
        }
        for frame in [("POST", "/v1/invitations", 3), ("GET", "/v1/files/plan", 3), ("PUT", "/v1/files/plan", 4)] {
            assert!(matches!(count_requests(&[upload, frame]).await, Err(DriveError::InvalidRequest(_))), "{frame:?}");
        }
    }
}
