//! Decides, from the roster, whether a peer may call a method.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use parking_lot::{Mutex, RwLock};

use super::methods::{Method, MethodDeclaration, Senders};
use super::{Environment, HandlerError, wait_until};
use crate::ids::PeerId;
use crate::roster::{PeerKind, Role, Roster};

/// How long a request waits for a newer roster that allows its sender.
const ROSTER_TIMEOUT: Duration = Duration::from_secs(2);

impl Senders {
    /// Returns whether `sender` is one of these in `roster`.
    pub fn contains(self, roster: &Roster, sender: PeerId) -> bool {
        let peer = roster.get_peer(sender).filter(|peer| peer.removed_at.is_none());
        let is_server = peer.is_some_and(|peer| peer.kind == PeerKind::Server);
        let is_writer = || roster.get_role_at(sender, roster.version) >= Some(Role::Writer);
        match self {
            Self::Guests => true,
            Self::Members => peer.is_some(),
            Self::WritersAndServers => is_server || is_writer(),
            Self::Writers => is_writer(),
            Self::Servers => is_server,
        }
    }
}

/// The roster against which a peer checks its senders. Until one is set, only guests' methods are answered.
#[derive(Default)]
pub struct Authorizer {
    roster: RwLock<Option<Arc<Roster>>>,
    roster_changes: Event,
    /// The last sender that the roster did not allow. It may have a newer roster.
    refused_sender: Mutex<Option<PeerId>>,
    refusals: Event,
    request_types: Mutex<BTreeMap<Method, TypeId>>,
}

impl Authorizer {
    /// Replaces the roster.
    pub fn set_roster(&self, roster: Arc<Roster>) {
        *self.roster.write() = Some(roster);
        self.roster_changes.notify(usize::MAX);
    }

    /// Returns the next sender whose request waits for a newer roster.
    pub async fn wait_for_refused_sender(&self) -> PeerId {
        wait_until(&self.refusals, || self.refused_sender.lock().take()).await
    }

    /// Panics if another request type already has `method`.
    pub(super) fn register_request_type(&self, method: Method, request_type: TypeId) {
        let registered_type = *self.request_types.lock().entry(method).or_insert(request_type);
        assert!(registered_type == request_type, "two request types have method number {}", method.0);
    }

    /// Returns whether `sender` is one of `senders`, or `None` if it is not and a newer roster could change that.
    fn decide_access(&self, senders: Senders, sender: PeerId) -> Option<bool> {
        let roster = self.roster.read();
        if senders == Senders::Guests || senders.contains(roster.as_ref()?, sender) {
            return Some(true);
        }
        let peer = roster.as_ref()?.get_peer(sender)?;
        (peer.removed_at.is_some() || senders == Senders::Servers).then_some(false)
    }
}

impl Environment {
    /// Returns whether the current roster lets `sender` call a method that is open to `senders`.
    pub(super) fn is_authorized(&self, senders: Senders, sender: PeerId) -> bool {
        sender == self.peer_id || self.authorizer.decide_access(senders, sender) == Some(true)
    }

    /// Waits briefly for a roster that lets `sender` call the method, since it may have joined or been promoted.
    pub(super) async fn wait_for_authorization(
        &self,
        MethodDeclaration { name, senders, .. }: MethodDeclaration,
        sender: PeerId,
    ) -> Result<(), HandlerError> {
        let authorizer = &self.authorizer;
        let decide_access = || authorizer.decide_access(senders, sender);
        if decide_access().is_none() {
            *authorizer.refused_sender.lock() = Some(sender);
            authorizer.refusals.notify(usize::MAX);
        }
        match self.run_with_timeout(ROSTER_TIMEOUT, wait_until(&authorizer.roster_changes, decide_access)).await {
            Ok(true) => Ok(()),
            _ => Err(HandlerError::Forbidden { sender, method_name: name, senders }),
        }
    }
}
