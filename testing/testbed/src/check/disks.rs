//! P1: a clean status means that the servers' disks hold every retained version on 3 hosts, and at 2 sites.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use super::index::Index;
use super::{Rule, Violations};
use crate::homes::find_home_name;
use crate::inspection::remove_epoch;

/// Until a server commits its next batch, it has a decided record on its disk only as a vote.
const RECORD_DELAY: Duration = Duration::from_secs(10);
/// After `repair_delay`, a status may take this long to show that a home's content has not left its site.
const STATUS_DELAY: Duration = Duration::from_secs(10);

pub(super) fn check_disks(index: &Index<'_>, violations: &mut Violations) {
    check_hosts(index, violations);
    let sites = index.servers.into_iter().flat_map(|servers| servers.values()).map(|server| &server.site);
    if HashSet::<_>::from_iter(sites).len() > 1 {
        check_sites(index, violations);
    }
}

/// In a home, only a newest version needs a second site, and only after `repair_delay`.
fn check_sites(index: &Index<'_>, violations: &mut Violations) {
    let mut shortfalls = HashMap::new();
    for check in &index.disk_checks {
        shortfalls.extend(check.site_changes.iter().map(|(etag, shortfall)| (etag.as_str(), shortfall.as_deref())));
        let versions = index.files.iter().flat_map(|(path, file)| file.versions.iter().map(move |it| (path, file, it)));
        let mut failures = versions.filter_map(|(path, file, (&number, version))| {
            let (etag, call) = version.find_field(|seen| seen.etag)?;
            let shortfall = (*shortfalls.get(&*remove_epoch(etag))?)?;
            let is_due = match find_home_name(path) {
                None => call.end < check.start && !index.may_be_expired(file, number, check.end),
                Some(_) => {
                    call.end + index.repair_delay? + STATUS_DELAY < check.start
                        && file.versions.get(&(number + 1)).is_none_or(|next| !next.may_exist_at(check.end))
                }
            };
            is_due.then(|| (format!("{path} version {number}: {shortfall}"), call))
        });
        if let Some((example, call)) = failures.next() {
            let (peer, start, count) = (&check.peer, check.start, 1 + failures.count());
            let message =
                format!("{peer} had a clean status at {start}, but {count} versions are at one site: {example}");
            violations.add(Rule::SecondSite, message, [call]);
        }
    }
}

fn check_hosts(index: &Index<'_>, violations: &mut Violations) {
    let mut shortfalls = HashMap::new();
    for check in &index.disk_checks {
        shortfalls.extend(check.changes.iter().map(|(etag, shortfall)| (etag.as_str(), shortfall.as_deref())));
        let versions = index.files.iter().flat_map(|(path, file)| {
            let retained = file.versions.iter().filter(|(number, _)| !index.may_be_expired(file, **number, check.end));
            retained.map(move |(number, version)| (path, number, version))
        });
        let mut failures = versions.filter_map(|(path, number, version)| {
            let observations = version.observations.iter().filter(|seen| seen.call.end < check.start);
            let (etag, call) = observations.filter_map(|seen| Some((seen.etag?, seen.call))).next()?;
            let is_record_due = call.end + RECORD_DELAY < check.start;
            let shortfall = shortfalls
                .get(&*remove_epoch(etag))
                .copied()
                .unwrap_or(is_record_due.then_some("no disk has its record"))?;
            Some((format!("{path} version {number}: {shortfall}"), call))
        });
        if let Some((example, call)) = failures.next() {
            let (peer, start, count) = (&check.peer, check.start, 1 + failures.count());
            let message =
                format!("{peer} had a clean status at {start}, but {count} versions lack replicas: {example}");
            violations.add(Rule::CleanStatus, message, [call]);
        }
    }
}
