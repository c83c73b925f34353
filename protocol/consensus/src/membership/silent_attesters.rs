//! Checks the servers that a fence reports as silent, so that the rebalancer can suspend their attestations.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::ids::PeerId;

use crate::membership::service::Membership;
use crate::paxos::messages::fences::ReportSilentAttesters;

/// How long a server counts as silent after a probe without a reply. A fence that still waits repeats its report sooner.
pub(crate) const SILENCE_DURATION: Duration = Duration::from_secs(2);

impl Membership {
    /// A report alone changes nothing, because each suspension adds generations to the roster for good.
    pub(crate) fn serve_silence_reports(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, _, ReportSilentAttesters(servers)| {
            let (roster, this) = (this.roster.get_roster(), &this);
            let probe_server = |server| async move {
                if this.fetch_boot_id(server, this.get_brief_timeout(server)).await.is_none() {
                    this.silence_times.lock().insert(server, this.environment.get_time());
                }
            };
            let reported = roster.iterate_servers().map(|server| server.id).filter(|server| servers.contains(server));
            join_all(Vec::from_iter(reported.filter(|_| this.is_roster_acceptor()).map(probe_server))).await;
        });
    }

    /// Returns the servers that have failed such a probe within the last `duration`.
    pub(crate) fn list_silent_servers(&self, duration: Duration) -> BTreeSet<PeerId> {
        let (now, times) = (self.environment.get_time(), self.silence_times.lock());
        times.iter().filter(|&(_, &time)| now < time + duration).map(|(&server, _)| server).collect()
    }
}
