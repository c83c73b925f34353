//! Adapts stall detection to the scheduling delays of an overloaded machine.
//!
//! A stall that ends by itself was a false alarm. It duplicated requests, which adds to the overload that caused it. So
//! each false alarm doubles the margin of that link's acknowledgement timeout, and the margin decays while there is none.
//! False alarms of several peers in turn raise a margin that all links share. One slow peer does not, or it would delay
//! every route around itself.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::PublicKey;
use parking_lot::Mutex;

use crate::shared_peak::SharedPeak;

/// Allows for timer granularity and scheduling at both ends.
const MIN_MARGIN: Duration = Duration::from_millis(5);
const MAX_MARGIN: Duration = Duration::from_secs(2);
/// Reaching this margin takes 7 false alarms in quick succession, which no single pause or partition causes.
const OVERLOAD_MARGIN: Duration = Duration::from_millis(400);

/// The margin that all links of this peer share.
#[derive(Default)]
pub(crate) struct AckMargin {
    peak: SharedPeak,
    /// The remote peer of the last false alarm.
    last_alarm_key: Mutex<Option<PublicKey>>,
}

impl AckMargin {
    pub(crate) fn get_margin(&self) -> Duration {
        self.peak.get_peak().max(MIN_MARGIN)
    }

    /// Returns the time that messages are assumed to spend in the queues of overloaded peers. It is normally zero.
    pub(crate) fn get_overload_delay(&self) -> Duration {
        self.get_margin().saturating_sub(OVERLOAD_MARGIN)
    }

    /// Returns how much longer than normal to wait before a request or a connection is duplicated.
    pub(crate) fn get_duplication_delay(&self) -> Duration {
        8 * self.get_overload_delay()
    }
}

/// The margin of one link.
pub(crate) struct LinkMargin {
    remote_key: PublicKey,
    own_peak: SharedPeak,
    shared: Arc<AckMargin>,
}

impl LinkMargin {
    pub(crate) fn new(remote_key: PublicKey, shared: Arc<AckMargin>) -> Self {
        Self { remote_key, own_peak: SharedPeak::default(), shared }
    }

    pub(crate) fn get_margin(&self) -> Duration {
        self.own_peak.get_peak().max(self.shared.get_margin())
    }

    /// Returns a function that records that the present margin was too short. Simultaneous false alarms count once.
    pub(crate) fn prepare_false_alarm(&self) -> impl FnOnce() {
        let [own_margin, shared_margin] =
            [self.get_margin(), self.shared.get_margin()].map(|margin| (2 * margin).min(MAX_MARGIN));
        move || {
            self.own_peak.record_sample(own_margin);
            if self.shared.last_alarm_key.lock().replace(self.remote_key) != Some(self.remote_key) {
                self.shared.peak.record_sample(shared_margin);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::decaying_peak::DecayingPeak;

    use super::*;

    fn create_links() -> (Arc<AckMargin>, [LinkMargin; 2]) {
        let shared = Arc::<AckMargin>::default();
        (shared.clone(), [1, 2].map(|index| LinkMargin::new(PublicKey([index; 32]), shared.clone())))
    }

    #[tokio::test(start_paused = true)]
    async fn margin_doubles_with_successive_false_alarms_and_decays() {
        let (margin, links) = create_links();
        let simultaneous_alarms: Vec<_> = links.iter().cycle().take(100).map(LinkMargin::prepare_false_alarm).collect();
        simultaneous_alarms.into_iter().for_each(|record_alarm| record_alarm());
        assert_eq!(margin.get_margin(), 2 * MIN_MARGIN);
        links.iter().cycle().take(100).for_each(|link| link.prepare_false_alarm()());
        assert_eq!(margin.get_margin(), MAX_MARGIN);
        tokio::time::advance(DecayingPeak::HALF_LIFE).await;
        assert_eq!(margin.get_margin(), MAX_MARGIN / 2);
        tokio::time::advance(10 * DecayingPeak::HALF_LIFE).await;
        assert_eq!(margin.get_margin(), MIN_MARGIN);
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_peer_raises_only_the_margin_of_its_own_link() {
        let (margin, [slow, healthy]) = create_links();
        (0..100).for_each(|_| slow.prepare_false_alarm()());
        assert_eq!((slow.get_margin(), healthy.get_margin()), (MAX_MARGIN, 2 * MIN_MARGIN));
        assert_eq!(margin.get_duplication_delay(), Duration::ZERO);
    }
}
