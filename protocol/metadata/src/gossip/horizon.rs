//! Keeps the published view whole although the parts of old transactions are collected.
//!
//! A collected part no longer names the other logs of its transaction. So such a link counts as satisfied only once this peer
//! has *crossed* the horizon: it has synced all stored logs after the horizon's seal, and has dropped the entries that it
//! would show in place of a part from before the horizon. No transaction crosses scopes, so each has its own.

use std::collections::BTreeMap;

use event_listener::Event;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Environment, Table};
use meshdrive_core::ids::RosterVersion;
use meshdrive_core::volumes::Scope;
use meshdrive_roster::RosterStore;
use serde::{Deserialize, Serialize};

/// Maps the shard of a home to its [`State`], and the empty key to that of the hash shards.
const HORIZON_STATE: Table = Table(153);

/// The roster versions are those of checkpoints.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    /// The roster branches that this peer had left. Another branch uses the versions again.
    pub branch_count: u32,
    /// The last complete sync began after this one.
    pub synced: RosterVersion,
    /// The horizon that this peer has crossed, and its seal.
    pub crossed: (RosterVersion, RosterVersion),
    /// Every part from before this one is in a stored head, unless the log is not stored. A lagging server lowers it.
    pub complete: RosterVersion,
    /// The value of `complete` after the sync in progress.
    pub next_complete: RosterVersion,
}

pub(crate) struct Horizon {
    environment: Environment,
    branch_count: u32,
    states: DiskMutex<BTreeMap<Scope, State>>,
    pub changes: Event,
}

fn encode_scope(scope: Scope) -> Vec<u8> {
    match scope {
        Scope::HashShards => Vec::new(),
        Scope::Home(shard) => shard.0.to_be_bytes().into(),
    }
}

impl Horizon {
    pub fn load(environment: Environment, roster: &RosterStore) -> Self {
        let branch_count = roster.count_discarded_branches();
        let load_state = |scope| {
            let stored = environment.database.get_value::<State>(HORIZON_STATE, &encode_scope(scope));
            Some((scope, stored.filter(|state| state.branch_count == branch_count)?))
        };
        let states = DiskMutex::new(roster.get_roster().iterate_scopes().filter_map(load_state).collect());
        Self { environment, branch_count, states, changes: Event::new() }
    }

    pub fn get_state(&self, scope: Scope) -> State {
        self.states.lock().get(&scope).copied().unwrap_or_default()
    }

    pub fn update_state(&self, scope: Scope, update: impl FnOnce(&mut State)) {
        let mut states = self.states.lock();
        let state = states.entry(scope).or_insert(State { branch_count: self.branch_count, ..State::default() });
        let old_state = *state;
        update(state);
        if *state != old_state {
            self.environment.database.put_value(HORIZON_STATE, encode_scope(scope), &*state);
            self.changes.notify(usize::MAX);
        }
    }

    /// Returns the checkpoint after which this peer has last synced `scope`. It speaks of heads that are read after this call.
    pub fn get_synced_checkpoint(&self, scope: Scope) -> RosterVersion {
        self.get_state(scope).synced
    }

    /// Returns whether this laptop may take heads of `scope` from a server that has last synced it after `checkpoint`.
    pub fn admit_server(&self, scope: Scope, checkpoint: RosterVersion) -> bool {
        let is_admitted = checkpoint >= self.get_state(scope).crossed.1;
        if is_admitted {
            self.update_state(scope, |state| {
                state.complete = state.complete.min(checkpoint);
                state.next_complete = state.next_complete.min(checkpoint);
            });
        }
        is_admitted
    }
}
