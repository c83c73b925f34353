//! Checks the committed OpenAPI document.

const COMMITTED_DOCUMENT: &str = include_str!("../../../docs/openapi.json");

#[test]
fn committed_document_is_current() {
    let generated_document = meshdrive_http::api::generate_openapi().to_pretty_json().unwrap();
    assert!(
        COMMITTED_DOCUMENT.trim_end() == generated_document,
        "docs/openapi.json is out of date; run: cargo run -p meshdrive-http --example openapi > docs/openapi.json"
    );
}

#[test]
fn every_referenced_schema_is_defined() {
    let schemas = meshdrive_http::api::generate_openapi().components.unwrap().schemas;
    for reference in COMMITTED_DOCUMENT.split("#/components/schemas/").skip(1) {
        let (name, _) = reference.split_once('"').unwrap();
        assert!(schemas.contains_key(name), "schema {name} is not defined");
    }
}
