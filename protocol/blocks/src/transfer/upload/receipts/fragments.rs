//! Sends the fragments of an export as the uplink's window admits them.
//!
//! Until the export has departed, no holder has been asked for anything, and the only timer is the caller's timeout.

use std::collections::BTreeSet;

use futures::FutureExt;
use futures::future::join_all;
use meshdrive_core::environment::{MonotonicTime, TransportError};
use meshdrive_core::ids::PeerId;

use super::{Event, ReceiptCollector, SPARE_COUNT};
use crate::transfer::BlockService;
use crate::transfer::messages::{FragmentPosition, MAX_FRAGMENT_COUNT};
use crate::transfer::monitor::Tolerance;
use crate::transfer::uplink_queue::UplinkPermit;
use crate::transfer::upload::RETRY_INTERVAL;
use crate::transfer::upload::export::FragmentState;

/// After this many requests with fragments nothing counts as progress, so that a save does not repeat its export for ever.
const MAX_FRAGMENT_ATTEMPT_COUNT: usize = 3 * MAX_FRAGMENT_COUNT;

pub(super) enum FragmentEvent {
    Admitted(FragmentPosition, UplinkPermit),
    /// The relay has answered, or its call has failed.
    Relayed(PeerId, FragmentPosition, Result<(), TransportError>),
    /// The relay has been silent, for the given cause.
    Diagnosed(PeerId, Silence),
}

/// Why a relay has left a ping unanswered.
pub(super) enum Silence {
    /// It has answered since.
    Delay,
    /// No other site answers either, so another relay would only repeat the export.
    LinkDown,
    RelayFailed,
}

#[derive(Default)]
pub(super) struct FragmentProgress {
    attempt_count: usize,
    watched_relays: BTreeSet<PeerId>,
    pub is_link_down: bool,
}

impl ReceiptCollector<'_> {
    /// Counts the progress of other uploads for an export that waits behind them.
    pub(super) fn adopt_queue_progress(&mut self) {
        if self.delivery.is_exporting() {
            self.record_link_progress(self.block_service.memory_budget.upload_progress.get_time());
        }
    }

    /// Records that content left this site at `time`. It is not cut off, so the failures so far were those of other sites.
    fn record_link_progress(&mut self, time: MonotonicTime) {
        let deadline = time + self.upload.options.timeout;
        if deadline > self.deadline && self.fragment_progress.attempt_count <= MAX_FRAGMENT_ATTEMPT_COUNT {
            (self.deadline, self.exclusion_count, self.fragment_progress.is_link_down) = (deadline, 0, false);
        }
    }

    /// Queues the unsent fragments, and sends those for which the window has room.
    pub(super) fn send_fragments(&mut self) {
        let fragments = self.delivery.export.as_mut().map(|export| export.queue_fragments()).unwrap_or_default();
        for (position, length) in fragments {
            let mut permit = self.upload.block_service.request_uplink(self.delivery.schedule.class, length);
            let build_event = move |permit| Event::Fragment(FragmentEvent::Admitted(position, permit));
            match (&mut permit).now_or_never() {
                Some(permit) => self.send_fragment(position, permit),
                None => self.events.push(permit.map(build_event).boxed()),
            }
        }
    }

    fn send_fragment(&mut self, position: FragmentPosition, permit: UplinkPermit) {
        let Some((relay, request)) = self.delivery.export.as_mut().and_then(|export| export.take_request(position))
        else {
            return;
        };
        self.fragment_progress.attempt_count += 1;
        let block_service = self.upload.block_service.clone();
        block_service.record_sent(relay, std::slice::from_ref(&request.bytes));
        let reply = self.start_call(relay, async move {
            let length = request.bytes.len();
            let result = block_service.call_with_content(relay, request, length, |()| true).await;
            if result.is_ok() {
                permit.record_acknowledgement();
            } else if block_service.is_suspect(relay, Tolerance::High) {
                // Without a route, each attempt fails at once.
                block_service.environment.sleep(RETRY_INTERVAL).await;
            }
            result
        });
        self.events
            .push(reply.map(move |result| Event::Fragment(FragmentEvent::Relayed(relay, position, result))).boxed());
    }

    /// Watches the relays of an export that has not departed. Later the requests for receipts do that.
    pub(super) fn watch_relays(&mut self) {
        let block_service = self.block_service;
        for relay in self.delivery.export.iter().flat_map(|export| export.list_relays()) {
            if self.fragment_progress.watched_relays.insert(relay) {
                let build_event = move |silence| Event::Fragment(FragmentEvent::Diagnosed(relay, silence));
                self.events.push(diagnose_silence(block_service, relay).map(build_event).boxed());
            }
        }
    }

    pub(super) fn handle_fragment_event(&mut self, event: FragmentEvent) {
        match event {
            FragmentEvent::Admitted(position, permit) => self.send_fragment(position, permit),
            FragmentEvent::Relayed(relay, position, Ok(())) => {
                self.record_link_progress(self.block_service.environment.get_time());
                self.record_outcome(position, relay, FragmentState::Acknowledged);
            }
            FragmentEvent::Relayed(relay, position, Err(error)) if self.delivery.is_relay(relay) => {
                // The diagnosis decides about a silent relay. A single failure may have come from an outage that has ended.
                let is_refused = !self.block_service.is_suspect(relay, Tolerance::High)
                    && self.delivery.export.as_mut().is_some_and(|export| export.record_refusal(position));
                if !self.delivery.has_departed() && !is_refused {
                    self.last_failure = Some(error.to_string());
                    self.record_outcome(position, relay, FragmentState::Unsent);
                } else {
                    self.handle_failure(relay, error.to_string());
                }
            }
            FragmentEvent::Relayed(..) => {}
            FragmentEvent::Diagnosed(relay, silence) => {
                self.fragment_progress.watched_relays.remove(&relay);
                self.fragment_progress.is_link_down = matches!(silence, Silence::LinkDown);
                if matches!(silence, Silence::RelayFailed) && self.delivery.is_relay(relay) {
                    self.handle_failure(relay, format!("peer {relay} does not answer"));
                }
            }
        }
    }

    fn record_outcome(&mut self, position: FragmentPosition, relay: PeerId, state: FragmentState) {
        self.delivery.export.iter_mut().for_each(|export| export.record_outcome(position, relay, state));
    }
}

/// Waits until `relay` leaves a ping unanswered, and then compares it with servers of other sites.
async fn diagnose_silence(block_service: &BlockService, relay: PeerId) -> Silence {
    block_service.wait_until_unresponsive(relay, Tolerance::High).await;
    let topology = block_service.get_topology();
    let servers = topology.iterate_servers().map(|server| server.id);
    let mut witnesses = Vec::from_iter(servers.filter(|&server| server != relay && !topology.is_local(server)));
    witnesses
        .sort_by_cached_key(|&server| (!block_service.liveness.is_live(server), !topology.is_well_connected(server)));
    witnesses.truncate(SPARE_COUNT + 1);
    let answers = join_all(witnesses.into_iter().map(|witness| block_service.probe_peer(witness))).await;
    // The link may have returned just before the witnesses answered, so the relay is asked after them.
    if !block_service.is_suspect(relay, Tolerance::High) {
        Silence::Delay
    } else if !answers.contains(&true) {
        Silence::LinkDown
    } else if block_service.probe_peer(relay).await {
        Silence::Delay
    } else {
        Silence::RelayFailed
    }
}
