//! The second offer for the roster lease of a laptop that polls only one server.
//!
//! That is the case at a slow site with one server or none. A small request every few seconds costs less there than a
//! second session, which would carry every change again.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use meshdrive_core::ids::{KeyVersion, PeerId};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::Role;
use meshdrive_core::volumes::Scope;

use super::polling::Poller;
use crate::gossip::context::Context;
use crate::gossip::messages::RequestLeaseOffer;

/// Added to two round trips, this is how long before its end an offer is renewed.
const RENEWAL_MARGIN: Duration = Duration::from_millis(250);
/// The shortest time between two requests.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two requests after each candidate has failed once.
const FAILURE_INTERVAL: Duration = Duration::from_secs(5);

pub(super) async fn request_lease_offers(context: Arc<Context>, poller: Arc<Poller>) {
    let Context { environment, liveness, .. } = &*context;
    // A failure moves on to the next server.
    let (mut server_index, mut failure_count) = (0, 0);
    loop {
        let changes = select(poller.session_changes.listen(), liveness.view_changes.listen());
        let roster = context.roster.get_roster();
        let roster_change = pin!(context.roster.wait_for_version(roster.version + 1));
        let is_writer = roster.get_role_at(environment.peer_id, roster.version) >= Some(Role::Writer);
        let candidates = if is_writer { list_candidates(&context, &poller) } else { Vec::new() };
        let Some(&server) = candidates.get(server_index % candidates.len().max(1)) else {
            select(changes, roster_change).await;
            continue;
        };
        let delay = get_renewal_delay(&context, server, roster.key_version);
        if !delay.is_zero() {
            _ = environment.run_with_timeout(delay, roster_change).await;
            continue;
        }
        let pause =
            environment.sleep(if failure_count < candidates.len() { MIN_REQUEST_INTERVAL } else { FAILURE_INTERVAL });
        if request_offer(&context, server).await.is_some() {
            failure_count = 0;
        } else {
            (server_index, failure_count) = (server_index + 1, failure_count + 1);
        }
        pause.await;
    }
}

/// Returns the other live servers, best connected first, if exactly one server answers this laptop's polls.
fn list_candidates(context: &Context, poller: &Poller) -> Vec<PeerId> {
    let [(polled_server, Some(_))] = poller.attachments.lock().list_sessions(Scope::HashShards)[..] else {
        return Vec::new();
    };
    let is_candidate = |&server: &PeerId| server != polled_server && context.liveness.is_live(server);
    context.liveness.get_topology().iterate_other_servers().filter(is_candidate).collect()
}

fn get_renewal_delay(context: &Context, server: PeerId, key_version: KeyVersion) -> Duration {
    let margin = context.liveness.estimate_round_trip(server) * 2 + RENEWAL_MARGIN;
    context.consensus.roster_lease.get_offer_remaining(server, key_version).saturating_sub(margin)
}

async fn request_offer(context: &Context, server: PeerId) -> Option<()> {
    let lease = &context.consensus.roster_lease;
    let (start, timeout) =
        (lease.read_clocks(), MIN_REQUEST_INTERVAL + context.liveness.estimate_round_trip(server) * 4);
    let offer = context.environment.call(server, &RequestLeaseOffer, timeout).await.ok()??;
    lease.add_offer(server, offer, start);
    Some(())
}
