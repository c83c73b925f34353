//! Keeps each server's newest boot ID on the roster's acceptors.
//!
//! A replacement then names it also if the server is cut off, and the proposer has missed its restart.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::environment::{Method, Request, Table};
use meshdrive_core::ids::{BootId, PeerId};
use serde::{Deserialize, Serialize};

use crate::membership::service::Membership;

/// Maps a big-endian server ID to its last [`Registration`].
const REGISTRATIONS: Table = Table(84);
/// A handshake and a round trip on the slowest path.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(4);
/// How often a server looks for a restart of the roster's acceptors.
const BOOT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The same while a registration is pending.
const PENDING_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(2));

/// One start of the sender. A wrong clock can make an earlier start look newer, which costs only a catch-up.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Registration {
    start_time_ns: i64,
    boot_id: BootId,
}

impl Request for Registration {
    const METHOD: Method = Method::REGISTER_BOOT;
    type Reply = ();
}

/// Asks for the last registration of each of these servers that has one.
#[derive(Serialize, Deserialize)]
struct RegistrationQuery(BTreeSet<PeerId>);

impl Request for RegistrationQuery {
    const METHOD: Method = Method::LIST_BOOTS;
    type Reply = Vec<(PeerId, Registration)>;
}

impl Membership {
    pub(crate) fn serve_boot_registry(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, sender: PeerId, registration: Registration| {
            let previous = this.read_registration(sender);
            this.environment.database.put_value(REGISTRATIONS, sender.0.to_be_bytes(), &registration);
            if previous.is_some_and(|previous| previous.boot_id != registration.boot_id) {
                this.environment.spawn(this.clone().verify_registration(sender, registration));
            }
        });
        self.environment.serve(self, async |this: Arc<Self>, _, RegistrationQuery(servers)| {
            servers.into_iter().filter_map(|server| Some((server, this.read_registration(server)?))).collect()
        });
    }

    fn read_registration(&self, server: PeerId) -> Option<Registration> {
        self.environment.database.get_value(REGISTRATIONS, &server.0.to_be_bytes())
    }

    /// Corrects `registration` if it is the late request of an earlier process. Only an answer of `server` shows that.
    async fn verify_registration(self: Arc<Self>, server: PeerId, registration: Registration) {
        if let Some(boot_id) = self.fetch_boot_id(server, REGISTRATION_TIMEOUT).await
            && boot_id != registration.boot_id
            && self.read_registration(server).is_some_and(|stored| stored.boot_id == registration.boot_id)
        {
            let corrected = Registration { boot_id, ..registration };
            self.environment.database.put_value(REGISTRATIONS, server.0.to_be_bytes(), &corrected);
        }
    }

    /// Registers this server's boot ID at a quorum of each generation of the roster's acceptors, and again after one of
    /// them has restarted. It may have lost the registration, and kept an earlier one.
    pub(crate) async fn register_boot_continuously(self: Arc<Self>) {
        let environment = &self.environment;
        let registration =
            Registration { start_time_ns: environment.runtime.get_wall_time_ns(), boot_id: environment.boot_id };
        let (mut registered_generation, mut registered_boots, mut backoff) = (None, BTreeSet::new(), RETRY_BACKOFF);
        loop {
            let roster = self.roster.get_roster();
            let (generation, set) = (roster.roster_shard.get_generation(), roster.roster_shard.get_acceptor_set());
            let is_server = roster.iterate_servers().any(|server| server.id == environment.peer_id);
            if !is_server {
                self.roster.wait_for_version(roster.version + 1).await;
                continue;
            }
            let list_boots =
                || BTreeSet::from_iter(set.acceptors.iter().filter_map(|&id| self.liveness.get_boot_id(id)));
            let boots = list_boots();
            if registered_generation == Some(generation) && boots.is_subset(&registered_boots) {
                _ = environment
                    .run_with_timeout(BOOT_CHECK_INTERVAL, self.roster.wait_for_version(roster.version + 1))
                    .await;
                continue;
            }
            let calls =
                set.acceptors.iter().map(|&acceptor| environment.call(acceptor, &registration, REGISTRATION_TIMEOUT));
            // A call to an acceptor that is down or cut off is lost, and its timeout would outlast this server's catch-up.
            // So it is repeated when an acceptor starts, and when progress shows that this server reaches the others.
            let get_progress =
                || (self.roster.get_roster().version, self.consensus.recovery.list_catching_up_shards().is_empty());
            let progress = get_progress();
            let wait_for_change = async {
                while list_boots().is_subset(&boots) && get_progress() == progress {
                    environment.sleep(PENDING_CHECK_INTERVAL).await;
                }
            };
            let Either::Left((replies, _)) = select(join_all(calls), pin!(wait_for_change)).await else { continue };
            if replies.iter().flatten().count() >= set.get_quorum_size() {
                (registered_generation, registered_boots, backoff) = (Some(generation), boots, RETRY_BACKOFF);
            } else {
                environment.sleep(backoff.take_delay()).await;
            }
        }
    }

    /// Returns the newest boot ID that the roster's live acceptors have for each of `servers`.
    pub(crate) async fn fetch_registered_boot_ids(&self, servers: BTreeSet<PeerId>) -> BTreeMap<PeerId, BootId> {
        let (roster, query) = (self.roster.get_roster(), &RegistrationQuery(servers));
        let acceptors = roster.roster_shard.get_acceptor_set().acceptors.iter().copied();
        let acceptors = acceptors.filter(|&acceptor| !query.0.is_empty() && self.liveness.is_live(acceptor));
        let calls = acceptors.map(|acceptor| self.environment.call(acceptor, query, self.get_brief_timeout(acceptor)));
        let mut registrations = Vec::from_iter(join_all(calls).await.into_iter().flatten().flatten());
        registrations.sort_by_cached_key(|(_, registration)| registration.start_time_ns);
        registrations.into_iter().map(|(server, registration)| (server, registration.boot_id)).collect()
    }
}
