//! The OpenAPI document, generated from the routes.

use std::collections::BTreeSet;

use axum::http::Method;
use meshdrive_client::wire::{EditLayout, PROBLEM_MEDIA_TYPE, PartHeader, ProblemDetails, TimeoutQuery};
use meshdrive_core::path::{MAX_NAME_BYTES, MAX_PATH_BYTES};
use utoipa::openapi::path::{Operation, Parameter, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, RefOr, ResponseBuilder, Schema};
use utoipa::{IntoParams, OpenApi as _, ToSchema};
use utoipa_axum::router::OpenApiRouter;

use crate::api::routes::list_routes;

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
    for (_, _, operation) in iterate_operations(&mut document) {
        operation
            .parameters
            .get_or_insert_default()
            .extend(TimeoutQuery::into_params(|| None).into_iter().map(Into::into));
        operation.parameters.iter_mut().flatten().for_each(limit_path_length);
        operation.responses.responses.insert("default".to_owned(), error_response.clone().into());
    }
    document
}

fn limit_path_length(parameter: &mut RefOr<Parameter>) {
    if let RefOr::T(Parameter { name, description, schema: Some(RefOr::T(Schema::Object(schema))), .. }) = parameter
        && name == "path"
    {
        schema.max_length = Some(MAX_PATH_BYTES);
        *description = Some(format!("At most {MAX_PATH_BYTES} bytes of UTF-8, and {MAX_NAME_BYTES} in each name."));
    }
}

/// Returns the path template, the method and the names of the query parameters of each operation.
pub(crate) fn list_query_parameters() -> Vec<(String, Method, BTreeSet<String>)> {
    let list_names = |operation: &mut Operation| {
        let names = operation.parameters.take().into_iter().flatten().filter_map(|parameter| match parameter {
            RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => Some(parameter.name),
            _ => None,
        });
        names.collect()
    };
    iterate_operations(&mut generate_openapi())
        .map(|(template, method, operation)| (template.to_owned(), method, list_names(operation)))
        .collect()
}

fn iterate_operations(document: &mut OpenApi) -> impl Iterator<Item = (&str, Method, &mut Operation)> {
    document.paths.paths.iter_mut().flat_map(|(template, item)| {
        let operations = [
            (Method::GET, &mut item.get),
            (Method::HEAD, &mut item.head),
            (Method::PUT, &mut item.put),
            (Method::POST, &mut item.post),
            (Method::PATCH, &mut item.patch),
            (Method::DELETE, &mut item.delete),
        ];
        operations.into_iter().filter_map(move |(method, operation)| Some((&**template, method, operation.as_mut()?)))
    })
}
