//! Ends memberships at their expiry. That is a removal which an acceptor of the roster commits.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::interface::{ChangeOptions, DriveResult};
use meshdrive_core::roster::Roster;
use meshdrive_roster::{AccessChange, Removal, RosterChange};

use crate::membership::access::resolve_member;
use crate::membership::service::{BACKGROUND_TIMEOUT, Membership};

/// The mean pause between an acceptor's attempts, once its own clock has passed an expiry.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the delay after a step of the wall clock.
const MAX_SLEEP_SECONDS: u64 = 60;

impl Membership {
    /// Sets or clears the end of the membership of `member`, in seconds since 1970.
    pub async fn set_member_expiry(
        &self,
        member: &str,
        expires_at: Option<i64>,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<()> {
        let build_change = |roster: &Roster| {
            let member = resolve_member(roster, member)?;
            let is_needed = roster.access.expiry_times.get(&member) != expires_at.as_ref();
            Ok(is_needed.then_some(AccessChange::SetExpiry(member, expires_at)))
        };
        self.commit_access_change(self.begin_call("expiry", &(member, expires_at), options), build_change).await
    }

    pub(crate) async fn expire_members_continuously(self: Arc<Self>) {
        loop {
            let roster = self.roster.get_roster();
            let change = self.roster.wait_for_version(roster.version + 1);
            let Some(first_time) = roster.access.expiry_times.values().min().filter(|_| self.is_roster_acceptor())
            else {
                change.await;
                continue;
            };
            let now = self.environment.runtime.get_wall_time_ns() / 1_000_000_000;
            if now < *first_time {
                let delay = Duration::from_secs(first_time.abs_diff(now).min(MAX_SLEEP_SECONDS));
                _ = self.environment.run_with_timeout(delay, change).await;
                continue;
            }
            self.environment.sleep(self.environment.generate_jitter(ATTEMPT_INTERVAL)).await;
            if let Err(error) = self.remove_expired_members().await {
                tracing::warn!(%error, "cannot remove the members that have expired");
            }
        }
    }

    /// The clocks of a quorum decide, so a wrong one removes nobody.
    async fn remove_expired_members(&self) -> DriveResult<()> {
        let now = self.read_wall_time(BACKGROUND_TIMEOUT).await?.earliest;
        let select_removal = |roster: &Roster| {
            let expired = roster.access.expiry_times.iter().filter(|(_, expires_at)| **expires_at <= now);
            Removal { members: expired.map(|(&member, _)| member).collect(), peers: Vec::new() }
        };
        if select_removal(&self.roster.get_roster()).is_empty() {
            return Ok(());
        }
        let build_change = |roster: &Roster| {
            let removal = select_removal(roster);
            let rotation = (!removal.is_empty()).then(|| self.create_rotation(roster, &removal)).transpose()?;
            Ok(rotation.map(|rotation| RosterChange::Remove(removal, rotation)))
        };
        self.commit_change(BACKGROUND_TIMEOUT, build_change).await.map(drop)
    }
}
