//! The route table. The router and the OpenAPI document are both built from it.

mod administration;
mod directories;
mod events;
mod leases;
mod parameter_names;
mod pins;
mod reads;
mod writes;

use axum::Router;
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::map_request;
use meshdrive_drive::DriveError;
use utoipa_axum::router::UtoipaMethodRouter;
use utoipa_axum::routes;

pub use self::reads::respond_with_content;
use crate::Backend;
use crate::wire::ProblemDetails;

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
        routes!(writes::edit_file),
        routes!(writes::restore_file),
        routes!(writes::write_file_set),
        routes!(writes::move_entry),
        routes!(directories::list_directory, directories::create_directory, directories::remove_directory),
        routes!(leases::get_lease, leases::acquire_lease, leases::renew_lease, leases::release_lease),
        routes!(pins::list_pins),
        routes!(pins::add_pin, pins::remove_pin),
        routes!(events::subscribe_events),
        routes!(administration::get_status),
        routes!(administration::render_metrics),
        routes!(administration::get_openapi),
        routes!(administration::list_members),
        routes!(administration::remove_member),
        routes!(administration::set_role),
        routes!(administration::list_peers),
        routes!(administration::start_drain, administration::cancel_drain),
        routes!(administration::remove_access),
        routes!(administration::create_invitation),
    ]
}

/// Builds the routes of the API. They check no token: [`crate::ApiServer`] adds that for TCP.
pub fn create_router(backend: Backend) -> Router {
    let mut router = Router::new();
    for (_, paths, handlers) in list_routes() {
        for pattern in paths.paths.keys().flat_map(|template| expand_template(template)) {
            router = router.route(&pattern, handlers.clone());
        }
    }
    router
        .route_layer(map_request(parameter_names::check_parameter_names))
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

async fn reject_route(uri: Uri) -> ProblemDetails {
    let detail = format!("the API has no route {}; /v1/openapi.json lists the routes", uri.path());
    DriveError::NotFound { detail, version: None }.into()
}

async fn reject_method(method: Method, uri: Uri) -> ProblemDetails {
    ProblemDetails::from_status(StatusCode::METHOD_NOT_ALLOWED, format!("{} does not support {method}", uri.path()))
}
