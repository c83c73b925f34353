//! Stands in for the swarm: content has no bytes, receipts take time, and availability comes and goes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use meshdrive_core::content::{Availability, Content, Holder, REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{BootId, FileKey, KeyVersion, ObjectId, PeerId, Slot};
use meshdrive_core::signing::Signer;
use meshdrive_drive::DriveResult;
use meshdrive_namespace::{AppendBuilder, AppendOrigin, ContentBuilder, ContentCopier, FileVersion, PreparedContent};
use meshdrive_roster::RosterStore;
use meshdrive_simenv::{FakeSigner, World};
use parking_lot::Mutex;

use crate::plan::Plan;
use crate::random::Distributions;

/// How often an upload counts the writer as a replica, which the protocol must not accept.
const INVALID_HOLDER_PROBABILITY: f64 = 0.02;
/// How often an upload takes long enough for other operations and faults to overtake it.
const SLOW_UPLOAD_PROBABILITY: f64 = 0.1;

/// The content as one run of one peer sees it.
pub struct ContentModel {
    world: World,
    environment: Environment,
    roster: Arc<RosterStore>,
    plan: Plan,
    outage_probability: f64,
    /// The virtual time at which the gate was last told that each content is available.
    confirmation_times: Mutex<BTreeMap<TreeRoot, Duration>>,
    /// The contents that the gate was ever told are unavailable.
    denied_roots: Mutex<BTreeSet<TreeRoot>>,
}

impl ContentModel {
    pub fn new(world: World, environment: Environment, roster: Arc<RosterStore>, plan: Plan) -> Arc<Self> {
        let outage_probability = world.draw_choice(&[0.0, 0.0, 0.1, 0.5]);
        Arc::new(Self {
            world,
            environment,
            roster,
            plan,
            outage_probability,
            confirmation_times: Mutex::default(),
            denied_roots: Mutex::default(),
        })
    }

    pub fn is_confirmed_since(&self, root: TreeRoot, time: Duration) -> bool {
        self.confirmation_times.lock().get(&root).is_some_and(|confirmation_time| *confirmation_time >= time)
    }

    pub fn was_denied(&self, root: TreeRoot) -> bool {
        self.denied_roots.lock().contains(&root)
    }

    async fn upload_content(&self, file_key: FileKey, author: PeerId) -> PreparedContent {
        let (roster, world) = (self.roster.get_roster(), &self.world);
        let mut servers: Vec<PeerId> = roster.iterate_servers().map(|server| server.id).collect();
        if !world.draw_bool(INVALID_HOLDER_PROBABILITY) {
            servers.retain(|&server| server != author);
        }
        let describe_holder = |peer| Holder { peer, boot_id: BootId(0), stripes: StripeSet::ALL };
        let holders: Vec<Holder> =
            world.draw_sample(&servers, REPLICA_COUNT).into_iter().map(describe_holder).collect();
        let root = TreeRoot { id: ObjectId(self.environment.draw_bytes()), height: 0 };
        let sign_receipt = |holder: &Holder| {
            FakeSigner::new(holder.peer).sign(&holder.compute_receipt_digest(roster.drive_id, file_key, root))
        };
        let receipts = holders.iter().map(sign_receipt).collect();
        let max_delay = if world.draw_bool(SLOW_UPLOAD_PROBABILITY) { self.plan.pace * 4 } else { self.plan.latency };
        self.environment.sleep(world.draw_range(Duration::ZERO..max_delay)).await;
        PreparedContent { size: 1, content: Some(Content { root, holders }), content_key: None, receipts }
    }
}

/// The content of one write to `file_key`.
pub struct Upload<'a> {
    pub model: &'a ContentModel,
    pub file_key: FileKey,
}

#[async_trait]
impl ContentBuilder for Upload<'_> {
    async fn build_content(
        &mut self,
        _base: Option<&FileVersion>,
        _: KeyVersion,
        _: Slot,
    ) -> DriveResult<PreparedContent> {
        Ok(self.model.upload_content(self.file_key, self.model.environment.peer_id).await)
    }
}

/// The contents of a batch of appends.
pub struct BatchUpload<'a> {
    pub model: &'a ContentModel,
    pub origins: &'a [AppendOrigin],
}

#[async_trait]
impl AppendBuilder for BatchUpload<'_> {
    async fn build_contents(&self, base: &FileVersion, indexes: &[usize]) -> DriveResult<Vec<PreparedContent>> {
        Ok(join_all(indexes.iter().map(|&index| self.model.upload_content(base.file_key, self.origins[index].author)))
            .await)
    }
}

#[async_trait]
impl ContentCopier for ContentModel {
    async fn copy_content(
        &self,
        source: &FileVersion,
        destination: FileKey,
        _key_version: KeyVersion,
        _timeout: Duration,
    ) -> DriveResult<PreparedContent> {
        Ok(if source.is_file() {
            self.upload_content(destination, self.environment.peer_id).await
        } else {
            PreparedContent::default()
        })
    }
}

#[async_trait]
impl Availability for ContentModel {
    async fn check_contents(&self, contents: &[(FileKey, Content)], timeout: Duration) -> Vec<bool> {
        let draw_outage =
            || self.world.get_time() < self.plan.workload_deadline && self.world.draw_bool(self.outage_probability);
        if draw_outage() {
            self.environment.sleep(self.environment.draw_jitter(self.plan.pace).min(timeout)).await;
        }
        let check_content = |(_, content): &(FileKey, Content)| {
            let is_available = !draw_outage();
            if is_available {
                self.confirmation_times.lock().insert(content.root, self.world.get_time());
            } else {
                self.denied_roots.lock().insert(content.root);
            }
            is_available
        };
        contents.iter().map(check_content).collect()
    }
}
