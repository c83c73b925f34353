//! Refuses a query parameter whose meaning would be lost. Ignoring a misspelt `min_version` would return an older
//! version, and ignoring `dry_run` would delete a file.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::LazyLock;

use axum::extract::{MatchedPath, Request};
use axum::http::Method;
use meshdrive_core::interface::DriveError;

use super::expand_template;
use super::openapi::list_query_parameters;
use crate::api::error::ApiResult;
use crate::api::extract::Parameters;

/// Any read takes these. The token check reads the first two from a download link, and `stream` changes no reply.
const READ_PARAMETERS: [&str; 3] = ["expires", "signature", "stream"];
/// Any call takes these, because ignoring them changes no data: a write acts on the newest version, and a renewal keeps
/// the lease's lifetime.
const HARMLESS_PARAMETERS: [&str; 4] = ["consistency", "min_version", "prefer_pinned", "ttl_ms"];

/// By the route's pattern and the method.
static EXPECTED_NAMES: LazyLock<HashMap<(String, Method), BTreeSet<String>>> = LazyLock::new(|| {
    let mut expected = HashMap::new();
    for (template, method, mut names) in list_query_parameters() {
        names.extend(HARMLESS_PARAMETERS.map(String::from));
        names.extend(READ_PARAMETERS.map(String::from).into_iter().filter(|_| method.is_safe()));
        expected
            .extend(expand_template(&template).into_iter().map(|pattern| ((pattern, method.clone()), names.clone())));
    }
    expected
});

pub(super) async fn check_parameter_names(
    pattern: MatchedPath,
    Parameters(query): Parameters<BTreeMap<String, String>>,
    request: Request,
) -> ApiResult<Request> {
    let method = if request.method() == Method::HEAD { Method::GET } else { request.method().clone() };
    // The router refuses a method that the route does not have.
    let Some(expected) = EXPECTED_NAMES.get(&(pattern.as_str().to_owned(), method)) else { return Ok(request) };
    match query.keys().find(|name| !expected.contains(*name)) {
        Some(name) => {
            Err(DriveError::InvalidRequest(format!("unknown query parameter {name:?}; expected one of {expected:?}"))
                .into())
        }
        None => Ok(request),
    }
}
