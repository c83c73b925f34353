//! A home works at its site while that is cut off, and nothing outside it waits for that site.

use super::index::Index;
use super::{Rule, Violations};
use crate::homes::find_home_name;
use crate::record::{Call, HomeOutage, ReadMode, ReadPart, Request};

pub(super) fn check_home_outages(index: &Index<'_>, violations: &mut Violations) {
    for outage in &index.home_outages {
        let calls = index.calls.iter().copied().filter(|call| outage.start <= call.start && call.end <= outage.end);
        // A retry can return the result of an attempt from before the outage.
        let is_retry = |call: &Call| match &call.request {
            Request::Write(write) => index.writes[&write.id].get_start() < outage.start,
            _ => false,
        };
        check_outage(outage, &Vec::from_iter(calls.filter(|call| !is_retry(call))), violations);
    }
}

/// Returns the kind of `call` and its path, if the kind is one that an outage must not stop.
fn classify_call(call: &Call) -> Option<(&'static str, &str)> {
    match &call.request {
        Request::Write(write) => Some(("write", &write.parts[0].path)),
        Request::AcquireLease { path, .. } => Some(("lease", path)),
        Request::History { path, is_latest: true } => Some(("history", path)),
        Request::Read { path, mode: ReadMode::Latest, part: ReadPart::Whole } => Some(("read", path)),
        _ => None,
    }
}

fn check_outage(outage: &HomeOutage, calls: &[&Call], violations: &mut Violations) {
    let HomeOutage { start, home, site_peers, other_peers, .. } = outage;
    let select_calls = |kind: &str, peers: &[String], is_selected: &dyn Fn(&str) -> bool| -> Vec<&Call> {
        let is_match = |call: &&Call| classify_call(call).is_some_and(|it| it.0 == kind && is_selected(it.1));
        calls.iter().copied().filter(|call| peers.contains(&call.peer)).filter(is_match).collect()
    };
    let is_in_home = |path: &str| find_home_name(path) == Some(home);
    let mut requirements = Vec::new();
    for peer in site_peers.chunks(1) {
        for kind in ["write", "lease", "history"] {
            requirements.push((format!("{kind} on {} in the home", peer[0]), select_calls(kind, peer, &is_in_home)));
        }
    }
    for peer in other_peers.chunks(1) {
        let writes = select_calls("write", peer, &|path| find_home_name(path).is_none());
        requirements.push((format!("write on {} outside homes", peer[0]), writes));
    }
    for path in &outage.earlier_paths {
        requirements.push((format!("read of {path}"), select_calls("read", site_peers, &|other| other == path)));
    }
    for (description, calls) in requirements {
        let is_read = |call: &Call| matches!(call.request, Request::Read { .. });
        if !calls.iter().any(|call| call.reply.is_success() || (is_read(call) && call.reply.is_answer())) {
            let message = format!("{home}: no {description} succeeded during the outage from {start}");
            violations.add(Rule::HomeAvailability, message, calls.last().copied());
        }
    }
    if let Some(call) = select_calls("write", other_peers, &is_in_home).into_iter().find(|it| it.reply.is_success()) {
        violations.add(
            Rule::HomeAvailability,
            format!("{home}: another site saved during the outage from {start}"),
            [call],
        );
    }
}
