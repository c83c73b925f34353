//! Reads on a drive whose only acceptors are its first one or two servers.
//!
//! No other acceptor takes part in their catch-up. So they cannot tell a new drive from backups of their data
//! directories that were made before the drive grew, until a server that joined later connects and sends the roster.
//! They therefore answer no read. That withholds nothing, because a save needs more acceptors.

use meshdrive_core::ids::ShardId;
use meshdrive_core::roster::{Roster, Shard};

use crate::gossip::ReadError;
use crate::gossip::context::Context;
use crate::gossip::policy::Read;

fn has_only_founders(roster: &Roster, shard: ShardId) -> bool {
    roster.get_shard(shard).is_some_and(Shard::has_only_founders)
}

impl Context {
    /// Waits until `shard` has had enough acceptors for a save.
    pub async fn wait_for_acceptors(&self, shard: ShardId) {
        let mut roster = self.roster.get_roster();
        while has_only_founders(&roster, shard) {
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
    }

    /// Fails a read whose quorum would be the first servers alone, or is cut off, or that [`Self::check_epoch`] fails.
    /// An `offline` read needs no quorum.
    pub async fn check_acceptors(&self, shard: ShardId, read: Read) -> Result<(), ReadError> {
        if read.is_latest() {
            self.check_reachable(shard)?;
        }
        if read.is_offline() || !has_only_founders(&self.roster.get_roster(), shard) {
            return self.check_epoch(shard, read).await;
        }
        let timeout = self.environment.get_remaining_time(read.deadline);
        self.environment.run_with_timeout(timeout, self.wait_for_acceptors(shard)).await.map_err(|_| {
            let detail = "this peer knows of fewer than 3 servers that have started. If the drive is new, add servers with \
                          `meshdrive invite`; if this is a restored backup, start the other servers";
            ReadError::Unavailable(detail.to_owned())
        })
    }
}
