//! Keeps the saves that wait for one shard from filling the [window of saves](super::admission).
//!
//! A shard is *silent* while this peer's saves to it get no answer from a quorum. Its acceptors may well be live, as
//! after a cold start. Such saves cost the servers little, so they give up their permits.

use std::collections::HashMap;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, ShardId};
use parking_lot::Mutex;

use super::Proposer;
use super::admission::{AdmissionError, SavePermit};

/// Far above the queueing delay that the window aims at, and above a round trip over two geostationary links.
const MAX_SILENCE: Duration = Duration::from_millis(1500);
/// Further saves to a silent shard wait, so that it is not overloaded when it returns.
const MAX_SILENT_SAVE_COUNT: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

struct ShardSaves {
    count: usize,
    /// When the first of them was admitted, or a quorum last answered.
    answer_time: MonotonicTime,
}

/// The admitted saves of each shard that has any.
#[derive(Default)]
pub(super) struct SilentShards(Mutex<HashMap<ShardId, ShardSaves>>);

impl SilentShards {
    pub(super) fn record_answer(&self, shard: ShardId, now: MonotonicTime) {
        self.0.lock().entry(shard).and_modify(|saves| saves.answer_time = now);
    }

    /// Returns the number of admitted saves to `shard` if it is silent.
    fn count_silent_saves(&self, shard: ShardId, now: MonotonicTime) -> Option<usize> {
        self.0.lock().get(&shard).filter(|saves| now >= saves.answer_time + MAX_SILENCE).map(|saves| saves.count)
    }
}

/// Counts one save toward its shard until it is dropped.
struct ShardEntry<'a>(&'a SilentShards, ShardId);

impl Drop for ShardEntry<'_> {
    fn drop(&mut self) {
        let mut shards = self.0.0.lock();
        shards.entry(self.1).and_modify(|saves| saves.count -= 1);
        shards.retain(|_, saves| saves.count > 0);
    }
}

/// The right of one small save to load the servers.
pub struct SaveAdmission<'a> {
    proposer: &'a Proposer,
    shard: ShardId,
    permit: Mutex<Option<SavePermit<'a>>>,
    entry: Mutex<Option<ShardEntry<'a>>>,
}

impl Proposer {
    /// Waits until the servers have capacity for another small save of this peer to `directory`.
    ///
    /// `save_count` is the number of this peer's saves in progress, in any stage.
    /// `timeout` is the longest wait during which no other save succeeds, or the directory's shard is silent.
    pub async fn admit_save(
        &self,
        directory: DirectoryId,
        save_count: usize,
        timeout: Duration,
    ) -> Result<SaveAdmission<'_>, AdmissionError> {
        let shard = self.roster.get_roster().get_directory_shard(directory);
        let (environment, mut silence_deadline) = (&self.environment, None);
        let permit = loop {
            let now = environment.get_time();
            match self.silent_shards.count_silent_saves(shard, now) {
                Some(..MAX_SILENT_SAVE_COUNT) => break None,
                Some(_) if now >= *silence_deadline.get_or_insert(now.saturating_add(timeout)) => {
                    return Err(AdmissionError::SilentShard(shard, timeout));
                }
                Some(_) => environment.sleep(POLL_INTERVAL).await,
                None => {
                    let admission = pin!(self.save_window.admit_save(environment, directory, save_count, timeout));
                    if let Either::Left((permit, _)) = select(admission, pin!(self.wait_for_silence(shard))).await {
                        break Some(permit?);
                    }
                }
            }
        };
        let answer_time = environment.get_time();
        self.silent_shards.0.lock().entry(shard).or_insert(ShardSaves { count: 0, answer_time }).count += 1;
        let entry = Some(ShardEntry(&self.silent_shards, shard));
        Ok(SaveAdmission { proposer: self, shard, permit: permit.into(), entry: entry.into() })
    }

    async fn wait_for_silence(&self, shard: ShardId) {
        while self.silent_shards.count_silent_saves(shard, self.environment.get_time()).is_none() {
            let answer_time = self.silent_shards.0.lock().get(&shard).map(|saves| saves.answer_time);
            let delay = answer_time.map_or(MAX_SILENCE, |time| self.environment.get_remaining_time(time + MAX_SILENCE));
            self.environment.sleep(delay).await;
        }
    }
}

impl SaveAdmission<'_> {
    /// Runs `save`, from its upload to its commit.
    pub async fn run_save<T, E>(&self, save: impl Future<Output = Result<T, E>> + Unpin) -> Result<T, E> {
        let window = &self.proposer.save_window;
        let result = match select(save, pin!(self.proposer.wait_for_silence(self.shard))).await {
            Either::Left((result, _)) => result,
            Either::Right(((), save)) => {
                if self.permit.lock().take().is_some() {
                    window.record_release();
                }
                save.await
            }
        };
        // Only the saves that stay in the window show whether its queue grows for lack of the servers' capacity.
        result.inspect(|_| if self.permit.lock().is_some() { window.record_success() } else { window.record_release() })
    }

    /// Takes the save out of the window, because the uplink paces it instead.
    pub fn leave_window(&self) {
        drop((self.permit.lock().take(), self.entry.lock().take()));
        self.proposer.save_window.record_release();
    }
}
