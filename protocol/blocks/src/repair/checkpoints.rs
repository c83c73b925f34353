//! Proves that a restarted server has the disk that it had when it made a statement, and not an older or empty one.
//!
//! A checkpoint is a number that rises within one boot and is synced before the reply. A disk that has it also has
//! every replica reference that its server confirmed earlier. That server notices and repairs the loss of an object
//! itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use meshdrive_core::environment::{Method, Request, Table};
use meshdrive_core::ids::{BootId, PeerId};
use serde::{Deserialize, Serialize};

use crate::repair::server_view::ServerView;
use crate::repair::{Repair, STEP_TIMEOUT};

/// Maps a boot ID of this server to its last checkpoint.
const CHECKPOINTS: Table = Table(94);
/// In one request. A further boot counts as lost, which costs only confirmations.
const MAX_BOOT_COUNT: usize = 4096;
/// The checkpoint of a boot that has ended cleanly.
const FINAL_NUMBER: u64 = u64::MAX;

/// Asks for a new checkpoint, and for the last ones of earlier boots.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckpointRequest(BTreeSet<BootId>);

impl Request for CheckpointRequest {
    const METHOD: Method = Method::CREATE_CHECKPOINT;
    type Reply = Option<Checkpoints>;
}

/// Asks for the checkpoints of the boots that have ended cleanly. It syncs nothing.
#[derive(Serialize, Deserialize)]
pub(crate) struct FinalCheckpointsRequest;

impl Request for FinalCheckpointsRequest {
    const METHOD: Method = Method::LIST_FINAL_CHECKPOINTS;
    type Reply = Checkpoints;
}

/// The checkpoints that one server's disk has.
#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoints {
    pub boot_id: BootId,
    numbers: BTreeMap<BootId, u64>,
}

impl Checkpoints {
    pub fn get_number(&self, boot_id: BootId) -> Option<u64> {
        self.numbers.get(&boot_id).copied()
    }

    pub fn is_final(&self, boot_id: BootId) -> bool {
        self.get_number(boot_id) == Some(FINAL_NUMBER)
    }
}

impl Repair {
    pub(crate) fn store_final_checkpoint(&self) {
        let _guard = self.checkpoint_lock.lock();
        self.environment.database.put_value(CHECKPOINTS, self.environment.boot_id.0.to_be_bytes(), &FINAL_NUMBER);
    }

    /// Returns the final checkpoints on this server's disk.
    pub(crate) fn list_final_checkpoints(&self) -> Checkpoints {
        let rows = self.environment.database.iterate_prefix::<u64>(CHECKPOINTS, Vec::new());
        let rows = rows.filter(|&(_, number)| number == FINAL_NUMBER).take(MAX_BOOT_COUNT);
        let numbers = rows.filter_map(|(key, number)| Some((BootId(u64::from_be_bytes(*key.first_chunk()?)), number)));
        Checkpoints { boot_id: self.environment.boot_id, numbers: numbers.collect() }
    }

    /// Asks the servers of `view` that have a new boot for their final checkpoints.
    pub(crate) async fn fetch_final_checkpoints(&self, view: &ServerView) {
        let is_new = |server: &PeerId| {
            self.final_checkpoints.lock().get(server).map(|known| known.boot_id) != view.get_boot_id(*server)
        };
        let fetch_reply = async |server| {
            let reply = self.block_service.call_while_responsive(server, FinalCheckpointsRequest, STEP_TIMEOUT);
            Some((server, reply.await.ok()?))
        };
        let replies = join_all(view.iterate_live_servers().filter(is_new).map(fetch_reply)).await;
        self.final_checkpoints.lock().extend(replies.into_iter().flatten());
    }

    pub(crate) async fn handle_checkpoint_request(
        self: Arc<Self>,
        _sender: PeerId,
        request: CheckpointRequest,
    ) -> Option<Checkpoints> {
        let (database, boot_id) = (&self.environment.database, self.environment.boot_id);
        let numbers = {
            let _guard = self.checkpoint_lock.lock();
            let get_number = |boot_id: BootId| database.get_value::<u64>(CHECKPOINTS, &boot_id.0.to_be_bytes());
            database.put_value(
                CHECKPOINTS,
                boot_id.0.to_be_bytes(),
                &get_number(boot_id).unwrap_or(0).saturating_add(1),
            );
            let boot_ids = request.0.into_iter().take(MAX_BOOT_COUNT).chain([boot_id]);
            boot_ids.filter_map(|boot_id| Some((boot_id, get_number(boot_id)?))).collect()
        };
        database.sync().await.ok()?;
        Some(Checkpoints { boot_id, numbers })
    }

    /// Asks each server for a new checkpoint, and for the last ones of its given boots. It omits those that fail.
    pub(crate) async fn fetch_checkpoints(
        &self,
        boot_ids: BTreeMap<PeerId, BTreeSet<BootId>>,
    ) -> BTreeMap<PeerId, Checkpoints> {
        let fetch_reply = async |(server, boot_ids)| {
            let reply =
                self.environment.call_while_live(&*self.liveness, server, &CheckpointRequest(boot_ids), STEP_TIMEOUT);
            Some((server, reply.await.ok()??))
        };
        join_all(boot_ids.into_iter().map(fetch_reply)).await.into_iter().flatten().collect()
    }
}
