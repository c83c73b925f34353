//! Pushes each record that this peer certifies to the servers, in half a round trip.
//!
//! A well-connected server broadcasts its own records. Any other peer hands them to one such server, so a record
//! leaves a slow site once. In a large fleet each site gets one copy, and forwards it unless its assembler has.

mod site_forwarder;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::encode;
use meshdrive_core::ids::{FileKey, PeerId, Slot};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::LogId;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};

use self::site_forwarder::SiteForwarder;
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
/// Replaces that service time in a large fleet, whose servers a second broadcast would slow down further.
const LARGE_FLEET_RELAY_TIME: Duration = Duration::from_millis(100);
/// Added for each further record. The relay is busy with the same import, and a second one would broadcast it all again.
const RELAY_TIME_PER_RECORD: Duration = Duration::from_millis(5);
/// An acceptor announces a record itself after 1 to 2 of these intervals without the proposer's announcement.
const LATE_BROADCAST_INTERVAL: Duration = Duration::from_secs(1);
/// Each acceptor waits this much longer than the one before it, whose announcement then arrives in time.
const LATE_BROADCAST_STEP: Duration = Duration::from_millis(250);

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
        let service = Arc::new((disseminator.clone(), SiteForwarder::start(context)));
        context.environment.serve(&service, |service, sender, announcement| async move {
            service.0.handle_announcement(&service.1, sender, announcement).await;
        });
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
            let records = collect_batch(first_record, &mut receiver);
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
        relays.sort_by_cached_key(|&relay| {
            (!liveness.is_live(relay), !topology.well_connected_servers.contains(&relay), liveness.is_suspect(relay))
        });
        announcement.forwarding = Forwarding::AllSites;
        let service_time = if topology.is_large_fleet() { LARGE_FLEET_RELAY_TIME } else { RELAY_TIMING.service_time };
        let service_time = service_time + RELAY_TIME_PER_RECORD * (announcement.records.len() as u32 - 1);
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
        let file_key = records.first().and_then(|record| record.get_file_key()).filter(|_| topology.is_large_fleet());
        for servers in topology.iterate_server_groups() {
            let is_recipient = |server: &PeerId| *server != environment.peer_id && liveness.is_live(*server);
            let recipients: Vec<PeerId> = servers.iter().copied().filter(is_recipient).collect();
            if !self.site_budgets.admit_records(&self.context, servers, writer, byte_count) {
                let records = send_hints(&self.context, &recipients, &records);
                if !records.is_empty() {
                    environment.notify(recipients, &Announce { records, forwarding: Forwarding::None });
                }
            } else if servers.contains(&environment.peer_id) {
                direct_servers.extend(recipients);
            } else if let Some(file_key) = file_key {
                forwarding_servers.extend(self.choose_forwarder(servers, file_key));
            } else if recipients.len() <= MAX_DIRECT_COPIES {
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

    /// Returns the one of a site's `servers` that gets the site's copy. It is not the assembler of `file_key` if another
    /// one works, so that the failure of either delays no record by more than half a round trip.
    fn choose_forwarder(&self, servers: &[PeerId], file_key: FileKey) -> Option<PeerId> {
        let assembler = self.context.choose_server(servers, file_key)?;
        let other_servers = Vec::from_iter(servers.iter().copied().filter(|&server| server != assembler));
        let forwarder = self.context.choose_server(&other_servers, file_key);
        Some(forwarder.filter(|&server| !self.context.liveness.is_suspect(server)).unwrap_or(assembler))
    }

    async fn handle_announcement(&self, forwarder: &SiteForwarder, sender: PeerId, announcement: Announce) {
        let Announce { records, forwarding } = announcement;
        if self.context.add_records(&records, sender).await.is_err() {
            return;
        }
        self.mark_announced(&records);
        // A record at a known slot was not verified, so the stored head goes on instead.
        let read_head = |record: &Arc<CertifiedRecord>| self.context.heads.get_head(record.log);
        match forwarding {
            Forwarding::None if self.context.liveness.get_topology().is_local(sender) => {
                for record in records.iter().filter(|record| record.writer != sender) {
                    forwarder.mark_forwarded(record);
                }
            }
            Forwarding::None => {}
            Forwarding::OwnSite => {
                let new_records = records.iter().filter(|record| forwarder.mark_forwarded(record));
                new_records.filter_map(read_head).for_each(|head| forwarder.forward_record(head));
            }
            Forwarding::AllSites => self.broadcast_records(records.iter().filter_map(read_head).collect()),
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
            for (log, slot) in waiting_slots.into_iter().filter(|&(log, slot)| self.is_unannounced(log, slot)) {
                self.context.environment.spawn(self.clone().publish_late_record(log, slot));
            }
        }
    }

    fn is_unannounced(&self, log: LogId, slot: Slot) -> bool {
        self.unannounced_slots.lock().get(&log) == Some(&slot)
    }

    async fn publish_late_record(self: Arc<Self>, log: LogId, slot: Slot) {
        let Context { environment, heads, roster, metrics, .. } = &*self.context;
        let roster = roster.get_roster();
        let acceptors = roster.get_shard(roster.get_log_shard(log)).map(|shard| &shard.get_acceptor_set().acceptors);
        let earlier_count = acceptors.into_iter().flatten().take_while(|&&peer| peer != environment.peer_id).count();
        environment.sleep(LATE_BROADCAST_STEP * earlier_count as u32).await;
        if self.is_unannounced(log, slot)
            && let Some(head) = heads.get_head(log)
        {
            metrics.late_broadcasts.inc();
            drop(self.queue.try_send(head));
        }
    }
}

/// Returns `first_record` and as many of those that wait in `receiver` as fit in one message.
fn collect_batch(
    first_record: Arc<CertifiedRecord>,
    receiver: &mut mpsc::Receiver<Arc<CertifiedRecord>>,
) -> Vec<Arc<CertifiedRecord>> {
    let (mut records, mut budget) = (vec![first_record], ByteBudget::new());
    while records.last().is_some_and(|record| budget.admit_record(record))
        && let Ok(record) = receiver.try_recv()
    {
        records.push(record);
    }
    records
}
