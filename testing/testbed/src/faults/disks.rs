//! Whenever a peer's status is clean, records on how many hosts the servers' disks hold each version.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::workload::Workload;
use crate::check::REPLICA_COUNT;
use crate::client::Status;
use crate::fleet::{Fleet, Peer, PeerKind, run_command};
use crate::inspection::{DiskContents, Object};
use crate::record::{DiskCheck, Entry, Timestamp};
use crate::wait::POLL_INTERVAL;

/// The number of random peers that one poll asks.
const POLLED_PEER_COUNT: usize = 4;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(300);
const PROBLEM_PRINT_INTERVAL: Duration = Duration::from_secs(30);
/// Without a fault in between, checks are this many times their own duration apart, and at least `MIN_CHECK_INTERVAL`.
const CHECK_INTERVAL_FACTOR: u32 = 4;
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Problems that describe the test's network or fleet, and say nothing about stored data.
const UNRELATED_PROBLEMS: [&str; 2] = ["single_inbound_site", "single_admin_peer"];
/// What a server logs when a read finds a replica damaged.
const DROP_MESSAGE: &str = "dropped a corrupt object";

/// Returns whether `status` claims that the drive survives two more crashes.
fn is_clean(status: &Status) -> bool {
    let is_unrelated = |problem: &serde_json::Value| UNRELATED_PROBLEMS.iter().any(|&code| problem["code"] == code);
    status.ready && status.extra["problems"].as_array().is_some_and(|problems| problems.iter().all(is_unrelated))
}

/// Asks a few random peers, and returns the name of the first whose status is clean.
pub(super) async fn find_clean_peer(workload: &Workload) -> Result<&str> {
    let endpoints = workload.list_active_endpoints().into_iter().sample(&mut rand::rng(), POLLED_PEER_COUNT);
    let calls = endpoints.into_iter().map(async |peer| (peer, timeout(STATUS_TIMEOUT, peer.client.get_status()).await));
    let (mut replies, mut last_reply) = (FuturesUnordered::from_iter(calls), String::new());
    while let Some((endpoint, reply)) = replies.next().await {
        match reply {
            Ok(Ok(status)) if is_clean(&status) => return Ok(&endpoint.name),
            Ok(Ok(status)) => last_reply = format!("{} reports {}", endpoint.name, status.extra["problems"]),
            reply => last_reply = format!("{} replies {reply:?}", endpoint.name),
        }
    }
    anyhow::bail!("no status is clean: {last_reply}")
}

/// One server's disk.
struct Disk {
    name: String,
    host: String,
    site: String,
    /// Whether the test has flipped bits on it. Its server cannot know of damage that it has not read yet.
    may_be_damaged: bool,
    /// `None` if the test's damage makes it unreadable.
    contents: Option<DiskContents>,
}

impl Disk {
    fn has_replica(&self, id: &str) -> bool {
        self.contents.as_ref().is_none_or(|contents| {
            contents.replicas.contains(id) || (self.may_be_damaged && contents.corrupt_replicas.contains(id))
        })
    }
}

/// A kind of failure domain.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Domain {
    Host,
    Site,
}

impl Domain {
    /// Returns whether `holders` are in enough different domains of this kind.
    fn is_covered_by(self, holders: &[&Disk]) -> bool {
        match self {
            Self::Host => BTreeSet::from_iter(holders.iter().map(|disk| &disk.host)).len() >= REPLICA_COUNT,
            Self::Site => holders.iter().any(|disk| disk.site != holders[0].site),
        }
    }
}

/// The trees of all versions that any check has seen, so that one is still judged after every disk has lost it.
#[derive(Default)]
struct Trees {
    roots: BTreeMap<String, Option<Object>>,
    children: HashMap<String, Vec<Object>>,
    /// By etag, the last recorded result.
    shortfalls: HashMap<Domain, HashMap<String, Option<String>>>,
    /// By object, the names of its holders in the first check that saw it.
    first_holders: HashMap<String, BTreeSet<String>>,
}

impl Trees {
    /// Returns the results that differ from those of the previous call.
    fn update_shortfalls(&mut self, disks: &mut [Disk], domain: Domain) -> BTreeMap<String, Option<String>> {
        for contents in disks.iter_mut().filter_map(|disk| disk.contents.as_mut()) {
            self.roots.append(&mut contents.roots);
            self.children.extend(std::mem::take(&mut contents.children));
        }
        let mut known_results = HashMap::new();
        let results = self.roots.iter().map(|(etag, root)| {
            (etag.clone(), root.as_ref().and_then(|root| self.find_shortfall(root, disks, domain, &mut known_results)))
        });
        let previous = self.shortfalls.get(&domain);
        let changes: BTreeMap<_, _> =
            results.filter(|(etag, result)| previous.and_then(|results| results.get(etag)) != Some(result)).collect();
        self.shortfalls.entry(domain).or_default().extend(changes.clone());
        changes
    }

    /// Returns [`DiskCheck::moved_object_count`].
    fn count_moved_objects(&mut self, disks: &[Disk]) -> usize {
        let mut holders: HashMap<_, BTreeSet<_>> = HashMap::new();
        for disk in disks {
            for id in disk.contents.iter().flat_map(|contents| &contents.replicas) {
                holders.entry(id).or_default().insert(disk.name.clone());
            }
        }
        let has_moved = |(id, holders): &(&String, BTreeSet<String>)| {
            let first_holders = self.first_holders.entry((*id).clone()).or_insert_with(|| holders.clone());
            !holders.is_subset(first_holders)
                && disks.iter().any(|disk| first_holders.contains(&disk.name) && !holders.contains(&disk.name))
        };
        holders.into_iter().filter(has_moved).count()
    }

    /// Describes an object of the tree `object` that is in too few failure domains.
    fn find_shortfall<'a>(
        &'a self,
        object: &'a Object,
        disks: &[Disk],
        domain: Domain,
        known_results: &mut HashMap<&'a Object, Option<String>>,
    ) -> Option<String> {
        if let Some(result) = known_results.get(object) {
            return result.clone();
        }
        let (id, height) = object;
        let holders: Vec<_> = disks.iter().filter(|disk| disk.has_replica(id)).collect();
        let result = if !domain.is_covered_by(&holders) {
            let holders: Vec<_> = holders.iter().map(|disk| format!("{} on {}", disk.name, disk.host)).collect();
            Some(format!("object {id:.16} of height {height} is retained only by [{}]", holders.join(", ")))
        } else {
            let children = self.children.get(id).filter(|_| *height > 0);
            children.into_iter().flatten().find_map(|child| self.find_shortfall(child, disks, domain, known_results))
        };
        known_results.insert(object, result.clone());
        result
    }
}

/// Runs in the injector's task, so no fault begins while it stops the servers.
pub(super) struct DiskChecker<'a> {
    workload: &'a Workload,
    /// The `meshdrive-testbed` binary. Without it, statuses are polled but no disk is read.
    inspector: Option<PathBuf>,
    /// The running faults that stop processes or change disks. No status is trusted during one.
    running_fault_count: Cell<usize>,
    /// When the last of those faults, or the last round, ended.
    last_fault_end: Cell<Timestamp>,
    /// When the status of the last completed check was requested.
    last_check_start: Cell<Timestamp>,
    /// By server, when bits were last flipped on its disk, unless a later check found that disk intact.
    damage_times: RefCell<BTreeMap<String, Timestamp>>,
    has_seen_move: Cell<bool>,
}

impl<'a> DiskChecker<'a> {
    pub fn new(workload: &'a Workload, inspector: Option<PathBuf>) -> Self {
        let [last_fault_end, last_check_start] = [Timestamp::now(), Timestamp(0)].map(Cell::new);
        let (running_fault_count, damage_times, has_seen_move) = Default::default();
        Self { workload, inspector, running_fault_count, last_fault_end, last_check_start, damage_times, has_seen_move }
    }

    /// Runs `fault`, during which no check begins.
    pub async fn suspend_during<T>(&self, fault: impl Future<Output = T>) -> T {
        self.running_fault_count.update(|count| count + 1);
        let result = fault.await;
        self.running_fault_count.update(|count| count - 1);
        self.last_fault_end.set(Timestamp::now());
        result
    }

    pub fn reads_disks(&self) -> bool {
        self.inspector.is_some() && self.workload.deployment.fleet.is_some()
    }

    pub fn stop_checks(&self) {
        self.running_fault_count.update(|count| count + 1);
    }

    /// Notes that the disk of `peer` has damage that the peer may not have found.
    pub fn mark_damaged(&self, peer: &Peer) {
        self.damage_times.borrow_mut().insert(peer.spec.name.clone(), Timestamp::now());
    }

    pub fn may_be_damaged(&self, peer_name: &str) -> bool {
        self.damage_times.borrow().contains_key(peer_name)
    }

    /// Waits until a status that is requested after this call has been clean, and the disks have been checked.
    pub async fn wait_for_check(&self) {
        let start = Timestamp::now();
        self.last_fault_end.set(start);
        while self.last_check_start.get() < start {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// As [`Self::wait_for_check`], but fails with a peer's problems after [`REPAIR_TIMEOUT`].
    pub async fn wait_for_clean_status(&self) -> Result<()> {
        let (mut check, deadline) = (pin!(self.wait_for_check()), Timestamp::now() + REPAIR_TIMEOUT);
        while timeout(PROBLEM_PRINT_INTERVAL, &mut check).await.is_err() {
            match find_clean_peer(self.workload).await {
                result if Timestamp::now() >= deadline => return result.map(drop),
                Err(error) => eprintln!("{} {error}", Timestamp::now()),
                Ok(_) => {}
            }
        }
        Ok(())
    }

    /// Waits until a check has found an object on another server, for at most [`REPAIR_TIMEOUT`].
    pub async fn wait_for_moved_object(&self) {
        let deadline = Timestamp::now() + REPAIR_TIMEOUT;
        while !self.has_seen_move.get() && Timestamp::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Polls statuses and checks disks. Returns only on an error.
    pub async fn run_checks(&self) -> anyhow::Error {
        let Some(fleet) = &self.workload.deployment.fleet else { return std::future::pending().await };
        let (mut trees, mut next_check) = (Trees::default(), Timestamp::now());
        loop {
            sleep(POLL_INTERVAL).await;
            let start = Timestamp::now();
            let is_undisturbed = || self.running_fault_count.get() == 0 && self.last_fault_end.get() <= start;
            let is_due = next_check <= start || self.last_check_start.get() < self.last_fault_end.get();
            if is_due
                && is_undisturbed()
                && let drop_counts = self.count_dropped_replicas(fleet)
                && let Ok(peer) = find_clean_peer(self.workload).await
                && is_undisturbed()
            {
                match self.check_disks(fleet, &mut trees, (peer, start), drop_counts).await {
                    Err(error) => return error.context("cannot check the servers' disks"),
                    Ok(false) => continue,
                    Ok(true) => {}
                }
                self.last_check_start.set(start);
                let interval = MIN_CHECK_INTERVAL.max((Timestamp::now() - start) * CHECK_INTERVAL_FACTOR);
                next_check = Timestamp::now() + interval;
            }
        }
    }

    /// Returns how many replicas each server with flipped bits has logged as dropped.
    fn count_dropped_replicas(&self, fleet: &Fleet) -> Vec<usize> {
        let servers = fleet.peers.iter().filter(|peer| self.may_be_damaged(&peer.spec.name));
        let logs = servers.map(|server| std::fs::read(&server.log_path).unwrap_or_default());
        logs.map(|log| String::from_utf8_lossy(&log).matches(DROP_MESSAGE).count()).collect()
    }

    /// Returns false, and records nothing, if a server has found damage since `drop_counts` was read. The status of
    /// `peer` may precede that.
    async fn check_disks(
        &self,
        fleet: &Fleet,
        trees: &mut Trees,
        (peer, start): (&str, Timestamp),
        drop_counts: Vec<usize>,
    ) -> Result<bool> {
        let Some(inspector) = &self.inspector else { return Ok(true) };
        // A server that is joining can hold replicas before it gets requests.
        let is_enrolled = |peer: &&Peer| peer.spec.kind == PeerKind::Server && peer.get_pid().is_ok();
        let servers = fleet.peers.iter().filter(is_enrolled);
        let servers: Vec<_> = servers.filter(|server| server.get_state_directory().exists()).collect();
        let directory = tempfile::tempdir_in(&fleet.directory)?;
        block_in_place(|| copy_disks(&servers, directory.path()))?;
        let end = Timestamp::now();
        if self.count_dropped_replicas(fleet) != drop_counts {
            return Ok(false);
        }
        let inspections = servers.iter().map(|server| {
            let (name, host) = (server.spec.name.clone(), self.workload.get_host(&server.spec.name));
            let may_be_damaged = self.may_be_damaged(&name);
            let mut command = Command::new(inspector);
            command.arg("inspect-disk").arg(directory.path().join(&name));
            async move {
                let contents = match spawn_blocking(move || run_command(&mut command)).await? {
                    Err(_) if may_be_damaged => None,
                    output => Some(serde_json::from_str(&output.with_context(|| format!("{name} is unreadable"))?)?),
                };
                anyhow::Ok(Disk { name, host, site: server.spec.site.clone(), may_be_damaged, contents })
            }
        });
        let mut disks = try_join_all(inspections).await?;
        self.damage_times.borrow_mut().retain(|name, damage_time| {
            let contents = disks.iter().find(|disk| disk.name == *name).and_then(|disk| disk.contents.as_ref());
            start < *damage_time || !contents.is_some_and(|contents| contents.corrupt_replicas.is_empty())
        });
        let [changes, site_changes] =
            [Domain::Host, Domain::Site].map(|domain| block_in_place(|| trees.update_shortfalls(&mut disks, domain)));
        let moved_object_count = trees.count_moved_objects(&disks);
        self.has_seen_move.update(|has_seen_move| has_seen_move || moved_object_count > 0);
        let batched_versions = disks.iter().flat_map(|disk| &disk.contents).flat_map(|it| &it.batched_versions);
        let batched_record_count = BTreeSet::from_iter(batched_versions).len();
        let writers = disks.into_iter().filter_map(|disk| disk.contents).flat_map(|contents| contents.writers);
        let writers = writers.filter(|(etag, _)| changes.contains_key(etag)).collect();
        let check = DiskCheck {
            start,
            end,
            peer: peer.to_owned(),
            changes,
            writers,
            site_changes,
            batched_record_count,
            moved_object_count,
        };
        self.workload.recorder.append_entry(&Entry::DiskCheck(check));
        Ok(true)
    }
}

/// Copies each server's `state/` into `output_directory` while all are stopped, as if all had crashed at one instant.
fn copy_disks(servers: &[&Peer], output_directory: &Path) -> Result<()> {
    servers.iter().try_for_each(|server| server.pause())?;
    let result = std::thread::scope(|scope| {
        let copy_disk = |server: &Peer| {
            server.wait_until_stopped()?;
            server.copy_disk(&output_directory.join(&server.spec.name))
        };
        let threads: Vec<_> = servers.iter().map(|server| scope.spawn(move || copy_disk(server))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("copying does not panic"))
    });
    servers.iter().try_for_each(|server| server.resume()).and(result)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a disk with the record of a version whose page lists two chunks.
    fn build_disk(host: &str, replicas: &[&str], corrupt_replicas: &[&str]) -> Disk {
        let contents = DiskContents {
            roots: [("etag".to_owned(), Some(("page".to_owned(), 1)))].into(),
            writers: BTreeMap::new(),
            batched_versions: BTreeSet::new(),
            replicas: replicas.iter().map(|&id| id.to_owned()).collect(),
            corrupt_replicas: corrupt_replicas.iter().map(|&id| id.to_owned()).collect(),
            children: [("page".to_owned(), vec![("first".to_owned(), 0), ("second".to_owned(), 0)])].into(),
        };
        Disk {
            name: host.to_owned(),
            host: host.to_owned(),
            site: "perth".to_owned(),
            may_be_damaged: false,
            contents: Some(contents),
        }
    }

    fn has_shortfall(third_disk: Disk) -> bool {
        let [first_disk, second_disk] = ["a", "b"].map(|host| build_disk(host, &["page", "first", "second"], &[]));
        Trees::default().update_shortfalls(&mut [first_disk, second_disk, third_disk], Domain::Host)["etag"].is_some()
    }

    #[test]
    fn each_object_needs_three_hosts() {
        assert!(!has_shortfall(build_disk("c", &["page", "first", "second"], &[])));
        assert!(has_shortfall(build_disk("b", &["page", "first", "second"], &[])));
        assert!(has_shortfall(build_disk("c", &["page", "first"], &[])));
        assert!(has_shortfall(build_disk("c", &["first", "second"], &[])));
    }

    #[test]
    fn each_object_needs_two_sites() {
        for (remote_replicas, has_shortfall) in [(&["page", "first", "second"][..], false), (&["page", "first"], true)]
        {
            let remote_disk = Disk { site: "kiruna".to_owned(), ..build_disk("b", remote_replicas, &[]) };
            let mut disks = [build_disk("a", &["page", "first", "second"], &[]), remote_disk];
            assert_eq!(Trees::default().update_shortfalls(&mut disks, Domain::Site)["etag"].is_some(), has_shortfall);
        }
    }

    #[test]
    fn an_object_has_moved_once_it_is_copied_and_released() {
        let mut trees = Trees::default();
        let mut count_moves = |old: &[&str], new: &[&str]| {
            trees.count_moved_objects(&[build_disk("a", old, &[]), build_disk("b", new, &[])])
        };
        assert_eq!(
            [count_moves(&["page"], &[]), count_moves(&["page"], &["page"]), count_moves(&[], &["page"])],
            [0, 0, 1]
        );
    }

    #[test]
    fn a_corrupt_replica_counts_only_if_the_test_damaged_its_disk() {
        let build_corrupt_disk = || build_disk("c", &["page", "first"], &["second"]);
        assert!(has_shortfall(build_corrupt_disk()));
        assert!(!has_shortfall(Disk { may_be_damaged: true, ..build_corrupt_disk() }));
        assert!(has_shortfall(Disk { may_be_damaged: true, ..build_disk("c", &["page", "first"], &[]) }));
    }
}
