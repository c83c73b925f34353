//! Draws the volume keys that are missing, and grants keys to new recipients.
//!
//! Any online writer or admin that has a key does so. Servers usually have none, and commit the grants of writers.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::backoff::Backoff;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;
use meshdrive_roster::{RosterChange, SignedKeyGrants};
use serde::{Deserialize, Serialize};

use crate::membership::service::{BACKGROUND_TIMEOUT, Membership, convert_consensus_error};
use crate::paxos::check_proposer_role;

/// The mean delay of an admin's peer, and of any other. So usually one peer acts, and the others find nothing left to do.
const ADMIN_DELAY: Duration = Duration::from_millis(50);
const WRITER_DELAY: Duration = Duration::from_secs(1);
/// The pauses after failures.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(10));

/// Asks a server to commit the sender's grants.
#[derive(Serialize, Deserialize)]
struct ShareRequest(SignedKeyGrants);

impl Request for ShareRequest {
    const METHOD: Method = Method::SHARE_VOLUME_KEYS;
    type Reply = DriveResult<()>;
}

impl Membership {
    pub(crate) fn serve_key_sharing(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, _: PeerId, ShareRequest(grants)| {
            let change = RosterChange::ShareKeys(grants);
            // Grants that another writer has preceded cause no message to the acceptors.
            this.roster.validate_change(&change).map_err(|error| DriveError::Unavailable(error.to_string()))?;
            this.commit_change(BACKGROUND_TIMEOUT, |_| Ok(Some(change.clone()))).await.map(drop)
        });
    }

    pub(crate) async fn share_keys_continuously(self: Arc<Self>) {
        let mut backoff = RETRY_BACKOFF;
        loop {
            let roster = self.roster.get_roster();
            if self.has_waiting_recipients(&roster) {
                let delay = if self.check_admin(&roster).is_ok() { ADMIN_DELAY } else { WRITER_DELAY };
                self.environment.sleep(self.environment.generate_jitter(delay)).await;
                if let Err(error) = self.share_keys(BACKGROUND_TIMEOUT).await {
                    tracing::debug!(%error, "cannot grant the volume keys");
                    self.environment.sleep(backoff.take_delay()).await;
                    continue;
                }
                backoff = RETRY_BACKOFF;
            }
            self.roster.wait_for_version(roster.version + 1).await;
        }
    }

    fn has_waiting_recipients(&self, roster: &Roster) -> bool {
        roster.iterate_volumes_to_share(self.environment.peer_id).next().is_some()
    }

    fn sign_key_grants(&self, roster: &Roster) -> Option<SignedKeyGrants> {
        let items = Some(self.roster.build_key_grants(roster)).filter(|items| !items.is_empty())?;
        Some(SignedKeyGrants::sign(roster, self.environment.peer_id, items, &*self.environment.signer))
    }

    /// Commits all grants that this peer can give.
    pub(crate) async fn share_keys(&self, timeout: Duration) -> DriveResult<()> {
        while self.has_waiting_recipients(&self.roster.get_roster()) {
            let mut has_grants = false;
            if check_proposer_role(&self.roster.get_roster(), self.environment.peer_id, LogId::Roster).is_ok() {
                let build_change = |roster: &Roster| {
                    let grants = self.sign_key_grants(roster);
                    has_grants = grants.is_some();
                    Ok(grants.map(RosterChange::ShareKeys))
                };
                self.commit_change(timeout, build_change).await?;
            } else if let Some(grants) = self.sign_key_grants(&self.roster.get_roster()) {
                has_grants = true;
                self.send_key_grants(grants, timeout).await?;
            }
            if !has_grants {
                break;
            }
        }
        Ok(())
    }

    /// All writers choose the same server, so that their grants do not compete for the roster log.
    async fn send_key_grants(&self, grants: SignedKeyGrants, timeout: Duration) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        let acceptors = &roster.roster_shard.get_acceptor_set().acceptors;
        let server = acceptors.iter().copied().find(|&server| self.liveness.is_live(server));
        let server = server.ok_or_else(|| DriveError::Unavailable("no acceptor of the roster is reachable".into()))?;
        let reply = self.environment.call_while_live(&*self.liveness, server, &ShareRequest(grants), timeout).await;
        self.consensus.reader.read_latest(LogId::Roster, timeout).await.map_err(convert_consensus_error)?;
        reply.map_err(|error| DriveError::Unavailable(error.to_string()))?
    }
}
