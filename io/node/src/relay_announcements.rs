//! Spreads the address that `meshdrive relay set` names to the servers of one site, and keeps it until the roster has it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_consensus::membership::create_problem;
use meshdrive_core::environment::{Environment, Method, Request, Table};
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{DriveError, DriveResult, Problem, RelayAddress, RelayReport};
use meshdrive_core::roster::{Peer, Roster};
use meshdrive_roster::{RosterStore, validate_address};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::relays::{RelayAddresses, find_server};

/// Its row with the empty key has the last [`Announcement`].
const RELAY_ANNOUNCEMENT: Table = Table(125);

/// The address at which a server accepts connections from other sites, contrary to the roster.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Announcement {
    server: PeerId,
    address: String,
    /// The server's address in the roster at the time of the announcement.
    replaced_address: String,
}

impl Announcement {
    /// Returns the relay, unless its server has left `roster` or an admin has recorded an inbound address for it.
    pub(crate) fn select_relay(&self, roster: &Roster) -> Option<RelayAddresses> {
        let server = roster.iterate_servers().find(|server| server.id == self.server)?;
        let has_new_address = server.address == self.address || server.address != self.replaced_address;
        let is_recorded = has_new_address && roster.get_site(server).inbound;
        (!is_recorded).then(|| [(server.name.clone(), self.address.clone())].into())
    }
}

/// Replaces the receiver's announcement. The reply says whether it has stored it.
#[derive(Serialize, Deserialize)]
struct AnnounceRelay(Option<Announcement>);

impl Request for AnnounceRelay {
    const METHOD: Method = Method::ANNOUNCE_RELAY;
    type Reply = bool;
}

pub(crate) struct RelayAnnouncer {
    environment: Environment,
    roster: Arc<RosterStore>,
    pub(crate) announcement: watch::Sender<Option<Announcement>>,
}

impl RelayAnnouncer {
    pub(crate) fn start(environment: Environment, roster: Arc<RosterStore>) -> Arc<Self> {
        let announcement = watch::Sender::new(environment.database.get_value(RELAY_ANNOUNCEMENT, &[]).flatten());
        let announcer = Arc::new(Self { environment, roster, announcement });
        announcer.environment.serve(&announcer, async |announcer: Arc<Self>, sender, AnnounceRelay(announcement)| {
            let is_valid = announcement.as_ref().is_none_or(|relay| validate_address(&relay.address).is_ok());
            is_valid && announcer.may_announce(sender) && announcer.store_announcement(announcement).await.is_ok()
        });
        announcer
    }

    /// A wrong address cuts off a server, so only an admin's peer and a server of the same site may name one.
    fn may_announce(&self, sender: PeerId) -> bool {
        let topology = self.roster.get_topology();
        topology.is_server(sender) && topology.is_local(sender) || self.roster.check_current_admin(sender).is_ok()
    }

    async fn store_announcement(&self, announcement: Option<Announcement>) -> DriveResult<()> {
        self.environment.database.put_value(RELAY_ANNOUNCEMENT, [], &announcement);
        self.announcement.send_replace(announcement);
        Ok(self.environment.database.sync().await?)
    }

    /// Sets or clears the relay on this peer and on the servers of its site.
    pub(crate) async fn announce_relay(
        &self,
        relay: Option<RelayAddress>,
        timeout: Duration,
    ) -> DriveResult<RelayReport> {
        let topology = self.roster.get_topology();
        let request = AnnounceRelay(relay.map(|relay| create_announcement(&topology.roster, relay)).transpose()?);
        self.store_announcement(request.0.clone()).await?;
        let servers = topology
            .iterate_servers()
            .filter(|server| topology.is_local(server.id) && server.id != topology.local_peer);
        let call_server = async |server: &Peer| {
            let is_stored = self.environment.call(server.id, &request, timeout).await == Ok(true);
            (!is_stored).then(|| server.name.clone())
        };
        Ok(RelayReport { missed_servers: join_all(servers.map(call_server)).await.into_iter().flatten().collect() })
    }

    pub(crate) fn check_announcement(&self) -> Option<Problem> {
        let roster = self.roster.get_roster();
        let (name, address) = self.announcement.borrow().as_ref()?.select_relay(&roster)?.pop_first()?;
        let site = &roster.get_site(roster.get_peer(find_server(&roster, &name)?)?).name;
        let detail =
            format!("This peer reaches other sites through {name} at {address}, which the roster does not say.");
        let remedy = format!(
            "An admin must run `meshdrive peer set {name} --advertise {address}` and `meshdrive site set {site} --inbound`. \
             If the address is wrong, run `meshdrive relay clear` here."
        );
        Some(create_problem("unrecorded_relay", detail, &remedy))
    }
}

fn create_announcement(roster: &Roster, RelayAddress { server, address }: RelayAddress) -> DriveResult<Announcement> {
    validate_address(&address).map_err(|error| DriveError::InvalidRequest(error.to_string()))?;
    let Some(peer) = find_server(roster, &server).and_then(|id| roster.get_peer(id)) else {
        return Err(DriveError::NotFound { detail: format!("the drive has no server {server:?}"), version: None });
    };
    Ok(Announcement { server: peer.id, address, replaced_address: peer.address.clone() })
}
