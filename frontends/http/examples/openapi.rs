//! Prints the OpenAPI document: `cargo run -p meshdrive-http --example openapi > docs/openapi.json`.

fn main() -> serde_json::Result<()> {
    println!("{}", meshdrive_http::api::generate_openapi().to_pretty_json()?);
    Ok(())
}
