//! The service, and the commit of one roster change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use event_listener::Event;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::ids::{KeyVersion, PeerId, RequestId, ShardId};
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;
use meshdrive_roster::{RosterChange, RosterError, RosterStore, check_admin};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::paxos::{BuildContext, CommitError, CommitRequest, Committed, Consensus, ConsensusError, Draft, LeaseClaim};

/// The timeout of one step of background work: several round trips on the slowest link.
pub(crate) const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(15);

/// Tells whether draining servers still hold content that the drive needs.
#[async_trait]
pub trait ReplicaReporter: Send + Sync {
    /// Returns how many replicas must still be copied before `servers` can leave, or `None` if that is unknown.
    async fn count_remaining_replicas(&self, servers: &[PeerId], timeout: Duration) -> Option<u64>;
}

/// Why a commit ends without a record. `None` means that there is nothing to change.
pub(crate) type Refusal = Option<DriveError>;

/// The membership operations of one peer.
pub struct Membership {
    pub(crate) environment: Environment,
    pub(crate) roster: Arc<RosterStore>,
    pub(crate) consensus: Arc<Consensus>,
    pub(crate) liveness: Arc<dyn Liveness>,
    pub(crate) replica_reporter: Arc<dyn ReplicaReporter>,
    /// For each cutover that this peer drives, the shards that have not finished it.
    pub(crate) cutovers: Mutex<BTreeMap<KeyVersion, BTreeSet<ShardId>>>,
    pub(crate) cutover_progress: Event,
    /// What a server has last told this laptop of each home. See [`Self::get_home_key_version`].
    pub(crate) home_key_versions: Mutex<BTreeMap<ShardId, KeyVersion>>,
    /// When this process first had a roster with each key version.
    pub(crate) rotation_times: Mutex<BTreeMap<KeyVersion, MonotonicTime>>,
    /// Until when this peer may delay its first report of readiness.
    pub(crate) readiness_deadline: Mutex<Option<MonotonicTime>>,
    /// The shards on which restarted acceptors were catching up at the last [`Self::poll_restarted_acceptors`].
    pub(crate) catching_up_acceptors: Mutex<BTreeSet<(ShardId, PeerId)>>,
    /// When each server last failed the probe that follows a fence's report.
    pub(crate) silence_times: Mutex<BTreeMap<PeerId, MonotonicTime>>,
    /// Wakes the task that reports and repeats undone changes.
    pub(crate) undone_branch_requests: Notify,
}

impl Membership {
    /// Starts the service. While this peer is an acceptor of the roster, it also rebalances the shards.
    pub fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        consensus: Arc<Consensus>,
        liveness: Arc<dyn Liveness>,
        replica_reporter: Arc<dyn ReplicaReporter>,
    ) -> Arc<Self> {
        let membership = Arc::new(Self {
            environment,
            roster,
            consensus,
            liveness,
            replica_reporter,
            cutovers: Mutex::default(),
            cutover_progress: Event::new(),
            home_key_versions: Mutex::default(),
            rotation_times: Mutex::default(),
            readiness_deadline: Mutex::default(),
            catching_up_acceptors: Mutex::default(),
            silence_times: Mutex::default(),
            undone_branch_requests: Notify::new(),
        });
        membership.serve_boot_id();
        membership.serve_boot_registry();
        membership.serve_silence_reports();
        membership.serve_wall_time();
        membership.serve_recovery();
        membership.serve_tickets();
        membership.serve_undone_branches();
        membership.serve_catch_up_state();
        membership.serve_home_key_versions();
        membership.serve_key_sharing();
        membership.environment.spawn(membership.clone().share_keys_continuously());
        membership.environment.spawn(membership.clone().expire_members_continuously());
        membership.environment.spawn(membership.clone().watch_deleted_volumes());
        membership.environment.spawn(membership.clone().time_rotations());
        membership.environment.spawn(membership.clone().register_boot_continuously());
        membership.environment.spawn(membership.clone().rebalance_continuously());
        membership.environment.spawn(membership.clone().finish_removals_continuously());
        membership.environment.spawn(membership.clone().repeat_undone_changes_continuously());
        membership
    }

    /// Commits the change that `build_change` derives from the newest roster, if any, and returns the resulting roster.
    pub(crate) async fn commit_change(
        &self,
        timeout: Duration,
        build_change: impl FnMut(&Roster) -> DriveResult<Option<RosterChange>> + Send,
    ) -> DriveResult<Arc<Roster>> {
        self.commit_request(self.build_request(timeout), build_change).await
    }

    /// Like [`Self::commit_change`], but changes nothing if the log has the ID of `request`.
    pub(crate) async fn commit_request(
        &self,
        request: CommitRequest,
        mut build_change: impl FnMut(&Roster) -> DriveResult<Option<RosterChange>> + Send,
    ) -> DriveResult<Arc<Roster>> {
        let build_draft =
            |context: &BuildContext| self.build_draft(context, &build_change(&context.roster)?.ok_or(None)?);
        self.commit_draft(request, build_draft).await
    }

    /// Commits the result of `build_draft`, unless the log has the ID of `request`, and returns the resulting roster.
    pub(crate) async fn commit_draft(
        &self,
        request: CommitRequest,
        build_draft: impl FnMut(&BuildContext) -> Result<Draft, Refusal> + Send,
    ) -> DriveResult<Arc<Roster>> {
        let timeout = request.timeout;
        let roster = self.convert_outcome(self.consensus.proposer.commit_with(request, build_draft).await)?;
        let replication = self.environment.run_with_timeout(timeout, self.consensus.proposer.replicate_roster());
        replication.await.map(|()| roster).or(Err(DriveError::OutcomeUnknown))
    }

    pub(crate) fn build_request(&self, timeout: Duration) -> CommitRequest {
        CommitRequest {
            log: LogId::Roster,
            request_id: RequestId(self.environment.generate_bytes()),
            batched_request_ids: Vec::new(),
            claim: LeaseClaim::Ignored,
            timeout,
        }
    }

    pub(crate) fn build_draft(&self, context: &BuildContext, change: &RosterChange) -> Result<Draft, Refusal> {
        match self.roster.validate_change(change) {
            // If the roster has moved on, the slot is already decided and the commit builds another draft.
            Err(error) if self.roster.get_roster().version == context.roster.version => {
                Err(Some(convert_roster_error(error)))
            }
            _ => Ok(Draft::Control(change.encode())),
        }
    }

    pub(crate) fn convert_outcome(&self, outcome: Result<Committed, CommitError<Refusal>>) -> DriveResult<Arc<Roster>> {
        match outcome {
            Ok(_) | Err(CommitError::Refused(None)) => Ok(self.roster.get_roster()),
            Err(CommitError::Refused(Some(error))) => Err(error),
            Err(CommitError::Consensus(error)) => Err(convert_consensus_error(error)),
        }
    }

    /// Returns the roster as a quorum has it, provided that this peer belongs to an admin there.
    pub(crate) async fn read_roster_as_admin(&self, timeout: Duration) -> DriveResult<Arc<Roster>> {
        self.consensus.reader.read_latest(LogId::Roster, timeout).await.map_err(convert_consensus_error)?;
        let roster = self.roster.get_roster();
        self.check_admin(&roster).map(|()| roster)
    }

    pub(crate) fn check_admin(&self, roster: &Roster) -> DriveResult<()> {
        check_admin(roster, self.environment.peer_id).map_err(convert_roster_error)
    }

    pub(crate) fn get_current_key(&self, roster: &Roster) -> DriveResult<SecretKey> {
        let key = self.roster.get_drive_key(roster.key_version);
        key.ok_or_else(|| {
            DriveError::Forbidden(format!("this peer has no grant of key version {}", roster.key_version))
        })
    }
}

/// Reports that the drive has no member or peer, as `category` says, called `name`.
pub(crate) fn describe_unknown_name(category: &str, name: &str) -> DriveError {
    DriveError::NotFound { detail: format!("the drive has no {category} {name:?}"), version: None }
}

pub(crate) fn convert_roster_error(error: RosterError) -> DriveError {
    match error {
        RosterError::Forbidden(detail) => DriveError::Forbidden(detail),
        RosterError::Unavailable(detail) => DriveError::Unavailable(detail),
        _ => DriveError::InvalidRequest(error.to_string()),
    }
}

pub(crate) fn convert_consensus_error(error: ConsensusError) -> DriveError {
    match error {
        ConsensusError::Forbidden(detail) => DriveError::Forbidden(detail),
        ConsensusError::NoSpace => DriveError::NoSpace(error.to_string()),
        ConsensusError::OutcomeUnknown => DriveError::OutcomeUnknown,
        _ => DriveError::Unavailable(error.to_string()),
    }
}
