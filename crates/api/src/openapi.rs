//! The OpenAPI document, generated from the routes.

use utoipa::OpenApi as _;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;

use crate::routes::list_routes;
use crate::wire::{EditLayout, PROBLEM_MEDIA_TYPE, PartHeader, ProblemDetails, TimeoutQuery};

#[derive(utoipa::OpenApi)]
#[openapi(
    info(
        title = "meshdrive",
        description = "The HTTP API of one peer. `{path}` is percent-encoded UTF-8 with unencoded `/` separators."
    ),
    components(schemas(EditLayout, PartHeader, ProblemDetails)),
    security(("api_token" = []))
)]
struct BaseDocument;

/// Describes every route of the API.
pub fn generate_openapi() -> OpenApi {
    let router = OpenApiRouter::with_openapi(BaseDocument::openapi());
    let mut document = list_routes().into_iter().fold(router, OpenApiRouter::routes).into_openapi();
    let bearer_scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("api_token", bearer_scheme);

    let error_response = ResponseBuilder::new()
        .description("An error, identified by its `code`")
        .content(PROBLEM_MEDIA_TYPE, Content::new(Some(Ref::from_schema_name(ProblemDetails::name()))))
        .build();
    for item in document.paths.paths.values_mut() {
        let operations =
            [&mut item.get, &mut item.head, &mut item.put, &mut item.post, &mut item.patch, &mut item.delete];
        for operation in operations.into_iter().flatten() {
            operation
                .parameters
                .get_or_insert_default()
                .extend(TimeoutQuery::into_params(|| None).into_iter().map(Into::into));
            operation.responses.responses.insert("default".to_owned(), error_response.clone().into());
        }
    }
    document
}
