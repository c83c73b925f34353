//! Evaluates a request's preconditions, and finds the version and the lease on which it writes.

use std::time::Duration;

use axum::http::StatusCode;
use meshdrive_client::read_at_least;
use meshdrive_core::interface::{DriveError, DriveResult, ReadOptions, WriteOptions};
use meshdrive_core::path::DrivePath;

use crate::api::check_write_conditions;
use crate::webdav::WebDav;
use crate::webdav::errors::{DavError, DavResult};
use crate::webdav::if_header::{Condition, Operand};
use crate::webdav::rclone::check_spelling;
use crate::webdav::request::DavRequest;
use crate::webdav::resource::Resource;

/// A pinned version is on this peer, so its lookup need not wait for another one.
const PINNED_READ_TIMEOUT: Duration = Duration::from_secs(1);

impl WebDav {
    /// The holder of a lease must see the newest version, which gossip may not have delivered yet.
    pub(crate) fn build_read_options(&self, path: &DrivePath) -> ReadOptions {
        let lease_version = self.locks.find_file_lock(path).and_then(|lock| Some(lock.lease.as_ref()?.version));
        ReadOptions { min_version: lease_version.unwrap_or(0), ..ReadOptions::default() }
    }

    pub(crate) async fn find_resource(&self, path: &DrivePath) -> DriveResult<Resource> {
        self.find_resource_at_least(path, 0).await
    }

    /// `min_version` is one that the client has seen, perhaps through another peer.
    pub(crate) async fn find_resource_at_least(&self, path: &DrivePath, min_version: u64) -> DriveResult<Resource> {
        let get_info = |options| self.drive.get_info(path, options);
        match read_at_least(min_version, self.build_read_options(path), get_info, |info| info.version).await {
            Err(DriveError::NotFound { .. }) => Ok(Resource::new(path, None)),
            result => Ok(Resource::new(path, Some(result?))),
        }
    }

    /// Looks up the path of `request`, which writes, and checks the request's conditions.
    pub(crate) async fn find_target(&self, request: &DavRequest) -> DavResult<Resource> {
        let mut resources = [self.find_resource_at_least(&request.path, request.get_min_version()).await?];
        self.check_conditions(request, &mut resources).await?;
        let [target] = resources;
        Ok(target)
    }

    /// `resources` are the paths that `request` may write, beginning with its own.
    pub(crate) async fn check_conditions(&self, request: &DavRequest, resources: &mut [Resource]) -> DavResult<()> {
        check_spelling(request, &resources[0])?;
        resources[0].is_etag_asserted = check_write_conditions(&request.headers, resources[0].info.as_ref())?;
        self.check_if_header(request, resources).await
    }

    pub(crate) async fn check_if_header(&self, request: &DavRequest, resources: &mut [Resource]) -> DavResult<()> {
        for list in &request.if_header.0 {
            let path = list.path.as_ref().unwrap_or(&request.path);
            let resource = match resources.iter_mut().find(|resource| resource.path.fold() == path.fold()) {
                Some(resource) => resource,
                None => &mut self.find_resource(path).await?,
            };
            if list.conditions.iter().all(|condition| self.evaluate_condition(condition, resource)) {
                let asserts_etag =
                    |condition| matches!(condition, &Condition { is_negated: false, operand: Operand::Etag(_) });
                resource.is_etag_asserted |= list.conditions.iter().any(asserts_etag);
                return Ok(());
            }
        }
        match request.if_header.0.is_empty() {
            true => Ok(()),
            false => {
                Err(DavError::new(StatusCode::PRECONDITION_FAILED, "the If header names a stale lock token or etag"))
            }
        }
    }

    fn evaluate_condition(&self, condition: &Condition, resource: &Resource) -> bool {
        let is_match = match &condition.operand {
            Operand::Etag(etag) => {
                resource.get_etag().is_some_and(|current| current.accepts_base(etag.as_str().into()))
            }
            Operand::LockToken(token) => self.locks.list_locks(&resource.path).iter().any(|lock| lock.token == *token),
        };
        is_match != condition.is_negated
    }

    /// Checks that `request` may write `resource`, or create it in an existing directory.
    pub(crate) async fn check_writable(&self, request: &DavRequest, resource: &Resource) -> DavResult<()> {
        if resource.info.is_some() {
            check_spelling(request, resource)?;
            return self.locks.check_update(&resource.path, &request.if_header);
        }
        let (parent, _) = resource.path.split_last().unwrap_or_default();
        let parent = self.find_resource(&parent).await?;
        if !parent.is_directory() {
            return Err(DriveError::PathConflict(format!("the parent directory {} does not exist", parent.path)).into());
        }
        check_spelling(request, &parent)?;
        self.locks.check_membership_change(&resource.path, &request.if_header)
    }

    /// Returns the options of a write in place of the version of `resource`.
    ///
    /// They name the lease of its lock only if `request` has the token, since the lock may be newer than the request.
    pub(crate) fn create_write_options(&self, request: &DavRequest, resource: &Resource) -> WriteOptions {
        let mut locks = self.locks.list_locks(&resource.path).into_iter();
        let lease_epoch =
            locks.find_map(|lock| lock.get_lease_epoch().filter(|_| request.if_header.contains_token(&lock.token)));
        WriteOptions { base_etag: resource.get_etag(), lease_epoch, ..WriteOptions::default() }
    }
}

/// Calls `read` for the newest version. If that cannot be fetched, a pin may keep an earlier one.
pub(crate) async fn read_newest_or_pinned<T, F: Future<Output = DriveResult<T>>>(
    options: ReadOptions,
    read: impl Fn(ReadOptions) -> F,
) -> DriveResult<T> {
    match read(options).await {
        Err(error @ DriveError::Unavailable(_)) => {
            read(ReadOptions { prefer_pinned: true, timeout: PINNED_READ_TIMEOUT, ..options }).await.or(Err(error))
        }
        result => result,
    }
}
