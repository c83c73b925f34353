//! Keeps the paths that a slow site uses current while an import exceeds its downlink.
//!
//! Above a writer's share of that link, the site gets only a *hint* of each file record: its name hash and slot. A server
//! fetches the hinted heads of the directories that its peers use, and anti-entropy brings the others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use hashlink::LruCache;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::{Method, MonotonicTime, Request, wait_until};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PeerId, ShardId, Slot};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::LogId;
use meshdrive_core::token_bucket::TokenBucket;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::gossip::context::Context;

/// The share of a site's downlink that the records of one writer may take, and the burst of that rate, in seconds.
const WRITER_SHARE: f64 = 0.125;
const BURST_SECONDS: u64 = 4;
const MAX_BUDGET_COUNT: usize = 4096;
/// About 30 MB. Further records arrive only by anti-entropy.
const MAX_HINT_COUNT: usize = 1 << 19;
/// A directory is in use for this long after a lookup or a listing in it.
const USE_LIFETIME: Duration = Duration::from_secs(600);
const MAX_USED_DIRECTORY_COUNT: usize = 16_384;
/// The heads of one request. The background task has one request at a time, so it leaves room for other messages.
const MAX_FETCH_LENGTH: usize = 128;
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest wait of a read for hinted heads. It then gets the stored ones.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// Names records that the sender has, and that it does not send.
#[derive(Default, Serialize, Deserialize)]
struct HintHeads(BTreeMap<DirectoryId, Vec<(NameHash, Slot)>>);

impl Request for HintHeads {
    const METHOD: Method = Method::HINT_HEADS;
    type Reply = ();
}

/// The reply has the heads of a prefix of the files.
#[derive(Serialize, Deserialize)]
struct FetchHintedHeads(Vec<FileKey>);

impl Request for FetchHintedHeads {
    const METHOD: Method = Method::FETCH_HINTED_HEADS;
    type Reply = Vec<Option<Arc<CertifiedRecord>>>;
}

/// Returns the file of `record`, unless that is a directory's. Every site needs those, to tell which trees have changed.
fn get_hintable_key(record: &CertifiedRecord) -> Option<FileKey> {
    let mut entries = record.entry.iter().chain(record.get_intent().map(|intent| &intent.entry));
    record.get_file_key().filter(|key| !key.is_internal() && entries.all(|entry| entry.directory_id.is_none()))
}

/// The sender's side: what each writer has recently sent to each site, which its first server stands for.
pub(crate) struct SiteBudgets(Mutex<LruCache<(PeerId, PeerId), TokenBucket<BURST_SECONDS>>>);

impl SiteBudgets {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::new(MAX_BUDGET_COUNT)))
    }

    /// Returns whether `byte_count` bytes of records fit the share of `writer` at the site of `servers`, and charges them.
    pub fn admit_records(&self, context: &Context, servers: &[PeerId], writer: PeerId, byte_count: usize) -> bool {
        let (topology, Some(&server)) = (context.liveness.get_topology(), servers.first()) else { return true };
        let rate = match topology.is_well_connected(server) {
            true => context.environment.transport.get_site_link_rate(server),
            false => Some(topology.get_link_class(server).get_download_rate()),
        };
        let Some(rate) = rate.filter(|_| !topology.is_local(server)) else { return true };
        let cost = Duration::from_secs_f64((byte_count * servers.len()) as f64 / (WRITER_SHARE * rate.max(1) as f64));
        let mut budgets = self.0.lock();
        budgets
            .entry((writer, server))
            .or_insert_with(Default::default)
            .try_acquire(cost, context.environment.get_time())
    }
}

/// Sends `servers` the hints of `records`, and returns the records that they need nevertheless.
pub(crate) fn send_hints(
    context: &Context,
    servers: &[PeerId],
    records: &[Arc<CertifiedRecord>],
) -> Vec<Arc<CertifiedRecord>> {
    let (mut hints, mut other_records) = (HintHeads::default(), Vec::new());
    let roster = context.roster.get_roster();
    // An acceptor keeps its vote until it has the head.
    let has_acceptor = |key: &FileKey| {
        let shard = roster.get_shard(roster.get_directory_shard(key.directory));
        shard.is_some_and(|shard| shard.get_acceptor_set().acceptors.iter().any(|peer| servers.contains(peer)))
    };
    for record in records {
        match get_hintable_key(record).filter(|key| !has_acceptor(key)) {
            Some(key) => hints.0.entry(key.directory).or_default().push((key.name_hash, record.slot)),
            None => other_records.push(record.clone()),
        }
    }
    if !hints.0.is_empty() {
        context.metrics.hinted_records.inc_by((records.len() - other_records.len()) as u64);
        context.environment.notify(servers.iter().copied(), &hints);
    }
    other_records
}

struct State {
    /// The hinted slots that are after the stored heads, each with the server that has it.
    hints: BTreeMap<FileKey, (Slot, PeerId)>,
    use_times: LruCache<DirectoryId, MonotonicTime>,
    /// The directories whose hinted heads are due. Those that were read come before those that are only watched.
    queues: [VecDeque<DirectoryId>; 2],
}

impl State {
    fn iterate_files(&self, directory: DirectoryId) -> impl Iterator<Item = FileKey> {
        let [first, last] = [0, u8::MAX].map(|byte| FileKey { directory, name_hash: NameHash([byte; _]) });
        self.hints.range(first..=last).map(|(&file_key, _)| file_key)
    }

    fn queue_directory(&mut self, directory: DirectoryId, is_read: bool) {
        let has_hints = self.iterate_files(directory).next().is_some();
        let queue = &mut self.queues[usize::from(!is_read)];
        if has_hints
            && queue.len() < MAX_USED_DIRECTORY_COUNT
            && !queue.iter().rev().take(MAX_FETCH_LENGTH).any(|&it| it == directory)
        {
            queue.push_back(directory);
        }
    }

    /// Takes the files of the next request. The directories take turns.
    fn take_due_files(&mut self) -> Vec<FileKey> {
        let mut file_keys = BTreeSet::new();
        for index in 0..self.queues.len() {
            let share = (MAX_FETCH_LENGTH / self.queues[index].len().max(1)).max(MAX_FETCH_LENGTH / 16);
            while file_keys.len() < MAX_FETCH_LENGTH
                && let Some(directory) = self.queues[index].pop_front()
            {
                file_keys.extend(self.iterate_files(directory).take(share.min(MAX_FETCH_LENGTH - file_keys.len())));
            }
        }
        file_keys.into_iter().collect()
    }
}

/// The receiver's side.
pub(crate) struct HeadHints {
    context: Arc<Context>,
    state: Mutex<State>,
    queue_changes: Event,
}

impl HeadHints {
    pub fn new(context: Arc<Context>) -> Arc<Self> {
        let state = State {
            hints: BTreeMap::new(),
            use_times: LruCache::new(MAX_USED_DIRECTORY_COUNT),
            queues: Default::default(),
        };
        Arc::new(Self { context, state: Mutex::new(state), queue_changes: Event::new() })
    }

    /// `list_watched_trees` returns the trees that this server's clients and laptops watch.
    pub fn start(self: &Arc<Self>, list_watched_trees: impl Fn() -> BTreeSet<DirectoryId> + Send + Sync + 'static) {
        let environment = &self.context.environment;
        environment.serve(self, move |this, sender, hints| {
            this.add_hints(sender, hints, list_watched_trees());
            std::future::ready(())
        });
        environment.serve(&self.context, |context, _, FetchHintedHeads(file_keys)| async move {
            context.heads.get_head_batch(file_keys.into_iter().take(MAX_FETCH_LENGTH).map(LogId::File))
        });
        environment.spawn(self.clone().fetch_due_heads());
    }

    fn add_hints(&self, sender: PeerId, HintHeads(directories): HintHeads, mut watched_trees: BTreeSet<DirectoryId>) {
        // A mount watches the whole drive. Its lookups and listings show what it uses.
        watched_trees.remove(&DirectoryId::ROOT);
        for (directory, slots) in directories {
            let get_key = |name_hash| FileKey { directory, name_hash };
            let mut state = self.state.lock();
            for &(name_hash, slot) in slots.iter().take(MAX_HINT_COUNT - state.hints.len()) {
                let hint = state.hints.entry(get_key(name_hash)).or_insert((slot, sender));
                *hint = (slot, sender).max(*hint);
            }
            let now = self.context.environment.get_time();
            let is_read = state.use_times.peek(&directory).is_some_and(|&time| now < time + USE_LIFETIME);
            drop(state);
            // Direct votes or a pull may have brought the head first.
            for file_key in slots.into_iter().map(|(name_hash, _)| get_key(name_hash)) {
                self.handle_head(file_key, self.context.heads.get_slot(LogId::File(file_key)));
            }
            // The record of a new directory may arrive after its hints.
            let is_watched = || {
                let ancestors = self.context.collect_ancestors(vec![get_key(NameHash([0; _]))], &BTreeMap::new());
                ancestors.is_none_or(|ancestors| !ancestors.is_disjoint(&watched_trees))
            };
            if is_read || !watched_trees.is_empty() && is_watched() {
                self.state.lock().queue_directory(directory, is_read);
                self.queue_changes.notify(1);
            }
        }
    }

    /// Forgets the hint of `file_key` if its new head has reached it.
    pub fn handle_head(&self, file_key: FileKey, head_slot: Slot) {
        self.state.lock().hints.extract_if(file_key..=file_key, |_, (slot, _)| *slot <= head_slot).for_each(drop);
    }

    /// Returns the shards in which this server lacks hinted heads.
    pub fn list_lagging_shards(&self) -> BTreeSet<ShardId> {
        let state = self.state.lock();
        let find_next = |&directory: &DirectoryId| {
            let last_key = FileKey { directory, name_hash: NameHash([u8::MAX; _]) };
            Some(state.hints.range((Bound::Excluded(last_key), Bound::Unbounded)).next()?.0.directory)
        };
        let first_directory = state.hints.keys().next().map(|file_key| file_key.directory);
        std::iter::successors(first_directory, find_next).map(|directory| self.context.get_shard(directory)).collect()
    }

    /// Records the use of the directories of `file_keys`, and waits briefly for their hinted heads.
    pub async fn refresh_files(&self, file_keys: impl Iterator<Item = FileKey>) {
        let (now, mut hinted_keys) = (self.context.environment.get_time(), Vec::new());
        for file_key in file_keys {
            let mut state = self.state.lock();
            state.use_times.insert(file_key.directory, now);
            hinted_keys.extend(state.hints.contains_key(&file_key).then_some(file_key));
        }
        if !hinted_keys.is_empty() {
            let fetches = hinted_keys.chunks(MAX_FETCH_LENGTH).map(|file_keys| self.fetch_heads(file_keys));
            _ = self.context.environment.run_with_timeout(READ_TIMEOUT, futures::future::join_all(fetches)).await;
        }
    }

    /// Like [`Self::refresh_files`], for all files of `directory`. Those that take too long follow in the background.
    pub async fn refresh_directory(&self, directory: DirectoryId) {
        let file_keys = {
            let mut state = self.state.lock();
            state.use_times.insert(directory, self.context.environment.get_time());
            Vec::from_iter(state.iterate_files(directory).take(4 * MAX_FETCH_LENGTH))
        };
        if !file_keys.is_empty() {
            self.refresh_files(file_keys.into_iter()).await;
            self.state.lock().queue_directory(directory, true);
            self.queue_changes.notify(1);
        }
    }

    async fn fetch_due_heads(self: Arc<Self>) {
        loop {
            let take_files = || Some(self.state.lock().take_due_files()).filter(|file_keys| !file_keys.is_empty());
            let file_keys = wait_until(&self.queue_changes, take_files).await;
            self.fetch_heads(&file_keys).await;
            let mut state = self.state.lock();
            for directory in BTreeSet::from_iter(file_keys.iter().map(|file_key| file_key.directory)) {
                let is_read = state.use_times.contains_key(&directory);
                state.queue_directory(directory, is_read);
            }
        }
    }

    /// Asks the senders of the hints of `file_keys`. A hint whose sender fails is dropped, so no read waits for it again.
    async fn fetch_heads(&self, file_keys: &[FileKey]) {
        let Context { environment, liveness, .. } = &*self.context;
        let mut hints_by_source = BTreeMap::<_, Vec<_>>::new();
        for &file_key in file_keys {
            if let Some(&(slot, source)) = self.state.lock().hints.get(&file_key) {
                hints_by_source.entry(source).or_default().push((file_key, slot));
            }
        }
        let fetch_from = async |(source, mut hints): (PeerId, Vec<(FileKey, Slot)>)| {
            let request = FetchHintedHeads(hints.iter().map(|&(file_key, _)| file_key).collect());
            if liveness.is_live(source)
                && let Ok(heads) = environment.call(source, &request, FETCH_TIMEOUT).await
            {
                hints.truncate(heads.len().max(1));
                _ = self.context.add_records(&Vec::from_iter(heads.into_iter().flatten()), source).await;
            }
            hints.into_iter().for_each(|(file_key, slot)| self.handle_head(file_key, slot));
        };
        futures::future::join_all(hints_by_source.into_iter().map(fetch_from)).await;
    }
}
