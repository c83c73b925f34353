//! Pushes each record that this peer certifies to the servers, in half a round trip.
//!
//! A well-connected server broadcasts its own records. Any other peer hands them to one such server, so a record
//! leaves a slow site once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::encode;
use meshdrive_core::ids::{PeerId, Slot};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::LogId;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};

use crate::gossip::context::Context;
use crate::gossip::head_hints::{SiteBudgets, send_hints};
use crate::gossip::hedging::HedgeTiming;
use crate::gossip::messages::{Announce, ByteBudget, Forwarding};

/// Most records that wait to be sent, or to be announced by another peer. Anti-entropy delivers any beyond.
const MAX_QUEUED_RECORDS: usize = 8192;
const MAX_CONCURRENT_RELAY_CALLS: usize = 256;
/// A site with at most this many live servers gets a copy for each, which saves the forwarding within the site.
const MAX_DIRECT_COPIES: usize = 4;
/// Copies for a larger site, which its servers forward. Any 2 failed servers leave one.
const FORWARDED_COPIES: usize = 3;
const RELAY_TIMING: HedgeTiming =
    HedgeTiming { service_time: Duration::from_millis(10), timeout: Duration::from_secs(5) };
/// Added for each further record. The relay is busy with the same import, and a second one would broadcast it all again.
const RELAY_TIME_PER_RECORD: Duration = Duration::from_millis(5);
/// An acceptor announces a record itself after 1 to 2 of these intervals without the proposer's announcement.
const LATE_BROADCAST_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Disseminator {
    context: Arc<Context>,
    queue: mpsc::Sender<Arc<CertifiedRecord>>,
    site_budgets: SiteBudgets,
    /// New heads of this server that came neither from an announcement nor from a pull.
    unannounced_slots: Mutex<BTreeMap<LogId, Slot>>,
}

impl Disseminator {
    /// Returns the queue of the records to announce.
    pub fn start(context: &Arc<Context>, is_server: bool) -> mpsc::Sender<Arc<CertifiedRecord>> {
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_RECORDS);
        let disseminator = Arc::new(Self {
            context: context.clone(),
            queue: queue.clone(),
            site_budgets: SiteBudgets::new(),
            unannounced_slots: Mutex::default(),
        });
        context.environment.spawn(disseminator.clone().publish_records(receiver));
        if !is_server {
            return queue;
        }
        context.environment.serve(&disseminator, Self::handle_announcement);
        let weak_disseminator = Arc::downgrade(&disseminator);
        context.heads.add_change_observer(Box::new(move |change| {
            if let Some(disseminator) = weak_disseminator.upgrade().filter(|_| !change.is_pulled) {
                let mut unannounced_slots = disseminator.unannounced_slots.lock();
                if unannounced_slots.len() < MAX_QUEUED_RECORDS {
                    unannounced_slots.insert(change.head.log, change.head.slot);
                }
            }
        }));
        context.environment.spawn(disseminator.publish_unannounced_records());
        queue
    }

    async fn publish_records(self: Arc<Self>, mut receiver: mpsc::Receiver<Arc<CertifiedRecord>>) {
        let environment = &self.context.environment;
        let relay_calls = Arc::new(Semaphore::new(MAX_CONCURRENT_RELAY_CALLS));
        while let Ok(permit) = relay_calls.clone().acquire_owned().await
            && let Some(first_record) = receiver.recv().await
        {
            // A batch forms only while records arrive faster than they are sent.
            let (mut records, mut budget) = (vec![first_record], ByteBudget::new());
            while records.last().is_some_and(|record| budget.admit_record(record))
                && let Ok(record) = receiver.try_recv()
            {
                records.push(record);
            }
            self.mark_announced(&records);
            if self.context.liveness.get_topology().well_connected_servers.contains(&environment.peer_id) {
                self.broadcast_records(records);
            } else {
                let disseminator = self.clone();
                environment.spawn(async move {
                    disseminator.relay_records(records).await;
                    drop(permit);
                });
            }
        }
    }

    /// Has the nearest well-connected server broadcast `records`.
    async fn relay_records(&self, records: Vec<Arc<CertifiedRecord>>) {
        let Context { environment, liveness, hedger, consensus, .. } = &*self.context;
        let topology = liveness.get_topology();
        let mut announcement = Announce { records, forwarding: Forwarding::None };
        if !topology.is_home_well_connected {
            environment.notify(topology.home_servers.iter().copied(), &announcement);
        }
        let mut relays: Vec<PeerId> = topology.iterate_other_servers().collect();
        relays
            .sort_by_cached_key(|relay| (!liveness.is_live(*relay), !topology.well_connected_servers.contains(relay)));
        announcement.forwarding = Forwarding::AllSites;
        let service_time = RELAY_TIMING.service_time + RELAY_TIME_PER_RECORD * (announcement.records.len() as u32 - 1);
        // The announcement waits in the same queues as the commit, and each further relay would lengthen them.
        let service_time = service_time + consensus.proposer.get_queueing_delay() * 2;
        hedger.call_any(relays, &announcement, HedgeTiming { service_time, ..RELAY_TIMING }, |()| true).await;
    }

    fn broadcast_records(&self, records: Vec<Arc<CertifiedRecord>>) {
        let Context { environment, liveness, metrics, .. } = &*self.context;
        metrics.broadcast_records.inc_by(records.len() as u64);
        let (mut direct_servers, mut forwarding_servers) = (Vec::new(), Vec::new());
        let topology = liveness.get_topology();
        let (byte_count, writer) =
            (encode(&records).len(), records.first().map_or(environment.peer_id, |it| it.writer));
        for servers in topology.iterate_server_groups() {
            let is_recipient = |server: &PeerId| *server != environment.peer_id && liveness.is_live(*server);
            let recipients: Vec<PeerId> = servers.iter().copied().filter(is_recipient).collect();
            if !self.site_budgets.admit_records(&self.context, servers, writer, byte_count) {
                let records = send_hints(&self.context, &recipients, &records);
                if !records.is_empty() {
                    environment.notify(recipients, &Announce { records, forwarding: Forwarding::None });
                }
            } else if servers.contains(&environment.peer_id) || recipients.len() <= MAX_DIRECT_COPIES {
                direct_servers.extend(recipients);
            } else {
                forwarding_servers.extend_from_slice(&recipients[..FORWARDED_COPIES]);
            }
        }
        let announcement = Announce { records, forwarding: Forwarding::None };
        environment.notify(direct_servers, &announcement);
        if !forwarding_servers.is_empty() {
            environment.notify(forwarding_servers, &Announce { forwarding: Forwarding::OwnSite, ..announcement });
        }
    }

    async fn handle_announcement(self: Arc<Self>, sender: PeerId, announcement: Announce) {
        let Announce { records, forwarding } = announcement;
        if self.context.add_records(&records, sender).await.is_err() {
            return;
        }
        self.mark_announced(&records);
        // A record at a known slot was not verified, so the stored head goes on instead.
        let read_heads = || records.iter().filter_map(|record| self.context.heads.get_head(record.log)).collect();
        match forwarding {
            Forwarding::None => {}
            Forwarding::OwnSite => {
                let home_servers = self.context.liveness.get_topology().home_servers.clone();
                let announcement = Announce { records: read_heads(), forwarding: Forwarding::None };
                self.context.environment.notify(home_servers, &announcement);
            }
            Forwarding::AllSites => self.broadcast_records(read_heads()),
        }
    }

    fn mark_announced(&self, records: &[Arc<CertifiedRecord>]) {
        let mut unannounced_slots = self.unannounced_slots.lock();
        for record in records {
            if unannounced_slots.get(&record.log).is_some_and(|&slot| slot <= record.slot) {
                unannounced_slots.remove(&record.log);
            }
        }
    }

    /// Covers for a proposer that stops between its commit and its announcement. Anti-entropy alone would need a
    /// number of rounds that grows with the number of servers.
    async fn publish_unannounced_records(self: Arc<Self>) {
        loop {
            let waiting_slots = self.unannounced_slots.lock().clone();
            self.context.environment.sleep(LATE_BROADCAST_INTERVAL).await;
            for (log, slot) in waiting_slots {
                let is_unannounced = self.unannounced_slots.lock().get(&log) == Some(&slot);
                if is_unannounced && let Some(head) = self.context.heads.get_head(log) {
                    self.context.metrics.late_broadcasts.inc();
                    drop(self.queue.try_send(head));
                }
            }
        }
    }
}
