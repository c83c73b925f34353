//! Passes the records that this server receives for its site to the site's other servers, once each.

use std::sync::Arc;
use std::time::Duration;

use hashlink::LruCache;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{Ballot, Slot};
use meshdrive_core::record::LogId;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::{MAX_QUEUED_RECORDS, collect_batch};
use crate::gossip::context::Context;
use crate::gossip::messages::{Announce, Forwarding};

/// The sustained rate is one message in this time, with all records that have arrived meanwhile.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// No record waits until a burst has exceeded the sustained rate by this much time.
const MAX_BURST: Duration = Duration::from_millis(200);
/// At most one message in this time requests replies, whose absence makes a server suspect.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct SiteForwarder {
    queue: mpsc::Sender<Arc<CertifiedRecord>>,
    /// The recent records that a server of this site has forwarded. The ballot tells the epochs of a slot apart.
    forwarded_records: Mutex<LruCache<(LogId, Slot, Ballot), ()>>,
}

impl SiteForwarder {
    pub fn start(context: &Arc<Context>) -> Self {
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_RECORDS);
        context.environment.spawn(send_batches(context.clone(), receiver));
        Self { queue, forwarded_records: Mutex::new(LruCache::new(MAX_QUEUED_RECORDS)) }
    }

    /// Records that the whole site has been sent `record`. Returns `false` if that was known.
    pub fn mark_forwarded(&self, record: &CertifiedRecord) -> bool {
        self.forwarded_records.lock().insert((record.log, record.slot, record.ballot), ()).is_none()
    }

    /// Queues the verified `record` for the site's other servers.
    pub fn forward_record(&self, record: Arc<CertifiedRecord>) {
        drop(self.queue.try_send(record));
    }
}

async fn send_batches(context: Arc<Context>, mut receiver: mpsc::Receiver<Arc<CertifiedRecord>>) {
    let Context { environment, liveness, .. } = &*context;
    let (mut idle_time, mut probe_time) = (MonotonicTime::ZERO, MonotonicTime::ZERO);
    while let Some(first_record) = receiver.recv().await {
        let delay = environment.get_remaining_time(idle_time).saturating_sub(MAX_BURST);
        if !delay.is_zero() {
            environment.sleep(delay).await;
        }
        let (now, topology) = (environment.get_time(), liveness.get_topology());
        idle_time = idle_time.max(now) + BATCH_INTERVAL;
        let announcement =
            Announce { records: collect_batch(first_record, &mut receiver), forwarding: Forwarding::None };
        // A report goes to every server, which would load the uplink of a slow site.
        if now >= probe_time && topology.is_home_well_connected {
            probe_time = now + PROBE_INTERVAL;
            liveness.call_home_servers(&announcement);
        } else {
            environment.notify(topology.home_servers.iter().copied(), &announcement);
        }
    }
}
