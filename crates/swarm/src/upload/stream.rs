//! A streamed upload: each object leaves the writer once, and failed holders are replaced on the way.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use event_listener::Event;
use meshdrive_content::ContentError;
use meshdrive_core::content::{REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::environment::{MonotonicTime, wait_until};
use meshdrive_core::ids::{ObjectId, PeerId};
use parking_lot::Mutex;

use super::{RETRY_INTERVAL, UploadOptions};
use crate::messages::{StoreFailure, UploadId};
use crate::monitor::Tolerance;
use crate::policy::is_long_transfer;
use crate::policy::placement::{Placement, Planner};
use crate::policy::window::Window;
use crate::service::Swarm;

/// The most unacknowledged bytes of one upload.
const MAX_WINDOW_BYTES: u64 = 24 << 20;

pub struct StreamState {
    /// Always valid: a failed server stays until it has a replacement.
    pub placement: Placement,
    /// Chunks that have reached their holders and are not announced yet. `None` if the upload is not announced.
    pub unannounced_ids: Option<Vec<ObjectId>>,
    pub is_closed: bool,
    failed_servers: BTreeSet<PeerId>,
    window: Window,
    /// When an object last reached its holders.
    last_success_time: MonotonicTime,
    error: Option<ContentError>,
}

/// The state that an upload shares with its sending tasks.
pub struct UploadStream {
    pub swarm: Arc<Swarm>,
    pub options: UploadOptions,
    pub id: UploadId,
    pub state: Mutex<StreamState>,
    is_striped: bool,
    changes: Event,
}

impl UploadStream {
    /// Chooses the holders. Fails if the drive has too few servers.
    pub fn start(swarm: &Arc<Swarm>, options: &UploadOptions) -> Result<Arc<Self>, ContentError> {
        let topology = swarm.get_topology();
        let is_long = options.length.map(|length| is_long_transfer(length, topology.roster.chunk_size));
        let mut placement = Placement::from_holders(options.base.iter().flat_map(|base| &base.holders));
        let is_striped = placement.is_striped() || is_long.unwrap_or(options.base.is_none());
        if is_striped && !placement.is_striped() {
            placement = Placement::default();
        }
        let is_announced = is_long != Some(false);
        let state = StreamState {
            placement: complete_placement(swarm, options, placement, is_striped, &BTreeSet::new())?,
            unannounced_ids: is_announced.then(Vec::new),
            is_closed: false,
            failed_servers: BTreeSet::new(),
            window: Window::new(&topology, MAX_WINDOW_BYTES),
            last_success_time: MonotonicTime::ZERO,
            error: None,
        };
        let stream = Arc::new(Self {
            swarm: swarm.clone(),
            options: options.clone(),
            id: swarm.environment.draw_u64(),
            state: Mutex::new(state),
            is_striped,
            changes: Event::new(),
        });
        if is_announced {
            swarm.environment.spawn(stream.clone().announce_chunks());
        }
        Ok(stream)
    }

    /// Starts to send `object`.
    pub fn send_object(self: &Arc<Self>, object: TreeRoot, bytes: Bytes) {
        let (stream, length) = (self.clone(), bytes.len() as u64);
        self.state.lock().window.record_start(length);
        self.swarm.environment.spawn(async move {
            let result = stream.replicate_object(object.id, bytes).await;
            let (mut state, now) = (stream.state.lock(), stream.swarm.environment.get_time());
            state.window.record_completion(length, now);
            if result.is_ok() {
                state.last_success_time = now;
            }
            match (result, &mut state.unannounced_ids) {
                (Err(error), _) => state.error = Some(error),
                (Ok(()), Some(ids)) if object.height == 0 => ids.push(object.id),
                (Ok(()), _) => {}
            }
            stream.changes.notify(usize::MAX);
        });
    }

    /// Waits until the window admits another object.
    pub async fn wait_for_capacity(&self) -> Result<(), ContentError> {
        self.wait_for_window(Window::has_capacity).await
    }

    /// Waits until every object has reached its holders, and returns them.
    pub async fn flush(&self) -> Result<Placement, ContentError> {
        self.wait_for_window(Window::is_idle).await?;
        Ok(self.state.lock().placement.clone())
    }

    /// Ends retries and announcements.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
    }

    async fn wait_for_window(&self, is_ready: fn(&Window) -> bool) -> Result<(), ContentError> {
        wait_until(&self.changes, || {
            let state = self.state.lock();
            state.error.clone().map(Err).or_else(|| is_ready(&state.window).then_some(Ok(())))
        })
        .await
    }

    /// Sends an object along its chain. A replacement holder fetches it from the others before it gives its receipt.
    async fn replicate_object(&self, id: ObjectId, bytes: Bytes) -> Result<(), ContentError> {
        let environment = &self.swarm.environment;
        let mut first_failure_time = None;
        loop {
            let mut chain: Vec<_> =
                self.state.lock().placement.iterate_stripe_holders(StripeSet::get_stripe(id)).collect();
            // The object leaves this site once, and passes through no other slow site's uplink.
            let topology = self.swarm.get_topology();
            chain.sort_by_key(|&peer| (!topology.is_local(peer), !topology.is_well_connected(peer)));
            let failures = self.swarm.send_along_chain(self.id, &chain, bytes.clone()).await;
            if failures.is_empty() || self.state.lock().is_closed {
                return Ok(());
            }
            // An attempt may spend longer than the timeout behind other objects, so that time does not count.
            let failure_time = *first_failure_time.get_or_insert(environment.get_time());
            let deadline = failure_time.max(self.state.lock().last_success_time) + self.options.timeout;
            match self.replace_servers(&failures) {
                Ok(()) if failures.len() < chain.len() => return Ok(()),
                Ok(()) if environment.get_time() < deadline => {}
                Ok(()) => return Err(build_unreachable_error()),
                Err(shortage) => {
                    if let Some(error) = failures.into_iter().find_map(|failure| failure.error) {
                        return Err(ContentError::Storage(error));
                    }
                    if environment.get_time() >= deadline {
                        return Err(shortage);
                    }
                    environment.sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    fn replace_servers(&self, failures: &[StoreFailure]) -> Result<(), ContentError> {
        let mut state = self.state.lock();
        let mut placement = state.placement.clone();
        for failure in failures {
            placement.remove_peer(failure.peer);
            state.failed_servers.insert(failure.peer);
        }
        if placement != state.placement {
            let result =
                complete_placement(&self.swarm, &self.options, placement, self.is_striped, &state.failed_servers);
            // With no server left, the next attempt may use those that failed earlier.
            state.placement = result.inspect_err(|_| state.failed_servers.clear())?;
        }
        Ok(())
    }
}

fn build_unreachable_error() -> ContentError {
    ContentError::Unavailable(format!("{REPLICA_COUNT} more servers are needed: none of the chosen holders answers"))
}

fn complete_placement(
    swarm: &Swarm,
    options: &UploadOptions,
    mut placement: Placement,
    is_striped: bool,
    excluded: &BTreeSet<PeerId>,
) -> Result<Placement, ContentError> {
    let topology = swarm.get_topology();
    let get_health = |server| swarm.get_health(server, Tolerance::High);
    let planner = Planner::new(&topology, options.file_key, options.author.or(Some(topology.local_peer)), &get_health);
    planner.remove_ineligible(&mut placement);
    planner.fill_placement(&mut placement, REPLICA_COUNT, is_striped, excluded);
    match planner.count_missing_servers(&placement) {
        0 => Ok(placement),
        _ => Err(ContentError::Unavailable(planner.describe_shortage(&placement))),
    }
}
