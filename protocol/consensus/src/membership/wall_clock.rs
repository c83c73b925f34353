//! The time by which tickets expire. No single server's clock decides it.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::interface::{DriveError, DriveResult};
use serde::{Deserialize, Serialize};

use crate::membership::service::Membership;

/// The median of this many clocks lies between two right ones if one is wrong.
const SAMPLE_COUNT: usize = 3;
/// Fewer clocks suffice if they differ by at most this many seconds.
const AGREEMENT_SECONDS: u64 = 2;

/// Asks for the receiver's wall clock, in seconds since 1970.
#[derive(Serialize, Deserialize)]
pub(crate) struct WallTimeRequest;

impl Request for WallTimeRequest {
    const METHOD: Method = Method::GET_WALL_TIME;
    type Reply = i64;
}

/// The lower and the upper median of several clocks, in seconds since 1970.
pub(crate) struct WallTime {
    pub earliest: i64,
    pub latest: i64,
}

impl Membership {
    pub(crate) fn serve_wall_time(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, _, WallTimeRequest| {
            this.environment.runtime.get_wall_time_ns() / 1_000_000_000
        });
    }

    /// Reads the wall clocks of a quorum of the roster's acceptors.
    pub(crate) async fn read_wall_time(&self, timeout: Duration) -> DriveResult<WallTime> {
        let roster = self.roster.get_roster();
        let set = roster.roster_shard.get_acceptor_set();
        let send_request = |&server| self.environment.call(server, &WallTimeRequest, timeout);
        let mut replies: FuturesUnordered<_> = set.acceptors.iter().map(send_request).collect();
        let mut times: Vec<i64> = Vec::new();
        while let Some(reply) = replies.next().await {
            times.extend(reply);
            times.sort_unstable();
            let count = times.len();
            if count >= set.get_quorum_size()
                && (count >= SAMPLE_COUNT || times[0].abs_diff(times[count - 1]) <= AGREEMENT_SECONDS)
            {
                break;
            }
        }
        if times.len() < set.get_quorum_size() {
            return Err(DriveError::Unavailable("no quorum of the roster's acceptors reported its clock".to_owned()));
        }
        Ok(WallTime { earliest: times[(times.len() - 1) / 2], latest: times[times.len() / 2] })
    }
}
