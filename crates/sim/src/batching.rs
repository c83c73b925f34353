//! Stands in for a peer's forwarding of appends: a random server commits those that are waiting there in one slot.

use std::sync::Arc;

use futures::channel::oneshot;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Environment, Method, Priority, Request};
use meshdrive_core::ids::{FileKey, PeerId, RequestId};
use meshdrive_drive::{DEFAULT_TIMEOUT, DriveError, DriveResult, VersionInfo};
use meshdrive_namespace::{AppendOrigin, Namespace, PendingWrite, SavedAppends};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::cluster::Services;
use crate::content::{BatchUpload, ContentModel, Upload};

#[derive(Serialize, Deserialize)]
struct ForwardedAppend {
    file_key: FileKey,
    request_id: RequestId,
}

impl Request for ForwardedAppend {
    const METHOD: Method = Method(1000);
    type Reply = Option<(Entry, Arc<CertifiedRecord>)>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

type WaitingAppend = (FileKey, AppendOrigin, oneshot::Sender<Arc<SavedAppends>>);

pub struct Batcher {
    namespace: Arc<Namespace>,
    content: Arc<ContentModel>,
    /// The appends that are in no batch yet.
    waiting_appends: Mutex<Vec<WaitingAppend>>,
    /// Held during a batch.
    batch_lock: futures::lock::Mutex<()>,
}

impl Batcher {
    pub fn start(environment: &Environment, namespace: Arc<Namespace>, content: Arc<ContentModel>) {
        let (waiting_appends, batch_lock) = Default::default();
        environment.serve(&Arc::new(Self { namespace, content, waiting_appends, batch_lock }), Self::handle_append);
    }

    async fn handle_append(
        self: Arc<Self>,
        author: PeerId,
        ForwardedAppend { file_key, request_id }: ForwardedAppend,
    ) -> Option<(Entry, Arc<CertifiedRecord>)> {
        let (sender, receiver) = oneshot::channel();
        self.waiting_appends.lock().push((file_key, AppendOrigin { author, request_id }, sender));
        self.commit_waiting_appends(file_key).await;
        let saved = receiver.await.ok()?;
        Some((saved.entries.iter().find(|entry| entry.request_id == request_id)?.clone(), saved.head.clone()))
    }

    async fn commit_waiting_appends(&self, file_key: FileKey) {
        let _guard = self.batch_lock.lock().await;
        let appends: Vec<_> = self.waiting_appends.lock().extract_if(.., |append| append.0 == file_key).collect();
        let origins: Vec<AppendOrigin> = appends.iter().map(|(_, origin, _)| *origin).collect();
        let contents = BatchUpload { model: &self.content, origins: &origins };
        if !origins.is_empty()
            && let Ok(saved) = self.namespace.commit_append_batch(file_key, &origins, &contents, DEFAULT_TIMEOUT).await
        {
            let saved = Arc::new(saved);
            appends.into_iter().for_each(|(.., sender)| drop(sender.send(saved.clone())));
        }
    }
}

/// Has `server` commit the append `write`, and commits it directly if that gives no result. As in a peer, both routes share
/// one deadline. A peer stops waiting when `server` ceases to be live; here that happens after half of the timeout.
pub async fn forward_append(services: &Services, write: &PendingWrite<'_>, server: PeerId) -> DriveResult<VersionInfo> {
    let (file_key, request_id) = (write.get_file_key(), write.get_request_id());
    let deadline = services.environment.get_time() + write.get_timeout();
    let reply = services.environment.call(server, &ForwardedAppend { file_key, request_id }, write.get_timeout() / 2);
    if let Ok(Some((entry, head))) = reply.await
        && let Some(info) = write.acknowledge_batch(entry, head, server).await
    {
        return Ok(info);
    }
    let timeout = services.environment.get_remaining_time(deadline);
    write
        .commit_append(&mut Upload { model: &services.content, file_key }, timeout)
        .await
        .or(Err(DriveError::OutcomeUnknown))
}
