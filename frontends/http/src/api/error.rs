//! Errors as HTTP responses.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use meshdrive_client::OVERLOAD_RETRY_DELAY;
use meshdrive_client::wire::{PROBLEM_MEDIA_TYPE, ProblemDetails, VERSION_HEADER};
use meshdrive_core::interface::DriveError;

/// Returns the response whose status and body are those of `problem`.
pub fn respond_with_problem(problem: ProblemDetails) -> Response {
    let status = StatusCode::from_u16(problem.status).expect("the status was copied from a StatusCode");
    let mut response = (status, [(header::CONTENT_TYPE, PROBLEM_MEDIA_TYPE)], Json(&problem)).into_response();
    if let Some(version) = problem.version {
        response.headers_mut().insert(VERSION_HEADER, version.into());
    }
    if status == StatusCode::TOO_MANY_REQUESTS {
        response.headers_mut().insert(header::RETRY_AFTER, OVERLOAD_RETRY_DELAY.as_secs().into());
    }
    if status == StatusCode::UNAUTHORIZED {
        response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

/// A [`DriveError`] that a handler or an extractor returns.
pub struct ApiError(pub DriveError);

pub(crate) type ApiResult<T> = Result<T, ApiError>;

impl From<DriveError> for ApiError {
    fn from(error: DriveError) -> Self {
        Self(error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        respond_with_problem(self.0.into())
    }
}
