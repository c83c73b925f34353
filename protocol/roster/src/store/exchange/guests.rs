//! Exchanges records with senders that the local roster does not list.
//!
//! This peer is behind and the sender enrolled since, or the sender was removed and does not know it yet, or it enrolled on
//! another branch. Records carry their own proof, so they are accepted from any key.

use std::sync::Arc;

use bytes::Bytes;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{decode_reply, decode_request, encode};
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{PeerId, PublicKey, RosterVersion};
use meshdrive_core::roster::RosterPosition;
use serde::{Deserialize, Serialize};

use super::{PullReply, PullRequest};
use crate::error::RosterError;
use crate::store::RosterStore;

/// The reply of a peer whose roster has never listed the sender. It asks for the records after `version`.
#[derive(Serialize, Deserialize)]
pub struct UnknownSender {
    version: RosterVersion,
    /// The replying peer's position, which shows the sender whether those records can fit.
    position: RosterPosition,
}

/// Records for a peer that cannot pull them because it does not know the sender.
#[derive(Serialize, Deserialize)]
struct Offer(Vec<Arc<CertifiedRecord>>);

impl Request for Offer {
    const METHOD: Method = Method::OFFER_ROSTER;
    type Reply = ();
}

impl RosterStore {
    /// The methods that [`RosterStore::handle_guest_request`] answers.
    pub const GUEST_METHODS: [Method; 2] = [PullRequest::METHOD, Offer::METHOD];

    /// Answers a request from `sender`, a key that is not in the roster. An invalid request gets an empty reply.
    pub fn handle_guest_request(&self, method: Method, sender: PublicKey, payload: &[u8]) -> Bytes {
        let compute_reply = || -> Result<Vec<u8>, RosterError> {
            if method == Offer::METHOD {
                let Offer(records) = decode_request(payload)?;
                self.resolve_founding_fork(&records)?;
                self.append_records(&records).map(|()| Vec::new())
            } else {
                Ok(encode(&self.handle_guest_pull(sender, decode_request(payload)?)))
            }
        };
        compute_reply()
            .inspect_err(|error| tracing::debug!(%error, "a guest's roster request was refused"))
            .unwrap_or_default()
            .into()
    }

    /// Gives a removed peer the log up to its removal, and nothing later.
    fn handle_guest_pull(&self, sender: PublicKey, request: PullRequest) -> Result<PullReply, UnknownSender> {
        let roster = self.get_roster();
        let removed_at = roster.peers.iter().find(|peer| peer.public_key == sender).and_then(|peer| peer.removed_at);
        let version = removed_at.ok_or_else(|| UnknownSender {
            version: self.get_offer_version(&roster),
            position: roster.get_position(),
        })?;
        let known_version = request.position.version;
        let mut records = if known_version < version { self.list_records_after(known_version) } else { Vec::new() };
        records.retain(|record| record.slot <= version);
        let missed_recovery = self.find_missed_recovery(&request).filter(|record| record.slot <= version);
        Ok(PullReply {
            position: self.get_position_at(version),
            is_forked: false,
            records,
            lost_statements: Vec::new(),
            local_epochs: Vec::new(),
            missed_recovery,
        })
    }

    /// Returns the request that a removed peer, whose connections are refused, sends as a guest to learn of its removal.
    pub fn encode_guest_pull(&self) -> (Method, Bytes) {
        (PullRequest::METHOD, encode(&self.create_pull_request()).into())
    }

    /// Verifies and stores the records in the reply to [`RosterStore::encode_guest_pull`].
    pub fn apply_guest_reply(&self, reply: &[u8]) -> Result<(), RosterError> {
        let reply: <PullRequest as Request>::Reply = decode_reply(reply)?;
        reply.map_or(Ok(()), |reply| self.apply_reply(&reply))
    }

    /// Offers `source` the records that it lacks, and notes whether its log is no prefix of this peer's.
    pub(super) fn handle_refusal(
        &self,
        source: PeerId,
        UnknownSender { version, position }: UnknownSender,
    ) -> RosterError {
        self.environment.notify([source], &Offer(self.list_records_after(version)));
        // This peer's log enrols it, so a longer log that does not is on another branch.
        if self.get_roster().get_record_id(position.version) != Some(position.record_id) {
            self.exchange.excluding_servers.lock().insert(source);
        }
        RosterError::Unavailable(format!(
            "roster version {} of peer {source} does not list this peer",
            position.version
        ))
    }

    /// Returns the servers whose last reply came from a branch on which this peer has never enrolled.
    pub fn list_excluding_servers(&self) -> Vec<PeerId> {
        self.exchange.excluding_servers.lock().iter().copied().collect()
    }
}
