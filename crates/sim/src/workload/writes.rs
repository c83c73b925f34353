//! Writes, their retries and their outcomes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::ids::{FileKey, LeaseEpoch, PeerId, RequestId, Version};
use meshdrive_drive::{DriveError, DrivePath, DriveResult, MoveRequest, VersionInfo, WriteOptions};
use meshdrive_namespace::{BaseRule, PendingWrite};

use super::{Client, FILE_PATHS};
use crate::batching::forward_append;
use crate::checker::{CheckResult, Model, Preconditions, ensure};
use crate::cluster::Services;
use crate::content::Upload;
use crate::random::Distributions;

const MAX_CALL_COUNT: usize = 3;
/// How often a client repeats a write whose outcome it knows, as it would after losing the reply.
const REPEAT_PROBABILITY: f64 = 0.1;

/// A path with the version and the lease on which a client bases its write.
#[derive(Clone, Debug)]
pub struct Target {
    pub path: DrivePath,
    /// The log, the version and its etag.
    pub base: Option<(FileKey, Version, String)>,
    pub lease_epoch: Option<LeaseEpoch>,
}

impl Target {
    pub fn new(path: &str) -> Self {
        Self { path: path.parse().expect("the workload's paths are valid"), base: None, lease_epoch: None }
    }

    fn get_etag(&self) -> Option<String> {
        self.base.as_ref().map(|(.., etag)| etag.clone())
    }

    fn get_base_version(&self) -> Option<(FileKey, Version)> {
        self.base.as_ref().map(|&(file_key, version, _)| (file_key, version))
    }

    fn build_options(&self, idempotency_key: Option<String>, timeout: Duration) -> WriteOptions {
        let (base_etag, lease_epoch) = (self.get_etag(), self.lease_epoch);
        WriteOptions { base_etag, lease_epoch, idempotency_key, timeout, ..WriteOptions::default() }
    }
}

#[derive(Clone, Debug)]
pub enum Write {
    Append(Target),
    /// An append that goes through a server's batch.
    ForwardedAppend(Target, PeerId),
    Replace(Target),
    Delete(Target),
    FileSet(Vec<Target>),
    Move {
        source: Target,
        destination: Target,
    },
    CreateDirectory(Target),
    RemoveDirectory(Target),
}

impl Write {
    /// Returns the target whose log decides the write's request ID.
    fn get_primary_target(&self) -> &Target {
        match self {
            Self::Append(target) | Self::Replace(target) | Self::Delete(target) => target,
            Self::CreateDirectory(target) | Self::RemoveDirectory(target) => target,
            Self::ForwardedAppend(target, _) => target,
            Self::FileSet(targets) => &targets[0],
            Self::Move { destination, .. } => destination,
        }
    }

    fn get_preconditions(&self) -> Preconditions {
        let target = self.get_primary_target();
        let other_targets = match self {
            Self::FileSet(targets) => &targets[1..],
            Self::Move { source, .. } => std::slice::from_ref(source),
            _ => &[],
        };
        Preconditions {
            base: target.get_base_version(),
            must_be_absent: target.base.is_none()
                && !matches!(self, Self::Append(_) | Self::ForwardedAppend(..) | Self::RemoveDirectory(_)),
            lease_epoch: target.lease_epoch,
            other_bases: other_targets.iter().filter_map(Target::get_base_version).collect(),
            is_move: matches!(self, Self::Move { .. }),
        }
    }

    async fn execute(&self, services: &Services, key: String, timeout: Duration) -> DriveResult<Vec<VersionInfo>> {
        let (namespace, target) = (&services.namespace, self.get_primary_target());
        let (path, options) = (&target.path, target.build_options(Some(key), timeout));
        let create_upload = |write: &PendingWrite| Upload { model: &services.content, file_key: write.get_file_key() };
        let info = match self {
            Self::Append(_) | Self::Replace(_) => {
                let rule =
                    if matches!(self, Self::Append(_)) { BaseRule::Optional } else { BaseRule::RequiredIfExists };
                let write = namespace.begin_write(path, rule, options).await?;
                write.commit_file(&mut create_upload(&write)).await
            }
            Self::ForwardedAppend(_, server) => {
                forward_append(services, &namespace.begin_write(path, BaseRule::Optional, options).await?, *server)
                    .await
            }
            Self::Delete(_) => namespace.begin_write(path, BaseRule::Required, options).await?.commit_deletion().await,
            Self::FileSet(targets) => {
                let mut key = options.idempotency_key;
                let writes = targets.iter().map(|target| {
                    namespace.begin_write(
                        &target.path,
                        BaseRule::RequiredIfExists,
                        target.build_options(key.take(), timeout),
                    )
                });
                let writes = try_join_all(writes).await?;
                return namespace
                    .commit_file_set(&writes, &mut writes.iter().map(create_upload).collect::<Vec<_>>())
                    .await;
            }
            Self::Move { source, destination } => {
                let (from, from_etag, to_etag) = (source.path.clone(), source.get_etag(), destination.get_etag());
                let request = MoveRequest { from, to: path.clone(), from_etag, to_etag, ..MoveRequest::default() };
                namespace.move_entry(request, options).await
            }
            Self::CreateDirectory(_) => namespace.create_directory(path, options).await,
            Self::RemoveDirectory(_) => namespace.remove_directory(path, options).await,
        };
        Ok(vec![info?])
    }

    fn check_success(
        &self,
        model: &mut Model,
        services: &Services,
        request_id: RequestId,
        infos: &[VersionInfo],
    ) -> CheckResult {
        for (index, info) in infos.iter().enumerate() {
            let (file_key, entry) = model.find_saved_entry(info)?;
            model.raise_floors(&services.environment, file_key, &entry);
            if index > 0 || entry.request_id == request_id {
                model.check_replication(services.environment.peer_id, request_id, file_key, &entry)?;
            } else {
                let may_exist = matches!(self, Self::CreateDirectory(_));
                ensure!(may_exist, OnlyDecidedRecordsAreUsed, "{request_id:?} returns another request's {info:?}");
            }
        }
        Ok(())
    }
}

impl Client {
    /// Calls the peer with `write`, and retries an unknown outcome with the same key on any peer of the same member.
    pub async fn submit_write(&self, write: Write) -> DriveResult<()> {
        let (cluster, world, checker) = (&self.cluster, &self.cluster.world, &self.cluster.checker);
        let key = world.draw_range(0..u64::MAX).to_string();
        let member = cluster.find_newest_roster().get_peer(self.peer).map(|peer| peer.member);
        member
            .and(cluster.get_services(self.peer))
            .ok_or_else(|| DriveError::Unavailable("the peer is down".into()))?;
        // `check_success` fails if the namespace derives request IDs differently.
        let request_id = RequestId(truncate_hash(hash_value("request id", &(member, &key))));
        checker.lock_model().begin_request(request_id, write.get_preconditions());
        let has_fixed_log = FILE_PATHS.contains(&write.get_primary_target().path.as_str());
        let (write, mut client) = (Arc::new(write), self.clone());
        let (mut may_be_applied, mut result) = (false, Ok(()));
        for _ in 0..MAX_CALL_COUNT {
            result = client.call_peer(write.clone(), key.clone(), request_id).await;
            let is_unknown = result == Err(DriveError::OutcomeUnknown);
            may_be_applied |= is_unknown || result.is_ok();
            // A refusal covers earlier calls only if its reason is a superseded version.
            if !may_be_applied || has_fixed_log && matches!(result, Err(DriveError::StaleVersion(Some(_)))) {
                checker.check(|model| model.mark_refused(request_id));
                break;
            }
            if !is_unknown && !world.draw_bool(REPEAT_PROBABILITY) {
                break;
            }
            cluster.sleep_paces(1.0).await;
            client.peer = world.draw_choice(&[self.peer, cluster.plan.topology.get_sibling(self.peer)]);
        }
        result
    }

    async fn call_peer(&self, write: Arc<Write>, key: String, request_id: RequestId) -> DriveResult<()> {
        let (checker, timeout) = (self.cluster.checker.clone(), self.timeout);
        tracing::info!(peer = %self.peer, ?request_id, ?write, ?timeout, "call");
        let result = self.cluster.run_on_peer(self.peer, async move |services| {
            let infos = write.execute(&services, key, timeout).await?;
            checker.check(|model| write.check_success(model, &services, request_id, &infos));
            Ok(())
        });
        let result = result.await.unwrap_or(Err(DriveError::OutcomeUnknown));
        tracing::info!(peer = %self.peer, ?request_id, ?result, "return");
        let counter = match result {
            Ok(()) => "saved writes",
            Err(DriveError::OutcomeUnknown) => "writes with unknown outcome",
            Err(DriveError::StaleLease(_)) => "writes refused for a stale lease",
            Err(DriveError::StaleVersion(_)) => "writes refused for a stale version",
            Err(_) => "writes refused otherwise",
        };
        self.cluster.checker.add_count(counter, 1);
        result
    }

    /// Acquires a lease and keeps writing under it, often for longer than it lasts.
    pub(super) async fn write_under_lease(&self, path: &'static str) {
        let (cluster, timeout) = (&self.cluster, self.timeout);
        let ttl = cluster.plan.pace * cluster.world.draw_choice(&[1, 3, 8]);
        let acquire = async move |services: Arc<Services>| {
            let target = Target::new(path);
            let (namespace, options) = (&services.namespace, target.build_options(None, timeout));
            let file_key =
                namespace.begin_write(&target.path, BaseRule::Optional, options.clone()).await?.get_file_key();
            namespace.acquire_lease(&target.path, ttl, options).await.map(|grant| (file_key, grant))
        };
        let Some(Ok((file_key, grant))) = cluster.run_on_peer(self.peer, acquire).await else { return };
        let epoch = grant.lease_epoch;
        for _ in 0..cluster.world.draw_range(1..=4) {
            cluster.sleep_paces(0.5).await;
            let target = Target { lease_epoch: Some(epoch), ..Target::new(path) };
            if cluster.world.draw_bool(0.6) {
                let _ = self.submit_write(Write::Append(target)).await;
                continue;
            }
            let is_renewal = cluster.world.draw_bool(0.6);
            let change_lease = async move |services: Arc<Services>| match is_renewal {
                true => services.namespace.renew_lease(&target.path, epoch, timeout).await.map(drop),
                false => services.namespace.release_lease(&target.path, epoch, timeout).await,
            };
            let start_time = cluster.world.get_time();
            let result = cluster.run_on_peer(self.peer, change_lease).await;
            if is_renewal && result == Some(Ok(())) {
                cluster
                    .checker
                    .check(|model| model.add_renewal(file_key, epoch, start_time, Duration::from_millis(grant.ttl_ms)));
            }
            tracing::info!(peer = %self.peer, path, epoch, is_renewal, ?result, "lease change");
        }
    }
}
