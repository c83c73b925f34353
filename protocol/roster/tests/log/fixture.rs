//! A drive of 6 servers (peers 0 to 5) and 3 laptops (peers 6 to 8). Peer 8's site has no server.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::certificate::{CertifiedRecord, SignedVote, compute_unbound_vote_digest};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{Ballot, MemberId, PeerId, RequestId};
use meshdrive_core::record::{Record, RecordKind};
use meshdrive_core::roster::{PeerKind, Role, Roster};
use meshdrive_core::signing::Signer;
use meshdrive_roster::testing::{create_peer_spec, create_test_genesis, create_test_spec, derive_grant_seed};
use meshdrive_roster::{
    DriveSpec, Enrolment, Genesis, Grant, JoinRequest, PeerSpec, Removal, RosterChange, RosterError, RosterStore,
    Rotation, TicketTerms,
};
use meshdrive_simenv::{FakeSigner, Simulation};

const TICKET_SIGNER: PeerId = PeerId(1000);

pub struct Drive {
    pub simulation: Simulation,
    pub genesis: Genesis,
    pub stores: Vec<Arc<RosterStore>>,
}

/// Describes a drive with one peer at each of `sites`, of which the first `server_count` are servers.
pub fn create_spec(sites: impl IntoIterator<Item = u16>, server_count: u32, shard_count: u16) -> DriveSpec {
    let describe_peer = |(id, site)| {
        let kind = if id < server_count { PeerKind::Server } else { PeerKind::Laptop };
        (site, kind, FakeSigner::new(PeerId(id)).get_public_key())
    };
    create_test_spec(&(0..).zip(sites).map(describe_peer).collect::<Vec<_>>(), shard_count)
}

pub fn select_members(members: &[u32]) -> Removal {
    Removal { members: members.iter().copied().map(MemberId).collect(), peers: Vec::new() }
}

impl Drive {
    pub fn start() -> Self {
        Self::start_with_absent_laptops(0)
    }

    /// The roster also has `count` laptops, from peer 9 on, that do not run.
    pub fn start_with_absent_laptops(count: usize) -> Self {
        let sites = [0, 1, 2, 0, 1, 2, 0, 1, 3].into_iter().chain(std::iter::repeat_n(0, count));
        let genesis = create_test_genesis(&create_spec(sites, 6, 4));
        let mut drive = Self { simulation: Simulation::new(1), genesis, stores: Vec::new() };
        drive.stores = (0..9).map(|id| drive.start_store(id, &drive.genesis)).collect();
        drive
    }

    pub fn start_store(&self, id: u32, genesis: &Genesis) -> Arc<RosterStore> {
        RosterStore::start(self.simulation.start_peer(PeerId(id)), genesis, derive_grant_seed(PeerId(id))).unwrap()
    }

    pub fn get_roster(&self) -> Arc<Roster> {
        self.stores[0].get_roster()
    }

    /// Returns the next record, with the votes of a quorum of the roster's first acceptors.
    pub fn certify_change(&self, writer: u32, change: &RosterChange) -> CertifiedRecord {
        let (roster, head) = (self.get_roster(), self.stores[0].get_head());
        let record = Record {
            slot: head.slot + 1,
            previous_hash: head.compute_hash(),
            kind: RecordKind::Control(change.encode()),
            roster_version: roster.version,
            key_version: roster.key_version,
            request_id: RequestId([head.slot as u8; 16]),
            writer: PeerId(writer),
            ..head.signed.record.clone()
        };
        let ballot = Ballot::default();
        let digest = compute_unbound_vote_digest(roster.drive_id, record.compute_hash(), ballot, &[]);
        let sign_vote = |&acceptor| SignedVote {
            acceptor,
            incarnations: Vec::new(),
            signature: FakeSigner::new(acceptor).sign(&digest),
        };
        let votes = roster.roster_shard.generations[0].acceptors[..3].iter().map(sign_vote).collect();
        CertifiedRecord { signed: record.sign(roster.drive_id, &FakeSigner::new(PeerId(writer))), ballot, votes }
    }

    /// Publishes `record` from peer 0, and runs for less time than any periodic check takes.
    pub fn add_record(&self, record: CertifiedRecord) -> Result<(), RosterError> {
        self.simulation.block_on(self.stores[0].add_record(Arc::new(record), PeerId(0)))?;
        self.simulation.run_for(Duration::from_millis(200));
        Ok(())
    }

    #[track_caller]
    pub fn commit_change(&self, writer: u32, change: &RosterChange) {
        self.add_record(self.certify_change(writer, change)).unwrap();
    }

    #[track_caller]
    pub fn assert_refused(&self, writer: u32, change: &RosterChange, expected: &str) {
        let error = self.add_record(self.certify_change(writer, change)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }

    fn get_current_key(&self) -> SecretKey {
        self.stores[0].get_drive_key(self.get_roster().key_version).unwrap()
    }

    pub fn create_rotation(&self, removal: &Removal) -> Rotation {
        Rotation::create(&self.get_roster(), removal, &self.get_current_key(), &SecretKey::generate()).unwrap()
    }

    pub fn create_removal(&self, members: &[u32]) -> RosterChange {
        RosterChange::Remove(select_members(members), self.create_rotation(&select_members(members)))
    }

    pub fn create_terms(&self, issuer: u32, max_uses: u32) -> TicketTerms {
        TicketTerms {
            ticket_key: FakeSigner::new(TICKET_SIGNER).get_public_key(),
            member: "invited".to_owned(),
            role: Role::Reader,
            kind: PeerKind::Laptop,
            max_uses,
            expires_at: i64::MAX,
            key_version: self.get_roster().key_version,
            issuer: PeerId(issuer),
        }
    }

    /// Returns the enrolment of laptop `id` with a ticket of `terms`.
    pub fn create_enrolment(&self, terms: &TicketTerms, id: u32) -> Box<Enrolment> {
        let roster = self.get_roster();
        let peer = create_peer_spec(PeerId(id), 4, PeerKind::Laptop, FakeSigner::new(PeerId(id)).get_public_key());
        let peer = PeerSpec { member: "invited".to_owned(), ..peer };
        let grant = Grant::seal(roster.drive_id, roster.key_version, &self.get_current_key(), &peer.grant_key).unwrap();
        let ticket = terms.clone().sign(roster.drive_id, &FakeSigner::new(terms.issuer));
        Box::new(Enrolment {
            request: JoinRequest::sign(roster.drive_id, ticket, peer, &FakeSigner::new(TICKET_SIGNER)),
            grant,
        })
    }
}
