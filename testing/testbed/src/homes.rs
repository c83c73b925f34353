//! The homes of a benchmark or a fault test.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};

use crate::client::Method;
use crate::deployment::{Deployment, Endpoint};
use crate::retry_until_ok;

/// Follows the run's name in that of a home, so that an event stream for the run covers its homes.
const NAME_INFIX: &str = "-home-";
const CREATION_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) fn format_home_name(run_name: &str, index: usize) -> String {
    format!("{run_name}{NAME_INFIX}{index}")
}

/// Returns the name of the home that contains `path`.
pub(crate) fn find_home_name(path: &str) -> Option<&str> {
    path.split('/').next().filter(|name| name.contains(NAME_INFIX))
}

/// Creates `count` homes, at each site in turn, and returns when every running peer can list them.
pub(crate) async fn create_homes(
    deployment: &Deployment,
    peers: &[&Endpoint],
    run_name: &str,
    count: usize,
) -> Result<()> {
    let sites = BTreeSet::from_iter(deployment.endpoints.iter().map(|endpoint| &endpoint.site));
    let names = Vec::from_iter((0..count).map(|index| format_home_name(run_name, index)));
    for (name, site) in names.iter().zip(sites.iter().cycle()) {
        let call = peers[0].client.build_call::<Value>(Method::POST, "/v1/volumes");
        call.with_json(&json!({"name": name, "home": site})).with_timeout(CREATION_TIMEOUT).await?;
    }
    let listings = peers.iter().map(async |peer| {
        for name in &names {
            retry_until_ok(CREATION_TIMEOUT, || peer.client.list_directory(name).into_future()).await?;
        }
        anyhow::Ok(())
    });
    futures::future::try_join_all(listings).await.map(drop)
}
