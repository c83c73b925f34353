//! Injects the planned faults into a local fleet, and records them.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use futures::future::{join_all, try_join_all};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::FaultOptions;
use super::membership::{drain_temporarily, remove_two_members, replace_server};
use super::plan::{FaultKind, PlannedFault, Planner};
use super::workload::Workload;
use crate::fleet::{Fleet, Peer, PeerKind, SiteSpec};
use crate::record::{Entry, Fault, Timestamp};
use crate::retry_until_ok;

const CRASH_LOOP_RESTART_COUNT: u32 = 4;
const CRASH_LOOP_MAX_UPTIME: Duration = Duration::from_millis(600);
const THROTTLED_PAUSE: Duration = Duration::from_millis(98);
const THROTTLED_RUN: Duration = Duration::from_millis(2);
/// Each kind of fault on one peer is drawn this many times for each fault of the whole drive.
const PEER_FAULT_WEIGHT: usize = 3;
const REPLICATION_PROBLEMS: [&str; 3] = ["under_replicated", "checking_replicas", "servers_unreachable"];
const REPAIR_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) struct Injector<'a> {
    workload: &'a Workload,
    planner: Planner,
}

impl<'a> Injector<'a> {
    pub fn new(options: &FaultOptions, workload: &'a Workload) -> Self {
        let deployment = &workload.deployment;
        let has_wan = deployment.fleet.as_ref().is_some_and(|fleet| fleet.wan.is_some());
        let kinds = if options.only.is_empty() { FaultKind::value_variants() } else { &options.only };
        let kinds = kinds.iter().filter(|kind| has_wan || !kind.needs_wan()).flat_map(|&kind| {
            let is_drive_wide = kind.affects_all_peers() || kind.changes_roster();
            std::iter::repeat_n(kind, if is_drive_wide { 1 } else { PEER_FAULT_WEIGHT })
        });
        let peer_kinds = deployment.endpoints.iter().map(|endpoint| endpoint.kind).collect();
        let planner = Planner::new(options.deployment.seed, kinds.collect(), peer_kinds, options.max_fault_duration);
        Self { workload, planner }
    }

    /// Runs rounds of faults until `end`. Each round ends when its peers are ready again.
    pub async fn inject_until(&mut self, end: Timestamp) -> Result<()> {
        let Some(fleet) = &self.workload.deployment.fleet else {
            // Faults come from outside at unknown times, so no peer counts as connected.
            let peers = self.workload.deployment.endpoints.iter().map(|endpoint| endpoint.name.clone()).collect();
            let fault = Fault { start: Timestamp::now(), end, kind: "External".to_owned(), peers };
            self.workload.recorder.append_entry(&Entry::Fault(fault));
            return Ok(());
        };
        self.planner.redraw_state_loss_servers(self.list_active_indexes());
        while Timestamp::now() < end {
            if self.ensure_fully_replicated().await.is_ok() {
                self.planner.redraw_state_loss_servers(self.list_active_indexes());
            }
            let round = self.planner.draw_round(self.list_active_indexes());
            ensure!(!round.is_empty(), "no fault in --only applies to this profile");
            // Every fault runs to its recovery, even if another one fails.
            join_all(round.iter().map(|fault| self.run_fault(fleet, fault)))
                .await
                .into_iter()
                .collect::<Result<()>>()?;
            fleet.peers.iter().try_for_each(Peer::ensure_not_crashed)?;
        }
        Ok(())
    }

    fn list_active_indexes(&self) -> Vec<usize> {
        let endpoints = &self.workload.deployment.endpoints;
        (0..endpoints.len()).filter(|&index| self.workload.is_active(&endpoints[index].name)).collect()
    }

    /// Fails unless every server's status says that all replicas are in place.
    async fn ensure_fully_replicated(&self) -> Result<()> {
        for server in self.workload.list_active_endpoints().iter().filter(|peer| peer.kind == PeerKind::Server) {
            let status = server.client.get_status().await?;
            let problems = &status.extra["problems"];
            let mut codes = problems.as_array().into_iter().flatten().filter_map(|problem| problem["code"].as_str());
            let is_replicated = status.ready && !codes.any(|code| REPLICATION_PROBLEMS.contains(&code));
            ensure!(is_replicated, "replicas are not restored: {} reports {problems}", server.name);
        }
        Ok(())
    }

    /// Waits for repair, then kills and wipes any two servers for good, and returns their names.
    pub async fn destroy_servers(&mut self) -> Result<Vec<&'a str>> {
        let Some(fleet) = &self.workload.deployment.fleet else { return Ok(Vec::new()) };
        retry_until_ok(REPAIR_TIMEOUT, || self.ensure_fully_replicated()).await?;
        self.planner.redraw_state_loss_servers(self.list_active_indexes());
        let victims = self.planner.state_loss_servers.iter().map(|&index| &fleet.peers[index]);
        victims.map(|peer| peer.wipe_disk().map(|()| peer.spec.name.as_str())).collect()
    }

    async fn run_fault(&self, fleet: &Fleet, fault: &PlannedFault) -> Result<()> {
        sleep(fault.delay).await;
        let target = &fleet.peers[fault.target];
        let active_peers = self.list_active_indexes().into_iter().map(|index| &fleet.peers[index]);
        let affected: Vec<_> = match fault.kind {
            kind if kind.affects_all_peers() => active_peers.collect(),
            FaultKind::RemoveMembers | FaultKind::Drain => Vec::new(),
            kind if kind.needs_wan() => {
                let sites = list_disconnected_sites(&fleet.sites, &target.spec.site, fault);
                active_peers.filter(|peer| sites.contains(&peer.spec.site.as_str())).collect()
            }
            _ => vec![target],
        };
        let peers: Vec<_> = affected.iter().map(|peer| peer.spec.name.clone()).collect();
        let (start, kind) = (Timestamp::now(), format!("{:?}", fault.kind));
        eprintln!("{start} {kind} for {:.1?}: {:.100}", fault.duration, peers.join(" "));
        let result = async {
            affected.iter().try_for_each(|peer| peer.ensure_not_crashed())?;
            self.inject_and_undo(target, &affected, fault).await?;
            try_join_all(affected.iter().map(|peer| self.wait_until_ready_or_removed(peer))).await
        };
        let result = result.await;
        self.workload.recorder.append_entry(&Entry::Fault(Fault { start, end: Timestamp::now(), kind, peers }));
        result.map(drop)
    }

    async fn wait_until_ready_or_removed(&self, peer: &Peer) -> Result<()> {
        let wait_until_removed = async {
            while self.workload.is_active(&peer.spec.name) {
                sleep(crate::wait::POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            result = peer.wait_until_ready() => result,
            () = wait_until_removed => Ok(()),
        }
    }

    async fn inject_and_undo(&self, peer: &Peer, affected: &[&Peer], fault: &PlannedFault) -> Result<()> {
        let mut rng = SmallRng::seed_from_u64(fault.seed);
        let hold = async |inject: &dyn Fn() -> Result<()>, undo: &dyn Fn() -> Result<()>| {
            block_in_place(inject)?;
            sleep(fault.duration).await;
            block_in_place(undo)
        };
        match fault.kind {
            FaultKind::Kill => hold(&|| peer.kill(), &|| peer.start()).await,
            FaultKind::Pause => hold(&|| peer.pause(), &|| peer.resume()).await,
            FaultKind::Wipe => hold(&|| peer.wipe_disk(), &|| peer.start()).await,
            FaultKind::OldDisk => {
                let start = |()| peer.start();
                hold(&|| peer.snapshot_disk().and_then(start), &|| peer.restore_disk().and_then(start)).await
            }
            FaultKind::CrashLoop => {
                for _ in 0..CRASH_LOOP_RESTART_COUNT {
                    peer.ensure_not_crashed()?;
                    peer.restart()?;
                    sleep(CRASH_LOOP_MAX_UPTIME.mul_f64(rng.random())).await;
                }
                Ok(())
            }
            FaultKind::RestartAll => {
                block_in_place(|| affected.iter().try_for_each(|peer| peer.kill()))?;
                block_in_place(|| affected.iter().try_for_each(|peer| peer.start()))
            }
            FaultKind::ThrottleAll => block_in_place(|| throttle_peers(affected, fault.duration)),
            FaultKind::IsolateSite | FaultKind::OneWayPartition => {
                let (wan, site) = peer.get_wan_site().expect("network faults are planned only with a WAN");
                if fault.kind == FaultKind::IsolateSite {
                    wan.isolate_site(site);
                } else {
                    fault
                        .list_blocked_sites(wan.get_site_count())
                        .for_each(|destination| wan.set_blocked(site, destination, true));
                }
                sleep(fault.duration).await;
                wan.heal_partitions();
                Ok(())
            }
            FaultKind::Drain => drain_temporarily(self.workload, peer, fault.duration).await,
            FaultKind::ReplaceServer => replace_server(self.workload, peer).await,
            FaultKind::RemoveMembers => remove_two_members(self.workload, &mut rng).await,
        }
    }
}

/// Returns `target_site`, and the sites that `fault` cuts off from it if no other site accepts inbound connections.
fn list_disconnected_sites<'a>(sites: &'a [SiteSpec], target_site: &'a str, fault: &PlannedFault) -> Vec<&'a str> {
    if sites.iter().any(|site| site.inbound && site.name != target_site) {
        return vec![target_site];
    }
    fault.list_blocked_sites(sites.len()).map(|index| sites[index].name.as_str()).chain([target_site]).collect()
}

fn throttle_peers(peers: &[&Peer], duration: Duration) -> Result<()> {
    let end = Timestamp::now() + duration;
    while Timestamp::now() < end {
        peers.iter().try_for_each(|peer| peer.pause())?;
        std::thread::sleep(THROTTLED_PAUSE);
        peers.iter().try_for_each(|peer| peer.resume())?;
        std::thread::sleep(THROTTLED_RUN);
    }
    Ok(())
}
