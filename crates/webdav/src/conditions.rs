//! Evaluates a request's preconditions, and derives the base version and the lease of its writes.

use axum::http::StatusCode;
use jiff::fmt::rfc2822::DateTimeParser;
use meshdrive_drive::{DriveError, DrivePath, DriveResult, FileKind, ReadOptions, VersionInfo, WriteOptions};

use crate::WebDav;
use crate::if_header::{Condition, Operand};
use crate::request::{DavError, DavRequest, DavResult};

/// A path as one request sees it.
pub(crate) struct Resource {
    pub(crate) path: DrivePath,
    pub(crate) info: Option<VersionInfo>,
    /// Whether a true condition of the request names the etag in `info`, which makes it the base of a write.
    is_etag_asserted: bool,
}

impl Resource {
    pub(crate) fn get_existing(&self) -> DriveResult<&VersionInfo> {
        let create_error = || DriveError::NotFound { detail: format!("{} does not exist", self.path), version: None };
        self.info.as_ref().ok_or_else(create_error)
    }

    pub(crate) fn is_directory(&self) -> bool {
        self.info.as_ref().is_some_and(|info| info.kind == FileKind::Directory)
    }

    /// Returns the status of a successful write that creates or replaces the resource.
    pub(crate) fn get_write_status(&self) -> StatusCode {
        if self.info.is_some() { StatusCode::NO_CONTENT } else { StatusCode::CREATED }
    }

    fn get_etag(&self) -> Option<&str> {
        self.info.as_ref().map(|info| info.etag.as_str())
    }
}

/// Returns whether the value of an `If-Match` or `If-None-Match` header covers `etag`.
pub(crate) fn matches_etag(header_value: &str, etag: Option<&str>) -> bool {
    etag.is_some_and(|etag| header_value == "*" || header_value.split(',').any(|listed| listed.trim() == etag))
}

impl WebDav {
    /// The holder of a lease must see the newest version, which gossip may not have delivered yet.
    pub(crate) fn build_read_options(&self, path: &DrivePath) -> ReadOptions {
        let lease_version = self.locks.find_file_lock(path).and_then(|lock| Some(lock.lease.as_ref()?.version));
        ReadOptions { min_version: lease_version.unwrap_or(0), ..ReadOptions::default() }
    }

    pub(crate) async fn find_resource(&self, path: &DrivePath) -> DriveResult<Resource> {
        let info = match self.drive.get_info(path, self.build_read_options(path)).await {
            Err(DriveError::NotFound { .. }) => None,
            result => Some(result?),
        };
        Ok(Resource { path: path.clone(), info, is_etag_asserted: false })
    }

    /// Looks up the path of `request` and checks the request's conditions.
    pub(crate) async fn find_target(&self, request: &DavRequest) -> DavResult<Resource> {
        let mut resources = [self.find_resource(&request.path).await?];
        self.check_conditions(request, &mut resources).await?;
        let [target] = resources;
        Ok(target)
    }

    /// `resources` are the paths that `request` may write, beginning with its own.
    pub(crate) async fn check_conditions(&self, request: &DavRequest, resources: &mut [Resource]) -> DavResult<()> {
        check_http_conditions(request, &mut resources[0])?;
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
            Operand::Etag(etag) => resource.get_etag() == Some(etag),
            Operand::LockToken(token) => self.locks.list_locks(&resource.path).iter().any(|lock| lock.token == *token),
        };
        is_match != condition.is_negated
    }

    /// Checks that `request` may write `resource`, or create it in an existing directory.
    pub(crate) async fn check_writable(&self, request: &DavRequest, resource: &Resource) -> DavResult<()> {
        if resource.info.is_some() {
            return self.locks.check_update(&resource.path, &request.if_header);
        }
        let (parent, _) = resource.path.split_last().unwrap_or_default();
        if !self.find_resource(&parent).await?.is_directory() {
            return Err(DriveError::PathConflict(format!("the parent directory {parent} does not exist")).into());
        }
        self.locks.check_membership_change(&resource.path, &request.if_header)
    }

    /// Returns the base version and the lease for a write to the file `resource`, whose locks the caller has checked.
    ///
    /// If the write would replace a version that the client may not have loaded, that version is copied first.
    pub(crate) async fn prepare_write(&self, request: &DavRequest, resource: &Resource) -> DriveResult<WriteOptions> {
        let base = match resource.is_etag_asserted || resource.is_directory() {
            true => None,
            false => self.opened_versions.get_base(&request.client, &resource.path, resource.info.is_some()),
        };
        if let (Some(base), Some(info)) = (&base, &resource.info)
            && base.is_unconfirmed
            && base.etag == info.etag
        {
            self.create_conflict_copy(info).await?;
        }
        Ok(WriteOptions {
            // A client that has never read the file replaces it as a whole, as `cp` does.
            base_etag: base.map(|base| base.etag).or_else(|| resource.get_etag().map(str::to_owned)),
            lease_epoch: self.locks.find_file_lock(&resource.path).and_then(|lock| lock.get_lease_epoch()),
            ..WriteOptions::default()
        })
    }
}

/// Evaluates the conditional headers of RFC 9110 for a request that writes.
fn check_http_conditions(request: &DavRequest, target: &mut Resource) -> DriveResult<()> {
    let match_etags = |text| Some(matches_etag(text, target.get_etag()));
    let if_match = request.parse_header("if-match", "a list of etags", match_etags)?;
    let if_none_match = request.parse_header("if-none-match", "a list of etags", match_etags)?;
    let parse_date = |text| DateTimeParser::new().parse_timestamp(text).ok();
    let date = request.parse_header("if-unmodified-since", "an HTTP date", parse_date)?;
    let is_unmodified =
        date.zip(target.info.as_ref()).map(|(date, info)| info.modified_ns / 1_000_000_000 <= date.as_second());
    if if_match.or(is_unmodified) == Some(false) || if_none_match == Some(true) {
        return Err(DriveError::StaleVersion(target.info.clone().map(Box::new)));
    }
    target.is_etag_asserted = if_match.is_some() && request.headers["if-match"] != "*";
    Ok(())
}
