//! An event stream has every version of a file in order. It may end, but never goes on with a gap.
//!
//! It may leave out a version whose content is unavailable while a later one passes the gate. The API does not say
//! which content was unavailable, so such an omission is accepted if the recorded faults can explain it.

use std::collections::HashMap;

use serde::Serialize;

use super::index::{FileLog, Index};
use super::progress::VISIBILITY_BOUND;
use super::{Rule, Violations};
use crate::record::{Call, EventStream, Reply, Request, Timestamp};

/// How much the event rules checked.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct EventCounts {
    /// The number of streams.
    pub streams: usize,
    /// The number of streams that were still open after the audit's appends.
    pub open_streams: usize,
    /// The number of omitted versions whose content can have been unavailable.
    pub justified_omissions: usize,
}

/// The events of one file in one stream, in the order received, each with its version.
type FileEvents<'a> = Vec<(u64, &'a Call)>;

pub(super) fn check_events(index: &Index<'_>, violations: &mut Violations) -> EventCounts {
    let mut counts = EventCounts { streams: index.event_streams.len(), ..EventCounts::default() };
    for stream in &index.event_streams {
        counts.open_streams += usize::from(stream.error.is_none());
        let mut events_by_path = group_events(index, stream);
        for (path, file) in index.files.iter().filter(|(path, _)| path.starts_with(&stream.prefix)) {
            let events = events_by_path.remove(path.as_str()).unwrap_or_default();
            if let Some([(earlier, earlier_call), (later, later_call)]) =
                events.array_windows().find(|[earlier, later]| earlier.0 >= later.0)
            {
                let message = format!("{path}: the stream of {} has version {later} after {earlier}", stream.peer);
                violations.add(Rule::EventOrder, message, [*earlier_call, *later_call]);
            } else {
                counts.justified_omissions += check_omissions(index, stream, path, file, &events, violations);
            }
        }
    }
    counts
}

fn group_events<'a>(index: &Index<'a>, stream: &EventStream) -> HashMap<&'a str, FileEvents<'a>> {
    let mut events: HashMap<_, FileEvents<'_>> = HashMap::new();
    for &call in index.calls.iter().filter(|call| (stream.start..=stream.end).contains(&call.end)) {
        if let (Request::ReceiveEvent, Reply::Versions(versions)) = (&call.request, &call.reply)
            && call.peer == stream.peer
        {
            for version in versions {
                events.entry(version.path.as_str()).or_default().push((version.version, call));
            }
        }
    }
    events
}

/// Reports the versions that the ordered `events` lack, and returns the number of justified omissions.
fn check_omissions(
    index: &Index<'_>,
    stream: &EventStream,
    path: &str,
    file: &FileLog<'_>,
    events: &FileEvents<'_>,
    violations: &mut Violations,
) -> usize {
    let first_new_version = file.versions.iter().find(|(_, version)| !version.may_exist_at(stream.start));
    let first_event = events.first().map(|(number, _)| number);
    let Some(first_expected) = first_new_version.map(|(number, _)| number).into_iter().chain(first_event).min() else {
        return 0;
    };
    let mut justified_count = 0;
    for (&number, version) in file.versions.range(first_expected..) {
        let Err(position) = events.binary_search_by_key(&number, |event| event.0) else { continue };
        let next_event = events.get(position).map(|event| event.1);
        match next_event {
            None if stream.error.is_some() => break,
            Some(next) if may_be_unavailable(index, file, number, &stream.peer, next.end) => justified_count += 1,
            _ => {
                let message =
                    format!("{path}: the stream of {} since {} lacks version {number}", stream.peer, stream.start);
                let first_observation = version.observations.first().map(|observation| observation.call);
                violations.add(Rule::EventCompleteness, message, first_observation.into_iter().chain(next_event));
            }
        }
    }
    justified_count
}

/// Returns whether `peer` can have been unable to fetch the content of version `number`, at some time between the start
/// of the next version's write and `end`.
fn may_be_unavailable(index: &Index<'_>, file: &FileLog<'_>, number: u64, peer: &str, end: Timestamp) -> bool {
    let version = &file.versions[&number];
    if version.observations.iter().any(|observation| observation.is_deleted == Some(true)) {
        return false;
    }
    let successor = file.versions.get(&(number + 1));
    let is_disconnected = |name: &str| {
        index.faults.iter().any(|fault| {
            fault.start < end
                && successor.is_none_or(|successor| successor.may_exist_at(fault.end + VISIBILITY_BOUND))
                && fault.peers.iter().any(|affected| affected == name)
        })
    };
    index.may_be_expired(file, number, end)
        || is_disconnected(peer)
        || version
            .find_field(|observation| observation.replicas)
            .is_some_and(|(replicas, _)| replicas.iter().all(|replica| is_disconnected(replica)))
}
