//! The start of the roster log, which a peer trusts because it is in its data directory.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{decode, encode, hash_value};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{Ballot, DriveId, PeerId, RecordHash, RequestId, RosterVersion, ShardId};
use meshdrive_core::record::{LogId, Record, RecordKind};
use meshdrive_core::roster::{AcceptorSet, Role, Roster, Shard};
use meshdrive_core::signing::Signer;
use serde::{Deserialize, Serialize};

use crate::acceptors::select_acceptors;
use crate::change::RosterChange;
use crate::change::abridgement::{is_abridged, restore_grants};
use crate::error::{RosterError, require};
use crate::keys::Grant;
use crate::names::find_member;
use crate::spec::DriveSpec;
use crate::state::LogState;

/// The first record with the data whose hash it signs. The data stays outside, so the record is small enough to send
/// as the head of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FirstRecord {
    pub record: Arc<CertifiedRecord>,
    /// The encoding of the first roster and of each of its peers' grants.
    data: Bytes,
}

impl FirstRecord {
    /// Returns the state at version 1, and the grants indexed by peer ID.
    pub fn decode_state(&self) -> Result<(LogState, Vec<Grant>), RosterError> {
        require!(
            self.record.kind == create_first_kind(&self.data),
            Invalid,
            "the first roster does not match its record"
        );
        let (roster, grants) = decode(&self.data)?;
        Ok((LogState::new(roster, self.record.clone()), grants))
    }
}

fn create_first_kind(data: &Bytes) -> RecordKind {
    RecordKind::Control(Bytes::copy_from_slice(&hash_value("genesis", data)))
}

/// The serialized form of [`Genesis`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogPrefix {
    pub first: FirstRecord,
    pub later_records: Vec<Arc<CertifiedRecord>>,
}

/// The first roster record of a drive. For a peer that joined later, the records up to its enrolment follow it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "LogPrefix", into = "LogPrefix")]
pub struct Genesis {
    pub(crate) prefix: LogPrefix,
    pub(crate) state: LogState,
}

impl Genesis {
    /// Returns the roster after the last record.
    pub fn get_roster(&self) -> Roster {
        Roster::clone(&self.state.roster)
    }

    /// Returns the slot of the last record.
    pub fn get_version(&self) -> RosterVersion {
        self.state.roster.version
    }

    /// Returns the hash of the first record, which every later record depends on.
    pub fn compute_first_hash(&self) -> RecordHash {
        self.prefix.first.record.compute_hash()
    }

    /// Verifies and appends the next record of the log.
    pub fn append_record(&mut self, record: Arc<CertifiedRecord>, verifier: &dyn Signer) -> Result<(), RosterError> {
        self.state.verify_record(&record, verifier)?;
        self.state.apply_record(record.clone())?;
        self.prefix.later_records.push(record);
        Ok(())
    }

    /// Returns the slot of the newest rotation if it is abridged.
    pub(crate) fn find_incomplete_rotation(&self) -> Option<RosterVersion> {
        let is_rotation = |record: &&Arc<CertifiedRecord>| {
            RosterChange::from_record(record).ok().flatten().is_some_and(|change| change.get_rotation().is_some())
        };
        let newest = self.prefix.later_records.iter().rev().find(is_rotation)?;
        is_abridged(newest).then_some(newest.slot)
    }

    /// Gives the abridged record in the slot of `whole` its grants. It ignores any other record.
    pub(crate) fn complete_rotation(&mut self, whole: &CertifiedRecord) {
        if let Some(stored) = self.prefix.later_records.iter_mut().rfind(|record| record.slot == whole.slot)
            && let Some(record) = restore_grants(stored, whole)
        {
            *stored = record.into();
        }
    }
}

impl TryFrom<LogPrefix> for Genesis {
    type Error = RosterError;

    fn try_from(prefix: LogPrefix) -> Result<Self, RosterError> {
        let (mut state, _) = prefix.first.decode_state()?;
        for record in &prefix.later_records {
            state.apply_record(record.clone())?;
        }
        Ok(Self { prefix, state })
    }
}

impl From<Genesis> for LogPrefix {
    fn from(genesis: Genesis) -> Self {
        genesis.prefix
    }
}

/// Founds a drive: draws its ID and first key, grants the key to each peer and assigns the shards.
pub fn create_genesis(
    spec: &DriveSpec,
    founder: &dyn Signer,
    fill_random: &mut dyn FnMut(&mut [u8]),
) -> Result<Genesis, RosterError> {
    let (mut drive_id, mut key_bytes) = (DriveId([0; 16]), [0; 32]);
    fill_random(&mut drive_id.0);
    fill_random(&mut key_bytes);
    let drive_key = SecretKey::from_bytes(key_bytes);
    let roster = build_first_roster(spec, drive_id)?;
    let grants: Vec<Grant> = roster
        .peers
        .iter()
        .map(|peer| Grant::seal(drive_id, 1, &drive_key, &peer.grant_key))
        .collect::<Result<_, _>>()?;
    let data = Bytes::from(encode(&(&roster, grants)));
    let record = Record {
        log: LogId::Roster,
        slot: 1,
        previous_hash: RecordHash::EMPTY_LOG,
        kind: create_first_kind(&data),
        entry: None,
        lease_epoch: 0,
        lease: None,
        expiry: None,
        link: Default::default(),
        prerequisites: Vec::new(),
        roster_version: 1,
        key_version: 1,
        request_id: RequestId(drive_id.0),
        writer: PeerId(0),
    };
    let record = Arc::new(CertifiedRecord {
        signed: record.sign(drive_id, founder),
        ballot: Ballot::default(),
        votes: Vec::new(),
    });
    let state = LogState::new(roster, record.clone());
    Ok(Genesis { prefix: LogPrefix { first: FirstRecord { record, data }, later_records: Vec::new() }, state })
}

fn build_first_roster(spec: &DriveSpec, drive_id: DriveId) -> Result<Roster, RosterError> {
    spec.validate_settings()?;
    let create_shard = |acceptors| Shard {
        generations: vec![AcceptorSet { acceptors, boot_ids: Vec::new() }],
        complete_generation: 0,
    };
    let mut roster = Roster {
        drive_id,
        drive_name: spec.name.clone(),
        version: 1,
        key_version: 1,
        chunk_size: spec.chunk_size,
        retention_seconds: spec.retention_seconds,
        repair_delay_seconds: spec.repair_delay_seconds,
        members: Vec::new(),
        peers: Vec::new(),
        sites: Vec::new(),
        shards: Vec::new(),
        roster_shard: create_shard(Vec::new()),
        locked_out_members: BTreeSet::new(),
        feature_level: 0,
        reclassified_sites: BTreeSet::new(),
        attesters: Default::default(),
        recovery_versions: Vec::new(),
        lossy_recovery_versions: Vec::new(),
        recovered_key_version: 0,
        shard_recovery_key_versions: Default::default(),
        purged_versions: Default::default(),
        capacities: Default::default(),
        merge_generations: BTreeSet::new(),
        epochs: Default::default(),
        checkpoints: Default::default(),
        volumes: Default::default(),
        access: Default::default(),
        record_ids: Vec::new(),
    };
    for (index, peer) in spec.peers.iter().enumerate() {
        peer.validate(&roster)?;
        peer.add_to(&mut roster, if index == 0 { Role::Admin } else { Role::Writer });
    }
    for (name, role) in &spec.roles {
        let member = find_member(&roster, name)
            .ok_or_else(|| RosterError::Invalid(format!("member {name:?} has a role but no peer")))?;
        require!(
            member.0 > 0 || *role == Role::Admin,
            Invalid,
            "member {name:?} owns the first peer and must be an admin"
        );
        roster.members[member.0 as usize].roles = vec![(1, Some(*role))];
    }
    let assign_shard = |roster: &Roster, shard| create_shard(select_acceptors(roster, shard, |_| true));
    roster.shards = (0..spec.shard_count).map(|index| assign_shard(&roster, ShardId(index))).collect();
    roster.roster_shard = assign_shard(&roster, ShardId::ROSTER);
    Ok(roster)
}
