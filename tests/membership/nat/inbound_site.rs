//! The loss of the only site that accepts connections.

use anyhow::{Result, ensure};

use super::{Machine, retry_until_ok};
use crate::support::{BINARY, assert_error_contains};

#[test]
#[ignore = "needs root and nftables"]
fn copy_of_a_servers_keys_replaces_the_only_inbound_site() -> Result<()> {
    let backbone = Machine::create_switch()?;
    let founder = Machine::create_host(&backbone, "203.0.113.10")?
        .start_peer("init drive --member ops --shard-count 16 --site cloud --advertise 203.0.113.10:7400")?;
    let join_server = format!("join {}", founder.run_meshdrive("invite ops --kind server --uses 5")?);
    let second_hub = Machine::create_host(&backbone, "203.0.113.11")?
        .start_peer(&format!("{join_server} --site cloud --advertise 203.0.113.11:7400"))?;
    let routers = [Machine::create_router(&backbone, 100, &[])?, Machine::create_router(&backbone, 101, &[])?];
    let start_server = |index: usize| {
        let (site, address) = (index / 2, format!("192.168.1.{}", 10 + index));
        Machine::create_host(&routers[site], &address)?
            .start_peer(&format!("{join_server} --site camp-{site} --no-inbound --advertise {address}:7400"))
    };
    let servers = (0..4).map(start_server).collect::<Result<Vec<_>>>()?;
    let source = servers[0].get_path("source");
    std::fs::write(&source, "text")?;
    let save_file =
        |name| retry_until_ok(|| servers[0].run_meshdrive(&format!("put --force {} {name}", source.display())));
    for server in &servers {
        retry_until_ok(|| {
            let codes = server.list_problem_codes()?;
            ensure!(codes.iter().all(|code| code == "single_inbound_site" || code == "low_redundancy"), "{codes:?}");
            Ok(())
        })?;
    }
    save_file("before")?;

    let mut replacement = Machine::new()?;
    let [original, copy] = [&founder, &replacement].map(|machine| machine.get_path("peer").display().to_string());
    founder.run_script(&format!(
        "mkdir -m 700 {copy}; cd {original}; cp -p api-token config.toml identity roster {copy}"
    ))?;
    let lost_name = format!("peer-{}", second_hub.processes[0].id());
    drop((founder, second_hub));
    servers[0].wait_for_problem("no_quorum", true)?;
    replacement.connect_switch(&backbone, "203.0.113.10")?;
    // A new machine has another hardware address, which the routers' caches must not hide.
    routers.iter().try_for_each(|router| router.run_script("ip neighbour flush all").map(drop))?;
    replacement.processes.push(replacement.build_command(BINARY).arg("serve").spawn()?);

    retry_until_ok(|| servers[0].run_meshdrive(&format!("peer remove --lost {lost_name}")))?;
    save_file("after")?;
    for name in ["before", "after"] {
        assert_eq!(retry_until_ok(|| servers[3].run_meshdrive(&format!("cat --consistency latest {name}")))?, "text");
    }
    replacement.wait_for_problem("catching_up", false)
}

#[test]
#[ignore = "needs root and nftables"]
fn forwarded_port_of_a_survivor_replaces_the_only_inbound_site() -> Result<()> {
    let backbone = Machine::create_switch()?;
    let start_hub = |host, command: &str| {
        Machine::create_host(&backbone, &format!("203.0.113.{host}"))?
            .start_peer(&format!("{command} --site cloud --advertise 203.0.113.{host}:7400"))
    };
    let founder = start_hub(10, "init drive --member ops --shard-count 16")?;
    let join_server = format!("join {}", founder.run_meshdrive("invite ops --kind server --uses 7")?);
    let hubs = [founder, start_hub(11, &join_server)?];
    // Nobody knows the port that the first router forwards to server 0.
    let routers = (100..104).map(|host| Machine::create_router(&backbone, host, if host == 100 { &[10] } else { &[] }));
    let routers = routers.collect::<Result<Vec<_>>>()?;
    let start_server = |(index, site): (usize, usize)| {
        let address = format!("192.168.1.{}", 10 + index);
        Machine::create_host(&routers[site], &address)?
            .start_peer(&format!("{join_server} --site camp-{site} --no-inbound --advertise {address}:7400"))
    };
    let servers = [0, 0, 1, 2, 3].into_iter().enumerate().map(start_server).collect::<Result<Vec<_>>>()?;
    let (admin, source) = (&servers[4], servers[4].get_path("source"));
    std::fs::write(&source, "text")?;
    let save_file = |name| retry_until_ok(|| admin.run_meshdrive(&format!("put --force {} {name}", source.display())));
    for server in &servers {
        retry_until_ok(|| {
            let codes = server.list_problem_codes()?;
            ensure!(codes.iter().all(|code| code == "single_inbound_site" || code == "low_redundancy"), "{codes:?}");
            Ok(())
        })?;
    }
    save_file("before")?;

    let get_name = |machine: &Machine| format!("peer-{}", machine.processes[0].id());
    let (lost_names, relay_name) = (hubs.each_ref().map(get_name).join(" "), get_name(&servers[0]));
    drop(hubs);
    admin.wait_for_problem("no_quorum", true)?;
    let config = std::fs::read_to_string(admin.get_path("peer/config.toml"))?;
    std::fs::write(admin.get_path("peer/config.toml"), format!("{config}[relays]\nnobody = '203.0.113.100:7410'\n"))?;
    admin.wait_for_problem("invalid_config", true)?;
    std::fs::write(admin.get_path("peer/config.toml"), config)?;
    assert_error_contains(admin.run_meshdrive("relay set nobody 203.0.113.100:7410"), "no server \"nobody\"");
    // Server 0 learns its address from the other server of its site, and the last site from its `config.toml`.
    for server in &servers[1..4] {
        server.run_meshdrive(&format!("relay set {relay_name} 203.0.113.100:7410"))?;
    }
    servers[0].wait_for_problem("unrecorded_relay", true)?;
    let edit_config = |command: &str| admin.run_script(&format!("cd $MESHDRIVE_DATA_DIR; {command}"));
    edit_config(&format!("printf '[relays]\\n{relay_name} = \"203.0.113.100:7410\"\\n' >> config.toml"))?;
    for command in [
        format!("peer set {relay_name} --advertise 203.0.113.100:7410"),
        "site set camp-0 --inbound".to_owned(),
        format!("peer remove --lost {lost_names}"),
    ] {
        retry_until_ok(|| admin.run_meshdrive(&command))?;
    }
    edit_config("sed -i '/^.relays/,$d' config.toml")?;
    servers.iter().try_for_each(|server| server.wait_for_problem("unrecorded_relay", false))?;
    let ticket = admin.run_meshdrive("invite ops --kind server")?;
    let replacement = start_hub(50, &format!("join {ticket}"))?;
    save_file("after")?;
    for (server, name) in
        servers.iter().chain([&replacement]).flat_map(|server| [(server, "before"), (server, "after")])
    {
        assert_eq!(retry_until_ok(|| server.run_meshdrive(&format!("cat --consistency latest {name}")))?, "text");
    }
    Ok(())
}
