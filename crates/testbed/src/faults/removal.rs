//! Member removal under load.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::workload::Workload;
use crate::deployment::Endpoint;
use crate::fleet::ADMIN_MEMBER;
use crate::load::WriteKind;
use crate::record::{Entry, Fault, ReadMode, ReadPart, Request, Timestamp};
use crate::retry_until_ok;

/// A removal waits for every shard, so it outlasts the other faults of its round.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a removed peer may try to write and read.
const REMOVED_PEER_TIMEOUT: Duration = Duration::from_secs(3);

/// Removes two members in a row. Their peers then try to write, and to read a file's next version.
pub(super) async fn remove_two_members(workload: &Workload, rng: &mut SmallRng) -> Result<()> {
    let recorder = &workload.recorder;
    let removed = [remove_member(workload, rng).await?, remove_member(workload, rng).await?].concat();
    let attempts = removed.into_iter().flat_map(|endpoint| {
        let path = workload.sample_path(rng);
        let mode = ReadMode::MinVersion(recorder.get_known_file(&path).version + 1);
        let write = Request::Write(recorder.build_write(path.clone(), WriteKind::Append, 0));
        [write, Request::Read { path, mode, part: ReadPart::Whole }]
            .map(|request| recorder.send_call_with_timeouts(endpoint, request, Some(REMOVED_PEER_TIMEOUT), None))
    });
    join_all(attempts).await;
    Ok(())
}

/// Removes a random member, unless a third of the peers are removed already, and returns its peers.
async fn remove_member<'a>(workload: &'a Workload, rng: &mut SmallRng) -> Result<Vec<&'a Endpoint>> {
    let mut endpoints = workload.list_member_endpoints();
    let has_enough_peers = 3 * endpoints.len() > 2 * workload.deployment.endpoints.len();
    let members = endpoints.iter().map(|endpoint| &endpoint.member).filter(|member| *member != ADMIN_MEMBER);
    let Some(member) = members.choose(rng).filter(|_| has_enough_peers) else { return Ok(Vec::new()) };
    endpoints.retain(|endpoint| endpoint.member == *member);

    let peers: Vec<_> = endpoints.iter().map(|endpoint| endpoint.name.clone()).collect();
    let request = &Request::RemoveMember { member: member.clone(), peers: peers.clone() };
    let start = Timestamp::now();
    let attempt_removal = || {
        let admin = workload.sample_endpoint_of_member(rng, ADMIN_MEMBER);
        async move {
            let reply = workload.recorder.send_call(admin, request.clone()).await;
            ensure!(reply.is_success(), "cannot remove {member} through {}: {reply:?}", admin.name);
            Ok(())
        }
    };
    retry_until_ok(REMOVAL_TIMEOUT, attempt_removal).await?;
    workload.removed_members.lock().insert(member.clone());
    let fault = Fault { start, end: Timestamp::now(), kind: "RemovedMember".to_owned(), peers };
    workload.recorder.append_entry(&Entry::Fault(fault));
    Ok(endpoints)
}
