//! Every peer writes, leases and reads in one volume, while an admin changes who may.
//!
//! No file is deleted, so each 404 is a denial. The calls have their own record.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::membership::{CHANGE_TIMEOUT, LISTED_MEMBERS, create_volume};
use super::workload::{CLIENT_TIMEOUT, LEASE_TTL, Workload};
use crate::deployment::{ADMIN_LAPTOP_NAME, Endpoint};
use crate::fleet::{ADMIN_MEMBER, PeerKind};
use crate::homes::format_home_name;
use crate::load::{Recorder, WriteKind, sample_weighted};
use crate::record::{AccessChange, AccessLevel, Entry, ReadMode, ReadPart, Reply, Request, Timestamp};
use crate::retry_until_ok;

/// The levels that each of them has in turn. The first one is the initial level.
const LEVEL_CYCLES: [&[AccessLevel]; 2] = [
    &[AccessLevel::Write, AccessLevel::None, AccessLevel::Read, AccessLevel::Write, AccessLevel::Read],
    &[AccessLevel::None, AccessLevel::Write],
];
const FILE_COUNT: usize = 16;
const MAX_SIZE: u64 = 10_000;
/// How long a level stays at most, once it is in effect.
const MAX_LEVEL_DURATION: Duration = Duration::from_secs(4);
/// The clients that write through the affected peers while those lose their access, and the writes of each.
const RACING_WRITER_COUNT: usize = 8;
const MAX_RACING_WRITE_COUNT: usize = 20;
/// Longer than any fault.
const GRANT_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct AccessWorkload {
    workload: Arc<Workload>,
    /// Its `run_name` is the volume's name.
    pub recorder: Recorder,
    /// Otherwise every member may write, unless the volume is read-only.
    has_list: bool,
}

impl AccessWorkload {
    /// Creates the volume and its files. In a run with homes, the volume has one.
    pub async fn prepare(workload: Arc<Workload>, has_list: bool) -> Result<Self> {
        let directory = workload.deployment.output_directory.join(if has_list { "access" } else { "read-only" });
        let mut recorder = Recorder::create_in(&directory, CLIENT_TIMEOUT)?;
        let mut settings = json!({});
        if workload.home_count > 0 {
            recorder.run_name = format_home_name(&recorder.run_name, 0);
            settings["home"] = json!(workload.deployment.endpoints[0].site);
        }
        if has_list {
            let principals = [ADMIN_MEMBER, LISTED_MEMBERS[0]];
            settings["access"] = principals.map(|principal| json!({"principal": principal, "level": "write"})).into();
        }
        create_volume(&workload, &recorder.run_name, settings).await?;
        let load = Self { workload, recorder, has_list };
        load.recorder.append_entry(&Entry::AccessWorkload(load.list_initial_levels()));
        if has_list {
            // The admin stays in the group, so that it is never empty.
            let group = load.recorder.run_name.clone();
            let membership =
                AccessChange::GroupMember { group: group.clone(), member: ADMIN_MEMBER.into(), is_member: true };
            load.apply_change(membership, &[], AccessLevel::Write).await?;
            load.apply_change(AccessChange::Entry { principal: group }, &[], AccessLevel::Write).await?;
        }
        let admin = load.get_admin()?;
        let creates = (0..FILE_COUNT).map(|index| {
            let write = load.recorder.build_write(load.format_path(index), WriteKind::Create, MAX_SIZE);
            load.send_until_success(admin, Request::Write(write), CHANGE_TIMEOUT)
        });
        try_join_all(creates).await?;
        Ok(load)
    }

    /// Returns the peer that makes the changes, and that may write at the end.
    pub fn get_admin(&self) -> Result<&Endpoint> {
        let mut endpoints = self.workload.deployment.endpoints.iter();
        endpoints.find(|endpoint| endpoint.name == ADMIN_LAPTOP_NAME).context("the fleet has no admin's laptop")
    }

    /// Returns the level of each peer, spares included. No entry of a list covers a server.
    fn list_initial_levels(&self) -> BTreeMap<String, AccessLevel> {
        let get_level = |endpoint: &Endpoint| {
            let is_listed = [ADMIN_MEMBER, LISTED_MEMBERS[0]].contains(&endpoint.member.as_str());
            let may_write = !self.has_list || (is_listed && endpoint.kind == PeerKind::Laptop);
            if may_write { AccessLevel::Write } else { AccessLevel::None }
        };
        self.workload.deployment.endpoints.iter().map(|endpoint| (endpoint.name.clone(), get_level(endpoint))).collect()
    }

    fn format_path(&self, index: usize) -> String {
        format!("{}/directory-{}/file-{index}", self.recorder.run_name, index % 2)
    }

    pub async fn run_operation(&self, rng: &mut SmallRng) {
        // Most calls go to laptops, since no server ever gets access to a volume with a list.
        let needs_laptop = rng.random_ratio(4, 5);
        let endpoints = self.workload.list_active_endpoints().into_iter();
        let endpoint = endpoints.filter(|endpoint| endpoint.kind == PeerKind::Laptop || !needs_laptop).choose(rng);
        let (Some(endpoint), path) = (endpoint, self.format_path(rng.random_range(0..FILE_COUNT))) else { return };
        let build_read = |mode| Request::Read { path: path.clone(), mode, part: ReadPart::Whole };
        let request = match rng.random_range(0..20) {
            0 => return self.hold_lease(endpoint, path).await,
            1 => Request::History { path, is_latest: true },
            2 => Request::List { directory: crate::record::split_path(&path).0.to_owned() },
            3..=4 => build_read(ReadMode::Version(rng.random_range(1..=self.recorder.get_known_file(&path).version))),
            5..=7 => build_read(ReadMode::Local),
            8..=10 => build_read(ReadMode::Latest),
            _ => {
                let mix =
                    [(WriteKind::Overwrite, 1.0), (WriteKind::Append, 2.0), (WriteKind::Patch(rng.random()), 1.0)];
                let write = self.recorder.build_write(path, sample_weighted(rng, &mix), rng.random_range(0..MAX_SIZE));
                return drop(self.workload.settle_write(&self.recorder, rng, endpoint, write).await);
            }
        };
        self.recorder.send_call(endpoint, request).await;
    }

    async fn hold_lease(&self, endpoint: &Endpoint, path: String) {
        let acquire = Request::AcquireLease { path: path.clone(), ttl_ms: LEASE_TTL.as_millis() as u64 };
        if let Reply::Lease(lease) = self.recorder.send_call(endpoint, acquire).await {
            self.recorder.send_call(endpoint, Request::ReleaseLease { path, lease_epoch: lease.lease_epoch }).await;
        }
    }

    /// Changes the access until `end`. The changes of one peer's level follow each other, and others run beside them.
    pub async fn run_changes(&self, end: Timestamp, seed: u64) -> Result<()> {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let endpoints = &self.workload.deployment.endpoints;
        if !self.has_list {
            let endpoints = Vec::from_iter(endpoints);
            while Timestamp::now() < end {
                for level in [AccessLevel::Read, AccessLevel::Write] {
                    self.run_change(rng, AccessChange::ReadOnly, &endpoints, level).await?;
                }
            }
            return Ok(());
        }
        let cycles = LISTED_MEMBERS.into_iter().zip(LEVEL_CYCLES).map(|(member, levels)| {
            let mut rng = SmallRng::from_rng(rng);
            async move {
                let endpoints = Vec::from_iter(endpoints.iter().filter(|endpoint| endpoint.member == member));
                for &level in levels.iter().cycle().skip(1).take_while(|_| Timestamp::now() < end) {
                    let (group, is_member) = (self.recorder.run_name.clone(), level == AccessLevel::Write);
                    let change = match member == LISTED_MEMBERS[0] {
                        true => AccessChange::Entry { principal: member.to_owned() },
                        false => AccessChange::GroupMember { group, member: member.to_owned(), is_member },
                    };
                    self.run_change(&mut rng, change, &endpoints, level).await?;
                }
                anyhow::Ok(())
            }
        });
        try_join_all(cycles).await.map(drop)
    }

    /// Applies a change, and calls the affected peers during it and right after it: once with what they have lost, and until they
    /// succeed with what they have gained.
    async fn run_change(
        &self,
        rng: &mut SmallRng,
        change: AccessChange,
        endpoints: &[&Endpoint],
        level: AccessLevel,
    ) -> Result<()> {
        tokio::time::sleep(MAX_LEVEL_DURATION.mul_f64(rng.random())).await;
        let (admin, first_index) = (self.get_admin()?, rng.random_range(0..FILE_COUNT));
        let writers = endpoints.iter().filter(|it| level < AccessLevel::Write && self.workload.is_active(&it.name));
        let writers = writers.cycle().take(RACING_WRITER_COUNT).zip(first_index..);
        let writes = join_all(writers.map(|(endpoint, index)| self.write_until_denied(endpoint, index)));
        tokio::join!(writes, self.apply_change(change, endpoints, level)).1?;
        let endpoints = endpoints.iter().filter(|endpoint| self.workload.is_active(&endpoint.name));
        let probes = endpoints.zip(first_index..).map(async |(&endpoint, index)| {
            let path = self.format_path(index % FILE_COUNT);
            let build_append = || Request::Write(self.recorder.build_write(path.clone(), WriteKind::Append, 0));
            let read = Request::Read { path: path.clone(), mode: ReadMode::Latest, part: ReadPart::Whole };
            // The checker reports a probe that never succeeds.
            let allowed_request = match level {
                AccessLevel::Write => build_append(),
                AccessLevel::Read | AccessLevel::None => {
                    self.recorder.send_call(endpoint, build_append()).await;
                    self.recorder.send_call(admin, build_append()).await;
                    read
                }
            };
            let timeout = if level == AccessLevel::None { Duration::ZERO } else { GRANT_TIMEOUT };
            let _ = self.send_until_success(endpoint, allowed_request, timeout).await;
        });
        join_all(probes).await;
        Ok(())
    }

    /// Keeps one write in flight, so that a loss of access meets it. An even `index` selects appends.
    async fn write_until_denied(&self, endpoint: &Endpoint, index: usize) {
        let kind = if index.is_multiple_of(2) { WriteKind::Append } else { WriteKind::Overwrite };
        for _ in 0..MAX_RACING_WRITE_COUNT {
            let write = self.recorder.build_write(self.format_path(index % FILE_COUNT), kind, 0);
            let reply = self.recorder.send_call(endpoint, Request::Write(write)).await;
            if !(reply.is_success() || reply.is_conflict()) {
                return;
            }
        }
    }

    async fn apply_change(&self, change: AccessChange, endpoints: &[&Endpoint], level: AccessLevel) -> Result<()> {
        let (id, volume) = (self.recorder.allocate_write_id(), self.recorder.run_name.clone());
        let peers = endpoints.iter().map(|endpoint| endpoint.name.clone()).collect();
        let request = Request::SetAccess { id, volume, change, peers, level };
        self.send_until_success(self.get_admin()?, request, CHANGE_TIMEOUT).await
    }

    /// Also returns once the peer has been removed.
    async fn send_until_success(&self, endpoint: &Endpoint, request: Request, timeout: Duration) -> Result<()> {
        let request = &request;
        retry_until_ok(timeout, async || {
            let reply = self.recorder.send_call(endpoint, request.clone()).await;
            let is_done = reply.is_success() || !self.workload.is_active(&endpoint.name);
            ensure!(is_done, "{request:?} on {} got {reply:?}", endpoint.name);
            Ok(())
        })
        .await
    }
}
