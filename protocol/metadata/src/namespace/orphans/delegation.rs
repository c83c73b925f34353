//! Has laptops repair the directories in which no server may write, such as those of a closed volume.
//!
//! A server needs no key to notice an orphan, and suspects its directory until the heads show the repair. Each laptop that
//! may write there keeps one call open, so the repair depends on no particular laptop.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::backoff::Backoff;
use meshdrive_core::environment::{Method, Request, wait_until};
use meshdrive_core::ids::{DirectoryId, FileKey, PeerId};
use meshdrive_core::interface::DriveResult;
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::Roster;
use serde::{Deserialize, Serialize};

use super::{CHECK_DELAY, OrphanRecovery};

/// How long a server holds a request while it has no directory for the sender.
const HOLD_DURATION: Duration = Duration::from_secs(60);
const CALL_TIMEOUT: Duration = Duration::from_secs(70);
/// The pauses between calls that fail or return directories.
const CALL_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(8));
const MAX_REPLY_LENGTH: usize = 64;

/// Waits for directories that the sender should repair. The reply begins after this one, so that all get their turn.
#[derive(Serialize, Deserialize)]
struct RepairRequest(DirectoryId);

impl Request for RepairRequest {
    const METHOD: Method = Method::AWAIT_DIRECTORY_REPAIRS;
    /// Each directory with the logs that may link it.
    type Reply = Vec<(DirectoryId, Vec<FileKey>)>;
}

/// Returns whether `peer` may write in `directory_id`, and no server may.
fn is_delegate(roster: &Roster, peer: PeerId, directory_id: DirectoryId) -> bool {
    roster.may_write(peer, directory_id) && !roster.iterate_servers().any(|it| roster.may_write(it.id, directory_id))
}

impl OrphanRecovery {
    pub(super) fn start_delegation(self: &Arc<Self>) {
        let environment = &self.namespace.environment;
        environment.serve(self, async |this: Arc<Self>, sender, RepairRequest(cursor)| {
            let list_repairs = || Some(this.list_repairs(sender, cursor)).filter(|repairs| !repairs.is_empty());
            let repairs = wait_until(&this.delegations, list_repairs);
            this.namespace.environment.run_with_timeout(HOLD_DURATION, repairs).await.unwrap_or_default()
        });
        environment.spawn(self.clone().repair_continuously());
    }

    /// Offers `directory_id`, which `known_logs` may link, to the laptops.
    pub(super) fn delegate_repair(&self, directory_id: DirectoryId, mut known_logs: Vec<FileKey>) {
        known_logs.extend(self.namespace.heads.find_directory_logs(directory_id));
        self.delegated_directories.lock().insert(directory_id, known_logs);
        self.delegations.notify(usize::MAX);
    }

    fn list_repairs(&self, sender: PeerId, cursor: DirectoryId) -> Vec<(DirectoryId, Vec<FileKey>)> {
        let (roster, directories) = (self.namespace.roster.get_roster(), self.delegated_directories.lock());
        let later_directories = directories.range(cursor..).filter(|&(&id, _)| id != cursor);
        let repairs = later_directories.chain(directories.range(..=cursor));
        let repairs = repairs.filter(|&(&id, _)| is_delegate(&roster, sender, id));
        repairs.take(MAX_REPLY_LENGTH).map(|(&id, known_logs)| (id, known_logs.clone())).collect()
    }

    async fn repair_continuously(self: Arc<Self>) {
        let (environment, roster_store) = (&self.namespace.environment, &self.namespace.roster);
        let liveness = &*self.namespace.metadata_reader.context.liveness;
        let (mut backoff, mut cursor) = (CALL_BACKOFF, DirectoryId::ROOT);
        loop {
            let roster = roster_store.get_roster();
            let is_delegated = |top| is_delegate(&roster, environment.peer_id, top);
            if !is_delegated(DirectoryId::ROOT)
                && !roster.iterate_volumes().any(|volume| is_delegated(DirectoryId::for_volume_root(volume.id)))
            {
                roster_store.wait_for_version(roster.version + 1).await;
                continue;
            }
            let servers = roster.iterate_servers().map(|server| server.id).filter(|&server| liveness.is_live(server));
            let request = RepairRequest(cursor);
            let reply = match servers.min_by_key(|&server| roster_store.estimate_round_trip_time(server)) {
                Some(server) => environment.call_while_live(liveness, server, &request, CALL_TIMEOUT).await.ok(),
                None => None,
            };
            if reply.as_ref().is_some_and(Vec::is_empty) {
                backoff = CALL_BACKOFF;
            }
            for (directory_id, known_logs) in reply.into_iter().flatten() {
                cursor = directory_id;
                // Usually one laptop acts, and the others find nothing left to do.
                environment.sleep(environment.generate_jitter(CHECK_DELAY)).await;
                match self.repair_at_quorum(directory_id, &known_logs).await {
                    Ok(()) => drop(self.replacement_times.lock().remove(&directory_id)),
                    Err(error) => tracing::debug!(%directory_id, %error, "the repair of a directory will be repeated"),
                }
            }
            environment.sleep(backoff.take_delay()).await;
        }
    }

    async fn repair_at_quorum(&self, directory_id: DirectoryId, known_logs: &[FileKey]) -> DriveResult<()> {
        self.namespace.check_reachable(FileKey::for_directory_moves(directory_id))?;
        // This also fetches the heads whose intents are settled next.
        self.namespace.repair_directory(directory_id, known_logs).await?;
        self.settle_moves(directory_id).await?;
        self.recover_entries(directory_id).await
    }
}
