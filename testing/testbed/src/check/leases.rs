//! P2: leases exclude other writers, and their epochs fence earlier holders.

use std::collections::HashMap;
use std::time::Duration;

use super::index::{FileLog, Index};
use super::{Rule, Violations};
use crate::client::Lease;
use crate::record::{Call, Change, Reply, Request, Timestamp};

/// The duration of the lease behind a WebDAV lock. A fault can prevent its renewal.
const LOCK_LEASE_TTL: Duration = Duration::from_secs(10);

/// A version's lease epoch, with a call that showed it.
struct VersionEpoch<'a> {
    version: u64,
    epoch: u64,
    call: &'a Call,
}

pub(super) fn check_leases(index: &Index<'_>, violations: &mut Violations) {
    for (path, file) in &index.files {
        let epochs = file.versions.iter().filter_map(|(&version, log)| {
            log.find_field(|seen| seen.lease_epoch).map(|(epoch, call)| VersionEpoch { version, epoch, call })
        });
        let epochs: Vec<_> = epochs.collect();
        let grants = file.calls.iter().filter_map(|&call| match &call.reply {
            Reply::Lease(lease) => Some((lease, call)),
            _ => None,
        });
        let grants: Vec<_> = grants.collect();

        let mut grant_by_epoch = HashMap::new();
        for &(lease, call) in &grants {
            if let Some(other) = grant_by_epoch.insert(lease.lease_epoch, call) {
                violations.add(
                    Rule::Fencing,
                    format!("{path}: epoch {} was granted twice", lease.lease_epoch),
                    [other, call],
                );
            }
            check_grant_position(path, lease, call, &epochs, violations);
            let later_epochs = epochs.iter().map(|version| (version.epoch, version.call));
            let later_epochs = later_epochs.chain(grants.iter().map(|(lease, call)| (lease.lease_epoch, *call)));
            let expiry = get_earliest_expiry(file, lease, call).min(get_removal_start(index, &call.peer));
            for (epoch, other) in later_epochs.filter(|(epoch, other)| *epoch > lease.lease_epoch && other.end < expiry)
            {
                let message =
                    format!("{path}: epoch {epoch} began while {} was live, until {expiry}", lease.lease_epoch);
                violations.add(Rule::LeaseExclusion, message, [call, other]);
            }
        }
        check_epoch_sequence(path, file, &epochs, &grant_by_epoch, violations);
        check_locks(index, path, file, violations);
    }
}

/// Checks that no write without a WebDAV lock's token is sent and saved while that lock's first lease is live.
fn check_locks(index: &Index<'_>, path: &str, file: &FileLog<'_>, violations: &mut Violations) {
    for &lock in &file.calls {
        let Reply::Lock(token) = &lock.reply else { continue };
        let is_unlock =
            |call: &&&Call| matches!(&call.request, Request::Unlock { lock_token, .. } if lock_token == token);
        let expiry = (lock.start + LOCK_LEASE_TTL).min(get_removal_start(index, &lock.peer));
        let expiry = file.calls.iter().filter(is_unlock).fold(expiry, |end, call| end.min(call.start));
        for (log, part) in &file.writes {
            let is_holder =
                matches!(&part.change, Change::WebDavSave(save, _) if save.lock_token.as_ref() == Some(token));
            if let Some(save) = log.find_success().filter(|save| log.get_start() > lock.end && save.end < expiry)
                && !is_holder
            {
                let message = format!("{path}: write {} was saved during a lock, before {expiry}", log.write.id);
                violations.add(Rule::LeaseExclusion, message, [lock, save]);
            }
        }
    }
}

/// Checks that a write has its lease's epoch, or without a lease a new one, and that epochs never fall.
fn check_epoch_sequence(
    path: &str,
    file: &FileLog<'_>,
    epochs: &[VersionEpoch<'_>],
    grant_by_epoch: &HashMap<u64, &Call>,
    violations: &mut Violations,
) {
    let mut previous = None;
    for &VersionEpoch { version, epoch, call } in epochs {
        let is_valid = match file.versions[&version].get_write().map(|(log, _)| log.write.lease_epoch) {
            Some(Some(sent_epoch)) => epoch == sent_epoch,
            Some(None) => Some(epoch) != previous && !grant_by_epoch.contains_key(&epoch),
            None => true,
        };
        if !is_valid || Some(epoch) < previous {
            let message =
                format!("{path}: version {version} has the wrong epoch {epoch}; its predecessor has {previous:?}");
            violations.add(Rule::Fencing, message, [call]);
        }
        previous = Some(epoch);
    }
}

/// Checks that the version named by a grant divides the history: lower epochs up to it, and none after it.
fn check_grant_position(
    path: &str,
    lease: &Lease,
    grant: &Call,
    epochs: &[VersionEpoch<'_>],
    violations: &mut Violations,
) {
    let granted_version = lease.version.unwrap_or(0);
    for &VersionEpoch { version, epoch, call } in epochs {
        if (version <= granted_version) != (epoch < lease.lease_epoch) {
            let message = format!(
                "{path}: version {version} has epoch {epoch}, but epoch {} was granted at version {granted_version}",
                lease.lease_epoch
            );
            violations.add(Rule::Fencing, message, [grant, call]);
        }
    }
}

/// Returns when the removal of `peer`, which ends its leases, was first requested.
fn get_removal_start(index: &Index<'_>, peer: &String) -> Timestamp {
    let removals = index.faults.iter().filter(|fault| fault.kind == "Removal" && fault.peers.contains(peer));
    removals.map(|removal| removal.start).min().unwrap_or(Timestamp(u64::MAX))
}

/// Returns the time before which the lease can be neither expired nor released.
fn get_earliest_expiry(file: &FileLog<'_>, lease: &Lease, grant: &Call) -> Timestamp {
    let (mut renewal, mut release) = (grant.start, Timestamp(u64::MAX));
    for call in &file.calls {
        match call.request {
            Request::RenewLease { lease_epoch, .. } if lease_epoch == lease.lease_epoch && call.reply.is_success() => {
                renewal = renewal.max(call.start);
            }
            Request::ReleaseLease { lease_epoch, .. } if lease_epoch == lease.lease_epoch => {
                release = release.min(call.start)
            }
            _ => {}
        }
    }
    release.min(renewal + Duration::from_millis(lease.ttl_ms))
}
