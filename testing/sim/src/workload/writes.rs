//! Writes, their retries and their outcomes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::ids::{FileKey, LeaseEpoch, RequestId, Version};
use meshdrive_core::interface::{
    Attributes, DriveError, DriveResult, Etag, FileSetPart, MoveRequest, PartChange, VersionInfo, WriteMode,
    WriteOptions,
};
use meshdrive_core::path::DrivePath;
use meshdrive_core::shapefile::{MAIN_PART, PartName};
use meshdrive_metadata::namespace::BaseRule;

use super::{Client, FILE_PATHS};
use crate::Services;
use crate::checker::{CallStart, CheckResult, Effect, Model, Preconditions, ensure};
use crate::random::Distributions;

/// Above the 4 MiB up to which the acceptors hold a whole tree.
const LARGE_FILE_LENGTH: usize = 4_300_000;
const MAX_CALL_COUNT: usize = 3;
/// How often a client repeats a write whose outcome it knows, as it would after losing the reply.
const REPEAT_PROBABILITY: f64 = 0.1;

/// A path with the version and the lease on which a client bases its write.
#[derive(Clone, Debug)]
pub struct Target {
    pub path: DrivePath,
    /// The log, the version and its etag.
    pub base: Option<(FileKey, Version, Etag)>,
    /// The size of `base`.
    pub size: u64,
    pub lease_epoch: Option<LeaseEpoch>,
    pub releases_lease: bool,
}

impl Target {
    pub fn new(path: &str) -> Self {
        Self {
            path: path.parse().expect("the workload's paths are valid"),
            base: None,
            size: 0,
            lease_epoch: None,
            releases_lease: false,
        }
    }

    fn get_etag(&self) -> Option<Etag> {
        self.base.map(|(.., etag)| etag)
    }

    fn get_base_version(&self) -> Option<(FileKey, Version)> {
        self.base.as_ref().map(|&(file_key, version, _)| (file_key, version))
    }

    fn build_options(&self, idempotency_key: Option<String>, timeout: Duration) -> WriteOptions {
        let (base_etag, lease_epoch, releases_lease) = (self.get_etag(), self.lease_epoch, self.releases_lease);
        WriteOptions { base_etag, lease_epoch, releases_lease, idempotency_key, timeout, ..WriteOptions::default() }
    }
}

#[derive(Clone, Debug)]
pub enum Write {
    Append(Target),
    AppendLarge(Target),
    Replace(Target),
    /// Overwrites the bytes at an offset.
    Patch(u64, Target),
    Touch(Target),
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
            Self::AppendLarge(target) | Self::Patch(_, target) | Self::Touch(target) => target,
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
                && !matches!(self, Self::Append(_) | Self::AppendLarge(_) | Self::Touch(_) | Self::RemoveDirectory(_)),
            lease_epoch: target.lease_epoch,
            other_bases: other_targets.iter().filter_map(Target::get_base_version).collect(),
            is_move: matches!(self, Self::Move { .. }),
            has_main_part: PartName::parse(&target.path).is_some_and(|name| name.index != MAIN_PART),
        }
    }

    fn generate_effect(&self, generate_body: impl Fn() -> Bytes) -> Effect {
        match self {
            Self::Append(_) => Effect::Append(generate_body()),
            Self::AppendLarge(_) => Effect::Append(b"compressible".repeat(LARGE_FILE_LENGTH / 12).into()),
            Self::Replace(_) => Effect::Replace(generate_body()),
            Self::Patch(offset, _) => Effect::Patch(*offset as usize, generate_body()),
            Self::FileSet(targets) => Effect::ReplaceAll(targets.iter().map(|_| generate_body()).collect()),
            _ => Effect::Keep,
        }
    }

    async fn execute(
        &self,
        services: &Services,
        effect: Effect,
        key: String,
        timeout: Duration,
    ) -> DriveResult<Vec<VersionInfo>> {
        let (namespace, target) = (&services.namespace, self.get_primary_target());
        let (path, options) = (&target.path, target.build_options(Some(key), timeout));
        let save_file = |mode, body: Bytes| services.saver.save_file(path, mode, body.into(), options.clone());
        let info = match (effect, self) {
            (Effect::Append(body), _) => save_file(WriteMode::Append, body).await,
            (Effect::Replace(body), _) => save_file(WriteMode::Replace, body).await,
            (Effect::Patch(offset, body), _) => save_file(WriteMode::Patch { offset: offset as u64 }, body).await,
            (Effect::ReplaceAll(bodies), Self::FileSet(targets)) => {
                let parts = (0..).zip(targets).zip(bodies).map(|((index, target), body)| FileSetPart {
                    path: target.path.clone(),
                    base_etag: target.get_etag(),
                    lease_epoch: target.lease_epoch,
                    attributes: Attributes { modified_ns: Some(index), ..Attributes::default() },
                    change: PartChange::Replace,
                    body: body.into(),
                });
                let parts = stream::iter(parts.map(Ok).collect::<Vec<_>>()).boxed();
                return services.saver.save_file_set(parts, options).await;
            }
            (_, Self::Touch(_)) => {
                let options =
                    WriteOptions { attributes: Attributes { mode: Some(0o600), ..Attributes::default() }, ..options };
                namespace.set_attributes(path, options).await
            }
            (_, Self::Delete(_)) => namespace.delete_file(path, options).await,
            (_, Self::Move { source, destination }) => {
                let (from, from_etag, to_etag) = (source.path.clone(), source.get_etag(), destination.get_etag());
                let request = MoveRequest { from, to: path.clone(), from_etag, to_etag, ..MoveRequest::default() };
                namespace.move_entry(request, options).await
            }
            (_, Self::CreateDirectory(_)) => namespace.create_directory(path, options).await,
            (_, Self::RemoveDirectory(_)) => namespace.remove_directory(path, options).await,
            (effect, _) => unreachable!("{effect:?} is not the effect of {self:?}"),
        };
        Ok(vec![info?])
    }

    /// Checks that the version which refuses a write is one to which its path has led.
    fn check_refusal(model: &Model, start: &CallStart, error: &DriveError) -> CheckResult {
        let (DriveError::StaleVersion(Some(current)) | DriveError::PreconditionRequired(current)) = error else {
            return Ok(());
        };
        start.check_path(model, &current.path, current.file_id.0)
    }

    fn check_success(
        &self,
        model: &mut Model,
        services: &Services,
        (request_id, start): (RequestId, &CallStart),
        infos: &[VersionInfo],
    ) -> CheckResult {
        for (index, info) in infos.iter().enumerate() {
            let (file_key, entry) = model.find_saved_entry(info)?;
            let target = if let Self::FileSet(targets) = self { &targets[index] } else { self.get_primary_target() };
            start.check_path(model, &target.path, file_key)?;
            model.add_delivery(&services.environment, file_key, &entry);
            model.add_saved_path(file_key, entry.version, &target.path);
            if index > 0 || entry.request_id == request_id {
                model.check_replication(
                    (services.environment.peer_id, &services.roster.get_roster()),
                    request_id,
                    file_key,
                    &entry,
                )?;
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
        self.submit_calls(write, if self.cluster.plan.profile.collects_records { 1 } else { MAX_CALL_COUNT }).await
    }

    /// Like [`Self::submit_write`], without any repetition.
    #[cfg(test)]
    pub async fn submit_once(&self, write: Write) -> DriveResult<()> {
        self.submit_calls(write, 1).await
    }

    async fn submit_calls(&self, write: Write, max_call_count: usize) -> DriveResult<()> {
        let (cluster, world, checker) = (&self.cluster, &self.cluster.world, &self.cluster.checker);
        let key = world.generate_range(0..u64::MAX).to_string();
        let member = cluster.find_newest_roster().get_peer(self.peer).map(|peer| peer.member);
        member
            .and(cluster.get_services(self.peer))
            .ok_or_else(|| DriveError::Unavailable("the peer is down".into()))?;
        // `check_success` fails if the namespace derives request IDs differently.
        let request_id = RequestId(truncate_hash(hash_value("request id", &(member, &key))));
        let effect = write.generate_effect(|| self.generate_body());
        checker.lock_model().begin_request(request_id, write.get_preconditions(), effect.clone());
        let start = Arc::new(self.capture_start());
        checker.lock_model().add_request_path(request_id, (*start).clone(), write.get_primary_target().path.clone());
        let has_fixed_log =
            FILE_PATHS.iter().any(|path| self.create_target(path).path == write.get_primary_target().path);
        let (write, mut client) = (Arc::new(write), self.clone());
        let (mut may_be_applied, mut result) = (false, Ok(()));
        for call_count in 1..=max_call_count {
            result = client.call_peer(write.clone(), effect.clone(), key.clone(), (request_id, start.clone())).await;
            let is_unknown = result == Err(DriveError::OutcomeUnknown);
            may_be_applied |= is_unknown || result.is_ok();
            // A refusal covers earlier calls only if its reason is a superseded version.
            if !may_be_applied || has_fixed_log && matches!(result, Err(DriveError::StaleVersion(Some(_)))) {
                checker.check(|model| model.mark_refused(request_id));
                break;
            }
            if call_count == max_call_count || !is_unknown && !world.generate_bool(REPEAT_PROBABILITY) {
                break;
            }
            cluster.sleep_paces(1.0).await;
            client.peer = world.generate_choice(&[self.peer, cluster.plan.topology.get_sibling(self.peer)]);
        }
        result
    }

    /// Generates a repeated pattern, so that some bodies can be compressed.
    fn generate_body(&self) -> Bytes {
        let world = &self.cluster.world;
        let length = world.generate_range(0..=self.cluster.plan.max_body_length);
        let mut pattern = vec![0; world.generate_choice(&[7, length.max(1)])];
        world.fill_random(&mut pattern);
        pattern.into_iter().cycle().take(length).collect()
    }

    async fn call_peer(
        &self,
        write: Arc<Write>,
        effect: Effect,
        key: String,
        (request_id, start): (RequestId, Arc<CallStart>),
    ) -> DriveResult<()> {
        let (checker, timeout) = (self.cluster.checker.clone(), self.timeout);
        tracing::info!(peer = %self.peer, ?request_id, ?write, ?timeout, "call");
        let result = self.cluster.run_on_peer(self.peer, async move |services| {
            let result = write.execute(&services, effect, key, timeout).await;
            let infos =
                result.inspect_err(|error| checker.check(|model| Write::check_refusal(model, &start, error)))?;
            checker.check(|model| write.check_success(model, &services, (request_id, &start), &infos));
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
        let ttl = cluster.plan.pace * cluster.world.generate_choice(&[1, 3, 8]);
        let target = self.create_target(path);
        let acquire = async move |services: Arc<Services>| {
            let (namespace, options) = (&services.namespace, target.build_options(None, timeout));
            let file_key =
                namespace.begin_write(&target.path, BaseRule::Optional, options.clone()).await?.get_file_key();
            namespace.acquire_lease(&target.path, ttl, options).await.map(|grant| (file_key, grant))
        };
        let Some(Ok((file_key, grant))) = cluster.run_on_peer(self.peer, acquire).await else { return };
        let epoch = grant.lease_epoch;
        for index in 0..cluster.world.generate_range(1..=4) {
            cluster.sleep_paces(0.5).await;
            // A step after the release uses an ended lease.
            let target = Target { lease_epoch: Some(epoch), releases_lease: index == 2, ..self.create_target(path) };
            if cluster.world.generate_bool(0.6) {
                let _ = self.submit_write(Write::Append(target)).await;
                continue;
            }
            let is_renewal = cluster.world.generate_bool(0.6);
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
