//! Admits a write if its volume's quota has room for it.

use std::time::Duration;

use bytesize::ByteSize;
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::volumes::Volume;

use crate::namespace::quotas::{Growth, QuotaReservation, round_size};
use crate::namespace::writes::WriteOrigin;
use crate::namespace::{PendingWrite, PredictedHead};

/// Between the attempts of a write that fits only if other writes of this peer fail.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl PredictedHead {
    /// Returns the size of the file, or 0.
    pub fn get_size(&self) -> u64 {
        self.file.as_ref().map_or(0, |file| file.manifest.size)
    }

    /// Returns the bytes that the volume gains if the next version has `size` bytes.
    pub fn compute_growth(&self, size: u64) -> u64 {
        round_size(size).saturating_sub(round_size(self.get_size()))
    }
}

impl PendingWrite<'_> {
    /// Returns the volume and its quota, if that limits `growth_bytes` of this write.
    ///
    /// A write that recovers a confirmed save has no limit.
    fn find_quota(&self, growth_bytes: u64) -> Option<(Volume, u64)> {
        let is_limited =
            growth_bytes > 0 && self.origin != WriteOrigin::Recovery && self.options.attributes.original.is_none();
        let roster = is_limited.then(|| self.namespace.roster.get_roster())?;
        let volume = roster.get_directory_volume(self.get_file_key().directory)?;
        volume.quota_bytes.map(|quota_bytes| (volume.clone(), quota_bytes))
    }

    /// Returns whether `growth_bytes` certainly fit the quota, and if so reserves them until this write is dropped. It
    /// replaces the reservation of an earlier attempt, and sends no message.
    pub fn try_reserve_quota(&self, growth_bytes: u64) -> bool {
        let Some((volume, quota_bytes)) = self.find_quota(growth_bytes) else { return true };
        let (namespace, mut reservation) = (self.namespace, self.quota_reservation.lock());
        let (known_bytes, now) = (namespace.metadata_reader.get_known_usage(&volume), namespace.environment.get_time());
        let has_room = |growth: &Growth, added_bytes| {
            let parts = [growth.ended_bytes - growth.reported_bytes, growth.reserved_bytes, added_bytes];
            known_bytes.is_some_and(|bytes| parts.into_iter().fold(bytes, u64::saturating_add) <= quota_bytes)
        };
        // Other peers do not know of a reservation, and may have filled the volume during the upload.
        if reservation.as_ref().is_some_and(|it| it.volume == volume.id && it.byte_count >= growth_bytes)
            && has_room(namespace.own_growth.0.lock().entry(volume.id).or_default().advance_time(now), 0)
        {
            return true;
        }
        *reservation = None;
        let mut volumes = namespace.own_growth.0.lock();
        let growth = volumes.entry(volume.id).or_default().advance_time(now);
        let fits = has_room(growth, growth_bytes);
        if fits {
            growth.reserved_bytes += growth_bytes;
            let (own_growth, environment) = (namespace.own_growth.clone(), namespace.environment.clone());
            *reservation =
                Some(QuotaReservation { own_growth, environment, volume: volume.id, byte_count: growth_bytes });
        }
        fits
    }

    /// Like [`Self::try_reserve_quota`], but asks a server before it fails with [`DriveError::QuotaExceeded`].
    pub async fn reserve_quota(&self, growth_bytes: u64) -> DriveResult<()> {
        match self.try_reserve_quota(growth_bytes) {
            true => Ok(()),
            false => Box::pin(self.reserve_after_fetch(growth_bytes)).await,
        }
    }

    async fn reserve_after_fetch(&self, growth_bytes: u64) -> DriveResult<()> {
        let (environment, reader) = (&self.namespace.environment, &self.namespace.metadata_reader);
        let (own_growth, deadline) =
            (&self.namespace.own_growth.0, environment.get_time().saturating_add(self.options.timeout / 2));
        while let Some((volume, _)) = self.find_quota(growth_bytes) {
            let ended_bytes = own_growth.lock().entry(volume.id).or_default().ended_bytes;
            let used_bytes = reader.fetch_usage(Some(volume.id)).await.get(&volume.id).copied();
            if used_bytes.is_some() {
                own_growth
                    .lock()
                    .entry(volume.id)
                    .and_modify(|it| it.reported_bytes = it.reported_bytes.max(ended_bytes));
            }
            // The fetch may have brought another quota.
            let quota = self.find_quota(growth_bytes).filter(|_| !self.try_reserve_quota(growth_bytes));
            let Some((Volume { name, .. }, quota_bytes)) = quota else { break };
            let is_late = environment.get_time() >= deadline;
            // Other writes that last so long are uploads, which will probably be saved.
            let add_reserved = |bytes: u64| bytes.saturating_add(own_growth.lock()[&volume.id].reserved_bytes);
            match if is_late { reader.get_known_usage(&volume).map(add_reserved) } else { used_bytes } {
                Some(used_bytes) if used_bytes.saturating_add(growth_bytes) > quota_bytes => {
                    let [quota, used, growth] = [quota_bytes, used_bytes, growth_bytes].map(ByteSize);
                    return Err(DriveError::QuotaExceeded(format!(
                        "the volume {name:?} uses {used} of its quota of {quota}, and this write needs {growth} more; \
                         delete files there, or ask an admin to raise the quota"
                    )));
                }
                // Nothing shows that the volume is full.
                _ if is_late => break,
                _ => environment.sleep(RETRY_INTERVAL).await,
            }
        }
        Ok(())
    }
}
