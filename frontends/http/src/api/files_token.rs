//! The requests that the files token permits. A route that is not listed here needs the API token.

use axum::extract::Query;
use axum::http::{Method, Uri};

/// Any method is permitted at and below these paths.
const FILE_ROUTES: [&str; 22] = [
    "/dav",
    meshdrive_client::POSSESSION_ROUTE,
    meshdrive_client::wire::BULK_READ_ROUTE,
    "/web",
    "/v1/changes",
    "/v1/conflicts",
    "/v1/deletions",
    "/v1/dirs",
    "/v1/edits",
    "/v1/events",
    "/v1/file-sets",
    "/v1/files",
    "/v1/history",
    "/v1/info",
    "/v1/leases",
    "/v1/locations",
    "/v1/marks",
    "/v1/moves",
    "/v1/restores",
    "/v1/trees",
    "/v1/usage",
    "/v1/version-status",
];
/// Only `GET` and `HEAD` are permitted. The page, the command line and a monitor need them.
const STATUS_ROUTES: [&str; 13] = [
    "/metrics",
    "/v1/drive",
    "/v1/groups",
    "/v1/members",
    "/v1/openapi.json",
    "/v1/peers",
    "/v1/pins",
    "/v1/replicas",
    "/v1/space",
    "/v1/status",
    "/v1/syncs",
    "/v1/undone",
    "/v1/volumes",
];

/// Returns whether a monitor may send `method` to `uri`. These replies name no file, as the status can.
pub(super) fn is_monitoring(method: &Method, uri: &Uri) -> bool {
    ["/metrics", "/v1/drive", "/v1/openapi.json"].contains(&uri.path()) && matches!(*method, Method::GET | Method::HEAD)
}

/// Returns whether the holder of the files token may send `method` to `uri`.
pub(super) fn is_permitted(method: &Method, uri: &Uri) -> bool {
    let is_below =
        |route: &str| uri.path().strip_prefix(route).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'));
    if is_below("/v1/leases") && has_force_parameter(uri) {
        return false;
    }
    let is_status_request = uri.path() == "/" || STATUS_ROUTES.into_iter().any(is_below);
    FILE_ROUTES.into_iter().any(is_below) || is_status_request && matches!(*method, Method::GET | Method::HEAD)
}

/// The forced release of a lease is an admin's operation.
fn has_force_parameter(uri: &Uri) -> bool {
    let parameters = Query::<Vec<(String, String)>>::try_from_uri(uri).ok();
    parameters.is_none_or(|parameters| parameters.iter().any(|(name, value)| name == "force" && value != "false"))
}
