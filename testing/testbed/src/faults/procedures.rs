//! The procedures of `docs/operations.md`, which an operator follows with the command line while the load runs.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::Value;
use tokio::process::Command;
use tokio::task::block_in_place;

use super::disks::DiskChecker;
use super::membership::{CHANGE_TIMEOUT, join_spares, list_active_servers};
use super::workload::Workload;
use crate::deployment::{NEW_SITE_NAME, format_replacement_name};
use crate::fleet::{Fleet, Peer, PeerKind};
use crate::record::{Call, Entry, Fault, Reply, Request, Timestamp};
use crate::{Consistency, retry_until_ok};

/// About as long as the handovers of one drain take on an emulated network.
const MAX_CRASH_DELAY: Duration = Duration::from_secs(2);
const PROBED_FILE_COUNT: usize = 256;
/// Covers the detection of two crashes, and a handover after it.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(60);
/// The first starts of a new binary are killed after these times, which cover the upgrade of its storage.
const INTERRUPTED_START_MILLISECONDS: [u64; 6] = [10, 25, 60, 150, 400, 1000];
const MIXED_RELEASES_DURATION: Duration = Duration::from_secs(5);
/// Outlasts garbage collection under a --retention of up to 30 s.
const ABSENCE_DURATION: Duration = Duration::from_secs(180);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Procedure {
    /// Two servers join at a new site.
    AddSite,
    /// A stopped server repeats its `join` with another link class.
    ChangeSite,
    /// A laptop is removed while it runs, and its member enrols another.
    LostLaptop,
    /// Two servers start with an empty `state/`.
    ReplaceDisks,
    /// Two servers disappear, are removed with `--lost`, and are replaced.
    LostServers,
    /// A running server is removed, with `--lost` as soon as it has no shards, and is replaced.
    StolenServer,
    /// A replacement joins, a server is drained and removed, and is wiped when that returns.
    RetireServer,
    /// All servers crash and one does not return. It is removed with `--lost`, and replaced.
    RestartWithoutOne,
    /// Each server gets SIGTERM and restarts, once the previous one is ready.
    RollingRestart,
    /// Two servers crash while a third is drained. Files must stay readable with `latest` until they restart.
    CrashDuringDrain,
    /// A server and a laptop are off for 3 minutes.
    LongAbsence,
    /// Two servers and a laptop restart with the `state/` that they had 3 minutes earlier.
    RestoreOldDisks,
}

pub(super) struct Operator<'a> {
    pub workload: &'a Workload,
    pub disks: &'a DiskChecker<'a>,
    pub fleet: &'a Fleet,
    pub rng: SmallRng,
}

impl<'a> Operator<'a> {
    /// Waits for a clean status, and follows `procedure`.
    pub async fn run_procedure(&mut self, procedure: Procedure) -> Result<()> {
        self.disks.wait_for_clean_status().await?;
        let (start, kind) = (Timestamp::now(), format!("{procedure:?}"));
        eprintln!("{start} {kind}");
        let mut servers = list_active_servers(self.workload)?;
        // Spares are reserved only at the provisioned sites.
        servers.retain(|server| server.spec.site != NEW_SITE_NAME);
        let victims: Vec<_> = servers.sample(&mut self.rng, 3).copied().collect();
        let result = match procedure {
            Procedure::AddSite => self.add_site().await,
            Procedure::ChangeSite => self.change_site(victims[0]).await,
            Procedure::LostLaptop => self.replace_laptop().await,
            Procedure::ReplaceDisks => self.restart_peers("Wipe", &victims[..2], Peer::wipe_disk).await,
            Procedure::LostServers => self.replace_lost_servers(&victims[..2]).await,
            Procedure::CrashDuringDrain => self.crash_during_drain(victims[2], &victims[..2]).await,
            Procedure::LongAbsence => {
                let laptop = self.sample_laptop()?;
                self.stop_temporarily(&[victims[0], laptop]).await
            }
            Procedure::RestoreOldDisks => {
                let laptop = self.sample_laptop()?;
                self.restore_old_disks(&[victims[0], victims[1], laptop]).await
            }
            Procedure::StolenServer => self.replace_stolen_server(victims[0]).await,
            Procedure::RetireServer => self.retire_server(victims[0]).await,
            Procedure::RestartWithoutOne => self.restart_without(victims[0]).await,
            Procedure::RollingRestart => self.restart_each(&list_active_servers(self.workload)?, Peer::terminate).await,
        };
        self.record_fault(&kind, start, &[]);
        result.with_context(|| format!("the procedure {kind} failed"))
    }

    /// Follows the changelog: all servers switch to the fleet's binary together, and then the laptops.
    ///
    /// A power failure comes when half of the servers have it, so that both releases run side by side. The first starts
    /// of the new binary are killed too.
    pub async fn upgrade_peers(&self) -> Result<()> {
        eprintln!("{} Upgrade", Timestamp::now());
        let peers: Vec<_> = self.fleet.peers.iter().filter(|peer| peer.get_pid().is_ok()).collect();
        let (servers, laptops): (Vec<&Peer>, Vec<&Peer>) =
            peers.iter().partition(|peer| peer.spec.kind == PeerKind::Server);
        let start = Timestamp::now();
        let interrupt_starts = |peer: &Peer| {
            peer.kill()?;
            peer.set_binary(&self.fleet.binary);
            INTERRUPTED_START_MILLISECONDS.into_iter().try_for_each(|milliseconds| {
                peer.start()?;
                std::thread::sleep(Duration::from_millis(milliseconds));
                peer.ensure_not_crashed().and(peer.kill())
            })
        };
        let result = async {
            block_in_place(|| {
                servers.iter().try_for_each(|server| server.terminate())?;
                servers.iter().step_by(2).try_for_each(|server| interrupt_starts(server))?;
                servers.iter().try_for_each(|server| server.start())
            })?;
            tokio::time::sleep(MIXED_RELEASES_DURATION).await;
            self.restart_peers("Kill", &servers, interrupt_starts).await?;
            wait_until_reported_as_outdated(&servers, &laptops).await?;
            self.restart_each(&laptops, interrupt_starts).await
        };
        let result = result.await;
        self.fleet.peers.iter().for_each(|peer| peer.set_binary(&self.fleet.binary));
        self.record_fault("Upgrade", start, &peers);
        result
    }

    fn record_fault(&self, kind: &str, start: Timestamp, peers: &[&Peer]) {
        let fault = Fault { start, end: Timestamp::now(), kind: kind.to_owned(), peers: list_names(peers) };
        self.workload.recorder.append_entry(&Entry::Fault(fault));
    }

    /// Stops `peers` with `stop`, starts them, and records a fault until they are ready.
    async fn restart_peers(&self, kind: &str, peers: &[&Peer], stop: impl Fn(&Peer) -> Result<()>) -> Result<()> {
        let start = Timestamp::now();
        let restart = async {
            block_in_place(|| peers.iter().try_for_each(|peer| stop(peer)))?;
            peers.iter().try_for_each(|peer| peer.start())?;
            try_join_all(peers.iter().map(|peer| peer.wait_until_ready())).await
        };
        let result = self.disks.suspend_during(restart).await;
        self.record_fault(kind, start, peers);
        result.map(drop)
    }

    async fn restart_each(&self, peers: &[&Peer], stop: impl Fn(&Peer) -> Result<()>) -> Result<()> {
        for &peer in peers {
            self.restart_peers("Stop", &[peer], &stop).await?;
        }
        Ok(())
    }

    fn sample_laptop(&mut self) -> Result<&'a Peer> {
        let laptops = self.fleet.peers.iter().filter(|peer| peer.spec.kind == PeerKind::Laptop);
        let laptops = laptops.filter(|laptop| self.workload.is_active(&laptop.spec.name));
        laptops.choose(&mut self.rng).context("the fleet has no active laptop")
    }

    async fn stop_temporarily(&self, peers: &[&Peer]) -> Result<()> {
        let start = Timestamp::now();
        peers.iter().try_for_each(|peer| peer.kill())?;
        self.disks.suspend_during(tokio::time::sleep(ABSENCE_DURATION)).await;
        self.record_fault("Kill", start, peers);
        self.restart_peers("Kill", peers, |_| Ok(())).await
    }

    async fn restore_old_disks(&self, peers: &[&Peer]) -> Result<()> {
        self.restart_peers("Kill", peers, Peer::snapshot_disk).await?;
        tokio::time::sleep(ABSENCE_DURATION).await;
        self.disks.wait_for_clean_status().await?;
        self.restart_peers("OldDisk", peers, Peer::restore_disk).await
    }

    /// Runs `meshdrive` on a server other than `excluded` until it succeeds. Returns that server and the output.
    async fn run_as_admin(&self, arguments: &[&str], excluded: &[&Peer]) -> Result<(&'a Peer, Vec<Value>)> {
        retry_until_ok(CHANGE_TIMEOUT, async || {
            let admins = list_active_servers(self.workload)?.into_iter();
            let admins = admins.filter(|admin| !list_names(excluded).contains(&admin.spec.name));
            let admin = admins.choose(&mut rand::rng()).context("the admin has no other peer")?;
            let mut command = Command::new(&self.fleet.binary);
            command.args(arguments).args(["--json", "--data-dir"]).arg(&admin.data_directory).kill_on_drop(true);
            let output = command.output().await?;
            ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
            let objects = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
            Ok((admin, objects.collect::<Result<_, _>>()?))
        })
        .await
    }

    async fn issue_ticket(&self, peer: &Peer) -> Result<String> {
        let kind = if peer.spec.kind == PeerKind::Server { "server" } else { "laptop" };
        let (_, output) = self.run_as_admin(&["invite", &peer.spec.member, "--kind", kind], &[peer]).await?;
        Ok(output.first().and_then(|line| line["ticket"].as_str()).context("`invite` printed no ticket")?.to_owned())
    }

    async fn enrol_peer(&self, peer: &Peer) -> Result<()> {
        let ticket = self.issue_ticket(peer).await?;
        block_in_place(|| peer.join_drive(&ticket, &["--host", &peer.spec.name]))?;
        peer.start()?;
        peer.wait_until_ready().await?;
        self.workload.inactive_peers.lock().remove(&peer.spec.name);
        Ok(())
    }

    /// Runs `peer remove`, and records that `peers` have been out of service since `outage_start`.
    async fn remove_peers(&self, peers: &[&Peer], options: &[&str], outage_start: Timestamp) -> Result<()> {
        let (names, start) = (list_names(peers), Timestamp::now());
        let arguments = ["peer", "remove"].into_iter().chain(names.iter().map(String::as_str));
        let result = self.run_as_admin(&Vec::from_iter(arguments.chain(options.iter().copied())), peers).await;
        self.record_fault("Removal", outage_start, peers);
        let (admin, output) = result?;
        let key_version = output.first().and_then(|line| line["key_version"].as_u64());
        let reply = Reply::Rotation { key_version: key_version.context("`peer remove` printed no key_version")? };
        self.workload.inactive_peers.lock().extend(names.clone());
        let (end, peer, request) =
            (Timestamp::now(), admin.spec.name.clone(), Request::Remove { member: None, peers: names });
        self.workload.recorder.append_entry(&Entry::Call(Call { start, end, peer, request, reply }));
        Ok(())
    }

    async fn join_replacements(&mut self, servers: &[&Peer]) -> Result<()> {
        ensure!(join_spares(self.workload, servers, &mut self.rng).await?, "no spare server is left");
        Ok(())
    }

    /// Does nothing if the site exists.
    async fn add_site(&self) -> Result<()> {
        let servers = self.fleet.peers.iter().filter(|peer| peer.spec.site == NEW_SITE_NAME);
        for server in servers.filter(|server| !server.data_directory.exists()) {
            self.enrol_peer(server).await?;
        }
        Ok(())
    }

    async fn change_site(&mut self, server: &Peer) -> Result<()> {
        let link = *["fibre", "starlink", "lte"].choose(&mut self.rng).expect("the list is not empty");
        let (ticket, host) = (self.issue_ticket(server).await?, self.workload.get_host(&server.spec.name));
        let repeat_join = |server: &Peer| {
            server.terminate()?;
            server.join_drive(&ticket, &["--host", &host, "--link", link])
        };
        self.restart_each(&[server], repeat_join).await?;
        let sites = server.client.get_status().await?.extra["sites"].take();
        let site = sites.as_array().into_iter().flatten().find(|site| site["name"] == *server.spec.site);
        ensure!(site.is_some_and(|site| site["link"] == link), "{} has no {link} link: {sites}", server.spec.site);
        Ok(())
    }

    /// Does nothing if each provisioned laptop has been replaced.
    async fn replace_laptop(&mut self) -> Result<()> {
        let peers = &self.fleet.peers;
        let pairs = peers.iter().filter(|laptop| self.workload.is_active(&laptop.spec.name)).filter_map(|laptop| {
            Some((laptop, peers.iter().find(|spare| spare.spec.name == format_replacement_name(&laptop.spec.name))?))
        });
        let Some((laptop, replacement)) = pairs.choose(&mut self.rng) else { return Ok(()) };
        self.remove_peers(&[laptop], &[], Timestamp::now()).await?;
        self.enrol_peer(replacement).await
    }

    async fn replace_lost_servers(&mut self, servers: &[&Peer]) -> Result<()> {
        let (servers, start) = (self.spare_last_relay(servers)?, Timestamp::now());
        servers.iter().try_for_each(|server| server.wipe_disk())?;
        self.disks.suspend_during(self.remove_peers(servers, &["--lost"], start)).await?;
        self.join_replacements(servers).await
    }

    /// Returns `victims`, or only the first if no other server accepts inbound connections, which join the sites.
    fn spare_last_relay<'b>(&self, victims: &'b [&'b Peer]) -> Result<&'b [&'b Peer]> {
        let is_relay = |server: &&Peer| {
            self.fleet.sites.iter().any(|site| site.name == server.spec.site && site.inbound)
                && !list_names(victims).contains(&server.spec.name)
        };
        Ok(if list_active_servers(self.workload)?.iter().any(is_relay) { victims } else { &victims[..1] })
    }

    async fn crash_during_drain(&mut self, drained_server: &Peer, victims: &[&Peer]) -> Result<()> {
        let victims = self.spare_last_relay(victims)?;
        self.run_as_admin(&["peer", "drain", &drained_server.spec.name], &[]).await?;
        tokio::time::sleep(MAX_CRASH_DELAY.mul_f64(self.rng.random())).await;
        let paths = self.workload.recorder.list_known_files().into_keys().sample(&mut self.rng, PROBED_FILE_COUNT);
        let reads = paths.iter().map(|path| {
            retry_until_ok(FAILOVER_TIMEOUT, async move || {
                match drained_server.client.get_history(path).with_consistency(Consistency::Latest).await {
                    Err(error) if error.get_code() != Some("not_found") => Err(error),
                    _ => Ok(()),
                }
            })
        });
        let outage = async {
            victims.iter().try_for_each(|victim| victim.kill())?;
            try_join_all(reads)
                .await
                .with_context(|| format!("a shard has no quorum without {:?}", list_names(victims)))?;
            victims.iter().try_for_each(|victim| victim.start())?;
            try_join_all(victims.iter().map(|victim| victim.wait_until_ready())).await
        };
        let start = Timestamp::now();
        let result = self.disks.suspend_during(outage).await;
        self.record_fault("Kill", start, victims);
        result?;
        self.run_as_admin(&["peer", "drain", "--cancel", &drained_server.spec.name], &[]).await.map(drop)
    }

    async fn replace_stolen_server(&mut self, server: &Peer) -> Result<()> {
        let (name, start) = (&server.spec.name, Timestamp::now());
        let wait_for_handover = retry_until_ok(CHANGE_TIMEOUT, async || {
            let (_, peers) = self.run_as_admin(&["peer", "list"], &[server]).await?;
            ensure!(peers.iter().all(|peer| peer["name"] != **name || peer["shard_count"] == 0), "{name} has shards");
            Ok(())
        });
        let (arguments, excluded) = (["peer", "remove", name], [server]);
        tokio::select! {
            result = self.run_as_admin(&arguments, &excluded) => drop(result?),
            result = wait_for_handover => result?,
        }
        self.remove_peers(&[server], &["--lost"], start).await?;
        server.wipe_disk()?;
        self.join_replacements(&[server]).await
    }

    async fn retire_server(&mut self, server: &Peer) -> Result<()> {
        self.join_replacements(&[server]).await?;
        self.run_as_admin(&["peer", "drain", &server.spec.name], &[server]).await?;
        self.remove_peers(&[server], &[], Timestamp::now()).await?;
        server.wipe_disk()
    }

    async fn restart_without(&mut self, lost_server: &Peer) -> Result<()> {
        let (mut servers, start) = (list_active_servers(self.workload)?, Timestamp::now());
        servers.retain(|server| server.spec.name != lost_server.spec.name);
        let restart = async {
            servers.iter().try_for_each(|server| server.kill())?;
            lost_server.wipe_disk()?;
            servers.iter().try_for_each(|server| server.start())?;
            self.remove_peers(&[lost_server], &["--lost"], start).await?;
            try_join_all(servers.iter().map(|server| server.wait_until_ready())).await
        };
        let result = self.disks.suspend_during(restart).await;
        self.record_fault("RestartAll", start, &Vec::from_iter(&self.fleet.peers));
        result?;
        self.join_replacements(&[lost_server]).await
    }
}

/// Waits until some server's status asks for the upgrade of one of `laptops`.
async fn wait_until_reported_as_outdated(servers: &[&Peer], laptops: &[&Peer]) -> Result<()> {
    retry_until_ok(FAILOVER_TIMEOUT, async || {
        let statuses = try_join_all(servers.iter().map(|server| server.client.get_status().into_future())).await?;
        let mut problems = statuses.iter().filter_map(|status| status.extra["problems"].as_array()).flatten();
        let names_laptop =
            |problem: &Value| laptops.iter().any(|laptop| problem.to_string().contains(&laptop.spec.name));
        let is_reported = problems.any(|problem| problem["code"] == "peers_outdated" && names_laptop(problem));
        ensure!(is_reported || laptops.is_empty(), "no server reports a laptop as peers_outdated");
        Ok(())
    })
    .await
}

fn list_names(peers: &[&Peer]) -> Vec<String> {
    peers.iter().map(|peer| peer.spec.name.clone()).collect()
}
