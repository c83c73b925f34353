//! The faults that an upload must survive without a failed save.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::sleep;

use super::WRITER_SITE;
use crate::fleet::Fleet;

/// The first server of the first fibre site after the writer's and the metered one. It ends the first site tunnel.
const RELAY_SERVER: usize = 2;

/// Injects each fault once, for `duration` and after a pause of that length.
pub(super) async fn inject_faults(fleet: &Fleet, duration: Duration) -> Result<()> {
    let wan = fleet.wan.as_ref().context("the fleet has no WAN")?;
    sleep(duration).await;
    wan.isolate_site(WRITER_SITE);
    sleep(duration).await;
    wan.heal_partitions();
    for server in [&fleet.peers[RELAY_SERVER], &fleet.peers[WRITER_SITE]] {
        sleep(duration).await;
        server.kill()?;
        sleep(duration).await;
        server.start()?;
    }
    Ok(())
}

/// Ends the fault that was running when [`inject_faults`] was dropped, if any.
pub(super) async fn end_faults(fleet: &Fleet) -> Result<()> {
    fleet.wan.iter().for_each(|wan| wan.heal_partitions());
    for peer in fleet.peers.iter().filter(|peer| peer.get_pid().is_err()) {
        peer.start()?;
        peer.wait_until_ready().await?;
    }
    Ok(())
}
