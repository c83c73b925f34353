//! Relays the fragments of another site's export. Assembles them, and those of a streamed object.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use event_listener::Event;
use futures::FutureExt;
use futures::future::{Either, pending, select, select_all};
use hashlink::LruCache;
use meshdrive_core::chunk_store::Protection;
use meshdrive_core::codec::decode_request;
use meshdrive_core::environment::{Priority, StorageError, wait_until};
use meshdrive_core::ids::{ObjectId, PeerId};
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::{
    AwaitedExport, ExportId, FragmentPosition, FragmentRequest, MAX_FRAGMENT_COUNT, MAX_RELAY_COUNT, MAX_REQUEST_ITEMS,
    StoreRequest,
};
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::MAX_MESSAGE_BYTES;

/// Above this many bytes of incomplete exports the oldest is dropped. Its holder then fetches the objects.
const MAX_INCOMPLETE_BYTES: usize = 64 << 20;
/// The most exports that are remembered, complete or not.
const MAX_EXPORT_COUNT: usize = 1024;
/// The fragments of a push are dropped if it is incomplete after this time. Nobody sends the missing ones again.
const PUSH_LIFETIME: Duration = Duration::from_secs(30);
/// The objects of an export cannot be evicted for this long, since the request for the receipt may follow them.
const REQUEST_DELAY: Duration = Duration::from_secs(5);
/// The fragments of one export or object together have at most this many bytes.
const MAX_IMPORT_BYTES: usize = 8 * MAX_MESSAGE_BYTES;

enum Import {
    Incomplete(Vec<Option<Bytes>>),
    Storing,
    /// The IDs of the objects that could be stored.
    Stored(Vec<ObjectId>),
}

impl Import {
    fn count_bytes(&self) -> usize {
        let Self::Incomplete(fragments) = self else { return 0 };
        fragments.iter().flatten().map(Bytes::len).sum()
    }
}

struct ImportTable {
    imports: LruCache<ExportId, Import>,
    incomplete_bytes: usize,
}

/// The exports of which this server has recently received fragments.
pub struct Imports {
    table: Mutex<ImportTable>,
    /// Notified when an export or a streamed object is stored.
    completions: Event,
}

impl Default for Imports {
    fn default() -> Self {
        let table = ImportTable { imports: LruCache::new_unbounded(), incomplete_bytes: 0 };
        Self { table: Mutex::new(table), completions: Event::new() }
    }
}

impl Imports {
    fn find_stored_ids(&self, id: ExportId) -> Option<Vec<ObjectId>> {
        match self.table.lock().imports.peek(&id)? {
            Import::Stored(ids) => Some(ids.clone()),
            Import::Incomplete(_) | Import::Storing => None,
        }
    }
}

impl ImportTable {
    fn remove_import(&mut self, export_id: ExportId) {
        self.incomplete_bytes -= self.imports.remove(&export_id).map_or(0, |import| import.count_bytes());
    }

    /// Adds a fragment. Returns all fragments if it was the last one missing.
    fn add_fragment(&mut self, position: FragmentPosition, bytes: &Bytes) -> Option<Vec<Bytes>> {
        while self.incomplete_bytes > MAX_INCOMPLETE_BYTES || self.imports.len() > MAX_EXPORT_COUNT {
            self.incomplete_bytes -= self.imports.remove_lru()?.1.count_bytes();
        }
        let create_import = || Import::Incomplete(vec![None; position.count.into()]);
        let import = self.imports.entry(position.id).or_insert_with(create_import);
        let Import::Incomplete(fragments) = import else { return None };
        *fragments.get_mut(usize::from(position.index)).filter(|slot| slot.is_none())? = Some(bytes.clone());
        self.incomplete_bytes += bytes.len();
        let fragments = fragments.iter().cloned().collect::<Option<_>>()?;
        self.incomplete_bytes -= std::mem::replace(import, Import::Storing).count_bytes();
        Some(fragments)
    }
}

fn is_bounded(position: FragmentPosition, bytes: &Bytes) -> bool {
    let count = usize::from(position.count);
    count <= MAX_FRAGMENT_COUNT && count * bytes.len() <= MAX_IMPORT_BYTES
}

impl BlockService {
    pub(crate) async fn handle_fragment(self: Arc<Self>, sender: PeerId, mut request: FragmentRequest) {
        let topology = self.get_topology();
        if !is_bounded(request.position, &request.bytes) || !topology.is_server(self.environment.peer_id) {
            return;
        }
        let receivers = std::mem::take(&mut request.receivers);
        let push = request.push.take_if(|push| !push.gateways.is_empty());
        if request.push.is_none() {
            // The transport drops bulk notifications behind a queue, and the holders need this one.
            request.priority = request.priority.max(Priority::LongInteractive);
        }
        self.send_fragment(receivers, &request);
        let (table, export_id) = (&self.holder.imports.table, request.position.id);
        if let Some(push) = push {
            self.push_fragment(push, &request);
        } else if request.push.is_some() {
            self.charge_pushed_fragment(&request);
            if !table.lock().imports.contains_key(&export_id) {
                let block_service = self.clone();
                let expiry = self.environment.sleep(PUSH_LIFETIME);
                self.environment
                    .spawn(expiry.map(move |()| block_service.holder.imports.table.lock().remove_import(export_id)));
            }
        }
        let Some(fragments) = table.lock().add_fragment(request.position, &request.bytes) else { return };
        // After an error the holder fetches the objects for its receipt, and reports what fails then.
        let objects = decode_request(&fragments.concat()).unwrap_or_default();
        if let Some(push) = request.push {
            return self.accept_push(sender, push.plan, objects).await;
        }
        let protection = self.store.protect(&[]);
        let ids = self.receive_replicas(sender, objects, &protection).await.unwrap_or_default();
        self.environment.spawn(self.environment.sleep(REQUEST_DELAY).map(move |()| drop(protection)));
        self.finish_import(export_id, ids);
    }

    /// Adds the bytes of `request`, and stores and pushes their object if it is complete. Returns its ID once it is stored.
    pub(super) async fn receive_streamed_bytes(
        &self,
        sender: PeerId,
        request: &StoreRequest,
        protection: Option<&Protection>,
    ) -> Result<Vec<ObjectId>, StorageError> {
        let (imports, bytes) = (&self.holder.imports, &request.bytes);
        let object = match request.position {
            None => bytes.clone(),
            Some(position) => {
                let fragments = is_bounded(position, bytes).then(|| imports.table.lock().add_fragment(position, bytes));
                let Some(fragments) = fragments.flatten() else {
                    // The transport may repeat a request, and discard the first reply.
                    return Ok(imports.find_stored_ids(position.id).unwrap_or_default());
                };
                fragments.concat().into()
            }
        };
        request.push.iter().for_each(|push| self.push_streamed_object(push, &object));
        // Whole objects may arrive faster than one pack can take them.
        let result =
            self.receive_object(sender, object, protection, request.position.is_some()).await.map(|id| vec![id]);
        match request.position {
            Some(position) => self.finish_import(position.id, result.clone().unwrap_or_default()),
            None => _ = imports.completions.notify(usize::MAX),
        }
        result
    }

    /// Waits until the streamed objects `ids` are stored.
    pub(super) async fn wait_for_streamed_objects(&self, ids: &[ObjectId]) {
        for &id in ids.iter().take(MAX_REQUEST_ITEMS) {
            wait_until(&self.holder.imports.completions, || self.store.contains(id).then_some(())).await;
        }
    }

    fn finish_import(&self, id: ExportId, ids: Vec<ObjectId>) {
        if let Some(import @ Import::Storing) = self.holder.imports.table.lock().imports.peek_mut(&id) {
            *import = Import::Stored(ids);
        }
        self.holder.imports.completions.notify(usize::MAX);
    }

    pub(crate) fn send_fragment(&self, mut receivers: Vec<PeerId>, request: &FragmentRequest) {
        let topology = self.get_topology();
        receivers.truncate(MAX_RELAY_COUNT);
        receivers.retain(|&receiver| topology.is_server(receiver));
        if !receivers.is_empty() {
            receivers.iter().for_each(|&receiver| self.record_sent(receiver, std::slice::from_ref(&request.bytes)));
            self.environment.notify(receivers, request);
        }
    }

    /// Waits until the objects of `export` are stored, and returns their IDs. Fails with a relay that is unresponsive.
    pub(super) async fn wait_for_import(&self, export: &AwaitedExport) -> Result<Vec<ObjectId>, PeerId> {
        let imports = &self.holder.imports;
        let import = wait_until(&imports.completions, || imports.find_stored_ids(export.id));
        let topology = self.get_topology();
        // At a slow site, a late answer is more often caused by its own link.
        let tolerance = if topology.is_well_connected(topology.local_peer) { Tolerance::Low } else { Tolerance::High };
        let relays = export
            .relays
            .iter()
            .take(MAX_RELAY_COUNT)
            .filter(|&&relay| relay != topology.local_peer && topology.is_server(relay));
        let failures = relays.map(|&relay| self.wait_until_unresponsive(relay, tolerance).map(move |()| relay).boxed());
        match select(pin!(import), select_all(failures.chain([pending().boxed()]))).await {
            Either::Left((ids, _)) => Ok(ids),
            Either::Right(((relay, ..), _)) => Err(relay),
        }
    }
}
