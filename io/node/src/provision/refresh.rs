//! Keeps the roster file current enough for a start with an old or empty `state/`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use meshdrive_core::ids::{Generation, PeerId};
use meshdrive_core::roster::{PeerKind, Roster};
use meshdrive_roster::{Genesis, RosterStore};

use crate::provision::directory::{DataDirectory, back_up_roster, write_genesis};

/// The pause after a write, so that a burst of changes shares the next one.
const WRITE_INTERVAL: Duration = Duration::from_millis(200);
/// The pause after a failed write.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Whom a starting peer asks for the newest roster.
#[derive(PartialEq, Eq)]
struct Contacts {
    servers: BTreeSet<(PeerId, String)>,
    roster_generation: Generation,
    /// Any peer may copy a server's file, which must therefore list it.
    peer_count: usize,
    /// Whether the drive has left its first roster. From then on, acceptors without `state/` do not start it as empty.
    has_later_records: bool,
}

impl Contacts {
    fn new(roster: &Roster) -> Self {
        let servers = roster.iterate_servers().map(|server| (server.id, server.address.clone())).collect();
        Self {
            servers,
            roster_generation: roster.roster_shard.get_generation(),
            peer_count: roster.peers.len(),
            has_later_records: roster.version > 1,
        }
    }

    /// A laptop needs only some live server, so a large fleet does not rewrite every file for each change.
    fn is_outdated(&self, current: &Self, kind: PeerKind) -> bool {
        match kind {
            PeerKind::Server => self != current,
            PeerKind::Laptop => self.servers.symmetric_difference(&current.servers).count() > self.servers.len() / 4,
        }
    }
}

impl DataDirectory {
    /// Returns a task that rewrites the roster file as the peers or the roster's acceptors change in `store`.
    ///
    /// Without it, a peer that lost `state/` would know only servers that may all have been replaced, and the founder
    /// of a drive would take itself for the only acceptor.
    pub fn refresh_roster_file(&self, store: Arc<RosterStore>) -> impl Future<Output = ()> + Send + use<> {
        refresh_continuously(self.get_roster_file(), Contacts::new(&self.genesis.get_roster()), store)
    }

    /// Writes the log with which this peer starts next. It blocks.
    pub fn replace_roster_file(&self, genesis: Genesis) -> anyhow::Result<()> {
        self.get_roster_file().write_log(&genesis, true)
    }

    fn get_roster_file(&self) -> RosterFile {
        RosterFile { directory: self.path.clone(), kind: self.config.kind, is_final: self.is_roster_file_final.clone() }
    }
}

#[derive(Clone)]
struct RosterFile {
    directory: PathBuf,
    kind: PeerKind,
    is_final: Arc<Mutex<bool>>,
}

impl RosterFile {
    fn write_log(&self, genesis: &Genesis, is_final: bool) -> anyhow::Result<()> {
        let mut was_final = self.is_final.lock().unwrap_or_else(PoisonError::into_inner);
        if !*was_final {
            write_genesis(&self.directory, genesis)?;
            back_up_roster(&self.directory, self.kind);
            *was_final = is_final;
        }
        Ok(())
    }
}

async fn refresh_continuously(file: RosterFile, mut stored_contacts: Contacts, store: Arc<RosterStore>) {
    loop {
        let (version, contacts) = {
            let roster = store.get_roster();
            (roster.version, Contacts::new(&roster))
        };
        if !stored_contacts.is_outdated(&contacts, file.kind) {
            store.wait_for_version(version + 1).await;
            continue;
        }
        let (file, store) = (file.clone(), store.clone());
        let write_roster = move || file.write_log(&store.export_genesis(version)?, false);
        match tokio::task::spawn_blocking(write_roster).await {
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
