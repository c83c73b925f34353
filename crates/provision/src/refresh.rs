//! Keeps the roster file current enough for a start with an old or empty `state/`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::{Generation, PeerId};
use meshdrive_core::roster::Roster;
use meshdrive_roster::RosterStore;

use crate::directory::{DataDirectory, write_genesis};

/// The pause after a write, so that a burst of changes shares the next one.
const WRITE_INTERVAL: Duration = Duration::from_millis(200);
/// The pause after a failed write.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// The servers and the generation of the roster's acceptors: whom a starting peer asks for the newest roster.
type Contacts = (Vec<PeerId>, Generation);

fn get_contacts(roster: &Roster) -> Contacts {
    (roster.iterate_servers().map(|server| server.id).collect(), roster.roster_shard.get_generation())
}

impl DataDirectory {
    /// Returns a task that rewrites the roster file whenever the servers or the roster's acceptors change in `store`.
    ///
    /// Without it, a peer that lost `state/` would know only servers that may all have been replaced, and the founder
    /// of a drive would take itself for the only acceptor.
    pub fn refresh_roster_file(&self, store: Arc<RosterStore>) -> impl Future<Output = ()> + Send + use<> {
        refresh_continuously(self.path.clone(), get_contacts(&self.genesis.get_roster()), store)
    }
}

async fn refresh_continuously(path: PathBuf, mut stored_contacts: Contacts, store: Arc<RosterStore>) {
    loop {
        let (version, contacts) = {
            let roster = store.get_roster();
            (roster.version, get_contacts(&roster))
        };
        if contacts == stored_contacts {
            store.wait_for_version(version + 1).await;
            continue;
        }
        let (path, store) = (path.clone(), store.clone());
        match tokio::task::spawn_blocking(move || write_genesis(&path, &store.export_genesis(version)?)).await {
            Ok(Ok(())) => {
                stored_contacts = contacts;
                tokio::time::sleep(WRITE_INTERVAL).await;
            }
            Ok(Err(error)) => {
                tracing::warn!("cannot refresh the roster file: {error:#}");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            // The runtime is shutting down.
            Err(_) => return,
        }
    }
}
