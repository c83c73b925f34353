//! Decides in a file's log that its oldest versions have expired. No holder releases a version before that.
//!
//! The record needs two servers, its writer and a *witness*. Each has seen the version superseded for the retention
//! period, on its own uptime. So one modified server cannot end the retention period of any version.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use meshdrive_consensus::paxos::{BuildContext, CommitError, CommitRequest, ConsensusError, Draft, LeaseClaim};
use meshdrive_core::codec::encode;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::{Method, Request, Table, WriteBatch};
use meshdrive_core::ids::{FileKey, PeerId, RequestId, Signature, Version};
use meshdrive_core::record::{Expiry, LogId, Record, compute_expiry_digest};
use serde::{Deserialize, Serialize};

use crate::repair::retention_states::{EvaluatedReference, RetentionState};
use crate::repair::{Repair, STEP_TIMEOUT};

/// Maps a file key and a version to an [`Observation`].
const OBSERVATIONS: Table = Table(69);
/// A log is busy for this many durations of a quorum read after a write. A contended commit takes about 5.
const BUSY_ROUND_TRIP_COUNT: u32 = 20;
/// In a busy log, an expiry waits until a version has been due for this long. One record then covers all due versions.
const MAX_EXPIRY_DELAY: Duration = Duration::from_secs(60);

/// When this server first saw that a version is superseded, if no retention state has that time: the server holds no
/// replica, or has its idle duration from the sender of a copy.
#[derive(Serialize, Deserialize)]
struct Observation {
    file_key: FileKey,
    version: Version,
    uptime: Duration,
}

/// Asks for a witness's signature that `version`, whose content is `root`, has expired.
#[derive(Serialize, Deserialize)]
pub(crate) struct WitnessRequest {
    pub file_key: FileKey,
    pub root: TreeRoot,
    pub version: Version,
}

impl Request for WitnessRequest {
    const METHOD: Method = Method::WITNESS_EXPIRY;
    type Reply = Option<Signature>;
}

impl Repair {
    /// Returns the newest expired version in this server's head of `file_key`, or 0.
    fn get_expired_version(&self, file_key: FileKey) -> Version {
        self.heads.get_head(LogId::File(file_key)).map_or(0, |head| head.get_expired_version())
    }

    /// Returns whether one of `references` became idle so recently that an expiry would probably compete with saves for
    /// the next slot. `read_duration` is that of a quorum read of their log.
    pub(crate) fn is_log_busy(&self, references: &[&mut EvaluatedReference], read_duration: Duration) -> bool {
        references
            .iter()
            .filter_map(|evaluated| self.retention_states.get_idle_duration(&evaluated.state))
            .any(|idle_duration| idle_duration < read_duration * BUSY_ROUND_TRIP_COUNT)
    }

    /// Returns whether the version of `evaluated` has been due for [`MAX_EXPIRY_DELAY`] without having expired.
    fn is_expiry_overdue(&self, evaluated: &EvaluatedReference) -> bool {
        let deadline = self.get_retention().saturating_add(MAX_EXPIRY_DELAY);
        evaluated.state.version > evaluated.expired_version
            && self.retention_states.get_idle_duration(&evaluated.state) >= Some(deadline)
    }

    /// Tries to decide the expiry of the newest of `references`, which have all been idle for their lifetimes. Those
    /// whose versions are then neither expired nor purged are no longer releasable. `head` is from a quorum read.
    ///
    /// With `is_log_busy`, it proposes nothing unless an expiry is overdue.
    pub(crate) async fn expire_versions(
        &self,
        file_key: FileKey,
        head: Option<&Record>,
        mut references: Vec<&mut EvaluatedReference>,
        is_log_busy: bool,
    ) -> Result<(), ConsensusError> {
        let roster = self.roster.get_roster();
        references.retain(|evaluated| !roster.is_purged(file_key, evaluated.reference.root, evaluated.state.version));
        references.sort_by_cached_key(|evaluated| evaluated.state.version);
        let may_propose = !is_log_busy || references.iter().any(|evaluated| self.is_expiry_overdue(evaluated));
        let result = match references.last_mut() {
            Some(newest) if may_propose && newest.state.version > newest.expired_version => {
                self.expire_version(head.map_or(0, Record::get_version), newest).await
            }
            _ => Ok(()),
        };
        let expired_version = self.get_expired_version(file_key);
        for evaluated in references {
            evaluated.is_releasable = (1..=expired_version).contains(&evaluated.state.version);
        }
        result
    }

    async fn expire_version(
        &self,
        head_version: Version,
        evaluated: &mut EvaluatedReference,
    ) -> Result<(), ConsensusError> {
        let (file_key, root, version) =
            (evaluated.reference.file_key, evaluated.reference.root, evaluated.state.version);
        if version >= head_version || !self.is_named_by_version(file_key, root, version).await? {
            // A restore from backups has undone that version. The next pass searches the whole history for the tree.
            evaluated.state = RetentionState { nonce: evaluated.reference.nonce, ..RetentionState::default() };
            return Ok(());
        }
        let Some((witness, signature)) = self.find_witness(evaluated).await else { return Ok(()) };
        let request = CommitRequest {
            log: LogId::File(file_key),
            request_id: RequestId(self.environment.generate_bytes()),
            batched_request_ids: Vec::new(),
            claim: LeaseClaim::Ignored,
            timeout: STEP_TIMEOUT,
        };
        // Another holder may have decided it meanwhile.
        let build_draft = |context: &BuildContext| match &context.head {
            Some(head) if head.get_expired_version() < version => {
                Ok(Draft::Expire(Expiry { version, witness }, signature))
            }
            _ => Err(()),
        };
        match self.consensus.proposer.commit_with(request, build_draft).await {
            Ok(_) | Err(CommitError::Refused(())) => Ok(()),
            Err(CommitError::Consensus(error)) => Err(error),
        }
    }

    /// Asks the other live holders of `evaluated` or, if there are none, the acceptors of its file.
    async fn find_witness(&self, evaluated: &EvaluatedReference) -> Option<(PeerId, Signature)> {
        let (file_key, root, version) =
            (evaluated.reference.file_key, evaluated.reference.root, evaluated.state.version);
        let roster = self.roster.get_roster();
        let is_candidate = |server: &PeerId| {
            *server != self.environment.peer_id
                && self.liveness.is_live(*server)
                && roster.get_role_at(*server, roster.version).is_some()
        };
        let mut servers = Vec::from_iter(evaluated.state.holders.iter().map(|holder| holder.peer).filter(is_candidate));
        if servers.is_empty() {
            let shard = roster.get_shard(roster.get_directory_shard(file_key.directory))?;
            servers.extend(shard.get_acceptor_set().acceptors.iter().copied().filter(is_candidate));
        }
        let (request, digest) =
            (&WitnessRequest { file_key, root, version }, compute_expiry_digest(roster.drive_id, file_key, version));
        let mut replies = FuturesUnordered::from_iter(servers.into_iter().map(|server| async move {
            (server, self.environment.call_while_live(&*self.liveness, server, request, STEP_TIMEOUT).await)
        }));
        while let Some((server, reply)) = replies.next().await {
            if let Ok(Some(signature)) = reply
                && self.environment.signer.verify(&roster.get_peer(server)?.public_key, &digest, &signature)
            {
                return Some((server, signature));
            }
        }
        None
    }

    pub(crate) async fn handle_witness_request(
        self: Arc<Self>,
        _sender: PeerId,
        WitnessRequest { file_key, root, version }: WitnessRequest,
    ) -> Option<Signature> {
        let head = self.heads.get_head(LogId::File(file_key)).filter(|head| version < head.get_version())?;
        let find_idle_since = || {
            let evaluated =
                self.retention_states.load_retention_state(self.block_service.get_reference(file_key, root)?);
            evaluated.state.idle_since.filter(|_| evaluated.state.version == version)
        };
        let observation: Option<Observation> =
            self.environment.database.get_value(OBSERVATIONS, &encode(&(file_key, version)));
        let Some(idle_since) = observation.map(|observation| observation.uptime).or_else(find_idle_since) else {
            if version > head.get_expired_version() {
                self.observe_superseded_version(file_key, version);
            }
            return None;
        };
        let digest = compute_expiry_digest(self.roster.get_roster().drive_id, file_key, version);
        let has_expired = self.retention_states.get_uptime().saturating_sub(idle_since) >= self.get_retention();
        has_expired.then(|| self.environment.signer.sign(&digest))
    }

    /// Starts the period after which this server witnesses the expiry of `version`, unless that has started.
    pub(crate) fn observe_superseded_version(&self, file_key: FileKey, version: Version) {
        let (database, key) = (&self.environment.database, encode(&(file_key, version)));
        if database.get(OBSERVATIONS, &key).is_none() {
            let uptime = self.retention_states.get_uptime();
            database.put_value(OBSERVATIONS, key, &Observation { file_key, version, uptime });
        }
    }

    /// Deletes in `batch` the observations of `file_key`, whose head is undone. Their version numbers are used again.
    pub(crate) fn delete_undone_observations(&self, file_key: FileKey, batch: &mut WriteBatch) {
        let rows = self.environment.database.iterate_prefix::<Observation>(OBSERVATIONS, encode(&file_key));
        rows.for_each(|(key, _)| batch.delete(OBSERVATIONS, key));
    }

    /// Deletes the observations of expired versions.
    pub(crate) async fn delete_obsolete_observations(&self) {
        let database = &self.environment.database;
        for (key, Observation { file_key, version, .. }) in database.iterate_prefix(OBSERVATIONS, Vec::new()) {
            if version <= self.get_expired_version(file_key) {
                database.delete_value(OBSERVATIONS, key);
            }
            tokio::task::consume_budget().await;
        }
    }
}
