//! Why a request failed.

pub(crate) mod member_errors;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use meshdrive_client::wire::ProblemDetails;
use meshdrive_core::interface::DriveError;

use self::member_errors::MemberErrors;
use crate::api::respond_with_problem;

pub(crate) type DavResult<T> = Result<T, DavError>;

#[derive(Debug)]
pub(crate) enum DavError {
    /// A refusal, in the format of the HTTP API.
    Problem(Box<ProblemDetails>),
    /// An operation on a directory tree has ended, and has failed for these members.
    Members(MemberErrors),
}

impl DavError {
    pub(crate) fn new(status: StatusCode, detail: impl Into<String>) -> Self {
        Self::Problem(Box::new(ProblemDetails::from_status(status, detail.into())))
    }

    pub(crate) fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::Problem(problem) if problem.status == StatusCode::GATEWAY_TIMEOUT.as_u16())
    }
}

pub(crate) fn convert_error(error: DriveError) -> ProblemDetails {
    match error {
        // WebDAV clients do not know status 428. Here it means that the file was created concurrently.
        DriveError::PreconditionRequired(current) => DriveError::StaleVersion(Some(current)).into(),
        error => error.into(),
    }
}

impl From<DriveError> for DavError {
    fn from(error: DriveError) -> Self {
        Self::Problem(Box::new(convert_error(error)))
    }
}

impl IntoResponse for DavError {
    fn into_response(self) -> Response {
        match self {
            Self::Problem(problem) => respond_with_problem(*problem),
            Self::Members(errors) => errors.into_response(),
        }
    }
}
