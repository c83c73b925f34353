//! Loses or delays whole flows of messages.
//!
//! Independent loss has little effect, because requests are sent again and gossip repairs every gap. So all messages of
//! one method on one link share their fate for a period, which leaves a vote on a minority, or a decision unknown, for
//! long enough to meet another fault.

use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::PeerId;
use meshdrive_lease::messages::Decided;
use meshdrive_simenv::{Message, NetworkFaults, Verdict, World};

use crate::observer::{ACCEPT, PREPARE};
use crate::plan::Plan;
use crate::random::Distributions;

/// The methods of the gossip crate.
const GOSSIP_METHODS: std::ops::Range<u16> = 400..500;

/// A method, and whether the messages are its replies.
type MessageType = (Method, bool);

#[derive(Clone, Copy)]
enum FlowState {
    Open,
    Dropping,
    /// Messages arrive after the period's end.
    Stalled,
}

pub struct FlowFaults {
    pace: Duration,
    /// Whether decisions spread only through the commit protocol's own requests.
    are_announcements_lost: bool,
    /// Scales every probability.
    intensity: f64,
    fault_probabilities: BTreeMap<MessageType, f64>,
    /// The state of each flow, and the end of its period.
    flows: BTreeMap<(PeerId, PeerId, MessageType), (FlowState, Duration)>,
}

impl FlowFaults {
    pub fn draw(world: &World, plan: Plan) -> Self {
        world.set_network_faults(NetworkFaults {
            jitter: plan.latency * world.draw_choice(&[0, 1, 3]),
            loss_probability: world.draw_choice(&[0.0, 0.0, 0.0, 0.01, 0.05]),
            duplication_probability: world.draw_choice(&[0.0, 0.02, 0.2]),
            long_delay_probability: world.draw_choice(&[0.0, 0.02, 0.1]),
            long_delay: plan.pace * world.draw_choice(&[1, 4, 16]),
            error_probability: world.draw_choice(&[0.0, 0.5, 1.0]),
        });
        Self {
            pace: plan.pace,
            are_announcements_lost: world.draw_bool(0.4),
            intensity: world.draw_choice(&[0.0, 0.5, 1.0, 1.0]),
            fault_probabilities: BTreeMap::new(),
            flows: BTreeMap::new(),
        }
    }

    pub fn judge_message(&mut self, world: &World, message: &Message) -> Verdict {
        let Message { source, destination, method, is_reply, .. } = *message;
        if source == destination {
            return Verdict::Deliver;
        }
        if self.are_announcements_lost && (method == Decided::METHOD || GOSSIP_METHODS.contains(&method.0)) {
            return Verdict::Drop;
        }
        let probability = *self.fault_probabilities.entry((method, is_reply)).or_insert_with(|| {
            let choices: &[f64] = match method {
                ACCEPT => &[0.0, 0.2, 0.4, 0.6],
                PREPARE => &[0.0, 0.0, 0.2, 0.4],
                _ => &[0.0, 0.0, 0.0, 0.1, 0.3],
            };
            world.draw_choice(choices) * self.intensity
        });
        if probability == 0.0 {
            return Verdict::Deliver;
        }
        let now = world.get_time();
        let (state, end_time) =
            self.flows.entry((source, destination, (method, is_reply))).or_insert((FlowState::Open, now));
        if now >= *end_time {
            let fault = world.draw_choice(&[FlowState::Dropping, FlowState::Stalled, FlowState::Stalled]);
            *state = if world.draw_bool(probability) { fault } else { FlowState::Open };
            *end_time = now + self.pace.mul_f64(world.draw_choice(&[0.5, 1.0, 2.0, 4.0, 8.0]));
        }
        match state {
            FlowState::Open => Verdict::Deliver,
            FlowState::Dropping => Verdict::Drop,
            FlowState::Stalled => Verdict::Delay(*end_time - now),
        }
    }
}
