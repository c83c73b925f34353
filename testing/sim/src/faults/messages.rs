//! Loses or delays whole flows of messages.
//!
//! Independent loss has little effect, because requests are sent again and gossip repairs every gap. So all messages of
//! one type on one link, from one peer or to one peer share their fate for a period. That leaves a vote on a minority,
//! or a decision unknown, for long enough to meet another fault.

use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_consensus::paxos::messages::{Decided, Envelope, Prepare};
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{PeerId, RosterVersion, ShardId};
use meshdrive_simenv::{Message, NetworkFaults, Verdict, World};

use super::SHARD_QUERY;
use crate::observer::{ACCEPT, FAST_ACCEPT, PREPARE};
use crate::plan::Plan;
use crate::random::Distributions;

/// Spread decisions unasked: to the acceptors, then gossip's announcement, anti-entropy and direct votes.
const ANNOUNCEMENT_METHODS: [Method; 4] =
    [Decided::METHOD, Method::ANNOUNCE_RECORDS, Method::COMPARE_SHARDS, Method::UPDATE_PROPOSAL];

/// A method, and whether the messages are its replies.
type MessageType = (Method, bool);
/// A source, a destination and a type. `None` stands for every peer.
type Flow = (Option<PeerId>, Option<PeerId>, MessageType);

#[derive(Clone, Copy)]
enum FlowScope {
    Link,
    Source,
    Destination,
}

#[derive(Clone, Copy)]
enum FlowState {
    Open,
    Dropping,
    /// Messages arrive after the period's end.
    Stalled,
    /// Messages arrive when an acceptor has recovered from a lost disk, or an admin's call has returned.
    Held,
}

pub struct FlowFaults {
    plan: Plan,
    are_announcements_lost: bool,
    /// The roster log gets no Prepare beyond this version.
    last_roster_version: Option<RosterVersion>,
    /// Scales every probability.
    intensity: f64,
    fault_probabilities: BTreeMap<MessageType, (f64, FlowScope)>,
    /// The state of each flow, and the end of its period.
    flows: BTreeMap<Flow, (FlowState, Duration)>,
}

impl FlowFaults {
    pub fn generate(world: &World, plan: Plan) -> Self {
        world.set_network_faults(NetworkFaults {
            jitter: plan.latency * world.generate_choice(&[0, 1, 3]),
            loss_probability: world.generate_choice(&[0.0, 0.0, 0.0, 0.01, 0.05]),
            duplication_probability: world.generate_choice(&[0.0, 0.02, 0.2]),
            long_delay_probability: world.generate_choice(&[0.0, 0.02, 0.1]),
            long_delay: plan.pace * world.generate_choice(&[1, 4, 16]),
            error_probability: world.generate_choice(&[0.0, 0.5, 1.0]),
        });
        Self {
            plan,
            are_announcements_lost: world.generate_bool(plan.profile.announcement_loss_probability),
            last_roster_version: world
                .generate_bool(plan.profile.roster_outage_probability)
                .then(|| world.generate_choice(&[2, 2, 4])),
            intensity: world.generate_choice(&[0.0, 0.5, 1.0, 1.0, 1.0]),
            fault_probabilities: BTreeMap::new(),
            flows: BTreeMap::new(),
        }
    }

    fn is_in_roster_outage(&self, message: &Message) -> bool {
        self.last_roster_version.is_some_and(|last_version| {
            let prepare = message.decode_request::<Envelope<Prepare>>();
            prepare.is_some_and(|prepare| prepare.shard == ShardId::ROSTER && prepare.roster.version >= last_version)
        })
    }

    pub fn judge_message(&mut self, world: &World, message: &Message) -> Verdict {
        let Message { source, destination, method, is_reply, .. } = *message;
        if self.are_announcements_lost && ANNOUNCEMENT_METHODS.contains(&method) || self.is_in_roster_outage(message) {
            return Verdict::Drop;
        }
        let (probability, scope) = *self.fault_probabilities.entry((method, is_reply)).or_insert_with(|| {
            let choices: &[f64] = match method {
                ACCEPT | FAST_ACCEPT if !is_reply => &[0.1, 0.3, 0.5],
                ACCEPT | FAST_ACCEPT | PREPARE | SHARD_QUERY => &[0.0, 0.0, 0.15, 0.3],
                _ => &[0.0, 0.0, 0.0, 0.0, 0.1, 0.3],
            };
            let scope =
                world.generate_choice(&[FlowScope::Link, FlowScope::Link, FlowScope::Source, FlowScope::Destination]);
            (world.generate_choice(choices) * self.intensity, scope)
        });
        let flow = match scope {
            _ if probability == 0.0 => return Verdict::Deliver,
            FlowScope::Link => (Some(source), Some(destination), (method, is_reply)),
            FlowScope::Source => (Some(source), None, (method, is_reply)),
            FlowScope::Destination => (None, Some(destination), (method, is_reply)),
        };
        let now = world.get_time();
        let (state, end_time) = self.flows.entry(flow).or_insert((FlowState::Open, now));
        if now >= *end_time {
            let fault =
                world.generate_choice(&[FlowState::Dropping, FlowState::Stalled, FlowState::Stalled, FlowState::Held]);
            *state = if world.generate_bool(probability) { fault } else { FlowState::Open };
            *end_time = now + self.plan.pace.mul_f64(world.generate_choice(&[0.25, 0.5, 1.0, 2.0, 6.0]));
        }
        match state {
            FlowState::Open => Verdict::Deliver,
            FlowState::Dropping => Verdict::Drop,
            FlowState::Stalled => Verdict::Delay(*end_time - now),
            FlowState::Held => Verdict::Hold,
        }
    }
}
