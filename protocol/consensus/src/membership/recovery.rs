//! Recovers the drive from its surviving servers.

use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use meshdrive_core::certificate::{CertifiedRecord, SignedVote, compute_unbound_vote_digest};
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{Ballot, PeerId, RequestId};
use meshdrive_core::interface::{ChangeOptions, DriveError, DriveResult, KeyRotation, RecoveryRequest, RemovalRequest};
use meshdrive_core::record::{Record, RecordKind};
use meshdrive_core::roster::Roster;
use meshdrive_roster::{Recovery, RosterChange, keeps_quorum};
use serde::{Deserialize, Serialize};

use crate::membership::reporting::format_peer_names;
use crate::membership::service::{BACKGROUND_TIMEOUT, Membership, convert_roster_error};
use crate::paxos::CommitRequest;

/// A recovery is planned again if the roster changes meanwhile.
const MAX_ATTEMPTS: usize = 10;

/// Asks for a vote for a recovery. With the votes of all survivors, it asks to decide that record.
#[derive(Serialize, Deserialize)]
struct RecoveryProposal(Arc<CertifiedRecord>);

impl Request for RecoveryProposal {
    const METHOD: Method = Method::PROPOSE_RECOVERY;
    type Reply = DriveResult<Option<SignedVote>>;
}

impl Membership {
    pub(crate) fn serve_recovery(self: &Arc<Self>) {
        self.environment.serve(self, Self::handle_recovery_proposal);
    }

    /// Removes the lost servers, and returns once the others have merged their states and rotated the key.
    ///
    /// Every other server must be reachable, and reach no lost one. Repeating the request waits for it again.
    pub async fn recover_drive(
        self: &Arc<Self>,
        request: RecoveryRequest,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<KeyRotation> {
        let call = self.begin_call("recovery call", &request, options);
        let request = RemovalRequest { peers: request.lost_servers, ..RemovalRequest::default() };
        Self::check_name_count(&request)?;
        self.commit_recovery(&request, call.request_id).await?;
        if call.is_keyed && self.roster.find_request(call.request_id).is_none() {
            self.commit_call(call, |_| Ok(None)).await?;
        }
        self.wait_for_cutover(&self.roster.get_roster(), call.timeout).await
    }

    /// Returns a roster in which a recovery has removed the servers of `request`. A new record gets `request_id`.
    pub(crate) async fn commit_recovery(
        &self,
        request: &RemovalRequest,
        request_id: RequestId,
    ) -> DriveResult<Arc<Roster>> {
        for _ in 0..MAX_ATTEMPTS {
            let roster = self.roster.get_roster();
            if self.roster.find_request(request_id).is_some() {
                return Ok(roster);
            }
            let Some(recovery) = self.plan_recovery(&roster, request)? else { return Ok(roster) };
            match self.decide_recovery(&roster, recovery, request, request_id).await {
                Err(error) if self.roster.get_roster().version == roster.version => return Err(error),
                _ => {}
            }
        }
        Err(DriveError::OutcomeUnknown)
    }

    /// Returns `None` if the servers of `request` are removed already.
    fn plan_recovery(&self, roster: &Roster, request: &RemovalRequest) -> DriveResult<Option<Recovery>> {
        let removal = Some(self.resolve_removal(roster, request)?).filter(|removal| !removal.is_empty());
        let Some(removal) = removal else { return Ok(None) };
        let rotation = self.create_rotation(roster, &removal)?;
        Ok(Some(Recovery::new(roster, removal, rotation)))
    }

    async fn decide_recovery(
        &self,
        roster: &Roster,
        recovery: Recovery,
        request: &RemovalRequest,
        request_id: RequestId,
    ) -> DriveResult<()> {
        let (survivors, lost_servers) = (recovery.list_survivors(roster), recovery.removal.peers.clone());
        let change = RosterChange::Recover(Box::new(recovery));
        self.roster.validate_change(&change).map_err(convert_roster_error)?;
        self.pull_from_survivors(roster, &survivors).await?;
        let mut record = self.sign_proposal(roster, &change, request_id);
        let proposal = RecoveryProposal(Arc::new(record.clone()));
        let votes = try_join_all(survivors.iter().map(async |&server| {
            let reply = self.environment.call(server, &proposal, BACKGROUND_TIMEOUT).await;
            reply.map_err(|_| describe_unreachable_survivors(roster, vec![server]))?
        }));
        let votes = votes.await;
        self.pull_from_survivors(roster, &survivors).await?;
        record.votes = votes?.into_iter().flatten().collect();
        if keeps_quorum(&roster.roster_shard, |server| lost_servers.contains(&server)) {
            // The roster's acceptors may be in a cold start that waits for the lost servers.
            self.roster.declare_lost(&lost_servers).map_err(convert_roster_error)?;
            let build_change =
                |roster: &Roster| Ok(self.plan_recovery(roster, request)?.map(Box::new).map(RosterChange::Recover));
            let commit = CommitRequest { request_id, ..self.build_request(BACKGROUND_TIMEOUT) };
            return self.commit_request(commit, build_change).await.map(drop);
        }
        if self.roster.get_roster().version > roster.version {
            return Err(DriveError::OutcomeUnknown);
        }
        // One server appends the record and the others learn it from there, so only one of two competing recoveries is decided.
        let reply = self.environment.call(survivors[0], &RecoveryProposal(Arc::new(record)), BACKGROUND_TIMEOUT).await;
        reply.or(Err(DriveError::OutcomeUnknown))??;
        let result = self.roster.fetch_version(roster.version + 1, survivors[0], BACKGROUND_TIMEOUT).await;
        result.map(drop).or(Err(DriveError::OutcomeUnknown))
    }

    async fn pull_from_survivors(&self, roster: &Roster, survivors: &[PeerId]) -> DriveResult<()> {
        let pull = async |&server: &PeerId| self.roster.pull_all_records(server).await.is_err().then_some(server);
        let unreachable = Vec::from_iter(join_all(survivors.iter().map(pull)).await.into_iter().flatten());
        if unreachable.is_empty() { Ok(()) } else { Err(describe_unreachable_survivors(roster, unreachable)) }
    }

    fn sign_proposal(&self, roster: &Roster, change: &RosterChange, request_id: RequestId) -> CertifiedRecord {
        let head = self.roster.get_head();
        let record = Record {
            slot: roster.version + 1,
            previous_hash: head.compute_hash(),
            kind: RecordKind::Control(change.encode()),
            expiry: None,
            link: Default::default(),
            prerequisites: Vec::new(),
            roster_version: roster.version,
            key_version: roster.key_version,
            request_id,
            writer: self.environment.peer_id,
            ..head.signed.record.clone()
        };
        let counter = u64::try_from(self.environment.runtime.get_wall_time_ns() / 1000).unwrap_or(0);
        let ballot = Ballot { generation: roster.roster_shard.get_generation() + 1, counter, nonce: 1 };
        CertifiedRecord { signed: record.sign(roster.drive_id, &*self.environment.signer), ballot, votes: Vec::new() }
    }

    async fn handle_recovery_proposal(
        self: Arc<Self>,
        sender: PeerId,
        RecoveryProposal(record): RecoveryProposal,
    ) -> DriveResult<Option<SignedVote>> {
        let roster = self.roster.fetch_version(record.roster_version, sender, BACKGROUND_TIMEOUT).await;
        let roster = roster.map_err(convert_roster_error)?;
        self.roster.validate_record(&record).map_err(convert_roster_error)?;
        let (Ok(Some(RosterChange::Recover(recovery))), true) =
            (RosterChange::from_record(&record), record.writer == sender)
        else {
            return Err(DriveError::InvalidRequest("the record is not a recovery by its sender".to_owned()));
        };
        let acceptor = self.environment.peer_id;
        if !record.votes.is_empty() {
            self.roster.add_record(record, acceptor).await.map_err(convert_roster_error)?;
            return self.environment.database.sync().await.map(|()| None).or(Err(DriveError::OutcomeUnknown));
        }
        if let Some(server) = self.find_responding_server(&recovery.removal.peers).await {
            let name = format_peer_names(&roster, [server]);
            return Err(DriveError::InvalidRequest(format!(
                "nothing was changed: {name} is reachable, so it is not lost"
            )));
        }
        let digest = compute_unbound_vote_digest(roster.drive_id, record.compute_hash(), record.ballot, &[]);
        Ok(Some(SignedVote { acceptor, incarnations: Vec::new(), signature: self.environment.signer.sign(&digest) }))
    }
}

fn describe_unreachable_survivors(roster: &Roster, servers: Vec<PeerId>) -> DriveError {
    DriveError::Unavailable(format!(
        "a recovery needs every other server. Start these, or name them as lost: {}",
        format_peer_names(roster, servers)
    ))
}
