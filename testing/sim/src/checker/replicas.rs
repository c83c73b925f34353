//! Checks where content is stored. It reads the synced rows and bytes of the disks, and asks no peer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use meshdrive_blocks::transfer::ReplicaReference;
use meshdrive_core::chunk_store::Retention;
use meshdrive_core::codec::decode;
use meshdrive_core::content::{Content, Holder, REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::content_tree::list_children;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::Table;
use meshdrive_core::ids::{BootId, FileKey, KeyVersion, ObjectId, PeerId, Signature, Version, VolumeId};
use meshdrive_core::record::{LogId, SignedRecord};
use meshdrive_core::roster::{PeerKind, Roster};
use meshdrive_core::volumes::Volume;
use meshdrive_store::PackStore;

use super::{CheckResult, Model, Violation, ensure};
use crate::packs::SimulatedPacks;
use crate::plan::MAX_CLOCK_RATE;

/// The replica references that passes visit, and the archived ones.
const REFERENCE_TABLES: [Table; 2] = [Table(60), Table(62)];
const DELTAS: Table = Table(61);
const RELEASED_SHARES: Table = Table(160);

/// The pack, offset, length and retention bits of an object.
type Location = (u64, usize, usize, u8);

#[derive(Default)]
pub struct Replicas {
    packs: BTreeMap<PeerId, SimulatedPacks>,
    /// The runs of each peer since it last lost its disk, in order. Their receipts and votes still bind it.
    boot_ids: BTreeMap<PeerId, Vec<BootId>>,
    /// By the writer's signature: the acceptors whose votes for a record are their receipts.
    voters: BTreeMap<Signature, Vec<Holder>>,
    /// The signature of the record that added each version.
    signatures: BTreeMap<(FileKey, Version), Signature>,
    /// When each version took effect.
    start_times: BTreeMap<(FileKey, Version), Duration>,
    /// The key of the versions that refer to each object.
    object_keys: BTreeMap<ObjectId, (Option<VolumeId>, KeyVersion)>,
    /// The newest expired version of each file.
    expired_versions: BTreeMap<FileKey, Version>,
    /// The decisions of expiries that have not been compared with the retention period yet, with their times.
    unchecked_expiries: Vec<(FileKey, Version, Duration)>,
}

/// Counts the distinct `copies` of the stripe that has the fewest.
pub fn count_copies<T: Ord>(copies: &[(T, StripeSet)]) -> usize {
    let count_stripe = |stripe| {
        copies
            .iter()
            .filter(|(_, stripes)| stripes.contains(stripe))
            .map(|(owner, _)| owner)
            .collect::<BTreeSet<_>>()
            .len()
    };
    let is_striped = copies.iter().any(|(_, stripes)| ![StripeSet::ALL, StripeSet(0)].contains(stripes));
    (0..if is_striped { StripeSet::STRIPE_COUNT } else { 1 }).map(count_stripe).min().unwrap_or(0)
}

fn encode_reference_key(file_key: FileKey, root: TreeRoot) -> Vec<u8> {
    [&file_key.to_bytes()[..], &root.id.0, &[root.height]].concat()
}

impl Replicas {
    pub fn forget_disk(&mut self, peer: PeerId) {
        self.boot_ids.remove(&peer);
    }

    pub fn add_record(&mut self, file_key: FileKey, record: &SignedRecord) {
        let versions = record.list_new_entries().into_iter().map(|entry| (file_key, entry.version));
        self.signatures.extend(versions.map(|version| (version, record.signature)));
    }

    pub fn add_version(&mut self, file_key: FileKey, version: Version, time: Duration) {
        self.start_times.insert((file_key, version), time);
    }
}

impl Model {
    pub fn get_packs(&mut self, peer: PeerId) -> SimulatedPacks {
        self.replicas.packs.entry(peer).or_default().clone()
    }

    pub fn add_boot(&mut self, peer: PeerId, boot_id: BootId) {
        self.replicas.boot_ids.entry(peer).or_default().push(boot_id);
    }

    /// Returns the children of `object`, if `peer` would have it with `retention` after a power loss.
    fn read_children(&self, peer: PeerId, object: TreeRoot, retention: Retention) -> Option<Vec<TreeRoot>> {
        let row = self.world.get_durable_value(peer, PackStore::LOCATION_TABLE, &object.id.0)?;
        let (pack, offset, length, retention_mask): Location = decode(&row).expect("the row is a location");
        let packs = self.replicas.packs.get(&peer).filter(|_| retention_mask & retention as u8 != 0)?;
        let list_page = |bytes: &[u8]| if object.height > 0 { list_children(bytes).ok() } else { Some(Vec::new()) };
        packs.read_durable(pack, offset..offset + length, list_page)?
    }

    /// Returns the stripes of `root` that `peer` would have with `retention` after a power loss.
    fn find_retained_stripes(&self, peer: PeerId, root: TreeRoot, retention: Retention) -> StripeSet {
        let (mut stripes, mut stack) = (StripeSet::ALL, vec![root]);
        while let Some(object) = stack.pop() {
            match self.read_children(peer, object, retention) {
                Some(children) => stack.extend(children),
                None if object.height > 0 => return StripeSet(0),
                None => stripes.0 &= !(1 << StripeSet::get_stripe(object.id)),
            }
        }
        stripes
    }

    fn find_reference_row(&self, peer: PeerId, key: &[u8]) -> Option<Bytes> {
        REFERENCE_TABLES.into_iter().find_map(|table| self.world.get_durable_value(peer, table, key))
    }

    /// Returns the stripes of `root` that `peer` would have as replicas, under a replica reference for `file_key`,
    /// after a power loss.
    pub fn find_held_stripes(&self, peer: PeerId, file_key: FileKey, root: TreeRoot) -> StripeSet {
        let Some(row) = self.find_reference_row(peer, &encode_reference_key(file_key, root)) else {
            return StripeSet(0);
        };
        let reference: ReplicaReference = decode(&row).expect("the row is a hold");
        StripeSet(reference.stripes.0 & self.find_retained_stripes(peer, root, Retention::Replica).0)
    }

    /// Returns whether `peer` has released its share of `root` as a surplus, and still has a replica reference.
    pub fn has_released(&self, peer: PeerId, file_key: FileKey, root: TreeRoot) -> bool {
        let key = encode_reference_key(file_key, root);
        self.world.get_durable_value(peer, RELEASED_SHARES, &key).and(self.find_reference_row(peer, &key)).is_some()
    }

    /// Returns whether `peer` has released its share of `root`, and 3 servers have the tree or have lost their disks.
    fn has_released_surplus(&self, peer: PeerId, file_key: FileKey, root: TreeRoot) -> bool {
        let find_stripes = |server| match self.has_lost_disk(server, Duration::ZERO) {
            true => StripeSet::ALL,
            false => self.find_held_stripes(server, file_key, root),
        };
        self.has_released(peer, file_key, root)
            && count_copies(&Vec::from_iter(self.peers.iter().map(|&server| (server, find_stripes(server)))))
                >= REPLICA_COUNT
    }

    /// Returns the objects of the delta of `root` that `peer` has promised to keep.
    fn find_delta(&self, peer: PeerId, file_key: FileKey, root: TreeRoot) -> Option<Vec<ObjectId>> {
        let key = encode_reference_key(file_key, root);
        let row = self.find_reference_row(peer, &key).and(self.world.get_durable_value(peer, DELTAS, &key))?;
        Some(decode(&row).expect("the row lists objects"))
    }

    fn has_replica(&self, peer: PeerId, id: ObjectId) -> bool {
        self.read_children(peer, TreeRoot { id, height: 0 }, Retention::Replica).is_some()
    }

    /// Returns an object of `root` of which no server has a replica.
    fn find_lost_object(&self, root: TreeRoot) -> Option<ObjectId> {
        let children = self.peers.iter().find_map(|&peer| self.read_children(peer, root, Retention::Replica));
        children.map_or(Some(root.id), |children| children.into_iter().find_map(|child| self.find_lost_object(child)))
    }

    /// Checks the objects of `entry`, which takes effect, against those of all earlier versions of any file.
    pub(super) fn check_object_keys(&mut self, file_key: FileKey, entry: &Entry) -> CheckResult {
        let (version, key_version) = (entry.version, self.identify_key(file_key, entry));
        let mut objects = Vec::from_iter(entry.content.iter().map(|content| content.root));
        while let Some(object) = objects.pop() {
            let earlier_key = *self.replicas.object_keys.entry(object.id).or_insert(key_version);
            ensure!(
                earlier_key == key_version,
                ObjectsHaveOneKey,
                "version {version} of {file_key:?} has key {key_version:?}, and object {} of key {earlier_key:?}",
                object.id
            );
            let mut pages = self.peers.iter().filter(|_| object.height > 0);
            objects.extend(
                pages.find_map(|&peer| self.read_children(peer, object, Retention::Replica)).unwrap_or_default(),
            );
        }
        Ok(())
    }

    fn list_references(&self, peer: PeerId) -> impl Iterator<Item = ReplicaReference> {
        REFERENCE_TABLES
            .map(|table| self.world.list_values(peer, table))
            .into_iter()
            .flatten()
            .map(|row| decode(&row).expect("the row is a hold"))
    }

    /// Checks that `acceptor` has synced each tree of `record` for which a vote is the receipt. Returns whether it
    /// holds a whole one.
    fn check_voted_trees(&self, acceptor: PeerId, record: &SignedRecord) -> Result<bool, Violation> {
        let LogId::File(file_key) = record.log else { return Ok(false) };
        let contents = record.list_new_entries().into_iter().flat_map(|entry| &entry.content);
        let contents: Vec<_> = contents.filter(|content| content.is_held_by_voters()).collect();
        for content @ &Content { root, .. } in contents.iter().copied() {
            let has_objects = |ids: Vec<ObjectId>| ids.into_iter().all(|id| self.has_replica(acceptor, id));
            // An empty change has the tree of its predecessor, and so needs no delta.
            let is_known = |entry: &Entry| entry.content.as_ref().is_some_and(|known| known.root == root);
            // A delta is released once its tree has enough holders, which can precede the answer of a slow disk.
            let is_replicated = || {
                let copies = self.peers.iter().map(|&peer| (peer, self.find_held_stripes(peer, file_key, root)));
                self.get_record(record.log, record.slot).is_some()
                    && count_copies(&Vec::from_iter(copies)) >= REPLICA_COUNT
            };
            let has_delta = || {
                self.get_entries(file_key).last().is_some_and(is_known)
                    || self.find_delta(acceptor, file_key, root).is_some_and(has_objects)
                    || is_replicated()
            };
            ensure!(
                content.has_delta() && has_delta()
                    || self.find_held_stripes(acceptor, file_key, root) == StripeSet::ALL
                    || self.has_released_surplus(acceptor, file_key, root),
                VotersHoldContent,
                "peer {acceptor} has a vote in slot {} of {file_key:?} without tree {}",
                record.slot,
                root.id
            );
        }
        Ok(contents.iter().any(|content| !content.has_delta()))
    }

    /// Checks the content of the vote that `voter` sends for `record`.
    pub fn check_voter_content(&mut self, voter: PeerId, record: &SignedRecord) -> CheckResult {
        if self.check_voted_trees(voter, record)? {
            let boot_id = *self.replicas.boot_ids[&voter].last().expect("the voter is running");
            let voters = self.replicas.voters.entry(record.signature).or_default();
            voters.push(Holder { peer: voter, boot_id, stripes: StripeSet::ALL });
        }
        Ok(())
    }

    /// Checks the content of a vote that `acceptor` shows in a promise, and may have got from a catch-up or a handover.
    pub fn check_returned_vote(&self, acceptor: PeerId, record: &SignedRecord) -> CheckResult {
        match self.get_record(record.log, record.slot) {
            Some(_) => Ok(()),
            None => self.check_voted_trees(acceptor, record).map(drop),
        }
    }

    /// Returns whether `holder` lacks a part of `root` although it has kept its disk since the run that it names, and
    /// its copy was no surplus.
    fn breaks_receipt(&self, Holder { peer, boot_id, stripes }: Holder, file_key: FileKey, root: TreeRoot) -> bool {
        self.replicas.boot_ids.get(&peer).is_some_and(|boot_ids| boot_ids.contains(&boot_id))
            && stripes.0 & !self.find_held_stripes(peer, file_key, root).0 != 0
            && !self.has_released_surplus(peer, file_key, root)
    }

    /// Checks the holders with which the visibility filter of `peer` asks for `content`, if that is the file's newest
    /// version.
    pub fn check_counted_holders(&self, peer: PeerId, file_key: FileKey, content: &Content) -> CheckResult {
        let mut contents = self.get_entries(file_key).iter().rev().map(|entry| entry.content.as_ref());
        let newest = contents.next().flatten().filter(|newest| newest.root == content.root);
        // After a move away and back, an expired version has the same root and other holders.
        let is_newest =
            newest.is_some_and(|newest| newest == content || !contents.flatten().any(|earlier| earlier == content));
        for &holder in content.list_tree_holders().iter().filter(|_| is_newest) {
            ensure!(
                !self.breaks_receipt(holder, file_key, content.root),
                CountedHoldersHaveContent,
                "peer {peer} counts {holder:?}, which lacks tree {} of {file_key:?}",
                content.root.id
            );
        }
        Ok(())
    }

    /// Checks the newest versions that the drained `server` holds. `roster` has its removal.
    pub fn check_drain(&self, server: PeerId, roster: &Roster) -> CheckResult {
        for (file_key, root) in self.iterate_newest_trees() {
            let find_stripes = |peer| match self.has_lost_disk(peer, Duration::ZERO) {
                true => StripeSet::ALL,
                false => self.find_held_stripes(peer, file_key, root),
            };
            let others = roster.peers.iter().filter(|peer| peer.id != server && peer.kind == PeerKind::Server);
            let count = count_copies(&others.map(|peer| (&peer.host, find_stripes(peer.id))).collect::<Vec<_>>());
            ensure!(
                count >= REPLICA_COUNT || self.find_held_stripes(server, file_key, root) != StripeSet::ALL,
                DrainsKeepReplicas,
                "peer {server} is removed while tree {} of {file_key:?} is on {count} other hosts",
                root.id
            );
        }
        Ok(())
    }

    /// Handles the decision of `record`, which must not bring an expired version back.
    pub(super) fn add_expiry(&mut self, file_key: FileKey, record: &SignedRecord) -> CheckResult {
        let version = record.get_expired_version();
        let previous = self.replicas.expired_versions.insert(file_key, version).unwrap_or(0);
        ensure!(version >= previous, ExpiryIsDecided, "version {previous} of {file_key:?} is no longer expired");
        if version > previous {
            self.count_event("decided expiries");
            self.replicas.unchecked_expiries.push((file_key, version, self.world.get_time()));
        }
        Ok(())
    }

    /// Returns whether the log of `file_key` has not decided that `version` has expired.
    fn is_needed(&self, file_key: FileKey, version: Version) -> bool {
        self.replicas.expired_versions.get(&file_key).is_none_or(|&expired_version| version > expired_version)
    }

    /// Checks that the versions of `file_key` up to `last_version` may be missing from its history.
    pub fn check_collected(&mut self, roster: &Roster, file_key: FileKey, last_version: Version) -> CheckResult {
        let retention = Duration::from_secs(roster.retention_seconds).div_f64(MAX_CLOCK_RATE);
        let get_root = |entry: &Entry| entry.content.as_ref().map(|content| content.root);
        let (collected, later) = self.get_entries(file_key).split_at(last_version as usize);
        for entry @ &Entry { version, .. } in collected {
            let end_time = self.replicas.start_times.get(&(file_key, version + 1));
            let is_old = end_time.is_some_and(|&end_time| self.world.get_time() >= end_time + retention);
            let has_content = get_root(entry).is_some() && self.is_needed(file_key, version);
            let is_named = !has_content || later.iter().any(|later| get_root(later) == get_root(entry));
            ensure!(
                is_old && is_named && entry.directory_id.is_none(),
                RecordsAreRetained,
                "version {version} of {file_key:?} is collected, and was superseded at {end_time:?}"
            );
        }
        (last_version > 0).then(|| self.count_event("histories with collected versions"));
        Ok(())
    }

    /// Checks that no version has expired early, and that each server still has the others for which it gave a receipt,
    /// unless it lost its disk.
    pub fn check_holders(&mut self, roster: &Roster) -> CheckResult {
        let retention = Duration::from_secs(roster.retention_seconds).div_f64(MAX_CLOCK_RATE);
        for (file_key, version, time) in std::mem::take(&mut self.replicas.unchecked_expiries) {
            let end_time = self.replicas.start_times.get(&(file_key, version + 1));
            ensure!(
                end_time.is_some_and(|&end_time| time >= end_time + retention),
                ExpiryIsDecided,
                "version {version} of {file_key:?} expires at {time:?}, and was superseded at {end_time:?}"
            );
        }
        for (&(file_key, version), signature) in &self.replicas.signatures {
            let entry = self.get_entry(file_key, version).filter(|_| self.is_needed(file_key, version));
            let Some(content @ Content { root, .. }) = entry.and_then(|entry| entry.content.as_ref()) else { continue };
            // No single server is bound to keep all of a version with a delta.
            let is_newest = self.get_entry(file_key, version + 1).is_none();
            let lost_object = (is_newest && content.has_delta()).then(|| self.find_lost_object(*root)).flatten();
            ensure!(
                lost_object.is_none(),
                HoldersKeepContent,
                "version {version} of {file_key:?} has lost {lost_object:?}"
            );
            let voters = self.replicas.voters.get(signature).into_iter().flatten();
            for &holder in content.list_tree_holders().iter().chain(voters) {
                ensure!(
                    !self.breaks_receipt(holder, file_key, *root),
                    HoldersKeepContent,
                    "{holder:?} lacks tree {} of version {version} of {file_key:?}",
                    root.id
                );
            }
        }
        Ok(())
    }

    /// Checks the copies of `entry`, which `writer` reports as saved. Each of `lost_disks` counts as having had one.
    pub(super) fn check_saved_content(
        &self,
        (writer, roster): (PeerId, &Roster),
        lost_disks: impl Fn(PeerId) -> bool,
        file_key: FileKey,
        entry: &Entry,
    ) -> CheckResult {
        let content = entry.content.as_ref().filter(|_| self.is_needed(file_key, entry.version));
        let Some(&Content { root, .. }) = content else { return Ok(()) };
        let find_stripes =
            |peer| if lost_disks(peer) { StripeSet::ALL } else { self.find_held_stripes(peer, file_key, root) };
        // After a retry through another peer of the member, either peer may be regarded as the writer.
        let count_hosts = |excluded: PeerId| {
            let peers = roster.peers.iter().filter(|peer| peer.id != excluded);
            count_copies(&peers.map(|peer| (&peer.host, find_stripes(peer.id))).collect::<Vec<_>>())
        };
        let count = count_hosts(writer).max(count_hosts(entry.author));
        ensure!(
            count >= REPLICA_COUNT,
            SavesAreReplicated,
            "peer {writer} saves version {} of {file_key:?} with its content on {count} hosts",
            entry.version
        );
        Ok(())
    }

    /// Returns whether `servers` have a copy of all content that `peer` holds.
    pub fn has_other_copies(&self, peer: PeerId, servers: &[PeerId]) -> bool {
        self.list_references(peer).all(|ReplicaReference { file_key, root, .. }| {
            let others = servers.iter().filter(|&&server| server != peer);
            let covered = others.fold(0, |stripes, &server| stripes | self.find_held_stripes(server, file_key, root).0);
            let has_delta_copy = |&id: &ObjectId| {
                let has_copy = |&server: &PeerId| {
                    server != peer && self.find_delta(server, file_key, root).is_some() && self.has_replica(server, id)
                };
                !self.has_replica(peer, id) || servers.iter().any(has_copy)
            };
            covered == u64::MAX
                || self.find_held_stripes(peer, file_key, root).0 & !covered == 0
                    && self.find_delta(peer, file_key, root).iter().flatten().all(has_delta_copy)
        })
    }

    fn iterate_newest_trees(&self) -> impl Iterator<Item = (FileKey, TreeRoot)> {
        self.iterate_newest_entries().filter_map(|(file_key, entry)| Some((file_key, entry.content.as_ref()?.root)))
    }

    /// Checks that each newest version is on enough hosts of servers that stay.
    pub fn check_repair(&self, roster: &Roster) -> Result<(), String> {
        self.iterate_newest_trees().try_for_each(|(file_key, root)| {
            let servers = roster.iterate_servers().filter(|server| !server.is_draining);
            let copies = servers.map(|server| (&server.host, self.find_held_stripes(server.id, file_key, root)));
            let count = count_copies(&copies.collect::<Vec<_>>());
            let describe = || format!("tree {} of {file_key:?} is on {count} hosts", root.id);
            (count >= REPLICA_COUNT).then_some(()).ok_or_else(describe)
        })
    }

    /// Checks that each newest version in `volume` is on 3 hosts of its home's site, and on one outside if `needs_other_site`.
    pub fn check_home_copies(&self, roster: &Roster, volume: &Volume, needs_other_site: bool) -> Result<(), String> {
        let servers = roster.iterate_servers().filter(|server| !server.is_draining);
        let (local, remote): (Vec<_>, Vec<_>) =
            servers.partition(|server| volume.home.is_some_and(|it| it.site == server.site));
        let expected = [local.len().min(REPLICA_COUNT), remote.len().min(needs_other_site.into())];
        let mut trees =
            self.iterate_newest_trees().filter(|(file_key, _)| file_key.directory.get_volume_id() == Some(volume.id));
        trees.try_for_each(|(file_key, root)| {
            let counts = [&local, &remote].map(|servers| {
                count_copies(&Vec::from_iter(
                    servers.iter().map(|it| (&it.host, self.find_held_stripes(it.id, file_key, root))),
                ))
            });
            let describe =
                || format!("tree {} of {file_key:?} has {counts:?} copies at its home and elsewhere", root.id);
            (counts[0] >= expected[0] && counts[1] >= expected[1]).then_some(()).ok_or_else(describe)
        })
    }

    /// Checks that the servers hold only the newest versions.
    pub fn check_collection(&self, roster: &Roster) -> Result<(), String> {
        let newest_trees: BTreeSet<_> = self.iterate_newest_trees().collect();
        roster.iterate_servers().try_for_each(|server| {
            let garbage = self
                .list_references(server.id)
                .find(|reference| !newest_trees.contains(&(reference.file_key, reference.root)));
            garbage.map_or(Ok(()), |reference| Err(format!("peer {} never releases {reference:?}", server.id)))
        })
    }

    /// Checks that `peer`, which pins the whole drive, would have each newest version after a power loss.
    pub fn check_pinned_content(&self, peer: PeerId) -> Result<(), String> {
        let is_missing =
            |(_, root): &(FileKey, TreeRoot)| self.find_retained_stripes(peer, *root, Retention::Pin) != StripeSet::ALL;
        let missing = self.iterate_newest_trees().find(is_missing);
        missing.map_or(Ok(()), |(file_key, _)| Err(format!("the pin of peer {peer} lacks {file_key:?}")))
    }
}
