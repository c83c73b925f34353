//! The route table. The router and the OpenAPI document are both built from it.

mod access;
mod administration;
mod conflicts;
mod directories;
mod events;
mod leases;
pub(crate) mod openapi;
mod parameter_names;
mod pins;
mod reads;
mod relays;
mod settings;
mod syncs;
mod tree_queries;
mod tree_requests;
mod trees;
mod undone;
mod volumes;
mod writes;

use axum::Router;
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::map_request;
use axum::response::Response;
use axum::routing::{get, post};
use meshdrive_client::POSSESSION_ROUTE;
use meshdrive_client::wire::{BULK_READ_ROUTE, ProblemDetails, UNKNOWN_ROUTE_PREFIX};
use meshdrive_core::interface::DriveError;
use utoipa_axum::router::UtoipaMethodRouter;
use utoipa_axum::routes;

pub use self::reads::{Delivery, respond_with_content};
use crate::api::Backend;
use crate::api::error::{ApiError, respond_with_problem};
use crate::api::possessions::find_possession;
use crate::api::web::{
    BatchRunner, compare_upload, move_between_volumes, move_shapefile, restore_shapefile, run_batch,
};

pub(crate) fn list_routes() -> Vec<UtoipaMethodRouter<Backend>> {
    vec![
        routes!(
            reads::describe_file,
            reads::read_file,
            writes::replace_file,
            writes::append_to_file,
            writes::patch_file,
            writes::delete_file
        ),
        routes!(reads::get_info, writes::set_attributes),
        routes!(reads::list_history),
        routes!(reads::locate_file),
        routes!(undone::get_version_status),
        routes!(writes::edit_file),
        routes!(writes::restore_file),
        routes!(writes::write_file_set),
        routes!(writes::move_entry),
        routes!(directories::list_directory, directories::create_directory, directories::remove_directory),
        routes!(tree_queries::search_tree, trees::restore_tree, trees::delete_tree),
        routes!(trees::mark_directory),
        routes!(tree_queries::list_changes),
        routes!(tree_queries::get_usage),
        routes!(trees::get_deletion_start),
        routes!(conflicts::list_conflicts),
        routes!(leases::get_lease, leases::acquire_lease, leases::renew_lease, leases::release_lease),
        routes!(pins::list_pins),
        routes!(pins::add_pin, pins::remove_pin),
        routes!(pins::list_site_pins),
        routes!(pins::add_site_pin, pins::remove_site_pin),
        routes!(syncs::list_syncs, syncs::report_sync),
        routes!(syncs::report_mount),
        routes!(events::subscribe_events),
        routes!(administration::get_status),
        routes!(administration::check_network),
        routes!(relays::set_relay, relays::clear_relay),
        routes!(administration::get_space),
        routes!(administration::identify_drive),
        routes!(administration::render_metrics),
        routes!(administration::get_openapi),
        routes!(administration::list_members),
        routes!(administration::get_member_token),
        routes!(administration::remove_member),
        routes!(administration::set_role),
        routes!(administration::list_peers),
        routes!(administration::start_drain, administration::cancel_drain),
        routes!(administration::dismiss_mass_changes),
        routes!(administration::remove_access),
        routes!(settings::get_settings, settings::change_settings),
        routes!(volumes::list_volumes, volumes::create_volume),
        routes!(volumes::change_volume, volumes::delete_volume),
        routes!(access::grant_access, access::revoke_access),
        routes!(access::rotate_volume_key),
        routes!(access::list_groups),
        routes!(access::add_group_member, access::remove_group_member),
        routes!(access::set_member_expiry),
        routes!(settings::list_tickets),
        routes!(settings::revoke_ticket),
        routes!(settings::list_audit_events),
        routes!(settings::purge_version),
        routes!(administration::list_replicas),
        routes!(administration::recover_drive),
        routes!(undone::roll_back_files),
        routes!(undone::list_undone),
        routes!(undone::dismiss_saves),
        routes!(undone::dismiss_changes),
        routes!(administration::create_invitation),
    ]
}

/// Builds the routes of the API. They check no token: [`crate::api::ApiServer`] adds that for TCP.
pub fn create_router(backend: Backend) -> Router {
    let mut router = Router::new();
    for (_, paths, handlers) in list_routes() {
        for pattern in paths.paths.keys().flat_map(|template| expand_template(template)) {
            router = router.route(&pattern, handlers.clone());
        }
    }
    let api = router.route_layer(map_request(parameter_names::check_parameter_names));
    let batch_runner = BatchRunner::new(api.clone().with_state(backend.clone()));
    api.route("/web/batches", post(run_batch).with_state(batch_runner))
        .route(BULK_READ_ROUTE, get(crate::api::bulk_reads::read_files).post(crate::api::bulk_reads::prefetch_files))
        .route(POSSESSION_ROUTE, get(find_possession))
        .route("/web/comparisons/{*path}", post(compare_upload))
        .route("/web/shapefile-moves", post(move_shapefile))
        .route("/web/shapefile-restores/{*path}", post(restore_shapefile))
        .route("/web/volume-moves", post(move_between_volumes))
        .fallback(reject_route)
        .method_not_allowed_fallback(reject_method)
        .with_state(backend)
}

/// `{path}` spans any number of segments, and none for the root directory. OpenAPI has no syntax for that.
fn expand_template(template: &str) -> Vec<String> {
    match template.strip_suffix("/{path}") {
        Some(prefix) => vec![prefix.to_owned(), format!("{prefix}/"), format!("{prefix}/{{*path}}")],
        None => vec![template.to_owned()],
    }
}

async fn reject_route(uri: Uri) -> ApiError {
    let detail = format!("{UNKNOWN_ROUTE_PREFIX}{}; /v1/openapi.json lists the routes", uri.path());
    DriveError::NotFound { detail, version: None }.into()
}

async fn reject_method(method: Method, uri: Uri) -> Response {
    let detail = format!("{} does not support {method}", uri.path());
    respond_with_problem(ProblemDetails::from_status(StatusCode::METHOD_NOT_ALLOWED, detail))
}
