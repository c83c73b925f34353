//! The loss of the only site that accepts connections.

use anyhow::{Result, ensure};

use super::{Machine, retry_until_ok};
use crate::support::BINARY;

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
