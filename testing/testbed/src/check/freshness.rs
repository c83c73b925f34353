//! P4: reads never go backward, return the version that they ask for, and converge.

use std::collections::HashMap;

use super::index::{FileLog, FileState, Index, Observation};
use super::{Rule, Violations};
use crate::content::WriteId;
use crate::record::{Call, ReadMode, Reply, Request, Timestamp, split_path};

/// The highest version seen, as a function of time.
#[derive(Default)]
struct Watermark<'a> {
    /// Ordered by the time of the reply, with rising versions.
    steps: Vec<Observation<'a>>,
}

impl<'a> Watermark<'a> {
    fn add_observation(&mut self, observation: Observation<'a>) {
        if self.steps.last().is_none_or(|last| last.version < observation.version) {
            self.steps.push(observation);
        }
    }

    fn get_before(&self, time: Timestamp) -> Option<&Observation<'a>> {
        self.steps[..self.steps.partition_point(|step| step.call.end < time)].last()
    }
}

pub(super) fn check_freshness(index: &Index<'_>, violations: &mut Violations) {
    let mut listings: HashMap<&str, Vec<&Call>> = HashMap::new();
    for &call in &index.calls {
        if let Request::List { directory } = &call.request {
            listings.entry(directory).or_default().push(call);
        }
    }
    let mut implied = infer_atomic_observations(index);
    for (path, file) in &index.files {
        let directory = split_path(path).0;
        let listings = listings.get(directory).map_or(&[][..], Vec::as_slice);
        let mut observations = implied.remove(path.as_str()).unwrap_or_default();
        observations.extend(file.iter_observations());
        check_reads(index, path, file, observations, listings, violations);
        check_convergence(index, path, file, listings, violations);
    }
}

/// Returns, by path, the versions that were exposed together with an observed part of the same move or file set.
pub(super) fn infer_atomic_observations<'a>(index: &Index<'a>) -> HashMap<&'a str, Vec<Observation<'a>>> {
    let mut parts_by_write: HashMap<WriteId, Vec<_>> = HashMap::new();
    for (&number, version) in index.files.values().flat_map(|file| &file.versions) {
        if let Some((log, part)) = version.get_write().filter(|(log, _)| log.write.parts.len() > 1) {
            parts_by_write.entry(log.write.id).or_default().push((part.path.as_str(), number, version));
        }
    }
    let mut implied: HashMap<_, Vec<_>> = HashMap::new();
    for parts in parts_by_write.values() {
        for &(path, number, _) in parts {
            let observations = parts.iter().flat_map(|(_, _, version)| &version.observations);
            implied.entry(path).or_default().extend(observations.map(|seen| Observation::new(seen.call, number)));
        }
    }
    implied
}

/// Returns the version of `path` that `call` presented as current, 0 for none, or `None` if it gave no answer.
fn get_presented_version(path: &str, file: &FileLog<'_>, call: &Call) -> Option<u64> {
    // A listing omits a deleted file, so it may stand for any tombstone that can have existed.
    let find_newest_tombstone = || {
        let mut versions = file.versions.iter().rev();
        let tombstone =
            versions.find(|(_, log)| !matches!(log.state, Some(FileState::Present(_))) && log.may_exist_at(call.end));
        Some(tombstone.map_or(0, |(number, _)| *number))
    };
    match (&call.request, &call.reply) {
        (Request::List { .. }, Reply::Listing(entries)) => {
            let entry = entries.iter().find(|entry| entry.name == split_path(path).1);
            entry.map_or_else(find_newest_tombstone, |entry| entry.version)
        }
        (Request::List { .. }, Reply::Problem { status: 404, .. }) => find_newest_tombstone(),
        (Request::Read { .. }, Reply::File { version, .. }) => Some(*version),
        (Request::History { .. }, Reply::Versions(versions)) => Some(versions.last().map_or(0, |last| last.version)),
        (Request::Read { .. } | Request::History { .. }, Reply::Problem { status: 404, version, .. }) => {
            Some(version.unwrap_or(0))
        }
        _ => None,
    }
}

fn check_reads<'a>(
    index: &Index<'_>,
    path: &str,
    file: &FileLog<'a>,
    mut observations: Vec<Observation<'a>>,
    listings: &[&'a Call],
    violations: &mut Violations,
) {
    observations.sort_by_cached_key(|observation| observation.call.end);
    let mut global_watermark = Watermark::default();
    let mut peer_watermarks: HashMap<&str, Watermark<'_>> = HashMap::new();
    for observation in observations {
        global_watermark.add_observation(observation);
        peer_watermarks.entry(&observation.call.peer).or_default().add_observation(observation);
    }

    for &call in file.calls.iter().chain(listings) {
        let Some(presented) = get_presented_version(path, file, call) else { continue };
        let mode = match call.request {
            Request::Read { mode, .. } => mode,
            Request::History { is_latest: true, .. } => ReadMode::Latest,
            _ => ReadMode::Local,
        };
        let shown = peer_watermarks.get(call.peer.as_str()).and_then(|watermark| watermark.get_before(call.start));
        let known = global_watermark.get_before(call.start);
        let is_as_requested = match mode {
            ReadMode::Local | ReadMode::WebDav(_) => true,
            // An offline read may precede the peer's catch-up, so `pins` checks it.
            ReadMode::Pinned => continue,
            ReadMode::Version(exact) if !call.reply.is_success() && index.may_be_expired(file, exact, call.end) => true,
            ReadMode::Latest => known.is_none_or(|known| known.version <= presented),
            ReadMode::MinVersion(minimum) => minimum <= presented,
            // A partitioned peer may not know the version yet.
            ReadMode::Version(exact) => {
                exact == presented || (!call.reply.is_success() && shown.is_none_or(|shown| shown.version < exact))
            }
        };
        if !is_as_requested {
            let message = format!("{path}: a {mode:?} read on {} gave version {presented}", call.peer);
            violations.add(Rule::RequestedVersion, message, known.map(|known| known.call).into_iter().chain([call]));
        } else if let Some(shown) =
            shown.filter(|shown| shown.version > presented && !matches!(mode, ReadMode::Version(_)))
        {
            let message = format!("{path}: {} went back from version {} to {presented}", call.peer, shown.version);
            violations.add(Rule::MonotonicReads, message, [shown.call, call]);
        }
    }
}

/// Checks each peer's last listing in the audit.
fn check_convergence(
    index: &Index<'_>,
    path: &str,
    file: &FileLog<'_>,
    listings: &[&Call],
    violations: &mut Violations,
) {
    let Some((&newest, _)) = file.versions.last_key_value() else { return };
    let audit_listings = listings.iter().filter(|call| index.is_audit(call));
    let last_by_peer: HashMap<_, _> = audit_listings.map(|&call| (&call.peer, call)).collect();
    for (peer, call) in last_by_peer {
        let presented = get_presented_version(path, file, call);
        if presented != Some(newest) {
            violations.add(
                Rule::Convergence,
                format!("{path}: {peer} lists version {presented:?}, not {newest}"),
                [call],
            );
        }
    }
}
