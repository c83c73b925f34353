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

/// The token check reads these from a download link.
const LINK_PARAMETERS: [&str; 2] = ["expires", "signature"];
/// Any write takes these, because ignoring them changes no data: it acts on the newest version, and a renewal keeps
/// the lease's lifetime.
const HARMLESS_PARAMETERS: [&str; 4] = ["consistency", "min_version", "prefer_pinned", "ttl_ms"];

struct ExpectedNames {
    /// A read takes the parameters of any route.
    reads: BTreeSet<String>,
    /// By the route's pattern and the method.
    writes: HashMap<(String, Method), BTreeSet<String>>,
}

static EXPECTED_NAMES: LazyLock<ExpectedNames> = LazyLock::new(|| {
    let mut expected = ExpectedNames { reads: LINK_PARAMETERS.map(String::from).into(), writes: HashMap::new() };
    for (template, method, mut names) in list_query_parameters() {
        expected.reads.extend(names.clone());
        names.extend(HARMLESS_PARAMETERS.map(String::from));
        for pattern in expand_template(&template).into_iter().filter(|_| !method.is_safe()) {
            expected.writes.insert((pattern, method.clone()), names.clone());
        }
    }
    expected
});

pub(super) async fn check_parameter_names(
    pattern: MatchedPath,
    Parameters(query): Parameters<BTreeMap<String, String>>,
    request: Request,
) -> ApiResult<Request> {
    let route = (pattern.as_str().to_owned(), request.method().clone());
    let expected = EXPECTED_NAMES.writes.get(&route).unwrap_or(&EXPECTED_NAMES.reads);
    match query.keys().find(|name| !expected.contains(*name)) {
        Some(name) => {
            Err(DriveError::InvalidRequest(format!("unknown query parameter {name:?}; expected one of {expected:?}"))
                .into())
        }
        None => Ok(request),
    }
}
