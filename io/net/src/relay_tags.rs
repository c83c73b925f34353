//! Authenticates relayed requests and their replies from end to end, so a relay can neither forge nor alter them.
//!
//! A relay can still read, drop and repeat a message.

use meshdrive_core::codec::{encode, truncate_hash};
use meshdrive_core::environment::Method;
use meshdrive_core::ids::PeerId;
use serde::Serialize;

use crate::Network;
use crate::wire::{Envelope, Failure, Tag};

impl Network {
    /// Returns the tag of a request that this peer originates or receives.
    pub(crate) fn compute_request_tag(
        &self,
        envelope: &Envelope,
        method: Method,
        payload: &[u8],
    ) -> Result<Tag, Failure> {
        let Envelope { origin, destination, nonce, .. } = *envelope;
        let remote_peer = if origin == self.local_id { destination } else { origin };
        self.compute_tag(remote_peer, &("request", origin, destination, nonce, method), payload)
    }

    /// Returns the tag of the reply to the request with `request_tag`.
    pub(crate) fn compute_reply_tag(
        &self,
        remote_peer: PeerId,
        request_tag: Tag,
        payload: &[u8],
    ) -> Result<Tag, Failure> {
        self.compute_tag(remote_peer, &("reply", request_tag), payload)
    }

    fn compute_tag(&self, remote_peer: PeerId, context: &impl Serialize, payload: &[u8]) -> Result<Tag, Failure> {
        let cached_key = self.lock_neighbor(remote_peer).shared_key.clone();
        let key = cached_key.or_else(|| {
            let key =
                self.key_agreement.derive_shared_key(&self.get_topology().roster.get_peer(remote_peer)?.public_key)?;
            Some(self.lock_neighbor(remote_peer).shared_key.insert(key).clone())
        });
        let key = key.ok_or_else(|| Failure::Refused(format!("peer {remote_peer} has no valid public key")))?;
        let hash = blake3::Hasher::new_keyed(key.as_bytes()).update(&encode(context)).update(payload).finalize();
        Ok(Tag(truncate_hash(hash.into())))
    }
}

/// Fails the route, so that the message takes another, unless the tags are equal.
pub(crate) fn check_tag(actual: Option<Tag>, expected: Tag) -> Result<(), Failure> {
    (actual == Some(expected))
        .then_some(())
        .ok_or_else(|| Failure::from_route_error("a relay forged or altered the message"))
}

#[cfg(test)]
mod tests {
    use std::future::ready;
    use std::sync::Arc;

    use bytes::Bytes;
    use futures::FutureExt;
    use meshdrive_core::encryption::SecretKey;
    use meshdrive_core::environment::{Priority, Transport};
    use meshdrive_core::roster::PeerKind::{Laptop, Server};
    use meshdrive_core::signing::{Identity, Signer};
    use meshdrive_roster::testing::{create_test_genesis, create_test_spec};

    use super::*;
    use crate::NetworkOptions;
    use crate::congestion::CongestionControl;
    use crate::endpoint::Endpoint;
    use crate::testing::ECHO;
    use crate::wire::{ReplyHeader, RequestHeader, ResponseHeader, encode_header, read_header, read_reply_header};

    /// Returns a laptop (peer 1) and a server behind NAT (peer 2). The test plays their relay, peer 0.
    fn start_peers() -> (Endpoint, [Arc<Network>; 2]) {
        let identities = [1, 2, 3].map(|byte| Arc::new(Identity::from_seed(SecretKey::from_bytes([byte; 32]))));
        let describe_peer = |(site, kind, index): (u16, _, usize)| (site, kind, identities[index].get_public_key());
        let spec = create_test_spec(&[(0, Server, 0), (0, Laptop, 1), (1, Server, 2)].map(describe_peer), 1);
        let mut roster = create_test_genesis(&spec).get_roster();
        let listen = ([127, 0, 0, 1], 0).into();
        let relay = Endpoint::bind(listen, &identities[0], roster.drive_id, CongestionControl::default()).unwrap();
        relay.start_listening();
        roster.peers[0].address = relay.quic.local_addr().unwrap().to_string();
        roster.sites[1].inbound = false;
        let (roster, options) = (
            Arc::new(roster),
            NetworkOptions { listen, upload_limit: None, download_limit: None, limits_only_wan: false },
        );
        let start_peer =
            |id: usize| Network::bind(options, identities[id].clone(), PeerId(id as u32), roster.clone()).unwrap();
        (relay, [1, 2].map(start_peer))
    }

    #[tokio::test]
    async fn relay_can_neither_forge_nor_alter_a_message() {
        let (relay, [laptop, server]) = start_peers();
        server.register_handler(ECHO, Arc::new(|_, payload| ready(Ok(payload)).boxed()));
        let accept_link = async || {
            relay.accept_connection(relay.quic.accept().await.unwrap(), crate::LinkProtocol::Udp).await.unwrap()
        };
        let mut links = [accept_link().await, accept_link().await];
        links.sort_by_cached_key(|link| link.connection.remote_address() != laptop.get_local_address().unwrap());
        let [from_laptop, to_server] = links.each_ref().map(|link| &link.connection);
        let forward_request = async |header: RequestHeader, payload: &[u8]| {
            let (mut request_stream, mut reply_stream) = to_server.open_bi().await.unwrap();
            request_stream.write_all(&[&encode_header(&header), payload].concat()).await.unwrap();
            drop(request_stream);
            read_reply_header(&mut reply_stream).await
        };

        let mut previous_reply = None;
        for (reply, is_replayed, is_accepted) in [(b"abc", false, true), (b"abc", true, false), (b"abd", false, false)]
        {
            let call = tokio::spawn(laptop.call(PeerId(2), ECHO, Priority::Control, Bytes::from_static(b"abc")));
            let (mut reply_stream, mut request_stream) = from_laptop.accept_bi().await.unwrap();
            let header: RequestHeader = read_header(&mut request_stream).await.unwrap();
            let claim_origin = |origin| RequestHeader {
                send_time: 0,
                envelope: header.envelope.map(|envelope| Envelope { origin: PeerId(origin), ..envelope }),
                ..header
            };
            for (header, payload) in
                [(header, b"abd"), (RequestHeader { method: Method(2), ..header }, b"abc"), (claim_origin(2), b"abc")]
            {
                assert!(forward_request(header, payload).await.unwrap_err().to_string().contains("forged"));
            }

            let new_reply: ReplyHeader = forward_request(header, b"abc").await.unwrap();
            let reply_header = previous_reply.replace(new_reply).filter(|_| is_replayed).unwrap_or(new_reply);
            let response = [&encode_header(&ResponseHeader::Ok(reply_header)), &reply[..]].concat();
            reply_stream.write_all(&response).await.unwrap();
            drop(reply_stream);
            match call.await.unwrap() {
                Ok(payload) => assert!(is_accepted && payload == reply[..]),
                Err(error) => assert!(!is_accepted && error.to_string().contains("forged"), "{error}"),
            }
        }
    }
}
