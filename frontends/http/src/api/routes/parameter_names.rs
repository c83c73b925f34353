//! Refuses a query parameter that no route takes. Ignoring a misspelt `min_version` would return an older version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use axum::extract::Request;
use meshdrive_core::interface::DriveError;

use super::openapi::list_query_parameters;
use crate::api::error::ApiResult;
use crate::api::extract::Parameters;

/// The token check reads these from a download link.
const LINK_PARAMETERS: [&str; 2] = ["expires", "signature"];

static DOCUMENTED_PARAMETERS: LazyLock<BTreeSet<String>> = LazyLock::new(list_query_parameters);

pub(super) async fn check_parameter_names(
    Parameters(query): Parameters<BTreeMap<String, String>>,
    request: Request,
) -> ApiResult<Request> {
    let expected = &*DOCUMENTED_PARAMETERS;
    match query.keys().find(|name| !expected.contains(*name) && !LINK_PARAMETERS.contains(&name.as_str())) {
        Some(name) => {
            Err(DriveError::InvalidRequest(format!("unknown query parameter {name:?}; the API has {expected:?}"))
                .into())
        }
        None => Ok(request),
    }
}
