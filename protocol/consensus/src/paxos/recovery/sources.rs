//! Moves a transfer to other sources when one of its own stops answering, long before its requests time out.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;

use super::Recovery;
use super::transfer::Source;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::client::batcher::BATCH_TIMEOUT;
use crate::paxos::messages::{KnownIncarnations, Rejection};
use crate::paxos::quorum::Group;

/// How often a transfer checks its sources. Most end before the first check.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Added to two round trips before a source that has not answered its probe counts as silent.
const PROBE_MARGIN: Duration = Duration::from_millis(50);
/// The pauses after searches that found no other sources. On a slow link, more searches would displace the transfer.
const SEARCH_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), BATCH_TIMEOUT);

/// For each server, when its last probe left and whether it has answered. The transfers of all shards share the probes.
pub(super) type Probes = Arc<Mutex<BTreeMap<PeerId, (MonotonicTime, bool)>>>;

impl Recovery {
    /// Merges the state of the acceptors of `group` that `find_sources` returns, and returns them.
    pub(super) async fn merge_found_sources<F: Future<Output = Result<Vec<Source>, Rejection>>>(
        &self,
        group: &Group,
        is_handover: bool,
        find_sources: impl Fn() -> F,
    ) -> Result<Arc<[Source]>, Rejection> {
        self.run_transfer(find_sources, |sources| async move { self.merge_sources(group, &sources, is_handover).await })
            .await
    }

    /// Runs `transfer` on the result of `find_sources`, and returns the sources with which it has succeeded.
    ///
    /// It is cancelled only once other sources have answered in place of a silent one. What it has stored stays.
    pub(super) async fn run_transfer<F, T>(
        &self,
        find_sources: impl Fn() -> F,
        transfer: impl Fn(Arc<[Source]>) -> T,
    ) -> Result<Arc<[Source]>, Rejection>
    where
        F: Future<Output = Result<Vec<Source>, Rejection>>,
        T: Future<Output = Result<(), Rejection>>,
    {
        let mut sources: Arc<[Source]> = find_sources().await?.into();
        loop {
            let replacement = Box::pin(self.wait_for_other_sources(sources.clone(), &find_sources));
            match select(pin!(transfer(sources.clone())), replacement).await {
                Either::Left((result, _)) => return result.map(|()| sources),
                Either::Right((other_sources, _)) => sources = other_sources.into(),
            }
        }
    }

    /// Returns a result of `find_sources` that lacks one of `sources`, after that has been silent.
    async fn wait_for_other_sources<F: Future<Output = Result<Vec<Source>, Rejection>>>(
        &self,
        sources: Arc<[Source]>,
        find_sources: &impl Fn() -> F,
    ) -> Vec<Source> {
        let (mut backoff, mut silent_source) = (SEARCH_BACKOFF, None);
        loop {
            self.environment.sleep(CHECK_INTERVAL).await;
            // A source that restarts answers probes again, but has lost the transfer's requests.
            silent_source = silent_source.or_else(|| sources.iter().find(|source| self.is_silent(source.acceptor)));
            let Some(&Source { acceptor, incarnation, .. }) = silent_source else { continue };
            if let Ok(other_sources) = find_sources().await {
                if other_sources.iter().all(|other| (other.acceptor, other.incarnation) != (acceptor, incarnation)) {
                    return other_sources;
                }
                silent_source = None;
            }
            self.environment.sleep(backoff.take_delay()).await;
        }
    }

    /// Returns whether the last probe of `server` is overdue, and sends the next one if that is due.
    fn is_silent(&self, server: PeerId) -> bool {
        let (now, mut probes) = (self.environment.get_time(), self.probes.lock());
        match probes.get(&server) {
            _ if server == self.environment.peer_id => false,
            Some(&(time, false)) if now < time + STEP_TIMEOUT => {
                now >= time + self.client.estimate_round_trip(server) * 2 + PROBE_MARGIN
            }
            Some(&(time, true)) if now < time + CHECK_INTERVAL => false,
            _ => {
                probes.insert(server, (now, false));
                // The receiver answers an empty list without reading its disk.
                let reply = self.environment.call(server, &KnownIncarnations(Vec::new()), STEP_TIMEOUT);
                let probes = self.probes.clone();
                self.environment.spawn(async move {
                    if reply.await.is_ok() {
                        probes.lock().insert(server, (now, true));
                    }
                });
                false
            }
        }
    }
}
