//! Injects the planned faults into a local fleet, and records them.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use futures::future::{join_all, try_join_all};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::FaultOptions;
use super::bit_flips::flip_bits;
use super::disks::{DiskChecker, find_clean_peer};
use super::home_outages::{cut_off_home, wait_for_settled_home};
use super::membership::{drain_temporarily, move_home, remove_two_members, replace_server, retire_servers};
use super::plan::{FaultKind, MAX_STATE_LOSSES, PlannedFault, Planner, Server};
use super::workload::Workload;
use crate::fleet::{Fleet, Peer, PeerKind, SiteSpec};
use crate::record::{Entry, Fault, Timestamp};

const CRASH_LOOP_RESTART_COUNT: u32 = 4;
const CRASH_LOOP_MAX_UPTIME: Duration = Duration::from_millis(600);
const THROTTLED_FLEET_PAUSE: Duration = Duration::from_millis(98);
const THROTTLED_PEER_PAUSE: Duration = Duration::from_millis(498);
const THROTTLED_RUN: Duration = Duration::from_millis(2);
/// Long enough for every other peer to lose its connections to the relay servers.
const RELAY_OUTAGE_DURATION: Duration = Duration::from_secs(15);
/// Each kind of fault on one peer is drawn this many times for each fault of the whole drive.
const PEER_FAULT_WEIGHT: usize = 3;
/// After one round in this many, the next waits for a clean status, for at most the longest duration of a fault.
const ROUNDS_PER_STATUS_WAIT: u64 = 3;

pub(super) struct Injector<'a> {
    workload: &'a Workload,
    disks: &'a DiskChecker<'a>,
    planner: Planner,
    max_fault_duration: Duration,
}

impl<'a> Injector<'a> {
    pub fn new(options: &FaultOptions, workload: &'a Workload, disks: &'a DiskChecker<'a>) -> Self {
        let deployment = &workload.deployment;
        let has_wan = deployment.fleet.as_ref().is_some_and(|fleet| fleet.wan.is_some());
        let kinds = if options.only.is_empty() { FaultKind::value_variants() } else { &options.only };
        let kinds = kinds.iter().filter(|kind| options.homes > 0 || !kind.needs_homes());
        let kinds = kinds.filter(|kind| has_wan || !kind.needs_wan()).flat_map(|&kind| {
            let is_drive_wide = kind.affects_all_peers() || kind.changes_roster() || kind == FaultKind::HomeOutage;
            std::iter::repeat_n(kind, if is_drive_wide { 1 } else { PEER_FAULT_WEIGHT })
        });
        let peer_kinds = deployment.endpoints.iter().map(|endpoint| endpoint.kind).collect();
        let planner = Planner::new(options.deployment.seed, kinds.collect(), peer_kinds, options.max_fault_duration);
        Self { workload, disks, planner, max_fault_duration: options.max_fault_duration }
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
        self.redraw_state_loss_servers();
        while Timestamp::now() < end {
            if find_clean_peer(self.workload).await.is_ok() {
                self.redraw_state_loss_servers();
            }
            let round = self.planner.generate_round(self.list_active_indexes());
            ensure!(!round.is_empty(), "no fault in --only applies to this profile");
            // Every fault runs to its recovery, even if another one fails.
            join_all(round.iter().map(|fault| self.run_fault(fleet, fault)))
                .await
                .into_iter()
                .collect::<Result<()>>()?;
            fleet.peers.iter().try_for_each(Peer::ensure_not_crashed)?;
            if round[0].seed.is_multiple_of(ROUNDS_PER_STATUS_WAIT) {
                let _ = timeout(self.max_fault_duration, self.disks.wait_for_check()).await;
            }
        }
        Ok(())
    }

    fn list_active_indexes(&self) -> Vec<usize> {
        let endpoints = &self.workload.deployment.endpoints;
        (0..endpoints.len()).filter(|&index| self.workload.is_active(&endpoints[index].name)).collect()
    }

    fn redraw_state_loss_servers(&mut self) {
        let endpoints =
            self.list_active_indexes().into_iter().map(|index| (index, &self.workload.deployment.endpoints[index]));
        let servers = endpoints.filter(|(_, endpoint)| endpoint.kind == PeerKind::Server).map(|(index, endpoint)| {
            let (host, may_be_damaged) =
                (self.workload.get_host(&endpoint.name), self.disks.may_be_damaged(&endpoint.name));
            Server { index, host, may_be_damaged }
        });
        self.planner.redraw_state_loss_servers(servers.collect());
    }

    /// Waits for a clean status, then kills and wipes the servers of two hosts, and returns their names.
    ///
    /// If they were the only relay servers, no site reaches another. One of them is then started with nothing but its
    /// keys and settings, which is the recovery in docs/disasters.md.
    pub async fn destroy_servers(&mut self, destroys_relays: bool) -> Result<Vec<&'a str>> {
        let Some(fleet) = &self.workload.deployment.fleet else { return Ok(Vec::new()) };
        self.disks.wait_for_clean_status().await?;
        self.disks.stop_checks();
        self.redraw_state_loss_servers();
        let is_relay = |index: &usize| {
            let spec = &fleet.peers[*index].spec;
            spec.kind == PeerKind::Server && fleet.sites.iter().any(|site| site.name == spec.site && site.inbound)
        };
        let relays: Vec<_> = self.list_active_indexes().into_iter().filter(is_relay).collect();
        let victims = if destroys_relays { &relays } else { &self.planner.state_loss_servers };
        ensure!(
            !destroys_relays || relays.len() <= MAX_STATE_LOSSES,
            "--destroy-relays needs at most {MAX_STATE_LOSSES} relay servers, not {}",
            relays.len()
        );
        victims.iter().try_for_each(|&index| fleet.peers[index].wipe_disk())?;
        if let Some(&index) = relays.first().filter(|_| relays.iter().all(|relay| victims.contains(relay))) {
            let replacement = &fleet.peers[index];
            sleep(RELAY_OUTAGE_DURATION).await;
            eprintln!(
                "{} starting {} from its keys, as the only relay server",
                Timestamp::now(),
                replacement.spec.name
            );
            replacement.start()?;
            replacement.wait_until_ready().await?;
        }
        Ok(victims.iter().map(|&index| fleet.peers[index].spec.name.as_str()).collect())
    }

    async fn run_fault(&self, fleet: &Fleet, fault: &PlannedFault) -> Result<()> {
        sleep(fault.delay).await;
        let target = &fleet.peers[fault.target];
        let home = match fault.kind {
            FaultKind::HomeOutage => {
                Some(wait_for_settled_home(self.workload, &mut SmallRng::seed_from_u64(fault.seed)).await?)
            }
            _ => None,
        };
        let active_peers = self.list_active_indexes().into_iter().map(|index| &fleet.peers[index]);
        let affected: Vec<_> = match fault.kind {
            kind if kind.affects_all_peers() => active_peers.collect(),
            FaultKind::RemoveMembers | FaultKind::Drain | FaultKind::RetireServers | FaultKind::MoveHome => Vec::new(),
            kind if kind.needs_wan() => {
                let sites = list_disconnected_sites(
                    &fleet.sites,
                    home.as_ref().map_or(&target.spec.site, |it| &it.site),
                    fault,
                );
                active_peers.filter(|peer| sites.contains(&peer.spec.site.as_str())).collect()
            }
            _ => vec![target],
        };
        let peers: Vec<_> = affected.iter().map(|peer| peer.spec.name.clone()).collect();
        let (start, kind) = (Timestamp::now(), format!("{:?}", fault.kind));
        eprintln!("{start} {kind} for {:.1?}: {:.100}", fault.duration, peers.join(" "));
        let result = async {
            affected.iter().try_for_each(|peer| peer.ensure_not_crashed())?;
            match &home {
                Some(home) => {
                    ensure!(
                        affected.iter().all(|peer| peer.spec.site == home.site),
                        "home-outage needs 2 inbound sites"
                    );
                    cut_off_home(self.workload, home, &affected).await?
                }
                None => self.inject_and_undo(target, &affected, fault).await?,
            }
            try_join_all(affected.iter().map(|peer| self.wait_until_ready_or_removed(peer))).await
        };
        let is_status_trusted =
            fault.kind.changes_roster() || matches!(fault.kind, FaultKind::IsolateSite | FaultKind::OneWayPartition);
        let result = if is_status_trusted { result.await } else { self.disks.suspend_during(result).await };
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
            FaultKind::ThrottleAll => throttle_peers(affected, THROTTLED_FLEET_PAUSE, fault.duration).await,
            FaultKind::Throttle => throttle_peers(affected, THROTTLED_PEER_PAUSE, fault.duration).await,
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
            FaultKind::RestartIsolatedSite => {
                let (wan, site) = peer.get_wan_site().expect("network faults are planned only with a WAN");
                let site_peers = || affected.iter().filter(|other| other.spec.site == peer.spec.site);
                wan.isolate_site(site);
                let restart =
                    || site_peers().try_for_each(|peer| peer.kill()).and(site_peers().try_for_each(|it| it.start()));
                let result = hold(&restart, &|| Ok(())).await;
                wan.heal_partitions();
                result
            }
            FaultKind::HomeOutage => unreachable!("`run_fault` injects it"),
            FaultKind::MoveHome => move_home(self.workload, &peer.spec.site, &mut rng).await,
            FaultKind::Drain => drain_temporarily(self.workload, peer, fault.duration).await,
            FaultKind::ReplaceServer => replace_server(self.workload, peer, &mut rng).await,
            FaultKind::RetireServers => retire_servers(self.workload, fault.duration, &mut rng).await,
            FaultKind::BitFlip => {
                self.disks.mark_damaged(peer);
                flip_bits(peer, fault.duration, &mut rng).await
            }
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

async fn throttle_peers(peers: &[&Peer], pause: Duration, duration: Duration) -> Result<()> {
    let end = Timestamp::now() + duration;
    while Timestamp::now() < end {
        peers.iter().try_for_each(|peer| peer.pause())?;
        sleep(pause).await;
        peers.iter().try_for_each(|peer| peer.resume())?;
        block_in_place(|| std::thread::sleep(THROTTLED_RUN));
    }
    Ok(())
}
