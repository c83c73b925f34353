//! Errors as `application/problem+json` (RFC 9457).

use meshdrive_core::interface::{DriveError, LeaseHolder, VersionInfo};
use reqwest::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The media type of every error.
pub const PROBLEM_MEDIA_TYPE: &str = "application/problem+json";

/// The body of every error.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProblemDetails {
    /// The reason phrase of `status`.
    pub title: String,
    /// The HTTP status.
    pub status: u16,
    /// Stable identifier, such as `stale_version`. Only after `outcome_unknown` may the write have been applied.
    pub code: String,
    /// The cause, for people.
    pub detail: String,
    /// With `stale_version` and `precondition_required`: the newest version, if the path was ever written.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub current: Option<Box<VersionInfo>>,
    /// With `not_found`: the version of the deletion, if the path was deleted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    /// With `stale_lease`: the epoch that was refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lease_epoch: Option<u64>,
    /// With `lease_held`: the member who holds the lease.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub member: Option<String>,
    /// With `lease_held`: the peer on which it was acquired.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peer: Option<String>,
    /// With `lease_held`: the time until it expires, unless it is renewed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub remaining_ms: Option<u64>,
    /// With `invalid_request`: true if a write with another method or body was applied with the `Idempotency-Key`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_reused: Option<bool>,
    /// With `invalid_request`: true if a move or file set crosses the boundary of a volume.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub crosses_volumes: Option<bool>,
}

impl ProblemDetails {
    fn new(status: StatusCode, code: &str, detail: String) -> Self {
        let title = status.canonical_reason().unwrap_or_default().to_owned();
        Self { title, status: status.as_u16(), code: code.to_owned(), detail, ..Self::default() }
    }

    /// Describes an `invalid_request` for which HTTP has a more specific `status` than 400.
    pub fn from_status(status: StatusCode, detail: String) -> Self {
        Self::new(status, "invalid_request", detail)
    }
}

fn classify_error(error: &DriveError) -> (StatusCode, &'static str) {
    match error {
        DriveError::StaleVersion(_) => (StatusCode::PRECONDITION_FAILED, "stale_version"),
        DriveError::PreconditionRequired(_) => (StatusCode::PRECONDITION_REQUIRED, "precondition_required"),
        DriveError::StaleLease(_) => (StatusCode::CONFLICT, "stale_lease"),
        DriveError::LeaseHeld(_) => (StatusCode::LOCKED, "lease_held"),
        DriveError::PathConflict(_) => (StatusCode::CONFLICT, "path_conflict"),
        DriveError::NotFound { .. } => (StatusCode::NOT_FOUND, "not_found"),
        DriveError::InvalidRequest(_) | DriveError::IdempotencyKeyReused(_) | DriveError::CrossesVolumes(_) => {
            (StatusCode::BAD_REQUEST, "invalid_request")
        }
        DriveError::Unauthorized(_) => (StatusCode::UNAUTHORIZED, "unauthorized"),
        DriveError::Forbidden(_) => (StatusCode::FORBIDDEN, "forbidden"),
        DriveError::TooLarge(_) => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
        DriveError::Overloaded(_) => (StatusCode::TOO_MANY_REQUESTS, "overloaded"),
        DriveError::Unavailable(_) => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
        DriveError::CatchingUp(_) => (StatusCode::SERVICE_UNAVAILABLE, "catching_up"),
        DriveError::NoSpace(_) => (StatusCode::INSUFFICIENT_STORAGE, "no_space"),
        DriveError::QuotaExceeded(_) => (StatusCode::INSUFFICIENT_STORAGE, "quota_exceeded"),
        DriveError::OutcomeUnknown => (StatusCode::GATEWAY_TIMEOUT, "outcome_unknown"),
    }
}

impl From<DriveError> for ProblemDetails {
    fn from(error: DriveError) -> Self {
        let (status, code) = classify_error(&error);
        let problem = Self::new(status, code, error.to_string());
        match error {
            DriveError::StaleVersion(current) => Self { current, ..problem },
            DriveError::PreconditionRequired(current) => Self { current: Some(current), ..problem },
            DriveError::StaleLease(lease_epoch) => Self { lease_epoch: Some(lease_epoch), ..problem },
            DriveError::NotFound { version, .. } => Self { version, ..problem },
            DriveError::LeaseHeld(LeaseHolder { member, peer, remaining_ms }) => {
                Self { member: Some(member), peer: Some(peer), remaining_ms: Some(remaining_ms), ..problem }
            }
            DriveError::IdempotencyKeyReused(_) => Self { key_reused: Some(true), ..problem },
            DriveError::CrossesVolumes(_) => Self { crosses_volumes: Some(true), ..problem },
            _ => problem,
        }
    }
}

/// Begins the `detail` of a `not_found` that concerns the route and no file. Released peers send it.
pub const UNKNOWN_ROUTE_PREFIX: &str = "the API has no route ";

impl ProblemDetails {
    /// Returns the error that this problem describes, or `None` if the code is unknown or its fields are missing.
    pub fn into_error(self) -> Option<DriveError> {
        Some(match self.code.as_str() {
            "stale_version" => DriveError::StaleVersion(self.current),
            "precondition_required" => DriveError::PreconditionRequired(self.current?),
            "stale_lease" => DriveError::StaleLease(self.lease_epoch?),
            "lease_held" => DriveError::LeaseHeld(LeaseHolder {
                member: self.member?,
                peer: self.peer?,
                remaining_ms: self.remaining_ms?,
            }),
            "path_conflict" => DriveError::PathConflict(self.detail),
            "not_found" if self.detail.starts_with(UNKNOWN_ROUTE_PREFIX) => DriveError::InvalidRequest(format!(
                "the running peer is older than this program, so restart it with the new version ({})",
                self.detail
            )),
            "not_found" => DriveError::NotFound { detail: self.detail, version: self.version },
            "invalid_request" if self.key_reused == Some(true) => DriveError::IdempotencyKeyReused(self.detail),
            "invalid_request" if self.crosses_volumes == Some(true) => DriveError::CrossesVolumes(self.detail),
            "invalid_request" => DriveError::InvalidRequest(self.detail),
            "unauthorized" => DriveError::Unauthorized(self.detail),
            "forbidden" => DriveError::Forbidden(self.detail),
            "too_large" => DriveError::TooLarge(self.detail),
            "overloaded" => DriveError::Overloaded(self.detail),
            "unavailable" => DriveError::Unavailable(self.detail),
            "catching_up" => DriveError::CatchingUp(self.detail),
            "no_space" => DriveError::NoSpace(self.detail),
            "quota_exceeded" => DriveError::QuotaExceeded(self.detail),
            "outcome_unknown" => DriveError::OutcomeUnknown,
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::interface::DriveError::*;

    use super::*;

    #[test]
    fn every_error_survives_its_json_form() {
        let current = Box::new(VersionInfo { version: 3, ..VersionInfo::default() });
        let structured_errors = [
            StaleVersion(None),
            StaleVersion(Some(current.clone())),
            PreconditionRequired(current),
            StaleLease(4),
            LeaseHeld(LeaseHolder { member: "ana".into(), peer: "perth-1".into(), remaining_ms: 5 }),
            NotFound { detail: "deleted".into(), version: Some(2) },
            OutcomeUnknown,
        ];
        let text_errors = [
            PathConflict,
            InvalidRequest,
            IdempotencyKeyReused,
            CrossesVolumes,
            Unauthorized,
            Forbidden,
            TooLarge,
            Overloaded,
            Unavailable,
            CatchingUp,
            NoSpace,
            QuotaExceeded,
        ];
        for error in structured_errors.into_iter().chain(text_errors.map(|variant| variant("detail".into()))) {
            let json = serde_json::to_string(&ProblemDetails::from(error.clone())).unwrap();
            assert_eq!(serde_json::from_str::<ProblemDetails>(&json).unwrap().into_error(), Some(error));
        }
    }
}
