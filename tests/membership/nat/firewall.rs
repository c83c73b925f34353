//! Peers behind a router that forwards only TCP port 443.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::Value;

use super::{FILE_BYTES, Machine, retry_until_ok, start_public_servers};
use crate::support::BINARY;

const ONLY_HTTPS: &str = "tcp dport 443 accept; tcp sport 443 ct state established accept;";

/// Makes `router` drop every packet between its LAN and its WAN that `rules` do not accept.
fn set_firewall(router: &Machine, rules: &str) -> Result<()> {
    // The kernel may pass bridged packets through this hook too.
    let rules = format!("iifname lan oifname lan accept; {rules}");
    let chain = format!("chain forward {{ type filter hook forward priority 0; policy drop; {rules} }}");
    let script = format!("nft 'table ip firewall; delete table ip firewall; table ip firewall {{ {chain}; }}'");
    router.run_script(&script).map(drop)
}

/// Waits until `peer` reaches the first site by the route `expected`.
fn wait_for_route(peer: &Machine, expected: &str) -> Result<()> {
    retry_until_ok(|| {
        let output = peer.run_meshdrive("--json netcheck")?;
        let site: Value = serde_json::from_str(output.lines().next().unwrap_or_default())?;
        ensure!(site["route"] == expected && site["round_trip_ms"].is_number(), "{site}");
        Ok(())
    })
}

fn check_transfer(writer: &Machine, reader: &Machine, name: &str) -> Result<()> {
    let (source, copy) = (writer.get_path(name), reader.get_path(name));
    writer.run_script(&format!("head --bytes {FILE_BYTES} /dev/urandom > {}", source.display()))?;
    retry_until_ok(|| writer.run_meshdrive(&format!("put --force {} {name}", source.display())))?;
    retry_until_ok(|| reader.run_meshdrive(&format!("get {name} {}", copy.display())))?;
    ensure!(fs::read(source)? == fs::read(copy)?, "the copy of {name} differs");
    Ok(())
}

#[test]
#[ignore = "needs root and nftables"]
fn laptop_uses_tcp_443_only_while_udp_is_blocked() -> Result<()> {
    let backbone = Machine::create_switch()?;
    let (servers, router) = (start_public_servers(&backbone)?, Machine::create_router(&backbone, 100, &[])?);
    set_firewall(&router, ONLY_HTTPS)?;
    let join = format!("join {} --site hotel", servers[0].run_meshdrive("invite ana")?);
    let laptop = Machine::create_host(&router, "192.168.1.100")?.start_peer(&join)?;
    check_transfer(&laptop, &servers[1], "upload")?;
    check_transfer(&servers[2], &laptop, "download")?;
    wait_for_route(&laptop, "direct_tls")?;
    retry_until_ok(|| {
        let report = laptop.run_meshdrive("netcheck")?;
        ensure!(report.contains("UDP: no handshake within") && report.contains("uses TCP port 443"), "{report}");
        Ok(())
    })?;

    set_firewall(&router, "accept;")?;
    wait_for_route(&laptop, "direct")?;
    set_firewall(&router, ONLY_HTTPS)?;
    check_transfer(&laptop, &servers[3], "blocked-again")?;

    set_firewall(&router, "")?;
    let run_failing_command = |command| laptop.run_script(&format!("! {BINARY} {command}"));
    retry_until_ok(|| {
        let report = run_failing_command("status")?;
        ensure!(report.contains("Check this machine's network") && !report.contains("--lost"), "{report}");
        Ok(())
    })?;
    let report = run_failing_command("netcheck")?;
    assert!(report.contains("unreachable") && report.contains("No server answers"), "{report}");
    Ok(())
}

#[test]
#[ignore = "needs root and nftables"]
fn server_without_udp_serves_its_site_through_tcp_443() -> Result<()> {
    let backbone = Machine::create_switch()?;
    let (servers, router) = (start_public_servers(&backbone)?, Machine::create_router(&backbone, 100, &[])?);
    set_firewall(&router, ONLY_HTTPS)?;
    let start_peer = |address, invitation, options| {
        let join = format!("join {} --site mine {options}", servers[0].run_meshdrive(invitation)?);
        Machine::create_host(&router, address)?.start_peer(&join)
    };
    let server = start_peer("192.168.1.10", "invite ops --kind server", "--no-inbound --advertise 192.168.1.10:7400")?;
    let laptop = start_peer("192.168.1.100", "invite ana", "")?;
    set_firewall(&router, &format!("ip saddr 192.168.1.100 drop; {ONLY_HTTPS}"))?;
    check_transfer(&laptop, &servers[1], "upload")?;
    check_transfer(&servers[2], &laptop, "download")?;
    wait_for_route(&server, "direct_tls")?;
    wait_for_route(&laptop, "relayed")
}

#[test]
#[ignore = "needs root and nftables"]
fn laptop_saves_on_a_vpn_that_drops_long_packets_and_icmp() -> Result<()> {
    const VPN: &str = "meta length > 1200 drop; ip protocol icmp drop; accept;";
    let backbone = Machine::create_switch()?;
    let (servers, router) = (start_public_servers(&backbone)?, Machine::create_router(&backbone, 100, &[])?);
    set_firewall(&router, VPN)?;
    let join = format!("join {} --site hotel", servers[0].run_meshdrive("invite ana")?);
    let laptop = Machine::create_host(&router, "192.168.1.100")?.start_peer(&join)?;
    check_transfer(&laptop, &servers[1], "upload")?;
    check_transfer(&servers[2], &laptop, "download")?;

    // The VPN starts while UDP connections are open, whose short packets still pass.
    for (writer, reader, name) in [(&laptop, &servers[3], "later-upload"), (&servers[3], &laptop, "later-download")] {
        set_firewall(&router, "accept;")?;
        wait_for_route(&laptop, "direct")?;
        set_firewall(&router, VPN)?;
        check_transfer(writer, reader, name)?;
    }
    Ok(())
}
