//! Peers behind consumer routers without hairpin NAT, in network namespaces that have no route to the outside.

mod firewall;
mod inbound_site;

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::fleet::run_command;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{BINARY, TIMEOUT, assert_error_contains};

const FILE_BYTES: u64 = 8 << 20;

/// A network namespace with a data directory. It ends with its processes.
struct Machine {
    directory: TempDir,
    /// The first one holds the namespace.
    processes: Vec<Child>,
}

impl Drop for Machine {
    fn drop(&mut self) {
        for process in &mut self.processes {
            _ = process.kill().and_then(|()| process.wait());
        }
    }
}

fn retry_until_ok<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let start_time = Instant::now();
    loop {
        match attempt() {
            Err(_) if start_time.elapsed() < TIMEOUT => std::thread::sleep(Duration::from_millis(200)),
            result => return result,
        }
    }
}

impl Machine {
    fn new() -> Result<Self> {
        let script = "ip link set lo up; echo ready; exec sleep 600";
        let mut holder = Command::new("unshare").args(["--net", "sh", "-ec", script]).stdout(Stdio::piped()).spawn()?;
        let line = BufReader::new(holder.stdout.take().context("no pipe")?).lines().next();
        ensure!(line.is_some(), "unshare failed; the test needs root");
        Ok(Self { directory: TempDir::new()?, processes: vec![holder] })
    }

    fn create_switch() -> Result<Self> {
        let switch = Self::new()?;
        switch.run_script("ip link add lan address 02:00:00:00:00:02 type bridge; ip link set lan up")?;
        Ok(switch)
    }

    /// Creates the router of the LAN 192.168.1.0/24. It forwards port 7410 from the WAN to host 10, and so on.
    fn create_router(backbone: &Self, host_number: u8, forwarded_hosts: &[u8]) -> Result<Self> {
        let router = Self::create_switch()?;
        router.connect_switch(backbone, &format!("203.0.113.{host_number}"))?;
        let format_rule = |host| format!("iifname eth0 udp dport 74{host} dnat to 192.168.1.{host}:7400;");
        let rules = Vec::from_iter(forwarded_hosts.iter().map(format_rule)).concat();
        router.run_script(&format!(
            "ip address add 192.168.1.1/24 dev lan; echo 1 > /proc/sys/net/ipv4/ip_forward; nft 'table ip router {{
                chain prerouting {{ type nat hook prerouting priority -100; {rules} }}
                chain postrouting {{ type nat hook postrouting priority 100; oifname eth0 masquerade; }}
                chain input {{ type filter hook input priority 0; iifname eth0 drop; }}
            }}'"
        ))?;
        Ok(router)
    }

    fn create_host(switch: &Self, address: &str) -> Result<Self> {
        let host = Self::new()?;
        host.connect_switch(switch, address)?;
        Ok(host)
    }

    /// Replaces the machine's interface by one on the LAN of `switch`, whose gateway is host 1.
    fn connect_switch(&self, switch: &Self, address: &str) -> Result<()> {
        let (port, (subnet, _)) = (self.processes[0].id(), address.rsplit_once('.').context("no IPv4 address")?);
        self.run_script(&format!(
            "ip link delete eth0 2> /dev/null || true
            ip link add eth0 type veth peer name port{port} netns {}; ip link set eth0 gso_max_segs 1 up
            ip address add {address}/24 dev eth0; ip route add default via {subnet}.1",
            switch.processes[0].id()
        ))?;
        switch.run_script(&format!("ip link set port{port} master lan up")).map(drop)
    }

    fn build_command(&self, program: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--net", "--target", &self.processes[0].id().to_string(), program]);
        command.env("MESHDRIVE_DATA_DIR", self.get_path("peer"));
        command
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn run_script(&self, script: &str) -> Result<String> {
        run_command(self.build_command("sh").args(["-ec", script]))
    }

    fn run_meshdrive(&self, arguments: &str) -> Result<String> {
        run_command(self.build_command(BINARY).args(arguments.split_whitespace()))
    }

    /// Provisions the peer with `command`, and starts it.
    fn start_peer(mut self, command: &str) -> Result<Self> {
        self.run_meshdrive(&format!("{command} --name peer-{}", self.processes[0].id()))?;
        self.processes.push(self.build_command(BINARY).arg("serve").spawn()?);
        retry_until_ok(|| self.list_problem_codes())?;
        Ok(self)
    }

    fn list_problem_codes(&self) -> Result<Vec<Value>> {
        let output = self.build_command(BINARY).args(["--json", "status"]).output()?;
        let status: Value = serde_json::from_slice(&output.stdout)?;
        Ok(status["problems"]
            .as_array()
            .context("no problems")?
            .iter()
            .map(|problem| problem["code"].clone())
            .collect())
    }

    fn wait_for_problem(&self, code: &str, is_expected: bool) -> Result<()> {
        retry_until_ok(|| {
            let codes = self.list_problem_codes()?;
            ensure!(codes.contains(&code.into()) == is_expected, "the problems are {codes:?}");
            Ok(())
        })
    }

    fn count_wan_bytes(&self) -> Result<u64> {
        let links: Value = serde_json::from_str(&self.run_script("ip -json -statistics link show eth0")?)?;
        Ok(["rx", "tx"].iter().filter_map(|direction| links[0]["stats64"][direction]["bytes"].as_u64()).sum())
    }
}

/// Saves a new file that all `servers` cache, and checks that `laptop` reads it without the WAN link of `router`.
fn check_lan_read(laptop: &Machine, servers: &[Machine], router: &Machine, name: &str) -> Result<()> {
    let (source, copy) = (servers[0].get_path(name), laptop.get_path(name));
    servers[0].run_script(&format!("head --bytes {FILE_BYTES} /dev/urandom > {}", source.display()))?;
    retry_until_ok(|| servers[0].run_meshdrive(&format!("put --force {} {name}", source.display())))?;
    for server in servers {
        retry_until_ok(|| server.run_meshdrive(&format!("get {name} {}", server.get_path("copy").display())))?;
        fs::remove_file(server.get_path("copy"))?;
    }
    retry_until_ok(|| laptop.run_meshdrive(&format!("ls {name}")))?;
    // The laptop checks its addresses each second, and the spare copies of the save finish meanwhile.
    std::thread::sleep(Duration::from_secs(8));
    let earlier_bytes = router.count_wan_bytes()?;
    laptop.run_meshdrive(&format!("get {name} {}", copy.display()))?;
    let wan_bytes = router.count_wan_bytes()? - earlier_bytes;
    ensure!(fs::read(source)? == fs::read(copy)?, "the copy of {name} differs");
    ensure!(wan_bytes < FILE_BYTES / 8, "the read of {name} put {wan_bytes} bytes on the WAN");
    Ok(())
}

#[test]
#[ignore = "needs root and nftables"]
fn peers_learn_addresses_visits_and_reachability() -> Result<()> {
    let backbone = Machine::create_switch()?;
    let office_router = Machine::create_router(&backbone, 100, &[10, 11])?;
    let camp_router = Machine::create_router(&backbone, 101, &[])?;
    let founder = Machine::create_host(&office_router, "192.168.1.10")?
        .start_peer("init drive --member ops --shard-count 16 --site office --advertise 203.0.113.100:7410")?;
    let join_server = format!("join {}", founder.run_meshdrive("invite ops --kind server --uses 4")?);
    let second_server = Machine::create_host(&office_router, "192.168.1.11")?
        .start_peer(&format!("{join_server} --site office --advertise 203.0.113.100:7411"))?;
    let office_servers = [founder, second_server];
    let founder = &office_servers[0];
    founder.wait_for_problem("servers_unreachable", false)?;

    // The join lacks --no-inbound.
    let camp_servers = [Machine::create_host(&camp_router, "192.168.1.20")?
        .start_peer(&format!("{join_server} --site camp --advertise 192.168.1.20:7400"))?];
    founder.wait_for_problem("single_inbound_site", true)?;
    let start_hub = |address, options| {
        Machine::create_host(&backbone, address)?
            .start_peer(&format!("{join_server} --site cloud --advertise {address}:7400 {options}"))
    };
    let _first_hub = start_hub("203.0.113.10", "--no-inbound")?;
    let _second_hub = start_hub("203.0.113.11", "--inbound")?;
    founder.wait_for_problem("single_inbound_site", false)?;

    let join_laptop = format!("join {} --site office", founder.run_meshdrive("invite ana")?);
    let laptop = Machine::create_host(&office_router, "192.168.1.100")?;
    assert_error_contains(laptop.run_meshdrive(&format!("{join_laptop} --link lte")), "only a server or an admin");
    let laptop = laptop.start_peer(&join_laptop)?;
    let start_time = Instant::now();
    check_lan_read(&laptop, &office_servers, &office_router, "at-home")?;
    // The laptop's periodic searches at 15 s and 31 s must not be what finds the new site.
    std::thread::sleep(Duration::from_secs(16).saturating_sub(start_time.elapsed()));
    // The address stays the same, as it may where both LANs use the router's default subnet.
    laptop.connect_switch(&camp_router, "192.168.1.100")?;
    check_lan_read(&laptop, &camp_servers, &camp_router, "visiting")?;
    camp_servers[0].connect_switch(&camp_router, "192.168.1.21")?;
    check_lan_read(&laptop, &camp_servers, &camp_router, "new-address")?;
    laptop.connect_switch(&office_router, "192.168.1.101")?;
    check_lan_read(&laptop, &office_servers, &office_router, "returned")
}

/// Founds a drive with 4 servers that have public addresses. The first is the founder.
fn start_public_servers(backbone: &Machine) -> Result<Vec<Machine>> {
    let start_server = |host, command: &str| {
        Machine::create_host(backbone, &format!("203.0.113.{host}"))?
            .start_peer(&format!("{command} --site cloud --advertise 203.0.113.{host}:7400"))
    };
    let founder = start_server(10, "init drive --member ops --shard-count 16")?;
    let join_server = format!("join {}", founder.run_meshdrive("invite ops --kind server --uses 3")?);
    [Ok(founder)].into_iter().chain((11..14).map(|host| start_server(host, &join_server))).collect()
}

#[test]
#[ignore = "needs root and nftables"]
fn laptop_that_has_left_a_slow_site_spares_its_link() -> Result<()> {
    let backbone = Machine::create_switch()?;
    let (camp_router, hotel_router) =
        (Machine::create_router(&backbone, 100, &[])?, Machine::create_router(&backbone, 101, &[])?);
    let servers = start_public_servers(&backbone)?;
    let join_camp = |options| anyhow::Ok(format!("join {} --site camp", servers[0].run_meshdrive(options)?));
    let camp_servers = [Machine::create_host(&camp_router, "192.168.1.10")?.start_peer(&format!(
        "{} --link starlink --no-inbound --advertise 192.168.1.10:7400",
        join_camp("invite ops --kind server")?
    ))?];
    let laptop = Machine::create_host(&camp_router, "192.168.1.100")?.start_peer(&join_camp("invite ana")?)?;
    laptop.connect_switch(&hotel_router, "192.168.1.100")?;
    check_lan_read(&laptop, &servers, &camp_router, "away")?;
    laptop.connect_switch(&camp_router, "192.168.1.100")?;
    check_lan_read(&laptop, &camp_servers, &camp_router, "returned")
}

#[test]
#[ignore = "needs root and nftables"]
fn laptops_at_a_site_without_a_server_fetch_each_file_once() -> Result<()> {
    let backbone = Machine::create_switch()?;
    let router = Machine::create_router(&backbone, 100, &[])?;
    let servers = start_public_servers(&backbone)?;
    let founder = &servers[0];
    let join_laptop = format!("join {} --site camp", founder.run_meshdrive("invite ops --uses 3")?);
    let start_laptop = |host| Machine::create_host(&router, &format!("192.168.1.{host}"))?.start_peer(&join_laptop);
    let laptops = (100..103).map(start_laptop).collect::<Result<Vec<_>>>()?;
    // The roster's address of this laptop is then out of date.
    laptops[0].connect_switch(&router, "192.168.1.110")?;
    let mut file_count = 0;
    // Direct copies, a tree that comes with its root page, a longer short transfer, and a long one.
    for (length, is_concurrent) in [200 << 10, 3 << 20, 6 << 20, 20 << 20].into_iter().zip([false, true, true, false]) {
        // The laptops may still be looking for each other, so a new file is tried until they have.
        retry_until_ok(|| {
            file_count += 1;
            let source = founder.get_path("source");
            founder.run_script(&format!("head --bytes {length} /dev/urandom > {}", source.display()))?;
            founder.run_meshdrive(&format!("put {} file-{file_count}", source.display()))?;
            let read_file = |laptop: &Machine| -> Result<()> {
                let copy = laptop.get_path(&format!("copy-{file_count}"));
                retry_until_ok(|| laptop.run_meshdrive(&format!("get file-{file_count} {}", copy.display())))?;
                assert!(fs::read(&source)? == fs::read(copy)?, "the copy of file-{file_count} differs");
                Ok(())
            };
            let earlier_bytes = router.count_wan_bytes()?;
            if is_concurrent {
                std::thread::scope(|scope| {
                    let threads = Vec::from_iter(laptops.iter().map(|laptop| scope.spawn(|| read_file(laptop))));
                    threads.into_iter().try_for_each(|thread| thread.join().unwrap())
                })?;
            } else {
                laptops.iter().try_for_each(read_file)?;
            }
            let wan_bytes = router.count_wan_bytes()? - earlier_bytes;
            println!("3 reads of {length} bytes put {wan_bytes} bytes on the WAN");
            ensure!(wan_bytes < length * 7 / 4, "3 reads of {length} bytes put {wan_bytes} bytes on the WAN");
            Ok(())
        })?;
    }
    Ok(())
}
