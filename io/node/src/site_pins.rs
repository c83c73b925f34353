//! Changes and lists the pins of a site's servers from an admin's peer.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{Drive, DriveError, DriveResult, PinAction, PinStatus, Problem, ServerPins};
use meshdrive_core::path::DrivePath;
use meshdrive_core::roster::Peer;
use serde::{Deserialize, Serialize};

use crate::Node;

/// The reply has the receiver's pins after the action, or why it has failed.
#[derive(Serialize, Deserialize)]
struct ManagePins(PinAction);

/// [`PinStatus`] omits an absent field, which only JSON can decode.
type EncodedPin = (DrivePath, u64, u64, bool, Option<Problem>);

impl Request for ManagePins {
    const METHOD: Method = Method::MANAGE_PINS;
    type Reply = Result<Vec<EncodedPin>, String>;
}

impl Node {
    pub(crate) fn serve_site_pins(self: &Arc<Self>) {
        self.environment.serve(self, async |node: Arc<Self>, sender, ManagePins(action)| {
            let pins = node.apply_pin_action(sender, action).await.map_err(|error| error.to_string())?;
            let encode = |pin: PinStatus| (pin.path, pin.total_bytes, pin.local_bytes, pin.complete, pin.problem);
            Ok(pins.into_iter().map(encode).collect())
        });
    }

    /// A pin fills a server's disk and its site's link, so only an admin may change it.
    fn check_pin_permission(&self, peer: PeerId) -> DriveResult<()> {
        self.roster.check_current_admin(peer).map_err(|error| {
            DriveError::Forbidden(format!("only an admin may list or change the pins of a site: {error}"))
        })
    }

    async fn apply_pin_action(&self, sender: PeerId, action: PinAction) -> DriveResult<Vec<PinStatus>> {
        self.check_pin_permission(sender)?;
        if !self.roster.get_topology().is_server(self.environment.peer_id) {
            return Err(DriveError::Forbidden("only its own user may list or change a laptop's pins".to_owned()));
        }
        match action {
            PinAction::List => {}
            PinAction::Add(path) => drop(self.add_pin(&path).await?),
            // The repetition of a removal that has missed a server must succeed on the others.
            PinAction::Remove(path) => match self.remove_pin(&path).await {
                Ok(()) | Err(DriveError::NotFound { .. }) => {}
                Err(error) => return Err(error),
            },
        }
        self.list_pins().await
    }

    /// Applies `action` on each server of `site`. Each has the whole pin, since a read may go through any of them.
    pub(crate) async fn call_site_servers(
        &self,
        site: &str,
        action: PinAction,
        timeout: Duration,
    ) -> DriveResult<Vec<ServerPins>> {
        self.check_pin_permission(self.environment.peer_id)?;
        let (roster, request) = (self.roster.get_roster(), ManagePins(action));
        let servers = Vec::from_iter(roster.iterate_servers().filter(|server| roster.get_site(server).name == site));
        if servers.is_empty() {
            let detail = format!("the drive has no server at site {site:?}; `meshdrive peers` lists the sites");
            return Err(DriveError::NotFound { detail, version: None });
        }
        let decode = |(path, total_bytes, local_bytes, complete, problem)| PinStatus {
            path,
            total_bytes,
            local_bytes,
            complete,
            problem,
        };
        let call_server = async |server: &Peer| {
            let reply = self.environment.call(server.id, &request, timeout).await;
            let reply = reply.unwrap_or_else(|error| Err(error.to_string()));
            let (error, pins) = (reply.as_ref().err().cloned(), reply.unwrap_or_default());
            ServerPins { server: server.name.clone(), pins: pins.into_iter().map(decode).collect(), error }
        };
        Ok(join_all(servers.into_iter().map(call_server)).await)
    }
}
