//! `netcheck`.

use anyhow::Result;
use meshdrive_core::interface::{Administration, LinkRate, Route, ServerConnectivity, SiteConnectivity};

use crate::failure::{EXIT_UNAVAILABLE, SilentExit};
use crate::session::Session;
use crate::terminal::{OutputFormat, format_variant, print_line};

/// Prints the route to each site. The exit code says whether all sites are reachable.
pub async fn check_network(session: &Session) -> Result<()> {
    let sites = session.drive.check_network().await?;
    session.format.print_list(&sites, ["SITE", "ROUTE", "ROUND TRIP", "UPLINK", "DOWNLINK"], format_site)?;
    if session.format == OutputFormat::Text {
        let failures = sites.iter().flat_map(|site| &site.servers).filter_map(describe_failures);
        let lines: Vec<String> = failures.chain(diagnose_network(&sites).map(str::to_owned)).collect();
        if !lines.is_empty() {
            print_line("")?;
            lines.iter().try_for_each(print_line)?;
        }
    }
    let is_connected = sites.iter().all(|site| site.route != Route::Unreachable);
    if is_connected { Ok(()) } else { Err(SilentExit(EXIT_UNAVAILABLE).into()) }
}

fn format_site(site: &SiteConnectivity) -> [String; 5] {
    let route = match (site.route, site.servers.first().and_then(|server| server.relay.as_ref())) {
        (Route::DirectTls, _) => "direct over TCP 443".to_owned(),
        (Route::Relayed, Some(relay)) => format!("relayed by {relay}"),
        (route, _) => format_variant(route),
    };
    let format_rate = |rate: LinkRate| {
        format!("{}{:.1} Mbit/s", if rate.is_lower_bound { "over " } else { "" }, rate.bytes_per_second as f64 * 8e-6)
    };
    let [round_trip, upload_rate, download_rate] = [
        site.round_trip_ms.map(|milliseconds| format!("{milliseconds:.1} ms")),
        site.upload_rate.map(format_rate),
        site.download_rate.map(format_rate),
    ]
    .map(|cell| cell.unwrap_or_else(|| "-".to_owned()));
    [site.name.clone(), route, round_trip, upload_rate, download_rate]
}

fn describe_failures(server: &ServerConnectivity) -> Option<String> {
    let dial_errors = server.dials.iter().filter_map(|dial| {
        Some(format!("{}: {}", if dial.route == Route::Direct { "UDP" } else { "TCP 443" }, dial.error.as_ref()?))
    });
    let errors = dial_errors.reduce(|left, right| format!("{left}; {right}")).or(server.error.clone())?;
    Some(format!("{} ({}): {errors}", server.name, server.address))
}

fn diagnose_network(sites: &[SiteConnectivity]) -> Option<&'static str> {
    let dials = || sites.iter().flat_map(|site| &site.servers).flat_map(|server| &server.dials);
    dials().next()?;
    match dials().filter(|dial| dial.error.is_none()).map(|dial| dial.route).min() {
        None => Some("No server answers. This machine may be offline, or its network may need a login or a proxy."),
        Some(Route::DirectTls) => Some("UDP reaches no server from this network, so this peer uses TCP port 443."),
        Some(_) => None,
    }
}
