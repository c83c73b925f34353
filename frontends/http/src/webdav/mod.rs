//! WebDAV (RFC 4918, classes 1 and 2) as a thin layer over [`Drive`]. docs/webdav.md describes its behaviour.
//!
//! A write takes its base version from the path's current version, once `saving` has judged that the edit rests on it,
//! and its lease from `locks`.

mod base_sequence;
mod base_store;
mod conditions;
mod errors;
mod if_header;
mod lease;
mod lineage;
mod locks;
mod methods;
mod path_table;
mod properties;
mod rclone;
mod resource;

mod request;
mod saving;
mod shapefile_saves;
mod urls;
mod xml;

use std::path::Path;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::any;
use meshdrive_client::PossessionStore;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::Database;
use meshdrive_core::interface::{Body, Drive, DriveError};

use self::base_store::BaseStore;
use self::errors::{DavError, DavResult};
use self::locks::LockTable;
use self::path_table::PathTable;
use self::properties::DEAD_PROPERTIES;
use self::rclone::RcloneViews;
use self::request::{DavRequest, parse_request};
use self::shapefile_saves::ShapefileSaves;
use crate::api::WEBDAV_PREFIX;

const SEQUENCE_FILE: &str = "webdav-sequence";
const ALLOWED_METHODS: &str = "OPTIONS, GET, HEAD, PUT, DELETE, MKCOL, COPY, MOVE, PROPFIND, PROPPATCH, LOCK, UNLOCK";

struct WebDav {
    drive: Arc<dyn Drive>,
    locks: Arc<LockTable>,
    bases: BaseStore,
    possessions: Arc<PossessionStore>,
    dead_properties: PathTable,
    rclone_views: RcloneViews,
    shapefile_saves: ShapefileSaves,
}

/// Builds the routes under `/dav`. They check no token: [`crate::api::ApiServer`] adds that for TCP.
///
/// `database` keeps the versions that clients have read, and the properties that they have set, encrypted under `key`.
/// A file in `data_directory` shows when it has lost some.
pub fn create_router(
    drive: Arc<dyn Drive>,
    database: Arc<dyn Database>,
    possessions: Arc<PossessionStore>,
    key: SecretKey,
    data_directory: &Path,
) -> Router {
    let service = WebDav {
        locks: Arc::new(LockTable::new(drive.clone())),
        bases: BaseStore::open(database.clone(), key.clone(), data_directory.join(SEQUENCE_FILE)),
        dead_properties: PathTable::open(database, DEAD_PROPERTIES, key),
        rclone_views: RcloneViews::new(),
        shapefile_saves: ShapefileSaves::new(),
        drive,
        possessions,
    };
    let add_route = |router: Router<_>, suffix| router.route(&format!("{WEBDAV_PREFIX}{suffix}"), any(handle_request));
    ["", "/", "/{*path}"].into_iter().fold(Router::new(), add_route).with_state(Arc::new(service))
}

async fn handle_request(State(service): State<Arc<WebDav>>, request: Request) -> DavResult<Response> {
    let (request, body) = parse_request(request).await?;
    // A client that disconnects cancels its request. The result of a single write must be recorded even then.
    if matches!(request.method.as_str(), "PUT" | "MOVE" | "PROPPATCH") {
        let task = tokio::spawn(dispatch_request(service, request, body));
        return task.await.map_err(|_| DriveError::OutcomeUnknown)?;
    }
    dispatch_request(service, request, body).await
}

async fn dispatch_request(service: Arc<WebDav>, request: DavRequest, body: Body) -> DavResult<Response> {
    let is_rclone = request.client.is_rclone;
    match run_method(service, request, body).await {
        // rclone takes status 207 for success.
        Err(DavError::Members(mut errors)) if is_rclone => {
            errors.take_first_error()?;
            Err(DavError::Members(errors))
        }
        result => result,
    }
}

async fn run_method(service: Arc<WebDav>, request: DavRequest, body: Body) -> DavResult<Response> {
    service.locks.follow_moves(&request.path).await;
    match request.method.as_str() {
        "OPTIONS" => Ok([("allow", ALLOWED_METHODS), ("dav", "1, 2"), ("ms-author-via", "DAV")].into_response()),
        "GET" | "HEAD" => service.read_file(&request).await,
        "PUT" => service.write_file(&request, body).await,
        "MKCOL" => service.create_directory(&request, body).await,
        "DELETE" => service.delete_resource(&request).await,
        "COPY" => service.copy_resource(&request).await,
        "MOVE" => service.move_resource(&request).await,
        "PROPFIND" => service.find_properties(request, body).await,
        "PROPPATCH" => service.patch_properties(&request, body).await,
        "LOCK" => service.lock_resource(&request, body).await,
        "UNLOCK" => service.unlock_resource(&request).await,
        _ => Ok((StatusCode::METHOD_NOT_ALLOWED, [("allow", ALLOWED_METHODS)]).into_response()),
    }
}
