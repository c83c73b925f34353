//! Drives with fixed, publicly known keys, for tests and the simulator.

use meshdrive_core::codec::hash_value;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{PeerId, PublicKey};
use meshdrive_core::roster::{LinkClass, PeerKind, Site};
use meshdrive_core::signing::Identity;

use crate::{DriveSpec, Genesis, PeerSpec, create_genesis, derive_grant_key};

/// Returns the `grant_seed` of `peer` for [`crate::RosterStore::start`].
pub fn derive_grant_seed(peer: PeerId) -> SecretKey {
    SecretKey::from_bytes(hash_value("test grant seed", &peer))
}

/// Describes `peer-{id}` of `member-{id}` on its own host at the well-connected site `site-{site}`.
pub fn create_peer_spec(id: PeerId, site: u16, kind: PeerKind, public_key: PublicKey) -> PeerSpec {
    PeerSpec {
        name: format!("peer-{id}"),
        member: format!("member-{id}"),
        site: Site { name: format!("site-{site}"), link: LinkClass::Fibre, inbound: true },
        host: format!("host-{id}"),
        kind,
        address: "127.0.0.1:1".to_owned(),
        public_key,
        grant_key: derive_grant_key(&derive_grant_seed(id)),
    }
}

/// Describes a drive with one peer for each `(site, kind, public key)`. Peer 0 belongs to the admin.
pub fn create_test_spec(peers: &[(u16, PeerKind, PublicKey)], shard_count: u16) -> DriveSpec {
    let peers =
        (0..).zip(peers).map(|(id, &(site, kind, public_key))| create_peer_spec(PeerId(id), site, kind, public_key));
    DriveSpec { shard_count, ..DriveSpec::new("test", peers.collect()) }
}

/// Founds the drive of `spec`, with the same result for every call. It panics if `spec` is invalid.
pub fn create_test_genesis(spec: &DriveSpec) -> Genesis {
    let founder = Identity::from_seed(SecretKey::from_bytes([0; 32]));
    create_genesis(spec, &founder, &mut |buffer| buffer.fill(7)).expect("the test specification is valid")
}
