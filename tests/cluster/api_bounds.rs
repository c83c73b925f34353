//! The bounds in the OpenAPI document are those that a peer enforces.

use anyhow::{Context, Result};
use meshdrive_testbed::client::Method;
use serde_json::{Value, json};

use crate::support::*;

/// Returns the values at and just beyond the bounds of `schema`, each with whether it is valid.
fn list_boundary_values(schema: &Value) -> Vec<(i64, bool)> {
    let bounds = [("minimum", -1), ("maximum", 1)].map(|(key, step)| schema[key].as_i64().zip(Some(step)));
    let values =
        Vec::from_iter(bounds.into_iter().flatten().flat_map(|(bound, step)| [(bound, true), (bound + step, false)]));
    assert!(!values.is_empty(), "{schema} has no bound");
    values
}

#[tokio::test]
async fn documented_bounds_are_exact() -> Result<()> {
    let (fleet, ..) = launch_small_fleet().await?;
    let admin = &fleet.peers[0].client;
    let document: Value = admin.build_call(Method::GET, "/v1/openapi.json").await?;
    for (method, template, name) in [
        ("get", "/v1/dirs/{path}", "timeout_ms"),
        ("get", "/v1/dirs/{path}", "limit"),
        ("post", "/v1/leases/{path}", "ttl_ms"),
    ] {
        let mut parameters = document["paths"][template][method]["parameters"].as_array().into_iter().flatten();
        let parameter = parameters.find(|parameter| parameter["name"] == name).context(name)?;
        for (value, is_valid) in list_boundary_values(&parameter["schema"]) {
            let call = admin.build_call::<()>(method.to_uppercase().parse()?, &template.replace("{path}", "a"));
            assert_eq!(call.with_query(name, value).send_raw().await?.status() != 400, is_valid, "{name}={value}");
        }
    }
    for name in ["max_uses", "ttl_seconds"] {
        for (value, is_valid) in
            list_boundary_values(&document["components"]["schemas"]["InvitationRequest"]["properties"][name])
        {
            let mut request = json!({"member": "ana", "kind": "laptop", "max_uses": 1, "ttl_seconds": 60});
            request[name] = value.into();
            let call = admin.build_call::<()>(Method::POST, "/v1/invitations").with_json(&request);
            assert_eq!(call.send_raw().await?.status() != 400, is_valid, "{name}={value}");
        }
    }
    Ok(())
}
