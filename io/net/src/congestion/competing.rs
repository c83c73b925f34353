//! Runs Cubic instead of the delay-based controller while another program keeps the site's uplink queue full.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use quinn::congestion::{Controller, ControllerFactory, CubicConfig};
use quinn_proto::RttEstimator;

use super::controller::DelayController;
use super::path::ControllerInputs;

struct CompetingController {
    inputs: Arc<ControllerInputs>,
    /// It sees every event, because it also measures the uplink.
    delay_based: DelayController,
    cubic: Option<Box<dyn Controller>>,
    mtu: u16,
}

impl ControllerFactory for ControllerInputs {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let delay_based = DelayController::new(self.clone(), now, mtu);
        Box::new(CompetingController { inputs: self, delay_based, cubic: None, mtu })
    }
}

impl CompetingController {
    fn notify_controllers(&mut self, notify: impl Fn(&mut dyn Controller)) {
        notify(&mut self.delay_based);
        self.cubic.iter_mut().for_each(|cubic| notify(cubic.as_mut()));
    }
}

impl Controller for CompetingController {
    fn on_sent(&mut self, now: Instant, bytes: u64, last_packet_number: u64) {
        self.notify_controllers(|controller| controller.on_sent(now, bytes, last_packet_number));
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, app_limited: bool, rtt: &RttEstimator) {
        self.notify_controllers(|controller| controller.on_ack(now, sent, bytes, app_limited, rtt));
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, app_limited: bool, largest_acked: Option<u64>) {
        self.notify_controllers(|controller| controller.on_end_acks(now, in_flight, app_limited, largest_acked));
        if self.inputs.get_uplink().is_some_and(|uplink| uplink.is_contended()) {
            self.cubic.get_or_insert_with(|| Arc::new(CubicConfig::default()).build(now, self.mtu));
        } else {
            self.cubic = None;
        }
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, lost_bytes: u64) {
        self.notify_controllers(|controller| controller.on_congestion_event(now, sent, is_persistent, lost_bytes));
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.mtu = new_mtu;
        self.notify_controllers(|controller| controller.on_mtu_update(new_mtu));
    }

    fn window(&self) -> u64 {
        self.delay_based.window().max(self.cubic.as_ref().map_or(0, |cubic| cubic.window()))
    }

    fn initial_window(&self) -> u64 {
        self.delay_based.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        let cubic = self.cubic.as_ref().map(|cubic| cubic.clone_box());
        Box::new(Self { inputs: self.inputs.clone(), delay_based: self.delay_based.clone(), cubic, mtu: self.mtu })
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
