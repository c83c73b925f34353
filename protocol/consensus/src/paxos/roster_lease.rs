//! The roster lease: until when no removal that supersedes this peer's key version can have returned.
//!
//! A server gets it from a quorum of the roster's acceptors, and a laptop from 2 servers.

use std::collections::BTreeMap;
use std::time::Duration;

use event_listener::{Event, EventListener};
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::ids::{KeyVersion, PeerId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How long after its start a server's round confirms a key version.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(8);
/// How long a peer has a rotation's record before it reports that rotation. The margin covers clock rates that are 3% off.
pub const ROTATION_DELAY: Duration = LEASE_DURATION.saturating_add(Duration::from_secs(1));
const _: () = assert!(ROTATION_DELAY.as_millis() * 97 > LEASE_DURATION.as_millis() * 103);
/// A server holds a poll for up to 3 s, and its lease may begin at the end of that time.
const MAX_OFFER_DURATION: Duration = Duration::from_secs(11);
/// One server that misreports its lease must not be able to extend a laptop's.
const REQUIRED_OFFER_COUNT: usize = 2;

/// A reading of both clocks. The monotonic one may stop while a virtual machine is paused, and the wall clock may be set back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockReading {
    time: MonotonicTime,
    wall_time_ns: i64,
}

impl ClockReading {
    fn add_duration(self, duration: Duration) -> Self {
        let wall_time_ns = self.wall_time_ns.saturating_add(duration.as_nanos() as i64);
        Self { time: self.time + duration, wall_time_ns }
    }

    /// Returns the time from `self` to `end` on the clock that shows less, or zero.
    fn get_duration_until(self, end: Self) -> Duration {
        let wall_duration_ns = end.wall_time_ns.saturating_sub(self.wall_time_ns).max(0);
        end.time.saturating_sub(self.time).min(Duration::from_nanos(wall_duration_ns as u64))
    }
}

/// A server's lease, as it reports it in a reply to a laptop.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaseOffer {
    key_version: KeyVersion,
    /// The time from the request's arrival to the end of the lease.
    duration: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Grant {
    key_version: KeyVersion,
    expiry: ClockReading,
}

/// Lets a writer send a manifest without first reading the roster of a quorum.
pub struct RosterLease {
    environment: Environment,
    grant: Mutex<Option<Grant>>,
    /// On a laptop, each server's newest offer that has not expired.
    offers: Mutex<BTreeMap<PeerId, Grant>>,
    key_changes: Event,
}

impl RosterLease {
    pub(crate) fn new(environment: Environment) -> Self {
        Self { environment, grant: Mutex::default(), offers: Mutex::default(), key_changes: Event::new() }
    }

    /// Reads the clocks, which must precede the request whose answer extends the lease.
    pub fn read_clocks(&self) -> ClockReading {
        ClockReading { time: self.environment.get_time(), wall_time_ns: self.environment.runtime.get_wall_time_ns() }
    }

    /// Records that no rotation away from `key_version` returns within `duration` after `start`.
    pub fn extend_lease(&self, key_version: KeyVersion, start: ClockReading, duration: Duration) {
        self.store_grant(Grant { key_version, expiry: start.add_duration(duration) });
    }

    fn store_grant(&self, grant: Grant) {
        let previous_key_version = self.get_key_version();
        let mut stored = self.grant.lock();
        *stored = (*stored).max(Some(grant));
        drop(stored);
        if self.get_key_version() != previous_key_version {
            self.key_changes.notify(usize::MAX);
        }
    }

    fn get_remaining_time(&self, grant: &Grant) -> Duration {
        self.read_clocks().get_duration_until(grant.expiry)
    }

    /// Returns the key version of the lease, unless it has expired.
    pub fn get_key_version(&self) -> Option<KeyVersion> {
        let grant = (*self.grant.lock())?;
        (!self.get_remaining_time(&grant).is_zero()).then_some(grant.key_version)
    }

    /// Returns whether the lease is for `key_version` or an earlier one, and has not expired. The rotation away from a
    /// later version is decided after that from the leased one, so it cannot return before the lease ends either.
    pub fn covers_key(&self, key_version: KeyVersion) -> bool {
        self.get_key_version().is_some_and(|leased_version| leased_version <= key_version)
    }

    /// Completes when [`Self::get_key_version`] changes, except by an expiry.
    pub fn watch_key_version(&self) -> EventListener {
        self.key_changes.listen()
    }

    /// Returns this server's lease for the reply to a request that arrived at `arrival_time`.
    pub fn create_offer(&self, arrival_time: MonotonicTime) -> Option<LeaseOffer> {
        let (grant, now) = ((*self.grant.lock())?, self.read_clocks());
        let remaining_time = Some(now.get_duration_until(grant.expiry)).filter(|time| !time.is_zero())?;
        Some(LeaseOffer { key_version: grant.key_version, duration: now.time - arrival_time + remaining_time })
    }

    /// Records the `offer` with which `server` has answered a request that this laptop sent after `start`.
    pub fn add_offer(&self, server: PeerId, offer: LeaseOffer, start: ClockReading) {
        let LeaseOffer { key_version, duration } = offer;
        let mut offers = self.offers.lock();
        offers.retain(|_, grant| !self.get_remaining_time(grant).is_zero());
        offers.insert(server, Grant { key_version, expiry: start.add_duration(duration.min(MAX_OFFER_DURATION)) });
        let mut grants: Vec<Grant> =
            offers.values().copied().filter(|grant| grant.key_version == key_version).collect();
        grants.sort_unstable();
        if let Some(&grant) = grants.iter().nth_back(REQUIRED_OFFER_COUNT - 1) {
            self.store_grant(grant);
        }
    }

    /// Returns how much longer the last offer of `server` covers `key_version`.
    pub fn get_offer_remaining(&self, server: PeerId, key_version: KeyVersion) -> Duration {
        let grant = self.offers.lock().get(&server).copied().filter(|grant| grant.key_version == key_version);
        grant.map_or(Duration::ZERO, |grant| self.get_remaining_time(&grant))
    }
}
