//! The filtering of a carrier NAT: a packet enters only on a flow that the site has used recently.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use crate::wan::packet::Flow;

/// Short, so that a program without keep-alives fails under test. Only outbound packets refresh a flow.
const FLOW_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct FlowTable {
    expiry_by_flow: HashMap<Flow, Instant>,
    next_sweep: Option<Instant>,
}

impl FlowTable {
    pub(crate) fn record_outbound(&mut self, flow: Flow, now: Instant) {
        if self.next_sweep.is_none_or(|next_sweep| now >= next_sweep) {
            self.expiry_by_flow.retain(|_, expiry| now < *expiry);
            self.next_sweep = Some(now + FLOW_TIMEOUT);
        }
        self.expiry_by_flow.insert(flow, now + FLOW_TIMEOUT);
    }

    pub(crate) fn allows_inbound(&self, flow: Flow, now: Instant) -> bool {
        self.expiry_by_flow.get(&flow.to_reversed()).is_some_and(|expiry| now < *expiry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_replies_on_a_recent_flow_enter() {
        let parse_address = |text: &str| text.parse().unwrap();
        let outbound =
            Flow { protocol: 17, source: parse_address("198.18.1.1:5"), destination: parse_address("198.18.0.1:6") };
        let reply = outbound.to_reversed();
        let now = Instant::now();
        let mut table = FlowTable::default();
        assert!(!table.allows_inbound(reply, now));
        table.record_outbound(outbound, now);
        assert!(table.allows_inbound(reply, now));
        assert!(!table.allows_inbound(Flow { source: parse_address("198.18.0.1:7"), ..reply }, now));
        assert!(!table.allows_inbound(reply, now + FLOW_TIMEOUT));
    }
}
